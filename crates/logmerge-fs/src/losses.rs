//! Who must be told that a fence discarded uncommitted changes.
//!
//! A handle that lost a change or an advisory lock fails until it is closed. The next commit of each caller, and
//! the next `fsync` or `rename` and the next `link` of each inode, that lost a change fails once.
//!
//! Unlike a crash, a fence leaves programs running. One that then renames or removes something would publish an
//! output that is incomplete, or delete the input of one that is gone. So that call fails once as well.
//!
//! In `cp a b && rm a`, the process that lost the change has exited by then. Any other may have learned of its success, so
//! their renames, removals and overwrites fail too. They fail for a while instead of once, since `rm -r` continues after an error.
//! The guard of the [probable inputs](crate::lost_inputs) lasts longer.
//!
//! An advisory lock can protect other files too, as SQLite's protects its journal. So a process that lost one can change nothing
//! until it closes that handle. The same holds for every other process that has a descriptor of it. Their descendants
//! cannot overwrite, truncate, rename or remove anything.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use crossbeam_utils::CachePadded;
use logmerge_client::{AdvisoryLock, ClientError, TransactionHandle, TransactionStatus};
use logmerge_format::{InodeNumber, Key, Timestamp};
use logmerge_runtime::{HashMap, HashSet};
use parking_lot::{Mutex, MutexGuard};
use thread_local::ThreadLocal;
use tokio::time::{Duration, Instant};

use crate::inode::Inode;
use crate::lost_inputs::{LostInputs, RecentReads};
use crate::{Error, ErrorKind, FileSystem, Result};

/// Callers and inodes remembered for lost transactions. Past it, the oldest transaction is forgotten (I12).
const MAX_SUBJECT_COUNT: usize = 1 << 20;
/// Caller ids are reused, so a removal fails only this long after the first change that follows the fence. Other processes'
/// removals fail for this long after the first of them.
pub(crate) const REMOVAL_GUARD_DURATION: Duration = Duration::from_secs(60);

/// The new files remembered for one lost transaction (I12). Further ones are recognized only by their times.
const MAX_LATER_FILE_COUNT: usize = 1 << 16;

/// The refused renames and links remembered for one lost transaction (I12).
const MAX_REFUSED_RENAME_COUNT: usize = 1 << 16;

/// The processes remembered for one handle (I12).
const MAX_LOCKING_PROCESS_COUNT: usize = 256;

/// The process of a caller.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CallerProcess {
    pub id: u32,
    pub session_id: u32,
}

/// The calls that a [`MountGuard`] refuses. Each class expires separately, since one program's error tells no other of the loss.
#[derive(Clone, Copy)]
enum CallClass {
    SessionRemoval,
    SessionOverwrite,
    OtherSession,
}

impl CallClass {
    fn for_removal(owner: CallerProcess, caller: CallerProcess) -> Self {
        if owner.session_id == caller.session_id { Self::SessionRemoval } else { Self::OtherSession }
    }

    fn for_overwrite(owner: CallerProcess, caller: CallerProcess) -> Self {
        if owner.session_id == caller.session_id { Self::SessionOverwrite } else { Self::OtherSession }
    }
}

/// Makes removals and overwrites fail on the mount of a process that lost a change, until a commit reports that loss to it.
#[derive(Default)]
struct MountGuard {
    /// The process itself is refused removals until it repeats one, or has been refused a rename.
    has_refused_owner: bool,
    /// Programs ignore a failed removal of a temporary file, so their first rename is refused even after one.
    has_refused_owner_rename: bool,
    /// The entry of the process's last refused removal. A process that repeats that call has not ignored the error.
    refused_key: Option<Key>,
    /// After a failed writeback, other sessions must be able to free space.
    is_limited_to_session: bool,
    /// Indexed by [`CallClass`].
    first_refusal_times: [Option<Instant>; 3],
}

impl MountGuard {
    fn is_expired(&self) -> bool {
        self.is_expired_for(CallClass::SessionRemoval)
    }

    /// A refused removal in the owner's session starts the timeout of every class.
    fn is_expired_for(&self, class: CallClass) -> bool {
        [class, CallClass::SessionRemoval]
            .into_iter()
            .filter_map(|class| self.first_refusal_times[class as usize])
            .any(|time| time.elapsed() > REMOVAL_GUARD_DURATION)
    }

