//! Projects, and the usage table as `fsck` reads it.

use std::collections::BTreeMap;

use logmerge_format::{InodeNumber, ProjectId, QuotaId, Usage};
use serde::{Deserialize, Serialize};

/// A directory tree whose usage is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Project {
    /// The top directory. It may have been removed since.
    pub directory: InodeNumber,
    /// Every inode of the tree has the project's id. Otherwise an assignment or a removal is running, or was interrupted.
    pub is_assigned: bool,
}

/// Each is answered by `Projects`, which is empty unless stated otherwise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ProjectRequest {
    /// Returns every project.
    List,
    /// Returns the project whose top is this directory, if there is one.
    Find(InodeNumber),
    /// Like `Find`, after adding an unassigned project if there is none.
    Add(InodeNumber),
    SetAssigned(ProjectId, bool),
    Remove(ProjectId),
}

/// The usage table of a held view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldViewUsage {
    pub entries: BTreeMap<QuotaId, Usage>,
    /// The usage of an absent user or group is unknown. Otherwise it is zero.
    pub has_overflowed: bool,
}
