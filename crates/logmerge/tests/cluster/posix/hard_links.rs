//! The kernel keeps its own link count, and refuses `link` when that is 0.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::{get_round_count, run_in_each_kernel_mode, run_threads, run_with_background};

/// Links `input` to `name`, and removes that link with `unlink` or by renaming another file over it.
fn add_and_remove_link(mount: &Path, name: &str, uses_rename: bool) {
    let (path, replacement) = (mount.join(name), mount.join(format!("{name}.new")));
    fs::hard_link(mount.join("input"), &path).expect("input exists");
    if uses_rename {
        fs::write(&replacement, "").unwrap();
        fs::rename(replacement, &path).unwrap();
    }
    fs::remove_file(path).unwrap();
}

fn run_concurrent_links(mount_count: usize, round_count: usize, uses_rename: bool) {
    run_in_each_kernel_mode("", |_, mounts| {
        fs::write(mounts[0].join("input"), "").unwrap();
        let get_link_count = |index: usize| mounts[index].join("input").metadata().unwrap().nlink() as usize;
        let thread_count = 3 * mount_count;
        let run_rounds = |index: usize| {
            for _ in 0..get_round_count(round_count) {
                add_and_remove_link(&mounts[index % mount_count], &index.to_string(), uses_rename);
            }
        };
        run_with_background(
            mount_count,
            |index, _| assert!((1..=thread_count + 1).contains(&get_link_count(index))),
            || drop(run_threads(thread_count, run_rounds)),
        );
        assert_eq!([0, 1, 2].map(get_link_count), [1; 3]);
    });
}

#[test]
fn link_succeeds_during_unlink_of_another_link() {
    run_concurrent_links(1, 1000, false);
}

#[test]
fn link_succeeds_during_rename_over_another_link() {
    run_concurrent_links(1, 1000, true);
}

#[test]
fn link_succeeds_during_unlinks_on_every_node() {
    run_concurrent_links(3, 30, false);
}

/// The writes make the kernel discard the reply that reports the other node's link.
#[test]
fn link_succeeds_during_unlink_of_a_link_from_another_node() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let input = File::create(first.join("input")).unwrap();
        run_with_background(
            3,
            |index, _| match index {
                0 => add_and_remove_link(first, "local", false),
                _ => input.write_all_at(b"x", 0).unwrap(),
            },
            || {
                for _ in 0..get_round_count(50) {
                    fs::hard_link(second.join("input"), second.join("remote")).unwrap();
                    fs::remove_file(first.join("remote")).unwrap();
                }
            },
        );
    });
}

/// `statx` for the link count alone uses the kernel's copy if that is valid.
#[test]
fn link_count_is_exact_after_unlink() {
    run_in_each_kernel_mode("", |_, [mount, ..]| {
        let input = mount.join("input");
        fs::write(&input, "").unwrap();
        let get_link_count = || statx(CWD, &input, AtFlags::empty(), StatxFlags::NLINK).unwrap().stx_nlink;
        run_with_background(
            3,
            |_, _| assert!((1..=2).contains(&get_link_count())),
            || {
                for round in 0..get_round_count(1000) {
                    add_and_remove_link(mount, "link", round % 2 == 1);
                    assert_eq!(get_link_count(), 1, "round={round}");
                }
            },
        );
    });
}

/// The kernel decrements the count of the file that it looked up, although the name now belongs to another.
#[test]
fn file_that_another_node_moves_away_during_an_unlink_keeps_its_link_count() {
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        for round in 0..get_round_count(200) {
            let [name, other] = ["name", "other"].map(|prefix| format!("{prefix}{round}"));
            [&name, &other].iter().for_each(|name| fs::write(remote.join(name), "").unwrap());
            let file = File::open(local.join(&name)).unwrap();
            super::race_with_exchange(round, [&name, &other].map(|name| remote.join(name)), || {
                fs::remove_file(local.join(&name)).unwrap()
            });
            // `link` uses this copy of the count.
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            let status = statx(&file, "", flags, StatxFlags::BASIC_STATS).unwrap();
            if remote.join(&other).metadata().unwrap().ino() == status.stx_ino {
                assert_eq!(status.stx_nlink, 1, "round={round}");
            }
        }
    });
}
