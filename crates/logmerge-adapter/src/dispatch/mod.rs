//! Runs each request: calls the library, and has `names`, `attributes` and `pages` prepare the kernel for the reply.

mod attribute_changes;
mod attribute_replies;
mod commits;
mod context;
mod control;
mod creation;
mod deleted_targets;
mod errors;
mod inode_events;
mod kernel;
mod listings;
mod lookups;
mod modified_pages;
mod moved_names;
mod name_changes;
mod opens;
mod requests;
mod state;
mod umount_timeouts;
mod xattrs;

pub use self::attribute_changes::AssignmentReply;
pub use self::attribute_replies::AttributeReply;
pub use self::commits::{LOSSES_XATTR_NAME, run_and_commit};
pub use self::context::Context;
pub use self::control::{MountStatus, RESUME_XATTR_NAME, STATUS_XATTR_NAME};
pub use self::errors::RequestKind;
pub use self::lookups::LookupReply;
pub use self::opens::CreationReply;
pub use self::requests::LockChange;
pub use self::state::{AdapterOptions, MountState};
pub use self::xattrs::encode_xattr_names;
