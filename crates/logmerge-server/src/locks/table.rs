//! The key-range lock table.
//!
//! A request lists all locks of one operation and is granted whole. It waits only for revocations and for older
//! conflicting requests. A holder answers a revocation without acquiring any lock, so the waits form no cycle
//! and the oldest request is always granted. A request is evaluated again only when all its blockers have ended,
//! which keeps a revocation from n holders linear in n.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{
    ClientReport, Grant, InodeChange, LockMode, LockSpec, Release, RequestId, Revocation, Ticket, Transfer,
    WRITER_WINDOWS_PER_LEASE,
};
use logmerge_runtime::{HashMap, Settings};
use smallvec::SmallVec;

use super::active_writers::ActiveWriters;
use super::contention::Contention;
use super::holders::Holders;
use super::open_inodes::OpenInodes;
use super::policy::GrantPolicy;
use super::queue::{WaitQueue, Waiter, WaiterId};
use super::reports::PendingReports;
use super::transfers::{DirectoryWriter, Offer, TransferCache};

/// The holders of a range that has more than this many offer no transfers.
const MAX_TRANSFERRING_HOLDERS: usize = 4;

pub(crate) struct LockRequest {
    pub request_id: RequestId,
    pub ticket: Option<Ticket>,
    pub locks: Vec<LockSpec>,
}

/// A message for a client. The events of one client must reach it in order.
#[derive(Debug)]
pub(crate) enum LockEvent {
    /// The sender fills in the view, the sequence and the time.
    Grant(Box<Grant>),
    Revoke(Revocation),
    ProbeWriter(InodeNumber),
    DirectoryWalked(InodeNumber),
}

struct PendingRevocation {
    required: KeyRange,
    retained: Option<LockMode>,
    requester: ClientId,
    sent_at: Duration,
    dependents: Vec<WaiterId>,
}

/// The state of one client's stream.
#[derive(Default)]
struct Stream {
    grant_count: u64,
    waiters: BTreeSet<WaiterId>,
    /// By revocation id, so oldest first.
    revocations: BTreeMap<u64, PendingRevocation>,
}

pub(crate) struct LockTable {
    holders: Holders,
    pending_reports: PendingReports,
    queue: WaitQueue,
    contention: Contention,
    active_writers: ActiveWriters,
    transfers: TransferCache,
    pub open_inodes: OpenInodes,
    streams: HashMap<ClientId, Stream>,
    /// Requests whose blockers have all ended.
    unblocked: BTreeSet<WaiterId>,
    events: Vec<(ClientId, LockEvent)>,
    /// The last ticket, arrival number or revocation id.
    last_number: u64,
    /// Age of a revocation at which the requests that wait for it stop delaying other requests.
    stall_timeout: Duration,
    commit_interval: Duration,
    now: Duration,
}

/// The directory whose time item is the required range of `lock`.
fn get_time_directory(lock: &LockSpec) -> Option<InodeNumber> {
    let fields = lock.required.start.parse_fields().filter(|fields| fields.kind == KeyKind::DirectoryTime)?;
    KeyRange::for_kind(fields.inode, fields.kind).contains_range(&lock.required).then_some(fields.inode)
}

fn is_last_lock_sufficient(grant: &Grant, required: &KeyRange, mode: LockMode) -> bool {
    grant.locks.last().is_some_and(|lock| lock.1.includes(mode) && lock.0.contains_range(required))
}

impl LockTable {
    pub fn new(settings: &Settings, now: Duration) -> Self {
        Self {
            holders: Holders::default(),
            pending_reports: PendingReports::default(),
            queue: WaitQueue::default(),
            contention: Contention::new(settings.commit_interval),
            active_writers: ActiveWriters::new(settings.lease / WRITER_WINDOWS_PER_LEASE, now),
            transfers: TransferCache::new(),
            open_inodes: OpenInodes::default(),
            streams: HashMap::default(),
            unblocked: BTreeSet::new(),
            events: Vec::new(),
            last_number: 0,
            commit_interval: settings.commit_interval,
            stall_timeout: settings.lease / 20,
            now,
        }
    }

    pub fn drain_events(&mut self) -> impl Iterator<Item = (ClientId, LockEvent)> {
        let probes = self.active_writers.probes.drain(..);
        let writers = self.transfers.walked_writers.drain(..).filter(|writer| self.now < writer.expiry);
        self.events
            .drain(..)
            .chain(writers.map(|writer| (writer.client_id, LockEvent::DirectoryWalked(writer.directory))))
            .chain(probes.map(|(client_id, directory)| (client_id, LockEvent::ProbeWriter(directory))))
    }

