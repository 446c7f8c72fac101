//! Other ways to mount the file system, and file systems on top of it.

use rustix::process::Signal;

use super::run_as_root;
use crate::fixture::Cluster;

/// Returns a cluster whose second mount has `option`, and starts after `setup_script`.
fn start_second_mount(setup_script: &str, option: &str) -> Cluster {
    let cluster = Cluster::start("--mounts 1 --servers 1 --workers 0");
    cluster.run_script(setup_script);
    cluster.start_nodes(&format!("--mounts 2 --mount-option={option}"))
}

#[test]
fn read_only_mount_refuses_changes_and_follows_other_nodes() {
    let cluster = start_second_mount("echo first > mnt/0/file", "--read-only");
    let errors = cluster.run_script(
        "cd mnt/1; { echo >> file || touch new || mkdir new || rm file || chmod 0 file || true; } 2>&1",
    );
    assert_eq!(errors.matches("Read-only file system").count(), 5, "{errors}");
    let output = cluster.run_script(
        "exec 3< mnt/1/file; cat <&3; echo second >> mnt/0/file; cat <&3; echo 3 > mnt/0/file; cat /dev/fd/3",
    );
    assert_eq!(output, "first\nsecond\n3\n");
    cluster.stop_mount(1);
}

#[test]
fn mount_of_a_subdirectory_follows_its_changes_its_rename_and_moves_within_it() {
    let cluster = start_second_mount("mkdir -p mnt/0/top/sub/{a/b,c}", "--subdirectory=/top/sub");
    let output = cluster.run_script(
        r#"whole=$PWD/mnt/0 part=$PWD/mnt/1
        [[ $(stat -c %i "$part") == $(stat -c %i "$whole/top/sub") ]]
        chmod 710 "$whole/top/sub"; stat -c %a "$part"
        mv "$whole/top/sub" "$whole/renamed"
        echo text > "$part/file"; cat "$whole/renamed/file"
        rm "$whole/renamed/file"; [[ ! -e $part/file ]]
        cd "$part/a/b"; mv "$whole/renamed/a" "$whole/renamed/c"
        [[ $(readlink /proc/self/cwd) == "$part/c/a/b" ]]
        ls "$part"; cd /; rm -r "$whole/renamed""#,
    );
    assert_eq!(output, "710\ntext\nc\n");
    cluster.stop_mount(1);
    cluster.assert_command_fails("mount mnt/1 --subdirectory absent", "open subdirectory failed");
}

#[test]
fn second_mount_process_is_refused_while_the_first_waits_for_a_leader() {
    let cluster = Cluster::start("--mounts 0 --servers 1 --workers 0");
    cluster.run_script("mkdir extra");
    cluster.send_signal("server-0", Signal::KILL);
    let log = std::fs::File::create(cluster.get_path("extra.log")).unwrap();
    let mut process = cluster.create_command("mount extra").stderr(log).spawn().unwrap();
    crate::fixture::wait_until(|| cluster.run_script("cat extra.log").contains("connecting"));
    cluster.assert_command_fails("mount extra --timeout 1s", "already waiting");
    process.kill().unwrap();
    process.wait().unwrap();
}

#[test]
fn inode_counts_follow_merged_files() {
    let cluster = Cluster::start("--mounts 1 --servers 1");
    cluster.run_script("touch mnt/0/{1..1000}; sync mnt/0");
    cluster.run_command("merge wait --timeout 2min");
    let status = rustix::fs::statvfs(cluster.get_path("mnt/0")).unwrap();
    assert_eq!(status.f_files - status.f_ffree, 1001);
    assert!(status.f_ffree > status.f_bavail);
}

#[test]
fn overlay_refuses_an_upper_layer_on_a_mount() {
    run_as_root(|| {
        let cluster = Cluster::start("--mounts 1 --servers 1 --workers 0");
        let output = cluster.run_script(
            "mkdir mnt/0/{upper,work} lower merged; echo text > mnt/0/upper/file
            unshare --mount mount -t overlay none -o lowerdir=lower,upperdir=mnt/0/upper,workdir=mnt/0/work merged || echo refused",
        );
        assert_eq!(output, "refused\n");
        let [source, target] = ["mnt/0/upper/file", "mnt/0/upper/new"].map(|path| cluster.get_path(path));
        let (directory, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::WHITEOUT);
        assert_eq!(
            rustix::fs::renameat_with(directory, source, directory, target, flags),
            Err(rustix::io::Errno::INVAL)
        );
        assert_eq!(cluster.run_script("cd mnt/0/upper; grep -r ."), "file:text\n");
    });
}

/// `old_upper` has a whiteout, as the upper layers of earlier versions do.
#[test]
fn overlay_has_its_lower_layers_on_a_mount() {
    run_as_root(|| {
        let cluster = Cluster::start("--mounts 2 --servers 1 --workers 0");
        let output = cluster.run_script(
            r#"mkdir -p mnt/1/{lower/directory,old_upper} layers merged
            for name in changed removed renamed hidden directory/file; do echo old > mnt/1/lower/$name; done
            mknod mnt/1/old_upper/hidden c 0 0
            unshare --mount bash -euc '
                mount -t tmpfs none layers; mkdir layers/{upper,work}
                mount -t overlay none -o lowerdir=mnt/0/old_upper:mnt/0/lower,upperdir=layers/upper,workdir=layers/work merged
                cd merged
                echo new >> changed; rm -r removed directory; mv renamed moved; mkdir directory
                grep -r . | sort'
            cat mnt/1/lower/changed"#,
        );
        assert_eq!(output, "changed:new\nchanged:old\nmoved:old\nold\n");
        cluster.run_command("fsck");
    });
}
