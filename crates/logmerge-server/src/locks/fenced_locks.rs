//! Decides which grants the replicated [`LockHistory`] needs, and which locks a fenced client's process reclaims.
//!
//! A fenced client's lock blocks nobody. It is **broken** once another request is answered as if it were not held, and such an
//! answer waits until the history has that grant. The leader that has fenced the client knows its locks, and records only the
//! grants that conflict with them. Any other leader records every distinct grant until the client is forgotten.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{AdvisoryLock, AdvisoryLockSet};
use logmerge_state::LockHistory;

/// Past either limit, the client that has been tracked for the longest time is forgotten (I12).
const MAX_GRANT_COUNT: usize = 1 << 13;
const MAX_CLIENT_COUNT: usize = 1 << 13;
/// Past it, a further client's locks count as unknown (I12). One client has about 2^18 at most.
const MAX_COPIED_LOCK_COUNT: usize = 1 << 19;

/// The registration that has reclaimed a fenced client's locks.
#[derive(Clone, Copy)]
pub(crate) struct Successor {
    pub client_id: ClientId,
    /// Orders the registrations of one process, which repeats one whose answer it has missed.
    pub stream_number: u64,
}

/// The result of [`FencedLocks::start_reclaim`].
pub(super) enum Reclaim {
    /// The fenced client is not tracked, or the request is a delayed one.
    Refused,
    /// `superseded_id` has reclaimed the locks before, and its process will never use them.
    Accepted { superseded_id: Option<ClientId> },
}

#[derive(Default)]
pub(super) struct FencedLocks {
    history: LockHistory,
    /// The tracked clients whose locks are in `copies`, with the number of those.
    copied_counts: BTreeMap<ClientId, usize>,
    copies: BTreeMap<(InodeNumber, ClientId), AdvisoryLockSet>,
    /// The latest start index of a tracked client whose locks are unknown.
    unknown_start_index: Option<u64>,
    successors: BTreeMap<ClientId, Successor>,
    /// The tracked clients that will reclaim nothing more.
    obsolete_ids: BTreeSet<ClientId>,
}

impl FencedLocks {
    /// Ignores a `history` that is older than the current one.
    pub fn set_history(&mut self, history: LockHistory) {
        if history.version() > self.history.version() {
            let is_tracked = |client_id: &ClientId| history.get_start_index(*client_id).is_some();
            self.copied_counts.retain(|client_id, _| is_tracked(client_id));
            self.copies.retain(|(_, client_id), _| is_tracked(client_id));
            self.successors.retain(|client_id, _| is_tracked(client_id));
            self.obsolete_ids.retain(is_tracked);
            self.history = history;
            self.update_unknown_start_index();
        }
    }

    fn update_unknown_start_index(&mut self) {
        let unknown = self.history.iter_clients().filter(|(id, _)| !self.copied_counts.contains_key(id));
        self.unknown_start_index = unknown.map(|(_, start_index)| start_index).max();
    }

    /// `locks` are all that the client held at its fence.
    pub fn add_copy(&mut self, client_id: ClientId, locks: Vec<(InodeNumber, AdvisoryLockSet)>) {
        let lock_count = locks.iter().map(|(_, held)| held.len()).sum();
        if self.history.get_start_index(client_id).is_some()
            && self.copied_counts.values().sum::<usize>() + lock_count <= MAX_COPIED_LOCK_COUNT
        {
            self.copied_counts.insert(client_id, lock_count);
            self.copies.extend(locks.into_iter().map(|(inode, held)| ((inode, client_id), held)));
            self.update_unknown_start_index();
        }
    }

    /// Whether the history must record `lock` before it is granted, or is reported to be available.
    pub fn needs_record(&self, lock: AdvisoryLock) -> bool {
        let copies = self.copies.range((lock.inode, ClientId(0))..=(lock.inode, ClientId(u64::MAX)));
        copies
            .filter(|(_, held)| held.iter_conflicts(lock, None).next().is_some())
            .filter_map(|((_, client_id), _)| self.history.get_start_index(*client_id))
            .chain(self.unknown_start_index)
            .any(|start_index| !self.history.has_grant_after(lock.into(), start_index))
    }

    /// Whether a grant of `lock` would break a lock that a fenced client is known to have.
    pub fn would_break_lock(&self, lock: AdvisoryLock) -> bool {
        let mut copies = self.copies.range((lock.inode, ClientId(0))..=(lock.inode, ClientId(u64::MAX)));
        copies.any(|((_, client_id), held)| {
            held.iter_conflicts(lock, None).any(|other| self.history.is_intact(*client_id, other))
        })
    }

    pub fn mark_obsolete(&mut self, client_id: ClientId) {
        self.obsolete_ids.extend(self.history.get_start_index(client_id).map(|_| client_id));
    }

    fn is_over_limit(&self) -> bool {
        self.history.count_grants() > MAX_GRANT_COUNT || self.history.iter_clients().len() > MAX_CLIENT_COUNT
    }

    /// The clients that the history should forget.
    pub fn iter_obsolete_clients(&self) -> impl Iterator<Item = ClientId> {
        let find_oldest = || self.history.iter_clients().min_by_key(|(_, start_index)| *start_index);
        let oldest_id = self.is_over_limit().then(find_oldest).flatten().map(|(client_id, _)| client_id);
        self.obsolete_ids.iter().copied().chain(oldest_id)
    }

    pub fn start_reclaim(&mut self, fenced_id: ClientId, successor: Successor) -> Reclaim {
        let previous = self.successors.get(&fenced_id).copied();
        if self.history.get_start_index(fenced_id).is_none()
            || previous.is_some_and(|previous| previous.stream_number >= successor.stream_number)
        {
            return Reclaim::Refused;
        }
        self.successors.insert(fenced_id, successor);
        Reclaim::Accepted { superseded_id: previous.map(|previous| previous.client_id) }
    }

    /// Whether `lock`, which `fenced_id` has reported as held, is not broken.
    pub fn is_intact(&self, fenced_id: ClientId, lock: AdvisoryLock) -> bool {
        let is_in_copy =
            || self.copies.get(&(lock.inode, fenced_id)).is_some_and(|held| held.contains_lock(lock));
        self.history.is_intact(fenced_id, lock)
            && (!self.copied_counts.contains_key(&fenced_id) || is_in_copy())
    }
}
