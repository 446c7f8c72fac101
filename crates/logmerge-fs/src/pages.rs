//! Files whose size and pages the [`Kernel`](crate::Kernel) caches.
//!
//! A writeback has no uid, and a store into a cached page sends no request. So while a [refused](crate::refusals) uid can map a file
//! for writing, or the file has a lost lock, no page of it is filled. The fence has dropped the earlier ones.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use logmerge_client::{LockMode, Operation, TransactionHandle};
use logmerge_format::InodeNumber;
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

use crate::advisory::LockHolders;
use crate::handle_status::HandleStatus;
use crate::inode::Inode;
use crate::losses::is_lost;
use crate::refusals::{FailedWriteback, Refusals};
use crate::{Bytes, Caller, Error, ErrorKind, File, FileSystem, Result, Timestamp, WriteMode};

/// The threads remembered for one handle (I12). Past it, only the threads of further mappers are added, up to twice as many.
const MAX_USER_COUNT: usize = 128;
/// Limits the work that [`FileSystem::list_recently_mapped_inodes`] causes for each call.
const MAX_RECENT_INODE_COUNT: usize = 16;

/// Any number that identifies the callers which share their mappings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MapperId(pub u32);

/// The state of a file on which the kernel's copy depends.
#[derive(Clone, Copy, Debug)]
pub struct ContentsVersion {
    /// The length of the file.
    pub size_bytes: u64,
    /// Changes with the contents. A change of only the attributes keeps it, from a size of 64 KiB on.
    pub time: Timestamp,
}

/// An open handle through which a mapping can modify pages.
struct PageWriter {
    status: Arc<HandleStatus>,
    /// The client's when the handle was opened.
    fence_count: u64,
    /// The callers that have opened it or read pages through it.
    users: Vec<(Caller, MapperId)>,
    /// The last transaction in which `users` have been recorded.
    recorded_transaction: Option<TransactionHandle>,
    /// A failed writeback has reverted its pages. Its locks would make a new handle's process trust them.
    has_reverted_pages: bool,
}

impl PageWriter {
    fn iter_callers(&self) -> impl Iterator<Item = Caller> {
        self.users.iter().map(|(caller, _)| *caller)
    }

    fn mark_reverted(&mut self) {
        self.status.mark_failed();
        self.has_reverted_pages = true;
    }

    fn has_lost_writeback(&self) -> bool {
        self.recorded_transaction.as_ref().is_some_and(is_lost)
    }
}

#[derive(Default)]
struct WritableInode {
    writers: Vec<PageWriter>,
    /// Whether the kernel has read pages, which a mapping may then have modified.
    may_be_mapped: bool,
}

#[derive(Default)]
struct WriterTable {
    inodes: HashMap<InodeNumber, WritableInode>,
    /// Those whose pages were last read or written back, the latest first.
    recent_inodes: VecDeque<InodeNumber>,
}

impl WriterTable {
    fn mark_recent(&mut self, inode: InodeNumber) {
        self.recent_inodes.retain(|other| *other != inode);
        self.recent_inodes.push_front(inode);
        self.recent_inodes.truncate(MAX_RECENT_INODE_COUNT);
    }

    /// The handles that can have modified a page which was read at `fence_count`.
    fn iter_writers(
        &mut self,
        inode: InodeNumber,
        fence_count: u64,
    ) -> impl Iterator<Item = &mut PageWriter> {
        let writers = self.inodes.get_mut(&inode).into_iter().flat_map(|entry| &mut entry.writers);
        writers.filter(move |writer| writer.fence_count <= fence_count)
    }
}

/// A writeback does not show whose mapping modified the page, so it counts as a change by every page writer of its inode.
#[derive(Default)]
pub(crate) struct PageWriters {
    table: Mutex<WriterTable>,
    mapped_inode_count: AtomicUsize,
}

impl PageWriters {
    pub fn remove_writer(&self, inode: InodeNumber, handle: &Arc<HandleStatus>, lock_holders: &LockHolders) {
        let mut table = self.table.lock();
        let Some(entry) = table.inodes.get_mut(&inode) else { return };
        for writer in entry.writers.extract_if(.., |writer| Arc::ptr_eq(&writer.status, handle)) {
            // The locks of a read-only handle would also make a new handle's process trust reverted pages.
            let last_writeback = match writer.has_reverted_pages {
                true => Some(TransactionHandle::create_lost()),
                false => writer.recorded_transaction.filter(|_| handle.is_used_for_locks()),
            };
            last_writeback.inspect(|transaction| lock_holders.record_closed_writeback(inode, transaction));
        }
        if entry.writers.is_empty() {
            self.mapped_inode_count.fetch_sub(usize::from(entry.may_be_mapped), Ordering::SeqCst);
            table.inodes.remove(&inode);
            table.recent_inodes.retain(|other| *other != inode);
        }
    }

