//! Lookups, attributes and removals, where the kernel needs more than one library call.

use std::ffi::OsStr;
use std::path::PathBuf;

use logmerge_fs::{
    AttributeChanges, Attributes, Caller, CreateOptions, Error, FileType, InodeNumber, Result, TimeChange,
};
use logmerge_runtime::HashSet;
use rustix::io::Errno;
use rustix::thread::CapabilitySet;

use crate::convert::to_create_options;
use crate::dispatch::Context;
use crate::moved_directories::Revalidation;
use crate::process::ThreadStatus;

impl Context {
    pub async fn lookup_entry(&self, parent: InodeNumber, name: &OsStr) -> Result<Attributes> {
        if self.state.own_threads.contains(self.thread_id()) {
            return Box::pin(self.lookup_cached_entry(parent, name)).await;
        }
        let is_retrying = self.state.retries.is_retrying(self.thread_id());
        let result = self.file_system.lookup_for_walk(parent, name, is_retrying).await;
        let found_inode = result.as_ref().ok().map(|(attributes, _)| attributes.inode);
        let revalidation =
            self.state.directory_locations.revalidate_name(self.thread_id(), parent, name, found_inode);
        if let Revalidation::FollowsFailure(directory) = revalidation {
            Box::pin(self.restore_dentry(directory)).await;
        }
        let found = result.as_ref().ok().map(|(attributes, _)| attributes);
        self.state.resolved_names.record_lookup(
            self.thread_id(),
            (parent, name),
            found,
            revalidation == Revalidation::Fails,
        );
        let (attributes, pin) = result?;
        self.prepare_attribute_reply(&attributes).await;
        if let Some(pin) = pin {
            if attributes.file_type == FileType::Fifo {
                self.state.retained_inodes.add_fifo_reference(pin.clone());
            }
            self.state.retries.pin_inode(self.thread_id(), attributes.file_type, pin);
        }
        if attributes.file_type == FileType::Directory
            && revalidation != Revalidation::Succeeds
            && self.state.directory_locations.list_ancestors(parent).contains(&attributes.inode)
        {
            // The kernel refuses, with `ELOOP`, to move a dentry below itself.
            self.state.metadata_cache.confirm_reply(self.thread_id());
            Box::pin(self.state.update_directory_paths(HashSet::from_iter([parent]))).await;
        }
        // A walk to a directory would wait for the lookup that creates its dentry.
        let is_reachable =
            attributes.file_type != FileType::Directory || revalidation == Revalidation::Succeeds;
        self.refresh_permissions(&attributes, is_reachable).await;
        if attributes.file_type == FileType::Directory
            && self.state.directory_locations.record_lookup(self.thread_id(), attributes.inode, parent, name)
        {
            // The next GETATTR shows whether the kernel moved the dentry: it is of the directory, or of the parent.
            self.state.metadata_cache.force_getattr(self.thread_id(), parent);
        }
        Ok(attributes)
    }

    /// Repeats the move of the dentry of `directory` to `path`, which this thread's previous LOOKUP may have failed.
    async fn repeat_dentry_move(&self, directory: InodeNumber, path: PathBuf) {
        let (state, lease) = (&self.state, self.file_system.environment().settings.lease);
        if state.directory_locations.move_dentry(state.mount_point.join(path), lease / 4).await
            == Err(Errno::NOENT)
        {
            // An ancestor has moved too. The caller may hold a kernel lock that the update needs.
            let update = state.update_directory_paths(HashSet::from_iter([directory]));
            let _ = tokio::time::timeout(lease / 4, update).await;
        }
    }

