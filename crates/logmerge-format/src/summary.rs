//! The summary of a commit's keys, from which the server builds the log index and plans merge tasks.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{InodeNumber, Item, Key, KeyFields, KeyKind};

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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSummary {
    /// Ascending and disjoint.
    pub inode_runs: Vec<InodeRun>,
    /// Ascending by directory.
    pub names: Vec<(InodeNumber, Vec<NameFingerprint>)>,
    pub directory_times: Vec<Item>,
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
                IndexUnit::Inode(inode) => inodes.push(inode),
                IndexUnit::DirectoryTime(_) => summary.directory_times.push(item.clone()),
                IndexUnit::Name(directory, fingerprint) => match summary.names.last_mut() {
                    Some((last, fingerprints)) if *last == directory => fingerprints.push(fingerprint),
                    _ => summary.names.push((directory, vec![fingerprint])),
                },
            }
            let hash = xxhash_rust::xxh3::xxh3_64_with_seed(item.key.as_bytes(), item.sequence);
            if hash % SAMPLE_INTERVAL_BYTES < item.size_bytes() as u64 {
                summary.sampled_keys.push(item.key.clone());
            }
        }
        inodes.sort();
        inodes.dedup();
        summary.inode_runs = inodes
            .chunk_by(|previous, next| previous.0 + 1 == next.0 && next.index() != 0)
            .map(|run| InodeRun { first: run[0], inode_count: run.len() as u32 })
            .collect();
        summary
    }
}