    /// The uids that can have modified a page of `inode`.
    pub fn list_uids(&self, inode: InodeNumber) -> BTreeSet<u32> {
        let mut table = self.table.lock();
        table
            .iter_writers(inode, u64::MAX)
            .flat_map(|writer| writer.iter_callers())
            .map(|caller| caller.uid)
            .collect()
    }

    /// Whether a page of `inode` can have been modified under a lock of one of `holder_uids`.
    pub fn may_depend_on_locks(&self, inode: InodeNumber, holder_uids: &BTreeSet<u32>) -> bool {
        holder_uids.contains(&0) || !self.list_uids(inode).is_disjoint(holder_uids)
    }

    /// Fails if a store into a page of `inode` may be a change that `check_uid` refuses.
    fn check_no_refusal(
        &self,
        inode: InodeNumber,
        refusals: &Refusals,
        check_uid: fn(&Refusals, u32) -> Result<()>,
    ) -> Result<()> {
        if !refusals.is_active() {
            return Ok(());
        }
        refusals.check_inode(inode)?;
        let mut table = self.table.lock();
        let mut callers = table.iter_writers(inode, u64::MAX).flat_map(|writer| writer.iter_callers());
        callers.try_for_each(|caller| check_uid(refusals, caller.uid))
    }

    /// Whether a modified page of `inode` must be from a failed handle.
    fn has_only_failed_writers(&self, inode: InodeNumber) -> bool {
        self.table.lock().inodes.get(&inode).is_some_and(|WritableInode { writers, .. }| {
            writers.iter().all(|writer| writer.status.check_usable(inode).is_err())
        })
    }
}

impl FileSystem {
    /// Locks the open file `inode`, and calls `record_lock` before any revocation of that lock. The kernel
    /// [invalidates the file](crate::Kernel::invalidate_files) before this client has less than `mode`.
    pub async fn lock_for_kernel<T>(
        &self,
        inode: InodeNumber,
        mode: LockMode,
        record_lock: impl Fn(ContentsVersion) -> T,
    ) -> Result<T> {
        let lock_file = |operation: &mut Operation<'_>| {
            let file = Inode::load_open(operation, inode, mode, &HandleStatus::default())?;
            operation.lock_for_listener(inode, mode)?;
            Ok(record_lock(ContentsVersion {
                size_bytes: file.value.size_bytes,
                time: file.get_contents_time(),
            }))
        };
        self.run(lock_file).await
    }

    /// Registers the cache whose stores through mappings are written back before a file lock is released or tested.
    pub fn set_page_cache(&self, cache: std::sync::Weak<dyn crate::PageCache>) {
        self.shared.client.set_page_cache(cache);
    }

    /// Keeps a slow [`Kernel::invalidate_files`](crate::Kernel::invalidate_files) from causing a fence.
    pub fn report_invalidation_progress(&self) {
        self.shared.client.report_invalidation_progress();
    }

    /// This client's lock of `inode`, which it may release at any time.
    pub fn get_lock_mode(&self, inode: InodeNumber) -> Option<LockMode> {
        self.shared.client.get_lock_mode(inode)
    }

    /// Whether [`Self::list_mapped_inodes`] returns any.
    pub fn has_mapped_inodes(&self) -> bool {
        self.shared.page_writers.mapped_inode_count.load(Ordering::SeqCst) > 0
    }

    /// The files that have a [page writer](File::allow_page_writes) and have had a [page read](File::record_page_read).
    pub fn list_mapped_inodes(&self) -> Vec<InodeNumber> {
        let table = self.shared.page_writers.table.lock();
        table.inodes.iter().filter(|(_, entry)| entry.may_be_mapped).map(|(inode, _)| *inode).collect()
    }

    /// Those of [`Self::list_mapped_inodes`] that one of `uids` can have modified.
    pub fn list_mapped_inodes_of_uids(&self, uids: &BTreeSet<u32>) -> Vec<InodeNumber> {
        let mut inodes = self.list_mapped_inodes();
        inodes.retain(|inode| !self.shared.page_writers.list_uids(*inode).is_disjoint(uids));
        inodes
    }

    /// Runs `write_back`, which must write back and commit every earlier store through a mapping, if there can be any. Until then,
    /// a replay compares the answers that may have followed such a store. Calls must not overlap.
    pub async fn run_writeback_round(&self, write_back: impl Future<Output = ()>) {
        let client = &self.shared.client;
        if client.start_writeback_round() {
            self.list_mapped_inodes().into_iter().for_each(|inode| client.record_mapped_file(inode));
            write_back.await;
            client.finish_writeback_round();
        }
    }

    /// Of the 16 mapped files that were last read or written back, those that `mapper_id` uses.
    pub fn list_recently_mapped_inodes(&self, mapper_id: MapperId) -> Vec<InodeNumber> {
        let table = self.shared.page_writers.table.lock();
        let is_used = |inode: &InodeNumber| {
            let writers = table.inodes.get(inode).into_iter().flat_map(|entry| &entry.writers);
            writers.flat_map(|writer| &writer.users).any(|user| user.1 == mapper_id)
        };
        table.recent_inodes.iter().copied().filter(is_used).collect()
    }
}