    pub async fn get_attributes(&self, inode: InodeNumber) -> Result<Attributes> {
        if let Some((directory, path)) =
            self.state.directory_locations.take_moved_path(self.thread_id(), inode)
        {
            Box::pin(self.repeat_dentry_move(directory, path)).await;
        }
        let mut result = self.file_system.get_attributes_for_walk(inode, false).await;
        if matches!(result, Ok((_, false)))
            && !self.state.own_threads.contains(self.thread_id())
            && self.state.directory_time_policy.should_lock_time(inode, &self.file_system)
        {
            result = self.file_system.get_attributes_for_walk(inode, true).await;
        }
        if let Ok((attributes, _)) = &result {
            self.prepare_attribute_reply(attributes).await;
            self.refresh_permissions(attributes, true).await;
        }
        result.map(|(attributes, _)| attributes).or_else(|error| self.find_deleted_directory(inode, error))
    }

    /// Runs a SETATTR that has no handle.
    pub async fn set_attributes(&self, inode: InodeNumber, changes: AttributeChanges) -> Result<Attributes> {
        // `lower_size_after_reply` must not change the ctime.
        if self.state.own_threads.contains(self.thread_id()) {
            return self.file_system.get_attributes(inode).await;
        }
        self.file_system.set_attributes(inode, changes).await
    }

    /// Repeats the kernel's check that the caller may make `changes`. The kernel uses its copy of the owner without a
    /// request, however old that is.
    pub async fn check_owner(&self, inode: InodeNumber, changes: &AttributeChanges) -> Result<()> {
        let capability = match changes {
            AttributeChanges { uid: Some(_), .. } | AttributeChanges { gid: Some(_), .. } => {
                CapabilitySet::CHOWN
            }
            AttributeChanges { permissions: Some(_), .. }
            | AttributeChanges { atime: Some(TimeChange::At(_)), .. }
            | AttributeChanges { mtime: Some(TimeChange::At(_)), .. } => CapabilitySet::FOWNER,
            _ => return Ok(()),
        };
        let uid = self.file_system.caller().uid;
        let is_permitted = uid == 0
            || uid == self.file_system.get_owner(inode).await?.uid
            || ThreadStatus::read(self.thread_id()).has_capability(capability);
        is_permitted.then_some(()).ok_or(Error::from_errno(libc::EPERM))
    }

    /// Runs an operation that removes a name. The library's sticky bit check knows only the caller's uid, so a
    /// refusal is overruled for a caller with `CAP_FOWNER`, whose scope the kernel has already checked.
    pub async fn run_removal<T, F: Future<Output = Result<T>>>(
        &self,
        remove: impl Fn(logmerge_fs::FileSystem) -> F,
    ) -> Result<T> {
        let is_exempt = || ThreadStatus::read(self.thread_id()).has_capability(CapabilitySet::FOWNER);
        let mut result = remove(self.file_system.clone()).await;
        if result.as_ref().is_err_and(|error| error.errno() == libc::EPERM && is_exempt()) {
            result =
                remove(self.file_system.with_caller(Caller { uid: 0, ..self.file_system.caller() })).await;
        }
        let retries = &self.state.retries;
        match result.as_ref().map_err(Error::errno) {
            // The kernel's directory has moved, so it must look the name up again.
            Err(libc::EBUSY) if !retries.is_retrying(self.thread_id()) => {
                return Err(Error::from_errno(libc::ESTALE));
            }
            Err(libc::ESTALE) => {}
            _ => retries.finish_retry(self.thread_id()),
        }
        result
    }

    /// A file that inherits a group that its creator is not in must not be setgid. Before Linux 6.0 the kernel
    /// leaves that rule to the file system.
    pub async fn build_file_options(
        &self,
        parent: InodeNumber,
        mode: fuser::Mode,
        owner: fuser::Owner,
    ) -> Result<CreateOptions> {
        let mut options = to_create_options(mode, owner);
        if mode.contains(fuser::Mode::S_ISGID | fuser::Mode::S_IXGRP) && owner.uid != 0 {
            let directory = self.file_system.get_attributes(parent).await?;
            if directory.permissions & libc::S_ISGID != 0
                && !ThreadStatus::read(self.thread_id()).is_in_group(directory.gid)
            {
                options.permissions &= !libc::S_ISGID;
            }
        }
        Ok(options)
    }
}
