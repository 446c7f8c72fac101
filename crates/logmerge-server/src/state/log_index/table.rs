//! A persistent sorted table of integer rows, packed into chunks.
//!
//! A chunk stores each column as offsets from that column's minimum, in the fewest whole bytes. Neighboring
//! rows have close inode numbers, tree ids and sequences, so a 32-byte row takes 2 to 10 bytes. Chunks are
//! immutable: a change replaces one, and a clone of the table shares all of them.

use std::array;

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// An insertion rewrites one chunk, and each chunk has about 130 bytes of overhead.
const MAX_CHUNK_ROWS: usize = 128;
/// A chunk's 56-byte entry in a map node that is 60% full.
const MAP_ENTRY_BYTES: u64 = 96;
const COLUMN_COUNT: usize = 4;
/// The minimum and the width of each column.
const TRAILER_BYTES: usize = COLUMN_COUNT * 9;

/// Inode number, name fingerprint and tree id.
pub type RowKey = [u64; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub inode: u64,
    /// Zero outside the table of names.
    pub fingerprint: u64,
    pub tree_id: u64,
    pub sequence: u64,
}

impl Row {
    fn key(&self) -> RowKey {
        [self.inode, self.fingerprint, self.tree_id]
    }

    fn to_columns(self) -> [u64; COLUMN_COUNT] {
        [self.inode, self.fingerprint, self.tree_id, self.sequence]
    }
}

/// Returns the packed rows followed by the trailer, which also pads the 8-byte load of the last column.
fn encode_chunk(rows: &[Row]) -> Bytes {
    let (mut minimums, mut maximums) = ([u64::MAX; COLUMN_COUNT], [0; COLUMN_COUNT]);
    for row in rows {
        for (column, value) in row.to_columns().into_iter().enumerate() {
            minimums[column] = minimums[column].min(value);
            maximums[column] = maximums[column].max(value);
        }
    }
    let mut widths: [usize; COLUMN_COUNT] =
        array::from_fn(|column| 8 - (maximums[column] - minimums[column]).leading_zeros() as usize / 8);
    if rows.len() == 1 {
        // The row count is derived from the length, so a row takes at least one byte.
        widths[0] = 1;
    }
    let mut bytes = vec![0; rows.len() * widths.iter().sum::<usize>() + TRAILER_BYTES];
    let mut offset = 0;
    for row in rows {
        for (column, value) in row.to_columns().into_iter().enumerate() {
            bytes[offset..offset + 8].copy_from_slice(&(value - minimums[column]).to_le_bytes());
            offset += widths[column];
        }
    }
    for (column, field) in bytes[offset..].chunks_exact_mut(9).enumerate() {
        field[..8].copy_from_slice(&minimums[column].to_le_bytes());
        field[8] = widths[column] as u8;
    }
    bytes.into()
}

fn load_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

struct ChunkReader<'a> {
    bytes: &'a [u8],
    minimums: [u64; COLUMN_COUNT],
    masks: [u64; COLUMN_COUNT],
    offsets: [usize; COLUMN_COUNT],
    row_bytes: usize,
    row_count: usize,
}

impl<'a> ChunkReader<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        let (packed_rows, trailer) = bytes.split_at(bytes.len() - TRAILER_BYTES);
        let widths: [usize; COLUMN_COUNT] = array::from_fn(|column| trailer[column * 9 + 8].into());
        let row_bytes = widths.iter().sum();
        Self {
            bytes,
            minimums: array::from_fn(|column| load_u64(trailer, column * 9)),
            masks: widths.map(|width| !u64::MAX.unbounded_shl(8 * width as u32)),
            offsets: array::from_fn(|column| widths[..column].iter().sum()),
            row_bytes,
            row_count: packed_rows.len() / row_bytes,
        }
    }

    #[inline]
    fn read_row(&self, row_index: usize) -> Row {
        let read_column = |column: usize| {
            let offset = row_index * self.row_bytes + self.offsets[column];
            self.minimums[column] + (load_u64(self.bytes, offset) & self.masks[column])
        };
        Row {
            inode: read_column(0),
            fingerprint: read_column(1),
            tree_id: read_column(2),
            sequence: read_column(3),
        }
    }

    fn count_rows_below(&self, key: RowKey) -> usize {
        let (mut low, mut high) = (0, self.row_count);
        while low < high {
            let middle = low.midpoint(high);
            if self.read_row(middle).key() < key { low = middle + 1 } else { high = middle }
        }
        low
    }

    fn into_rows(self, first_key: RowKey) -> impl Iterator<Item = Row> {
        (self.count_rows_below(first_key)..self.row_count).map(move |row_index| self.read_row(row_index))
    }

    /// Writes to `output` the chunk with the sorted `rows` added, without repacking it. Their keys are distinct. Returns
    /// the number of new keys, or `None` if they do not fit or a value is outside its column's range.
    fn splice_rows(&self, rows: &[Row], output: &mut Vec<u8>) -> Option<usize> {
        output.clear();
        let (mut copied_count, mut added_count) = (0, 0);
        for row in rows {
            let row_index = self.count_rows_below(row.key());
            let next_row = (row_index < self.row_count).then(|| self.read_row(row_index));
            let replaced_row = next_row.filter(|next_row| next_row.key() == row.key());
            if replaced_row.is_some_and(|replaced_row| replaced_row.sequence >= row.sequence) {
                continue;
            }
            added_count += usize::from(replaced_row.is_none());
            if self.row_count + added_count > MAX_CHUNK_ROWS {
                return None;
            }
            let mut packed_row = [0; 8 * COLUMN_COUNT];
            for (column, value) in row.to_columns().into_iter().enumerate() {
                let delta =
                    value.checked_sub(self.minimums[column]).filter(|delta| *delta <= self.masks[column])?;
                packed_row[self.offsets[column]..][..8].copy_from_slice(&delta.to_le_bytes());
            }
            output.extend_from_slice(&self.bytes[copied_count * self.row_bytes..row_index * self.row_bytes]);
            output.extend_from_slice(&packed_row[..self.row_bytes]);
            copied_count = row_index + usize::from(replaced_row.is_some());
        }
        output.extend_from_slice(&self.bytes[copied_count * self.row_bytes..]);
        Some(added_count)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// By an inclusive upper bound of the chunk's keys. No chunk is empty.
    chunks: OrdMap<RowKey, Bytes>,
    row_count: u64,
    size_bytes: u64,
}