impl File {
    /// Declares that cached pages may be modified through this handle. Fails with `EIO` if the caller's uid is refused.
    pub async fn allow_page_writes(&self, mapper_id: MapperId) -> Result<()> {
        self.description.shared.retry_after_closes(|| async { self.add_page_writer(mapper_id) }).await
    }

    fn add_page_writer(&self, mapper_id: MapperId) -> Result<()> {
        let file_system = self.to_file_system();
        let mut table = file_system.shared.page_writers.table.lock();
        file_system.shared.refusals.check_uid(file_system.caller.uid)?;
        if !self.description.is_page_writer.swap(true, Ordering::Relaxed) {
            let writer = PageWriter {
                status: self.description.status.clone(),
                fence_count: file_system.fence_count(),
                users: vec![(file_system.caller, mapper_id)],
                recorded_transaction: None,
                has_reverted_pages: false,
            };
            let writers = &mut table.inodes.entry(self.inode()).or_default().writers;
            let has_reverted_pages = |other: &PageWriter| {
                other.has_reverted_pages || other.has_lost_writeback() && self.may_use_locks(other)
            };
            if writers.iter().any(has_reverted_pages)
                || file_system.shared.lock_holders.has_lost_writeback(self.inode())
            {
                writer.status.mark_failed();
            }
            writers.push(writer);
        }
        Ok(())
    }

    fn may_use_locks(&self, writer: &PageWriter) -> bool {
        writer.status.is_used_for_locks()
            || self.description.shared.get_kernel().is_some_and(|kernel| kernel.has_local_locks())
    }

    /// Like [`read_slices`](Self::read_slices), for pages that the kernel caches. Also fails with `EIO` if a refused uid could
    /// modify them.
    pub async fn read_pages(&self, offset: u64, length: usize, mode: LockMode) -> Result<Vec<Bytes>> {
        let shared = &self.description.shared;
        // After a failed writeback, a job must get to its `msync` without `SIGBUS`. Its further writebacks are refused.
        let check_no_refusal = || {
            shared.page_writers.check_no_refusal(
                self.inode(),
                &shared.refusals,
                Refusals::check_uid_after_fence,
            )
        };
        self.read_slices_if(offset, length, mode, check_no_refusal).await
    }

    /// Declares that the kernel caches pages for the caller, who may then modify them if this is a page writer.
    pub fn record_page_read(&self, get_mapper_id: impl FnOnce() -> MapperId) {
        let file_system = self.to_file_system();
        let (caller, page_writers) = (file_system.caller, &file_system.shared.page_writers);
        let is_page_writer = self.description.is_page_writer.load(Ordering::Relaxed);
        let mapper_id = is_page_writer.then(get_mapper_id);
        let mut table = page_writers.table.lock();
        let Some(entry) = table.inodes.get_mut(&self.inode()) else { return };
        let is_newly_mapped = !std::mem::replace(&mut entry.may_be_mapped, true);
        if is_newly_mapped {
            page_writers.mapped_inode_count.fetch_add(1, Ordering::SeqCst);
        }
        let is_this_handle = |writer: &&mut PageWriter| Arc::ptr_eq(&writer.status, &self.description.status);
        if let Some((writer, mapper_id)) = entry.writers.iter_mut().find(is_this_handle).zip(mapper_id)
            && !writer.users.contains(&(caller, mapper_id))
        {
            let is_new_mapper = writer.users.iter().all(|user| user.1 != mapper_id);
            if writer.users.len() < MAX_USER_COUNT << usize::from(is_new_mapper) {
                writer.users.push((caller, mapper_id));
                writer.recorded_transaction = None;
            }
        }
        table.mark_recent(self.inode());
        drop(table);
        if is_newly_mapped {
            file_system.shared.client.record_mapped_file(self.inode());
        }
    }

