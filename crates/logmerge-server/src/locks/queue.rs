//! Lock requests that wait, indexed by the inodes that they require.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use logmerge_format::{ClientId, InodeGroup, InodeNumber, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec, RequestId, Ticket};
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
    /// Revocations and older requests that must end before this request is evaluated again.
    pub blocker_count: usize,
    /// Younger requests that wait for this one.
    pub dependents: Vec<WaiterId>,
    /// The request waits for an unresponsive holder, so younger requests may pass it.
    pub is_stalled: bool,
}

#[derive(Default)]
pub(super) struct WaitQueue {
    waiters: HashMap<WaiterId, Waiter>,
    /// Required ranges within one inode.
    by_inode: BTreeSet<(InodeNumber, WaiterId)>,
    /// Required ranges that span several inodes.
    by_group: BTreeSet<(InodeGroup, WaiterId)>,
}

/// A range of inodes that contains every key of the lock range `range`.
fn get_inode_bounds(range: &KeyRange) -> RangeInclusive<InodeNumber> {
    let group = range.start.group();
    let first = range.start.parse_fields().map_or(InodeNumber::new(group, 0), |fields| fields.inode);
    first..=range.end.parse_fields().map_or(InodeNumber::new(group, u16::MAX), |fields| fields.inode)
}

impl WaitQueue {
    pub fn insert(&mut self, id: WaiterId, waiter: Waiter) {
        for lock in &waiter.locks {
            match get_inode_bounds(&lock.required).into_inner() {
                (first, last) if first == last => self.by_inode.insert((first, id)),
                (first, _) => self.by_group.insert((first.group(), id)),
            };
        }
        self.waiters.insert(id, waiter);
    }

    pub fn remove(&mut self, id: WaiterId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&id)?;
        for lock in &waiter.locks {
            let first = *get_inode_bounds(&lock.required).start();
            self.by_inode.remove(&(first, id));
            self.by_group.remove(&(first.group(), id));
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
        let (first, last) = get_inode_bounds(range).into_inner();
        let group = first.group();
        let narrow = self.by_inode.range((first, WaiterId::MIN)..=(last, WaiterId::MAX)).map(|entry| entry.1);
        let wide = self.by_group.range((group, WaiterId::MIN)..=(group, WaiterId::MAX)).map(|entry| entry.1);
        narrow
            .chain(wide)
            .map(|id| (id, &self.waiters[&id]))
            .filter(move |(_, waiter)| waiter.client_id != client_id && !waiter.is_stalled)
            .flat_map(|(id, waiter)| waiter.locks.iter().map(move |lock| (id, lock)))
            .filter(move |(_, lock)| !lock.mode.is_compatible(mode) && lock.required.overlaps(range))
            .map(|(id, lock)| (id, &lock.required))
    }
}
