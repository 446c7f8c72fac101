//! A **run**: immutable sorted rows, packed.
//!
//! A run stores each column as offsets from that column's minimum, in the fewest whole bytes. Neighboring rows have close
//! inode numbers, tree ids and sequences, so a 32-byte row takes 3 to 10 bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub const COLUMN_COUNT: usize = 4;

/// Inode number, fingerprint and tree id.
pub type RowKey = [u64; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub inode: u64,
    /// A name fingerprint, an inode's `ItemFilter`, or in the table of times whether the item is not a delete marker. Otherwise zero.
    pub fingerprint: u64,
    pub tree_id: u64,
    pub sequence: u64,
}

impl Row {
    #[inline]
    pub fn key(&self) -> RowKey {
        [self.inode, self.fingerprint, self.tree_id]
    }

    /// The key without the tree id, as one integer that compares without a branch.
    #[inline]
    pub fn unit(&self) -> u128 {
        u128::from(self.inode) << 64 | u128::from(self.fingerprint)
    }

    #[inline]
    fn to_columns(self) -> [u64; COLUMN_COUNT] {
        [self.inode, self.fingerprint, self.tree_id, self.sequence]
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// The rows, and padding for the 8-byte load of the last column.
    bytes: Bytes,
    minimums: [u64; COLUMN_COUNT],
    /// Of each column in a row, and then the length of a row.
    offsets: [u8; COLUMN_COUNT + 1],
    row_count: u32,
}

fn compute_offsets(widths: [u8; COLUMN_COUNT]) -> [u8; COLUMN_COUNT + 1] {
    std::array::from_fn(|column| widths[..column].iter().sum())
}

impl Run {
    /// `rows` is sorted and not empty.
    pub fn from_rows(rows: &[Row]) -> Self {
        let (mut minimums, mut maximums) = ([u64::MAX; COLUMN_COUNT], [0; COLUMN_COUNT]);
        for row in rows {
            for (column, value) in row.to_columns().into_iter().enumerate() {
                minimums[column] = minimums[column].min(value);
                maximums[column] = maximums[column].max(value);
            }
        }
        let offsets = compute_offsets(std::array::from_fn(|column| {
            8 - (maximums[column] - minimums[column]).leading_zeros() as u8 / 8
        }));
        let row_bytes = usize::from(offsets[COLUMN_COUNT]);
        let mut bytes = vec![0; rows.len() * row_bytes + 8];
        for (row_index, row) in rows.iter().enumerate() {
            for (column, value) in row.to_columns().into_iter().enumerate() {
                bytes[row_index * row_bytes + usize::from(offsets[column])..][..8]
                    .copy_from_slice(&(value - minimums[column]).to_le_bytes());
            }
        }
        Self { bytes: bytes.into(), minimums, offsets, row_count: rows.len() as u32 }
    }

    /// In format version 1, the rows are followed by the minimum (8 bytes) and the width (1 byte) of each column.
    pub fn from_version_1(bytes: Bytes) -> Self {
        let (rows, trailer) = bytes.split_at(bytes.len() - COLUMN_COUNT * 9);
        let offsets = compute_offsets(std::array::from_fn(|column| trailer[column * 9 + 8]));
        let row_count = (rows.len() / usize::from(offsets[COLUMN_COUNT])) as u32;
        Self {
            minimums: std::array::from_fn(|column| load_u64(trailer, column * 9)),
            offsets,
            row_count,
            bytes,
        }
    }

    pub fn row_count(&self) -> usize {
        self.row_count as usize
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }

    #[inline(always)]
    fn read_column(&self, row_index: usize, column: usize) -> u64 {
        let offset = row_index * usize::from(self.offsets[COLUMN_COUNT]) + usize::from(self.offsets[column]);
        let width_bits = 8 * u32::from(self.offsets[column + 1] - self.offsets[column]);
        self.minimums[column] + (load_u64(&self.bytes, offset) & !u64::MAX.unbounded_shl(width_bits))
    }

    /// Yields the rows from `first_index` on.
    #[inline]
    pub fn iter_rows(&self, first_index: usize) -> impl Iterator<Item = Row> {
        (first_index..self.row_count()).map(|row_index| Row {
            inode: self.read_column(row_index, 0),
            fingerprint: self.read_column(row_index, 1),
            tree_id: self.read_column(row_index, 2),
            sequence: self.read_column(row_index, 3),
        })
    }
}

#[inline(always)]
fn load_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

/// Returns for each of `runs` the index of its last row below the unit of `key`, or 0 if it has none.
///
/// The binary searches advance in turns and without branches, so that their cache misses overlap.
pub fn seek_runs(runs: &[Run], key: RowKey) -> impl Iterator<Item = usize> {
    let unit = u128::from(key[0]) << 64 | u128::from(key[1]);
    let mut searches: SmallVec<[(usize, usize); 16]> = runs.iter().map(|run| (0, run.row_count())).collect();
    let max_row_count = runs.iter().map(Run::row_count).max().unwrap_or(0);
    for _ in 0..max_row_count.next_power_of_two().ilog2() {
        for (run, (first_index, row_count)) in runs.iter().zip(&mut searches) {
            let middle = *first_index + *row_count / 2;
            let middle_unit =
                u128::from(run.read_column(middle, 0)) << 64 | u128::from(run.read_column(middle, 1));
            *first_index = std::hint::select_unpredictable(middle_unit < unit, middle, *first_index);
            *row_count -= *row_count / 2;
        }
    }
    searches.into_iter().map(|(first_index, _)| first_index)
}
