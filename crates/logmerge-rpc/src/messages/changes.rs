//! Inodes in use, and the changes that their users must handle: the move of a directory and a change of ownership.
//!
//! A client **uses** an inode while it may rely on the inode's path and owner without reading them. It holds the inode's
//! lock or has reported the use, so the server knows all other users when it grants the exclusive lock.
//!
//! All state is per inode, and ends with its stream. The client then reports its uses and repeats its requests.

use logmerge_format::{ClientId, HybridTime, InodeGroup, InodeNumber, Key, KeyRange};
use serde::{Deserialize, Serialize};

use super::RequestId;

/// The unit in which uses are reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum UsedInodes {
    Inode(InodeNumber),
    /// Reported by a client that has too many uses to list them.
    Group(InodeGroup),
}

impl UsedInodes {
    /// The two units that contain `inode`.
    pub fn list_containing(inode: InodeNumber) -> [Self; 2] {
        [Self::Inode(inode), Self::Group(inode.group())]
    }

    pub fn to_inode_range(self) -> std::ops::RangeInclusive<InodeNumber> {
        match self {
            Self::Inode(inode) => inode..=inode,
            Self::Group(group) => InodeNumber::new(group, 0)..=InodeNumber::new(group, u16::MAX),
        }
    }

    pub fn to_lock_range(self) -> KeyRange {
        match self {
            Self::Inode(inode) => KeyRange::for_attributes(inode),
            Self::Group(group) => KeyRange::for_group(group),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InodeChange {
    /// The key of a directory's new entry, and those of its new ancestors' entries as far as the mover knows them.
    Moved(Vec<Key>),
    /// The owner or group has changed.
    Owner,
}

/// Identifies a `LockMove` or an `AnnounceChange` to the other clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeId {
    pub inode: InodeNumber,
    pub client_id: ClientId,
    pub request_id: RequestId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveLockState {
    /// A user has not accepted the move. This is the initial state, and a new user restores it.
    Waiting,
    /// Every other user has accepted the move.
    Accepted,
    /// No other client uses the directory, so its move needs no `AnnounceChange`.
    Unused,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientChangeMessage {
    /// Precedes the release of the inodes' locks.
    StartUses(Vec<UsedInodes>),
    EndUses(Vec<UsedInodes>),
    /// Asks the users of the directory `inode` to accept its move. They order moves by `time` and client id. The holders
    /// of its lock are asked too, since their release may report a use.
    LockMove {
        request_id: RequestId,
        inode: InodeNumber,
        time: HybridTime,
    },
    /// Follows the move's `AnnounceChange`, if it has one.
    UnlockMove {
        request_id: RequestId,
        inode: InodeNumber,
    },
    /// Answers `MoveRequested`.
    AcceptMove(ChangeId),
    /// Answered by `ChangeAnnounced` when every recipient has handled the change or is fenced. The recipients are the other
    /// users and, for `InodeChange::Owner`, the clients that have the inode open.
    AnnounceChange {
        request_id: RequestId,
        inode: InodeNumber,
        change: InodeChange,
    },
    /// Answers `InodeChanged`.
    ChangeHandled(ChangeId),
}

impl ClientChangeMessage {
    /// Returns `None` for `StartUses` and `EndUses`.
    pub fn get_inode(&self) -> Option<InodeNumber> {
        match *self {
            Self::StartUses(_) | Self::EndUses(_) => None,
            Self::LockMove { inode, .. }
            | Self::UnlockMove { inode, .. }
            | Self::AnnounceChange { inode, .. }
            | Self::AcceptMove(ChangeId { inode, .. })
            | Self::ChangeHandled(ChangeId { inode, .. }) => Some(inode),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerChangeMessage {
    /// A change that a `StartUses` causes precedes every later grant of the directory's lock.
    MoveLockChanged {
        request_id: RequestId,
        state: MoveLockState,
    },
    MoveRequested {
        id: ChangeId,
        time: HybridTime,
    },
    /// Follows each `MoveRequested`. With `is_aborted`, the mover's stream has ended, and the directory may have moved.
    MoveEnded {
        id: ChangeId,
        is_aborted: bool,
    },
    InodeChanged {
        id: ChangeId,
        change: InodeChange,
    },
    ChangeAnnounced {
        request_id: RequestId,
    },
}
