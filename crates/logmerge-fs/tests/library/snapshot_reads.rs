//! `Snapshot` on a merged main tree.

use std::ffi::OsStr;

use logmerge_format::NodeRef;
use logmerge_fs::{
    AclKind, AttributeChanges, CHUNK_BYTES, ErrorKind, FileSystem, FileType, Options, Snapshot,
    SnapshotCache, XattrMode,
};
use logmerge_rpc::messages::StoreMembership;
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use rand::prelude::*;

use crate::{ROOT, get_errno, start_cluster};

const CHUNK_SIZE: u64 = CHUNK_BYTES as u64;

async fn merge_changes(cluster: &TestCluster, client: &FileSystem) -> Option<NodeRef> {
    client.commit().await.unwrap();
    cluster.merge_and_wait().await;
    cluster.get_leader_state().await.main_root
}

async fn open_merged_tree(cluster: &TestCluster, client: &FileSystem) -> Snapshot {
    let root = merge_changes(cluster, client).await;
    SnapshotCache::new(cluster.create_client_transport()).open_snapshot(root)
}

fn generate_contents(seed: u64, length: usize) -> Vec<u8> {
    let mut contents = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut contents);
    contents
}

async fn read_file(snapshot: &Snapshot, name: &str) -> logmerge_fs::Result<Vec<u8>> {
    snapshot.read_at(snapshot.lookup(ROOT, name).await?.inode, 0, usize::MAX).await
}

#[tokio::test(start_paused = true)]
async fn names_and_attributes_equal_those_of_a_client() {
    let (cluster, [client]) = start_cluster().await;
    let directory = client.create_dir("directory").await.unwrap();
    for index in 0..3000 {
        client.write(format!("directory/{index}"), index.to_string()).await.unwrap();
    }
    let file = client.resolve_path("directory/7").await.unwrap();
    client.link(file, directory, "link").await.unwrap();
    client.mkdir(directory, "child", 0o700).await.unwrap();
    let symlink = client.symlink(directory, "symlink", "../target", None).await.unwrap().inode;
    client.set_xattr(file, "user.origin", b"lab", XattrMode::Create).await.unwrap();
    let acl_entries =
        [(1, 6, u32::MAX), (2, 4, 1000), (4, 4, u32::MAX), (0x10, 4, u32::MAX), (0x20, 0, u32::MAX)];
    let records = acl_entries.map(|(tag, bits, id)| (tag | bits << 16 | u64::from(id) << 32).to_le_bytes());
    let acl = [&2u32.to_le_bytes(), records.as_flattened()].concat();
    client.set_acl(file, AclKind::Access, &acl, false).await.unwrap();
    // Only the mode has the new mask.
    let changes = AttributeChanges { permissions: Some(0o600), ..AttributeChanges::default() };
    client.set_attributes(file, changes).await.unwrap();
    let snapshot = open_merged_tree(&cluster, &client).await;

    let expected_entries = client.read_dir("directory").await.unwrap();
    assert_eq!(snapshot.list_entries(directory, None, usize::MAX).await.unwrap(), expected_entries);
    let following_entries = snapshot.list_entries(directory, Some(&expected_entries[9].name), 5).await;
    assert_eq!(following_entries.unwrap(), expected_entries[10..15]);
    for entry in &expected_entries {
        assert_eq!(
            snapshot.lookup(directory, &entry.name).await,
            client.lookup(directory, &entry.name).await
        );
        assert_eq!(snapshot.list_xattrs(entry.inode).await, client.list_xattrs(entry.inode).await);
        assert_eq!(
            snapshot.get_parent(entry.inode).await.ok(),
            (entry.file_type == FileType::Directory).then_some(directory)
        );
    }
    assert_eq!(snapshot.get_attributes(directory).await, client.get_attributes(directory).await);
    for name in
        ["user.origin", "user.absent", "other.name", "system.posix_acl_access", "system.posix_acl_default"]
    {
        assert_eq!(snapshot.get_xattr(file, name).await, client.get_xattr(file, name).await, "name={name}");
    }
    assert_ne!(snapshot.get_xattr(file, AclKind::Access.xattr_name()).await.unwrap(), acl);
    assert_eq!(snapshot.read_link(symlink).await.unwrap(), OsStr::new("../target"));
    assert_eq!(get_errno(snapshot.read_link(file).await), libc::EINVAL);
    assert_eq!(get_errno(snapshot.lookup(directory, "absent").await), libc::ENOENT);
    assert_eq!(get_errno(snapshot.list_entries(file, None, 1).await), libc::ENOTDIR);
    assert_eq!(get_errno(snapshot.read_at(directory, 0, 1).await), libc::EISDIR);
}

