//! Finds out whether any other client can have seen the file system without the changes that are being replayed.
//!
//! If none can, the replay has the effect of a commit just before the fence, and no answer matters. The client first takes the
//! locks of all written keys. The shards then know every conflicting grant since the fence, and the
//! [gate](crate::operation_log::ReplayGate) every later release.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{ClientLockMessage, LockMode};

use super::{CHECK_BATCH_COUNT, run_operation};
use crate::keys::get_required_range;
use crate::operation_log::{Record, Step, WrittenLock};
use crate::shards::ShardRequest;
use crate::shared::Shared;
use crate::{ClientError, Operation};

/// The locks of one question to a shard.
const MAX_MESSAGE_LOCK_COUNT: usize = 4096;

/// By the start of their ranges. The pages of `writable_inodes` are written back after the last record.
pub(super) fn list_written_locks(
    records: &[Record],
    writable_inodes: impl Iterator<Item = InodeNumber>,
) -> BTreeMap<Key, WrittenLock> {
    let logged_writes = records.iter().enumerate().flat_map(|(index, record)| {
        record.steps.iter().filter_map(move |step| {
            let is_touch = matches!(step, Step::TouchDirectory(..));
            let mode = if is_touch { LockMode::ConcurrentWrite } else { LockMode::Exclusive };
            Some((step.get_written_key()?, mode, index))
        })
    });
    let writebacks = writable_inodes.map(|inode| (Key::for_inode(inode), LockMode::Exclusive, records.len()));
    let mut locks = BTreeMap::new();
    for (key, mode, last_index) in logged_writes.chain(writebacks) {
        let range = get_required_range(&key);
        let lock = locks.entry(range.start.clone()).or_insert(WrittenLock { range, mode, last_index });
        (lock.mode, lock.last_index) = (lock.mode.union(mode), last_index);
    }
    locks
}

/// Returns whether no other client has been granted a lock that conflicts with one of `written_locks`.
pub(super) async fn are_changes_unseen(
    shared: &Shared,
    written_locks: BTreeMap<Key, WrittenLock>,
) -> Result<bool, ClientError> {
    let locks = Vec::from_iter(written_locks.values().map(|lock| (lock.range.clone(), lock.mode)));
    // A replay that stops early would not need the locks, which other clients then have.
    if !ask_shards(shared, &locks).await? {
        return Ok(false);
    }
    shared.state.lock().process.replay_gate.watch_written_locks(written_locks);
    for locks in locks.chunks(CHECK_BATCH_COUNT) {
        let take_locks = |operation: &mut Operation<'_>| {
            // Every lock is declared, so that one request has them all.
            let results = locks.iter().map(|(range, mode)| operation.lock_key(&range.start, *mode));
            Vec::from_iter(results).into_iter().collect::<Result<(), _>>()
        };
        run_operation(shared, take_locks).await??;
    }
    ask_shards(shared, &locks).await
}

/// A shard that has replaced another meanwhile knows no fenced lock.
async fn ask_shards(shared: &Shared, locks: &[(KeyRange, LockMode)]) -> Result<bool, ClientError> {
    let map = shared
        .wait_until(|state| Some(state.shards.map().clone()).filter(|map| !map.shards.is_empty()))
        .await?;
    let mut shard_locks = BTreeMap::<_, Vec<_>>::new();
    for lock in locks {
        shard_locks.entry(map.find_shard(&lock.0.start)).or_default().push(lock.clone());
    }
    let parts = shard_locks.values().flat_map(|locks| locks.chunks(MAX_MESSAGE_LOCK_COUNT));
    let answers = parts.map(|locks| {
        let create_message =
            |request_id| ClientLockMessage::CheckFencedLocks { request_id, locks: locks.to_vec() };
        shared.call_shard(&locks[0].0.start, ShardRequest::FencedLocks, create_message)
    });
    Ok(try_join_all(answers).await?.into_iter().all(|are_intact| are_intact))
}
