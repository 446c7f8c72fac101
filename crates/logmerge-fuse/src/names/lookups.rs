//! LOOKUP, whose reply can create, move or unhash the dentry of a directory.

use std::ffi::OsStr;

use logmerge_fs::{Attributes, FileType, InodeNumber, InodePin, InodeUse, Result};

use crate::directories::lookup_barrier::LookupGuard;
use crate::directories::move_retries::wait_until;
use crate::directories::moved_directories::Revalidation;
use crate::dispatch::Context;
use crate::file_cache::AttributeUse;

impl Context {
    pub async fn lookup_entry(
        &self,
        parent: InodeNumber,
        name: &OsStr,
    ) -> Result<(Attributes, Option<LookupGuard>)> {
        let (locations, thread_id) = (&self.state.directory_locations, self.thread_id());
        if self.state.own_threads.contains(thread_id) {
            return Ok((Box::pin(self.lookup_cached_entry(parent, name)).await?, None));
        }
        let unhashed_directory = locations.take_unhashed_directory(thread_id, parent, name);
        if let Some(directory) = unhashed_directory {
            Box::pin(self.restore_dentry(directory)).await;
        }
        self.repeat_ignored_restart()?;
        let (result, mut guard) = self.read_current_entry(parent, name).await;
        let found = result.as_ref().ok().map(|(attributes, ..)| attributes);
        let revalidation = match unhashed_directory {
            Some(_) => Revalidation::Other,
            None => locations.revalidate_name(thread_id, parent, name, found.map(|found| found.inode)),
        };
        self.state.resolved_names.record_lookup(
            thread_id,
            (parent, name),
            found,
            revalidation == Revalidation::Fails,
        );
        let (mut attributes, pin, directory_use) = result?;
        self.prepare_attribute_reply(&mut attributes, AttributeUse::Lookup).await;
        if let Some(pin) = pin {
            if attributes.file_type == FileType::Fifo {
                self.state.retained_inodes.add_fifo_reference(pin.clone());
            }
            self.state.retries.pin_inode(thread_id, attributes.file_type, pin);
        }
        let may_splice = match directory_use {
            Some(directory_use) => self.prepare_directory_reply(directory_use, parent, name, revalidation)?,
            None => false,
        };
        guard.take_if(|_| !may_splice);
        // A walk to a directory would wait for the lookup that creates its dentry.
        self.refresh_permissions(&attributes, !may_splice).await;
        Ok((attributes, guard))
    }

    /// Returns a guard if the entry is a directory.
    async fn read_current_entry(
        &self,
        parent: InodeNumber,
        name: &OsStr,
    ) -> (Result<(Attributes, Option<InodePin>, Option<InodeUse>)>, Option<LookupGuard>) {
        let is_retrying = self.state.retries.is_retrying(self.thread_id());
        let mut has_waited = false;
        loop {
            let notification_count = self.state.lookup_barrier.count_notifications();
            let result = self.file_system.lookup_for_walk(parent, name, is_retrying).await;
            let Ok((Attributes { inode, file_type: FileType::Directory, .. }, ..)) = result else {
                return (result, None);
            };
            let locations = &self.state.directory_locations;
            let is_location_known =
                || !locations.has_unfinished_attempt(inode) || locations.is_move_thread(self.thread_id());
            if (has_waited || is_location_known())
                && let Some(guard) = self.state.lookup_barrier.validate_lookup(notification_count).await
            {
                return (result, Some(guard));
            }
            // Withdraws this request's offered items.
            self.state.metadata_cache.confirm_reply(self.thread_id());
            let timeout = self.file_system.environment().settings.lease / 8;
            has_waited =
                Box::pin(tokio::time::timeout(timeout, wait_until(is_location_known))).await.is_err();
        }
    }

    /// Returns whether the reply may create or move the dentry of `directory`.
    fn prepare_directory_reply(
        &self,
        directory_use: InodeUse,
        parent: InodeNumber,
        name: &OsStr,
        revalidation: Revalidation,
    ) -> Result<bool> {
        let (locations, thread_id) = (&self.state.directory_locations, self.thread_id());
        let directory = directory_use.inode();
        let restart_call = || {
            self.state.metadata_cache.confirm_reply(thread_id);
            Err(self.restart_call(Some(directory)))
        };
        // The kernel refuses, with `ELOOP`, to move a dentry below itself. It does not report whether another move succeeds.
        if revalidation != Revalidation::Succeeds
            && (locations.list_ancestors(parent).contains(&directory)
                || locations.needs_move(directory, parent, name) && self.may_restart_call())
        {
            return restart_call();
        }
        let is_moving = locations.record_lookup(thread_id, directory, parent, name, Some(directory_use));
        if is_moving && self.may_restart_call() {
            // Another thread's lookup has recorded this location, and its result is unknown.
            locations.record_discarded_reply(parent, name);
            locations.forget_inode(directory, 1);
            return restart_call();
        } else if is_moving {
            self.prepare_move_retry(Some(directory), false);
        }
        let may_splice =
            is_moving || revalidation != Revalidation::Succeeds || locations.has_recently_moved(directory);
        if revalidation == Revalidation::Fails {
            locations.record_discarded_reply(parent, name);
            // Withdraws the TTL. If the old dentry was already unhashed, the kernel keeps this reply, which no table records.
            self.state.metadata_cache.confirm_reply(thread_id);
        }
        if may_splice {
            locations.start_splice(thread_id, directory);
        }
        Ok(may_splice)
    }
}
