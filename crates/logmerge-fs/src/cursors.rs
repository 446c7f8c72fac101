//! Maps the numeric offsets of one directory stream to names.
//!
//! A **cursor** is the name that precedes an offset. Cursors form an append-only log, so an offset keeps its meaning
//! whatever is added or removed. A listing reuses the log while it repeats the same names, and otherwise continues at its
//! end. Offsets therefore count entries as long as no part of the directory is listed again after a change.

use std::ffi::{OsStr, OsString};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

use logmerge_format::MAX_NAME_BYTES;

use crate::spill_log::{SpillAccount, SpillLog};

/// `.` and `..` come first. This offset has the empty name as its cursor.
pub(crate) const DOT_ENTRY_COUNT: u64 = 2;
/// A stream keeps its last batch even if its user has no capacity left, so the batch is then this short.
const MIN_BATCH_COUNT: usize = 64;
const BOUNDARY_BYTES: u64 = size_of::<u64>() as u64;
/// A smaller log is never discarded.
const MIN_DISCARDED_COUNT: u64 = 1 << 12;

pub(crate) struct Cursors {
    /// The offsets that have a cursor. Never empty.
    offsets: Range<u64>,
    names: SpillLog,
    /// The position in `names` of the start of each name, and of the end of the last.
    boundaries: SpillLog,
    /// The size of the log at its first rewind.
    first_pass_count: Option<u64>,
    /// The last offset after which the names differed from the log, and the offset at which the log has the new names.
    last_branch: Option<(u64, u64)>,
}

impl Cursors {
    pub fn new(account: SpillAccount) -> Self {
        let mut cursors = Self {
            offsets: 0..0,
            names: SpillLog::new(account.clone()),
            boundaries: SpillLog::new(account),
            first_pass_count: None,
            last_branch: None,
        };
        cursors.clear_log();
        cursors
    }

    fn restart_log(&mut self, first_offset: u64, batch: &[&OsStr]) {
        for log in [&mut self.names, &mut self.boundaries] {
            *log = SpillLog::new(log.account.clone());
        }
        (self.offsets, self.first_pass_count, self.last_branch) = (first_offset..first_offset, None, None);
        self.boundaries.append_bytes(&0u64.to_ne_bytes());
        self.append_names(batch);
    }

    /// Whether the methods that read or discard the log, and a drop, can block.
    pub fn uses_file(&self) -> bool {
        self.names.uses_file() || self.boundaries.uses_file()
    }

    /// Whether `spill_batch` must follow the `record_batch` that has returned `offsets`.
    pub fn needs_spill(&self, offsets: &Range<u64>) -> bool {
        !offsets.is_empty()
            && offsets.end == self.offsets.end
            && (self.names.needs_spill() || self.boundaries.needs_spill())
    }

    /// Can block. `offsets` is the result of `record_batch`, and `cursor` precedes `batch`.
    pub fn spill_batch(&mut self, offsets: &Range<u64>, cursor: &OsStr, batch: &[&OsStr]) {
        if let Err(error) = self.names.spill_tail().and(self.boundaries.spill_tail()) {
            // A lack of space must not fail a sequential listing. The batch stays in memory until the next restart.
            if self.offsets.start == DOT_ENTRY_COUNT {
                tracing::warn!(%error, uid = self.names.account.uid, "writing a temporary file failed; seekdir to earlier offsets will fail");
            }
            self.restart_log(offsets.start - 1, &[&[cursor], batch].concat());
        }
    }

    /// Lowers `count` to what `record_batch` can keep.
    pub fn limit_batch_count(&self, count: usize) -> usize {
        let has_capacity =
            self.names.account.has_capacity((count + 1) * (MAX_NAME_BYTES + BOUNDARY_BYTES as usize));
        if has_capacity { count } else { count.min(MIN_BATCH_COUNT) }
    }

    pub fn last_offset(&self) -> u64 {
        self.offsets.end - 1
    }

    /// A rewind invalidates earlier offsets, but cannot be told from a seek to the start. So the log is discarded only once
    /// it has doubled, which bounds it for a stream that polls a changing directory.
    pub fn record_rewind(&mut self) {
        let count = self.offsets.end - self.offsets.start;
        if self.offsets.start > DOT_ENTRY_COUNT
            || count >= MIN_DISCARDED_COUNT && count > 2 * *self.first_pass_count.get_or_insert(count)
        {
            self.clear_log();
        }
    }

    pub fn clear_log(&mut self) {
        self.restart_log(DOT_ENTRY_COUNT, &[OsStr::new("")]);
    }

    /// `None` if the log does not have `offset`.
    pub fn get_cursor(&mut self, offset: u64) -> io::Result<Option<OsString>> {
        Ok(self.read_names(offset, 1)?.pop())
    }

