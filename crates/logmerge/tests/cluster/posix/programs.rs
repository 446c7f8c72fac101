//! Unmodified programs whose steps run on different nodes.

use std::process::Command;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::run_in_each_kernel_mode;

const SOURCE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");

#[test]
fn git_repository_is_cloned_repacked_and_checked() {
    run_in_each_kernel_mode("", |cluster, _| {
        let changes = cluster.run_script(&format!(
            "export GIT_CONFIG_GLOBAL=/dev/null GIT_{{AUTHOR,COMMITTER}}_{{NAME,EMAIL}}=test
            cp -r '{SOURCE_DIRECTORY}' mnt/0/origin
            git -C mnt/0/origin init -q; git -C mnt/1/origin add .; git -C mnt/2/origin commit -qm first
            git clone -q mnt/0/origin mnt/0/linked
            git clone -q --no-local mnt/0/origin mnt/1/packed
            git -C mnt/1/origin gc -q
            for name in origin linked packed; do
                git -C mnt/2/$name fsck --strict
                git -C mnt/2/$name status --porcelain
                diff -r --exclude .git '{SOURCE_DIRECTORY}' mnt/2/$name
            done"
        ));
        assert_eq!(changes, "");
    });
}

/// `-@-1` compares times to the nanosecond.
#[test]
fn rsync_preserves_hard_links_xattrs_and_times() {
    run_in_each_kernel_mode("", |cluster, _| {
        let differences = cluster.run_script(&format!(
            "cp -a '{SOURCE_DIRECTORY}' local; ln local/Cargo.toml local/src/link; ln -s absent local/symlink
            mkfifo local/fifo; setfattr -n user.name -v value local/src local/src/link; chmod 400 local/src/link
            rsync -aHX -@-1 local/ mnt/0/first; rsync -aHX -@-1 mnt/1/first/ mnt/2/second
            rsync -aHX -@-1 --checksum --delete --dry-run --itemize-changes local/ mnt/0/second"
        ));
        assert_eq!(differences, "");
    });
}

#[test]
fn cargo_builds_and_rebuilds_only_after_a_change() {
    run_in_each_kernel_mode("", |cluster, _| {
        let output = cluster.run_script(
            r#"run_program() { (cd $1/program; CARGO_INCREMENTAL=1 cargo run --offline --target-dir target 2>&1) | grep -o 'Compiling\|.*world!'; }
            cargo new --quiet --vcs none mnt/0/program
            run_program mnt/1; run_program mnt/1
            sed -i s/Hello/Goodbye/ mnt/0/program/src/main.rs
            run_program mnt/1; mnt/2/program/target/debug/program"#,
        );
        let expected =
            "Compiling\nHello, world!\nHello, world!\nCompiling\nGoodbye, world!\nGoodbye, world!\n";
        assert_eq!(output, expected);
    });
}

/// Two processes, one on each of `writer_mounts`, each add the successor of the highest number 50 times.
fn check_sqlite_writers(journal_mode: &str, writer_mounts: &str) {
    run_in_each_kernel_mode("", |cluster, _| {
        let output = cluster.run_script(&format!(
            "sqlite3 mnt/0/database 'PRAGMA journal_mode={journal_mode}; CREATE TABLE numbers(number, padding)'
            for mount in {writer_mounts}; do
                for _ in $(seq 50); do
                    echo 'BEGIN IMMEDIATE; INSERT INTO numbers SELECT ifnull(max(number), 0) + 1, randomblob(3000) FROM numbers; COMMIT;'
                done | sqlite3 -bail -cmd '.timeout 100000' $mount/database 2>&1 &
            done
            wait
            sqlite3 mnt/2/database 'PRAGMA integrity_check; SELECT count(*), max(number) FROM numbers'"
        ));
        assert_eq!(output, format!("{journal_mode}\nok\n100|100\n"));
    });
}

#[test]
fn sqlite_with_a_rollback_journal_serializes_writers_on_two_nodes() {
    check_sqlite_writers("delete", "mnt/0 mnt/1");
}

#[test]
fn sqlite_with_a_write_ahead_log_serializes_writers_on_one_node() {
    check_sqlite_writers("wal", "mnt/1 mnt/1");
}

#[test]
fn refused_truncation_leaves_a_running_program_intact() {
    run_in_each_kernel_mode("", |cluster, [mount, ..]| {
        cluster.run_script("cp /bin/sleep mnt/0/sleep");
        let mut program = Command::new(mount.join("sleep")).arg("600").spawn().unwrap();
        let result = rustix::fs::open(mount.join("sleep"), OFlags::RDONLY | OFlags::TRUNC, Mode::empty());
        program.kill().unwrap();
        program.wait().unwrap();
        assert_eq!(result.err(), Some(Errno::TXTBSY));
        cluster.run_script("cmp /bin/sleep mnt/1/sleep");
    });
}
