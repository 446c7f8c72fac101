//! SETATTR and LINK, whose attributes the kernel assigns whenever the caller next runs.

use std::ffi::OsStr;

use fuser::{FileHandle, RequestId};
use logmerge_fs::{AttributeChanges, Attributes, Error, FileSystem, FileType, InodeNumber, Result};
use rustix::thread::CapabilitySet;

use super::KernelAttributes;
use crate::files::Assignment;
use crate::linux::convert::GENERATION;
use crate::linux::encoded_reply::EncodedReply;
use crate::linux::process::{ThreadStatus, has_own_user_ids, read_call_registers, read_credentials};

/// The attributes to reply with, unless the request has been answered, and a guard to drop afterward.
pub type AssignmentReply = Option<(Attributes, Assignment)>;

const CHOWN_CALL_NUMBERS: &[libc::c_long] = &[
    libc::SYS_fchown,
    libc::SYS_fchownat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chown,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lchown,
];

/// Returns `None` if the thread's system call is unknown.
async fn is_calling_chown(thread_id: u32) -> Option<bool> {
    let registers = read_call_registers(thread_id).await?;
    Some(CHOWN_CALL_NUMBERS.contains(&registers.split_whitespace().next()?.parse().ok()?))
}

/// A `chown` that would clear a set-id bit needs the right to change the mode. The kernel omits that check for FUSE.
async fn check_chown_mode_change(caller: &FileSystem, inode: InodeNumber) -> Result<()> {
    let (status, credentials) = (ThreadStatus::read(caller.caller().id), read_credentials(caller.caller()));
    if caller.caller().uid == 0 || status.has_capability(CapabilitySet::FOWNER) {
        return Ok(());
    }
    let Attributes { permissions, uid, gid, file_type, .. } = caller.get_attributes(inode).await?;
    let may_keep_setgid = permissions & libc::S_IXGRP == 0
        && (credentials.gids.contains(&gid) || status.has_capability(CapabilitySet::FSETID));
    let cleared_bits = libc::S_ISUID | if may_keep_setgid { 0 } else { libc::S_ISGID };
    match file_type != FileType::Directory && permissions & cleared_bits != 0 && uid != caller.caller().uid {
        true => Err(Error::from_errno(libc::EPERM)),
        false => Ok(()),
    }
}

/// The kernel sends an empty SETATTR for `chown(-1, -1)`, and before a change of contents that removes set-id bits or only
/// file capabilities. Only the latter keeps the bits, for a caller with `CAP_FSETID`. An unknown system call clears them.
async fn must_empty_request_clear_setid(caller: &FileSystem, inode: InodeNumber) -> Result<bool> {
    let thread_id = caller.caller().id;
    match is_calling_chown(thread_id).await {
        Some(false) => Ok(!ThreadStatus::read(thread_id).has_capability(CapabilitySet::FSETID)
            || !has_own_user_ids(thread_id)),
        Some(true) => check_chown_mode_change(caller, inode).await.map(|()| true),
        None => Ok(true),
    }
}

impl KernelAttributes {
    /// Runs a REMOVEXATTR. A `chown` removes the file's capabilities before its SETATTR.
    pub async fn remove_xattr(&self, caller: &FileSystem, inode: InodeNumber, name: &OsStr) -> Result<()> {
        if name == "security.capability" && Box::pin(is_calling_chown(caller.caller().id)).await == Some(true)
        {
            Box::pin(check_chown_mode_change(caller, inode)).await?;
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
        changes.clear_setid |= changes.uid.or(changes.gid).is_some();
        let files = &self.files;
        let change = async {
            // Such a request only has the size assigned, and must not change the ctime.
            if self.own_mount.is_own_thread(caller.caller().id) {
                return Box::pin(files.run_assignment(caller, caller.get_attributes(inode))).await;
            }
            if changes.size_bytes.is_some() && handle.is_none() {
                self.recheck_access(caller, inode, libc::W_OK).await?;
            }
            if changes == AttributeChanges::default() {
                changes.clear_setid = Box::pin(must_empty_request_clear_setid(caller, inode)).await?;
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
