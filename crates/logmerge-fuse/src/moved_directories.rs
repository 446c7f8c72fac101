//! Directories that another node has moved to a different parent.
//!
//! The kernel keeps one dentry per directory. When a lookup finds the directory under a new parent, the kernel moves
//! that dentry, for which it needs the mount's rename mutex without waiting. During a cross-directory rename the
//! mutex is taken, so the lookup fails with `ESTALE`, and so would the kernel's retry. The retry starts with a
//! GETATTR, under no kernel lock. Before answering it, this process looks up the new path, which moves the dentry.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use logmerge_fs::InodeNumber;
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::process::run_without_descriptors;

/// Further directories are not tracked until the kernel forgets some (I12).
const MAX_DIRECTORY_COUNT: usize = 1 << 17;
const MAX_THREAD_COUNT: usize = 1 << 12;
const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// A parent directory and a name in it.
pub type Location = (InodeNumber, OsString);

#[derive(Default)]
struct Dentries {
    locations: HashMap<InodeNumber, Location>,
    /// The inverse of `locations`.
    directories: HashMap<Location, InodeNumber>,
    /// The kernel's references. It can drop some and keep the dentry.
    lookup_counts: HashMap<InodeNumber, u64>,
    /// The moved directory that each thread has looked up since its last GETATTR.
    moved_by_thread: HashMap<u32, InodeNumber>,
}

impl Dentries {
    fn remove_directory(&mut self, directory: InodeNumber) -> Option<Location> {
        self.locations.remove(&directory).inspect(|location| _ = self.directories.remove(location))
    }

    fn remove_location(&mut self, location: &Location) -> Option<InodeNumber> {
        self.directories.remove(location).inspect(|directory| _ = self.locations.remove(directory))
    }

    fn insert_directory(&mut self, directory: InodeNumber, location: Location) {
        self.remove_location(&location);
        self.directories.insert(location.clone(), directory);
        self.locations.insert(directory, location);
    }
}

/// Where the kernel believes each directory to be.
#[derive(Default)]
pub struct DirectoryLocations(Mutex<Dentries>);

impl DirectoryLocations {
    /// Returns whether the kernel has the directory under another parent.
    pub fn record_lookup(
        &self,
        thread_id: u32,
        directory: InodeNumber,
        parent: InodeNumber,
        name: &OsStr,
    ) -> bool {
        let mut dentries = self.0.lock();
        if dentries.lookup_counts.len() >= MAX_DIRECTORY_COUNT
            && !dentries.lookup_counts.contains_key(&directory)
        {
            return false;
        }
        *dentries.lookup_counts.entry(directory).or_default() += 1;
        if dentries.locations.get(&directory).is_some_and(|known| known.0 == parent && known.1 == name) {
            return false;
        }
        let old_location = dentries.remove_directory(directory);
        dentries.insert_directory(directory, (parent, name.to_owned()));
        let has_moved = old_location.is_some_and(|(old_parent, _)| old_parent != parent);
        if has_moved {
            if dentries.moved_by_thread.len() >= MAX_THREAD_COUNT {
                dentries.moved_by_thread.clear();
            }
            dentries.moved_by_thread.insert(thread_id, directory);
        }
        has_moved
    }

    /// Called at a GETATTR of `inode`. Returns the path, within the mount, of a dentry that may not have moved.
    pub fn take_moved_path(&self, thread_id: u32, inode: InodeNumber) -> Option<PathBuf> {
        let mut dentries = self.0.lock();
        let mut directory = dentries.moved_by_thread.remove(&thread_id).filter(|moved| *moved != inode)?;
        let mut names = Vec::new();
        while directory != InodeNumber::ROOT {
            // Outdated locations can form a cycle.
            let (parent, name) =
                dentries.locations.get(&directory).filter(|_| names.len() < libc::PATH_MAX as usize)?;
            names.push(name);
            directory = *parent;
        }
        Some(names.into_iter().rev().collect())
    }

    pub fn get_location(&self, directory: InodeNumber) -> Option<Location> {
        self.0.lock().locations.get(&directory).cloned()
    }

    /// Returns those of `directories` that the kernel has cached.
    pub fn filter_known(&self, directories: Vec<InodeNumber>) -> HashSet<InodeNumber> {
        let dentries = self.0.lock();
        directories.into_iter().filter(|directory| dentries.lookup_counts.contains_key(directory)).collect()
    }

    /// Whether the kernel may have `directory` at or below one of `ancestors`.
    pub fn is_within(&self, directory: InodeNumber, ancestors: &HashSet<InodeNumber>) -> bool {
        let path = std::iter::successors(Some(directory), |child| Some(self.get_location(*child)?.0));
        // Outdated locations can form a cycle.
        !path
            .take(libc::PATH_MAX as usize)
            .take_while(|inode| !ancestors.contains(inode))
            .any(|inode| inode == InodeNumber::ROOT)
    }

    /// The kernel moves the dentries of a rename on this mount by itself.
    pub fn record_rename(&self, from: Location, to: Location, is_exchange: bool) {
        let mut dentries = self.0.lock();
        let (source, target) = (dentries.remove_location(&from), dentries.remove_location(&to));
        for (directory, location) in [(source, to), (target.filter(|_| is_exchange), from)] {
            if let Some(directory) = directory {
                dentries.insert_directory(directory, location);
            }
        }
    }

    pub fn forget_inode(&self, inode: InodeNumber, forgotten_count: u64) {
        let mut dentries = self.0.lock();
        match dentries.lookup_counts.remove(&inode) {
            Some(count) if count > forgotten_count => {
                _ = dentries.lookup_counts.insert(inode, count - forgotten_count)
            }
            Some(_) => _ = dentries.remove_directory(inode),
            None => {}
        }
    }
}

/// Looks up `path`, which is on this process's own mount, until the kernel has moved its dentry.
pub async fn move_dentry(path: PathBuf, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    let repeat_lookup = move || {
        while rustix::fs::lstat(&path).err() == Some(Errno::STALE) && Instant::now() < deadline {
            std::thread::sleep(LOOKUP_RETRY_INTERVAL);
        }
    };
    let _ = tokio::time::timeout(timeout, tokio::spawn(run_without_descriptors(repeat_lookup))).await;
}
