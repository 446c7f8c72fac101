//! OPENDIR and READDIRPLUS.
//!
//! Attributes in a listing save a LOOKUP for each name that the caller then uses, and waste a dentry for each other one. So a thread
//! gets them only after it has looked up files in a directory that it was listing. See `journal/kernel-metadata-cache.md`.

use std::sync::Arc;

use fuser::FileHandle;
use logmerge_fs::{Attributes, CachePermit, DirectoryEntry, Error, FileSystem, InodeNumber, Result};

use super::KernelNames;
use super::resolved_names::ResolvedName;
use crate::linux::encoded_reply::compute_plus_entry_bytes;
use crate::sharded::{RecentMap, Sharded};

/// `HandleTable` never allocates it.
const DELETED_DIRECTORY_HANDLE: FileHandle = FileHandle(0);
/// The lookups in one directory that show a caller to use most names.
const MIN_LOOKUP_COUNT: u32 = 2;
const MAX_PREFETCH_COUNT: usize = 1024;
/// Attributes hide their use from this process, so after this many listings the caller must show it again.
const LISTINGS_WITH_ATTRIBUTES: u32 = 128;

#[derive(Default)]
struct ListingThread {
    directory: Option<InodeNumber>,
    lookup_count: u32,
    /// How many more listings get attributes.
    remaining_count: u32,
    /// The inodes that the replies for `directory` have listed without attributes, and that no prefetch has covered.
    unfetched_inodes: Vec<InodeNumber>,
}

#[derive(Default)]
pub struct ListingPolicy(Sharded<RecentMap<u32, ListingThread, 16>>);

impl ListingPolicy {
    fn update_thread<T>(&self, caller: &FileSystem, update: impl FnOnce(&mut ListingThread) -> T) -> T {
        let thread_id = caller.caller().id;
        update(self.0.lock_shard(thread_id).get_or_insert_with(thread_id, ListingThread::default))
    }

    /// Returns whether the reply is to have attributes.
    fn record_listing(&self, caller: &FileSystem, directory: InodeNumber, offset: u64) -> bool {
        self.update_thread(caller, |thread| {
            if thread.directory.replace(directory) != Some(directory) || offset == 0 {
                (thread.lookup_count, thread.remaining_count) = (0, thread.remaining_count.saturating_sub(1));
                thread.unfetched_inodes.clear();
            }
            thread.remaining_count > 0
        })
    }

    fn record_unfetched_inodes(&self, caller: &FileSystem, inodes: impl Iterator<Item = InodeNumber>) {
        self.update_thread(caller, |thread| {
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
            thread.remaining_count = LISTINGS_WITH_ATTRIBUTES;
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

/// The contents of a READDIRPLUS reply.
pub struct PlusListing {
    /// Each with the offset that follows it.
    pub entries: Vec<(DirectoryEntry, u64)>,
    /// Empty, or one for each entry.
    pub attributes: Vec<Option<Attributes>>,
    /// One for each element of `attributes` that is set.
    pub permits: Vec<CachePermit>,
}

impl KernelNames {
    pub async fn open_directory(&self, caller: &FileSystem, inode: InodeNumber) -> Result<FileHandle> {
        let directory = match caller.open_directory(inode).await {
            Ok(directory) => directory,
            Err(error) => {
                return self
                    .retained_inodes
                    .find_deleted_directory(caller, inode, error)
                    .map(|_| DELETED_DIRECTORY_HANDLE);
            }
        };
        self.attributes.prepare_open_reply(caller.caller().id, directory.get_walk_attributes().await?).await;
        self.directories.retries.finish_retry(caller.caller().id);
        Ok(self.directories.streams.insert(Arc::new(directory)))
    }

    /// Returns the entries from `offset` that fit in `capacity_bytes`.
    pub async fn read_directory(
        &self,
        caller: &FileSystem,
        handle: FileHandle,
        offset: u64,
        capacity_bytes: usize,
    ) -> Result<PlusListing> {
        if handle == DELETED_DIRECTORY_HANDLE {
            return Err(Error::from_errno(libc::ENOENT));
        }
        let stream = self.directories.streams.inspect(handle, Arc::clone)?;
        let mut entries = stream.read_entries(offset, capacity_bytes / compute_plus_entry_bytes(1)).await?;
        let mut total_bytes = 0;
        entries.retain(|(entry, _)| {
            total_bytes += compute_plus_entry_bytes(entry.name.len());
            total_bytes <= capacity_bytes
        });
        let (directory, mut attributes, mut permits) = (stream.inode(), Vec::new(), Vec::new());
        if self.listing_policy.record_listing(caller, directory, offset) {
            for (result, (entry, _)) in
                caller.lookup_cached_entries(directory, &entries).await?.into_iter().zip(&entries)
            {
                let result = result.filter(|(attributes, permit)| {
                    !permit.ttls().name.is_zero() && self.attributes.try_prepare_listing_reply(attributes)
                });
                if result.is_some() {
                    self.resolved_names
                        .record_cached_name((directory, &entry.name), ResolvedName::File(entry.inode));
                }
                let (entry_attributes, permit) = result.unzip();
                attributes.push(entry_attributes);
                permits.extend(permit);
            }
            self.directories
                .locations
                .record_children(directory, attributes.iter().flatten().map(|child| child.inode));
        }
        let is_unfetched = |index: &usize| attributes.get(*index).is_none_or(Option::is_none);
        self.listing_policy.record_unfetched_inodes(
            caller,
            (0..entries.len()).filter(is_unfetched).map(|index| entries[index].0.inode),
        );
        Ok(PlusListing { entries, attributes, permits })
    }
}
