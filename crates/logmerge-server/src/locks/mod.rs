//! The leader's soft lock state. Nothing here does I/O; a new leader rebuilds it from the clients' reports.

mod active_writers;
mod advisory;
mod contention;
mod holder_set;
mod holders;
mod open_inodes;
mod policy;
mod queue;
mod reports;
mod sizes;
mod table;
#[cfg(test)]
mod tests;
mod transfers;

pub(crate) use advisory::{AdvisoryRequest, AdvisoryTable};
pub(crate) use sizes::SizeWatchTable;
pub(crate) use table::{LockEvent, LockRequest, LockTable};
