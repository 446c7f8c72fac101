//! What a holder offers to the client that revokes its lock: the locks which that client needs next, and the cached
//! items under them. The first lookup and read of a small file is then one request and no store read.
//!
//! Only the contents affect correctness. They are copied from the cache of committed items, under a readable lock
//! and with no change in the range that commits after the release takes effect. So they are what a view would give
//! (I4) and cannot be lost (P6).

use logmerge_format::{
    ClientId, EntryValue, FixedValue, InodeNumber, InodeValue, Key, KeyFields, KeyKind, KeyRange,
};
use logmerge_rpc::messages::{ItemRange, LockMode, MAX_TRANSFER_BYTES, Revocation, Transfer};
use logmerge_runtime::{HashMap, HashSet};

use super::policy::{BLOCK_INODE_COUNT, REGION_INODE_COUNT};
use super::{get_spanned_inodes, is_single_name, iter_protected_ranges, join_ranges};
use crate::items::Changes;
use crate::loader::validate_value;
use crate::state::State;

/// The most inodes that are offered together with their names.
const MAX_OFFERED_CHILDREN: usize = 256;
/// `EntryValue::file_type` of a directory.
pub(super) const DIRECTORY_FILE_TYPE: u8 = 4;
/// Consecutive revocations of single names, by one client in one directory, at which further such names are offered.
const CONSECUTIVE_NAME_THRESHOLD: u32 = 8;
const MAX_OFFERED_NAMES: usize = 64;
/// Files that are offered exclusively for each that is offered shared, while all are changed after their lookup.
const UPGRADE_SCORE_STEP: u32 = 64;

/// A lock range and the mode that the requester is to get.
pub(super) type Offer = (KeyRange, LockMode);

/// The strongest mode that is compatible with `mode`.
pub(super) fn get_retained_mode(mode: LockMode) -> Option<LockMode> {
    (mode != LockMode::Exclusive).then_some(mode)
}

struct RevokedName {
    key: Key,
    /// Index into `upgrade_scores`, if the name's file was offered shared.
    score_index: Option<usize>,
}

#[derive(Default)]
pub(crate) struct TransferHistory {
    /// The last existing name that each client revoked in each directory, in this period.
    revoked_names: HashMap<(InodeNumber, ClientId), RevokedName>,
    /// For this period and the previous one: the new directories whose files were offered to each client with their names.
    offered_directories: [HashSet<(InodeNumber, ClientId)>; 2],
    /// For this period and the previous one: the clients that were offered all names of a prefix, and need their files next.
    prefix_recipients: [HashSet<ClientId>; 2],
    /// The directory and the requester of the last revoked single name, and how often in succession they were these.
    consecutive_revocations: ((InodeNumber, ClientId), u32),
    /// For idle files and for recently used ones. A score rises if over half of the lookups are followed by a
    /// change of the name, as they are when the kernel runs `unlink`.
    upgrade_scores: [u32; 2],
}

impl TransferHistory {
    pub fn start_period(&mut self) {
        self.revoked_names = HashMap::default();
        self.offered_directories[1] = std::mem::take(&mut self.offered_directories[0]);
        self.prefix_recipients[1] = std::mem::take(&mut self.prefix_recipients[0]);
    }

    /// Returns the number of consecutive revocations by `requester` in `directory`.
    fn record_single_name_revocation(&mut self, directory: InodeNumber, requester: ClientId) -> u32 {
        let (last, count) = &mut self.consecutive_revocations;
        let is_same = std::mem::replace(last, (directory, requester)) == (directory, requester);
        *count = if is_same { count.saturating_add(1) } else { 1 };
        *count
    }

    /// Whether the lookup of a file is expected to be followed by a change.
    fn predict_upgrade(&mut self, score_index: usize) -> bool {
        let score = &mut self.upgrade_scores[score_index];
        let is_expected = *score > 3 * UPGRADE_SCORE_STEP;
        *score = score.saturating_sub(if is_expected { 1 } else { UPGRADE_SCORE_STEP });
        is_expected
    }
}

fn get_inode_range(inode: InodeNumber) -> KeyRange {
    KeyRange::for_inodes(inode, inode)
}

/// The range to offer with `entry`. A path walk needs only the attributes of a directory.
pub(super) fn get_child_range(entry: &EntryValue, mode: LockMode) -> KeyRange {
    let child = InodeNumber(entry.inode);
    if is_walk(entry, mode) { KeyRange::for_attributes(child) } else { get_inode_range(child) }
}

fn is_walk(entry: &EntryValue, mode: LockMode) -> bool {
    entry.file_type == DIRECTORY_FILE_TYPE && mode == LockMode::Shared
}

