//! Named fault scenarios on a simulated cluster, and a short run of random seeds.

mod admission;
mod directory_moves;
mod disks;
mod feeds;
mod full_stores;
mod intent_writes;
mod merging;
mod outages;
mod progress;
mod seeds;
mod sessions;
mod tunnels;

use std::ops::Range;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Role;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_simulation::{LEASE, Random, Simulation, assert_clean_and_reclaimable};
use logmerge_testkit::{ClusterOptions, TestCluster};
use rand::prelude::*;

/// Cuts are made only on request.
fn create_options() -> ClusterOptions {
    let settings = Settings { lease: LEASE, merge_interval: Duration::from_hours(24), ..Settings::default() };
    ClusterOptions { settings, ..ClusterOptions::default() }
}

/// A few items per leaf and a few leaves per parent.
fn create_deep_tree_options() -> ClusterOptions {
    let mut options = create_options();
    (options.settings.main_leaf_size, options.settings.main_parent_size) = (ByteSize(512), ByteSize(512));
    options
}

/// After `scenario`, which must close or kill its clients, `fsck` must be clean and all space must return.
fn run_scenario(options: ClusterOptions, scenario: impl AsyncFnOnce(&Simulation) + 'static) {
    fn check_final_state(cluster: &TestCluster) -> LocalBoxFuture<'_, ()> {
        Box::pin(assert_clean_and_reclaimable(cluster))
    }
    Simulation::run(options, async |simulation| {
        scenario(simulation).await;
        check_final_state(&simulation.cluster).await;
    });
}

/// Connects a client whose background tasks run in the process `host`.
async fn start_client_process(simulation: &Simulation, host: &str) -> FileSystem {
    let connect = FileSystem::connect(
        simulation.cluster.create_transport(host, Role::Client),
        Options::for_mount(host),
    );
    simulation.scheduler.run_task(host, connect).await.unwrap()
}

/// Returns bytes that do not compress.
fn generate_contents(seed: u64, length_bytes: usize) -> Vec<u8> {
    let mut contents = vec![0; length_bytes];
    Random::seed_from_u64(seed).fill_bytes(&mut contents);
    contents
}

async fn commit_files(client: &FileSystem, numbers: Range<u64>, length_bytes: usize) {
    for number in numbers {
        client.write(format!("file-{number}"), generate_contents(number, length_bytes)).await.unwrap();
    }
    client.commit().await.unwrap();
}

async fn assert_files_intact(client: &FileSystem, numbers: Range<u64>, length_bytes: usize) {
    for number in numbers {
        let contents = client.read(format!("file-{number}")).await.unwrap();
        assert!(contents == generate_contents(number, length_bytes), "wrong contents (number={number})");
    }
}

/// A power loss of every server, store and worker.
async fn restart_all_nodes(cluster: &TestCluster) {
    futures::future::join_all(cluster.list_nodes().into_iter().map(|node| cluster.restart_node(node))).await;
    cluster.wait_until_healthy().await;
}

async fn restart_leader(cluster: &TestCluster) {
    cluster.restart_node(cluster.find_leader().expect("a server is the leader")).await;
}
