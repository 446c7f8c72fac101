//! Decides the grants, revocations and refusals of quota credit.
//!
//! 1. A grant never makes an id's committed usage plus all credit exceed its limit. A client's changes stay within its credit, so
//!    no commit needs a check.
//! 2. A request that does not fit starts a **revocation** of the id's credit. It is refused only if it does not fit after that.
//! 3. A new limit starts a revocation at every client, since any may have uncommitted changes without credit.
//! 4. A fenced client keeps its credit while its process may replay its changes.
//! 5. A recount can raise an id's usage, so that earlier grants no longer fit. That starts a revocation too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{ClientId, QuotaId};
use logmerge_rpc::messages::{ClientQuotaMessage, QuotaAmount, QuotaAnswer, ServerQuotaMessage};
use logmerge_state::{ClusterState, Quotas};
use tokio::sync::oneshot;

use super::get_used_amount;
use crate::session::soft_state::StreamId;

/// Beyond what it requires, a client gets at most its share of the headroom divided by this.
const SHARE_DIVISOR: u64 = 4;

#[derive(Debug)]
pub(in crate::session) enum QuotaEvent {
    /// Cancels the client's requests. Later messages are of this stream.
    StreamOpened(StreamId),
    Message(ClientId, ClientQuotaMessage),
    /// The client's process will replay nothing after its fence.
    ClientStopped(ClientId),
    ClientFenced(ClientId),
    /// The limit has applied. The sender gets a value once every client enforces it.
    LimitChanged(QuotaId, oneshot::Sender<()>),
    Timer,
}

impl QuotaEvent {
    fn may_release_credit(&self) -> bool {
        matches!(
            self,
            Self::Timer
                | Self::ClientFenced(_)
                | Self::ClientStopped(_)
                | Self::Message(_, ClientQuotaMessage::FinishReplay(_))
        )
    }
}

#[derive(Default)]
struct Client {
    stream_number: Option<u64>,
    fence_time: Option<Duration>,
    is_stopped: bool,
}

struct Request {
    client_id: ClientId,
    required: QuotaAmount,
    desired: QuotaAmount,
    /// A revocation has started since its arrival.
    has_revoked: bool,
}

struct Revocation {
    start_time: Duration,
    awaited_ids: BTreeSet<ClientId>,
    limit_changes: Vec<oneshot::Sender<()>>,
}

impl Revocation {
    fn to_message(&self, id: QuotaId) -> ServerQuotaMessage {
        ServerQuotaMessage::RevokeCredit { id, is_new_limit: !self.limit_changes.is_empty() }
    }
}

/// What waits for one id.
#[derive(Default)]
struct Queue {
    requests: Vec<Request>,
    limit_changes: Vec<oneshot::Sender<()>>,
    revocation: Option<Revocation>,
}

/// The result of one batch of events. `credits` must apply before a message is sent.
#[derive(Default)]
pub(super) struct Decisions {
    /// The replicated quotas, with `credits` applied.
    quotas: Quotas,
    pub credits: Vec<(QuotaId, ClientId, QuotaAmount)>,
    pub messages: Vec<(StreamId, ServerQuotaMessage)>,
}

impl Decisions {
    fn get_credit(&self, id: QuotaId, client_id: ClientId) -> QuotaAmount {
        let credit = self.quotas.by_id().get(&id).and_then(|quota| quota.credits.get(&client_id));
        credit.copied().unwrap_or_default()
    }

    fn set_credit(&mut self, id: QuotaId, client_id: ClientId, credit: QuotaAmount) {
        if self.quotas.by_id().contains_key(&id) && credit != self.get_credit(id, client_id) {
            self.quotas.set_credit(id, client_id, credit);
            self.credits.push((id, client_id, credit));
        }
    }

    fn list_holders(&self, id: QuotaId) -> Vec<ClientId> {
        self.quotas.by_id().get(&id).iter().flat_map(|quota| quota.credits.keys().copied()).collect()
    }
}

pub(in crate::session) struct QuotaTable {
    /// The registered clients, and the fenced ones that may replay, each for at most `replay_timeout`.
    clients: BTreeMap<ClientId, Client>,
    replay_timeout: Duration,
    queues: BTreeMap<QuotaId, Queue>,
    /// Of the state on which the last grants were decided.
    usage_epoch: u64,
}

impl QuotaTable {
    /// The fences of earlier terms count as happening at `now`.
    pub fn new(state: &ClusterState, replay_timeout: Duration, now: Duration) -> Self {
        let holder_ids = state.quotas.by_id().values().flat_map(|quota| quota.credits.keys().copied());
        let clients =
            state.get_clients().map(|(client_id, _)| client_id).chain(holder_ids).map(|client_id| {
                let fence_time = (!state.is_registered(client_id)).then_some(now);
                (client_id, Client { fence_time, ..Client::default() })
            });
        Self {
            clients: clients.collect(),
            replay_timeout,
            queues: BTreeMap::new(),
            usage_epoch: state.usage_epoch(),
        }
    }

