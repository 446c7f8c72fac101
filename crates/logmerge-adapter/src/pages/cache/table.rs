//! The state of the files that are in use, and what is kept of it afterward.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use logmerge_fs::{Attributes, InodeNumber, Timestamp};
use logmerge_runtime::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::grace_period::FileCallers;
use super::kernel::KernelAccess;
use super::pages::PageState;
use super::size::{KernelSize, SizeState};
use super::state::FileState;
use crate::port::WatchedFile;

const SHARD_COUNT: usize = 64;
/// Unused files whose size is remembered (I12). Any other has no request that could overlap another, so the kernel applies its
/// next attributes.
const SIZE_ENTRY_COUNT: usize = 1 << 15;
/// Unused files whose pages the next `open` can keep (I12).
const PAGE_ENTRY_COUNT: usize = 1 << 18;

/// Keeps between half and all of the last `CAPACITY / SHARD_COUNT` insertions.
struct RecentInodes<T, const CAPACITY: usize>([HashMap<InodeNumber, T>; 2]);

impl<T, const CAPACITY: usize> Default for RecentInodes<T, CAPACITY> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T, const CAPACITY: usize> RecentInodes<T, CAPACITY> {
    fn remove(&mut self, inode: InodeNumber) -> Option<T> {
        self.0.iter_mut().find_map(|generation| generation.remove(&inode))
    }

    fn insert(&mut self, inode: InodeNumber, value: T) {
        if self.0[0].len() >= CAPACITY / SHARD_COUNT / 2 {
            self.0.swap(0, 1);
            self.0[0].clear();
        }
        self.0[0].insert(inode, value);
    }
}

#[derive(Default)]
struct ShardEntries {
    used_files: HashMap<InodeNumber, Arc<SharedFile>>,
    sizes: RecentInodes<SizeState, SIZE_ENTRY_COUNT>,
    page_times: RecentInodes<Timestamp, PAGE_ENTRY_COUNT>,
}

struct Shard {
    entries: Mutex<ShardEntries>,
    kernel: Arc<KernelAccess>,
}

pub struct FileTable(Vec<Arc<Shard>>);

impl FileTable {
    pub fn new(kernel: &Arc<KernelAccess>) -> Self {
        Self(Vec::from_iter(
            (0..SHARD_COUNT).map(|_| Arc::new(Shard { entries: Mutex::default(), kernel: kernel.clone() })),
        ))
    }

    fn get_shard(&self, inode: InodeNumber) -> &Arc<Shard> {
        &self.0[inode.0 as usize % SHARD_COUNT]
    }

    pub fn find_file(&self, inode: InodeNumber) -> Option<CachedFile> {
        self.get_shard(inode).entries.lock().used_files.get(&inode).map(CachedFile::new)
    }

    /// `initial_size` applies if the inode's size is not remembered.
    pub fn get_file(&self, inode: InodeNumber, initial_size: KernelSize) -> CachedFile {
        let shard = self.get_shard(inode);
        let ShardEntries { used_files, sizes, page_times } = &mut *shard.entries.lock();
        CachedFile::new(used_files.entry(inode).or_insert_with(|| {
            let size = sizes.remove(inode).unwrap_or_else(|| SizeState::new(initial_size));
            Arc::new(SharedFile {
                inode,
                shard: shard.clone(),
                reference_count: AtomicUsize::new(0),
                state: Mutex::new(FileState::new(size, PageState::new(page_times.remove(inode)))),
                outage_count: AtomicU64::new(shard.kernel.count_outages()),
                state_changed: Notify::new(),
                watch: Mutex::default(),
                callers: FileCallers::default(),
                padded_page: Mutex::default(),
                next_assignment_time: Mutex::default(),
            })
        }))
    }

    pub fn list_files(&self) -> Vec<CachedFile> {
        self.0
            .iter()
            .flat_map(|shard| Vec::from_iter(shard.entries.lock().used_files.values().map(CachedFile::new)))
            .collect()
    }