    fn record_refusal(&mut self, class: CallClass) {
        self.first_refusal_times[class as usize].get_or_insert_with(Instant::now);
    }

    fn refuses_removal(&self, owner: CallerProcess, remover: CallerProcess, is_rename: bool) -> bool {
        let has_refused_owner =
            if is_rename { self.has_refused_owner_rename } else { self.has_refused_owner };
        !(self.is_expired_for(CallClass::for_removal(owner, remover))
            || owner.id == remover.id && has_refused_owner
            || self.is_limited_to_session && owner.session_id != remover.session_id)
    }
}

struct TransactionChanges {
    transaction: TransactionHandle,
    caller_ids: HashSet<u32>,
    /// Recorded with the change, because the process of an exited thread cannot be found.
    process_ids: HashSet<u32>,
    inodes: HashSet<InodeNumber>,
    /// Inodes that have only got another name. Their next `fsync` fails, but a program may repeat the rename.
    renamed_inodes: HashSet<InodeNumber>,
    /// Those of `inodes` whose `link` has been refused. That is no report, since programs then try a rename.
    refused_link_inodes: HashSet<InodeNumber>,
    /// The process and source inode of each refused rename or link. Programs then try a copy, so their next open of the source fails.
    /// The value is the expiry of that record, or `None` if the source itself has lost a change.
    refused_renames: HashMap<(u32, InodeNumber), Option<Instant>>,
    /// Callers whose next rename or removal fails if the transaction is lost.
    guarded_caller_ids: HashSet<u32>,
    guard_start_time: Option<Instant>,
    mount_guards: HashMap<CallerProcess, MountGuard>,
    /// Files that this client has created after the loss, and so were no input of these changes.
    later_files: HashSet<InodeNumber>,
    /// Set at the fence. Reads update no atime, so a later atime and ctime indicate a later file of another client.
    loss_time: Option<Timestamp>,
    inputs: LostInputs,
    is_reported_by_syncfs: bool,
    /// The file and the error of a writeback, if that has caused the loss instead of a fence.
    failed_writeback: Option<(InodeNumber, Error)>,
}

impl TransactionChanges {
    fn is_lost(&self) -> bool {
        self.transaction.get_status() == TransactionStatus::Lost
    }

    fn count_subjects(&self) -> usize {
        self.caller_ids.len()
            + self.process_ids.len()
            + self.inodes.len()
            + self.guarded_caller_ids.len()
            + self.mount_guards.len()
            + self.renamed_inodes.len()
            + usize::from(self.inputs.count_inputs() > 0)
    }

    fn record_refused_rename(&mut self, process: CallerProcess, source: InodeNumber, has_lost_change: bool) {
        if self.refused_renames.len() >= MAX_REFUSED_RENAME_COUNT {
            self.refused_renames.clear();
        }
        let expiry = (!has_lost_change).then(|| Instant::now() + REMOVAL_GUARD_DURATION);
        let entry = self.refused_renames.entry((process.id, source)).or_insert(expiry);
        *entry = entry.and(expiry);
    }

    fn expire_guard(&mut self) {
        if self.is_lost()
            && self.guard_start_time.get_or_insert_with(Instant::now).elapsed() > REMOVAL_GUARD_DURATION
        {
            self.guarded_caller_ids = HashSet::default();
            // The next failed writeback would add the guard again.
            self.mount_guards.retain(|_, guard| !guard.is_expired() || guard.is_limited_to_session);
        }
    }
}

fn find_or_add_transaction(
    history: &mut VecDeque<TransactionChanges>,
    transaction: TransactionHandle,
) -> &mut TransactionChanges {
    let index = history.iter().rposition(|changes| changes.transaction == transaction).unwrap_or_else(|| {
        history.iter_mut().for_each(TransactionChanges::expire_guard);
        history.retain(|changes| !is_committed(&changes.transaction) && changes.count_subjects() > 0);
        while history.iter().map(TransactionChanges::count_subjects).sum::<usize>() > MAX_SUBJECT_COUNT
            && history[0].is_lost()
        {
            history.pop_front();
        }
        let (caller_ids, process_ids, inodes, guarded_caller_ids, guard_start_time) = Default::default();
        history.push_back(TransactionChanges {
            transaction,
            caller_ids,
            process_ids,
            inodes,
            guarded_caller_ids,
            guard_start_time,
            renamed_inodes: HashSet::default(),
            mount_guards: HashMap::default(),
            refused_link_inodes: HashSet::default(),
            refused_renames: HashMap::default(),
            later_files: HashSet::default(),
            loss_time: None,
            inputs: LostInputs::default(),
            is_reported_by_syncfs: false,
            failed_writeback: None,
        });
        history.len() - 1
    });
    &mut history[index]
}

