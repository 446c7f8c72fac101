//! What the calls and the tasks of one client share, and their ways to wait for the state.

use std::sync::{Arc, Weak};

use logmerge_btree::{NodeReader, SharedLoads};
use logmerge_format::{InodeNumber, Key};
use logmerge_rpc::messages::{ClientLockMessage, ClientMessage, RequestId};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_runtime::Settings;
use logmerge_store::BlockClient;
use parking_lot::RwLock;
use tokio::sync::oneshot;

use crate::data::DataCache;
use crate::error::ClientError;
use crate::listener::ClientListener;
use crate::metrics::ClientMetrics;
use crate::session::PendingRequest;
use crate::shards::ShardRequest;
use crate::state::{Lifecycle, Signals, State, StateLock};

/// What an operation that writes does while the merge backlog is at its hard limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BacklogPolicy {
    /// Wait for the merge.
    Block,
    /// Return [`ClientError::BacklogFull`].
    #[default]
    Fail,
}

#[derive(Clone, Debug, Default)]
pub struct ClientOptions {
    /// Identifies the node to the operator.
    pub name: String,
    pub backlog_policy: BacklogPolicy,
}

pub(crate) struct Shared {
    pub transport: Transport,
    pub server_client: ServerClient,
    pub options: ClientOptions,
    pub metrics: ClientMetrics,
    pub signals: Arc<Signals>,
    pub blocks: BlockClient,
    pub nodes: NodeReader,
    /// Reads only what `nodes` has cached.
    pub cached_nodes: NodeReader,
    /// Used only by commits.
    pub active_tree_nodes: NodeReader,
    pub data: Arc<DataCache>,
    /// By the `created_tick` of their slots.
    pub view_loads: SharedLoads<u64, (), ClientError>,
    /// For a load that outlives the call that has started it.
    pub weak_self: Weak<Shared>,
    pub state: StateLock,
    pub listener: RwLock<Option<Weak<dyn ClientListener>>>,
    pub page_cache: RwLock<Option<Weak<dyn crate::PageCache>>>,
}

impl Drop for Shared {
    /// Fails the transaction handles that outlive the client.
    fn drop(&mut self) {
        self.state.lock().items.mark_transactions_lost();
    }
}

impl Shared {
    pub fn settings(&self) -> &Settings {
        &self.transport.environment().settings
    }

    /// Calls `condition` after each [`Signals::state_changed`] until it returns a value.
    pub async fn wait_until<T>(
        &self,
        mut condition: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<T, ClientError> {
        loop {
            let changed = {
                let mut state = self.state.lock();
                if let Some(value) = condition(&mut state) {
                    return Ok(value);
                }
                if state.process.lifecycle() >= Lifecycle::Closed {
                    return Err(self.create_closed_error());
                }
                self.signals.state_changed.notified()
            };
            changed.await;
        }
    }

    /// Returns the error of a call after [`Lifecycle::Closed`].
    pub fn create_closed_error(&self) -> ClientError {
        let support = self.transport.environment().cluster_version.check_supported();
        support.map_or_else(ClientError::UnsupportedVersion, |()| ClientError::Closed)
    }

    /// Exponential backoff with jitter, from about a thousandth of `Settings::get_retry_base` to about a sixteenth.
    pub async fn sleep_before_retry(&self, failure_count: u32) {
        crate::reader::sleep_before_retry(self.transport.environment(), failure_count).await;
    }

    pub fn get_listener(&self) -> Option<Arc<dyn ClientListener>> {
        self.listener.read().as_ref()?.upgrade()
    }

    pub fn get_page_cache(&self) -> Option<Arc<dyn crate::PageCache>> {
        self.page_cache.read().as_ref()?.upgrade()
    }

    /// Waits for a stream and sends one request on it. Nothing is sent if the future is dropped.
    async fn send_request<Reply, Message: Into<ClientMessage>>(
        &self,
        create_pending: impl Fn(oneshot::Sender<Reply>) -> PendingRequest,
        create_message: impl Fn(RequestId) -> Message,
    ) -> Result<oneshot::Receiver<Reply>, ClientError> {
        self.wait_until(|state| {
            let (sender, receiver) = oneshot::channel();
            state.send_request(create_pending(sender), &create_message).map(|_| receiver)
        })
        .await
    }

    /// Sends a request on successive streams until it is answered.
    pub async fn call_leader<Reply, Message: Into<ClientMessage>>(
        &self,
        create_pending: impl Fn(oneshot::Sender<Reply>) -> PendingRequest,
        create_message: impl Fn(RequestId) -> Message,
    ) -> Result<Reply, ClientError> {
        loop {
            if let Ok(reply) = self.send_request(&create_pending, &create_message).await?.await {
                return Ok(reply);
            }
        }
    }

    /// Sends a request to the shard of `key`, on successive streams until it is answered.
    pub async fn call_shard<Reply>(
        &self,
        key: &Key,
        create_request: impl Fn(oneshot::Sender<Reply>) -> ShardRequest,
        create_message: impl Fn(RequestId) -> ClientLockMessage,
    ) -> Result<Reply, ClientError> {
        loop {
            let try_send = |state: &mut State| {
                let shard_id =
                    Some(state.shards.find_shard(key)).filter(|id| state.shards.accepts_request(*id))?;
                let ((sender, receiver), request_id) = (oneshot::channel(), state.advance_tick());
                state.shards.send_request(
                    shard_id,
                    request_id,
                    create_request(sender),
                    create_message(request_id),
                );
                Some(receiver)
            };
            if let Ok(reply) = self.wait_until(try_send).await?.await {
                return Ok(reply);
            }
        }
    }

    pub async fn check_open_elsewhere(&self, inode: InodeNumber) -> Result<bool, ClientError> {
        let create_message = |request_id| ClientLockMessage::CheckOpenElsewhere { request_id, inode };
        self.call_shard(&Key::for_inode(inode), ShardRequest::OpenElsewhere, create_message).await
    }
}
