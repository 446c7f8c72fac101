//! The summary of a commit's keys, from which the server builds the log index and plans merge tasks.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::{
    DirectoryTimeValue, FixedValue, InodeNumber, Item, ItemFilter, Key, KeyFields, KeyKind, Sequence,
};

/// The expected number of item bytes that one entry of [`CommitSummary::sampled_keys`] represents.
pub const SAMPLE_INTERVAL_BYTES: u64 = 64 << 10;

/// A hash of the suffix of a directory entry key or an orphan key.
pub type NameFingerprint = u32;

pub fn compute_fingerprint(name: &[u8]) -> NameFingerprint {
    xxh3_64(name) as u32
}

/// The unit under which the log index records a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IndexUnit {
    /// The inode item, symlink target, xattrs and data of one inode.
    Inode(InodeNumber),
    /// One name in a directory or in the orphan list.
    Name(InodeNumber, NameFingerprint),
    /// The index holds the newest item itself, so a reader needs no log tree.
    DirectoryTime(InodeNumber),
}

impl From<KeyFields<'_>> for IndexUnit {
    fn from(KeyFields { inode, kind, suffix }: KeyFields<'_>) -> Self {
        match kind {
            KeyKind::Inode | KeyKind::Symlink | KeyKind::Xattr | KeyKind::Data => Self::Inode(inode),
            KeyKind::DirectoryEntry | KeyKind::Orphan => Self::Name(inode, compute_fingerprint(suffix)),
            KeyKind::DirectoryTime => Self::DirectoryTime(inode),
        }
    }
}

/// Consecutive inode numbers of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeRun {
    pub first: InodeNumber,
    pub inode_count: u32,
}

/// The value of a directory time item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeValue {
    Deleted,
    /// The ctime and the mtime equal the item's sequence, as after any change of the directory's names.
    Modified,
    // Boxed, so that this rare variant does not enlarge every entry.
    Explicit(Box<Bytes>),
}

impl TimeValue {
    pub fn from_item(item: &Item) -> Self {
        match &item.value {
            None => Self::Deleted,
            Some(value) if value == DirectoryTimeValue::for_modification(item.sequence).as_bytes() => {
                Self::Modified
            }
            Some(value) => Self::Explicit(Box::new(value.clone())),
        }
    }