    pub fn count_ranges(&self) -> usize {
        self.holders.count_ranges()
    }

    pub fn list_contended_directories(&self) -> Vec<logmerge_rpc::messages::ContendedDirectory> {
        self.contention.list_most_contended()
    }

    /// The other clients that have a regular file open, or that may have locked another inode on their current streams.
    pub fn list_possible_users(&self, changer_id: ClientId, change: InodeChange) -> Vec<ClientId> {
        let InodeChange { inode, is_regular_file } = change;
        match is_regular_file {
            true => self.open_inodes.iter_other_opens(changer_id, inode..=inode).map(|open| open.1).collect(),
            false => self.holders.iter_group_users(inode.group()).filter(|id| *id != changer_id).collect(),
        }
    }

    pub fn count_waiters(&self) -> usize {
        self.queue.len()
    }

    pub fn count_client_waiters(&self, client_id: ClientId) -> usize {
        self.streams.get(&client_id).map_or(0, |stream| stream.waiters.len())
    }

    /// The time at which the client's oldest unanswered revocation was first sent.
    pub fn get_oldest_revocation_time(&self, client_id: ClientId) -> Option<Duration> {
        Some(self.streams.get(&client_id)?.revocations.first_key_value()?.1.sent_at)
    }

    /// Gives the client its full time again for each revocation.
    pub fn restart_revocation_deadlines(&mut self, client_id: ClientId, now: Duration) {
        for pending in
            self.streams.get_mut(&client_id).into_iter().flat_map(|stream| stream.revocations.values_mut())
        {
            pending.sent_at = now;
        }
    }

    pub fn request_locks(
        &mut self,
        client_id: ClientId,
        LockRequest { request_id, ticket, locks }: LockRequest,
    ) {
        locks.iter().for_each(|lock| self.record_directory_request(client_id, lock));
        self.last_number += 1;
        let id = WaiterId { ticket: ticket.unwrap_or(self.last_number), arrival_number: self.last_number };
        let waiter = Waiter {
            client_id,
            request_id,
            locks,
            unlocked_times: Vec::new(),
            offered_locks: Vec::new(),
            has_joined_writer_query: false,
            blocker_count: 0,
            dependents: Vec::new(),
            is_stalled: false,
        };
        self.evaluate_request(id, waiter);
        self.evaluate_unblocked();
    }

    fn record_directory_request(&mut self, client_id: ClientId, lock: &LockSpec) {
        let Some(KeyFields { inode, kind, .. }) = lock.required.start.parse_fields() else { return };
        match (kind, lock.mode) {
            // A writer that already holds the directory's time requests only the name.
            (KeyKind::DirectoryTime, LockMode::ConcurrentWrite)
            | (KeyKind::DirectoryEntry, LockMode::Exclusive) => {
                self.contention.record_write_request(inode, client_id, self.now);
                if self.contention.is_contended(inode) {
                    self.active_writers.record_write(inode, client_id);
                }
            }
            (KeyKind::DirectoryEntry, _) if self.contention.is_contended(inode) => {
                self.active_writers.record_name_request(inode, client_id)
            }
            _ => {}
        }
    }

    pub fn record_probe_answer(&mut self, client_id: ClientId, directory: InodeNumber, is_writing: bool) {
        self.active_writers.record_answer(directory, client_id, is_writing);
        self.evaluate_unblocked();
    }

    /// Grants exclusively those of `ranges` that no other client holds or waits for.
    pub fn reclaim_locks(&mut self, client_id: ClientId, ranges: Vec<KeyRange>) {
        self.streams.entry(client_id).or_default().grant_count += 1;
        let to_transfer = |range| Transfer { range, mode: LockMode::Exclusive, contents: Vec::new() };
        self.finish_grant(client_id, Box::default(), ranges.into_iter().map(to_transfer).collect());
    }

