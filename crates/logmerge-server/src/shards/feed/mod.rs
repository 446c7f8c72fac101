//! Carries the [feed](logmerge_state::FeedUpdate) from a voter, its **source**, to a shard server, its **subscriber**.
//!
//! 1. A source sends only what it has applied, in order. A subscriber therefore follows the one history whichever sources it
//!    uses, and takes no part in elections, quorums or the restart rule.
//! 2. Nothing waits for a subscriber. One that falls behind the source's recent changes gets a checkpoint without rows, and loads
//!    those from the leader.

mod recent_changes;
mod source;
mod subscriber;

use logmerge_raft::AppliedEntry;
use logmerge_rpc::messages::{HostId, RaftPosition};
use logmerge_state::{FeedUpdate, ShardServerState};
use serde::{Deserialize, Serialize};

pub(crate) use self::source::FeedSource;
pub(crate) use self::subscriber::FeedSubscriber;

/// The only message of a subscriber.
#[derive(Serialize, Deserialize)]
struct Subscription {
    host_id: HostId,
    /// `None` asks for a checkpoint.
    last_entry: Option<AppliedEntry>,
}

#[derive(Serialize, Deserialize)]
enum FeedMessage {
    /// Follows the subscriber's last entry, in the same generation.
    Update {
        applied_index: u64,
        position: RaftPosition,
        update: FeedUpdate,
    },
    Checkpoint(AppliedEntry, Box<ShardServerState>),
}
