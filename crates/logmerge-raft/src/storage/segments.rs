//! The Raft log on disk: frames appended to numbered segment files. The salt of a frame is its segment's number.
//!
//! A frame is synced before the next one is written. So an invalid frame is a torn write if it is the last, and
//! corruption if a valid frame follows it. An empty frame ends a segment; the next segment exists by then.
//!
//! A failed write can leave its range unreadable, so an unreadable page counts as zeros if no valid frame follows it.
//!
//! Segments are read past the page cache. A frame whose sync failed may be intact there, and the frames appended after
//! it would follow a hole on the disk.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use logmerge_runtime::{Disk, DiskFile, replace_file};

use super::frame::{
    contains_frame, create_corruption_error, decode_frame, encode_frame, has_earlier_version, read_contents,
};

const NAME_PREFIX: &str = "raft-log-";
/// A segment is filled with zeros this far ahead, so that most syncs change no file system metadata.
const PREALLOCATION_BYTES: u64 = 256 << 10;

fn get_segment_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number:012}")
}

fn read_segment(disk: &dyn Disk, number: u64) -> io::Result<(Vec<u8>, Option<io::Error>)> {
    read_contents(&*disk.open_uncached_file(&get_segment_name(number))?)
}

/// Where the valid frames of a log end.
#[derive(Default)]
pub(super) struct LogEnd {
    /// The number of each full segment, and a bound above the indexes of its entries.
    full_segments: VecDeque<(u64, u64)>,
    segment_number: u64,
    offset: u64,
    /// A bound above the indexes of the entries in the last segment.
    index_bound: u64,
    /// The last segment's bytes before `offset`.
    valid_bytes: Vec<u8>,
}

/// Why the bytes after the valid frames of a log may include acknowledged ones.
pub(super) enum TailDamage {
    /// A valid frame follows, or the last segment is missing.
    Corrupt(io::Error),
    /// No valid frame follows, but a page is unreadable.
    Unreadable(io::Error),
}

impl LogEnd {
    fn start_next_segment(&mut self) {
        self.full_segments.push_back((self.segment_number, self.index_bound));
        (self.segment_number, self.offset, self.index_bound) = (self.segment_number + 1, 0, 0);
    }

    /// Returns `None` if at most a torn write follows this position. Fails if an unreadable page may hide an earlier frame
    /// than the last.
    pub fn find_damage(&self, disk: &dyn Disk) -> io::Result<Option<TailDamage>> {
        let numbers = list_segments(disk)?;
        let (mut is_corrupt, mut read_error) = (!numbers.contains(&self.segment_number), None);
        for number in numbers.into_iter().filter(|number| *number >= self.segment_number) {
            let offset = if number == self.segment_number { self.offset } else { 0 };
            let (contents, error) = read_segment(disk, number)?;
            is_corrupt = is_corrupt || contains_frame(&contents, number, offset)?;
            read_error = read_error.or(error);
        }
        match read_error {
            Some(error) if is_corrupt => Err(error),
            Some(error) => Ok(Some(TailDamage::Unreadable(error))),
            None => Ok(is_corrupt.then(|| {
                TailDamage::Corrupt(create_corruption_error(
                    &get_segment_name(self.segment_number),
                    self.offset,
                ))
            })),
        }
    }

    /// Cuts the log at this position. The segments that change stay intact under names that end with `suffix`.
    pub fn discard_tail(&self, disk: &dyn Disk, suffix: &str) -> io::Result<()> {
        for number in
            list_segments(disk)?.into_iter().rev().take_while(|number| *number >= self.segment_number)
        {
            let name = get_segment_name(number);
            if number > self.segment_number {
                disk.rename_file(&name, &format!("{name}{suffix}"))?;
            } else {
                disk.link_file(&name, &format!("{name}{suffix}"))?;
                replace_file(disk, &name, &self.valid_bytes)?;
            }
        }
        Ok(())
    }
}

