//! Checks and repairs of a cluster that has snapshots.

use std::sync::Arc;
use std::time::Duration;

use logmerge_admin::AdminClient;
use logmerge_btree::NodeReader;
use logmerge_format::{BlockReader, InodeNumber, Key, NodeRef};
use logmerge_fs::{FileSystem, Options, SnapshotCache};
use logmerge_rpc::messages::{
    HeldViewRoots, SegmentKind, SegmentState, ServerRequest, SnapshotTree, StoreMembership,
};
use logmerge_rpc::{Role, ServerClient, Transport};
use logmerge_runtime::simulated::DiskImage;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_scan::run_on_held_view;
use logmerge_store::BlockClient;
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::sleep;

use super::corruption::assert_problem_kinds;
use crate::fsck::ProblemKind::{DamagedSnapshot, MissingReplica, RetainedBytes, UnreadableData};
use crate::fsck::scan::Checker;
use crate::fsck::{FsckOptions, FsckReport, LostMetadata, check_cluster, check_snapshot, find_lost_metadata};

const FILE_COUNT: usize = 120;
const FILE_BYTES: usize = 10_000;
const READ_DATA: FsckOptions =
    FsckOptions { read_data: true, concurrency: std::num::NonZeroUsize::MIN.saturating_add(3) };

fn create_contents(index: usize, version: u8) -> Vec<u8> {
    format!("<file {index} version {version}>").bytes().cycle().take(FILE_BYTES).collect()
}

fn list_damaged_names(report: &FsckReport) -> Vec<&str> {
    report.snapshots.iter().filter(|snapshot| snapshot.is_damaged).map(|snapshot| &*snapshot.name).collect()
}

struct Fixture {
    cluster: TestCluster,
    transport: Transport,
    admin: AdminClient,
}

impl Fixture {
    /// The snapshot `first` has version 1 of each file.
    async fn start(store_count: u32) -> Self {
        let settings = Settings {
            log_node_size: ByteSize::kib(1),
            main_leaf_size: ByteSize::kib(1),
            main_parent_size: ByteSize::b(256),
            ..Settings::default()
        };
        let options = ClusterOptions {
            settings,
            store_count,
            store_capacity: ByteSize::mib(64),
            ..ClusterOptions::default()
        };
        let cluster = TestCluster::start_with_options(options).await;
        let transport = cluster.create_transport("admin", Role::Admin);
        let admin = AdminClient::new(transport.clone(), Duration::from_secs(60));
        let fixture = Self { cluster, transport, admin };
        fixture.write_files(0..FILE_COUNT, 1).await;
        fixture.create_snapshot("first").await;
        fixture
    }

    /// Only `first` has version 1, and merging has ended.
    async fn start_with_retained_files(store_count: u32) -> Self {
        let fixture = Self::start(store_count).await;
        fixture.write_files(0..FILE_COUNT, 2).await;
        fixture.cluster.merge_and_wait().await;
        fixture
    }

    async fn connect_client(&self) -> FileSystem {
        FileSystem::connect(self.cluster.create_client_transport(), Options::for_mount("test")).await.unwrap()
    }

    async fn write_files(&self, indexes: impl IntoIterator<Item = usize>, version: u8) {
        let client = self.connect_client().await;
        for index in indexes {
            client.write(index.to_string(), create_contents(index, version)).await.unwrap();
        }
        client.close().await.unwrap();
    }

    async fn create_snapshot(&self, name: &str) {
        let snapshot = self.admin.create_snapshot(name).await.unwrap();
        self.admin.wait_for_snapshot(snapshot.id).await.unwrap();
    }

