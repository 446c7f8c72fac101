//! The bytes that small reads and writes of a large file move, and the blocks that they leave.

use logmerge_fs::{CHUNK_BYTES, File};
use logmerge_runtime::ByteSize;
use rand::prelude::*;

use super::*;

const PAGE_BYTES: usize = 4096;
const REPLICA_COUNT: u64 = 3;

fn generate_bytes(random: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

async fn open_on_new_client(cluster: &TestCluster) -> (FileSystem, File) {
    let client = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    let file = client.open_path("file").await.unwrap();
    (client, file)
}

/// Starts a cluster with a merged file of `length` random bytes, of which a client caches about 600 KiB.
async fn start_with_file(random: &mut StdRng, length: usize) -> (TestCluster, Vec<u8>) {
    let cluster =
        TestCluster::start(Settings { block_cache_size: ByteSize::mib(1), ..Settings::default() }).await;
    let writer = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    let contents = generate_bytes(random, length);
    writer.write("file", &contents).await.unwrap();
    writer.close().await.unwrap();
    cluster.merge_and_wait().await;
    (cluster, contents)
}

/// By all nodes together.
fn count_sent_bytes(cluster: &TestCluster) -> u64 {
    cluster.sum_counters()["rpc_sent_bytes"]
}

#[tokio::test(start_paused = true)]
async fn cold_random_read_moves_under_four_times_its_size() {
    let mut random = StdRng::seed_from_u64(1);
    let (cluster, contents) = start_with_file(&mut random, 256 << 20).await;
    let ((_client, file), start_bytes) = (open_on_new_client(&cluster).await, count_sent_bytes(&cluster));
    for _ in 0..1000 {
        let offset = random.random_range(..contents.len() - PAGE_BYTES);
        assert_eq!(file.read_at(offset as u64, PAGE_BYTES).await.unwrap(), contents[offset..][..PAGE_BYTES]);
    }
    let read_bytes = (count_sent_bytes(&cluster) - start_bytes) / 1000;
    println!("read_bytes={read_bytes}");
    assert!(read_bytes < 4 * PAGE_BYTES as u64);
}

#[tokio::test(start_paused = true)]
async fn random_overwrite_moves_under_eight_times_its_size_for_each_replica() {
    // Each chunk gets about 40 writes, so it is rewritten twice.
    for (chunk_count, commit_write_count) in [(256, 64), (32, 1)] {
        let mut random = StdRng::seed_from_u64(2);
        let (cluster, mut contents) = start_with_file(&mut random, chunk_count * CHUNK_BYTES).await;
        let ((client, file), start_bytes) = (open_on_new_client(&cluster).await, count_sent_bytes(&cluster));
        let write_count = 40 * chunk_count as u64;
        for write_number in 1..=write_count {
            let offset = random.random_range(..contents.len() / PAGE_BYTES) * PAGE_BYTES;
            random.fill_bytes(&mut contents[offset..][..PAGE_BYTES]);
            file.write_at(offset as u64, &contents[offset..][..PAGE_BYTES]).await.unwrap();
            if write_number % commit_write_count == 0 {
                client.commit().await.unwrap();
            }
        }
        let used_bytes = cluster.merge_and_wait().await.space.used_bytes;
        let replica_bytes = (count_sent_bytes(&cluster) - start_bytes) / write_count / REPLICA_COUNT;
        println!(
            "commit_write_count={commit_write_count}, replica_bytes={replica_bytes}, used_bytes={used_bytes}"
        );
        assert!(replica_bytes < 8 * PAGE_BYTES as u64);
        assert!(open_on_new_client(&cluster).await.0.read("file").await.unwrap() == contents);
    }
}

#[tokio::test(start_paused = true)]
async fn small_sequential_reads_fetch_each_block_once() {
    let (cluster, contents) = start_with_file(&mut StdRng::seed_from_u64(3), 16 * CHUNK_BYTES).await;
    let (client, file) = open_on_new_client(&cluster).await;
    for offset in (5 * PAGE_BYTES..contents.len()).step_by(PAGE_BYTES) {
        assert_eq!(file.read_at(offset as u64, PAGE_BYTES).await.unwrap(), contents[offset..][..PAGE_BYTES]);
    }
    let read_count = client.environment().metrics.read_counter("block_reads").unwrap();
    assert!(read_count <= 16 + 4, "read_count={read_count}");
}

#[tokio::test(start_paused = true)]
async fn corrupt_section_is_read_from_another_replica_or_fails() {
    let (cluster, contents) = start_with_file(&mut StdRng::seed_from_u64(4), 4 * CHUNK_BYTES).await;
    let (_client, file) = open_on_new_client(&cluster).await;
    // Chunk 3 has no intact replica.
    for chunk_index in 0..4 {
        let offset = chunk_index as usize * CHUNK_BYTES + 50_000;
        let expected = &contents[offset..][..32];
        (0..3)
            .filter(|index| *index != chunk_index)
            .for_each(|index| assert!(cluster.corrupt_blocks(index, expected)));
        let result = file.read_at(offset as u64, expected.len()).await.map_err(|error| error.kind());
        assert_eq!(
            result.as_deref(),
            if chunk_index < 3 { Ok(expected) } else { Err(&logmerge_fs::ErrorKind::Corruption) }
        );
    }
}

#[tokio::test(start_paused = true)]
async fn partial_changes_during_commits_keep_the_contents_and_free_every_block() {
    let (cluster, clients) = start_cluster::<2>().await;
    let files = [clients[0].create_path("file").await.unwrap(), clients[1].open_path("file").await.unwrap()];
    let (mut random, mut expected, mut client_index) = (StdRng::seed_from_u64(5), Vec::new(), 0);
    for step in 0..6000 {
        let (offset, max_length) = (random.random_range(..2 * CHUNK_BYTES), 1 << random.random_range(3..15));
        let (file, end) = (&files[client_index], offset + random.random_range(1..max_length));
        match random.random_range(0..400) {
            0 => {
                file.set_size(offset as u64).await.unwrap();
                expected.resize(offset, 0);
            }
            1..20 => {
                file.punch_hole(offset as u64, (end - offset) as u64).await.unwrap();
                expected.iter_mut().take(end).skip(offset).for_each(|byte| *byte = 0);
            }
            20..30 => client_index = 1 - client_index,
            // The commit continues during the next steps.
            30..130 => {
                let delay = std::time::Duration::from_millis(random.random_range(0..6));
                tokio::time::timeout(delay, clients[client_index].commit()).await.ok();
            }
            130..150 => assert!(file.read_at(0, usize::MAX).await.unwrap() == expected, "step={step}"),
            _ => {
                expected.resize(expected.len().max(end), 0);
                random.fill_bytes(&mut expected[offset..end]);
                file.write_at(offset as u64, &expected[offset..end]).await.unwrap();
            }
        }
    }
    let (reader, _) = open_on_new_client(&cluster).await;
    assert!(reader.read("file").await.unwrap() == expected);
    reader.close().await.unwrap();
    drop(files);
    clients[1].close().await.unwrap();
    clients[0].remove_file("file").await.unwrap();
    assert_empty(&cluster, &[&clients[0]]).await;
}