impl State {
    /// Chooses what to release together with the required range of `revocation`.
    pub(super) fn choose_offers(&mut self, revocation: &Revocation) -> Vec<Offer> {
        let Revocation { required, desired, retained, requester, .. } = revocation;
        let mode = retained.unwrap_or(LockMode::Exclusive);
        let mut offers = match required.start.parse_fields() {
            Some(KeyFields { inode, kind: KeyKind::DirectoryEntry, .. }) if is_single_name(required) => {
                self.choose_name_offers(inode, required, desired, mode, *requester)
            }
            Some(KeyFields { kind: KeyKind::DirectoryEntry, .. }) if requester.is_some() => {
                self.find_child_offers(required, mode)
            }
            Some(KeyFields { inode, kind: KeyKind::Inode, .. }) => {
                self.choose_inode_offers(inode, desired, mode, *requester)
            }
            _ => Vec::new(),
        };
        offers.retain(|(range, mode)| {
            // Cached attributes, unlike cached names, are invalidated at once and without side effects.
            if let Some(cache) = self.get_affected_cache(get_retained_mode(*mode))
                && let Some(KeyFields { inode, kind: KeyKind::Inode, .. }) = range.start.parse_fields()
            {
                cache.invalidate_items(&KeyRange::for_attributes(inode));
            }
            self.locks.iter_held(range).next().is_some()
                && self.is_releasable(range, get_retained_mode(*mode))
        });
        offers
    }

    fn choose_name_offers(
        &mut self,
        directory: InodeNumber,
        name: &KeyRange,
        desired: &KeyRange,
        mut mode: LockMode,
        requester: Option<ClientId>,
    ) -> Vec<Offer> {
        let names = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        let (names, mut offers) = (names.intersect(desired).unwrap_or(names), Vec::new());
        // A reader that kept the rest of a directory would get a revocation for every name that changes in it.
        // Names that it holds one by one conflict with nobody, and stay.
        let adjacent_mode = self.locks.get_mode(&name.end);
        let is_reader = adjacent_mode == Some(LockMode::Shared) && mode == LockMode::Exclusive;
        let Some((entry, requester)) = self.get_cached_entry(&name.start).zip(requester) else {
            // This is the requester's second name, though it did not have to ask for the first.
            let mut periods = self.transfer_history.offered_directories.iter();
            let has_entries =
                requester.is_some_and(|id| periods.any(|offered| offered.contains(&(directory, id))));
            return Vec::from_iter((is_reader || has_entries).then_some((names, mode)));
        };

        let (child, history) = (InodeNumber(entry.inode), &mut self.transfer_history);
        let previous = history.revoked_names.remove(&(directory, requester));
        let is_repeated = previous.as_ref().is_some_and(|previous| previous.key != name.start);
        let mut revoked = RevokedName { key: name.start.clone(), score_index: None };
        if mode == LockMode::Exclusive {
            if let Some(index) = previous.and_then(|previous| previous.score_index).filter(|_| !is_repeated) {
                history.upgrade_scores[index] += 2 * UPGRADE_SCORE_STEP;
            }
        } else if entry.file_type != DIRECTORY_FILE_TYPE {
            let score_index = usize::from(self.lock_usage.is_recently_used(child..=child));
            if history.predict_upgrade(score_index) {
                mode = LockMode::Exclusive;
                offers.push((name.clone(), mode));
                let time = KeyRange::for_kind(directory, KeyKind::DirectoryTime);
                offers.extend((adjacent_mode == Some(mode)).then_some((time, LockMode::ConcurrentWrite)));
            } else {
                revoked.score_index = Some(score_index);
            }
        }
        history.revoked_names.insert((directory, requester), revoked);

        let is_walk = is_walk(&entry, mode);
        let is_moving = is_repeated && !(is_walk && self.lock_usage.is_recently_written(directory));
        if is_reader || is_moving && adjacent_mode.is_some() {
            offers.extend(self.find_child_offers(&names, mode));
            offers.insert(0, (names.clone(), mode));
            self.transfer_history.prefix_recipients[0].extend((names == *desired).then_some(requester));
        }
        if adjacent_mode.is_none()
            && self.transfer_history.record_single_name_revocation(directory, requester)
                >= CONSECUTIVE_NAME_THRESHOLD
        {
            offers.extend(self.find_single_name_offers(&names, mode));
        }
        let child_range = get_child_range(&entry, mode);
        offers.retain(|offer| offer.0 != child_range);
        offers.insert(0, (child_range, mode));
        if is_walk {
            let entry_offers = self.choose_walk_offers(name, child);
            if !entry_offers.is_empty() && self.items.has_uncommitted_changes(name) {
                self.transfer_history.offered_directories[0].insert((child, requester));
            }
            offers.extend(entry_offers);
        }
        offers
    }

    /// The files whose names this client holds one by one in `names`, as it does in a directory with several writers.
    fn find_single_name_offers(&self, names: &KeyRange, mode: LockMode) -> Vec<Offer> {
        let conflicting = self.locks.iter_held(names).filter(|(_, held)| !held.is_compatible(mode));
        let offers = conflicting.take(MAX_OFFERED_NAMES).filter(|(name, _)| is_single_name(name)).filter_map(
            |(name, _)| {
                let entry = self
                    .get_cached_entry(&name.start)
                    .filter(|entry| entry.file_type != DIRECTORY_FILE_TYPE)?;
                Some([(name, mode), (get_child_range(&entry, mode), mode)])
            },
        );
        offers.flatten().collect()
    }

