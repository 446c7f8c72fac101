//! The lock state of the inode groups that share one mutex, and the order in which those mutexes are locked.
//!
//! A thread blocks only on a partition above all that it has locked, so threads cannot deadlock.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use logmerge_format::{ClientId, InodeGroup, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec, ShardKeys};
use logmerge_runtime::{Counter, Metrics, Settings};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::active_writers::ActiveWriters;
use super::busy_directories::BusyDirectories;
use super::contention::Contention;
use super::fenced_ranges::FencedRanges;
use super::holders::Holders;
use super::item_cache::ItemCache;
use super::policy::GrantPolicy;
use super::queue::{Dependents, WaitQueue, Waiter};
use super::reports::PendingReports;
use super::reservation::Reservation;
use super::unpublished::UnpublishedRanges;

pub(crate) const PARTITION_COUNT: usize = u64::BITS as usize;
/// About 100 µs in all. A partition is locked for a few microseconds, and waking a thread can take 50.
const SPIN_ATTEMPTS: usize = 256;
const PAUSES_PER_ATTEMPT: usize = 16;

pub(super) fn get_partition_index(group: InodeGroup) -> usize {
    group.0 as usize % PARTITION_COUNT
}

/// One bit for each partition index.
#[derive(Clone, Copy, Default)]
pub(super) struct PartitionSet(u64);

impl PartitionSet {
    pub fn for_index(index: usize) -> Self {
        Self(1 << index)
    }

    pub fn for_group(group: InodeGroup) -> Self {
        Self::for_index(get_partition_index(group))
    }

    pub fn for_revocation(revocation_id: u64) -> Self {
        Self::for_index(revocation_id as usize % PARTITION_COUNT)
    }

    pub fn with_ranges<'a>(self, ranges: impl IntoIterator<Item = &'a KeyRange>) -> Self {
        Self(ranges.into_iter().fold(self.0, |bits, range| bits | Self::for_group(range.start.group()).0))
    }

    fn iter_indexes(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let index = (self.0 != 0).then(|| self.0.trailing_zeros())?;
            self.0 &= self.0 - 1;
            Some(index as usize)
        })
    }

    fn count_below(self, index: usize) -> usize {
        (self.0 & ((1 << index) - 1)).count_ones() as usize
    }
}

pub(super) struct PendingRevocation {
    pub required: KeyRange,
    pub retained: Option<LockMode>,
    /// The request that gets the holder's offers.
    pub requester: Weak<Waiter>,
    pub sent_at: Duration,
    /// The requests that conflict with the holder. Without any, the revocation is **optional**: it only asks for offers.
    pub dependents: Dependents,
    /// Whether `requester` still waits for this optional revocation.
    pub is_awaited: bool,
    /// Every request in `dependents` was a background request. That stays true after their clients have left.
    pub is_background: bool,
}

/// The strongest mode that another client may keep when `lock` is granted.
pub(super) fn get_retained_mode(lock: &LockSpec) -> Option<LockMode> {
    (lock.mode != LockMode::Exclusive).then_some(lock.mode)
}

impl PendingRevocation {
    /// A revocation that `waiter` needs for `lock`.
    pub fn for_request(waiter: &Arc<Waiter>, lock: &LockSpec, sent_at: Duration) -> Self {
        Self {
            required: lock.required.clone(),
            retained: get_retained_mode(lock),
            requester: Arc::downgrade(waiter),
            sent_at,
            dependents: [Arc::downgrade(waiter)].into_iter().collect(),
            is_awaited: false,
            is_background: waiter.is_background,
        }
    }

    pub fn into_blocked_requests(self) -> impl Iterator<Item = Weak<Waiter>> {
        self.dependents.into_iter().chain(self.is_awaited.then_some(self.requester))
    }
}

pub(super) struct Partition {
    pub holders: Holders,
    pub item_cache: ItemCache,
    pub unpublished: UnpublishedRanges,
    pub pending_reports: PendingReports,
    pub reservation: Reservation,
    pub fenced_ranges: FencedRanges,
    pub queue: WaitQueue,
    pub contention: Contention,
    pub active_writers: ActiveWriters,
    pub busy_directories: BusyDirectories,
    /// By holder and revocation id.
    pub revocations: BTreeMap<(ClientId, u64), Box<PendingRevocation>>,
    /// Equals the partition's index modulo `PARTITION_COUNT`.
    last_revocation_id: u64,
}

/// The keys of one holder in [`Partition::revocations`].
pub(super) fn get_revocation_keys(holder_id: ClientId) -> std::ops::RangeInclusive<(ClientId, u64)> {
    (holder_id, 0)..=(holder_id, u64::MAX)
}

impl Partition {
    /// Returns the id of the revocation.
    pub fn add_revocation(&mut self, holder_id: ClientId, pending: PendingRevocation) -> u64 {
        self.last_revocation_id += PARTITION_COUNT as u64;
        self.revocations.insert((holder_id, self.last_revocation_id), Box::new(pending));
        self.last_revocation_id
    }

    /// The clients other than `client_id` that hold a lock which conflicts with `lock`, in ascending order.
    pub fn list_conflicting_holders(&self, client_id: ClientId, lock: &LockSpec) -> SmallVec<[ClientId; 4]> {
        let mut holder_ids: SmallVec<_> = (self.holders.iter_overlapping(&lock.required))
            .flat_map(|(_, holders)| holders.iter_conflicts(client_id, lock.mode))
            .collect();
        holder_ids.sort_unstable();
        holder_ids.dedup();
        holder_ids
    }

