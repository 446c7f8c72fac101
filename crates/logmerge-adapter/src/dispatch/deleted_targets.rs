//! Permission checks of an inode that another node has deleted since the caller's LOOKUP.
//!
//! The kernel repeats most calls after `ESTALE`. `inotify_add_watch` returns that error, and a non-owner's `link` converts it to
//! `EPERM`. Their checks therefore use the mode of the LOOKUP. The LINK then fails with `ESTALE`, and the kernel repeats the call.

use logmerge_fs::{Error, FileType, InodeNumber};

use super::attribute_replies::AttributeReply;
use super::state::MountState;
use crate::port::{KernelPath, Port, build_placeholder_attributes};

/// A call that the kernel does not repeat after its permission check has failed.
pub enum UnrepeatedCall {
    Link,
    AddWatch,
}

/// Returns the thread's call if `error` would end it.
pub async fn find_unrepeated_call(port: &dyn Port, thread_id: u32, error: &Error) -> Option<UnrepeatedCall> {
    error.deleted_inode()?;
    let stack = port.wait_for_request_stack(thread_id).await?;
    if stack.is_in(KernelPath::Link) {
        return Some(UnrepeatedCall::Link);
    }
    stack.is_in(KernelPath::AddWatch).then_some(UnrepeatedCall::AddWatch)
}

impl MountState {
    /// Returns a GETATTR reply that leaves the kernel's attributes of `inode` unchanged, if `error` would end the thread's call.
    /// `found_type` is from the thread's last LOOKUP.
    pub(super) async fn build_discarded_reply(
        &self,
        thread_id: u32,
        inode: InodeNumber,
        found_type: Option<FileType>,
        error: &Error,
    ) -> Option<AttributeReply> {
        let file_type = match find_unrepeated_call(&*self.port, thread_id, error).await? {
            // The kernel checks no other type.
            UnrepeatedCall::Link => FileType::Regular,
            UnrepeatedCall::AddWatch => {
                found_type.or(self.directories.locations.is_tracked(inode).then_some(FileType::Directory))?
            }
        };
        self.port.invalidate_attributes(inode);
        Some(AttributeReply::new(build_placeholder_attributes(inode, file_type, 0)))
    }
}
