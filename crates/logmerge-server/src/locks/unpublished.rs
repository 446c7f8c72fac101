//! The ranges that their writers have released to readers after an intent record, and have not committed yet.
//!
//! Views lack those changes. So each shared grant passes the **marks** on, and its client reads a marked range only from the
//! transferred items. A request that cannot do with those revokes the writer, which then commits.
//!
//! 1. The writer keeps a shared lock on a marked range, so a writable lock waits for its commit in any case (I2).
//! 2. A mark ends with the writer's next release of the range, or with its fence. The shard's views then have the changes.
//! 3. A mark that outlasts its commit costs a revocation, and no more.

use logmerge_format::{ClientId, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec, UnpublishedRange};
use rangemap::RangeSet;
use smallvec::SmallVec;

use super::holders::Holders;
use super::partition::Partition;

/// Each mark is a shared lock of its writer.
#[derive(Default)]
pub(super) struct UnpublishedRanges(Holders);

impl UnpublishedRanges {
    pub fn add_mark(&mut self, writer_id: ClientId, range: &KeyRange) {
        self.0.add_lock(writer_id, range, LockMode::Shared);
    }

    pub fn remove_marks(&mut self, writer_id: ClientId, range: &KeyRange) {
        if self.0.has_group(range.start.group()) {
            self.0.restrict_locks(writer_id, &[(range.clone(), None)], &RangeSet::new());
        }
    }

    pub fn remove_writer(&mut self, writer_id: ClientId) {
        self.0.remove_client(writer_id);
    }

    pub fn sweep_stale_entries(&mut self) {
        self.0.sweep_stale_entries();
    }

    /// The parts of `range` that clients other than `reader_id` have marked.
    pub fn iter_marks<'a>(
        &'a self,
        reader_id: ClientId,
        range: &'a KeyRange,
    ) -> impl Iterator<Item = UnpublishedRange> {
        self.0.iter_overlapping(range).filter_map(move |(keys, writers)| {
            let writer_ids = Vec::from_iter(writers.iter_clients().filter(|id| *id != reader_id));
            let range = KeyRange::new(keys.start.clone(), keys.end.clone()).intersect(range)?;
            (!writer_ids.is_empty()).then_some(UnpublishedRange { range, writer_ids })
        })
    }

    pub fn list_writer_marks(&self, writer_ids: &[ClientId]) -> impl Iterator<Item = (ClientId, KeyRange)> {
        self.0.list_locks(writer_ids).into_iter().map(|(writer_id, range, _)| (writer_id, range))
    }
}

impl Partition {
    /// Adds to `holder_ids` the writers that must commit before `lock` is granted, and returns whether there are any.
    /// Without `needs_view` the cached items suffice, if they are complete. The conflicting `holder_ids` may yet bring them.
    pub fn add_awaited_writers(
        &self,
        client_id: ClientId,
        lock: &LockSpec,
        needs_view: bool,
        holder_ids: &mut SmallVec<[ClientId; 4]>,
    ) -> bool {
        let mut marks = self.unpublished.iter_marks(client_id, &lock.required).peekable();
        let has_writers = lock.mode == LockMode::Shared
            && marks.peek().is_some()
            && (needs_view
                || holder_ids.is_empty()
                    && !self.holders.is_held(client_id, &lock.required, lock.mode)
                    && !self.item_cache.has_all_items(&lock.required));
        if has_writers {
            holder_ids.extend(marks.flat_map(|mark| mark.writer_ids));
            holder_ids.sort_unstable();
            holder_ids.dedup();
        }
        has_writers
    }
}
