//! SETATTR and LINK, whose attributes the kernel assigns whenever the caller next runs.

use fuser::{FileHandle, RequestId};
use logmerge_fs::{AclKind, AttributeChanges, Attributes, FileSystem, InodeNumber, Result};

use super::KernelAttributes;
use crate::files::Assignment;
use crate::linux::convert::GENERATION;
use crate::linux::encoded_reply::EncodedReply;

/// The attributes to reply with, unless the request has been answered, and a guard to drop afterward.
pub type AssignmentReply = Option<(Attributes, Assignment)>;

impl KernelAttributes {
    /// Runs a SETXATTR of an ACL.
    pub async fn set_acl(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
        kind: AclKind,
        value: &[u8],
        clears_setgid: bool,
    ) -> Result<()> {
        caller.set_acl(inode, kind, value, clears_setgid).await?;
        // The reply has no attributes, and overlayfs then copies the kernel's mode without a request.
        if kind == AclKind::Access {
            self.update_owner(caller, inode).await;
        }
        Ok(())
    }

    /// Runs a SETATTR: `chmod`, `chown`, `utimensat` or a truncation.
    pub async fn change_attributes(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        inode: InodeNumber,
        handle: Option<FileHandle>,
        mut changes: AttributeChanges,
    ) -> Result<AssignmentReply> {
        // The kernel leaves the set-id bits to the file system, so the request that is to clear only them is empty.
        changes.clear_setid |=
            changes.uid.or(changes.gid).is_some() || changes == AttributeChanges::default();
        let files = &self.files;
        let change = async {
            // Such a request only has the size assigned, and must not change the ctime.
            if self.own_mount.is_own_thread(caller.caller().id) {
                return Box::pin(files.run_assignment(caller, caller.get_attributes(inode))).await;
            }
            files.change_attributes(caller, inode, handle, changes).await
        };
        let assignment = self.prepare_attribute_assignment(caller, std::pin::pin!(change)).await?;
        if changes.permissions.or(changes.uid).or(changes.gid).is_some() {
            self.permissions.record_local_change(&assignment.attributes);
        } else {
            self.permissions.record_reply(&assignment.attributes);
        }
        self.send_assignment(caller, assignment, |attributes| {
            EncodedReply::for_getattr(request_id, attributes)
        })
        .await
    }

    /// Runs `link`, and answers its LINK.
    pub async fn add_link(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        link: impl Future<Output = Result<Attributes>>,
    ) -> Result<AssignmentReply> {
        let assignment =
            self.prepare_attribute_assignment(caller, self.files.run_assignment(caller, link)).await?;
        let attributes = assignment.attributes;
        self.permissions.record_reply(&attributes);
        // The kernel always applies this reply, and then discards older ones.
        self.permissions.update_min_link_count(attributes.inode, |_| attributes.link_count);
        self.send_assignment(caller, assignment, |attributes| {
            EncodedReply::for_lookup(request_id, attributes, GENERATION.0)
        })
        .await
    }

    /// Answers a SETATTR or LINK, whose size the kernel would assign even over the watchdog's raise.
    async fn send_assignment(
        &self,
        caller: &FileSystem,
        mut assignment: Assignment,
        encode_reply: impl Fn(&Attributes) -> EncodedReply<'static>,
    ) -> Result<AssignmentReply> {
        let (files, inode) = (&self.files, assignment.attributes.inode);
        loop {
            match files.try_send_assignment(&assignment, &encode_reply) {
                None => return Ok(Some((assignment.attributes, assignment))),
                Some(true) => return Ok(None),
                Some(false) => drop(assignment),
            }
            let read = files.run_assignment(caller, caller.get_attributes(inode));
            assignment = Box::pin(self.prepare_attribute_assignment(caller, read)).await?;
            self.permissions.record_reply(&assignment.attributes);
        }
    }
}