    /// See [`FileState::try_cache_attributes`].
    pub fn try_cache_attributes(&self, attributes: &Attributes) -> bool {
        let (&Attributes { inode, size_bytes, .. }, now) = (attributes, Instant::now());
        let Shard { entries, kernel } = &**self.get_shard(inode);
        let mut entries = entries.lock();
        if let Some(file) = entries.used_files.get(&inode) {
            return file.lock_state().try_cache_attributes(attributes, now, kernel.lease);
        }
        let mut size =
            entries.sizes.remove(inode).unwrap_or_else(|| SizeState::new(KernelSize::Known(size_bytes)));
        let is_cacheable = !size.is_contended(now, kernel.lease) && !size.has_unapplied_resize();
        if is_cacheable {
            size.record_discardable_reply(size_bytes);
        }
        entries.sizes.insert(inode, size);
        is_cacheable
    }
}

/// A page with padding, which the kernel has had since the last grace period.
#[derive(Clone, Copy)]
pub struct PaddedPage {
    pub offset: u64,
    /// No other page has been padded in that time, and this one only once.
    pub is_only_copy: bool,
    /// When the page was first known to be dropped.
    pub drop_time: Option<Instant>,
}

pub struct SharedFile {
    pub inode: InodeNumber,
    shard: Arc<Shard>,
    reference_count: AtomicUsize,
    state: Mutex<FileState>,
    /// The outages that `state` accounts for.
    outage_count: AtomicU64,
    state_changed: Notify,
    /// Shared by the readable handles.
    pub(super) watch: Mutex<Option<Weak<dyn WatchedFile>>>,
    pub(super) callers: FileCallers,
    pub(super) padded_page: Mutex<Option<PaddedPage>>,
    pub(super) next_assignment_time: Mutex<Option<Instant>>,
}

impl SharedFile {
    pub(super) fn kernel(&self) -> &Arc<KernelAccess> {
        &self.shard.kernel
    }

    /// For queries, and for changes that no task waits for.
    pub(super) fn lock_state(&self) -> MutexGuard<'_, FileState> {
        let mut state = self.state.lock();
        let outage_count = self.kernel().count_outages();
        if self.outage_count.swap(outage_count, Ordering::Relaxed) != outage_count && state.is_protected() {
            state.record_late_threads();
            state.size.forget_value();
        }
        state
    }

    pub(super) fn update_state<T>(&self, update: impl FnOnce(&mut FileState) -> T) -> T {
        let output = update(&mut self.lock_state());
        self.state_changed.notify_waiters();
        output
    }

    /// Calls `attempt` now and after each update, until it has a result.
    pub(super) async fn wait_for<T>(&self, mut attempt: impl FnMut(&mut FileState) -> Option<T>) -> T {
        loop {
            let state_changed = self.state_changed.notified();
            if let Some(output) = attempt(&mut self.lock_state()) {
                return output;
            }
            state_changed.await;
        }
    }

    pub(super) async fn wait_until(&self, mut condition: impl FnMut(&mut FileState) -> bool) {
        self.wait_for(|state| condition(state).then_some(())).await
    }
}

/// The kernel's copy of one file. The file is in use while such a value exists.
pub struct CachedFile(Arc<SharedFile>);

impl CachedFile {
    /// The caller has another reference, or has locked the shard.
    fn new(file: &Arc<SharedFile>) -> Self {
        file.reference_count.fetch_add(1, Ordering::Relaxed);
        Self(file.clone())
    }
}

impl Clone for CachedFile {
    fn clone(&self) -> Self {
        Self::new(&self.0)
    }
}

impl std::ops::Deref for CachedFile {
    type Target = SharedFile;

    fn deref(&self) -> &SharedFile {
        &self.0
    }
}

impl Drop for CachedFile {
    fn drop(&mut self) {
        let drop_shared_reference = |count| (count > 1).then(|| count - 1);
        if self
            .reference_count
            .fetch_update(Ordering::AcqRel, Ordering::Acquire, drop_shared_reference)
            .is_ok()
        {
            return;
        }
        let mut entries = self.shard.entries.lock();
        if self.reference_count.fetch_sub(1, Ordering::AcqRel) == 1 {
            entries.used_files.remove(&self.inode);
            let mut state = self.state.lock();
            entries.sizes.insert(self.inode, state.size.clone());
            if let Some(contents_time) = state.pages.take_untracked_time() {
                entries.page_times.insert(self.inode, contents_time);
            }
        }
    }
}
