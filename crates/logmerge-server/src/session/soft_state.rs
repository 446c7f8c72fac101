//! What a leader knows of its clients beyond the replicated state and the lock table: streams, leases, credit and more.
//!
//! One mutex guards this state, and is locked before any partition of the lock table. Lock messages need it only during
//! lock recovery. Queueing the messages for a client fixes their order; its stream task adds views and encodes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{ClientId, KeyRange, TreeId};
use logmerge_rpc::messages::{
    ClientAdvisoryMessage, ClientChangeMessage, ClientLockMessage, ClientMessage, ClientReport, LockMode,
    Release, ServerLockMessage, ServerMessage,
};
use logmerge_runtime::Settings;
use tokio::sync::mpsc;

use super::admission::{Admission, ClusterLoad, CreditRequest};
use super::lease::SharedLease;
use super::recovery::Recovery;
use super::validation::MAX_REQUEST_COUNT;
use crate::locks::{
    AdvisoryRequest, AdvisoryTable, InodeUserTable, LockRequest, LockStatus, LockStream, LockTable,
};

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

struct ClientState {
    lease: SharedLease,
    stream_number: Option<u64>,
    /// Bounded by the client's unanswered requests and by the requests that wait for its locks.
    outgoing: Option<mpsc::UnboundedSender<ServerMessage>>,
    lock_stream: Option<Arc<LockStream>>,
    /// Requests that wait for lock recovery.
    deferred: Vec<ClientMessage>,
    /// Of the releases during lock recovery, which therefore wait for no partition.
    released_ranges: Vec<(KeyRange, Option<LockMode>)>,
}

