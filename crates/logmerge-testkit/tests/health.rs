//! The status of nodes that are up but do not store what they should, and what the leader does meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use logmerge_format::StoreId;
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::messages::{ClusterStatus, ServerRequest, StoreMembership, StoreReport};
use logmerge_rpc::{Role, ServerClient};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{Instant, sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);
const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];
const FILE_BYTES: usize = 64 << 10;

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount("client")).await.unwrap()
}

struct Fixture {
    cluster: TestCluster,
    client: FileSystem,
}

impl Fixture {
    async fn start(settings: Settings) -> Self {
        let settings = Settings { lease: LEASE, ..settings };
        let options = ClusterOptions { settings, spare_store_count: 1, ..ClusterOptions::default() };
        let cluster = TestCluster::start_with_options(options).await;
        cluster.network().set_latency(Duration::ZERO..=Duration::from_millis(2));
        Self { client: connect_client(&cluster).await, cluster }
    }

    async fn commit_file(&self) {
        let random = &self.client.environment().random;
        let contents: Vec<u8> =
            (0..FILE_BYTES / 8).flat_map(|_| random.generate_u64().to_le_bytes()).collect();
        self.client.write(format!("/{}", random.generate_u64()), contents).await.unwrap();
        self.client.commit().await.unwrap();
    }

    /// Returns the status after each commit.
    async fn run_commits(&self, duration: Duration) -> Vec<ClusterStatus> {
        let (deadline, mut statuses) = (Instant::now() + duration, Vec::new());
        while Instant::now() < deadline {
            self.commit_file().await;
            statuses.push(self.cluster.get_status().await);
            sleep(LEASE / 40).await;
        }
        statuses
    }

    /// Asserts that `condition` holds throughout two leases of commits.
    async fn assert_stable_status(&self, condition: impl Fn(&ClusterStatus) -> bool) {
        for status in self.run_commits(LEASE * 2).await {
            assert!(condition(&status), "{status:#?}");
        }
    }

    async fn assert_recovery(&self) {
        let status = self.cluster.wait_until_healthy().await;
        assert!(status.stores.iter().all(|store| store.missing_blocks == 0), "{status:#?}");
        self.assert_stable_status(|status| status.healthy).await;
    }

    fn fill_disk(&self, node: NodeId) {
        let disk = self.cluster.get_disk(node);
        disk.set_capacity(Some(disk.get_allocated_bytes()));
    }

    fn set_disk_latency(&self, node: NodeId, latency: Duration) {
        self.cluster.get_disk(node).set_latency(latency..=latency);
    }
}

fn is_only_first_store_degraded(status: &ClusterStatus) -> bool {
    let states = status.stores.iter().map(|store| (store.up, store.caught_up));
    !status.healthy && status.unwritable_groups == 0 && states.eq([(true, false), (true, true), (true, true)])
}

fn has_first_store_write_error(status: &ClusterStatus) -> bool {
    is_only_first_store_degraded(status) && status.stores[0].write_error.is_some()
}

