//! Charges a successful operation's usage deltas to the quota credit.

use logmerge_rpc::messages::{Credit, QuotaAmount};

use super::attempts::Blocker;
use crate::Operation;
use crate::delivery::Delivery;
use crate::quotas::QuotaCharge;

impl Operation<'_> {
    /// The operation is charged, but no quota refuses it.
    pub fn exempt_from_quota(&mut self) {
        self.is_exempt_from_quota = true;
    }

    /// Like `reserve_cost`, and also spends the quota credit. Does neither unless it can do both.
    pub(super) fn reserve_cost_and_quota(&self, cost: Credit) -> Result<bool, Blocker> {
        let state = &*self.state;
        let limited_deltas = self.usage_deltas().iter().filter(|(id, _)| state.quotas.is_limited(*id));
        let charge = QuotaCharge {
            cost: limited_deltas.map(|(id, delta)| (id, QuotaAmount::from(delta))).collect(),
            transaction_number: state.get_open_transaction_number(),
        };
        let is_exempt = |id| self.is_exempt_from_quota || state.process.replay_gate.has_fenced_credit(id);
        let send_message = |message| state.session.queue_message(&message, Delivery::Immediate);
        let result =
            state.quotas.try_spend_credit(&charge, is_exempt, || self.reserve_cost(cost), send_message);
        result.map_err(|id| Blocker::Quota(id, charge.cost))
    }
}
