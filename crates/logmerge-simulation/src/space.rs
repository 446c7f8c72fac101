//! Measures when space is short, from the stores and the replicated state, and so independently of admission. Credit does not
//! count as used: the leader must revoke it before it refuses a change.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::StoreId;
use logmerge_fs::CHUNK_BYTES;
use logmerge_testkit::{NodeId, Scheduler, TestCluster};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::options::can_fill_stores;
use crate::{LEASE, connect_client};

const ITEM_HEADROOM_BYTES: u64 = 1 << 20;
/// Twice the largest write of a workload, since a refused commit writes its blocks again.
const MAX_CHANGE_BYTES: u64 = 1 << 20;
/// The age of the stores' reports that the leader uses.
const MAX_REPORT_AGE: Duration = LEASE;

/// The simulated times at which the largest change did not fit beside the reserves, in order.
#[derive(Clone, Default)]
pub(crate) struct SpaceShortages(Arc<Mutex<Vec<Duration>>>);

impl SpaceShortages {
    pub fn record_shortage(&self, time: Duration) {
        self.0.lock().push(time);
    }

    /// Whether `ENOSPC` is a correct result of a call from `start_time` to `end_time`.
    pub fn has_shortage_between(&self, start_time: Duration, end_time: Duration) -> bool {
        let times = self.0.lock();
        let index = times.partition_point(|time| *time + MAX_REPORT_AGE < start_time);
        times.get(index).is_some_and(|time| *time <= end_time)
    }

    pub async fn sample_forever(&self, scheduler: &Scheduler, cluster: &TestCluster) -> ! {
        loop {
            if can_fill_stores(cluster.config()) && is_space_short(cluster) {
                self.record_shortage(scheduler.get_time());
            }
            sleep(LEASE / 300).await;
        }
    }
}

/// Writes a file that leaves about `available_bytes`, so that the workloads reach `ENOSPC`. Of more than three stores, it
/// would fill only those of its segment.
pub(crate) async fn fill_stores(cluster: &TestCluster, available_bytes: u64) {
    let size_bytes = cluster.get_status().await.space.available_bytes.saturating_sub(available_bytes);
    let client = connect_client(cluster).await;
    let file = client.create_path("/filler").await.expect("create the filler");
    for _ in 0..size_bytes / CHUNK_BYTES as u64 {
        file.append(&[1; CHUNK_BYTES]).await.expect("write within the available space");
    }
    drop(file);
    client.close().await.expect("close");
}

fn is_space_short(cluster: &TestCluster) -> bool {
    let nodes = cluster.list_nodes().into_iter().filter(|node| cluster.is_running(*node));
    let servers = nodes.clone().filter(|node| matches!(node, NodeId::Server(_)));
    let states = servers.map(|node| cluster.get_server_state(node));
    let Some(state) = states.max_by_key(|state| state.applied_index()) else { return false };
    let capacity_bytes = state.get_capacity_bytes();
    let scaled_sizes = nodes.filter_map(|node| {
        let NodeId::Store(index) = node else { return None };
        let store_capacity_bytes = state.get_store_capacity_bytes(StoreId(index)).ok()?;
        Some(cluster.get_store_used_bytes(node) * capacity_bytes / store_capacity_bytes)
    });
    let used_bytes = scaled_sizes.fold(state.get_used_bytes(), u64::max);
    // The merge and delete reserves of a capacity below 64 MiB, and the main tree's copy of the backlog.
    let reserved_bytes = (capacity_bytes / 2).min(16 << 20)
        + (capacity_bytes / 16).min(2 << 20)
        + ITEM_HEADROOM_BYTES
        + state.unmerged_totals().written_bytes;
    // A merge does not free the nodes of the newest snapshot, nor those of a pending one.
    let tree_count = state.snapshots.by_id().len().min(1) + state.snapshots.iterate_pending().count();
    let snapshot_bytes =
        tree_count as u64 * (state.get_main_tree_bytes() + state.unmerged_totals().stored_bytes);
    used_bytes + reserved_bytes + snapshot_bytes + MAX_CHANGE_BYTES > capacity_bytes
}
