//! The writable locks of fenced clients on which no other client has since been granted a conflicting lock.
//!
//! They block no request, but no grant is extended over them. A client whose uncommitted changes are all within those ranges has
//! not been seen without them, so its replay is clean whatever it had read. Forgetting a range is always safe.

use std::time::Duration;

use logmerge_format::{ClientId, Key, KeyRange};
use logmerge_rpc::messages::{LockMode, RequestId, ServerLockMessage};
use rangemap::RangeMap;

use super::partition::PartitionSet;
use super::stream::LockStream;
use super::table::LockTable;

/// In one partition. Each grant visits them all (I12).
const MAX_CLIENT_COUNT: usize = 32;
/// The grants that a client's ranges in one partition may keep small.
const MAX_CONFLICT_COUNT: u32 = 1024;
/// As long as a client can stay silent without a fence.
const REJOIN_LEASE_COUNT: u32 = 18;

struct FencedClient {
    id: ClientId,
    /// The next registration of its process, whose grants conflict with nothing.
    successor_id: Option<ClientId>,
    expiry: Duration,
    conflict_count: u32,
    ranges: RangeMap<Key, LockMode>,
}

impl FencedClient {
    fn iter_conflicts<'a>(
        &'a self,
        client_id: ClientId,
        range: &KeyRange,
        mode: LockMode,
    ) -> impl Iterator<Item = (&'a Key, &'a Key, LockMode)> + use<'a> {
        let is_other = self.id != client_id && self.successor_id != Some(client_id);
        let overlapping =
            is_other.then(|| self.ranges.overlapping(range.to_std_range())).into_iter().flatten();
        overlapping
            .filter(move |(_, held)| !held.is_compatible(mode))
            .map(|(keys, held)| (&keys.start, &keys.end, *held))
    }
}

/// Of one partition, the oldest client first.
pub(super) struct FencedRanges {
    lease: Duration,
    clients: Vec<FencedClient>,
}

impl FencedRanges {
    pub fn new(lease: Duration) -> Self {
        Self { lease, clients: Vec::new() }
    }

    fn find_or_add_client(&mut self, id: ClientId, now: Duration) -> &mut FencedClient {
        let index = self.clients.iter().position(|client| client.id == id).unwrap_or_else(|| {
            self.clients.drain(..self.clients.len().saturating_sub(MAX_CLIENT_COUNT - 1));
            let (expiry, ranges) = (now + self.lease * REJOIN_LEASE_COUNT, RangeMap::new());
            self.clients.push(FencedClient { id, successor_id: None, expiry, conflict_count: 0, ranges });
            self.clients.len() - 1
        });
        &mut self.clients[index]
    }

    /// Call it while `fenced_id` still holds `locks`.
    pub fn add_locks(
        &mut self,
        fenced_id: ClientId,
        locks: Vec<(ClientId, KeyRange, LockMode)>,
        now: Duration,
    ) {
        for (_, range, mode) in locks.into_iter().filter(|lock| lock.2 != LockMode::Shared) {
            self.find_or_add_client(fenced_id, now).ranges.insert(range.to_std_range(), mode);
        }
    }

    /// The successor has a lease for its question. Its report can precede the removal of `fenced_id`.
    pub fn set_successor(&mut self, fenced_id: ClientId, successor_id: ClientId, now: Duration) {
        let expiry = now + self.lease;
        let client = self.find_or_add_client(fenced_id, now);
        (client.successor_id, client.expiry) = (Some(successor_id), expiry);
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.clients.retain(|client| now < client.expiry && client.conflict_count < MAX_CONFLICT_COUNT);
    }

    /// The bounds of the ranges that a grant would end.
    pub fn iter_conflicts(
        &self,
        client_id: ClientId,
        range: &KeyRange,
        mode: LockMode,
    ) -> impl Iterator<Item = (&Key, &Key)> {
        let conflicts =
            self.clients.iter().flat_map(move |client| client.iter_conflicts(client_id, range, mode));
        conflicts.map(|(start, end, _)| (start, end))
    }

    /// Call it whenever `client_id` may read or write `range` in `mode`.
    pub fn record_grant(&mut self, client_id: ClientId, range: &KeyRange, mode: LockMode) {
        for client in &mut self.clients {
            let clip = |(start, end, held): (&Key, &Key, LockMode)| {
                (start.max(&range.start).clone()..end.min(&range.end).clone(), held)
            };
            let conflicts = Vec::from_iter(client.iter_conflicts(client_id, range, mode).map(clip));
            client.conflict_count += u32::from(!conflicts.is_empty());
            for (keys, held) in conflicts {
                match mode {
                    LockMode::ConcurrentWrite if held.includes(mode) => client.ranges.insert(keys, mode),
                    _ => client.ranges.remove(keys),
                }
            }
        }
    }

    fn is_intact(&self, successor_id: ClientId, range: &KeyRange, mode: LockMode) -> bool {
        let keys = range.to_std_range();
        self.clients.iter().any(|client| {
            client.successor_id == Some(successor_id)
                && client.ranges.gaps(&keys).next().is_none()
                && client.ranges.overlapping(&keys).all(|(_, held)| held.includes(mode))
        })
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
