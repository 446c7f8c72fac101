//! Moves the leadership away from a server that clients cannot reach.
//!
//! A client that finds no leader tells a server that it does reach. That follower tells the leader in the answer to its
//! next probe, since the leader may accept no connection. The leader passes the leadership to it.
//! Unless most clients are silent, such transfers become ever rarer, since there may be no server that
//! every client reaches.

use logmerge_raft::NotLeader;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, Node};

/// The interval after a server's first transfer for a minority of the clients. It doubles with each further one.
const MIN_TRANSFER_INTERVAL_LEASES: u32 = 30;
const MAX_INTERVAL_DOUBLINGS: u32 = 6;

/// The number of transfers for a minority of the clients, and the earliest time of the next.
#[derive(Default)]
pub(super) struct TransferLimiter(Mutex<(u32, Option<Instant>)>);

/// The index of the last leader that a client reported as unreachable, and the time of that report.
#[derive(Default)]
pub(super) struct UnreachableReport(Mutex<Option<(u32, Instant)>>);

impl Leader {
    fn are_most_clients_silent(&self) -> bool {
        let leases = self.leadership.read(|state| Vec::from_iter(state.get_client_leases()));
        let silent_clients = leases.iter().filter(|(client_id, lease)| {
            !self.sessions.has_client_connected(*client_id)
                || self.sessions.get_lease_age(*client_id) > Some(*lease / 4)
        });
        silent_clients.count() > leases.len() / 2
    }
}

impl Node {
    /// The follower's side. A client cannot reach `server_indexes`.
    pub(super) fn record_unreachable_leader(&self, server_indexes: &[u32]) {
        if let Some(leader_index) = self.replica.get_leader_hint()
            && server_indexes.contains(&leader_index)
            && !self.replica.is_leader_silent()
        {
            *self.unreachable_report.0.lock() = Some((leader_index, Instant::now()));
        }
    }

    /// Returns whether a client has recently reported `leader_index`. The client repeats a report that has no effect.
    pub(super) fn take_unreachable_report(&self, leader_index: u32) -> bool {
        let max_age = self.transport.environment().settings.lease / 4;
        let report = self.unreachable_report.0.lock().take();
        report.is_some_and(|(index, time)| index == leader_index && time.elapsed() < max_age)
    }

    /// The leader's side.
    pub(super) async fn serve_leadership_requests(&self, leader: &Leader) -> Result<(), NotLeader> {
        let mut requests = leader.roster.leadership_requests.subscribe();
        loop {
            requests.changed().await.map_err(|_| NotLeader)?;
            let successor_index = *requests.borrow_and_update();
            leader.sessions.handle_unreachable_report();
            self.handle_leadership_request(leader, successor_index);
        }
    }

    fn handle_leadership_request(&self, leader: &Leader, successor_index: u32) {
        let has_caught_up =
            leader.list_servers().get(successor_index as usize).is_some_and(|server| server.caught_up);
        // Early in a term, the clients are still connecting. And each term restarts the leases, so it must last until
        // the dead clients are fenced, after 1.1 leases.
        if !has_caught_up || leader.start_time.elapsed() < leader.lease() * 5 / 4 {
            return;
        }
        if !leader.are_most_clients_silent() {
            let (transfer_count, next_time) = &mut *self.transfer_limiter.0.lock();
            if Some(Instant::now()) < *next_time {
                return;
            }
            *next_time =
                Some(Instant::now() + leader.lease() * (MIN_TRANSFER_INTERVAL_LEASES << *transfer_count));
            *transfer_count = MAX_INTERVAL_DOUBLINGS.min(*transfer_count + 1);
        }
        tracing::warn!(successor_index, "stepping down: a client reaches another server but not this one");
        leader.leadership.transfer_leadership(successor_index);
    }
}
