//! Keeps the kernel's link count of a file above 0 while the file has a name. At 0, `link` fails without a request.
//!
//! After an UNLINK, or a RENAME over a name, the kernel decrements its copy of the count when the caller next runs. That
//! copy may lack another node's link, or come from a reply that already reflects the removal. So if links remain:
//!
//! 1. The removal is **pending** until its caller has run. The kernel is made to discard the attributes of each
//!    request that overlaps it. `stat` still returns them.
//! 2. A reply that must not be discarded has one more link and no TTL.
//! 3. If the kernel's count may be below 2, a thread of this process has it apply such a reply before the removal is
//!    answered.
//!
//! See `journal/kernel-link-count.md`.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_format::Key;
use logmerge_fs::{Attributes, FileType, InodeNumber};
use logmerge_runtime::HashMap;
use parking_lot::RwLock;
use rustix::fs::{AtFlags, StatxFlags};

use crate::dispatch::{Context, MountState};
use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::ProgressProbe;
use crate::names::resolved_names::ResolvedName;
use crate::own_mount::read_status;

/// Also precedes the first probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Limits `wait_for_own_threads`, since such a thread may wait for a page.
const MAX_INVALIDATION_DELAY: Duration = Duration::from_millis(50);

/// The start time of each inode's pending removal. The kernel locks the inode, so a removal ends the previous one.
/// An entry lasts at most a lease after its reply (I12).
#[derive(Default)]
pub struct PendingRemovals(RwLock<HashMap<InodeNumber, Instant>>);

/// Must be dropped after the reply to the removal has been written.
pub struct RemovalGuard {
    state: Arc<MountState>,
    inode: InodeNumber,
    thread_id: u32,
    start_time: Instant,
}

impl Drop for RemovalGuard {
    fn drop(&mut self) {
        let (state, &mut Self { inode, thread_id, start_time, .. }) = (self.state.clone(), &mut *self);
        self.state.runtime.spawn(async move {
            let removals = &state.pending_removals.0;
            let is_latest = |removals: &HashMap<_, _>| removals.get(&inode) == Some(&start_time);
            let progress = async {
                tokio::time::sleep(PROBE_INTERVAL).await;
                ProgressProbe::new(thread_id)
                    .wait_while(PROBE_INTERVAL, || is_latest(&removals.read()))
                    .await;
            };
            let _ = tokio::time::timeout(state.file_system.environment().settings.lease, progress).await;
            let mut removals = removals.write();
            if is_latest(&removals) {
                removals.remove(&inode);
            }
        });
    }
}

/// Requests the attributes of `descriptor` until the kernel's link count is at least 2.
fn raise_link_count(descriptor: BorrowedFd<'_>, deadline: Instant) -> io::Result<()> {
    while read_status(descriptor, AtFlags::STATX_DONT_SYNC, StatxFlags::NLINK)?.stx_nlink < 2 {
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        read_status(descriptor, AtFlags::STATX_FORCE_SYNC, StatxFlags::NLINK)?;
    }
    Ok(())
}

impl Context {
    /// Call it before answering a request that removed a name, under which the kernel has `resolved`. `removed` is the inode
    /// that had the name, after the removal.
    pub async fn prepare_removal_reply(
        &self,
        resolved: ResolvedName,
        removed: Option<Attributes>,
    ) -> Option<RemovalGuard> {
        let attributes = match resolved {
            ResolvedName::File(inode) if removed.is_none_or(|removed| removed.inode != inode) => {
                Box::pin(self.file_system.get_attributes(inode)).await.ok()
            }
            _ => removed,
        };
        if let Some(directory) = attributes.filter(|attributes| attributes.file_type == FileType::Directory) {
            self.state.directory_locations.record_removal(directory.inode);
        }
        let inode = attributes.filter(|attributes| attributes.link_count > 0)?.inode;
        let (state, thread_id, start_time) = (&self.state, self.thread_id(), Instant::now());
        state.pending_removals.0.write().insert(inode, start_time);
        let guard = RemovalGuard { state: state.clone(), inode, thread_id, start_time };
        state.metadata_cache.invalidate_attributes(&Key::for_inode(inode));
        // Every reply that the kernel has applied is recorded by now.
        if state.permissions.update_min_link_count(inode, |count| count.saturating_sub(1)) > 0 {
            return Some(guard);
        }
        if let Err(error) = Box::pin(self.refresh_kernel_inode(inode, raise_link_count)).await {
            tracing::warn!(%inode, %error, "link count refresh failed");
        }
        Some(guard)
    }

    /// Returns the attributes to reply with. `is_discardable` is false for CREATE, whose reply the kernel always applies.
    pub async fn protect_link_count(&self, mut attributes: Attributes, is_discardable: bool) -> Attributes {
        let MountState { pending_removals, own_threads, metadata_cache, .. } = &*self.state;
        let is_pending = pending_removals.0.read().contains_key(&attributes.inode);
        if own_threads
            .get_use(self.thread_id())
            .is_some_and(|usage| usage.inode == attributes.inode && !usage.is_refresh)
        {
            metadata_cache.invalidate_attributes(&Key::for_inode(attributes.inode));
        } else if is_discardable && is_pending && !own_threads.contains(self.thread_id()) {
            Box::pin(self.wait_for_own_threads(attributes.inode)).await;
            metadata_cache.invalidate_attributes(&Key::for_inode(attributes.inode));
        } else if is_pending {
            // Withdraws this request's offered items, so its reply has no TTL.
            metadata_cache.confirm_reply(self.thread_id());
            // `raise_link_count` must also end if another node has since removed the last link.
            attributes.link_count = attributes.link_count.max(1).saturating_add(1);
        }
        attributes
    }

    /// Frequent invalidations would make the kernel discard every reply to a refresh of the count, size or permissions.
    async fn wait_for_own_threads(&self, inode: InodeNumber) {
        let deadline = Instant::now() + MAX_INVALIDATION_DELAY;
        while self.state.own_threads.is_refreshing(inode) && Instant::now() < deadline {
            // No revocation may wait for this request's offered items.
            self.state.metadata_cache.confirm_reply(self.thread_id());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
