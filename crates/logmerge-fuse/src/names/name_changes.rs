//! UNLINK, RMDIR, RENAME and LINK, which change the names of an existing inode.

use std::ffi::{OsStr, OsString};
use std::pin::pin;
use std::sync::Arc;

use logmerge_fs::{InodeNumber, RenameMode, RenameOutcome, RenameRequest, Result};

use crate::attributes::file_attributes::AssignmentReply;
use crate::dispatch::replies::GENERATION;
use crate::dispatch::{Context, MountState};
use crate::metadata_cache::EncodedReply;
use crate::names::link_counts::RemovalGuard;
use crate::names::resolved_names::ResolvedName;

/// Updates the paths of its directories when dropped. After a fatal signal, the kernel moves no dentry even if the rename is applied.
struct AbortedRenameGuard<'a> {
    state: &'a Arc<MountState>,
    directories: [Option<InodeNumber>; 2],
}

impl Drop for AbortedRenameGuard<'_> {
    fn drop(&mut self) {
        if self.directories != [None; 2] {
            let (state, directories) = (self.state.clone(), self.directories.into_iter().flatten().collect());
            self.state.runtime.spawn(async move { state.update_directory_paths(directories).await });
        }
    }
}

impl Context {
    pub async fn remove_entry(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        is_directory: bool,
    ) -> Result<Option<RemovalGuard>> {
        let resolved = self.state.resolved_names.resolve_name(self.thread_id(), (parent, name));
        let _move_lock = self.state.move_retries.finish_retry(self.thread_id());
        let remove = |file_system: logmerge_fs::FileSystem| async move {
            file_system.remove_entry(parent, name, is_directory, resolved.get_directory()).await
        };
        let fence_count = self.file_system.fence_count();
        let unlinked = self.run_removal(remove).await?;
        self.retain_if_directory(unlinked, resolved.get_directory(), fence_count).await;
        self.yield_to_dentry_moves([parent; 2]);
        Ok(self.prepare_removal_reply(resolved, Some(unlinked.attributes)).await)
    }

    pub async fn rename_entry(
        &self,
        from: (InodeNumber, OsString),
        to: (InodeNumber, OsString),
        mode: RenameMode,
        whiteout_owner: Option<logmerge_fs::Owner>,
    ) -> Result<Option<RemovalGuard>> {
        let ((parent, name), (new_parent, new_name)) = (&from, &to);
        let names = &self.state.resolved_names;
        let [source, target] =
            [&from, &to].map(|(parent, name)| names.resolve_name(self.thread_id(), (*parent, name)));
        let (removed, exchanged) = match mode {
            RenameMode::Exchange => (ResolvedName::Absent, target),
            _ => (target, ResolvedName::Absent),
        };
        let _rename_guard = (source.get_directory().or(target.get_directory()))
            .map(|_| self.state.directory_locations.start_rename([from.clone(), to.clone()]));
        let may_restart = self.may_restart_call();
        let mut move_lock = self.state.move_retries.finish_retry(self.thread_id());
        let request = &RenameRequest {
            source: (*parent, name),
            target: (*new_parent, new_name),
            mode,
            whiteout_owner,
            expected_directory: removed.get_directory(),
            target_ancestors: match source.get_directory() {
                Some(_) => self.state.directory_locations.list_ancestor_locations(*new_parent),
                None => Vec::new(),
            },
        };
        let rename = |file_system: logmerge_fs::FileSystem| {
            let mut move_lock = move_lock.take();
            async move {
                loop {
                    let directories = match file_system.try_rename(request, &mut move_lock).await? {
                        RenameOutcome::Renamed(replaced) => return Ok(replaced),
                        RenameOutcome::NeedsMoveLock(directories) => directories,
                    };
                    let lock = move_lock.get_or_insert_with(|| file_system.create_move_lock());
                    Box::pin(self.wait_for_move_lock(lock, directories, may_restart)).await?;
                }
            }
        };
        let fence_count = self.file_system.fence_count();
        let directories = [source, exchanged].map(ResolvedName::get_directory);
        let mut abort_guard = AbortedRenameGuard { state: &self.state, directories };
        let result = self.run_removal(rename).await;
        abort_guard.directories = [None; 2];
        let replaced = result?;
        self.yield_to_dentry_moves([*parent, *new_parent]);
        names.record_cached_name((*parent, name), exchanged);
        names.record_cached_name((*new_parent, new_name), source);
        self.state
            .directory_locations
            .record_rename([(source.get_directory(), to), (exchanged.get_directory(), from)]);
        if let Some(unlinked) = replaced {
            self.retain_if_directory(unlinked, removed.get_directory(), fence_count).await;
        }
        Ok(self.prepare_removal_reply(removed, replaced.map(|unlinked| unlinked.attributes)).await)
    }

    pub async fn link_inode(
        &self,
        inode: InodeNumber,
        parent: InodeNumber,
        name: &OsStr,
    ) -> Result<AssignmentReply> {
        let link = async {
            let attributes = self.file_system.link(inode, parent, name).await?;
            self.retain_if_fifo(&attributes).await;
            Ok(attributes)
        };
        let assignment = self
            .prepare_attribute_assignment(self.state.files.run_assignment(&self.file_system, pin!(link)))
            .await?;
        let attributes = assignment.attributes;
        self.state.permissions.record_reply(&attributes);
        // The kernel always applies this reply, and then discards older ones.
        self.state.permissions.update_min_link_count(attributes.inode, |_| attributes.link_count);
        self.send_assignment(assignment, |attributes| {
            EncodedReply::for_lookup(self.request_id, attributes, GENERATION.0)
        })
        .await
    }
}
