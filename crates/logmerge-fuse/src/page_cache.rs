//! Coherence of the kernel's page cache, which serves mappings and, on older kernels, ordinary reads.
//!
//! 1. Pages exist only for an open file whose lock this client holds: an open drops older pages, and the client
//!    calls [`PageCache::invalidate_pages`] before a release, repeating it if pages were filled meanwhile.
//! 2. Pages that can become dirty are read under the exclusive lock, so their writeback waits for no other node.
//! 3. An invalidation waits for the page that an unanswered READ or WRITE has locked, so neither may wait for the
//!    invalidation. They are only delayed briefly, which lets an invalidation finish under a stream of faults.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use fuser::{INodeNo, Notifier};
use logmerge_fs::{InodeNumber, PageCache, ReadMode, WriteMode};
use logmerge_runtime::{Counter, Environment, HashMap};
use parking_lot::Mutex;

/// 5 ms at the default lease.
const FILL_DELAYS_PER_LEASE: u32 = 2000;

#[derive(Clone, Copy, Default)]
struct InodePages {
    /// Handles opened `O_RDWR`, which a shared writable mapping requires.
    mappable_handle_count: u32,
    invalidation_count: u32,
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

    fn get_pages(&self, inode: InodeNumber) -> InodePages {
        self.inodes.lock().get(&inode).copied().unwrap_or_default()
    }

    fn update_pages(&self, inode: InodeNumber, update: impl FnOnce(&mut InodePages)) {
        let mut inodes = self.inodes.lock();
        let pages = inodes.entry(inode).or_default();
        update(pages);
        if pages.mappable_handle_count == 0 && pages.invalidation_count == 0 {
            inodes.remove(&inode);
        }
    }

    pub fn register_mappable_handle(self: &Arc<Self>, inode: InodeNumber) -> MappableHandle {
        self.update_pages(inode, |pages| pages.mappable_handle_count += 1);
        MappableHandle(self.clone(), inode)
    }

    /// Called before a READ or WRITE that fills pages. Returns the mode for a READ.
    pub async fn prepare_fill(&self, inode: InodeNumber) -> ReadMode {
        let pages = self.get_pages(inode);
        if pages.invalidation_count > 0 {
            tokio::time::sleep(self.fill_delay).await;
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
}

/// Counts one invalidation until it is dropped.
struct Invalidation<'a>(&'a KernelPageCache, &'a [InodeNumber]);

impl Drop for Invalidation<'_> {
    fn drop(&mut self) {
        for inode in self.1 {
            self.0.update_pages(*inode, |pages| pages.invalidation_count -= 1);
        }
    }
}

#[async_trait]
impl PageCache for KernelPageCache {
    async fn invalidate_pages(&self, inodes: Vec<InodeNumber>) {
        let Some(notifier) = self.notifier.get() else { return };
        for inode in &inodes {
            self.update_pages(*inode, |pages| pages.invalidation_count += 1);
        }
        let _invalidation = Invalidation(self, &inodes);
        for &inode in &inodes {
            let notifier = notifier.clone();
            let result =
                tokio::task::spawn_blocking(move || notifier.inval_inode(INodeNo(inode.0), 0, 0)).await;
            if let Ok(Err(error)) = result {
                tracing::warn!(%inode, %error, "page invalidation failed");
            }
            self.invalidation_counter.inc();
            self.update_pages(inode, |pages| pages.fill_fence_count = None);
        }
    }
}
