//! Charges a successful operation's writes to the credit, and applies them.

use std::time::Duration;

use logmerge_rpc::messages::Credit;

use super::Operation;
use super::access::StateAccess;
use crate::credit::add_credit;
use crate::items::TransactionGrowth;
use crate::keys::parse_item_key;
use crate::state::State;

impl Operation<'_> {
    /// The most credit that the writes can need.
    pub(super) fn compute_cost(&self) -> Credit {
        let mut cost = Credit::default();
        for (key, change) in &self.writes {
            add_credit(&mut cost, change.compute_credit(key, self.shared.settings()));
        }
        cost
    }

    /// Reserves `cost`. Returns `false` if the state is shared and the writes would need more credit or fill the transaction.
    pub(super) fn reserve_cost(&self, cost: Credit) -> bool {
        if self.writes.is_empty() {
            return true;
        }
        let State { items, credit, .. } = &*self.state;
        let total = items.open_growth().add_growth(self.compute_reservation(1, cost));
        let size_bytes = items.open().compute_size_bytes().saturating_add_signed(total.compute_size_bytes());
        let is_reserved = matches!(self.state, StateAccess::Exclusive(_))
            || size_bytes <= self.shared.settings().dirty_limit.as_u64()
                && !items.open().log.is_full(self.shared.settings())
                && items.open().fits_commit_record(total.change_count)
                && items.fits_drain_limit(total.credit)
                && credit.is_ample(cost, total.credit);
        if !is_reserved {
            items.open_growth().add_growth(self.compute_reservation(-1, cost));
        }
        is_reserved
    }

    fn compute_reservation(&self, sign: i64, cost: Credit) -> TransactionGrowth {
        let mut growth = TransactionGrowth::default();
        growth.add_changes(sign * self.writes.len() as i64, cost);
        growth
    }

    /// Makes the operation take effect at the monotonic `time`. `cost` must be reserved.
    pub(super) fn apply_effects(&mut self, cost: Credit, time: Duration) {
        self.inode_indexes.clear();
        self.opened_inodes.iter().for_each(|inode| self.state.process.open_inodes.open_inode(*inode));
        if self.writes.is_empty() {
            return self.log_answers(time);
        }
        self.log_change();
        let state = &*self.state;
        let (settings, tick, mut growth) =
            (self.shared.settings(), state.process.tick(), self.compute_reservation(-1, cost));
        for change in std::mem::take(&mut self.writes) {
            let shard = self.state.get_shard_mut(parse_item_key(&change.0).inode);
            shard.apply_change(change, self.time, &mut growth, settings, tick);
        }
        let items = &self.state.items;
        items.open_growth().add_usage_deltas(&self.usage_deltas);
        items.open_growth().add_growth(growth);
        if items.open_growth().record_write_time(time) && items.open().first_write_time.is_none() {
            self.state.signals.commit_needed.notify_one();
        }
        if let StateAccess::Exclusive(state) = &mut self.state {
            state.collect_operation_totals();
            if state.items.is_open_transaction_full(settings) {
                state.request_commit();
            }
            state.prefetch_credit(cost);
        }
    }

    /// Returns the inodes of a call that has not taken effect.
    pub(super) fn return_inodes(&mut self) {
        self.inode_indexes.drain(..).rev().for_each(|index| self.state.free_inodes.return_index(index));
    }
}
