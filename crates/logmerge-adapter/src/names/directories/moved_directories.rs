//! Directories that another node has moved to a different parent.
//!
//! The kernel keeps one dentry per directory. When a lookup finds the directory under a new parent, the kernel moves
//! that dentry, for which it needs the mount's rename mutex without waiting. During a cross-directory rename the
//! mutex is taken, so the lookup fails with `ESTALE`, which `move_retries` handles. This process moves a dentry by
//! repeating the lookup of its new path.

use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use logmerge_fs::{Attributes, FileType, InodeNumber, InodeUse};
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::port::{Dentry, GENERATION, Location};

/// A table whose entries are needed only briefly is cleared at this size.
const MAX_TRANSIENT_COUNT: usize = 1 << 12;
/// How long a revalidation of a directory's old name may still arrive after its dentry has moved.
const FORMER_LOCATION_TTL: Duration = Duration::from_secs(1);
const MAX_RECENT_MOVE_COUNT: usize = 8;
/// A directory with more cached children cannot be pruned.
const MAX_CHILD_COUNT: usize = 64;
/// Limits the work of pruning, per requested directory.
const MAX_SUBTREE_INODE_COUNT: usize = 1024;
/// Limits the size of an announcement.
const MAX_ANNOUNCED_ANCESTORS: usize = 32;

/// What the reply to a LOOKUP means for the cached directories.
#[derive(PartialEq)]
pub enum Revalidation {
    /// The kernel keeps the directory that it has under that name.
    Succeeds,
    /// The kernel unhashes the directory that it has under that name.
    Fails,
    Other,
}

/// The directory whose dentry a LOOKUP may be revalidating.
#[derive(Clone, Copy)]
pub struct CachedDirectory {
    pub directory: InodeNumber,
    /// Whether the dentry still had the name at the start of the LOOKUP.
    pub has_name: bool,
}

#[derive(Default)]
struct References {
    /// The kernel can drop some references and keep the dentry.
    lookup_count: u64,
    /// The kernel marks a removed directory as dead. If a fence discards the removal, it needs a new generation.
    removal_count: u64,
    /// A previous parent under which the kernel may still have the dentry.
    old_parent: Option<InodeNumber>,
    /// The last attempt to move the dentry to its current path has failed.
    has_failed_move: bool,
    /// A reply has named another location than that of the dentry. The kernel does not report where that is afterward.
    has_moved: bool,
    /// A rename may have found its source without a LOOKUP, since the last dentry move.
    has_had_ttl: bool,
    /// The running updates of its path.
    update_count: u32,
    /// When they began.
    update_start_time: Option<Instant>,
    directory_use: Option<InodeUse>,
    /// The inodes that lookups have last found in the directory, latest first.
    children: VecDeque<InodeNumber>,
    /// Dropping it ends `wait_until_forgotten`.
    forget_waiter: Option<oneshot::Sender<()>>,
}

struct DentryMove {
    start_time: Instant,
    /// The directory whose kernel lock the move needs, besides the rename mutex.
    old_parent: Option<InodeNumber>,
    /// The first old name that a LOOKUP of the current attempt has confirmed.
    blocking_dentry: Option<Dentry>,
}

#[derive(Default)]
struct Dentries {
    locations: HashMap<InodeNumber, Location>,
    /// The inverse of `locations`, without the dentries that the kernel has unhashed.
    directories: HashMap<Location, InodeNumber>,
    references: HashMap<InodeNumber, References>,
    /// The locations that directories have left, with the time of each move.
    former_directories: HashMap<Location, (InodeNumber, Instant)>,
    /// The locations at which a reply has not put a directory's dentry, with the time. Another thread's reply may have.
    failed_splices: HashMap<Location, (InodeNumber, Instant)>,
    /// The directory that each thread's last LOOKUP may unhash. The kernel then always sends another for that location.
    unhashed_by_thread: HashMap<u32, (InodeNumber, Location)>,
    /// Distinct, and the latest is first.
    recently_moved: VecDeque<InodeNumber>,
    /// The two locations of each unanswered RENAME of a directory.
    renames: Vec<Weak<[Location; 2]>>,
    /// The directory whose dentry the reply to each thread's last LOOKUP creates or moves.
    spliced_by_thread: HashMap<u32, InodeNumber>,
    /// By the id of the thread of `move_dentry`.
    moves: HashMap<u32, DentryMove>,
}