fn is_committed(transaction: &TransactionHandle) -> bool {
    matches!(transaction.get_status(), TransactionStatus::Committed(_))
}

pub(crate) fn fail_if_lost(has_loss: bool) -> Result<()> {
    if has_loss { Err(ClientError::Fenced.into()) } else { Ok(()) }
}

pub(crate) fn build_lost_lock_error(caller_id: u32) -> Error {
    let message = format!("process lost a file lock in a fence; close that file (caller_id={caller_id})");
    Error::with_kind(ErrorKind::Fenced, message)
}

/// A rename or a removal.
pub(crate) struct RemovalCall {
    /// The entry that is removed or moved.
    pub key: Key,
    /// The inode that a rename moves.
    pub source: Option<InodeNumber>,
    /// The inode that loses a link.
    pub removed: Option<InodeNumber>,
}

/// An operation may be rerun and must have no side effects, so it returns a guard for its caller to report.
pub(crate) enum Removal<T> {
    Done(T),
    Guarded(RemovalCall),
}

/// The inodes that one thread has changed in a transaction, for callers that the history already has.
struct ThreadChanges {
    transaction: TransactionHandle,
    caller_ids: HashSet<u32>,
    inodes: HashSet<InodeNumber>,
}

#[derive(Default)]
pub(crate) struct LossTracker {
    /// The changes of pending and lost transactions, oldest first. Locked before `thread_changes`.
    history: Mutex<VecDeque<TransactionChanges>>,
    thread_changes: ThreadLocal<CachePadded<Mutex<Vec<ThreadChanges>>>>,
    may_have_losses: AtomicBool,
    /// Locked after `history`.
    recent_reads: Mutex<RecentReads>,
    /// The `latest_time` of the last [`Self::record_fence`].
    last_fence_time: Mutex<Option<Timestamp>>,
    /// Each process that lost an advisory lock, with the handle of that lock, until it closes the handle.
    lost_lock_holders: Mutex<Vec<(u32, Weak<HandleStatus>)>>,
    /// The callers that have a [`DescendantGuard`].
    lost_lock_descendants: Mutex<HashSet<u32>>,
}

/// Refuses the destructive changes of a caller whose ancestor has lost a lock, until it is dropped.
pub(crate) struct DescendantGuard<'a>(&'a LossTracker, u32);

