//! Mounts with the type `fuseblk`, for which `umount` waits for the reply to DESTROY, and `syncfs` sends SYNCFS.
//!
//! That type needs a block device, which it only syncs. Each mount gets a loop device that the kernel detaches
//! after the unmount, or when this process exits before it has mounted. See `journal/unmount.md`.

use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use linux_raw_sys::loop_device::{LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags};
use rustix::thread::UnshareFlags;

use crate::linux::detached_mount::create_detached_mount;
use crate::options::MountOptions;

/// The source and the subtype in the mount table.
pub const FILE_SYSTEM_NAME: &str = "logmerge";
/// Each attempt can lose a free device to another process.
const MAX_ATTACH_ATTEMPTS: usize = 1024;

/// Creates a mount for all users. Returns the FUSE device, and the mount for [`attach_mount`].
///
/// Closing the latter would wait for the reply to DESTROY, so until a session is running only the exit of the process may close it.
/// `attach_device` creates the node of a loop device in that directory. Its result is kept until the device is mounted.
pub fn mount_on_loop_device<T>(
    options: &MountOptions,
    attach_device: impl FnOnce(&OwnedFd) -> io::Result<T>,
) -> io::Result<(OwnedFd, ManuallyDrop<OwnedFd>)> {
    let node_directory = create_detached_mount("tmpfs")?;
    let _loop_device = attach_device(&node_directory)
        .map_err(|error| io::Error::new(error.kind(), format!("attach loop device failed: {error}")))?;
    let (fuse_device, context) = create_fuse_context("fuseblk", FILE_SYSTEM_NAME, options)?;
    rustix::mount::fsconfig_set_string(&context, "blksize", rustix::param::page_size().to_string())?;
    // The device's path is relative, so that the source in the mount table equals the one in `/etc/fstab`.
    let create_superblock = || {
        // SAFETY: only this thread's working directory is unshared, and no descriptor.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }?;
        rustix::process::fchdir(&node_directory)?;
        rustix::mount::fsconfig_create(&context)
    };
    std::thread::scope(|scope| scope.spawn(create_superblock).join()).expect("system calls do not panic")?;
    Ok((fuse_device, ManuallyDrop::new(create_mount(&context, options)?)))
}

/// Returns a new FUSE device, and the context of a file system on it that is open to all users.
pub fn create_fuse_context(
    type_name: &str,
    subtype: &str,
    options: &MountOptions,
) -> io::Result<(OwnedFd, OwnedFd)> {
    let fuse_device = File::options().read(true).write(true).open("/dev/fuse")?;
    let context = rustix::mount::fsopen(type_name, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (key, value) in [
        ("source", FILE_SYSTEM_NAME),
        ("subtype", subtype),
        ("fd", &fuse_device.as_raw_fd().to_string()),
        ("rootmode", "40000"),
        ("user_id", "0"),
        ("group_id", "0"),
    ] {
        rustix::mount::fsconfig_set_string(&context, key, value)?;
    }
    for key in ["allow_other", "default_permissions", if options.read_only { "ro" } else { "rw" }] {
        rustix::mount::fsconfig_set_flag(&context, key)?;
    }
    Ok((fuse_device.into(), context))
}

/// Returns a detached mount of the superblock of `context`.
pub fn create_mount(context: &OwnedFd, options: &MountOptions) -> io::Result<OwnedFd> {
    let mut attributes = MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    attributes.set(MountAttrFlags::MOUNT_ATTR_RDONLY, options.read_only);
    attributes.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, options.noexec);
    attributes.set(MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW, options.nosymfollow);
    Ok(rustix::mount::fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}

pub fn attach_mount(detached_mount: OwnedFd, mount_point: &Path) -> io::Result<()> {
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS;
    Ok(rustix::mount::move_mount(detached_mount, "", CWD, mount_point, flags)?)
}

/// Returns an open loop device, whose node is `FILE_SYSTEM_NAME` in `node_directory`.
pub fn attach_loop_device(node_directory: &OwnedFd, backing_file: &OwnedFd) -> io::Result<OwnedFd> {
    let control_device = File::open("/dev/loop-control")?;
    // SAFETY: zeros are a valid `loop_config`.
    let mut config: loop_config = unsafe { std::mem::zeroed() };
    (config.fd, config.info.lo_flags) = (backing_file.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR as u32);
    let check_result = |result: i32| u32::try_from(result).map_err(|_| io::Error::last_os_error());
    let try_attach = || {
        // SAFETY: this request takes no argument.
        let index = check_result(unsafe { libc::ioctl(control_device.as_raw_fd(), LOOP_CTL_GET_FREE as _) })?;
        let device = open_loop_device(node_directory, index)?;
        // SAFETY: this request reads one `loop_config`.
        check_result(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &config) })?;
        io::Result::Ok(device)
    };
    let is_conflict = |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO));
    (std::iter::repeat_with(try_attach).take(MAX_ATTACH_ATTEMPTS))
        .find(|result| !result.as_ref().is_err_and(is_conflict))
        .unwrap_or(Err(io::ErrorKind::ResourceBusy.into()))
}

/// Does not use `/dev`, which in a container lacks the devices that are newer than the container.
fn open_loop_device(node_directory: &OwnedFd, index: u32) -> io::Result<OwnedFd> {
    let text = std::fs::read_to_string(format!("/sys/block/loop{index}/dev"))?;
    let device_number = (text.trim().split_once(':'))
        .and_then(|(major, minor)| Some(rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?)))
        .ok_or_else(|| io::Error::other(format!("invalid device number (text={text:?})")))?;
    // An earlier attempt has left its node.
    let _ = rustix::fs::unlinkat(node_directory, FILE_SYSTEM_NAME, AtFlags::empty());
    let mode = Mode::RUSR | Mode::WUSR;
    rustix::fs::mknodat(node_directory, FILE_SYSTEM_NAME, FileType::BlockDevice, mode, device_number)?;
    Ok(rustix::fs::openat(node_directory, FILE_SYSTEM_NAME, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?)
}
