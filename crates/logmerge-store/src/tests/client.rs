use bytes::Bytes;
use futures::FutureExt;
use logmerge_format::{
    BlockError, BlockReader, BlockRef, BlockWriter, InodeNumber, Item, Key, Leaf, MAX_BLOCK_BYTES,
    MAX_SEGMENT_BLOCKS, Node, SegmentId, Version,
};
use logmerge_runtime::Settings;
use logmerge_runtime::simulated::SimulatedDisk;
use tokio::time::{Instant, sleep};

use super::cluster::{Cluster, LEASE, sum_footprints, write_blocks};

#[tokio::test(start_paused = true)]
async fn writer_reports_each_block_once_and_rolls_to_a_new_segment() {
    let cluster = Cluster::start(Settings::default()).await;
    let mut writer = cluster.create_writer();
    assert_eq!(writer.flush().await.unwrap(), []);
    write_blocks(&mut writer, 6, 100).await;
    assert_eq!(writer.flush().await.unwrap()[0].block_indexes, 0..6);

    let blocks = write_blocks(&mut writer, MAX_SEGMENT_BLOCKS as usize, 100).await;
    let writes = writer.flush().await.unwrap();
    let actual: Vec<_> = writes
        .into_iter()
        .map(|write| (write.segment_id.0, write.block_indexes, write.length_bytes))
        .collect();
    assert_eq!(actual, [(0, 6..MAX_SEGMENT_BLOCKS, 6_553_000), (1, 0..6, 600)]);
    assert_eq!(writer.take_finished_segments(), [SegmentId(0)]);
    cluster.assert_readable(&blocks[blocks.len() - 20..]).await;
}

