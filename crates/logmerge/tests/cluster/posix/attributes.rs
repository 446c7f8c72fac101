use std::fs;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::SystemTime;

use logmerge_rpc::messages::MAX_CLOCK_LEAD;
use rustix::fs::{XattrFlags, getxattr, listxattr, removexattr, setxattr};
use rustix::io::Errno;

use super::run_in_each_kernel_mode;
use crate::fixture::generate_contents;

/// Advances the wall clock of one process by an hour.
const CLOCK_SKEW_VARIABLES: [(&str, &str); 3] = [
    ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
    ("FAKETIME", "+1h"),
    ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
];

#[test]
fn derived_file_is_newer_than_its_input_despite_clock_skew() {
    run_in_each_kernel_mode("", |cluster, mounts| {
        cluster.stop_mount(0);
        let start_time = SystemTime::now();
        cluster.restart_nodes(&CLOCK_SKEW_VARIABLES);
        cluster.run_script("touch mnt/2/touched; echo input > mnt/0/input; cp mnt/1/input mnt/1/copied");
        cluster.run_script("test -e mnt/2/copied; touch mnt/2/touched");
        let mtimes = ["input", "copied", "touched"]
            .map(|name| mounts[1].join(name).metadata().unwrap().modified().unwrap());
        assert!(mtimes[0] > start_time + MAX_CLOCK_LEAD, "the clock is not skewed");
        assert!(mtimes[2] < SystemTime::now() + 2 * MAX_CLOCK_LEAD, "the skew is not limited");
        assert!(mtimes.is_sorted_by(|earlier, later| earlier < later), "{mtimes:?}");
    });
}

#[test]
fn inode_numbers_and_nanosecond_times_survive_a_rename_a_merge_and_a_restart() {
    run_in_each_kernel_mode("", |cluster, _| {
        cluster.run_script(
            "mkdir -p mnt/0/old/directory; cd mnt/0/old; echo contents > directory/file; ln directory/file link
            ln -s link symlink; touch -d @-1.000000001 past; touch -d @9999999999.123456789 future",
        );
        let list_attributes =
            |path| cluster.run_script(&format!("cd {path}; stat -c '%n %i %h %.9X %.9Y %.9Z' * */*"));
        let expected = list_attributes("mnt/0/old");
        assert!(
            expected.contains(" -1.000000001 ") && expected.contains(" 9999999999.123456789 "),
            "{expected}"
        );
        cluster.run_script("mv mnt/1/old mnt/1/new");
        assert_eq!(list_attributes("mnt/2/new"), expected);
        cluster.run_command("merge wait --timeout 2min");
        cluster.run_command("cluster down .");
        cluster.restart_nodes(&[]);
        assert_eq!(list_attributes("mnt/1/new"), expected);
    });
}

#[test]
fn xattrs_are_shared_and_a_call_past_a_limit_changes_nothing() {
    run_in_each_kernel_mode("", |_, mounts| {
        let [first, second, third] = &mounts.each_ref().map(|mount| mount.join("file"));
        fs::write(first, "").unwrap();
        let set_value = |name: &str, value: &[u8]| setxattr(second, name, value, XattrFlags::empty());
        let format_name = |index: usize| format!("user.{index:0250}");
        let (name, value) = (format_name(0), generate_contents(1, 1 << 16));
        setxattr(first, &name, &value, XattrFlags::CREATE).unwrap();
        assert_eq!(setxattr(second, &name, b"", XattrFlags::CREATE), Err(Errno::EXIST));
        assert_eq!(setxattr(second, "user.absent", b"", XattrFlags::REPLACE), Err(Errno::NODATA));
        assert_eq!(set_value(&name, &[0; (1 << 16) + 1]), Err(Errno::TOOBIG));
        assert_eq!(set_value(&format!("{name}x"), b""), Err(Errno::RANGE));
        assert_eq!(set_value("unknown.name", b""), Err(Errno::OPNOTSUPP));
        (1..16).for_each(|index| set_value(&format_name(index), &value).unwrap());
        assert_eq!(set_value("user.extra", b"x"), Err(Errno::NOSPC));
        (16..256).for_each(|index| set_value(&format_name(index), b"").unwrap());
        assert_eq!(set_value("user.extra", b""), Err(Errno::NOSPC));

        let mut buffer = vec![0; 1 << 16];
        assert_eq!(listxattr(third, &mut buffer[..]), Ok(1 << 16));
        assert_eq!(getxattr(third, &name, &mut buffer[..]), Ok(1 << 16));
        assert!(buffer == value);
        assert_eq!(getxattr(third, &name, &mut buffer[..1]), Err(Errno::RANGE));
        removexattr(first, &name).unwrap();
        assert_eq!(getxattr(third, &name, &mut buffer[..]), Err(Errno::NODATA));
    });
}

#[test]
fn fifo_and_socket_work_within_a_node() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        assert_eq!(
            cluster.run_script("mkfifo mnt/0/fifo; echo record > mnt/1/fifo & cat mnt/1/fifo"),
            "record\n"
        );
        let _listener = UnixListener::bind(first.join("socket")).unwrap();
        assert!(second.join("socket").metadata().unwrap().file_type().is_socket());
        fs::rename(second.join("socket"), second.join("renamed")).unwrap();
        UnixStream::connect(first.join("renamed")).unwrap();
    });
}
