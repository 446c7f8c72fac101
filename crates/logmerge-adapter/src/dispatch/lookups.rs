//! LOOKUP, whose reply can create, move or unhash the dentry of a directory.

use std::ffi::OsStr;
use std::time::Duration;

use logmerge_fs::{
    Attributes, CheckedItem, Error, FileSystem, FileType, InodeNumber, InodeUse, Result, WalkEntry,
};
use logmerge_runtime::HashSet;

use super::attribute_replies::AttributeReply;
use super::state::MountState;
use crate::lease::TtlGrant;
use crate::names::directories::lookup_barrier::LookupGuard;
use crate::names::directories::move_retries::wait_until;
use crate::names::directories::moved_directories::{CachedDirectory, Revalidation};
use crate::names::directories::submounts::is_revalidating;
use crate::pages::cache::AttributeUse;
use crate::port::{ALIAS_DIRECTORY, Call, KernelPath, build_placeholder_attributes};

/// Must be dropped after the reply has been written.
pub struct LookupReply {
    pub contents: AttributeReply,
    pub generation: u64,
    pub entry_ttl: Duration,
    _guards: LookupGuards,
}

type LookupGuards = (Option<LookupGuard>, Option<(TtlGrant, Duration)>);

impl MountState {
    pub fn forget_inode(&self, inode: InodeNumber, lookup_count: u64) {
        if inode == ALIAS_DIRECTORY {
            return self.port.cache_alias_directory();
        }
        self.names.pending_creations.finish_creation(inode);
        self.names.retained_inodes.forget_inode(inode, lookup_count);
        self.directories.locations.forget_inode(inode, lookup_count);
    }

    /// Bounds the tables of FIFOs, directories and TTLs. Runs for as long as the mount.
    pub async fn remove_unused_records(self: std::sync::Arc<Self>) {
        tokio::join!(
            self.names.retained_inodes.release_unused_fifos(&self.file_system, &*self.port),
            self.directories.pruner.limit_cached_directories(),
            self.ttls.clone().remove_expired_records(self.file_system.clone()),
        );
    }

    pub async fn lookup_entry(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        name: &OsStr,
    ) -> Result<LookupReply> {
        let (contents, guards) = match self.port.is_own_thread(caller.caller().id) {
            true => (Box::pin(self.lookup_cached_entry(caller, parent, name)).await?, (None, None)),
            false if name == "." => (Box::pin(self.lookup_file_handle(caller, parent)).await?, (None, None)),
            false if name == "/" => {
                (Box::pin(self.revalidate_file_handle(caller, parent)).await?, (None, None))
            }
            false => (self.lookup_current_entry(caller, parent, name).await)
                .map_err(|error| self.convert_restart_error(caller.caller().id, error))?,
        };
        let generation = self.directories.locations.get_generation(&contents.attributes);
        let entry_ttl = guards.1.as_ref().map_or(Duration::ZERO, |(_, ttl)| *ttl);
        Ok(LookupReply { contents, generation, entry_ttl, _guards: guards })
    }

    /// For `open_by_handle_at`, if the kernel has evicted `inode`. It reports `ENOENT` as `ESTALE`. A directory is first looked up
    /// by its path, because the kernel would otherwise create a dentry without one.
    async fn lookup_file_handle(&self, caller: &FileSystem, inode: InodeNumber) -> Result<AttributeReply> {
        self.wait_for_creator(caller.caller().id, inode).await;
        let attributes = caller.get_attributes(inode).await?;
        if attributes.file_type == FileType::Directory {
            return self.lookup_directory_handle(caller, inode).await;
        }
        // overlayfs would keep the disconnected dentry as the origin of a copy, and from Linux 6.16 its revalidation fails without a
        // request. It accepts a stale origin, but then takes the links of a file for separate files.
        if attributes.link_count == 1 {
            let stack = self.port.wait_for_lookup_stack(caller.caller().id).await;
            if stack.is_some_and(|stack| stack.is_in(KernelPath::OverlayLookup)) {
                return Err(Error::from_errno(libc::ENOENT));
            }
        }
        self.names.retained_inodes.retain_if_fifo(caller, &attributes).await;
        self.read_attributes(caller, inode, AttributeUse::Lookup).await
    }

