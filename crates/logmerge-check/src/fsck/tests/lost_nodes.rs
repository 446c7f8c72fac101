//! Finding and discarding tree nodes that are lost on every replica.

use std::sync::Arc;
use std::time::Duration;

use logmerge_btree::NodeReader;
use logmerge_format::{BlockReader, InodeNumber, Key, NodeRef};
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::messages::ServerRequest;
use logmerge_rpc::{Role, ServerClient, Transport};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_store::BlockClient;
use logmerge_testkit::{NodeId, TestCluster};
use tokio::time::sleep;

use crate::fsck::{FsckOptions, LostMetadata, ProblemKind, check_cluster, find_lost_metadata};

const FILE_COUNT: usize = 200;
const FILE_BYTES: usize = 10_000;

struct Fixture {
    cluster: TestCluster,
    transport: Transport,
    inodes: Vec<InodeNumber>,
}

impl Fixture {
    /// The main tree has version 1 of each file, and log trees have version 2. Merging is paused.
    async fn start() -> Self {
        let cluster = TestCluster::start(Settings {
            log_node_size: ByteSize::kib(1),
            main_leaf_size: ByteSize::kib(1),
            main_parent_size: ByteSize::b(256),
            ..Settings::default()
        })
        .await;
        let transport = cluster.create_transport("discard", Role::Admin);
        let mut fixture = Self { cluster, transport, inodes: Vec::new() };
        fixture.write_files(1).await;
        fixture.cluster.merge_and_wait().await;
        fixture.cluster.set_merge_paused(true).await;
        fixture.inodes = fixture.write_files(2).await;
        sleep(Duration::from_secs(1)).await;
        fixture
    }

    async fn connect_client(&self) -> FileSystem {
        FileSystem::connect(self.cluster.create_client_transport(), Options::for_mount("test")).await.unwrap()
    }

    async fn write_files(&self, version: u8) -> Vec<InodeNumber> {
        let (client, mut inodes) = (self.connect_client().await, Vec::new());
        for name in (0..FILE_COUNT).map(|index| index.to_string()) {
            client.write(&name, vec![version; FILE_BYTES]).await.unwrap();
            inodes.push(client.lookup(InodeNumber::ROOT, &name).await.unwrap().inode);
        }
        client.close().await.unwrap();
        inodes
    }

    /// Corrupts every replica of the highest node of at most `level` above the middle file's chunk.
    async fn corrupt_node(&self, is_in_log_tree: bool, level: u8) -> NodeRef {
        let blocks = BlockClient::new(self.transport.clone(), ServerClient::new(self.transport.clone()));
        let reader = NodeReader::new(Arc::new(blocks.clone()));
        let state = self.cluster.get_leader_state().await;
        let log_root = state.get_log_trees().map(|(_, tree)| tree.root).max_by_key(|root| root.item_count);
        let mut node = if is_in_log_tree { log_root } else { state.main_root }.unwrap();
        while node.level > level {
            let parent = reader.read_parent(node).await.unwrap();
            node =
                parent.children[parent.find_child_index(&Key::for_data(self.inodes[FILE_COUNT / 2], 0))].node;
        }
        let contents = blocks.read_block(node.block).await.unwrap();
        assert!((0..3).all(|store_index| self.cluster.corrupt_blocks(store_index, &contents)));
        node
    }

    async fn discard_node(&self, expected_node: NodeRef) -> LostMetadata {
        let [loss] = find_lost_metadata(self.transport.clone()).await.unwrap().try_into().unwrap();
        assert_eq!(loss.lost_node.node, expected_node);
        self.cluster.call_leader(ServerRequest::DiscardNodes(vec![loss.lost_node.clone()])).await;
        self.cluster.restart_node(self.cluster.wait_for_leader().await).await;
        self.cluster.merge_and_wait().await;
        let merge = self.cluster.wait_until_healthy().await.merge;
        assert_eq!((merge.discarded_nodes, merge.last_error), (0, None));
        self.free_leaked_blocks().await;
        loss
    }

    /// Asserts that it removes the leaks and adds no problem, also when the request is repeated.
    async fn free_leaked_blocks(&self) {
        let options = FsckOptions::default();
        let mut expected = check_cluster(self.transport.clone(), &options, &|_| {}).await.unwrap();
        expected.problem_counts.remove(&ProblemKind::LeakedBlocks);
        for _ in 0..2 {
            self.cluster.call_leader(ServerRequest::FreeLeakedBlocks(expected.leaked_blocks.clone())).await;
        }
        let actual = check_cluster(self.transport.clone(), &options, &|_| {}).await.unwrap();
        assert_eq!(actual.problem_counts, expected.problem_counts);
    }
}

