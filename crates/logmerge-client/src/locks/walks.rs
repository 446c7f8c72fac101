//! Prepares the next step of another client's path walk.
//!
//! A client that looks up a directory with uncommitted new names probably looks up one of them next. A commit that starts
//! at the first lookup overlaps the two round trips of the second. The walker does not wait for it, and nothing here
//! affects correctness.

use logmerge_format::{EntryValue, FixedValue, InodeNumber, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, Revocation};

use super::is_single_name;
use super::transfer::{DIRECTORY_FILE_TYPE, Offer, get_child_range};
use crate::items::Changes;
use crate::state::State;

/// The newest files of a new directory that are offered with its name.
const OFFERED_FILE_COUNT: usize = 2;
/// The entries of a larger directory are not offered.
const MAX_EXAMINED_ENTRIES: usize = 32;

impl State {
    /// The entries of `directory` to offer with its `name`: an only subdirectory or, if the release waits for the commit
    /// of `name` anyway, the newest files.
    pub(super) fn choose_walk_offers(&self, name: &KeyRange, directory: InodeNumber) -> Vec<Offer> {
        let is_new = self.items.has_uncommitted_changes(name);
        let max_count = if is_new { MAX_EXAMINED_ENTRIES } else { 1 };
        let names = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        let items = self
            .items
            .scan(&Changes::new(), &names, max_count + 1, self.tick)
            .ok()
            .filter(|items| items.len() <= max_count);
        let mut entries: Vec<_> = (items.into_iter().flatten())
            .filter_map(|(key, value)| Some((KeyRange::for_key(key), EntryValue::decode(&value.bytes).ok()?)))
            .filter(|(name, entry)| {
                (is_new || entry.file_type == DIRECTORY_FILE_TYPE) && !self.items.has_open_changes(name)
            })
            .collect();
        entries.sort_unstable_by_key(|(_, entry)| entry.inode);
        let ranges = entries
            .into_iter()
            .rev()
            .take(OFFERED_FILE_COUNT)
            .flat_map(|(name, entry)| [name, get_child_range(&entry, LockMode::Shared)]);
        ranges.map(|range| (range, LockMode::Shared)).collect()
    }

    /// The directory whose name a reader revokes, if this client is writing it.
    pub(super) fn find_walked_directory(
        &self,
        Revocation { required, retained, .. }: &Revocation,
    ) -> Option<InodeNumber> {
        if *retained != Some(LockMode::Shared) || !is_single_name(required) {
            return None;
        }
        let entry =
            self.get_cached_entry(&required.start).filter(|entry| entry.file_type == DIRECTORY_FILE_TYPE)?;
        Some(InodeNumber(entry.inode)).filter(|directory| self.lock_usage.is_recently_written(*directory))
    }

    pub fn commit_for_walker(&mut self, directory: InodeNumber) {
        if self.items.has_open_values(&KeyRange::for_kind(directory, KeyKind::DirectoryEntry)) {
            self.request_commit();
        }
    }
}