pub fn insert_transient<K: Eq + std::hash::Hash, V>(table: &mut HashMap<K, V>, key: K, value: V) {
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

    fn is_hashed(&self, directory: InodeNumber) -> bool {
        self.locations
            .get(&directory)
            .is_some_and(|location| self.directories.get(location) == Some(&directory))
    }

    fn may_have_other_parent(&self, directory: InodeNumber, parent: InodeNumber) -> bool {
        self.locations.get(&directory).is_some_and(|location| location.0 != parent)
            || self.references.get(&directory).is_some_and(|references| references.old_parent.is_some())
    }

    fn unhash_directory(&mut self, directory: InodeNumber) {
        if self.is_hashed(directory) {
            self.directories.remove(&self.locations[&directory]);
        }
    }

    /// Whether the kernel may have the dentry of `directory` at a location that it left at `time`, or may be revalidating it there.
    /// This table changes before the kernel's cache, which is known to have followed only at the end of an update.
    fn is_recent_move(&self, directory: InodeNumber, time: Instant) -> bool {
        let start_time = self.references.get(&directory).and_then(|references| references.update_start_time);
        start_time.unwrap_or_else(Instant::now) < time + FORMER_LOCATION_TTL
    }

    /// The directories whose dentries may be at `location`, the likeliest first.
    fn list_possible_directories(&self, location: &Location) -> impl Iterator<Item = InodeNumber> + use<> {
        let [spliced, former] = [&self.failed_splices, &self.former_directories].map(|table| {
            let &(directory, time) = table.get(location)?;
            self.is_recent_move(directory, time).then_some(directory)
        });
        [self.directories.get(location).copied(), spliced, former].into_iter().flatten()
    }

    fn record_failed_splice(&mut self, location: Location) {
        if let Some(directory) = self.directories.remove(&location) {
            insert_transient(&mut self.failed_splices, location, (directory, Instant::now()));
        }
    }

    fn record_child(&mut self, parent: InodeNumber, inode: InodeNumber) {
        let Some(References { children, .. }) = self.references.get_mut(&parent) else { return };
        if !children.contains(&inode) {
            children.truncate(MAX_CHILD_COUNT - 1);
            children.push_front(inode);
        }
    }

    /// `inode` and its ancestors, as far as they are known.
    fn list_ancestors(&self, inode: InodeNumber) -> Vec<InodeNumber> {
        let ancestors = std::iter::successors(Some(inode), |child| Some(self.locations.get(child)?.0));
        // Outdated locations can form a cycle.
        ancestors.take(libc::PATH_MAX as usize).collect()
    }

    /// Records whether the kernel has put the dentry of the thread's last LOOKUP at its new path.
    fn finish_splice(&mut self, thread_id: u32, is_successful: bool) {
        let Some(directory) = self.spliced_by_thread.remove(&thread_id) else { return };
        if is_successful {
            self.references.entry(directory).and_modify(|references| {
                (references.old_parent, references.has_had_ttl) =
                    (None, references.has_had_ttl && !references.has_moved)
            });
        } else if self.is_hashed(directory) {
            self.record_failed_splice(self.locations[&directory].clone());
        }
    }

    fn record_former_location(&mut self, directory: InodeNumber, location: Location) {
        self.recently_moved.retain(|other| *other != directory);
        self.recently_moved.truncate(MAX_RECENT_MOVE_COUNT - 1);
        self.recently_moved.push_front(directory);
        insert_transient(&mut self.former_directories, location, (directory, Instant::now()));
    }

    /// The kernel has then locked `parent`, so a LOOKUP of `name` is a revalidation and moves no dentry.
    fn is_renaming(&self, parent: InodeNumber, name: &OsStr) -> bool {
        let mut renames = self.renames.iter().filter_map(Weak::upgrade);
        renames.any(|locations| locations.iter().any(|location| location.0 == parent && location.1 == name))
    }

    fn remove_location(&mut self, location: &Location) -> Option<InodeNumber> {
        self.directories.remove(location).inspect(|directory| _ = self.locations.remove(directory))
    }

    /// Another directory at `location` keeps its entry in `locations`, because an unhashed dentry keeps its parent.
    fn insert_directory(&mut self, directory: InodeNumber, location: Location) {
        self.failed_splices.remove(&location);
        self.directories.insert(location.clone(), directory);
        self.locations.insert(directory, location);
    }
}

