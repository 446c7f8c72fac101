//! Lock requests that wait, indexed by the modes and ranges that they require.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use logmerge_format::{ClientId, InodeGroup, InodeNumber, Key, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec, RequestId, Ticket};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::partition::PartitionSet;
use super::stream::LockStream;

/// Orders requests: a lower id is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WaiterId {
    pub ticket: Ticket,
    /// Unique within the table.
    pub arrival_number: u64,
}

/// A request. Between its evaluations, the queues of its partitions own it.
pub(super) struct Waiter {
    pub id: WaiterId,
    pub stream: Arc<LockStream>,
    pub partitions: PartitionSet,
    /// No call waits for the request.
    pub is_background: bool,
    /// Revocations and older requests that must end before this request is evaluated again. A blocker ends only while
    /// one of `partitions` is locked, so never during an evaluation.
    pub blocker_count: AtomicUsize,
    /// Younger requests may pass this one, since it waits for an unresponsive holder or will get no lock. Changes only while
    /// all of `partitions` are locked.
    pub is_passable: AtomicBool,
    /// Set by a writer query that permits the unlocked read of this directory's time.
    pub actively_written_directory: std::sync::OnceLock<InodeNumber>,
    /// Younger requests that wait for this one.
    pub dependents: Mutex<Dependents>,
    /// Locked only after all of `partitions`.
    pub request: Mutex<PendingRequest>,
}

pub(super) type Dependents = SmallVec<[Weak<Waiter>; 2]>;

#[derive(Default)]
pub(super) struct PendingRequest {
    pub request_id: RequestId,
    pub locks: Vec<LockSpec>,
    /// The request waits for the commit of the unpublished changes in its ranges.
    pub needs_view: bool,
    pub spare_range_count: u32,
    pub unlocked_times: Vec<InodeNumber>,
    /// What holders have released for this request beyond its required ranges.
    pub offered_locks: Vec<(KeyRange, LockMode)>,
    /// A request sends optional revocations only with its first revocations.
    pub has_revoked: bool,
    /// A request waits for at most one query of a directory's writers.
    pub has_joined_writer_query: bool,
    /// The ranges that the grant revokes again. `busy_reads.rs` describes this field and the next two.
    pub transient_ranges: Vec<KeyRange>,
    /// The request reads the time of a busy directory.
    pub is_unlocked_read: bool,
    /// The revocations of its flush that have no answer. `None` before the flush.
    pub unanswered_flush_count: Option<usize>,
}

/// A request and an index into its locks.
type LockId = (WaiterId, usize);

/// The required ranges of one mode.
#[derive(Default)]
struct RangeIndex {
    /// By start key. Clients never split such a range, so it overlaps only ranges that contain its start.
    indivisible: BTreeMap<(Key, LockId), (KeyRange, Arc<Waiter>)>,
    divisible: BTreeMap<(InodeGroup, LockId), (KeyRange, Arc<Waiter>)>,
}

/// The required ranges that are in one partition.
#[derive(Default)]
pub(super) struct WaitQueue {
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
    pub fn insert_lock(&mut self, waiter: &Arc<Waiter>, lock_index: usize, lock: &LockSpec) {
        let (index, required) = (&mut self.indexes[lock.mode as usize], &lock.required);
        let (lock_id, entry) = ((waiter.id, lock_index), (required.clone(), waiter.clone()));
        if is_indivisible(required) {
            index.indivisible.insert((required.start.clone(), lock_id), entry);
        } else {
            index.divisible.insert((required.start.group(), lock_id), entry);
        }
    }

    pub fn remove_lock(&mut self, lock_id: LockId, LockSpec { required, mode, .. }: &LockSpec) {
        let index = &mut self.indexes[*mode as usize];
        if index.indivisible.remove(&(required.start.clone(), lock_id)).is_none() {
            index.divisible.remove(&(required.start.group(), lock_id));
        }
    }

    /// Removes the client's requests, and appends their dependents to `dependents`.
    pub fn remove_client(&mut self, client_id: ClientId, dependents: &mut Dependents) {
        let mut is_retained = |waiter: &Waiter| {
            if waiter.stream.client_id == client_id {
                dependents.append(&mut waiter.dependents.lock());
            }
            waiter.stream.client_id != client_id
        };
        for index in &mut self.indexes {
            index.indivisible.retain(|_, entry| is_retained(&entry.1));
            index.divisible.retain(|_, entry| is_retained(&entry.1));
        }
    }

    /// The required ranges of other clients' requests that conflict with `mode` on `range`.
    pub fn iter_conflicts<'a>(
        &'a self,
        client_id: ClientId,
        range: &'a KeyRange,
        mode: LockMode,
    ) -> impl Iterator<Item = (&'a Arc<Waiter>, &'a KeyRange)> {
        let modes = [LockMode::Shared, LockMode::ConcurrentWrite, LockMode::Exclusive].into_iter();
        let indexes =
            modes.filter(move |other| !other.is_compatible(mode)).map(|other| &self.indexes[other as usize]);
        let get_bound = |number| (WaiterId { ticket: number, arrival_number: number }, number as usize);
        let (group, first, last) = (range.start.group(), get_bound(0), get_bound(u64::MAX));
        let entries = indexes.flat_map(move |index| {
            let following = index.indivisible.range((range.start.clone(), first)..);
            let indivisible = following.take_while(|entry| entry.0.0 < range.end).map(|entry| entry.1);
            indivisible.chain(index.divisible.range((group, first)..=(group, last)).map(|entry| entry.1))
        });
        entries.filter_map(move |(required, waiter)| {
            (required.overlaps(range)
                && waiter.stream.client_id != client_id
                && !waiter.is_passable.load(Ordering::Relaxed))
            .then_some((waiter, required))
        })
    }
}
