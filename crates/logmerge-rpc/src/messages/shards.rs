//! The connection between a client and a shard host. It carries one ordered **stream** for each of the host's shards.
//!
//! 1. `Open` starts a stream, and replaces the shard's state of that client by the report. From then on the client ignores
//!    all older streams of those keys, also of earlier shards.
//! 2. Unanswered requests and revocations end with their stream. The client sends its requests again, and the shard its
//!    revocations.
//! 3. A release carries a Raft index that includes its client's commits of those keys, and a report or a request for a view the
//!    highest that the client has seen. The host reaches it first, so a view includes the commits of all previous holders.
//! 4. A release of changed items follows the outcome of their commit, or names the record that must apply first, or marks
//!    them unpublished.

use logmerge_format::{ClientId, FieldSince, HybridTime, InodeNumber, KeyRange};
use serde::{Deserialize, Serialize};

use super::*;

/// What a client holds in one shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClientReport {
    pub locks: Vec<(KeyRange, LockMode)>,
    pub released: Vec<ReleasedLocks>,
    pub open_inodes: Vec<InodeNumber>,
    /// The inodes of the exclusive `locks` and `released` locks that another client may have open.
    pub open_elsewhere: Vec<InodeNumber>,
    pub used_inodes: Vec<UsedInodes>,
    /// The previous id of the process, while it replays that one's changes.
    pub fenced_client_id: Option<ClientId>,
    pub time: HybridTime,
    /// The marks of the client's own releases until their commit, and those that grants have put on `locks`.
    #[serde(with = "FieldSince::<5>")]
    pub unpublished: Vec<UnpublishedRange>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientShardMessage {
    Lock(ClientLockMessage),
    Change(ClientChangeMessage),
    /// The client has sent a commit record with a change of this directory, whose time other clients may write too.
    DirectoryCommitted(InodeNumber),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerShardMessage {
    Lock(ServerLockMessage),
    Change(ServerChangeMessage),
}

impl_from_variant!(ClientShardMessage::Lock(ClientLockMessage));
impl_from_variant!(ServerShardMessage::Lock(ServerLockMessage));
impl_from_variant!(ClientShardMessage::Change(ClientChangeMessage));
impl_from_variant!(ServerShardMessage::Change(ServerChangeMessage));

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamStart {
    pub client_id: ClientId,
    /// Rises with each report that the client builds.
    pub stream_number: u64,
    pub report: ClientReport,
}

/// A host ignores the messages for a shard that it does not have. The client then soon gets a newer map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientHostMessage {
    Open {
        shard_id: ShardId,
        raft_index: u64,
        start: Box<StreamStart>,
    },
    Shard {
        shard_id: ShardId,
        raft_index: u64,
        message: ClientShardMessage,
    },
    /// Answered by `Pong`.
    Ping,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every message is the large variant")]
pub enum ServerHostMessage {
    Shard {
        shard_id: ShardId,
        message: ServerShardMessage,
        /// Set if `message` has a view: a committed position that includes it.
        position: Option<RaftPosition>,
    },
    Pong,
    /// A hint for a client whose leader has failed without closing the session.
    LeaderChanged {
        server_index: u32,
    },
}
