//! Coherence of the kernel's copy of each file's size and pages (P6). See `docs/internals/kernel-caches.md`.
//!
//! Page faults, `splice` and `copy_file_range` use both without a request. A file is **protected** while it is open for reading,
//! or for writing with `O_DIRECT`. Its copy is then in one of two states:
//!
//! 1. The client holds the file's lock, the kernel has the true size, and pages may be cached.
//! 2. The kernel's size is **unbounded** and it has no pages, so every access sends a request. This needs no lock, and costs
//!    other nodes nothing.
//!
//! A release leads from 1 to 2 (`invalidation`), and the next request that needs the size leads back (`restoration`). While a
//! file is open, only this process and the holder of the inode's kernel lock change its size: the kernel is made to discard any
//! other reply that would.
//!
//! No descriptor can reach the pages of a closed file, so they need no lock. The next `open` keeps them if its contents time is the same.

mod abort;
mod admission;
mod attribute_ttls;
mod change;
mod existing_opens;
mod extensions;
mod grace_period;
mod handle;
mod invalidation;
mod kernel;
mod padding_readers;
mod pages;
mod pending_reads;
mod restoration;
mod short_reads;
mod size;
mod split_writes;
mod state;
mod table;
#[cfg(test)]
mod tests;
mod time_slice;
mod truncated_appends;
mod write_back;
mod zeroing;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use logmerge_fs::{Attributes, FileSystem, FileType, InodeNumber, LockMode};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

pub use self::abort::{delay_abort, run_until_aborted};
pub use self::admission::RequestGuard;
pub use self::change::{ChangeKind, FileChange, WaitingChange, may_be_split_write};
pub use self::handle::CacheHandle;
use self::kernel::KernelAccess;
use self::pending_reads::PendingReads;
use self::size::KernelSize;
pub use self::size::is_unbounded_offset;
pub use self::state::HandleKind;
pub use self::table::CachedFile;
use self::table::FileTable;
use crate::lease::KernelTtls;
use crate::port::Port;

/// Keeps one long list of files from taking all of the mount's permits.
const MAX_CONCURRENT_FILES: usize = 16;
/// How long a reply that the kernel is to discard waits for a restoration, whose reply it would discard too.
const RESTORATION_WAIT_TIMEOUT: Duration = Duration::from_millis(50);

/// Who uses attributes that get no TTL.
#[derive(Clone, Copy, PartialEq)]
pub enum AttributeUse {
    /// Nobody, since the next access sends a GETATTR.
    Lookup,
    /// The same for a thread of this process.
    OwnLookup,
    /// The caller of `stat`.
    Stat,
    /// Nobody, but the caller then reads the kernel's size.
    SizeRead,
    /// The kernel, which is to apply them for a thread of this process.
    OwnRefresh,
}

pub struct FileCaches {
    pub pending_reads: PendingReads,
    table: FileTable,
    kernel: Arc<KernelAccess>,
    page_eviction: OnceCell<()>,
}

async fn visit_files<F: Future<Output = ()>>(files: Vec<CachedFile>, visit: impl FnMut(CachedFile) -> F) {
    futures::stream::iter(files).for_each_concurrent(MAX_CONCURRENT_FILES, visit).await
}

impl FileCaches {
    pub fn new(file_system: FileSystem, port: Arc<dyn Port>, ttls: Arc<KernelTtls>) -> Self {
        let kernel = Arc::new(KernelAccess::new(file_system, port, ttls));
        Self {
            pending_reads: PendingReads::default(),
            table: FileTable::new(&kernel),
            kernel,
            page_eviction: OnceCell::new(),
        }
    }

    pub fn get_file(&self, inode: InodeNumber) -> CachedFile {
        self.table.get_file(inode, KernelSize::UNKNOWN)
    }

    pub fn get_new_file(&self, inode: InodeNumber) -> CachedFile {
        self.table.get_file(inode, KernelSize::Known(0))
    }

    pub fn find_open_file(&self, inode: InodeNumber) -> Option<CachedFile> {
        self.table.find_file(inode).filter(|file| file.lock_state().handles().total > 0)
    }

    /// Returns the file if a mapping may have modified its pages.
    pub fn find_modifiable_file(&self, inode: InodeNumber) -> Option<CachedFile> {
        self.table.find_file(inode).filter(|file| file.lock_state().has_modifiable_pages())
    }

    /// Called for each LOOKUP, GETATTR and READDIRPLUS. If it returns `false`, the attributes must get no TTL, and must be passed
    /// to [`Self::prepare_uncached_attributes`] or be omitted.
    pub fn try_cache_attributes(&self, attributes: &Attributes) -> bool {
        attributes.file_type != FileType::Regular || self.table.try_cache_attributes(attributes)
    }

