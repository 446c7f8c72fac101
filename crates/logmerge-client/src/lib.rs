//! Lock cache, item cache, operations and commit.
//!
//! An **operation** is a synchronous closure that reads and writes items ([`Client::run`]). It runs against the
//! caches, in parallel with operations on other inodes. When it needs something that is not cached, the runner obtains
//! it and calls the closure again. The writes of successful operations accumulate in a **transaction**, which a
//! background task commits to the client's log tree.
//!
//! `keys`, `reader` and `items` are the lowest layer and know nothing of the rest. `state` holds the components, and the other
//! modules add the rules that connect them.

mod advisory;
mod client;
mod commit;
mod contexts;
mod credit;
mod data;
mod driver;
mod error;
mod inode_uses;
mod inodes;
mod items;
mod keys;
mod listener;
mod locks;
mod metrics;
mod operations;
mod pages;
mod prefetch;
mod reader;
mod replay;
mod session;
mod shards;
mod state;

pub use client::{BacklogPolicy, Client, ClientOptions};
pub use data::{clip_to_chunk, split_into_chunks};
pub use error::{Blocked, ClientError};
pub use inode_uses::{InodeEvent, InodeUse, MAX_REPORTED_USES, MoveLock};
pub use items::{TransactionHandle, TransactionStatus};
pub use listener::ClientListener;
pub use logmerge_rpc::messages::{AdvisoryLock, LockMode};
pub use operations::Operation;
pub use operations::background::run_in_background;
pub use operations::snapshot::{EntryBatch, ListingState};
pub use reader::{MergedCursor, ViewReader};
pub use replay::{DroppedOperation, RefusalReason, ReplayReport};
