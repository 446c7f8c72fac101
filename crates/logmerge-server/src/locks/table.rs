//! The key-range lock table, which any number of threads use at once. See `journal/lock-partitions.md`.
//!
//! A request lists all locks of one operation and is granted whole. It waits only for revocations and for older
//! conflicting requests. A holder answers a revocation without acquiring any lock, so the waits form no cycle
//! and the oldest request is always granted. A request is evaluated again only when all its blockers have ended,
//! which keeps a revocation from n holders linear in n.
//!
//! 1. All state about a key is in the partition of its inode group.
//! 2. The messages of one stream are handled one at a time.
//! 3. A client's stream is closed before its locks are replaced, which locks every partition. Whatever acts for a stream
//!    checks that it is open after locking a partition, so nothing of an old stream follows the report of a new one.
//! 4. No partition is locked under one of the table's other mutexes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use logmerge_format::{ClientId, InodeGroup, InodeNumber, KeyFields, KeyKind, KeyRange};
use logmerge_rpc::messages::{
    ClientReport, ContendedDirectory, LockMode, LockSpec, MAX_CONTENDED_DIRECTORIES, Release, RequestId,
    Revocation, ServerLockMessage, ShardKeys, Ticket, Transfer, UnpublishedRange, WriterProbe,
};
use logmerge_runtime::{Counter, HashMap, LockTimeouts, Metrics, Settings};
use parking_lot::{Mutex, RwLock};

use super::evaluation::{Evaluation, UnblockedRequests};
use super::grant::GrantBuilder;
use super::open_inodes::OpenInodes;
use super::partition::{
    LockedPartitions, PARTITION_COUNT, Partition, PartitionSet, Partitions, PendingRevocation,
    get_partition_index, get_revocation_keys,
};
use super::popular_siblings::SiblingIndex;
use super::queue::{Dependents, PendingRequest, Waiter, WaiterId};
use super::reservation::UNREPORTED_CLIENTS;
use super::stream::LockStream;

pub(crate) struct LockRequest {
    pub request_id: RequestId,
    pub ticket: Option<Ticket>,
    pub locks: Vec<LockSpec>,
    pub is_background: bool,
    pub needs_view: bool,
    pub spare_range_count: u32,
}

/// The result of [`LockTable::advance_time`].
#[derive(Default)]
pub(crate) struct LockStatus {
    pub range_count: usize,
    pub waiter_count: usize,
    /// The time at which each client's oldest unanswered revocation was first sent.
    pub revocation_times: HashMap<ClientId, Duration>,
    /// The same for the revocations that only background requests wait for, which `revocation_times` omits.
    pub background_revocation_times: HashMap<ClientId, Duration>,
    /// The clients that have reported a conflicting lock since the last call, each with such a range.
    pub report_conflicts: BTreeMap<ClientId, KeyRange>,
}

pub(crate) struct LockTable {
    pub(super) partitions: Partitions,
    pub(super) sibling_index: SiblingIndex,

    pub(super) open_inodes: RwLock<OpenInodes>,
    /// The clients whose opens have kept an inode from being deleted since the last `take_awaited_openers`.
    awaited_openers: Mutex<BTreeSet<ClientId>>,
    /// Changes only while every partition is locked.
    streams: RwLock<HashMap<ClientId, Arc<LockStream>>>,
    /// The latest clock reading of any release or report.
    pub(super) hybrid_time: AtomicU64,
    last_arrival_number: AtomicU64,
    /// Of the last tick.
    time_nanos: AtomicU64,
    message_time_nanos: AtomicU64,
    timeouts: LockTimeouts,
    release_steps: Counter,
}

/// For one request, from all its holders.
const MAX_OFFERED_LOCKS: usize = 1024;

type ReleasedRange = (KeyRange, Option<LockMode>);

fn is_same_group(left: &ReleasedRange, right: &ReleasedRange) -> bool {
    left.0.start.group() == right.0.start.group()
}

fn extract_group(transfers: &mut Vec<Transfer>, group: InodeGroup) -> impl Iterator<Item = Transfer> {
    transfers.extract_if(.., move |transfer| transfer.range.start.group() == group)
}

impl LockTable {
    pub fn new(keys: ShardKeys, settings: &Settings, metrics: &Metrics, now: Duration) -> Self {
        Self {
            partitions: Partitions::new(keys, settings, metrics, now),
            sibling_index: SiblingIndex::default(),
            open_inodes: RwLock::default(),
            awaited_openers: Mutex::default(),
            streams: RwLock::default(),
            hybrid_time: AtomicU64::new(0),
            last_arrival_number: AtomicU64::new(0),
            time_nanos: AtomicU64::new(now.as_nanos() as u64),
            message_time_nanos: AtomicU64::new(0),
            timeouts: settings.compute_lock_timeouts(),
            release_steps: metrics.register_metric(
                "lock_release_steps",
                "Key ranges that the leader visited to apply releases",
            ),
        }
    }

