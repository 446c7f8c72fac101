//! Views: where the committed items of some lock ranges are, in one applied state (I4).

use logmerge_format::{InodeNumber, InodeRun, Item, ItemFilter, NameFingerprint, NodeRef, Sequence};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// The Raft index of the applied state.
    pub applied_index: u64,
    pub main_root: Option<NodeRef>,
    /// Roots of the log trees that the entries below refer to.
    pub log_roots: Vec<NodeRef>,
    /// The trees that hold attributes or data of the inodes in the ranges.
    pub inodes: Vec<(InodeRun, ItemFilter, LogSource)>,
    /// The trees that hold names in the ranges, by directory. A directory occurs once.
    pub directories: Vec<(InodeNumber, DirectorySources)>,
    /// The newest unmerged time item of each directory in the ranges. The main tree may hold a newer one.
    pub directory_times: Vec<Item>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSource {
    /// Index into [`View::log_roots`].
    pub root_index: u32,
    /// No item of this index unit in that tree has a higher sequence.
    pub max_sequence: Sequence,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DirectorySources {
    /// Sorted by fingerprint. For a range of one name, only that name's fingerprint is listed.
    Names(Vec<(NameFingerprint, LogSource)>),
    /// The directory has more than `view_names` unmerged names; these are the indexes of all its trees.
    /// A scan reads them all. A lookup asks for a view of its one name instead.
    Trees(Vec<u32>),
}
