//! Answers FUSE requests with calls of a [`FileSystem`](logmerge_fs::FileSystem), and keeps the kernel's caches coherent.
//!
//! The kernel caches only what the client has locked (I10). This crate reaches the kernel
//! only through the traits of [`port`], which `logmerge-fuse` implements.
//!
//! | Module | Job | Imports |
//! |---|---|---|
//! | `port` | The interface to the kernel and the watchdog | |
//! | `sharded`, `handles` | Plain data structures | `port` |
//! | `lease`, `load` | The TTLs of attributes and names; the counts of requests | The first two rows |
//! | `names` | Dentries, references to inodes, and directories that other nodes move | The first three rows |
//! | `attributes` | Permissions, link counts and ACLs | The first three rows |
//! | `pages` | Regular files' handles, sizes and pages | The first three rows |
//! | `dispatch` | Requests, events of the library, and errnos | All of the above |

#![forbid(unsafe_code)]

mod attributes;
mod dispatch;
mod handles;
mod lease;
mod load;
mod names;
mod pages;
pub mod port;
pub mod sharded;

pub use crate::dispatch::{
    AdapterOptions, AssignmentReply, AttributeReply, Context, CreationReply, LOSSES_XATTR_NAME, LockChange,
    LookupReply, MountState, MountStatus, RESUME_XATTR_NAME, RequestKind, STATUS_XATTR_NAME,
    encode_xattr_names, run_and_commit,
};
pub use crate::load::{FinishedRequest, LoadMonitor, LoadRecorder};
pub use crate::names::directories::moved_directories::DirectoryLocations;
pub use crate::pages::OpenReply;
pub use crate::pages::cache::{WaitingChange, run_until_aborted};