#[tokio::test(start_paused = true)]
async fn reads_and_seeks_of_a_sparse_file_equal_those_of_a_client() {
    let (cluster, [client]) = start_cluster().await;
    let (file, mut random) = (client.create_path("sparse").await.unwrap(), StdRng::seed_from_u64(1));
    for seed in 0..60 {
        let (offset, length) = (random.random_range(0..60 * CHUNK_SIZE), 1 << random.random_range(0..19));
        match seed % 4 {
            0 => file.punch_hole(offset, length).await.unwrap(),
            _ => file.write_at(offset, &generate_contents(seed, length as usize)).await.unwrap(),
        }
        file.sync().await.unwrap();
    }
    file.set_size(64 * CHUNK_SIZE + 5).await.unwrap();
    let (snapshot, inode) = (open_merged_tree(&cluster, &client).await, file.inode());
    for _ in 0..300 {
        let (offset, length) = (random.random_range(0..66 * CHUNK_SIZE), 1 << random.random_range(0..20));
        let expected = file.read_at(offset, length).await.unwrap();
        assert!(snapshot.read_at(inode, offset, length).await.unwrap() == expected, "offset={offset}");
        assert_eq!(snapshot.seek_data(inode, offset).await, file.seek_data(offset).await);
        assert_eq!(snapshot.seek_hole(inode, offset).await, file.seek_hole(offset).await);
    }
    assert!(read_file(&snapshot, "sparse").await.unwrap() == client.read("sparse").await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn orphans_and_chunks_past_a_pending_truncation_are_ignored() {
    let (cluster, [client]) = start_cluster().await;
    let orphan = client.create_path("orphan").await.unwrap();
    orphan.write_at(0, b"contents").await.unwrap();
    client.remove_file("orphan").await.unwrap();
    let file = client.create_path("truncated").await.unwrap();
    for chunk_index in 0..2100 {
        file.write_at(chunk_index * CHUNK_SIZE, &[1; 5000]).await.unwrap();
    }
    file.sync().await.unwrap();
    let mut truncation = Box::pin(file.set_size(100));
    while client.metadata("truncated").await.unwrap().size_bytes != 100 {
        assert!(futures::poll!(&mut truncation).is_pending());
        tokio::task::yield_now().await;
    }
    drop(truncation);
    let (snapshot, inode) = (open_merged_tree(&cluster, &client).await, file.inode());
    assert!(snapshot.get_attributes(inode).await.unwrap().allocated_bytes > 100, "no truncation is pending");
    assert_eq!(read_file(&snapshot, "truncated").await.unwrap(), [1; 100]);
    assert!(snapshot.read_at(inode, 2099 * CHUNK_SIZE, 10).await.unwrap().is_empty());
    assert_eq!(get_errno(snapshot.seek_data(inode, 100).await), libc::ENXIO);
    assert_eq!(get_errno(snapshot.read_at(orphan.inode(), 0, 10).await), libc::ESTALE);
}

#[tokio::test(start_paused = true)]
async fn tree_from_before_the_first_client_is_an_empty_directory() {
    let (cluster, []) = start_cluster().await;
    let snapshot = SnapshotCache::new(cluster.create_client_transport()).open_snapshot(None);
    assert_eq!(snapshot.get_attributes(ROOT).await.unwrap().file_type, FileType::Directory);
    assert_eq!(snapshot.list_entries(ROOT, None, 1).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn read_of_a_freed_block_fails() {
    let (cluster, [client]) = start_cluster().await;
    client.write("file", generate_contents(0, 300_000)).await.unwrap();
    let snapshot = open_merged_tree(&cluster, &client).await;
    let inode = snapshot.lookup(ROOT, "file").await.unwrap().inode;
    client.write("file", generate_contents(1, 300_000)).await.unwrap();
    merge_changes(&cluster, &client).await;
    assert_eq!(snapshot.read_at(inode, 0, 300_000).await.unwrap_err().kind(), ErrorKind::Corruption);
}

#[tokio::test(start_paused = true)]
async fn reads_follow_blocks_to_stores_that_joined_later() {
    let options = ClusterOptions { store_count: 3, spare_store_count: 3, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let client = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    client.write("file", generate_contents(0, 900_000)).await.unwrap();
    let snapshot = open_merged_tree(&cluster, &client).await;
    snapshot.lookup(ROOT, "file").await.unwrap();
    for index in 0..3 {
        cluster.start_node(NodeId::Store(index + 3)).await;
        cluster.wait_for_status(|status| status.stores.len() == index as usize + 4 && status.healthy).await;
        cluster.set_store_membership(index, StoreMembership::Draining).await.unwrap();
        cluster
            .wait_for_status(|status| status.stores[index as usize].groups == 0 && status.moving_groups == 0)
            .await;
    }
    for index in 0..3 {
        cluster.stop_node(NodeId::Store(index)).await;
    }
    assert!(read_file(&snapshot, "file").await.unwrap() == generate_contents(0, 900_000));
}

#[tokio::test(start_paused = true)]
async fn small_files_are_read_ahead() {
    const FILE_COUNT: u64 = 256;
    let (cluster, [client]) = start_cluster().await;
    for index in 0..FILE_COUNT {
        client.write(index.to_string(), generate_contents(index, 20_000)).await.unwrap();
    }
    let snapshot = open_merged_tree(&cluster, &client).await;
    let latency = std::time::Duration::from_millis(1);
    cluster.network().set_latency(latency..=latency);
    let start_time = tokio::time::Instant::now();
    for index in 0..FILE_COUNT {
        assert!(read_file(&snapshot, &index.to_string()).await.unwrap() == generate_contents(index, 20_000));
    }
    // In simulated time.
    let round_trip_count = start_time.elapsed().div_duration_f64(2 * latency) as u64;
    assert!(round_trip_count < FILE_COUNT / 8, "round_trip_count={round_trip_count}");
}
