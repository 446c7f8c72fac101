//! Directories that another node has moved to a different parent.
//!
//! The kernel keeps one dentry per directory. When a lookup finds the directory under a new parent, the kernel moves
//! that dentry, for which it needs the mount's rename mutex without waiting. During a cross-directory rename the
//! mutex is taken, so the lookup fails with `ESTALE`, and so would the kernel's retry. The retry starts with a
//! GETATTR, under no kernel lock. Before answering it, this process looks up the new path, which moves the dentry.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Generation;
use logmerge_fs::{Attributes, FileType, InodeNumber};
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::own_mount::run_without_descriptors;
use crate::replies::GENERATION;

/// At this count, the half that was looked up least recently is evicted (I12).
const MAX_DIRECTORY_COUNT: usize = 1 << 17;
/// A table whose entries are needed only briefly is cleared at this size.
const MAX_TRANSIENT_COUNT: usize = 1 << 12;
/// How long a revalidation of a directory's old name may still arrive after its dentry has moved.
const FORMER_LOCATION_TTL: Duration = Duration::from_secs(1);
const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// A parent directory and a name in it.
pub type Location = (InodeNumber, OsString);

/// What the reply to a LOOKUP means for the cached directories.
#[derive(PartialEq)]
pub enum Revalidation {
    /// The kernel keeps the directory that it has under that name.
    Succeeds,
    /// The reply to the thread's previous LOOKUP has made the kernel unhash this directory.
    FollowsFailure(InodeNumber),
    /// The kernel unhashes the directory that it has under that name.
    Fails,
    Other,
}

#[derive(Default)]
struct References {
    /// The kernel can drop some references and keep the dentry.
    lookup_count: u64,
    last_lookup_number: u64,
    /// The kernel marks a removed directory as dead. If a fence discards the removal, it needs a new generation.
    removal_count: u64,
    /// The kernel may still have the dentry under a previous parent.
    is_moving: bool,
}

#[derive(Default)]
struct Dentries {
    locations: HashMap<InodeNumber, Location>,
    /// The inverse of `locations`, without the dentries that the kernel has unhashed.
    directories: HashMap<Location, InodeNumber>,
    references: HashMap<InodeNumber, References>,
    last_lookup_number: u64,
    has_evicted: bool,
    /// The locations that directories have left, with the time of each move.
    former_directories: HashMap<Location, (InodeNumber, Instant)>,
    /// The directory that each thread's last LOOKUP may unhash. The kernel then always sends another.
    unhashed_by_thread: HashMap<u32, InodeNumber>,
    /// The moved directory that each thread has looked up since its last GETATTR.
    moved_by_thread: HashMap<u32, InodeNumber>,
    /// The threads of `move_dentry`.
    mover_ids: HashSet<u32>,
}

