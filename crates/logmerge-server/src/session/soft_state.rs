//! All that a leader knows of its clients beyond the replicated state: leases, locks and credit.
//!
//! One task owns this state. It queues the messages for a client, which fixes their order; the client's stream task
//! adds views and encodes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{ClientId, HybridTime, KeyRange, TreeId};
use logmerge_rpc::messages::{ClientMessage, ClientReport, ServerMessage};
use logmerge_runtime::Settings;
use tokio::sync::mpsc;

use super::admission::{Admission, ClusterLoad, CreditRequest};
use super::changed_inodes::ChangedInodes;
use super::lease::SharedLease;
use super::validation::MAX_REQUEST_COUNT;
use crate::locks::{AdvisoryRequest, AdvisoryTable, LockEvent, LockRequest, LockTable, SizeWatchTable};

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
    /// Requests that wait for lock recovery.
    deferred: Vec<ClientMessage>,
}

impl ClientState {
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

fn format_conflict(range: &KeyRange) -> String {
    format!("reported lock conflicts with another client's (range={range:?})")
}

pub(super) struct SoftState {
    lease_duration: Duration,
    clients: BTreeMap<ClientId, ClientState>,
    /// Clients of earlier leaders that may hold locks unknown to this one.
    unreported: BTreeSet<ClientId>,
    /// The length of `unreported` at the last tick.
    last_unreported_count: usize,
    pub locks: LockTable,
    advisory: AdvisoryTable,
    sizes: SizeWatchTable,
    changed_inodes: ChangedInodes,
    pub admission: Admission,
    /// The latest clock reading of any release or report.
    time: HybridTime,
    announced_tree_id: TreeId,
    advanced_at: Duration,
    /// The client that was last asked to sweep orphans, and when.
    last_sweep: (ClientId, Duration),
}

impl SoftState {
    /// The caller adds each client of `registered`.
    pub fn new(settings: &Settings, registered: BTreeSet<ClientId>, now: Duration) -> Self {
        Self {
            lease_duration: settings.lease,
            clients: BTreeMap::new(),
            last_unreported_count: registered.len(),
            unreported: registered,
            locks: LockTable::new(settings, now),
            advisory: AdvisoryTable::default(),
            sizes: SizeWatchTable::default(),
            changed_inodes: ChangedInodes::new(settings.lease / 10, now),
            admission: Admission::new(settings.clone()),
            time: 0,
            announced_tree_id: TreeId::default(),
            advanced_at: now,
            last_sweep: (ClientId::default(), now),
        }
    }

    pub fn add_client(&mut self, client_id: ClientId, lease: SharedLease) {
        self.clients.insert(
            client_id,
            ClientState { lease, stream_number: None, outgoing: None, deferred: Vec::new() },
        );
    }

    /// Frees all that a client holds, once its fence is applied.
    pub fn remove_client(&mut self, client_id: ClientId, last_applied_transaction: u64) {
        if let Some(client) = self.clients.remove(&client_id) {
            client.send_message(ServerMessage::Fenced { last_applied_transaction });
        }
        self.locks.remove_client(client_id);
        self.advisory.replace_client(client_id, &[]);
        self.sizes.replace_client(client_id, &[]);
        self.admission.remove_client(client_id);
        self.changed_inodes.remove_client(client_id);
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
    ) -> Result<(), StreamError> {
        // The messages of earlier updates belong to the previous stream.
        self.dispatch_messages();
        let client = self.clients.get_mut(&client_id).ok_or(StreamError::Fenced)?;
        if client.stream_number >= Some(stream_number) {
            return Err(StreamError::Superseded);
        }
        client.stream_number = Some(stream_number);
        if !self.unreported.is_empty() {
            self.locks.queue_report(client_id, &mut report);
        } else if let Err(range) = self.locks.replace_client(client_id, &report) {
            return Err(StreamError::Protocol(format_conflict(&range)));
        }
        client.outgoing = Some(outgoing);
        client.deferred.clear();

        self.time = self.time.max(report.time);
        self.changed_inodes.replace_client(client_id);
        self.admission.replace_client(client_id, report.credit);
        self.advisory.replace_client(client_id, &report.advisory_locks);
        self.sizes.replace_client(client_id, &report.watched_inodes);
        self.mark_reported(client_id);
        Ok(())
    }

    fn apply_reports(&mut self) {
        for (client_id, range) in self.locks.apply_reports() {
            let stream_number = self.clients[&client_id].stream_number.expect("a report has a stream");
            self.evict_stream_client(StreamId { client_id, stream_number }, &format_conflict(&range));
        }
    }

