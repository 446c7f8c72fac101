//! Requests for a name that a directory has lost on another node. See `names/directories/submounts.rs`.

use std::ffi::OsStr;

use logmerge_fs::{Error, FileSystem, FileType, InodeNumber};
use logmerge_runtime::HashSet;

use super::attribute_replies::AttributeReply;
use super::state::MountState;
use crate::names::ResolvedName;
use crate::names::directories::moved_directories::CachedDirectory;
use crate::pages::cache::AttributeUse;

impl MountState {
    /// Returns a LOOKUP reply with `directory`, which has left `name`, if any other reply would detach mounts.
    pub(super) async fn confirm_old_name(
        &self,
        caller: &FileSystem,
        cached @ CachedDirectory { directory, .. }: CachedDirectory,
        name: (InodeNumber, &OsStr),
    ) -> Option<AttributeReply> {
        self.directories.protect_submounts(caller.caller().id, cached, name).await.then_some(())?;
        let reply = self.read_attributes(caller, directory, AttributeUse::Lookup).await.ok()?;
        self.directories.locations.add_reference(directory);
        self.names.resolved_names.record_old_name(
            caller.caller().id,
            name,
            ResolvedName::Directory(directory),
        );
        self.names.thread_replies.record_lookup(caller.caller().id, name, directory, FileType::Directory);
        Some(reply)
    }

    /// After `ENOENT`, the kernel unhashes the dentries of a RMDIR or RENAME. Returns another error that applies, if there is one.
    /// `moved` and `removed` are the directories that the kernel expects the request to move and to remove.
    pub(super) async fn replace_not_found_error(
        &self,
        caller: &FileSystem,
        error: Error,
        (moved, removed): ([Option<InodeNumber>; 2], Option<InodeNumber>),
        may_restart: bool,
    ) -> Error {
        let mut directories = HashSet::default();
        for directory in [moved[0], moved[1], removed].into_iter().flatten() {
            if self.directories.is_linked(directory).await {
                directories.insert(directory);
            }
        }
        if directories.is_empty() {
            return error;
        } else if may_restart {
            return self.directories.restart_call(caller.caller().id, moved[0].or(removed));
        }
        // The source has existed during the call.
        if let Some(target) = removed.filter(|_| moved[0].is_some())
            && caller.list_entries(target, None, 1).await.is_ok_and(|entries| !entries.is_empty())
        {
            return Error::from_errno(libc::ENOTEMPTY);
        }
        self.directories.start_path_updates(directories);
        error
    }
}
