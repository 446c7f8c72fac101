//! Moves the leadership away from a server that clients cannot reach.
//!
//! A client that finds no leader tells the servers that it does reach. Each follower tells the leader in the answer to its
//! next probe, since the leader may accept no connection. The leader passes the leadership to one of them, and does not
//! fence that client meanwhile.
//! Unless most running clients report, such transfers become ever rarer, since there may be no server that
//! every client reaches.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_raft::NotLeader;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Leader, Node};

/// The interval after a server's first limited transfer. It doubles with each further one.
const MIN_TRANSFER_INTERVAL_LEASES: u32 = 30;
const MAX_INTERVAL_DOUBLINGS: u32 = 6;
/// Longer than the interval between the reports of a client with the longest permitted lease.
const LIMITER_RESET_LEASES: u32 = 5;

/// By voter index, the clients that reach it and not the leader. `None` stands for those that are not registered.
pub(super) type LeadershipRequests = BTreeMap<u32, BTreeSet<Option<ClientId>>>;

/// Limits the rate of one server's transfers for as long as reports continue.
#[derive(Default)]
pub(super) struct TransferLimiter {
    transfer_count: u32,
    next_transfer_time: Option<Instant>,
    last_report_time: Option<Instant>,
}

impl TransferLimiter {
    fn record_report(&mut self, lease: Duration) {
        if self.last_report_time.is_some_and(|time| time.elapsed() > lease * LIMITER_RESET_LEASES) {
            *self = Self::default();
        }
        self.last_report_time = Some(Instant::now());
    }

    fn permits_transfer(&self) -> bool {
        Some(Instant::now()) >= self.next_transfer_time
    }

    fn record_transfer(&mut self, lease: Duration) {
        self.next_transfer_time =
            Some(Instant::now() + lease * (MIN_TRANSFER_INTERVAL_LEASES << self.transfer_count));
        self.transfer_count = MAX_INTERVAL_DOUBLINGS.min(self.transfer_count + 1);
    }
}

/// By client, the index of the last leader that it reported as unreachable, and the time of that report.
#[derive(Default)]
pub(super) struct UnreachableReport(Mutex<BTreeMap<Option<ClientId>, (u32, Instant)>>);

impl Leader {
    /// Returns the registered clients that have not connected in this term or are late with their renewals, and the number
    /// of all registered clients.
    fn list_silent_clients(&self) -> (BTreeSet<ClientId>, usize) {
        let leases = self.leadership.read(|state| Vec::from_iter(state.get_client_leases()));
        let silent_clients = leases.iter().filter(|(client_id, lease)| {
            !self.sessions.has_client_connected(*client_id)
                || self.sessions.get_lease_age(*client_id) > Some(*lease / 4)
        });
        (silent_clients.map(|(client_id, _)| *client_id).collect(), leases.len())
    }

    /// Returns the voter that most of the clients in `requests` reach. Of equal ones it is the next in cyclic order, so that
    /// repeated transfers reach every server.
    fn choose_successor(&self, requests: &LeadershipRequests) -> Option<u32> {
        let servers = self.list_servers();
        let candidates = (requests.iter())
            .filter(|(index, _)| servers.get(**index as usize).is_some_and(|server| server.caught_up));
        let successor = candidates.max_by_key(|(index, client_ids)| {
            (client_ids.len(), Reverse(index.wrapping_sub(self.server_index)))
        });
        successor.map(|(index, _)| *index)
    }
}

impl Node {
    /// The follower's side. The client cannot reach `server_indexes`.
    pub(super) fn record_unreachable_leader(&self, client_id: Option<ClientId>, server_indexes: &[u32]) {
        if let Some(leader_index) = self.replica.get_leader_hint()
            && server_indexes.contains(&leader_index)
            && !self.replica.is_leader_silent()
        {
            self.transfer_limiter.lock().record_report(self.transport.environment().settings.lease);
            self.unreachable_report.0.lock().insert(client_id, (leader_index, Instant::now()));
        }
    }