    pub fn get_time(&self) -> Duration {
        Duration::from_nanos(self.time_nanos.load(Ordering::Relaxed))
    }

    /// Call it before each message. The timeout of an optional revocation is shorter than a tick.
    pub fn set_message_time(&self, now: Duration) {
        self.message_time_nanos.store(now.as_nanos() as u64, Ordering::Relaxed);
    }

    pub(super) fn get_message_time(&self) -> Duration {
        Duration::from_nanos(self.message_time_nanos.load(Ordering::Relaxed)).max(self.get_time())
    }

    pub(super) fn is_offer_overdue(&self, revocation: &PendingRevocation) -> bool {
        self.get_time() >= revocation.sent_at + self.timeouts.offer_timeout
    }

    /// Whether what a client changed around `release_time` may be uncommitted.
    pub(super) fn is_recent_release(&self, release_time: Duration) -> bool {
        self.get_time() < release_time + self.timeouts.uncommitted_window
    }

    pub fn set_time(&self, now: Duration) {
        self.time_nanos.store(now.as_nanos() as u64, Ordering::Relaxed);
    }

    /// The caller has locked a partition, so the client's stream is not being replaced.
    pub(super) fn send_message(&self, client_id: ClientId, message: ServerLockMessage) {
        if let Some(stream) = self.streams.read().get(&client_id) {
            stream.send_message(message);
        }
    }

    /// `requester` is the client to which the holder may offer transfers.
    pub(super) fn send_revocation(
        &self,
        partition: &mut Partition,
        holder_id: ClientId,
        pending: PendingRevocation,
        lock: &LockSpec,
        requester: Option<ClientId>,
    ) {
        let (LockSpec { required, desired, prefetch, .. }, retained) = (lock.clone(), pending.retained);
        let revocation_id = partition.add_revocation(holder_id, pending);
        let revocation = Revocation { revocation_id, required, desired, retained, requester, prefetch };
        self.send_message(holder_id, ServerLockMessage::Revoke(revocation));
    }

    pub fn list_contended_directories(&self) -> Vec<ContendedDirectory> {
        let mut directories = Vec::new();
        for partition in self.partitions.lock_each() {
            directories.extend(partition.contention.iter_contended());
        }
        directories.sort_unstable_by_key(|directory| std::cmp::Reverse(directory.writer_changes));
        directories.truncate(MAX_CONTENDED_DIRECTORIES);
        directories
    }

    /// The clients other than `client_id` that have reported `inode` open.
    pub fn list_other_openers(&self, client_id: ClientId, inode: InodeNumber) -> Vec<ClientId> {
        self.open_inodes.read().iter_other_opens(client_id, inode..=inode).map(|open| open.1).collect()
    }

    pub fn close_inodes(&self, stream: &LockStream, inodes: &[InodeNumber]) {
        let mut open_inodes = self.open_inodes.write();
        if !stream.is_closed() {
            open_inodes.remove_inodes(stream.client_id, inodes);
        }
    }

    pub fn check_open_elsewhere(&self, stream: &LockStream, request_id: RequestId, inode: InodeNumber) {
        let opener_id = self.list_other_openers(stream.client_id, inode).first().copied();
        self.awaited_openers.lock().extend(opener_id);
        stream.send_message(ServerLockMessage::OpenElsewhere { request_id, is_open: opener_id.is_some() });
    }

    pub fn take_awaited_openers(&self) -> BTreeSet<ClientId> {
        std::mem::take(&mut self.awaited_openers.lock())
    }

    pub fn request_locks(
        &self,
        stream: &Arc<LockStream>,
        LockRequest { request_id, ticket, locks, is_background, needs_view, spare_range_count }: LockRequest,
    ) {
        let partitions = PartitionSet::default().with_ranges(locks.iter().map(|lock| &lock.required));
        let mut evaluation = Evaluation::start(self, partitions);
        if stream.is_closed() {
            return;
        }
        for lock in &locks {
            let partition = evaluation.partitions.get_for_range(&lock.required);
            self.record_directory_request(partition, stream.client_id, lock);
        }
        let arrival_number = self.last_arrival_number.fetch_add(1, Ordering::Relaxed) + 1;
        let waiter = Arc::new(Waiter {
            id: WaiterId { ticket: ticket.unwrap_or(arrival_number), arrival_number },
            stream: stream.clone(),
            partitions,
            is_background,
            blocker_count: 0.into(),
            is_passable: false.into(),
            actively_written_directory: Default::default(),
            dependents: Default::default(),
            request: Default::default(),
        });
        let mut request =
            PendingRequest { request_id, locks, needs_view, spare_range_count, ..PendingRequest::default() };
        evaluation.classify_reads(stream.client_id, &mut request);
        evaluation.evaluate_request(&waiter, request);
        evaluation.evaluate_unblocked();
    }

