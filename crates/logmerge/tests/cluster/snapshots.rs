//! `logmerge snapshot` and `logmerge mount --snapshots`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde_json::{Value, json};

use crate::fixture::{Cluster, generate_contents, wait_until};
use crate::isolation::run_as_root;

const FUNCTIONS: &str = r#"
export LC_ALL=C
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
run_as() { setpriv --reuid "$1" --regid "$1" --clear-groups bash -euc "$2"; }
assert_fails() { [[ $("${@:2}" 2>&1) == *"$1"* ]] || { echo "expected=$1: ${*:2}" >&2; exit 1; }; }
describe_tree() (
    cd "$1"
    find . -printf '%p %y %m %U:%G %n %s %T@ %l\n' | sort
    find . -type f -print0 | sort -z | xargs -0 cksum
    find . -print0 | sort -z | xargs -0 getfattr --no-dereference --dump --match - --encoding hex
)
"#;

/// Serves the directory `snapshots` of a cluster.
pub struct SnapshotMount(Child);

impl SnapshotMount {
    pub fn start(cluster: &Cluster) -> Self {
        let path = cluster.get_path("snapshots");
        std::fs::create_dir_all(&path).unwrap();
        let mut command = cluster.create_command("mount --snapshots snapshots");
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?)) };
        let mut mount = Self(command.spawn().unwrap());
        wait_until(|| {
            assert_eq!(mount.0.try_wait().unwrap(), None, "the snapshot mount has exited");
            is_mounted(cluster)
        });
        mount
    }
}

impl Drop for SnapshotMount {
    fn drop(&mut self) {
        if self.0.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        }
        let status = self.0.wait().unwrap();
        assert!(status.success() || std::thread::panicking(), "the snapshot mount failed ({status})");
    }
}

fn is_mounted(cluster: &Cluster) -> bool {
    let mut command = Command::new("findmnt");
    command.arg("--mountpoint").arg(cluster.get_path("snapshots")).output().unwrap().status.success()
}

#[track_caller]
fn run_script(cluster: &Cluster, script: &str) -> String {
    cluster.run_script(&format!("{FUNCTIONS}{script}"))
}

fn run_json_command(cluster: &Cluster, arguments: &str) -> Value {
    serde_json::from_str(&cluster.run_command(&format!("snapshot {arguments} --json"))).unwrap()
}

fn list_snapshots(cluster: &Cluster) -> Vec<Value> {
    run_json_command(cluster, "list")["snapshots"].as_array().unwrap().clone()
}

#[test]
fn user_restores_a_removed_tree_and_reads_only_what_its_permissions_allowed() {
    run_as_root(|| {
        // No timer commits the changes.
        let cluster = Cluster::start("--set commit_interval=1h");
        let mount = SnapshotMount::start(&cluster);
        let expected_tree = run_script(
            &cluster,
            r#"chmod 755 .; install -d -o 1001 -g 1001 mnt/0/home
            run_as 1001 'mkdir -p mnt/0/home/tree/{many,private}; cd mnt/0/home/tree
                head -c 3000000 /dev/urandom > large; head -c 20000 /dev/urandom > small; ln small many/link
                echo data | dd of=sparse bs=1M seek=40 status=none; truncate -s 50M sparse
                touch many/{1..1100}; ln -s ../small many/symlink; mkfifo fifo; setfattr -n user.origin -v lab small
                echo secret | tee private/file denied granted > /dev/null
                chmod 700 private; chmod 644 denied; chmod 600 granted
                setfacl -m u:1002:- denied; setfacl -m u:1002:r granted; setfacl -d -m g:2000:rx private'
            describe_tree mnt/0/home/tree"#,
        );
        assert!(expected_tree.contains("system.posix_acl_default") && expected_tree.contains("user.origin"));
        cluster.run_script("echo unsynced > mnt/1/other; setfattr -n trusted.name -v value mnt/1/other");
        assert_eq!(run_json_command(&cluster, "create first")["missing_clients"], json!([]));
        cluster.run_script("rm -rf mnt/1/home/tree");
        cluster.run_command("snapshot create second");

        assert_eq!(
            cluster.run_script("ls snapshots snapshots/second/home | xargs"),
            "snapshots: first second snapshots/second/home:\n"
        );
        assert_eq!(run_script(&cluster, "describe_tree snapshots/first/home/tree"), expected_tree);
        let restore =
            "run_as 1001 'cp -a snapshots/first/home/tree mnt/1/home'; describe_tree mnt/1/home/tree";
        assert_eq!(run_script(&cluster, restore), expected_tree);
        run_script(
            &cluster,
            r#"[[ mnt/1/home/tree/small -ef mnt/1/home/tree/many/link && ! snapshots/first/other -ef snapshots/second/other ]]
            (( $(stat -c %b mnt/1/home/tree/sparse) <= 256 ))
            [[ $(< snapshots/first/other) == unsynced && $(getfattr -m - snapshots/first/other) == *trusted.name* ]]
            [[ -z $(run_as 1002 'getfattr -m - snapshots/first/other') ]]
            cd snapshots/first/home/tree
            [[ $(run_as 1002 'cat granted') == secret && $(run_as 1003 'cat denied') == secret ]]
            for path in denied private/file; do assert_fails 'Permission denied' run_as 1002 "cat $path"; done
            assert_fails 'Permission denied' run_as 1003 'cat granted'
            for command in 'touch new' 'rm small' 'chmod 0 small' 'tee -a small' 'mkdir ../../../new'; do
                assert_fails 'Read-only file system' $command < /dev/null
            done"#,
        );
        drop(mount);
        assert!(!is_mounted(&cluster));
        cluster.run_command("fsck");
    })
}