impl Table {
    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the rows from `first_key` on, in key order.
    pub fn scan_rows(&self, first_key: RowKey) -> impl Iterator<Item = Row> {
        self.chunks
            .range(first_key..)
            .flat_map(move |(_, chunk)| ChunkReader::new(chunk).into_rows(first_key))
    }

    /// Of rows with equal keys, the one with the highest sequence remains.
    pub fn insert_rows(&mut self, mut new_rows: Vec<Row>) {
        new_rows.sort_unstable();
        deduplicate_rows(&mut new_rows);
        let mut new_chunk = Vec::new();
        let mut remaining_rows = &new_rows[..];
        let mut rows = Vec::new();
        while let Some(first_row) = remaining_rows.first() {
            let entry = self.chunks.get_next_mut(&first_row.key());
            let upper_bound = entry.as_ref().map_or([u64::MAX; 3], |(bound, _)| **bound);
            let added_rows;
            (added_rows, remaining_rows) =
                remaining_rows.split_at(remaining_rows.partition_point(|row| row.key() <= upper_bound));
            rows.clear();
            if let Some((_, chunk)) = entry {
                if let Some(added_count) = ChunkReader::new(chunk).splice_rows(added_rows, &mut new_chunk) {
                    self.row_count += added_count as u64;
                    self.size_bytes += (new_chunk.len() - chunk.len()) as u64;
                    if *chunk != new_chunk {
                        *chunk = Bytes::copy_from_slice(&new_chunk);
                    }
                    continue;
                }
                rows.extend(ChunkReader::new(chunk).into_rows([0; 3]));
                self.row_count -= rows.len() as u64;
                self.size_bytes -= chunk.len() as u64 + MAP_ENTRY_BYTES;
            }
            merge_rows(&mut rows, added_rows);
            self.store_rows(&rows, upper_bound);
        }
    }

    /// Filters and repacks up to `max_chunks` chunks from `first_key` on. Returns the key at which to resume,
    /// or `None` at the end of the table.
    pub fn retain_rows(
        &mut self,
        first_key: RowKey,
        max_chunks: usize,
        predicate: impl FnMut(&Row) -> bool,
    ) -> Option<RowKey> {
        let mut following_bounds = self.chunks.range(first_key..).map(|(bound, _)| *bound);
        let bounds: Vec<RowKey> = following_bounds.by_ref().take(max_chunks).collect();
        let resume_key = following_bounds.next();
        let mut rows = Vec::new();
        for chunk in bounds.iter().filter_map(|bound| self.chunks.remove(bound)) {
            rows.extend(ChunkReader::new(&chunk).into_rows([0; 3]));
            self.size_bytes -= chunk.len() as u64 + MAP_ENTRY_BYTES;
        }
        self.row_count -= rows.len() as u64;
        rows.retain(predicate);
        self.store_rows(&rows, *bounds.last()?);
        resume_key
    }

    /// Stores `rows` in chunks of equal size. The last one replaces the chunk at `upper_bound`.
    fn store_rows(&mut self, rows: &[Row], upper_bound: RowKey) {
        if rows.is_empty() {
            return;
        }
        self.row_count += rows.len() as u64;
        let rows_per_chunk = rows.len().div_ceil(rows.len().div_ceil(MAX_CHUNK_ROWS));
        for (index, chunk_rows) in rows.rchunks(rows_per_chunk).enumerate() {
            let chunk = encode_chunk(chunk_rows);
            self.size_bytes += chunk.len() as u64 + MAP_ENTRY_BYTES;
            self.chunks
                .insert(if index == 0 { upper_bound } else { chunk_rows[chunk_rows.len() - 1].key() }, chunk);
        }
    }
}

/// Merges the sorted `added_rows` into the sorted `rows`, back to front.
fn merge_rows(rows: &mut Vec<Row>, added_rows: &[Row]) {
    let mut unmoved_count = rows.len();
    rows.extend_from_slice(added_rows);
    for (index, added_row) in added_rows.iter().enumerate().rev() {
        let position = rows[..unmoved_count].partition_point(|row| row < added_row);
        rows.copy_within(position..unmoved_count, position + index + 1);
        rows[position + index] = *added_row;
        unmoved_count = position;
    }
    deduplicate_rows(rows);
}

/// Keeps the highest sequence of each key of the sorted `rows`.
fn deduplicate_rows(rows: &mut Vec<Row>) {
    rows.dedup_by(|row, previous_row| {
        let is_duplicate = row.key() == previous_row.key();
        if is_duplicate {
            previous_row.sequence = row.sequence;
        }
        is_duplicate
    });
}
