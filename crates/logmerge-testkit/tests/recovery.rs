//! No rollback happens without a confirmation, and ids stay unique across one.

use std::time::Duration;

use logmerge_admin::{AdminClient, Recovery};
use logmerge_check::fsck::{FsckOptions, check_cluster};
use logmerge_format::{InodeNumber, SnapshotId, StoreId};
use logmerge_fs::{FileSystem, Options, SnapshotCache};
use logmerge_rpc::Role;
use logmerge_rpc::messages::{ClusterStatus, ServerRequest, StoreMembership};
use logmerge_runtime::Settings;
use logmerge_runtime::simulated::{DiskImage, SimulatedDisk};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);
const SURVIVOR: NodeId = NodeId::Server(0);
const SERVERS: [NodeId; 3] = [NodeId::Server(0), NodeId::Server(1), NodeId::Server(2)];
const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];
const FILE_BYTES: usize = 64 << 10;

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await.unwrap()
}

fn create_contents(name: &str) -> Vec<u8> {
    name.bytes().cycle().take(FILE_BYTES).collect()
}

async fn commit_file(client: &FileSystem, name: &str) {
    client.write(name, create_contents(name)).await.unwrap();
    client.commit().await.unwrap();
}

/// For a client whose commits a rollback has taken back.
async fn assert_refused_and_resume(client: &FileSystem) {
    assert_eq!(client.create_dir("refused").await.unwrap_err().errno(), libc::EIO);
    client.resume();
}

async fn assert_files(client: &FileSystem, expected_names: &[&str]) {
    let mut names = Vec::from_iter(client.read_dir("/").await.unwrap().into_iter().map(|entry| entry.name));
    names.sort();
    assert_eq!(names, expected_names);
    for name in expected_names {
        assert!(client.read(name).await.unwrap() == create_contents(name), "wrong contents (name={name})");
    }
}

/// Also requires that the stores hold exactly three replicas of the live blocks.
async fn assert_consistent(cluster: &TestCluster, expected_names: &[&str]) {
    cluster.set_merge_paused(false).await;
    cluster.merge_and_wait().await;
    assert_files(&connect_client(cluster).await, expected_names).await;
    let is_reconciled = |status: &ClusterStatus| {
        let stored_bytes: u64 = status.stores.iter().map(|store| store.used_bytes).sum();
        status.healthy && status.moving_groups == 0 && stored_bytes == 3 * status.space.used_bytes
    };
    cluster.wait_for_status(is_reconciled).await;
    let options = FsckOptions { read_data: true, ..FsckOptions::default() };
    let report =
        check_cluster(cluster.create_transport("fsck", Role::Admin), &options, &|_| {}).await.unwrap();
    assert!(report.is_clean(), "{report}");
}

/// Commits the file `kept`, and stops [`SURVIVOR`]. Merging is paused, so that its state refers to no freed block.
async fn start_with_stopped_survivor(options: ClusterOptions) -> (TestCluster, FileSystem) {
    let cluster = TestCluster::start_with_options(options).await;
    cluster.set_merge_paused(true).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "kept").await;
    sleep(LEASE).await;
    cluster.stop_node(SURVIVOR).await;
    (cluster, client)
}

async fn erase_other_servers(cluster: &TestCluster) {
    for node in [1, 2].map(NodeId::Server) {
        cluster.stop_node(node).await;
        cluster.get_disk(node).restore_image(&SimulatedDisk::new(0).take_image());
    }
}

async fn start_servers(cluster: &TestCluster, server_indexes: &[u32]) {
    for &index in server_indexes {
        cluster.start_node(NodeId::Server(index)).await;
    }
}

async fn run_recovery(cluster: &TestCluster, lost_indexes: &[u32], code: Option<&str>) -> Result<(), String> {
    sleep(LEASE / 10).await;
    let transport = cluster.create_transport("recovery", Role::Admin);
    let recovery = Recovery { transport, lost_server_indexes: lost_indexes.to_vec() };
    recovery.run(code, || {}).await.map_err(|error| error.to_string())
}

/// Returns the last word of the refusal, which is the confirmation code if there is one.
async fn assert_refused(cluster: &TestCluster, lost_indexes: &[u32], expected_text: &str) -> String {
    let message = run_recovery(cluster, lost_indexes, None).await.unwrap_err();
    assert!(message.contains(expected_text), "{message}");
    message.rsplit(' ').next().unwrap().to_owned()
}

async fn roll_back(cluster: &TestCluster, lost_indexes: &[u32]) {
    let code = assert_refused(cluster, lost_indexes, "commits may be lost").await;
    run_recovery(cluster, lost_indexes, Some(&code)).await.unwrap();
    assert!(cluster.get_status().await.last_rollback_time.is_some());
}

async fn assert_no_leader(cluster: &TestCluster) {
    sleep(10 * LEASE).await;
    assert!(timeout(LEASE, cluster.get_status()).await.is_err());
}

