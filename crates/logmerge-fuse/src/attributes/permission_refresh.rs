//! Makes the kernel's permission check use the mode and owner that another node has set (P6).
//!
//! The kernel discards the attributes of a reply if a write or an invalidation of that inode overlapped the request,
//! and then checks permissions against its old copy. So a LOOKUP or GETATTR that finds changed permissions first waits
//! for a **refresh**: a thread of this process repeats `statx` until the kernel's copy is current, while writes to the
//! inode wait. The kernel then discards every older reply.
//!
//! See `journal/permission-refresh.md`.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use logmerge_fs::{Attributes, InodeNumber, Result};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags};

use crate::dispatch::Context;
use crate::files::Assignment;
use crate::own_mount::read_status;

/// Inodes in each of the table's two generations (I12). An inode in neither has no request that could overlap another.
const GENERATION_INODE_COUNT: usize = 1 << 13;
/// The kernel sends one write of a file at a time, and a refresh needs one GETATTR between two of them.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(10);

/// The mode bits, uid and gid.
type Permissions = [u32; 3];
/// Locked during a refresh. The value is whether the refresh has run.
type Refresh = Arc<tokio::sync::Mutex<bool>>;

fn get_permissions(attributes: &Attributes) -> Option<Permissions> {
    Some([attributes.permissions, attributes.uid, attributes.gid])
}

struct TrackedInode {
    /// Those of the last reply, if known.
    permissions: Option<Permissions>,
    /// Set while the kernel may have other permissions.
    refresh: Option<Refresh>,
    /// A lower bound of the kernel's link count (see `link_counts`).
    min_link_count: u32,
}

/// The recently used inodes.
#[derive(Default)]
struct InodeTable {
    current: HashMap<InodeNumber, TrackedInode>,
    previous: HashMap<InodeNumber, TrackedInode>,
}

impl InodeTable {
    fn get_or_insert(&mut self, inode: InodeNumber, attributes: Option<&Attributes>) -> &mut TrackedInode {
        if self.current.len() >= GENERATION_INODE_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.entry(inode).or_insert_with(|| {
            self.previous.remove(&inode).unwrap_or(TrackedInode {
                permissions: attributes.and_then(get_permissions),
                refresh: None,
                min_link_count: attributes.map_or(0, |attributes| attributes.link_count),
            })
        })
    }
}

#[derive(Default)]
pub struct KernelPermissions {
    inodes: Mutex<InodeTable>,
    started_refresh_count: AtomicU64,
}

impl KernelPermissions {
    /// Records the attributes of a reply. Returns the pending refresh, if the kernel may have other permissions.
    pub fn record_reply(&self, attributes: &Attributes) -> Option<Refresh> {
        let (permissions, mut inodes) = (get_permissions(attributes), self.inodes.lock());
        let tracked = inodes.get_or_insert(attributes.inode, Some(attributes));
        tracked.min_link_count = tracked.min_link_count.min(attributes.link_count);
        if tracked.permissions != permissions {
            *tracked = TrackedInode { permissions, refresh: Some(Refresh::default()), ..*tracked };
        }
        tracked.refresh.clone()
    }

    /// If `inode` has left the table, makes its next reply start a refresh.
    pub fn track_inode(&self, inode: InodeNumber) {
        self.inodes.lock().get_or_insert(inode, None);
    }

    /// Records the reply to a `chmod` or `chown` on this node, which the kernel never discards.
    pub fn record_local_change(&self, attributes: &Attributes) {
        self.inodes.lock().get_or_insert(attributes.inode, None).permissions = get_permissions(attributes);
        self.update_min_link_count(attributes.inode, |count| count.min(attributes.link_count));
    }

    /// Returns the new bound.
    pub fn update_min_link_count(&self, inode: InodeNumber, update: impl FnOnce(u32) -> u32) -> u32 {
        let mut inodes = self.inodes.lock();
        let tracked = inodes.get_or_insert(inode, None);
        tracked.min_link_count = update(tracked.min_link_count);
        tracked.min_link_count
    }

    /// Call it before each write to `inode`. The wait is limited, because after it has applied new attributes the kernel
    /// may wait for a page that this write has locked.
    pub async fn wait_for_refresh(&self, inode: InodeNumber) {
        let refresh = self.inodes.lock().get_or_insert(inode, None).refresh.clone();
        if let Some(refresh) = refresh {
            drop(tokio::time::timeout(MAX_WRITE_DELAY, refresh.lock()).await);
        }
    }
}

/// Requests the attributes of `descriptor` until the kernel's copy has the permissions of a reply.
fn update_permissions(descriptor: BorrowedFd<'_>, deadline: Instant) -> io::Result<()> {
    let read_permissions = |sync_flag| {
        read_status(descriptor, sync_flag, StatxFlags::BASIC_STATS)
            .map(|status| (status.stx_mode, status.stx_uid, status.stx_gid))
    };
    while read_permissions(AtFlags::STATX_FORCE_SYNC)? != read_permissions(AtFlags::STATX_DONT_SYNC)? {
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    Ok(())
}

impl Context {
    /// Returns when the kernel's permissions are no older than `attributes`. Without `is_reachable`, leaves the refresh to
    /// the GETATTR of the next permission check.
    pub async fn refresh_permissions(&self, attributes: &Attributes, is_reachable: bool) {
        if let Some(refresh) = self.state.permissions.record_reply(attributes)
            && !self.state.own_threads.contains(self.thread_id())
        {
            // Withdraws this request's offered items, so its reply has no TTL and no revocation waits for it.
            self.state.metadata_cache.confirm_reply(self.thread_id());
            if is_reachable {
                Box::pin(self.run_refresh(attributes.inode, refresh)).await;
            }
        }
    }

    /// Runs `change` for a SETATTR or LINK, whose reply the kernel applies whenever the caller next runs, even over newer
    /// attributes. The result includes every earlier refresh, and later ones wait until it has been applied.
    pub async fn prepare_attribute_assignment(
        &self,
        change: impl Future<Output = Result<Assignment>>,
    ) -> Result<Assignment> {
        let count_refreshes = || self.state.permissions.started_refresh_count.load(Ordering::SeqCst);
        let refresh_count = count_refreshes();
        let mut assignment @ Assignment { attributes, .. } = change.await?;
        if count_refreshes() != refresh_count {
            // This caller has no thread id, so nothing is offered to the metadata cache.
            let result =
                Box::pin(self.state.file_system.get_attributes_for_walk(attributes.inode, false)).await;
            let Attributes { permissions, uid, gid, .. } = result.map_or(attributes, |(current, _)| current);
            assignment.attributes = Attributes { permissions, uid, gid, ..attributes };
        }
        Ok(assignment)
    }

    /// Returns when no SETATTR or LINK reply can give `inode` permissions that are older than this call.
    pub async fn wait_for_assignments(&self, inode: InodeNumber) {
        self.state.permissions.started_refresh_count.fetch_add(1, Ordering::SeqCst);
        self.state.files.caches.wait_for_assignments(inode).await;
    }

    async fn run_refresh(&self, inode: InodeNumber, refresh: Refresh) {
        let mut has_run = refresh.lock().await;
        if *has_run {
            return;
        }
        self.wait_for_assignments(inode).await;
        if let Err(error) = self.refresh_kernel_inode(inode, update_permissions).await {
            tracing::warn!(%inode, %error, "permission refresh failed");
        }
        *has_run = true;
        let mut inodes = self.state.permissions.inodes.lock();
        inodes.get_or_insert(inode, None).refresh.take_if(|pending| Arc::ptr_eq(pending, &refresh));
    }
}
