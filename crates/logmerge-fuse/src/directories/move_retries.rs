//! Makes the retry of a system call succeed after the call has lost a race with another node's rename of a directory.
//!
//! 1. A thread whose call may fail with `ESTALE` is marked, and the kernel's cached attributes are invalidated. So the retry
//!    starts with a GETATTR, under no kernel lock.
//! 2. That GETATTR waits for a retry lock. Every dentry is then current, and no other node can move one.
//! 3. The lock is released when the call has opened, renamed or removed something, or `/proc` shows that it has returned.
//!
//! See `journal/directory-moves.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::RequestId;
use logmerge_fs::{Error, InodeNumber, MoveLock, Result};
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::directories::moved_directories::insert_transient;
use crate::dispatch::{Context, MountState};
use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::ProgressProbe;

/// A rename waits for its move lock under kernel locks for `lease / LOCKED_WAIT_DIVISOR` at most.
const LOCKED_WAIT_DIVISOR: u32 = 50;
/// It stops earlier if a dentry move has run for this long.
const MAX_DENTRY_MOVE_DELAY: Duration = Duration::from_millis(3);

enum Phase {
    /// The thread's next call must let a dentry move take a kernel lock first.
    Yielding,
    /// The thread's next GETATTR may start a retry.
    Failed(Failure),
    /// Started by the given GETATTR. The lock is `None` after a timeout.
    Retrying(RequestId, Option<MoveLock>),
}

#[derive(Clone)]
struct Failure {
    /// A directory whose dentry may be at an old path.
    moved_directory: Option<InodeNumber>,
    /// Otherwise the first attempt may continue, with its kernel locks.
    is_certain: bool,
    /// The directories that the first attempt was about to move.
    renamed_directories: Vec<InodeNumber>,
}

fn create_restart_error() -> Error {
    Error::new(libc::ESTALE, "another node is renaming a directory")
}

#[derive(Default)]
pub struct MoveRetries {
    phases: Mutex<HashMap<u32, Phase>>,
    /// Cloned by each rename that waits for its move lock under kernel locks, because it cannot be restarted.
    pub waiting_renames: Arc<()>,
    /// Cloned by each running update of a directory's path.
    pub path_updates: Arc<()>,
}

impl MoveRetries {
    /// Returns the thread's lock, if it has one.
    pub fn finish_retry(&self, thread_id: u32) -> Option<MoveLock> {
        let Phase::Retrying(_, lock) = self.phases.lock().remove(&thread_id)? else { return None };
        lock
    }
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(POLL_INTERVAL).await;
    }
}

impl MountState {
    /// Returns when a dentry move has run for `duration` while no local rename of a directory, which also blocks it, was unanswered.
    async fn detect_blocked_move(&self, duration: Duration) {
        let (locations, mut start_time) = (&self.directory_locations, Instant::now());
        while start_time.elapsed() < duration || !locations.has_move_older_than(duration) {
            let was_renaming = locations.has_unanswered_rename();
            sleep(POLL_INTERVAL).await;
            if was_renaming {
                start_time = Instant::now();
            }
        }
    }

    /// Releases the lock of the retry that `request_id` has started, when its system call has returned or after `duration`.
    async fn release_after_retry(self: Arc<Self>, thread_id: u32, request_id: RequestId, duration: Duration) {
        let (mut probe, start_time) = (ProgressProbe::new(thread_id), Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let task = tokio::task::spawn_blocking(move || (!probe.has_finished_walk()).then_some(probe));
            let unfinished = task.await.ok().flatten();
            let mut phases = self.move_retries.phases.lock();
            match (phases.get_mut(&thread_id), unfinished) {
                (Some(Phase::Retrying(id, _)), None) if *id == request_id => {
                    self.retries.finish_retry_of(thread_id, &create_restart_error());
                    return drop(phases.remove(&thread_id));
                }
                (Some(Phase::Retrying(id, lock)), Some(unfinished)) if *id == request_id => {
                    if start_time.elapsed() >= duration {
                        tracing::warn!(
                            thread_id,
                            "a retried call is slow; other nodes may rename its directories again"
                        );
                        return drop(lock.take());
                    }
                    probe = unfinished;
                }
                _ => return,
            }
        }
    }
}

impl Context {
    fn set_phase(&self, phase: Phase) {
        insert_transient(&mut self.state.move_retries.phases.lock(), self.thread_id(), phase);
    }

    /// Call it before a reply that may end the caller's first attempt with `ESTALE`.
    pub fn prepare_move_retry(&self, moved_directory: Option<InodeNumber>, is_certain: bool) {
        self.record_failure(Failure { moved_directory, is_certain, renamed_directories: Vec::new() });
    }

    fn record_failure(&self, failure @ Failure { is_certain, .. }: Failure) {
        if !self.state.directory_locations.is_move_thread(self.thread_id()) {
            self.set_phase(Phase::Failed(failure));
            let lease = self.file_system.environment().settings.lease;
            self.state
                .metadata_cache
                .force_getattr(self.thread_id(), if is_certain { lease } else { lease / 8 });
        }
    }

    /// Whether the caller is known to be in the first attempt of its system call.
    pub fn may_restart_call(&self) -> bool {
        !self.state.retries.is_retrying(self.thread_id())
            && !self.state.directory_locations.is_move_thread(self.thread_id())
            && matches!(
                self.state.move_retries.phases.lock().get(&self.thread_id()),
                None | Some(Phase::Yielding)
            )
    }

