//! One shard: the tables of its keys, and the streams of its clients. Nothing here does I/O or waits.
//!
//! The shard's mutex is locked before any partition of its lock table. Lock messages need it only during recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_rpc::messages::{
    ClientChangeMessage, ClientLockMessage, ClientReport, ClientShardMessage, ServerShardMessage, ShardId,
    ShardKeys, ShardMap, StreamStart,
};
use logmerge_runtime::Environment;
use logmerge_state::{HostState, Registrations};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::control::{Handover, ShardReport};
use super::item_handover::ItemHandover;
use super::load::LoadSampler;
use super::openable_inodes::{OpenableInodes, list_openable_inodes};
use super::validation::{MessageError, check_queue_length, check_request_count};
use crate::locks::{InodeUserTable, LockRequest, LockStatus, LockStream, LockTable, UNREPORTED_CLIENTS};
use crate::server::HostStateReader;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum Phase {
    /// Reports are arriving, and all other messages are deferred.
    Collecting,
    /// Some clients have not reported. The shard grants only what they cannot hold.
    Partial,
    Serving,
    /// The shard has left the map. Its tables no longer change.
    Stopped,
}

impl Phase {
    fn defers_message(self, message: &ClientShardMessage) -> bool {
        use ClientChangeMessage::{AnnounceChange, LockMove, UnlockMove};
        let needs_all_users = matches!(
            message,
            ClientShardMessage::Change(LockMove { .. } | UnlockMove { .. } | AnnounceChange { .. })
        );
        self == Self::Collecting || self == Self::Partial && needs_all_users
    }
}

struct ClientStream {
    stream_number: u64,
    lock_stream: Arc<LockStream>,
    /// Dropping it ends the stream. Bounded by the client's unanswered requests and by the requests that wait for its locks.
    _outgoing: mpsc::UnboundedSender<ServerShardMessage>,
    deferred: Vec<ClientShardMessage>,
}

struct ShardState {
    phase: Phase,
    streams: BTreeMap<ClientId, ClientStream>,
    /// Every client that the tables may refer to, or that is unreported.
    client_ids: BTreeSet<ClientId>,
    /// The clients that may hold locks unknown to this shard.
    unreported_ids: BTreeSet<ClientId>,
    evicted_ids: BTreeSet<ClientId>,
    inode_users: InodeUserTable,

    /// Of the last tick.
    lock_status: LockStatus,
}

impl ShardState {
    fn new(client_ids: BTreeSet<ClientId>) -> Self {
        Self {
            phase: Phase::Collecting,
            streams: BTreeMap::new(),
            unreported_ids: client_ids.clone(),
            client_ids,
            evicted_ids: BTreeSet::new(),
            inode_users: InodeUserTable::default(),
            lock_status: LockStatus::default(),
        }
    }
}

pub(super) enum OpenError {
    Refused,
    /// The report gives up the locks of an applied commit. Open the stream with the rest once the witnesses have recorded that.
    AppliedRelease(Box<StreamStart>),
}

pub(super) struct Shard {
    pub id: ShardId,
    /// A map that has this shard.
    pub map: Arc<ShardMap>,
    pub keys: ShardKeys,
    pub locks: Arc<LockTable>,
    pub load: LoadSampler,
    /// Notified when no client is unreported any more.
    pub reports_complete: Notify,
    /// Includes every commit under a lock that this shard has seen end.
    min_view_index: AtomicU64,
    /// Cleared after the deferred messages are applied.
    is_collecting: AtomicBool,
    start_time: Duration,
    state: Mutex<ShardState>,
}

impl Shard {
    /// A client that registers after `registrations` gets a map in which the shard's predecessors are gone.
    pub fn new(id: ShardId, registrations: &Registrations, environment: &Environment) -> Self {
        let keys = registrations.shard_map.get_keys(id);
        let start_time = environment.clock.get_monotonic_time();
        Self {
            id,
            map: registrations.shard_map.clone(),
            keys: keys.clone(),
            locks: Arc::new(LockTable::new(keys, &environment.settings, &environment.metrics, start_time)),
            load: LoadSampler::default(),
            reports_complete: Notify::new(),
            min_view_index: registrations.applied_index.into(),
            is_collecting: true.into(),
            start_time,
            state: Mutex::new(ShardState::new(registrations.client_ids.clone())),
        }
    }

