//! Conflicting calls on several nodes. Each kernel checks its call against names that another node is changing.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Barrier;

use rustix::fs::{
    AtFlags, Mode, OFlags, RenameFlags, linkat, mkdirat, openat, renameat, renameat_with, symlinkat,
};
use rustix::io::{Errno, Result};

use super::{run_in_each_kernel_mode, run_threads};

const ROUND_COUNT: usize = 100;

/// Requires that one call succeeds, and that the others fail with one of `expected_errors`. Returns its index.
#[track_caller]
pub fn find_only_winner(
    thread_count: usize,
    expected_errors: &[Errno],
    call: impl Fn(usize) -> Result<()> + Sync,
) -> usize {
    let barrier = Barrier::new(thread_count);
    let results = run_threads(thread_count, |index| {
        barrier.wait();
        call(index)
    });
    let loser_count =
        results.iter().filter(|result| result.is_err_and(|error| expected_errors.contains(&error))).count();
    let winner = results.iter().position(Result::is_ok).filter(|_| loser_count == thread_count - 1);
    winner.unwrap_or_else(|| panic!("expected one winner (results={results:?})"))
}

/// Adds `name` to `directory` with one of five system calls. `source` is an existing file.
fn add_name(call_index: usize, source: &Path, directory: &File, name: &str) -> Result<()> {
    match call_index % 5 {
        0 => openat(directory, name, OFlags::CREATE | OFlags::EXCL, Mode::RWXU).map(drop),
        1 => mkdirat(directory, name, Mode::RWXU),
        2 => symlinkat(source, directory, name),
        3 => linkat(directory, source, directory, name, AtFlags::empty()),
        _ => renameat_with(directory, source, directory, name, RenameFlags::NOREPLACE),
    }
}

#[test]
fn exclusive_creation_of_a_name_has_one_winner() {
    run_in_each_kernel_mode("", |_, mounts| {
        let roots = mounts.each_ref().map(|mount| File::open(mount).unwrap());
        for round in 0..ROUND_COUNT {
            let sources = [0, 1, 2].map(|index| mounts[index].join(format!("source-{round}-{index}")));
            sources.iter().for_each(|source| fs::write(source, "").unwrap());
            find_only_winner(3, &[Errno::EXIST], |index| {
                add_name(round, &sources[index], &roots[index], &round.to_string())
            });
        }
    });
}

#[test]
fn rmdir_and_a_new_name_in_the_directory_have_one_winner() {
    run_in_each_kernel_mode("", |_, mounts| {
        for round in 0..ROUND_COUNT {
            let directories = mounts.each_ref().map(|mount| mount.join(round.to_string()));
            let source = mounts[1].join(format!("source-{round}"));
            fs::write(&source, "").unwrap();
            fs::create_dir(&directories[round % 3]).unwrap();
            let directory = File::open(&directories[1]).unwrap();
            let winner = find_only_winner(2, &[Errno::NOTEMPTY, Errno::NOENT], |index| match index {
                0 => rustix::fs::rmdir(&directories[0]),
                _ => add_name(round, &source, &directory, "name"),
            });
            let entry_count = directories[2].read_dir().ok().map(Iterator::count);
            assert_eq!(entry_count, (winner == 1).then_some(1));
            assert!(winner == 1 || source.exists());
        }
    });
}

#[test]
fn renames_of_one_source_have_one_winner() {
    run_in_each_kernel_mode("", |_, mounts| {
        fs::create_dir(mounts[0].join("queue")).unwrap();
        for round in 0..ROUND_COUNT {
            add_name(round % 2, Path::new(""), &File::open(mounts[round % 3].join("queue")).unwrap(), "job")
                .unwrap();
            let winner = find_only_winner(3, &[Errno::NOENT], |index| {
                rustix::fs::rename(
                    mounts[index].join("queue/job"),
                    mounts[index].join(format!("{round}-{index}")),
                )
            });
            assert!(mounts[0].join(format!("{round}-{winner}")).exists());
        }
        assert_eq!(mounts[0].read_dir().unwrap().count(), ROUND_COUNT + 1);
    });
}

#[test]
fn renames_of_two_directories_into_each_other_form_no_cycle() {
    const NAMES: [&str; 2] = ["x", "y"];
    run_in_each_kernel_mode("", |_, mounts| {
        for round in 0..ROUND_COUNT {
            let get_path = |index: usize, name| mounts[index].join(round.to_string()).join(name);
            NAMES
                .iter()
                .for_each(|name| fs::create_dir_all(get_path(round % 3, *name).join("child")).unwrap());
            // An open descriptor still refers to the destination after it has moved.
            let destinations =
                [0, 1].map(|index| File::open(get_path(index, NAMES[1 - index]).join("child")).unwrap());
            let winner = find_only_winner(2, &[Errno::INVAL], |index| {
                renameat(rustix::fs::CWD, get_path(index, NAMES[index]), &destinations[index], "moved")
            });
            for index in 0..3 {
                assert!(get_path(index, NAMES[1 - winner]).join("child/moved/child").is_dir());
            }
        }
    });
}
