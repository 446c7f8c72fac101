//! `logmerge umount`

use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, ensure};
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
        Err(error) if error.kind() == ErrorKind::NotConnected => {
            eprintln!(
                "warning: the mount's process had exited; uncommitted changes are lost (mount_point={path})"
            );
            return unmount_file_system(&mount_point, UnmountFlags::DETACH);
        }
        result => result.with_context(|| format!("commit failed (mount_point={path})"))?,
    }
    unmount_file_system(&mount_point, UnmountFlags::empty())?;
    // The daemon holds a shared lock on the uncovered directory until it exits.
    File::open(&mount_point)
        .and_then(|directory| directory.lock())
        .with_context(|| format!("wait for the mount's process failed (mount_point={path})"))
}
