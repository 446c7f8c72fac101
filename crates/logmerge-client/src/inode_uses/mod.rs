//! Inodes in use: those whose path and owner the layer above relies on without reading them.
//!
//! Invariant: the client holds the lock of each inode that it uses, or has reported the use. So a use costs no message
//! until its lock is released, and it is withdrawn with a lease renewal.
//!
//! `table` has the uses, `changes` announces moves and changes of ownership to the users, and `move_locks` orders moves.

mod changes;
mod move_locks;
mod table;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use logmerge_format::{ClientId, HybridTime, InodeGroup, InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{ClientChangeMessage, LockMode, ServerChangeMessage, UsedInodes};
use logmerge_runtime::Environment;
use rangemap::RangeInclusiveSet;
use tokio::sync::Notify;

pub use self::changes::InodeEvent;
use self::changes::{Changes, RecheckCause};
pub(crate) use self::changes::{EventCompletion, QueuedEvent};
pub(crate) use self::move_locks::LocalPhase;
use self::move_locks::MoveLocks;
use self::table::SharedUseTable;
pub use self::table::{InodeUse, MAX_REPORTED_USES};
use crate::delivery::Delivery;
use crate::inodes::OpenInodes;
use crate::metrics::ClientMetrics;
use crate::shards::Shards;
use crate::ticks::Ticks;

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

    pub fn start_use(&self, inode: InodeNumber) -> InodeUse {
        InodeUse::new(&self.table, inode)
    }

    pub fn has_use(&self, inode: InodeNumber) -> bool {
        self.table.lock().has_use(inode)
    }

    pub fn count_reported_uses(&self) -> usize {
        self.table.lock().reported().len()
    }

    pub fn record_move(&self, directory: InodeNumber, entry_keys: &[Key]) {
        self.table.lock().record_move(directory, entry_keys);
    }

    pub fn list_entry_keys(&self, directory: InodeNumber) -> Vec<Key> {
        self.table.lock().list_entry_keys(directory)
    }

    pub fn move_locks(&self) -> &MoveLocks {
        &self.move_locks
    }

    pub fn add_move_lock(&mut self, clock_time: HybridTime, phase: LocalPhase) -> HybridTime {
        self.move_locks.add_lock(clock_time, phase)
    }

    /// The value of `ClientReport::used_inodes`.
    pub fn list_used_inodes(&self) -> Vec<UsedInodes> {
        self.table.lock().reported().iter().copied().collect()
    }

    /// When this client received the oldest change or request for a move that it has not answered.
    pub fn get_unanswered_change_time(&self) -> Option<std::time::Duration> {
        let InodeUses { changes, move_locks, .. } = self;
        changes.iter_unanswered_times().chain(move_locks.iter_unanswered_times()).min()
    }

    pub fn may_be_shared(&self, inode: InodeNumber) -> bool {
        !self.private_inodes.contains(&inode.0)
    }

    /// Returns the state for the next client id, which holds no lock.
    pub fn reset_registration(&mut self, open_inodes: Vec<InodeNumber>) -> Self {
        self.table.lock().record_release(InodeNumber(0)..=InodeNumber(u64::MAX));
        let fenced_inodes = self.table.lock().list_reported_inodes().into_iter().chain(open_inodes).collect();
        Self { private_inodes: RangeInclusiveSet::new(), fenced_inodes, ..std::mem::take(self) }
    }
}

/// The uses, with what they need to exchange messages with the shards.
pub(crate) struct UseProtocol<'a> {
    pub uses: &'a mut InodeUses,
    pub ticks: &'a mut Ticks,
    pub shards: &'a Shards,
    pub open_inodes: &'a OpenInodes,
    pub client_id: Option<ClientId>,
    pub environment: &'a Environment,
    pub metrics: &'a ClientMetrics,
    pub state_changed: &'a Notify,
}

impl UseProtocol<'_> {
    fn send_change_message(&self, message: ClientChangeMessage) {
        self.shards.queue_change_message(message, Delivery::Immediate);
    }

    /// Call it before sending a release that restricts `range` to `retained`.
    pub fn prepare_release(&mut self, range: &KeyRange, retained: Option<LockMode>) {
        let Some((first, last)) = range.get_locked_inodes() else { return };
        let private_inodes = &mut self.uses.private_inodes;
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

    pub fn report_started_uses(&self, inodes: RangeInclusive<InodeNumber>) {
        let started = self.uses.table.lock().record_release(inodes);
        if !started.is_empty() {
            self.shards.queue_change_message(ClientChangeMessage::StartUses(started), Delivery::Deferred);
        }
    }

    fn report_ended_uses(&self, delivery: Delivery) {
        let ended = self.uses.table.lock().take_ended_uses();
        if !ended.is_empty() {
            self.shards.queue_change_message(ClientChangeMessage::EndUses(ended), delivery);
        }
    }

    /// Call it before each lease renewal.
    pub fn maintain_uses(&mut self) {
        self.report_ended_uses(Delivery::Deferred);
        self.metrics.reported_uses.set(self.uses.table.lock().reported().len() as i64);
        self.accept_remote_moves();
        let unlocked = self.uses.table.lock().take_unlocked_inodes();
        if !unlocked.is_empty() {
            self.uses.changes.queue_event(InodeEvent::Unlocked(unlocked), None);
        }
    }

    /// Call it after a report. The server has discarded the requests about the inodes that match `is_reported`.
    pub fn repeat_change_requests(&mut self, is_reported: impl Fn(InodeNumber) -> bool) {
        self.repeat_move_requests(&is_reported);
        self.repeat_announcements(&is_reported);
        let used_inodes = self.uses.table.lock().list_reported_inodes();
        let inodes = used_inodes.into_iter().chain(self.open_inodes.to_vec());
        let InodeUses { changes, fenced_inodes, .. } = &mut self.uses;
        let inodes = inodes.filter(|inode| is_reported(*inode) && !fenced_inodes.contains(inode));
        changes.queue_recheck(RecheckCause::StreamReplacement, inodes.collect());
        changes.queue_recheck(
            RecheckCause::Fence,
            fenced_inodes.extract_if(.., |inode| is_reported(*inode)).collect(),
        );
    }

    pub fn apply_message(&mut self, message: ServerChangeMessage) {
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
