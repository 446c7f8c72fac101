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
use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber};
use logmerge_rpc::messages::{ChangeId, ClientChangeMessage, MoveLockState, RequestId};

use super::UseProtocol;
use super::changes::InodeEvent;
use crate::delivery::Delivery;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LocalPhase {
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
pub(crate) struct MoveLocks {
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

    pub fn get_phase(&self, time: HybridTime) -> LocalPhase {
        self.local[&time]
    }

    /// Returns the time of the new lock.
    pub(super) fn add_lock(&mut self, clock_time: HybridTime, phase: LocalPhase) -> HybridTime {
        self.latest_time = clock_time.max(self.latest_time + 1);
        self.local.insert(self.latest_time, phase);
        self.latest_time
    }

    pub fn get_state(&self, time: HybridTime, directory: InodeNumber) -> Option<MoveLockState> {
        let mut requests = self.requests.values();
        Some(requests.find(|request| (request.time, request.directory) == (time, directory))?.state)
    }

    pub fn is_waiting(&self, time: HybridTime) -> bool {
        self.requests.values().any(|request| (request.time, request.state) == (time, MoveLockState::Waiting))
    }

    fn count_retries(&self, times: impl std::ops::RangeBounds<HybridTime>) -> usize {
        self.local
            .range(times)
            .filter(|(_, phase)| !matches!(phase, LocalPhase::Moving | LocalPhase::Suspended))
            .count()
    }

    pub fn is_delaying_others(&self, time: HybridTime) -> bool {
        self.count_retries(time + 1..) > 0
            || self.remote.values().any(|remote| remote.phase == RemotePhase::Deferred && remote.time >= time)
    }
}

impl UseProtocol<'_> {
    pub fn set_move_phase(&mut self, time: HybridTime, phase: LocalPhase) {
        self.uses.move_locks.local.insert(time, phase);
        self.accept_remote_moves();
        self.state_changed.notify_waiters();
    }

    pub fn remove_move_lock(&mut self, time: HybridTime) {
        self.replace_move_requests(time, &[]);
        self.uses.move_locks.local.remove(&time);
        self.accept_remote_moves();
        self.state_changed.notify_waiters();
    }

    fn send_move_request(&mut self, time: HybridTime, directory: InodeNumber) {
        let request_id = self.ticks.advance();
        let request = MoveRequest { time, directory, state: MoveLockState::Waiting };
        self.uses.move_locks.requests.insert(request_id, request);
        self.send_change_message(ClientChangeMessage::LockMove { request_id, inode: directory, time });
    }

    pub fn replace_move_requests(&mut self, time: HybridTime, directories: &[InodeNumber]) {
        let is_obsolete = |_: &_, request: &mut MoveRequest| {
            request.time == time && !directories.contains(&request.directory)
        };
        let obsolete = Vec::from_iter(self.uses.move_locks.requests.extract_if(.., is_obsolete));
        for (request_id, request) in obsolete {
            self.send_change_message(ClientChangeMessage::UnlockMove {
                request_id,
                inode: request.directory,
            });
        }
        for &directory in directories {
            if self.uses.move_locks.get_state(time, directory).is_none() {
                self.send_move_request(time, directory);
            }
        }
    }

    pub(super) fn set_move_lock_state(&mut self, request_id: RequestId, state: MoveLockState) {
        self.uses.move_locks.requests.entry(request_id).and_modify(|request| request.state = state);
        self.state_changed.notify_waiters();
    }

    pub(super) fn repeat_move_requests(&mut self, is_reported: impl Fn(InodeNumber) -> bool) {
        let MoveLocks { requests, remote, .. } = &mut self.uses.move_locks;
        let lost_ids = Vec::from_iter(remote.keys().copied().filter(|id| is_reported(id.inode)));
        for (_, request) in
            Vec::from_iter(requests.extract_if(.., |_, request| is_reported(request.directory)))
        {
            self.send_move_request(request.time, request.directory);
        }
        lost_ids.into_iter().for_each(|id| self.end_remote_move(id, true));
    }

    /// Returns the number of moves and retries that the retry lock `time` waits for. At 0 it accepts no further move.
    pub fn try_start_retry(&mut self, time: HybridTime) -> usize {
        let locks = &mut self.uses.move_locks;
        let earlier_count = locks.count_retries(..time)
            + locks.remote.values().filter(|remote| remote.is_accepted()).count()
            + self.uses.changes.count_unhandled_moves();
        if earlier_count == 0 {
            locks.local.insert(time, LocalPhase::Retrying);
        }
        earlier_count
    }

    pub(super) fn start_remote_move(&mut self, id: ChangeId, time: HybridTime) {
        self.metrics.move_requests.inc();
        let remote = RemoteMove {
            time,
            received_time: self.environment.clock.get_monotonic_time(),
            phase: RemotePhase::Preparing,
        };
        let locks = &mut self.uses.move_locks;
        locks.latest_time = locks.latest_time.max(time);
        locks.remote.insert(id, remote);
        self.uses.changes.queue_event(InodeEvent::MoveRequested(id.inode), Some(id));
    }

    pub(super) fn finish_move_preparation(&mut self, id: ChangeId) {
        let remote = self.uses.move_locks.remote.get_mut(&id);
        if let Some(remote) = remote.filter(|remote| remote.phase == RemotePhase::Preparing) {
            remote.phase = RemotePhase::Deferred;
            self.report_ended_uses(Delivery::Immediate);
            self.accept_remote_moves();
        }
    }

    pub(super) fn accept_remote_moves(&mut self) {
        let (now, client_id) =
            (self.environment.clock.get_monotonic_time(), self.client_id.unwrap_or_default());
        let max_deferral = self.environment.settings.compute_lock_timeouts().move_deferral_timeout;
        let MoveLocks { local, remote, expired_retry_time, .. } = &mut self.uses.move_locks;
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
        if self.uses.move_locks.remote.remove(&id).is_some() && is_aborted {
            self.uses.changes.queue_event(InodeEvent::Moved(id.inode), None);
        }
        self.state_changed.notify_waiters();
    }
}
