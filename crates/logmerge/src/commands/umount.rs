//! `logmerge umount`

use std::fs::File;
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::inotify;
use rustix::mount::UnmountFlags;

use crate::mount_table::{is_mounted, resolve_mount_point, unmount_file_system};

const EXAMPLES: &str =
    "Returns after the mount's last commit. Fails, and leaves the mount in service, if it is in use.

Examples:
  logmerge umount /mnt/shared";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The directory that was given to `logmerge mount`
    mount_point: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mount_point = resolve_mount_point(&arguments.mount_point)?;
    let path = mount_point.display();
    ensure!(is_mounted(&mount_point)?, "no logmerge file system is mounted (mount_point={path})");
    // The daemon also commits when it exits, but only `fsync` can report a failure to this process.
    match File::open(&mount_point).and_then(|root| root.sync_all()) {
        // A request that is queued when the connection ends fails with `ECONNABORTED`.
        Err(error) if matches!(error.kind(), ErrorKind::NotConnected | ErrorKind::ConnectionAborted) => {
            eprintln!(
                "warning: the mount's process had exited; uncommitted changes are lost (mount_point={path})"
            );
            return unmount_file_system(&mount_point, UnmountFlags::DETACH);
        }
        result => result.with_context(|| format!("commit failed (mount_point={path})"))?,
    }
    let shutdown_events =
        watch_shutdown(&mount_point).with_context(|| format!("inotify watch failed (mount_point={path})"))?;
    unmount_file_system(&mount_point, UnmountFlags::empty())?;
    if rustix::io::ioctl_fionread(&shutdown_events)? == 0 {
        eprintln!(
            "note: the mount's process still serves a bind mount or another mount namespace (mount_point={path})"
        );
        return Ok(());
    }
    // The daemon holds a shared lock on the uncovered directory until it exits.
    File::open(&mount_point)
        .and_then(|directory| directory.lock())
        .with_context(|| format!("wait for the mount's process failed (mount_point={path})"))
}

/// Returns a descriptor that has an `IN_UNMOUNT` event once the last mount of the file system has been unmounted.
fn watch_shutdown(mount_point: &Path) -> rustix::io::Result<OwnedFd> {
    let events = inotify::init(inotify::CreateFlags::CLOEXEC)?;
    // Every watch reports `IN_UNMOUNT`. The mask must not be empty, and the root is never deleted.
    inotify::add_watch(&events, mount_point, inotify::WatchFlags::DELETE_SELF)?;
    Ok(events)
}