    /// Returns the error that makes the kernel repeat the caller's system call.
    pub fn restart_call(&self, moved_directory: Option<InodeNumber>) -> Error {
        self.prepare_move_retry(moved_directory, true);
        self.pin_retry_lookups();
        create_restart_error()
    }

    /// Call it in a RENAME, whose kernel locks block dentry moves and other renames. With `may_restart`, a wait that delays
    /// those continues in the retry, before the kernel has locked anything.
    pub async fn wait_for_move_lock(
        &self,
        lock: &MoveLock,
        directories: Vec<InodeNumber>,
        may_restart: bool,
    ) -> Result<()> {
        let lease = self.file_system.environment().settings.lease;
        let _guard = (!may_restart).then(|| self.state.move_retries.waiting_renames.clone());
        let blocks_move = || self.state.directory_locations.has_move_older_than(MAX_DENTRY_MOVE_DELAY);
        tokio::select! {
            biased;
            result = lock.lock_directories(&directories) => return Ok(result?),
            _ = timeout(lease / LOCKED_WAIT_DIVISOR, wait_until(blocks_move)), if may_restart => {}
        }
        self.record_failure(Failure {
            moved_directory: None,
            is_certain: true,
            renamed_directories: directories,
        });
        self.pin_retry_lookups();
        Err(create_restart_error())
    }

    /// Call it in a LOOKUP. The kernel ignores the error of a revalidation, and looks the name up again.
    pub fn repeat_ignored_restart(&self) -> Result<()> {
        let moved_directory = match self.state.move_retries.phases.lock().get(&self.thread_id()) {
            Some(&Phase::Failed(Failure { moved_directory, is_certain: true, .. })) => moved_directory,
            _ => return Ok(()),
        };
        if self.state.metadata_cache.is_forcing_getattr(self.thread_id()) {
            return Err(self.restart_call(moved_directory));
        }
        self.prepare_move_retry(moved_directory, false);
        Ok(())
    }

    /// Keeps the retry from losing a race with a removal.
    fn pin_retry_lookups(&self) {
        let lease = self.file_system.environment().settings.lease;
        self.state.retries.allow_ignored_error(self.thread_id(), &create_restart_error(), lease);
    }

    /// Call it in a request whose sender has locked `parents`. A dentry move never waits for a kernel lock, so threads that pass
    /// one to each other would starve it.
    pub fn yield_to_dentry_moves(&self, parents: [InodeNumber; 2]) {
        let has_rename_mutex = parents[0] != parents[1];
        if self.state.directory_locations.has_move_from(|parent| has_rename_mutex || parent == parents[0]) {
            self.set_phase(Phase::Yielding);
            self.state
                .metadata_cache
                .force_getattr(self.thread_id(), self.file_system.environment().settings.lease / 8);
        }
    }

    /// Call it at the start of a GETATTR of `inode`.
    pub async fn wait_for_directory_moves(&self, inode: InodeNumber) {
        let failure = match self.state.move_retries.phases.lock().get(&self.thread_id()) {
            None | Some(Phase::Retrying(..)) => return,
            Some(Phase::Yielding) => None,
            Some(Phase::Failed(failure)) => Some(failure.clone()),
        };
        let (locations, lease) =
            (&self.state.directory_locations, self.file_system.environment().settings.lease);
        self.state.move_retries.finish_retry(self.thread_id());
        self.state.metadata_cache.finish_forced_getattr(self.thread_id());
        match failure {
            Some(failure) if locations.may_be_cached(inode) => Box::pin(self.start_move_retry(failure)).await,
            Some(_) => {}
            None => {
                drop(Box::pin(timeout(lease / 100, wait_until(|| !locations.has_move_from(|_| true)))).await)
            }
        }
    }

    async fn start_move_retry(&self, Failure { moved_directory, is_certain, renamed_directories }: Failure) {
        let (state, lease) = (&self.state, self.file_system.environment().settings.lease);
        let acquire_lock = async {
            let lock = self.file_system.lock_moves_for_retry(&renamed_directories).await.ok()?;
            // A notification may have been lost with a leader, or answered early.
            let update_paths = async {
                let recently_moved = state.directory_locations.list_recently_moved();
                state
                    .update_directory_paths(HashSet::from_iter(
                        recently_moved.into_iter().chain(moved_directory),
                    ))
                    .await;
                wait_until(|| Arc::strong_count(&state.move_retries.path_updates) == 1).await;
            };
            let _ = timeout(lease / if is_certain { 2 } else { 8 }, update_paths).await;
            Some(lock)
        };
        // The lock waits for this mount's dentry moves, which a first attempt may be blocking.
        let max_move_duration = if is_certain { lease } else { lease / 20 };
        let lock = tokio::select! {
            lock = acquire_lock => lock,
            () = state.detect_blocked_move(max_move_duration) => {
                tracing::warn!(thread_id = self.thread_id(), "a call may block a dentry move; it continues without a move lock");
                None
            }
        };
        self.pin_retry_lookups();
        self.set_phase(Phase::Retrying(self.request_id, lock));
        tokio::spawn(state.clone().release_after_retry(self.thread_id(), self.request_id, lease));
    }
}