    fn mark_reported(&mut self, client_id: ClientId) {
        if self.unreported.remove(&client_id) && self.unreported.is_empty() {
            self.apply_reports();
            tracing::info!(
                client_count = self.clients.len(),
                range_count = self.locks.count_ranges(),
                "lock recovery finished"
            );
            let deferred: Vec<_> = self
                .clients
                .iter_mut()
                .map(|(id, client)| (*id, std::mem::take(&mut client.deferred)))
                .collect();
            for (client_id, messages) in deferred {
                messages.into_iter().for_each(|message| self.apply_lock_request(client_id, message));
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
        tracing::error!(
            client_id = stream.client_id.0,
            reason,
            "evicting a client that violated the protocol"
        );
        if let Ok(client) = self.get_client(stream) {
            client.outgoing = None;
            client.lease.lock().stop_renewals();
        }
    }

    /// Handles a message that needs neither the clock nor the replicated state.
    pub fn handle_message(&mut self, stream: StreamId, message: ClientMessage) -> Result<(), StreamError> {
        let client_id = stream.client_id;
        let (is_recovering, waiter_count) =
            (!self.unreported.is_empty(), self.locks.count_client_waiters(client_id));
        let waiter_count = match message {
            ClientMessage::Advisory { .. } => waiter_count + self.advisory.count_client_requests(client_id),
            ClientMessage::AnnounceSize { .. } => waiter_count + self.sizes.count_client_requests(client_id),
            _ => waiter_count,
        };
        let client = self.get_client(stream)?;
        match message {
            ClientMessage::Release(release) => {
                self.time = self.time.max(release.time);
                self.locks.release_locks(client_id, release);
            }
            ClientMessage::CloseInodes(inodes) => self.locks.open_inodes.remove_inodes(client_id, &inodes),
            ClientMessage::AdvisoryLocksConfirmed { confirmation_id } => {
                self.advisory.confirm_locks(confirmation_id)
            }
            ClientMessage::WatchSize(inode) => self.sizes.watchers.add_inodes(client_id, &[inode]),
            ClientMessage::UnwatchSize(inode) => self.sizes.watchers.remove_inodes(client_id, &[inode]),
            ClientMessage::SizeRaised { announcement_id } => {
                self.sizes.confirm_raise(client_id, announcement_id)
            }
            ClientMessage::ExtendRevocations => {
                self.locks.restart_revocation_deadlines(client_id, self.advanced_at)
            }
            ClientMessage::AnnounceChange { request_id, change } => {
                let recipient_ids = self
                    .locks
                    .list_possible_users(client_id, change)
                    .into_iter()
                    .filter(|id| self.clients.get(id).is_some_and(ClientState::is_connected));
                self.changed_inodes.announce_change(client_id, request_id, change.inode, recipient_ids)
            }
            ClientMessage::ChangesHandled => self.changed_inodes.record_answer(client_id),
            ClientMessage::WriterProbed { directory, is_writing } => {
                self.locks.record_probe_answer(client_id, directory, is_writing)
            }
            ClientMessage::ReturnCredit(credit) => self.admission.return_credit(client_id, credit),
            ClientMessage::Open { .. } => {
                return Err(StreamError::Protocol("second Open on one stream".into()));
            }
            _ if client.deferred.len() + waiter_count >= MAX_REQUEST_COUNT => {
                return Err(StreamError::Protocol(format!(
                    "too many unanswered requests (limit={MAX_REQUEST_COUNT})"
                )));
            }
            message if is_recovering => client.deferred.push(message),
            message => self.apply_lock_request(client_id, message),
        }
        Ok(())
    }

    /// Handles a request whose answer depends on what the other clients hold.
    fn apply_lock_request(&mut self, client_id: ClientId, message: ClientMessage) {
        let holder_id = match message {
            ClientMessage::RequestLocks { request_id, ticket, locks } => {
                return self.locks.request_locks(client_id, LockRequest { request_id, ticket, locks });
            }
            ClientMessage::ReclaimLocks(ranges) => return self.locks.reclaim_locks(client_id, ranges),
            ClientMessage::AnnounceSize { request_id, inode, size_bytes } => {
                return self.sizes.announce_size(client_id, request_id, inode, size_bytes);
            }
            ClientMessage::CheckOpenElsewhere { request_id, inode } => {
                let holder_id = self
                    .locks
                    .open_inodes
                    .iter_other_opens(client_id, inode..=inode)
                    .next()
                    .map(|open| open.1);
                self.clients[&client_id]
                    .send_message(ServerMessage::OpenElsewhere { request_id, is_open: holder_id.is_some() });
                holder_id
            }
            ClientMessage::Advisory { request_id, action, lock, confirms_conflict } => self
                .advisory
                .handle_request(AdvisoryRequest { client_id, request_id, action, lock, confirms_conflict }),
            message => unreachable!("the stream task handles {message:?}"),
        };
        if let Some(holder) = holder_id.and_then(|holder_id| self.clients.get(&holder_id)) {
            holder.lease.lock().mark_awaited();
        }
    }

    /// Runs the timers, and returns the clients whose fence the caller must propose.
    pub fn advance_time(
        &mut self,
        now: Duration,
        load: &ClusterLoad,
        last_finalized_tree_id: TreeId,
    ) -> Vec<ClientId> {
        if now > std::mem::replace(&mut self.advanced_at, now) + self.lease_duration / 2 {
            for (client_id, client) in &mut self.clients {
                client.lease.lock().extend_after_pause(now);
                self.locks.restart_revocation_deadlines(*client_id, now);
            }
        }
        // Uses the time in which recovery waits for a silent client.
        if std::mem::replace(&mut self.last_unreported_count, self.unreported.len()) == self.unreported.len()
        {
            self.apply_reports();
        }
        self.locks.advance_time(now);
        self.admission.advance_time(load, now);
        for client_id in self
            .admission
            .iter_awaited_clients()
            .chain(self.advisory.iter_awaited_clients())
            .chain(self.sizes.iter_awaited_clients())
        {
            self.clients.entry(client_id).and_modify(|client| client.lease.lock().mark_awaited());
        }
        self.announce_cut(last_finalized_tree_id);
        self.changed_inodes.advance_time(now);
        if now >= self.last_sweep.1 + self.lease_duration / 4 && self.unreported.is_empty() {
            self.request_orphan_sweep(now);
        }

        let mut due = Vec::new();
        for (&client_id, client) in &mut self.clients {
            let (mut lease, revocation_time) =
                (client.lease.lock(), self.locks.get_oldest_revocation_time(client_id));
            lease.check_revocation_deadline(now, revocation_time);
            if lease.is_fence_due(now, self.unreported.contains(&client_id) || revocation_time.is_some()) {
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
        let time = self.time;
        let size_messages = self.sizes.take_messages().into_iter();
        let lock_messages = self.locks.drain_events().map(|(client_id, event)| match event {
            LockEvent::Grant(mut grant) => {
                grant.time = time;
                grant.watched_elsewhere = self.sizes.filter_watched(client_id, &grant.open_elsewhere);
                (client_id, ServerMessage::Grant(grant))
            }
            LockEvent::ProbeWriter(directory) => (client_id, ServerMessage::ProbeWriter(directory)),
            LockEvent::DirectoryWalked(directory) => (client_id, ServerMessage::DirectoryWalked(directory)),
            LockEvent::Revoke(revocation) => (client_id, ServerMessage::Revoke(revocation)),
        });
        let notifications = self.advisory.take_messages();
        for (client_id, message) in size_messages
            .chain(lock_messages)
            .chain(notifications)
            .chain(self.admission.messages.drain(..))
            .chain(self.changed_inodes.messages.drain(..))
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

    use super::*;
    use crate::session::lease::Lease;

    #[test]
    fn grant_for_a_replaced_stream_does_not_reach_the_new_one() {
        let (settings, client_id) = (Settings::default(), ClientId(1));
        let mut state = SoftState::new(&settings, BTreeSet::new(), Duration::ZERO);
        state.add_client(client_id, SharedLease::new(Lease::new(settings.lease, Duration::ZERO).into()));
        let receivers = [1, 2].map(|stream_number| {
            let (stream, (sender, receiver)) =
                (StreamId { client_id, stream_number }, mpsc::unbounded_channel());
            state.open_stream(stream, ClientReport::default(), sender).unwrap();
            let ranges = vec![KeyRange::for_attributes(InodeNumber::ROOT)];
            state.handle_message(stream, ClientMessage::ReclaimLocks(ranges)).unwrap();
            receiver
        });
        state.dispatch_messages();
        assert_eq!(receivers.map(|receiver| receiver.len()), [1, 1]);
    }
}
