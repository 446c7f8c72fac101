//! OPEN and CREATE, which end a path walk.

use std::ffi::OsStr;

use fuser::{FopenFlags, OpenFlags};
use logmerge_fs::{CreateOptions, Error, InodeNumber, Result};

use crate::dispatch::Context;
use crate::files::{CreateReply, OpenReply};

impl Context {
    pub fn finish_open(&self, (_, flags): &mut OpenReply) {
        let state = &self.state;
        // FLUSH is the only notice that a `close` must release the process's `fcntl` locks.
        flags.set(FopenFlags::FOPEN_NOFLUSH, state.options.local_posix_locks && !state.options.legacy_kernel);
        state.retries.finish_retry(self.thread_id());
        state.move_retries.finish_retry(self.thread_id());
    }

    pub async fn open_file(&self, inode: InodeNumber, flags: OpenFlags) -> Result<OpenReply> {
        // The TLB barrier needs no valid handle, and its `open` and `mmap` must drop no page.
        if self.state.own_threads.contains(self.thread_id()) {
            return Ok((fuser::FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH));
        }
        let file = self.file_system.open(inode).await?;
        let attributes = self.file_system.get_attributes(inode).await?;
        // A `chown` since the lookup has not notified this node.
        self.refresh_permissions(&attributes, true).await;
        let mut reply = self.state.files.open_file(&self.file_system, file, &attributes, flags).await?;
        self.finish_open(&mut reply);
        Ok(reply)
    }

    /// The kernel sends CREATE after a lookup that found nothing. If the name exists by now, `ESTALE` makes it look again. A
    /// retry cannot be repeated, so it opens the existing file.
    pub async fn create_file(
        &self,
        parent: InodeNumber,
        name: &OsStr,
        options: CreateOptions,
        flags: OpenFlags,
        clear_setid: bool,
    ) -> Result<CreateReply> {
        let (files, file_system, is_exclusive) =
            (&self.state.files, &self.file_system, flags.0 & libc::O_EXCL != 0);
        let convert_conflict = |error: Error| match error.errno() {
            libc::EEXIST if !is_exclusive => Error::from_errno(libc::ESTALE),
            _ => error,
        };
        let mut reply = if is_exclusive || !self.state.retries.is_retrying(self.thread_id()) {
            let created = file_system.create(parent, name, options).await.map_err(convert_conflict)?;
            files.open_created_file(file_system, created, flags).await?
        } else {
            // If the name is now a symlink or a special file, only the kernel can open it, so `ESTALE` must reach it.
            self.state.retries.finish_retry(self.thread_id());
            let open = files.open_or_create_file(file_system, (parent, name), options, flags, clear_setid);
            Box::pin(open).await.map_err(convert_conflict)?
        };
        self.finish_open(&mut reply.1);
        Ok(reply)
    }
}
