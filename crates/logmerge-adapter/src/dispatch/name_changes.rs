//! UNLINK, RMDIR, RENAME and LINK, which change the names of an existing inode.

use std::ffi::{OsStr, OsString};
use std::pin::pin;
use std::sync::Arc;

use logmerge_fs::{
    Attributes, Caller, Error, ErrorKind, FileSystem, FileType, InodeNumber, RenameMode, RenameOutcome,
    RenameRequest, Result,
};

use super::attribute_changes::AssignmentReply;
use super::state::MountState;
use crate::attributes::RemovalGuard;
use crate::lease::TtlGrant;
use crate::names::ResolvedName;
use crate::names::directories::KernelDirectories;
use crate::port::RequestId;

/// Updates the paths of its directories when dropped. After a fatal signal, the kernel moves no dentry even if the rename is applied.
struct AbortedRenameGuard<'a> {
    kernel: &'a Arc<KernelDirectories>,
    directories: [Option<InodeNumber>; 2],
}

impl Drop for AbortedRenameGuard<'_> {
    fn drop(&mut self) {
        if self.directories != [None; 2] {
            self.kernel.start_path_updates(self.directories.into_iter().flatten().collect());
        }
    }
}

impl MountState {
    pub async fn remove_entry(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        name: &OsStr,
        is_directory: bool,
    ) -> Result<Option<RemovalGuard>> {
        self.write_back_own_files(caller).await;
        let resolved = self.names.resolved_names.resolve_name(caller.caller().id, (parent, name));
        let may_restart = is_directory && self.directories.may_restart_call(caller.caller().id);
        let _move_lock = self.directories.finish_move_retry(caller.caller().id);
        let remove = caller.remove_entry(parent, name, is_directory, resolved.get_directory());
        let fence_count = caller.fence_count();
        let unlinked = self
            .run_removal(caller, pin!(remove), ([None; 2], resolved.get_directory()), may_restart)
            .await?;
        self.names
            .retained_inodes
            .retain_if_directory(caller, unlinked, resolved.get_directory(), fence_count)
            .await;
        self.directories.yield_to_dentry_moves(caller.caller().id, [parent; 2]);
        Ok(self.prepare_removal_reply(caller, resolved, Some(unlinked.attributes)).await)
    }

    pub async fn rename_entry(
        &self,
        caller: &FileSystem,
        from: (InodeNumber, OsString),
        to: (InodeNumber, OsString),
        mode: RenameMode,
    ) -> Result<(Option<RemovalGuard>, [Option<TtlGrant>; 2])> {
        let moved_count = if mode == RenameMode::Exchange { 2 } else { 1 };
        self.write_back_renamed_files(caller, &[&from, &to][..moved_count]).await;
        if self.port.is_own_thread(caller.caller().id) {
            return Box::pin(self.directories.prepare_dentry_exchange([from, to]))
                .await
                .map(|()| Default::default());
        }
        let ((parent, name), (new_parent, new_name)) = (&from, &to);
        let names = &self.names.resolved_names;
        let [source, target] =
            [&from, &to].map(|(parent, name)| names.resolve_name(caller.caller().id, (*parent, name)));
        // The two lookups of this name have found different inodes, and the kernel would mark the second as replaced.
        if from == to && target.get_directory().is_some() {
            return Err(self.directories.restart_call(caller.caller().id, target.get_directory()));
        }
        let (removed, exchanged) = match mode {
            RenameMode::Exchange => (ResolvedName::Absent, target),
            _ => (target, ResolvedName::Absent),
        };
        let _rename_guard = (source.get_directory().or(target.get_directory()))
            .map(|_| self.directories.locations.start_rename([from.clone(), to.clone()]));
        let may_restart = self.directories.may_restart_call(caller.caller().id);
        let mut move_lock = self.directories.finish_move_retry(caller.caller().id);
        let directories = [source, exchanged].map(ResolvedName::get_directory);
        let grants = [(directories[0], &to), (directories[1], &from)].map(|(directory, (parent, name))| {
            Some(self.ttls.start_rename(caller.caller().id, directory?, (*parent, name)))
        });
        let request = &RenameRequest {
            source: (*parent, name),
            target: (*new_parent, new_name),
            mode,
            expected_directory: removed.get_directory(),
            probable_directories: directories,
            target_ancestors: match source.get_directory() {
                Some(_) => self.directories.locations.list_ancestor_locations(*new_parent),
                None => Vec::new(),
            },
        };
        let rename = async move {
            loop {
                let directories = match caller.try_rename(request, &mut move_lock).await? {
                    RenameOutcome::Renamed(replaced) => return Ok(replaced),
                    RenameOutcome::NeedsMoveLock(directories) => directories,
                };
                let lock = move_lock.get_or_insert_with(|| caller.create_move_lock());
                Box::pin(self.directories.wait_for_move_lock(
                    caller.caller().id,
                    lock,
                    request.source,
                    directories,
                    may_restart,
                ))
                .await?;
            }
        };
        let fence_count = caller.fence_count();
        let mut abort_guard = AbortedRenameGuard { kernel: &self.directories, directories };
        let result =
            self.run_removal(caller, pin!(rename), (directories, removed.get_directory()), may_restart).await;
        abort_guard.directories = [None; 2];
        let replaced = result?;
        directories.into_iter().flatten().for_each(|directory| self.ttls.finish_rename(directory));
        self.directories.yield_to_dentry_moves(caller.caller().id, [*parent, *new_parent]);
        names.record_cached_name((*parent, name), exchanged);
        names.record_cached_name((*new_parent, new_name), source);
        if let ResolvedName::File(inode) | ResolvedName::Directory(inode) = source
            && parent != new_parent
        {
            self.directories.locations.record_child(*new_parent, inode);
        }
        self.directories
            .locations
            .record_rename([(source.get_directory(), to.clone()), (exchanged.get_directory(), from)]);
        if let Some(unlinked) = replaced {
            self.names
                .retained_inodes
                .retain_if_directory(caller, unlinked, removed.get_directory(), fence_count)
                .await;
        }
        Ok((
            self.prepare_removal_reply(caller, removed, replaced.map(|unlinked| unlinked.attributes)).await,
            grants,
        ))
    }

