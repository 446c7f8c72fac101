//! The calls that order the moves of directories. `inode_uses/move_locks.rs` has the rules.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber, Key};
use logmerge_rpc::messages::{InodeChange, MoveLockState};
use tokio::time::timeout;

use super::Client;
use crate::error::ClientError;
use crate::inode_uses::LocalPhase;
use crate::operations::Operation;
use crate::shared::Shared;

/// A position in the order of moves. Dropping it releases the directories that it has locked.
pub struct MoveLock {
    shared: Arc<Shared>,
    time: HybridTime,
    /// How long a retry lock waits for further directories before it accepts older moves.
    exclusion_timeout: Duration,
}

impl Client {
    /// The lock has no directory yet.
    pub fn create_move_lock(&self) -> MoveLock {
        MoveLock::for_move(&self.shared)
    }

    /// Requests the lock of those `directories` that another client may have seen, if any, and does not wait for it.
    pub fn prefetch_move_lock(&self, directories: impl Iterator<Item = InodeNumber>) -> Option<MoveLock> {
        let shared_directories = Vec::from_iter(
            directories.filter(|directory| self.shared.state.read().inode_uses.may_be_shared(*directory)),
        );
        let lock = (!shared_directories.is_empty()).then(|| self.create_move_lock())?;
        self.shared.state.lock().get_use_protocol().replace_move_requests(lock.time, &shared_directories);
        Some(lock)
    }

    /// Returns a retry lock that also permits the moves of `directories`.
    pub async fn lock_moves_for_retry(&self, directories: &[InodeNumber]) -> Result<MoveLock, ClientError> {
        let timeouts = self.shared.settings().compute_lock_timeouts();
        let mut lock = MoveLock::new(&self.shared, LocalPhase::AwaitingRetry);
        while timeout(timeouts.move_requeue_timeout, lock.request_directories(directories))
            .await
            .ok()
            .transpose()?
            .is_none()
        {
            if self.shared.state.lock().inode_uses.move_locks().is_delaying_others(lock.time) {
                // A user may be dead. Once all have answered or are fenced, the lock takes a position that it keeps, so
                // no two locks can displace each other repeatedly.
                lock.set_phase(LocalPhase::Suspended);
                lock.request_directories(directories).await?;
                lock = MoveLock::new(&self.shared, LocalPhase::AwaitingRetry);
                lock.request_directories(directories).await?;
                break;
            }
        }
        let mut earlier_count = usize::MAX;
        while earlier_count > 0 {
            let progress = self.shared.wait_until(|state| {
                Some(state.get_use_protocol().try_start_retry(lock.time))
                    .filter(|count| *count != earlier_count)
            });
            let Ok(result) = timeout(timeouts.stalled_move_timeout, progress).await else {
                tracing::warn!(earlier_count, "earlier moves of directories are stalled; a retry continues");
                lock.set_phase(LocalPhase::Retrying);
                break;
            };
            earlier_count = result?;
        }
        Ok(lock)
    }
}

impl Operation<'_> {
    /// The result is final only if this operation has locked `directory` exclusively.
    pub fn get_move_lock_state(&self, lock: Option<&MoveLock>, directory: InodeNumber) -> MoveLockState {
        if !self.may_be_shared(directory) {
            return MoveLockState::Unused;
        }
        let state = lock.and_then(|lock| self.state.inode_uses.move_locks().get_state(lock.time, directory));
        state.unwrap_or(MoveLockState::Waiting)
    }
}

impl MoveLock {
    pub(crate) fn for_move(shared: &Arc<Shared>) -> Self {
        Self::new(shared, LocalPhase::Moving)
    }

    fn new(shared: &Arc<Shared>, phase: LocalPhase) -> Self {
        let mut state = shared.state.lock();
        let clock_time = state.read_clock();
        Self {
            shared: shared.clone(),
            time: state.inode_uses.add_move_lock(clock_time, phase),
            exclusion_timeout: shared.settings().compute_lock_timeouts().move_exclusion_timeout,
        }
    }

    fn set_phase(&self, phase: LocalPhase) {
        self.shared.state.lock().get_use_protocol().set_move_phase(self.time, phase);
    }

    /// For a retry that would fail if another client moved a directory first.
    pub fn extend_exclusion(&mut self) {
        self.exclusion_timeout = self.shared.settings().compute_lock_timeouts().stalled_move_timeout / 2;
    }

    /// Replaces this lock's directories, and waits until their users have accepted. If that takes long, a retry lock starts
    /// accepting older moves, whose clients may be waiting for it.
    pub async fn lock_directories(&self, directories: &[InodeNumber]) -> Result<(), ClientError> {
        if self.shared.state.lock().inode_uses.move_locks().get_phase(self.time) == LocalPhase::Retrying {
            match timeout(self.exclusion_timeout, self.request_directories(directories)).await {
                Ok(result) => return result,
                Err(_) => self.set_phase(LocalPhase::MovingInRetry),
            }
        }
        self.request_directories(directories).await
    }

    async fn request_directories(&self, directories: &[InodeNumber]) -> Result<(), ClientError> {
        self.shared.state.lock().get_use_protocol().replace_move_requests(self.time, directories);
        self.shared
            .wait_until(|state| (!state.inode_uses.move_locks().is_waiting(self.time)).then_some(()))
            .await
    }

    /// Announces `InodeChange::Moved` for each directory, unless the given state is `Unused`. Returns when its users have
    /// handled that or have been fenced. The first poll sends the announcements.
    pub async fn announce_moves(self, moves: Vec<(InodeNumber, Vec<Key>, MoveLockState)>) {
        let mut answers = Vec::new();
        {
            let mut state = self.shared.state.lock();
            for (directory, entry_keys, lock_state) in moves {
                state.inode_uses.record_move(directory, &entry_keys);
                if lock_state != MoveLockState::Unused {
                    answers.push(
                        state.get_use_protocol().announce_change(directory, InodeChange::Moved(entry_keys)),
                    );
                }
            }
            state.get_use_protocol().replace_move_requests(self.time, &[]);
        }
        self.set_phase(LocalPhase::Moving);
        for answer in answers {
            self.shared.wait_for_announcement(answer).await;
        }
    }
}

impl Drop for MoveLock {
    fn drop(&mut self) {
        self.shared.state.lock().get_use_protocol().remove_move_lock(self.time);
    }
}
