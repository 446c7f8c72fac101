//! Mounts a [`FileSystem`](logmerge_fs::FileSystem) through FUSE.
//!
//! The kernel caches only pages and sizes that the client has locked, and no name or attribute (I10). Each module uses only those above it in this list:
//!
//! | Module | Job |
//! |---|---|
//! | `linux`, `sharded`, `handles`, `options`, `mount_process` | Linux's interfaces and plain data structures |
//! | `own_mount` | System calls of this process on its own mount |
//! | `threads` | Which threads read requests, and on which cores |
//! | `watchdog` | The end of the lease |
//! | `file_cache`, `files` | Regular files' sizes, pages and handles |
//! | `attributes` | Replies with attributes |
//! | `directories` | Directories that other nodes move |
//! | `names` | Lookups, listings, and changes of names |
//! | `session` | The start, features and last commit of the connection |
//! | `dispatch` | From each request to one operation and one reply |
//! | `mount` | Mounting and shutdown |

mod attributes;
mod directories;
mod dispatch;
mod file_cache;
mod files;
mod handles;
mod linux;
mod mount;
mod mount_process;
mod names;
mod options;
mod own_mount;
mod session;
mod sharded;
mod threads;
mod watchdog;

pub use crate::dispatch::control::{MountStatus, RESUME_XATTR_NAME, STATUS_XATTR_NAME};
pub use crate::file_cache::{TLB_BARRIER_ARGUMENT, run_tlb_barriers};
pub use crate::mount::{Mount, mount};
pub use crate::mount_process::open_mount_process;
pub use crate::options::MountOptions;
pub use crate::session::commits::LOSSES_XATTR_NAME;
pub use crate::session::requirements::check_mount_requirements;
pub use crate::watchdog::{WATCHDOG_ARGUMENT, run_watchdog};
