//! Moves the leadership away from a server that clients cannot reach.
//!
//! A client that finds no leader tells a server that it does reach. That follower tells the leader, which passes the
//! leadership to it. Unless most clients are silent, such transfers become ever rarer, since there may be no server that
//! every client reaches.

use logmerge_rpc::messages::{ServerError, ServerRequest, ServerResponse};
use logmerge_rpc::{RpcClient, Service};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, Node};

/// The interval after a server's first transfer for a minority of the clients. It doubles with each further one.
const MIN_TRANSFER_INTERVAL_LEASES: u32 = 30;
const MAX_INTERVAL_DOUBLINGS: u32 = 6;

/// The number of transfers for a minority of the clients, and the earliest time of the next.
#[derive(Default)]
pub(super) struct TransferLimiter(Mutex<(u32, Option<Instant>)>);

impl Leader {
    fn are_most_clients_silent(&self) -> bool {
        let leases = self.leadership.read(|state| Vec::from_iter(state.get_client_leases()));
        let silent_clients = leases
            .iter()
            .filter(|(client_id, lease)| self.sessions.get_lease_age(*client_id) > Some(*lease / 4));
        silent_clients.count() > leases.len() / 2
    }
}

impl Node {
    /// The follower's side. A client cannot reach `server_indexes`.
    pub(super) async fn forward_unreachable_leader(&self, server_indexes: &[u32]) {
        if let Some(leader_index) = self.replica.get_leader_hint()
            && server_indexes.contains(&leader_index)
            && !self.replica.is_leader_silent()
        {
            let address = &self.transport.server_addresses()[leader_index as usize];
            let client = RpcClient::<_, Result<ServerResponse, ServerError>>::new(
                self.transport.clone(),
                address,
                Service::Server,
            );
            let request = ServerRequest::RequestLeadership { server_index: self.server_index };
            // The client repeats its report.
            let _ = client.call(&request, self.transport.environment().settings.lease / 4).await;
        }
    }

    /// The leader's side.
    pub(super) fn handle_leadership_request(&self, leader: &Leader, successor_index: u32) {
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
