//! The kernel's logmerge mounts. Nothing here sends a request to a mount, whose daemon may be dead or paused.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use rustix::mount::UnmountFlags;

/// Fails if this user cannot mount a FUSE file system.
pub fn check_fuse_access() -> anyhow::Result<()> {
    std::fs::File::options().read(true).write(true).open("/dev/fuse").context(
        "open /dev/fuse failed (a mount needs the fuse kernel module, and read and write access to that device)",
    )?;
    if !rustix::process::geteuid().is_root() {
        Command::new("fusermount3")
            .arg("--version")
            .output()
            .context("run fusermount3 failed (install fuse3)")?;
    }
    Ok(())
}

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

/// Whether a logmerge file system is mounted at the resolved path `mount_point`.
pub fn is_mounted(mount_point: &Path) -> anyhow::Result<bool> {
    let escape_byte = |byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![*byte],
    };
    let escaped_path: Vec<u8> = mount_point.as_os_str().as_bytes().iter().flat_map(escape_byte).collect();
    let line_prefix = [b"logmerge ", escaped_path.as_slice(), b" fuse"].concat();
    let table = std::fs::read("/proc/self/mounts").context("read /proc/self/mounts failed")?;
    Ok(table.split(|byte| *byte == b'\n').any(|line| line.starts_with(&line_prefix)))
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
    logmerge_fuse::unmount_path(mount_point, flags)
        .with_context(|| format!("unmount failed (mount_point={})", mount_point.display()))
}
