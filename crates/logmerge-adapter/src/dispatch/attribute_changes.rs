//! SETATTR and LINK, whose attributes the kernel assigns whenever the caller next runs.

use std::ffi::OsStr;

use logmerge_fs::{AttributeChanges, Attributes, Error, FileSystem, FileType, InodeNumber, Result};

use super::state::MountState;
use crate::pages::Assignment;
use crate::port::{Call, CancellableReply, FileHandle, Port, RequestId};

/// The attributes to reply with, unless the request has been answered, and a guard to drop afterward.
pub type AssignmentReply = Option<(Attributes, Assignment)>;

/// A `chown` that would clear a set-id bit needs the right to change the mode. The kernel omits that check for FUSE.
async fn check_chown_mode_change(port: &dyn Port, caller: &FileSystem, inode: InodeNumber) -> Result<()> {
    let (status, credentials) =
        (port.read_status(caller.caller().id), port.read_credentials(caller.caller()));
    if caller.caller().uid == 0 || status.has_cap_fowner {
        return Ok(());
    }
    let Attributes { permissions, uid, gid, file_type, .. } = caller.get_attributes(inode).await?;
    let may_keep_setgid =
        permissions & libc::S_IXGRP == 0 && (credentials.gids.contains(&gid) || status.has_cap_fsetid);
    let cleared_bits = libc::S_ISUID | if may_keep_setgid { 0 } else { libc::S_ISGID };
    match file_type != FileType::Directory && permissions & cleared_bits != 0 && uid != caller.caller().uid {
        true => Err(Error::from_errno(libc::EPERM)),
        false => Ok(()),
    }
}

/// The kernel sends an empty SETATTR for `chown(-1, -1)`, and before a change of contents that removes set-id bits or only
/// file capabilities. Only the latter keeps the bits, for a caller with `CAP_FSETID`. An unknown system call clears them.
async fn must_empty_request_clear_setid(
    port: &dyn Port,
    caller: &FileSystem,
    inode: InodeNumber,
) -> Result<bool> {
    let thread_id = caller.caller().id;
    match port.is_calling(thread_id, Call::Chown).await {
        Some(false) => Ok(!port.read_status(thread_id).has_cap_fsetid || !port.has_own_user_ids(thread_id)),
        Some(true) => check_chown_mode_change(port, caller, inode).await.map(|()| true),
        None => Ok(true),
    }
}

impl MountState {
    /// Runs a REMOVEXATTR. A `chown` removes the file's capabilities before its SETATTR.
    pub async fn remove_xattr(&self, caller: &FileSystem, inode: InodeNumber, name: &OsStr) -> Result<()> {
        if name == "security.capability"
            && self.port.is_calling(caller.caller().id, Call::Chown).await == Some(true)
        {
            Box::pin(check_chown_mode_change(&*self.port, caller, inode)).await?;
        }
        caller.remove_xattr(inode, name).await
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
        // The kernel holds writebacks back during a truncation.
        if changes.mtime.is_some() && changes.size_bytes.is_none() {
            self.write_back_files([inode]).await;
        }
        changes.clear_setid |= changes.uid.or(changes.gid).is_some();
        let files = &self.files;
        let change = async {
            // Such a request only has the size assigned, and must not change the ctime.
            if self.port.is_own_thread(caller.caller().id) {
                return Box::pin(files.run_assignment(caller, caller.get_attributes(inode))).await;
            }
            if changes.size_bytes.is_some() && handle.is_none() {
                self.attributes.recheck_access(caller, inode, libc::W_OK).await?;
            }
            if changes == AttributeChanges::default() {
                changes.clear_setid =
                    Box::pin(must_empty_request_clear_setid(&*self.port, caller, inode)).await?;
            }
            files.change_attributes(caller, inode, handle, changes).await
        };
        let assignment = self.prepare_attribute_assignment(caller, std::pin::pin!(change)).await?;
        if changes.permissions.or(changes.uid).or(changes.gid).is_some() {
            let reply = self.ttls.track_reply(caller.caller().id);
            self.attributes.permissions.record_local_change(&assignment.attributes, reply);
        } else {
            self.attributes.permissions.record_reply(&assignment.attributes);
        }
        self.send_assignment(caller, request_id, assignment, |attributes| {
            CancellableReply::Attributes(attributes)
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
        self.attributes.permissions.record_reply(&attributes);
        // The kernel always applies this reply, and then discards older ones.
        self.attributes.permissions.update_min_link_count(attributes.inode, |_| attributes.link_count);
        self.send_assignment(caller, request_id, assignment, |attributes| CancellableReply::Entry(attributes))
            .await
    }

    /// Runs `change` for a SETATTR or LINK, whose reply the kernel applies whenever the caller next runs, even over newer
    /// attributes. The result includes every earlier refresh, and later ones wait until it has been applied.
    async fn prepare_attribute_assignment(
        &self,
        caller: &FileSystem,
        change: impl Future<Output = Result<Assignment>>,
    ) -> Result<Assignment> {
        let count_refreshes = || self.attributes.permissions.count_started_refreshes();
        let refresh_count = count_refreshes();
        let mut assignment @ Assignment { attributes, .. } = change.await?;
        if count_refreshes() != refresh_count {
            let result = Box::pin(caller.get_attributes_for_walk(attributes.inode, false)).await;
            let Attributes { permissions, uid, gid, .. } = result.map_or(attributes, |(current, _)| current);
            assignment.attributes = Attributes { permissions, uid, gid, ..attributes };
        }
        Ok(assignment)
    }

    /// Answers a SETATTR or LINK, whose size the kernel would assign even over the watchdog's raise.
    async fn send_assignment(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        mut assignment: Assignment,
        build_reply: fn(&Attributes) -> CancellableReply<'_>,
    ) -> Result<AssignmentReply> {
        let (files, inode) = (&self.files, assignment.attributes.inode);
        loop {
            match files.try_send_assignment(request_id, &assignment, build_reply) {
                None => return Ok(Some((assignment.attributes, assignment))),
                Some(true) => return Ok(None),
                Some(false) => drop(assignment),
            }
            let read = files.run_assignment(caller, caller.get_attributes(inode));
            assignment = Box::pin(self.prepare_attribute_assignment(caller, read)).await?;
            self.attributes.permissions.record_reply(&assignment.attributes);
        }
    }
}
