//! Replies with attributes, whose size, permissions and link count the kernel applies together or discards together.

use std::pin::pin;

use logmerge_fs::{AttributeAnswers, Attributes, CheckedItem, FileSystem, FileType, InodeNumber, Result};

use super::state::MountState;
use crate::lease::{ReadTicket, TtlGrant};
use crate::names::directories::submounts::is_revalidating;
use crate::pages::cache::{AttributeUse, RequestGuard};
use crate::port::{CancellableReply, FileHandle, KernelPath, RequestId};

/// The contents of a reply to LOOKUP, GETATTR or CREATE. Must be dropped after that has been written.
pub struct AttributeReply {
    pub attributes: Attributes,
    /// Set if `attributes` are exact under the locks of this mount.
    answer: Option<AttributeAnswers>,
    _guard: Option<RequestGuard>,
}

impl AttributeReply {
    pub fn new(attributes: Attributes) -> Self {
        Self { attributes, answer: None, _guard: None }
    }
}

impl MountState {
    /// Runs a GETATTR without a handle, which may be the start of a path walk. Returns `None` if it has answered the request.
    pub(super) async fn get_walk_attributes(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        inode: InodeNumber,
    ) -> Result<Option<AttributeReply>> {
        let thread_id = caller.caller().id;
        self.directories.wait_for_directory_moves(thread_id, request_id, inode).await?;
        self.directories.wait_for_moved_children(thread_id, inode).await;
        let found = self.names.thread_replies.finish_lookups(thread_id).filter(|found| found.0 == inode);
        let ticket = self.ttls.start_read(inode);
        let result = self.read_requested_attributes(caller, inode).await.or_else(|error| {
            self.names.retained_inodes.find_deleted_directory(caller, inode, error).map(AttributeReply::new)
        });
        if let Err(error) = &result
            && let Some(reply) =
                Box::pin(self.build_discarded_reply(thread_id, inode, found.map(|found| found.1), error))
                    .await
        {
            return Ok(Some(reply));
        }
        let mut reply = result?;
        self.record_checked_attributes(caller, CheckedItem::Inode(inode), Some(reply.attributes));
        let is_own_thread = self.port.is_own_thread(thread_id);
        // An own thread looks for the dentries where the kernel has them.
        if reply.attributes.file_type == FileType::Directory && !is_own_thread {
            // Only a LOOKUP would check the caller's credentials.
            if self.attributes.has_failed_refresh(inode) {
                self.ttls.release_children(inode);
            }
            self.wait_for_name_expiries(thread_id, inode).await;
        }
        self.directories.wait_for_dentry_exchange(inode).await;
        let (phase, ttl) = (self.port.get_phase(), self.ttls.duration());
        let is_answered = !is_own_thread
            && self.grant_ttl(ticket, thread_id, &mut reply).is_some_and(|_grant| {
                self.port.try_send_reply(
                    phase,
                    request_id,
                    CancellableReply::CachedAttributes(&reply.attributes, ttl),
                )
            });
        Ok((!is_answered).then_some(reply))
    }

    /// The check of a name change uses no further dentry, and holds the lock of `parent`, which would block the expiry for one TTL.
    /// Its reply gets no TTL meanwhile, so every walk still sends its own GETATTR.
    async fn wait_for_name_expiries(&self, thread_id: u32, parent: InodeNumber) {
        let mut expiries = pin!(self.ttls.wait_for_released_children(parent));
        if futures::poll!(&mut expiries).is_pending() {
            let stack = self.port.wait_for_request_stack(thread_id).await;
            if !stack.is_some_and(|stack| stack.is_in(KernelPath::NameChangeCheck)) {
                expiries.await;
            }
        }
    }

    /// The last step of a GETATTR.
    fn grant_ttl(&self, ticket: ReadTicket, thread_id: u32, reply: &mut AttributeReply) -> Option<TtlGrant> {
        let Attributes { inode, file_type, .. } = reply.attributes;
        let answer = reply.answer.take().filter(|_| {
            let is_stable = match file_type {
                FileType::Directory => {
                    self.attributes.reported_times.record_reply(thread_id, &reply.attributes)
                        && !self.directories.has_moving_child(inode)
                }
                _ => self
                    .files
                    .caches
                    .find_open_file(inode)
                    .is_some_and(|file| file.prepare_ttl(&reply.attributes)),
            };
            is_stable && self.attributes.permissions.get_version(inode).is_some()
        })?;
        self.ttls.grant_attributes(ticket, thread_id, answer)
    }

    /// Records the attributes of a reply, on which the kernel bases the caller's permission checks.
    pub(super) fn record_checked_attributes(
        &self,
        caller: &FileSystem,
        item: CheckedItem<'_>,
        attributes: Option<Attributes>,
    ) {
        self.names.thread_replies.record_attributes(caller.caller(), item, || {
            attributes.zip(self.attributes.permissions.get_version(attributes?.inode))
        });
    }

