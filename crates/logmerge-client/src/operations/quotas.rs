//! Charges a successful operation's usage deltas to the quota credit.

use logmerge_format::{QuotaId, Usage};
use logmerge_rpc::messages::{Credit, QuotaAmount};

use super::attempts::Blocker;
use crate::Operation;
use crate::delivery::Delivery;
use crate::quotas::QuotaCharge;

impl Operation<'_> {
    /// For data that a program has already stored. No quota refuses it, until this client has spent 64 MiB without credit.
    pub fn allow_quota_overdraft(&mut self) {
        self.may_overdraw_quota = true;
    }

    /// Like `reserve_cost`, and also spends the quota credit. Does neither unless it can do both.
    pub(super) fn reserve_cost_and_quota(&self, cost: Credit) -> Result<bool, Blocker> {
        let state = &*self.state;
        let limited_deltas = self.usage_deltas().iter().filter(|(id, _)| state.quotas.is_limited(*id));
        // The rest of a large file is deleted in later operations, which nothing can prevent.
        let compute_cost =
            |(id, delta): (QuotaId, Usage)| (id, QuotaAmount::from(delta - self.deletion_deltas.get(id)));
        let charge = QuotaCharge {
            cost: limited_deltas.map(compute_cost).collect(),
            may_overdraw: self.may_overdraw_quota,
            transaction_number: state.get_open_transaction_number(),
        };
        let is_exempt = |id| state.process.replay_gate.has_fenced_credit(id);
        let send_message = |message| state.session.queue_message(&message, Delivery::Immediate);
        let result =
            state.quotas.try_spend_credit(&charge, is_exempt, || self.reserve_cost(cost), send_message);
        result.map_err(|id| Blocker::Quota(id, charge.cost))
    }
}