    fn record_directory_request(&self, partition: &mut Partition, client_id: ClientId, lock: &LockSpec) {
        let Some(KeyFields { inode, kind, .. }) = lock.required.start.parse_fields() else { return };
        let Partition { contention, active_writers, busy_directories, .. } = partition;
        match (kind, lock.mode) {
            // A writer that already holds the directory's time requests only the name.
            (KeyKind::DirectoryTime, LockMode::ConcurrentWrite)
            | (KeyKind::DirectoryEntry, LockMode::Exclusive) => {
                contention.record_write_request(inode, client_id, self.get_time());
                busy_directories.record_write_request(inode);
                if contention.is_contended(inode) {
                    active_writers.record_name_request(inode, client_id);
                }
            }
            (KeyKind::DirectoryEntry, _) if contention.is_contended(inode) => {
                active_writers.record_name_request(inode, client_id)
            }
            _ => {}
        }
    }

    pub fn record_probe_answer(&self, stream: &LockStream, probe: WriterProbe, is_writing: bool) {
        let directory = probe.directory;
        let mut evaluation = Evaluation::start(self, PartitionSet::for_group(directory.group()));
        if !stream.is_closed() {
            let partition = evaluation.partitions.get_for_group(directory.group());
            partition.active_writers.record_answer(probe, stream.client_id, is_writing);
            evaluation.unblocked.flush_writer_queries(self, partition);
            evaluation.evaluate_unblocked();
        }
    }

    pub fn record_directory_commit(&self, client_id: ClientId, directory: InodeNumber) {
        let mut partitions = self.partitions.lock_set(PartitionSet::for_group(directory.group()));
        let partition = partitions.get_for_group(directory.group());
        partition.contention.record_commit(directory, client_id, self.get_time());
    }

    /// Grants exclusively those of `ranges` that no other client holds or waits for.
    pub fn reclaim_locks(&self, stream: &LockStream, ranges: Vec<KeyRange>) {
        let mut partitions = self.partitions.lock_set(PartitionSet::default().with_ranges(&ranges));
        if !stream.is_closed() {
            GrantBuilder::new(self, &mut partitions, stream).grant_reclaimed_ranges(ranges);
        }
    }

    pub fn release_locks(&self, stream: &LockStream, release: Release) {
        // These precede the change of any partition, so the next holder's grant includes them.
        self.hybrid_time.fetch_max(release.time, Ordering::Relaxed);
        if !release.open_inodes.is_empty() {
            let mut open_inodes = self.open_inodes.write();
            if !stream.is_closed() {
                open_inodes.add_inodes(stream.client_id, &release.open_inodes);
            }
        }
        stream.confirm_grants(release.grant_count);
        if let Some(revocation_id) = release.revocation_id {
            return self.answer_revocation(stream, revocation_id, release);
        }
        let Release { mut ranges, mut transfers, recipient, unpublished, .. } = release;
        let offers = recipient.map(|id| {
            (id, Vec::from_iter(transfers.iter().map(|transfer| (transfer.range.clone(), transfer.mode))))
        });
        ranges.sort_by_key(|(range, _)| range.start.group());
        for ranges in ranges.chunk_by(is_same_group) {
            let group = ranges[0].0.start.group();
            let mut partitions = self.partitions.lock_set(PartitionSet::for_group(group));
            if !stream.is_closed() {
                self.restrict_locks(&mut partitions, stream, ranges, &unpublished);
                self.cache_contents(&mut partitions, extract_group(&mut transfers, group).collect());
            }
        }
        if let Some((recipient, offers)) = offers.filter(|(_, offers)| !offers.is_empty()) {
            let mut partitions = self
                .partitions
                .lock_set(PartitionSet::default().with_ranges(offers.iter().map(|(range, _)| range)));
            let stream = self.streams.read().get(&recipient).filter(|stream| !stream.is_closed()).cloned();
            stream.inspect(|stream| {
                GrantBuilder::new(self, &mut partitions, stream).grant_offered_locks(&offers)
            });
        }
    }