    pub fn get_min_view_index(&self) -> u64 {
        self.min_view_index.load(Ordering::Acquire)
    }

    /// Call it before the locks end whose commits `raft_index` includes.
    pub fn raise_min_view_index(&self, raft_index: u64) {
        if self.get_min_view_index() < raft_index {
            self.min_view_index.fetch_max(raft_index, Ordering::AcqRel);
        }
    }

    /// Does nothing on a stopped shard. Sends the messages that `update` produces before another update starts.
    fn update_state<T>(&self, update: impl FnOnce(&mut ShardState) -> T) -> Option<T> {
        let state = &mut *self.state.lock();
        let output = (state.phase != Phase::Stopped).then(|| update(state))?;
        Self::dispatch_messages(state);
        if state.phase < Phase::Serving && state.unreported_ids.is_empty() {
            self.reports_complete.notify_one();
        }
        Some(output)
    }

    fn dispatch_messages(state: &mut ShardState) {
        for (client_id, message) in state.inode_users.messages.drain(..) {
            if let Some(stream) = state.streams.get(&client_id) {
                stream.lock_stream.send_message(message);
            }
        }
    }

    /// Starts the client's only stream, and replaces its state by its report. It is refused if the client is fenced or has a
    /// newer stream, or if the shard has left the map.
    ///
    /// `host_state` is read after the previous stream is closed, since until then it could pass on released locks.
    pub fn open_stream(
        &self,
        StreamStart { client_id, stream_number, mut report }: StreamStart,
        outgoing: mpsc::UnboundedSender<ServerShardMessage>,
        host_state: &HostStateReader,
    ) -> Result<Arc<LockStream>, OpenError> {
        self.update_state(|state| {
            if let Some(previous) = state.streams.get(&client_id) {
                (previous.stream_number < stream_number)
                    .then(|| previous.lock_stream.close())
                    .ok_or(OpenError::Refused)?;
            }
            let min_index = self.get_min_view_index();
            let read_client = |host_state: &dyn HostState| {
                let applied_index = Some(host_state.applied_index()).filter(|index| *index >= min_index)?;
                host_state.shard_map().get_shard(self.id)?;
                let last_applied = *host_state.find_applied_transactions(client_id)?.end();
                let is_fenced = |id: &ClientId| host_state.find_applied_transactions(*id).is_none();
                Some((applied_index, last_applied, state.client_ids.iter().all(is_fenced)))
            };
            let (applied_index, last_applied, are_all_fenced) =
                host_state.read(read_client).ok_or(OpenError::Refused)?;
            let applied_releases =
                report.released.extract_if(.., |locks| locks.transaction_number <= last_applied);
            if applied_releases.count() > 0 {
                let remaining_start = StreamStart { client_id, stream_number, report };
                return Err(OpenError::AppliedRelease(Box::new(remaining_start)));
            }
            self.raise_min_view_index(applied_index);
            if are_all_fenced {
                state.streams.values().for_each(|fenced| fenced.lock_stream.close());
                self.locks.clear_item_caches();
            }
            report.locks.extend(report.released.drain(..).flat_map(|released| released.locks));

            let lock_stream = Arc::new(LockStream::new(client_id, &outgoing));
            let stream = ClientStream {
                stream_number,
                lock_stream: lock_stream.clone(),
                _outgoing: outgoing,
                deferred: Vec::new(),
            };
            state.streams.insert(client_id, stream);
            state.client_ids.insert(client_id);
            state.unreported_ids.remove(&client_id);
            // A reader's marks stand in for those of a writer that has not reported.
            for mark in &mut report.unpublished {
                mark.writer_ids.retain(|id| *id == client_id || state.unreported_ids.contains(id));
            }
            state.inode_users.replace_client(client_id, &report.used_inodes, self.locks.get_time());
            Self::dispatch_messages(state);
            if state.phase < Phase::Serving {
                self.locks.add_unreported_opens(&report.open_elsewhere);
            }
            self.locks.replace_client(&lock_stream, report);
            if state.phase == Phase::Partial {
                self.locks.evaluate_reserved_requests();
            }
            Ok(lock_stream)
        })
        .unwrap_or(Err(OpenError::Refused))
    }

