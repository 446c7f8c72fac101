//! `flock` and `fcntl` locks. A request never waits here for a lock: its client retries when it is notified of a
//! change.
//!
//! The kernel reports the last `close` of a file after that call has returned. So a conflict that would fail a
//! system call is first confirmed by its holder, which sends the unlocks of its closed files before it answers.
//! A request that meets a [writeback lock](AdvisoryLock::for_writeback) waits in the same way, and revokes it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, AdvisoryLockSet, RequestId, ServerAdvisoryMessage,
};
use logmerge_state::{LockGrant, LockHistory, LockHistoryCommand};

use super::fenced_locks::{FencedLocks, Reclaim, Successor};

#[derive(Default)]
struct InodeLocks {
    held: BTreeMap<ClientId, AdvisoryLockSet>,
    /// Clients that met a conflict since the last change.
    watchers: BTreeSet<ClientId>,
}

#[derive(Clone, Copy)]
pub(crate) struct AdvisoryRequest {
    pub client_id: ClientId,
    pub request_id: RequestId,
    pub action: AdvisoryAction,
    pub lock: AdvisoryLock,
    pub confirms_conflict: bool,
}

struct PendingConfirmation {
    request: AdvisoryRequest,
    /// The holders that have been asked. Only the last has not answered.
    holder_ids: Vec<ClientId>,
    /// The holder that the last `list_deadlines` found, and the start of its deadline.
    deadline: Option<(ClientId, Duration)>,
}

impl PendingConfirmation {
    fn waits_for(&self, client_id: ClientId) -> bool {
        self.holder_ids.last() == Some(&client_id)
    }
}

#[derive(Default)]
pub(crate) struct AdvisoryTable {
    inodes: BTreeMap<InodeNumber, InodeLocks>,
    /// The inodes on which each client holds a lock or is a watcher.
    client_inodes: BTreeSet<(ClientId, InodeNumber)>,
    fenced_locks: FencedLocks,
    confirmations: BTreeMap<u64, PendingConfirmation>,
    last_confirmation_id: u64,
    /// The requests that wait until the history has their grant.
    unrecorded_requests: Vec<AdvisoryRequest>,
    messages: Vec<(ClientId, ServerAdvisoryMessage)>,
}

impl AdvisoryTable {
    /// Returns the holder of a conflicting lock.
    pub fn handle_request(&mut self, request: AdvisoryRequest) -> Option<ClientId> {
        self.evaluate_request(PendingConfirmation { request, holder_ids: Vec::new(), deadline: None })
    }

    fn evaluate_request(&mut self, pending: PendingConfirmation) -> Option<ClientId> {
        let AdvisoryRequest { client_id, request_id, action, lock, confirms_conflict } = pending.request;
        if action == AdvisoryAction::Lock && lock.is_writeback_lock() && self.is_contended(client_id, lock) {
            self.messages
                .push((client_id, ServerAdvisoryMessage::Advisory { request_id, conflict: Some(lock) }));
            return None;
        }
        // Only a replay tests without a confirmation, and two replays must not wait for each other.
        let may_wait = action == AdvisoryAction::Lock || action == AdvisoryAction::Test && confirms_conflict;
        if let Some(holder_id) = self.find_writeback_holder(lock).filter(|id| may_wait && *id != client_id) {
            self.messages
                .push((holder_id, ServerAdvisoryMessage::RevokeWritebackLock(lock.to_writeback_lock())));
            self.request_confirmation(pending, holder_id);
            return Some(holder_id);
        }
        if action != AdvisoryAction::Unlock
            && self.fenced_locks.needs_record(lock)
            && self.find_conflict(client_id, lock).is_none()
        {
            self.unrecorded_requests.push(pending.request);
            return None;
        }
        let (holder_id, conflict) = self.apply_action(client_id, action, lock).unzip();
        if let Some(holder_id) = holder_id.filter(|id| confirms_conflict && !pending.holder_ids.contains(id))
        {
            self.request_confirmation(pending, holder_id);
        } else {
            self.messages.push((client_id, ServerAdvisoryMessage::Advisory { request_id, conflict }));
        }
        holder_id
    }

    fn request_confirmation(&mut self, mut pending: PendingConfirmation, holder_id: ClientId) {
        self.last_confirmation_id += 1;
        let (confirmation_id, inode) = (self.last_confirmation_id, pending.request.lock.inode);
        pending.holder_ids.push(holder_id);
        self.confirmations.insert(confirmation_id, pending);
        self.messages
            .push((holder_id, ServerAdvisoryMessage::ConfirmAdvisoryLocks { confirmation_id, inode }));
    }

