//! OPEN and CREATE, which end a path walk.

use std::ffi::OsStr;

use logmerge_fs::{CreateOptions, Error, FileSystem, InodeNumber, Result};

use super::attribute_replies::AttributeReply;
use super::state::MountState;
use crate::names::ResolvedName;
use crate::pages::cache::FileChange;
use crate::pages::{CreateReply, OpenReply};
use crate::port::{FileHandle, OpenFlags, OpenMode};

/// The reply to a CREATE or TMPFILE. Must be dropped after it has been written.
pub struct CreationReply {
    pub contents: AttributeReply,
    pub opened: OpenReply,
    _change: Option<FileChange>,
}

impl MountState {
    fn finish_open(&self, caller: &FileSystem, (_, mode): &mut OpenReply) {
        // FLUSH is the only notice that a `close` must release the process's `fcntl` locks.
        mode.omits_flush &= self.options.has_local_locks && !self.options.is_legacy_kernel;
        self.directories.retries.finish_retry(caller.caller().id);
        self.directories.finish_move_retry(caller.caller().id);
    }

    pub async fn open_file(
        &self,
        caller: &FileSystem,
        inode: InodeNumber,
        flags: OpenFlags,
    ) -> Result<OpenReply> {
        if flags.is_writable() {
            self.write_back_own_files(caller).await;
        }
        // The TLB barrier needs no valid handle, and its `open` and `mmap` must drop no page.
        if self.port.is_own_thread(caller.caller().id) {
            return Ok((
                FileHandle(0),
                OpenMode { uses_direct_io: false, keeps_pages: true, omits_flush: true },
            ));
        }
        let file = caller.open(inode).await?;
        let attributes = caller.get_attributes_for_open(inode).await?;
        self.attributes.prepare_open_reply(caller.caller().id, attributes).await;
        self.attributes.recheck_access(caller, inode, flags.to_access_mask()).await?;
        let mut reply = self.files.open_file(caller, file, &attributes, flags).await?;
        self.finish_open(caller, &mut reply);
        Ok(reply)
    }

    /// The kernel sends CREATE after a lookup that found nothing. If the name exists by now, `ESTALE` makes it look again. A
    /// retry cannot be repeated, so it opens the existing file.
    pub async fn create_file(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        options: CreateOptions,
        flags: OpenFlags,
        clear_setid: bool,
    ) -> Result<CreationReply> {
        self.write_back_own_files(caller).await;
        let (files, is_exclusive) = (&self.files, flags.0 & libc::O_EXCL != 0);
        let _guard = self.start_file_creation(caller, parent);
        let convert_conflict = |error: Error| match error.errno() {
            libc::EEXIST if !is_exclusive => Error::from_errno(libc::ESTALE),
            _ => error,
        };
        let reply = if is_exclusive || !self.directories.retries.is_retrying(caller.caller().id) {
            let created = caller.create(parent, name, options).await.map_err(convert_conflict)?;
            files.open_created_file(caller, created, flags).await?
        } else {
            // If the name is now a symlink or a special file, only the kernel can open it, so `ESTALE` must reach it.
            self.directories.retries.finish_retry(caller.caller().id);
            let open = files.open_or_create_file(caller, (parent, name), options, flags, clear_setid);
            Box::pin(open).await.map_err(convert_conflict)?
        };
        self.names.file_names.record_name(reply.0.inode, (parent, name));
        self.names.resolved_names.record_cached_name((parent, name), ResolvedName::File(reply.0.inode));
        Ok(self.finish_creation(caller, parent, reply).await)
    }

    /// Runs a TMPFILE.
    pub async fn create_unnamed_file(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        options: CreateOptions,
        flags: OpenFlags,
    ) -> Result<CreationReply> {
        let _guard = self.start_file_creation(caller, parent);
        let created = caller.create_unnamed(parent, options).await?;
        let reply = self.files.open_created_file(caller, created, flags).await?;
        Ok(self.finish_creation(caller, parent, reply).await)
    }

    async fn finish_creation(
        &self,
        caller: &FileSystem,
        parent: InodeNumber,
        (attributes, mut opened, change): CreateReply,
    ) -> CreationReply {
        self.finish_open(caller, &mut opened);
        let contents = self.prepare_creation_reply(caller, parent, attributes).await;
        CreationReply { contents, opened, _change: change }
    }
}
