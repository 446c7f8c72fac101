//! Runs the system calls that the adapter needs on its own mount.

use std::io;
use std::os::fd::BorrowedFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use logmerge_adapter::port::{
    InodeUse, LOCK_XATTR_NAME, Location, MoveError, OwnMount, PageCommand, RefreshedFields, RootPath,
};
use logmerge_fs::InodeNumber;
use logmerge_runtime::HashSet;
use rustix::fs::AtFlags;

use super::LinuxPort;
use crate::own_mount::inode_calls::{
    get_reopening_path, raise_link_count, read_size, request_size, update_permissions,
};
use crate::own_mount::mount_paths::list_processes;
use crate::own_mount::run_without_descriptors;

#[async_trait]
impl OwnMount for LinuxPort {
    fn root(&self) -> InodeNumber {
        self.own_mount.root()
    }

    fn find_directory_path(&self, directory: InodeNumber) -> Option<PathBuf> {
        self.own_mount.find_directory_path(directory)
    }

    fn is_own_thread(&self, thread_id: u32) -> bool {
        self.own_mount.is_own_thread(thread_id)
    }

    fn get_use(&self, thread_id: u32) -> Option<InodeUse> {
        *self.own_mount.threads.lock_shard(thread_id).get(&thread_id)?
    }

    fn is_refreshing(&self, inode: InodeNumber) -> bool {
        let mut shards = self.own_mount.threads.iter_shards();
        shards.any(|shard| shard.values().flatten().any(|usage| usage.inode == inode && usage.is_refresh))
    }

    async fn wait_for_queued_requests(&self) {
        self.threads.wait_for_queued_requests(&self.own_mount).await
    }

    async fn refresh_inode(
        &self,
        inode: InodeNumber,
        caller_id: u32,
        fields: RefreshedFields,
    ) -> io::Result<()> {
        let (usage, deadline) =
            (InodeUse { inode, is_refresh: true }, Instant::now() + self.own_mount.lease / 4);
        let thread = self.own_mount.use_kernel_inode(usage, caller_id, move |descriptor| match fields {
            RefreshedFields::Permissions => update_permissions(descriptor, deadline),
            RefreshedFields::LinkCount => raise_link_count(descriptor, deadline),
        });
        tokio::time::timeout_at(deadline.into(), thread).await?
    }

    async fn refresh_size(&self, inode: InodeNumber, caller_id: u32) -> io::Result<u64> {
        self.own_mount.use_kernel_inode(InodeUse { inode, is_refresh: true }, caller_id, request_size).await
    }

    async fn read_cached_size(&self, inode: InodeNumber, caller_id: u32) -> io::Result<u64> {
        let read = |descriptor: BorrowedFd<'_>| read_size(descriptor, AtFlags::STATX_DONT_SYNC);
        self.own_mount.use_kernel_inode(InodeUse { inode, is_refresh: false }, caller_id, read).await
    }

    async fn request_assignment(&self, inode: InodeNumber, caller_id: u32) -> io::Result<()> {
        let change_nothing = |descriptor: BorrowedFd<'_>| {
            Ok(rustix::fs::chownat(descriptor, "", None, None, AtFlags::EMPTY_PATH)?)
        };
        self.own_mount
            .use_kernel_inode(InodeUse { inode, is_refresh: false }, caller_id, change_nothing)
            .await
    }

    async fn lock_and_unlock_inode(&self, inode: InodeNumber) -> io::Result<()> {
        let remove_xattr = |descriptor: BorrowedFd<'_>| {
            let _ = rustix::fs::removexattr(get_reopening_path(descriptor), LOCK_XATTR_NAME);
            Ok(())
        };
        self.own_mount.use_kernel_inode(InodeUse { inode, is_refresh: false }, 0, remove_xattr).await
    }

    async fn sync_pages(&self, inode: InodeNumber, open_timeout: Duration) -> io::Result<()> {
        self.own_mount.sync_pages(inode, open_timeout).await
    }

    async fn run_page_command(&self, inode: InodeNumber, command: PageCommand) -> io::Result<()> {
        self.barrier_processes.clone().run_command(self.own_mount.clone(), inode, command).await
    }

    async fn evict_pages(&self) {
        self.own_mount.evict_pages().await
    }

    fn cache_alias_directory(&self) {
        self.own_mount.cache_alias_directory()
    }

    async fn wait_for_alias_walks(&self) {
        self.own_mount.wait_for_alias_walks().await
    }

    async fn drop_unused_dentries(&self) -> io::Result<()> {
        self.own_mount.drop_unused_dentries().await
    }

    async fn find_root_path(&self) -> io::Result<RootPath> {
        self.own_mount.find_root().await
    }

    async fn lookup_path(&self, root_path: RootPath, path: PathBuf, timeout: Duration) {
        let lookup = (self.own_mount.clone())
            .run_own_thread(move |own_mount, _| Ok(own_mount.open_path(&root_path, &path).map(drop)?));
        let _ = tokio::time::timeout(timeout, tokio::spawn(lookup)).await;
    }

    async fn move_dentry(
        &self,
        root_path: RootPath,
        path: PathBuf,
        timeout: Duration,
    ) -> Result<InodeNumber, MoveError> {
        self.own_mount.move_dentry(root_path, path, timeout).await
    }

    async fn exchange_dentries(&self, locations: [Location; 2]) -> io::Result<()> {
        self.own_mount.exchange_dentries(locations, self.options.read_only).await
    }

    async fn list_working_directories(&self) -> HashSet<InodeNumber> {
        let own_mount = self.own_mount.clone();
        let identify = move |path: PathBuf| own_mount.identify_own_inode(rustix::fs::CWD, path.join("cwd"));
        run_without_descriptors(move || list_processes().filter_map(identify).collect())
            .await
            .unwrap_or_default()
    }

    async fn list_descriptor_inodes(&self) -> Option<HashSet<InodeNumber>> {
        let own_mount = self.own_mount.clone();
        tokio::task::spawn_blocking(move || own_mount.list_descriptor_inodes()).await.ok()
    }

    fn list_submount_paths(&self) -> Option<Vec<PathBuf>> {
        self.own_mount.list_submount_paths()
    }
}