    /// Records that `batch` follows `offset`. Returns the offsets after each name of a nonempty
    /// prefix of `batch`.
    pub fn record_batch(&mut self, offset: u64, batch: &[&OsStr]) -> io::Result<Range<u64>> {
        let branch = self.last_branch.filter(|branch| branch.0 == offset).map(|branch| branch.1);
        let mut equal_count = 0;
        for first_offset in [offset + 1].into_iter().chain(branch) {
            let logged = self.read_names(first_offset, batch.len())?;
            equal_count = logged.iter().zip(batch).take_while(|(old, new)| old == *new).count();
            if (1..logged.len()).contains(&equal_count) || equal_count == batch.len() {
                return Ok(first_offset..first_offset + equal_count as u64);
            } else if equal_count > 0 {
                break;
            }
        }
        let first_offset = self.offsets.end - equal_count as u64;
        if first_offset != offset + 1 {
            self.last_branch = Some((offset, first_offset));
        }
        self.append_names(&batch[equal_count..]);
        Ok(first_offset..self.offsets.end)
    }

    fn read_names(&mut self, first_offset: u64, limit: usize) -> io::Result<Vec<OsString>> {
        if !self.offsets.contains(&first_offset) {
            return Ok(Vec::new());
        }
        let (index, count) =
            (first_offset - self.offsets.start, (self.offsets.end - first_offset).min(limit as u64));
        let bytes =
            self.boundaries.read_range(index * BOUNDARY_BYTES..(index + count + 1) * BOUNDARY_BYTES)?;
        let boundaries: Vec<_> = bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
        let names = self.names.read_range(boundaries[0]..boundaries[count as usize])?;
        let to_index = |boundary| (boundary - boundaries[0]) as usize;
        Ok(boundaries
            .windows(2)
            .map(|pair| OsStr::from_bytes(&names[to_index(pair[0])..to_index(pair[1])]).into())
            .collect())
    }

    fn append_names(&mut self, batch: &[&OsStr]) {
        let (start, mut names, mut boundaries) = (self.names.size_bytes(), Vec::new(), Vec::new());
        for name in batch {
            names.extend_from_slice(name.as_bytes());
            boundaries.extend((start + names.len() as u64).to_ne_bytes());
        }
        self.offsets.end += batch.len() as u64;
        self.names.append_bytes(&names);
        self.boundaries.append_bytes(&boundaries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spill_log::{SpillStore, TEMPORARY_DIRECTORY};

    fn create_cursors(directory: &'static str, max_memory_bytes: usize) -> Cursors {
        Cursors::new(SpillAccount {
            store: SpillStore::new(directory, max_memory_bytes, 1 << 30).into(),
            uid: 0,
        })
    }

    /// Lists `names` from the start, and returns the last offset.
    fn list_names(cursors: &mut Cursors, names: impl Iterator<Item = u64>) -> u64 {
        cursors.record_rewind();
        names.fold(DOT_ENTRY_COUNT, |offset, number| {
            let cursor = cursors.get_cursor(offset).unwrap().unwrap();
            let name = format!("{number:0200}");
            let offsets = cursors.record_batch(offset, &[name.as_ref()]).unwrap();
            if cursors.needs_spill(&offsets) {
                cursors.spill_batch(&offsets, &cursor, &[name.as_ref()]);
            }
            offsets.start
        })
    }

    #[test]
    fn large_log_leaves_memory_and_is_reused_by_an_unchanged_listing() {
        let mut cursors = create_cursors(TEMPORARY_DIRECTORY, 2 << 20);
        (0..3).for_each(|_| assert_eq!(list_names(&mut cursors, 3..=10_000), 10_000));
        assert!(cursors.names.account.reserve_memory(900 << 10).is_some());
        assert_eq!(cursors.get_cursor(77).unwrap().unwrap(), *format!("{:0200}", 77));
    }

    #[test]
    fn unusable_temporary_directory_discards_only_earlier_offsets() {
        let mut cursors = create_cursors("/nonexistent", 2 << 20);
        (0..2).for_each(|_| assert_eq!(list_names(&mut cursors, 3..=20_000), 20_000));
        assert_eq!(cursors.get_cursor(77).unwrap(), None);
        assert_eq!(cursors.get_cursor(19_999).unwrap().unwrap(), *format!("{:0200}", 19_999));
    }

    #[test]
    fn listing_without_capacity_continues_in_short_batches() {
        let mut cursors = create_cursors("/nonexistent", 0);
        assert_eq!(list_names(&mut cursors, 3..=1000), 1000);
        assert_eq!(cursors.limit_batch_count(1024), MIN_BATCH_COUNT);
        assert!(cursors.names.size_bytes() < 4096);
    }

    #[test]
    fn repeated_seeks_after_one_change_do_not_extend_the_log() {
        let mut cursors = create_cursors(TEMPORARY_DIRECTORY, 2 << 20);
        let names = ["a", "b", "c"].map(OsStr::new);
        assert_eq!(cursors.record_batch(2, &names).unwrap(), 3..6);
        (0..3).for_each(|_| assert_eq!(cursors.record_batch(2, &names[1..]).unwrap(), 6..8));
    }

    #[test]
    fn polling_a_changing_directory_keeps_the_log_bounded() {
        let mut cursors = create_cursors(TEMPORARY_DIRECTORY, 2 << 20);
        for pass in 0..100 {
            assert!(list_names(&mut cursors, pass..pass + 500) < 3 * MIN_DISCARDED_COUNT);
        }
    }
}
