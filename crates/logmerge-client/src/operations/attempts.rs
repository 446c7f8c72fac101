//! One call of an operation's closure, as both ways to run it see it.

use logmerge_format::QuotaId;
use logmerge_rpc::messages::{Credit, CreditKind};

use super::access::StateAccess;
use super::{Misses, Operation};
use crate::keys::parse_item_key;
use crate::operation_log::Role;
use crate::quotas::QuotaCost;

/// Calls the operation's closure, and returns whether it succeeded.
pub(crate) type Body<'a> = dyn FnMut(&mut Operation<'_>) -> bool + 'a;

/// Why a call of the closure did not finish the operation.
pub(crate) enum Blocker {
    Lease,
    SharedState,
    Misses(Misses),
    FullTransaction,
    /// `kind` is short, and `cost` is the whole cost.
    Credit {
        kind: CreditKind,
        cost: Credit,
        delays_invalidation: bool,
    },
    /// The id that lacks credit, and the whole cost.
    Quota(QuotaId, QuotaCost),
}

impl Operation<'_> {
    /// Calls `body` once, and applies its effects if it succeeds and lacks nothing.
    pub(crate) fn call_body(&mut self, body: &mut Body<'_>) -> Result<(), Blocker> {
        let result = self.try_body(body);
        self.return_inodes();
        result
    }

    /// An invalidation waits for the changes of its inodes, and its writebacks can queue behind those of other inodes.
    fn may_delay_invalidation(&self) -> bool {
        let invalidations = &self.state.process.invalidations;
        !invalidations.is_empty()
            && (matches!(self.trace.role, Role::Writeback)
                || self.writes.keys().any(|key| invalidations.contains(parse_item_key(key).inode)))
    }

    fn try_body(&mut self, body: &mut Body<'_>) -> Result<(), Blocker> {
        // No lock is released while the state is locked, so the operation takes effect within the lease (I10).
        let time = self.state.get_monotonic_time();
        if time >= self.state.process.lease.expiry() {
            return Err(Blocker::Lease);
        }
        if self.state.is_log_at_limit() {
            let StateAccess::Exclusive(state) = &mut self.state else { return Err(Blocker::SharedState) };
            state.retire_idle_log();
            if state.is_log_at_limit() {
                state.request_commit();
                return Err(Blocker::FullTransaction);
            }
        }
        let is_successful = body(self);
        if self.misses.is_blocked {
            return Err(Blocker::Misses(std::mem::take(&mut self.misses)));
        }
        if is_successful {
            let cost = self.compute_cost();
            if let StateAccess::Exclusive(state) = &self.state {
                if !self.writes.is_empty() && state.items.is_open_transaction_full(self.shared.settings()) {
                    return Err(Blocker::FullTransaction);
                }
                if let Some(kind) = state.credit.find_shortage(cost) {
                    return Err(Blocker::Credit {
                        kind,
                        cost,
                        delays_invalidation: self.may_delay_invalidation(),
                    });
                }
            }
            if !self.reserve_cost_and_quota(cost)? {
                return Err(Blocker::SharedState);
            }
            self.apply_effects(cost, time);
        } else {
            self.log_answers(time);
        }
        Ok(())
    }
}
