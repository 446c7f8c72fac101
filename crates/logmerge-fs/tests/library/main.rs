//! Races, limits and fences, which the sequential model test does not reach.

mod advisory_locks;
mod appends;
mod attributes;
mod directory_times;
mod failed_writebacks;
mod fences;
mod files;
mod namespace;
mod orphans;
mod partial_chunks;
mod paths;
mod permissions;
mod read_costs;
mod refusals;
mod replays;
mod snapshot_reads;
mod suspended_futures;
mod threads;

use std::fmt::Debug;

use logmerge_fs::{FileSystem, InodeNumber, Options, Result};
use logmerge_runtime::Settings;
use logmerge_testkit::TestCluster;

const ROOT: InodeNumber = InodeNumber::ROOT;

/// The clients' hosts are `client-0`, `client-1` and so on.
async fn start_cluster<const CLIENT_COUNT: usize>() -> (TestCluster, [FileSystem; CLIENT_COUNT]) {
    let cluster = TestCluster::start(Settings::default()).await;
    let connect = |_| FileSystem::connect(cluster.create_client_transport(), Options::default());
    let clients = futures::future::try_join_all((0..CLIENT_COUNT).map(connect)).await.unwrap();
    (cluster, std::array::from_fn(|index| clients[index].clone()))
}

#[track_caller]
fn get_errno<T: Debug>(result: Result<T>) -> i32 {
    result.unwrap_err().errno()
}

/// Commits, merges, and asserts that only the root's inode and time remain.
async fn assert_empty(cluster: &TestCluster, clients: &[&FileSystem]) {
    for client in clients {
        client.commit().await.unwrap();
    }
    let status = cluster.merge_and_wait().await;
    assert_eq!(status.main_tree.items, 2);
    assert!(status.space.used_bytes < 4096, "data blocks leaked (space={:?})", status.space);
}