    /// `state` must have been read after the last event arrived, so that it has every commit whose credit they return.
    pub(super) fn handle_events(
        &mut self,
        events: Vec<QuotaEvent>,
        state: &ClusterState,
        now: Duration,
    ) -> Decisions {
        let mut decisions = Decisions { quotas: state.quotas.clone(), ..Decisions::default() };
        let may_release_credit = events.iter().any(QuotaEvent::may_release_credit);
        events.into_iter().for_each(|event| self.handle_event(event, &mut decisions, now));
        if may_release_credit {
            self.release_fenced_credit(state, &mut decisions, now);
        }
        if std::mem::replace(&mut self.usage_epoch, state.usage_epoch()) != state.usage_epoch() {
            self.revoke_excess_credit(state, &mut decisions, now);
        }
        for (id, mut queue) in std::mem::take(&mut self.queues) {
            if let Some(revocation) = queue.revocation.take_if(|revocation| revocation.awaited_ids.is_empty())
            {
                revocation.limit_changes.into_iter().for_each(|sender| _ = sender.send(()));
            }
            if queue.revocation.is_none() && queue.limit_changes.is_empty() {
                self.answer_requests(id, &mut queue.requests, get_used_amount(state, id), &mut decisions);
            }
            if queue.revocation.is_none() && !(queue.requests.is_empty() && queue.limit_changes.is_empty()) {
                self.start_revocation(id, &mut queue, &mut decisions, now);
            }
            if queue.revocation.is_some() {
                self.queues.insert(id, queue);
            }
        }
        decisions
    }

    /// Returns the start of the oldest unanswered revocation of each client.
    pub fn list_awaited_clients(&self) -> BTreeMap<ClientId, Duration> {
        let mut start_times = BTreeMap::new();
        for revocation in self.queues.values().filter_map(|queue| queue.revocation.as_ref()) {
            for &client_id in &revocation.awaited_ids {
                let start_time = start_times.entry(client_id).or_insert(revocation.start_time);
                *start_time = revocation.start_time.min(*start_time);
            }
        }
        start_times
    }

    fn handle_event(&mut self, event: QuotaEvent, decisions: &mut Decisions, now: Duration) {
        tracing::trace!(?event, "quota event");
        match event {
            QuotaEvent::Timer => {}
            QuotaEvent::StreamOpened(stream @ StreamId { client_id, stream_number }) => {
                self.clients.entry(client_id).or_default().stream_number = Some(stream_number);
                for (&id, queue) in &mut self.queues {
                    queue.requests.retain(|request| request.client_id != client_id);
                    let revocation = queue.revocation.as_ref();
                    let unanswered =
                        revocation.filter(|revocation| revocation.awaited_ids.contains(&client_id));
                    decisions
                        .messages
                        .extend(unanswered.map(|revocation| (stream, revocation.to_message(id))));
                }
            }
            QuotaEvent::ClientStopped(client_id)
            | QuotaEvent::Message(_, ClientQuotaMessage::FinishReplay(client_id)) => {
                self.clients.entry(client_id).and_modify(|client| client.is_stopped = true);
            }
            QuotaEvent::ClientFenced(client_id) => {
                self.clients.entry(client_id).and_modify(|client| client.fence_time = Some(now));
                for queue in self.queues.values_mut() {
                    queue.requests.retain(|request| request.client_id != client_id);
                    queue
                        .revocation
                        .iter_mut()
                        .for_each(|revocation| _ = revocation.awaited_ids.remove(&client_id));
                }
            }
            QuotaEvent::LimitChanged(id, sender) => {
                self.queues.entry(id).or_default().limit_changes.push(sender)
            }
            QuotaEvent::Message(
                client_id,
                ClientQuotaMessage::RequestCredit { id, held, required, desired },
            ) => {
                decisions.set_credit(id, client_id, held);
                let requests = &mut self.queues.entry(id).or_default().requests;
                requests.retain(|request| request.client_id != client_id);
                requests.push(Request { client_id, required, desired, has_revoked: false });
            }
            QuotaEvent::Message(client_id, ClientQuotaMessage::ReturnCredit(id)) => {
                decisions.set_credit(id, client_id, QuotaAmount::ZERO)
            }
            QuotaEvent::Message(client_id, ClientQuotaMessage::ConfirmRevocation { id, held }) => {
                decisions.set_credit(id, client_id, held);
                if let Some(Queue { revocation: Some(revocation), .. }) = self.queues.get_mut(&id) {
                    revocation.awaited_ids.remove(&client_id);
                }
            }
        }
    }

