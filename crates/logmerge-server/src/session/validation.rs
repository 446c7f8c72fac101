//! Checks that a client's message is well formed, before it reaches the soft state.

use logmerge_format::KeyRange;
use logmerge_rpc::messages::{
    AdvisoryLock, ClientAdvisoryMessage, ClientLockMessage, ClientMessage, ItemRange, LockMode, LockSpec,
    MAX_TRANSFER_BYTES, Transfer,
};
use logmerge_runtime::Settings;

use super::admission::MAX_CREDIT_BYTES;

/// The limit on the locks of one request, and on the unanswered requests of one stream.
pub(super) const MAX_REQUEST_COUNT: usize = 1 << 14;

fn check_range(range: &KeyRange) -> Result<(), String> {
    if range.is_lock_range() { Ok(()) } else { Err(format!("not a lock range (range={range:?})")) }
}

fn check_lock(LockSpec { required, desired, .. }: &LockSpec) -> Result<(), String> {
    if required.is_empty() || !desired.contains_range(required) {
        return Err(format!(
            "required range is empty or outside the desired range (required={required:?}, desired={desired:?})"
        ));
    }
    check_range(desired)
}

fn check_transfers(transfers: &[Transfer]) -> Result<(), String> {
    let mut size_bytes = 0;
    for Transfer { range, mode, contents } in transfers {
        check_range(range)?;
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

fn check_credit(credit_bytes: &u64) -> Result<(), String> {
    if *credit_bytes > MAX_CREDIT_BYTES {
        return Err(format!("credit is too large (bytes={credit_bytes}, limit={MAX_CREDIT_BYTES})"));
    }
    Ok(())
}

fn check_advisory_lock(AdvisoryLock { first_byte, last_byte, .. }: &AdvisoryLock) -> Result<(), String> {
    if first_byte > last_byte {
        return Err(format!("advisory lock range is empty (first_byte={first_byte}, last_byte={last_byte})"));
    }
    Ok(())
}

pub(super) fn validate_message(message: &ClientMessage) -> Result<(), String> {
    match message {
        ClientMessage::Open { lease, report, .. } => {
            Settings { lease: *lease, ..Settings::default() }
                .validate()
                .map_err(|error| error.to_string())?;
            report
                .locks
                .iter()
                .chain(report.released.iter().flat_map(|released| &released.locks))
                .try_for_each(|(range, _)| check_range(range))?;
            report.advisory_locks.iter().try_for_each(check_advisory_lock)?;
            report.credit.iter().try_for_each(check_credit)
        }
        ClientMessage::Lock(ClientLockMessage::RequestLocks { locks, .. })
            if locks.len() > MAX_REQUEST_COUNT =>
        {
            Err(format!("too many locks in one request (count={}, limit={MAX_REQUEST_COUNT})", locks.len()))
        }
        ClientMessage::Lock(ClientLockMessage::RequestLocks { locks, .. }) => {
            locks.iter().try_for_each(check_lock)
        }
        ClientMessage::Lock(ClientLockMessage::Release(release)) => {
            release.ranges.iter().try_for_each(|(range, _)| check_range(range))?;
            check_transfers(&release.transfers)
        }
        ClientMessage::Lock(ClientLockMessage::ReclaimLocks(ranges)) => {
            ranges.iter().try_for_each(check_range)
        }
        ClientMessage::Lock(ClientLockMessage::GetView { range, .. }) => check_range(range),
        ClientMessage::RequestCredit { required_bytes, .. } => check_credit(required_bytes),
        ClientMessage::Advisory(ClientAdvisoryMessage::Advisory { lock, .. }) => check_advisory_lock(lock),
        _ => Ok(()),
    }
}
