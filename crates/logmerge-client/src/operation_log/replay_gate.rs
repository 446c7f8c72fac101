//! What the rest of the client knows of a replay: it holds back all other operations, and follows the releases.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{ClientId, InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::LockMode;

use crate::TransactionHandle;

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
}

#[derive(Default)]
pub(crate) struct ReplayGate {
    phase: Phase,
    fenced_client_id: Option<ClientId>,
    /// By the start of their ranges.
    written_locks: BTreeMap<Key, WrittenLock>,
    /// The highest `last_index` of a released one.
    last_released_index: Option<usize>,
    /// The last transaction that is being replayed.
    last_transaction: Option<TransactionHandle>,
    /// The ranges that have become unreadable since the replay last asked.
    released_ranges: Vec<KeyRange>,
    /// The files whose stores through mappings may be uncommitted.
    mapped_inodes: BTreeSet<InodeNumber>,
    has_restricted_mapped_file: bool,
    has_lost_read_access: bool,
}

impl ReplayGate {
    /// Whether only the replay's operations may run.
    pub fn is_closed(&self) -> bool {
        self.phase != Phase::Open
    }

    /// The invalidation that follows a fence waits for operations, and so for the replay. The replay's locks protect none of
    /// its pages, and their revocations must not wait for it: two replaying clients could wait for each other.
    pub fn ignores_invalidations(&self) -> bool {
        self.phase == Phase::Replaying
    }

    /// A handle that is committed once the replay has committed every operation.
    pub fn get_last_transaction(&self) -> Option<TransactionHandle> {
        self.last_transaction.clone()
    }

    pub fn record_release(&mut self, range: &KeyRange, retained: Option<LockMode>) {
        if !self.is_closed() {
            return;
        }
        let overlapping = self.written_locks.range::<Key, _>(&range.start..&range.end).map(|(_, lock)| lock);
        let released = overlapping.filter(|lock| !retained.is_some_and(|mode| mode.includes(lock.mode)));
        self.last_released_index = self.last_released_index.max(released.map(|lock| lock.last_index).max());
        let inodes = range.get_locked_inodes().map(|(first, last)| first..=last);
        self.has_restricted_mapped_file |=
            inodes.is_some_and(|inodes| self.mapped_inodes.range(inodes).next().is_some());
        if !retained.is_some_and(|mode| mode.includes(LockMode::Shared)) {
            self.has_lost_read_access = true;
            self.released_ranges.push(range.clone());
        }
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

    /// Whether another client can have changed an answer after its comparison, and then have missed an earlier store.
    pub(crate) fn may_have_hidden_store(&self) -> bool {
        self.has_restricted_mapped_file && self.has_lost_read_access
    }

    pub(crate) fn for_replay(
        fenced_client_id: Option<ClientId>,
        last_transaction: Option<TransactionHandle>,
        mapped_inodes: BTreeSet<InodeNumber>,
    ) -> Self {
        Self { phase: Phase::Replaying, fenced_client_id, last_transaction, mapped_inodes, ..Self::default() }
    }

    pub(crate) fn take_released_ranges(&mut self) -> Vec<KeyRange> {
        std::mem::take(&mut self.released_ranges)
    }

    pub(crate) fn start_finishing(&mut self) {
        self.phase = Phase::Finishing;
    }
}