async fn recover_from_survivor(cluster: &TestCluster) {
    erase_other_servers(cluster).await;
    cluster.start_node(SURVIVOR).await;
    roll_back(cluster, &[1, 2]).await;
    start_servers(cluster, &[1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn running_clients_and_stores_discard_the_commits_that_a_recovery_lost() {
    let (cluster, known_client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    let unknown_client = connect_client(&cluster).await;
    cluster.restart_node(NodeId::Store(0)).await;
    commit_file(&known_client, "lost-1").await;
    commit_file(&unknown_client, "lost-2").await;
    recover_from_survivor(&cluster).await;

    commit_file(&connect_client(&cluster).await, "new-0").await;
    assert_refused_and_resume(&known_client).await;
    assert_refused_and_resume(&unknown_client).await;
    commit_file(&known_client, "new-1").await;
    commit_file(&unknown_client, "new-2").await;
    let expected_names = ["kept", "new-0", "new-1", "new-2"];
    assert_files(&known_client, &expected_names).await;
    assert_files(&unknown_client, &expected_names).await;
    assert_consistent(&cluster, &expected_names).await;
}

#[tokio::test(start_paused = true)]
async fn rollback_completes_after_store_outages_have_restarted_its_delay() {
    let (cluster, _client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    erase_other_servers(&cluster).await;
    start_servers(&cluster, &[0, 1, 2]).await;
    let interrupt_stores = async {
        for _ in 0..4 {
            sleep(3 * LEASE).await;
            STORES[1..].iter().for_each(|store| cluster.network().isolate_host(&store.to_host()));
            sleep(LEASE / 2).await;
            cluster.network().heal_partitions();
        }
    };
    tokio::join!(roll_back(&cluster, &[]), interrupt_stores);
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_recoveries_from_one_disk_copy_reuse_no_id() {
    assert_repeated_recoveries_reuse_no_id(0).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_recoveries_reuse_no_id_while_the_clock_goes_back() {
    assert_repeated_recoveries_reuse_no_id(-3_600_000_000_000).await;
}

async fn assert_repeated_recoveries_reuse_no_id(clock_step_nanos: i64) {
    let (cluster, client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    client.close().await.unwrap();
    let disk_copy = cluster.get_disk(SURVIVOR).take_image();
    let mut previous_ids = [0; 4];
    for name in ["lost-1", "lost-2", "lost-3"] {
        let client = connect_client(&cluster).await;
        commit_file(&client, name).await;
        let state = cluster.get_leader_state().await;
        let (client_id, _) = state.get_clients().last().unwrap();
        let ids =
            [client_id.0, state.last_inode_group().0, state.ledger.version(), state.cluster_map().epoch];
        assert!(
            ids.iter().zip(previous_ids).all(|(id, previous_id)| *id > previous_id),
            "{ids:?} follow {previous_ids:?}"
        );
        previous_ids = ids;
        assert_files(&connect_client(&cluster).await, &["kept", name]).await;

        if cluster.is_running(SURVIVOR) {
            cluster.stop_node(SURVIVOR).await;
        }
        cluster.get_disk(SURVIVOR).restore_image(&disk_copy);
        cluster.network().get_clock(&SURVIVOR.to_host()).jump_wall_time(clock_step_nanos);
        erase_other_servers(&cluster).await;
        start_servers(&cluster, &[0, 1, 2]).await;
        roll_back(&cluster, &[]).await;
        cluster.wait_until_healthy().await;
    }
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn recovery_outlasts_the_lease_of_an_unknown_client() {
    let (cluster, _client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    cluster.override_settings(|| Settings { lease: 4 * LEASE, ..Settings::default() });
    let transport = cluster.create_transport("unknown", Role::Client);
    cluster.override_settings(Settings::default);
    let unknown_client = FileSystem::connect(transport, Options::for_mount("unknown")).await.unwrap();
    commit_file(&unknown_client, "lost").await;
    unknown_client.metadata("lost").await.unwrap();
    cluster.network().isolate_host("unknown");
    cluster.network().reset_connections("unknown");

    recover_from_survivor(&cluster).await;
    assert!(timeout(LEASE, unknown_client.metadata("lost")).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn recovery_finds_the_blocks_that_lost_maps_moved_to_other_stores() {
    for (store_count, spare_store_count) in [(6, 0), (3, 3)] {
        let options = ClusterOptions { store_count, spare_store_count, ..ClusterOptions::default() };
        let (cluster, _client) = start_with_stopped_survivor(options).await;
        let mut old_stores =
            cluster.wait_for_status(|status| status.stores.iter().all(|store| store.up)).await.stores;
        old_stores.retain(|store| store.used_bytes >= FILE_BYTES as u64);
        assert_eq!(old_stores.len(), 3);
        for index in store_count..6 {
            cluster.start_node(NodeId::Store(index)).await;
        }
        cluster.wait_for_status(|status| status.stores.len() == 6).await;
        for StoreId(index) in old_stores.iter().map(|store| store.index) {
            cluster.set_store_membership(index, StoreMembership::Draining).await.unwrap();
            cluster.wait_for_status(|status| status.stores[index as usize].used_bytes == 0).await;
        }
        recover_from_survivor(&cluster).await;
        cluster.wait_for_status(|status| status.healthy && status.stores.len() == 6).await;
        assert_consistent(&cluster, &["kept"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn running_stores_find_the_blocks_that_a_rolled_back_merge_freed() {
    let (cluster, _client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    cluster.set_merge_paused(false).await;
    cluster.merge_and_wait().await;
    sleep(LEASE).await;
    recover_from_survivor(&cluster).await;
    assert_files(&connect_client(&cluster).await, &["kept"]).await;
    assert_consistent(&cluster, &["kept"]).await;
}

/// Commits and merges the file `later` without [`SURVIVOR`], and stops every server and store. Returns the servers'
/// disks from before and after that.
async fn stop_with_outdated_survivor() -> (TestCluster, [[DiskImage; 3]; 2]) {
    let (cluster, client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    let old_disks = copy_server_disks(&cluster);
    commit_file(&client, "later").await;
    client.close().await.unwrap();
    cluster.set_merge_paused(false).await;
    cluster.merge_and_wait().await;
    sleep(LEASE / 10).await;
    for node in STORES.into_iter().chain([1, 2].map(NodeId::Server)) {
        cluster.stop_node(node).await;
    }
    let disks = [old_disks, copy_server_disks(&cluster)];
    (cluster, disks)
}

async fn start_stores(cluster: &TestCluster) {
    for node in STORES {
        cluster.start_node(node).await;
    }
}

async fn assert_restored_disks_lose_nothing(
    cluster: &TestCluster,
    disks: &[DiskImage],
    server_indexes: &[u32],
) {
    assert_no_leader(cluster).await;
    for &index in server_indexes {
        let node = NodeId::Server(index);
        if cluster.is_running(node) {
            cluster.stop_node(node).await;
        }
        cluster.get_disk(node).restore_image(&disks[index as usize]);
    }
    start_servers(cluster, server_indexes).await;
    assert_consistent(cluster, &["kept", "later"]).await;
    assert_eq!(cluster.get_status().await.last_rollback_time, None);
}

#[tokio::test(start_paused = true)]
async fn refused_or_interrupted_recovery_from_an_outdated_server_loses_nothing() {
    let (cluster, [_, disks]) = stop_with_outdated_survivor().await;
    cluster.start_node(SURVIVOR).await;
    assert_refused(&cluster, &[1, 2], "too few stores answer").await;
    start_stores(&cluster).await;
    let code = assert_refused(&cluster, &[1, 2], "It is BEHIND").await;
    assert!(run_recovery(&cluster, &[1, 2], Some("00000000")).await.unwrap_err().contains("does not match"));
    assert!(timeout(4 * LEASE, run_recovery(&cluster, &[1, 2], Some(&code))).await.is_err());
    assert_restored_disks_lose_nothing(&cluster, &disks, &[1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn servers_on_empty_or_old_disks_roll_nothing_back() {
    for (started_indexes, lost_indexes, is_empty) in
        [(&[1, 2][..], &[][..], false), (&[1, 2], &[], true), (&[1], &[2], false), (&[1], &[2], true)]
    {
        let (cluster, [old_disks, disks]) = stop_with_outdated_survivor().await;
        start_stores(&cluster).await;
        cluster.start_node(SURVIVOR).await;
        for &index in started_indexes {
            let contents = if is_empty { &DiskImage::default() } else { &old_disks[index as usize] };
            cluster.get_disk(NodeId::Server(index)).restore_image(contents);
        }
        start_servers(&cluster, started_indexes).await;
        assert_refused(&cluster, lost_indexes, "It is BEHIND").await;
        assert_restored_disks_lose_nothing(&cluster, &disks, &[1, 2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_starts_late_stops_servers_that_run_on_old_disks() {
    let (cluster, [old_disks, disks]) = stop_with_outdated_survivor().await;
    start_on_disks(&cluster, &old_disks).await;
    cluster.wait_for_leader().await;
    start_stores(&cluster).await;
    sleep(LEASE).await;
    let admin = AdminClient::new(cluster.create_transport("admin", Role::Admin), LEASE);
    let message = admin.get_status().await.unwrap_err().to_string();
    assert!(message.contains("It is BEHIND"), "{message}");
    assert_restored_disks_lose_nothing(&cluster, &disks, &[0, 1, 2]).await;
}

async fn start_on_disks(cluster: &TestCluster, disks: &[DiskImage; 3]) {
    (0..).zip(disks).for_each(|(index, disk)| cluster.get_disk(NodeId::Server(index)).restore_image(disk));
    start_servers(cluster, &[0, 1, 2]).await;
}

fn copy_server_disks(cluster: &TestCluster) -> [DiskImage; 3] {
    SERVERS.map(|node| cluster.get_disk(node).take_image())
}

async fn stop_nodes(cluster: &TestCluster, nodes: &[NodeId]) {
    futures::future::join_all(nodes.iter().map(|node| cluster.stop_node(*node))).await;
}

#[tokio::test(start_paused = true)]
async fn servers_whose_replay_disagrees_with_a_logged_digest_do_not_serve() {
    let cluster = TestCluster::start(Settings::default()).await;
    commit_file(&connect_client(&cluster).await, "file").await;
    assert!(cluster.get_leader_state().await.needs_digest());
    sleep(LEASE / 5).await;
    assert!(!cluster.get_leader_state().await.needs_digest());

    let votes = logmerge_state::DigestVotes { server_count: 3, digests: vec![0; 2] };
    cluster.propose_command(logmerge_server::Command::CheckDigests(votes)).await;
    for _ in 0..2 {
        assert_no_leader(&cluster).await;
        let failure = SERVERS.into_iter().find_map(|node| cluster.find_server_failure(node)).unwrap();
        assert!(failure.to_string().contains("state digest mismatch"), "{failure}");
        stop_nodes(&cluster, &SERVERS).await;
        start_servers(&cluster, &[0, 1, 2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn statfs_waits_until_the_stores_have_verified_the_restarted_servers() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "file").await;
    cluster.merge_and_wait().await;
    sleep(LEASE).await;
    let expected_bytes = client.get_usage().await.unwrap().space.available_bytes;
    stop_nodes(&cluster, &[SERVERS, STORES].concat()).await;
    start_servers(&cluster, &[0, 1, 2]).await;
    let status = cluster.get_status().await;
    assert_eq!((status.waiting_for_stores, status.space.available_bytes), (true, expected_bytes));

    let mut usage = std::pin::pin!(client.get_usage());
    assert!(timeout(LEASE / 2, &mut usage).await.is_err());
    start_stores(&cluster).await;
    // A restarted store counts its dead blocks until it has read the ledger.
    assert!(usage.await.unwrap().space.available_bytes.abs_diff(expected_bytes) < FILE_BYTES as u64);
}

#[tokio::test(start_paused = true)]
async fn servers_on_old_disks_serve_no_client_and_overwrite_no_current_disk_while_the_stores_are_down() {
    let (cluster, [old_disks, disks]) = stop_with_outdated_survivor().await;
    start_on_disks(&cluster, &old_disks).await;
    assert!(
        timeout(
            10 * LEASE,
            FileSystem::connect(cluster.create_client_transport(), Options::for_mount("early"))
        )
        .await
        .ok()
        .is_none_or(|result| result.is_err())
    );
    assert!(cluster.get_leader_state().await.get_clients().all(|(_, name)| name != "early"));
    assert!(cluster.get_status().await.waiting_for_stores);
    for (node, disk) in SERVERS.into_iter().zip(&disks).rev() {
        cluster.stop_node(node).await;
        cluster.get_disk(node).restore_image(disk);
        cluster.start_node(node).await;
        sleep(LEASE).await;
    }
    start_stores(&cluster).await;
    assert_consistent(&cluster, &["kept", "later"]).await;
}

#[tokio::test(start_paused = true)]
async fn old_disks_are_detected_after_their_log_has_passed_the_position_of_the_stores() {
    let (cluster, [_, old_disks]) = stop_with_outdated_survivor().await;
    start_stores(&cluster).await;
    start_servers(&cluster, &[0, 1, 2]).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "lost").await;
    client.close().await.unwrap();
    stop_nodes(&cluster, &[SERVERS, STORES].concat()).await;
    start_on_disks(&cluster, &old_disks).await;
    sleep(LEASE).await;
    cluster.restart_node(cluster.wait_for_leader().await).await;
    sleep(LEASE).await;
    start_stores(&cluster).await;
    assert_no_leader(&cluster).await;
    roll_back(&cluster, &[]).await;
    assert_consistent(&cluster, &["kept", "later"]).await;
}

#[tokio::test(start_paused = true)]
async fn disks_that_lack_only_the_last_commit_are_detected() {
    for store_count in [1, 3, 7] {
        let cluster =
            TestCluster::start_with_options(ClusterOptions { store_count, ..ClusterOptions::default() })
                .await;
        let client = connect_client(&cluster).await;
        commit_file(&client, "kept").await;
        let old_disks = copy_server_disks(&cluster);
        commit_file(&client, "lost").await;
        drop(client);
        let stores = Vec::from_iter((0..store_count).map(NodeId::Store));
        stop_nodes(&cluster, &[&SERVERS[..], &stores].concat()).await;
        futures::future::join_all(stores.into_iter().map(|node| cluster.start_node(node))).await;
        start_on_disks(&cluster, &old_disks).await;
        assert_no_leader(&cluster).await;
        assert_refused(&cluster, &[], "It is BEHIND").await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_is_refused_after_a_rollback_whose_leader_no_store_has_reached() {
    let (cluster, _) = stop_with_outdated_survivor().await;
    start_stores(&cluster).await;
    let mut config = cluster.config().clone();
    config.servers[0] = "unreachable:1".to_owned();
    STORES.iter().for_each(|node| _ = cluster.get_transport(*node).update_server_addresses(&config).unwrap());
    cluster.start_node(SURVIVOR).await;
    roll_back(&cluster, &[1, 2]).await;
    cluster.stop_node(SURVIVOR).await;
    start_servers(&cluster, &[1, 2]).await;
    assert_refused(&cluster, &[0], "commits may be lost").await;
}

#[tokio::test(start_paused = true)]
async fn client_that_outlives_a_restore_of_every_disk_is_closed() {
    let (cluster, _) = stop_with_outdated_survivor().await;
    let nodes = [STORES, SERVERS].concat();
    let backup = Vec::from_iter(nodes.iter().map(|node| cluster.get_disk(*node).take_image()));
    let restore_backup = async || {
        for (node, disk) in nodes.iter().zip(&backup) {
            cluster.get_disk(*node).restore_image(disk);
            cluster.start_node(*node).await;
        }
    };
    restore_backup().await;
    let transport = cluster.create_transport("old", Role::Client);
    let old_client = FileSystem::connect(transport, Options::for_mount("old")).await.unwrap();
    commit_file(&old_client, "lost").await;
    cluster.network().isolate_host("old");
    stop_nodes(&cluster, &nodes).await;
    restore_backup().await;
    let new_client = connect_client(&cluster).await;
    commit_file(&new_client, "new-0").await;
    cluster.network().heal_partitions();
    sleep(LEASE).await;
    assert!(timeout(LEASE, old_client.read("kept")).await.unwrap().is_err());
    commit_file(&new_client, "new-1").await;
    assert_consistent(&cluster, &["kept", "later", "new-0", "new-1"]).await;
}

#[tokio::test(start_paused = true)]
async fn restore_of_a_live_image_closes_only_a_client_that_read_a_later_state() {
    let cluster = TestCluster::start(Settings::default()).await;
    let (idle_client, reader) = (connect_client(&cluster).await, connect_client(&cluster).await);
    commit_file(&reader, "kept").await;
    sleep(LEASE).await;
    let nodes = [STORES, SERVERS].concat();
    let backup = Vec::from_iter(nodes.iter().map(|node| cluster.get_disk(*node).take_image()));
    let writer = connect_client(&cluster).await;
    commit_file(&writer, "lost").await;
    assert_files(&reader, &["kept", "lost"]).await;
    stop_nodes(&cluster, &nodes).await;
    for (node, disk) in nodes.iter().zip(&backup) {
        cluster.get_disk(*node).restore_image(disk);
        cluster.start_node(*node).await;
    }
    sleep(2 * LEASE).await;
    assert!(timeout(LEASE, reader.read("kept")).await.unwrap().is_err());
    commit_file(&idle_client, "new").await;
    assert_consistent(&cluster, &["kept", "new"]).await;
}

#[tokio::test(start_paused = true)]
async fn partitioned_minority_cannot_override_the_serving_majority() {
    let (cluster, client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    let cut_off = |host, other_hosts: [&str; 2]| {
        other_hosts.iter().for_each(|other_host| cluster.network().partition_hosts(host, other_host))
    };
    cut_off("server-0", ["server-1", "server-2"]);
    cluster.start_node(SURVIVOR).await;
    assert_refused(&cluster, &[1, 2], "a lost server is running").await;
    cut_off("recovery", ["server-1", "server-2"]);
    assert_refused(&cluster, &[1, 2], "still serving").await;
    cut_off("server-0", ["store-1", "store-2"]);
    cut_off("store-0", ["server-1", "server-2"]);
    assert_refused(&cluster, &[1, 2], "too few stores answer").await;
    commit_file(&client, "later").await;
    cluster.network().heal_partitions();
    assert_consistent(&cluster, &["kept", "later"]).await;
}

async fn list_two_witnesses(cluster: &TestCluster) -> Vec<NodeId> {
    cluster.get_status().await.witnesses.iter().take(2).map(|id| NodeId::Store(id.0)).collect()
}

/// Leaves [`SURVIVOR`] with three of five stores, and the other servers with two witnesses.
async fn partition_survivor_from_witnesses(cluster: &TestCluster) {
    let witnesses = list_two_witnesses(cluster).await;
    let (serving_stores, other_stores): (Vec<_>, Vec<_>) =
        (0..5).map(NodeId::Store).partition(|store| witnesses.contains(store));
    for serving_host in SERVERS[1..].iter().chain(&serving_stores).map(|node| node.to_host()) {
        cluster.network().partition_hosts(&serving_host, "recovery");
        for other in other_stores.iter().chain([&SURVIVOR]) {
            cluster.network().partition_hosts(&serving_host, &other.to_host());
        }
    }
    // The stores must have the witnesses on their disks.
    for store in other_stores {
        cluster.restart_node(store).await;
    }
    cluster.start_node(SURVIVOR).await;
}

#[tokio::test(start_paused = true)]
async fn rollback_is_refused_while_other_servers_reach_two_witnesses() {
    let (cluster, client) =
        start_with_stopped_survivor(ClusterOptions { store_count: 5, ..ClusterOptions::default() }).await;
    partition_survivor_from_witnesses(&cluster).await;
    assert_refused(&cluster, &[1, 2], "most witnesses do not answer").await;
    cluster.network().heal_partitions();
    commit_file(&client, "later").await;
    assert_consistent(&cluster, &["kept", "later"]).await;
}

#[tokio::test(start_paused = true)]
async fn rollback_continues_when_lost_witnesses_start_on_empty_disks() {
    let options = ClusterOptions { store_count: 5, ..ClusterOptions::default() };
    let (cluster, _client) = start_with_stopped_survivor(options).await;
    let witnesses = list_two_witnesses(&cluster).await;
    erase_other_servers(&cluster).await;
    stop_nodes(&cluster, &witnesses).await;
    cluster.start_node(SURVIVOR).await;
    assert_refused(&cluster, &[1, 2], "most witnesses do not answer").await;
    for witness in witnesses {
        cluster.get_disk(witness).restore_image(&SimulatedDisk::new(0).take_image());
        cluster.start_node(witness).await;
    }
    roll_back(&cluster, &[1, 2]).await;
    start_servers(&cluster, &[1, 2]).await;
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn rollback_fails_only_the_handles_that_have_made_a_change_before_it() {
    let (cluster, client) = start_with_stopped_survivor(ClusterOptions::default()).await;
    let inode = client.lookup(InodeNumber::ROOT, "kept").await.unwrap().inode;
    let (writer, reader) = (client.open(inode).await.unwrap(), client.open(inode).await.unwrap());
    writer.append(b"lost").await.unwrap();
    writer.sync().await.unwrap();
    recover_from_survivor(&cluster).await;

    assert_refused_and_resume(&client).await;
    assert_eq!(writer.append(b"later").await.unwrap_err().errno(), libc::EIO);
    assert_eq!(writer.sync().await.unwrap_err().errno(), libc::EIO);
    for file in [reader, client.open(inode).await.unwrap()] {
        for _ in 0..2 {
            file.write_at(0, b"kept").await.unwrap();
            file.sync().await.unwrap();
        }
    }
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn recovery_without_a_minority_needs_no_confirmation_and_loses_nothing() {
    let (cluster, _) = stop_with_outdated_survivor().await;
    start_stores(&cluster).await;
    start_servers(&cluster, &[0, 1]).await;
    run_recovery(&cluster, &[2], None).await.unwrap();
    start_servers(&cluster, &[2]).await;
    assert_consistent(&cluster, &["kept", "later"]).await;
    assert_eq!(cluster.get_status().await.last_rollback_time, None);
}

#[tokio::test(start_paused = true)]
async fn shard_server_discards_the_commands_that_a_recovery_lost() {
    let options = ClusterOptions { shard_server_count: 1, ..ClusterOptions::default() };
    let (cluster, client) = start_with_stopped_survivor(options).await;
    commit_file(&client, "lost").await;
    let old_id = cluster.get_status().await.shard_servers[0].id;
    recover_from_survivor(&cluster).await;

    let has_new_id = |status: &ClusterStatus| matches!(&status.shard_servers[..], [server] if server.id > old_id && server.load.shards > 0);
    cluster.wait_for_status(has_new_id).await;
    assert_refused_and_resume(&client).await;
    commit_file(&client, "new").await;
    assert_consistent(&cluster, &["kept", "new"]).await;
}

fn copy_disks(cluster: &TestCluster, nodes: &[NodeId]) -> Vec<(NodeId, DiskImage)> {
    nodes.iter().map(|node| (*node, cluster.get_disk(*node).take_image())).collect()
}

async fn restart_on_disks(cluster: &TestCluster, disks: &[(NodeId, DiskImage)]) {
    let running_nodes = disks.iter().map(|(node, _)| *node).filter(|node| cluster.is_running(*node));
    stop_nodes(cluster, &Vec::from_iter(running_nodes)).await;
    for (node, disk) in disks {
        cluster.get_disk(*node).restore_image(disk);
        cluster.start_node(*node).await;
    }
}

async fn roll_back_to_survivor(cluster: &TestCluster) {
    cluster.stop_node(SURVIVOR).await;
    recover_from_survivor(cluster).await;
    sleep(LEASE).await;
}

#[tokio::test(start_paused = true)]
async fn store_that_was_down_during_a_rollback_exits_only_if_it_missed_a_restore() {
    for (formation_count, has_first_rollback, is_restored) in
        [(0, false, true), (1, false, true), (3, false, true), (0, true, true), (3, true, false)]
    {
        let cluster = TestCluster::start(Settings::default()).await;
        cluster.set_merge_paused(true).await;
        commit_file(&connect_client(&cluster).await, "kept").await;
        sleep(LEASE).await;
        let backup = copy_disks(&cluster, &[&STORES[1..], &SERVERS].concat());
        for _ in 0..formation_count {
            stop_nodes(&cluster, &SERVERS).await;
            start_servers(&cluster, &[0, 1, 2]).await;
            cluster.wait_until_healthy().await;
        }
        commit_file(&connect_client(&cluster).await, "old").await;
        if has_first_rollback {
            sleep(LEASE).await;
            roll_back_to_survivor(&cluster).await;
        }
        sleep(LEASE).await;
        cluster.stop_node(STORES[0]).await;
        if is_restored {
            restart_on_disks(&cluster, &backup).await;
        }
        commit_file(&connect_client(&cluster).await, "new").await;
        sleep(LEASE).await;
        roll_back_to_survivor(&cluster).await;

        for _ in 0..2 {
            restart_on_disks(&cluster, &copy_disks(&cluster, &STORES[..1])).await;
            sleep(LEASE).await;
            let failure = cluster.find_store_failure(STORES[0]);
            let has_exited = failure.is_some_and(|error| error.to_string().contains("missed a restore"));
            assert_eq!(
                has_exited, is_restored,
                "formation_count={formation_count}, has_first_rollback={has_first_rollback}"
            );
        }
        if is_restored {
            restart_on_disks(&cluster, &[(STORES[0], DiskImage::default())]).await;
        }
        assert_consistent(&cluster, &["kept", "new", "old"][..3 - usize::from(is_restored)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_saw_a_rolled_back_generation_rejoins() {
    let cluster = TestCluster::start(Settings::default()).await;
    cluster.set_merge_paused(true).await;
    commit_file(&connect_client(&cluster).await, "kept").await;
    sleep(LEASE).await;
    let old_disks = copy_disks(&cluster, &SERVERS);
    restart_on_disks(&cluster, &old_disks).await;
    commit_file(&connect_client(&cluster).await, "lost").await;
    sleep(LEASE).await;
    cluster.stop_node(STORES[0]).await;
    restart_on_disks(&cluster, &old_disks).await;
    roll_back(&cluster, &[]).await;
    cluster.start_node(STORES[0]).await;
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn empty_witness_does_not_verify_servers_on_old_disks() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "kept").await;
    sleep(LEASE).await;
    cluster.stop_node(STORES[0]).await;
    let mut disks = copy_disks(&cluster, &[&STORES[..1], &SERVERS].concat());
    commit_file(&client, "lost").await;
    client.close().await.unwrap();
    cluster.stop_node(STORES[2]).await;
    disks.push((STORES[1], DiskImage::default()));
    restart_on_disks(&cluster, &disks).await;
    sleep(2 * LEASE).await;
    assert!(cluster.get_status().await.waiting_for_stores);
    cluster.start_node(STORES[2]).await;
    assert_no_leader(&cluster).await;
    assert_refused(&cluster, &[], "It is BEHIND").await;
}

fn partition_servers_from_stores(cluster: &TestCluster) {
    for server in SERVERS {
        STORES
            .iter()
            .for_each(|store| cluster.network().partition_hosts(&server.to_host(), &store.to_host()));
    }
}

#[tokio::test(start_paused = true)]
async fn fence_acknowledges_a_commit_only_when_the_witnesses_have_recorded_it() {
    let cluster = TestCluster::start(Settings::default()).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "first").await;
    let (client_id, _) = cluster.get_leader_state().await.get_clients().last().unwrap();
    client.write("second", create_contents("second")).await.unwrap();
    partition_servers_from_stores(&cluster);
    let mut commit = std::pin::pin!(client.commit());
    timeout(LEASE / 10, &mut commit).await.unwrap_err();
    cluster.call_leader(ServerRequest::EvictClient(client_id)).await;
    timeout(3 * LEASE, &mut commit).await.unwrap_err();
    cluster.network().heal_partitions();
    timeout(2 * LEASE, commit).await.unwrap().unwrap();
    assert_consistent(&cluster, &["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn no_client_sees_a_commit_before_the_witnesses_have_recorded_it() {
    for event in ["none", "reconnection", "eviction", "failover", "death and failover"] {
        let cluster = TestCluster::start(Settings::default()).await;
        let writer = connect_client(&cluster).await;
        commit_file(&writer, "first").await;
        let (writer_id, _) = cluster.get_leader_state().await.get_clients().last().unwrap();
        let reader = connect_client(&cluster).await;
        sleep(2 * LEASE).await;
        writer.write("second", create_contents("second")).await.unwrap();
        partition_servers_from_stores(&cluster);
        let mut read = std::pin::pin!(reader.read("second"));
        timeout(LEASE / 10, &mut read).await.expect_err(event);
        let leader = cluster.find_leader().unwrap();
        match event {
            "reconnection" => cluster.network().reset_connections("client-0"),
            "eviction" => drop(cluster.call_leader(ServerRequest::EvictClient(writer_id)).await),
            "failover" => cluster.restart_node(leader).await,
            "death and failover" => {
                cluster.network().isolate_host("client-0");
                cluster.restart_node(leader).await;
            }
            _ => {}
        }
        timeout(4 * LEASE, &mut read).await.expect_err(event);
        cluster.network().heal_partitions();
        assert!(timeout(4 * LEASE, read).await.expect(event).unwrap() == create_contents("second"));
        let fence_count = cluster.sum_counters()["client_fences"];
        assert!(fence_count == 0 || ["eviction", "death and failover"].contains(&event), "event={event}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_block_is_written_before_the_witnesses_have_recorded_its_segment() {
    let cluster = TestCluster::start(Settings::default()).await;
    partition_servers_from_stores(&cluster);
    // The first client commits the root directory.
    assert!(timeout(LEASE, connect_client(&cluster)).await.is_err());
    assert_eq!(STORES.map(|store| cluster.get_store_used_bytes(store)), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn client_that_reaches_only_the_stores_after_a_restore_writes_no_block() {
    let cluster = TestCluster::start(Settings::default()).await;
    let backup = copy_disks(&cluster, &[STORES, SERVERS].concat());
    let transport = cluster.create_transport("old", Role::Client);
    let client = FileSystem::connect(transport, Options::for_mount("old")).await.unwrap();
    commit_file(&client, "lost").await;
    client.write("stale", create_contents("stale")).await.unwrap();
    SERVERS.iter().for_each(|server| cluster.network().partition_hosts("old", &server.to_host()));
    restart_on_disks(&cluster, &backup).await;
    timeout(2 * LEASE, client.commit()).await.unwrap_err();
    assert_eq!(STORES.map(|store| cluster.get_store_used_bytes(store)), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn shard_server_discards_the_commands_that_a_restore_lost() {
    let options = ClusterOptions { shard_server_count: 1, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "kept").await;
    client.close().await.unwrap();
    let has_shards =
        |status: &ClusterStatus| status.shard_servers.iter().any(|server| server.load.shards > 0);
    let old_id = cluster.wait_for_status(has_shards).await.shard_servers[0].id;
    let backup = copy_disks(&cluster, &[STORES, SERVERS].concat());
    // The abandoned history reaches a later generation than the restored one.
    for _ in 0..2 {
        stop_nodes(&cluster, &SERVERS).await;
        start_servers(&cluster, &[0, 1, 2]).await;
        cluster.wait_for_status(has_shards).await;
    }
    commit_file(&connect_client(&cluster).await, "lost").await;
    restart_on_disks(&cluster, &backup).await;

    let client = timeout(3 * LEASE, connect_client(&cluster)).await.unwrap();
    timeout(LEASE, assert_files(&client, &["kept"])).await.unwrap();
    let status = cluster.wait_for_status(has_shards).await;
    assert!(status.shard_servers[0].id > old_id);
    commit_file(&client, "new").await;
    assert_consistent(&cluster, &["kept", "new"]).await;
}

#[tokio::test(start_paused = true)]
async fn no_operation_is_replayed_after_a_rollback() {
    // The survivor's state has the client either as registered or as fenced.
    for survivor_knows_fence in [false, true] {
        let cluster = TestCluster::start(Settings::default()).await;
        cluster.set_merge_paused(true).await;
        let transport = cluster.create_transport("cut", Role::Client);
        let client = FileSystem::connect(transport, Options::for_mount("cut")).await.unwrap();
        commit_file(&client, "kept").await;
        client.write("uncommitted", "data").await.unwrap();
        cluster.network().isolate_host("cut");
        if survivor_knows_fence {
            assert_files(&connect_client(&cluster).await, &["kept"]).await;
        }
        sleep(LEASE).await;
        roll_back_to_survivor(&cluster).await;

        cluster.network().heal_partitions();
        assert_eq!(client.create_dir("later").await.unwrap_err().errno(), libc::EIO);
        assert_consistent(&cluster, &["kept"]).await;
    }
}

fn connect_admin(cluster: &TestCluster) -> AdminClient {
    AdminClient::new(cluster.create_transport("admin", Role::Admin), 30 * LEASE)
}

async fn create_snapshot(cluster: &TestCluster, name: &str) -> SnapshotId {
    let admin = connect_admin(cluster);
    let snapshot_id = admin.create_snapshot(name).await.unwrap().id;
    admin.wait_for_snapshot(snapshot_id).await.unwrap();
    snapshot_id
}

/// Only the snapshot `old` has the file `removed`.
async fn start_with_snapshot() -> TestCluster {
    let cluster = TestCluster::start_with_options(ClusterOptions::default()).await;
    let client = connect_client(&cluster).await;
    commit_file(&client, "removed").await;
    create_snapshot(&cluster, "old").await;
    client.remove_file("removed").await.unwrap();
    commit_file(&client, "kept").await;
    client.close().await.unwrap();
    cluster.merge_and_wait().await;
    sleep(LEASE).await;
    cluster
}

async fn assert_only_old_snapshot_exists(cluster: &TestCluster) {
    assert_consistent(cluster, &["kept"]).await;
    let [snapshot] = connect_admin(cluster).list_snapshots().await.unwrap().snapshots.try_into().unwrap();
    let root = connect_admin(cluster).wait_for_snapshot(snapshot.id).await.unwrap();
    let snapshot = SnapshotCache::new(cluster.create_client_transport()).open_snapshot(root);
    let inode = snapshot.lookup(InodeNumber::ROOT, "removed").await.unwrap().inode;
    assert!(snapshot.read_at(inode, 0, FILE_BYTES).await.unwrap() == create_contents("removed"));
}

#[tokio::test(start_paused = true)]
async fn rollback_keeps_an_earlier_snapshot_and_reuses_no_id_of_a_later_one() {
    let cluster = start_with_snapshot().await;
    cluster.stop_node(SURVIVOR).await;
    let lost_id = create_snapshot(&cluster, "lost").await;
    recover_from_survivor(&cluster).await;
    assert_only_old_snapshot_exists(&cluster).await;
    assert!(create_snapshot(&cluster, "lost").await > lost_id);
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn fsck_names_a_deleted_snapshot_that_a_rollback_brings_back_without_its_blocks() {
    let cluster = start_with_snapshot().await;
    cluster.stop_node(SURVIVOR).await;
    connect_admin(&cluster).delete_snapshot("old").await.unwrap();
    sleep(LEASE).await;
    // A store finds a freed block again until it has overwritten it.
    assert!(
        (0..3).all(|store_index| cluster.corrupt_blocks(store_index, &create_contents("removed")[..100]))
    );
    recover_from_survivor(&cluster).await;
    let options = FsckOptions { read_data: true, ..FsckOptions::default() };
    let report =
        check_cluster(cluster.create_transport("fsck", Role::Admin), &options, &|_| {}).await.unwrap();
    assert!(report.snapshots[0].is_damaged && !report.is_clean(), "{report}");
    connect_admin(&cluster).delete_snapshot("old").await.unwrap();
    sleep(LEASE).await;
    assert_consistent(&cluster, &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn no_published_block_is_freed_before_the_witnesses_have_recorded_that() {
    let cluster = start_with_snapshot().await;
    let initial_bytes = cluster.get_store_used_bytes(STORES[0]);
    stop_nodes(&cluster, &STORES[1..]).await;
    _ = timeout(LEASE, connect_admin(&cluster).delete_snapshot("old")).await;
    sleep(2 * LEASE).await;
    assert_eq!(cluster.get_store_used_bytes(STORES[0]), initial_bytes);

    cluster.start_node(STORES[1]).await;
    sleep(2 * LEASE).await;
    assert!(cluster.get_store_used_bytes(STORES[0]) < initial_bytes);
}

#[tokio::test(start_paused = true)]
async fn restore_of_every_disk_brings_back_a_deleted_snapshot_intact() {
    let (cluster, nodes) = (start_with_snapshot().await, [STORES, SERVERS].concat());
    let backup = copy_disks(&cluster, &nodes);
    connect_admin(&cluster).delete_snapshot("old").await.unwrap();
    create_snapshot(&cluster, "lost").await;
    sleep(LEASE).await;
    assert_consistent(&cluster, &["kept"]).await;
    restart_on_disks(&cluster, &backup).await;
    assert_only_old_snapshot_exists(&cluster).await;
}
