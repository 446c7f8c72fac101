//! Enforces quotas: one task passes batches of events to the [table](table), and replicates its decisions.

mod metrics;
mod table;

use logmerge_format::QuotaId;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{QuotaAmount, ServerQuotaMessage};
use logmerge_state::{ClusterState, Command, QuotaCommand};
use tokio::sync::{mpsc, oneshot};

use self::metrics::QuotaMetrics;
pub(super) use self::table::QuotaEvent;
use self::table::{Decisions, QuotaTable};
use super::lease::SILENT_LEASE_LIMIT;
use super::{Context, SessionService};

const MAX_BATCH_EVENT_COUNT: usize = 4096;

fn get_used_amount(state: &ClusterState, id: QuotaId) -> QuotaAmount {
    state.estimate_usage(id).into()
}

impl Context {
    /// Call it before a client can register or be fenced in this term.
    pub(super) fn create_quota_table(&self) -> QuotaTable {
        let replay_timeout = self.environment.settings.lease * SILENT_LEASE_LIMIT;
        self.leadership.read(|state| QuotaTable::new(state, replay_timeout, self.get_time()))
    }

    /// Returns when this leadership has ended.
    pub(super) async fn serve_quota_events(
        &self,
        mut table: QuotaTable,
        mut receiver: mpsc::UnboundedReceiver<QuotaEvent>,
    ) {
        let metrics = QuotaMetrics::register(&self.environment.metrics);
        let mut timer = tokio::time::interval(self.environment.settings.lease / 2);
        timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let read_state = || self.leadership.read_async(ClusterState::clone_without_log_index);
        loop {
            let mut events = Vec::new();
            tokio::select! {
                biased;
                () = self.leadership.wait_for_end() => return,
                _ = timer.tick() => {
                    metrics.update_gauges(&read_state().await);
                    events.push(QuotaEvent::Timer);
                }
                _ = receiver.recv_many(&mut events, MAX_BATCH_EVENT_COUNT) => {}
            }
            let Decisions { credits, messages, .. } =
                table.handle_events(events, &read_state().await, self.get_time());
            if !credits.is_empty()
                && self.leadership.propose(Command::Quota(QuotaCommand::SetCredits(credits))).await.is_err()
            {
                return;
            }
            let (awaited_clients, mut state) = (table.list_awaited_clients(), self.state.lock());
            state.quota_revocation_times = awaited_clients;
            for (stream, message) in messages {
                tracing::trace!(?stream, answer = ?message, "quota message");
                metrics.count_message(&message);
                state.send_to_stream(stream, message.into());
            }
        }
    }

    /// Call it after the stream's `StreamOpened`, so that a later limit reaches it in a revocation.
    pub(super) async fn list_limited_ids(&self) -> Option<ServerQuotaMessage> {
        let quotas = self.leadership.read_async(|state| state.quotas.clone()).await;
        let ids = Vec::from_iter(quotas.by_id().keys().copied());
        (!ids.is_empty()).then_some(ServerQuotaMessage::LimitedIds(ids))
    }
}

impl SessionService {
    /// Call it after a recount. Revokes the credit that no longer fits its limit.
    pub fn check_quota_credit(&self) {
        self.context.state.lock().queue_quota_event(QuotaEvent::Timer);
    }

    /// Call it when a limit of `id` has changed. Returns when every client enforces it.
    pub async fn announce_limit(&self, id: QuotaId) -> Result<(), NotLeader> {
        // A client learns of a removal at its next request for credit.
        if !self.context.leadership.read_async(move |state| state.quotas.by_id().contains_key(&id)).await {
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        self.context.state.lock().queue_quota_event(QuotaEvent::LimitChanged(id, sender));
        receiver.await.map_err(|_| NotLeader)
    }
}
