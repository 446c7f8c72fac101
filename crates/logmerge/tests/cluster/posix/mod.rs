//! POSIX behavior across mounts. Each test also runs with only the FUSE features of Linux 5.14.

mod appends;
mod attributes;
mod conformance;
mod contents;
#[cfg(target_arch = "x86_64")]
mod delayed_replies;
mod deletion;
mod directory_moves;
mod directory_users;
mod fences;
mod file_ttls;
mod hard_links;
mod kernel_cache;
pub mod killed_mounts;
mod lease_expiry;
mod limits;
mod listings;
mod locks;
mod mappings;
mod mount_options;
mod mount_points;
mod name_cache;
mod names;
mod owners;
mod padding;
mod page_cache;
mod permissions;
mod pid_namespaces;
mod pipelines;
mod programs;
mod races;
mod removed_inodes;
mod sizes;
mod submounts;
mod working_directories;

use std::path::PathBuf;
use std::sync::Arc;

use logmerge_model::{ModelRun, PosixTarget};
use rustix::process::Signal;

use crate::fixture::Cluster;
use crate::isolation::{run_as_root, run_in_own_process};

type Mounts = [PathBuf; 3];

/// `options` are those of `cluster up`.
fn run_in_each_kernel_mode(options: &str, test: impl Fn(&Cluster, &Mounts)) {
    run_in_own_process(|| {
        for kernel_option in ["", "--mount-option --legacy-kernel"] {
            println!("kernel_option={kernel_option:?}");
            // The path of a Unix socket has at most 107 bytes.
            let cluster = Cluster::create_named_directory("")
                .start_nodes(&format!("--mounts 3 {options} {kernel_option}"));
            test(&cluster, &[0, 1, 2].map(|index| cluster.get_path(format!("mnt/{index}"))));
            cluster.run_command("fsck");
        }
    })
}

/// Calls `function` with each index below `thread_count`, on that many threads.
fn run_threads<T: Send>(thread_count: usize, function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let function = &function;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || function(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Calls `foreground` once. Meanwhile each of `thread_count` threads repeatedly calls `background` with its index
/// and a round number.
fn run_with_background(
    thread_count: usize,
    background: impl Fn(usize, usize) + Sync,
    foreground: impl FnOnce(),
) {
    std::thread::scope(|scope| {
        // Dropped on a panic too.
        let foreground_guard = Arc::new(());
        for index in 0..thread_count {
            let (guard, background) = (Arc::downgrade(&foreground_guard), &background);
            scope.spawn(move || {
                (0..).take_while(|_| guard.strong_count() > 0).for_each(|round| background(index, round))
            });
        }
        foreground();
    });
}

/// Calls `remove` while another thread exchanges `paths`, with a delay that depends on `round`.
fn race_with_exchange(round: usize, paths: [PathBuf; 2], remove: impl Fn() + Sync) {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    run_threads(2, |index| {
        std::thread::sleep(std::time::Duration::from_micros((round * [7919, 613][index] % 2000) as u64));
        if index == 0 {
            return remove();
        }
        let result = renameat_with(CWD, &paths[0], CWD, &paths[1], RenameFlags::EXCHANGE);
        assert!(matches!(result, Ok(()) | Err(rustix::io::Errno::NOENT)), "round={round}, result={result:?}");
    });
}

/// The rounds of a race: `default_count`, unless `LOGMERGE_RACE_ROUNDS` is set.
fn get_round_count(default_count: usize) -> usize {
    std::env::var("LOGMERGE_RACE_ROUNDS").map_or(default_count, |count| count.parse().unwrap())
}

fn kill_leader(cluster: &Cluster) {
    cluster.send_signal(&format!("server-{}", cluster.get_status_number("leader")), Signal::KILL);
}

/// Ends the refusals that follow a fence, for the mount that contains `path`.
fn resume_mount(path: &std::path::Path) {
    rustix::fs::setxattr(path, "system.logmerge.resume", b"", rustix::fs::XattrFlags::empty()).unwrap();
}

#[track_caller]
fn assert_no_mount_was_fenced(cluster: &Cluster) {
    assert_eq!(cluster.run_script("stat mnt/*/. >/dev/null; sed -n '/was fenced/p' mount-*/log"), "");
}

fn open_read_write(path: PathBuf) -> std::fs::File {
    std::fs::File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

#[test]
fn operations_spread_over_mounts_match_model() {
    run_in_each_kernel_mode("--set merge_interval=200ms", |cluster, mounts| {
        let (mut run, mut target) = (ModelRun::new(1), PosixTarget::new(mounts.to_vec()));
        futures::executor::block_on(async {
            run.run_steps(&mut target, 2000).await.unwrap();
            assert!(cluster.get_status_number("main_tree.items") > 0, "no merge ran during the operations");
            cluster.run_command("merge wait --timeout 2min");
            run.verify_tree(&mut target).await.unwrap();
        });
    });
}
