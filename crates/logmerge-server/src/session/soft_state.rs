//! What a leader knows of its clients beyond the replicated state: streams, leases, credit and advisory locks.
//!
//! One mutex guards this state. Queueing the messages for a client fixes their order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{ClientId, StoreId, TreeId};
use logmerge_rpc::messages::{
    AdvisoryAction, AdvisoryLock, ClientAdvisoryMessage, ClientMessage, ClientRefusal, CommitAnswer,
    FenceRecord, MAX_CLIENT_REFUSALS, Refusal, ServerMessage, SessionReport, ShardMap, StoreStall,
    SweepPermit,
};
use logmerge_runtime::{HashMap, Settings};
use logmerge_state::LockHistory;
use tokio::sync::mpsc;

use super::admission::{Admission, ClusterLoad, CreditRequest};
use super::commit_barrier::CommitBarriers;
use super::lease::{SILENT_LEASE_LIMIT, SharedLease};
use super::outages::{ClientObservation, Deferral, Outages};
use super::quotas::QuotaEvent;
use super::store_partitions::StorePartitions;
use super::sweeps::SweepSchedule;
use crate::locks::{AdvisoryRequest, AdvisoryTable, Successor};
use crate::shards::{AwaitedClient, check_request_count};

/// Identifies one stream of one client.
#[derive(Clone, Copy, Debug)]
pub(super) struct StreamId {
    pub client_id: ClientId,
    pub stream_number: u64,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum StreamError {
    #[error("the client is fenced")]
    Fenced,
    #[error("the client has opened a newer stream")]
    Superseded,
    #[error("the client's lease is not renewable")]
    NotRenewable,
    #[error("the server is no longer the leader")]
    NotLeader(#[from] logmerge_raft::NotLeader),
    #[error(transparent)]
    Connection(#[from] logmerge_rpc::RpcError),
    #[error("protocol violation: {0}")]
    Protocol(String),
}

/// Keeps the start of the shards' wait for one client, since a new shard repeats its predecessor's requests.
#[derive(Default)]
struct ShardWait {
    /// Of the last tick.
    start_time: Option<Duration>,
    /// `start_time` at the last change of the shard map, and the time until which a new wait continues that one.
    interrupted: Option<(Duration, Duration)>,
}

impl ShardWait {
    fn update_start_time(&mut self, reported_time: Option<Duration>) -> Option<Duration> {
        self.start_time = reported_time.map(|reported_time| match self.interrupted {
            Some((start_time, continuation_end)) if reported_time <= continuation_end => {
                start_time.min(reported_time)
            }
            _ => reported_time,
        });
        self.start_time
    }
}

struct ClientState {
    name: String,
    lease: SharedLease,
    stream_number: Option<u64>,
    /// Bounded by the client's unanswered requests .
    outgoing: Option<mpsc::UnboundedSender<ServerMessage>>,
    /// Requests that wait for the reports of other clients.
    deferred: Vec<AdvisoryRequest>,
    /// No wait of a shard for this client counts from before this time.
    deadline_start_time: Duration,
    shard_wait: ShardWait,
    /// Of the last `CheckHost`.
    host_check_time: Duration,
    /// The start of the client's [`StoreStall`], and the stores that it cannot reach.
    store_stall: Option<(Duration, Vec<StoreId>)>,
    /// Whether those stores would block the client even without a store outage.
    is_cut_off: bool,
    /// From the first blocking request of another client that its advisory locks refused, until the last is no longer repeated.
    advisory_wait: Range<Duration>,
    refusals: Vec<Refusal>,
    /// It has committed everything, and its fence is proposed.
    has_closed: bool,
}

impl ClientState {
    fn set_store_stall(&mut self, stall: Option<StoreStall>, now: Duration) {
        self.store_stall = stall.map(|stall| (now.saturating_sub(stall.duration), stall.unreachable_ids));
    }

    /// The start of the client's stall, if it is cut off from the stores.
    fn get_cut_off_time(&self) -> Option<Duration> {
        self.store_stall.as_ref().filter(|_| self.is_cut_off).map(|(start_time, _)| *start_time)
    }

    fn is_connected(&self) -> bool {
        self.outgoing.as_ref().is_some_and(|outgoing| !outgoing.is_closed())
    }

    /// Drops `message` if the stream has ended, since the client repeats its requests on its next stream.
    fn send_message(&self, message: ServerMessage) {
        if let Some(outgoing) = &self.outgoing {
            let _ = outgoing.send(message);
        }
    }
}

pub(super) struct SoftState {
    lease_duration: Duration,
    /// Of this leader and the clients that it has had.
    shortest_lease: Duration,
    clients: BTreeMap<ClientId, ClientState>,
    /// Clients that may hold advisory locks unknown to this leader.
    unreported_ids: BTreeSet<ClientId>,
    pub advisory: AdvisoryTable,
    pub admission: Admission,
    pub outages: Outages,
    pub store_partitions: StorePartitions,
    announced_tree_id: TreeId,
    advanced_at: Duration,
    /// When a placement group was last unwritable.
    store_outage_time: Duration,
    pub sweeps: SweepSchedule,
    /// Bounded by the clients' unanswered requests and their credit.
    quota_events: mpsc::UnboundedSender<QuotaEvent>,
    /// The start of each client's oldest unanswered revocation of quota credit.
    pub quota_revocation_times: BTreeMap<ClientId, Duration>,
    pub commit_barriers: CommitBarriers,
}

impl SoftState {
    /// The caller adds each client of `registered`.
    pub fn new(
        settings: &Settings,
        registered: BTreeSet<ClientId>,
        first_permit: SweepPermit,
        quota_events: mpsc::UnboundedSender<QuotaEvent>,
        now: Duration,
    ) -> Self {
        let mut admission = Admission::new(settings.clone());
        admission.unreported_client_count = registered.len() as u64;
        let mut sweeps = SweepSchedule::new(settings.lease, first_permit, now);
        if !registered.is_empty() {
            sweeps.record_failover(now);
        }
        Self {
            lease_duration: settings.lease,
            shortest_lease: settings.lease,
            clients: BTreeMap::new(),
            unreported_ids: registered,
            advisory: AdvisoryTable::default(),
            admission,
            outages: Outages::default(),
            store_partitions: StorePartitions::default(),
            announced_tree_id: TreeId::default(),
            advanced_at: now,
            store_outage_time: Duration::ZERO,
            sweeps,
            quota_events,
            quota_revocation_times: BTreeMap::new(),
            commit_barriers: CommitBarriers::new(first_permit.leader_nonce),
        }
    }

    pub fn add_client(&mut self, client_id: ClientId, name: String, lease: SharedLease) {
        self.shortest_lease = self.shortest_lease.min(lease.lock().duration);
        self.clients.insert(
            client_id,
            ClientState {
                name,
                lease,
                stream_number: None,
                outgoing: None,
                deferred: Vec::new(),
                deadline_start_time: self.advanced_at,
                shard_wait: ShardWait::default(),
                host_check_time: Duration::ZERO,
                store_stall: None,
                is_cut_off: false,
                advisory_wait: Range::default(),
                refusals: Vec::new(),
                has_closed: false,
            },
        );
    }

    /// Frees all that a client holds, once its fence is applied.
    pub fn remove_client(&mut self, client_id: ClientId, record: FenceRecord) {
        if let Some(client) = self.clients.remove(&client_id) {
            client.send_message(ServerMessage::Fenced(record));
        }
        if !self.unreported_ids.contains(&client_id) {
            self.advisory.copy_fenced_locks(client_id);
        }
        self.advisory.replace_client(client_id, &[]);
        self.admission.remove_client(client_id);
        self.queue_quota_event(QuotaEvent::ClientFenced(client_id));
        self.store_partitions.remove_client(client_id);
        self.mark_reported(client_id);
    }

    pub fn record_close(&mut self, client_id: ClientId) {
        self.clients.entry(client_id).and_modify(|client| client.has_closed = true);
        self.commit_barriers.record_close(client_id);
    }

    pub fn has_closed(&self, client_id: ClientId) -> bool {
        self.clients.get(&client_id).is_some_and(|client| client.has_closed)
    }

    pub fn may_hold_advisory_locks(&self, client_id: ClientId) -> bool {
        self.unreported_ids.contains(&client_id) || self.advisory.has_locks(client_id)
    }

    pub fn set_lock_history(&mut self, history: LockHistory) {
        for request in self.advisory.set_history(history) {
            self.apply_advisory_request(request);
        }
    }

    fn get_client(&mut self, stream: StreamId) -> Result<&mut ClientState, StreamError> {
        let client = self.clients.get_mut(&stream.client_id).ok_or(StreamError::Fenced)?;
        if client.stream_number == Some(stream.stream_number) {
            Ok(client)
        } else {
            Err(StreamError::Superseded)
        }
    }

    /// Makes `stream` the client's only stream, and replaces the client's state by `report`. Returns the locks that it
    /// cannot reclaim, which are all unless `may_reclaim`.
    pub fn open_stream(
        &mut self,
        StreamId { client_id, stream_number }: StreamId,
        report: SessionReport,
        may_reclaim: bool,
        outgoing: mpsc::UnboundedSender<ServerMessage>,
    ) -> Result<Vec<AdvisoryLock>, StreamError> {
        let client = self.clients.get_mut(&client_id).ok_or(StreamError::Fenced)?;
        if client.stream_number >= Some(stream_number) {
            return Err(StreamError::Superseded);
        }
        client.stream_number = Some(stream_number);
        client.outgoing = Some(outgoing);
        if let Some(request) = self.commit_barriers.create_request(client_id) {
            client.send_message(request);
        }
        client.deferred.clear();
        client.refusals = report.refusals;
        client.set_store_stall(report.store_stall, self.advanced_at);
        self.store_partitions.remove_client(client_id);
        self.admission.replace_client(client_id, report.credit);
        self.queue_quota_event(QuotaEvent::StreamOpened(StreamId { client_id, stream_number }));
        let lost_locks = if let Some(fenced_id) = report.fenced_client_id {
            self.sweeps.record_rejoin(fenced_id, self.advanced_at);
            let successor = Successor { client_id, stream_number };
            if may_reclaim {
                self.advisory.reclaim_locks(fenced_id, successor, report.advisory_locks)
            } else {
                // An unanswered registration may have reclaimed them.
                self.advisory.reclaim_locks(fenced_id, successor, Vec::new());
                report.advisory_locks
            }
        } else {
            self.advisory.replace_client(client_id, &report.advisory_locks);
            Vec::new()
        };
        self.mark_reported(client_id);
        Ok(lost_locks)
    }

    pub fn queue_quota_event(&self, event: QuotaEvent) {
        let _ = self.quota_events.send(event);
    }

    /// Drops `message` unless `stream` is current.
    pub fn send_to_stream(&mut self, stream: StreamId, message: ServerMessage) {
        if let Ok(client) = self.get_client(stream) {
            client.send_message(message);
        }
    }

    /// Without the clients' names.
    pub fn list_refusals(&self) -> Vec<ClientRefusal> {
        let refusals = self.clients.iter().flat_map(|(&client_id, client)| {
            client.refusals.iter().map(move |&Refusal { uid, reason }| ClientRefusal {
                client_id,
                client_name: String::new(),
                uid,
                reason,
            })
        });
        refusals.take(MAX_CLIENT_REFUSALS).collect()
    }

    fn mark_reported(&mut self, client_id: ClientId) {
        let was_unreported = self.unreported_ids.remove(&client_id);
        self.admission.unreported_client_count = self.unreported_ids.len() as u64;
        if was_unreported && self.unreported_ids.is_empty() {
            for request in
                Vec::from_iter(self.clients.values_mut().flat_map(|client| client.deferred.drain(..)))
            {
                self.apply_advisory_request(request);
            }
        }
    }

    pub fn request_credit(
        &mut self,
        stream: StreamId,
        request: CreditRequest,
        load: &ClusterLoad,
    ) -> Result<(), StreamError> {
        self.get_client(stream)?;
        self.admission.request_credit(request, load);
        Ok(())
    }

    /// Evicts the client for a protocol violation, unless `stream` is old and its messages were only delayed.
    pub fn evict_stream_client(&mut self, stream: StreamId, reason: &str) {
        if self.get_client(stream).is_ok() {
            self.evict_client(stream.client_id, reason);
        } else {
            tracing::error!(
                client_id = stream.client_id.0,
                reason,
                "a stream that is not current violated the protocol"
            );
        }
    }

    fn evict_client(&mut self, client_id: ClientId, reason: &str) {
        tracing::error!(client_id = client_id.0, reason, "evicting a client that violated the protocol");
        if let Some(client) = self.clients.get_mut(&client_id) {
            client.outgoing = None;
            client.lease.lock().stop_renewals();
        }
    }

    /// Handles a message that needs neither the clock nor the replicated state.
    pub fn handle_message(&mut self, stream: StreamId, message: ClientMessage) -> Result<(), StreamError> {
        let (client_id, is_recovering) = (stream.client_id, !self.unreported_ids.is_empty());
        let deferred_count = self.get_client(stream)?.deferred.len();
        match message {
            ClientMessage::Advisory(ClientAdvisoryMessage::Advisory {
                request_id,
                action,
                lock,
                confirms_conflict,
            }) => {
                check_request_count(deferred_count + self.advisory.count_client_requests(client_id))
                    .map_err(StreamError::Protocol)?;
                let request = AdvisoryRequest { client_id, request_id, action, lock, confirms_conflict };
                match is_recovering {
                    true => self.get_client(stream)?.deferred.push(request),
                    false => self.apply_advisory_request(request),
                }
            }
            ClientMessage::Advisory(ClientAdvisoryMessage::AdvisoryLocksConfirmed { confirmation_id }) => {
                self.advisory.confirm_locks(confirmation_id)
            }
            ClientMessage::Advisory(ClientAdvisoryMessage::CancelLock { request_id, lock, retained }) => {
                self.get_client(stream)?.deferred.retain(|request| request.request_id != request_id);
                self.advisory.cancel_lock(client_id, request_id, lock, &retained)
            }
            ClientMessage::ExtendRevocations => {
                self.restart_deadlines(self.advanced_at, |holder_id| holder_id == client_id)
            }
            ClientMessage::SetStoreStall(stall) => {
                let now = self.advanced_at;
                self.get_client(stream)?.set_store_stall(stall, now)
            }
            ClientMessage::SetUnreachableStores(store_ids) => {
                self.store_partitions.replace_report(client_id, &store_ids, self.advanced_at)
            }
            ClientMessage::SetRefusals(refusals) => self.get_client(stream)?.refusals = refusals,
            ClientMessage::ReturnCredit(credit) => self.admission.return_credit(client_id, credit),
            ClientMessage::Quota(message) => self.queue_quota_event(QuotaEvent::Message(client_id, message)),
            ClientMessage::AnswerCommitRequest(CommitAnswer { nonce, is_complete }) => {
                self.commit_barriers.record_answer(client_id, nonce, is_complete)
            }
            ClientMessage::Open { .. } => {
                return Err(StreamError::Protocol("second Open on one stream".into()));
            }
            message => unreachable!("the stream task handles {message:?}"),
        }
        Ok(())
    }

    fn apply_advisory_request(&mut self, request: AdvisoryRequest) {
        let Some(holder_id) = self.advisory.handle_request(request) else { return };
        // A non-blocking request fails and does not wait, so it is no reason to discard the holder's changes.
        let needs_lock = request.action == AdvisoryAction::Lock
            && !request.confirms_conflict
            && request.client_id != holder_id;
        let requester = self.clients.get(&request.client_id).filter(|_| needs_lock);
        // A blocking request is repeated after half of its client's lease.
        let repeat_timeout = requester.map(|client| client.lease.lock().duration * 3 / 4);
        let (now, Some(holder)) = (self.advanced_at, self.clients.get_mut(&holder_id)) else { return };
        holder.lease.lock().mark_awaited();
        if let Some(repeat_timeout) = repeat_timeout {
            let Range { start, end } = holder.advisory_wait;
            holder.advisory_wait = if now < end { start } else { now }..end.max(now + repeat_timeout);
        }
    }

    /// During a store outage a healthy client may be unable to commit, and a fence would only discard its changes. So deadlines then
    /// run only for the clients whose unreachable stores `is_cut_off` accepts.
    pub fn update_store_availability(
        &mut self,
        now: Duration,
        is_outage: bool,
        is_cut_off: impl Fn(&[StoreId]) -> bool,
    ) {
        for client in self.clients.values_mut() {
            client.is_cut_off =
                client.store_stall.as_ref().is_some_and(|(_, store_ids)| is_cut_off(store_ids));
        }
        if is_outage {
            self.store_outage_time = now;
            let is_delayed = |client_id| self.clients.get(&client_id).is_none_or(|client| !client.is_cut_off);
            self.advisory.restart_deadlines(is_delayed);
            self.admission.restart_request_timeouts(now, is_delayed);
        }
    }

    /// Gives the clients that `is_selected` accepts their full time again for all that they have not answered.
    pub fn restart_deadlines(&mut self, now: Duration, is_selected: impl Fn(ClientId) -> bool) {
        for (_, client) in self.clients.iter_mut().filter(|(client_id, _)| is_selected(**client_id)) {
            client.deadline_start_time = now;
        }
        self.advisory.restart_deadlines(&is_selected);
        self.admission.restart_request_timeouts(now, is_selected);
    }

    /// Starts a tick. If the last is long ago, this leader could not receive messages, so all deadlines start anew.
    pub fn start_tick(&mut self, now: Duration) {
        if now > std::mem::replace(&mut self.advanced_at, now) + self.shortest_lease / 2 {
            self.clients.values().for_each(|client| client.lease.lock().extend_after_pause(now));
            self.restart_deadlines(now, |_| true);
        }
        self.update_outages(now);
    }

    fn update_outages(&mut self, now: Duration) {
        let clients = self.clients.iter().filter_map(|(&client_id, client)| {
            let lease = client.lease.lock();
            lease.is_renewable().then(|| ClientObservation {
                client_id,
                name: &client.name,
                lease_duration: lease.duration,
                renewal_time: now.saturating_sub(lease.get_age(now)),
                is_disconnected: client.outgoing.is_some() && !client.is_connected(),
            })
        });
        let had_deferrals = self.outages.count_deferred_clients() > 0;
        self.outages.update_deferrals(now, &Vec::from_iter(clients));
        let client_count = self.outages.count_deferred_clients();
        if had_deferrals != (client_count > 0) {
            tracing::warn!(client_count, "deferring the fences of the clients that went silent together");
        }
        // A client that returns needs its full time. Once it is overdue, so does any other, which may be waiting for it.
        if self.outages.has_extended_waits() {
            self.restart_deadlines(now, |_| true);
        } else if client_count > 0 {
            let deferred_ids = BTreeSet::from_iter(
                self.clients.keys().copied().filter(|id| self.outages.get_deferral(*id) != Deferral::None),
            );
            self.restart_deadlines(now, |client_id| deferred_ids.contains(&client_id));
        }
    }

    /// Runs the timers, and returns the clients whose fence the caller must propose.
    pub fn finish_tick(
        &mut self,
        awaited_clients: &HashMap<ClientId, AwaitedClient>,
        background_awaited_clients: &HashMap<ClientId, AwaitedClient>,
        load: &ClusterLoad,
        last_finalized_tree_id: TreeId,
    ) -> Vec<ClientId> {
        let now = self.advanced_at;
        self.admission.advance_time(load, now);
        for client_id in self.admission.iter_awaited_clients() {
            self.clients.entry(client_id).and_modify(|client| client.lease.lock().mark_awaited());
        }
        self.announce_cut(last_finalized_tree_id);
        if self.admission.is_short_of_space {
            self.sweeps.end_pauses();
        }
        // A sweep that starts now could wait for that client, whose fence would then end its permit.
        let is_silent = |client: &ClientState| {
            let lease = client.lease.lock();
            lease.get_age(now) > lease.duration / 2
        };
        let awaits_silent_client = background_awaited_clients
            .keys()
            .chain(awaited_clients.keys())
            .filter_map(|id| self.clients.get(id))
            .any(is_silent);
        let is_paused = self.sweeps.is_paused(now) || awaits_silent_client && !self.sweeps.has_holdings;
        if is_paused || awaits_silent_client {
            self.admission.record_blocked_deletion(now);
        }
        if !is_paused && self.sweeps.is_due(now) && self.unreported_ids.is_empty() {
            // A sweep would take the open files of an unreported client for closed, and wait for its locks.
            self.request_orphan_sweep(now);
        }

        let mut wait_times = HashMap::default();
        for (client_id, start_time) in
            self.admission.iter_deadlines().chain(self.advisory.list_deadlines(now))
        {
            let oldest_time = wait_times.entry(client_id).or_insert(start_time);
            *oldest_time = start_time.min(*oldest_time);
        }
        let are_reports_awaited = self.admission.is_waiting_for_reports
            || self.clients.values().any(|client| !client.deferred.is_empty());
        let mut due = Vec::new();
        for (&client_id, client) in &mut self.clients {
            let background_wait = background_awaited_clients.get(&client_id);
            let lease_duration = client.lease.lock().duration;
            if background_wait.is_some_and(|wait| {
                client.lease.lock().get_age(now).max(now.saturating_sub(wait.start_time)) > lease_duration / 4
            }) {
                self.admission.record_blocked_deletion(now);
            }
            // Background work deletes orphans, whose space a call may need. The limit ends a wait for a client that keeps renewing.
            let wait = awaited_clients.get(&client_id).or(background_wait.filter(|wait| {
                self.admission.is_short_of_space
                    || now > wait.start_time + lease_duration * SILENT_LEASE_LIMIT
            }));
            if let Some(wait) = wait
                .filter(|wait| now >= wait.start_time.max(client.host_check_time) + self.lease_duration / 10)
            {
                client.host_check_time = now;
                client.send_message(ServerMessage::CheckHost(wait.host_id));
            }
            let shard_time = client.shard_wait.update_start_time(wait.map(|wait| wait.start_time));
            // An advisory lock has no deadline, unless its holder cannot finish the I/O that precedes the unlock.
            let cut_off_time = client.get_cut_off_time();
            let advisory_time = (cut_off_time.filter(|_| now < client.advisory_wait.end))
                .map(|time| time.max(client.advisory_wait.start));
            let outage_time = self.store_outage_time.min(cut_off_time.unwrap_or(Duration::MAX));
            let quota_time = self.quota_revocation_times.get(&client_id).copied();
            let barrier_start_time = self.commit_barriers.get_wait_start_time(client_id);
            let barrier_time =
                cut_off_time.zip(barrier_start_time).map(|(time, start_time)| time.max(start_time));
            let lock_time =
                ([shard_time, advisory_time, quota_time, barrier_time].into_iter().flatten().min())
                    .map(|time| time.max(client.deadline_start_time).max(outage_time));
            let revocation_time = lock_time.into_iter().chain(wait_times.get(&client_id).copied()).min();
            let mut lease = client.lease.lock();
            lease.check_revocation_deadline(now, revocation_time);
            let is_report_awaited = are_reports_awaited && self.unreported_ids.contains(&client_id);
            let is_deferred = match self.outages.get_deferral(client_id) {
                Deferral::None => false,
                Deferral::ClientWaits => {
                    quota_time.or(barrier_start_time).is_none() && !lease.is_awaited_by_leader
                }
                Deferral::AllWaits => true,
            };
            if !is_deferred
                && lease
                    .is_fence_due(now, is_report_awaited || revocation_time.or(barrier_start_time).is_some())
            {
                lease.mark_fence_proposed();
                self.sweeps.record_fence(client_id, now.saturating_sub(lease.get_age(now)));
                due.push(client_id);
            }
        }
        due
    }

    /// Tells every client of a new cut, so that its next commit is not refused.
    pub fn announce_cut(&mut self, last_finalized_tree_id: TreeId) {
        if self.announced_tree_id < last_finalized_tree_id {
            self.announced_tree_id = last_finalized_tree_id;
            self.broadcast_message(&ServerMessage::TreesFinalized { last_tree_id: last_finalized_tree_id });
        }
    }

    pub fn announce_shard_map(&mut self, map: Arc<ShardMap>) {
        let continuation_end = self.advanced_at + self.lease_duration / 10;
        for ShardWait { start_time, interrupted } in
            self.clients.values_mut().map(|client| &mut client.shard_wait)
        {
            *interrupted = start_time.map(|time| (time, continuation_end)).or(*interrupted);
        }
        self.broadcast_message(&ServerMessage::ShardMap(map));
    }

    pub fn send_message(&self, client_id: ClientId, message: ServerMessage) {
        if let Some(client) = self.clients.get(&client_id) {
            client.send_message(message);
        }
    }

    pub fn broadcast_message(&self, message: &ServerMessage) {
        self.clients.values().for_each(|client| client.send_message(message.clone()));
    }

    /// Asks the connected clients in turn, except those that are late with their renewals. One that cannot reach a store is
    /// asked only if no other is left.
    fn request_orphan_sweep(&mut self, now: Duration) {
        let next_id = self.sweeps.get_next_sweeper_id(self.admission.find_client_without_space());
        let clients = self.clients.range(next_id..).chain(self.clients.range(..next_id));
        let is_responsive = |client: &ClientState| {
            let lease = client.lease.lock();
            client.is_connected() && lease.get_age(now) <= lease.duration / 4
        };
        let mut candidates = clients.filter(|(_, client)| is_responsive(client));
        let sweeper = candidates.clone().find(|(id, _)| !self.store_partitions.has_report(**id));
        if let Some((client_id, client)) = sweeper.or_else(|| candidates.next()) {
            client.send_message(ServerMessage::SweepOrphans(self.sweeps.permit()));
            self.sweeps.record_sweep(*client_id, now);
        }
    }

    /// Moves the messages that the tables have produced to their clients' streams.
    pub fn dispatch_messages(&mut self) {
        let advisory =
            self.advisory.take_messages().into_iter().map(|(client_id, message)| (client_id, message.into()));
        for (client_id, message) in advisory.chain(self.admission.messages.drain(..)) {
            if let Some(client) = self.clients.get(&client_id) {
                client.send_message(message);
            }
        }
    }
}