    pub fn get_policy(&self, client_id: ClientId) -> GrantPolicy<'_> {
        let Self { holders, queue, contention, busy_directories, item_cache, fenced_ranges, .. } = self;
        GrantPolicy { client_id, holders, queue, contention, busy_directories, item_cache, fenced_ranges }
    }
}

pub(super) struct Partitions {
    keys: ShardKeys,
    mutexes: Box<[Mutex<Partition>]>,
    wait_nanos: Counter,
}

impl Partitions {
    pub fn new(keys: ShardKeys, settings: &Settings, metrics: &Metrics, now: Duration) -> Self {
        let timeouts = settings.compute_lock_timeouts();
        let item_cache = ItemCache::default();
        let create_partition = |index| Partition {
            holders: Holders::default(),
            item_cache: item_cache.share_capacity(),
            unpublished: UnpublishedRanges::default(),
            pending_reports: PendingReports::default(),
            reservation: Reservation::default(),
            fenced_ranges: FencedRanges::new(settings.lease),
            queue: WaitQueue::default(),
            contention: Contention::new(timeouts.contention_window),
            active_writers: ActiveWriters::new(timeouts.writer_window, now),
            busy_directories: BusyDirectories::new(&timeouts),
            revocations: BTreeMap::new(),
            last_revocation_id: index as u64,
        };
        Self {
            keys,
            mutexes: (0..PARTITION_COUNT).map(create_partition).map(Mutex::new).collect(),
            wait_nanos: metrics.register_metric(
                "lock_wait_nanoseconds",
                "Time that all threads together waited for lock partitions",
            ),
        }
    }

    /// The caller has locked no partition.
    pub fn lock_set(&self, set: PartitionSet) -> LockedPartitions<'_> {
        let mut locked =
            LockedPartitions { partitions: self, set: PartitionSet::default(), guards: SmallVec::new() };
        locked.replace_set(set);
        locked
    }

    /// Locks each partition as the iterator reaches it. Its `holders` lack the locks of its pending reports.
    pub fn lock_each(&self) -> impl Iterator<Item = MutexGuard<'_, Partition>> {
        (0..PARTITION_COUNT).filter_map(|index| self.lock_index(index, true))
    }

    /// Returns `None` if the partition stays locked and `may_block` is false.
    fn lock_index(&self, index: usize, may_block: bool) -> Option<MutexGuard<'_, Partition>> {
        #[cfg(test)]
        super::tests::inject_delay();
        let mutex = &self.mutexes[index];
        mutex.try_lock().or_else(|| {
            let start_time = Instant::now();
            let guard = (0..SPIN_ATTEMPTS).find_map(|_| {
                (0..PAUSES_PER_ATTEMPT).for_each(|_| std::hint::spin_loop());
                mutex.try_lock()
            });
            let guard = guard.or_else(|| may_block.then(|| mutex.lock()));
            self.wait_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
            guard
        })
    }
}

/// The partitions that one thread has locked. They have no pending reports.
pub(super) struct LockedPartitions<'a> {
    partitions: &'a Partitions,
    set: PartitionSet,
    /// In index order.
    guards: SmallVec<[MutexGuard<'a, Partition>; 8]>,
}

impl LockedPartitions<'_> {
    /// Unlocks all partitions, and then locks `set`.
    pub fn replace_set(&mut self, set: PartitionSet) {
        self.guards.clear();
        self.set = PartitionSet::default();
        assert!(self.try_add_set(set), "partitions in index order are always locked");
    }

    /// Locks `set` too. Fails if another thread keeps a partition that is below one already locked.
    pub fn try_add_set(&mut self, set: PartitionSet) -> bool {
        for index in PartitionSet(set.0 & !self.set.0).iter_indexes() {
            let position = self.set.count_below(index);
            let Some(mut guard) = self.partitions.lock_index(index, position == self.guards.len()) else {
                return false;
            };
            let Partition { pending_reports, holders, item_cache, reservation, .. } = &mut *guard;
            pending_reports.apply_reports(holders, item_cache, reservation);
            self.guards.insert(position, guard);
            self.set.0 |= 1 << index;
        }
        true
    }

    /// Also fails if `range` has a key of another shard.
    pub fn try_add_range(&mut self, range: &KeyRange) -> Option<&mut Partition> {
        (self.partitions.keys.contains_range(range)
            && self.try_add_set(PartitionSet::for_group(range.start.group())))
        .then(|| self.get_for_range(range))
    }

    /// Panics unless the partition is locked, as do the following functions.
    pub fn get_for_index(&mut self, index: usize) -> &mut Partition {
        assert!(self.set.0 & 1 << index != 0, "partition is not locked (index={index})");
        &mut self.guards[self.set.count_below(index)]
    }

    pub fn get_for_group(&mut self, group: InodeGroup) -> &mut Partition {
        let partition = self.get_for_index(get_partition_index(group));
        partition.reservation.reserve_group(&mut partition.holders, group);
        partition
    }

    pub fn get_for_range(&mut self, range: &KeyRange) -> &mut Partition {
        self.get_for_group(range.start.group())
    }

    pub fn get_for_revocation(&mut self, revocation_id: u64) -> &mut Partition {
        self.get_for_index(revocation_id as usize % PARTITION_COUNT)
    }
}
