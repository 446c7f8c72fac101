//! Mounts a [`FileSystem`](logmerge_fs::FileSystem) through FUSE.
//!
//! [`logmerge_adapter`] decides every answer. This crate has its system calls. Each module uses only those above it in this list:
//!
//! | Module | Job |
//! |---|---|
//! | `linux`, `options`, `mount_process` | Linux's interfaces |
//! | `own_mount` | System calls of this process on its own mount |
//! | `threads` | Which threads read requests, and on which cores |
//! | `watchdog` | The end of the lease |
//! | `session` | The start, features and loop device of the connection |
//! | `callers` | The system calls, mappings and progress of other threads |
//! | `port` | The adapter's traits, in terms of the above |
//! | `requests` | Decodes each request, polls it and encodes its reply |
//! | `mount` | Mounting and shutdown |
//! | `snapshots` | The read-only mount of the snapshots, which needs no adapter |

mod callers;
mod linux;
mod mount;
mod mount_process;
mod options;
mod own_mount;
mod port;
mod requests;
mod session;
mod snapshots;
mod threads;
mod watchdog;

pub use logmerge_adapter::{LOSSES_XATTR_NAME, MountStatus, RESUME_XATTR_NAME, STATUS_XATTR_NAME};

pub use crate::mount::{Mount, mount};
pub use crate::mount_process::open_mount_process;
pub use crate::options::MountOptions;
pub use crate::own_mount::tlb_barrier::{TLB_BARRIER_ARGUMENT, run_tlb_barriers};
pub use crate::session::requirements::{
    check_mount_requirements, check_root_user, protect_from_memory_pressure,
};
pub use crate::snapshots::{
    ListedSnapshot, SNAPSHOT_NAME_TTL, SnapshotMount, SnapshotSource, mount_snapshots,
};
pub use crate::watchdog::{WATCHDOG_ARGUMENT, run_watchdog};
