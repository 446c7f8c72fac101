//! The clients whose leases have expired, for the status.
//!
//! A fence unregisters such a client, so the leader remembers it for the rest of its term or for `MEMORY_LEASES`. A client is not
//! listed once a later one has its name, since its process has then rejoined or been restarted.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::{ClientId, Version};
use logmerge_rpc::messages::{MAX_SILENT_CLIENTS, MissingClient, SilentClient, SilentClients};
use logmerge_runtime::HashMap;
use logmerge_state::ClusterState;

use super::lease::SILENT_LEASE_LIMIT;
use super::{Context, SessionService};

/// An hour, at the default lease.
const MEMORY_LEASES: u32 = 360;
/// The limit on registered clients (I12).
const MAX_FENCED_COUNT: usize = 1 << 16;

/// The id and the time of the last renewal of each fenced client, by its name.
#[derive(Default)]
pub(super) struct FencedClients(BTreeMap<String, (ClientId, Duration)>);

impl FencedClients {
    pub fn record_registration(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.0.retain(|_, (id, _)| *id != client_id);
    }
}

/// Returns the names and values of the clients that are registered, are not evicted, and are the latest of their name.
fn find_names<T: Copy>(state: &ClusterState, values: &HashMap<ClientId, T>) -> Vec<(String, (ClientId, T))> {
    let mut clients = HashMap::default();
    for (client_id, name) in state.get_clients() {
        match values.get(&client_id).filter(|_| !state.is_evicted(client_id)) {
            Some(value) => clients.insert(name, (client_id, *value)),
            None => clients.remove(name),
        };
    }
    clients.into_iter().map(|(name, client)| (name.to_owned(), client)).collect()
}

impl Context {
    /// Call it before the fences are proposed.
    pub(super) fn record_expired_clients(&self, client_ids: &[ClientId]) {
        if client_ids.is_empty() {
            return;
        }
        let now = self.get_time();
        let find_renewal_time = |&id: &ClientId| Some((id, now - self.get_lease(id)?.lock().get_age(now)));
        let renewal_times = client_ids.iter().filter_map(find_renewal_time).collect();
        let clients = self.leadership.read(|state| find_names(state, &renewal_times));
        let FencedClients(fenced) = &mut *self.fenced_clients.lock();
        let free_count = MAX_FENCED_COUNT - fenced.len();
        fenced.extend(clients.into_iter().take(free_count));
    }
}

impl SessionService {
    pub fn list_silent_clients(&self, state: &ClusterState) -> SilentClients {
        let (now, lease) = (self.context.get_time(), self.context.environment.settings.lease);
        let mut renewal_times = HashMap::default();
        for (&client_id, client_lease) in &*self.context.leases.lock() {
            let client_lease = client_lease.lock();
            if client_lease.has_expired(now) {
                renewal_times.insert(client_id, now - client_lease.get_age(now));
            }
        }
        let registered =
            if renewal_times.is_empty() { Vec::new() } else { find_names(state, &renewal_times) };
        let FencedClients(fenced) = &mut *self.context.fenced_clients.lock();
        fenced.retain(|_, (_, renewal_time)| now.saturating_sub(*renewal_time) < lease * MEMORY_LEASES);
        let unfenced = registered.iter().filter(|(name, _)| !fenced.contains_key(name));
        let mut clients = Vec::from_iter(
            (unfenced.map(|(name, client)| (name, client)).chain(&*fenced))
                .map(|(name, &(id, renewal_time))| (now.saturating_sub(renewal_time), id, name)),
        );
        clients.sort();
        let to_status = |&(silence, id, name): &(Duration, ClientId, &String)| SilentClient {
            id,
            name: name.clone(),
            silent_seconds: silence.as_secs_f64(),
            fenced: !state.is_registered(id),
        };
        let has_field =
            self.context.environment.cluster_version.get_known_version() >= Version::FENCED_HOLDINGS;
        SilentClients {
            pending_replay: (state.list_processes_with_pending_replay().next().filter(|_| has_field))
                .map(|(client_id, process)| MissingClient { client_id, name: process.name.to_string() }),
            count: clients.len() as u64,
            recent_count: clients.partition_point(|(silence, ..)| *silence < lease * SILENT_LEASE_LIMIT)
                as u64,
            latest: clients.iter().take(MAX_SILENT_CLIENTS).map(to_status).collect(),
        }
    }
}
