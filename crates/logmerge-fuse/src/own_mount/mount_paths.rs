//! Finds paths into this process's own mount.
//!
//! A descriptor of the mount would make `umount` fail, so the process holds none. The mount point can be renamed, moved,
//! covered or detached while files are in use. The other paths come from the mount table, and from the links in `/proc` of
//! the processes that use the mount. See `journal/permission-refresh.md`.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use logmerge_fs::InodeNumber;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::{OwnMount, call_without_descriptors};
use crate::own_mount::dentry_paths::unshare_working_directory;

pub fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    directory.read_dir().into_iter().flatten().map_while(Result::ok).map(|entry| entry.path())
}

/// Reads `/proc` only when it is advanced.
pub fn list_processes() -> impl Iterator<Item = PathBuf> {
    std::iter::once(Path::new("/proc")).flat_map(list_paths)
}

/// The mount table writes a space, tab, newline or backslash as a backslash and three octal digits.
fn unescape_path(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut path = parts.next()?.to_vec();
    for part in parts {
        let (digits, suffix) = part.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(suffix);
    }
    Some(OsString::from_vec(path).into())
}

/// A line of `mountinfo`.
struct MountEntry {
    mount_id: u64,
    parent_id: u64,
    device: (u32, u32),
    /// The mounted directory's path in its file system.
    root: PathBuf,
    mount_point: PathBuf,
}

fn read_mount_table(process_path: &Path) -> Vec<MountEntry> {
    let parse_line = |line: &[u8]| {
        let mut fields = line.split(|byte| *byte == b' ');
        let mut get_text = || str::from_utf8(fields.next()?).ok();
        let (mount_id, parent_id) = (get_text()?.parse().ok()?, get_text()?.parse().ok()?);
        let (major, minor) = get_text()?.split_once(':')?;
        let device = (major.parse().ok()?, minor.parse().ok()?);
        let (root, mount_point) = (unescape_path(fields.next()?)?, unescape_path(fields.next()?)?);
        Some(MountEntry { mount_id, parent_id, device, root, mount_point })
    };
    let table = std::fs::read(process_path.join("mountinfo")).unwrap_or_default();
    table.split(|byte| *byte == b'\n').filter_map(parse_line).collect()
}

/// Reads the mount table of a process from the root of its namespace, since its own table omits the mounts outside its `chroot`.
/// Changes the calling thread's namespace and working directory.
fn read_complete_table(proc_directory: &File, process_name: &Path) -> io::Result<Vec<MountEntry>> {
    unshare_working_directory()?;
    let namespace =
        rustix::fs::openat(proc_directory, process_name.join("ns/mnt"), OFlags::RDONLY, Mode::empty())?;
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?;
    rustix::process::fchdir(proc_directory)?;
    Ok(read_mount_table(Path::new("thread-self")))
}

/// Returns one table for each mount namespace, or `None` if one is unreadable: its process has exited, or this one lacks `CAP_SYS_CHROOT`.
fn read_namespace_tables() -> Option<Vec<Vec<MountEntry>>> {
    let mut namespaces = logmerge_runtime::HashSet::default();
    let mut process_paths =
        Vec::from_iter(std::iter::once(PathBuf::from("/proc/self")).chain(list_processes()));
    process_paths
        .retain(|path| path.join("ns/mnt").read_link().is_ok_and(|namespace| namespaces.insert(namespace)));
    let other_names =
        Vec::from_iter(process_paths.iter().skip(1).filter_map(|path| path.file_name().map(PathBuf::from)));
    let read_tables = move || {
        let proc_directory = File::open("/proc").ok()?;
        other_names
            .iter()
            .map(|name| read_complete_table(&proc_directory, name).ok())
            .collect::<Option<Vec<_>>>()
    };
    let mut tables =
        if process_paths.len() > 1 { call_without_descriptors(read_tables)?? } else { Vec::new() };
    tables.push(read_mount_table(Path::new("/proc/self")));
    // A table has at least the root.
    tables.iter().all(|entries| !entries.is_empty()).then_some(tables)
}

/// Includes bind mounts.
fn list_mount_points(device: (u32, u32)) -> Vec<PathBuf> {
    let entries = read_mount_table(Path::new("/proc/self")).into_iter();
    entries.filter(|entry| entry.device == device).map(|entry| entry.mount_point).collect()
}

/// Distinguishes a mount from its bind mounts. Sends no request for the last component.
pub fn get_mount_id(path: &Path) -> Option<u64> {
    Some(rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID).ok()?.stx_mnt_id)
}

/// Returns the current path of the mount `mount_id` of `device`, unless it is covered or detached.
pub fn find_mount_point(device: (u32, u32), mount_id: u64) -> Option<PathBuf> {
    list_mount_points(device).into_iter().find(|path| get_mount_id(path) == Some(mount_id))
}

impl OwnMount {
    /// Paths of this mount's inodes, cheapest first. `caller_id` is a thread that is using the mount, or 0.
    pub fn list_start_paths(&self, caller_id: u32) -> impl Iterator<Item = (PathBuf, InodeNumber)> {
        let list_links = |process_path: PathBuf| {
            let directories = ["cwd", "root"].map(|name| process_path.join(name));
            directories.into_iter().chain(list_paths(&process_path.join("fd")))
        };
        let processes = std::iter::once(format!("/proc/{caller_id}").into()).chain(list_processes());
        std::iter::once(self.mount_point.clone())
            .chain(self.device.get().copied().into_iter().flat_map(list_mount_points))
            .chain(processes.flat_map(list_links))
            .filter_map(|path| self.identify_own_inode(CWD, &path).map(|inode| (path, inode)))
    }

    /// The inodes that have a descriptor in some process.
    pub fn list_descriptor_inodes(&self) -> logmerge_runtime::HashSet<InodeNumber> {
        let paths = list_processes().flat_map(|process_path| list_paths(&process_path.join("fd")));
        paths.filter_map(|path| self.identify_own_inode(CWD, path)).collect()
    }

    /// The mount points within this file system, relative to its root, in the mount namespaces of all processes.
    pub fn list_submount_paths(&self) -> Option<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entries in read_namespace_tables()? {
            for parent in entries.iter().filter(|entry| self.device.get() == Some(&entry.device)) {
                let children = entries.iter().filter(|entry| entry.parent_id == parent.mount_id);
                paths.extend(children.filter_map(|child| {
                    let suffix = child.mount_point.strip_prefix(&parent.mount_point).ok()?;
                    Some(parent.root.strip_prefix("/").ok()?.join(suffix))
                }));
            }
        }
        Some(paths)
    }

    /// Returns a link to a file that is mapped by some process.
    pub fn find_mapping_path(&self, inode: InodeNumber) -> Option<PathBuf> {
        list_processes()
            .flat_map(|process_path| list_paths(&process_path.join("map_files")))
            .find(|path| self.identify_own_inode(CWD, path) == Some(inode))
    }

    /// See [`find_mount_point`].
    pub fn find_mount_point(&self, mount_id: u64) -> Option<PathBuf> {
        find_mount_point(*self.device.get()?, mount_id)
    }
}