    pub fn release_locks(&mut self, client_id: ClientId, release: Release) {
        let Release { revocation_id, grant_count, ranges, transfers, open_inodes, walked_directory, .. } =
            release;
        self.open_inodes.add_inodes(client_id, &open_inodes);
        self.holders.restrict_locks(client_id, &ranges, grant_count);
        self.pending_reports.record_release(client_id, ranges);
        let stream = self.streams.entry(client_id).or_default();
        let Some((revocation_id, revocation)) =
            revocation_id.and_then(|id| stream.revocations.remove_entry(&id))
        else {
            return;
        };
        let PendingRevocation { required, requester, dependents, .. } = revocation;
        let expiry = self.now + self.commit_interval;
        let writer = walked_directory.map(|directory| DirectoryWriter { client_id, directory, expiry });
        let offer = Offer { required, requester, transfers, writer };
        self.transfers.share_offer(&offer, revocation_id, &mut self.holders);
        self.transfers.current_offer = Some(offer);
        let requester_id = dependents[0];
        self.remove_blocker(dependents);
        self.evaluate_unblocked();
        if let Some(offer) = self.transfers.current_offer.take()
            && let Some(waiter) = self.queue.get_mut(requester_id)
        {
            offer.keep_exclusive_locks(&mut waiter.offered_locks);
        }
    }

    /// Replaces all state of the client by `report`. Fails, changing nothing, with a reported range on which
    /// another client holds a conflicting lock.
    pub fn replace_client(&mut self, client_id: ClientId, report: &ClientReport) -> Result<(), KeyRange> {
        if let Some((range, _)) =
            report.locks.iter().find(|(range, mode)| self.holders.has_conflict(client_id, range, *mode))
        {
            return Err(range.clone());
        }
        let oldest_revocation_time = self.get_oldest_revocation_time(client_id);
        self.clear_client(client_id);
        for (range, mode) in &report.locks {
            self.holders.add_lock(client_id, range, *mode, None);
        }
        self.open_inodes.add_inodes(client_id, &report.open_inodes);
        self.evaluate_unblocked();
        // Reconnecting does not extend the deadline of a revocation.
        let resent = self.streams.entry(client_id).or_default().revocations.values_mut().next();
        if let (Some(revocation), Some(sent_at)) = (resent, oldest_revocation_time) {
            revocation.sent_at = sent_at;
        }
        Ok(())
    }

    /// Like `replace_client`, during lock recovery. `apply_reports` must be called before the first request.
    pub fn queue_report(&mut self, client_id: ClientId, report: &mut ClientReport) {
        self.clear_client(client_id);
        self.pending_reports.add_report(client_id, std::mem::take(&mut report.locks));
        self.open_inodes.add_inodes(client_id, &report.open_inodes);
    }

    /// Returns the clients that reported a conflicting lock, each with such a range.
    pub fn apply_reports(&mut self) -> BTreeMap<ClientId, KeyRange> {
        self.pending_reports.apply_reports(&mut self.holders)
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.clear_client(client_id);
        self.evaluate_unblocked();
    }

    pub fn record_directory_commit(&mut self, client_id: ClientId, directory: InodeNumber) {
        self.contention.record_commit(directory, client_id, self.now);
        self.active_writers.record_commit(directory, client_id);
    }

    /// Advances the table's clock. A request that waits for a silent holder also lists locks that the holder does
    /// not have; it is marked stalled so that those stay available.
    pub fn advance_time(&mut self, now: Duration) {
        self.now = now;
        self.contention.remove_expired(now);
        self.active_writers.advance_time(now, |directory| self.contention.is_contended(directory));
        self.holders.sweep_stale_entries();
        let mut dependents = Vec::new();
        for stream in self.streams.values() {
            let overdue =
                stream.revocations.values().take_while(|pending| now >= pending.sent_at + self.stall_timeout);
            for id in overdue.flat_map(|pending| &pending.dependents) {
                if let Some(waiter) = self.queue.get_mut(*id) {
                    waiter.is_stalled = true;
                    dependents.append(&mut waiter.dependents);
                }
            }
        }
        self.remove_blocker(dependents);
        self.evaluate_unblocked();
    }

    fn clear_client(&mut self, client_id: ClientId) {
        self.holders.remove_client(client_id);
        self.pending_reports.remove_client(client_id);
        self.open_inodes.remove_client(client_id);
        let stream = self.streams.remove(&client_id).unwrap_or_default();
        for id in stream.waiters {
            let waiter = self.queue.remove(id).expect("a stream lists only queued requests");
            self.remove_blocker(waiter.dependents);
        }
        for revocation in stream.revocations.into_values() {
            self.remove_blocker(revocation.dependents);
        }
    }

