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

/// At this count, the half that was looked up least recently is evicted (I12).
const MAX_DIRECTORY_COUNT: usize = 1 << 17;
const MAX_THREAD_COUNT: usize = 1 << 12;
const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// A parent directory and a name in it.
pub type Location = (InodeNumber, OsString);

#[derive(Default)]
struct References {
    /// The kernel can drop some references and keep the dentry.
    lookup_count: u64,
    last_lookup_number: u64,
}

#[derive(Default)]
struct Dentries {
    locations: HashMap<InodeNumber, Location>,
    /// The inverse of `locations`, without the dentries that the kernel has unhashed.
    directories: HashMap<Location, InodeNumber>,
    references: HashMap<InodeNumber, References>,
    last_lookup_number: u64,
    /// The moved directory that each thread has looked up since its last GETATTR.
    moved_by_thread: HashMap<u32, InodeNumber>,
}

impl Dentries {
    fn remove_directory(&mut self, directory: InodeNumber) -> Option<Location> {
        self.unhash_directory(directory);
        self.locations.remove(&directory)
    }

    fn unhash_directory(&mut self, directory: InodeNumber) {
        if let Some(location) = self.locations.get(&directory)
            && self.directories.get(location) == Some(&directory)
        {
            self.directories.remove(location);
        }
    }

    fn evict_directories(&mut self) {
        let mut directories: Vec<_> = self
            .references
            .iter()
            .map(|(directory, references)| (references.last_lookup_number, *directory))
            .collect();
        for (_, directory) in directories.select_nth_unstable(MAX_DIRECTORY_COUNT / 2).0 {
            self.references.remove(directory);
            self.remove_directory(*directory);
        }
    }

    /// `inode` and its ancestors, as far as they are known.
    fn list_ancestors(&self, inode: InodeNumber) -> Vec<InodeNumber> {
        let ancestors = std::iter::successors(Some(inode), |child| Some(self.locations.get(child)?.0));
        // Outdated locations can form a cycle.
        ancestors.take(libc::PATH_MAX as usize).collect()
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
        if dentries.references.len() >= MAX_DIRECTORY_COUNT {
            dentries.evict_directories();
        }
        dentries.last_lookup_number += 1;
        let last_lookup_number = dentries.last_lookup_number;
        let references = dentries.references.entry(directory).or_default();
        *references = References { lookup_count: references.lookup_count + 1, last_lookup_number };
        let location = (parent, name.to_owned());
        if dentries.directories.get(&location) == Some(&directory) {
            return false;
        }
        let old_location = dentries.remove_directory(directory);
        dentries.insert_directory(directory, location);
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
        let directory = self.0.lock().moved_by_thread.remove(&thread_id).filter(|moved| *moved != inode)?;
        self.get_relative_path(InodeNumber::ROOT, directory)
    }

    /// Returns the path from `start` to `target` in the kernel's cache. It is empty if they are equal.
    pub fn get_relative_path(&self, start: InodeNumber, target: InodeNumber) -> Option<PathBuf> {
        let dentries = self.0.lock();
        let [start_ancestors, target_ancestors] = [start, target].map(|inode| dentries.list_ancestors(inode));
        let (parent_count, name_count) =
            start_ancestors.iter().enumerate().find_map(|(index, ancestor)| {
                Some((index, target_ancestors.iter().position(|other| other == ancestor)?))
            })?;
        let names =
            target_ancestors[..name_count].iter().rev().map(|inode| dentries.locations[inode].1.as_os_str());
        Some(std::iter::repeat_n(OsStr::new(".."), parent_count).chain(names).collect())
    }

    /// Returns the directory whose dentry the kernel finds under `name`.
    pub fn get_directory(&self, parent: InodeNumber, name: &OsStr) -> Option<InodeNumber> {
        self.0.lock().directories.get(&(parent, name.to_owned())).copied()
    }

    /// The kernel unhashes a dentry whose revalidation fails. It keeps its name and parent.
    pub fn record_invalidation(&self, directory: InodeNumber) {
        self.0.lock().unhash_directory(directory);
    }

    pub fn get_location(&self, directory: InodeNumber) -> Option<Location> {
        self.0.lock().locations.get(&directory).cloned()
    }

    /// Returns those of `directories` that the kernel has cached.
    pub fn filter_known(&self, directories: Vec<InodeNumber>) -> HashSet<InodeNumber> {
        let dentries = self.0.lock();
        directories.into_iter().filter(|directory| dentries.references.contains_key(directory)).collect()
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
        let Some(references) = dentries.references.get_mut(&inode) else { return };
        references.lookup_count = references.lookup_count.saturating_sub(forgotten_count);
        if references.lookup_count == 0 {
            dentries.references.remove(&inode);
            dentries.remove_directory(inode);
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
