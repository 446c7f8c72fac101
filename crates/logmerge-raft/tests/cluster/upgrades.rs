//! The first formation on disks of format version 3.

use std::time::Duration;

use crc_fast::{CrcAlgorithm, checksum};
use futures::FutureExt;
use logmerge_runtime::Disk;
use logmerge_runtime::simulated::SimulatedDisk;
use tokio::time::sleep;

use crate::data_directory::read_files;
use crate::harness::Cluster;

/// Gives every frame the format version 3, whose layout and salts are those of version 4.
fn downgrade_frames(disk: &SimulatedDisk) {
    let compute_checksum =
        |frame: &[u8]| checksum(CrcAlgorithm::Crc64Nvme, &[&frame[..16], &frame[24..]].concat());
    for (name, mut contents) in read_files(disk) {
        let mut remainder = &mut contents[..];
        while remainder.starts_with(b"LMR") {
            let payload_bytes = u32::from_le_bytes(remainder[4..8].try_into().unwrap()) as usize;
            let frame;
            (frame, remainder) = remainder.split_at_mut(24 + payload_bytes);
            let salt = u64::from_le_bytes(frame[16..24].try_into().unwrap()) ^ compute_checksum(frame);
            frame[3] = 3;
            let salted_checksum = compute_checksum(frame) ^ salt;
            frame[16..24].copy_from_slice(&salted_checksum.to_le_bytes());
        }
        let file = disk.open_file(&name).unwrap();
        file.write_all_at(&contents, 0).and_then(|()| file.sync_data()).unwrap();
    }
}

/// Fails the disk of the last leader, which coordinates, or with `role_index` 1 of a follower. Returns whether that server failed.
async fn upgrade_with_disk_error(role_index: usize, success_count: u64) -> bool {
    let mut cluster = Cluster::start(3).await;
    let index = cluster.get_roles::<2>().await[role_index];
    cluster.crash_all_servers().await;
    cluster.disks.iter().for_each(downgrade_frames);

    cluster.disks[index].inject_errors(success_count, u64::MAX);
    for index in 0..3 {
        _ = cluster.try_start_server(index).await;
    }
    sleep(Duration::from_secs(1)).await;
    let has_failed = cluster.servers[index]
        .take()
        .is_none_or(|server| server.replica.wait_for_failure().now_or_never().is_some());
    cluster.crash_all_servers().await;
    cluster.disks[index].inject_errors(0, 0);

    cluster.start_stopped_servers().await;
    cluster.verify().await;
    let upgrade_counts = [0, 1, 2].map(|index| cluster.get_replica(index).read(|state| state.upgrade_count));
    assert_eq!(upgrade_counts, [1; 3], "server_index={index}, success_count={success_count}");
    has_failed
}

#[tokio::test(start_paused = true)]
async fn every_server_gets_the_upgraded_state_after_a_power_loss_at_any_disk_operation() {
    for role_index in [0, 1] {
        let mut success_count = 0;
        while upgrade_with_disk_error(role_index, success_count).await {
            success_count += 1;
        }
        assert!(success_count > 10);
    }
}
