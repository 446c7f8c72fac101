//! OPENDIR and READDIR.
//!
//! Prefetching the inodes of a listing saves a lock request for each name that the caller then uses, and wastes a lock for each other
//! one. So it starts only after a thread has looked up files in a directory that it was listing.

use std::sync::Arc;

use logmerge_fs::{DirectoryEntry, Error, FileSystem, InodeNumber, Result};

use super::KernelNames;
use crate::port::FileHandle;
use crate::sharded::{RecentMap, Sharded};

/// `HandleTable` never allocates it.
const DELETED_DIRECTORY_HANDLE: FileHandle = FileHandle(0);
/// The lookups in one directory that show a caller to use most names.
const MIN_LOOKUP_COUNT: u32 = 2;
const MAX_PREFETCH_COUNT: usize = 1024;
/// After this many listings without a lookup, the caller must show it again.
const PREFETCHED_LISTING_COUNT: u32 = 128;
/// `fuse_dirent` without its name
const DIRENT_BYTES: usize = 24;

#[derive(Default)]
struct ListingThread {
    directory: Option<InodeNumber>,
    lookup_count: u32,
    /// How many more listings are prefetched at their first lookup.
    remaining_count: u32,
    /// The inodes that the replies for `directory` have listed, and that no prefetch has covered.
    unfetched_inodes: Vec<InodeNumber>,
}

#[derive(Default)]
pub struct ListingPolicy(Sharded<RecentMap<u32, ListingThread, 16>>);

impl ListingPolicy {
    fn update_thread<T>(&self, caller: &FileSystem, update: impl FnOnce(&mut ListingThread) -> T) -> T {
        let thread_id = caller.caller().id;
        update(self.0.lock_shard(thread_id).get_or_insert_with(thread_id, ListingThread::default))
    }

    fn record_listing(
        &self,
        caller: &FileSystem,
        directory: InodeNumber,
        offset: u64,
        inodes: impl Iterator<Item = InodeNumber>,
    ) {
        self.update_thread(caller, |thread| {
            if thread.directory.replace(directory) != Some(directory) || offset == 0 {
                (thread.lookup_count, thread.remaining_count) = (0, thread.remaining_count.saturating_sub(1));
                thread.unfetched_inodes.clear();
            }
            let free_count = MAX_PREFETCH_COUNT - thread.unfetched_inodes.len();
            thread.unfetched_inodes.extend(inodes.take(free_count));
        })
    }

    /// Called when a LOOKUP has found anything but a directory in `parent`.
    pub fn record_lookup(&self, caller: &FileSystem, parent: InodeNumber) {
        let inodes = self.update_thread(caller, |thread| {
            (thread.directory == Some(parent)).then_some(())?;
            thread.lookup_count = thread.lookup_count.saturating_add(1);
            (thread.lookup_count >= MIN_LOOKUP_COUNT || thread.remaining_count > 0).then_some(())?;
            thread.remaining_count = PREFETCHED_LISTING_COUNT;
            Some(std::mem::take(&mut thread.unfetched_inodes)).filter(|inodes| !inodes.is_empty())
        });
        if let Some(inodes) = inodes {
            let caller = caller.clone();
            // No request waits for it, since a lock may belong to a slow node. An unreadable inode fails its own lookup.
            logmerge_runtime::spawn_when_woken(
                async move { drop(caller.prefetch_attributes(&inodes).await) },
            );
        }
    }
}

fn compute_entry_bytes(name_bytes: usize) -> usize {
    DIRENT_BYTES + name_bytes.next_multiple_of(size_of::<u64>())
}

impl KernelNames {
    pub async fn open_directory(&self, caller: &FileSystem, inode: InodeNumber) -> Result<FileHandle> {
        let directory = match caller.open_directory(inode).await {
            Ok(directory) => directory,
            // The lookups of the retry pin their inodes, so only a walk without a lookup can end at a deleted directory again.
            Err(error) if !self.directories.retries.is_retrying(caller.caller().id) => return Err(error),
            Err(error) => {
                return self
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
        self.listing_policy.record_listing(caller, stream.inode(), offset, inodes);
        Ok(entries)
    }
}
