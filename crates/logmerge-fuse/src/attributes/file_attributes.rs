//! Replies with attributes, whose size and permissions the kernel applies together.

use std::time::Duration;

use fuser::FileHandle;
use logmerge_fs::{AttributeChanges, Attributes, InodeNumber, Result};

use crate::dispatch::Context;
use crate::file_cache::{AttributeUse, RequestGuard};
use crate::files::Assignment;
use crate::metadata_cache::EncodedReply;

/// The attributes to reply with, unless the request has been answered, and a guard to drop afterward.
pub type AssignmentReply = Option<(Attributes, Assignment)>;

impl Context {
    /// Called before a LOOKUP or GETATTR reply. Keep the result until that has been written.
    pub async fn prepare_attribute_reply(
        &self,
        attributes: &mut Attributes,
        usage: AttributeUse,
    ) -> Option<RequestGuard> {
        let caches = &self.state.files.caches;
        if caches.try_cache_attributes(attributes) {
            return None;
        }
        // Withdraws this request's offered items, so its reply has no TTL.
        self.state.metadata_cache.confirm_reply(self.thread_id());
        self.state.permissions.track_inode(attributes.inode);
        Box::pin(caches.prepare_uncached_attributes(attributes, usage, self.thread_id())).await
    }

    /// Answers a GETATTR with a handle. The watchdog leaves the kernel's size unchanged for at least 1/8 of the lease after the
    /// reply, wherever this process is stopped.
    pub async fn send_true_size(&self, inode: InodeNumber, handle: FileHandle) -> Result<()> {
        let state = &self.state;
        loop {
            let phase = state.watchdog.get_phase();
            let read_attributes = async {
                let guard = state.files.prepare_size_read(handle, self.thread_id()).await?;
                Ok((self.get_attributes_for(inode, AttributeUse::SizeRead).await?.0, guard))
            };
            let result: Result<_> = read_attributes.await;
            if result.is_err() {
                // An open file that was deleted during a fence gives `EIO`, not `ESTALE`.
                state.files.get_file(&self.file_system, handle)?.get_size().await?;
            }
            let (attributes, _guard) = result?;
            let (attributes, error) =
                (self.protect_link_count(attributes, true).await, state.watchdog.get_reply_error(phase));
            if state.metadata_cache.try_send_attributes(self.thread_id(), self.request_id, &attributes, error)
            {
                return Ok(());
            }
        }
    }

    /// Runs a SETATTR: `chmod`, `chown`, `utimensat` or a truncation.
    pub async fn change_attributes(
        &self,
        inode: InodeNumber,
        handle: Option<FileHandle>,
        mut changes: AttributeChanges,
    ) -> Result<AssignmentReply> {
        self.check_owner(inode, &changes).await?;
        changes.clear_setid |= changes.uid.or(changes.gid).is_some();
        let (files, file_system) = (&self.state.files, &self.file_system);
        let change = async {
            // Such a request only has the size assigned, and must not change the ctime.
            if self.state.own_threads.contains(self.thread_id()) {
                return Box::pin(files.run_assignment(file_system, file_system.get_attributes(inode))).await;
            }
            files.change_attributes(file_system, inode, handle, changes).await
        };
        let assignment = self.prepare_attribute_assignment(std::pin::pin!(change)).await?;
        if changes.permissions.or(changes.uid).or(changes.gid).is_some() {
            self.state.permissions.record_local_change(&assignment.attributes);
        } else {
            self.state.permissions.record_reply(&assignment.attributes);
        }
        self.send_assignment(assignment, |attributes| {
            EncodedReply::for_getattr(self.request_id, attributes, Duration::ZERO)
        })
        .await
    }

    /// Answers a SETATTR or LINK, whose size the kernel would assign even over the watchdog's raise.
    pub async fn send_assignment(
        &self,
        mut assignment: Assignment,
        encode_reply: impl Fn(&Attributes) -> EncodedReply<'static>,
    ) -> Result<AssignmentReply> {
        let (files, inode) = (&self.state.files, assignment.attributes.inode);
        loop {
            match files.try_send_assignment(&assignment, &encode_reply) {
                None => return Ok(Some((assignment.attributes, assignment))),
                Some(true) => return Ok(None),
                Some(false) => drop(assignment),
            }
            let read = files.run_assignment(&self.file_system, self.file_system.get_attributes(inode));
            assignment = Box::pin(self.prepare_attribute_assignment(read)).await?;
            self.state.permissions.record_reply(&assignment.attributes);
        }
    }
}
