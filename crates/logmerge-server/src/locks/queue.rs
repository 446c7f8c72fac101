//! Lock requests that wait, indexed by the modes and ranges that they require.

use std::collections::BTreeSet;

use logmerge_format::{ClientId, InodeGroup, InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec, RequestId, Ticket, Transfer};
use logmerge_runtime::HashMap;

/// Orders requests: a lower id is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct WaiterId {
    pub ticket: Ticket,
    /// Unique within the table.
    pub arrival_number: u64,
}

impl WaiterId {
    const MIN: Self = Self { ticket: 0, arrival_number: 0 };
    const MAX: Self = Self { ticket: u64::MAX, arrival_number: u64::MAX };
}

pub(super) struct Waiter {
    pub client_id: ClientId,
    pub request_id: RequestId,
    pub locks: Vec<LockSpec>,
    pub unlocked_times: Vec<InodeNumber>,
    /// The transfers of holders that released before the last, without their contents.
    pub offered_locks: Vec<Transfer>,
    /// A request waits for at most one query of a directory's writers.
    pub has_joined_writer_query: bool,
    /// Revocations and older requests that must end before this request is evaluated again.
    pub blocker_count: usize,
    /// Younger requests that wait for this one.
    pub dependents: Vec<WaiterId>,
    /// The request waits for an unresponsive holder, so younger requests may pass it.
    pub is_stalled: bool,
}

/// A request and an index into its locks.
type LockId = (WaiterId, usize);

/// The required ranges of one mode.
#[derive(Default)]
struct RangeIndex {
    /// By start key. Clients never split such a range, so it overlaps only ranges that contain its start.
    indivisible: BTreeSet<(Key, LockId)>,
    divisible: BTreeSet<(InodeGroup, LockId)>,
}

#[derive(Default)]
pub(super) struct WaitQueue {
    waiters: HashMap<WaiterId, Waiter>,
    /// Indexed by `LockMode as usize`, so that a search visits no compatible request.
    indexes: [RangeIndex; 3],
}

/// Whether `range` is one name, one directory time or the attributes of one inode.
fn is_indivisible(range: &KeyRange) -> bool {
    range.start.parse_fields().is_some_and(|KeyFields { inode, kind, .. }| match kind {
        KeyKind::Inode => *range == KeyRange::for_attributes(inode),
        KeyKind::DirectoryTime => *range == KeyRange::for_kind(inode, kind),
        _ => range.end.as_bytes().strip_suffix(&[0]) == Some(range.start.as_bytes()),
    })
}

impl WaitQueue {
    pub fn insert(&mut self, id: WaiterId, waiter: Waiter) {
        for (lock_index, LockSpec { required, mode, .. }) in waiter.locks.iter().enumerate() {
            let index = &mut self.indexes[*mode as usize];
            if is_indivisible(required) {
                index.indivisible.insert((required.start.clone(), (id, lock_index)));
            } else {
                index.divisible.insert((required.start.group(), (id, lock_index)));
            }
        }
        self.waiters.insert(id, waiter);
    }

    pub fn remove(&mut self, id: WaiterId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&id)?;
        for (lock_index, LockSpec { required, mode, .. }) in waiter.locks.iter().enumerate() {
            let index = &mut self.indexes[*mode as usize];
            if !index.indivisible.remove(&(required.start.clone(), (id, lock_index))) {
                index.divisible.remove(&(required.start.group(), (id, lock_index)));
            }
        }
        Some(waiter)
    }

    pub fn get_mut(&mut self, id: WaiterId) -> Option<&mut Waiter> {
        self.waiters.get_mut(&id)
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    /// The required ranges of other clients' requests that conflict with `mode` on `range`.
    pub fn iter_conflicts<'a>(
        &'a self,
        client_id: ClientId,
        range: &'a KeyRange,
        mode: LockMode,
    ) -> impl Iterator<Item = (WaiterId, &'a KeyRange)> {
        let modes = [LockMode::Shared, LockMode::ConcurrentWrite, LockMode::Exclusive].into_iter();
        let indexes =
            modes.filter(move |other| !other.is_compatible(mode)).map(|other| &self.indexes[other as usize]);
        let (group, first, last) = (range.start.group(), (WaiterId::MIN, 0), (WaiterId::MAX, usize::MAX));
        let lock_ids = indexes.flat_map(move |index| {
            let following = index.indivisible.range((range.start.clone(), first)..);
            let indivisible = following.take_while(|entry| entry.0 < range.end).map(|entry| entry.1);
            indivisible.chain(index.divisible.range((group, first)..=(group, last)).map(|entry| entry.1))
        });
        lock_ids.filter_map(move |(id, lock_index)| {
            let waiter = &self.waiters[&id];
            let required = &waiter.locks[lock_index].required;
            (waiter.client_id != client_id && !waiter.is_stalled && required.overlaps(range))
                .then_some((id, required))
        })
    }
}
