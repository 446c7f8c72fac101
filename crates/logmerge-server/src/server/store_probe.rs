//! Finds stores that accept no connection, and moves the leadership away from a server that cannot reach the stores,
//! since the leader writes the splices and the log positions.
//!
//! Missing reports do not tell a partition from stores that are down. So the leader asks every server which
//! stores it can connect to, and steps down only if another one can write to more placement groups. Stores
//! that are down for all servers cause no election.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use logmerge_format::StoreId;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{ClusterMap, ServerRequest, ServerResponse};
use logmerge_rpc::{Service, Transport};
use logmerge_runtime::HashSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::leader::call_voters;
use super::{Leader, Node, Witnesses};

/// Returns the stores that complete a handshake and exchange a large message, as a block would need.
pub(super) async fn probe_stores(
    transport: &Transport,
    addresses: &BTreeMap<StoreId, String>,
    probe_timeout: Duration,
) -> Vec<StoreId> {
    let probes = addresses.iter().map(|(store_id, address)| async move {
        transport.probe_peer(address, Service::Store(*store_id), probe_timeout).await.ok().map(|()| *store_id)
    });
    join_all(probes).await.into_iter().flatten().collect()
}

pub(super) fn count_writable_groups(map: &ClusterMap, store_ids: &[StoreId]) -> usize {
    let store_ids = HashSet::from_iter(store_ids);
    map.groups.iter().filter(|group| group.has_majority(|store_id| store_ids.contains(&store_id))).count()
}

impl Leader {
    /// A probe that times out must not delay those of other stores, which would then seem to accept no connection either.
    pub(super) async fn probe_reporting_stores(&self) -> Result<(), NotLeader> {
        let (mut probes, mut pending_ids) = (FuturesUnordered::new(), BTreeSet::new());
        let probe_store = |store_id: StoreId, address: String, probe_timeout: Duration| async move {
            let addresses = BTreeMap::from([(store_id, address)]);
            (store_id, !probe_stores(&self.transport, &addresses, probe_timeout).await.is_empty())
        };
        loop {
            let round_time = Instant::now() + self.transport.environment().settings.get_retry_base() / 50;
            while let Ok(Some((store_id, is_connected))) = timeout_at(round_time, probes.next()).await {
                pending_ids.remove(&store_id);
                self.store_health
                    .lock()
                    .entry(store_id)
                    .and_modify(|health| health.record_probe(is_connected));
            }
            sleep_until(round_time).await;
            // A store outage has to be known before any client's fence is due.
            let shortest_lease = self.sessions.get_shortest_lease();
            for (store_id, address) in
                self.leadership.read(|state| state.cluster_map().store_addresses.clone())
            {
                if self
                    .store_health
                    .lock()
                    .get(&store_id)
                    .is_some_and(|health| health.needs_probe(shortest_lease))
                    && pending_ids.insert(store_id)
                {
                    probes.push(probe_store(store_id, address, shortest_lease / 2));
                }
            }
        }
    }

    /// Each term restarts the leases, so it has to last until the dead clients are fenced.
    fn has_term_outlasted_leases(&self) -> bool {
        let longest_lease = self.leadership.read(|state| {
            state.get_client_leases().map(|(_, lease)| lease).fold(self.lease(), Duration::max)
        });
        self.start_time.elapsed() > longest_lease * 2
    }
}

impl Node {
    /// Runs from the start of a term, since the verification of a generation needs the stores. Returns after stepping down.
    pub(super) async fn monitor_store_reachability(&self, witnesses: &Witnesses) -> Result<(), NotLeader> {
        let (leadership, lease) = (&witnesses.leadership, self.transport.environment().settings.lease);
        let mut connected_ids = Vec::new();
        loop {
            sleep(lease / 4).await;
            let previous_ids = std::mem::take(&mut connected_ids);
            let state = leadership.read(Clone::clone);
            let map = state.cluster_map();
            let servers = match self.get_leader() {
                Some(leader) if leader.count_unwritable_groups(map) == 0 => continue,
                Some(leader) => leader.list_servers(),
                None => self.build_unverified_status(witnesses).servers,
            };
            // The leader probes last, so that stores which start between the probes count in its favor.
            let responses =
                call_voters(&self.transport, self.server_index, servers, &ServerRequest::ProbeStores).await;
            let group_counts = responses.into_iter().map(|(server_index, response)| match response {
                ServerResponse::ReachableStores(store_ids) => {
                    (count_writable_groups(map, &store_ids), server_index)
                }
                _ => (0, server_index),
            });
            // Of equal peers the next in cyclic order, so that repeated transfers reach every server.
            let get_rank = |&(count, index): &(usize, u32)| {
                (count, std::cmp::Reverse(index.wrapping_sub(self.server_index)))
            };
            let (peer_group_count, successor_index) = group_counts.max_by_key(get_rank).unwrap_or_default();
            connected_ids = probe_stores(&self.transport, &map.store_addresses, lease / 10).await;
            let mut usable_ids = connected_ids.clone();
            // A store that has run for two rounds without a report cannot connect to this server, and so frees nothing.
            if let Some(leader) = self.get_leader().filter(|leader| leader.has_term_outlasted_leases()) {
                usable_ids
                    .retain(|store_id| leader.is_store_up(*store_id) || !previous_ids.contains(store_id));
            }
            let own_group_count = count_writable_groups(map, &usable_ids);
            if peer_group_count > own_group_count {
                tracing::warn!(
                    own_group_count,
                    peer_group_count,
                    "stepping down: another server can write to more placement groups"
                );
                leadership.transfer_leadership(successor_index);
                return Err(NotLeader);
            }
        }
    }
}
