//! Answers FUSE requests with calls of a [`FileSystem`](logmerge_fs::FileSystem), and keeps the kernel's caches coherent.
//!
//! The kernel caches only pages and sizes that the client has locked, and no name or attribute (I10). This crate reaches the kernel
//! only through the traits of [`port`], which `logmerge-fuse` implements. Each module uses only those above it in this list:
//!
//! | Module | Job |
//! |---|---|
//! | `port`, `sharded`, `handles` | The interface to the kernel, and plain data structures |
//! | `file_cache`, `files` | Regular files' sizes, pages and handles |
//! | `attributes` | Replies with attributes |
//! | `directories` | Directories that other nodes move |
//! | `names` | Lookups, listings, and changes of names |
//! | `dispatch` | From each request to one operation and one result |

#![forbid(unsafe_code)]

mod attributes;
mod directories;
mod dispatch;
mod file_cache;
mod files;
mod handles;
mod names;
pub mod port;
pub mod sharded;

pub use crate::attributes::{AssignmentReply, AttributeReply};
pub use crate::directories::moved_directories::DirectoryLocations;
pub use crate::dispatch::{
    AdapterOptions, Context, LOSSES_XATTR_NAME, LockChange, MountState, MountStatus, RESUME_XATTR_NAME,
    RequestKind, STATUS_XATTR_NAME, run_and_commit,
};
pub use crate::file_cache::{WaitingChange, run_until_aborted};
pub use crate::files::OpenReply;
pub use crate::names::{CreationReply, LookupReply};
