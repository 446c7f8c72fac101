//! The logmerge client library: a POSIX file system without a mount.
//!
//! A [`FileSystem`] is one client of a cluster, with its own locks, cache and log tree. A completed operation is
//! visible on every client at once. It is durable after [`FileSystem::commit`] or [`File::sync`], or after the
//! next timer commit.
//!
//! ```no_run
//! # async fn run() -> logmerge_fs::Result<()> {
//! let file_system = logmerge_fs::FileSystem::connect_with_config("cluster/cluster.toml").await?;
//! file_system.create_dir_all("results/sample-1").await?;
//! file_system.write("results/sample-1/calls.tmp", b"chr1\t12345\tA\tG\n").await?;
//! file_system.rename_path("results/sample-1/calls.tmp", "results/sample-1/calls.tsv").await?;
//! let sequence = file_system.commit().await?;
//! println!("durable at sequence {sequence}");
//! file_system.close().await
//! # }
//! ```
//!
//! Operations address files by inode number, starting from [`InodeNumber::ROOT`], or by path. The library stores
//! owners and permissions but enforces only what [`Caller::uid`] describes: a client's credentials give access to all file data.

#![warn(missing_docs)]

mod acl;
mod advisory;
mod appends;
mod attributes;
mod chunks;
mod create;
mod cursors;
mod directory;
mod directory_paths;
mod error;
mod file;
mod file_system;
mod handle_status;
mod inode;
mod inode_uses;
mod loss_log;
mod losses;
mod orphans;
mod pages;
mod path;
mod permissions;
mod pins;
mod project_rules;
mod project_walk;
mod projects;
mod quotas;
mod refusals;
mod remove;
mod rename;
mod repair;
mod replays;
mod seeks;
mod snapshot;
mod spill_log;
mod stream_cursors;
mod types;
mod walks;
mod xattr;

pub use acl::AclKind;
pub use advisory::{FileLock, LockOwner};
pub use bytes::Bytes;
pub use directory::Directory;
pub use error::{Error, ErrorKind, Result};
pub use file::{File, MAX_ATOMIC_BYTES, WriteMode, WritePosition};
pub use file_system::{Caller, FileSystem, Kernel, Options, Usage};
pub use logmerge_client::{
    CachedAnswer, ExternalCache, InodeEvent, InodeUse, LockMode, MAX_REPORTED_USES, MoveLock, PageCache,
    PageState, run_in_background,
};
pub use logmerge_format::{
    CHUNK_BYTES, InodeNumber, MAX_NAME_BYTES, ProjectId, QuotaId, Sequence, Timestamp,
};
pub use logmerge_rpc::messages::{
    ClientRegistration, LATENCY_BUCKET_COUNT, LoadCounts, LoadReport, MAX_REPORTED_UIDS, Outage,
    RaftPosition, Refusal, RefusalReason, SpaceStatus,
};
pub use pages::{ContentsVersion, MapperId};
pub use permissions::{CheckedItem, Credentials};
pub use pins::InodePin;
pub use rename::{RenameOutcome, RenameRequest};
pub use snapshot::{Snapshot, SnapshotCache};
pub use spill_log::TEMPORARY_DIRECTORY;
pub use types::*;
pub use walks::{AttributeAnswers, WalkEntry};
pub use xattr::{MAX_XATTR_COUNT, MAX_XATTR_TOTAL_BYTES};
