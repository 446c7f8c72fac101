//! `flock` and `fcntl` locks. The leader decides; the client keeps a copy of its locks for its next report.

use logmerge_rpc::messages::{AdvisoryAction, AdvisoryLock, ClientAdvisoryMessage, ServerAdvisoryMessage};

use crate::session::stream::PendingRequest;
use crate::state::State;
use crate::{Client, ClientError};

impl State {
    pub fn apply_advisory_message(&mut self, message: ServerAdvisoryMessage) {
        match message {
            ServerAdvisoryMessage::Advisory { request_id, conflict } => {
                if let Some(PendingRequest::Advisory(action, lock, reply)) = self.remove_request(request_id) {
                    if conflict.is_none() {
                        action.apply_to(&mut self.advisory_locks, lock);
                    }
                    if reply.send(conflict).is_err() {
                        self.signals.state_changed.notify_waiters();
                    }
                }
            }
            ServerAdvisoryMessage::AdvisoryLocksChanged(_) => {
                self.signals.advisory_locks_changed.notify_waiters()
            }
            ServerAdvisoryMessage::ConfirmAdvisoryLocks { confirmation_id, inode } => {
                self.stream
                    .iter_mut()
                    .for_each(|stream| stream.confirmations.push((confirmation_id, inode, false)));
                self.signals.confirmation_requested.notify_one();
            }
        }
    }
}

impl Client {
    /// Returns a lock that conflicts with `lock`.
    pub async fn test_advisory_lock(&self, lock: AdvisoryLock) -> Result<Option<AdvisoryLock>, ClientError> {
        self.apply_advisory_action(AdvisoryAction::Test, lock).await
    }

    /// Returns a conflicting lock, or `None` on success. The lock may be acquired even if the future is dropped.
    pub async fn try_acquire_advisory_lock(
        &self,
        lock: AdvisoryLock,
    ) -> Result<Option<AdvisoryLock>, ClientError> {
        self.release_before_upgrade(lock).await?;
        self.apply_advisory_action(AdvisoryAction::Lock, lock).await
    }

    /// Waits until the lock is acquired (`true`) or `interrupt` completes (`false`).
    pub async fn acquire_advisory_lock(
        &self,
        lock: AdvisoryLock,
        interrupt: impl Future<Output = ()>,
    ) -> Result<bool, ClientError> {
        self.release_before_upgrade(lock).await?;
        let action = AdvisoryAction::Lock;
        let mut interrupt = std::pin::pin!(interrupt);
        loop {
            let changed = self.shared.signals.advisory_locks_changed.notified();
            let sent = self.shared.send_request(
                |reply| PendingRequest::Advisory(action, lock, reply),
                |request_id| ClientAdvisoryMessage::Advisory {
                    request_id,
                    action,
                    lock,
                    confirms_conflict: false,
                },
            );
            let reply = tokio::select! {
                biased;
                reply = sent => reply?,
                () = &mut interrupt => return Ok(false),
            };
            // A request in flight is not interrupted, because the leader may grant it.
            if reply.await == Ok(None) {
                return Ok(true);
            }
            tokio::select! {
                            biased;
                            () = &mut interrupt => return Ok(false),
                            () = changed => {}
            // The leader fences a silent holder only if a request has met it since its last renewal.
            () = tokio::time::sleep(self.shared.settings().lease / 2) => {}
                        }
        }
    }

    /// As on Linux, an upgrade of a `flock` first drops the shared lock, so that two upgrades cannot deadlock.
    async fn release_before_upgrade(&self, lock: AdvisoryLock) -> Result<(), ClientError> {
        let is_replaced =
            |held: &AdvisoryLock| held.owner == lock.owner && held.overlaps(&lock) && !held.is_exclusive;
        let is_upgrade = lock.is_flock
            && lock.is_exclusive
            && self.shared.state.lock().advisory_locks.iter().any(is_replaced);
        if is_upgrade { self.release_advisory_lock(lock).await } else { Ok(()) }
    }

    /// Sends nothing if the owner holds no lock in the range, once the requests of its dropped futures are answered.
    pub async fn release_advisory_lock(&self, lock: AdvisoryLock) -> Result<(), ClientError> {
        let is_affected = |held: &AdvisoryLock| held.owner == lock.owner && held.overlaps(&lock);
        let is_abandoned = |request: &PendingRequest| matches!(request, PendingRequest::Advisory(_, requested, reply) if reply.is_closed() && is_affected(requested));
        let is_held = self.shared.wait_until(|state| {
            let is_known = !state.stream.iter().any(|stream| stream.requests.values().any(is_abandoned));
            is_known.then(|| state.advisory_locks.iter().any(is_affected))
        });
        if is_held.await? {
            self.apply_advisory_action(AdvisoryAction::Unlock, lock).await?;
        }
        Ok(())
    }

    async fn apply_advisory_action(
        &self,
        action: AdvisoryAction,
        lock: AdvisoryLock,
    ) -> Result<Option<AdvisoryLock>, ClientError> {
        let create_message = |request_id| ClientAdvisoryMessage::Advisory {
            request_id,
            action,
            lock,
            confirms_conflict: true,
        };
        self.shared.call_leader(|reply| PendingRequest::Advisory(action, lock, reply), create_message).await
    }
}