    pub fn to_item(&self, directory: InodeNumber, sequence: Sequence) -> Item {
        let value = match self {
            Self::Deleted => None,
            Self::Modified => Some(DirectoryTimeValue::for_modification(sequence).encode()),
            Self::Explicit(value) => Some(Bytes::clone(value)),
        };
        Item { key: Key::for_directory_time(directory), sequence, value }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SummaryEntry {
    /// As format versions 1 and 2 wrote it, without a filter.
    Inodes(InodeRun),
    FilteredInodes(InodeRun, ItemFilter),
    Name {
        directory: InodeNumber,
        fingerprint: NameFingerprint,
    },
    Time {
        directory: InodeNumber,
        sequence: Sequence,
        value: TimeValue,
    },
}

impl SummaryEntry {
    /// The inodes, or the directory, whose items the entry describes. A run must be valid.
    #[inline]
    pub fn get_inode_span(&self) -> RangeInclusive<InodeNumber> {
        match *self {
            Self::Inodes(run) | Self::FilteredInodes(run, _) => {
                run.first..=InodeNumber(run.first.0 + u64::from(run.inode_count - 1))
            }
            Self::Name { directory, .. } | Self::Time { directory, .. } => directory..=directory,
        }
    }

    pub fn get_inodes(&self) -> Option<(InodeRun, ItemFilter)> {
        match *self {
            Self::Inodes(run) => Some((run, ItemFilter::ALL)),
            Self::FilteredInodes(run, filter) => Some((run, filter)),
            Self::Name { .. } | Self::Time { .. } => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSummary {
    /// Any order is valid. The encoding is shortest if the entries of a directory are adjacent.
    #[serde(with = "delta_encoding")]
    pub entries: Vec<SummaryEntry>,
    /// Keys chosen with probability `size_bytes / SAMPLE_INTERVAL_BYTES`. The planner splits tasks at them.
    pub sampled_keys: Vec<Key>,
}

impl CommitSummary {
    /// Summarizes `items`, which are sorted by key.
    pub fn from_items(items: &[Item]) -> Self {
        let mut summary = Self::default();
        let mut inodes = Vec::new();
        for item in items {
            match item.key.parse_fields().expect("item keys are well formed").into() {
                IndexUnit::Inode(inode) => inodes.push((inode, ItemFilter::for_key(&item.key))),
                IndexUnit::DirectoryTime(directory) => {
                    let (sequence, value) = (item.sequence, TimeValue::from_item(item));
                    summary.entries.push(SummaryEntry::Time { directory, sequence, value });
                }
                IndexUnit::Name(directory, fingerprint) => {
                    summary.entries.push(SummaryEntry::Name { directory, fingerprint });
                }
            }
            let hash = xxhash_rust::xxh3::xxh3_64_with_seed(item.key.as_bytes(), item.sequence);
            if hash % SAMPLE_INTERVAL_BYTES < item.size_bytes() as u64 {
                summary.sampled_keys.push(item.key.clone());
            }
        }
        inodes.sort_by_key(|(inode, _)| *inode);
        let inodes = Vec::from_iter(inodes.chunk_by(|left, right| left.0 == right.0).flat_map(|entries| {
            let filters = ItemFilter::join_filters(entries.iter().map(|(_, filter)| (*filter, 0)));
            filters.into_iter().map(|(filter, _)| (entries[0].0, filter))
        }));
        // Files that are created or deleted together share one entry, whatever their sizes.
        let runs = inodes.chunk_by(|(inode, filter), (next_inode, next_filter)| {
            next_inode.0 - inode.0 == 1
                && next_inode.index() != 0
                && (filter == next_filter || !filter.skips_first_chunk() && !next_filter.skips_first_chunk())
        });
        summary.entries.extend(runs.map(|run| {
            let filter = run[1..].iter().fold(run[0].1, |filter, (_, other)| filter.union(*other));
            SummaryEntry::FilteredInodes(InodeRun { first: run[0].0, inode_count: run.len() as u32 }, filter)
        }));
        summary
    }

    /// Yields the directories whose time the commit changes.
    pub fn iter_timed_directories(&self) -> impl Iterator<Item = InodeNumber> {
        self.entries.iter().filter_map(|entry| match entry {
            SummaryEntry::Time { directory, .. } => Some(*directory),
            _ => None,
        })
    }
}

/// Encodes each inode number and each time as its difference from the one before. Every voter receives every summary, so
/// their size limits the commit rate.
mod delta_encoding {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum EncodedEntry {
        Inodes {
            inode_delta: i64,
            inode_count: u32,
        },
        Name {
            inode_delta: i64,
            fingerprint: [u8; 4],
        },
        /// A `Name` whose `inode_delta` is 0.
        NextName {
            fingerprint: [u8; 4],
        },
        Time {
            inode_delta: i64,
            sequence_delta: i64,
            value: TimeValue,
        },
        FilteredInodes {
            inode_delta: i64,
            inode_count: u32,
            filter: ItemFilter,
        },
        /// A `FilteredInodes` whose `inode_count` is 1.
        FilteredInode {
            inode_delta: i64,
            filter: ItemFilter,
        },
    }

    #[derive(Default)]
    struct PreviousValue(u64);

    impl PreviousValue {
        fn encode_delta(&mut self, value: u64) -> i64 {
            value.wrapping_sub(std::mem::replace(&mut self.0, value)) as i64
        }

        fn decode_delta(&mut self, delta: i64) -> u64 {
            self.0 = self.0.wrapping_add_signed(delta);
            self.0
        }
    }

    pub fn serialize<S: Serializer>(entries: &[SummaryEntry], serializer: S) -> Result<S::Ok, S::Error> {
        let [mut inodes, mut times] = <[PreviousValue; 2]>::default();
        serializer.collect_seq(entries.iter().cloned().map(|entry| match entry {
            SummaryEntry::Inodes(InodeRun { first, inode_count }) => {
                EncodedEntry::Inodes { inode_delta: inodes.encode_delta(first.0), inode_count }
            }
            SummaryEntry::FilteredInodes(run, filter) => {
                match (inodes.encode_delta(run.first.0), run.inode_count) {
                    (inode_delta, 1) => EncodedEntry::FilteredInode { inode_delta, filter },
                    (inode_delta, inode_count) => {
                        EncodedEntry::FilteredInodes { inode_delta, inode_count, filter }
                    }
                }
            }
            SummaryEntry::Name { directory, fingerprint } => {
                match (inodes.encode_delta(directory.0), fingerprint.to_le_bytes()) {
                    (0, fingerprint) => EncodedEntry::NextName { fingerprint },
                    (inode_delta, fingerprint) => EncodedEntry::Name { inode_delta, fingerprint },
                }
            }
            SummaryEntry::Time { directory, sequence, value } => EncodedEntry::Time {
                inode_delta: inodes.encode_delta(directory.0),
                sequence_delta: times.encode_delta(sequence),
                value,
            },
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<SummaryEntry>, D::Error> {
        let [mut inodes, mut times] = <[PreviousValue; 2]>::default();
        let mut decode_inode = |delta| InodeNumber(inodes.decode_delta(delta));
        let decode_name = |directory, bytes| SummaryEntry::Name {
            directory,
            fingerprint: NameFingerprint::from_le_bytes(bytes),
        };
        let entries = Vec::deserialize(deserializer)?.into_iter().map(|entry| match entry {
            EncodedEntry::Inodes { inode_delta, inode_count } => {
                SummaryEntry::Inodes(InodeRun { first: decode_inode(inode_delta), inode_count })
            }
            EncodedEntry::FilteredInodes { inode_delta, inode_count, filter } => {
                SummaryEntry::FilteredInodes(
                    InodeRun { first: decode_inode(inode_delta), inode_count },
                    filter,
                )
            }
            EncodedEntry::FilteredInode { inode_delta, filter } => SummaryEntry::FilteredInodes(
                InodeRun { first: decode_inode(inode_delta), inode_count: 1 },
                filter,
            ),
            EncodedEntry::Name { inode_delta, fingerprint } => {
                decode_name(decode_inode(inode_delta), fingerprint)
            }
            EncodedEntry::NextName { fingerprint } => decode_name(decode_inode(0), fingerprint),
            EncodedEntry::Time { inode_delta, sequence_delta, value } => SummaryEntry::Time {
                directory: decode_inode(inode_delta),
                sequence: times.decode_delta(sequence_delta),
                value,
            },
        });
        Ok(entries.collect())
    }
}
