//! Finds the **popular siblings** of a directory: those whose name or attributes many clients have requested since their release.
//!
//! Work is often spread over hundreds of long-lived directories with one parent, and every client walks through all of them. Each
//! first walk costs a request for the name, and one to another shard for the attributes. Nothing here affects correctness.

use std::collections::BTreeSet;

use logmerge_format::{InodeNumber, KeyRange};
use parking_lot::Mutex;

/// The siblings that one grant examines.
pub(super) const MAX_EXAMINED_SIBLINGS: usize = 64;
const MAX_INDEXED_DIRECTORIES: usize = 1 << 16;

/// The directories of one shard whose attributes have been popular, each after its parent. An entry may be stale.
#[derive(Default)]
pub(super) struct SiblingIndex(Mutex<BTreeSet<(InodeNumber, InodeNumber)>>);

impl SiblingIndex {
    /// Adds `directory`, and returns the attributes of the siblings that follow it.
    pub fn add_directory(&self, parent: InodeNumber, directory: InodeNumber) -> Vec<KeyRange> {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_INDEXED_DIRECTORIES {
            entries.clear();
        }
        entries.insert((parent, directory));
        let following = entries.range((parent, directory)..=(parent, InodeNumber(u64::MAX))).skip(1);
        let preceding = entries.range((parent, InodeNumber(0))..(parent, directory));
        let siblings = following.chain(preceding).take(MAX_EXAMINED_SIBLINGS);
        siblings.map(|(_, sibling)| KeyRange::for_attributes(*sibling)).collect()
    }
}