    /// The files that the cached entries of `names` refer to.
    fn find_child_offers(&self, names: &KeyRange, mode: LockMode) -> Vec<Offer> {
        let entries =
            self.items.scan(&Changes::new(), names, MAX_OFFERED_CHILDREN, self.tick).unwrap_or_default();
        let entries = entries.iter().filter_map(|(_, value)| EntryValue::decode(&value.bytes).ok());
        entries
            .filter(|entry| entry.file_type != DIRECTORY_FILE_TYPE)
            .map(|entry| (get_inode_range(InodeNumber(entry.inode)), mode))
            .collect()
    }

    fn choose_inode_offers(
        &self,
        required_inode: InodeNumber,
        desired: &KeyRange,
        mode: LockMode,
        requester: Option<ClientId>,
    ) -> Vec<Offer> {
        // A scan desires whole groups, also where it reads one key.
        let is_scan = *desired == KeyRange::for_group(required_inode.group());
        let bounds = KeyRange::for_aligned_inodes(
            required_inode,
            if is_scan { BLOCK_INODE_COUNT } else { REGION_INODE_COUNT },
        );
        let (first, last) =
            get_spanned_inodes(&bounds.intersect(desired).unwrap_or(desired.clone())).into_inner();
        let inodes = (first.0..=last.0).map(InodeNumber);
        let mut periods = self.transfer_history.prefix_recipients.iter();
        let has_prefix = requester.is_some_and(|id| periods.any(|recipients| recipients.contains(&id)));
        let is_idle = |inode| match mode {
            _ if has_prefix && !self.is_cached_directory(inode) => true,
            LockMode::Shared => !self.lock_usage.is_recently_written(inode),
            _ => !self.lock_usage.is_recently_used(inode..=inode),
        };
        let retained = get_retained_mode(mode);
        let mut ranges = inodes
            .filter(
                |&inode| {
                    if inode == required_inode { !self.is_cached_directory(inode) } else { is_idle(inode) }
                },
            )
            .filter_map(|inode| get_inode_range(inode).intersect(desired))
            .filter(|range| self.locks.exceeds_mode(range, retained) && self.is_releasable(range, retained))
            .collect();
        join_ranges(&mut ranges);
        ranges.into_iter().map(|range| (range, mode)).collect()
    }

    /// Whether `required` is known to be the name or the attributes of a directory.
    pub(super) fn is_path_walk(&self, required: &KeyRange) -> bool {
        match required.start.parse_fields() {
            Some(KeyFields { inode, kind: KeyKind::Inode, .. }) => self.is_cached_directory(inode),
            _ => self
                .get_cached_entry(&required.start)
                .is_some_and(|entry| entry.file_type == DIRECTORY_FILE_TYPE),
        }
    }

    pub(super) fn get_cached_entry(&self, name: &Key) -> Option<EntryValue> {
        EntryValue::decode(&self.items.get(&Changes::new(), name, self.tick)??.bytes).ok()
    }

    pub(super) fn is_cached_directory(&self, inode: InodeNumber) -> bool {
        let value = self.items.get(&Changes::new(), &Key::for_inode(inode), self.tick).flatten();
        let value = value.and_then(|value| InodeValue::decode(&value.bytes).ok());
        value.is_some_and(|value| value.mode >> 12 == u32::from(DIRECTORY_FILE_TYPE))
    }

    /// Adds the cached items to `offers`. The readable ones have no changes but those of pending records.
    pub(super) fn build_transfers(&mut self, offers: &[Offer]) -> Vec<Transfer> {
        let mut remaining_bytes = MAX_TRANSFER_BYTES;
        let to_transfer = |(range, mode): &Offer| {
            let is_readable = mode.includes(LockMode::Shared) && self.locks.is_held(range, LockMode::Shared);
            let protected_ranges = iter_protected_ranges(range).filter(|_| is_readable);
            let contents = protected_ranges.filter_map(|keys| {
                let keys = self.cache_record_items(keys);
                // Halving leaves space for the metadata of the later offers.
                let prefix = self.items.copy_committed_prefix(&keys, remaining_bytes / 2, self.tick)?;
                remaining_bytes -= prefix.size_bytes();
                Some(prefix)
            });
            Transfer { range: range.clone(), mode: *mode, contents: contents.collect() }
        };
        offers.iter().map(to_transfer).collect()
    }

    pub(super) fn apply_transfer(&mut self, Transfer { range, mode, contents }: Transfer) {
        self.add_granted_lock(&range, mode);
        for ItemRange { keys, items } in contents {
            // The read that loads an invalid item reports it.
            if items.iter().all(|(key, value)| validate_value(key, value).is_ok()) {
                self.metrics.transferred_items.inc_by(items.len() as u64);
                self.items.insert_loaded_range(&keys, items, self.tick);
            }
        }
    }
}
