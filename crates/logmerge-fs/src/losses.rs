//! Whose next commit must report that a fence or a failed writeback discarded a change.
//!
//! The next commit of each caller, and the next `fsync` of each inode, that lost a change fails once. One thread can sync what
//! another has written. So until a uid that lost a change is [resumed](crate::refusals), that holds for each of its callers.
//!
//! A writeback that fails without a fence is reported once to a call on its file, and [refuses](crate::refusals) its uids.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use crossbeam_utils::CachePadded;
use logmerge_client::{ClientError, TransactionHandle, TransactionStatus};
use logmerge_format::InodeNumber;
use logmerge_runtime::HashSet;
use parking_lot::{Mutex, MutexGuard, RwLock};
use thread_local::ThreadLocal;

use crate::{Caller, Error, Result};

/// Callers and inodes remembered for lost transactions. Past it, the oldest transaction is forgotten (I12).
const MAX_SUBJECT_COUNT: usize = 1 << 20;
/// Past it, the callers of a refused uid are told of its loss again (I12).
const MAX_NOTIFIED_CALLER_COUNT: usize = 1 << 16;

struct TransactionChanges {
    transaction: TransactionHandle,
    /// Those that have not been told of its loss.
    callers: HashSet<Caller>,
    /// Those whose `fsync` has not reported its loss.
    inodes: HashSet<InodeNumber>,
    /// The uids of its callers, except those that have been resumed since its loss.
    uids: BTreeSet<u32>,
    /// The callers with one of `uids` that have been told of its loss.
    notified_callers: HashSet<Caller>,
    is_reported_by_syncfs: bool,
}

impl TransactionChanges {
    fn is_lost(&self) -> bool {
        self.transaction.get_status() == TransactionStatus::Lost
    }

    fn count_subjects(&self) -> usize {
        self.callers.len() + self.inodes.len() + self.uids.len() + self.notified_callers.len()
    }

    /// Returns whether `caller` had yet to be told of the loss.
    fn notify_caller(&mut self, caller: Caller) -> bool {
        if self.notified_callers.len() >= MAX_NOTIFIED_CALLER_COUNT {
            self.notified_callers.clear();
        }
        self.callers.remove(&caller)
            | (self.uids.contains(&caller.uid) && self.notified_callers.insert(caller))
    }
}

fn find_or_add_transaction(
    history: &mut VecDeque<TransactionChanges>,
    transaction: TransactionHandle,
) -> &mut TransactionChanges {
    let index = history.iter().rposition(|changes| changes.transaction == transaction).unwrap_or_else(|| {
        history.retain(|changes| !is_committed(&changes.transaction) && changes.count_subjects() > 0);
        while history.iter().map(TransactionChanges::count_subjects).sum::<usize>() > MAX_SUBJECT_COUNT
            && history[0].is_lost()
        {
            history.pop_front();
        }
        let (callers, inodes, uids, notified_callers, is_reported_by_syncfs) = Default::default();
        let changes = TransactionChanges {
            transaction,
            callers,
            inodes,
            uids,
            notified_callers,
            is_reported_by_syncfs,
        };
        history.push_back(changes);
        history.len() - 1
    });
    &mut history[index]
}

pub(crate) fn is_committed(transaction: &TransactionHandle) -> bool {
    matches!(transaction.get_status(), TransactionStatus::Committed(_))
}

pub(crate) fn is_lost(transaction: &TransactionHandle) -> bool {
    transaction.get_status() == TransactionStatus::Lost
}

pub(crate) fn fail_if_lost(has_loss: bool) -> Result<()> {
    if has_loss { Err(ClientError::Fenced.into()) } else { Ok(()) }
}

/// The inodes that one thread has changed in a transaction, for callers that the history already has.
struct ThreadChanges {
    transaction: TransactionHandle,
    callers: HashSet<Caller>,
    inodes: HashSet<InodeNumber>,
}

/// A writeback that has failed without a fence, as on a full file system.
struct FailedWriteback {
    error: Error,
    is_reported_by_syncfs: bool,
}

#[derive(Default)]
pub(crate) struct LossTracker {
    /// The changes of pending and lost transactions, oldest first. Locked before `thread_changes`.
    history: Mutex<VecDeque<TransactionChanges>>,
    thread_changes: ThreadLocal<CachePadded<Mutex<Vec<ThreadChanges>>>>,
    /// Those that no call on their file has reported.
    failed_writebacks: RwLock<BTreeMap<InodeNumber, FailedWriteback>>,
    /// The uids that have made a change, committed or not, since the last `take_changing_uids`.
    changing_uids: Mutex<BTreeSet<u32>>,
    /// A rollback or a discard of lost metadata may have removed any commit up to this sequence. Zero if there has been none.
    pub max_lost_sequence: Arc<AtomicU64>,
}

