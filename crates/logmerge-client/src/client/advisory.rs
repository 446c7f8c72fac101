//! The calls for `flock` and `fcntl` locks.

use logmerge_format::ClientId;
use logmerge_rpc::messages::{AdvisoryAction, AdvisoryLock, ClientAdvisoryMessage, RequestId};
use tokio::sync::oneshot;

use super::Client;
use crate::error::ClientError;
use crate::session::PendingRequest;
use crate::shared::Shared;
use crate::state::State;

/// Ends its [`LockAttempt`] when dropped, and cancels the request unless the caller has taken the answer.
struct AttemptGuard<'a> {
    shared: &'a Shared,
    request_id: RequestId,
    /// Of the sender. `None` during a registration or a replay.
    client_id: Option<ClientId>,
    reply: oneshot::Receiver<Option<AdvisoryLock>>,
    /// A grant turns a write lock of the owner into a read lock.
    is_downgrade: bool,
    is_answered: bool,
}

impl AttemptGuard<'_> {
    /// Returns the conflicting lock, if any. Fails if the stream has ended.
    async fn wait_for_reply(mut self) -> Result<Option<AdvisoryLock>, oneshot::error::RecvError> {
        (&mut self.reply).await.inspect(|_| self.is_answered = true)
    }
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        let attempt = state.advisory.remove_attempt(self.request_id);
        if attempt.is_awaited() {
            state.signals.state_changed.notify_waiters();
        }
        if !self.is_answered {
            state.cancel_lock_attempt(attempt);
        }
    }
}

impl Client {
    /// Returns a lock that conflicts with `lock`.
    pub async fn test_advisory_lock(&self, lock: AdvisoryLock) -> Result<Option<AdvisoryLock>, ClientError> {
        self.shared.state.lock().prefetch_writeback_lock(lock);
        self.sync_before_signal(lock, None).await;
        self.shared.apply_advisory_action(AdvisoryAction::Test, lock, true).await
    }

    /// Returns the first lock that the owner of `lock` holds in its range.
    pub async fn find_own_advisory_lock(
        &self,
        lock: AdvisoryLock,
    ) -> Result<Option<AdvisoryLock>, ClientError> {
        // The leader's answer shows that no fence has ended the lock.
        self.test_advisory_lock(lock).await?;
        Ok(self.shared.state.lock().advisory.held().iter_owner_locks(lock).next())
    }

    /// Returns a conflicting lock, or `None` on success. Dropping the future acquires nothing, but may complete a downgrade.
    pub async fn try_acquire_advisory_lock(
        &self,
        lock: AdvisoryLock,
    ) -> Result<Option<AdvisoryLock>, ClientError> {
        self.prepare_conversion(lock).await?;
        loop {
            let attempt = self.start_lock_attempt(lock, true).await?;
            let (client_id, request_id) = (attempt.client_id, attempt.request_id);
            let Some(conflict) = self.finish_lock_attempt(attempt, lock).await? else { continue };
            if conflict.is_none() {
                return Ok(None);
            }
            // A conflict is an answer. It follows the earlier changes only if no replay has repeated them since.
            self.sync_before_signal(lock, Some(request_id)).await;
            self.wait_for_replay().await?;
            if client_id.is_some() && self.get_client_id() == client_id {
                return Ok(conflict);
            }
        }
    }

    /// Waits until the lock is acquired (`true`) or `interrupt` completes (`false`). The future may be dropped like that of
    /// [`Self::try_acquire_advisory_lock`].
    pub async fn acquire_advisory_lock(
        &self,
        lock: AdvisoryLock,
        interrupt: impl Future<Output = ()>,
    ) -> Result<bool, ClientError> {
        self.prepare_conversion(lock).await?;
        let mut interrupt = std::pin::pin!(interrupt);
        loop {
            let changed = self.shared.signals.advisory_locks_changed.notified();
            let attempt = tokio::select! {
                biased;
                attempt = self.start_lock_attempt(lock, false) => attempt?,
                () = &mut interrupt => return Ok(false),
            };
            // A request in flight is not interrupted, so a call that meets no conflict never fails with `EINTR`.
            if self.finish_lock_attempt(attempt, lock).await? == Some(None) {
                return Ok(true);
            }
            tokio::select! {
                biased;
                () = &mut interrupt => return Ok(false),
                () = changed => {}
                // The leader fences a silent holder only if a request has met it since its last renewal.
                () = tokio::time::sleep(self.shared.settings().compute_lock_timeouts().file_lock_retry_period) => {}
            }
        }
    }