impl Drop for DescendantGuard<'_> {
    fn drop(&mut self) {
        self.0.lost_lock_descendants.lock().remove(&self.1);
    }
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

    /// Call it before any operation runs after a fence. `latest_time` is the latest that the client has issued or seen.
    pub fn record_fence(&self, latest_time: Timestamp) {
        self.may_have_losses.store(true, Ordering::Release);
        let (mut history, mut input_count) = (self.history.lock(), 0);
        *self.last_fence_time.lock() = Some(latest_time);
        self.recent_reads.lock().record_fence(latest_time);
        for changes in history.iter_mut().rev().filter(|changes| changes.is_lost()) {
            if changes.loss_time.is_none() && changes.failed_writeback.is_none() {
                changes.loss_time = Some(latest_time);
                changes.inputs.add_owners(changes.mount_guards.keys().copied(), &self.recent_reads.lock());
                changes.inputs.add_renamed_inodes(changes.renamed_inodes.iter().copied());
            }
            input_count += changes.inputs.count_inputs();
            if input_count > MAX_SUBJECT_COUNT {
                changes.inputs = LostInputs::default();
            }
        }
    }

    /// Fails, once, if `process` has been refused a rename or link of `inode`.
    pub fn record_read(&self, process: CallerProcess, inode: InodeNumber) -> Result<()> {
        self.recent_reads.lock().record_read(process.session_id, inode);
        fail_if_lost(self.take_refused_rename(process, inode))
    }

    /// Fails, once, if the caller's process has been refused a rename of `directory`, below which a file may have lost a change.
    pub fn check_directory_open(&self, caller: &FileSystem, directory: InodeNumber) -> Result<()> {
        fail_if_lost(
            self.identify_after_loss(caller)
                .is_some_and(|process| self.take_refused_rename(process, directory)),
        )
    }

    fn take_refused_rename(&self, process: CallerProcess, inode: InodeNumber) -> bool {
        self.may_have_losses.load(Ordering::Acquire)
            && self
                .history
                .lock()
                .iter_mut()
                .filter_map(|changes| changes.refused_renames.remove(&(process.id, inode)))
                .filter(|expiry| expiry.is_none_or(|time| Instant::now() <= time))
                .count()
                > 0
    }

    /// Whether `inode` has lost a change that has not been reported, and no `link` of it has been refused.
    pub fn is_link_guarded(&self, caller: &FileSystem, inode: InodeNumber) -> bool {
        let is_guarded = self.may_have_losses.load(Ordering::Acquire)
            && self.lock_history().iter().any(|changes| {
                changes.is_lost()
                    && changes.inodes.contains(&inode)
                    && !changes.refused_link_inodes.contains(&inode)
            });
        if !is_guarded && let Some(process) = self.identify_after_loss(caller) {
            // The process repeats its refused link, so it does not fall back to a copy.
            self.take_refused_rename(process, inode);
        }
        is_guarded
    }

    pub fn report_guarded_link(&self, caller: &FileSystem, inode: InodeNumber) -> Error {
        let process = caller.get_caller_process();
        let has_lost_change =
            |changes: &&mut TransactionChanges| changes.is_lost() && changes.inodes.contains(&inode);
        for changes in self.history.lock().iter_mut().filter(has_lost_change) {
            changes.refused_link_inodes.insert(inode);
            if let Some(process) = process {
                changes.record_refused_rename(process, inode, true);
            }
        }
        Error::with_kind(ErrorKind::Fenced, format!("the file to link has lost a change (inode={inode})"))
    }

    pub fn record_change(
        &self,
        transaction: TransactionHandle,
        caller_id: u32,
        get_process: impl FnOnce() -> Option<CallerProcess>,
        inodes: &[InodeNumber],
    ) {
        let thread_changes = self.thread_changes.get_or_default();
        if let Some(changes) = thread_changes.lock().last_mut()
            && changes.transaction == transaction
            && changes.caller_ids.contains(&caller_id)
        {
            return changes.inodes.extend(inodes);
        }
        self.add_to_history(transaction.clone(), caller_id, get_process, inodes);
        if transaction.get_status() == TransactionStatus::Lost {
            return self.may_have_losses.store(true, Ordering::Release);
        }
        let mut thread_changes = thread_changes.lock();
        thread_changes.retain(|changes| !is_committed(&changes.transaction));
        let previous = thread_changes.pop_if(|changes| changes.transaction == transaction);
        let mut changes = previous.unwrap_or(ThreadChanges {
            transaction,
            caller_ids: HashSet::default(),
            inodes: HashSet::default(),
        });
        changes.caller_ids.insert(caller_id);
        thread_changes.push(changes);
    }

    pub fn record_lost_lock(&self, handle: &Arc<HandleStatus>, lock: AdvisoryLock) {
        let mut status = handle.0.lock();
        status.lost_locks.push(lock);
        if status.lost_locks.len() == 1 {
            let holders = status.locking_process_ids.iter().map(|id| (*id, Arc::downgrade(handle)));
            self.lost_lock_holders.lock().extend(holders);
        }
    }

    pub fn record_lost_lock_holder(&self, process: CallerProcess, handle: &Arc<HandleStatus>) {
        self.lost_lock_holders.lock().push((process.id, Arc::downgrade(handle)));
    }

    /// Called when `caller` closes a descriptor of `handle`. The handle itself is dropped later.
    pub fn record_close(&self, caller: &FileSystem, handle: &Arc<HandleStatus>) {
        if (handle.is_used_for_locks() || handle.has_lost_lock())
            && let Some(process) = caller.get_caller_process()
        {
            handle.record_close(process.id);
            let mut holders = self.lost_lock_holders.lock();
            holders.retain(|(id, other)| (*id, other.as_ptr()) != (process.id, Arc::as_ptr(handle)));
        }
    }

    pub fn has_lost_lock(&self, process: CallerProcess) -> bool {
        let mut holders = self.lost_lock_holders.lock();
        holders.retain(|(_, handle)| handle.strong_count() > 0);
        holders.iter().any(|(id, _)| *id == process.id)
    }

    /// Fails if the process of `caller` has requested an advisory lock through an open handle that lost one.
    pub fn check_no_lost_lock(&self, caller: &FileSystem) -> Result<()> {
        let Some(process) = self.identify_after_loss(caller) else { return Ok(()) };
        if self.has_lost_lock(process) {
            return Err(build_lost_lock_error(caller.caller.id));
        }
        Ok(())
    }

    pub fn guard_descendant(&self, caller_id: u32) -> DescendantGuard<'_> {
        self.lost_lock_descendants.lock().insert(caller_id);
        DescendantGuard(self, caller_id)
    }

    /// Fails while `caller` has a [`DescendantGuard`].
    pub fn check_no_lost_ancestor(&self, caller: &FileSystem) -> Result<()> {
        let caller_id = caller.caller.id;
        if self.may_have_losses.load(Ordering::Acquire)
            && self.lost_lock_descendants.lock().contains(&caller_id)
        {
            let message = format!("an ancestor process lost a file lock in a fence (caller_id={caller_id})");
            return Err(Error::with_kind(ErrorKind::Fenced, message));
        }
        Ok(())
    }

    /// Call it after [`Self::record_change`] for the directories.
    pub fn record_rename(&self, transaction: &TransactionHandle, inodes: [InodeNumber; 2]) {
        if let Some(changes) =
            self.history.lock().iter_mut().rfind(|changes| changes.transaction == *transaction)
        {
            changes.renamed_inodes.extend(inodes);
        }
    }

    /// Returns the transaction for a change of `inode` that was lost before it entered one. A file's pages are lost one by one,
    /// and share a transaction until that has been reported.
    pub fn get_lost_transaction(&self, inode: InodeNumber) -> TransactionHandle {
        let history = self.lock_history();
        let unreported = history.back().filter(|changes| {
            changes.is_lost()
                && changes.inodes.contains(&inode)
                && !changes.is_reported_by_syncfs
                && changes.failed_writeback.is_none()
        });
        unreported.map_or_else(TransactionHandle::create_lost, |changes| changes.transaction.clone())
    }

    /// Records that a writeback of `inode` has failed without a fence. `processes` may have modified its pages.
    pub fn record_failed_writeback(
        &self,
        inode: InodeNumber,
        error: &Error,
        processes: impl Iterator<Item = CallerProcess>,
    ) {
        let mut history = self.lock_history();
        let is_of_inode = |changes: &&TransactionChanges| {
            changes.failed_writeback.as_ref().is_some_and(|failure| failure.0 == inode)
        };
        let earlier = history.iter().rfind(is_of_inode);
        let transaction =
            earlier.map_or_else(TransactionHandle::create_lost, |changes| changes.transaction.clone());
        let changes = find_or_add_transaction(&mut history, transaction);
        (changes.failed_writeback, changes.is_reported_by_syncfs) = (Some((inode, error.clone())), false);
        changes.inodes.insert(inode);
        for process in processes {
            if let Entry::Vacant(entry) = changes.mount_guards.entry(process) {
                entry.insert(MountGuard { is_limited_to_session: true, ..MountGuard::default() });
                changes.inputs.add_owners([process].into_iter(), &self.recent_reads.lock());
            }
        }
        self.may_have_losses.store(true, Ordering::Release);
    }

    fn add_to_history(
        &self,
        transaction: TransactionHandle,
        caller_id: u32,
        get_process: impl FnOnce() -> Option<CallerProcess>,
        inodes: &[InodeNumber],
    ) {
        let mut history = self.lock_history();
        let changes = find_or_add_transaction(&mut history, transaction);
        if changes.caller_ids.insert(caller_id)
            && let Some(process) = get_process()
        {
            changes.process_ids.insert(process.id);
            changes.mount_guards.insert(process, MountGuard::default());
            if changes.is_lost() {
                changes.loss_time = changes.loss_time.or(*self.last_fence_time.lock());
                changes.inputs.add_owners([process].into_iter(), &self.recent_reads.lock());
            }
        }
        changes.guarded_caller_ids.insert(caller_id);
        changes.inodes.extend(inodes);
    }

    fn identify_after_loss(&self, caller: &FileSystem) -> Option<CallerProcess> {
        self.may_have_losses.load(Ordering::Acquire).then(|| caller.get_caller_process())?
    }

    /// Fails if the caller or `inode` has a lost change that has not been reported.
    pub fn report_loss(&self, caller: &FileSystem, inode: Option<InodeNumber>) -> Result<()> {
        let (caller_id, process, mut has_loss) = (caller.caller.id, self.identify_after_loss(caller), false);
        for changes in self.lock_history().iter_mut().filter(|changes| changes.is_lost()) {
            if changes.failed_writeback.is_some() {
                continue;
            }
            process.map(|process| changes.mount_guards.remove(&process));
            changes.inputs.remove_owners(|owner| Some(*owner) == process);
            changes.refused_renames.retain(|(process_id, _), expiry| {
                expiry.is_none() || process.is_none_or(|process| process.id != *process_id)
            });
            changes.guarded_caller_ids.remove(&caller_id);
            has_loss |= changes.caller_ids.remove(&caller_id);
            has_loss |= inode
                .is_some_and(|inode| changes.inodes.remove(&inode) | changes.renamed_inodes.remove(&inode));
        }
        fail_if_lost(has_loss).and(inode.map_or(Ok(()), |inode| self.report_failed_writeback(caller, inode)))
    }

    /// Fails if a writeback of `inode` has failed without a fence, and nobody has been told. Ends that guard of the caller's process.
    pub fn report_failed_writeback(&self, caller: &FileSystem, inode: InodeNumber) -> Result<()> {
        let (process, mut result) = (self.identify_after_loss(caller), Ok(()));
        for changes in self.history.lock().iter_mut() {
            if let Some((failed_inode, error)) = &changes.failed_writeback
                && *failed_inode == inode
            {
                process.map(|process| changes.mount_guards.remove(&process));
                changes.inputs.remove_owners(|owner| Some(*owner) == process);
                if changes.inodes.remove(&inode) {
                    result = Err(error.clone());
                }
            }
        }
        result
    }

    /// Fails once for each lost transaction, whoever made its changes. Also fails if it ends the guards of the caller's session.
    pub fn report_loss_to_syncfs(&self, caller: &FileSystem) -> Result<()> {
        let session_id = self.identify_after_loss(caller).map(|process| process.session_id);
        let mut has_loss = false;
        for changes in self.lock_history().iter_mut().filter(|changes| changes.is_lost()) {
            changes.inputs.remove_owners(|owner| Some(owner.session_id) == session_id);
            let guards = changes.mount_guards.extract_if(|owner, _| Some(owner.session_id) == session_id);
            has_loss |= guards.filter(|(_, guard)| !guard.is_expired()).count() > 0;
            has_loss |=
                !changes.inodes.is_empty() && !std::mem::replace(&mut changes.is_reported_by_syncfs, true);
        }
        fail_if_lost(has_loss)
    }

    /// Fails if a lost transaction has both a caller and an inode that have not been told.
    pub fn check_losses_reported(&self) -> Result<()> {
        let history = self.lock_history();
        let mut lost_changes = history.iter().filter(|changes| changes.is_lost());
        let mut unreported = lost_changes.clone().filter(|changes| !changes.inodes.is_empty());
        if let Some((_, error)) = unreported.find_map(|changes| changes.failed_writeback.clone()) {
            return Err(error);
        }
        fail_if_lost(lost_changes.any(|changes| !changes.caller_ids.is_empty() && !changes.inodes.is_empty()))
    }

    /// Whether `call` by this caller must fail.
    pub fn is_removal_guarded(&self, caller: &FileSystem, call: &RemovalCall) -> bool {
        if !self.may_have_losses.load(Ordering::Acquire) {
            return false;
        }
        let (&RemovalCall { ref key, source, removed }, process) = (call, caller.get_caller_process());
        let is_guarded = self.lock_history().iter_mut().filter(|changes| changes.is_lost()).any(|changes| {
            if let Some(guard) = process.and_then(|process| changes.mount_guards.get_mut(&process))
                && source.is_none()
                && guard.refused_key.as_ref() == Some(key)
            {
                (guard.has_refused_owner, guard.has_refused_owner_rename) = (true, true);
            }
            // The lost changes cannot have been derived from a later file, unless further failed writebacks have joined them.
            let removes_later_file = source.is_none()
                && changes.failed_writeback.is_none()
                && removed.is_some_and(|inode| changes.later_files.contains(&inode));
            changes.guarded_caller_ids.contains(&caller.caller.id)
                || source.is_some_and(|inode| changes.inodes.contains(&inode))
                || process.is_some_and(|process| {
                    let mut guards = changes.mount_guards.iter();
                    !removes_later_file
                        && guards
                            .any(|(owner, guard)| guard.refuses_removal(*owner, process, source.is_some()))
                        || removed.is_some_and(|inode| changes.inputs.is_guarded(inode, process))
                })
        });
        if !is_guarded && let Some((process, inode)) = process.zip(source) {
            // The process repeats its refused rename, so it does not fall back to a copy.
            self.take_refused_rename(process, inode);
        }
        is_guarded
    }

    /// Fails if a change has been lost whose input may be the data of `inode`, which the caller is about to destroy.
    pub fn check_overwrite(&self, caller: &FileSystem, inode: &Inode) -> Result<()> {
        self.check_no_lost_ancestor(caller)?;
        let Some(process) = self.identify_after_loss(caller) else { return Ok(()) };
        let (creation_time, inode) = (inode.value.atime.min(inode.value.ctime), inode.number);
        // `touch` makes an old file look new.
        let first_fence_time = self.recent_reads.lock().get_first_fence_time(inode);
        let creation_time = first_fence_time.map_or(creation_time, |time| time.min(creation_time));
        let mut is_refused = false;
        let is_fenced =
            |changes: &&mut TransactionChanges| changes.is_lost() && changes.failed_writeback.is_none();
        for changes in self.lock_history().iter_mut().filter(is_fenced) {
            if changes.inputs.is_guarded(inode, process) {
                changes.inputs.record_refusal(inode, process);
                is_refused = true;
            }
            if changes.later_files.contains(&inode)
                || changes.loss_time.is_some_and(|time| creation_time > time)
            {
                continue;
            }
            for (owner, guard) in &mut changes.mount_guards {
                let class = CallClass::for_overwrite(*owner, process);
                if owner.id != process.id && !guard.is_expired_for(class) {
                    guard.record_refusal(class);
                    is_refused = true;
                }
            }
        }
        if is_refused {
            let message = format!(
                "a fence discarded changes that precede this overwrite (process_id={}, inode={inode})",
                process.id
            );
            return Err(Error::with_kind(ErrorKind::Fenced, message));
        }
        Ok(())
    }

    /// Call it after a file has been created.
    pub fn record_new_file(&self, inode: InodeNumber) {
        if self.may_have_losses.load(Ordering::Acquire) {
            for changes in self.history.lock().iter_mut().filter(|changes| changes.is_lost()) {
                if changes.mount_guards.is_empty() {
                    changes.later_files = HashSet::default();
                } else if changes.later_files.len() < MAX_LATER_FILE_COUNT {
                    changes.later_files.insert(inode);
                }
            }
        }
    }

    /// Returns the error of a guarded removal, and counts that as a report.
    pub fn report_guarded_removal(&self, caller: &FileSystem, call: RemovalCall) -> Error {
        let (RemovalCall { key, source, removed }, caller_id) = (call, caller.caller.id);
        let (process, mut writeback_error) = (caller.get_caller_process(), None);
        for changes in self.lock_history().iter_mut().filter(|changes| changes.is_lost()) {
            let is_guarded_caller = changes.guarded_caller_ids.remove(&caller_id);
            let has_lost_change = source.is_some_and(|inode| changes.inodes.remove(&inode));
            let mut is_cause = has_lost_change;
            if let Some((process, inode)) = process.zip(removed) {
                is_cause |= changes.inputs.is_guarded(inode, process);
                changes.inputs.record_refusal(inode, process);
            }
            for (owner, guard) in &mut changes.mount_guards {
                if let Some(process) = process
                    && guard.refuses_removal(*owner, process, source.is_some())
                {
                    if process.id == owner.id {
                        guard.refused_key = Some(key.clone());
                        guard.has_refused_owner |= source.is_some() || guard.is_limited_to_session;
                        guard.has_refused_owner_rename |= source.is_some();
                    }
                    guard.record_refusal(CallClass::for_removal(*owner, process));
                    is_cause = true;
                }
            }
            if let Some((process, inode)) = process.zip(source).filter(|_| is_cause || is_guarded_caller) {
                changes.record_refused_rename(process, inode, has_lost_change);
            }
            writeback_error = writeback_error.or(changes.failed_writeback.clone().filter(|_| is_cause));
        }
        let message = format!(
            "a fence discarded changes that precede this rename or removal (caller_id={caller_id}, source={source:?})"
        );
        writeback_error.map_or_else(|| Error::with_kind(ErrorKind::Fenced, message), |(_, error)| error)
    }

    pub fn list_inodes(&self, status: TransactionStatus) -> BTreeSet<InodeNumber> {
        let history = self.collect_thread_changes(status);
        let matching_changes = history.iter().filter(|changes| changes.transaction.get_status() == status);
        matching_changes.flat_map(|changes| &changes.inodes).copied().collect()
    }

    pub fn take_processes(&self) -> Vec<u32> {
        let mut history = self.lock_history();
        let lost_changes = history.iter_mut().filter(|changes| changes.is_lost());
        lost_changes
            .flat_map(|changes| {
                changes.caller_ids.clear();
                std::mem::take(&mut changes.process_ids)
            })
            .collect()
    }
}

