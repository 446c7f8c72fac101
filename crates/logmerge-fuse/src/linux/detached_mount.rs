//! Mounts that are in no mount namespace.

use std::io;
use std::os::fd::OwnedFd;

use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};

/// Returns the root of a new mount that has no path, and ends with its last descriptor.
pub fn create_detached_mount(type_name: &str) -> io::Result<OwnedFd> {
    let context = rustix::mount::fsopen(type_name, FsOpenFlags::FSOPEN_CLOEXEC)?;
    rustix::mount::fsconfig_create(&context)?;
    Ok(rustix::mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}