#[tokio::test(start_paused = true)]
async fn write_is_durable_at_two_replicas_and_fails_at_one() {
    let mut cluster = Cluster::start(Settings::default()).await;
    cluster.stop_store(0).await;
    let blocks = cluster.publish_segments(1).await;
    cluster.stop_store(1).await;
    cluster.assert_readable(&blocks).await;

    let mut writer = cluster.create_writer();
    let lost_block = write_blocks(&mut writer, 1, 100).await[0];
    assert!(matches!(writer.flush().await, Err(BlockError::Unavailable(_))));
    cluster.start_store(1).await;
    assert!(writer.flush().await.is_err());
    writer.abandon_writes();
    assert_eq!(writer.take_finished_segments(), [lost_block.id.segment_id]);
    assert_ne!(write_blocks(&mut writer, 1, 100).await[0].id.segment_id, lost_block.id.segment_id);
    assert_eq!(writer.flush().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn cancelled_flush_is_not_followed_by_a_successful_one() {
    let cluster = Cluster::start(Settings::default()).await;
    let mut writer = cluster.create_writer();
    write_blocks(&mut writer, 1, 100).await;
    assert!(writer.flush().now_or_never().is_none());
    assert!(writer.flush().await.is_err());
    assert!(writer.write_block(Bytes::new()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn failing_disks_refuse_a_write_with_their_errors() {
    let cluster = Cluster::start(Settings::default()).await;
    cluster.disks[0].inject_errors(0, u64::MAX);
    cluster.disks[1].set_capacity(Some(0));
    let mut writer = cluster.create_writer();
    write_blocks(&mut writer, 1, 100).await;
    let message = writer.flush().await.unwrap_err().to_string();
    assert!(
        message.contains("write refused") && message.contains("store 1: disk error: No space"),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
async fn write_under_an_epoch_before_a_store_restart_is_confirmed_under_the_new_one() {
    let mut cluster = Cluster::start(Settings::default()).await;
    let old_epoch = cluster.client.refresh_map().await.unwrap().epoch;
    cluster.stop_store(0).await;
    cluster.start_store(0).await;
    cluster.wait_until_reconciled().await;
    let mut writer = cluster.create_writer();
    write_blocks(&mut writer, 1, 100).await;
    assert_eq!(writer.flush().await.unwrap()[0].epoch, old_epoch + 1);
}

// The clock is simulated, so elapsed times count timeouts and round trips.
#[tokio::test(start_paused = true)]
async fn silent_store_delays_one_read_and_no_write() {
    let cluster = Cluster::start(Settings::default()).await;
    let blocks = cluster.publish_segments(2).await;
    let (live_blocks, freed_blocks) = blocks.split_at(100);
    cluster.lock_leader().free_blocks(freed_blocks);
    cluster.wait_until_reconciled().await;
    cluster.network.partition_hosts("client", "store0");

    let start_time = Instant::now();
    cluster.assert_readable(live_blocks).await;
    assert_eq!(cluster.get_client_counter("block_hedged_reads"), 1);
    assert!(matches!(cluster.client.read_block(freed_blocks[0]).await, Err(BlockError::Unavailable(_))));
    let mut writer = cluster.create_writer();
    let large_blocks = write_blocks(&mut writer, 128, MAX_BLOCK_BYTES).await;
    let writes = writer.flush().await.unwrap();
    assert!(start_time.elapsed() < LEASE / 10, "elapsed={:?}", start_time.elapsed());
    // Of 64 batches of 512 KiB, at most 8 MiB stay in memory.
    assert!(cluster.get_client_counter("block_skipped_writes") >= 48);

    cluster.lock_leader().publish_writes(&writes);
    cluster.wait_until_reconciled().await;
    assert_eq!(cluster.get_used_bytes(0), sum_footprints(live_blocks) + sum_footprints(&large_blocks));
}

#[tokio::test(start_paused = true)]
async fn block_that_differs_from_its_reference_is_corrupt() {
    let cluster = Cluster::start(Settings::default()).await;
    let mut block = cluster.publish_segments(1).await[0];
    cluster.wait_until_reconciled().await;
    block.checksum ^= 1;
    assert!(matches!(cluster.client.read_block(block).await, Err(BlockError::Corrupt { .. })));
}

#[tokio::test(start_paused = true)]
async fn read_waits_for_several_leases_if_every_replica_is_slow() {
    let cluster = Cluster::start(Settings::default()).await;
    let block = cluster.publish_segments(1).await[0];
    cluster.disks.iter().for_each(|disk| disk.set_latency(LEASE * 3..=LEASE * 3));
    cluster.client.read_block(block).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn write_times_out_if_two_disks_hang() {
    let cluster = Cluster::start(Settings::default()).await;
    cluster.disks[..2].iter().for_each(|disk| disk.set_latency(LEASE * 4..=LEASE * 4));
    let mut writer = cluster.create_writer();
    write_blocks(&mut writer, 1, 100).await;
    let message = writer.flush().await.unwrap_err().to_string();
    assert!(message.contains("write timed out") && message.contains("has not returned"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn slow_write_gets_the_current_epoch_while_a_store_restarts_in_every_lease() {
    let mut cluster = Cluster::start(Settings::default()).await;
    // The write needs 4 leases, and each batch is queued for 2.
    for host in ["store0", "store1", "store2"] {
        cluster.network.set_bandwidth(host, (2 << 20) / LEASE.as_secs());
    }
    let mut writer = cluster.create_writer();
    let mut write = tokio::spawn(async move {
        write_blocks(&mut writer, 32, MAX_BLOCK_BYTES).await;
        writer.flush().await.unwrap()
    });
    for _ in 0..8 {
        if let Ok(writes) = tokio::time::timeout(LEASE, &mut write).await {
            return cluster.lock_leader().publish_writes(&writes.unwrap());
        }
        cluster.stop_store(0).await;
        cluster.start_store(0).await;
    }
    panic!("the write did not finish in 8 leases");
}

#[tokio::test(start_paused = true)]
async fn flush_raises_the_epoch_only_when_a_majority_holds_the_blocks() {
    for empty_disk_count in [1, 2] {
        let mut cluster = Cluster::start(Settings::default()).await;
        cluster.stop_store(2).await;
        let old_epoch = cluster.lock_leader().map.epoch;
        let mut writer = cluster.create_writer();
        let blocks = write_blocks(&mut writer, 20, MAX_BLOCK_BYTES).await;
        sleep(LEASE).await;
        for store_index in 0..empty_disk_count {
            cluster.stop_store(store_index).await;
            cluster.disks[store_index as usize] = SimulatedDisk::new(0);
            cluster.start_store(store_index).await;
        }
        cluster.wait_until_reconciled().await;
        let epoch = writer.flush().await.unwrap()[0].epoch;
        if empty_disk_count == 1 {
            assert_eq!((epoch, cluster.get_used_bytes(0)), (old_epoch + 1, sum_footprints(&blocks)));
        } else {
            assert_eq!(epoch, old_epoch);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_missed_a_restore_confirms_no_abandoned_block() {
    let mut cluster = Cluster::start(Settings::default()).await;
    let replace_disk = async |cluster: &mut Cluster, store_index: u32| {
        cluster.stop_store(store_index).await;
        cluster.disks[store_index as usize] = SimulatedDisk::new(0);
        cluster.start_store(store_index).await;
        sleep(LEASE).await;
    };
    let abandoned_block = cluster.publish_segments(1).await[0];
    cluster.network.partition_hosts("store2", "server");
    cluster.lock_leader().segments.clear();
    cluster.lock_leader().restore_count += 1;
    replace_disk(&mut cluster, 0).await;
    replace_disk(&mut cluster, 1).await;
    cluster.client.set_generation_nonce(2);

    let mut writer = cluster.create_writer();
    let blocks = write_blocks(&mut writer, 20, MAX_BLOCK_BYTES).await;
    assert_eq!(blocks[0].id, abandoned_block.id);
    sleep(LEASE).await;
    replace_disk(&mut cluster, 0).await;
    let epoch = writer.flush().await.unwrap()[0].epoch;
    assert_eq!(epoch, cluster.lock_leader().map.epoch);
    cluster.stop_store(1).await;
    cluster.assert_readable(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn leaf_is_masked_from_version_5_and_only_if_it_matches_its_reference() {
    let mut cluster = Cluster::start(Settings::default()).await;
    let value = Some(Bytes::from_iter((0..=u8::MAX).rev()));
    let item = Item { key: Key::for_inode(InodeNumber(2)), sequence: 3, value };
    let encode_item = |item: &Item| Node::from(Leaf::from_items([item.as_item_ref()].into_iter())).encode();
    let contents = [encode_item(&item), Bytes::from_static(b"not a leaf")];
    let mut writer = cluster.create_writer();
    let mut blocks = Vec::new();
    for contents in &contents {
        blocks.push(writer.write_block(contents.clone()).await.unwrap());
    }
    let writes = writer.flush().await.unwrap();
    cluster.lock_leader().publish_writes(&writes);
    assert_eq!(cluster.client.read_masked_leaves(&blocks).await.unwrap(), contents);

    cluster.raise_client_version(Version::MASKED_LEAVES);
    let masked_leaf = encode_item(&Item { value: Some(vec![0; 256].into()), ..item });
    assert_eq!(cluster.client.read_masked_leaves(&blocks).await.unwrap(), [masked_leaf, contents[1].clone()]);
    let wrong_block = BlockRef { checksum: !blocks[0].checksum, ..blocks[0] };
    assert!(matches!(
        cluster.client.read_masked_leaves(&[wrong_block]).await,
        Err(BlockError::Corrupt { .. })
    ));

    for store_index in 0..3 {
        cluster.stop_store(store_index).await;
        cluster.client.read_masked_leaves(&blocks).await.unwrap();
        cluster.start_store(store_index).await;
    }
}

#[tokio::test(start_paused = true)]
async fn suspended_read_delays_no_write_and_no_map_request() {
    let cluster = Cluster::start(Settings::default()).await;
    let block = cluster.publish_segments(1).await[0];
    cluster.network.set_bandwidth("client", 1 << 20);
    let mut writer = cluster.create_writer();
    // These batches fill the send queues.
    write_blocks(&mut writer, 12, MAX_BLOCK_BYTES).await;
    sleep(LEASE / 1000).await;
    let mut read = cluster.client.read_block(block);
    let mut refresh = cluster.client.refresh_map().boxed();
    assert!((&mut read).now_or_never().is_none() && (&mut refresh).now_or_never().is_none());

    let store_ids = cluster.lock_leader().map.groups[0].stores.clone();
    sleep(3 * LEASE).await;
    for store_id in store_ids {
        cluster.client.list_blocks(store_id, &[block.id.segment_id]).await.unwrap();
    }
    cluster.client.refresh_map().await.unwrap();
    writer.flush().await.unwrap();
    read.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn reads_of_closed_connections_do_not_accumulate_at_a_slow_disk() {
    let mut cluster = Cluster::start(Settings::default()).await;
    let block = cluster.publish_segments(1).await[0];
    cluster.wait_until_reconciled().await;
    cluster.stop_store(1).await;
    cluster.stop_store(2).await;
    cluster.disks[0].set_latency(LEASE..=LEASE);
    let initial_count = cluster.disks[0].get_operation_count();
    let clients = Vec::from_iter((0..20).map(|_| cluster.create_client()));
    let reads = clients.iter().flat_map(|client| (0..100).map(|_| client.read_block(block)));
    tokio::time::timeout(LEASE / 2, futures::future::join_all(reads)).await.unwrap_err();
    drop(clients);
    sleep(20 * LEASE).await;
    let read_count = cluster.disks[0].get_operation_count() - initial_count;
    assert!((100..400).contains(&read_count), "read_count={read_count}");
}
