//! The outcome of a replay.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{InodeNumber, Key};

/// Why the programs of a uid may act on a state that does not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RefusalReason {
    /// The uid had uncommitted operations, and another client has changed an answer that this one gave since the first of them.
    ChangedAnswer,
    DroppedOperation,
}

/// A completed operation that has no effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DroppedOperation {
    /// From `Operation::set_uid`.
    pub uid: Option<u32>,
    /// The items that it wrote.
    pub keys: Vec<Key>,
}

/// What a client did with its uncommitted operations after a fence.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplayReport {
    /// Every operation was repeated, and every answer since the first of them still holds.
    pub is_clean: bool,
    pub replayed_count: usize,
    /// Empty if the replay is clean.
    pub refused_uids: BTreeMap<u32, RefusalReason>,
    /// In their original order.
    pub dropped_operations: Vec<DroppedOperation>,
    /// The files whose modified pages from before the fence may be written back. No other client has changed them, and this
    /// one keeps their exclusive locks until the listener has invalidated them.
    pub unchanged_inodes: BTreeSet<InodeNumber>,
    /// The files that are known to have modified pages from before the fence.
    pub modified_inodes: BTreeSet<InodeNumber>,
    /// Those of the file locks that the client could not reclaim.
    pub lost_lock_uids: BTreeSet<u32>,
}
