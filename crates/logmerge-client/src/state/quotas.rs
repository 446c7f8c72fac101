//! Connects the quota accounts with the session, the blocked operations and the commits.

use logmerge_format::{ClientId, QuotaId};
use logmerge_rpc::messages::{ClientQuotaMessage, QuotaAmount, ServerQuotaMessage};
use tokio::sync::oneshot;

use super::State;

impl State {
    /// The receiver yields `id` after a refusal, or closes when the operation should run again.
    pub fn wait_for_quota(&mut self, id: QuotaId, required: QuotaAmount) -> oneshot::Receiver<QuotaId> {
        let (sender, receiver) = oneshot::channel();
        if let Some(request) =
            self.quotas.add_waiter(id, required, sender, self.operations.iter_reserved_quota(id))
        {
            self.send(request);
        }
        receiver
    }

    pub(super) fn apply_quota_message(&mut self, message: ServerQuotaMessage) {
        match message {
            ServerQuotaMessage::LimitedIds(ids) => {
                self.quotas.add_limited_ids(ids);
                self.report_finished_replay();
            }
            ServerQuotaMessage::CreditAnswered { id, answer } => self.quotas.apply_answer(id, answer),
            ServerQuotaMessage::RevokeCredit { id, is_new_limit } => {
                let open_number = self.get_open_transaction_number();
                let last_number = match is_new_limit {
                    true if self.items.open().first_write_time.is_some() => Some(open_number),
                    true => open_number.checked_sub(1),
                    false => self.quotas.find_last_transaction(id),
                };
                if last_number == Some(open_number) {
                    self.request_commit();
                }
                let transaction_count = last_number.map_or(0, |number| number + 1);
                self.quotas.revoke_credit(id, transaction_count, self.operations.iter_reserved_quota(id));
                self.finish_quota_transactions(0);
            }
        }
    }

    pub fn get_open_transaction_number(&self) -> u64 {
        self.quotas.committed_count() + self.items.frozen().len() as u64
    }

    /// Call it when the oldest `transaction_count` transactions have committed, or have turned out empty.
    pub(super) fn finish_quota_transactions(&mut self, transaction_count: usize) {
        self.quotas
            .finish_transactions(transaction_count as u64)
            .into_iter()
            .for_each(|message| self.send(message));
    }

    /// Call it before each lease renewal.
    pub fn return_idle_quota_credit(&mut self) {
        self.quotas.finish_period().into_iter().for_each(|message| self.send(message));
    }

    /// Call it when the replay of the changes of `fenced_id` has committed.
    pub fn release_fenced_quota_credit(&mut self, fenced_id: ClientId) {
        self.quotas.replayed_id = Some(fenced_id);
        self.report_finished_replay();
    }

    /// It is repeated on each stream, since it has no answer.
    fn report_finished_replay(&self) {
        if let Some(fenced_id) = self.quotas.replayed_id.filter(|_| self.quotas.has_limits()) {
            self.send(ClientQuotaMessage::FinishReplay(fenced_id));
        }
    }
}