/// Where the kernel believes each directory to be. An entry lasts until the kernel forgets it, which `pruning` brings about (I12).
#[derive(Clone, Default)]
pub struct DirectoryLocations(Arc<Mutex<Dentries>>);

impl DirectoryLocations {
    /// Keeps `directory_use` until the kernel forgets the directory. Returns whether the kernel may have the directory under
    /// another parent.
    pub fn record_lookup(
        &self,
        thread_id: u32,
        directory: InodeNumber,
        parent: InodeNumber,
        name: &OsStr,
        directory_use: Option<InodeUse>,
    ) -> bool {
        let mut dentries = self.0.lock();
        let references = dentries.references.entry(directory).or_default();
        references.lookup_count += 1;
        references.directory_use = references.directory_use.take().or(directory_use);
        let (location, mut old_parent) = ((parent, name.to_owned()), references.old_parent);
        let was_referenced = references.lookup_count > 1;
        if dentries.is_renaming(parent, name) {
            return false;
        }
        if dentries.directories.get(&location) != Some(&directory) {
            let has_moved = was_referenced && dentries.locations.get(&directory) != Some(&location);
            if let Some(old_location) = dentries.remove_directory(directory) {
                old_parent = old_parent.or(Some(old_location.0).filter(|old_parent| *old_parent != parent));
                dentries.record_former_location(directory, old_location);
            } else if was_referenced {
                // The old parent is unknown.
                old_parent = old_parent.or(Some(parent));
            }
            dentries.insert_directory(directory, location);
            dentries.references.entry(directory).and_modify(|references| {
                (references.old_parent, references.has_failed_move) = (old_parent, false);
                references.has_moved |= has_moved;
            });
        }
        if let Some(dentry_move) = dentries.moves.get_mut(&thread_id) {
            dentry_move.old_parent = old_parent.or(dentry_move.old_parent);
        }
        old_parent.is_some()
    }

    /// Returns whether the dentry of `directory` is known to be at `name` or unhashed, so that it may get a TTL.
    pub fn try_cache_name(&self, directory: InodeNumber, (parent, name): (InodeNumber, &OsStr)) -> bool {
        let dentries = &mut *self.0.lock();
        let is_at_name = dentries.directories.get(&(parent, name.to_owned())) == Some(&directory);
        let references =
            dentries.references.get_mut(&directory).filter(|references| is_at_name && !references.has_moved);
        references.map(|references| references.has_had_ttl = true).is_some()
    }

    pub fn record_remote_move(&self, directory: InodeNumber) {
        self.0.lock().references.entry(directory).and_modify(|references| references.has_moved = true);
    }

    /// Whether a reply with `directory` may move its dentry.
    pub fn has_moved(&self, directory: InodeNumber) -> bool {
        self.0.lock().references.get(&directory).is_some_and(|references| references.has_moved)
    }

    /// Whether a call may have found the dentry of `directory` under another name than `name`, without a LOOKUP.
    pub fn may_be_cached_elsewhere(
        &self,
        directory: InodeNumber,
        (parent, name): (InodeNumber, &OsStr),
    ) -> bool {
        let dentries = self.0.lock();
        let is_at_name = || {
            dentries
                .locations
                .get(&directory)
                .is_some_and(|location| location.0 == parent && location.1 == name)
        };
        dentries.references.get(&directory).is_some_and(|references| {
            references.has_had_ttl
                && (references.has_moved || !is_at_name())
                && !dentries.is_renaming(parent, name)
        })
    }

    pub fn may_have_other_parent(&self, directory: InodeNumber, parent: InodeNumber) -> bool {
        self.0.lock().may_have_other_parent(directory, parent)
    }