    pub async fn link_inode(
        &self,
        caller: &FileSystem,
        request_id: RequestId,
        inode: InodeNumber,
        (parent, name): (InodeNumber, &OsStr),
    ) -> Result<AssignmentReply> {
        self.write_back_files([inode]).await;
        let link = async {
            Box::pin(self.check_link_source(caller, inode)).await?;
            let attributes = caller.link(inode, parent, name).await?;
            self.directories.locations.record_child(parent, inode);
            self.names.retained_inodes.retain_if_fifo(caller, &attributes).await;
            Ok(attributes)
        };
        self.add_link(caller, request_id, pin!(link)).await
    }

    /// Applies `fs.protected_hardlinks` to the set-id bits. The kernel uses its copy of them, which no announcement updates for an
    /// `O_PATH` descriptor.
    async fn check_link_source(&self, caller: &FileSystem, inode: InodeNumber) -> Result<()> {
        let Caller { id: thread_id, uid } = caller.caller();
        if uid == 0 {
            return Ok(());
        }
        let (attributes, _) = caller.get_attributes_for_walk(inode, false).await?;
        let is_refused = attributes.is_setid()
            && attributes.uid != uid
            && !self.port.read_status(thread_id).has_cap_fowner
            && self.port.are_hard_links_protected();
        if is_refused { Err(Error::from_errno(libc::EPERM)) } else { Ok(()) }
    }

    /// Runs an operation that removes a name. The last two arguments are those of [`Self::replace_not_found_error`].
    async fn run_removal<T>(
        &self,
        caller: &FileSystem,
        remove: impl Future<Output = Result<T>>,
        directories: ([Option<InodeNumber>; 2], Option<InodeNumber>),
        may_restart: bool,
    ) -> Result<T> {
        if let Some(directory) = directories.1 {
            self.ttls.start_removal(caller.caller().id, directory);
        }
        let result = match remove.await {
            Err(error) if error.is_not_found() => {
                Err(Box::pin(self.replace_not_found_error(caller, error, directories, may_restart)).await)
            }
            result => result,
        };
        match result.as_ref().map_err(Error::kind) {
            Err(ErrorKind::DirectoryMoved) => {
                return Err(self.directories.restart_call(caller.caller().id, None));
            }
            Err(ErrorKind::Posix(libc::ESTALE)) => {}
            _ => self.directories.retries.finish_retry(caller.caller().id),
        }
        result
    }

    /// Call it before answering a request that removed a name, under which the kernel has `resolved`. `removed` is the inode
    /// that had the name, after the removal.
    async fn prepare_removal_reply(
        &self,
        caller: &FileSystem,
        resolved: ResolvedName,
        removed: Option<Attributes>,
    ) -> Option<RemovalGuard> {
        let attributes = match resolved {
            ResolvedName::File(inode) if removed.is_none_or(|removed| removed.inode != inode) => {
                Box::pin(caller.get_attributes(inode)).await.ok()?
            }
            _ => removed?,
        };
        if attributes.file_type == FileType::Directory {
            self.directories.locations.record_removal(attributes.inode);
        }
        (attributes.link_count > 0).then_some(())?;
        Some(Box::pin(self.attributes.prepare_removal_reply(caller, attributes.inode)).await)
    }
}
