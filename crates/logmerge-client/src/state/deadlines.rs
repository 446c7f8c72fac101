//! Extends the deadlines of revocations that wait for slow stores. A client that makes no progress gets no extension, so it
//! is fenced unless the leader attributes that to a store outage.

use logmerge_rpc::messages::{ClientMessage, Revocation};

use super::State;
use crate::contexts::OperationId;
use crate::locks::{PendingRevocation, PeriodDelays};

impl State {
    pub fn has_recent_load_failure(&self) -> bool {
        let window = self.environment.settings.compute_lock_timeouts().load_failure_window;
        self.revocation_delays.has_load_failure_within(window, self.get_monotonic_time())
    }

    /// Called periodically by an operation that waits for its loads, and so never by a suspended one.
    pub fn record_slow_load(&mut self, operation_id: Option<OperationId>) {
        let (now, timeouts) = (self.get_monotonic_time(), self.environment.settings.compute_lock_timeouts());
        self.revocation_delays.record_slow_load(now);
        if let Some(context) = operation_id.and_then(|id| self.operations.get_mut(id)) {
            context.activity_time = now;
        }
        if self.has_recent_load_failure() {
            // Otherwise each retry of a client that is cut off from the stores would delay others until its failure.
            self.operations.unpin_operation(operation_id);
            return self.answer_revocations();
        }

        let context = operation_id.and_then(|id| self.operations.get(id));
        // An invalidation waits for the kernel's requests, which may be queued behind those of any other inode.
        let delays_revocation = self.locks.revocations().first().is_some_and(|oldest| {
            let Revocation { ref required, retained, .. } = oldest.revocation;
            now > oldest.received_time + timeouts.extension_delay
                && (self.get_lock_view().is_invalidating(required)
                    || context.is_some_and(|context| context.needs_range(required, retained)))
        });
        if delays_revocation {
            self.revocation_delays.record_delaying_load();
        }
    }

    /// Called before each lease renewal. A load, a commit or the writeback of a mapping can outlast a revocation's deadline.
    pub fn extend_revocations(&mut self, has_write_progress: bool) {
        let (now, lease) = (self.get_monotonic_time(), self.environment.settings.lease);
        let timeouts = self.environment.settings.compute_lock_timeouts();
        if self.operations.unpin_suspended_operations(now, timeouts.stall_timeout) {
            self.answer_revocations();
        }
        let commit_start_time =
            self.items.frozen().front().and_then(|frozen| frozen.contents.first_write_time);
        let can_commit = has_write_progress || commit_start_time.is_none_or(|time| now < time + lease);
        let revocation_time = (self.locks.revocations().first())
            .filter(|oldest| {
                self.get_lock_view().needs_commit(&oldest.revocation.required, oldest.revocation.retained)
            })
            .map(|oldest| oldest.received_time);
        // For the leader, an early release answers its revocation only when a record applies, and the first may be refused.
        let release_time = self.locks.early_releases().get_oldest_time();
        let credit_time =
            commit_start_time.filter(|_| self.credit.is_revoked() || self.quotas.has_revocation());
        let awaits_slow_commit = [revocation_time, release_time, credit_time]
            .into_iter()
            .flatten()
            .any(|time| now > time + timeouts.extension_delay);
        // The update of a path can wait for a third client until its fence. By then, unreachable stores have failed a load.
        let awaits_other_client = !self.has_recent_load_failure()
            && (self.inode_uses.get_unanswered_change_time()).is_some_and(|time| {
                (time + timeouts.change_extension_delay..time + timeouts.change_extension_limit)
                    .contains(&now)
            });
        let PeriodDelays { is_writing_back, has_slow_load } = self.revocation_delays.finish_period();
        // A revoked writeback lock stands for an unlock in progress, which may wait for admission, space or another client.
        let is_unlocking = self.advisory.writeback_locks.has_revoked_lock()
            && (has_write_progress || !self.has_recent_load_failure());
        if ((is_writing_back || awaits_other_client || is_unlocking) && can_commit)
            || (awaits_slow_commit && has_write_progress)
            || has_slow_load
        {
            self.send(ClientMessage::ExtendRevocations);
        }
    }

    pub fn log_overdue_revocation(&self) {
        if let Some(PendingRevocation { revocation, received_time, phase, .. }) =
            self.locks.revocations().first()
            && self.get_monotonic_time()
                > *received_time
                    + self.environment.settings.compute_lock_timeouts().overdue_revocation_timeout
        {
            tracing::warn!(required = ?revocation.required, ?phase, "another client has waited half of the lease for a lock"
            );
        }
    }
}
