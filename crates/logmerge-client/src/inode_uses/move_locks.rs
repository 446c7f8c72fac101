//! Orders the moves of directories among the clients that use them, without any state that spans inodes.
//!
//! A client may be unable to handle another's move until its own has returned. So each user must **accept** a move first.
//!
//! 1. A move has a time, which is above that of every move that its client has heard of. Ties are broken by client id.
//! 2. A user accepts a move when it has no older one of its own. An announcement therefore waits only for clients whose
//!    moves are younger, and announcements form no cycle.
//! 3. An acceptance waits only for older moves. A caller that blocks an announcement meanwhile must give way.
//! 4. A **retry lock** waits until the accepted moves have been handled, and then accepts none. No directory that the
//!    client uses can then move. Retry locks of one client take turns, so none waits behind a move of its own client.
//!
//! No stored data depends on these locks. See `journal/directory-moves.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber, Key};
use logmerge_rpc::messages::{ChangeId, ClientChangeMessage, InodeChange, MoveLockState, RequestId};
use tokio::time::timeout;

use super::changes::InodeEvent;
use crate::client::Shared;
use crate::state::State;
use crate::{Client, ClientError, Operation};

/// A move is accepted out of order after this many leases. An older move waits at most that long for one faulty node.
const MAX_DEFERRAL_LEASES: u32 = 2;
/// A retry lock that waits for a user gives up its position after `lease / REQUEUE_DIVISOR`, once, if it delays others.
const REQUEUE_DIVISOR: u32 = 50;
/// Two retry locks that need each other's acceptance wait for `lease / EXCLUSION_DIVISOR`.
const EXCLUSION_DIVISOR: u32 = 400;
/// A retry lock stops waiting when no earlier move has ended for `lease / STALLED_MOVE_DIVISOR`.
const STALLED_MOVE_DIVISOR: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
enum LocalPhase {
    Moving,
    /// A retry lock that has given up its position. It moves nothing, and its requests only show when all users have answered.
    Suspended,
    /// A retry lock that waits for earlier moves.
    AwaitingRetry,
    /// A retry lock that accepts no move.
    Retrying,
    /// A retry lock whose holder has started a move.
    MovingInRetry,
}

#[derive(Clone, Copy, PartialEq)]
enum RemotePhase {
    /// The listener is handling `InodeEvent::MoveRequested`.
    Preparing,
    Deferred,
    Accepted,
    AcceptedOutOfOrder,
}

struct RemoteMove {
    time: HybridTime,
    received_time: Duration,
    phase: RemotePhase,
}

impl RemoteMove {
    fn is_accepted(&self) -> bool {
        matches!(self.phase, RemotePhase::Accepted | RemotePhase::AcceptedOutOfOrder)
    }
}

/// One `LockMove`.
struct MoveRequest {
    time: HybridTime,
    directory: InodeNumber,
    state: MoveLockState,
}

#[derive(Default)]
pub(super) struct MoveLocks {
    latest_time: HybridTime,
    /// One entry for each `MoveLock`.
    local: BTreeMap<HybridTime, LocalPhase>,
    requests: BTreeMap<RequestId, MoveRequest>,
    remote: BTreeMap<ChangeId, RemoteMove>,
    /// The last retry lock during which a move was accepted out of order. It defers no further move.
    expired_retry_time: Option<HybridTime>,
}

impl MoveLocks {
    pub fn iter_unanswered_times(&self) -> impl Iterator<Item = Duration> {
        self.remote.values().filter(|remote| !remote.is_accepted()).map(|remote| remote.received_time)
    }

    /// `announcement_id` differs from the id of its lock in `request_id`.
    pub fn is_accepted_in_order(&self, announcement_id: ChangeId) -> bool {
        let [first, last] = [0, RequestId::MAX].map(|request_id| ChangeId { request_id, ..announcement_id });
        self.remote.range(first..=last).any(|(_, remote)| remote.phase == RemotePhase::Accepted)
    }

    fn get_state(&self, time: HybridTime, directory: InodeNumber) -> Option<MoveLockState> {
        let mut requests = self.requests.values();
        Some(requests.find(|request| (request.time, request.directory) == (time, directory))?.state)
    }

    fn is_waiting(&self, time: HybridTime) -> bool {
        self.requests.values().any(|request| (request.time, request.state) == (time, MoveLockState::Waiting))
    }

    fn count_retries(&self, times: impl std::ops::RangeBounds<HybridTime>) -> usize {
        self.local
            .range(times)
            .filter(|(_, phase)| !matches!(phase, LocalPhase::Moving | LocalPhase::Suspended))
            .count()
    }

