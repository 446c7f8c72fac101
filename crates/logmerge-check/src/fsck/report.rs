//! The result of a check.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use logmerge_format::{BlockError, BlockId, BlockRef, InodeNumber, Key, KeyRange, NodeRef};
use logmerge_rpc::messages::{LeakedBlocks, SegmentKind};
use parking_lot::Mutex;
use serde::Serialize;

const MAX_LISTED_PROBLEMS_PER_KIND: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[non_exhaustive]
pub enum ProblemKind {
    /// No replica returned a node intact, or it does not decode, or it differs from the totals in its reference.
    UnreadableNode,
    /// No replica returned a data block intact.
    UnreadableData,
    /// A node's keys are not in the range that its parent gives it.
    KeyOrder,
    DeleteMarkerInMainTree,
    /// Two log trees hold a key at the same sequence (I2).
    SequenceConflict,
    /// A referenced block is not live (I9).
    DeadBlock,
    /// A block is referenced twice.
    SharedBlock,
    /// A block is in a segment of another tree or kind (I8).
    WrongSegmentOwner,
    /// Live blocks are not referenced (I9).
    LeakedBlocks,
    /// A segment's `live_bytes` is not the sum of its blocks' lengths.
    SegmentBytes,
    /// A store lacks live blocks of its placement groups.
    MissingReplica,
    UnreachableStore,
    /// A key or a value does not decode, or is not valid for its inode's type and flags.
    InvalidItem,
    MissingRoot,
    /// An item belongs to an inode that does not exist.
    MissingInode,
    /// An inode's link count, type or parent does not match the entries that name it.
    LinkMismatch,
    /// An orphan item is missing, or lists an inode that needs none.
    OrphanMismatch,
    /// A directory is its own ancestor, and so is unreachable.
    DirectoryCycle,
    /// `allocated_bytes` is not the sum of a file's chunks, or `size_bytes` is not the length of a symlink's target.
    ContentLength,
    ChunkPastSize,
    /// The usage of a user, a group or a project is not the sum over its inodes.
    UsageMismatch,
    /// A block of a snapshot is unreadable or not live, or the snapshot lacks discarded metadata.
    DamagedSnapshot,
    /// The blocks that are retained for snapshots are not those that snapshots reference.
    RetainedBytes,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Problem {
    pub kind: ProblemKind,
    pub detail: String,
}

/// Of the merged view of all trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FsckTotals {
    pub item_count: u64,
    /// Directories and orphans included.
    pub inode_count: u64,
    pub directory_count: u64,
    pub orphan_count: u64,
    /// Sum of the lengths of all chunks.
    pub data_bytes: u64,
}

