//! The client's public handle. `driver` creates it.

mod advisory;
mod health;
mod inode_uses;
pub(crate) mod listings;
pub(crate) mod move_locks;
mod pages;

use std::mem::replace;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use logmerge_format::{InodeNumber, Key, KeyKind, KeyRange, Sequence};
use logmerge_rpc::Transport;
use logmerge_rpc::messages::{
    ClientLockMessage, ClientMessage, ClientProcessMessage, ClientRegistration, LockMode,
    MAX_REPORTED_REFUSALS, OrphanPermit, Refusal, SweepPermit,
};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::keys::get_required_range;
use crate::operations::runner::Runner;
use crate::reader::ReadRetries;
use crate::session::PendingRequest;
use crate::shared::Shared;
use crate::state::{Lifecycle, State};
use crate::{ClientError, ClientListener, Operation, TransactionHandle};

/// Writes no longer count as progress after this many retries of commits, since every attempt may fail.
const MAX_COMMIT_REWRITES: u32 = 8;

/// Cheap to clone. Dropping the last clone stops the background tasks without a commit, as a crash would.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    _tasks: Arc<JoinSet<()>>,
}

impl Client {
    pub(crate) fn new(shared: Arc<Shared>, tasks: JoinSet<()>) -> Self {
        Self { shared, _tasks: Arc::new(tasks) }
    }

    pub fn set_listener(&self, listener: Weak<dyn ClientListener>) {
        *self.shared.listener.write() = Some(listener);
        self.shared.state.lock().process.has_listener = true;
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
        self.shared.state.read().session.client_id()
    }

    /// Like `get_client_id`, for a report of this process's exit.
    pub fn get_registration(&self) -> Option<ClientRegistration> {
        let state = self.shared.state.read();
        let (client_id, record) = state.session.client_id().zip(state.process.last_position)?;
        Some(ClientRegistration {
            client_id,
            position: record.position,
            generation_nonce: record.generation_nonce,
        })
    }

    /// Whether any id is known to have a limit.
    pub fn has_quotas(&self) -> bool {
        self.shared.state.read().quotas.has_limits()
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
    /// clients from its locks for a fifth of a lease.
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
        self.wait_for_handle(State::start_commit).await
    }

    /// Like [`Self::commit`], but an intent record suffices. Until the commit, a read without a lock may miss the operations.
    pub async fn sync(&self) -> Result<Sequence, ClientError> {
        self.wait_for_handle(State::start_sync).await
    }

    async fn wait_for_handle(
        &self,
        start: fn(&mut State) -> TransactionHandle,
    ) -> Result<Sequence, ClientError> {
        let handle = {
            let mut state = self.shared.state.lock();
            if state.process.lifecycle() >= Lifecycle::Closed {
                return Err(self.shared.create_closed_error());
            }
            start(&mut state)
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
                    state.shards.announce_close();
                    state.retire_idle_intent_segments();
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
            state.shards.send_to_shard(&Key::for_inode(inode), ClientLockMessage::CloseInodes(vec![inode]));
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

    /// Asks which of at most `MAX_PERMIT_INODES` orphans a fenced client may have open. Returns `None` if the cluster version
    /// does not record that.
    pub async fn request_orphan_permit(
        &self,
        inodes: &[InodeNumber],
    ) -> Result<Option<OrphanPermit>, ClientError> {
        if !self.shared.state.read().has_fenced_holdings() {
            return Ok(None);
        }
        let create_message =
            |request_id| ClientProcessMessage::RequestOrphanPermit { request_id, inodes: inodes.to_vec() };
        self.shared.call_leader(PendingRequest::OrphanPermit, create_message).await.map(Some)
    }

    /// Reverses [`Operation::watch_openers`].
    pub fn unwatch_openers(&self, inode: InodeNumber) {
        self.shared.state.read().locks.unwatch_openers(inode);
    }

    /// Whether no client has been fenced since the leader issued `permit`. An inode that was found closed before this call was
    /// then really closed.
    pub async fn check_sweep_permit(&self, permit: SweepPermit) -> Result<bool, ClientError> {
        let create_message = |request_id| ClientMessage::CheckSweepPermit { request_id, permit };
        self.shared.call_leader(PendingRequest::SweepPermit, create_message).await
    }

    /// Reads `key` under its lock if this client holds that, and otherwise its committed value. So it revokes no lock, and can
    /// miss other clients' uncommitted changes. A directory time is always the committed one. Not for chunks.
    pub async fn read_without_revoking(&self, key: &Key) -> Result<Option<Bytes>, ClientError> {
        let (shared, range) = (&self.shared, get_required_range(key));
        if key.kind() != Some(KeyKind::DirectoryTime)
            && shared.state.lock().locks.held().is_held(&range, LockMode::Shared)
        {
            let read = |operation: &mut Operation<'_>| {
                operation.declare_internal();
                Ok(operation.get(key, LockMode::Shared)?)
            };
            return self.run(read).await;
        }
        let mut retries = ReadRetries::default();
        loop {
            let view = shared.fetch_view(&range).await?;
            match shared.read_value(&shared.nodes, &view, key).await {
                Err(ClientError::Read(error)) => {
                    retries.wait_for_retry(shared.transport.environment(), error).await?
                }
                result => return result,
            }
        }
    }

    /// The first `limit` committed items of a lock range, read from one applied state without a lock.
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
                Err(error) => retries.wait_for_retry(self.shared.transport.environment(), error).await?,
            }
        }
    }

    /// See [`Operation::declare_possible_permission_check`].
    pub fn confirm_permission_check(&self, caller_id: u32, inode: InodeNumber) {
        let state = self.shared.state.read();
        state.items.iter_logs().rev().any(|log| log.withdraw_answer(caller_id, inode));
    }
}
