//! The messages of forwarded appends, for their sender and for their delegate.

use std::sync::Arc;

use futures::{StreamExt, stream};
use logmerge_format::{ClientId, FixedValue, InodeNumber, InodeValue, Key, KeyRange};
use logmerge_rpc::messages::{
    AppendId, AppendMessage, AppendOutcome, ClientLockMessage, ForwardedAppend, LockMode,
};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::client::Shared;
use crate::items::Changes;
use crate::state::{Lifecycle, State};
use crate::{Client, ClientError, Operation};

/// A delegate applies this many appends at once, queues as many, and drops the others.
const MAX_DELEGATED_APPENDS: usize = 2048;

/// Survives a fence.
pub(crate) struct AppendChannels {
    /// The last append that was sent for each inode.
    replies: Mutex<HashMap<InodeNumber, (AppendId, oneshot::Sender<AppendOutcome>)>>,
    /// Each with the id under which this client received it.
    request_sender: mpsc::Sender<(ForwardedAppend, ClientId)>,
    request_receiver: Mutex<mpsc::Receiver<(ForwardedAppend, ClientId)>>,
}

impl Default for AppendChannels {
    fn default() -> Self {
        let (request_sender, request_receiver) = mpsc::channel(MAX_DELEGATED_APPENDS);
        Self { replies: Mutex::default(), request_sender, request_receiver: request_receiver.into() }
    }
}

impl State {
    fn send_append_message(&self, message: AppendMessage) {
        self.send_to_shard(&Key::for_inode(message.get_inode()), ClientLockMessage::Append(message));
    }

    pub fn apply_append_message(&mut self, message: AppendMessage) {
        match message {
            AppendMessage::Request { append, time } => {
                self.observe_time(time);
                let delegate_id = self.client_id.expect("a shard stream follows the registration");
                self.signals.appends.request_sender.try_send((append, delegate_id)).ok();
            }
            AppendMessage::Reply { id, outcome, time } => {
                self.observe_time(time);
                for (_, (_, reply)) in
                    self.signals.appends.replies.lock().extract_if(|_, pending| pending.0 == id)
                {
                    reply.send(outcome).ok();
                }
            }
        }
    }
}

impl Operation<'_> {
    pub fn get_client_id(&self) -> Option<ClientId> {
        self.state.client_id
    }
}

impl Client {
    /// Whether another client may be appending to `inode` now. `own_size_bytes` is its size after the caller's last append.
    pub fn may_forward_append(&self, inode: InodeNumber, own_size_bytes: u64) -> bool {
        let key = Key::for_inode(inode);
        // The delegate would wait for the invalidation of the listener's cache, which may wait for this append.
        if self.get_lock_mode(inode) == Some(LockMode::Exclusive)
            || self.shared.state.read().process.open_inodes.is_cached(inode)
        {
            return false;
        }
        let state = self.shared.state.lock();
        let value = state
            .items
            .get(&Changes::new(), &key, state.process.tick())
            .flatten()
            .filter(|_| state.is_lock_usable(&KeyRange::for_attributes(inode), LockMode::Shared));
        (value.and_then(|value| InodeValue::decode(&value.bytes).ok()))
            .is_none_or(|InodeValue { size_bytes, .. }| size_bytes != own_size_bytes)
    }

    /// Returns `None` if the client has no lease, or has an advisory lock. A fence would not stop an append under that lock.
    pub fn allocate_append_id(&self, inode: InodeNumber) -> Option<AppendId> {
        let mut state = self.shared.state.lock();
        (state.get_monotonic_time() < state.process.lease.expiry() && state.advisory_locks.is_empty())
            .then_some(())?;
        Some(AppendId { inode, sender: state.client_id?, number: state.advance_tick() })
    }

    pub fn has_uncommitted_changes(&self) -> bool {
        let state = self.shared.state.lock();
        state.items.open.change_count > 0 || !state.items.frozen.is_empty()
    }

    /// Sends `append` once. Returns `None` after a timeout, or if another append to its inode is sent meanwhile.
    pub async fn send_append(&self, append: &ForwardedAppend) -> Result<Option<AppendOutcome>, ClientError> {
        let (sender, receiver) = oneshot::channel();
        {
            let state = self.shared.state.lock();
            if state.process.lifecycle() != Lifecycle::Running {
                return Err(ClientError::Closed);
            }
            let mut replies = state.signals.appends.replies.lock();
            replies.retain(|_, (_, reply)| !reply.is_closed());
            replies.insert(append.id.inode, (append.id, sender));
            let time = state.process.hybrid_clock.get_latest_time();
            state.send_append_message(AppendMessage::Request { append: append.clone(), time });
        }
        let timeout = self.shared.settings().compute_lock_timeouts().append_retry_interval;
        Ok(tokio::time::timeout(timeout, receiver).await.ok().and_then(Result::ok))
    }
}

pub(crate) async fn run_delegated_appends(shared: Arc<Shared>) {
    let apply_append = async |(append, delegate_id): (ForwardedAppend, ClientId)| {
        let id = append.id;
        let outcome = match shared.get_listener() {
            Some(listener) => listener.apply_forwarded_append(append, delegate_id).await,
            None => AppendOutcome::Failed,
        };
        shared.metrics.delegated_appends.inc();
        let state = shared.state.lock();
        state.send_append_message(AppendMessage::Reply {
            id,
            outcome,
            time: state.process.hybrid_clock.get_latest_time(),
        });
    };
    let requests =
        stream::poll_fn(|context| shared.signals.appends.request_receiver.lock().poll_recv(context));
    requests.for_each_concurrent(MAX_DELEGATED_APPENDS, &apply_append).await;
}
