//! Makes the retry of a system call succeed after the call has lost a race with another node's rename of a directory.
//!
//! 1. A thread whose call may fail with `ESTALE` is marked. No directory has an attribute TTL meanwhile, so the retry starts with a
//!    GETATTR, under no kernel lock.
//! 2. That GETATTR waits for a retry lock. Every dentry is then current, and no other node can move one.
//! 3. The lock is released when the call has opened, renamed or removed something, when its thread continues to look up names after a
//!    missing one, or when `/proc` shows that it has returned.
//!
//! See `journal/directory-moves.md`.

use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use logmerge_fs::{Error, InodeNumber, MoveLock, Result};
use logmerge_runtime::{HashMap, HashSet};
use tokio::time::{sleep, timeout};

use super::KernelDirectories;
use crate::names::directories::moved_directories::insert_transient;
use crate::port::{Location, POLL_INTERVAL, RequestId};
use crate::sharded::Sharded;

/// A rename waits for its move lock under kernel locks for `lease / LOCKED_WAIT_DIVISOR` at most.
const LOCKED_WAIT_DIVISOR: u32 = 50;
/// It stops earlier if a dentry move has run for this long.
const MAX_DENTRY_MOVE_DELAY: Duration = Duration::from_millis(3);
/// One call looks up a missing name at most twice, and once more for each dentry that a local change gives it meanwhile.
const MAX_MISSING_NAME_LOOKUPS: u32 = 8;

/// The name that the thread's last LOOKUP requests have not found.
struct MissingName {
    location: Location,
    lookup_count: u32,
}

enum Phase {
    /// The thread's next call must let a dentry move take a kernel lock first.
    Yielding,
    /// A LOOKUP has confirmed an old name of the directory. The registers identify the system call.
    UsingOldName(InodeNumber, String),
    /// The thread's next GETATTR may start a retry.
    Failed(Failure, Instant),
    /// Started by the given GETATTR. The lock is `None` after a timeout.
    Retrying(RequestId, Option<MoveLock>, Option<MissingName>),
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
    phases: Sharded<HashMap<u32, Phase>>,
    /// Cloned by each rename that blocks a dentry move while it waits for its move lock, and can neither fail nor be restarted.
    pub waiting_renames: Arc<()>,
    /// The notifications that had started when such a rename last found its source.
    pub checked_notification_count: AtomicU64,
    /// Cloned by each running update of a directory's path.
    pub path_updates: Arc<()>,
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(POLL_INTERVAL).await;
    }
}

impl KernelDirectories {
    /// Returns the thread's lock, if it has one.
    pub fn finish_move_retry(&self, thread_id: u32) -> Option<MoveLock> {
        let phase = self.move_retries.phases.lock_shard(thread_id).remove(&thread_id)?;
        self.ttls.resume_grants(thread_id);
        if let Phase::Retrying(_, lock, _) = phase { lock } else { None }
    }

    /// Call it at the end of a LOOKUP. A missing name ends a call's last walk, so a lookup of another name belongs to a later call.
    pub fn record_retry_lookup(
        &self,
        thread_id: u32,
        (parent, name): (InodeNumber, &OsStr),
        is_missing: bool,
    ) {
        if let Some(Phase::Retrying(_, _, missing_name)) =
            self.move_retries.phases.lock_shard(thread_id).get_mut(&thread_id)
        {
            let lookup_count = missing_name.as_ref().map_or(0, |missing| missing.lookup_count) + 1;
            *missing_name =
                is_missing.then(|| MissingName { location: (parent, name.to_owned()), lookup_count });
        }
    }

    /// Call it at the start of a LOOKUP. Ends the thread's retry if this request belongs to a later call.
    pub fn finish_returned_retry(&self, thread_id: u32, (parent, name): (InodeNumber, &OsStr)) {
        let has_returned = matches!(
            self.move_retries.phases.lock_shard(thread_id).get(&thread_id),
            Some(Phase::Retrying(_, Some(_), Some(MissingName { location, lookup_count })))
                if (location.0, &*location.1) != (parent, name) || *lookup_count >= MAX_MISSING_NAME_LOOKUPS
        );
        if has_returned {
            self.retries.finish_retry_of(thread_id, &create_restart_error());
            self.finish_move_retry(thread_id);
        }
    }

    /// Returns when a dentry move has run for `duration` while no local rename of a directory, which also blocks it, was unanswered.
    async fn detect_blocked_move(&self, duration: Duration) {
        let (locations, mut start_time) = (&self.locations, Instant::now());
        while start_time.elapsed() < duration || !locations.has_move_older_than(duration) {
            let was_renaming = locations.has_unanswered_rename();
            sleep(POLL_INTERVAL).await;
            if was_renaming {
                start_time = Instant::now();
            }
        }
    }

