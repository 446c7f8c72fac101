//! The requests that the TTLs of directories save, and the races that a missing request could hide.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::Path;
use std::time::Instant;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::directory_users::{read_metric, start_cluster};
use super::owners::run_as_user;
use super::races::find_only_winner;
use super::{get_round_count, run_as_root, run_in_each_kernel_mode, run_in_own_process};
use crate::fixture::wait_until;

const CALL_COUNT: u64 = 300;
/// In each TTL of at least 100 ms: a LOOKUP, a GETATTR and a GETXATTR for each of five directories.
const REFRESH_REQUESTS_PER_SECOND: f64 = 10.0 * 3.0 * 5.0;

/// Kernels before 7.2 request the parent's attributes after each change of its entries. Several threads use that directory here,
/// so only the second reply has a TTL.
fn count_requests_after_a_change() -> u64 {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = Vec::from_iter(release.split(['.', '-']).take(2).map(|part| part.parse::<u32>().unwrap()));
    if version[..] < [7, 2][..] { 2 } else { 0 }
}

fn run_file_lifecycle(path: &Path) {
    let final_path = path.with_extension("final");
    fs::write(path, "data").unwrap();
    fs::rename(path, &final_path).unwrap();
    fs::remove_file(final_path).unwrap();
}

/// The ordinary user owns only the last directory. Each of its walks sends a GETXATTR, since the kernel does not cache the root's ACL.
/// RELEASE and FORGET count too.
#[test]
fn calls_at_depth_five_stay_within_their_request_budgets() {
    run_as_root(|| {
        run_in_own_process(|| {
            let (cluster, change_count) = (start_cluster(""), count_requests_after_a_change());
            cluster.run_script("chmod 755 . mnt");
            for uid in [0, 7001] {
                let directory = cluster.get_path(format!("mnt/1/{uid}/b/c/d"));
                fs::create_dir_all(&directory).unwrap();
                chown(&directory, Some(uid), None).unwrap();
                let [file, absent] = ["file", "absent"].map(|name| directory.join(name));
                run_as_user(uid, || fs::write(&file, "").unwrap());
                directory.ancestors().for_each(|ancestor| assert!(ancestor.is_dir()));
                let budgets: [(&str, u64, u64, &(dyn Fn() + Sync)); 8] = [
                    ("stat of a file", 1, 2, &|| assert!(file.is_file())),
                    ("stat of an absent name", 1, 1, &|| assert!(!absent.exists())),
                    ("stat of a directory", 1, 0, &|| assert!(directory.is_dir())),
                    ("open and close", 1, 5, &|| drop(File::open(&file).unwrap())),
                    ("opendir and close", 1, 2, &|| drop(File::open(&directory).unwrap())),
                    ("chmod", 1, 2, &|| fs::set_permissions(&file, Permissions::from_mode(0o644)).unwrap()),
                    ("mkdir and rmdir", 2, 5 + 2 * change_count, &|| {
                        fs::create_dir(&absent).and_then(|()| fs::remove_dir(&absent)).unwrap()
                    }),
                    ("create, write, rename and unlink", 4, 12 + 3 * change_count, &|| {
                        run_file_lifecycle(&absent)
                    }),
                ];
                for (name, walk_count, budget, call) in budgets {
                    let budget = budget + if uid == 0 { 0 } else { walk_count };
                    let count_requests = || read_metric(&cluster, "mount-1", "fuse_requests_total");
                    let first_count = count_requests();
                    let seconds = run_as_user(uid, || {
                        let start_time = Instant::now();
                        (0..CALL_COUNT).for_each(|_| call());
                        start_time.elapsed().as_secs_f64()
                    });
                    let count = count_requests() - first_count;
                    println!("uid={uid}, call={name:?}, requests={:.2}", count as f64 / CALL_COUNT as f64);
                    let limit = budget * CALL_COUNT + ((seconds + 0.2) * REFRESH_REQUESTS_PER_SECOND) as u64;
                    assert!(count <= limit, "uid={uid}, call={name:?}, count={count}, limit={limit}");
                }
            }
        })
    });
}

#[test]
fn walks_lock_the_time_of_an_idle_directory_and_not_of_a_changing_one() {
    run_in_own_process(|| {
        let cluster = start_cluster("--set commit_interval=500ms");
        cluster.run_script("mkdir -p mnt/0/{idle,changing}");
        let count_walk_requests = |name: &str| {
            let first_count = read_metric(&cluster, "mount-1", "fuse_requests_total");
            for _ in 0..CALL_COUNT {
                assert!(!cluster.get_path(format!("mnt/1/{name}/absent")).exists());
            }
            read_metric(&cluster, "mount-1", "fuse_requests_total") - first_count
        };
        wait_until(|| count_walk_requests("idle") < CALL_COUNT * 3 / 2);

        let change_time = Instant::now();
        cluster.run_script("touch mnt/0/changing/file; sync mnt/0/changing");
        let counts = [0; 2].map(|_| count_walk_requests("changing"));
        assert!(counts[1] >= 2 * CALL_COUNT || change_time.elapsed().as_secs() >= 1, "counts={counts:?}");
    });
}

/// The kernel reports success without a request if it finds one inode under both names.
#[test]
fn renames_of_a_cached_source_to_one_target_have_one_winner() {
    run_in_each_kernel_mode("", |_, mounts| {
        for round in 0..get_round_count(60) {
            let parents = mounts.each_ref().map(|mount| mount.join(round.to_string()));
            let source = parents[round % 3].join("source");
            fs::create_dir_all(parents[round % 3].join("other")).unwrap();
            if round % 2 == 0 { fs::create_dir(source) } else { fs::write(source, "") }.unwrap();
            let target = ["target", "other/target"][round / 2 % 2];
            for parent in parents.iter().chain(&parents) {
                assert!(parent.is_dir() && parent.join("other").is_dir() && parent.join("source").exists());
            }
            find_only_winner(3, &[Errno::NOENT], |index| {
                rustix::fs::rename(parents[index].join("source"), parents[index].join(target))
            });
        }
    });
}

/// These calls send the same two requests as the lookups of one rename.
#[test]
fn file_is_found_under_its_new_name_directly_after_a_lookup_of_its_old_one() {
    run_in_each_kernel_mode("", |_, [reader, writer, _]| {
        let root = File::open(reader).unwrap();
        fs::write(writer.join("0"), "").unwrap();
        for round in 0..20 {
            let [old_name, new_name] = [round, round + 1].map(|number| number.to_string());
            let resolve = |name: &str| rustix::fs::openat(&root, name, OFlags::PATH, Mode::empty()).map(drop);
            assert_eq!(resolve(&old_name), Ok(()));
            fs::rename(writer.join(&old_name), writer.join(&new_name)).unwrap();
            // Another thread gives the root its TTL again.
            super::run_threads(1, |_| [0; 2].map(|_| root.metadata().unwrap()));
            assert_eq!(resolve(&new_name), Ok(()), "round={round}");
            assert_eq!(resolve(&old_name), Err(Errno::NOENT), "round={round}");
        }
    });
}
