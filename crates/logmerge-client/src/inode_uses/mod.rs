//! Inodes in use: those whose path and owner the layer above relies on without reading them.
//!
//! Invariant: the client holds the lock of each inode that it uses, or has reported the use. So a use costs no message
//! until its lock is released, and it is withdrawn with a lease renewal.
//!
//! `table` has the uses, `changes` announces moves and changes of ownership to the users, and `move_locks` orders moves.

mod changes;
mod move_locks;
mod repeated_changes;
mod table;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use logmerge_format::{InodeGroup, InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{ClientChangeMessage, LockMode, ServerChangeMessage, UsedInodes};
use rangemap::RangeInclusiveSet;

pub use self::changes::InodeEvent;
pub(crate) use self::changes::run_inode_events;
use self::changes::{Changes, RecheckCause};
pub use self::move_locks::MoveLock;
use self::move_locks::MoveLocks;
pub(crate) use self::repeated_changes::RepeatedChanges;
use self::table::SharedUseTable;
pub use self::table::{InodeUse, MAX_REPORTED_USES};
use crate::state::State;
use crate::{Client, Operation};

/// Beyond this many ranges of private inodes, the lowest counts as shared (I12).
const MAX_PRIVATE_RANGES: usize = 4096;

/// Survives a fence.
#[derive(Default)]
pub(crate) struct InodeUses {
    table: SharedUseTable,
    changes: Changes,
    move_locks: MoveLocks,
    /// The inodes of this client's groups whose exclusive lock it has never given up.
    private_inodes: RangeInclusiveSet<u64>,
    /// The inodes that were in use or open at the last fence, and whose shard has had no report since.
    fenced_inodes: BTreeSet<InodeNumber>,
}

impl InodeUses {
    pub fn record_new_group(&mut self, group: InodeGroup) {
        self.private_inodes.insert(InodeNumber::new(group, 0).0..=InodeNumber::new(group, u16::MAX).0);
    }

    fn may_be_shared(&self, inode: InodeNumber) -> bool {
        !self.private_inodes.contains(&inode.0)
    }

    /// Returns the state for the next client id, which holds no lock.
    pub fn reset_registration(&mut self, open_inodes: Vec<InodeNumber>) -> Self {
        self.table.lock().record_release(InodeNumber(0)..=InodeNumber(u64::MAX));
        let fenced_inodes = self.table.lock().list_reported_inodes().into_iter().chain(open_inodes).collect();
        Self { private_inodes: RangeInclusiveSet::new(), fenced_inodes, ..std::mem::take(self) }
    }
}

impl Operation<'_> {
    /// Starts a use of `inode`, which this operation has locked.
    pub fn use_inode(&self, inode: InodeNumber) -> InodeUse {
        InodeUse::new(&self.state.inode_uses.table, inode)
    }

    /// Whether another client may have seen `inode`.
    pub fn may_be_shared(&self, inode: InodeNumber) -> bool {
        self.state.inode_uses.may_be_shared(inode)
    }

    /// Whether another client had `inode` open when this one was granted its exclusive lock.
    pub fn may_be_open_elsewhere(&self, inode: InodeNumber) -> bool {
        self.state.locks.is_open_elsewhere(inode)
    }
}

impl Client {
    /// Like [`Operation::use_inode`]. A change that another client has already started may not be reported.
    pub fn use_inode(&self, inode: InodeNumber) -> InodeUse {
        let state = self.shared.state.lock();
        let inode_use = InodeUse::new(&state.inode_uses.table, inode);
        if !state.is_inode_locked(inode) {
            state.report_started_uses(inode..=inode);
        }
        inode_use
    }

    /// Removes the inodes whose lock this client holds.
    pub fn retain_unlocked_inodes(&self, inodes: &mut Vec<InodeNumber>) {
        let state = self.shared.state.lock();
        inodes.retain(|inode| !state.is_inode_locked(*inode));
    }

    /// Removes the inodes that this client uses or has open.
    pub fn retain_unused_inodes(&self, inodes: &mut Vec<InodeNumber>) {
        let state = self.shared.state.read();
        inodes.retain(|inode| {
            !state.process.open_inodes.contains(*inode) && !state.inode_uses.table.lock().has_use(*inode)
        });
    }

    /// See [`MAX_REPORTED_USES`].
    pub fn count_reported_uses(&self) -> usize {
        self.shared.state.lock().inode_uses.table.lock().reported().len()
    }

