//! Makes every client commit the calls that have returned, for a snapshot or a scan.
//!
//! The wait fences a silent client at the end of its lease. A client that renews its lease has a deadline only if it is cut off from
//! the stores, since a fence would not make its changes durable any sooner.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_rpc::messages::{MissingClient, ServerMessage};
use logmerge_state::ClusterState;
use tokio::time::Instant;

use super::{Context, SessionService};

/// A scan waits for the clients for a lease divided by this.
const SCAN_TIMEOUT_DIVISOR: u32 = 4;

struct Barrier {
    start_time: Duration,
    /// The names of the clients that have neither answered nor closed.
    waiting_clients: BTreeMap<ClientId, String>,
    missing_clients: Vec<MissingClient>,
}

impl Barrier {
    fn end_wait(&mut self, client_id: ClientId, is_complete: bool) {
        let name = self.waiting_clients.remove(&client_id).filter(|_| !is_complete);
        self.missing_clients.extend(name.map(|name| MissingClient { client_id, name }));
    }

    fn end_waits_for_fenced_clients(&mut self, state: &ClusterState) {
        let fenced = self.waiting_clients.extract_if(.., |client_id, _| !state.is_registered(*client_id));
        self.missing_clients.extend(fenced.map(|(client_id, name)| MissingClient { client_id, name }));
    }
}

pub(super) struct BarrierOutcome {
    /// The clients that died, were fenced or lost changes, latest registration first.
    pub missing_clients: Vec<MissingClient>,
    /// The registered clients that had not answered at the deadline.
    pub late_clients: Vec<MissingClient>,
}

/// The running barriers of one term. Their nonces are consecutive.
pub(super) struct CommitBarriers {
    next_nonce: u64,
    by_nonce: BTreeMap<u64, Barrier>,
}

impl CommitBarriers {
    /// With a random `leader_nonce`, an answer to another leader matches no barrier.
    pub fn new(leader_nonce: u64) -> Self {
        Self { next_nonce: leader_nonce / 2, by_nonce: BTreeMap::new() }
    }

    fn iterate_waits(&self, client_id: ClientId) -> impl Iterator<Item = (&u64, &Barrier)> {
        self.by_nonce.iter().filter(move |(_, barrier)| barrier.waiting_clients.contains_key(&client_id))
    }

    pub fn get_wait_start_time(&self, client_id: ClientId) -> Option<Duration> {
        self.iterate_waits(client_id).next().map(|(_, barrier)| barrier.start_time)
    }

    /// Returns the message to repeat on a new stream of the client.
    pub fn create_request(&self, client_id: ClientId) -> Option<ServerMessage> {
        self.iterate_waits(client_id).last().map(|(nonce, _)| ServerMessage::RequestCommit(*nonce))
    }

    pub fn record_answer(&mut self, client_id: ClientId, nonce: u64, is_complete: bool) {
        if nonce < self.next_nonce {
            self.by_nonce
                .range_mut(..=nonce)
                .for_each(|(_, barrier)| barrier.end_wait(client_id, is_complete));
        }
    }

    pub fn record_close(&mut self, client_id: ClientId) {
        self.by_nonce.values_mut().for_each(|barrier| barrier.end_wait(client_id, true));
    }
}

impl Context {
    pub(super) async fn commit_all_clients(&self, deadline: Instant) -> BarrierOutcome {
        let read_state = || self.leadership.read_async(ClusterState::clone_without_log_index);
        let nonce = self.start_barrier(&read_state().await);
        let _removal =
            scopeguard::guard((), |()| _ = self.state.lock().commit_barriers.by_nonce.remove(&nonce));
        loop {
            if let Some(outcome) = self.poll_barrier(nonce, &read_state().await, deadline) {
                return outcome;
            }
            self.wait_for_snapshot_poll().await;
        }
    }

    /// Returns its nonce.
    fn start_barrier(&self, state: &ClusterState) -> u64 {
        let mut soft_state = self.state.lock();
        let clients = state.get_clients().filter(|(client_id, _)| !soft_state.has_closed(*client_id));
        // Such a process may yet return and replay its changes.
        let fenced_clients = (state.list_fenced_processes())
            .map(|(client_id, process)| MissingClient { client_id, name: process.name.to_string() });
        let barrier = Barrier {
            start_time: self.get_time(),
            waiting_clients: clients.map(|(client_id, name)| (client_id, name.to_owned())).collect(),
            missing_clients: fenced_clients.collect(),
        };
        let nonce = soft_state.commit_barriers.next_nonce;
        for client_id in barrier.waiting_clients.keys() {
            soft_state.send_message(*client_id, ServerMessage::RequestCommit(nonce));
        }
        soft_state.commit_barriers.next_nonce += 1;
        soft_state.commit_barriers.by_nonce.insert(nonce, barrier);
        nonce
    }

    fn poll_barrier(&self, nonce: u64, state: &ClusterState, deadline: Instant) -> Option<BarrierOutcome> {
        let mut soft_state = self.state.lock();
        let barrier =
            soft_state.commit_barriers.by_nonce.get_mut(&nonce).expect("only its task removes a barrier");
        barrier.end_waits_for_fenced_clients(state);
        (barrier.waiting_clients.is_empty() || Instant::now() >= deadline).then(|| {
            barrier.missing_clients.sort_by_key(|client| Reverse(client.client_id));
            let late_clients = std::mem::take(&mut barrier.waiting_clients).into_iter();
            BarrierOutcome {
                missing_clients: std::mem::take(&mut barrier.missing_clients),
                late_clients: late_clients
                    .map(|(client_id, name)| MissingClient { client_id, name })
                    .collect(),
            }
        })
    }
}

impl SessionService {
    /// Returns the registered clients that have not committed in time.
    pub async fn commit_responsive_clients(&self) -> Vec<MissingClient> {
        let timeout = self.context.environment.settings.get_retry_base() / SCAN_TIMEOUT_DIVISOR;
        self.context.commit_all_clients(Instant::now() + timeout).await.late_clients
    }
}