impl LossTracker {
    /// The result has all inodes of the lost transactions.
    fn lock_history(&self) -> MutexGuard<'_, VecDeque<TransactionChanges>> {
        self.collect_thread_changes(TransactionStatus::Lost)
    }

    fn collect_thread_changes(
        &self,
        status: TransactionStatus,
    ) -> MutexGuard<'_, VecDeque<TransactionChanges>> {
        let mut history = self.history.lock();
        for changes in history.iter_mut().filter(|changes| changes.transaction.get_status() == status) {
            for thread_changes in &self.thread_changes {
                for collected in
                    thread_changes.lock().extract_if(.., |other| other.transaction == changes.transaction)
                {
                    changes.inodes.extend(collected.inodes);
                }
            }
        }
        history
    }

    pub fn record_change(&self, transaction: TransactionHandle, caller: Caller, inodes: &[InodeNumber]) {
        let thread_changes = self.thread_changes.get_or_default();
        if let Some(changes) = thread_changes.lock().last_mut()
            && changes.transaction == transaction
            && changes.callers.contains(&caller)
        {
            return changes.inodes.extend(inodes);
        }
        {
            let mut history = self.lock_history();
            let changes = find_or_add_transaction(&mut history, transaction.clone());
            changes.callers.insert(caller);
            changes.uids.insert(caller.uid);
            changes.inodes.extend(inodes);
            let mut changing_uids = self.changing_uids.lock();
            if changing_uids.len() < MAX_SUBJECT_COUNT {
                changing_uids.insert(caller.uid);
            }
        }
        if transaction.get_status() == TransactionStatus::Lost {
            return;
        }
        let mut thread_changes = thread_changes.lock();
        thread_changes.retain(|changes| !is_committed(&changes.transaction));
        let previous = thread_changes.pop_if(|changes| changes.transaction == transaction);
        let mut changes = previous.unwrap_or(ThreadChanges {
            transaction,
            callers: HashSet::default(),
            inodes: HashSet::default(),
        });
        changes.callers.insert(caller);
        thread_changes.push(changes);
    }

    pub fn take_changing_uids(&self) -> BTreeSet<u32> {
        std::mem::take(&mut self.changing_uids.lock())
    }

    /// The uids that have lost a change since they were last resumed.
    pub fn list_uids_with_losses(&self) -> BTreeSet<u32> {
        let history = self.history.lock();
        history
            .iter()
            .filter(|changes| changes.is_lost())
            .flat_map(|changes| &changes.uids)
            .copied()
            .collect()
    }

    pub fn resume_uids(&self, is_resumed: impl Fn(u32) -> bool) {
        for changes in self.history.lock().iter_mut().filter(|changes| changes.is_lost()) {
            changes.uids.retain(|uid| !is_resumed(*uid));
            changes.notified_callers.retain(|caller| !is_resumed(caller.uid));
        }
    }

    pub fn has_unreported_loss(&self, inode: InodeNumber) -> bool {
        self.lock_history().iter().any(|changes| changes.is_lost() && changes.inodes.contains(&inode))
    }

    /// Returns the transaction for a change of `inode` that was lost before it entered one. A file's pages are lost one by one,
    /// and share a transaction until that has been reported.
    pub fn get_lost_transaction(&self, inode: InodeNumber) -> TransactionHandle {
        let history = self.lock_history();
        let unreported = history.back().filter(|changes| {
            changes.is_lost() && changes.inodes.contains(&inode) && !changes.is_reported_by_syncfs
        });
        unreported.map_or_else(TransactionHandle::create_lost, |changes| changes.transaction.clone())
    }

    /// Records that a writeback of `inode` has failed without a fence.
    pub fn record_failed_writeback(&self, inode: InodeNumber, error: Error) {
        let mut failed_writebacks = self.failed_writebacks.write();
        if failed_writebacks.len() >= MAX_SUBJECT_COUNT {
            failed_writebacks.pop_first();
        }
        failed_writebacks.insert(inode, FailedWriteback { error, is_reported_by_syncfs: false });
    }

    pub fn has_failed_writeback(&self, inode: InodeNumber) -> bool {
        self.failed_writebacks.read().contains_key(&inode)
    }

    /// Fails, once, if a writeback of `inode` has failed without a fence.
    pub fn report_failed_writeback(&self, inode: InodeNumber) -> Result<()> {
        if !self.has_failed_writeback(inode) {
            return Ok(());
        }
        self.failed_writebacks.write().remove(&inode).map_or(Ok(()), |writeback| Err(writeback.error))
    }

    /// Fails if `caller` or `inode` has a lost change that has not been reported.
    pub fn report_loss(&self, caller: Caller, inode: Option<InodeNumber>) -> Result<()> {
        let mut has_loss = false;
        for changes in self.lock_history().iter_mut().filter(|changes| changes.is_lost()) {
            has_loss |= changes.notify_caller(caller);
            has_loss |= inode.is_some_and(|inode| changes.inodes.remove(&inode));
        }
        fail_if_lost(has_loss).and(inode.map_or(Ok(()), |inode| self.report_failed_writeback(inode)))
    }

    /// Fails once for each lost transaction and failed writeback, whoever made its changes.
    pub fn report_loss_to_syncfs(&self) -> Result<()> {
        let mut has_loss = false;
        for changes in self.lock_history().iter_mut().filter(|changes| changes.is_lost()) {
            has_loss |=
                !changes.inodes.is_empty() && !std::mem::replace(&mut changes.is_reported_by_syncfs, true);
        }
        for writeback in self.failed_writebacks.write().values_mut() {
            has_loss |= !std::mem::replace(&mut writeback.is_reported_by_syncfs, true);
        }
        fail_if_lost(has_loss)
    }

    /// Fails if `closer` has not been told of its own loss, or a lost transaction has both a caller and an inode that have not been.
    pub fn check_losses_reported(&self, closer: Caller) -> Result<()> {
        if let Some(writeback) = self.failed_writebacks.read().values().next() {
            return Err(writeback.error.clone());
        }
        fail_if_lost(self.lock_history().iter().filter(|changes| changes.is_lost()).any(|changes| {
            changes.callers.contains(&closer) || !changes.callers.is_empty() && !changes.inodes.is_empty()
        }))
    }

    pub fn list_inodes(&self, status: TransactionStatus) -> BTreeSet<InodeNumber> {
        let history = self.collect_thread_changes(status);
        let matching_changes = history.iter().filter(|changes| changes.transaction.get_status() == status);
        let mut inodes = BTreeSet::from_iter(matching_changes.flat_map(|changes| &changes.inodes).copied());
        if status == TransactionStatus::Lost {
            inodes.extend(self.failed_writebacks.read().keys());
        }
        inodes
    }
}
