//! Predicts which names will be read from the main tree after their grant. Nothing here affects correctness.
//!
//! In a directory that is locked name by name, each new name costs a lock request and then a read that shows it absent. The
//! kernel holds a mount's rename mutex during both, so their sum limits the rate of that mount's renames between directories.

use logmerge_format::{InodeNumber, Key, NodeRef};
use logmerge_rpc::messages::View;
use logmerge_runtime::HashSet;

use crate::keys::parse_item_key;

const MAX_DIRECTORY_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct MainTreeNames {
    /// The directories in which a name that was granted alone has been loaded from the main tree.
    directories: HashSet<InodeNumber>,
    /// Of the newest view in a grant.
    main_root: Option<NodeRef>,
    applied_index: u64,
}

impl MainTreeNames {
    pub fn record_view(&mut self, view: &View) {
        if view.applied_index >= self.applied_index {
            (self.main_root, self.applied_index) = (view.main_root, view.applied_index);
        }
    }

    pub fn record_load(&mut self, name: &Key) {
        if self.directories.len() == MAX_DIRECTORY_COUNT {
            self.directories.clear();
        }
        self.directories.insert(parse_item_key(name).inode);
    }

    pub fn predict_root(&self, name: &Key) -> Option<NodeRef> {
        self.main_root.filter(|_| self.directories.contains(&parse_item_key(name).inode))
    }
}