#[tokio::test(start_paused = true)]
async fn cluster_stays_healthy_under_load_with_unequal_disks() {
    let test = Fixture::start(Settings::default()).await;
    for node in [STORES[0], NodeId::Server(0)] {
        test.cluster.get_disk(node).set_latency(Duration::ZERO..=LEASE / 50);
    }
    for _ in 0..3 {
        test.assert_stable_status(|status| status.healthy).await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_with_a_full_disk_is_degraded_in_status_and_metrics() {
    let test = Fixture::start(Settings::default()).await;
    test.fill_disk(STORES[0]);
    test.run_commits(LEASE / 2).await;
    test.assert_stable_status(has_first_store_write_error).await;
    sleep(LEASE * 5).await;
    assert!(has_first_store_write_error(&test.cluster.get_status().await), "in an idle cluster");
    let leader = test.cluster.wait_for_leader().await;
    for (node, line) in [(leader, "cluster_degraded_stores 1\n"), (STORES[0], "store_has_write_error 1\n")] {
        assert!(
            test.cluster.get_transport(node).environment().metrics.encode_text().contains(line),
            "{line}"
        );
    }
    test.cluster.get_disk(STORES[0]).set_capacity(None);
    test.assert_recovery().await;
}

#[tokio::test(start_paused = true)]
async fn store_with_a_hanging_disk_is_degraded() {
    let test = Fixture::start(Settings::default()).await;
    test.set_disk_latency(STORES[0], LEASE * 4);
    test.run_commits(LEASE * 3 / 4).await;
    test.assert_stable_status(has_first_store_write_error).await;
    test.set_disk_latency(STORES[0], Duration::ZERO);
    test.assert_recovery().await;
}

#[tokio::test(start_paused = true)]
async fn groups_are_unwritable_while_every_disk_fails() {
    let test = Fixture::start(Settings::default()).await;
    STORES.iter().for_each(|&store| test.cluster.get_disk(store).inject_errors(0, u64::MAX));
    let mut commit = std::pin::pin!(test.commit_file());
    for _ in 0..20 {
        timeout(LEASE / 4, &mut commit).await.unwrap_err();
        let status = test.cluster.get_status().await;
        assert_eq!((status.healthy, status.unwritable_groups), (false, 256));
    }
    STORES.iter().for_each(|&store| test.cluster.get_disk(store).inject_errors(0, 0));
    commit.await;
    test.assert_recovery().await;
}

#[tokio::test(start_paused = true)]
async fn store_that_one_client_cannot_reach_is_degraded() {
    // The lower rate is a quarter of the client's, so the store falls behind.
    for (repair_rate, expected_misses_writes) in [(ByteSize::mib(128), true), (ByteSize::kib(64), false)] {
        let test = Fixture::start(Settings { repair_rate, ..Settings::default() }).await;
        test.cluster.network().add_partition(Some("client-0"), Some("store-0"));
        test.run_commits(LEASE * 2).await;
        for _ in 0..2 {
            test.assert_stable_status(is_only_first_store_degraded).await;
        }
        assert_eq!(test.cluster.get_status().await.stores[0].misses_writes, expected_misses_writes);
        test.cluster.network().heal_partitions();
        test.assert_recovery().await;
    }
}

#[tokio::test(start_paused = true)]
async fn follower_with_a_hanging_disk_has_not_caught_up() {
    let test = Fixture::start(Settings::default()).await;
    let index = (test.cluster.get_status().await.leader.unwrap() + 1) % 3;
    test.set_disk_latency(NodeId::Server(index), LEASE * 4);
    test.run_commits(LEASE * 3 / 4).await;
    test.assert_stable_status(|status| !status.healthy && !status.servers[index as usize].caught_up).await;
    test.set_disk_latency(NodeId::Server(index), Duration::ZERO);
    test.assert_recovery().await;
}

#[tokio::test(start_paused = true)]
async fn drain_keeps_its_replicas_while_another_store_is_full_or_has_unreadable_blocks() {
    let test = Fixture::start(Settings { scrub_interval: LEASE, ..Settings::default() }).await;
    let (cluster, new_store) = (&test.cluster, NodeId::Store(3));
    test.run_commits(LEASE / 2).await;
    cluster.merge_and_wait().await;
    cluster.start_node(new_store).await;
    test.fill_disk(new_store);
    cluster.wait_for_status(|status| status.stores.len() == 4).await;
    let used_bytes = cluster.get_store_used_bytes(STORES[0]);
    cluster.set_store_membership(0, StoreMembership::Draining).await.unwrap();
    let state = cluster.get_leader_state().await;
    let segments = state.ledger.iterate_published_segments(0..u64::MAX);
    let nonempty_groups = BTreeSet::from_iter(
        segments.map(|(_, segment)| state.cluster_map().get_group_index(segment.segment_id)),
    );
    let assert_drain_waits = async || {
        sleep(LEASE * 3).await;
        let status = cluster.get_status().await;
        let store = &status.stores[0];
        assert_eq!(
            (status.healthy, store.groups + store.leaving_groups, store.used_bytes),
            (false, nonempty_groups.len() as u64, used_bytes)
        );
        cluster.set_store_membership(0, StoreMembership::Removed).await.unwrap_err();
    };
    assert_drain_waits().await;

    // Store 1 has already reconciled past the epoch of the moves.
    cluster.get_disk(STORES[1]).inject_errors(0, u64::MAX);
    cluster.wait_for_status(|status| status.stores[1].has_corrupt_blocks).await;
    cluster.get_disk(new_store).set_capacity(None);
    assert_drain_waits().await;

    cluster.get_disk(STORES[1]).inject_errors(0, 0);
    cluster.wait_for_status(|status| status.healthy && status.stores[0].is_drained()).await;
}

#[tokio::test(start_paused = true)]
async fn client_whose_change_is_awaited_is_not_fenced_during_a_store_outage() {
    let faults: [fn(&Fixture, NodeId); 3] = [
        |test, store| test.cluster.network().isolate_host(&store.to_host()),
        |test, store| test.cluster.get_disk(store).inject_errors(0, u64::MAX),
        |test, store| test.set_disk_latency(store, LEASE * 7),
    ];
    for inject_fault in faults {
        let test = Fixture::start(Settings::default()).await;
        let reader = connect_client(&test.cluster).await;
        test.client.write("/file", "uncommitted").await.unwrap();
        STORES[..2].iter().for_each(|&store| inject_fault(&test, store));
        let mut read = std::pin::pin!(reader.read("/file"));
        timeout(LEASE * 6, &mut read).await.unwrap_err();
        test.cluster.network().heal_partitions();
        for store in STORES {
            test.cluster.get_disk(store).inject_errors(0, 0);
            test.set_disk_latency(store, Duration::ZERO);
        }
        assert_eq!(read.await.unwrap(), b"uncommitted");
        assert_eq!(test.cluster.sum_counters()["client_fences"], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn client_whose_awaited_commit_takes_several_leases_is_not_fenced() {
    let test = Fixture::start(Settings { dirty_limit: ByteSize::mib(128), ..Settings::default() }).await;
    let reader = connect_client(&test.cluster).await;
    // Only a client that has seen fast stores lets a transaction grow this large.
    test.client.write("/earlier", vec![1; 64 << 20]).await.unwrap();
    test.client.commit().await.unwrap();
    test.client.write("/file", vec![1; 64 << 20]).await.unwrap();
    STORES.iter().for_each(|&store| test.set_disk_latency(store, LEASE * 2 / 5));
    let mut read = std::pin::pin!(reader.metadata("/file"));
    timeout(LEASE * 5 / 2, &mut read).await.unwrap_err();
    STORES.iter().for_each(|&store| test.set_disk_latency(store, Duration::ZERO));
    read.await.unwrap();
    assert_eq!(test.cluster.sum_counters()["client_fences"], 0);
}

#[tokio::test(start_paused = true)]
async fn store_that_accepts_no_connection_is_degraded_and_gets_no_groups() {
    let Fixture { cluster, .. } = Fixture::start(Settings::default()).await;
    let (store_id, store) = (StoreId(3), ServerClient::new(cluster.create_transport("store-3", Role::Store)));
    let address = NodeId::Store(3).to_address();
    store
        .call(ServerRequest::RegisterStore {
            has_blocks: false,
            failure_domain: None,
            store_id,
            address,
            capacity_bytes: 4 << 30,
        })
        .await
        .unwrap();
    let report = StoreReport {
        store_id,
        reconciled_epoch: u64::MAX,
        reconciled_version: u64::MAX,
        ..StoreReport::default()
    };
    for _ in 0..30 {
        store.call(ServerRequest::ReportStore(report.clone())).await.unwrap();
        sleep(LEASE / 10).await;
        let status = cluster.get_status().await;
        assert_eq!((status.healthy, status.stores[3].unreachable, status.stores[3].groups), (false, true, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn status_names_an_idle_client_only_while_it_alone_cannot_reach_a_store() {
    let cluster = TestCluster::start(Settings::default()).await;
    let transport = cluster.create_transport("idle", Role::Client);
    let _client = FileSystem::connect(transport, Options::for_mount("idle")).await.unwrap();
    for round_index in 0..8 {
        match round_index % 2 {
            0 => cluster.stop_node(STORES[0]).await,
            _ => cluster.start_node(STORES[0]).await,
        }
        for _ in 0..33 {
            sleep(LEASE / 10).await;
            assert_eq!(cluster.get_status().await.store_partitions, []);
        }
    }
    cluster.network().partition_hosts("idle", &STORES[1].to_host());
    sleep(LEASE * 5 / 2).await;
    let partitions = cluster.get_status().await.store_partitions;
    let actual =
        Vec::from_iter(partitions.iter().map(|partition| (partition.store_index, &*partition.client_name)));
    assert_eq!(actual, [(StoreId(1), "idle")]);
    cluster.network().heal_partitions();
    sleep(LEASE * 3 / 2).await;
    assert_eq!(cluster.get_status().await.store_partitions, []);
}
