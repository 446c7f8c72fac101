//! Orders the renames of directories, and the retries of system calls that have lost a race with one.
//!
//! 1. One client at a time has `Retry` locks. They are granted in order, when no other client's move is in progress that the
//!    client has to handle. Later moves of directories that it may be using wait, so its kernel's dentries stay current.
//! 2. A mount that is renaming cannot handle another client's move. So a `Move` lock that does not wait is also refused if
//!    its announcement could complete a cycle of such mounts.
//!
//! No stored data depends on these locks. They end with their stream or after a timeout, so a dead client needs no fence.

use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{MoveLockMode, RequestId, ServerChangeMessage};

use super::changed_inodes::ChangedInodes;

struct Request {
    client_id: ClientId,
    request_id: RequestId,
    mode: MoveLockMode,
    /// Set by the grant.
    expiry: Option<Duration>,
    /// Whether the client had its lease at the last tick.
    has_lease: bool,
}

impl Request {
    /// A client without a lease is skipped, because each dead one would keep its lock for the whole timeout.
    fn is_active_retry(&self) -> bool {
        self.mode == MoveLockMode::Retry && (self.has_lease || self.expiry.is_some())
    }
}

/// What decides whether two requests conflict.
pub(super) struct MoveContext<'a> {
    pub announced_moves: &'a ChangedInodes,
    pub may_use_directory: &'a dyn Fn(ClientId, InodeNumber) -> bool,
}

impl MoveContext<'_> {
    fn is_recipient(&self, client_id: ClientId, request: &Request) -> bool {
        let MoveLockMode::Move { directories, .. } = request.mode else { return false };
        client_id != request.client_id
            && directories.iter().any(|directory| (self.may_use_directory)(client_id, *directory))
    }
}

#[derive(Default)]
pub(super) struct MoveLocks {
    /// In order of arrival.
    requests: Vec<Request>,
    /// A client's retries can queue in its kernel, so the end of one restarts the timeouts of the others.
    has_finished_retry: bool,
    pub messages: Vec<(ClientId, ServerChangeMessage)>,
}

impl MoveLocks {
    pub fn count_client_requests(&self, client_id: ClientId) -> usize {
        self.requests.iter().filter(|request| request.client_id == client_id).count()
    }

    /// The client whose `Retry` request is first and not granted. No other client's answer to a notification can cause a grant.
    pub fn find_next_retrying_client(&self) -> Option<ClientId> {
        let first = self.requests.iter().find(|request| request.is_active_retry())?;
        first.expiry.is_none().then_some(first.client_id)
    }

    pub fn add_request(&mut self, client_id: ClientId, request_id: RequestId, mode: MoveLockMode) {
        self.requests.push(Request { client_id, request_id, mode, expiry: None, has_lease: true });
    }

    pub fn update_leases(&mut self, has_lease: impl Fn(ClientId) -> bool) {
        self.requests.iter_mut().for_each(|request| request.has_lease = has_lease(request.client_id));
    }

    /// Releases the lock, or refuses the request if it is waiting.
    pub fn remove_request(&mut self, client_id: ClientId, request_id: RequestId) {
        let is_match =
            |request: &mut Request| (request.client_id, request.request_id) == (client_id, request_id);
        let Some(request) = self.requests.extract_if(.., is_match).next() else { return };
        match request.expiry {
            Some(_) => self.has_finished_retry |= request.mode == MoveLockMode::Retry,
            None => self
                .messages
                .push((client_id, ServerChangeMessage::MovesLocked { request_id, is_granted: false })),
        }
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.requests.retain(|request| request.client_id != client_id);
    }

    /// Call it after each change of this table or of `context`. A new lock lasts for `timeout`.
    pub fn answer_requests(&mut self, context: &MoveContext<'_>, now: Duration, timeout: Duration) {
        if std::mem::take(&mut self.has_finished_retry) {
            let retries = self.requests.iter_mut().filter(|request| request.mode == MoveLockMode::Retry);
            retries.flat_map(|request| &mut request.expiry).for_each(|expiry| *expiry = now + timeout);
        }
        self.requests.retain(|request| request.expiry.is_none_or(|expiry| now < expiry));
        let mut retrying_id = self.select_retrying_client(context);
        let mut index = 0;
        while let Some(&Request { client_id, request_id, mode, expiry, .. }) = self.requests.get(index) {
            if expiry.is_none() && (retrying_id == Some(client_id) || self.may_grant_move(index, context)) {
                self.requests[index].expiry = Some(now + timeout);
                retrying_id = self.select_retrying_client(context);
                self.messages
                    .push((client_id, ServerChangeMessage::MovesLocked { request_id, is_granted: true }));
            } else if expiry.is_none() && matches!(mode, MoveLockMode::Move { waits: false, .. }) {
                self.remove_request(client_id, request_id);
                continue;
            }
            index += 1;
        }
    }

