//! What the rest of the client knows of a replay: it holds back all other operations, and follows the releases.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber, Key, KeyRange, QuotaId};
use logmerge_rpc::messages::LockMode;

use crate::TransactionHandle;
use crate::inodes::RunningInvalidations;

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Open,
    Replaying,
    /// The replay has locked the files that may have modified pages, and is about to report.
    Finishing,
}

/// The lock that the replay's writes of one required range need.
pub(crate) struct WrittenLock {
    pub range: KeyRange,
    pub mode: LockMode,
    /// Of the last record with such a write.
    pub last_index: usize,
    /// Those whose times stand for the writes: the written inode, or the inodes of a written entry.
    pub inodes: BTreeSet<InodeNumber>,
}

#[derive(Default)]
pub(crate) struct ReplayGate {
    phase: Phase,
    fenced_client_id: Option<ClientId>,
    /// By the start of their ranges.
    written_locks: BTreeMap<Key, WrittenLock>,
    /// The highest `last_index` of a released one.
    last_released_index: Option<usize>,
    /// The inodes with a change that another client may have missed, each with the index of the last such record.
    missed_inodes: BTreeMap<InodeNumber, usize>,
    /// The last transaction that is being replayed.
    last_transaction: Option<TransactionHandle>,
    /// The ranges that have been restricted since the replay last asked, each with whether it has remained readable.
    released_ranges: Vec<(KeyRange, bool)>,
    /// The files whose stores through mappings may be uncommitted.
    mapped_inodes: BTreeSet<InodeNumber>,
    has_restricted_mapped_file: bool,
    /// The files between two parts of a write, each with the time since which it has been.
    pin_times: BTreeMap<InodeNumber, Duration>,
    /// The keys of `pin_times`.
    pinned_inodes: RunningInvalidations,
    /// If set, the running operation has charged only these ids before the fence.
    charged_ids: Option<Vec<QuotaId>>,
}

impl ReplayGate {
    /// Whether only the replay's operations may run.
    pub fn is_closed(&self) -> bool {
        self.phase != Phase::Open
    }

    /// The invalidation that follows a fence waits for operations, and so for the replay. The replay's locks protect none of
    /// its pages, and their revocations must not wait for it: two replaying clients could wait for each other.
    ///
    /// Revocations wait for the pinned files in the same way, so that the replay's operations on those still run.
    pub fn select_invalidations<'a>(&'a self, running: &'a RunningInvalidations) -> &'a RunningInvalidations {
        if self.phase == Phase::Replaying { &self.pinned_inodes } else { running }
    }

    /// Whether the quota credit of the fenced client id covers the running operation's charge to `id`.
    pub fn has_fenced_credit(&self, id: QuotaId) -> bool {
        self.is_closed() && self.charged_ids.as_ref().is_none_or(|ids| ids.contains(&id))
    }

    /// A handle that is committed once the replay has committed every operation.
    pub fn get_last_transaction(&self) -> Option<TransactionHandle> {
        self.last_transaction.clone()
    }

    pub fn record_release(&mut self, range: &KeyRange, retained: Option<LockMode>) {
        if !self.is_closed() {
            return;
        }
        let overlapping = self.written_locks.range::<Key, _>(&range.start..&range.end);
        let released = overlapping.filter(|(_, lock)| !retained.is_some_and(|mode| mode.includes(lock.mode)));
        Vec::from_iter(released.map(|(key, _)| key.clone())).iter().for_each(|key| self.mark_missed(key));
        let inodes = range.get_locked_inodes().map(|(first, last)| first..=last);
        self.has_restricted_mapped_file |=
            inodes.is_some_and(|inodes| self.mapped_inodes.range(inodes).next().is_some());
        self.released_ranges
            .push((range.clone(), retained.is_some_and(|mode| mode.includes(LockMode::Shared))));
    }

    /// Call it if another client may have had the written lock that starts at `key`.
    pub(crate) fn mark_missed(&mut self, key: &Key) {
        let Some(lock) = self.written_locks.remove(key) else { return };
        self.last_released_index = self.last_released_index.max(Some(lock.last_index));
        for inode in lock.inodes {
            let last_index = self.missed_inodes.entry(inode).or_default();
            *last_index = lock.last_index.max(*last_index);
        }
    }

    /// Whether another client may have missed the change of `inode` by the record at `index`, or by a later one.
    pub(crate) fn has_missed_change(&self, inode: InodeNumber, index: usize) -> bool {
        self.missed_inodes.get(&inode).is_some_and(|last_index| *last_index >= index)
    }

    pub(crate) fn fenced_client_id(&self) -> Option<ClientId> {
        self.fenced_client_id
    }

    pub(crate) fn watch_written_locks(&mut self, locks: BTreeMap<Key, WrittenLock>) {
        self.written_locks = locks;
    }

    /// Whether a watched lock has been released that the record at `index`, or a later one, writes under.
    pub(crate) fn has_released_write(&self, index: usize) -> bool {
        self.last_released_index >= Some(index)
    }

    /// Call it while `inodes` are locked exclusively.
    pub(crate) fn watch_mapped_files(&mut self, inodes: BTreeSet<InodeNumber>) {
        (self.mapped_inodes, self.has_restricted_mapped_file) = (inodes, false);
    }

    pub(crate) fn has_restricted_mapped_file(&self) -> bool {
        self.has_restricted_mapped_file
    }

    pub(crate) fn for_replay(
        fenced_client_id: Option<ClientId>,
        last_transaction: Option<TransactionHandle>,
    ) -> Self {
        Self { phase: Phase::Replaying, fenced_client_id, last_transaction, ..Self::default() }
    }

    /// Call it when a further fence has cancelled the replay.
    pub(crate) fn restart_replay(&mut self) {
        *self = Self::for_replay(self.fenced_client_id, self.last_transaction.take());
    }

    /// Whether `take_released_ranges` would return an unreadable range.
    pub(crate) fn has_lost_read_access(&self) -> bool {
        self.released_ranges.iter().any(|(_, is_readable)| !is_readable)
    }

    pub(crate) fn take_released_ranges(&mut self) -> Vec<(KeyRange, bool)> {
        std::mem::take(&mut self.released_ranges)
    }

    pub(crate) fn set_charged_ids(&mut self, ids: Option<Vec<QuotaId>>) {
        self.charged_ids = ids;
    }

    pub(crate) fn pin_file(&mut self, inode: InodeNumber, now: Duration) {
        self.pin_times.entry(inode).or_insert_with(|| {
            self.pinned_inodes.add_inodes(&[inode]);
            now
        });
    }

    /// `is_selected` gets each file with the start time of its pin. Call `State::answer_revocations` next.
    pub(crate) fn unpin_files(&mut self, is_selected: impl Fn(InodeNumber, Duration) -> bool) {
        for (inode, _) in self.pin_times.extract_if(.., |inode, time| is_selected(*inode, *time)) {
            self.pinned_inodes.remove_inodes(&[inode]);
        }
    }

    pub(crate) fn start_finishing(&mut self) {
        self.phase = Phase::Finishing;
    }
}