    /// The partitions of `transfers` have been locked since before their release restricted its locks.
    fn cache_contents(&self, partitions: &mut LockedPartitions, mut transfers: Vec<Transfer>) {
        while let Some(group) = transfers.first().map(|transfer| transfer.range.start.group()) {
            let Partition { holders, item_cache, .. } = partitions.get_for_group(group);
            let current =
                extract_group(&mut transfers, group).filter(|transfer| !holders.has_writer(&transfer.range));
            item_cache.insert_items(current.flat_map(|transfer| transfer.contents), self.get_time());
        }
    }

    /// `ranges` are in one group. `unpublished` is that of their whole release.
    fn restrict_locks(
        &self,
        partitions: &mut LockedPartitions,
        stream: &LockStream,
        ranges: &[ReleasedRange],
        unpublished: &[KeyRange],
    ) {
        let group = ranges[0].0.start.group();
        let in_transit = stream.get_keys_in_transit(group);
        let Partition { holders, unpublished: marks, .. } = partitions.get_for_group(group);
        ranges.iter().for_each(|(range, _)| marks.remove_marks(stream.client_id, range));
        for range in unpublished.iter().filter(|range| range.start.group() == group) {
            marks.add_mark(stream.client_id, range);
        }
        self.release_steps.inc_by(holders.restrict_locks(stream.client_id, ranges, &in_transit));
    }

    fn answer_revocation(&self, stream: &LockStream, revocation_id: u64, release: Release) {
        let (client_id, Release { ranges, transfers, unpublished, .. }) = (stream.client_id, release);
        let set = PartitionSet::for_revocation(revocation_id)
            .with_ranges(ranges.iter().map(|(range, _)| range))
            .with_ranges(transfers.iter().map(|transfer| &transfer.range));
        let mut evaluation = Evaluation::start(self, set);
        if stream.is_closed() {
            return;
        }
        let partitions = &mut evaluation.partitions;
        ranges
            .chunk_by(is_same_group)
            .for_each(|ranges| self.restrict_locks(partitions, stream, ranges, &unpublished));
        let revocations = &mut partitions.get_for_revocation(revocation_id).revocations;
        let Some(revocation) = revocations.remove(&(client_id, revocation_id)) else { return };
        let PendingRevocation { requester, dependents, is_awaited, .. } = *revocation;
        if let Some(requester) = requester.upgrade() {
            // No thread evaluates the request, since one of its partitions is locked.
            let offers = transfers.iter().map(|transfer| (transfer.range.clone(), transfer.mode));
            let PendingRequest { offered_locks, unanswered_flush_count, .. } = &mut *requester.request.lock();
            *unanswered_flush_count = unanswered_flush_count.map(|count| count - 1);
            offered_locks.extend(offers.take(MAX_OFFERED_LOCKS - offered_locks.len()));
        }
        self.cache_contents(partitions, transfers);
        evaluation.unblocked.remove_blocker(dependents.into_iter().chain(is_awaited.then_some(requester)));
        evaluation.evaluate_unblocked();
    }

    /// Makes `stream` its client's only stream, and replaces all state of that client by `report`. Each partition adds
    /// its share of the reported locks before it is next used.
    pub fn replace_client(&self, stream: &Arc<LockStream>, report: ClientReport) {
        let client_id = stream.client_id;
        // Reconnecting does not extend the deadline of a revocation.
        let Some(sent_at) = self.reset_client(client_id, Some(stream.clone()), report) else { return };
        for mut partition in self.partitions.lock_each() {
            if let Some((_, resent)) = partition.revocations.range_mut(get_revocation_keys(client_id)).next()
            {
                return resent.sent_at = sent_at;
            }
        }
    }

    /// Like [`Self::replace_client`], for a client without a stream.
    pub fn restore_client(&self, client_id: ClientId, report: ClientReport) {
        self.reset_client(client_id, None, report);
    }

    pub fn remove_client(&self, client_id: ClientId) {
        let may_rejoin = |stream: &Arc<LockStream>| !stream.is_unregistering.load(Ordering::Relaxed);
        if client_id != UNREPORTED_CLIENTS && self.streams.read().get(&client_id).is_none_or(may_rejoin) {
            self.copy_fenced_ranges(client_id);
        }
        self.reset_client(client_id, None, ClientReport::default());
    }