/// Whether one open file has lost anything.
#[derive(Default)]
pub(crate) struct HandleStatus(Mutex<HandleChanges>);

#[derive(Default)]
struct HandleChanges {
    is_failed: bool,
    lost_locks: Vec<AdvisoryLock>,
    /// The client's fence count at the last grant, through the handle, of a lock that replaces a lost one.
    grant_fence_count: Option<u64>,
    /// The processes that have made lock requests through the handle, the latest first.
    locking_process_ids: Vec<u32>,
    /// Of a writeback that failed for another reason than a fence. Reported once.
    writeback_error: Option<Error>,
    uncommitted: Vec<TransactionHandle>,
}

impl HandleStatus {
    pub fn record_change(&self, transaction: TransactionHandle) {
        let uncommitted = &mut self.0.lock().uncommitted;
        if !uncommitted.contains(&transaction) {
            uncommitted.retain(|earlier| !is_committed(earlier));
            uncommitted.push(transaction);
        }
    }

    /// The transactions with a change through this handle, except some that are committed.
    pub fn mark_failed(&self) {
        self.0.lock().is_failed = true;
    }

    pub fn record_writeback_error(&self, error: Error) {
        self.0.lock().writeback_error = Some(error);
    }

    pub fn report_writeback_error(&self) -> Result<()> {
        self.0.lock().writeback_error.take().map_or(Ok(()), Err)
    }

