//! The locks that a requester expects to need next, and the rules by which holders release them and grants add them.
//!
//! 1. A name moves with its inode. For a directory that is only its attributes, which are all that a path walk reads.
//! 2. The other names of the directory, or the names below it, move if the [`Footprint`] has them.
//! 3. A small directory moves with the names of its few subdirectories, through one of which a path walk continues. So does a
//!    directory's only file. A client that uses several names there gets more subdirectories, also if others hold the remaining names.
//! 4. A reader's recursion stops at a directory that further clients use. Otherwise one listing of the root would take locks that
//!    all their writes need.
//!
//! Only available locks move, so nothing here affects correctness.

use std::collections::VecDeque;

use logmerge_format::{EntryValue, InodeNumber, Key, KeyKind, KeyRange};
use serde::{Deserialize, Serialize};

use super::LockMode;

/// The most inodes that move with the names of one directory and its descendants.
pub const MAX_PREFETCHED_INODES: usize = 256;
/// The limits of rule 3 on the entries and subdirectories of a directory.
const MAX_WALKED_ENTRIES: usize = 8;
const MAX_WALKED_SUBDIRECTORIES: usize = 3;
/// The same limits for a client that uses several names of the directory.
pub const MAX_SMALL_DIRECTORY_ENTRIES: usize = 32;
const MAX_SHARED_SUBDIRECTORIES: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Likelihood {
    #[default]
    Low,
    Medium,
    High,
}

/// What a client expects to do soon after it gets a lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    /// Of a change to the required name or its inode.
    pub change: Likelihood,
    /// That change is one of the name, and so also of its directory's time.
    pub changes_name: bool,
    /// The mode for the remainder of the desired range, and for the inodes of the names in it.
    pub siblings: Option<LockMode>,
    /// The mode for the names in the required name's directory inode, and for their inodes.
    pub children: Option<LockMode>,
    /// The client lists the directory, so it also uses the trees below the siblings.
    pub is_recursive: bool,
    /// The same for the children.
    pub lists_children: bool,
}

/// The footprints for a required name that turns out to be absent or present. `None` if the client has no history of that
/// case. A lock that is not one name has only `present`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prefetch {
    pub absent: Option<Footprint>,
    pub present: Option<Footprint>,
}

impl Prefetch {
    pub fn select_footprint(&self, is_present: bool) -> Footprint {
        if is_present { self.present } else { self.absent }.unwrap_or_default()
    }
}

/// The locks of a holder, or the free locks of a lock table.
pub trait PrefetchSource {
    /// Moves the available parts of `range` to the requester, and returns their known entries.
    fn take_range(&mut self, range: &KeyRange, mode: LockMode) -> Vec<EntryValue>;

    /// The first `limit` known entries of `directory`.
    fn list_entries(&mut self, directory: InodeNumber, limit: usize) -> Vec<(Key, EntryValue)>;

    /// Whether further clients may be working below `directory`.
    fn has_other_users(&mut self, directory: InodeNumber) -> bool;
}

impl Footprint {
    pub fn has_listing(&self) -> bool {
        self.is_recursive || self.lists_children
    }

    fn to_child_footprint(self) -> Self {
        Self { is_recursive: self.lists_children, ..self }
    }

    /// Takes what follows the required `name` of `directory`, which moves in `mode`. `entry` is its value, if known.
    pub fn follow_name(
        &self,
        source: &mut impl PrefetchSource,
        directory: InodeNumber,
        desired: &KeyRange,
        entry: Option<EntryValue>,
        mode: LockMode,
    ) {
        if let Some(entry) = entry {
            let child = InodeNumber(entry.inode);
            let entries = source.take_range(&get_child_range(&entry, mode), mode);
            self.to_child_footprint().follow_entries(source, entries, mode);
            if entry.is_directory() {
                self.follow_directory(source, child);
            }
        }
        // Reading names does not read the directory's time.
        let bounds = match self.siblings {
            Some(LockMode::Exclusive) => KeyRange::for_directory(directory),
            _ => KeyRange::for_kind(directory, KeyKind::DirectoryEntry),
        };
        if let Some((mode, range)) = self.siblings.zip(bounds.intersect(desired)) {
            let entries = source.take_range(&range, mode);
            self.follow_entries(source, entries, mode);
        }
        if self.siblings == Some(LockMode::Exclusive) || self.changes_name && mode == LockMode::Exclusive {
            source.take_range(
                &KeyRange::for_kind(directory, KeyKind::DirectoryTime),
                LockMode::ConcurrentWrite,
            );
        } else if self.siblings.is_some() && self.is_recursive {
            // `opendir` calls `fstat`.
            source.take_range(&KeyRange::for_kind(directory, KeyKind::DirectoryTime), LockMode::Shared);
        }
    }

