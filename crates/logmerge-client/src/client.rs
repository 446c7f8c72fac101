//! The client's public handle, and what its tasks share.

use std::mem::replace;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use logmerge_btree::NodeReader;
use logmerge_format::{InodeNumber, Key, KeyRange, Sequence};
use logmerge_rpc::messages::{ClientLockMessage, ClientMessage, MAX_REPORTED_REFUSALS, Refusal};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_runtime::Settings;
use logmerge_store::BlockClient;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::data::DataCache;
use crate::driver::run_writer_probes;
use crate::inode_uses::run_inode_events;
use crate::listener::{run_invalidations, run_lock_confirmations, run_orphan_sweeps};
use crate::metrics::ClientMetrics;
use crate::operations::loader::ReadRetries;
use crate::operations::runner::Runner;
use crate::session::{find_first_leader, run_session};
use crate::shards::ShardRequest;
use crate::state::{Lifecycle, Signals, State, StateLock};
use crate::{ClientError, ClientListener, Operation};

/// Writes no longer count as progress after this many retries of commits, since every attempt may fail.
const MAX_COMMIT_REWRITES: u32 = 8;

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
    pub state: StateLock,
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
                if state.process.lifecycle() == Lifecycle::Closed {
                    return Err(ClientError::Closed);
                }
                self.signals.state_changed.notified()
            };
            changed.await;
        }
    }

    /// Exponential backoff with jitter, from about a thousandth of `Settings::get_retry_base` to about a sixteenth.
    pub async fn sleep_before_retry(&self, failure_count: u32) {
        let delay = self.settings().get_retry_base() / (1024 >> failure_count.min(6));
        let jitter_percent = 50 + self.transport.environment().random.generate_u64() % 75;
        tokio::time::sleep(delay * jitter_percent as u32 / 100).await;
    }
}

/// Cheap to clone. Dropping the last clone stops the background tasks without a commit, as a crash would.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    _tasks: Arc<JoinSet<()>>,
}

