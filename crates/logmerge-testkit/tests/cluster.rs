//! Runs file system operations through every layer, and checks the replicated state that they leave.

use std::time::Duration;

use logmerge_format::{SegmentId, StoreId};
use logmerge_fs::{FileSystem, Options};
use logmerge_model::{LibraryTarget, ModelRun};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_state::BATCH_SEGMENTS;
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::sleep;

async fn run_model_with_restarts(seed: u64) {
    let settings = Settings {
        raft_log_size: ByteSize::kib(32),
        merge_interval: Duration::from_secs(1),
        ..Settings::default()
    };
    let cluster =
        TestCluster::start_with_options(ClusterOptions { seed, settings, ..ClusterOptions::default() }).await;
    cluster.network().set_latency(Duration::ZERO..=Duration::from_millis(2));
    let mut clients = Vec::new();
    for name in ["first", "second", "third"] {
        clients.push(
            FileSystem::connect(cluster.create_client_transport(), Options::for_mount(name)).await.unwrap(),
        );
    }
    let (mut run, mut target) = (ModelRun::new(seed), LibraryTarget::new(clients.clone(), "/"));
    for node in cluster.list_nodes() {
        cluster.stop_node(node).await;
        run.run_steps(&mut target, 100).await.unwrap();
        cluster.start_node(node).await;
        run.run_steps(&mut target, 100).await.unwrap();
        cluster.wait_until_healthy().await;
    }
    cluster.merge_and_wait().await;
    run.verify_tree(&mut target).await.unwrap();
    run.close_files(&mut target).await.unwrap();
    run.remove_tree(&mut target).await.unwrap();
    // The clients delete their orphans in the background.
    sleep(cluster.config().settings.lease * 10).await;
    let ledger = cluster.get_leader_state().await.ledger;
    let open_count = (0..1 << 20).filter_map(|id| ledger.get_writer(SegmentId(id))).count();
    assert!(open_count <= clients.len() * 2 * BATCH_SEGMENTS as usize, "open_count={open_count}");
    for client in clients {
        client.close().await.unwrap();
    }
    cluster.merge_and_wait().await;

    let status = cluster
        .wait_for_status(|status| {
            status.backlog.index_bytes == 0
                && status.stores.iter().all(|store| store.used_bytes == status.space.used_bytes)
        })
        .await;
    assert_eq!((status.clients, status.main_tree.items), (0, 2), "only the root's inode and time remain");
    let state = cluster.get_leader_state().await;
    let segments = state.ledger.read_page(state.cluster_map(), StoreId(0), 0).segments;
    assert_eq!((segments.len(), state.ledger.live_block_count()), (1, 1), "segments={segments:?}");

    sleep(cluster.config().settings.lease).await;
    let checkpoints =
        [0, 1, 2].map(|index| postcard::to_vec(&cluster.get_server_state(NodeId::Server(index))).unwrap());
    assert!(checkpoints.iter().all(|checkpoint| *checkpoint == checkpoints[0]), "the servers' states differ");
}

#[tokio::test(start_paused = true)]
async fn restart_of_each_node_loses_nothing_and_leaks_nothing() {
    for seed in 0..3 {
        println!("seed={seed}");
        run_model_with_restarts(seed).await;
    }
}
