//! Checks that a client's message is well formed, before it reaches the soft state.

use logmerge_rpc::messages::{
    AdvisoryLock, ClientAdvisoryMessage, ClientMessage, ClientProcessMessage, MAX_PERMIT_INODES,
    MAX_REPORTED_REFUSALS, Refusal,
};
use logmerge_runtime::Settings;

use super::admission::MAX_CREDIT_BYTES;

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

fn check_refusals(refusals: &[Refusal]) -> Result<(), String> {
    if refusals.len() > MAX_REPORTED_REFUSALS {
        return Err(format!("too many refusals (count={}, limit={MAX_REPORTED_REFUSALS})", refusals.len()));
    }
    Ok(())
}

pub(super) fn validate_message(message: &ClientMessage) -> Result<(), String> {
    match message {
        ClientMessage::Open { lease, report, .. } => {
            Settings { lease: *lease, ..Settings::default() }
                .validate()
                .map_err(|error| error.to_string())?;

            report.advisory_locks.iter().try_for_each(check_advisory_lock)?;
            check_refusals(&report.refusals)?;
            report.credit.iter().try_for_each(check_credit)
        }
        ClientMessage::SetRefusals(refusals) => check_refusals(refusals),
        ClientMessage::RequestCredit { required_bytes, .. } => check_credit(required_bytes),
        ClientMessage::Advisory(ClientAdvisoryMessage::Advisory { lock, .. }) => check_advisory_lock(lock),
        ClientMessage::Advisory(ClientAdvisoryMessage::CancelLock { lock, retained, .. }) => {
            retained.iter().chain([lock]).try_for_each(check_advisory_lock)
        }
        ClientMessage::Process(ClientProcessMessage::RequestOrphanPermit { inodes, .. })
            if inodes.len() > MAX_PERMIT_INODES =>
        {
            Err(format!("too many inodes for a permit (count={}, limit={MAX_PERMIT_INODES})", inodes.len()))
        }
        _ => Ok(()),
    }
}
