//! Corrupt, foreign and failing data directories.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::Version;
use logmerge_raft::Replica;
use logmerge_runtime::simulated::SimulatedDisk;
use logmerge_runtime::{ClusterId, Disk};
use tokio::time::sleep;

use crate::harness::{CLUSTER_ID, Cluster};
use crate::history::{Command, HashChain};

pub fn read_files(disk: &SimulatedDisk) -> Vec<(String, Vec<u8>)> {
    let read_file = |name: String| {
        let file = disk.open_file(&name).unwrap();
        let mut contents = vec![0; file.get_length().unwrap() as usize];
        file.read_exact_at(&mut contents, 0).unwrap();
        (name, contents)
    };
    disk.list_files().unwrap().into_iter().map(read_file).collect()
}

/// Returns the error with which the server fails, and cuts its power.
async fn wait_for_failure(cluster: &mut Cluster, index: usize) -> String {
    let message = cluster.wait_for_exit(index).await;
    cluster.crash_server(index).await;
    message
}

async fn assert_refused_unchanged(cluster: &mut Cluster, expected_message: &str) {
    let expected_files = read_files(&cluster.disks[0]);
    let message = match cluster.try_start_server(0).await {
        Ok(_) => wait_for_failure(cluster, 0).await,
        Err(error) => error.to_string(),
    };
    assert!(message.contains(expected_message), "message={message:?}, expected={expected_message:?}");
    assert!(read_files(&cluster.disks[0]) == expected_files, "the disk has changed (message={message:?})");
}

/// Returns a stopped cluster whose disks each have a checkpoint and several log segments.
async fn create_stopped_cluster(server_count: usize) -> Cluster {
    let mut cluster = Cluster::start(server_count).await;
    for batch_count in [60, 20] {
        cluster.commit_batches(batch_count).await;
        sleep(Duration::from_secs(1)).await;
    }
    cluster.crash_all_servers().await;
    assert!(
        cluster.list_files(0, "raft-log-").len() > 2 && cluster.list_files(0, "raft-snapshot").len() == 1
    );
    cluster
}

#[tokio::test(start_paused = true)]
async fn directory_of_another_cluster_or_server_is_refused_unchanged() {
    let mut cluster = Cluster::format(3, 1);
    for (cluster_id, server_index, server_count, expected_message) in [
        (ClusterId(7), 0, 3, "actual cluster_id=0000000000000007"),
        (CLUSTER_ID, 1, 3, "expected server_index=0, actual server_index=1"),
        (CLUSTER_ID, 0, 5, "expected server_count=3, actual server_count=5"),
    ] {
        cluster.erase_disk(0);
        Replica::<HashChain>::format(
            Arc::new(cluster.disks[0].clone()),
            cluster_id,
            server_index,
            server_count,
        )
        .unwrap();
        assert_refused_unchanged(&mut cluster, expected_message).await;
    }
    cluster.erase_disk(0);
    cluster.disks[0].create_file("blocks").unwrap();
    assert_refused_unchanged(&mut cluster, "does not belong to a server (file=blocks)").await;
}

#[tokio::test(start_paused = true)]
async fn newer_format_version_is_refused_unchanged() {
    let mut cluster = Cluster::format(3, 1);
    let formatted_disk = cluster.disks[0].take_image();
    for (name, mut frame) in read_files(&cluster.disks[0]) {
        cluster.disks[0].restore_image(&formatted_disk);
        frame[3] = Version::LATEST.0 + 1;
        let checksum =
            crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &[&frame[..16], &frame[24..]].concat());
        frame[16..24].copy_from_slice(&checksum.to_le_bytes());
        let file = cluster.disks[0].open_file(&name).unwrap();
        file.write_all_at(&frame, 0).and_then(|()| file.sync_data()).unwrap();
        let expected_message =
            format!("unsupported format version (maximum={}, actual={})", Version::LATEST, frame[3]);
        assert_refused_unchanged(&mut cluster, &expected_message).await;
    }
}

