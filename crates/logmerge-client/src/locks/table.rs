//! All that one client id knows of its locks.

use std::collections::BTreeSet;
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber, Key, KeyKind, KeyRange, Sequence};
use logmerge_rpc::messages::{ClientReport, LockMode, ReleasedLocks, ShardId, ShardKeys};
use parking_lot::Mutex;

use super::cache::LockCache;
use super::early_release::EarlyReleases;
use super::recent_uses::RecentUses;
use super::revocations::PendingRevocation;
use super::time_slices::TimeSlices;
use super::unpublished::UnpublishedRanges;
use crate::commit::PendingRecord;
use crate::keys::{Restriction, get_spanned_inodes, is_permitted, is_single_name};

/// The most held parts by which a release replaces its revoked range.
const MAX_LISTED_PARTS: usize = 4096;
/// Past it, a further inode counts as opened by another client (I12).
const MAX_WATCHED_INODES: usize = 1 << 16;
/// Held ranges examined for each range that a grant adds while the lock cache is over its limit.
pub(crate) const RELEASE_STEPS_PER_RANGE: usize = 32;

#[derive(Default)]
pub(crate) struct Locks {
    held: LockCache,
    /// Oldest first.
    revocations: Vec<PendingRevocation>,
    early_releases: EarlyReleases,
    unpublished: UnpublishedRanges,
    /// Exclusively locked inodes that another client had open at the time of the grant.
    open_elsewhere: BTreeSet<InodeNumber>,
    /// Watched inodes that were not in `open_elsewhere`, and whose exclusive lock has been held since.
    unshared_inodes: Mutex<BTreeSet<InodeNumber>>,
    recent_uses: RecentUses,
    time_slices: TimeSlices,
    /// Where the search for excess locks resumes.
    release_position: Key,
}

impl Locks {
    pub fn held(&self) -> &LockCache {
        &self.held
    }

    pub fn revocations(&self) -> &[PendingRevocation] {
        &self.revocations
    }

    pub fn early_releases(&self) -> &EarlyReleases {
        &self.early_releases
    }

    pub fn unpublished(&self) -> &UnpublishedRanges {
        &self.unpublished
    }

    pub fn unpublished_mut(&mut self) -> &mut UnpublishedRanges {
        &mut self.unpublished
    }

    pub fn recent_uses(&self) -> &RecentUses {
        &self.recent_uses
    }

    pub fn time_slices(&self) -> &TimeSlices {
        &self.time_slices
    }

    pub fn start_time_slice(&mut self, range: KeyRange, end_time: Duration) {
        self.time_slices.start_slice(range, end_time);
    }

    pub fn start_period(&mut self) {
        self.recent_uses.start_period();
    }

    /// Whether a held lock may be unusable.
    pub fn has_restrictions(&self) -> bool {
        !self.revocations.is_empty() || !self.early_releases.is_empty()
    }

    /// Returns `false` if the lock was already held.
    pub fn add_lock(&mut self, range: &KeyRange, mode: LockMode) -> bool {
        let is_new = !self.held.is_held(range, mode);
        if is_new {
            self.held.add_lock(range, mode);
        }
        is_new
    }

    pub fn restrict_locks(&mut self, range: &KeyRange, retained: Option<LockMode>) {
        self.held.restrict_locks(range, retained);
        if !is_permitted(LockMode::Shared, retained) {
            self.unpublished.remove_marks(range);
        }
        if let Some((first, last)) = range.get_locked_inodes() {
            self.open_elsewhere.extract_if(first..=last, |_| true).for_each(drop);
            self.unshared_inodes.get_mut().extract_if(first..=last, |_| true).for_each(drop);
        }
    }

    /// The exclusive lock of `inode` is held.
    pub fn watch_openers(&self, inode: InodeNumber) {
        let mut inodes = self.unshared_inodes.lock();
        if !self.is_open_elsewhere(inode) && inodes.len() < MAX_WATCHED_INODES {
            inodes.insert(inode);
        }
    }

    pub fn unwatch_openers(&self, inode: InodeNumber) {
        self.unshared_inodes.lock().remove(&inode);
    }

    pub fn is_unshared(&self, inode: InodeNumber) -> bool {
        self.unshared_inodes.lock().contains(&inode)
    }

    pub fn is_open_elsewhere(&self, inode: InodeNumber) -> bool {
        self.open_elsewhere.contains(&inode)
    }

    pub fn add_open_elsewhere(&mut self, inodes: Vec<InodeNumber>) {
        self.open_elsewhere.extend(inodes);
    }