    /// Makes the kernel discard `attributes`, or makes them harmless. Keep the result until the reply has been written.
    pub async fn prepare_uncached_attributes(
        &self,
        attributes: &mut Attributes,
        usage: AttributeUse,
        thread_id: u32,
    ) -> Option<RequestGuard> {
        let (file, size_bytes) = (self.get_file(attributes.inode), attributes.size_bytes);
        // A thread that only opens the file must not apply a new mtime, which would drop the pages of every mapping.
        let is_own_open = self.kernel.port.get_use(thread_id).is_some_and(|usage| !usage.is_refresh);
        let usage = if is_own_open && file.lock_state().has_modifiable_pages() {
            AttributeUse::OwnLookup
        } else {
            usage
        };
        let mut guard = None;
        if usage == AttributeUse::Stat && file.lock_state().needs_true_size_for_stat(size_bytes) {
            file.add_caller(thread_id);
            tokio::select! {
                biased;
                result = file.admit_with_true_size(thread_id, None) => guard = result.ok(),
                () = file.wait_until(|state| state.handles().total == 0) => {}
            }
        }
        if !matches!(usage, AttributeUse::OwnLookup | AttributeUse::OwnRefresh) {
            file.confirm_thread(thread_id);
            let _ = timeout(RESTORATION_WAIT_TIMEOUT, file.wait_until(|state| !state.has_restoring_thread()))
                .await;
        }
        if matches!(usage, AttributeUse::Stat | AttributeUse::SizeRead) {
            file.wait_for_kernel_size(thread_id, |state| state.is_size_visible(size_bytes)).await;
        }
        let mut state = file.lock_state();
        attributes.allocated_bytes = state.estimate_allocated_bytes(attributes);
        match usage {
            // A restoration can outlast the last handle.
            AttributeUse::OwnRefresh if state.handles().total > 0 || state.has_restoring_thread() => {
                state.zeroing.remove_thread(thread_id);
                if state.has_restoring_thread() {
                    state.zeroing.add_restoring_thread(thread_id, size_bytes);
                }
                attributes.size_bytes = state.choose_refreshed_size(size_bytes);
            }
            _ if state.handles().total == 0 => state.size.record_discardable_reply(size_bytes),
            _ => _ = self.kernel.port.invalidate_attributes(attributes.inode),
        }
        guard
    }

    /// Called for a request other than a WRITE, whose sender holds the kernel's lock of `inode`. Keep the result while it waits.
    pub fn confirm_earlier_requests(&self, inode: InodeNumber) -> Option<WaitingChange> {
        self.table.find_file(inode).map(CachedFile::record_lock_holder)
    }

    /// Called for a REMOVEXATTR of [`LOCK_XATTR_NAME`](crate::port::LOCK_XATTR_NAME).
    pub fn handle_lock_request(&self, inode: InodeNumber) {
        self.table.find_file(inode).inspect(|file| file.lock_state().size.clear_earlier_sizes());
        self.confirm_earlier_requests(inode);
    }

    /// Returns when the kernel has applied each SETATTR and LINK reply for `inode` that was prepared before the call.
    pub async fn wait_for_assignments(&self, inode: InodeNumber) {
        let file = self.get_file(inode);
        let version = file.lock_state().size.version();
        file.wait_for_callers(|state| !state.has_unapplied_assignment() || state.size.version() != version)
            .await;
    }

    /// Whether the kernel is known to have applied the last SETATTR or LINK reply for `inode`. Call it in a LOOKUP or GETATTR of
    /// `thread_id`.
    pub async fn probe_assignment(&self, inode: InodeNumber, thread_id: u32) -> bool {
        self.get_file(inode).probe_assignment(thread_id).await
    }

    /// Returns when the kernel's copies of `inodes` need no stronger lock than `retained`.
    pub async fn release_locks(&self, inodes: &[InodeNumber], retained: Option<LockMode>) {
        let files = inodes.iter().filter_map(|inode| self.table.find_file(*inode)).collect();
        self.release_files(files, retained).await
    }

    async fn release_files(&self, files: Vec<CachedFile>, retained: Option<LockMode>) {
        let has_reachable_pages = files.iter().any(|file| file.lock_state().has_reachable_pages);
        let permits = &Semaphore::new(MAX_CONCURRENT_FILES);
        let release_file =
            |file: CachedFile| async move { file.release_lock_with_permits(retained, permits).await };
        futures::stream::iter(files).for_each_concurrent(None, release_file).await;
        if has_reachable_pages && self.kernel.port.is_connection_aborted() {
            let evict_pages =
                || async { _ = timeout(self.kernel.lease / 2, self.kernel.port.evict_pages()).await };
            Box::pin(self.page_eviction.get_or_init(evict_pages)).await;
        }
    }

    /// Called after an outage, so that later appends get their true positions.
    pub async fn restore_writable_files(&self) {
        let mut files = self.table.list_files();
        files.retain(|file| file.update_state(|state| state.is_protected() && state.handles().writable > 0));
        visit_files(files, |file| async move { drop(file.admit_with_true_size(0, None).await) }).await
    }

    /// Called before the client closes. Makes every later access to a file that is still open fail.
    pub async fn invalidate_open_files(&self) {
        self.kernel.is_closing.store(true, Ordering::SeqCst);
        self.release_files(self.table.list_files(), None).await
    }
}