    async fn read_requested_attributes(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
    ) -> Result<AttributeReply> {
        let thread_id = caller.caller().id;
        let usage = match self.port.get_use(thread_id) {
            Some(usage) if !usage.is_refresh => AttributeUse::OwnLookup,
            _ if self.port.is_own_thread(thread_id) => AttributeUse::OwnRefresh,
            _ => AttributeUse::Stat,
        };
        self.read_attributes(caller, inode, usage).await
    }

    pub(super) async fn read_attributes(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
        usage: AttributeUse,
    ) -> Result<AttributeReply> {
        let (mut attributes, answer) = caller.get_attributes_for_walk(inode, false).await?;
        if answer.is_none() && usage == AttributeUse::Stat {
            // `stat` needs a directory's time. The permission check of a walk does not, but sends the same request.
            let stack = match self.port.read_request_stack(caller.caller().id) {
                None => self.port.wait_for_request_stack(caller.caller().id).await,
                stack => stack,
            };
            if stack.is_some_and(|stack| stack.is_in(KernelPath::PermissionCheck)) {
                self.attributes.directory_time_policy.record_unlocked_time(inode, &self.file_system);
            } else {
                (attributes, _) = caller.get_attributes_for_walk(inode, true).await?;
            }
        }
        let mut reply = AttributeReply { answer, ..AttributeReply::new(attributes) };
        self.prepare_attribute_reply(caller.caller().id, &mut reply, usage, true).await;
        Ok(reply)
    }

    /// Called before each LOOKUP or GETATTR reply. `is_reachable` is false if the reply may create the inode's only dentry.
    pub(super) async fn prepare_attribute_reply(
        &self,
        thread_id: u32,
        reply: &mut AttributeReply,
        usage: AttributeUse,
        is_reachable: bool,
    ) {
        if !self.files.caches.try_cache_attributes(&reply.attributes) {
            self.attributes.permissions.track_inode(reply.attributes.inode);
            reply._guard = Box::pin(self.files.caches.prepare_uncached_attributes(
                &mut reply.attributes,
                usage,
                thread_id,
            ))
            .await;
        }
        self.attributes.prune_evicted_owners();
        // The kernel sends no FORGET if it evicts only the dentry, as it does for a directory with an inotify watch.
        let is_creating_dentry = usage == AttributeUse::Lookup
            && is_reachable
            && reply.attributes.file_type == FileType::Directory
            && self.attributes.permissions.needs_refresh(&reply.attributes)
            && Box::pin(is_revalidating(&*self.port, thread_id)).await == Some(false);
        if is_reachable && !is_creating_dentry {
            self.attributes.refresh_permissions(thread_id, &reply.attributes, true).await;
        } else {
            // The GETATTR of the next permission check runs the refresh.
            self.attributes.permissions.record_reply(&reply.attributes);
        }
        self.attributes.protect_link_count(thread_id, &mut reply.attributes, true).await;
    }

    /// Called before each CREATE and TMPFILE reply.
    pub(super) async fn prepare_created_attributes(&self, thread_id: u32, reply: &mut AttributeReply) {
        self.attributes.prune_evicted_owners();
        self.attributes.permissions.record_reply(&reply.attributes);
        self.attributes.protect_link_count(thread_id, &mut reply.attributes, false).await;
    }

    /// Answers a GETATTR with a handle. The watchdog leaves the kernel's size unchanged for at least 1/8 of the lease after the
    /// reply, wherever this process is stopped.
    pub(super) async fn send_true_size(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        inode: InodeNumber,
        handle: FileHandle,
    ) -> Result<()> {
        let (thread_id, mut is_sent) = (caller.caller().id, false);
        while !is_sent {
            let (phase, ticket) = (self.port.get_phase(), self.ttls.start_read(inode));
            let read_attributes = async {
                let guard = self.files.prepare_size_read(handle, thread_id).await?;
                Ok((self.read_attributes(caller, inode, AttributeUse::SizeRead).await?, guard))
            };
            let result: Result<_> = read_attributes.await;
            if result.is_err() {
                // An open file that was deleted during a fence gives `EIO`, not `ESTALE`.
                self.files.get_file(caller, handle)?.get_size().await?;
            }
            let (mut reply, _guard) = result?;
            let grant = self.grant_ttl(ticket, thread_id, &mut reply);
            let contents = match grant {
                Some(_) => CancellableReply::CachedAttributes(&reply.attributes, self.ttls.duration()),
                None => CancellableReply::Attributes(&reply.attributes),
            };
            is_sent = self.port.try_send_reply(phase, request_id, contents);
        }
        Ok(())
    }
}
