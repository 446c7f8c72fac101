//! Compares the references that inodes expect with those that entries and orphan items make, in fixed memory.
//!
//! Each actual reference adds its hash to the bucket of its inode, and each expected one subtracts it. The order has
//! no effect, and a bucket sums to zero if both sides agree; otherwise it does with a probability of about 2^-64.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};

use logmerge_format::{InodeNumber, Key};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::report::{InodeLinks, ProblemKind, ProblemLog};

/// 8 MiB of sums. A bucket covers 1,000 of a billion inodes.
const BUCKET_COUNT: usize = 1 << 20;
/// The second scan counts the references of about this many inodes exactly, and of at least `MIN_EXAMINED_BUCKETS` buckets.
const MAX_EXAMINED_INODES: u64 = 1 << 19;
const MIN_EXAMINED_BUCKETS: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reference {
    /// `parent` is given for a directory only.
    Link {
        file_type: u8,
        parent: Option<InodeNumber>,
    },
    Orphan,
}

pub trait ReferenceCounter: Send + Sync {
    /// The inode item of `inode` implies `count` such references.
    fn add_expected(&self, inode: InodeNumber, reference: Reference, count: u64);
    /// The item `key` makes such a reference.
    fn add_actual(&self, inode: InodeNumber, reference: Reference, key: &[u8]);
}

/// Consecutive inodes have consecutive buckets, so a scan mostly touches cached memory.
fn compute_bucket_index(inode: InodeNumber) -> usize {
    (xxh3_64(&inode.group().0.to_le_bytes()) as usize).wrapping_add(inode.index().into()) % BUCKET_COUNT
}

pub struct ReferenceSums(Vec<AtomicU64>);

impl Default for ReferenceSums {
    fn default() -> Self {
        Self(std::iter::repeat_with(AtomicU64::default).take(BUCKET_COUNT).collect())
    }
}

impl ReferenceSums {
    fn add_hash(&self, inode: InodeNumber, reference: Reference, factor: u64) {
        let fields = match reference {
            Reference::Link { file_type, parent } => {
                [inode.0, file_type.into(), parent.unwrap_or_default().0]
            }
            Reference::Orphan => [inode.0, u64::MAX, 0],
        };
        let hash = xxh3_64(fields.map(u64::to_le_bytes).as_flattened());
        self.0[compute_bucket_index(inode)].fetch_add(hash.wrapping_mul(factor), Ordering::Relaxed);
    }

    /// Returns a counter for some of the buckets whose sides differ and for those of `cyclic_directories`, or `None` if there are none.
    pub fn select_mismatched_buckets(
        &self,
        inode_count: u64,
        cyclic_directories: BTreeSet<InodeNumber>,
    ) -> Option<ExactCounts> {
        let bucket_count =
            (MAX_EXAMINED_INODES / (inode_count / BUCKET_COUNT as u64 + 1)).max(MIN_EXAMINED_BUCKETS);
        let mismatched = (0..BUCKET_COUNT).filter(|&index| self.0[index].load(Ordering::Relaxed) != 0);
        let bucket_indexes: BTreeSet<usize> = mismatched
            .take(bucket_count as usize)
            .chain(cyclic_directories.iter().copied().map(compute_bucket_index))
            .collect();
        (!bucket_indexes.is_empty()).then(|| ExactCounts {
            bucket_indexes,
            cyclic_directories,
            counts: Mutex::default(),
        })
    }
}

impl ReferenceCounter for ReferenceSums {
    fn add_expected(&self, inode: InodeNumber, reference: Reference, count: u64) {
        self.add_hash(inode, reference, count.wrapping_neg());
    }

    fn add_actual(&self, inode: InodeNumber, reference: Reference, _: &[u8]) {
        self.add_hash(inode, reference, 1);
    }
}

#[derive(Default)]
struct ReferenceCount {
    expected: u64,
    /// Of the items that make the reference.
    keys: Vec<Key>,
}

impl ReferenceCount {
    fn is_mismatched(&self) -> bool {
        self.expected != self.keys.len() as u64
    }
}

pub struct ExactCounts {
    bucket_indexes: BTreeSet<usize>,
    cyclic_directories: BTreeSet<InodeNumber>,
    counts: Mutex<BTreeMap<(InodeNumber, Reference), ReferenceCount>>,
}

impl ExactCounts {
    fn update_count(
        &self,
        inode: InodeNumber,
        reference: Reference,
        update: impl FnOnce(&mut ReferenceCount),
    ) {
        if self.bucket_indexes.contains(&compute_bucket_index(inode)) {
            update(self.counts.lock().entry((inode, reference)).or_default());
        }
    }

    pub fn report_mismatches(&self, problems: &ProblemLog) {
        let counts = self.counts.lock();
        let links =
            Vec::from_iter(counts.iter().filter(|((_, reference), _)| *reference != Reference::Orphan));
        for links in links.chunk_by(|(left, _), (right, _)| left.0 == right.0) {
            let (&(inode, _), counts) = (links[0].0, links.iter().map(|(_, count)| *count));
            if !counts.clone().any(ReferenceCount::is_mismatched) && !self.cyclic_directories.contains(&inode)
            {
                continue;
            }
            let link_count = counts.clone().map(|count| count.expected).sum();
            let mut entry_keys = Vec::from_iter(counts.flat_map(|count| &count.keys).cloned());
            entry_keys.sort_unstable();
            if !entry_keys.is_empty() {
                problems.add_mislinked_inode(inode, InodeLinks { link_count, entry_keys });
            } else if link_count > 0 {
                problems.add_nameless_inode(inode, link_count);
            }
        }
        for ((inode, reference), count) in counts.iter().filter(|(_, count)| count.is_mismatched()) {
            let (kind, mut detail) = match reference {
                Reference::Orphan => {
                    (ProblemKind::OrphanMismatch, format!("wrong number of orphan items (inode={inode}"))
                }
                Reference::Link { file_type, .. } => (
                    ProblemKind::LinkMismatch,
                    format!("wrong number of entries (inode={inode}, file_type={file_type}"),
                ),
            };
            if let Reference::Link { parent: Some(parent), .. } = reference {
                detail += &format!(", parent={parent}");
            }
            if let Some(key) = count.keys.last() {
                detail += &format!(", key={key}");
            }
            problems.add_problem(
                kind,
                format_args!("{detail}, expected={}, actual={})", count.expected, count.keys.len()),
            );
        }
    }
}

impl ReferenceCounter for ExactCounts {
    fn add_expected(&self, inode: InodeNumber, reference: Reference, count: u64) {
        self.update_count(inode, reference, |total| total.expected += count);
    }

    fn add_actual(&self, inode: InodeNumber, reference: Reference, key: &[u8]) {
        self.update_count(inode, reference, |total| total.keys.push(Key::from_bytes(key)));
    }
}
