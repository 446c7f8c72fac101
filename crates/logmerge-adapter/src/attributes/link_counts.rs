//! Keeps the kernel's link count of a file above 0 while the file has a name. At 0, `link` fails without a request.
//!
//! After an UNLINK, or a RENAME over a name, the kernel decrements its copy of the count when the caller next runs. That
//! copy may lack another node's link, or come from a reply that already reflects the removal. So if links remain:
//!
//! 1. The removal is **pending** until its caller has run. The kernel is made to discard the attributes of each
//!    request that overlaps it. `stat` still returns them.
//! 2. A reply that must not be discarded has one more link.
//! 3. If the kernel's count may be below 2, a thread of this process has it apply such a reply before the removal is
//!    answered.
//!
//! See `journal/kernel-link-count.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_fs::{Attributes, FileSystem, InodeNumber};
use logmerge_runtime::HashMap;
use tokio::runtime::Handle;

use super::KernelAttributes;
use crate::port::{POLL_INTERVAL, Port, Progress, RefreshedFields};
use crate::sharded::Sharded;

/// Also precedes the first probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Limits `wait_for_own_threads`, since such a thread may wait for a page.
const MAX_INVALIDATION_DELAY: Duration = Duration::from_millis(50);

/// The start time of each inode's pending removal. The kernel locks the inode, so a removal ends the previous one.
/// An entry lasts at most a lease after its reply (I12).
#[derive(Default)]
pub struct PendingRemovals(Sharded<HashMap<InodeNumber, Instant>>);

impl PendingRemovals {
    pub fn contains(&self, inode: InodeNumber) -> bool {
        self.0.lock_shard(inode).contains_key(&inode)
    }
}

/// Must be dropped after the reply to the removal has been written.
pub struct RemovalGuard {
    removals: Arc<PendingRemovals>,
    port: Arc<dyn Port>,
    runtime: Handle,
    lease: Duration,
    inode: InodeNumber,
    thread_id: u32,
    start_time: Instant,
}

impl Drop for RemovalGuard {
    fn drop(&mut self) {
        let (removals, &mut Self { lease, inode, thread_id, start_time, .. }) =
            (self.removals.clone(), &mut *self);
        let port = self.port.clone();
        self.runtime.spawn(async move {
            let is_latest = |shard: &HashMap<_, _>| shard.get(&inode) == Some(&start_time);
            let progress = async {
                tokio::time::sleep(PROBE_INTERVAL).await;
                let is_pending = || is_latest(&removals.0.lock_shard(inode));
                port.wait_for_progress(thread_id, Progress::AppliedReply, PROBE_INTERVAL, &is_pending).await;
            };
            let _ = tokio::time::timeout(lease, progress).await;
            let mut shard = removals.0.lock_shard(inode);
            if is_latest(&shard) {
                shard.remove(&inode);
            }
        });
    }
}

impl KernelAttributes {
    /// Call it before answering a request that has removed a name of the kernel's `inode`, which still has another.
    pub async fn prepare_removal_reply(&self, caller: &FileSystem, inode: InodeNumber) -> RemovalGuard {
        let (removals, thread_id, start_time) =
            (self.pending_removals.clone(), caller.caller().id, Instant::now());
        removals.0.lock_shard(inode).insert(inode, start_time);
        let (runtime, lease) = (Handle::current(), caller.environment().settings.lease);
        let guard =
            RemovalGuard { removals, port: self.port.clone(), runtime, lease, inode, thread_id, start_time };
        self.port.invalidate_attributes(inode);
        // Every reply that the kernel has applied is recorded by now.
        if self.permissions.update_min_link_count(inode, |count| count.saturating_sub(1)) == 0
            && let Err(error) = self.port.refresh_inode(inode, thread_id, RefreshedFields::LinkCount).await
        {
            tracing::warn!(%inode, %error, "link count refresh failed");
        }
        guard
    }

    /// `is_discardable` is false for CREATE, whose reply the kernel always applies.
    pub async fn protect_link_count(
        &self,
        thread_id: u32,
        attributes: &mut Attributes,
        is_discardable: bool,
    ) {
        let inode = attributes.inode;
        if self.port.get_use(thread_id).is_some_and(|usage| usage.inode == inode && !usage.is_refresh) {
            self.port.invalidate_attributes(inode);
            return;
        }
        if !self.pending_removals.contains(inode) {
            return;
        }
        if is_discardable && !self.port.is_own_thread(thread_id) {
            Box::pin(self.wait_for_own_threads(inode)).await;
            self.port.invalidate_attributes(inode);
        } else {
            // The refresh must also end if another node has since removed the last link.
            attributes.link_count = attributes.link_count.max(1).saturating_add(1);
        }
    }

    /// Frequent invalidations would make the kernel discard every reply to a refresh of the count, size or permissions.
    pub(super) async fn wait_for_own_threads(&self, inode: InodeNumber) {
        let deadline = Instant::now() + MAX_INVALIDATION_DELAY;
        while self.port.is_refreshing(inode) && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
