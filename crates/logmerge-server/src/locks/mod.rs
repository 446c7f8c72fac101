//! The lock tables of a shard, and the leader's advisory locks. Nothing here does I/O; all is rebuilt from the clients' reports.

mod active_writers;
mod advisory;
mod busy_directories;
mod busy_reads;
mod contention;
mod evaluation;
mod fenced_locks;
mod fenced_ranges;
mod grant;
mod holder_set;
mod holders;
mod inode_users;
mod item_cache;
mod open_inodes;
mod partition;
mod policy;
mod popular_siblings;
mod queue;
mod reports;
mod reservation;
mod stream;
mod table;
#[cfg(test)]
mod tests;
mod unpublished;

pub(crate) use advisory::{AdvisoryRequest, AdvisoryTable};
pub(crate) use fenced_locks::Successor;
pub(crate) use inode_users::InodeUserTable;
pub(crate) use item_cache::CachedRange;
pub(crate) use partition::PARTITION_COUNT;
pub(crate) use reservation::UNREPORTED_CLIENTS;
pub(crate) use stream::LockStream;
pub(crate) use table::{LockRequest, LockStatus, LockTable};