#[tokio::test(start_paused = true)]
async fn format_refuses_a_used_disk() {
    let cluster = create_stopped_cluster(1).await;
    let expected_files = read_files(&cluster.disks[0]);
    let error =
        Replica::<HashChain>::format(Arc::new(cluster.disks[0].clone()), CLUSTER_ID, 0, 1).unwrap_err();
    assert!(error.to_string().contains("is not empty"), "{error}");
    assert!(read_files(&cluster.disks[0]) == expected_files);
}

/// In a file's first frame: magic, version, length, offset, checksum and payload. `None` removes the file.
const DAMAGED_OFFSETS: [Option<u64>; 7] = [Some(0), Some(3), Some(7), Some(8), Some(16), Some(24), None];

fn damage_file(disk: &SimulatedDisk, name: &str, offset: Option<u64>) {
    offset.map_or_else(|| disk.remove_file(name), |offset| disk.corrupt_byte(name, offset)).unwrap();
}

#[tokio::test(start_paused = true)]
async fn corrupt_or_missing_file_is_replaced_from_the_other_servers() {
    let mut cluster = create_stopped_cluster(3).await;
    let intact_disks: Vec<_> = cluster.disks.iter().map(SimulatedDisk::take_image).collect();
    // Server 2 coordinates the formation if it believes that its log is as recent as the others.
    for name in cluster.list_files(2, "") {
        for offset in DAMAGED_OFFSETS {
            cluster.disks.iter().zip(&intact_disks).for_each(|(disk, intact)| disk.restore_image(intact));
            damage_file(&cluster.disks[2], &name, offset);
            for _ in 0..2 {
                cluster.start_stopped_servers().await;
                cluster.verify().await;
                cluster.crash_all_servers().await;
            }
        }
    }
}

fn read_file(disk: &SimulatedDisk, name: &str) -> Vec<u8> {
    read_files(disk).into_iter().find(|file| file.0 == name).unwrap().1
}

fn overwrite_file(disk: &SimulatedDisk, name: &str, contents: &[u8]) {
    let file = disk.open_file(name).unwrap();
    file.write_all_at(contents, 0).and_then(|()| file.sync_data()).unwrap();
}

fn get_frame_length(frame: &[u8]) -> usize {
    24 + u32::from_le_bytes(frame[4..8].try_into().unwrap()) as usize
}

