//! Writes back the stores through mappings before the requests that must follow them, and at each `commit_interval`.
//!
//! The kernel would keep them until `munmap` or `msync`, or for 30 s. A thread of this process calls `sync_file_range`, which
//! unlike an invalidation keeps the pages cached and mapped.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use async_trait::async_trait;
use futures::StreamExt;
use logmerge_fs::{FileSystem, FileType, InodeNumber, PageCache, PageState};

use super::state::MountState;
use crate::pages::cache::may_be_split_write;

/// Each occupies a thread.
const MAX_CONCURRENT_FILES: usize = 8;

impl MountState {
    /// Returns when the client has the earlier stores to `inodes`, and whether there can have been any.
    pub async fn write_back_files(&self, inodes: impl IntoIterator<Item = InodeNumber>) -> bool {
        let mut files = Vec::new();
        for inode in inodes {
            files.extend(self.files.caches.find_modifiable_file(inode));
            // The pages that a fence has dropped are not modifiable.
            self.files.writebacks.wait_for_deferred_writes(inode).await;
        }
        let write_back = async {
            futures::stream::iter(&files)
                .for_each_concurrent(MAX_CONCURRENT_FILES, |file| file.write_back_pages())
                .await;
            if !self.waits_for_writebacks.load(Ordering::Relaxed) {
                self.port.wait_for_queued_requests().await;
            }
            for file in &files {
                self.files.writebacks.wait_for_earlier_writes(file.inode).await;
            }
        };
        if !files.is_empty() {
            Box::pin(write_back).await;
        }
        !files.is_empty()
    }

    pub async fn write_back_all_files(&self) -> bool {
        self.file_system.has_mapped_inodes()
            && self.write_back_files(self.file_system.list_mapped_inodes()).await
    }

    /// Called before `caller` creates or removes a file, which may depend on its stores.
    pub async fn write_back_own_files(&self, caller: &FileSystem) {
        if caller.has_mapped_inodes() {
            self.write_back_files(caller.list_recently_mapped_inodes(self.files.get_mapper_id(caller))).await;
        }
    }

    /// Called before a rename moves the entries `names`.
    pub async fn write_back_renamed_files(&self, caller: &FileSystem, names: &[&(InodeNumber, OsString)]) {
        if !caller.has_mapped_inodes() {
            return;
        }
        let mut inodes = caller.list_recently_mapped_inodes(self.files.get_mapper_id(caller));
        for (parent, name) in names {
            match Box::pin(caller.lookup(*parent, name)).await {
                Ok(moved) if moved.file_type == FileType::Directory => inodes = caller.list_mapped_inodes(),
                Ok(moved) if !inodes.contains(&moved.inode) => inodes.push(moved.inode),
                _ => {}
            }
        }
        self.write_back_files(inodes).await;
    }

    pub async fn commit_modified_pages_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.file_system.environment().settings.commit_interval).await;
            let write_back = async {
                self.write_back_all_files().await;
                self.commits.commit_without_report().await;
            };
            self.file_system.run_writeback_round(write_back).await;
        }
    }
}

#[async_trait]
impl PageCache for MountState {
    async fn write_back_pages(self: Arc<Self>) {
        self.write_back_all_files().await;
    }

    async fn write_back_pages_of_uids(self: Arc<Self>, uids: BTreeSet<u32>) {
        self.write_back_files(self.file_system.list_mapped_inodes_of_uids(&uids)).await;
    }

    fn get_page_state(&self, inode: InodeNumber) -> PageState {
        // A writeback arrives before its page is dropped.
        let is_modifiable = self.files.caches.find_modifiable_file(inode).is_some();
        match self.files.writebacks.has_waiting_write(inode) {
            true => PageState::Modified,
            false if is_modifiable => PageState::Modifiable,
            false => PageState::Clean,
        }
    }

    fn may_continue_write(&self, length: u64) -> bool {
        may_be_split_write(length)
    }
}