    /// Before Linux 6.16, overlayfs revalidates the dentry of a lower file's handle, which is its own parent and has the name `/`.
    async fn revalidate_file_handle(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
    ) -> Result<AttributeReply> {
        let (attributes, _) = caller.get_attributes_for_walk(inode, false).await?;
        if attributes.file_type == FileType::Directory {
            return Err(Error::from_errno(libc::ENOENT));
        }
        self.names.retained_inodes.retain_if_fifo(caller, &attributes).await;
        self.read_attributes(caller, inode, AttributeUse::Lookup).await
    }

    async fn lookup_directory_handle(
        &self,
        caller: &FileSystem,
        directory: InodeNumber,
    ) -> Result<AttributeReply> {
        let locations = &self.directories.locations;
        self.directories.update_directory_paths(HashSet::from_iter([directory])).await;
        let reply = self.read_attributes(caller, directory, AttributeUse::Lookup).await?;
        match locations
            .get_location(directory)
            .is_some_and(|location| locations.try_add_reference(directory, location))
        {
            true => Ok(reply),
            false => Err(Error::from_errno(libc::ENOENT)),
        }
    }

    /// A LOOKUP restarts its call only if the name exists. The kernel does not restart a call that is about to create the name.
    fn convert_restart_error(&self, thread_id: u32, error: Error) -> Error {
        if error.errno() != libc::ESTALE
            || !self
                .port
                .read_request_stack(thread_id)
                .is_some_and(|stack| stack.is_in(KernelPath::NameCreation))
        {
            return error;
        }
        self.cancel_restart(thread_id);
        Error::from_errno(libc::EEXIST)
    }

    fn cancel_restart(&self, thread_id: u32) {
        self.directories.finish_move_retry(thread_id);
        self.directories.retries.finish_retry(thread_id);
    }

    /// The kernel looks up the two names of a rename in turn, and reports success without a request if they have one inode. Another
    /// node's rename in between must not cause that. So `result` is replaced with what the source names now. RENAME carries only
    /// names, and its operation finds the true entries. Returns `false` if the call must be restarted instead: if that would move a
    /// directory's dentry, or if the lookups may belong to two calls, between which a TTL has saved the GETATTR.
    async fn separate_rename_target(
        &self,
        caller: &FileSystem,
        target: (InodeNumber, &OsStr),
        cached_directory: Option<CachedDirectory>,
        result: &mut Result<WalkEntry>,
    ) -> bool {
        let (thread_id, item) = (caller.caller().id, CheckedItem::Entry(target.0, target.1));
        let found = result.as_ref().ok().map(|entry| entry.attributes);
        let source = found.and_then(|found| {
            self.names.file_names.record_name(found.inode, target);
            self.names.thread_replies.record_lookup(thread_id, target, found.inode, found.file_type)
        });
        self.record_checked_attributes(caller, item, found.filter(|_| source.is_none()));
        let Some((found, (parent, name))) = found.zip(source) else { return true };
        let is_retrying = self.directories.retries.is_retrying(thread_id);
        let replacement =
            Box::pin(caller.lookup_rename_target((parent, &name), target, found.inode, is_retrying)).await;
        let has_directory = found.file_type == FileType::Directory
            || replacement.as_ref().is_ok_and(|entry| entry.directory_use.is_some());
        let has_both_names = replacement.as_ref().is_ok_and(|entry| entry.attributes.inode == found.inode);
        let is_replaced = !has_directory && (has_both_names || self.ttls.is_suspended_for(thread_id));
        if is_replaced {
            if let Ok(entry) = &replacement {
                self.wait_for_creator(thread_id, entry.attributes.inode).await;
            }
            *result = replacement;
        } else if !Box::pin(self.may_be_rename_target(thread_id, &found, cached_directory)).await {
            return true;
        } else {
            let entries = [result.as_ref(), replacement.as_ref()].into_iter().flatten();
            self.directories
                .extend_uses(entries.filter_map(|entry| Some(entry.directory_use.as_ref()?.inode())));
        }
        is_replaced
    }

