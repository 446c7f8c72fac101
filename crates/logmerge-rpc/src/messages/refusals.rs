//! The uids whose changes a client refuses after a fence.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The most refusals that one client reports to the leader (I12).
pub const MAX_REPORTED_REFUSALS: usize = 64;

/// Why a uid can change nothing through one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// A change that had succeeded was discarded. Lasts until the uid is resumed.
    LostOperation,
    /// Another client changed something that the uid had been told before the fence. Lasts until the uid is resumed.
    ChangedAnswer,
    /// A file lock went to another client. Lasts until it is unlocked or its file is closed.
    LostLock,
    /// Stores through a mapping could not be written back. Lasts until a sync of that mapping has failed, or the uid is resumed.
    FailedWriteback,
}

impl RefusalReason {
    /// The cause, and what ends the refusal.
    pub fn describe_remedy(self) -> &'static str {
        match self {
            Self::LostOperation => {
                "A fence discarded its changes. Stop its jobs on that node, check their outputs, and run \
                 `logmerge resume MOUNT_POINT` there."
            }
            Self::ChangedAnswer => {
                "Another node changed what it had read before a fence. Stop its jobs on that node, check their \
                 outputs, and run `logmerge resume MOUNT_POINT` there."
            }
            Self::LostLock => {
                "It lost a file lock in a fence. Stop the holder, whose process id is in the mount's log."
            }
            Self::FailedWriteback => {
                "Stores through one of its mappings were discarded, as on a full file system. Stop its jobs on that \
                 node, check their outputs, and run `logmerge resume MOUNT_POINT` there."
            }
        }
    }
}

impl fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A uid whose changes fail with `EIO`. One uid can have several reasons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refusal {
    pub uid: u32,
    pub reason: RefusalReason,
}