impl ClientState {
    fn get_lock_stream(&self) -> &Arc<LockStream> {
        self.lock_stream.as_ref().expect("a client that has sent a message has a stream")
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

pub(super) fn check_request_count(unanswered_count: usize) -> Result<(), StreamError> {
    if unanswered_count >= MAX_REQUEST_COUNT {
        return Err(StreamError::Protocol(format!(
            "too many unanswered requests (limit={MAX_REQUEST_COUNT})"
        )));
    }
    Ok(())
}

/// Returns `message` unless the lock table alone handles it. Lock recovery has finished.
pub(super) fn apply_lock_message(
    table: &LockTable,
    stream: &Arc<LockStream>,
    message: ClientMessage,
) -> Option<ClientMessage> {
    match message {
        ClientMessage::Lock(ClientLockMessage::RequestLocks { request_id, ticket, locks }) => {
            table.request_locks(stream, LockRequest { request_id, ticket, locks })
        }
        ClientMessage::Lock(ClientLockMessage::ReclaimLocks(ranges)) => table.reclaim_locks(stream, ranges),
        ClientMessage::Lock(ClientLockMessage::Release(release)) => table.release_locks(stream, release),
        message => return Some(message),
    }
    None
}

fn convert_messages(
    messages: impl IntoIterator<Item = (ClientId, impl Into<ServerMessage>)>,
) -> impl Iterator<Item = (ClientId, ServerMessage)> {
    messages.into_iter().map(|(client_id, message)| (client_id, message.into()))
}

pub(super) struct SoftState {
    lease_duration: Duration,
    /// Of this leader and the clients that it has had.
    shortest_lease: Duration,
    clients: BTreeMap<ClientId, ClientState>,
    /// `None` once it has finished.
    pub recovery: Option<Recovery>,
    locks: Arc<LockTable>,
    advisory: AdvisoryTable,
    inode_users: InodeUserTable,
    pub admission: Admission,
    announced_tree_id: TreeId,
    advanced_at: Duration,
    /// The client that was last asked to sweep orphans, and when.
    last_sweep: (ClientId, Duration),
}

impl SoftState {
    /// The caller adds each client of `registered`.
    pub fn new(
        settings: &Settings,
        locks: Arc<LockTable>,
        registered: BTreeSet<ClientId>,
        now: Duration,
    ) -> Self {
        Self {
            lease_duration: settings.lease,
            shortest_lease: settings.lease,
            clients: BTreeMap::new(),
            recovery: (!registered.is_empty()).then(|| Recovery::new(registered)),
            locks,
            advisory: AdvisoryTable::default(),
            inode_users: InodeUserTable::default(),
            admission: Admission::new(settings.clone()),
            announced_tree_id: TreeId::default(),
            advanced_at: now,
            last_sweep: (ClientId::default(), now),
        }
    }

    pub fn add_client(&mut self, client_id: ClientId, lease: SharedLease) {
        self.shortest_lease = self.shortest_lease.min(lease.lock().duration);
        self.clients.insert(
            client_id,
            ClientState {
                lease,
                stream_number: None,
                outgoing: None,
                lock_stream: None,
                deferred: Vec::new(),
                released_ranges: Vec::new(),
            },
        );
    }

    /// Frees all that a client holds, once its fence is applied.
    pub fn remove_client(&mut self, client_id: ClientId, last_applied_transaction: u64) {
        if let Some(client) = self.clients.remove(&client_id) {
            client.send_message(ServerMessage::Fenced { last_applied_transaction });
        }
        self.locks.remove_client(client_id);
        self.advisory.replace_client(client_id, &[]);
        self.admission.remove_client(client_id);
        self.inode_users.remove_client(client_id);
        self.mark_reported(client_id);
    }

    fn get_client(&mut self, stream: StreamId) -> Result<&mut ClientState, StreamError> {
        let client = self.clients.get_mut(&stream.client_id).ok_or(StreamError::Fenced)?;
        if client.stream_number == Some(stream.stream_number) {
            Ok(client)
        } else {
            Err(StreamError::Superseded)
        }
    }

    /// Makes `stream` the client's only stream, and replaces the client's state by `report`.
    pub fn open_stream(
        &mut self,
        StreamId { client_id, stream_number }: StreamId,
        mut report: ClientReport,
        outgoing: mpsc::UnboundedSender<ServerMessage>,
        get_last_applied_transaction: impl FnOnce() -> u64,
    ) -> Result<Arc<LockStream>, StreamError> {
        let client = self.clients.get_mut(&client_id).ok_or(StreamError::Fenced)?;
        if client.stream_number >= Some(stream_number) {
            return Err(StreamError::Superseded);
        }
        client.stream_number = Some(stream_number);
        let lock_stream = Arc::new(LockStream::new(client_id, &outgoing));
        if let Some(previous) = client.lock_stream.replace(lock_stream.clone()) {
            previous.close();
        }
        // Checked only now, since until it was closed the previous stream could pass these locks on.
        if !report.released.is_empty() {
            let last_applied = get_last_applied_transaction();
            let restored =
                report.released.drain(..).filter(|released| last_applied < released.transaction_number);
            report.locks.extend(restored.flat_map(|released| released.locks));
        }
        client.outgoing = Some(outgoing);
        client.deferred.clear();
        client.released_ranges.clear();

        self.inode_users.replace_client(client_id, &report.used_inodes, self.advanced_at);
        // `MoveLockChanged` precedes the grants that the report causes.
        self.dispatch_messages();
        self.admission.replace_client(client_id, report.credit);
        self.advisory.replace_client(client_id, &report.advisory_locks);
        self.locks.replace_client(&lock_stream, report);
        self.mark_reported(client_id);
        Ok(lock_stream)
    }

    fn mark_reported(&mut self, client_id: ClientId) {
        if let Some(recovery) = &mut self.recovery {
            recovery.unreported.remove(&client_id);
        }
    }

    /// Applies the deferred messages. Every client has reported or has been fenced.
    pub fn finish_recovery(&mut self) {
        self.recovery = None;
        let mut deferred = Vec::new();
        for (client_id, client) in &mut self.clients {
            if !client.released_ranges.is_empty() {
                let ranges = std::mem::take(&mut client.released_ranges);
                self.locks.release_locks(client.get_lock_stream(), Release { ranges, ..Release::default() });
            }
            deferred.extend(client.deferred.drain(..).map(|message| (*client_id, message)));
        }
        for (client_id, message) in deferred {
            self.apply_request(client_id, message);
            self.dispatch_messages();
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

    fn apply_change_message(&mut self, client_id: ClientId, message: ClientChangeMessage) {
        let list_openers = |inode| self.locks.list_other_openers(client_id, inode);
        if let Err(reason) =
            self.inode_users.handle_message(client_id, message, self.advanced_at, list_openers)
        {
            self.evict_client(client_id, &reason);
        }
    }

    /// Gives the clients that `is_selected` accepts their full time again for everything that others wait for.
    pub fn restart_deadlines(&mut self, now: Duration, is_selected: impl Fn(ClientId) -> bool) {
        self.locks.restart_revocation_deadlines(now, &is_selected);
        self.inode_users.restart_deadlines(now, &is_selected);
        self.advisory.restart_deadlines(&is_selected);
        self.admission.restart_request_timeouts(now, &is_selected);
    }

    /// Handles a message that needs neither the clock nor the replicated state.
    pub fn handle_message(&mut self, stream: StreamId, message: ClientMessage) -> Result<(), StreamError> {
        let client_id = stream.client_id;
        let lock_stream = self.get_client(stream)?.get_lock_stream().clone();
        let (is_recovering, waiter_count) = (self.recovery.is_some(), lock_stream.count_waiters());
        let waiter_count = match message {
            ClientMessage::Advisory(ClientAdvisoryMessage::Advisory { .. }) => {
                waiter_count + self.advisory.count_client_requests(client_id)
            }
            _ => waiter_count,
        };
        let client = self.get_client(stream)?;
        match message {
            ClientMessage::Lock(ClientLockMessage::Release(mut release)) if is_recovering => {
                client.released_ranges.append(&mut release.ranges);
                self.locks.release_locks(&lock_stream, release);
            }
            ClientMessage::Lock(ClientLockMessage::Release(release)) => {
                self.locks.release_locks(&lock_stream, release)
            }
            ClientMessage::Lock(ClientLockMessage::CloseInodes(inodes)) => {
                self.locks.close_inodes(&lock_stream, &inodes)
            }
            ClientMessage::Advisory(ClientAdvisoryMessage::AdvisoryLocksConfirmed { confirmation_id }) => {
                self.advisory.confirm_locks(confirmation_id)
            }
            ClientMessage::ExtendRevocations => {
                self.restart_deadlines(self.advanced_at, |holder_id| holder_id == client_id)
            }
            // Like releases, these do not wait for lock recovery.
            ClientMessage::Change(
                message @ (ClientChangeMessage::StartUses(_) | ClientChangeMessage::EndUses(_)),
            ) => self.apply_change_message(client_id, message),
            ClientMessage::Lock(ClientLockMessage::WriterProbed { directory, is_writing }) => {
                self.locks.record_probe_answer(&lock_stream, directory, is_writing)
            }
            ClientMessage::ReturnCredit(credit) => self.admission.return_credit(client_id, credit),
            ClientMessage::Open { .. } => {
                return Err(StreamError::Protocol("second Open on one stream".into()));
            }
            message => {
                check_request_count(client.deferred.len() + waiter_count)?;
                match is_recovering {
                    true => client.deferred.push(message),
                    false => self.apply_request(client_id, message),
                }
            }
        }
        Ok(())
    }

    /// Handles a request whose answer depends on what the other clients hold.
    fn apply_request(&mut self, client_id: ClientId, message: ClientMessage) {
        let lock_stream = self.clients[&client_id].get_lock_stream();
        let Some(message) = apply_lock_message(&self.locks, lock_stream, message) else { return };
        let holder_id = match message {
            ClientMessage::Change(message) => return self.apply_change_message(client_id, message),
            ClientMessage::Lock(ClientLockMessage::CheckOpenElsewhere { request_id, inode }) => {
                let holder_id = self.locks.list_other_openers(client_id, inode).first().copied();
                self.clients[&client_id].send_message(ServerMessage::Lock(
                    ServerLockMessage::OpenElsewhere { request_id, is_open: holder_id.is_some() },
                ));
                holder_id
            }
            ClientMessage::Advisory(ClientAdvisoryMessage::Advisory {
                request_id,
                action,
                lock,
                confirms_conflict,
            }) => self.advisory.handle_request(AdvisoryRequest {
                client_id,
                request_id,
                action,
                lock,
                confirms_conflict,
            }),
            message => unreachable!("the stream task handles {message:?}"),
        };
        if let Some(holder) = holder_id.and_then(|holder_id| self.clients.get(&holder_id)) {
            holder.lease.lock().mark_awaited();
        }
    }

    /// Starts a tick. If the last is long ago, this leader could not receive messages, so all deadlines start anew.
    pub fn start_tick(&mut self, now: Duration) {
        if now > std::mem::replace(&mut self.advanced_at, now) + self.shortest_lease / 2 {
            self.clients.values().for_each(|client| client.lease.lock().extend_after_pause(now));
            // First, so that a revocation that another thread sends meanwhile has the new time.
            self.locks.set_time(now);
            self.restart_deadlines(now, |_| true);
        }
    }

    /// Runs the timers, and returns the clients whose fence the caller must propose.
    pub fn finish_tick(
        &mut self,
        lock_status: &LockStatus,
        load: &ClusterLoad,
        last_finalized_tree_id: TreeId,
    ) -> Vec<ClientId> {
        let now = self.advanced_at;
        for (client_id, range) in &lock_status.report_conflicts {
            self.evict_client(
                *client_id,
                &format!("reported lock conflicts with another client's (range={range:?})"),
            );
        }
        self.admission.advance_time(load, now);
        for client_id in self.admission.iter_awaited_clients() {
            self.clients.entry(client_id).and_modify(|client| client.lease.lock().mark_awaited());
        }
        self.announce_cut(last_finalized_tree_id);
        if now >= self.last_sweep.1 + self.lease_duration / 4 && self.recovery.is_none() {
            self.request_orphan_sweep(now);
        }

        let mut wait_times = lock_status.revocation_times.clone();
        for (client_id, start_time) in self
            .inode_users
            .iter_awaited_clients()
            .chain(self.admission.iter_deadlines())
            .chain(self.advisory.list_deadlines(now))
        {
            let oldest_time = wait_times.entry(client_id).or_insert(start_time);
            *oldest_time = start_time.min(*oldest_time);
        }
        let mut due = Vec::new();
        for (&client_id, client) in &mut self.clients {
            let (mut lease, revocation_time) = (client.lease.lock(), wait_times.get(&client_id).copied());
            lease.check_revocation_deadline(now, revocation_time);
            let is_unreported =
                self.recovery.as_ref().is_some_and(|recovery| recovery.unreported.contains(&client_id));
            if lease.is_fence_due(now, is_unreported || revocation_time.is_some()) {
                lease.mark_fence_proposed();
                due.push(client_id);
            }
        }
        due
    }

    /// Tells every client of a new cut, so that its next commit is not refused.
    pub fn announce_cut(&mut self, last_finalized_tree_id: TreeId) {
        if self.announced_tree_id < last_finalized_tree_id {
            self.announced_tree_id = last_finalized_tree_id;
            for client in self.clients.values() {
                client.send_message(ServerMessage::TreesFinalized { last_tree_id: last_finalized_tree_id });
            }
        }
    }

    /// Asks the connected clients in turn.
    fn request_orphan_sweep(&mut self, now: Duration) {
        let next_id = ClientId(self.last_sweep.0.0 + 1);
        let mut clients = self.clients.range(next_id..).chain(self.clients.range(..next_id));
        if let Some((client_id, client)) = clients.find(|(_, client)| client.is_connected()) {
            client.send_message(ServerMessage::SweepOrphans);
            self.last_sweep = (*client_id, now);
        }
    }

    /// Moves the messages that the tables have produced to their clients' streams.
    pub fn dispatch_messages(&mut self) {
        for (client_id, message) in convert_messages(self.advisory.take_messages())
            .chain(self.admission.messages.drain(..))
            .chain(convert_messages(self.inode_users.messages.drain(..)))
        {
            if let Some(client) = self.clients.get(&client_id) {
                client.send_message(message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::InodeNumber;
    use logmerge_rpc::messages::LockSpec;
    use logmerge_runtime::Metrics;

    use super::*;
    use crate::session::lease::Lease;

    /// Has the clients 1 to 3.
    fn create_state(is_recovering: bool) -> SoftState {
        let (settings, client_ids) = (Settings::default(), [1, 2, 3].map(ClientId));
        let locks = Arc::new(LockTable::new(&settings, &Metrics::default(), Duration::ZERO));
        let registered = client_ids.into_iter().filter(|_| is_recovering).collect();
        let mut state = SoftState::new(&settings, locks, registered, Duration::ZERO);
        for client_id in client_ids {
            state.add_client(client_id, SharedLease::new(Lease::new(settings.lease, Duration::ZERO).into()));
        }
        state
    }

    #[test]
    fn grant_for_a_replaced_stream_does_not_reach_the_new_one() {
        let (mut state, client_id) = (create_state(false), ClientId(1));
        let receivers = [1, 2].map(|stream_number| {
            let (stream, (sender, receiver)) =
                (StreamId { client_id, stream_number }, mpsc::unbounded_channel());
            state.open_stream(stream, ClientReport::default(), sender, || 0).unwrap();
            let ranges = vec![KeyRange::for_attributes(InodeNumber::ROOT)];
            state
                .handle_message(stream, ClientMessage::Lock(ClientLockMessage::ReclaimLocks(ranges)))
                .unwrap();
            receiver
        });
        state.dispatch_messages();
        assert_eq!(receivers.map(|receiver| receiver.len()), [1, 1]);
    }

    #[test]
    fn release_during_recovery_precedes_the_deferred_requests() {
        let (mut state, range) = (create_state(true), KeyRange::for_attributes(InodeNumber::ROOT));
        let get_stream = |client| StreamId { client_id: ClientId(client), stream_number: 1 };
        let receivers = [1, 2, 3].map(|client| {
            let report =
                ClientReport { locks: vec![(range.clone(), LockMode::Shared)], ..Default::default() };
            let (sender, receiver) = mpsc::unbounded_channel();
            state.open_stream(get_stream(client), report, sender, || 0).unwrap();
            receiver
        });
        let locks = vec![LockSpec {
            required: range.clone(),
            desired: range.clone(),
            mode: LockMode::Exclusive,
            prefetch: Default::default(),
        }];
        let request =
            ClientMessage::Lock(ClientLockMessage::RequestLocks { request_id: 1, ticket: None, locks });
        state.handle_message(get_stream(1), request).unwrap();
        let release = Release { ranges: vec![(range, None)], ..Release::default() };
        state
            .handle_message(get_stream(2), ClientMessage::Lock(ClientLockMessage::Release(release)))
            .unwrap();
        assert_eq!(receivers.each_ref().map(|receiver| receiver.len()), [0, 0, 0]);
        state.finish_recovery();
        assert_eq!(receivers.map(|receiver| receiver.len()), [0, 0, 1]);
    }
}