    /// Whether another client than `client_id` holds or waits for a lock that the writeback `lock` would exclude.
    fn is_contended(&self, client_id: ClientId, lock: AdvisoryLock) -> bool {
        let waiting =
            self.confirmations.values().map(|pending| &pending.request).chain(&self.unrecorded_requests);
        let requester_ids =
            waiting.filter(|request| request.lock.overlaps(&lock)).map(|request| &request.client_id);
        let watcher_ids = self.inodes.get(&lock.inode).into_iter().flat_map(|locks| &locks.watchers);
        self.find_conflict(client_id, lock).is_some()
            || requester_ids.chain(watcher_ids).any(|id| *id != client_id)
            || self.fenced_locks.would_break_lock(lock)
    }

    /// The client that has the writeback lock on the file of `lock`.
    fn find_writeback_holder(&self, lock: AdvisoryLock) -> Option<ClientId> {
        let mut holders = self.inodes.get(&lock.inode)?.held.iter();
        holders.find(|(_, held)| held.contains_lock(lock.to_writeback_lock())).map(|(id, _)| *id)
    }

    pub fn confirm_locks(&mut self, confirmation_id: u64) {
        if let Some(pending) = self.confirmations.remove(&confirmation_id) {
            self.evaluate_request(pending);
        }
    }

    /// See `ClientAdvisoryMessage::CancelLock`.
    pub fn cancel_lock(
        &mut self,
        client_id: ClientId,
        request_id: RequestId,
        lock: AdvisoryLock,
        retained: &[AdvisoryLock],
    ) {
        self.remove_requests(|request| (request.client_id, request.request_id) == (client_id, request_id));
        self.update_locks(client_id, lock.inode, |held| held.replace_range(lock, retained));
    }

    fn remove_requests(&mut self, is_removed: impl Fn(&AdvisoryRequest) -> bool) {
        self.confirmations.retain(|_, pending| !is_removed(&pending.request));
        self.unrecorded_requests.retain(|request| !is_removed(request));
    }

    /// Returns the requests that have waited for the history, which the caller must handle again.
    pub fn set_history(&mut self, history: LockHistory) -> Vec<AdvisoryRequest> {
        self.fenced_locks.set_history(history);
        std::mem::take(&mut self.unrecorded_requests)
    }

    /// Call it when the process of `client_id` is known to have a later registration, or to have kept this one.
    pub fn end_reclaims(&mut self, client_id: ClientId) {
        self.fenced_locks.mark_obsolete(client_id);
    }

    pub fn needs_history_update(&self) -> bool {
        !self.unrecorded_requests.is_empty() || self.fenced_locks.iter_obsolete_clients().next().is_some()
    }

    /// The commands that the caller must apply before it calls [`Self::set_history`].
    pub fn list_history_commands(&self) -> Vec<LockHistoryCommand> {
        let grants =
            BTreeSet::from_iter(self.unrecorded_requests.iter().map(|request| LockGrant::from(request.lock)));
        let removals = self.fenced_locks.iter_obsolete_clients().map(LockHistoryCommand::ForgetClient);
        removals.chain(grants.into_iter().map(LockHistoryCommand::RecordGrant)).collect()
    }

    /// Call it in each tick. Returns the holders that a request waits for, each with the start of its deadline.
    pub fn list_deadlines(&mut self, now: Duration) -> Vec<(ClientId, Duration)> {
        let update_deadline = |pending: &mut PendingConfirmation| {
            let holder_id = *pending.holder_ids.last()?;
            pending.deadline.take_if(|(previous_id, _)| *previous_id != holder_id);
            Some(*pending.deadline.get_or_insert((holder_id, now)))
        };
        self.confirmations.values_mut().filter_map(update_deadline).collect()
    }

    pub fn restart_deadlines(&mut self, is_selected: impl Fn(ClientId) -> bool) {
        for pending in self.confirmations.values_mut() {
            pending.deadline.take_if(|(holder_id, _)| is_selected(*holder_id));
        }
    }

    pub fn count_client_requests(&self, client_id: ClientId) -> usize {
        let requests = self.confirmations.values().map(|pending| &pending.request);
        requests.chain(&self.unrecorded_requests).filter(|request| request.client_id == client_id).count()
    }

    /// Applies `action`, or returns a conflicting lock and its client.
    pub fn apply_action(
        &mut self,
        client_id: ClientId,
        action: AdvisoryAction,
        lock: AdvisoryLock,
    ) -> Option<(ClientId, AdvisoryLock)> {
        if action != AdvisoryAction::Unlock
            && let Some(conflict) = self.find_conflict(client_id, lock)
        {
            if action == AdvisoryAction::Lock {
                self.inodes.entry(lock.inode).or_default().watchers.insert(client_id);
                self.client_inodes.insert((client_id, lock.inode));
            }
            return Some(conflict);
        }
        self.update_locks(client_id, lock.inode, |held| held.apply_action(action, lock));
        None
    }

