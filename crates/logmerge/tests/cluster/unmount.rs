//! `umount` and `syncfs` of a mount made by root.

use crate::fixture::Cluster;
use crate::isolation::run_as_root;

/// Defines `start_mount`, which mounts `extra` and writes 200 files, and `kill_mount`.
const FUNCTIONS: &str = r#"
    start_mount() {
        "$0" mount --config cluster.toml extra 2>> extra.log &
        mount_id=$!
        trap 'kill -KILL $mount_id 2> /dev/null || true' EXIT
        until mountpoint -q extra; do kill -0 $mount_id; sleep 0.05; done
        for name in {1..200}; do echo text > extra/$name; done
    }
    kill_mount() { kill -KILL $mount_id 2> /dev/null || true; wait $mount_id || true; }
"#;

/// Runs `script` in its own mount namespace, so that no other test's namespace has a copy of the mount.
fn run_mount_script(script: &str) -> Cluster {
    let cluster =
        Cluster::start("--mounts 1 --servers 1 --workers 0 --set lease=4s --set commit_interval=1h");
    std::fs::write(cluster.get_path("script"), format!("{FUNCTIONS}{script}")).unwrap();
    cluster.run_script(&format!(
        r#"mkdir extra; timeout 300 unshare --mount bash -euc "$(< script)" "{}""#,
        cluster.create_command("").get_program().display()
    ));
    cluster
}

/// The stores are stopped for the first second of `command`, so a commit that it does not wait for is lost.
fn assert_command_commits(command: &str) {
    let cluster = run_mount_script(&format!(
        "start_mount
        kill -STOP $(cat store-*/pid)
        (sleep 1; kill -CONT $(cat store-*/pid)) &
        {command}
        kill_mount
        wait"
    ));
    assert_eq!(cluster.run_script("find mnt/0 -type f -exec cat {} +"), "text\n".repeat(200));
}

#[test]
fn plain_umount_returns_after_the_commit() {
    run_as_root(|| assert_command_commits("umount extra"));
}

/// Recent kernels refuse a notification with `EINVAL` once the connection has ended.
#[test]
fn unmount_with_cached_files_logs_no_failed_notification() {
    run_as_root(|| {
        let cluster = run_mount_script("start_mount; cat extra/* > /dev/null; umount extra; wait $mount_id");
        let log = std::fs::read_to_string(cluster.get_path("extra.log")).unwrap();
        assert!(!log.is_empty() && !log.contains("notification failed"), "log={log}");
    });
}

#[test]
fn syncfs_returns_after_the_commit() {
    run_as_root(|| assert_command_commits("sync --file-system extra"));
}

/// Before Linux 6.18 each call writes back a page of the loop device, and must leave one for the next.
#[test]
fn repeated_syncfs_system_call_returns_after_the_commit() {
    const COMMAND: &str = r#"python3 -c 'import ctypes, os, pathlib
for text in ["first", "second", "text\n"]:
    pathlib.Path("extra/1").write_text(text)
    assert ctypes.CDLL(None).syncfs(os.open("extra", os.O_RDONLY)) == 0'"#;
    run_as_root(|| assert_command_commits(COMMAND));
}

#[test]
fn loop_device_is_detached_after_an_unmount_a_termination_and_a_crash() {
    run_as_root(|| {
        run_mount_script(
            r#"for command in 'umount extra' 'kill $mount_id' 'kill_mount; umount --no-canonicalize extra'; do
                start_mount
                [[ $(findmnt --noheadings --output SOURCE,FSTYPE extra) == "logmerge fuseblk.logmerge" ]]
                # Reads fail after the detachment, also if another process attaches the device again.
                exec 3< /sys/dev/block/$(mountpoint --fs-devno extra)/loop/backing_file
                # Before Linux 6.18 the backing file is the root of a detached mount.
                grep -qE "memfd:logmerge|^/$" /dev/fd/3
                eval "$command"
                while cat /dev/fd/3 &> /dev/null; do sleep 0.05; done
            done"#,
        );
    });
}