    pub fn handle_message(
        &self,
        stream: &Arc<LockStream>,
        message: ClientShardMessage,
        now: Duration,
    ) -> Result<(), MessageError> {
        self.locks.set_message_time(now);
        match message {
            ClientShardMessage::Lock(message) if !self.is_collecting.load(Ordering::Acquire) => {
                self.apply_lock_message(stream, message).map_err(MessageError::Protocol)
            }
            message => {
                self.update_state(|state| self.apply_or_defer(state, stream, message)).unwrap_or(Ok(()))
            }
        }
    }

    fn apply_or_defer(
        &self,
        state: &mut ShardState,
        stream: &Arc<LockStream>,
        message: ClientShardMessage,
    ) -> Result<(), MessageError> {
        let client_id = stream.client_id;
        let Some(current) = state.streams.get_mut(&client_id).filter(|_| !stream.is_closed()) else {
            return Ok(());
        };
        match message {
            message if state.phase.defers_message(&message) => {
                check_queue_length(current.deferred.len())?;
                current.deferred.push(message);
            }
            ClientShardMessage::Lock(message) => {
                self.apply_lock_message(stream, message).map_err(MessageError::Protocol)?
            }
            ClientShardMessage::DirectoryCommitted(directory) => {
                self.locks.record_directory_commit(client_id, directory)
            }
            ClientShardMessage::Change(message) => {
                state
                    .inode_users
                    .handle_message(client_id, message, self.locks.get_time(), &*self.locks)
                    .map_err(MessageError::Protocol)?;
                Self::dispatch_messages(state);
            }
        }
        Ok(())
    }

    fn apply_lock_message(&self, stream: &Arc<LockStream>, message: ClientLockMessage) -> Result<(), String> {
        match message {
            ClientLockMessage::RequestLocks {
                request_id,
                ticket,
                locks,
                is_background,
                needs_view,
                spare_range_count,
            } => {
                check_request_count(stream.count_waiters())?;
                locks.last().inspect(|lock| self.load.record_message(&lock.required.start));
                self.locks.request_locks(
                    stream,
                    LockRequest { request_id, ticket, locks, is_background, needs_view, spare_range_count },
                );
            }
            ClientLockMessage::Release(release) => {
                let revoked = release.ranges.first().filter(|_| release.revocation_id.is_some());
                revoked.inspect(|(range, _)| self.load.record_message(&range.start));
                self.locks.release_locks(stream, release);
            }
            ClientLockMessage::ReclaimLocks(ranges) => self.locks.reclaim_locks(stream, ranges),
            ClientLockMessage::CloseInodes(inodes) => self.locks.close_inodes(stream, &inodes),
            ClientLockMessage::WriterProbed { probe, is_writing } => {
                self.locks.record_probe_answer(stream, probe, is_writing)
            }
            ClientLockMessage::CheckOpenElsewhere { request_id, inode } => {
                self.locks.check_open_elsewhere(stream, request_id, inode)
            }
            ClientLockMessage::CheckFencedLocks { request_id, locks } => {
                self.locks.check_fenced_locks(stream, request_id, &locks)
            }
            ClientLockMessage::AnnounceClose => stream.is_unregistering.store(true, Ordering::Relaxed),
            ClientLockMessage::GetView { .. } => unreachable!("the connection answers GetView"),
        }
        Ok(())
    }

    /// Frees all that the fenced clients of `registrations` hold. Its map has this shard or precedes it.
    pub fn remove_fenced_clients(&self, registrations: &Registrations) {
        self.raise_min_view_index(registrations.applied_index);
        let is_fenced = |id: &ClientId| registrations.is_fenced(*id);
        self.update_state(|state| {
            for client_id in Vec::from_iter(state.client_ids.extract_if(.., is_fenced)) {
                state.streams.remove(&client_id);
                state.unreported_ids.remove(&client_id);
                state.evicted_ids.remove(&client_id);
                state.inode_users.remove_client(client_id);
                Self::dispatch_messages(state);
                self.locks.remove_client(client_id);
            }
        });
    }