    /// Takes what follows the attributes of `directory` in a path walk.
    pub fn follow_directory(&self, source: &mut impl PrefetchSource, directory: InodeNumber) {
        if let Some(mode) = self.children {
            let mut entries = source.take_range(&KeyRange::for_directory(directory), mode);
            if !self.lists_children {
                for (name, entry) in list_few_subdirectories(source, directory) {
                    if entries.iter().all(|taken| taken.inode != entry.inode) {
                        entries.extend(source.take_range(&KeyRange::for_key(name), LockMode::Shared));
                    }
                }
            }
            self.to_child_footprint().follow_entries(source, entries, mode);
        } else {
            take_subdirectories(source, directory, MAX_WALKED_ENTRIES);
        }
    }

    /// Takes the inodes of `entries`, breadth first.
    pub fn follow_entries(&self, source: &mut impl PrefetchSource, entries: Vec<EntryValue>, mode: LockMode) {
        let mut entries = VecDeque::from(entries);
        for _ in 0..MAX_PREFETCHED_INODES {
            let Some(entry) = entries.pop_front() else { return };
            let child = InodeNumber(entry.inode);
            if entry.is_directory() && !self.is_recursive {
                source.take_range(&KeyRange::for_attributes(child), LockMode::Shared);
                take_subdirectories(source, child, 1);
            } else if entry.is_directory() && mode == LockMode::Shared && source.has_other_users(child) {
                source.take_range(&KeyRange::for_attributes(child), LockMode::Shared);
            } else {
                entries.extend(source.take_range(&KeyRange::for_inodes(child, child), mode));
            }
        }
    }
}

/// The known subdirectories of a small directory, unless there are more than `MAX_SHARED_SUBDIRECTORIES`.
pub fn list_few_subdirectories(
    source: &mut impl PrefetchSource,
    directory: InodeNumber,
) -> Vec<(Key, EntryValue)> {
    let mut entries = source.list_entries(directory, MAX_SMALL_DIRECTORY_ENTRIES + 1);
    let is_small = entries.len() <= MAX_SMALL_DIRECTORY_ENTRIES;
    entries.retain(|(_, entry)| is_small && entry.is_directory());
    if entries.len() <= MAX_SHARED_SUBDIRECTORIES { entries } else { Vec::new() }
}

/// Applies rule 3, breadth first, to as many directories as each may have entries.
fn take_subdirectories(source: &mut impl PrefetchSource, directory: InodeNumber, max_entry_count: usize) {
    let mut directories = vec![directory];
    for index in 0..max_entry_count {
        let Some(&directory) = directories.get(index) else { return };
        let mut entries = source.list_entries(directory, max_entry_count + 1);
        let is_small = entries.len() <= max_entry_count;
        let takes_file = entries.len() == 1 && max_entry_count > 1;
        entries.retain(|(_, entry)| is_small && (entry.is_directory() || takes_file));
        for (name, _) in entries.iter().filter(|_| entries.len() <= MAX_WALKED_SUBDIRECTORIES) {
            for entry in source.take_range(&KeyRange::for_key(name.clone()), LockMode::Shared) {
                source.take_range(&get_child_range(&entry, LockMode::Shared), LockMode::Shared);
                directories.extend(entry.is_directory().then_some(InodeNumber(entry.inode)));
            }
        }
    }
}

/// The range that moves with `entry`.
pub fn get_child_range(entry: &EntryValue, mode: LockMode) -> KeyRange {
    let child = InodeNumber(entry.inode);
    match entry.is_directory() && mode == LockMode::Shared {
        true => KeyRange::for_attributes(child),
        false => KeyRange::for_inodes(child, child),
    }
}