impl std::ops::AddAssign for FsckTotals {
    fn add_assign(&mut self, other: Self) {
        self.item_count += other.item_count;
        self.inode_count += other.inode_count;
        self.directory_count += other.directory_count;
        self.orphan_count += other.orphan_count;
        self.data_bytes += other.data_bytes;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SnapshotReport {
    pub name: String,
    /// The recount. `None` for a pending snapshot, which has no tree of its own to check.
    pub retained_bytes: Option<u64>,
    pub is_damaged: bool,
    #[serde(skip)]
    pub(super) unreadable_blocks: BTreeSet<BlockId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct InodeLinks {
    /// As stored in the inode. 0 if that does not exist.
    pub link_count: u64,
    /// Of every entry that names the inode, sorted.
    pub entry_keys: Vec<Key>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct FsckReport {
    pub totals: FsckTotals,
    /// Oldest first.
    pub snapshots: Vec<SnapshotReport>,
    /// False before cluster version 5, during a recount, and after an `UnreadableNode`.
    pub is_usage_checked: bool,
    /// A lower bound for `LinkMismatch` and `OrphanMismatch`.
    pub problem_counts: BTreeMap<ProblemKind, u64>,
    /// At most 100 of each kind.
    pub problems: Vec<Problem>,
    /// The regular files whose chunks contradict their inode.
    #[serde(skip)]
    pub inconsistent_files: BTreeSet<InodeNumber>,
    /// Some of the inodes that have a link count and no entry, with that count. At least one if they are the only mismatches.
    #[serde(skip)]
    pub nameless_inodes: BTreeMap<InodeNumber, u64>,
    /// Some of the inodes that contradict their entries, and one directory of each cycle.
    #[serde(skip)]
    pub mislinked_inodes: BTreeMap<InodeNumber, InodeLinks>,
    /// The directories that have entries and no inode.
    #[serde(skip)]
    pub missing_directories: BTreeSet<InodeNumber>,
    /// The data blocks that files reference although they are retained for snapshots, whose deletion would free them.
    #[serde(skip)]
    pub referenced_retained_blocks: Vec<BlockRef>,
    /// The data blocks and main tree nodes that are safe to free. Empty if the check may have missed a reference.
    #[serde(skip)]
    pub leaked_blocks: Vec<LeakedBlocks>,
    #[serde(skip)]
    has_undecoded_chunk: bool,
    /// Each with its tree and the keys that its parent assigns to it.
    #[serde(skip)]
    pub(super) unreadable_nodes: BTreeMap<BlockId, (NodeRef, SegmentKind, KeyRange)>,
}

impl FsckReport {
    pub fn is_clean(&self) -> bool {
        self.problems.is_empty()
    }
}

impl fmt::Display for FsckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Problem { kind, detail } in &self.problems {
            writeln!(formatter, "{kind:?}: {detail}")?;
        }
        if !self.snapshots.is_empty() {
            let pending_count =
                self.snapshots.iter().filter(|snapshot| snapshot.retained_bytes.is_none()).count();
            let checked_count = self.snapshots.len() - pending_count;
            writeln!(formatter, "snapshots (checked={checked_count}, pending={pending_count})")?;
        }
        let FsckTotals { item_count, inode_count, directory_count, orphan_count, data_bytes } = self.totals;
        let problem_count: u64 = self.problem_counts.values().sum();
        write!(
            formatter,
            "{} (problems={problem_count}, items={item_count}, inodes={inode_count}, directories={directory_count}, \
             orphans={orphan_count}, data_bytes={data_bytes})",
            if self.is_clean() { "clean" } else { "not clean" }
        )
    }
}

/// Collects the problems that concurrent tasks find.
#[derive(Default)]
pub(super) struct ProblemLog(Mutex<FsckReport>);

impl ProblemLog {
    pub fn add_problem(&self, kind: ProblemKind, detail: impl fmt::Display) {
        let report = &mut *self.0.lock();
        let problem_count = report.problem_counts.entry(kind).or_default();
        *problem_count += 1;
        if *problem_count <= MAX_LISTED_PROBLEMS_PER_KIND {
            report.problems.push(Problem { kind, detail: detail.to_string() });
        }
    }

    pub fn add_unreadable_node(&self, node: NodeRef, owner: SegmentKind, keys: KeyRange, error: &BlockError) {
        self.add_problem(
            ProblemKind::UnreadableNode,
            format_args!("{error} (owner={owner:?}, keys={keys:?})"),
        );
        self.0.lock().unreadable_nodes.insert(node.block.id, (node, owner, keys));
    }

    pub fn add_inconsistent_file(&self, inode: InodeNumber) {
        self.0.lock().inconsistent_files.insert(inode);
    }

    pub fn add_nameless_inode(&self, inode: InodeNumber, link_count: u64) {
        self.0.lock().nameless_inodes.insert(inode, link_count);
    }

    pub fn add_mislinked_inode(&self, inode: InodeNumber, links: InodeLinks) {
        self.0.lock().mislinked_inodes.insert(inode, links);
    }

    pub fn add_missing_directory(&self, directory: InodeNumber) {
        self.0.lock().missing_directories.insert(directory);
    }

    pub fn add_referenced_retained_block(&self, block: BlockRef) {
        self.0.lock().referenced_retained_blocks.push(block);
    }

    /// Call it for the newest snapshot first.
    pub fn add_snapshot(&self, snapshot: SnapshotReport) {
        self.0.lock().snapshots.insert(0, snapshot);
    }

    pub fn record_usage_check(&self) {
        self.0.lock().is_usage_checked = true;
    }

    pub fn record_undecoded_chunk(&self) {
        self.0.lock().has_undecoded_chunk = true;
    }

    /// Call it after the first pass. Does nothing if that may have missed a reference.
    pub fn add_leaked_blocks(&self, leak: LeakedBlocks) {
        use ProblemKind::{KeyOrder, SequenceConflict, SharedBlock, UnreadableNode, WrongSegmentOwner};
        let report = &mut *self.0.lock();
        let kinds = [UnreadableNode, KeyOrder, SequenceConflict, SharedBlock, WrongSegmentOwner];
        if !report.has_undecoded_chunk && !kinds.iter().any(|kind| report.problem_counts.contains_key(kind)) {
            report.leaked_blocks.push(leak);
        }
    }

    pub fn contains_kind(&self, kind: ProblemKind) -> bool {
        self.0.lock().problem_counts.contains_key(&kind)
    }

    pub fn create_report(&self, totals: FsckTotals) -> FsckReport {
        let mut report = FsckReport { totals, ..self.0.lock().clone() };
        // An unreadable node may hold the inode or the chunks that seem to be missing.
        if report.problem_counts.contains_key(&ProblemKind::UnreadableNode) {
            let is_certain =
                |kind: &_| ![ProblemKind::MissingInode, ProblemKind::ContentLength].contains(kind);
            report.problem_counts.retain(|kind, _| is_certain(kind));
            report.problems.retain(|problem| is_certain(&problem.kind));
        }
        report.problems.sort();
        report
    }
}