    async fn delete_snapshot(&self, name: &str) {
        self.admin.delete_snapshot(name).await.unwrap();
        while self.admin.list_snapshots().await.unwrap().is_reclaiming {
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn run_check(&self) -> FsckReport {
        check_cluster(self.transport.clone(), &READ_DATA, &|_| {}).await.unwrap()
    }

    /// Checks a view that `corrupt_view` has changed, together with its retained segments.
    async fn check_corrupt_view(
        &self,
        corrupt_view: fn(&mut HeldViewRoots, &mut Vec<(SegmentKind, SegmentState)>),
    ) -> FsckReport {
        let check = run_on_held_view(&self.transport, async |view, mut roots| {
            let (segments, mut retained_segments) = view.read_segments(&roots).await?;
            corrupt_view(&mut roots, &mut retained_segments);
            let checker =
                Checker::new(roots, segments, retained_segments, view.create_block_reader(), READ_DATA);
            Ok(checker.problems.create_report(checker.check_trees(&|_| {}).await))
        });
        check.await.unwrap()
    }

    async fn assert_first_snapshot_intact(&self) {
        let SnapshotTree::Merged(root) = self.admin.list_snapshots().await.unwrap().snapshots[0].tree else {
            panic!("the snapshot is pending")
        };
        let snapshot = SnapshotCache::new(self.transport.clone()).open_snapshot(root);
        for index in 0..FILE_COUNT {
            let inode = snapshot.lookup(InodeNumber::ROOT, index.to_string()).await.unwrap().inode;
            assert!(
                snapshot.read_at(inode, 0, FILE_BYTES * 2).await.unwrap() == create_contents(index, 1),
                "index={index}"
            );
        }
    }

    /// Requires that the stores have three replicas of each retained block, and that one store alone serves them.
    async fn assert_repaired(&self, remaining_store_index: u32) {
        self.cluster.wait_for_status(|status| status.healthy && status.moving_groups == 0).await;
        assert_problem_kinds("repaired", &self.run_check().await, &[]);
        for node in self.cluster.list_nodes() {
            if matches!(node, NodeId::Store(index) if index != remaining_store_index)
                && self.cluster.is_running(node)
            {
                self.cluster.stop_node(node).await;
            }
        }
        self.assert_first_snapshot_intact().await;
    }

    fn corrupt_replicas(&self, contents: &[u8]) {
        assert!((0..3).all(|store_index| self.cluster.corrupt_blocks(store_index, contents)));
    }

    /// Corrupts every replica of the node of `level` above the chunk of the middle file.
    async fn corrupt_node(&self, mut node: NodeRef, level: u8) {
        let client = self.connect_client().await;
        let key = Key::for_data(client.resolve_path((FILE_COUNT / 2).to_string()).await.unwrap(), 0);
        client.close().await.unwrap();
        let blocks = BlockClient::new(self.transport.clone(), ServerClient::new(self.transport.clone()));
        let reader = NodeReader::new(Arc::new(blocks.clone()));
        while node.level > level {
            let parent = reader.read_parent(node).await.unwrap();
            node = parent.children[parent.find_child_index(&key)].node;
        }
        self.corrupt_replicas(&blocks.read_block(node.block).await.unwrap());
        // The leader caches parents.
        self.cluster.restart_node(self.cluster.wait_for_leader().await).await;
    }

    /// Takes the steps of `discard-lost-metadata` that change the ledger.
    async fn discard_lost_node(&self) -> LostMetadata {
        let [loss] = find_lost_metadata(self.transport.clone()).await.unwrap().try_into().unwrap();
        self.admin.discard_nodes(vec![loss.lost_node.clone()]).await.unwrap();
        self.cluster.set_merge_paused(false).await;
        // The stores cannot finish their reconciliation while a snapshot has the lost node.
        let cut_number = self.cluster.finalize_trees().await;
        self.cluster
            .wait_for_status(|status| {
                status.merge.discarded_nodes == 0 && status.merge.retired_cut_number >= cut_number
            })
            .await;
        self.cluster.call_leader(ServerRequest::FenceAllClients).await;
        let leaked_blocks = self.run_check().await.leaked_blocks;
        assert!(!leaked_blocks.is_empty());
        self.admin.free_leaked_blocks(&leaked_blocks).await.unwrap();
        loss
    }

    fn count_block_reads(&self) -> u64 {
        self.cluster.sum_counters()["store_read_blocks"]
    }
}

#[tokio::test(start_paused = true)]
async fn recount_equals_the_retained_bytes_of_each_snapshot() {
    let fixture = Fixture::start(3).await;
    fixture.write_files(0..30, 2).await;
    fixture.create_snapshot("second").await;
    // Removals become leaf deltas.
    let client = fixture.connect_client().await;
    for index in [40, 70, 100] {
        client.remove_file(index.to_string()).await.unwrap();
    }
    client.close().await.unwrap();
    fixture.create_snapshot("third").await;
    fixture.cluster.set_merge_paused(true).await;
    fixture.write_files(20..60, 3).await;
    for deleted_name in ["second", "third", "first"] {
        let (report, list) = (fixture.run_check().await, fixture.admin.list_snapshots().await.unwrap());
        assert_problem_kinds(deleted_name, &report, &[]);
        let actual = Vec::from_iter(report.snapshots.iter().map(|snapshot| snapshot.retained_bytes.unwrap()));
        assert_eq!(actual, Vec::from_iter(list.snapshots.iter().map(|snapshot| snapshot.retained_bytes)));
        assert!(actual.iter().all(|bytes| *bytes > 39 * FILE_BYTES as u64), "{actual:?}");
        let report =
            check_snapshot(fixture.transport.clone(), deleted_name, &READ_DATA, &|_| {}).await.unwrap();
        assert_problem_kinds(deleted_name, &report, &[]);
        let removed_count = if deleted_name == "third" { 3 } else { 0 };
        assert_eq!(report.totals.data_bytes, ((FILE_COUNT - removed_count) * FILE_BYTES) as u64);
        fixture.delete_snapshot(deleted_name).await;
    }
    assert_problem_kinds("no snapshot", &fixture.run_check().await, &[]);
}

#[tokio::test(start_paused = true)]
async fn pending_snapshot_causes_no_problem_and_cannot_be_checked_alone() {
    let fixture = Fixture::start(3).await;
    fixture.cluster.set_merge_paused(true).await;
    fixture.write_files(0..10, 2).await;
    fixture.admin.create_snapshot("pending").await.unwrap();
    fixture.write_files(0..10, 3).await;
    let report = fixture.run_check().await;
    assert!(report.to_string().starts_with("snapshots (checked=1, pending=1)\nclean"), "{report}");
    for (name, expected) in [("pending", "the snapshot is pending"), ("other", "no such snapshot")] {
        let error = check_snapshot(fixture.transport.clone(), name, &READ_DATA, &|_| {}).await.unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn shared_blocks_are_not_read_again() {
    let fixture = Fixture::start(3).await;
    let count_reads = async || {
        let initial_count = fixture.count_block_reads();
        assert_problem_kinds("shared", &fixture.run_check().await, &[]);
        fixture.count_block_reads() - initial_count
    };
    let one_snapshot_count = count_reads().await;
    for index in 0..5 {
        fixture.write_files([index * 20], 2).await;
        fixture.create_snapshot(&format!("later-{index}")).await;
    }
    let six_snapshot_count = count_reads().await;
    fixture.delete_snapshot("first").await;
    for index in 0..5 {
        fixture.delete_snapshot(&format!("later-{index}")).await;
    }
    let counts = [count_reads().await, one_snapshot_count, six_snapshot_count];
    assert!(counts[1] == counts[0] && counts[2] < counts[0] * 3 / 2, "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn errors_of_the_ledger_are_found() {
    let fixture = Fixture::start_with_retained_files(3).await;
    let report = fixture.check_corrupt_view(|_, _| {}).await;
    assert_problem_kinds("intact", &report, &[]);
    let report = fixture.check_corrupt_view(|roots, _| roots.snapshots[0].retained_bytes += 1).await;
    assert_problem_kinds("wrong total", &report, &[RetainedBytes]);
    let report = fixture.check_corrupt_view(|roots, _| roots.snapshots.clear()).await;
    assert_problem_kinds("not reclaimed", &report, &[RetainedBytes]);
    let report = fixture.check_corrupt_view(|_, segments| segments[0].1.live_bytes += 1).await;
    assert_problem_kinds("wrong segment bytes", &report, &[RetainedBytes]);
    let report = fixture
        .check_corrupt_view(|_, segments| segments.retain(|segment| segment.0 == SegmentKind::Data))
        .await;
    assert_problem_kinds("freed nodes", &report, &[DamagedSnapshot]);
    let report = fixture
        .check_corrupt_view(|_, segments| segments.retain(|segment| segment.0 != SegmentKind::Data))
        .await;
    assert_problem_kinds("freed data", &report, &[DamagedSnapshot]);
}

#[tokio::test(start_paused = true)]
async fn lost_data_block_damages_exactly_the_snapshots_that_have_it() {
    let fixture = Fixture::start(3).await;
    for (name, index) in [("second", 7), ("third", 50), ("fourth", 7)] {
        fixture.write_files([index], if name == "fourth" { 3 } else { 2 }).await;
        fixture.create_snapshot(name).await;
    }
    fixture.corrupt_replicas(&create_contents(7, 2)[..100]);
    let report = fixture.run_check().await;
    assert_problem_kinds("retained", &report, &[MissingReplica, DamagedSnapshot]);
    assert_eq!(list_damaged_names(&report), ["second", "third"]);
    let report = check_snapshot(fixture.transport.clone(), "third", &READ_DATA, &|_| {}).await.unwrap();
    assert_problem_kinds("one snapshot", &report, &[UnreadableData]);

    fixture.corrupt_replicas(&create_contents(50, 2)[..100]);
    let report = fixture.run_check().await;
    assert_problem_kinds("current", &report, &[UnreadableData, MissingReplica, DamagedSnapshot]);
    assert_eq!(list_damaged_names(&report), ["second", "third", "fourth"]);

    fixture.write_files([50], 3).await;
    for name in ["second", "third", "fourth"] {
        fixture.delete_snapshot(name).await;
    }
    fixture.assert_repaired(0).await;
}

#[tokio::test(start_paused = true)]
async fn list_marks_exactly_the_snapshots_that_have_a_lost_block() {
    let fixture = Fixture::start(3).await;
    for (name, version) in [("second", 2), ("third", 3)] {
        fixture.write_files([7], version).await;
        fixture.create_snapshot(name).await;
    }
    // The first block is retained, and the second is current.
    for (version, expected_names) in [(2, &["second"][..]), (3, &["second", "third"])] {
        fixture.corrupt_replicas(&create_contents(7, version));
        assert_eq!(list_damaged_names(&fixture.run_check().await), expected_names);
        let lost_count = u64::from(version) - 1;
        fixture
            .cluster
            .wait_for_status(|status| status.stores.iter().all(|store| store.lost_blocks == lost_count))
            .await;
        sleep(Duration::from_secs(3)).await;
        let snapshots = fixture.admin.list_snapshots().await.unwrap().snapshots;
        let damaged = snapshots.iter().filter(|snapshot| snapshot.has_lost_blocks);
        assert_eq!(Vec::from_iter(damaged.map(|snapshot| &*snapshot.name)), expected_names);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_only_a_snapshot_has_is_not_discarded() {
    let fixture = Fixture::start(3).await;
    let root = fixture.cluster.get_leader_state().await.main_root.unwrap();
    fixture.write_files(0..FILE_COUNT, 2).await;
    fixture.cluster.merge_and_wait().await;
    fixture.corrupt_node(root, 0).await;
    assert!(find_lost_metadata(fixture.transport.clone()).await.unwrap().is_empty());
    let report = fixture.run_check().await;
    assert_problem_kinds("lost", &report, &[MissingReplica, DamagedSnapshot]);
    assert!(report.leaked_blocks.is_empty());
    fixture.delete_snapshot("first").await;
    assert_problem_kinds("deleted", &fixture.run_check().await, &[]);
}

#[tokio::test(start_paused = true)]
async fn discard_of_a_main_parent_frees_no_block_that_an_older_snapshot_has() {
    let fixture = Fixture::start(3).await;
    // This replaces the parent, and leaves its other leaves and their data blocks shared.
    fixture.write_files([FILE_COUNT / 2], 2).await;
    fixture.create_snapshot("second").await;
    fixture.corrupt_node(fixture.cluster.get_leader_state().await.main_root.unwrap(), 1).await;
    assert_eq!(fixture.discard_lost_node().await.snapshot_names, ["second"]);
    assert_eq!(list_damaged_names(&fixture.run_check().await), ["second"]);
    fixture.delete_snapshot("second").await;
    fixture.cluster.wait_until_healthy().await;
    assert_eq!(list_damaged_names(&fixture.run_check().await), [""; 0]);
    fixture.assert_first_snapshot_intact().await;
    fixture.delete_snapshot("first").await;
    assert_eq!(fixture.admin.list_snapshots().await.unwrap().retained_bytes, 0);
    assert!(fixture.run_check().await.leaked_blocks.is_empty());
}

#[tokio::test(start_paused = true)]
async fn discard_of_a_log_node_damages_only_the_pending_snapshots_that_have_it() {
    let fixture = Fixture::start(3).await;
    fixture.cluster.set_merge_paused(true).await;
    fixture.write_files([0], 2).await;
    fixture.admin.create_snapshot("before").await.unwrap();
    fixture.write_files(0..FILE_COUNT, 3).await;
    fixture.admin.create_snapshot("after").await.unwrap();
    let state = fixture.cluster.get_leader_state().await;
    let root = state.get_log_trees().map(|(_, tree)| tree.root).max_by_key(|root| root.item_count).unwrap();
    fixture.corrupt_node(root, 0).await;
    assert_eq!(fixture.discard_lost_node().await.snapshot_names, ["before", "after"]);
    // The discard has exposed version 1 of some chunks, so this releases their retained blocks for the second time.
    fixture.write_files(0..FILE_COUNT, 4).await;
    fixture.cluster.merge_and_wait().await;
    assert_eq!(list_damaged_names(&fixture.run_check().await), ["after"]);
    fixture.assert_first_snapshot_intact().await;
}

#[tokio::test(start_paused = true)]
async fn snapshot_that_is_deleted_during_a_discard_frees_no_block_of_an_exposed_chunk() {
    let fixture = Fixture::start(3).await;
    fixture.cluster.set_merge_paused(true).await;
    fixture.write_files(0..FILE_COUNT, 2).await;
    let state = fixture.cluster.get_leader_state().await;
    let root = state.get_log_trees().map(|(_, tree)| tree.root).max_by_key(|root| root.item_count).unwrap();
    fixture.corrupt_node(root, 0).await;
    let [loss] = find_lost_metadata(fixture.transport.clone()).await.unwrap().try_into().unwrap();
    fixture.admin.discard_nodes(vec![loss.lost_node]).await.unwrap();
    fixture.admin.delete_snapshot("first").await.unwrap();
    fixture.cluster.set_merge_paused(false).await;
    fixture.cluster.merge_and_wait().await;
    fixture.admin.revive_blocks(&fixture.run_check().await.referenced_retained_blocks).await.unwrap();
    fixture.cluster.call_leader(ServerRequest::FenceAllClients).await;
    while fixture.admin.has_retained_blocks().await.unwrap() {
        sleep(Duration::from_millis(100)).await;
    }
    fixture.admin.free_leaked_blocks(&fixture.run_check().await.leaked_blocks).await.unwrap();
    assert_problem_kinds("revived", &fixture.run_check().await, &[]);
    let contents = fixture.connect_client().await.read((FILE_COUNT / 2).to_string()).await.unwrap();
    assert!(contents == create_contents(FILE_COUNT / 2, 1));
}

#[tokio::test(start_paused = true)]
async fn store_with_an_empty_disk_copies_retained_blocks() {
    let fixture = Fixture::start_with_retained_files(3).await;
    fixture.cluster.stop_node(NodeId::Store(0)).await;
    fixture.cluster.get_disk(NodeId::Store(0)).restore_image(&DiskImage::default());
    fixture.cluster.start_node(NodeId::Store(0)).await;
    fixture.assert_repaired(0).await;
}

#[tokio::test(start_paused = true)]
async fn scrub_replaces_a_corrupt_retained_block() {
    let fixture = Fixture::start_with_retained_files(3).await;
    let settings =
        Settings { scrub_interval: Duration::from_secs(5), ..fixture.cluster.config().settings.clone() };
    fixture.cluster.override_settings(move || settings.clone());
    fixture.cluster.restart_node(NodeId::Store(0)).await;
    assert!(fixture.cluster.corrupt_blocks(0, &create_contents(7, 1)[..100]));
    sleep(Duration::from_secs(15)).await;
    assert_eq!(fixture.cluster.sum_counters()["store_corrupt_blocks"], 1);
    fixture.assert_repaired(0).await;
}

#[tokio::test(start_paused = true)]
async fn drain_and_rebalancing_move_retained_blocks() {
    let fixture = Fixture::start_with_retained_files(4).await;
    // Each store is emptied once, and then gets groups again. In the end each of three stores has every group.
    for store_index in 0..4 {
        fixture.cluster.set_store_membership(store_index, StoreMembership::Draining).await.unwrap();
        fixture
            .cluster
            .wait_for_status(|status| {
                status.stores[store_index as usize].used_bytes == 0 && status.moving_groups == 0
            })
            .await;
        if store_index < 3 {
            fixture.cluster.set_store_membership(store_index, StoreMembership::Active).await.unwrap();
        }
    }
    fixture.assert_repaired(0).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_copies_retained_blocks() {
    let fixture = Fixture::start(3).await;
    let client = fixture.connect_client().await;
    for index in (0..FILE_COUNT).filter(|index| *index != 4) {
        client.remove_file(index.to_string()).await.unwrap();
    }
    fixture.create_snapshot("second").await;
    fixture.write_files([4], 2).await;
    let list_offsets =
        || fixture.cluster.get_disk(NodeId::Store(0)).find_bytes("blocks", &create_contents(4, 1)).unwrap();
    let old_offsets = list_offsets();
    // The first zone is then nearly dead, and only `second` has version 1 of that file.
    fixture.delete_snapshot("first").await;
    // The first file closes that zone, and the second uses up the free ones.
    for size_bytes in [9 << 20, 0, 17 << 20] {
        client.write("large", vec![1; size_bytes]).await.unwrap();
        client.commit().await.unwrap();
        sleep(Duration::from_secs(5)).await;
    }
    assert_ne!(list_offsets(), old_offsets);
    assert_problem_kinds("compacted", &fixture.run_check().await, &[]);
}