    /// Records that `transaction` has a writeback of pages that were read at `fence_count`.
    pub(crate) fn record_writeback(&self, transaction: TransactionHandle, fence_count: u64) {
        let shared = &self.description.shared;
        let (mut table, mut callers) = (shared.page_writers.table.lock(), Vec::new());
        for writer in table.iter_writers(self.inode(), fence_count) {
            if writer.recorded_transaction.replace(transaction.clone()).as_ref() != Some(&transaction) {
                writer.status.record_change(transaction.clone());
                callers.extend(writer.iter_callers());
            }
        }
        table.mark_recent(self.inode());
        drop(table);
        callers
            .into_iter()
            .for_each(|caller| shared.record_change(transaction.clone(), caller, &[self.inode()]));
        self.description.status.record_change(transaction);
    }

    /// Reports to the file's page writers that a writeback of pages that were read at `fence_count` has failed with `error`.
    pub(crate) fn record_failed_writeback(&self, fence_count: u64, error: &Error) {
        let (shared, inode) = (&self.description.shared, self.inode());
        let mut table = shared.page_writers.table.lock();
        let writers = Vec::from_iter(table.iter_writers(inode, fence_count));
        let may_use_locks = writers.iter().any(|writer| self.may_use_locks(writer));
        if self.has_valid_pages(fence_count) {
            // A mapping that keeps storing must not undo a resume, so a handle's repeated error refuses nobody.
            let (is_first_for_inode, mut refused) = (!shared.losses.has_failed_writeback(inode), Vec::new());
            for writer in &writers {
                let is_first_for_handle = writer.status.record_writeback_error(error.clone());
                if is_first_for_handle || is_first_for_inode {
                    let uids = writer.iter_callers().map(|caller| caller.uid).collect();
                    refused.push(FailedWriteback {
                        handle: writer.status.clone(),
                        uids,
                        error: error.clone(),
                    });
                }
            }
            // The pages are about to revert, and a program that uses them as shared memory checks neither `msync` nor `close`.
            // File locks indicate such a program. Any other may go on to `msync`, and get the error there instead of `SIGBUS`.
            if error.kind() == ErrorKind::Fenced || may_use_locks {
                writers.into_iter().for_each(PageWriter::mark_reverted);
            }
            shared.losses.record_failed_writeback(inode, error.clone());
            drop(table);
            if !refused.is_empty() {
                shared.log_failed_writeback(inode, error);
                shared.refusals.add_failed_writebacks(refused);
            }
            return;
        }
        writers.iter().for_each(|writer| writer.status.mark_failed());
        let mut callers = Vec::from_iter(writers.iter().flat_map(|writer| writer.iter_callers()));
        if may_use_locks {
            // Their locks can outlast the fence, so a handle that has been opened since may trust the reverted pages.
            table.iter_writers(inode, u64::MAX).for_each(PageWriter::mark_reverted);
        }
        drop(table);
        callers.push(self.to_file_system().caller);
        if !shared.losses.has_unreported_loss(inode) {
            shared.log_lost_pages(inode);
        }
        let transaction = shared.losses.get_lost_transaction(inode);
        callers.into_iter().for_each(|caller| shared.record_change(transaction.clone(), caller, &[inode]));
    }

    /// Fails, once, if a writeback has failed without a fence while this page writer was open.
    pub fn report_writeback_error(&self) -> Result<()> {
        let result = self.description.status.report_writeback_error();
        if result.is_err() {
            let _ = self.description.shared.losses.report_failed_writeback(self.inode());
        }
        result
    }

    /// Whether the pages that were read at `fence_count` are not older than the file.
    fn has_valid_pages(&self, fence_count: u64) -> bool {
        let current_count = self.to_file_system().fence_count();
        self.description.shared.surviving_pages.are_valid(self.inode(), fence_count, current_count)
    }

    /// Fails if `mode` is a writeback that a fence has invalidated, or that may be a refused change.
    pub(crate) fn check_writeback(&self, mode: WriteMode) -> Result<()> {
        let WriteMode::Writeback { fence_count, .. } = mode else { return Ok(()) };
        let shared = &self.description.shared;
        if self.has_valid_pages(fence_count)
            && (self.to_file_system().fence_count() == 0
                || !shared.page_writers.has_only_failed_writers(self.inode()))
        {
            return shared.page_writers.check_no_refusal(self.inode(), &shared.refusals, Refusals::check_uid);
        }
        let message = format!("a fence has invalidated the modified pages (inode={})", self.inode());
        Err(Error::with_kind(ErrorKind::Fenced, message))
    }
}