    fn is_delaying_others(&self, time: HybridTime) -> bool {
        self.count_retries(time + 1..) > 0
            || self.remote.values().any(|remote| remote.phase == RemotePhase::Deferred && remote.time >= time)
    }
}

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
        self.shared.state.lock().replace_move_requests(lock.time, &shared_directories);
        Some(lock)
    }

    /// Returns a retry lock that also permits the moves of `directories`.
    pub async fn lock_moves_for_retry(&self, directories: &[InodeNumber]) -> Result<MoveLock, ClientError> {
        let lease = self.shared.settings().lease;
        let mut lock = MoveLock::new(&self.shared, LocalPhase::AwaitingRetry);
        while timeout(lease / REQUEUE_DIVISOR, lock.request_directories(directories))
            .await
            .ok()
            .transpose()?
            .is_none()
        {
            if self.shared.state.lock().inode_uses.move_locks.is_delaying_others(lock.time) {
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
                Some(state.try_start_retry(lock.time)).filter(|count| *count != earlier_count)
            });
            let Ok(result) = timeout(lease / STALLED_MOVE_DIVISOR, progress).await else {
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
        let state = lock.and_then(|lock| self.state.inode_uses.move_locks.get_state(lock.time, directory));
        state.unwrap_or(MoveLockState::Waiting)
    }
}

impl MoveLock {
    pub(super) fn for_move(shared: &Arc<Shared>) -> Self {
        Self::new(shared, LocalPhase::Moving)
    }

    fn new(shared: &Arc<Shared>, phase: LocalPhase) -> Self {
        let mut state = shared.state.lock();
        let (clock_time, locks) = (state.read_clock(), &mut state.inode_uses.move_locks);
        locks.latest_time = clock_time.max(locks.latest_time + 1);
        locks.local.insert(locks.latest_time, phase);
        Self {
            shared: shared.clone(),
            time: locks.latest_time,
            exclusion_timeout: shared.settings().lease / EXCLUSION_DIVISOR,
        }
    }

    fn set_phase(&self, phase: LocalPhase) {
        let mut state = self.shared.state.lock();
        state.inode_uses.move_locks.local.insert(self.time, phase);
        state.accept_remote_moves();
        state.signals.state_changed.notify_waiters();
    }

    /// For a retry that would fail if another client moved a directory first.
    pub fn extend_exclusion(&mut self) {
        self.exclusion_timeout = self.shared.settings().lease / STALLED_MOVE_DIVISOR / 2;
    }

    /// Replaces this lock's directories, and waits until their users have accepted. If that takes long, a retry lock starts
    /// accepting older moves, whose clients may be waiting for it.
    pub async fn lock_directories(&self, directories: &[InodeNumber]) -> Result<(), ClientError> {
        if self.shared.state.lock().inode_uses.move_locks.local[&self.time] == LocalPhase::Retrying {
            match timeout(self.exclusion_timeout, self.request_directories(directories)).await {
                Ok(result) => return result,
                Err(_) => self.set_phase(LocalPhase::MovingInRetry),
            }
        }
        self.request_directories(directories).await
    }

    async fn request_directories(&self, directories: &[InodeNumber]) -> Result<(), ClientError> {
        self.shared.state.lock().replace_move_requests(self.time, directories);
        self.shared
            .wait_until(|state| (!state.inode_uses.move_locks.is_waiting(self.time)).then_some(()))
            .await
    }

    /// Announces `InodeChange::Moved` for each directory, unless the given state is `Unused`. Returns when its users have
    /// handled that or have been fenced. The first poll sends the announcements.
    pub async fn announce_moves(self, moves: Vec<(InodeNumber, Vec<Key>, MoveLockState)>) {
        let mut answers = Vec::new();
        {
            let mut state = self.shared.state.lock();
            for (directory, entry_keys, lock_state) in moves {
                state.inode_uses.table.lock().record_move(directory, &entry_keys);
                if lock_state != MoveLockState::Unused {
                    answers.push(state.announce_change(directory, InodeChange::Moved(entry_keys)));
                }
            }
            state.replace_move_requests(self.time, &[]);
        }
        self.set_phase(LocalPhase::Moving);
        for answer in answers {
            self.shared.wait_for_announcement(answer).await;
        }
    }
}

impl Drop for MoveLock {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.replace_move_requests(self.time, &[]);
        state.inode_uses.move_locks.local.remove(&self.time);
        state.accept_remote_moves();
        state.signals.state_changed.notify_waiters();
    }
}

impl State {
    fn send_move_request(&mut self, time: HybridTime, directory: InodeNumber) {
        let request_id = self.advance_tick();
        let request = MoveRequest { time, directory, state: MoveLockState::Waiting };
        self.inode_uses.move_locks.requests.insert(request_id, request);
        self.send_change_message(ClientChangeMessage::LockMove { request_id, inode: directory, time });
    }

