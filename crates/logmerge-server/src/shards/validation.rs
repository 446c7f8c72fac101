//! Checks that a client's message is well formed and about its shard's keys, before it reaches the tables.

use logmerge_format::KeyRange;
use logmerge_rpc::messages::{
    ClientLockMessage, ClientReport, ClientShardMessage, ItemRange, LockMode, LockSpec, MAX_TRANSFER_BYTES,
    ShardKeys, Transfer,
};

/// The limit on the locks of one request, and on the unanswered requests of one stream.
const MAX_REQUEST_COUNT: usize = 1 << 14;

pub(crate) fn check_request_count(unanswered_count: usize) -> Result<(), String> {
    if unanswered_count >= MAX_REQUEST_COUNT {
        return Err(format!("too many unanswered messages (limit={MAX_REQUEST_COUNT})"));
    }
    Ok(())
}

/// Why a shard ends a stream.
#[derive(Debug, PartialEq)]
pub(super) enum MessageError {
    Protocol(String),
    /// Too many messages wait for a commit or a recovery. Nothing limits a correct client's closes and releases, so it is not
    /// evicted. The report on its next stream replaces them.
    QueueFull,
}

pub(super) fn check_queue_length(message_count: usize) -> Result<(), MessageError> {
    (message_count < MAX_REQUEST_COUNT).then_some(()).ok_or(MessageError::QueueFull)
}

fn check_range(keys: &ShardKeys, range: &KeyRange) -> Result<(), String> {
    if !range.is_lock_range() || !keys.contains_range(range) {
        return Err(format!("not a lock range of this shard (range={range:?}, shard_keys={keys:?})"));
    }
    Ok(())
}

fn check_lock(keys: &ShardKeys, LockSpec { required, desired, .. }: &LockSpec) -> Result<(), String> {
    if required.is_empty() || !desired.contains_range(required) {
        return Err(format!(
            "required range is empty or outside the desired range (required={required:?}, desired={desired:?})"
        ));
    }
    check_range(keys, desired)
}

fn check_transfers(shard_keys: &ShardKeys, transfers: &[Transfer]) -> Result<(), String> {
    let mut size_bytes = 0;
    for Transfer { range, mode, contents } in transfers {
        check_range(shard_keys, range)?;
        for item_range @ ItemRange { keys, items } in contents {
            size_bytes += item_range.size_bytes();
            let is_protected = range.contains_range(keys)
                || range.get_locked_data_range().is_some_and(|data_keys| data_keys.contains_range(keys));
            if !is_protected
                || !mode.includes(LockMode::Shared)
                || keys.is_empty()
                || !items.iter().all(|(key, _)| keys.contains(key))
            {
                return Err(format!(
                    "transferred items are outside their lock (range={range:?}, mode={mode:?}, keys={keys:?})"
                ));
            }
        }
    }
    if size_bytes > MAX_TRANSFER_BYTES {
        return Err(format!("transfers are too large (size_bytes={size_bytes}, limit={MAX_TRANSFER_BYTES})"));
    }
    Ok(())
}

pub(super) fn validate_report(keys: &ShardKeys, report: &ClientReport) -> Result<(), String> {
    let released = report.released.iter().flat_map(|released| &released.locks);
    report.locks.iter().chain(released).try_for_each(|(range, _)| check_range(keys, range))?;
    report.unpublished.iter().try_for_each(|mark| check_range(keys, &mark.range))
}

pub(super) fn validate_message(keys: &ShardKeys, message: &ClientShardMessage) -> Result<(), String> {
    let ClientShardMessage::Lock(message) = message else { return Ok(()) };
    match message {
        ClientLockMessage::RequestLocks { locks, .. } if locks.len() > MAX_REQUEST_COUNT => {
            Err(format!("too many locks in one request (count={}, limit={MAX_REQUEST_COUNT})", locks.len()))
        }
        ClientLockMessage::RequestLocks { locks, .. } => {
            locks.iter().try_for_each(|lock| check_lock(keys, lock))
        }
        ClientLockMessage::Release(release) => {
            release.ranges.iter().try_for_each(|(range, _)| check_range(keys, range))?;
            release.unpublished.iter().try_for_each(|range| check_range(keys, range))?;
            check_transfers(keys, &release.transfers)
        }
        ClientLockMessage::ReclaimLocks(ranges) => {
            ranges.iter().try_for_each(|range| check_range(keys, range))
        }
        // The leader builds a view whose rows the host lacks.
        ClientLockMessage::GetView { range, .. } => check_range(&ShardKeys::default(), range),
        _ => Ok(()),
    }
}
