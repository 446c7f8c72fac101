//! OPENDIR and READDIR.

use std::sync::Arc;

use fuser::FileHandle;
use logmerge_fs::{DirectoryEntry, Error, InodeNumber, Result};

use crate::dispatch::Context;

/// `HandleTable` never allocates it.
const DELETED_DIRECTORY_HANDLE: FileHandle = FileHandle(0);

impl Context {
    pub async fn open_directory(&self, inode: InodeNumber) -> Result<FileHandle> {
        let directory = match self.file_system.open_directory(inode).await {
            Ok(directory) => directory,
            Err(error) => return self.find_deleted_directory(inode, error).map(|_| DELETED_DIRECTORY_HANDLE),
        };
        // A `chown` since the lookup has not notified this node.
        self.refresh_permissions(&directory.get_walk_attributes().await?, true).await;
        self.state.retries.finish_retry(self.thread_id());
        Ok(self.state.directories.insert(Arc::new(directory)))
    }

    pub async fn read_directory(
        &self,
        handle: FileHandle,
        offset: u64,
        limit: usize,
    ) -> Result<Vec<(DirectoryEntry, u64)>> {
        if handle == DELETED_DIRECTORY_HANDLE {
            return Err(Error::from_errno(libc::ENOENT));
        }
        self.state.directories.inspect(handle, Clone::clone)?.read_entries(offset, limit).await
    }
}
