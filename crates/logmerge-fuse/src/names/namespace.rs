//! Attributes and removals, where the kernel needs more than one library call.

use logmerge_fs::{
    AttributeChanges, Attributes, Caller, CreateOptions, Error, InodeNumber, Result, TimeChange,
};
use rustix::thread::CapabilitySet;

use crate::dispatch::Context;
use crate::file_cache::{AttributeUse, RequestGuard};
use crate::linux::convert::to_create_options;
use crate::linux::process::ThreadStatus;

impl Context {
    pub async fn get_attributes(&self, inode: InodeNumber) -> Result<(Attributes, Option<RequestGuard>)> {
        let is_own_thread = self.state.own_threads.contains(self.thread_id());
        self.get_attributes_for(
            inode,
            if is_own_thread { AttributeUse::OwnRefresh } else { AttributeUse::Stat },
        )
        .await
    }

    pub async fn get_attributes_for(
        &self,
        inode: InodeNumber,
        usage: AttributeUse,
    ) -> Result<(Attributes, Option<RequestGuard>)> {
        self.wait_for_directory_moves(inode).await;
        let mut result = self.file_system.get_attributes_for_walk(inode, false).await;
        if matches!(result, Ok((_, false)))
            && !self.state.own_threads.contains(self.thread_id())
            && self.state.directory_time_policy.should_lock_time(inode, &self.file_system)
        {
            result = self.file_system.get_attributes_for_walk(inode, true).await;
        }
        let (mut attributes, _) = match result {
            Err(error) => return Ok((self.find_deleted_directory(inode, error)?, None)),
            Ok(found) => found,
        };
        let guard = self.prepare_attribute_reply(&mut attributes, usage).await;
        self.refresh_permissions(&attributes, true).await;
        Ok((attributes, guard))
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
        mut remove: impl FnMut(logmerge_fs::FileSystem) -> F,
    ) -> Result<T> {
        let is_exempt = || ThreadStatus::read(self.thread_id()).has_capability(CapabilitySet::FOWNER);
        let mut result = remove(self.file_system.clone()).await;
        if result.as_ref().is_err_and(|error| error.errno() == libc::EPERM && is_exempt()) {
            result =
                remove(self.file_system.with_caller(Caller { uid: 0, ..self.file_system.caller() })).await;
        }
        match result.as_ref().map_err(Error::errno) {
            // The kernel's directory has moved.
            Err(libc::EBUSY) => return Err(self.restart_call(None)),
            Err(libc::ESTALE) => {}
            _ => self.state.retries.finish_retry(self.thread_id()),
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
        self.yield_to_dentry_moves([parent; 2]);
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