    /// Releases the lock of the retry that `request_id` has started, when its system call, which has `registers`, has returned or
    /// after a lease.
    async fn release_after_retry(
        self: Arc<Self>,
        thread_id: u32,
        request_id: RequestId,
        registers: Option<String>,
    ) {
        let (mut probe, start_time) = (self.port.probe_walk(thread_id, registers), Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let unfinished = probe.next().await;
            let mut phases = self.move_retries.phases.lock_shard(thread_id);
            match (phases.get_mut(&thread_id), unfinished) {
                (Some(Phase::Retrying(id, ..)), None) if *id == request_id => {
                    self.retries.finish_retry_of(thread_id, &create_restart_error());
                    self.ttls.resume_grants(thread_id);
                    return drop(phases.remove(&thread_id));
                }
                (Some(Phase::Retrying(id, lock, _)), Some(())) if *id == request_id => {
                    if start_time.elapsed() >= self.file_system.environment().settings.lease {
                        tracing::warn!(
                            thread_id,
                            "a retried call is slow; other nodes may rename its directories again"
                        );
                        return drop(lock.take());
                    }
                }
                _ => return,
            }
        }
    }

    fn set_phase(&self, thread_id: u32, phase: Phase) {
        let lease = self.file_system.environment().settings.lease;
        // No later request may end the phase.
        self.ttls
            .suspend_grants(thread_id, if matches!(phase, Phase::Yielding) { lease / 100 } else { lease });
        insert_transient(&mut self.move_retries.phases.lock_shard(thread_id), thread_id, phase);
    }

    /// Call it before a reply that may end the caller's first attempt with `ESTALE`.
    pub fn prepare_move_retry(&self, thread_id: u32, moved_directory: Option<InodeNumber>, is_certain: bool) {
        self.record_failure(
            thread_id,
            Failure { moved_directory, is_certain, renamed_directories: Vec::new() },
        );
    }

    /// Keeps this mount a user of `directories` for a lease, although its kernel may forget them. Otherwise other nodes would move
    /// them without waiting for the retry lock of a restarted call.
    pub fn extend_uses(&self, directories: impl Iterator<Item = InodeNumber>) {
        let uses = Vec::from_iter(directories.map(|directory| self.file_system.use_inode(directory)));
        let lease = self.file_system.environment().settings.lease;
        tokio::spawn(async move {
            sleep(lease).await;
            drop(uses)
        });
    }

    fn record_failure(&self, thread_id: u32, failure: Failure) {
        if !self.locations.is_move_thread(thread_id) {
            self.extend_uses(failure.moved_directory.iter().chain(&failure.renamed_directories).copied());
            self.set_phase(thread_id, Phase::Failed(failure, Instant::now()));
        }
    }

    /// Whether the caller is known to be in the first attempt of its system call.
    pub fn may_restart_call(&self, thread_id: u32) -> bool {
        !self.retries.is_retrying(thread_id)
            && !self.locations.is_move_thread(thread_id)
            && matches!(
                self.move_retries.phases.lock_shard(thread_id).get(&thread_id),
                None | Some(Phase::Yielding | Phase::UsingOldName(..))
            )
    }

    /// Whether the caller's lookups may be those of a first attempt, which does not revalidate a dentry with a TTL.
    pub fn may_use_cached_names(&self, thread_id: u32) -> bool {
        !self.locations.is_move_thread(thread_id)
            && !matches!(
                self.move_retries.phases.lock_shard(thread_id).get(&thread_id),
                Some(Phase::Failed(..) | Phase::Retrying(..))
            )
    }

    /// Returns the error that makes the kernel repeat the caller's system call.
    pub fn restart_call(&self, thread_id: u32, moved_directory: Option<InodeNumber>) -> Error {
        self.prepare_move_retry(thread_id, moved_directory, true);
        self.pin_retry_lookups(thread_id);
        create_restart_error()
    }

    /// Makes the GETATTR of `directory` that follows the thread's LOOKUP restart its system call, if that is possible.
    pub(super) async fn restart_at_next_request(&self, thread_id: u32, directory: InodeNumber) {
        if self.may_restart_call(thread_id)
            && let Some(registers) = self.port.read_call_registers(thread_id).await
        {
            self.set_phase(thread_id, Phase::UsingOldName(directory, registers));
        }
    }

    /// Call it in a RENAME, whose kernel locks block dentry moves and other renames. With `may_restart`, a wait that delays
    /// those continues in the retry, before the kernel has locked anything. Without it, the wait ends if the source, `name`, is gone.
    pub async fn wait_for_move_lock(
        &self,
        thread_id: u32,
        lock: &MoveLock,
        (parent, name): (InodeNumber, &OsStr),
        directories: Vec<InodeNumber>,
        may_restart: bool,
    ) -> Result<()> {
        let lease = self.file_system.environment().settings.lease;
        let blocks_move = || self.locations.has_move_older_than(MAX_DENTRY_MOVE_DELAY);
        let wait_for_lost_source = async {
            loop {
                wait_until(blocks_move).await;
                let count = self.lookup_barrier.count_notifications();
                if self
                    .file_system
                    .lookup_for_walk(parent, name, false)
                    .await
                    .is_err_and(|error| error.is_not_found())
                {
                    return;
                }
                let _guard = self.move_retries.waiting_renames.clone();
                self.move_retries.checked_notification_count.fetch_max(count, Ordering::SeqCst);
                wait_until(|| self.lookup_barrier.count_notifications() != count).await;
            }
        };
        tokio::select! {
            biased;
            result = lock.lock_directories(&directories) => return Ok(result?),
            _ = timeout(lease / LOCKED_WAIT_DIVISOR, wait_until(blocks_move)), if may_restart => {}
            () = wait_for_lost_source, if !may_restart => return Ok(()),
        }
        self.record_failure(
            thread_id,
            Failure { moved_directory: None, is_certain: true, renamed_directories: directories },
        );
        self.pin_retry_lookups(thread_id);
        Err(create_restart_error())
    }

