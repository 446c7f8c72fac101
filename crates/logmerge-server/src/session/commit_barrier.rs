//! Makes every client commit the calls that have returned, for a snapshot.
//!
//! The wait fences a silent client at the end of its lease. A client that renews its lease has a deadline only if it is cut off from
//! the stores, since a fence would not make its changes durable any sooner.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_rpc::messages::{MissingClient, ServerMessage};
use logmerge_state::ClusterState;
use tokio::time::Instant;

use super::Context;

/// The soft state of the running barrier. Without one, it has no clients.
#[derive(Default)]
pub(super) struct CommitBarrier {
    nonce: u64,
    start_time: Duration,
    /// The names of the clients that have neither answered nor closed.
    waiting_clients: BTreeMap<ClientId, String>,
    missing_clients: Vec<MissingClient>,
}

impl CommitBarrier {
    pub fn get_wait_start_time(&self, client_id: ClientId) -> Option<Duration> {
        self.waiting_clients.contains_key(&client_id).then_some(self.start_time)
    }

    /// Returns the message to repeat on a new stream of the client.
    pub fn create_request(&self, client_id: ClientId) -> Option<ServerMessage> {
        self.waiting_clients.contains_key(&client_id).then_some(ServerMessage::RequestCommit(self.nonce))
    }

    pub fn record_answer(&mut self, client_id: ClientId, nonce: u64, is_complete: bool) {
        if nonce == self.nonce {
            self.end_wait(client_id, is_complete);
        }
    }

    pub fn end_wait(&mut self, client_id: ClientId, is_complete: bool) {
        let name = self.waiting_clients.remove(&client_id).filter(|_| !is_complete);
        self.missing_clients.extend(name.map(|name| MissingClient { client_id, name }));
    }
}

impl Context {
    /// Returns the clients that may have lost or uncommitted changes from before the call, latest registration first.
    pub(super) async fn commit_all_clients(&self, deadline: Instant) -> Result<Vec<MissingClient>, String> {
        let state = self.leadership.read_async(ClusterState::clone_without_log_index).await;
        let _reset = scopeguard::guard((), |()| self.state.lock().commit_barrier = CommitBarrier::default());
        self.start_commit_barrier(&state);
        loop {
            let state = self.leadership.read_async(ClusterState::clone_without_log_index).await;
            {
                let barrier = &mut self.state.lock().commit_barrier;
                let fenced_ids =
                    barrier.waiting_clients.keys().copied().filter(|id| !state.is_registered(*id));
                BTreeSet::from_iter(fenced_ids).into_iter().for_each(|id| barrier.end_wait(id, false));
                let Some((client_id, name)) = barrier.waiting_clients.first_key_value() else {
                    barrier.missing_clients.sort_by_key(|client| Reverse(client.client_id));
                    return Ok(std::mem::take(&mut barrier.missing_clients));
                };
                if Instant::now() >= deadline {
                    return Err(format!(
                        "clients have not committed; see `logmerge status` (client_count={}, first_client_id={client_id}, name={name:?})",
                        barrier.waiting_clients.len()
                    ));
                }
            }
            self.wait_for_snapshot_poll().await;
        }
    }

    fn start_commit_barrier(&self, state: &ClusterState) {
        let mut soft_state = self.state.lock();
        let clients = state.get_clients().filter(|(client_id, _)| !soft_state.has_closed(*client_id));
        // Such a process may yet return and replay its changes.
        let fenced_clients = (state.list_fenced_processes())
            .map(|(client_id, process)| MissingClient { client_id, name: process.name.to_string() });
        let barrier = CommitBarrier {
            nonce: self.environment.random.generate_u64(),
            start_time: self.get_time(),
            waiting_clients: clients.map(|(client_id, name)| (client_id, name.to_owned())).collect(),
            missing_clients: fenced_clients.collect(),
        };
        for client_id in barrier.waiting_clients.keys() {
            soft_state.send_message(*client_id, ServerMessage::RequestCommit(barrier.nonce));
        }
        soft_state.commit_barrier = barrier;
    }
}