    /// Whether the kernel lacks a dentry of `directory` at `name`, and may have one under another parent.
    pub fn needs_move(&self, directory: InodeNumber, parent: InodeNumber, name: &OsStr) -> bool {
        let dentries = self.0.lock();
        dentries.may_have_other_parent(directory, parent)
            && !dentries.is_renaming(parent, name)
            && dentries.directories.get(&(parent, name.to_owned())) != Some(&directory)
    }

    /// Records that the kernel has no dentry at `name`, because the reply fails its revalidation.
    pub fn record_discarded_reply(&self, parent: InodeNumber, name: &OsStr) {
        self.0.lock().record_failed_splice((parent, name.to_owned()));
    }

    /// The directories whose dentries have last moved or been unhashed. A late revalidation can outdate their entries here.
    pub fn list_recently_moved(&self) -> Vec<InodeNumber> {
        self.0.lock().recently_moved.iter().copied().collect()
    }

    pub fn has_recently_moved(&self, directory: InodeNumber) -> bool {
        self.0.lock().recently_moved.contains(&directory)
    }

    pub fn is_move_thread(&self, thread_id: u32) -> bool {
        self.0.lock().moves.contains_key(&thread_id)
    }

    /// Whether `move_dentry` has yet to learn the result of an attempt to move `directory`. A reply that the kernel discards
    /// is no attempt: its thread next waits for the parent's lock, or for another thread's lookup of the name.
    pub fn has_unfinished_attempt(&self, directory: InodeNumber) -> bool {
        let dentries = self.0.lock();
        dentries.is_hashed(directory)
            && dentries
                .moves
                .keys()
                .any(|thread_id| dentries.spliced_by_thread.get(thread_id) == Some(&directory))
    }

    /// Records that the reply to the thread's LOOKUP may create or move the dentry of `directory`.
    pub fn start_splice(&self, thread_id: u32, directory: InodeNumber) {
        insert_transient(&mut self.0.lock().spliced_by_thread, thread_id, directory);
    }

