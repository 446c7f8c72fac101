//! The stores that clients cannot reach although the leader can, for the status and the choice of a sweeper. Does no I/O.
//!
//! A client may notice a store's failure before the leader does, and its return later. So a report counts only for a store
//! that was available when it arrived, and that the leader has connected to since.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{ClientId, StoreId};
use logmerge_rpc::messages::{MAX_STORE_PARTITIONS, StorePartition};

#[derive(Default)]
pub(super) struct StorePartitions {
    available_ids: BTreeSet<StoreId>,
    /// For each client and each available store that it cannot reach, the time of the first report.
    report_times: BTreeMap<ClientId, BTreeMap<StoreId, Duration>>,
}

impl StorePartitions {
    /// The leader has been able to connect to these stores for a lease, and has done so within 0.75 leases.
    pub fn set_available_stores(&mut self, available_ids: BTreeSet<StoreId>) {
        self.report_times.retain(|_, times| {
            times.retain(|store_id, _| available_ids.contains(store_id));
            !times.is_empty()
        });
        self.available_ids = available_ids;
    }

    pub fn replace_report(&mut self, client_id: ClientId, unreachable_ids: &[StoreId], now: Duration) {
        let times = self.report_times.entry(client_id).or_default();
        let store_ids = unreachable_ids.iter().filter(|store_id| self.available_ids.contains(store_id));
        *times = store_ids.map(|store_id| (*store_id, times.get(store_id).copied().unwrap_or(now))).collect();
    }

    pub fn has_report(&self, client_id: ClientId) -> bool {
        self.report_times.get(&client_id).is_some_and(|times| !times.is_empty())
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.report_times.remove(&client_id);
    }

    pub fn list_partitions(&self, now: Duration, lease: Duration) -> Vec<StorePartition> {
        let partitions = self.report_times.iter().flat_map(|(&client_id, times)| {
            let confirmed = times.iter().filter(move |(_, time)| now > **time + lease * 4 / 5);
            confirmed.map(move |(&store_index, _)| StorePartition {
                store_index,
                client_id,
                client_name: String::new(),
            })
        });
        partitions.take(MAX_STORE_PARTITIONS).collect()
    }
}
