//! Lock cache, item cache, operations and commit.
#![allow(unused)]

mod error;
mod listener;

use std::ops::Range;
use std::sync::Weak;

use bytes::Bytes;
pub use error::*;
pub use listener::*;
use logmerge_format::*;
use logmerge_rpc::Transport;
pub use logmerge_rpc::messages::{AdvisoryLock, LockMode};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BacklogPolicy {
    /// Wait for the merge.
    Block,
    /// Return [`ClientError::BacklogFull`].
    #[default]
    Fail,
}

#[derive(Clone, Debug, Default)]
pub struct ClientOptions {
    /// Identifies the node to the operator.
    pub name: String,
    pub backlog_policy: BacklogPolicy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Pending,
    Committed(Sequence),
    Lost,
}

/// Cheap to clone. Handles of one transaction are equal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionHandle;

impl TransactionHandle {
    pub fn get_status(&self) -> TransactionStatus {
        todo!()
    }
    /// Does not start a commit.
    pub async fn wait_for_commit(&self) -> Result<Sequence, ClientError> {
        todo!()
    }
}

/// Cheap to clone. Background tasks stop when the last clone is dropped.
#[derive(Clone)]
pub struct Client;

impl Client {
    /// Waits until a leader has registered the client.
    pub async fn connect(transport: Transport, options: ClientOptions) -> Result<Self, ClientError> {
        todo!()
    }
    pub fn set_listener(&self, listener: Weak<dyn ClientListener>) {
        todo!()
    }
    pub fn transport(&self) -> &Transport {
        todo!()
    }
    /// Calls `body`, under the state mutex, until no call in it is [`Blocked`]. Its writes are applied only if
    /// it then returns `Ok`; this may still need credit and a restart, so `body` must have no side effects. It
    /// must not call `Client` methods.
    pub async fn run<T, E: From<ClientError>>(
        &self,
        body: impl FnMut(&mut Operation<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        todo!()
    }
    /// Commits every completed operation.
    pub async fn commit(&self) -> Result<Sequence, ClientError> {
        todo!()
    }
    pub async fn close(&self) -> Result<(), ClientError> {
        todo!()
    }
    /// Reverses one [`Operation::open_inode`].
    pub fn close_inode(&self, inode: InodeNumber) {
        todo!()
    }
    pub async fn check_open_elsewhere(&self, inode: InodeNumber) -> Result<bool, ClientError> {
        todo!()
    }
    /// The first `limit` committed items of a lock range, read without a lock.
    pub async fn scan_committed(
        &self,
        range: KeyRange,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, ClientError> {
        todo!()
    }
    /// Returns a conflicting lock.
    pub async fn test_advisory_lock(&self, lock: AdvisoryLock) -> Result<Option<AdvisoryLock>, ClientError> {
        todo!()
    }
    /// Returns a conflicting lock, or `None` on success.
    pub async fn try_acquire_advisory_lock(
        &self,
        lock: AdvisoryLock,
    ) -> Result<Option<AdvisoryLock>, ClientError> {
        todo!()
    }
    /// Waits until the lock is acquired (`true`) or `interrupt` completes (`false`).
    pub async fn acquire_advisory_lock(
        &self,
        lock: AdvisoryLock,
        interrupt: impl Future<Output = ()>,
    ) -> Result<bool, ClientError> {
        todo!()
    }
    /// Sends nothing if the owner holds no lock on the inode.
    pub async fn release_advisory_lock(&self, lock: AdvisoryLock) -> Result<(), ClientError> {
        todo!()
    }
}

/// Reads see the operation's own writes. Each call takes the lock that it needs.
pub struct Operation<'a>(&'a ());

impl Operation<'_> {
    /// Declares that the lock of `key` will be needed, so that it is requested together with the others. If it is
    /// missing the operation restarts, but this call does not fail.
    pub fn declare_lock(&mut self, key: &Key, mode: LockMode) {
        todo!()
    }
    /// Like `declare_lock`, and the item is read in parallel with the others.
    pub fn declare_read(&mut self, key: &Key, mode: LockMode) {
        todo!()
    }
    /// Not for directory times or chunks.
    pub fn get(&mut self, key: &Key, mode: LockMode) -> Result<Option<Bytes>, Blocked> {
        todo!()
    }
    /// The first `limit` items of `range`, which lies within one `KeyRange::for_kind`. Not for chunks.
    pub fn scan(
        &mut self,
        range: &KeyRange,
        mode: LockMode,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, Blocked> {
        todo!()
    }
    pub fn put(&mut self, key: Key, value: Bytes) -> Result<(), Blocked> {
        todo!()
    }
    /// Also for a directory time (locks it exclusively) and for a chunk.
    pub fn delete(&mut self, key: Key) -> Result<(), Blocked> {
        todo!()
    }
    /// Sets mtime and ctime to `read_clock()`, under a `ConcurrentWrite` lock.
    pub fn touch_directory(&mut self, directory: InodeNumber) -> Result<(), Blocked> {
        todo!()
    }
    /// Sets mtime, and ctime to `read_clock()`, under an exclusive lock.
    pub fn set_directory_mtime(&mut self, directory: InodeNumber, mtime: Timestamp) -> Result<(), Blocked> {
        todo!()
    }
    pub fn get_directory_time(
        &mut self,
        directory: InodeNumber,
    ) -> Result<Option<DirectoryTimeValue>, Blocked> {
        todo!()
    }
    /// Returns the stored bytes of a chunk. Reading consecutive chunks starts readahead.
    pub fn read_chunk(&mut self, inode: InodeNumber, chunk_index: u64) -> Result<Option<Bytes>, Blocked> {
        todo!()
    }
    /// Declares `read_chunk` calls, so that the blocks are read in parallel.
    pub fn declare_chunk_reads(&mut self, inode: InodeNumber, chunk_indexes: Range<u64>) {
        todo!()
    }
    /// Reads no data block.
    pub fn get_chunk_length(
        &mut self,
        inode: InodeNumber,
        chunk_index: u64,
    ) -> Result<Option<usize>, Blocked> {
        todo!()
    }
    /// The index and length of the first `limit` stored chunks.
    pub fn scan_chunks(
        &mut self,
        inode: InodeNumber,
        chunk_indexes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<(u64, usize)>, Blocked> {
        todo!()
    }
    /// Replaces a chunk.
    pub fn write_chunk(
        &mut self,
        inode: InodeNumber,
        chunk_index: u64,
        contents: Bytes,
    ) -> Result<(), Blocked> {
        todo!()
    }
    /// The new inode is locked exclusively and has no items.
    pub fn allocate_inode(&mut self) -> Result<InodeNumber, Blocked> {
        todo!()
    }
    /// Constant within one call of the closure.
    pub fn read_clock(&mut self) -> HybridTime {
        todo!()
    }
    /// Increments the open count if the operation succeeds.
    pub fn open_inode(&mut self, inode: InodeNumber) -> Result<(), Blocked> {
        todo!()
    }
    pub fn is_open_here(&self, inode: InodeNumber) -> bool {
        todo!()
    }
    /// Locks the inode exclusively. A report of another client is confirmed with the leader.
    pub fn is_open_elsewhere(&mut self, inode: InodeNumber) -> Result<bool, Blocked> {
        todo!()
    }
    /// Charges the operation to the credit that is granted on a full file system.
    pub fn use_delete_credit(&mut self) {
        todo!()
    }
    /// The transaction that receives this operation's writes.
    pub fn get_transaction(&self) -> TransactionHandle {
        todo!()
    }
}