    fn find_conflict(&self, client_id: ClientId, lock: AdvisoryLock) -> Option<(ClientId, AdvisoryLock)> {
        self.inodes.get(&lock.inode)?.held.iter().find_map(|(&id, held)| {
            let is_own = id == client_id;
            if is_own && lock.is_writeback_lock() {
                return None;
            }
            let mut conflicts = held.iter_conflicts(lock, is_own.then_some(lock.owner));
            Some((id, conflicts.find(|other| !(is_own && other.is_writeback_lock()))?))
        })
    }

    fn list_client_inodes(&self, client_id: ClientId) -> Vec<InodeNumber> {
        let keys = (client_id, InodeNumber(0))..=(client_id, InodeNumber(u64::MAX));
        self.client_inodes.range(keys).map(|(_, inode)| *inode).collect()
    }

    pub fn has_locks(&self, client_id: ClientId) -> bool {
        let is_held =
            |inode| self.inodes.get(&inode).is_some_and(|locks| locks.held.contains_key(&client_id));
        self.list_client_inodes(client_id).into_iter().any(is_held)
    }

    /// Call it before the removal of a fenced client that has reported its locks.
    pub fn copy_fenced_locks(&mut self, client_id: ClientId) {
        let copy_locks = |inode| Some((inode, self.inodes.get(&inode)?.held.get(&client_id)?.clone()));
        let locks = self.list_client_inodes(client_id).into_iter().filter_map(copy_locks).collect();
        self.fenced_locks.add_copy(client_id, locks);
    }

    /// Grants those of `locks` that `fenced_id` held and that are not broken. Returns the others.
    pub fn reclaim_locks(
        &mut self,
        fenced_id: ClientId,
        successor: Successor,
        locks: Vec<AdvisoryLock>,
    ) -> Vec<AdvisoryLock> {
        let Reclaim::Accepted { superseded_id } = self.fenced_locks.start_reclaim(fenced_id, successor)
        else {
            return locks;
        };
        if let Some(superseded_id) = superseded_id {
            self.replace_client(superseded_id, &[]);
        }
        let (intact_locks, lost_locks): (Vec<_>, _) = locks.into_iter().partition(|lock| {
            self.fenced_locks.is_intact(fenced_id, *lock)
                && self.find_conflict(successor.client_id, *lock).is_none()
        });
        self.replace_client(successor.client_id, &intact_locks);
        lost_locks
    }

    /// Replaces all state of the client. A reported lock may conflict with another until its client repeats an
    /// unanswered unlock.
    pub fn replace_client(&mut self, client_id: ClientId, reported_locks: &[AdvisoryLock]) {
        for inode in self.list_client_inodes(client_id) {
            self.inodes.entry(inode).and_modify(|locks| _ = locks.watchers.remove(&client_id));
            self.update_locks(client_id, inode, |held| *held = AdvisoryLockSet::default());
        }
        for locks in reported_locks.chunk_by(|left, right| left.inode == right.inode) {
            self.update_locks(client_id, locks[0].inode, |held| {
                locks.iter().for_each(|lock| held.apply_action(AdvisoryAction::Lock, *lock))
            });
        }
        self.remove_requests(|request| request.client_id == client_id);
        let unanswered =
            Vec::from_iter(self.confirmations.extract_if(.., |_, pending| pending.waits_for(client_id)));
        for (_, mut pending) in unanswered {
            pending.holder_ids.pop();
            self.evaluate_request(pending);
        }
    }

    pub fn take_messages(&mut self) -> Vec<(ClientId, ServerAdvisoryMessage)> {
        std::mem::take(&mut self.messages)
    }

    fn update_locks(
        &mut self,
        client_id: ClientId,
        inode: InodeNumber,
        update: impl FnOnce(&mut AdvisoryLockSet),
    ) {
        let locks = self.inodes.entry(inode).or_default();
        let held = locks.held.entry(client_id).or_default();
        update(held);
        if held.is_empty() {
            locks.held.remove(&client_id);
            self.client_inodes.remove(&(client_id, inode));
        } else {
            self.client_inodes.insert((client_id, inode));
        }
        for watcher_id in std::mem::take(&mut locks.watchers) {
            self.messages.push((watcher_id, ServerAdvisoryMessage::AdvisoryLocksChanged(inode)));
            if !locks.held.contains_key(&watcher_id) {
                self.client_inodes.remove(&(watcher_id, inode));
            }
        }
        if locks.held.is_empty() {
            self.inodes.remove(&inode);
        }
    }
}