    pub fn remove_open_elsewhere(&mut self, inode: InodeNumber) {
        self.open_elsewhere.remove(&inode);
    }

    pub fn add_revocations(&mut self, revocations: impl IntoIterator<Item = PendingRevocation>) {
        self.revocations.extend(revocations);
    }

    /// The caller adds those again that it cannot answer.
    pub fn take_revocations(&mut self) -> Vec<PendingRevocation> {
        std::mem::take(&mut self.revocations)
    }

    /// The shard repeats them after the next report.
    pub fn discard_revocations(&mut self, shard_id: ShardId) {
        self.revocations.retain(|pending| pending.shard_id != shard_id);
    }

    /// Call it before the locks are restricted, with the last record that was sent.
    pub fn record_early_release(&mut self, restriction: &Restriction, record: &PendingRecord, now: Duration) {
        let inodes = restriction.0.get_locked_inodes().into_iter();
        let open_elsewhere = inodes.flat_map(|(first, last)| self.open_elsewhere.range(first..=last));
        self.early_releases.add_release(
            restriction,
            record,
            now,
            self.held.iter_held(&restriction.0),
            open_elsewhere,
        );
    }

    /// See [`EarlyReleases::finish_releases`].
    pub fn finish_early_releases(&mut self, sequence: Sequence) -> Option<Vec<KeyRange>> {
        self.early_releases.finish_releases(sequence)
    }

    /// The locks in the report for the shard of `keys`.
    pub fn build_report(&self, client_id: ClientId, keys: &ShardKeys) -> ClientReport {
        let clip_lock = |(range, mode): (KeyRange, LockMode)| Some((keys.clip_range(&range)?, mode));
        let released = self.early_releases.list_released_locks().into_iter().map(|released| ReleasedLocks {
            locks: released.locks.into_iter().filter_map(clip_lock).collect(),
            ..released
        });
        let open_elsewhere = self.open_elsewhere.iter().chain(self.early_releases.iter_open_elsewhere());
        ClientReport {
            locks: self.held.iter_held(&KeyRange::for_all_keys()).filter_map(clip_lock).collect(),
            released: released.collect(),
            open_elsewhere: open_elsewhere.copied().filter(|inode| keys.contains_inode(*inode)).collect(),
            unpublished: self
                .unpublished
                .iter_reported_marks(client_id)
                .filter_map(|mark| mark.clip_to_shard(keys))
                .collect(),
            ..ClientReport::default()
        }
    }

    /// The held parts that a revocation of many names restricts. The shard visits every client's locks in a released
    /// range, so answering a listing with the whole directory would cost it holders times names.
    ///
    /// `None` releases the whole range. That includes the case of no parts, so a repeated revocation always ends, and that of
    /// an unpublished release, whose mark the shard must renew or end.
    pub fn list_held_names(&self, (range, retained): &Restriction) -> Option<Vec<Restriction>> {
        if range.start.kind() != Some(KeyKind::DirectoryEntry)
            || is_single_name(range)
            || self.unpublished.has_release(range)
        {
            return None;
        }
        let restricted = self.held.iter_held(range).filter(|(_, mode)| !is_permitted(*mode, *retained));
        let parts = Vec::from_iter(restricted.take(MAX_LISTED_PARTS + 1).map(|(part, _)| (part, *retained)));
        (1..=MAX_LISTED_PARTS).contains(&parts.len()).then_some(parts)
    }

    /// Returns a few unused ranges if more than `range_limit` are held.
    pub fn list_excess_ranges(&mut self, added_range_count: usize, range_limit: usize) -> Vec<KeyRange> {
        if self.held.count_ranges() <= range_limit {
            return Vec::new();
        }
        let step_count = added_range_count.max(1) * RELEASE_STEPS_PER_RANGE;
        let remainder = KeyRange::new(std::mem::take(&mut self.release_position), Key::maximum());
        let mut ranges: Vec<_> =
            self.held.iter_held(&remainder).take(step_count).map(|held| held.0).collect();
        if let Some(last) = ranges.get(step_count - 1) {
            self.release_position = last.end.clone();
        }
        // Use is tracked by directory, so it says nothing about one of its names.
        ranges.retain(|range| {
            let inodes = get_spanned_inodes(range);
            let is_names =
                range.start.kind() == Some(KeyKind::DirectoryEntry) && inodes.start() == inodes.end();
            is_names || !self.recent_uses.is_recently_used(inodes)
        });
        ranges
    }
}