    /// Call it in a LOOKUP. The kernel ignores the error of a revalidation, and looks the name up again.
    pub fn repeat_ignored_restart(&self, thread_id: u32) -> Result<()> {
        let lease = self.file_system.environment().settings.lease;
        let (moved_directory, time) = match self.move_retries.phases.lock_shard(thread_id).get(&thread_id) {
            Some(&Phase::Failed(Failure { moved_directory, is_certain: true, .. }, time)) => {
                (moved_directory, time)
            }
            _ => return Ok(()),
        };
        if time.elapsed() < lease {
            return Err(self.restart_call(thread_id, moved_directory));
        }
        self.prepare_move_retry(thread_id, moved_directory, false);
        Ok(())
    }

    /// Keeps the retry from losing a race with a removal.
    fn pin_retry_lookups(&self, thread_id: u32) {
        let lease = self.file_system.environment().settings.lease;
        self.retries.allow_ignored_error(thread_id, &create_restart_error(), lease);
    }

    /// Call it in a request whose sender has locked `parents`. A dentry move never waits for a kernel lock, so threads that pass
    /// one to each other would starve it.
    pub fn yield_to_dentry_moves(&self, thread_id: u32, parents: [InodeNumber; 2]) {
        let has_rename_mutex = parents[0] != parents[1];
        if self.locations.has_move_from(|parent| has_rename_mutex || parent == parents[0]) {
            self.set_phase(thread_id, Phase::Yielding);
        }
    }

    /// Call it at the start of a GETATTR of `inode`.
    pub async fn wait_for_directory_moves(
        self: &Arc<Self>,
        thread_id: u32,
        request_id: RequestId,
        inode: InodeNumber,
    ) -> Result<()> {
        let phase = {
            let mut phases = self.move_retries.phases.lock_shard(thread_id);
            if matches!(phases.get(&thread_id), None | Some(Phase::Retrying(..))) {
                return Ok(());
            }
            phases.remove(&thread_id)
        };
        let (locations, lease) = (&self.locations, self.file_system.environment().settings.lease);
        self.ttls.resume_grants(thread_id);
        match phase {
            Some(Phase::Failed(failure, _))
                if inode == self.port.root() || locations.may_be_cached(inode) =>
            {
                Box::pin(self.start_move_retry(thread_id, request_id, failure)).await
            }
            Some(Phase::Yielding) => {
                drop(Box::pin(timeout(lease / 100, wait_until(|| !locations.has_move_from(|_| true)))).await)
            }
            // A later call, such as `fstat`, may not be restartable.
            Some(Phase::UsingOldName(directory, registers))
                if directory == inode
                    && self.port.read_call_registers(thread_id).await.as_ref() == Some(&registers) =>
            {
                return Err(self.restart_call(thread_id, Some(directory)));
            }
            _ => {}
        }
        Ok(())
    }

    async fn start_move_retry(
        self: &Arc<Self>,
        thread_id: u32,
        request_id: RequestId,
        Failure { moved_directory, is_certain, renamed_directories }: Failure,
    ) {
        let lease = self.file_system.environment().settings.lease;
        let registers = self.port.read_call_registers(thread_id).await;
        let acquire_lock = async {
            let lock = self.file_system.lock_moves_for_retry(&renamed_directories).await.ok()?;
            // A notification may have been lost with a leader, or answered early.
            let update_paths = async {
                let recently_moved = self.locations.list_recently_moved();
                self.update_directory_paths(HashSet::from_iter(
                    recently_moved.into_iter().chain(moved_directory),
                ))
                .await;
                wait_until(|| !self.has_path_update()).await;
            };
            let _ = timeout(lease / if is_certain { 2 } else { 8 }, update_paths).await;
            Some(lock)
        };
        // The lock waits for this mount's dentry moves, which a first attempt may be blocking.
        let max_move_duration = if is_certain { lease } else { lease / 20 };
        let lock = tokio::select! {
            lock = acquire_lock => lock,
            () = self.detect_blocked_move(max_move_duration) => {
                tracing::warn!(thread_id, "a call may block a dentry move; it continues without a move lock");
                None
            }
        };
        self.pin_retry_lookups(thread_id);
        self.set_phase(thread_id, Phase::Retrying(request_id, lock, None));
        tokio::spawn(self.clone().release_after_retry(thread_id, request_id, registers));
    }
}