    /// Forgets the fenced clients that will replay nothing, and their credit.
    fn release_fenced_credit(&mut self, state: &ClusterState, decisions: &mut Decisions, now: Duration) {
        let ended = self.clients.extract_if(.., |&client_id, client| {
            let has_ended =
                |time| now >= time + self.replay_timeout || client.is_stopped || state.is_evicted(client_id);
            client.fence_time.is_some_and(has_ended)
        });
        let ended_ids = BTreeSet::from_iter(ended.map(|(client_id, _)| client_id));
        if ended_ids.is_empty() {
            return;
        }
        for (&id, quota) in decisions.quotas.clone().by_id() {
            for &client_id in quota.credits.keys().filter(|client_id| ended_ids.contains(client_id)) {
                decisions.set_credit(id, client_id, QuotaAmount::ZERO);
            }
        }
    }

    /// Starts a revocation for each id whose credit exceeds what its limit leaves.
    fn revoke_excess_credit(&mut self, state: &ClusterState, decisions: &mut Decisions, now: Duration) {
        for (&id, quota) in decisions.quotas.clone().by_id() {
            if !(quota.limit - get_used_amount(state, id)).contains(quota.credits.values().copied().sum()) {
                let mut queue = self.queues.remove(&id).unwrap_or_default();
                // Nothing is granted during a revocation, so one that has started covers all credit.
                if queue.revocation.is_none() {
                    self.start_revocation(id, &mut queue, decisions, now);
                }
                self.queues.insert(id, queue);
            }
        }
    }

    /// Leaves the requests that need a revocation.
    fn answer_requests(
        &self,
        id: QuotaId,
        requests: &mut Vec<Request>,
        used: QuotaAmount,
        decisions: &mut Decisions,
    ) {
        let answer_request = |request: &Request, answer, decisions: &mut Decisions| {
            self.send_message(request.client_id, ServerQuotaMessage::CreditAnswered { id, answer }, decisions)
        };
        let Some(quota) = decisions.quotas.by_id().get(&id) else {
            return requests
                .drain(..)
                .for_each(|request| answer_request(&request, QuotaAnswer::Unlimited, decisions));
        };
        let remaining = quota.limit - used - quota.credits.values().copied().sum();
        let mut headroom =
            quota.limit.combine_fields(remaining, |limit, rest| if limit == u64::MAX { limit } else { rest });
        let share_count = (quota.credits.len() + requests.len()) as u64 * SHARE_DIVISOR;
        let accepted = Vec::from_iter(requests.extract_if(.., |request| {
            let fits = headroom.contains(request.required);
            if fits {
                headroom = headroom - request.required;
            }
            fits
        }));
        for request in requests.extract_if(.., |request| request.has_revoked) {
            answer_request(&request, QuotaAnswer::Refused, decisions);
        }
        for request in accepted {
            let extra = (request.desired - request.required).combine_fields(headroom / share_count, u64::min);
            let granted = request.required + extra;
            decisions.set_credit(
                id,
                request.client_id,
                decisions.get_credit(id, request.client_id) + granted,
            );
            answer_request(&request, QuotaAnswer::Granted(granted), decisions);
        }
    }

    /// The requesters take part, since they may have removed files.
    fn start_revocation(&self, id: QuotaId, queue: &mut Queue, decisions: &mut Decisions, now: Duration) {
        let limit_changes = std::mem::take(&mut queue.limit_changes);
        let mut awaited_ids = BTreeSet::from_iter(decisions.list_holders(id));
        awaited_ids.extend(queue.requests.iter().map(|request| request.client_id));
        if !limit_changes.is_empty() {
            awaited_ids.extend(self.clients.keys());
        }
        awaited_ids.retain(|client_id| {
            self.clients.get(client_id).is_some_and(|client| client.fence_time.is_none())
        });
        queue.requests.iter_mut().for_each(|request| request.has_revoked = true);
        if awaited_ids.is_empty() {
            return limit_changes.into_iter().for_each(|sender| _ = sender.send(()));
        }
        let revocation = queue.revocation.insert(Revocation { start_time: now, awaited_ids, limit_changes });
        for &client_id in &revocation.awaited_ids {
            self.send_message(client_id, revocation.to_message(id), decisions);
        }
    }

    fn send_message(&self, client_id: ClientId, message: ServerQuotaMessage, decisions: &mut Decisions) {
        if let Some(stream_number) = self.clients.get(&client_id).and_then(|client| client.stream_number) {
            decisions.messages.push((StreamId { client_id, stream_number }, message));
        }
    }
}