    fn iter_granted(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(|request| request.expiry.is_some())
    }

    fn select_retrying_client(&self, context: &MoveContext<'_>) -> Option<ClientId> {
        match self.iter_granted().find(|request| request.mode == MoveLockMode::Retry) {
            Some(granted) => Some(granted.client_id),
            None => self.find_next_retrying_client().filter(|id| !self.has_unhandled_move(*id, context)),
        }
    }

    fn has_unhandled_move(&self, client_id: ClientId, context: &MoveContext<'_>) -> bool {
        context.announced_moves.is_awaited(client_id)
            || self.iter_granted().any(|request| context.is_recipient(client_id, request))
    }

    fn may_grant_move(&self, index: usize, context: &MoveContext<'_>) -> bool {
        let request = &self.requests[index];
        let MoveLockMode::Move { waits, .. } = request.mode else { return false };
        let follows_retry = self.requests.iter().enumerate().any(|(other_index, other)| {
            other.is_active_retry()
                && (other_index < index || other.expiry.is_some())
                && context.is_recipient(other.client_id, request)
        });
        let may_complete_cycle = || {
            let mut mover_ids = self
                .iter_granted()
                .map(|other| other.client_id)
                .chain(context.announced_moves.iter_announcers());
            self.has_unhandled_move(request.client_id, context)
                && mover_ids.any(|mover_id| context.is_recipient(mover_id, request))
        };
        !follows_retry && (waits || !may_complete_cycle())
    }
}

#[cfg(test)]
mod tests {
    use logmerge_rpc::messages::ChangeKind;

    use super::*;

    const SHARED: InodeNumber = InodeNumber(10);
    const UNUSED: InodeNumber = InodeNumber(11);

    /// Returns each answered client's id, and whether it has the lock.
    fn collect_answers(locks: &mut MoveLocks, now_seconds: u64) -> Vec<(u64, bool)> {
        let context = MoveContext {
            announced_moves: &ChangedInodes::new(ChangeKind::Path),
            may_use_directory: &|_, directory| directory == SHARED,
        };
        locks.answer_requests(&context, Duration::from_secs(now_seconds), Duration::from_secs(1));
        let is_grant = |message| matches!(message, ServerChangeMessage::MovesLocked { is_granted: true, .. });
        locks.messages.drain(..).map(|(client_id, message)| (client_id.0, is_grant(message))).collect()
    }

    fn request_move(locks: &mut MoveLocks, client_id: u64, directory: InodeNumber, waits: bool) {
        locks.add_request(ClientId(client_id), 1, MoveLockMode::Move { directories: [directory; 2], waits });
    }

    #[test]
    fn move_that_could_complete_a_cycle_is_refused() {
        let mut locks = MoveLocks::default();
        for (client_id, directory) in [(1, SHARED), (2, SHARED), (3, UNUSED)] {
            request_move(&mut locks, client_id, directory, false);
        }
        assert_eq!(collect_answers(&mut locks, 0), [(1, true), (2, false), (3, true)]);
    }

    #[test]
    fn retry_of_a_client_without_a_lease_delays_no_other_and_stays_queued() {
        let mut locks = MoveLocks::default();
        locks.add_request(ClientId(1), 1, MoveLockMode::Retry);
        locks.update_leases(|_| false);
        request_move(&mut locks, 2, SHARED, false);
        assert_eq!(collect_answers(&mut locks, 0), [(2, true)]);
        locks.update_leases(|_| true);
        assert_eq!(collect_answers(&mut locks, 1), [(1, true)]);
    }

    #[test]
    fn retry_follows_earlier_moves_and_delays_later_ones_until_its_timeout() {
        let mut locks = MoveLocks::default();
        request_move(&mut locks, 1, SHARED, true);
        assert_eq!(collect_answers(&mut locks, 0), [(1, true)]);
        locks.add_request(ClientId(2), 1, MoveLockMode::Retry);
        request_move(&mut locks, 3, SHARED, true);
        assert_eq!(collect_answers(&mut locks, 0), []);
        locks.remove_request(ClientId(1), 1);
        request_move(&mut locks, 4, UNUSED, true);
        assert_eq!(collect_answers(&mut locks, 0), [(2, true), (4, true)]);
        assert_eq!(collect_answers(&mut locks, 1), [(3, true)]);
    }
}
