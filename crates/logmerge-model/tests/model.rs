//! Compares library clients, and a local file system, with the model.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use logmerge_fs::{FileSystem, Options};
use logmerge_model::{LibraryTarget, ModelRun, PosixTarget};
use logmerge_runtime::simulated::list_test_seeds;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, TestCluster};

const CLIENT_COUNT: usize = 3;
const SEEDS: Range<u64> = 0..4;

/// Small nodes make the trees deep, and frequent cuts keep merges running. Odd seeds also evict constantly.
async fn start_cluster(seed: u64) -> TestCluster {
    let cache_size = if seed.is_multiple_of(2) { ByteSize::mib(64) } else { ByteSize::kib(16) };
    let settings = Settings {
        commit_interval: Duration::from_millis(50),
        merge_interval: Duration::from_millis(100),
        log_node_size: ByteSize::b(512),
        main_leaf_size: ByteSize::b(512),
        main_parent_size: ByteSize::kib(1),
        merge_task_size: ByteSize::kib(4),
        item_cache_size: cache_size,
        block_cache_size: cache_size,
        ..Settings::default()
    };
    TestCluster::start_with_options(ClusterOptions { seed, settings, ..ClusterOptions::default() }).await
}

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap()
}

/// Runs `run_count` models at once, each in its own directory, over the same clients.
async fn check_clients_against_models(seed: u64, run_count: u64, step_count: u64) {
    let cluster = start_cluster(seed).await;
    let clients = join_all((0..CLIENT_COUNT).map(|_| connect_client(&cluster))).await;
    let run_model = async |run_index: u64| {
        let root = format!("run-{run_index}");
        clients[0].create_dir(&root).await.unwrap();
        let mut run = ModelRun::new(seed * run_count + run_index);
        let mut target = LibraryTarget::new(clients.clone(), &root);
        for _ in 0..step_count / 20 {
            run.run_steps(&mut target, 20).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        run.verify_tree(&mut target).await.unwrap();
        run.close_files(&mut target).await.unwrap();
        (run, root)
    };
    let runs = tokio::time::timeout(Duration::from_secs(600), join_all((0..run_count).map(run_model)))
        .await
        .unwrap();
    assert!(
        cluster.get_status().await.merge.retired_cut_number >= 3,
        "merges did not run during the operations"
    );
    for client in &clients {
        assert_eq!(client.fence_count(), 0);
        client.close().await.unwrap();
    }

    cluster.merge_and_wait().await;
    let client = connect_client(&cluster).await;
    for (mut run, root) in runs {
        let mut target = LibraryTarget::new(vec![client.clone()], &root);
        run.verify_tree(&mut target).await.unwrap();
        run.remove_tree(&mut target).await.unwrap();
        client.remove_dir(root).await.unwrap();
    }
    client.sweep_orphans().await.unwrap();
    client.close().await.unwrap();
    let status = cluster.merge_and_wait().await;
    assert_eq!(status.main_tree.items, 2, "only the root's inode and time may remain");
    assert!(status.space.used_bytes < 4096, "data blocks leaked (space={:?})", status.space);
}

#[tokio::test(start_paused = true)]
async fn operations_spread_over_clients_match_model() {
    for seed in list_test_seeds(SEEDS) {
        check_clients_against_models(seed, 1, 2000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_operation_sequences_match_models() {
    for seed in list_test_seeds(SEEDS) {
        check_clients_against_models(seed, 4, 600).await;
    }
}

#[tokio::test]
async fn model_matches_local_file_system() {
    for seed in list_test_seeds(SEEDS) {
        let directory = tempfile::tempdir().unwrap();
        let (mut run, mut target) = (ModelRun::new(seed), PosixTarget::new(vec![directory.path().into()]));
        run.run_steps(&mut target, 5000).await.unwrap();
        run.verify_tree(&mut target).await.unwrap();
        run.remove_tree(&mut target).await.unwrap();
    }
}

#[tokio::test]
async fn incoherent_clients_are_reported() {
    let directories = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
    let mut target = PosixTarget::new(directories.iter().map(|directory| directory.path().into()).collect());
    ModelRun::new(0).run_steps(&mut target, 200).await.unwrap_err();
}