#[test]
fn mount_follows_creations_and_deletions_through_a_failover_and_a_dead_store() {
    run_as_root(|| {
        let cluster = Cluster::start("--mounts 1");
        let mut mount = SnapshotMount::start(&cluster);
        let create_snapshot = |seed| {
            std::fs::write(cluster.get_path("mnt/0/file"), generate_contents(seed, 1 << 20)).unwrap();
            cluster.run_command("snapshot create daily");
        };
        let path = cluster.get_path("snapshots/daily/file");
        assert!(!path.exists());
        create_snapshot(0);
        let unread_file = File::open(&path).unwrap();
        cluster.run_command("snapshot delete daily");
        wait_until(|| !path.exists());
        assert_eq!(cluster.run_script("ls -a snapshots"), ".\n..\n");

        create_snapshot(1);
        let error = unread_file.read_at(&mut [0; 16], 0).unwrap_err();
        assert_eq!(Errno::from_io_error(&error), Some(Errno::STALE));
        drop(unread_file);
        cluster.send_signal(&format!("server-{}", cluster.get_status_number("leader")), Signal::KILL);
        cluster.send_signal("store-0", Signal::KILL);
        assert!(std::fs::read(&path).unwrap() == generate_contents(1, 1 << 20));
        cluster.run_command("snapshot create later");
        assert!(cluster.get_path("snapshots/later/file").exists());

        cluster.run_command("umount snapshots");
        // Removing a mount point detaches its copies in the mount namespaces of other tests.
        cluster.run_script("rmdir snapshots");
        assert!(mount.0.wait().unwrap().success());
    })
}

#[test]
fn schedule_keeps_its_newest_snapshots_and_invalid_input_changes_nothing() {
    let cluster = Cluster::start("--mounts 0");
    let first_id = run_json_command(&cluster, "create manual")["id"].as_u64().unwrap();
    for (arguments, expected_message) in [
        ("snapshot create manual", "manual"),
        ("snapshot create a/b", "must start with an ASCII letter or digit"),
        ("snapshot create ..", "must start with an ASCII letter or digit"),
        (&format!("snapshot create {}", "a".repeat(129)), "1 to 128 bytes"),
        ("snapshot delete manual missing", "no such snapshot"),
        ("snapshot schedule set often --every 500ms --keep 1", "whole number of seconds"),
        ("snapshot schedule set often --every 1h --keep 0", "must keep 1 to"),
        ("snapshot schedule set often --every 1h", "--keep"),
        ("snapshot schedule remove often", "no such schedule"),
        ("mount --snapshots . --subdirectory home", "cannot be used with"),
    ] {
        cluster.assert_command_fails(arguments, expected_message);
    }
    assert_eq!(list_snapshots(&cluster).len(), 1);
    assert_eq!(run_json_command(&cluster, "schedule list"), json!([]));

    cluster.run_command("snapshot schedule set often --every 1s --keep 2");
    let schedule = &run_json_command(&cluster, "schedule list")[0];
    assert_eq!(
        [&schedule["name"], &schedule["interval_seconds"], &schedule["keep_count"]],
        [&json!("often"), &json!(1), &json!(2)]
    );
    wait_until(|| {
        list_snapshots(&cluster).get(1).is_some_and(|oldest| oldest["id"].as_u64() > Some(first_id + 1))
    });
    cluster.run_command("snapshot schedule remove often");
    let snapshots = list_snapshots(&cluster);
    // The oldest is deleted after the next has been created.
    assert!((3..=4).contains(&snapshots.len()), "snapshots={snapshots:?}");
    assert_eq!([&snapshots[0]["name"], &snapshots[1]["schedule"]], ["manual", "often"]);
}