    fn remove_blocker(&mut self, dependents: Vec<WaiterId>) {
        for id in dependents {
            if let Some(waiter) = self.queue.get_mut(id) {
                waiter.blocker_count -= 1;
                if waiter.blocker_count == 0 {
                    self.unblocked.insert(id);
                }
            }
        }
    }

    fn evaluate_unblocked(&mut self) {
        let resumed_readers = std::mem::take(&mut self.active_writers.resumed_readers);
        self.remove_blocker(resumed_readers);
        while let Some(id) = self.unblocked.pop_first() {
            if let Some(waiter) = self.queue.remove(id) {
                self.evaluate_request(id, waiter);
            }
        }
    }

    /// Grants the request, or queues it behind its blockers.
    fn evaluate_request(&mut self, id: WaiterId, mut waiter: Waiter) {
        waiter.is_stalled = false;
        waiter.locks.retain(|lock| {
            let unlocked_time = get_time_directory(lock).filter(|directory| {
                lock.mode == LockMode::Shared
                    && self.contention.is_contended(*directory)
                    && self.active_writers.has_concurrent_writers(*directory, waiter.client_id)
            });
            waiter.unlocked_times.extend(unlocked_time);
            unlocked_time.is_none()
        });

        let conflicts = waiter
            .locks
            .iter()
            .flat_map(|lock| self.queue.iter_conflicts(waiter.client_id, &lock.required, lock.mode));
        let predecessor = conflicts.map(|(other_id, _)| other_id).filter(|other_id| *other_id < id).max();
        if let Some(predecessor) = predecessor.and_then(|other_id| self.queue.get_mut(other_id)) {
            predecessor.dependents.push(id);
            waiter.blocker_count = 1;
        } else if !waiter.has_joined_writer_query && self.join_writer_query(id, &waiter) {
            (waiter.has_joined_writer_query, waiter.blocker_count) = (true, 1);
        } else {
            waiter.blocker_count =
                waiter.locks.iter().map(|lock| self.revoke_conflicts(id, waiter.client_id, lock)).sum();
        }

        if waiter.blocker_count == 0 {
            self.grant_request(id, waiter);
        } else {
            self.streams.entry(waiter.client_id).or_default().waiters.insert(id);
            self.queue.insert(id, waiter);
        }
    }

    /// Returns whether the request waits to learn who is writing a contended directory whose time it reads.
    fn join_writer_query(&mut self, id: WaiterId, Waiter { client_id, locks, .. }: &Waiter) -> bool {
        locks.iter().filter(|lock| lock.mode == LockMode::Shared).any(|lock| {
            get_time_directory(lock).filter(|directory| self.contention.is_contended(*directory)).is_some_and(
                |directory| {
                    let holder_ids = self
                        .holders
                        .iter_overlapping(&lock.required)
                        .flat_map(|(_, holders)| holders.iter_conflicts(*client_id, lock.mode));
                    self.active_writers.join_writer_query(directory, (*client_id, id), holder_ids)
                },
            )
        })
    }

    /// Makes request `id` depend on a revocation from each conflicting holder, and returns their number.
    fn revoke_conflicts(&mut self, id: WaiterId, client_id: ClientId, lock: &LockSpec) -> usize {
        let mut holder_ids: SmallVec<[ClientId; 4]> = self
            .holders
            .iter_overlapping(&lock.required)
            .flat_map(|(_, holders)| holders.iter_conflicts(client_id, lock.mode))
            .collect();
        holder_ids.sort_unstable();
        holder_ids.dedup();
        let retained = (lock.mode != LockMode::Exclusive).then_some(lock.mode);
        let requester = (holder_ids.len() <= MAX_TRANSFERRING_HOLDERS).then_some(client_id);
        for &holder_id in &holder_ids {
            let revocations = &mut self.streams.entry(holder_id).or_default().revocations;
            let sufficient = revocations.values_mut().find(|pending| {
                pending.required.contains_range(&lock.required)
                    && pending.retained.is_none_or(|mode| Some(mode) == retained)
            });
            if let Some(pending) = sufficient {
                pending.dependents.push(id);
                continue;
            }
            self.last_number += 1;
            let revocation_id = self.last_number;
            let LockSpec { required, desired, .. } = lock.clone();
            let pending = PendingRevocation {
                required: required.clone(),
                retained,
                requester: client_id,
                sent_at: self.now,
                dependents: vec![id],
            };
            revocations.insert(revocation_id, pending);
            self.events.push((
                holder_id,
                LockEvent::Revoke(Revocation { revocation_id, required, desired, retained, requester }),
            ));
        }
        holder_ids.len()
    }

