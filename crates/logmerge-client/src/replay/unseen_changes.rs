//! Finds out whether any other client can have seen the file system without the changes that are being replayed.
//!
//! If none can, the replay has the effect of a commit just before the fence, and no answer matters. The client first takes the
//! locks of all written keys. The shards then know every conflicting grant since the fence, and the
//! [gate](crate::operation_log::ReplayGate) every later release.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use logmerge_format::{EntryValue, FixedValue, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{ClientLockMessage, LockMode};

use super::{CHECK_BATCH_COUNT, run_operation};
use crate::keys::{get_required_range, parse_item_key};
use crate::operation_log::{Record, Step, WrittenLock};
use crate::shards::ShardRequest;
use crate::shared::Shared;
use crate::{ClientError, Operation};

/// The locks of one question to a shard.
const MAX_MESSAGE_LOCK_COUNT: usize = 4096;
/// A shard answers for all locks of a question together. After a negative answer, it is asked about this many parts.
const PART_COUNT: usize = 16;
const MAX_CONCURRENT_QUESTIONS: usize = 64;

type Lock = (KeyRange, LockMode);

/// By the start of their ranges. The pages of `writable_inodes` are written back after the last record.
pub(super) fn list_written_locks(
    records: &[Record],
    writable_inodes: impl Iterator<Item = InodeNumber>,
) -> BTreeMap<Key, WrittenLock> {
    let logged_writes = records.iter().enumerate().flat_map(|(index, record)| {
        record.steps.iter().filter_map(move |step| {
            let is_touch = matches!(step, Step::TouchDirectory(..));
            let mode = if is_touch { LockMode::ConcurrentWrite } else { LockMode::Exclusive };
            let key = step.get_written_key()?;
            let inode = match (key.kind(), step) {
                (Some(KeyKind::DirectoryEntry), Step::Put(_, value)) => {
                    EntryValue::decode(value).ok().map(|entry| InodeNumber(entry.inode))
                }
                (Some(KeyKind::DirectoryEntry | KeyKind::Orphan), _) => None,
                _ => Some(parse_item_key(&key).inode),
            };
            Some((key, mode, index, inode))
        })
    });
    let writebacks =
        writable_inodes.map(|inode| (Key::for_inode(inode), LockMode::Exclusive, records.len(), None));
    let mut locks = BTreeMap::new();
    for (key, mode, last_index, inode) in logged_writes.chain(writebacks) {
        let range = get_required_range(&key);
        let lock = locks.entry(range.start.clone()).or_insert(WrittenLock {
            range,
            mode,
            last_index,
            inodes: BTreeSet::new(),
        });
        lock.inodes.extend(inode);
        (lock.mode, lock.last_index) = (lock.mode.union(mode), last_index);
    }
    locks
}

/// Takes each of `written_locks` on which no other client has been granted a conflicting lock, and marks the others as missed.
/// Returns whether there are no others. After a fence during the replay, the shards do not know.
pub(super) async fn watch_written_locks(
    shared: &Shared,
    written_locks: BTreeMap<Key, WrittenLock>,
    is_first_attempt: bool,
) -> Result<bool, ClientError> {
    let locks = Vec::from_iter(written_locks.values().map(|lock| (lock.range.clone(), lock.mode)));
    shared.state.lock().process.replay_gate.watch_written_locks(written_locks);
    // A replay that stops early would not need the locks that other clients have.
    let intact_locks = select_intact_locks(shared, if is_first_attempt { &locks } else { &[] }).await?;
    for locks in intact_locks.chunks(CHECK_BATCH_COUNT) {
        let take_locks = |operation: &mut Operation<'_>| {
            // Every lock is declared, so that one request has them all.
            let results = locks.iter().map(|(range, mode)| operation.lock_key(&range.start, *mode));
            Vec::from_iter(results).into_iter().collect::<Result<(), _>>()
        };
        run_operation(shared, take_locks).await??;
    }
    let intact_locks = select_intact_locks(shared, &intact_locks).await?;
    let intact_keys = BTreeSet::from_iter(intact_locks.iter().map(|(range, _)| &range.start));
    let gate = &mut shared.state.lock().process.replay_gate;
    let keys = locks.iter().map(|(range, _)| &range.start);
    keys.filter(|key| !intact_keys.contains(key)).for_each(|key| gate.mark_missed(key));
    Ok(is_first_attempt && intact_keys.len() == locks.len())
}

/// A shard that has replaced another meanwhile knows no fenced lock.
async fn select_intact_locks(shared: &Shared, locks: &[Lock]) -> Result<Vec<Lock>, ClientError> {
    let map = shared
        .wait_until(|state| Some(state.shards.map().clone()).filter(|map| !map.shards.is_empty()))
        .await?;
    let mut shard_locks = BTreeMap::<_, Vec<_>>::new();
    for lock in locks {
        shard_locks.entry(map.find_shard(&lock.0.start)).or_default().push(lock.clone());
    }
    let parts = shard_locks.values().flat_map(|locks| locks.chunks(MAX_MESSAGE_LOCK_COUNT));
    let (mut parts, mut intact_locks) = (Vec::from_iter(parts), Vec::new());
    while !parts.is_empty() {
        let questions = Vec::from_iter(parts.iter().map(|locks| are_locks_intact(shared, locks)));
        let answers: Vec<bool> =
            stream::iter(questions).buffered(MAX_CONCURRENT_QUESTIONS).try_collect().await?;
        for (locks, are_intact) in std::mem::take(&mut parts).into_iter().zip(answers) {
            if are_intact {
                intact_locks.extend_from_slice(locks);
            } else if locks.len() > 1 {
                parts.extend(locks.chunks(locks.len().div_ceil(PART_COUNT)));
            }
        }
    }
    Ok(intact_locks)
}

async fn are_locks_intact(shared: &Shared, locks: &[Lock]) -> Result<bool, ClientError> {
    let create_message =
        |request_id| ClientLockMessage::CheckFencedLocks { request_id, locks: locks.to_vec() };
    shared.call_shard(&locks[0].0.start, ShardRequest::FencedLocks, create_message).await
}