    /// Asks the leader to stop the client's renewals, unless `stream` is old and its messages were only delayed.
    pub fn evict_client(&self, stream: &LockStream) {
        self.update_state(|state| {
            state.evicted_ids.extend((!stream.is_closed()).then_some(stream.client_id))
        });
    }

    pub fn list_unreported_clients(&self) -> Vec<ClientId> {
        self.state.lock().unreported_ids.iter().copied().collect()
    }

    /// Makes `report` stand for an unreported client's own, which can only list less.
    pub fn assume_report(&self, client_id: ClientId, report: ClientReport) {
        self.update_state(|state| {
            if state.unreported_ids.remove(&client_id) {
                state.inode_users.replace_client(client_id, &report.used_inodes, self.locks.get_time());
                self.locks.restore_client(client_id, report);
            }
        });
    }

    /// Does nothing on a stopped shard, whose handover may have applied the reports.
    pub fn start_reservation(&self) {
        self.update_state(|_| self.locks.start_reservation());
    }

    /// Enters `phase`, and applies the messages that it does not defer.
    pub fn advance_phase(&self, phase: Phase) {
        self.update_state(|state| {
            assert!(state.phase < phase, "shard phase went back (from={:?}, to={phase:?})", state.phase);
            state.phase = phase;
            if phase == Phase::Serving {
                assert!(
                    state.unreported_ids.is_empty(),
                    "shard lacks reports (client_ids={:?})",
                    state.unreported_ids
                );
                self.locks.end_reservation();
            }
            let take_deferred = |stream: &mut ClientStream| {
                (stream.lock_stream.clone(), std::mem::take(&mut stream.deferred))
            };
            for (stream, messages) in Vec::from_iter(state.streams.values_mut().map(take_deferred)) {
                // `messages` has fit the queue before.
                if let Err(MessageError::Protocol(reason)) =
                    messages.into_iter().try_for_each(|message| self.apply_or_defer(state, &stream, message))
                {
                    tracing::error!(client_id = stream.client_id.0, reason, "a client violated the protocol");
                    state.evicted_ids.insert(stream.client_id);
                }
            }
            self.is_collecting.store(false, Ordering::Release);
        });
    }

    pub fn stop(&self) {
        self.update_state(|state| {
            state.phase = Phase::Stopped;
            std::mem::take(&mut state.streams).values().for_each(|stream| stream.lock_stream.close());
        });
    }

    /// Omits the clients that this shard knows nothing of. Returns `None` unless it has stopped.
    pub fn build_handover(&self, mut client_ids: Vec<ClientId>) -> Option<Handover> {
        let state = Some(self.state.lock()).filter(|state| state.phase == Phase::Stopped)?;
        client_ids.retain(|client_id| !state.unreported_ids.contains(client_id));
        let mut reports = Vec::from_iter(self.locks.build_reports(&client_ids));
        for (client_id, report) in &mut reports {
            report.used_inodes = state.inode_users.list_client_uses(*client_id);
        }
        Some(Handover { raft_index: self.get_min_view_index(), reports })
    }

    /// For clients that can open no further inode.
    pub fn list_openable_inodes(&self, mut client_ids: Vec<ClientId>) -> OpenableInodes {
        let state = self.state.lock();
        if !matches!(state.phase, Phase::Partial | Phase::Serving) {
            return OpenableInodes::new();
        }
        client_ids.retain(|client_id| !state.unreported_ids.contains(client_id));
        let reports = self.locks.build_reports(&client_ids).into_iter();
        reports.map(|(client_id, report)| (client_id, list_openable_inodes(report))).collect()
    }

    /// The shard has stopped.
    pub fn copy_cached_items(&self, keys: &ShardKeys) -> ItemHandover {
        let client_ids = self.state.lock().client_ids.iter().copied().collect();
        ItemHandover {
            raft_index: self.get_min_view_index(),
            client_ids,
            ranges: self.locks.copy_cached_ranges(keys),
        }
    }

    /// Does nothing once the shard may have granted a lock.
    pub fn add_cached_items(&self, handover: ItemHandover, host_state: &HostStateReader) {
        let has_client = |host_state: &dyn HostState| {
            handover.client_ids.iter().any(|id| host_state.find_applied_transactions(*id).is_some())
        };
        self.update_state(|state| {
            if state.phase == Phase::Collecting && host_state.read(has_client) {
                self.raise_min_view_index(handover.raft_index);
                self.locks.add_cached_ranges(handover.ranges);
            }
        });
    }

