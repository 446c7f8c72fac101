//! Lock cache, item cache, operations and commit.
//!
//! An **operation** is a synchronous closure that reads and writes items ([`Client::run`]). It runs against the
//! caches, in parallel with operations on other inodes. When it needs something that is not cached, the runner obtains
//! it and calls the closure again. The writes of successful operations accumulate in a **transaction**, which a
//! background task commits to the client's log tree.
//!
//! Each layer imports only those above it in this table.
//!
//! | Layer | Modules | Role |
//! |---|---|---|
//! | Values | `keys`, `ticks`, `delivery`, `drain_limit`, `reader`, `data`, `operation_log` | Key arithmetic, readers and logs |
//! | Components | `items`, `inodes`, `contexts`, `commit`, `credit`, `session`, `advisory`, `locks`, `shards`, `inode_uses` | Each owns one part of the state, and never waits |
//! | Policy | `prefetch` | Lock prediction, on which no promise depends |
//! | Rules | `state` | Connects the components under one lock |
//! | Calls | `shared`, `listener`, `operations`; `client`; `replay` | The first three refer to each other |
//! | Tasks | `driver` | Starts the client, and does its background I/O |

mod advisory;
mod client;
mod commit;
mod contexts;
mod credit;
mod data;
mod delivery;
mod drain_limit;
mod driver;
mod error;
mod external_cache;
mod inode_uses;
mod inodes;
mod intent_segments;
mod items;
mod keys;
mod listener;
mod locks;
mod metrics;
mod operation_log;
mod operations;
mod page_cache;
mod prefetch;
mod quotas;
mod reader;
mod replay;
mod session;
mod shards;
mod shared;
mod state;
mod ticks;
mod writeback_locks;

pub use client::Client;
pub use client::listings::{EntryBatch, ListingState};
pub use client::move_locks::MoveLock;
pub use data::{clip_to_chunk, split_into_chunks};
pub use error::{Blocked, ClientError};
pub use external_cache::{CachedAnswer, ExternalCache};
pub use inode_uses::{InodeEvent, InodeUse, MAX_REPORTED_USES};
pub use items::{TransactionHandle, TransactionStatus};
pub use listener::ClientListener;
pub use logmerge_rpc::messages::{AdvisoryLock, LockMode};
pub use operation_log::{DroppedOperation, RefusalReason, ReplayReport};
pub use operations::Operation;
pub use operations::background::run_in_background;
pub use page_cache::{PageCache, PageState};
pub use reader::{TreeCache, TreeReader, ViewReader};
pub use shared::{BacklogPolicy, ClientOptions};
