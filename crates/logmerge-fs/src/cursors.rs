//! Maps the numeric offsets of one directory stream to names.
//!
//! A **cursor** is the name that precedes an offset. Cursors form an append-only log, so an offset keeps its meaning
//! whatever is added or removed. A listing reuses the log while it repeats the same names, and otherwise continues at its
//! end. Offsets therefore count entries as long as no part of the directory is listed again after a change.

use std::ffi::{OsStr, OsString};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

use tempfile::SpooledTempFile;

/// `.` and `..` come first. This offset has the empty name as its cursor.
pub(crate) const DOT_ENTRY_COUNT: u64 = 2;
/// Each part of the log moves to an unnamed temporary file at this size (I12). It exceeds one batch.
const MAX_MEMORY_BYTES: usize = 1 << 20;
/// Holds the unnamed temporary files of large directory streams. `TMPDIR` is ignored: it may be on the mount that this
/// process serves, or on another network file system.
pub const TEMPORARY_DIRECTORY: &str = "/var/tmp";
const BOUNDARY_BYTES: u64 = size_of::<u64>() as u64;
/// A smaller log is never discarded.
const MIN_DISCARDED_COUNT: u64 = 1 << 12;

pub(crate) struct Cursors {
    /// The offsets that have a cursor. Never empty.
    offsets: Range<u64>,
    names: SpooledTempFile,
    /// The position in `names` of the start of each name, and of the end of the last.
    boundaries: SpooledTempFile,
    /// The size of the log at its first rewind.
    first_pass_count: Option<u64>,
    temporary_directory: &'static str,
}

fn read_range(file: &mut SpooledTempFile, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let mut buffer = vec![0; (bytes.end - bytes.start) as usize];
    file.seek(SeekFrom::Start(bytes.start))?;
    file.read_exact(&mut buffer).map(|()| buffer)
}

impl Cursors {
    pub fn new(temporary_directory: &'static str) -> Self {
        Self::with_batch(temporary_directory, DOT_ENTRY_COUNT, &[OsStr::new("")])
    }

    fn with_batch(temporary_directory: &'static str, first_offset: u64, batch: &[&OsStr]) -> Self {
        let [names, boundaries] =
            [temporary_directory; 2].map(|path| SpooledTempFile::new_in(MAX_MEMORY_BYTES, path));
        let mut cursors = Self {
            offsets: first_offset..first_offset,
            names,
            boundaries,
            first_pass_count: None,
            temporary_directory,
        };
        let result =
            cursors.boundaries.write_all(&0u64.to_ne_bytes()).and_then(|()| cursors.append_names(batch));
        result.expect("one batch stays in memory");
        cursors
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
            *self = Self::new(self.temporary_directory);
        }
    }

    /// `None` if the log does not have `offset`.
    pub fn get_cursor(&mut self, offset: u64) -> io::Result<Option<OsString>> {
        Ok(self.read_names(offset, 1)?.pop())
    }

    /// Records that `batch` follows `offset`, whose cursor is `cursor`. Returns the offsets after each name of a nonempty
    /// prefix of `batch`.
    pub fn record_batch(&mut self, offset: u64, cursor: &OsStr, batch: &[&OsStr]) -> io::Result<Range<u64>> {
        let logged = self.read_names(offset + 1, batch.len())?;
        let equal_count = logged.iter().zip(batch).take_while(|(old, new)| old == *new).count();
        if (1..logged.len()).contains(&equal_count) || equal_count == batch.len() {
            return Ok(offset + 1..offset + 1 + equal_count as u64);
        }
        let first_offset = self.offsets.end - equal_count as u64;
        if let Err(error) = self.append_names(&batch[equal_count..]) {
            // An unusable temporary directory must not fail a sequential listing.
            tracing::warn!(%error, directory = self.temporary_directory, "writing a temporary file failed; seekdir to earlier offsets will fail");
            *self =
                Self::with_batch(self.temporary_directory, first_offset - 1, &[&[cursor], batch].concat());
        }
        Ok(first_offset..self.offsets.end)
    }

    fn read_names(&mut self, first_offset: u64, limit: usize) -> io::Result<Vec<OsString>> {
        if !self.offsets.contains(&first_offset) {
            return Ok(Vec::new());
        }
        let (index, count) =
            (first_offset - self.offsets.start, (self.offsets.end - first_offset).min(limit as u64));
        let bytes =
            read_range(&mut self.boundaries, index * BOUNDARY_BYTES..(index + count + 1) * BOUNDARY_BYTES)?;
        let boundaries: Vec<_> = bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
        let names = read_range(&mut self.names, boundaries[0]..boundaries[count as usize])?;
        let to_index = |boundary| (boundary - boundaries[0]) as usize;
        Ok(boundaries
            .windows(2)
            .map(|pair| OsStr::from_bytes(&names[to_index(pair[0])..to_index(pair[1])]).into())
            .collect())
    }

    fn append_names(&mut self, batch: &[&OsStr]) -> io::Result<()> {
        let (start, mut names, mut boundaries) = (self.names.seek(SeekFrom::End(0))?, Vec::new(), Vec::new());
        for name in batch {
            names.extend_from_slice(name.as_bytes());
            boundaries.extend((start + names.len() as u64).to_ne_bytes());
        }
        self.names.write_all(&names)?;
        self.boundaries.seek(SeekFrom::End(0))?;
        self.boundaries.write_all(&boundaries)?;
        self.offsets.end += batch.len() as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists `names` from the start, and returns the last offset.
    fn list_names(cursors: &mut Cursors, names: impl Iterator<Item = u64>) -> u64 {
        cursors.record_rewind();
        names.fold(DOT_ENTRY_COUNT, |offset, number| {
            let cursor = cursors.get_cursor(offset).unwrap().unwrap();
            cursors.record_batch(offset, &cursor, &[format!("{number:0200}").as_ref()]).unwrap().start
        })
    }

    #[test]
    fn large_log_leaves_memory_and_is_reused_by_an_unchanged_listing() {
        let mut cursors = Cursors::new(TEMPORARY_DIRECTORY);
        (0..3).for_each(|_| assert_eq!(list_names(&mut cursors, 3..=10_000), 10_000));
        assert!(cursors.names.is_rolled());
        assert_eq!(cursors.get_cursor(77).unwrap().unwrap(), *format!("{:0200}", 77));
    }

    #[test]
    fn unusable_temporary_directory_discards_only_earlier_offsets() {
        let mut cursors = Cursors::new("/nonexistent");
        (0..2).for_each(|_| assert_eq!(list_names(&mut cursors, 3..=20_000), 20_000));
        assert_eq!(cursors.get_cursor(77).unwrap(), None);
        assert_eq!(cursors.get_cursor(19_999).unwrap().unwrap(), *format!("{:0200}", 19_999));
    }

    #[test]
    fn polling_a_changing_directory_keeps_the_log_bounded() {
        let mut cursors = Cursors::new(TEMPORARY_DIRECTORY);
        for pass in 0..100 {
            assert!(list_names(&mut cursors, pass..pass + 500) < 3 * MIN_DISCARDED_COUNT);
        }
    }
}
