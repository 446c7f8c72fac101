//! What must hold once the faults have ended. Every function panics on a violation.

use std::path::Path;

use futures::{StreamExt, TryFutureExt, TryStreamExt};
use logmerge_check::fsck::{FsckOptions, FsckTotals, check_cluster};
use logmerge_fs::{FileSystem, FileType, Options};
use logmerge_rpc::Role;
use logmerge_rpc::messages::{ClusterStatus, StoreMembership, StoreStatus};
use logmerge_testkit::{NodeId, TestCluster};
use tokio::time::{Instant, sleep};

use crate::LEASE;

/// The root directory's inode and time.
const EMPTY_FILE_SYSTEM_ITEMS: u64 = 2;

/// Connects a client on a new host. It runs in the caller's process.
pub async fn connect_client(cluster: &TestCluster) -> FileSystem {
    let options = Options { wait_for_admission: true, ..Options::default() };
    FileSystem::connect(cluster.create_client_transport(), options).await.expect("connect")
}

pub async fn assert_fsck_clean(cluster: &TestCluster) -> FsckTotals {
    let options = FsckOptions { read_data: true, ..FsckOptions::default() };
    let report =
        check_cluster(cluster.create_transport("fsck", Role::Admin), &options, &|_| {}).await.expect("fsck");
    assert!(report.is_clean(), "fsck found problems:\n{report}");
    report.totals
}

/// Waits until `fsck` can find every replica, and check the usage, which it does not during a recount.
pub(crate) async fn wait_until_settled(cluster: &TestCluster) {
    let is_active = |store: &StoreStatus| store.membership == StoreMembership::Active;
    cluster
        .wait_for_status(|status| {
            status.healthy && status.moving_groups == 0 && status.stores.iter().all(is_active)
        })
        .await;
    let version = cluster.get_upgrade_status().await.cluster_version;
    if version >= logmerge_format::Version::USAGE {
        cluster.wait_for_exact_usage().await;
    }
}

/// Removes the contents of `directory`.
pub async fn remove_contents(client: &FileSystem, directory: &Path) -> logmerge_fs::Result<()> {
    let entries = client.read_dir(directory).await?;
    let removals = entries.iter().map(async |entry| {
        let path = directory.join(&entry.name);
        if entry.file_type != FileType::Directory {
            return client.remove_file(path).await;
        }
        Box::pin(remove_contents(client, &path)).await?;
        client.remove_dir(path).await
    });
    futures::stream::iter(removals).buffer_unordered(8).try_collect().await
}

/// One worker with a 1 KiB window reads one block per round trip, so no fixed timeout covers every backlog. Above
/// `MAX_TIMED_TREES`, the timeout therefore applies to each splice, and the total time is limited in
/// proportion to the number of trees.
pub(crate) async fn drain_large_backlog(cluster: &TestCluster) {
    const MAX_TIMED_TREES: u64 = 400;
    let get_progress = |status: &ClusterStatus| {
        (
            status.merge.retired_cut_number,
            status.merge.progress.round.as_ref().map(|round| round.spliced_tasks),
        )
    };
    let mut status = cluster.get_status().await;
    let tree_count = status.backlog.trees;
    let deadline = Instant::now() + LEASE * 30 * tree_count as u32 / MAX_TIMED_TREES as u32;
    while status.backlog.trees > MAX_TIMED_TREES {
        let progress = get_progress(&status);
        status = cluster.wait_for_status(|status| get_progress(status) > progress).await;
        assert!(Instant::now() < deadline, "the backlog drains too slowly (tree_count={tree_count})");
    }
}

/// Runs `fsck` and deletes every file. The backlog must then drain, and each store must drop every block but the
/// root directory's. All clients must be closed or dead.
pub async fn assert_clean_and_reclaimable(cluster: &TestCluster) {
    wait_until_settled(cluster).await;
    assert_fsck_clean(cluster).await;
    let client = connect_client(cluster).await;
    remove_contents(&client, Path::new("/")).await.expect("remove every file");
    // Dead clients keep their files open until they are fenced, which takes long if nobody waits for them.
    client.close().await.expect("close");
    cluster.evict_clients().await;
    let client = connect_client(cluster).await;
    client.sweep_orphans().await.expect("sweep orphans");
    client.create_dir("last").and_then(|_| client.remove_dir("last")).await.expect("use the freed space");
    client.close().await.expect("close");

    let status = cluster.merge_and_wait().await;
    assert_eq!(status.backlog.trees + status.backlog.active_trees, 0, "trees remain in the backlog");
    assert_eq!(assert_fsck_clean(cluster).await.item_count, EMPTY_FILE_SYSTEM_ITEMS, "items remain");
    assert_eq!(status.main_tree.items, EMPTY_FILE_SYSTEM_ITEMS, "deleted items remain in the main tree");
    let live_bytes = cluster.get_leader_state().await.ledger.live_bytes();
    assert_eq!(live_bytes, status.main_tree.bytes, "blocks outside the main tree are live");
    let replica_count = status.stores.len().min(3) as u64;
    cluster
        .wait_for_status(|status| {
            let stored_bytes: u64 = status.stores.iter().map(|store| store.used_bytes).sum();
            status.backlog.index_bytes == 0 && stored_bytes == replica_count * status.space.used_bytes
        })
        .await;
    assert_server_states_equal(cluster).await;
}

/// I5.
async fn assert_server_states_equal(cluster: &TestCluster) {
    let nodes = cluster.list_nodes().into_iter().filter(|node| cluster.is_running(*node));
    let servers = nodes.clone().filter(|node| matches!(node, NodeId::Server(_)));
    let shard_servers = nodes.filter(|node| matches!(node, NodeId::ShardServer(_)));
    for _ in 0..100 {
        let states: Vec<_> = servers.clone().map(|node| cluster.get_server_state(node)).collect();
        let parts: Vec<_> = shard_servers
            .clone()
            .map(|node| cluster.find_shard_server_state(node).unwrap_or_default())
            .collect();
        if states.iter().all(|state| state.applied_index() == states[0].applied_index())
            && states.iter().all(|state| state.start_index_job().is_none())
            && parts.iter().all(|part| part.is_comparable(&states[0]) && part.get_index_bytes() == 0)
        {
            parts.iter().for_each(|part| assert_eq!(part.find_difference(&states[0]), None));
            let encodings: Vec<_> =
                states.iter().map(|state| postcard::to_vec(state).expect("encode")).collect();
            return assert!(
                encodings.iter().all(|bytes| *bytes == encodings[0]),
                "the servers' states differ"
            );
        }
        sleep(cluster.config().settings.lease / 20).await;
    }
    panic!("the servers' applied indexes differ, or a server keeps dead rows");
}