    /// `InodeChange::Moved` of the last known move of `directory` during its current use.
    pub fn list_moved_entry_keys(&self, directory: InodeNumber) -> Vec<Key> {
        self.shared.state.lock().inode_uses.table.lock().list_entry_keys(directory)
    }

    pub fn list_open_inodes(&self) -> Vec<InodeNumber> {
        self.shared.state.lock().process.open_inodes.to_vec()
    }
}

impl State {
    fn is_inode_locked(&self, inode: InodeNumber) -> bool {
        self.locks.held().is_held(&KeyRange::for_attributes(inode), LockMode::Shared)
    }

    /// Call it before sending a release that restricts `range` to `retained`.
    pub fn prepare_inode_release(&mut self, range: &KeyRange, retained: Option<LockMode>) {
        let Some((first, last)) = range.get_locked_inodes() else { return };
        let private_inodes = &mut self.inode_uses.private_inodes;
        private_inodes.remove(first.0..=last.0);
        if private_inodes.len() > MAX_PRIVATE_RANGES
            && let Some(lowest) = private_inodes.first().cloned()
        {
            private_inodes.remove(lowest);
        }
        if !retained.is_some_and(|mode| mode.includes(LockMode::Shared)) {
            self.report_started_uses(first..=last);
        }
    }

    fn report_started_uses(&self, inodes: RangeInclusive<InodeNumber>) {
        let started = self.inode_uses.table.lock().record_release(inodes);
        if !started.is_empty() {
            self.queue_change_message(ClientChangeMessage::StartUses(started), true);
        }
    }

    fn report_ended_uses(&self, is_deferred: bool) {
        let ended = self.inode_uses.table.lock().take_ended_uses();
        if !ended.is_empty() {
            self.queue_change_message(ClientChangeMessage::EndUses(ended), is_deferred);
        }
    }

    /// Call it before each lease renewal.
    pub fn maintain_inode_uses(&mut self) {
        self.report_ended_uses(true);
        self.metrics.reported_uses.set(self.inode_uses.table.lock().reported().len() as i64);
        self.accept_remote_moves();
        let unlocked = self.inode_uses.table.lock().take_unlocked_inodes();
        if !unlocked.is_empty() {
            self.inode_uses.changes.queue_event(InodeEvent::Unlocked(unlocked), None);
        }
    }

    /// The value of `ClientReport::used_inodes`.
    pub fn list_used_inodes(&self) -> Vec<UsedInodes> {
        self.inode_uses.table.lock().reported().iter().copied().collect()
    }

    /// Call it after a report. The server has discarded the requests about the inodes that match `is_reported`.
    pub fn repeat_change_requests(&mut self, is_reported: impl Fn(InodeNumber) -> bool) {
        self.repeat_move_requests(&is_reported);
        self.repeat_announcements(&is_reported);
        let used_inodes = self.inode_uses.table.lock().list_reported_inodes();
        let inodes = used_inodes.into_iter().chain(self.process.open_inodes.to_vec());
        let InodeUses { changes, fenced_inodes, .. } = &mut self.inode_uses;
        let inodes = inodes.filter(|inode| is_reported(*inode) && !fenced_inodes.contains(inode));
        changes.queue_recheck(RecheckCause::StreamReplacement, inodes.collect());
        changes.queue_recheck(
            RecheckCause::Fence,
            fenced_inodes.extract_if(.., |inode| is_reported(*inode)).collect(),
        );
    }

    /// When this client received the oldest change or request for a move that it has not answered.
    pub fn get_unanswered_change_time(&self) -> Option<std::time::Duration> {
        let InodeUses { changes, move_locks, .. } = &self.inode_uses;
        changes.iter_unanswered_times().chain(move_locks.iter_unanswered_times()).min()
    }

    pub fn apply_change_message(&mut self, message: ServerChangeMessage) {
        match message {
            ServerChangeMessage::MoveLockChanged { request_id, state } => {
                self.set_move_lock_state(request_id, state)
            }
            ServerChangeMessage::MoveRequested { id, time } => self.start_remote_move(id, time),
            ServerChangeMessage::MoveEnded { id, is_aborted } => self.end_remote_move(id, is_aborted),
            ServerChangeMessage::InodeChanged { id, change } => self.receive_change(id, change),
            ServerChangeMessage::ChangeAnnounced { request_id } => self.finish_announcement(request_id),
        }
    }
}
