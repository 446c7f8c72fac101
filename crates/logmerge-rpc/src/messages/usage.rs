//! Projects, as the leader lists them.

use logmerge_format::InodeNumber;
use serde::{Deserialize, Serialize};

/// A directory tree whose usage is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Project {
    /// The top directory. It may have been removed since.
    pub directory: InodeNumber,
    /// Every inode of the tree has the project's id. Otherwise an assignment or a removal is running, or was interrupted.
    pub is_assigned: bool,
}