    /// Returns the time at which the oldest unanswered revocation of the previous stream was sent.
    fn reset_client(
        &self,
        client_id: ClientId,
        stream: Option<Arc<LockStream>>,
        report: ClientReport,
    ) -> Option<Duration> {
        self.hybrid_time.fetch_max(report.time, Ordering::Relaxed);
        let mut partition_locks = vec![Vec::new(); PARTITION_COUNT];
        for lock in report.locks {
            partition_locks[get_partition_index(lock.0.start.group())].push(lock);
        }

        let mut partitions = Vec::from_iter(self.partitions.lock_each());
        let previous_stream = match stream {
            Some(stream) => self.streams.write().insert(client_id, stream),
            None => self.streams.write().remove(&client_id),
        };
        previous_stream.inspect(|stream| stream.close());
        let mut open_inodes = self.open_inodes.write();
        open_inodes.remove_client(client_id);
        open_inodes.add_inodes(client_id, &report.open_inodes);
        drop(open_inodes);
        let (mut dependents, mut revocation_times) = (Dependents::new(), Vec::new());
        for (partition, locks) in partitions.iter_mut().zip(partition_locks) {
            partition.holders.remove_client(client_id);
            partition.unpublished.remove_writer(client_id);
            if let Some(fenced_id) = report.fenced_client_id {
                partition.fenced_ranges.set_successor(fenced_id, client_id, self.get_time());
            }
            partition.pending_reports.locks.insert(client_id, locks);
            partition.queue.remove_client(client_id, &mut dependents);
            for (_, revocation) in
                partition.revocations.extract_if(get_revocation_keys(client_id), |_, _| true)
            {
                revocation_times.extend((!revocation.dependents.is_empty()).then_some(revocation.sent_at));
                dependents.extend(revocation.into_blocked_requests());
            }
        }
        for UnpublishedRange { range, writer_ids } in &report.unpublished {
            let marks = &mut partitions[get_partition_index(range.start.group())].unpublished;
            writer_ids.iter().for_each(|writer_id| marks.add_mark(*writer_id, range));
        }
        let mut unblocked = UnblockedRequests::default();
        unblocked.remove_blocker(dependents);
        drop(partitions);

        let mut evaluation = Evaluation::start(self, PartitionSet::default());
        evaluation.unblocked = unblocked;
        evaluation.evaluate_unblocked();
        revocation_times.into_iter().min()
    }

    /// Adds the reported locks of one partition now, so that no request waits for that.
    pub fn apply_reports(&self, partition_index: usize) {
        self.partitions.lock_set(PartitionSet::for_index(partition_index));
    }

    /// Advances the table's clock. A request that waits for a silent holder also lists locks that the holder does
    /// not have; it is marked stalled so that those stay available.
    pub fn advance_time(&self, now: Duration) -> LockStatus {
        self.set_time(now);
        let mut status = LockStatus::default();
        for index in 0..PARTITION_COUNT {
            let mut evaluation = Evaluation::start(self, PartitionSet::for_index(index));
            let partition = evaluation.partitions.get_for_index(index);
            partition.contention.remove_expired(now);
            partition.busy_directories.remove_expired(now);
            partition
                .active_writers
                .advance_time(now, |directory| partition.contention.is_contended(directory));
            evaluation.unblocked.flush_writer_queries(self, partition);
            partition.fenced_ranges.remove_expired(now);
            partition.holders.sweep_stale_entries();
            partition.unpublished.sweep_stale_entries();
            partition.item_cache.evict_oldest_ranges();
            status.range_count += partition.holders.count_ranges();
            status.report_conflicts.append(&mut partition.pending_reports.conflicts);
            let mut overdue = Vec::new();
            for (&(holder_id, _), pending) in &mut partition.revocations {
                if self.is_offer_overdue(pending) && std::mem::take(&mut pending.is_awaited) {
                    evaluation.unblocked.remove_blocker([pending.requester.clone()]);
                }
                if pending.dependents.is_empty() {
                    continue;
                }
                let times = if pending.is_background {
                    &mut status.background_revocation_times
                } else {
                    &mut status.revocation_times
                };
                let oldest_time = times.entry(holder_id).or_insert(pending.sent_at);
                *oldest_time = pending.sent_at.min(*oldest_time);
                if now >= pending.sent_at + self.timeouts.stall_timeout {
                    overdue.extend(pending.dependents.iter().filter_map(|waiter| waiter.upgrade()));
                }
            }
            for waiter in overdue.iter().filter(|waiter| !waiter.is_passable.load(Ordering::Relaxed)) {
                evaluation.partitions.replace_set(waiter.partitions);
                waiter.is_passable.store(true, Ordering::Relaxed);
                evaluation.unblocked.remove_blocker(std::mem::take(&mut *waiter.dependents.lock()));
            }
            evaluation.evaluate_unblocked();
        }
        status.waiter_count = self.streams.read().values().map(|stream| stream.count_waiters()).sum();
        status
    }
}
