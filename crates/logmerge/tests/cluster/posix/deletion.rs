//! Deletions that span several operations or outlive the last name.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use logmerge_fs::CHUNK_BYTES;
use rustix::process::Signal;

use super::killed_mounts::crash_mount;
use super::{
    assert_no_mount_was_fenced, kill_leader, open_read_write, run_in_each_kernel_mode, run_with_background,
};
use crate::fixture::{Cluster, generate_contents, wait_until};

/// Creates a file with as many chunks as 2 GiB of data have, and little data.
fn create_fragmented_file(path: PathBuf) -> File {
    let file = open_read_write(path);
    (0..16_384)
        .for_each(|chunk_index| file.write_all_at(&[1; 100], chunk_index * CHUNK_BYTES as u64).unwrap());
    file.sync_all().unwrap();
    file
}

fn wait_until_space_is_free(cluster: &Cluster) {
    wait_until(|| {
        cluster.run_command("merge wait --timeout 2min");
        cluster.get_status_number("space.used_bytes") < 64 << 10
    });
}

#[test]
fn listing_and_writers_progress_during_a_large_delete() {
    const WRITER_COUNT: usize = 16;
    run_in_each_kernel_mode("", |cluster, [busy, ..]| {
        create_fragmented_file(busy.join("large"));
        let files: [_; WRITER_COUNT] =
            std::array::from_fn(|index| open_read_write(busy.join(format!("log-{index}"))));
        let write_counts = [const { AtomicUsize::new(0) }; WRITER_COUNT];
        let write_record = |index: usize, round: usize| {
            files[index].write_all_at(&vec![round as u8; 1024 * (index + 1)], 0).unwrap();
            write_counts[index].fetch_add(1, Ordering::Relaxed);
        };
        run_with_background(WRITER_COUNT, write_record, || {
            for command in ["rm mnt/0/large", "true", "true"] {
                let listing = cluster.run_script(&format!("{command} & ls -l mnt/1/log-*; wait $!"));
                assert_eq!(listing.lines().count(), WRITER_COUNT);
                write_counts.iter().for_each(|count| count.store(0, Ordering::Relaxed));
                wait_until(|| write_counts.iter().all(|count| count.load(Ordering::Relaxed) > 0));
            }
        });
        assert_no_mount_was_fenced(cluster);
    });
}

#[test]
fn unlinked_open_file_survives_a_failover_and_is_freed_when_its_node_dies() {
    run_in_each_kernel_mode("--set lease=4s", |cluster, [first, second, _]| {
        let expected = generate_contents(1, 4 << 20);
        fs::write(second.join("file"), &expected).unwrap();
        let reader = File::open(first.join("file")).unwrap();
        cluster.run_script("rm mnt/1/file; sync mnt/1");
        kill_leader(cluster);

        // Only the sweeper frees this later orphan, so it has then visited the first one.
        cluster.run_script(
            "head -c 8M /dev/urandom > mnt/1/swept; exec 3< mnt/2/swept; rm mnt/1/swept; sync mnt/1",
        );
        wait_until(|| cluster.get_status_number("space.used_bytes") < 8 << 20);
        let mut contents = vec![0; expected.len()];
        reader.read_exact_at(&mut contents, 0).unwrap();
        assert!(contents == expected && reader.metadata().unwrap().nlink() == 0);

        crash_mount(cluster, "mount-0");
        wait_until_space_is_free(cluster);
    });
}

/// The truncating node is paused for two sweep intervals, and then competes with a sweeper and a writer. The
/// leader would evict a client that freed a block twice.
#[test]
fn sweeper_and_a_slow_truncation_free_each_block_once() {
    run_in_each_kernel_mode(
        "--set inline_data_limit=0B --set dirty_limit=64KiB",
        |cluster, [first, second, _]| {
            let truncated = create_fragmented_file(first.join("file"));
            let other = open_read_write(second.join("file"));
            std::thread::scope(|scope| {
                scope.spawn(|| truncated.set_len(0).unwrap());
                let mut samples = std::iter::repeat_with(|| other.metadata().unwrap());
                let metadata = samples.find(|metadata| metadata.len() == 0).unwrap();
                cluster.send_signal("mount-0", Signal::STOP);
                println!("paused with remaining_blocks={}", metadata.blocks());
                scope.spawn(|| other.write_all_at(b"x", 200_000).unwrap());
                std::thread::sleep(Duration::from_millis(5200));
                cluster.send_signal("mount-0", Signal::CONT);
            });
            assert!(fs::read(first.join("file")).unwrap() == [&[0; 200_000][..], b"x"].concat());
            other.set_len(0).unwrap();
            wait_until_space_is_free(cluster);
            assert_no_mount_was_fenced(cluster);
        },
    );
}
