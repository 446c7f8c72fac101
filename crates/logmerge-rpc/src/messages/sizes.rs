//! The sizes of files that other clients have open.

use logmerge_format::InodeNumber;
use serde::{Deserialize, Serialize};

use super::RequestId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientSizeMessage {
    /// Subscribes to `UpdateSize` for an open inode. Precedes the release of its lock.
    WatchSize(InodeNumber),
    UnwatchSize(InodeNumber),
    /// Sent under the exclusive lock. Answered by `SizeAnnounced` when every watcher has answered or is fenced.
    AnnounceSize {
        request_id: RequestId,
        inode: InodeNumber,
        size_bytes: u64,
    },
    /// The client may be unable to release the inode's lock until its `AnnounceSize` requests are answered.
    ReleaseBlocked(InodeNumber),
    /// Answers `UpdateSize` or `UpdateSizeWithoutLock`.
    SizeUpdated {
        announcement_id: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerSizeMessage {
    /// Another client has resized a watched inode. Precedes every later grant of its lock.
    UpdateSize {
        announcement_id: u64,
        inode: InodeNumber,
        size_bytes: u64,
    },
    /// Repeats an unanswered `UpdateSize` after `ReleaseBlocked`.
    UpdateSizeWithoutLock {
        announcement_id: u64,
        inode: InodeNumber,
    },
    SizeAnnounced {
        request_id: RequestId,
        is_watched: bool,
    },
}
