//! The kernel's logmerge mounts. Nothing here sends a request to a mount, whose daemon may be dead or paused.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::mount::UnmountFlags;

/// Returns the absolute path of `mount_point`, without symbolic links.
pub fn resolve_mount_point(mount_point: &Path) -> anyhow::Result<PathBuf> {
    let resolve = || {
        let path = std::path::absolute(mount_point)?;
        if let (Some(parent), Some(name)) = (path.parent(), path.file_name()) {
            let path = parent.canonicalize()?.join(name);
            if is_mounted(&path)? {
                return anyhow::Ok(path);
            }
        }
        Ok(path.canonicalize()?)
    };
    resolve().with_context(|| format!("resolve mount point failed (path={})", mount_point.display()))
}

/// Returns the device numbers, as `MAJOR:MINOR`, of the logmerge file systems at the resolved path `mount_point`.
fn list_mounted_devices(mount_point: &Path) -> anyhow::Result<Vec<Vec<u8>>> {
    let escape_byte = |byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![*byte],
    };
    let escaped_path: Vec<u8> = mount_point.as_os_str().as_bytes().iter().flat_map(escape_byte).collect();
    let parse_line = |line: &[u8]| match Vec::from_iter(line.split(|byte| *byte == b' '))[..] {
        [_, _, device, _, path, .., type_name, b"logmerge", _] => {
            (path == escaped_path && type_name.starts_with(b"fuse")).then(|| device.to_vec())
        }
        _ => None,
    };
    let table = std::fs::read("/proc/self/mountinfo").context("read /proc/self/mountinfo failed")?;
    Ok(table.split(|byte| *byte == b'\n').filter_map(parse_line).collect())
}

/// Whether a logmerge file system is mounted at the resolved path `mount_point`. It may be covered.
pub fn is_mounted(mount_point: &Path) -> anyhow::Result<bool> {
    Ok(!list_mounted_devices(mount_point)?.is_empty())
}

/// Fails unless `mount_point` leads to a logmerge file system that is mounted there.
pub fn check_topmost_mount(mount_point: &Path) -> anyhow::Result<()> {
    let (devices, path) = (list_mounted_devices(mount_point)?, mount_point.display());
    ensure!(!devices.is_empty(), "no logmerge file system is mounted (mount_point={path})");
    // With no field requested, FUSE reports the device to every user.
    if let Ok(status) = rustix::fs::statx(CWD, mount_point, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()) {
        let device = format!("{}:{}", status.stx_dev_major, status.stx_dev_minor);
        ensure!(
            devices.contains(&device.into_bytes()),
            "another file system covers the logmerge mount; unmount it first (mount_point={path})"
        );
    }
    Ok(())
}

/// Fails while another process in this mount namespace has the result, so that processes which wait for a leader do not all mount.
pub fn reserve_mount_point(mount_point: &Path) -> anyhow::Result<UnixDatagram> {
    let (directory, namespace) = (mount_point.metadata()?, std::fs::metadata("/proc/self/ns/mnt")?);
    let name = format!("logmerge-mount-{}-{}-{}", namespace.ino(), directory.dev(), directory.ino());
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?).with_context(|| {
        format!("another process is already waiting to mount (mount_point={})", mount_point.display())
    })
}

/// Without `UnmountFlags::DETACH`, fails if the file system is in use.
pub fn unmount_file_system(mount_point: &Path, flags: UnmountFlags) -> anyhow::Result<()> {
    check_topmost_mount(mount_point)?;
    rustix::mount::unmount(mount_point, flags)
        .with_context(|| format!("unmount failed (mount_point={})", mount_point.display()))
}
