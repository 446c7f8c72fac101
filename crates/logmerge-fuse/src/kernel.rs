//! The calls from the library to the kernel.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use logmerge_fs::{InodeNumber, Kernel, SizeRaise};
use logmerge_runtime::HashSet;
use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::dispatch::MountState;
use crate::moved_directories::move_dentry;

/// The working directories, on the mount at `mount_point`, of the processes that this one may inspect.
fn list_working_directories(mount_point: &Path) -> Option<HashSet<InodeNumber>> {
    // `STATX_DONT_SYNC` sends no request.
    let identify_file = |path: &Path| {
        let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        Some(((status.stx_dev_major, status.stx_dev_minor), InodeNumber(status.stx_ino)))
    };
    let (mount_device, _) = identify_file(mount_point)?;
    let directories =
        std::fs::read_dir("/proc").ok()?.filter_map(|entry| identify_file(&entry.ok()?.path().join("cwd")));
    Some(directories.filter_map(|(device, inode)| (device == mount_device).then_some(inode)).collect())
}

#[async_trait]
impl Kernel for MountState {
    async fn invalidate_pages(&self, inodes: Vec<InodeNumber>) {
        for inode in inodes {
            self.page_cache.clone().invalidate_inode(inode).await;
            self.sizes.wait_for_refresh(inode).await;
        }
    }

    fn raise_size(self: Arc<Self>, inode: InodeNumber, size_bytes: u64) -> SizeRaise {
        let raise = self.sizes.apply_announcement(inode, size_bytes);
        Box::pin(async move {
            // The last reference must not be dropped under the client's mutex.
            drop(self);
            raise.await
        })
    }

    async fn invalidate_range(&self, inode: InodeNumber, bytes: Range<u64>) {
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        self.page_cache.run_pass(inode, bytes.start, bytes.end - bytes.start).await;
    }

    async fn deliver_closes(&self, has_closed_descriptor: bool) {
        // Without FLUSH requests, no closed descriptor is reported.
        if has_closed_descriptor || self.options.local_posix_locks {
            let thread_count = self.options.thread_count.expect("mount sets thread_count");
            self.request_barrier.wait_for_queued_requests(&self.mount_point, thread_count).await;
        }
    }

    /// `getcwd` reads dentries without a request, and only a lookup of its new path moves a dentry.
    async fn update_directories(&self, moved: Vec<InodeNumber>) {
        let moved = self.directory_locations.filter_known(moved);
        if moved.is_empty() {
            return;
        }
        let mount_point = self.mount_point.clone();
        let listing = tokio::task::spawn_blocking(move || list_working_directories(&mount_point)).await;
        for directory in listing.ok().flatten().unwrap_or_default() {
            let get_old_name =
                |directory| self.directory_locations.get_location(directory).map(|(_, name)| name);
            if self.directory_locations.is_within(directory, &moved)
                && let Ok(path) = self.file_system.find_directory_path(directory, get_old_name).await
            {
                move_dentry(self.mount_point.join(path), self.file_system.environment().settings.lease / 4)
                    .await;
            }
        }
    }
}
