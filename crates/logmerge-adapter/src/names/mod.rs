//! What the kernel has found under each name, its references to inodes, and the locations of its directories.

pub mod directories;
mod file_names;
mod listing_policy;
mod pending_creations;
mod resolved_names;
mod retained_inodes;
mod thread_replies;

use self::listing_policy::ListingPolicy;
pub use self::pending_creations::CreationGuard;
use self::pending_creations::PendingCreations;
pub use self::resolved_names::ResolvedName;
use self::resolved_names::ResolvedNames;
use self::retained_inodes::RetainedInodes;
use self::thread_replies::ThreadReplies;

#[derive(Default)]
pub struct KernelNames {
    pub listing_policy: ListingPolicy,
    pub resolved_names: ResolvedNames,
    pub retained_inodes: RetainedInodes,
    pub pending_creations: PendingCreations,
    pub file_names: file_names::FileNames,
    pub thread_replies: ThreadReplies,
}