fn insert_transient<K: Eq + std::hash::Hash, V>(table: &mut HashMap<K, V>, key: K, value: V) {
    if table.len() >= MAX_TRANSIENT_COUNT {
        table.clear();
    }
    table.insert(key, value);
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
        self.has_evicted = true;
        let mut directories: Vec<_> = self
            .references
            .iter()
            .map(|(directory, references)| (references.last_lookup_number, *directory))
            .collect();
        for (_, directory) in directories.select_nth_unstable(MAX_DIRECTORY_COUNT / 2).0 {
            if self.references[directory].removal_count == 0 {
                self.references.remove(directory);
            }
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
pub struct DirectoryLocations(Arc<Mutex<Dentries>>);

impl DirectoryLocations {
    /// Returns whether the kernel may have the directory under another parent.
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
        *references =
            References { lookup_count: references.lookup_count + 1, last_lookup_number, ..*references };
        let (location, mut is_moving) = ((parent, name.to_owned()), references.is_moving);
        if dentries.directories.get(&location) != Some(&directory) {
            if let Some(old_location) = dentries.remove_directory(directory) {
                is_moving |= old_location.0 != parent;
                insert_transient(&mut dentries.former_directories, old_location, (directory, Instant::now()));
            }
            dentries.insert_directory(directory, location);
        }
        if is_moving {
            dentries.references.entry(directory).and_modify(|references| references.is_moving = true);
            insert_transient(&mut dentries.moved_by_thread, thread_id, directory);
        }
        is_moving
    }

    /// Called at a GETATTR of `inode`. Returns a directory whose dentry may not have moved, and its path within the mount.
    pub fn take_moved_path(&self, thread_id: u32, inode: InodeNumber) -> Option<(InodeNumber, PathBuf)> {
        let mut dentries = self.0.lock();
        let directory = dentries.moved_by_thread.remove(&thread_id)?;
        if directory == inode {
            dentries.references.get_mut(&directory)?.is_moving = false;
        }
        let needs_move = directory != inode && !dentries.mover_ids.contains(&thread_id);
        drop(dentries);
        needs_move.then(|| Some((directory, self.get_relative_path(InodeNumber::ROOT, directory)?)))?
    }

    pub fn record_removal(&self, directory: InodeNumber) {
        self.0.lock().references.entry(directory).and_modify(|references| references.removal_count += 1);
    }

    pub fn get_generation(&self, attributes: &Attributes) -> Generation {
        if attributes.file_type != FileType::Directory {
            return GENERATION;
        }
        self.0
            .lock()
            .references
            .get(&attributes.inode)
            .map_or(GENERATION, |references| Generation(references.removal_count))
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

    /// Called before the reply to each LOOKUP. The kernel unhashes a dentry whose revalidation fails, wherever it is by then.
    pub fn revalidate_name(
        &self,
        thread_id: u32,
        parent: InodeNumber,
        name: &OsStr,
        found_inode: Option<InodeNumber>,
    ) -> Revalidation {
        let (location, mut dentries) = ((parent, name.to_owned()), self.0.lock());
        if let Some(directory) = dentries.unhashed_by_thread.remove(&thread_id) {
            return Revalidation::FollowsFailure(directory);
        }
        let is_cached = dentries.directories.contains_key(&location);
        let failed_directory = match dentries.directories.get(&location) {
            Some(directory) if found_inode == Some(*directory) => return Revalidation::Succeeds,
            Some(&directory) => {
                dentries.directories.remove(&location);
                insert_transient(&mut dentries.former_directories, location, (directory, Instant::now()));
                Some(directory)
            }
            None => (dentries.former_directories.get(&location))
                .filter(|(directory, time)| {
                    found_inode != Some(*directory) && time.elapsed() < FORMER_LOCATION_TTL
                })
                .map(|(directory, _)| *directory),
        };
        if let Some(directory) = failed_directory {
            insert_transient(&mut dentries.unhashed_by_thread, thread_id, directory);
        }
        if is_cached { Revalidation::Fails } else { Revalidation::Other }
    }

    pub fn get_location(&self, directory: InodeNumber) -> Option<Location> {
        self.0.lock().locations.get(&directory).cloned()
    }

    /// Returns those of `directories` that the kernel may have cached.
    pub fn filter_cached(&self, directories: Vec<InodeNumber>) -> HashSet<InodeNumber> {
        let dentries = self.0.lock();
        directories
            .into_iter()
            .filter(|directory| dentries.has_evicted || dentries.references.contains_key(directory))
            .collect()
    }

    /// `directory` and its ancestors in the kernel's cache, as far as they are known.
    pub fn list_ancestors(&self, directory: InodeNumber) -> Vec<InodeNumber> {
        self.0.lock().list_ancestors(directory)
    }

    /// Whether the kernel may have `directory` at or below one of `ancestors`.
    pub fn is_within(&self, directory: InodeNumber, ancestors: &HashSet<InodeNumber>) -> bool {
        let path = self.list_ancestors(directory);
        path.last() != Some(&InodeNumber::ROOT) || path.iter().any(|inode| ancestors.contains(inode))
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

    /// Looks up `path`, which is on this process's own mount, until the kernel has moved its dentry.
    pub async fn move_dentry(&self, path: PathBuf, timeout: Duration) -> Result<(), Errno> {
        let (dentries, deadline) = (self.0.clone(), Instant::now() + timeout);
        let lookup = tokio::spawn(run_without_descriptors(move || {
            let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
            dentries.lock().mover_ids.insert(thread_id);
            let result = loop {
                match rustix::fs::lstat(&path) {
                    Err(Errno::STALE) if Instant::now() < deadline => {
                        std::thread::sleep(LOOKUP_RETRY_INTERVAL)
                    }
                    result => break result.map(drop),
                }
            };
            dentries.lock().mover_ids.remove(&thread_id);
            result
        }));
        let Ok(Ok(Some(result))) = tokio::time::timeout(timeout, lookup).await else {
            return Err(Errno::TIMEDOUT);
        };
        result
    }
}
