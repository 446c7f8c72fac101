//! From each request to one operation and one result.

mod commits;
mod context;
mod control;
mod errors;
mod kernel;
mod modified_pages;
mod requests;
mod state;
mod umount_timeouts;
mod xattrs;

pub use self::commits::{LOSSES_XATTR_NAME, run_and_commit};
pub use self::context::Context;
pub use self::control::{MountStatus, RESUME_XATTR_NAME, STATUS_XATTR_NAME};
pub use self::errors::RequestKind;
pub use self::requests::LockChange;
pub use self::state::{AdapterOptions, MountState};