impl Client {
    /// Waits until a leader has registered the client.
    // Boxed, so that it is compiled in this crate and not again in each caller's.
    pub fn connect(
        transport: Transport,
        options: ClientOptions,
    ) -> BoxFuture<'static, Result<Self, ClientError>> {
        Box::pin(async move {
            let environment = transport.environment().clone();
            let metrics = ClientMetrics::register(&environment.metrics);
            let (invalidation_sender, invalidations) = mpsc::unbounded_channel();
            let signals = Arc::new(Signals::new(invalidation_sender));
            let blocks = BlockClient::new(transport.clone(), ServerClient::new(transport.clone()));
            // Separate caches, so that streaming a file evicts no nodes and a scan does not slow the next commit.
            let cache_bytes = environment.settings.block_cache_size.as_u64() as usize;
            let mut tasks = JoinSet::new();
            let data = DataCache::start(blocks.clone(), cache_bytes / 8 * 5, &mut tasks);
            // An encoded leaf is about a tenth of a decoded one, so `data` is a second level.
            let nodes = NodeReader::with_cache(data.clone(), cache_bytes / 4);
            let shared = Arc::new(Shared {
                cached_nodes: nodes.to_cache_only(),
                nodes,
                active_tree_nodes: NodeReader::with_cache(Arc::new(blocks.clone()), cache_bytes / 8),
                data,
                state: StateLock::new(State::new(environment, metrics.clone(), signals.clone())),
                transport,
                options,
                metrics,
                signals,
                blocks,
            });

            let connection = find_first_leader(&shared).await.map_err(ClientError::Refused)?;
            tasks.spawn(run_session(shared.clone(), connection));
            tasks.spawn(run_invalidations(shared.clone(), invalidations));
            tasks.spawn(run_writer_probes(shared.clone()));
            tasks.spawn(run_orphan_sweeps(shared.clone()));
            tasks.spawn(run_lock_confirmations(shared.clone()));
            tasks.spawn(run_inode_events(shared.clone()));
            shared.wait_until(|state| state.client_id).await?;
            Ok(Self { shared, _tasks: Arc::new(tasks) })
        })
    }

    pub fn set_listener(&self, listener: Weak<dyn ClientListener>) {
        self.shared.state.lock().process.listener = Some(listener);
    }

    pub fn transport(&self) -> &Transport {
        &self.shared.transport
    }

    /// Sets the refusals that the cluster's status lists for this client.
    pub fn report_refusals(&self, mut refusals: Vec<Refusal>) {
        refusals.truncate(MAX_REPORTED_REFUSALS);
        let mut state = self.shared.state.lock();
        state.process.refusals = refusals.clone();
        state.send(ClientMessage::SetRefusals(refusals));
    }

    /// Returns `None` while the client rejoins after a fence.
    pub fn get_client_id(&self) -> Option<logmerge_format::ClientId> {
        self.shared.state.read().client_id
    }

    /// The latest file time that this client has issued or seen.
    pub fn get_latest_time(&self) -> logmerge_format::HybridTime {
        self.shared.state.read().process.hybrid_clock.get_latest_time()
    }

    /// Runs one atomic operation. If everything that it needs is cached, the first poll completes it.
    ///
    /// `body` is called until no call in it is [`Blocked`](crate::Blocked). Its writes
    /// are applied only if it then returns `Ok`. That may still need credit and a restart, so `body` must have no
    /// side effects. It must not call `Client` methods.
    ///
    /// Dropping the future cancels the operation. Poll it or drop it: a suspended operation may keep other
    /// clients from its locks for a fifth of a lease, and delay this client's operations that share its loads.
    pub async fn run<T, E: From<ClientError>>(
        &self,
        mut body: impl FnMut(&mut Operation<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut runner = Runner::new(&self.shared);
        loop {
            let wait = {
                let mut result = None;
                match runner.attempt_operation(&mut |operation| result.insert(body(operation)).is_ok())? {
                    Some(wait) => wait,
                    None => return result.expect("a finished operation has called its body"),
                }
            };
            // Boxing keeps the future of the cached path small.
            Box::pin(runner.wait_for(wait)).await?;
        }
    }

    /// Returns at once, unless the client knows of a fence and has not finished the replay.
    pub async fn wait_for_replay(&self) -> Result<(), ClientError> {
        if !self.shared.state.read().process.replay_gate.is_closed() {
            return Ok(());
        }
        Box::pin(self.shared.wait_until(|state| (!state.process.replay_gate.is_closed()).then_some(()))).await
    }

    /// Commits every completed operation, and returns the sequence of the last commit. It waits through a fence, and fails if the
    /// replay drops an operation. Concurrent callers share one commit. A [`TransactionHandle`](crate::TransactionHandle) tells
    /// whether an earlier fence lost an operation.
    pub async fn commit(&self) -> Result<Sequence, ClientError> {
        let handle = {
            let mut state = self.shared.state.lock();
            if state.process.lifecycle() == Lifecycle::Closed {
                return Err(ClientError::Closed);
            }
            state.start_commit()
        };
        handle.wait_for_commit().await
    }

    /// Returns when no commit has made progress for `timeout`.
    pub async fn wait_for_commit_stall(&self, timeout: Duration) {
        let Shared { blocks, metrics, .. } = &*self.shared;
        let (mut progress_count, mut retry_count) =
            (blocks.get_write_progress_count(), metrics.commit_retries.get());
        let (mut progress_time, mut rewrite_count) = (Instant::now(), 0);
        while progress_time.elapsed() < timeout {
            tokio::time::sleep(timeout.min(self.shared.settings().lease) / 10).await;
            if replace(&mut progress_count, blocks.get_write_progress_count()) < progress_count {
                rewrite_count +=
                    u32::from(replace(&mut retry_count, metrics.commit_retries.get()) < retry_count);
                if rewrite_count <= MAX_COMMIT_REWRITES {
                    progress_time = Instant::now();
                }
            }
        }
    }

    /// Commits, then unregisters the client, which releases its locks. Later operations fail.
    pub async fn close(&self) -> Result<(), ClientError> {
        let handle = {
            let mut state = self.shared.state.lock();
            state.advance_lifecycle(Lifecycle::Draining);
            state.start_commit()
        };
        handle.wait_for_commit().await?;
        self.shared
            .wait_until(|state| {
                if state.process.lifecycle() == Lifecycle::Draining {
                    state.advance_lifecycle(Lifecycle::Unregistering);
                    state.send(ClientMessage::Close);
                }
                (state.process.lifecycle() == Lifecycle::Closed).then_some(())
            })
            .await
    }

    /// Reverses one [`Operation::open_inode`].
    pub fn close_inode(&self, inode: InodeNumber) {
        let state = self.shared.state.read();
        if state
            .process
            .open_inodes
            .try_close_locally(inode, |copy| state.log_end_of_caching(inode, copy.fingerprint))
        {
            return;
        }
        drop(state);
        let state = self.shared.state.lock();
        if state
            .process
            .open_inodes
            .close_inode(inode, |copy| state.log_end_of_caching(inode, copy.fingerprint))
        {
            state.send_to_shard(&Key::for_inode(inode), ClientLockMessage::CloseInodes(vec![inode]));
        }
    }

    /// Makes each lease expire `margin` early. `observer` gets each expiry, on the environment's monotonic clock, before
    /// an operation relies on it. It is called under the client's state lock.
    pub fn set_lease_observer(&self, margin: Duration, observer: impl Fn(Duration) + Send + Sync + 'static) {
        self.shared.state.lock().process.lease.set_observer(margin, Box::new(observer));
    }

    /// Whether another client has reported `inode` open. A client that holds the inode's lock reports nothing,
    /// so only [`Operation::is_open_elsewhere`] can prove that the inode is closed.
    pub async fn check_open_elsewhere(&self, inode: InodeNumber) -> Result<bool, ClientError> {
        self.shared.check_open_elsewhere(inode).await
    }

    /// The first `limit` committed items of a lock range, read from one snapshot without a lock.
    pub async fn scan_committed(
        &self,
        range: KeyRange,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, ClientError> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        assert!(range.is_lock_range(), "scan_committed needs a lock range (range={range:?})");
        let mut retries = ReadRetries::default();
        loop {
            let view = self.shared.fetch_view(&range).await?;
            match self.shared.read_range(&view, &range, limit).await {
                Ok(items) => return Ok(items),
                Err(error) => retries.wait_for_retry(&self.shared, error).await?,
            }
        }
    }
}

impl Shared {
    pub async fn check_open_elsewhere(&self, inode: InodeNumber) -> Result<bool, ClientError> {
        let create_message = |request_id| ClientLockMessage::CheckOpenElsewhere { request_id, inode };
        self.call_shard(&Key::for_inode(inode), ShardRequest::OpenElsewhere, create_message).await
    }
}
