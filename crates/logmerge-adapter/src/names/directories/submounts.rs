//! Keeps the mounts below a directory that another node has moved.
//!
//! The kernel detaches them, in every mount namespace, if a revalidation of the directory's old name fails, or if a RMDIR or
//! RENAME of it fails with `ENOENT`. So the old name is confirmed, and the caller's next request restarts its system call.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use logmerge_fs::{InodeNumber, MAX_NAME_BYTES};
use logmerge_runtime::HashSet;

use super::KernelDirectories;
use super::moved_directories::CachedDirectory;
use crate::port::{Dentry, KernelPath, Port};

const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// Whether the thread's LOOKUP is the revalidation of a dentry. `None` if its stack does not show that.
pub async fn is_revalidating(port: &dyn Port, thread_id: u32) -> Option<bool> {
    Some(port.wait_for_lookup_stack(thread_id).await?.is_in(KernelPath::Revalidation))
}

impl KernelDirectories {
    /// Call it in a LOOKUP of `name`, which `directory` or its dentry has left. Returns whether the reply must name it nevertheless.
    pub async fn protect_submounts(
        self: &Arc<Self>,
        thread_id: u32,
        CachedDirectory { directory, has_name }: CachedDirectory,
        (parent, name): (InodeNumber, &OsStr),
    ) -> bool {
        if !is_revalidating(&*self.port, thread_id).await.unwrap_or(has_name)
            || !self.has_submounts(directory).await
        {
            return false;
        }
        if !self.locations.try_block_move(thread_id, (directory, (parent, name.to_owned()))) {
            self.restart_at_next_request(thread_id, directory).await;
            // The notification may have been lost.
            if !self.has_path_update() {
                self.start_path_updates(HashSet::from_iter([directory]));
            }
        }
        true
    }

    /// Whether the thread's LOOKUP is known to revalidate a dentry with submounts, which an error reply would detach.
    pub async fn is_revalidating_submounts(self: &Arc<Self>, thread_id: u32, directory: InodeNumber) -> bool {
        self.has_found_submounts()
            && is_revalidating(&*self.port, thread_id).await == Some(true)
            && self.has_submounts(directory).await
    }

    pub fn has_found_submounts(&self) -> bool {
        self.has_found_submounts.load(Ordering::SeqCst)
    }

    /// Call it when another node is about to move a directory. No lookup of its old name may follow.
    pub fn start_submount_scan(self: &Arc<Self>) {
        let mut last_time = self.last_scan_time.lock();
        if last_time.is_none_or(|time| time.elapsed() > MIN_SCAN_INTERVAL) {
            *last_time = Some(Instant::now());
            let state = self.clone();
            tokio::spawn(async move { tokio::task::spawn_blocking(move || state.scan_submounts()).await });
        }
    }

    fn scan_submounts(&self) -> Option<Vec<PathBuf>> {
        let paths = self.port.list_submount_paths();
        self.has_found_submounts
            .store(paths.as_ref().is_none_or(|paths| !paths.is_empty()), Ordering::SeqCst);
        paths
    }

    /// Whether `directory` is still in the mounted tree, and may be or contain a mount point.
    pub async fn has_submounts(self: &Arc<Self>, directory: InodeNumber) -> bool {
        if !self.is_linked(directory).await {
            return false;
        }
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        let state = self.clone();
        let scan = tokio::task::spawn_blocking(move || {
            let Self { locations, port, .. } = &*state;
            // The dentry may move during the scan.
            locations.start_update(directory);
            let paths = state.scan_submounts();
            let has_submounts = paths.is_none_or(|paths| {
                paths.iter().any(|path| locations.may_traverse(port.root(), path, directory))
            });
            locations.finish_update(directory);
            has_submounts
        });
        scan.await.unwrap_or_default()
    }

    /// Returns when each of `thread_ids` has slept or used CPU time, or after an eighth of the lease.
    pub(super) async fn wait_for_threads(&self, thread_ids: Vec<u32>) {
        let timeout = self.file_system.environment().settings.lease / 8;
        self.port.wait_for_threads(thread_ids, Some(timeout)).await;
    }

    /// Returns when this process has started the LOOKUP for each dentry that any thread has found so far.
    pub async fn wait_for_revalidations(&self) {
        self.wait_for_threads(self.port.list_all_threads().await).await;
        let port = self.port.clone();
        let _ = tokio::spawn(async move { port.wait_for_queued_requests().await }).await;
    }

    /// Moves `dentry`, which has submounts, away from a name in the new path of `blocked_directory`.
    pub(super) async fn displace_dentry(
        self: &Arc<Self>,
        dentry: Dentry,
        blocked_directory: InodeNumber,
        deadline: Instant,
    ) {
        let (_guard, directory) = (self.displacement_lock.lock().await, dentry.0);
        self.locations.start_update(directory);
        self.expire_moved_name(directory).await;
        let is_displaced = match self.move_to_current_path(directory, deadline).await {
            Ok(()) => true,
            Err(other) => {
                other.0 == blocked_directory
                    && self.try_exchange_dentries([dentry.clone(), other], deadline).await
            }
        };
        if !is_displaced && self.move_to_temporary_name(dentry).await.is_some() {
            self.start_path_updates(HashSet::from_iter([directory]));
        }
        self.locations.finish_update(directory);
    }

    /// Call it before the dentry of `directory` may move other than by a local rename. A TTL would move with it.
    pub async fn expire_moved_name(&self, directory: InodeNumber) {
        self.locations.record_remote_move(directory);
        self.ttls.expire_name(directory).await;
    }

    /// Whether `directory` has a name.
    pub async fn is_linked(&self, directory: InodeNumber) -> bool {
        self.file_system.get_parent(directory).await.is_ok()
    }

    /// Frees the old name for another directory, if the new name is not free either.
    /// Returns `None` if it has left the dentry alone.
    async fn move_to_temporary_name(&self, (directory, (parent, old_name)): Dentry) -> Option<()> {
        // Too long to be the name of a file.
        let name = format!("{:_<1$}", directory.0, MAX_NAME_BYTES + 1);
        let root_path = self.port.find_root_path().await.ok()?;
        let path = self.locations.get_relative_path(self.port.root(), parent)?.join(&name);
        self.locations.try_change_name(directory, (parent, old_name), name.into()).then_some(())?;
        let timeout = self.file_system.environment().settings.lease / 8;
        self.port.lookup_path(root_path, path, timeout).await;
        Some(())
    }
}