/// The checksums of that version do not cover the segment number.
fn convert_to_version_2(mut contents: &mut [u8]) {
    while contents.starts_with(b"LMR") {
        let frame;
        (frame, contents) = contents.split_at_mut(get_frame_length(contents));
        frame[3] = 2;
        let checksum =
            crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &[&frame[..16], &frame[24..]].concat());
        frame[16..24].copy_from_slice(&checksum.to_le_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn segment_with_the_frames_of_another_is_corrupt() {
    for (server_count, is_version_2) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut cluster = create_stopped_cluster(server_count).await;
        let [.., source, destination, _] = &cluster.list_files(0, "raft-log-")[..] else { unreachable!() };
        let mut contents = read_file(&cluster.disks[0], source);
        if is_version_2 {
            convert_to_version_2(&mut contents);
        }
        overwrite_file(&cluster.disks[0], destination, &contents);
        if server_count == 1 {
            assert_refused_unchanged(
                &mut cluster,
                if is_version_2 { "not consecutive" } else { destination },
            )
            .await;
        } else {
            cluster.start_stopped_servers().await;
            cluster.verify().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoint_with_a_frame_of_an_earlier_one_is_corrupt() {
    let mut cluster = Cluster::start(1).await;
    let (_, leadership) = cluster.wait_for_leader().await;
    let mut checkpoints = Vec::new();
    for value in 0..2 {
        cluster.history.propose(&leadership, Command::new(value, 3 << 20)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        checkpoints.push(read_file(&cluster.disks[0], "raft-snapshot"));
    }
    cluster.crash_all_servers().await;
    assert_eq!(get_frame_length(&checkpoints[0]), get_frame_length(&checkpoints[1]));
    overwrite_file(&cluster.disks[0], "raft-snapshot", &checkpoints[0][..get_frame_length(&checkpoints[0])]);
    assert_refused_unchanged(&mut cluster, "file=raft-snapshot").await;
}

#[tokio::test(start_paused = true)]
async fn file_with_an_unreadable_sector_is_replaced_from_the_other_servers() {
    for prefix in ["raft-identity", "raft-log-", "raft-snapshot"] {
        let mut cluster = create_stopped_cluster(3).await;
        cluster.disks[2].add_bad_sector(&cluster.list_files(2, prefix)[0], 0).unwrap();
        cluster.start_stopped_servers().await;
        cluster.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn servers_resume_by_themselves_after_a_transient_read_error_of_all_disks() {
    for prefix in ["raft-identity", "raft-log-", "raft-snapshot"] {
        let mut cluster = create_stopped_cluster(3).await;
        let expected_files = Vec::from_iter(cluster.disks.iter().map(read_files));
        for (index, disk) in cluster.disks.iter().enumerate() {
            disk.add_bad_sector(&cluster.list_files(index, prefix)[0], 0).unwrap();
        }
        for _ in 0..2 {
            cluster.crash_all_servers().await;
            cluster.start_stopped_servers().await;
            cluster.assert_no_leader().await;
        }
        cluster.disks.iter().for_each(SimulatedDisk::remove_bad_sectors);
        assert!(Vec::from_iter(cluster.disks.iter().map(read_files)) == expected_files, "prefix={prefix}");
        cluster.verify().await;
    }
}

/// As on ext4 after a failed writeback, on some kernels.
#[tokio::test(start_paused = true)]
async fn servers_start_with_an_unreadable_range_after_their_last_frames() {
    for server_count in [1, 3] {
        let mut cluster = create_stopped_cluster(server_count).await;
        for (index, disk) in cluster.disks.iter().enumerate() {
            let name = cluster.list_files(index, "raft-log-").pop().unwrap();
            let file = disk.open_file(&name).unwrap();
            let offset = file.get_length().unwrap().next_multiple_of(4096);
            file.set_length(offset + 8192).and_then(|()| file.sync_data()).unwrap();
            disk.add_bad_sector(&name, offset).unwrap();
        }
        for _ in 0..2 {
            cluster.start_stopped_servers().await;
            cluster.commit_batches(5).await;
            cluster.verify().await;
            cluster.crash_all_servers().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn discarded_files_are_never_overwritten() {
    let mut cluster = create_stopped_cluster(3).await;
    let mut expected_files = Vec::new();
    for (prefix, suffix) in [("raft-log-", ""), ("raft-identity", ".1"), ("raft-identity", ".2")] {
        cluster.disks[2].corrupt_byte(&cluster.list_files(2, prefix)[0], 24).unwrap();
        let files = read_files(&cluster.disks[2]).into_iter();
        let files = files.filter(|(name, _)| name.starts_with(prefix) && !name.contains('.'));
        expected_files.extend(files.map(|(name, contents)| (format!("{name}{suffix}.discarded"), contents)));
        cluster.start_stopped_servers().await;
        cluster.verify().await;
        cluster.crash_all_servers().await;
    }
    let actual_files = read_files(&cluster.disks[2]);
    for file in expected_files {
        assert!(actual_files.contains(&file), "name={}", file.0);
    }
}

#[tokio::test(start_paused = true)]
async fn only_server_refuses_a_corrupt_or_missing_file_unchanged() {
    let mut cluster = create_stopped_cluster(1).await;
    let intact_disk = cluster.disks[0].take_image();
    let oldest_segment = cluster.list_files(0, "raft-log-").remove(0);
    for name in cluster.list_files(0, "") {
        for offset in DAMAGED_OFFSETS {
            cluster.disks[0].restore_image(&intact_disk);
            damage_file(&cluster.disks[0], &name, offset);
            let is_oldest_missing = name == oldest_segment && offset.is_none();
            let expected_message = if is_oldest_missing { "lacks entries" } else { &format!("file={name}") };
            assert_refused_unchanged(&mut cluster, expected_message).await;
        }
    }
    cluster.erase_disk(0);
    assert_refused_unchanged(&mut cluster, "empty or not formatted").await;
}

#[tokio::test(start_paused = true)]
async fn leader_rewrites_a_corrupt_checkpoint_instead_of_sending_it() {
    let mut cluster = create_stopped_cluster(3).await;
    cluster.start_stopped_servers().await;
    cluster.verify().await;
    let [leader, follower] = cluster.get_roles().await;
    cluster.disks[leader].corrupt_byte("raft-snapshot", 100).unwrap();
    cluster.crash_server(follower).await;
    cluster.erase_disk(follower);
    cluster.start_server(follower).await;
    cluster.verify().await;
    assert_eq!(cluster.get_counter(leader, "raft_written_snapshots"), 1);
}

#[tokio::test(start_paused = true)]
async fn full_disk_stops_only_its_server() {
    let mut cluster = Cluster::start(3).await;
    let (leader, leadership) = cluster.wait_for_leader().await;
    cluster.disks[leader].set_capacity(Some(cluster.disks[leader].get_allocated_bytes()));
    while cluster.history.propose(&leadership, Command::new(0, 1000)).await.is_ok() {}
    let message = wait_for_failure(&mut cluster, leader).await;
    assert!(message.contains("No space left on device"), "{message}");
    cluster.commit_batches(1).await;
    cluster.disks[leader].set_capacity(None);
    cluster.start_server(leader).await;
    cluster.verify().await;
}

/// With one server, no peer can hide a write that was lost or made out of order.
#[tokio::test(start_paused = true)]
async fn power_loss_after_any_failed_disk_operation_keeps_every_command() {
    let mut cluster = Cluster::start(1).await;
    for success_count in 0..400 {
        cluster.crash_server(0).await;
        cluster.disks[0].inject_errors(success_count, u64::MAX);
        if cluster.try_start_server(0).await.is_ok() {
            let (replica, history) = (cluster.get_replica(0).clone(), cluster.history.clone());
            cluster.servers[0].as_mut().unwrap().tasks.spawn(async move {
                let leadership = replica.wait_for_leadership().await;
                while history.propose(&leadership, Command::new(success_count, 3000)).await.is_ok() {
                    sleep(Duration::from_millis(50)).await;
                }
            });
            let message = wait_for_failure(&mut cluster, 0).await;
            assert!(message.contains("Input/output error"), "{message}");
        }
        cluster.disks[0].inject_errors(0, 0);
        cluster.start_server(0).await;
        cluster.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn restart_after_a_failed_sync_appends_after_no_hole() {
    for (seed, server_count) in (0..8).zip([1, 3].into_iter().cycle()) {
        let mut cluster = Cluster::format(server_count, seed);
        cluster.start_stopped_servers().await;
        cluster.verify().await;
        for index in 0..server_count {
            // Lets the idle log write its marker, so that the frame that fails crosses a page.
            sleep(Duration::from_secs(1)).await;
            let (_, leadership) = cluster.wait_for_leader().await;
            cluster.disks[index].fail_next_writeback();
            let _ = cluster.history.propose(&leadership, Command::new(seed, 7000)).await;
            cluster.wait_for_exit(index).await;
            cluster.start_server(index).await;
            cluster.verify().await;
            cluster.commit_batches(1).await;
        }
        cluster.crash_all_servers().await;
        cluster.start_stopped_servers().await;
        cluster.verify().await;
    }
}