    /// Whether the thread's LOOKUP, and its previous one, which has also `found` that inode, may be those of one rename. Any other
    /// LOOKUP must succeed: after a failed revalidation, the kernel unhashes the dentry and detaches the mounts on it and below it.
    async fn may_be_rename_target(
        &self,
        thread_id: u32,
        found: &Attributes,
        cached_directory: Option<CachedDirectory>,
    ) -> bool {
        if found.file_type != FileType::Directory {
            return self.port.is_calling(thread_id, Call::Rename).await != Some(false);
        }
        // A directory has one dentry, which the locks of a rename keep at the source.
        match cached_directory.filter(|cached| cached.directory == found.inode) {
            Some(cached) => !is_revalidating(&*self.port, thread_id).await.unwrap_or(cached.has_name),
            None => true,
        }
    }

    async fn lookup_current_entry(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        name: &OsStr,
    ) -> Result<(AttributeReply, LookupGuards)> {
        let (directories, thread_id) = (&self.directories, caller.caller().id);
        directories.finish_returned_retry(thread_id, (parent, name));
        let unhashed_directory = directories.locations.take_unhashed_directory(thread_id, parent, name);
        let cached_directory = directories.locations.find_revalidated_directory(parent, name);
        if let Some(directory) = unhashed_directory {
            Box::pin(directories.restore_dentry(directory)).await;
        }
        if let Err(error) = directories.repeat_ignored_restart(thread_id) {
            // Since the ignored error, another thread may have moved a dentry to `name`.
            match cached_directory {
                Some(CachedDirectory { directory, .. })
                    if Box::pin(directories.is_revalidating_submounts(thread_id, directory)).await =>
                {
                    self.cancel_restart(thread_id)
                }
                _ => return Err(error),
            }
        }
        let (mut has_waited, ticket) = (false, self.ttls.start_read(parent));
        let (mut result, mut guard) = self.read_current_entry(caller, parent, name, &mut has_waited).await;
        // The dentry has moved during this request, or `prepare_directory_reply` would fail its revalidation with `ESTALE`.
        let is_moving = |CachedDirectory { directory, has_name }| {
            has_name && directories.locations.get_directory(parent, name) != Some(directory)
                || directories.locations.may_have_other_parent(directory, parent)
                    && directories.may_restart_call(thread_id)
        };
        if let Some(cached @ CachedDirectory { directory, .. }) = cached_directory
            && (!result.as_ref().is_ok_and(|entry| entry.attributes.inode == directory)
                || directories.has_found_submounts() && is_moving(cached))
        {
            drop(guard);
            if let Some(reply) = Box::pin(self.confirm_old_name(caller, cached, (parent, name))).await {
                return Ok((reply, (None, None)));
            }
            (result, guard) = Box::pin(self.read_current_entry(caller, parent, name, &mut has_waited)).await;
            if directories.has_found_submounts()
                && result
                    .as_ref()
                    .is_ok_and(|entry| entry.directory_use.is_some() && entry.attributes.inode != directory)
            {
                drop(guard);
                // Once the name has another directory's dentry, a late revalidation of this one could not be recognized.
                if Box::pin(directories.has_submounts(directory)).await {
                    Box::pin(directories.wait_for_revalidations()).await;
                }
                (result, guard) =
                    Box::pin(self.read_current_entry(caller, parent, name, &mut has_waited)).await;
            }
        }
        let needs_restart =
            !self.separate_rename_target(caller, (parent, name), cached_directory, &mut result).await;
        let found = result.as_ref().ok().map(|entry| &entry.attributes);
        let revalidation = match unhashed_directory {
            Some(_) => Revalidation::Other,
            None => {
                directories.locations.revalidate_name(thread_id, parent, name, found.map(|found| found.inode))
            }
        };
        // Otherwise the kernel discards the reply.
        if revalidation != Revalidation::Fails {
            self.names.resolved_names.record_lookup(thread_id, (parent, name), result.as_ref().ok());
        }
        directories.record_retry_lookup(
            thread_id,
            (parent, name),
            result.as_ref().is_err_and(Error::is_not_found),
        );
        let WalkEntry { attributes, pin, directory_use, answer } = result?;
        if needs_restart {
            return Err(directories.restart_call(thread_id, directory_use.map(|directory| directory.inode())));
        }
        if let Some(pin) = pin {
            if attributes.file_type == FileType::Fifo {
                self.names.retained_inodes.add_fifo_reference(pin.clone());
            }
            directories.retries.pin_inode(thread_id, attributes.file_type, pin);
        }
        let may_splice = match directory_use {
            Some(directory_use) => {
                // A rename whose source was cached would report success without a request. Other calls are spared the restart, whose
                // retry delays the directory's next move.
                if revalidation != Revalidation::Succeeds
                    && directories.locations.may_be_cached_elsewhere(attributes.inode, (parent, name))
                    && directories.may_use_cached_names(thread_id)
                    && self.port.is_calling(thread_id, Call::PathLookup).await != Some(true)
                {
                    return Err(directories.restart_call(thread_id, Some(attributes.inode)));
                }
                self.prepare_directory_reply(thread_id, directory_use, (parent, name), revalidation)?
            }
            None => {
                self.names.listing_policy.record_lookup(caller, parent, attributes.inode);
                false
            }
        };
        guard.take_if(|_| !may_splice);
        if answer.is_some() && directories.locations.has_moved(attributes.inode) {
            Box::pin(self.ttls.expire_name(attributes.inode)).await;
        }
        let mut reply = AttributeReply::new(attributes);
        // A walk to a directory would wait for the lookup that creates its dentry.
        self.prepare_attribute_reply(thread_id, &mut reply, AttributeUse::Lookup, !may_splice).await;
        let grant = answer.filter(|_| !self.attributes.has_failed_refresh(parent)).and_then(|answer| {
            let is_at_name = || directories.locations.try_cache_name(attributes.inode, (parent, name));
            self.ttls.grant_name(ticket, thread_id, (attributes.inode, answer), is_at_name)
        });
        Ok((reply, (guard, grant)))
    }

