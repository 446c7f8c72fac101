//! Coherence of the kernel's page cache, which serves mappings and, on older kernels, ordinary reads.
//!
//! 1. Pages exist only for an open file whose lock this client holds: an open drops older pages, and the client
//!    calls [`PageCache::invalidate_pages`] before a release, repeating it if pages were filled meanwhile.
//! 2. Pages that can become dirty are read under the exclusive lock, so their writeback waits for no other node.
//! 3. An invalidation is a series of passes over the file. A pass waits for each page that an unanswered READ or
//!    WRITE (a **fill**) has locked, and then drops it. So a fill that arrived before a pass began is harmless.
//! 4. A fill that arrives during a pass may or may not be in its way. It waits briefly; if the pass is then still
//!    running, it is answered and another pass follows. Fills also wait between passes and just after the last
//!    one, so that a process that keeps faulting falls under 3 and the series ends.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use fuser::{INodeNo, Notifier};
use logmerge_fs::{InodeNumber, PageCache, ReadMode, WriteMode};
use logmerge_runtime::{Counter, Environment, HashMap};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::dispatch::MountState;

/// 2 ms at the default lease.
const FILL_DELAYS_PER_LEASE: u32 = 5000;

#[derive(Clone, Copy, Default)]
struct InodePages {
    /// Handles opened `O_RDWR`, which a shared writable mapping requires.
    mappable_handle_count: u32,
    invalidation_count: u32,
    started_pass_count: u64,
    running_pass_count: u32,
    /// Fills that arrived during a pass and were answered during it.
    refill_count: u64,
    /// The client's fence count at the first fill since the last invalidation.
    fill_fence_count: Option<u64>,
}

pub struct KernelPageCache {
    notifier: OnceLock<Notifier>,
    /// Only inodes with a nonzero count.
    inodes: Mutex<HashMap<InodeNumber, InodePages>>,
    fill_delay: Duration,
    invalidation_counter: Counter,
}

/// Counts one `O_RDWR` handle until it is dropped.
pub struct MappableHandle(Arc<KernelPageCache>, InodeNumber);

impl Drop for MappableHandle {
    fn drop(&mut self) {
        self.0.update_pages(self.1, |pages| pages.mappable_handle_count -= 1);
    }
}

impl KernelPageCache {
    pub fn new(environment: &Environment) -> Self {
        Self {
            notifier: OnceLock::new(),
            inodes: Mutex::default(),
            fill_delay: environment.settings.lease / FILL_DELAYS_PER_LEASE,
            invalidation_counter: environment
                .metrics
                .register_metric("fuse_page_invalidations", "Invalidations of one file's kernel pages"),
        }
    }

    pub fn set_notifier(&self, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
    }

    async fn run_pass(&self, inode: InodeNumber) {
        let Some(notifier) = self.notifier.get().cloned() else { return };
        let result = tokio::task::spawn_blocking(move || notifier.inval_inode(INodeNo(inode.0), 0, 0)).await;
        if let Ok(Err(error)) = result {
            tracing::warn!(%inode, %error, "page invalidation failed");
        }
        self.invalidation_counter.inc();
    }

    fn get_pages(&self, inode: InodeNumber) -> InodePages {
        self.inodes.lock().get(&inode).copied().unwrap_or_default()
    }

    /// Returns the updated value.
    fn update_pages(&self, inode: InodeNumber, update: impl FnOnce(&mut InodePages)) -> InodePages {
        let mut inodes = self.inodes.lock();
        let mut pages = inodes.remove(&inode).unwrap_or_default();
        update(&mut pages);
        if pages.mappable_handle_count > 0 || pages.invalidation_count > 0 {
            inodes.insert(inode, pages);
        }
        pages
    }

    pub fn register_mappable_handle(self: &Arc<Self>, inode: InodeNumber) -> MappableHandle {
        self.update_pages(inode, |pages| pages.mappable_handle_count += 1);
        MappableHandle(self.clone(), inode)
    }

    /// Called before a fill. Returns `Direct` if an invalidation in progress is certain to drop its pages.
    pub async fn prepare_fill(&self, inode: InodeNumber) -> ReadMode {
        let mut pages = self.get_pages(inode);
        let pass_count_at_arrival = pages.started_pass_count;
        while pages.invalidation_count > 0 {
            sleep(self.fill_delay).await;
            pages = self.update_pages(inode, |pages| {
                pages.refill_count += u64::from(
                    pages.running_pass_count > 0 && pages.started_pass_count == pass_count_at_arrival,
                );
            });
            if pages.running_pass_count > 0 {
                return ReadMode::Direct;
            }
        }
        if pages.mappable_handle_count > 0 { ReadMode::WritablePages } else { ReadMode::CleanPages }
    }

    pub fn record_fill(&self, inode: InodeNumber, fence_count: u64) {
        self.update_pages(inode, |pages| {
            pages.fill_fence_count = pages.fill_fence_count.or(Some(fence_count))
        });
    }

    pub fn get_writeback_mode(&self, inode: InodeNumber, offset: u64, fence_count: u64) -> WriteMode {
        let pages = self.get_pages(inode);
        let fence_count = pages.fill_fence_count.unwrap_or(fence_count);
        WriteMode::Writeback { offset, fence_count, is_revocation: pages.invalidation_count > 0 }
    }

    async fn invalidate_inode(self: Arc<Self>, inode: InodeNumber) {
        self.update_pages(inode, |pages| pages.invalidation_count += 1);
        loop {
            let before = self.update_pages(inode, |pages| {
                pages.started_pass_count += 1;
                pages.running_pass_count += 1;
            });
            self.run_pass(inode).await;
            if self.update_pages(inode, |pages| pages.running_pass_count -= 1).refill_count
                == before.refill_count
            {
                break;
            }
            sleep(self.fill_delay).await;
        }
        self.update_pages(inode, |pages| pages.fill_fence_count = None);
        tokio::spawn(async move {
            sleep(self.fill_delay).await;
            self.update_pages(inode, |pages| pages.invalidation_count -= 1);
        });
    }
}

#[async_trait]
impl PageCache for MountState {
    async fn invalidate_pages(&self, inodes: Vec<InodeNumber>) {
        for inode in inodes {
            self.page_cache.clone().invalidate_inode(inode).await;
        }
    }
}