async fn run_discard_scenario(is_in_log_tree: bool, level: u8, max_affected_count: usize) {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    let node = fixture.corrupt_node(is_in_log_tree, level).await;
    // The leader caches parents.
    cluster.restart_node(cluster.wait_for_leader().await).await;
    cluster.set_merge_paused(false).await;
    let cut_number = cluster.finalize_trees().await;
    let status = cluster.wait_for_status(|status| status.merge.last_error.is_some()).await;
    assert!(status.merge.retired_cut_number < cut_number);
    assert!(status.merge.last_error.unwrap().contains(&format!("segment_id={}", node.block.id.segment_id)));
    let loss = fixture.discard_node(node).await;

    let (client, mut affected_count) = (fixture.connect_client().await, 0);
    for (index, &inode) in fixture.inodes.iter().enumerate() {
        let name = index.to_string();
        if loss.key_ranges.iter().any(|range| range.contains(&Key::for_data(inode, 0))) {
            affected_count += 1;
        } else {
            assert!(client.read(&name).await.unwrap() == vec![2; FILE_BYTES], "name={name}");
        }
    }
    assert!((1..=max_affected_count).contains(&affected_count), "affected_count={affected_count}");
    let name = (FILE_COUNT / 2).to_string();
    match client.read(&name).await {
        Ok(contents) => assert!(!is_in_log_tree && contents == vec![2; FILE_BYTES]),
        Err(error) => assert!(is_in_log_tree && error.errno() == libc::EIO, "{error}"),
    }
    // After the loss of a log node, this releases the extent of version 1 for the second time.
    client.write(&name, vec![3; FILE_BYTES]).await.unwrap();
    client.close().await.unwrap();
    cluster.merge_and_wait().await;
    assert!(fixture.connect_client().await.read(&name).await.unwrap() == vec![3; FILE_BYTES]);
    assert!(find_lost_metadata(fixture.transport.clone()).await.unwrap().is_empty());

    assert!(!cluster.get_leader_state().await.is_usage_exact());
    cluster.call_leader(ServerRequest::FenceAllClients).await;
    cluster.wait_for_exact_usage().await;
    let report = check_cluster(fixture.transport.clone(), &FsckOptions::default(), &|_| {}).await.unwrap();
    assert!(!report.problem_counts.contains_key(&ProblemKind::UsageMismatch), "{report}");
}

#[tokio::test(start_paused = true)]
async fn merging_continues_after_a_log_leaf_is_discarded() {
    run_discard_scenario(true, 0, 21).await;
}

#[tokio::test(start_paused = true)]
async fn merging_continues_after_a_log_root_is_discarded() {
    run_discard_scenario(true, u8::MAX, FILE_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn merging_continues_after_a_main_leaf_is_discarded() {
    let fixture = Fixture::start().await;
    fixture.cluster.set_merge_paused(false).await;
    fixture.cluster.merge_and_wait().await;
    let loss = fixture.discard_node(fixture.corrupt_node(false, 0).await).await;
    let client = fixture.connect_client().await;
    let mut affected_count = 0;
    for (index, &inode) in fixture.inodes.iter().enumerate() {
        let is_affected = loss.key_ranges[0].contains(&Key::for_data(inode, 0));
        affected_count += u64::from(is_affected);
        assert!(
            client.read(index.to_string()).await.unwrap()
                == vec![if is_affected { 0 } else { 2 }; FILE_BYTES]
        );
    }
    assert_eq!(affected_count, loss.lost_node.node.item_count);
}

#[tokio::test(start_paused = true)]
async fn unmerged_changes_survive_when_their_main_parent_is_discarded() {
    run_discard_scenario(false, 1, 100).await;
}

#[tokio::test(start_paused = true)]
async fn unmerged_changes_survive_when_their_main_leaf_is_discarded() {
    run_discard_scenario(false, 0, 21).await;
}

#[tokio::test(start_paused = true)]
async fn node_is_not_lost_while_one_of_its_stores_is_down() {
    let fixture = Fixture::start().await;
    fixture.corrupt_node(true, 0).await;
    fixture.cluster.stop_node(NodeId::Store(2)).await;
    let error = find_lost_metadata(fixture.transport.clone()).await.unwrap_err();
    assert!(error.to_string().contains("store_id=2"), "{error}");
}
