//! An **unpublished release** downgrades a range for readers as soon as an intent record has its changes. Views lack those until
//! their commit, so the range is **marked**:
//!
//! 1. The writer keeps its shared lock until the commit. Every other release of the range waits for that (I2), and ends the mark at
//!    the shard.
//! 2. A reader has no view slot on a marked key, and starts no listing there that could continue without the lock. An operation that
//!    lacks such an item requests the lock again, with `needs_view`.
//! 3. Both report their marks. The readers' are needed if the writer is silent, since a new shard grants what they hold.

use logmerge_format::{ClientId, Key, KeyRange};
use logmerge_rpc::messages::UnpublishedRange;
use rangemap::{RangeMap, RangeSet};

#[derive(Default)]
pub(crate) struct UnpublishedRanges {
    /// The ranges of this client's unpublished releases.
    released: RangeSet<Key>,
    /// The marks on the shared locks that it holds, with their writers.
    granted: RangeMap<Key, Vec<ClientId>>,
}

fn to_key_range(keys: &std::ops::Range<Key>) -> KeyRange {
    KeyRange::new(keys.start.clone(), keys.end.clone())
}

impl UnpublishedRanges {
    pub fn add_release(&mut self, range: &KeyRange) {
        self.released.insert(range.to_std_range());
    }

    pub fn has_release(&self, range: &KeyRange) -> bool {
        !self.released.is_empty() && self.released.overlaps(&range.to_std_range())
    }

    pub fn iter_releases(&self, range: &KeyRange) -> impl Iterator<Item = KeyRange> {
        self.released.overlapping(range.to_std_range()).map(to_key_range)
    }

    /// Removes and returns the released ranges that `is_published` accepts.
    pub fn take_releases(&mut self, is_published: impl Fn(&KeyRange) -> bool) -> Vec<KeyRange> {
        let ranges = Vec::from_iter(self.released.iter().map(to_key_range).filter(is_published));
        ranges.iter().for_each(|range| self.released.remove(range.to_std_range()));
        ranges
    }

    pub fn add_mark(&mut self, UnpublishedRange { range, writer_ids }: UnpublishedRange) {
        self.granted.insert(range.to_std_range(), writer_ids);
    }

    pub fn remove_marks(&mut self, range: &KeyRange) {
        if self.has_mark(range) {
            self.granted.remove(range.to_std_range());
        }
    }

    /// Whether views may lack another client's changes of the held lock range `range`.
    pub fn has_mark(&self, range: &KeyRange) -> bool {
        !self.granted.is_empty() && self.granted.overlaps(&range.to_std_range())
    }

    pub fn iter_marked_ranges(&self, range: &KeyRange) -> impl Iterator<Item = KeyRange> {
        self.granted.overlapping(range.to_std_range()).map(|(keys, _)| to_key_range(keys))
    }

    pub fn iter_reported_marks(&self, client_id: ClientId) -> impl Iterator<Item = UnpublishedRange> {
        let released = self.released.iter().map(move |keys| (keys, vec![client_id]));
        let granted = self.granted.iter().map(|(keys, writer_ids)| (keys, writer_ids.clone()));
        released
            .chain(granted)
            .map(|(keys, writer_ids)| UnpublishedRange { range: to_key_range(keys), writer_ids })
    }
}
