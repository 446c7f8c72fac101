//! Errors, classified by what the caller does next.

use logmerge_format::{BlockError, FormatError, Key, QuotaId};
use logmerge_rpc::RpcError;

/// The operation needs something that is not cached. Propagate it: [`Client::run`](crate::Client::run) ignores
/// the closure's result, obtains what is missing and calls the closure again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("operation is blocked and will be restarted")]
pub struct Blocked;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// Retry later. Returned only with [`BacklogPolicy::Fail`](crate::BacklogPolicy::Fail).
    #[error("the merge backlog is at its hard limit; retry later")]
    BacklogFull,
    #[error("no space left in the file system")]
    NoSpace,
    #[error("disk quota exceeded ({0})")]
    QuotaExceeded(QuotaId),
    #[error("the client holds too many file locks (limit={})", crate::advisory::MAX_ADVISORY_LOCKS)]
    TooManyLocks,
    /// The client was fenced before the changes were committed. It rejoins by itself.
    #[error("the client was fenced and its uncommitted changes are lost")]
    Fenced,
    /// The answer to a downgrade was lost, and its repetition met a lock on bytes that the owner did not hold.
    #[error("the write lock became a read lock, but the rest of the requested range has a conflicting lock")]
    IncompleteDowngrade,
    /// Also after a panic of one of the client's tasks. Connect a new client.
    #[error("the client is closed")]
    Closed,
    /// An upgrade was finalized after this client had been evicted. Its uncommitted changes are lost.
    #[error("{0}")]
    UnsupportedVersion(String),
    /// Every server refused the credentials, the cluster id or the protocol version.
    #[error("connect failed: {0}")]
    Refused(RpcError),
    /// A live block is corrupt or missing on every replica.
    #[error("read failed: {0}")]
    Read(#[from] BlockError),
    #[error("read item failed: {source} (key={key})")]
    InvalidItem { key: Key, source: FormatError },
    /// Lets a closure use `ClientError` as its error type. Never returned by `Client::run`.
    #[error(transparent)]
    Blocked(#[from] Blocked),
}