    fn replace_move_requests(&mut self, time: HybridTime, directories: &[InodeNumber]) {
        let is_obsolete = |_: &_, request: &mut MoveRequest| {
            request.time == time && !directories.contains(&request.directory)
        };
        let obsolete = Vec::from_iter(self.inode_uses.move_locks.requests.extract_if(.., is_obsolete));
        for (request_id, request) in obsolete {
            self.send_change_message(ClientChangeMessage::UnlockMove {
                request_id,
                inode: request.directory,
            });
        }
        for &directory in directories {
            if self.inode_uses.move_locks.get_state(time, directory).is_none() {
                self.send_move_request(time, directory);
            }
        }
    }

    pub(super) fn set_move_lock_state(&mut self, request_id: RequestId, state: MoveLockState) {
        self.inode_uses.move_locks.requests.entry(request_id).and_modify(|request| request.state = state);
        self.signals.state_changed.notify_waiters();
    }

    pub(super) fn repeat_move_requests(&mut self, is_reported: impl Fn(InodeNumber) -> bool) {
        let MoveLocks { requests, remote, .. } = &mut self.inode_uses.move_locks;
        let lost_ids = Vec::from_iter(remote.keys().copied().filter(|id| is_reported(id.inode)));
        for (_, request) in
            Vec::from_iter(requests.extract_if(.., |_, request| is_reported(request.directory)))
        {
            self.send_move_request(request.time, request.directory);
        }
        lost_ids.into_iter().for_each(|id| self.end_remote_move(id, true));
    }

    /// Returns the number of moves and retries that the retry lock `time` waits for. At 0 it accepts no further move.
    fn try_start_retry(&mut self, time: HybridTime) -> usize {
        let locks = &mut self.inode_uses.move_locks;
        let earlier_count = locks.count_retries(..time)
            + locks.remote.values().filter(|remote| remote.is_accepted()).count()
            + self.inode_uses.changes.count_unhandled_moves();
        if earlier_count == 0 {
            locks.local.insert(time, LocalPhase::Retrying);
        }
        earlier_count
    }

    pub(super) fn start_remote_move(&mut self, id: ChangeId, time: HybridTime) {
        self.metrics.move_requests.inc();
        let remote =
            RemoteMove { time, received_time: self.get_monotonic_time(), phase: RemotePhase::Preparing };
        let locks = &mut self.inode_uses.move_locks;
        locks.latest_time = locks.latest_time.max(time);
        locks.remote.insert(id, remote);
        self.inode_uses.changes.queue_event(InodeEvent::MoveRequested(id.inode), Some(id));
    }

    pub(super) fn finish_move_preparation(&mut self, id: ChangeId) {
        let remote = self.inode_uses.move_locks.remote.get_mut(&id);
        if let Some(remote) = remote.filter(|remote| remote.phase == RemotePhase::Preparing) {
            remote.phase = RemotePhase::Deferred;
            self.report_ended_uses(false);
            self.accept_remote_moves();
        }
    }

    pub(super) fn accept_remote_moves(&mut self) {
        let (now, client_id) = (self.get_monotonic_time(), self.client_id.unwrap_or_default());
        let max_deferral = self.environment.settings.lease * MAX_DEFERRAL_LEASES;
        let MoveLocks { local, remote, expired_retry_time, .. } = &mut self.inode_uses.move_locks;
        let mut accepted_ids = Vec::new();
        for (id, remote) in remote.iter_mut().filter(|(_, remote)| remote.phase == RemotePhase::Deferred) {
            let has_precedence = |(time, phase): (&HybridTime, &LocalPhase)| {
                *phase == LocalPhase::Retrying
                    || *phase != LocalPhase::Suspended && (*time, client_id) < (remote.time, id.client_id)
            };
            let is_expired = |(time, phase): (&HybridTime, &LocalPhase)| {
                *phase == LocalPhase::Retrying && Some(*time) == *expired_retry_time
            };
            remote.phase = match local.iter().any(has_precedence) {
                false => RemotePhase::Accepted,
                true if now >= remote.received_time + max_deferral => {
                    let retry = local.iter().find(|(_, phase)| **phase == LocalPhase::Retrying);
                    *expired_retry_time = retry.map(|(time, _)| *time);
                    RemotePhase::AcceptedOutOfOrder
                }
                true if local.iter().filter(|lock| has_precedence(*lock)).all(is_expired) => {
                    RemotePhase::AcceptedOutOfOrder
                }
                true => continue,
            };
            accepted_ids.push(*id);
        }
        accepted_ids.into_iter().for_each(|id| self.send_change_message(ClientChangeMessage::AcceptMove(id)));
    }

    pub(super) fn end_remote_move(&mut self, id: ChangeId, is_aborted: bool) {
        if self.inode_uses.move_locks.remote.remove(&id).is_some() && is_aborted {
            self.inode_uses.changes.queue_event(InodeEvent::Moved(id.inode), None);
        }
        self.signals.state_changed.notify_waiters();
    }
}