    /// The threads that may not have applied a reply that puts the dentry of `directory` at an earlier path.
    pub fn list_splicing_threads(&self, directory: InodeNumber) -> Vec<u32> {
        let dentries = self.0.lock();
        dentries
            .spliced_by_thread
            .iter()
            .filter(|(_, other)| **other == directory)
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn confirm_splice(&self, thread_id: u32, directory: InodeNumber) {
        self.0.lock().spliced_by_thread.retain(|id, other| (*id, *other) != (thread_id, directory));
    }

    /// Records that `directory` cannot be looked up, so that later lookups do not try to move it again.
    pub fn cancel_move(&self, directory: InodeNumber, is_at_old_path: bool) {
        self.0.lock().references.entry(directory).and_modify(|references| {
            (references.old_parent, references.has_failed_move) = (None, is_at_old_path)
        });
    }

    /// Returns the directory whose dentry a LOOKUP that starts now may be revalidating, unless that dentry cannot be moved.
    pub fn find_revalidated_directory(&self, parent: InodeNumber, name: &OsStr) -> Option<CachedDirectory> {
        let (location, dentries) = ((parent, name.to_owned()), self.0.lock());
        let directory = dentries.list_possible_directories(&location).next()?;
        let has_name = dentries.directories.contains_key(&location);
        (!dentries.references.get(&directory)?.has_failed_move)
            .then_some(CachedDirectory { directory, has_name })
    }

    /// Whether `path`, which starts at `root`, may have led through the dentry of `directory` in the kernel's cache.
    pub fn may_traverse(&self, root: InodeNumber, path: &Path, directory: InodeNumber) -> bool {
        let (dentries, mut parents) = (self.0.lock(), HashSet::from_iter([root]));
        path.iter().any(|name| {
            parents = (parents.iter())
                .flat_map(|parent| dentries.list_possible_directories(&(*parent, name.to_owned())))
                .collect();
            parents.contains(&directory)
        })
    }

    /// No former location of `directory` expires until [`Self::finish_update`].
    pub fn start_update(&self, directory: InodeNumber) {
        self.0.lock().references.entry(directory).and_modify(|references| {
            references.update_count += 1;
            references.update_start_time.get_or_insert_with(Instant::now);
        });
    }

    pub fn finish_update(&self, directory: InodeNumber) {
        let Dentries { references, former_directories, .. } = &mut *self.0.lock();
        let Some(references) = references.get_mut(&directory) else { return };
        // The kernel may have forgotten the directory meanwhile.
        references.update_count = references.update_count.saturating_sub(1);
        if let Some(start_time) = references.update_start_time.take_if(|_| references.update_count == 0) {
            for (other, time) in former_directories.values_mut() {
                if *other == directory && start_time < *time + FORMER_LOCATION_TTL {
                    *time = Instant::now().min(*time + start_time.elapsed());
                }
            }
        }
    }

    /// Returns whether the thread is in `move_dentry`, whose attempt then fails.
    pub fn try_block_move(&self, thread_id: u32, dentry: Dentry) -> bool {
        let moves = &mut self.0.lock().moves;
        moves
            .get_mut(&thread_id)
            .map(|dentry_move| dentry_move.blocking_dentry.get_or_insert(dentry))
            .is_some()
    }

    /// Counts a LOOKUP reply, unless `directory` has left `location`.
    pub fn try_add_reference(&self, directory: InodeNumber, location: Location) -> bool {
        let mut dentries = self.0.lock();
        let is_at_location = dentries.directories.get(&location) == Some(&directory);
        if is_at_location {
            dentries.references.entry(directory).and_modify(|references| references.lookup_count += 1);
        }
        is_at_location
    }

    /// Counts a LOOKUP reply that moves no dentry.
    pub fn add_reference(&self, directory: InodeNumber) {
        self.0.lock().references.entry(directory).and_modify(|references| references.lookup_count += 1);
    }

    /// Returns whether `directory` may have been at `old_location`. A lookup of `new_name` by a thread of this process then moves its dentry.
    pub fn try_change_name(
        &self,
        directory: InodeNumber,
        old_location: Location,
        new_name: OsString,
    ) -> bool {
        let mut dentries = self.0.lock();
        let is_at_location = dentries.directories.get(&old_location) == Some(&directory)
            || dentries.references.contains_key(&directory) && !dentries.is_hashed(directory);
        if is_at_location {
            dentries.remove_directory(directory);
            dentries.insert_directory(directory, (old_location.0, new_name));
            dentries.record_former_location(directory, old_location);
        }
        is_at_location
    }

    /// Whether `move_dentry` is moving a dentry out of a parent that matches `predicate`.
    pub fn has_move_from(&self, predicate: impl Fn(InodeNumber) -> bool) -> bool {
        self.0.lock().moves.values().filter_map(|dentry_move| dentry_move.old_parent).any(predicate)
    }

    pub fn has_move_older_than(&self, age: Duration) -> bool {
        self.0.lock().moves.values().any(|dentry_move| dentry_move.start_time.elapsed() > age)
    }

    pub fn has_unanswered_rename(&self) -> bool {
        self.0.lock().renames.iter().any(|rename| rename.strong_count() > 0)
    }

    /// A lookup by an own thread must no longer find `directory`: its new generation would make the kernel fail every call on it.
    pub fn record_removal(&self, directory: InodeNumber) {
        let mut dentries = self.0.lock();
        dentries.unhash_directory(directory);
        dentries.references.entry(directory).and_modify(|references| references.removal_count += 1);
    }

    pub fn get_generation(&self, attributes: &Attributes) -> u64 {
        match attributes.file_type {
            FileType::Directory => self.get_directory_generation(attributes.inode),
            _ => GENERATION,
        }
    }

    pub fn get_directory_generation(&self, directory: InodeNumber) -> u64 {
        self.0.lock().references.get(&directory).map_or(GENERATION, |references| references.removal_count)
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

    /// Called at the start of each LOOKUP. Returns the directory that the reply to the thread's previous one has unhashed.
    pub fn take_unhashed_directory(
        &self,
        thread_id: u32,
        parent: InodeNumber,
        name: &OsStr,
    ) -> Option<InodeNumber> {
        let mut dentries = self.0.lock();
        if dentries.moves.contains_key(&thread_id) {
            // After a failure, the kernel restarts the walk. After a success, the next names may be cached.
            let is_successful = (dentries.spliced_by_thread.get(&thread_id))
                .is_some_and(|spliced| dentries.list_ancestors(parent).contains(spliced));
            dentries.finish_splice(thread_id, is_successful);
        }
        dentries.spliced_by_thread.remove(&thread_id);
        let (directory, location) = dentries.unhashed_by_thread.remove(&thread_id)?;
        (location.0 == parent && location.1 == name).then_some(directory)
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
        found_inode.inspect(|inode| dentries.record_child(parent, *inode));
        let revalidation = match dentries.directories.get(&location).copied() {
            None => Revalidation::Other,
            cached if cached == found_inode => Revalidation::Succeeds,
            Some(directory) => {
                dentries.directories.remove(&location);
                dentries.record_former_location(directory, location.clone());
                Revalidation::Fails
            }
        };
        if let Some(&(directory, time)) = dentries.former_directories.get(&location)
            && found_inode != Some(directory)
            && time.elapsed() < FORMER_LOCATION_TTL
        {
            insert_transient(&mut dentries.unhashed_by_thread, thread_id, (directory, location));
        }
        revalidation
    }

    pub fn get_location(&self, directory: InodeNumber) -> Option<Location> {
        self.0.lock().locations.get(&directory).cloned()
    }

    /// The locations of `directory` and of its nearest ancestors.
    pub fn list_ancestor_locations(&self, directory: InodeNumber) -> Vec<Location> {
        let locations = &self.0.lock().locations;
        let ancestors = std::iter::successors(locations.get(&directory), |(parent, _)| locations.get(parent));
        ancestors.take(MAX_ANNOUNCED_ANCESTORS).cloned().collect()
    }

    /// Whether the kernel has a reference to `directory` that this table counts.
    pub fn is_tracked(&self, directory: InodeNumber) -> bool {
        self.0.lock().references.contains_key(&directory)
    }

    /// A later call for the same directory ends the wait too.
    pub async fn wait_until_forgotten(&self, directory: InodeNumber) {
        let (sender, receiver) = oneshot::channel();
        self.0
            .lock()
            .references
            .entry(directory)
            .and_modify(|references| references.forget_waiter = Some(sender));
        let _ = receiver.await;
    }

    /// Call it before a reply that gives `inode` a dentry in `parent` without a LOOKUP. That dentry would keep `parent` from being pruned.
    pub fn record_child(&self, parent: InodeNumber, inode: InodeNumber) {
        self.0.lock().record_child(parent, inode)
    }

    /// `directories` and the inodes that the kernel may have below them. Each precedes its parent.
    pub fn list_cached_subtrees(&self, directories: &[InodeNumber]) -> Vec<InodeNumber> {
        let (mut inodes, mut visited) = (Vec::new(), HashSet::default());
        for &directory in directories {
            let (references, start_index) = (&self.0.lock().references, inodes.len());
            let mut unvisited = vec![directory];
            while inodes.len() < start_index + MAX_SUBTREE_INODE_COUNT
                && let Some(inode) = unvisited.pop()
            {
                if visited.insert(inode) {
                    inodes.push(inode);
                    unvisited.extend(references.get(&inode).into_iter().flat_map(|parent| &parent.children));
                }
            }
            inodes[start_index..].reverse();
        }
        inodes
    }

    pub fn count_directories(&self) -> usize {
        self.0.lock().references.len()
    }

    /// Whether `inode` may be a directory in the kernel's cache.
    pub fn may_be_cached(&self, inode: InodeNumber) -> bool {
        inode == InodeNumber::ROOT || self.is_tracked(inode)
    }

    /// `directory` and its ancestors in the kernel's cache, as far as they are known.
    pub fn list_ancestors(&self, directory: InodeNumber) -> Vec<InodeNumber> {
        self.0.lock().list_ancestors(directory)
    }

    /// Whether the kernel may have `directory` at or below `ancestor`.
    pub fn is_within(&self, directory: InodeNumber, ancestor: InodeNumber) -> bool {
        let path = self.list_ancestors(directory);
        path.last() != Some(&InodeNumber::ROOT) || path.contains(&ancestor)
    }

    /// The result must be kept until the RENAME is answered.
    pub fn start_rename(&self, locations: [Location; 2]) -> Arc<[Location; 2]> {
        let (guard, renames) = (Arc::new(locations), &mut self.0.lock().renames);
        renames.retain(|rename| rename.strong_count() > 0);
        renames.push(Arc::downgrade(&guard));
        guard
    }

    /// The kernel moves the dentries of a rename on this mount by itself. `moves` has each new location.
    pub fn record_rename(&self, moves: [(Option<InodeNumber>, Location); 2]) {
        let mut dentries = self.0.lock();
        for directory in moves.iter().filter_map(|(directory, _)| *directory) {
            if let Some(old_location) = dentries.remove_directory(directory) {
                dentries.record_former_location(directory, old_location);
            }
        }
        for (directory, location) in moves {
            dentries.remove_location(&location);
            if let Some(directory) = directory.filter(|directory| dentries.references.contains_key(directory))
            {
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
            dentries.recently_moved.retain(|other| *other != inode);
            dentries.remove_directory(inode);
        }
    }

    /// Makes `thread_id` count as a dentry move while it runs `system_calls`.
    pub fn run_as_move<T>(&self, thread_id: u32, system_calls: impl FnOnce() -> T) -> T {
        let dentry_move = DentryMove { start_time: Instant::now(), old_parent: None, blocking_dentry: None };
        self.0.lock().moves.insert(thread_id, dentry_move);
        let result = system_calls();
        self.0.lock().moves.remove(&thread_id);
        result
    }

    /// Call it after each lookup in [`Self::run_as_move`]. Returns the first dentry that has blocked the move.
    pub fn finish_move_attempt(&self, thread_id: u32, is_successful: bool) -> Option<Dentry> {
        self.0.lock().finish_splice(thread_id, is_successful);
        self.0.lock().moves[&thread_id].blocking_dentry.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_that_a_dentry_may_have_is_protected_during_a_slow_update() {
        let (locations, [root, moved]) = (DirectoryLocations::default(), [1, 3].map(InodeNumber));
        locations.record_lookup(1, moved, root, OsStr::new("old"), None);
        locations.start_update(moved);
        for name in ["temporary", "new"] {
            locations.record_lookup(1, moved, root, OsStr::new(name), None);
        }
        std::thread::sleep(FORMER_LOCATION_TTL);
        for name in ["old", "temporary", "new"] {
            assert!(locations.find_revalidated_directory(root, OsStr::new(name)).is_some());
            assert!(locations.may_traverse(root, &Path::new(name).join("scratch"), moved));
        }
        assert!(!locations.may_traverse(root, Path::new("other/scratch"), moved));
    }

    #[test]
    fn directory_of_a_failed_splice_precedes_the_former_directory() {
        let (locations, name) = (DirectoryLocations::default(), OsStr::new("name"));
        let [root, former, moved] = [1, 3, 4].map(InodeNumber);
        locations.record_lookup(1, former, root, name, None);
        locations.revalidate_name(1, root, name, Some(moved));
        for thread_id in [1, 2] {
            locations.record_lookup(thread_id, moved, root, name, None);
            locations.start_splice(thread_id, moved);
        }
        locations.0.lock().finish_splice(1, false);
        locations.0.lock().finish_splice(2, true);
        assert_eq!(
            locations.find_revalidated_directory(root, name).map(|cached| cached.directory),
            Some(moved)
        );
    }

    #[test]
    fn directory_whose_name_has_another_inode_still_needs_a_move() {
        let (locations, name) = (DirectoryLocations::default(), OsStr::new("name"));
        let [old_parent, new_parent, moved, replacement] = [2, 3, 4, 5].map(InodeNumber);
        locations.record_lookup(1, moved, old_parent, name, None);
        locations.record_lookup(1, replacement, old_parent, name, None);
        assert!(locations.needs_move(moved, new_parent, name));
    }
}