    /// Returns a guard if the entry is a directory. `has_waited` is whether this LOOKUP's wait for a dentry move has timed out, as it
    /// does if the move waits for the caller. A second such wait would make the move locks time out.
    async fn read_current_entry(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        name: &OsStr,
        has_waited: &mut bool,
    ) -> (Result<WalkEntry>, Option<LookupGuard>) {
        let (directories, thread_id) = (&self.directories, caller.caller().id);
        let is_retrying = directories.retries.is_retrying(thread_id);
        loop {
            let notification_count = directories.lookup_barrier.count_notifications();
            if let Err(error) = self.attributes.recheck_access(caller, parent, libc::X_OK).await
                && error.errno() == libc::EACCES
            {
                return (Err(error), None);
            }
            let result = caller.lookup_for_walk(parent, name, is_retrying).await;
            if let Ok(entry) = &result
                && self.wait_for_creator(thread_id, entry.attributes.inode).await
            {
                continue;
            }
            let entry = match result {
                Ok(entry) if entry.directory_use.is_some() => entry,
                result => return (result, None),
            };
            let (locations, inode) = (&directories.locations, entry.attributes.inode);
            // The mounted subdirectory has been moved below a former descendant.
            if inode == self.port.root() {
                return (Err(Error::from_errno(libc::ELOOP)), None);
            }
            let is_location_known =
                || !locations.has_unfinished_attempt(inode) || locations.is_move_thread(thread_id);
            if (*has_waited || is_location_known())
                && let Some(guard) = directories.lookup_barrier.validate_lookup(notification_count).await
            {
                return (Ok(entry), Some(guard));
            }
            let timeout = caller.environment().settings.lease / 8;
            *has_waited = *has_waited
                || Box::pin(tokio::time::timeout(timeout, wait_until(is_location_known))).await.is_err();
        }
    }