    fn get_policy(&self, client_id: ClientId) -> GrantPolicy<'_> {
        GrantPolicy { client_id, holders: &self.holders, queue: &self.queue, contention: &self.contention }
    }

    fn grant_request(&mut self, id: WaiterId, waiter: Waiter) {
        let Waiter {
            client_id, request_id, mut locks, unlocked_times, mut offered_locks, dependents, ..
        } = waiter;
        let stream = self.streams.entry(client_id).or_default();
        stream.waiters.remove(&id);
        stream.grant_count += 1;
        let grant_number = Some(stream.grant_count);
        locks.retain(|lock| {
            // The release that answers a revocation may be in transit, so such a range is granted again.
            stream.revocations.values().any(|pending| pending.required.overlaps(&lock.required))
                || !self.holders.is_held(client_id, &lock.required, lock.mode)
        });
        let (mut transfers, mut is_loan) = (Vec::new(), false);
        for lock in &locks {
            is_loan |=
                self.transfers.take_transfers(client_id, &lock.required, &self.holders, &mut transfers);
        }
        let mut grant =
            Box::new(Grant { request_id, ticket: id.ticket, unlocked_times, is_loan, ..Grant::default() });
        for lock in &locks {
            if let Some(directory) = get_time_directory(lock).filter(|_| lock.mode == LockMode::Exclusive) {
                // Readers must see the time that `utimensat` sets, without waiting for its commit.
                self.contention.remove_directory(directory);
            }
            // A reader needs no view of a name whose contents come with it.
            let is_complete = |Transfer { range, mode, contents }: &Transfer| {
                (*mode, lock.mode) == (LockMode::Shared, LockMode::Shared)
                    && range.start.kind() == Some(KeyKind::DirectoryEntry)
                    && *range == lock.required
                    && contents.first().is_some_and(|contents| contents.keys == *range)
            };
            if let Some(index) = transfers.iter().position(is_complete) {
                self.add_transfer(client_id, &mut grant, transfers.remove(index));
            } else if !is_last_lock_sufficient(&grant, &lock.required, lock.mode) {
                let (range, mode) = self.get_policy(client_id).choose_lock(lock);
                grant.locks.extend(self.holders.add_lock(client_id, &range, mode, grant_number));
            }
        }
        transfers.append(&mut offered_locks);
        self.finish_grant(client_id, grant, transfers);
        self.remove_blocker(dependents);
    }

    /// `grant` is the client's latest.
    fn add_transfer(&mut self, client_id: ClientId, grant: &mut Grant, mut transfer: Transfer) {
        let grant_number = Some(self.streams[&client_id].grant_count);
        match self.holders.add_lock(client_id, &transfer.range, transfer.mode, grant_number)[..] {
            [(_, mode)] => transfer.mode = mode,
            ref parts => grant.locks.extend_from_slice(parts),
        }
        grant.transfers.push(transfer);
    }

    /// Adds those of `transfers` that are available to `grant`, and sends it.
    fn finish_grant(&mut self, client_id: ClientId, mut grant: Box<Grant>, transfers: Vec<Transfer>) {
        assert!(self.pending_reports.is_empty(), "a lock is granted before all reports are applied");
        for transfer in transfers {
            if is_last_lock_sufficient(&grant, &transfer.range, transfer.mode) {
                grant.transfers.push(transfer);
            } else if self.get_policy(client_id).accepts_transfer(&transfer) {
                self.add_transfer(client_id, &mut grant, transfer);
            }
        }
        let transferred = grant.transfers.iter().map(|transfer| (&transfer.range, transfer.mode));
        for (range, mode) in grant.locks.iter().map(|(range, mode)| (range, *mode)).chain(transferred) {
            if mode == LockMode::Exclusive
                && let Some((first, last)) = range.get_locked_inodes()
            {
                grant
                    .open_elsewhere
                    .extend(self.open_inodes.iter_other_opens(client_id, first..=last).map(|open| open.0));
            }
        }
        grant.open_elsewhere.dedup();
        self.events.push((client_id, LockEvent::Grant(grant)));
    }
}
