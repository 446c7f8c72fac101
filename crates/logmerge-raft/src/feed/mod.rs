//! The feed, which carries committed entries to non-voting replicas.
//!
//! 1. Any replica can be the **source** of a **subscriber**, so the subscribers can form a tree.
//! 2. A source sends only committed entries, in order. A subscriber therefore has a prefix of the one history whichever
//!    sources it uses, and takes no part in elections, quorums or the restart rule.
//! 3. Nothing waits for a subscriber. One that falls behind the source's [`RecentEntries`] needs a snapshot.

mod recent_entries;
mod source;
mod subscriber;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::recent_entries::RecentEntries;
pub use self::source::FeedSource;
pub use self::subscriber::NonVotingReplica;
use crate::types::{Entry, LogId};

/// The only message of a subscriber.
#[derive(Serialize, Deserialize)]
struct Subscription {
    /// `None` asks for a snapshot.
    last_log_id: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
enum FeedMessage {
    /// Follows the subscriber's last entry, or the snapshot if one has started.
    Entries(Vec<Entry>),
    /// If sent, it is the first message.
    SnapshotStart,
    SnapshotChunk(Bytes),
    SnapshotEnd,
}