    /// Runs the timers. Returns the number of lock ranges and of waiting requests.
    pub fn advance_time(&self, now: Duration) -> (usize, usize) {
        if self.is_collecting.load(Ordering::Acquire) {
            self.locks.set_time(now);
            return (0, 0);
        }
        let status = self.locks.advance_time(now);
        let state = &mut *self.state.lock();
        for (client_id, range) in &status.report_conflicts {
            tracing::error!(
                client_id = client_id.0,
                ?range,
                "a reported lock conflicts with another client's"
            );
            state.evicted_ids.extend(state.client_ids.get(client_id));
        }
        state.lock_status = status;
        (state.lock_status.range_count, state.lock_status.waiter_count)
    }

    /// No wait counts from before `resume_time`.
    pub fn build_report(&self, now: Duration, resume_time: Duration) -> ShardReport {
        // Applying the reports keeps a large partition locked for seconds.
        let is_collecting = self.is_collecting.load(Ordering::Acquire);
        let contended_directories =
            if is_collecting { Vec::new() } else { self.locks.list_contended_directories() };
        let state = self.state.lock();
        let list_ages = |mut waits: Vec<(ClientId, Duration)>, needs_reports: bool| {
            if needs_reports || waits.iter().any(|wait| wait.0 == UNREPORTED_CLIENTS) {
                waits.extend(state.unreported_ids.iter().map(|id| (*id, self.start_time)));
            }
            let mut ages = BTreeMap::<ClientId, Duration>::new();
            for (client_id, start_time) in waits.into_iter().filter(|wait| wait.0 != UNREPORTED_CLIENTS) {
                let age = ages.entry(client_id).or_default();
                *age = now.saturating_sub(start_time.max(resume_time)).max(*age);
            }
            Vec::from_iter(ages)
        };
        let LockStatus { revocation_times, background_revocation_times, .. } = &state.lock_status;
        let waits = (revocation_times.iter().map(|(id, time)| (*id, *time)))
            .chain(state.inode_users.iter_awaited_clients());
        let background_waits = (background_revocation_times.iter().map(|(id, time)| (*id, *time)))
            .chain(self.locks.take_awaited_openers().into_iter().map(|id| (id, now)));
        let needs_reports = state.phase == Phase::Collecting
            || state.streams.values().any(|stream| !stream.deferred.is_empty());
        ShardReport {
            shard_id: self.id,
            is_recovering: state.phase < Phase::Serving,
            load: self.load.take_report(),
            awaited_clients: list_ages(waits.collect(), needs_reports),
            background_awaited_clients: list_ages(background_waits.collect(), false),
            evicted_ids: state.evicted_ids.iter().copied().collect(),
            contended_directories,
        }
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::{InodeNumber, KeyRange};
    use logmerge_rpc::messages::LockMode;
    use logmerge_runtime::{Metrics, Settings};

    use super::*;

    #[test]
    fn reservation_after_a_handover_leaves_the_locks_unchanged() {
        let (client_id, keys, start_time) = (ClientId(1), ShardKeys::default(), Duration::ZERO);
        let shard = Shard {
            id: ShardId(1),
            map: Arc::default(),
            keys: keys.clone(),
            locks: Arc::new(LockTable::new(keys, &Settings::default(), &Metrics::default(), start_time)),
            load: LoadSampler::default(),
            reports_complete: Notify::new(),
            min_view_index: 0.into(),
            is_collecting: true.into(),
            start_time,
            state: Mutex::new(ShardState::new([client_id].into())),
        };
        let locks = vec![(KeyRange::for_attributes(InodeNumber::ROOT), LockMode::Exclusive)];
        shard.assume_report(client_id, ClientReport { locks: locks.clone(), ..ClientReport::default() });
        shard.stop();
        for _ in 0..2 {
            assert_eq!(shard.build_handover(vec![client_id]).unwrap().reports[0].1.locks, locks);
            shard.start_reservation();
        }
    }
}
