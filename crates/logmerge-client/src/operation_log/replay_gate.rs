//! What the rest of the client knows of a replay: it holds back all other operations, and follows the releases.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use logmerge_format::{InodeNumber, KeyRange};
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

#[derive(Default)]
pub(crate) struct ReplayGate {
    phase: Phase,
    /// The last transaction that is being replayed.
    last_transaction: Option<TransactionHandle>,
    /// The inodes that have become unreadable since the replay last asked.
    released_inodes: Vec<RangeInclusive<InodeNumber>>,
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
        let inodes = range.get_locked_inodes().map(|(first, last)| first..=last);
        self.has_restricted_mapped_file |=
            inodes.clone().is_some_and(|inodes| self.mapped_inodes.range(inodes).next().is_some());
        if !retained.is_some_and(|mode| mode.includes(LockMode::Shared)) {
            self.has_lost_read_access = true;
            self.released_inodes.extend(inodes);
        }
    }

    /// Whether another client can have changed an answer after its comparison, and then have missed an earlier store.
    pub(crate) fn may_have_hidden_store(&self) -> bool {
        self.has_restricted_mapped_file && self.has_lost_read_access
    }

    pub(crate) fn for_replay(
        last_transaction: Option<TransactionHandle>,
        mapped_inodes: BTreeSet<InodeNumber>,
    ) -> Self {
        Self { phase: Phase::Replaying, last_transaction, mapped_inodes, ..Self::default() }
    }

    pub(crate) fn take_released_inodes(&mut self) -> Vec<RangeInclusive<InodeNumber>> {
        std::mem::take(&mut self.released_inodes)
    }

    pub(crate) fn start_finishing(&mut self) {
        self.phase = Phase::Finishing;
    }
}
