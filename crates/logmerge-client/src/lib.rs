//! Lock cache, item cache, operations and commit.
//!
//! An **operation** is a synchronous closure that reads and writes items ([`Client::run`]). It runs against the
//! caches, in parallel with operations on other inodes. When it needs something that is not cached, the runner obtains
//! it and calls the closure again. The writes of successful operations accumulate in a **transaction**, which a
//! background task commits to the client's log tree.

mod advisory;
mod appends;
mod client;
mod commit;
mod committed_items;
mod credit;
mod data;
mod error;
mod hybrid_clock;
mod idle_commits;
mod inode_shards;
mod inode_uses;
mod inodes;
mod items;
mod listener;
mod loader;
mod locks;
mod merged_cursor;
mod metadata_cache;
mod metrics;
mod operation;
mod pages;
mod parallel_attempt;
mod rejoin;
mod runner;
mod session;
mod shards;
mod snapshot;
mod state;
mod state_lock;
mod stream;
mod view_reader;

pub use client::{BacklogPolicy, Client, ClientOptions};
pub use data::{clip_to_chunk, split_into_chunks};
pub use error::{Blocked, ClientError};
pub use inode_uses::{InodeEvent, InodeUse, MAX_REPORTED_USES, MoveLock};
pub use items::{TransactionHandle, TransactionStatus};
pub use listener::ClientListener;
pub use logmerge_rpc::messages::{AdvisoryLock, LockMode};
pub use merged_cursor::MergedCursor;
pub use metadata_cache::{CachePermit, CacheTtls, MetadataCache, NameSource, PermitExpiry, PermitRequest};
pub use operation::Operation;
pub use snapshot::{EntryBatch, ListingState};
pub use view_reader::ViewReader;