    /// Nothing is sent if the future is dropped.
    async fn start_lock_attempt(
        &self,
        lock: AdvisoryLock,
        confirms_conflict: bool,
    ) -> Result<AttemptGuard<'_>, ClientError> {
        self.shared.state.lock().advisory.check_lock_limit(AdvisoryAction::Lock, lock)?;
        let try_send = |state: &mut State| {
            if !state.advisory.admit_attempt(&lock) {
                return None;
            }
            state.prefetch_writeback_lock(lock);
            let (action, (sender, reply)) = (AdvisoryAction::Lock, oneshot::channel());
            let request_id = state
                .send_request(PendingRequest::Advisory(action, lock, sender), |request_id| {
                    ClientAdvisoryMessage::Advisory { request_id, action, lock, confirms_conflict }
                })?;
            state.advisory.add_attempt(request_id, lock);
            let is_downgrade = !lock.is_exclusive
                && state.advisory.held().iter_owner_locks(lock).any(|held| held.is_exclusive);
            let client_id = state.session.client_id().filter(|_| !state.process.replay_gate.is_closed());
            Some((request_id, client_id, reply, is_downgrade))
        };
        let (request_id, client_id, reply, is_downgrade) = self.shared.wait_until(try_send).await?;
        Ok(AttemptGuard {
            shared: &self.shared,
            request_id,
            client_id,
            reply,
            is_downgrade,
            is_answered: false,
        })
    }

    /// Returns the conflicting lock, if any, or `None` if the answer was lost and the request had no effect.
    async fn finish_lock_attempt(
        &self,
        attempt: AttemptGuard<'_>,
        lock: AdvisoryLock,
    ) -> Result<Option<Option<AdvisoryLock>>, ClientError> {
        let is_downgrade = attempt.is_downgrade;
        let reply = attempt.wait_for_reply().await;
        if reply.is_ok() || !is_downgrade {
            return Ok(reply.ok());
        }
        // Another client may have a read lock by now, so the caller must not get a result that implies its write lock.
        loop {
            if let Ok(conflict) = self.start_lock_attempt(lock, true).await?.wait_for_reply().await {
                return conflict.map_or(Ok(Some(None)), |_| Err(ClientError::IncompleteDowngrade));
            }
        }
    }

    /// As on Linux, an upgrade of a `flock` first drops the shared lock, so that two upgrades cannot deadlock.
    async fn prepare_conversion(&self, lock: AdvisoryLock) -> Result<(), ClientError> {
        let has_other_type = |held: AdvisoryLock| held.is_exclusive != lock.is_exclusive;
        let is_conversion =
            self.shared.state.lock().advisory.held().iter_owner_locks(lock).any(has_other_type);
        if is_conversion && !lock.is_exclusive {
            self.sync_before_signal(lock, None).await;
        } else if is_conversion && lock.is_flock {
            self.release_advisory_lock(lock).await?;
        }
        Ok(())
    }

    /// Programs signal through file locks, and the log has neither their releases nor their tests. So every earlier change becomes
    /// durable first, and so does every store unless a [writeback lock](crate::writeback_locks) defers that. A replay could otherwise
    /// repeat one while another client relies on its lock.
    ///
    /// `answered_request` is that of a conflict, which only an earlier writeback lock shows to be with this client's own lock.
    async fn sync_before_signal(&self, lock: AdvisoryLock, answered_request: Option<RequestId>) {
        if let Some(cache) = self.shared.get_page_cache() {
            let is_deferred =
                self.shared.state.lock().advisory.writeback_locks.try_use(lock, answered_request);
            // A change may depend on a store, as the removal of an input does on the output. A store may also complete a change,
            // as that into SQLite's WAL index does a synced frame.
            match is_deferred.then(|| self.shared.state.read().list_changing_uids(lock)).flatten() {
                None => cache.write_back_pages().await,
                Some(uids) if !uids.is_empty() => cache.write_back_pages_of_uids(uids).await,
                Some(_) => {}
            }
        }
        // `fsync` and the refusal of the uid report a loss.
        self.sync().await.ok();
    }

    /// Sends nothing if the owner holds no lock in the range. Waits for no other request, since confirmations wait for releases.
    pub async fn release_advisory_lock(&self, lock: AdvisoryLock) -> Result<(), ClientError> {
        let is_held = self.shared.state.lock().advisory.held().iter_owner_locks(lock).next().is_some();
        if is_held {
            self.shared.state.lock().advisory.check_lock_limit(AdvisoryAction::Unlock, lock)?;
            self.sync_before_signal(lock, None).await;
            self.shared.apply_advisory_action(AdvisoryAction::Unlock, lock, true).await?;
        }
        Ok(())
    }
}

impl Shared {
    /// For a test or an unlock, which can be repeated. Returns the conflicting lock, if any.
    pub(crate) async fn apply_advisory_action(
        &self,
        action: AdvisoryAction,
        lock: AdvisoryLock,
        confirms_conflict: bool,
    ) -> Result<Option<AdvisoryLock>, ClientError> {
        let try_send = |state: &mut State| state.send_advisory_request(action, lock, confirms_conflict);
        loop {
            if let Ok(conflict) = self.wait_until(try_send).await?.await {
                return Ok(conflict);
            }
        }
    }
}
