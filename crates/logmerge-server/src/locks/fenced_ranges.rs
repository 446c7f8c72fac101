//! The writable locks of fenced clients on which no other client has since been granted a conflicting lock.
//!
//! They block no request, but no grant is extended over them. A client whose uncommitted changes are all within those ranges has
//! not been seen without them, so its replay is clean whatever it had read. Forgetting a range is always safe.

use std::collections::BTreeSet;
use std::time::Duration;

use logmerge_format::{ClientId, Key, KeyRange};
use logmerge_rpc::messages::{LockMode, RequestId, ServerLockMessage};
use logmerge_runtime::HashMap;
use rangemap::RangeSet;

use super::holders::Holders;
use super::partition::PartitionSet;
use super::stream::LockStream;
use super::table::LockTable;

/// In one partition. Each grant can split a range. Past it, the client that expires first is forgotten (I12).
const MAX_RANGE_COUNT: usize = 1 << 16;
/// The search for conflicts treats the rest of its range as one after this many ranges.
const MAX_EXAMINED_RANGES: usize = 64;
/// As long as a client can stay silent without a fence.
const REJOIN_LEASE_COUNT: u32 = 18;

struct FencedClient {
    /// The next registration of its process, whose grants conflict with nothing.
    successor_id: Option<ClientId>,
    expiry: Duration,
}

/// Of one partition.
pub(super) struct FencedRanges {
    lease: Duration,
    ranges: Holders,
    clients: HashMap<ClientId, FencedClient>,
    /// The fenced client of each successor.
    fenced_ids: HashMap<ClientId, ClientId>,
    expiries: BTreeSet<(Duration, ClientId)>,
}

impl FencedRanges {
    pub fn new(lease: Duration) -> Self {
        let (ranges, clients, fenced_ids, expiries) = Default::default();
        Self { lease, ranges, clients, fenced_ids, expiries }
    }

    fn insert_client(&mut self, fenced_id: ClientId, client: FencedClient) {
        self.remove_client_record(fenced_id);
        self.expiries.insert((client.expiry, fenced_id));
        self.fenced_ids.extend(client.successor_id.map(|successor_id| (successor_id, fenced_id)));
        self.clients.insert(fenced_id, client);
    }

    /// Keeps its ranges.
    fn remove_client_record(&mut self, fenced_id: ClientId) {
        if let Some(FencedClient { successor_id, expiry }) = self.clients.remove(&fenced_id) {
            self.expiries.remove(&(expiry, fenced_id));
            successor_id.and_then(|successor_id| self.fenced_ids.remove(&successor_id));
        }
    }

    /// Call it while `fenced_id` still holds `locks`.
    pub fn add_locks(
        &mut self,
        fenced_id: ClientId,
        locks: Vec<(ClientId, KeyRange, LockMode)>,
        now: Duration,
    ) {
        for (_, range, mode) in locks.into_iter().filter(|lock| lock.2 != LockMode::Shared) {
            if !self.clients.contains_key(&fenced_id) {
                let expiry = now + self.lease * REJOIN_LEASE_COUNT;
                self.insert_client(fenced_id, FencedClient { successor_id: None, expiry });
            }
            // An earlier registration of its process can have the range.
            self.restrict_conflicts(fenced_id, &range, mode);
            self.ranges.add_lock(fenced_id, &range, mode);
        }
    }

    /// The successor has a lease for its questions. Its report can precede the removal of `fenced_id`.
    pub fn set_successor(&mut self, fenced_id: ClientId, successor_id: ClientId, now: Duration) {
        self.insert_client(
            fenced_id,
            FencedClient { successor_id: Some(successor_id), expiry: now + self.lease },
        );
    }

    pub fn remove_expired(&mut self, now: Duration) {
        let mut is_over_limit = self.ranges.count_ranges() > MAX_RANGE_COUNT;
        while let Some(&(expiry, fenced_id)) = self.expiries.first()
            && (std::mem::take(&mut is_over_limit) || expiry <= now)
        {
            self.remove_client_record(fenced_id);
            self.ranges.remove_client(fenced_id);
        }
        if self.clients.is_empty() {
            self.ranges = Holders::default();
        }
        self.ranges.sweep_stale_entries();
    }

    /// The id whose ranges do not conflict with the grants of `client_id`.
    fn get_own_id(&self, client_id: ClientId) -> ClientId {
        self.fenced_ids.get(&client_id).copied().unwrap_or(client_id)
    }

    /// The bounds of the ranges that a grant may end.
    pub fn iter_conflicts<'a>(
        &'a self,
        client_id: ClientId,
        range: &'a KeyRange,
        mode: LockMode,
    ) -> impl Iterator<Item = (&'a Key, &'a Key)> {
        let own_id = self.get_own_id(client_id);
        let parts = self.ranges.iter_overlapping(range).take(MAX_EXAMINED_RANGES + 1).enumerate();
        parts.filter_map(move |(index, (keys, holders))| match index {
            MAX_EXAMINED_RANGES => Some((&range.start, keys.end)),
            _ => holders.iter_conflicts(own_id, mode).next().map(|_| (keys.start, keys.end)),
        })
    }

    /// Call it whenever `client_id` may read or write `range` in `mode`.
    pub fn record_grant(&mut self, client_id: ClientId, range: &KeyRange, mode: LockMode) {
        self.restrict_conflicts(self.get_own_id(client_id), range, mode);
    }

    fn restrict_conflicts(&mut self, own_id: ClientId, range: &KeyRange, mode: LockMode) {
        let mut restrictions = Vec::new();
        for (keys, holders) in self.ranges.iter_overlapping(range) {
            let part = KeyRange::new(keys.start.max(&range.start).clone(), keys.end.clone());
            restrictions.extend(holders.iter_conflicts(own_id, mode).map(|id| (id, part.clone())));
        }
        let retained = (mode == LockMode::ConcurrentWrite).then_some(mode);
        for (fenced_id, part) in restrictions {
            self.ranges.restrict_locks(fenced_id, &[(part, retained)], &RangeSet::new());
        }
    }

    fn is_intact(&self, successor_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        self.fenced_ids
            .get(&successor_id)
            .is_some_and(|fenced_id| self.ranges.is_held(*fenced_id, range, mode))
    }
}

impl LockTable {
    /// Call it before the locks of the fenced `client_id` are removed.
    pub(super) fn copy_fenced_ranges(&self, client_id: ClientId) {
        for mut partition in self.partitions.lock_each() {
            let locks = partition.holders.list_locks(&[client_id]);
            partition.fenced_ranges.add_locks(client_id, locks, self.get_time());
        }
    }

    /// See `ClientLockMessage::CheckFencedLocks`.
    pub fn check_fenced_locks(
        &self,
        stream: &LockStream,
        request_id: RequestId,
        locks: &[(KeyRange, LockMode)],
    ) {
        let are_intact = locks.iter().all(|(range, mode)| {
            range.is_lock_range() && !range.is_empty() && {
                let mut partitions = self.partitions.lock_set(PartitionSet::default().with_ranges([range]));
                partitions.get_for_range(range).fenced_ranges.is_intact(stream.client_id, range, *mode)
            }
        });
        stream.send_message(ServerLockMessage::FencedLocksChecked { request_id, are_intact });
    }
}