    /// Returns whether the reply may create or move the dentry of the directory.
    fn prepare_directory_reply(
        &self,
        thread_id: u32,
        directory_use: InodeUse,
        (parent, name): (InodeNumber, &OsStr),
        revalidation: Revalidation,
    ) -> Result<bool> {
        let (directories, locations, directory) =
            (&self.directories, &self.directories.locations, directory_use.inode());
        // The kernel refuses, with `ELOOP`, to move a dentry below itself. It does not report whether another move succeeds.
        if revalidation != Revalidation::Succeeds
            && (locations.list_ancestors(parent).contains(&directory)
                || locations.needs_move(directory, parent, name) && directories.may_restart_call(thread_id))
        {
            return Err(directories.restart_call(thread_id, Some(directory)));
        }
        let is_moving = locations.record_lookup(thread_id, directory, parent, name, Some(directory_use));
        if is_moving && directories.may_restart_call(thread_id) {
            // Another thread's lookup has recorded this location, and its result is unknown.
            locations.record_discarded_reply(parent, name);
            locations.forget_inode(directory, 1);
            return Err(directories.restart_call(thread_id, Some(directory)));
        } else if is_moving {
            directories.prepare_move_retry(thread_id, Some(directory), false);
        }
        let may_splice =
            is_moving || revalidation != Revalidation::Succeeds || locations.has_recently_moved(directory);
        if revalidation == Revalidation::Fails {
            locations.record_discarded_reply(parent, name);
        }
        if may_splice {
            locations.start_splice(thread_id, directory);
        }
        Ok(may_splice)
    }

    /// Answers a LOOKUP by a thread of this process, so that no dentry moves or is unhashed.
    async fn lookup_cached_entry(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        name: &OsStr,
    ) -> Result<AttributeReply> {
        let (locations, thread_id) = (&self.directories.locations, caller.caller().id);
        let (is_alias, usage) = (parent == ALIAS_DIRECTORY, self.port.get_use(thread_id));
        // An unanswered CREATE may be waiting for this thread.
        if let Some(usage) =
            usage.filter(|usage| is_alias && self.names.pending_creations.is_answered(usage.inode))
        {
            self.wait_for_creator(thread_id, usage.inode).await;
        }
        if let Some(usage) = usage.filter(|usage| is_alias && !usage.is_refresh)
            && self.files.caches.find_open_file(usage.inode).is_some()
        {
            // The kernel discards them, and the holder of the file's lock may be waiting for this thread.
            let mut reply =
                AttributeReply::new(build_placeholder_attributes(usage.inode, FileType::Regular, 0));
            self.attributes.protect_link_count(thread_id, &mut reply.attributes, true).await;
            return Ok(reply);
        }
        let inode =
            if is_alias { usage.map(|usage| usage.inode) } else { locations.get_directory(parent, name) };
        // The directory may have moved during the walk. After `EINTR`, the kernel keeps the dentry that it is revalidating.
        let inode = inode.ok_or(Error::from_errno(if is_alias { libc::ENOENT } else { libc::EINTR }))?;
        let reply = self.read_attributes(caller, inode, AttributeUse::OwnLookup).await?;
        match reply.attributes.file_type {
            FileType::Directory if is_alias => return Err(Error::from_errno(libc::ENOENT)),
            FileType::Directory if locations.try_add_reference(inode, (parent, name.to_owned())) => {}
            FileType::Directory => return Err(Error::from_errno(libc::EINTR)),
            _ => self.names.retained_inodes.retain_if_fifo(caller, &reply.attributes).await,
        }
        Ok(reply)
    }
}
