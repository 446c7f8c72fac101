//! Lets `logmerge umount` find the process of one mount.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// An unlisted xattr of the root, with the value `PID_NAMESPACE_INODE PROCESS_ID`.
pub const PROCESS_XATTR_NAME: &str = "system.logmerge.process";

fn get_pid_namespace() -> io::Result<u64> {
    Ok(std::fs::metadata("/proc/self/ns/pid")?.ino())
}

/// Returns the value of [`PROCESS_XATTR_NAME`].
pub fn describe_own_process() -> Option<String> {
    Some(format!("{} {}", get_pid_namespace().ok()?, std::process::id()))
}

/// Returns a pidfd of the process that serves `mount_point`, or `None` if that is in another PID namespace, has exited,
/// or is of version 0.2.0 or older.
pub fn open_mount_process(mount_point: &Path) -> Option<OwnedFd> {
    let mut buffer = [0; 64];
    let length = rustix::fs::getxattr(mount_point, PROCESS_XATTR_NAME, &mut buffer).ok()?;
    let process_id =
        str::from_utf8(&buffer[..length]).ok()?.strip_prefix(&format!("{} ", get_pid_namespace().ok()?))?;
    pidfd_open(Pid::from_raw(process_id.parse().ok().filter(|id| *id > 0)?)?, PidfdFlags::empty()).ok()
}
