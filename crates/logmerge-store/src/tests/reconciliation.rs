use logmerge_runtime::simulated::DiskImage;
use logmerge_runtime::{Disk, Settings};
use tokio::time::sleep;
use zerocopy::IntoBytes;

use super::cluster::{Cluster, LEASE, sum_footprints, write_blocks};

#[tokio::test(start_paused = true)]
async fn store_with_an_old_or_empty_disk_catches_up_on_writes_and_frees() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::start(Settings::default()).await;
        let mut blocks = cluster.publish_segments(3).await;
        cluster.wait_until_reconciled().await;
        let image = if is_empty { DiskImage::default() } else { cluster.disks[0].take_image() };
        blocks.extend(cluster.publish_segments(4).await);
        let (freed_blocks, live_blocks) = blocks.split_at(150);
        cluster.lock_leader().free_blocks(freed_blocks);

        cluster.stop_store(0).await;
        cluster.disks[0].restore_image(&image);
        cluster.start_store(0).await;
        cluster.wait_until_reconciled().await;
        assert_eq!(cluster.get_used_bytes(0), sum_footprints(live_blocks));
        cluster.stop_store(1).await;
        cluster.stop_store(2).await;
        cluster.assert_readable(live_blocks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_reports_no_progress_while_it_lacks_live_blocks() {
    let cluster = Cluster::start(Settings::default()).await;
    for host in ["client", "store1", "store2"] {
        cluster.network.partition_hosts("store0", host);
    }
    let blocks = cluster.publish_segments(1).await;
    sleep(3 * LEASE).await;
    assert!(!cluster.is_reconciled(0) && cluster.is_reconciled(1));
    cluster.network.heal_partitions();
    cluster.wait_until_reconciled().await;
    assert_eq!(cluster.get_used_bytes(0), sum_footprints(&blocks));
}

#[tokio::test(start_paused = true)]
async fn unpublished_blocks_are_kept_until_sealing_and_late_writes_are_dropped() {
    let cluster = Cluster::start(Settings::default()).await;
    let mut writer = cluster.create_writer();
    let blocks = write_blocks(&mut writer, 5, 1000).await;
    writer.flush().await.unwrap();
    sleep(3 * LEASE).await;
    assert_eq!(cluster.get_used_bytes(0), sum_footprints(&blocks));
    cluster.lock_leader().free_blocks(&blocks);
    cluster.wait_until_reconciled().await;
    assert_eq!(cluster.get_used_bytes(0), 0);

    let late_blocks = write_blocks(&mut writer, 5, 1000).await;
    writer.flush().await.unwrap();
    cluster.assert_readable(&late_blocks).await;
    sleep(2 * LEASE).await;
    assert_eq!([0, 1, 2].map(|store_index| cluster.get_used_bytes(store_index)), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn replaced_stores_keep_their_blocks_until_they_have_left() {
    let cluster = Cluster::start(Settings::default()).await;
    let blocks = cluster.publish_segments(3).await;
    let get_used_bytes = || [0, 1, 2, 3].map(|store_index| cluster.get_used_bytes(store_index));
    cluster.lock_leader().set_placement(&[3], &[0, 1, 2]);
    cluster.wait_until_reconciled().await;
    assert_eq!(get_used_bytes(), [sum_footprints(&blocks); 4]);
    cluster.lock_leader().set_placement(&[3], &[]);
    cluster.wait_until_reconciled().await;
    assert_eq!(get_used_bytes(), [0, 0, 0, sum_footprints(&blocks)]);
    // The client still has the first map.
    cluster.assert_readable(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn stale_map_of_a_deposed_leader_drops_nothing() {
    let cluster = Cluster::start(Settings::default()).await;
    let mut writer = cluster.create_writer();
    let blocks = write_blocks(&mut writer, 5, 1000).await;
    let stale_state = cluster.lock_leader().clone();

    // Store 3 learns of its new group only through a write.
    cluster.network.partition_hosts("store3", "server");
    cluster.lock_leader().set_placement(&[3], &[]);
    writer.flush().await.unwrap();
    *cluster.lock_leader() = stale_state;
    cluster.lock_leader().reports.clear();
    cluster.network.heal_partitions();
    sleep(3 * LEASE).await;
    assert!(cluster.is_reconciled(3));
    assert_eq!(cluster.get_used_bytes(3), sum_footprints(&blocks));
}

#[tokio::test(start_paused = true)]
async fn corrupt_blocks_found_by_reads_or_scrubbing_are_repaired() {
    for uses_scrubbing in [false, true] {
        let scrub_rate = logmerge_runtime::ByteSize::mib(uses_scrubbing.into());
        let mut cluster =
            Cluster::start(Settings { scrub_rate, scrub_interval: LEASE, ..Settings::default() }).await;
        let blocks = cluster.publish_segments(1).await;
        // Readers try leaving stores last.
        cluster.lock_leader().set_placement(&[0], &[1, 2]);
        cluster.client.refresh_map().await.unwrap();
        cluster.wait_until_reconciled().await;
        for offset in [520, 5000, 90_000] {
            cluster.disks[0].corrupt_byte("blocks", offset).unwrap();
        }
        if !uses_scrubbing {
            cluster.assert_readable(&blocks).await;
        }
        sleep(2 * LEASE).await;
        cluster.stop_store(1).await;
        cluster.stop_store(2).await;
        cluster.assert_readable(&blocks).await;
        assert_eq!(cluster.get_used_bytes(0), sum_footprints(&blocks));
    }
}

#[tokio::test(start_paused = true)]
async fn store_fetches_blocks_whose_transfer_takes_several_leases() {
    let mut cluster = Cluster::start(Settings::default()).await;
    cluster.stop_store(0).await;
    let blocks = cluster.publish_segments(8).await;
    cluster.network.set_bandwidth("store0", sum_footprints(&blocks) / (LEASE * 6).as_secs());
    cluster.start_store(0).await;
    cluster.wait_until_reconciled().await;
    assert_eq!(cluster.get_used_bytes(0), sum_footprints(&blocks));
}

#[tokio::test(start_paused = true)]
async fn store_fetches_from_the_next_peer_if_a_disk_hangs() {
    let mut cluster = Cluster::start(Settings::default()).await;
    cluster.stop_store(0).await;
    let blocks = cluster.publish_segments(3).await;
    cluster.disks[1].set_latency(LEASE * 100..=LEASE * 100);
    cluster.start_store(0).await;
    cluster.wait_until_reconciled().await;
    assert_eq!(cluster.get_used_bytes(0), sum_footprints(&blocks));
}

#[tokio::test(start_paused = true)]
async fn store_copies_no_block_for_which_its_peers_have_different_contents() {
    let mut cluster = Cluster::start(Settings::default()).await;
    let backup =
        (cluster.lock_leader().clone(), Vec::from_iter(cluster.disks.iter().map(|disk| disk.take_image())));
    let mut abandoned_writer = cluster.create_writer();
    for _ in 0..3 {
        write_blocks(&mut abandoned_writer, 100, 900).await;
        abandoned_writer.finish_segment();
    }
    abandoned_writer.flush().await.unwrap();
    sleep(LEASE).await;
    for store_index in 0..3 {
        cluster.stop_store(store_index).await;
    }
    *cluster.lock_leader() = backup.0;
    for store_index in 0..2 {
        cluster.disks[store_index as usize].restore_image(&backup.1[store_index as usize]);
        cluster.start_store(store_index).await;
    }
    cluster.wait_until_reconciled().await;
    let blocks = cluster.publish_segments(3).await;
    cluster.start_store(2).await;
    cluster.wait_until_reconciled().await;

    let empty_store = async |cluster: &mut Cluster, store_index: u32| {
        cluster.stop_store(store_index).await;
        cluster.disks[store_index as usize].restore_image(&DiskImage::default());
        cluster.start_store(store_index).await;
    };
    empty_store(&mut cluster, 0).await;
    sleep(3 * LEASE).await;
    assert!(!cluster.is_reconciled(0));
    // The store with the right contents is absent during the check that the log advises.
    cluster.stop_store(1).await;
    sleep(3 * LEASE).await;
    assert_eq!(cluster.get_used_bytes(0), 0);
    cluster.start_store(1).await;

    empty_store(&mut cluster, 2).await;
    cluster.wait_until_reconciled().await;
    empty_store(&mut cluster, 1).await;
    cluster.wait_until_reconciled().await;
    cluster.assert_readable(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn scrub_resumes_at_its_saved_position_after_a_restart() {
    // One batch of 32 blocks takes 8 leases, so a pass takes 80.
    let scrub_rate = logmerge_runtime::ByteSize::b(((64 << 10) as f64 / LEASE.as_secs_f64()) as u64);
    let mut cluster =
        Cluster::start(Settings { scrub_rate, scrub_interval: LEASE, ..Settings::default() }).await;
    cluster.publish_segments(3).await;
    let mut positions = [[0u64; 2]; 2];
    for (lease_count, position) in [45, 20].into_iter().zip(&mut positions) {
        sleep(LEASE * lease_count).await;
        cluster.stop_store(0).await;
        cluster.start_store(0).await;
        let file = cluster.disks[0].open_file("scrub-position").unwrap();
        file.read_exact_at(position.as_mut_bytes(), 0).unwrap();
    }
    // Segment id and block index after five batches, and after two more.
    assert_eq!(positions, [[1, 60], [2, 24]]);
}
