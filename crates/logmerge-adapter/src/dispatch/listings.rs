//! OPENDIR and READDIR.

use std::sync::Arc;

use logmerge_fs::{DirectoryEntry, Error, FileSystem, InodeNumber, Result};

use super::state::MountState;
use crate::port::FileHandle;

/// `HandleTable` never allocates it.
const DELETED_DIRECTORY_HANDLE: FileHandle = FileHandle(0);
/// `fuse_dirent` without its name
const DIRENT_BYTES: usize = 24;

fn compute_entry_bytes(name_bytes: usize) -> usize {
    DIRENT_BYTES + name_bytes.next_multiple_of(size_of::<u64>())
}

impl MountState {
    pub async fn open_directory(&self, caller: &FileSystem, inode: InodeNumber) -> Result<FileHandle> {
        let directory = match caller.open_directory(inode).await {
            Ok(directory) => directory,
            // The lookups of the retry pin their inodes, so only a walk without a lookup can end at a deleted directory again.
            // A later call of a thread that still counts as retrying can find another one by a cached name.
            Err(error) if !self.directories.retries.is_retrying_after(caller.caller().id, &error) => {
                return Err(error);
            }
            Err(error) => {
                return self
                    .names
                    .retained_inodes
                    .find_deleted_directory(caller, inode, error)
                    .map(|_| DELETED_DIRECTORY_HANDLE);
            }
        };
        self.attributes.prepare_open_reply(caller.caller().id, directory.get_walk_attributes().await?).await;
        self.attributes.recheck_access(caller, inode, libc::R_OK).await?;
        self.directories.retries.finish_retry(caller.caller().id);
        Ok(self.directories.streams.insert(Arc::new(directory)))
    }

    pub fn is_directory_open(&self, inode: InodeNumber) -> bool {
        self.directories.streams.filter_map(|stream| Some(stream.inode())).contains(&inode)
    }

    /// Fails if a fence has lost the directory of `handle`.
    pub async fn check_directory_handle(&self, caller: &FileSystem, handle: FileHandle) -> Result<()> {
        if caller.fence_count() > 0 && handle != DELETED_DIRECTORY_HANDLE {
            let stream = self.directories.streams.inspect(handle, Arc::clone)?;
            Box::pin(stream.get_walk_attributes()).await?;
        }
        Ok(())
    }

    /// Returns the entries from `offset` that fit in `capacity_bytes`, each with the offset that follows it.
    pub async fn read_directory(
        &self,
        caller: &FileSystem,
        handle: FileHandle,
        offset: u64,
        capacity_bytes: usize,
    ) -> Result<Vec<(DirectoryEntry, u64)>> {
        if handle == DELETED_DIRECTORY_HANDLE {
            return Err(Error::from_errno(libc::ENOENT));
        }
        let stream = self.directories.streams.inspect(handle, Arc::clone)?;
        let result = stream.read_entries(offset, capacity_bytes / compute_entry_bytes(1)).await;
        // `readdir(3)` reports `ENOENT` as the end of the directory.
        if result.as_ref().is_err_and(Error::is_not_found) {
            self.check_directory_handle(caller, handle).await?;
        }
        let mut entries = result?;
        let mut total_bytes = 0;
        entries.retain(|(entry, _)| {
            total_bytes += compute_entry_bytes(entry.name.len());
            total_bytes <= capacity_bytes
        });
        let inodes = entries.iter().map(|(entry, _)| entry.inode);
        self.names.listing_policy.record_listing(caller, stream.inode(), offset, inodes);
        Ok(entries)
    }
}