    /// Returns the clients that have recently reported `leader_index`. A client repeats a report that has no effect.
    pub(super) fn take_unreachable_report(&self, leader_index: u32) -> Vec<Option<ClientId>> {
        let max_age = self.transport.environment().settings.lease / 4;
        let mut reports = std::mem::take(&mut *self.unreachable_report.0.lock());
        reports.retain(|_, (index, time)| *index == leader_index && time.elapsed() < max_age);
        reports.into_keys().collect()
    }

    /// The leader's side.
    pub(super) async fn serve_leadership_requests(&self, leader: &Leader) -> Result<(), NotLeader> {
        let (mut requests, mut partitioned_ids) = (LeadershipRequests::new(), BTreeMap::new());
        loop {
            // A client's reports to two followers arrive within two such intervals.
            sleep(leader.lease() / 40).await;
            let new_requests = std::mem::take(&mut *leader.roster.leadership_requests.lock());
            if !requests.is_empty() || !new_requests.is_empty() {
                self.handle_leadership_request(leader, &mut requests, new_requests, &mut partitioned_ids);
            }
        }
    }

    /// Adds `new_requests` to `requests`, and removes the requests that cause no transfer. `partitioned_ids` are the silent
    /// clients that have reported in this term, each with the voters that it reaches.
    fn handle_leadership_request(
        &self,
        leader: &Leader,
        requests: &mut LeadershipRequests,
        new_requests: LeadershipRequests,
        partitioned_ids: &mut BTreeMap<ClientId, BTreeSet<u32>>,
    ) {
        let (limiter, is_first_request) = (&mut *self.transfer_limiter.lock(), requests.is_empty());
        if !new_requests.is_empty() {
            limiter.record_report(leader.lease());
            leader.sessions.handle_unreachable_report();
        }
        for (&server_index, client_ids) in &new_requests {
            requests.entry(server_index).or_default().extend(client_ids);
            for &client_id in client_ids.iter().flatten() {
                partitioned_ids.entry(client_id).or_default().insert(server_index);
            }
        }
        if is_first_request {
            return;
        }

        let (silent_ids, client_count) = leader.list_silent_clients();
        // Each term restarts the leases, so it must last until the dead clients that others wait for are fenced, after 1.1 leases.
        let is_early = leader.start_time.elapsed() < leader.lease() * 5 / 4;
        if is_early {
            requests.retain(|_, client_ids| {
                client_ids.retain(|client_id| client_id.is_some_and(|id| silent_ids.contains(&id)));
                !client_ids.is_empty()
            });
        }
        // Dead clients do not count, since each term restarts the time after which they are fenced without a waiter.
        partitioned_ids.retain(|client_id, _| silent_ids.contains(client_id));
        let connected_count = client_count - silent_ids.len();
        let is_limited = is_early || partitioned_ids.len() <= connected_count;
        let serves_majority = |index: &u32| {
            partitioned_ids.values().filter(|indexes| indexes.contains(index)).count() > connected_count
        };
        // The requests of a majority's first members were removed while they were a minority, and their next ones may come too late.
        for (&client_id, indexes) in partitioned_ids.iter().filter(|_| is_early) {
            for &index in indexes.iter().filter(|index| serves_majority(index)) {
                requests.entry(index).or_default().insert(Some(client_id));
            }
        }
        let successor_index = leader.choose_successor(requests);
        let Some(successor_index) = successor_index
            .filter(|index| !is_limited || serves_majority(index) || limiter.permits_transfer())
        else {
            return requests.clear();
        };
        let reporter_ids = BTreeSet::from_iter(requests.values().flatten().flatten().copied());
        // A majority that reaches the successor keeps its leases until the term is old enough for an unlimited transfer.
        if is_early && (!silent_ids.is_subset(&reporter_ids) || !limiter.permits_transfer()) {
            return reporter_ids.into_iter().for_each(|client_id| leader.sessions.restart_lease(client_id));
        }
        if is_limited {
            limiter.record_transfer(leader.lease());
        }
        tracing::warn!(successor_index, "stepping down: a client reaches another server but not this one");
        leader.leadership.transfer_leadership(successor_index);
        requests.clear();
    }
}