    pub fn record_locking_process(&self, process_id: u32) {
        let process_ids = &mut self.0.lock().locking_process_ids;
        process_ids.retain(|id| *id != process_id);
        process_ids.insert(0, process_id);
        process_ids.truncate(MAX_LOCKING_PROCESS_COUNT);
    }

    pub fn has_locking_process(&self, process_id: u32) -> bool {
        self.0.lock().locking_process_ids.contains(&process_id)
    }

    pub fn record_lock_grant(&self, fence_count: u64) {
        self.0.lock().grant_fence_count = Some(fence_count);
    }

    pub fn get_grant_fence_count(&self) -> Option<u64> {
        self.0.lock().grant_fence_count
    }

    pub fn is_used_for_locks(&self) -> bool {
        !self.0.lock().locking_process_ids.is_empty()
    }

    fn record_close(&self, process_id: u32) {
        self.0.lock().locking_process_ids.retain(|id| *id != process_id);
    }

    pub fn has_lost_lock(&self) -> bool {
        !self.0.lock().lost_locks.is_empty()
    }

    /// Whether the handle has lost a lock that overlaps `lock`, and is no stronger.
    pub fn is_lost_lock_replaced_by(&self, lock: &AdvisoryLock) -> bool {
        self.0
            .lock()
            .lost_locks
            .iter()
            .any(|lost| lost.overlaps(lock) && (lock.is_exclusive || !lost.is_exclusive))
    }

    pub fn check_usable(&self, inode: InodeNumber) -> Result<()> {
        let changes = self.0.lock();
        let is_lost = |transaction: &TransactionHandle| transaction.get_status() == TransactionStatus::Lost;
        if changes.is_failed || !changes.lost_locks.is_empty() || changes.uncommitted.iter().any(is_lost) {
            let message = format!(
                "handle lost a change or a lock in a fence or a failed writeback; reopen the file (inode={inode})"
            );
            return Err(Error::with_kind(ErrorKind::Fenced, message));
        }
        Ok(())
    }
}