fn list_segments(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let names = disk.list_files()?;
    let mut numbers: Vec<u64> =
        names.iter().filter_map(|name| name.strip_prefix(NAME_PREFIX)?.parse().ok()).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

/// Whether the log starts with a frame of an earlier format version.
pub(super) fn has_earlier_frames(disk: &dyn Disk) -> io::Result<bool> {
    list_segments(disk)?
        .first()
        .map_or(Ok(false), |number| has_earlier_version(disk, &get_segment_name(*number)))
}

/// Passes each payload before the first invalid frame to `visit`, which returns a bound above its entry indexes.
pub(super) fn read_segments(
    disk: &dyn Disk,
    mut visit: impl FnMut(&[u8]) -> io::Result<u64>,
) -> io::Result<LogEnd> {
    let numbers = list_segments(disk)?;
    let mut end = LogEnd { segment_number: numbers.first().copied().unwrap_or(0), ..LogEnd::default() };
    while numbers.contains(&end.segment_number) {
        let (mut contents, _) = read_segment(disk, end.segment_number)?;
        loop {
            match decode_frame(&contents[end.offset as usize..], end.segment_number, &mut end.offset)? {
                None => {
                    contents.truncate(end.offset as usize);
                    return Ok(LogEnd { valid_bytes: contents, ..end });
                }
                Some([]) => break,
                Some(payload) => end.index_bound = end.index_bound.max(visit(payload)?),
            }
        }
        end.start_next_segment();
    }
    Ok(end)
}

pub(super) struct SegmentWriter {
    end: LogEnd,
    file: Arc<dyn DiskFile>,
    file_length: u64,
    segment_bytes: u64,
}

impl SegmentWriter {
    /// Removes everything after `end`, and makes everything before it durable.
    pub fn open(disk: &dyn Disk, end: LogEnd, segment_bytes: u64) -> io::Result<Self> {
        let numbers = list_segments(disk)?;
        for number in numbers.iter().rev().take_while(|number| **number > end.segment_number) {
            disk.remove_file(&get_segment_name(*number))?;
        }
        let name = get_segment_name(end.segment_number);
        let file = if numbers.contains(&end.segment_number) {
            disk.open_file(&name)
        } else {
            disk.create_file(&name)
        }?;
        file.set_length(end.offset)?;
        file.sync_data()?;
        Ok(Self {
            file_length: end.offset,
            end: LogEnd { valid_bytes: Vec::new(), ..end },
            file,
            segment_bytes,
        })
    }

    /// Appends `payload` durably. Its entries have indexes below `index_bound`.
    pub fn append(&mut self, disk: &dyn Disk, payload: &[u8], index_bound: u64) -> io::Result<()> {
        assert!(!payload.is_empty(), "an empty frame would end the segment");
        if self.end.offset >= self.segment_bytes {
            let next_file = disk.create_file(&get_segment_name(self.end.segment_number + 1))?;
            self.write_frame(&[])?;
            self.end.start_next_segment();
            (self.file, self.file_length) = (next_file, 0);
        }
        self.end.index_bound = self.end.index_bound.max(index_bound);
        self.write_frame(payload)
    }

    fn write_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        let offset = self.end.offset;
        let mut frame = encode_frame(self.end.segment_number, offset, payload);
        self.end.offset += frame.len() as u64;
        if self.end.offset > self.file_length {
            let padding_bytes = self.segment_bytes.saturating_sub(self.end.offset).min(PREALLOCATION_BYTES);
            frame.resize(frame.len() + padding_bytes as usize, 0);
            self.file_length = self.end.offset + padding_bytes;
        }
        self.file.write_all_at(&frame, offset)?;
        self.file.sync_data()
    }

    /// Returns the names of the oldest segments that hold only entries below `first_index`, oldest first.
    pub fn take_obsolete_segments(&mut self, first_index: u64) -> impl Iterator<Item = String> {
        std::iter::from_fn(move || self.end.full_segments.pop_front_if(|(_, bound)| *bound <= first_index))
            .map(|(number, _)| get_segment_name(number))
    }
}
