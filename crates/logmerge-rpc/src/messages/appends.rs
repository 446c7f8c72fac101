//! Appends to a contended file, which one client, the **delegate**, applies and commits for the others.
//!
//! Any of these messages may be lost, late or repeated. An [`AppendReceipt`](logmerge_format::AppendReceipt) makes an
//! append take effect once.

use bytes::Bytes;
use logmerge_format::{ClientId, HybridTime, InodeNumber};
use serde::{Deserialize, Serialize};

/// A sender has one unfinished append for each inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendId {
    pub inode: InodeNumber,
    pub sender: ClientId,
    /// Rises with each append of `sender`.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForwardedAppend {
    pub id: AppendId,
    /// Empty to ask only whether the file is contended.
    pub data: Bytes,
    pub clear_setid: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AppendOutcome {
    Committed {
        offset: u64,
    },
    /// The server has not passed on this message, and its sender is to apply the append itself.
    NotForwarded,
    /// The server would have forwarded an append with data.
    Contended,
    /// The delegate got an error, or does not know whether its commit has applied.
    Failed,
}

/// The server passes a message on unchanged. `time` is the latest clock reading of its author.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AppendMessage {
    Request { append: ForwardedAppend, time: HybridTime },
    Reply { id: AppendId, outcome: AppendOutcome, time: HybridTime },
}

impl AppendMessage {
    pub fn get_inode(&self) -> InodeNumber {
        match self {
            Self::Request { append: ForwardedAppend { id, .. }, .. } | Self::Reply { id, .. } => id.inode,
        }
    }
}
