//! Directory renames and changes of ownership, and the move locks that order the former.

use logmerge_format::InodeNumber;
use serde::{Deserialize, Serialize};

use super::RequestId;

/// A change that kernels must learn of, because they use their copy of the inode without a request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct InodeChange {
    pub kind: ChangeKind,
    pub inode: InodeNumber,
    /// Clients report the regular files that they have open. Any client that has seen another inode may be using it.
    pub is_regular_file: bool,
}

/// Each kind has its own notifications, because the update of a path can wait for a kernel lock that a `chown` holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// The rename of a directory.
    Path,
    /// A change of the owner or group.
    Owner,
}

impl ChangeKind {
    pub const ALL: [Self; 2] = [Self::Path, Self::Owner];
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MoveLockMode {
    /// Held from before the rename of `directories`, which may be equal, until its `AnnounceChange` has been sent.
    Move { directories: [InodeNumber; 2], waits: bool },
    /// Keeps other clients from renaming the directories that this one may be using, and permits any rename.
    Retry,
}

/// A larger [`InodeSet`] becomes `All` (I12).
const MAX_LISTED_INODES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InodeSet {
    Listed(Vec<InodeNumber>),
    All,
}

impl Default for InodeSet {
    fn default() -> Self {
        Self::Listed(Vec::new())
    }
}

impl InodeSet {
    pub fn add_all(&mut self, other: Self) {
        match (self, other) {
            (Self::Listed(listed), Self::Listed(added))
                if listed.len() + added.len() <= MAX_LISTED_INODES =>
            {
                listed.extend(added)
            }
            (set, _) => *set = Self::All,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientChangeMessage {
    /// The client has renamed a directory, or changed an owner or group. `request_id` rises, also from one stream to the next.
    AnnounceChange { request_id: RequestId, change: InodeChange },
    /// Answers `InodesChanged`. `Open` counts as one of each kind, for all inodes.
    ChangesHandled(ChangeKind),
    /// Answered by `MovesLocked`.
    LockMoves { request_id: RequestId, mode: MoveLockMode },
    /// Releases the lock of a `LockMoves`, or cancels the request.
    UnlockMoves { request_id: RequestId },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerChangeMessage {
    /// Other clients may have announced changes of these inodes. Answered by `ChangesHandled`.
    InodesChanged(ChangeKind, InodeSet),
    ChangeAnnounced {
        request_id: RequestId,
    },
    MovesLocked {
        request_id: RequestId,
        is_granted: bool,
    },
}
