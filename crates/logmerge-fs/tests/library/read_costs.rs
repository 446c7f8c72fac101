//! The trees, blocks and round trips that cold reads take when much is unmerged.

use std::time::Duration;

use logmerge_fs::FileType;

use super::*;

const WRITER_COUNT: usize = 10;
const ROUND_TRIP: Duration = Duration::from_millis(10);

async fn connect_client(cluster: &TestCluster) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap()
}

/// Returns the output of `future`, and the numbers of log trees and of blocks that `client` read meanwhile.
async fn count_reads<T>(client: &FileSystem, future: impl Future<Output = T>) -> (T, u64, u64) {
    let read_counts = || {
        ["client_lookup_log_trees", "block_reads"]
            .map(|name| client.environment().metrics.read_counter(name).expect(name))
    };
    let (before, output, after) = (read_counts(), future.await, read_counts());
    (output, after[0] - before[0], after[1] - before[1])
}

#[tokio::test(start_paused = true)]
async fn cold_lookup_reads_the_same_with_10_and_3000_log_trees() {
    let (cluster, mut writers) = start_cluster::<WRITER_COUNT>().await;
    let shared_directory = writers[0].create_dir("shared").await.unwrap();
    let mut private_directories = Vec::new();
    for (index, writer) in writers.iter().enumerate() {
        private_directories.push(writer.create_dir(index.to_string()).await.unwrap());
        writer.commit().await.unwrap();
    }
    cluster.merge_and_wait().await;
    cluster.set_merge_paused(true).await;

    for tree_count in 1..=3_000 {
        let writer_index = tree_count % WRITER_COUNT;
        for directory in [shared_directory, private_directories[writer_index]] {
            writers[writer_index].create(directory, tree_count.to_string(), 0o644).await.unwrap();
        }
        writers[writer_index].commit().await.unwrap();
        if writer_index == 0 {
            cluster.finalize_trees().await;
        }
        if ![10, 3_000].contains(&tree_count) {
            continue;
        }
        assert_eq!(cluster.get_status().await.backlog.trees, tree_count as u64);
        // A writer would pass its cached items to the reader.
        for writer in &mut writers {
            writer.close().await.unwrap();
            *writer = connect_client(&cluster).await;
        }
        for directory in [shared_directory, private_directories[7]] {
            // The entry and the inode are in one leaf. So is the whole main tree.
            for (name, expected) in [("7", (true, 2)), ("7.absent", (false, 0))] {
                let reader = connect_client(&cluster).await;
                let lookup = async { reader.lookup(directory, name).await.is_ok() };
                let (is_present, read_tree_count, block_count) = count_reads(&reader, lookup).await;
                assert_eq!((is_present, read_tree_count), expected, "tree_count={tree_count}");
                assert!(block_count <= 1, "tree_count={tree_count}, block_count={block_count}");
                reader.close().await.unwrap();
            }
        }
    }
}

/// `UNLINK_COUNT` sets the size of the directory.
#[tokio::test(start_paused = true)]
async fn listing_reads_unmerged_delete_markers_in_batches_and_merged_ones_not_at_all() {
    let unlink_count: u64 = std::env::var("UNLINK_COUNT").map_or(20_000, |count| count.parse().unwrap());
    let (cluster, [writer]) = start_cluster().await;
    let directory = writer.create_dir("large").await.unwrap();
    let format_name = |index| format!("SRR{index:08}.fastq.gz");
    for index in 0..=unlink_count {
        writer.mknod(directory, format_name(index), FileType::Regular, 0, 0o644).await.unwrap();
    }
    writer.commit().await.unwrap();
    cluster.merge_and_wait().await;
    cluster.set_merge_paused(true).await;
    for index in 0..unlink_count {
        writer.unlink(directory, format_name(index)).await.unwrap();
    }
    writer.close().await.unwrap();

    for (max_block_count, max_round_trips) in [(unlink_count / 60, 40 + unlink_count / 2_000), (1, 10)] {
        let reader = connect_client(&cluster).await;
        cluster.network().set_latency(ROUND_TRIP / 2..=ROUND_TRIP / 2);
        let start = tokio::time::Instant::now();
        let (entries, _, block_count) = count_reads(&reader, reader.list_entries(directory, None, 2)).await;
        let round_trips = start.elapsed().div_duration_f64(ROUND_TRIP) as u64;
        println!("block_count={block_count}, round_trips={round_trips}");
        assert_eq!(entries.unwrap().len(), 1);
        assert!(block_count <= max_block_count && round_trips <= max_round_trips);
        cluster.set_merge_paused(false).await;
        cluster.merge_and_wait().await;
    }
}

#[tokio::test(start_paused = true)]
async fn scan_locks_a_merged_group_whole_and_returns_it_to_the_first_writer() {
    const DIRECTORY_COUNT: usize = 500;
    let (cluster, [creator, reader, writer]) = start_cluster().await;
    let format_path = |index: usize| format!("{}/file", index * 173 % DIRECTORY_COUNT);
    for index in 0..DIRECTORY_COUNT {
        creator.create_dir(index.to_string()).await.unwrap();
        creator.write(format!("{index}/file"), "old").await.unwrap();
    }
    creator.close().await.unwrap();
    cluster.merge_and_wait().await;
    let read_counter = |name| reader.environment().metrics.read_counter(name).expect(name);

    for index in 0..DIRECTORY_COUNT {
        assert_eq!(reader.read(format_path(index)).await.unwrap(), b"old");
    }
    let request_count = read_counter("client_lock_requests");
    assert!(request_count < 40, "request_count={request_count}");

    let first_revocation_count = read_counter("client_revocations");
    for index in 0..DIRECTORY_COUNT {
        writer.write(format_path(index), "new").await.unwrap();
    }
    let revocation_count = read_counter("client_revocations") - first_revocation_count;
    assert!(revocation_count <= 2, "revocation_count={revocation_count}");
    for index in 0..DIRECTORY_COUNT {
        assert_eq!(reader.read(format_path(index)).await.unwrap(), b"new");
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_of_adjacent_inodes_fetch_several_leaves_in_each_request() {
    let (cluster, [creator, reader]) = start_cluster().await;
    let (directory, mut inodes) = (creator.create_dir("directory").await.unwrap(), Vec::new());
    for index in 0..10_000 {
        inodes.push(
            creator.mknod(directory, index.to_string(), FileType::Regular, 0, 0o644).await.unwrap().inode,
        );
    }
    creator.close().await.unwrap();
    cluster.merge_and_wait().await;
    let read_inodes = async {
        for inode in inodes {
            assert_eq!(reader.get_attributes(inode).await.unwrap().permissions, 0o644);
        }
    };
    let ((), _, request_count) = count_reads(&reader, read_inodes).await;
    // The inodes fill about 30 leaves.
    assert!(request_count <= 12, "request_count={request_count}");
}
