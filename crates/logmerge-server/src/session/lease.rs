//! One client's lease, as the leader sees it.
//!
//! The client counts a renewal from its send time and the leader from its arrival, so the client's lease ends
//! first. A renewal is recorded before it is confirmed, and none is recorded once a fence is proposed. A new leader
//! starts every lease anew, which outlasts any that its predecessor confirmed. The duration is the client's own setting, kept
//! in the replicated state, so no server's setting affects it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// Leases of silence after which a client is fenced even though nobody waits for it.
pub(super) const SILENT_LEASE_LIMIT: u32 = 18;

/// Returns the silence after which a client can be fenced. It includes a margin for clock drift.
pub(super) fn compute_lease_timeout(lease_duration: Duration) -> Duration {
    lease_duration + lease_duration / 10
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LeaseState {
    Renewable,
    /// Gets no more renewals, and is fenced at expiry.
    Evicted,
    FenceProposed,
}

/// Shared by the client's streams and the soft state.
pub(super) type SharedLease = Arc<Mutex<Lease>>;

pub(super) struct Lease {
    pub duration: Duration,
    renewed_at: Duration,
    state: LeaseState,
    /// Another client has needed something that this one holds since its last renewal.
    is_awaited: bool,
    /// The leader itself has, as for `fsck`.
    pub is_awaited_by_leader: bool,
    /// How long the oldest running deadline had run at the last tick.
    pub blocking_duration: Duration,
    /// The number of the client's newest stream.
    pub stream_number: Option<u64>,
    /// The last proposed commit, unless the witnesses are known to have it. Zero stands for those of an earlier term.
    pub unwitnessed_transaction: Option<u64>,
}

impl Lease {
    pub fn new(duration: Duration, now: Duration) -> Self {
        Self {
            duration,
            renewed_at: now,
            state: LeaseState::Renewable,
            is_awaited: false,
            is_awaited_by_leader: false,
            blocking_duration: Duration::ZERO,
            stream_number: None,
            unwitnessed_transaction: Some(0),
        }
    }

    pub fn check_revocation_deadline(&mut self, now: Duration, oldest_revocation_time: Option<Duration>) {
        self.blocking_duration =
            oldest_revocation_time.map_or(Duration::ZERO, |sent_at| now.saturating_sub(sent_at));
    }

    /// The fence follows within 1.1 leases, so the client delays others for less than two leases.
    pub fn has_missed_deadline(&self) -> bool {
        self.blocking_duration >= self.duration * 4 / 5
    }

    /// Extends the lease, unless the client is evicted or has missed a deadline.
    pub fn try_renew(&mut self, now: Duration) -> bool {
        let is_renewable = self.state == LeaseState::Renewable && !self.has_missed_deadline();
        if is_renewable {
            self.renewed_at = self.renewed_at.max(now);
            (self.is_awaited, self.is_awaited_by_leader) = (false, false);
        }
        is_renewable
    }

    pub fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.renewed_at)
    }

    pub fn has_expired(&self, now: Duration) -> bool {
        self.get_age(now) > compute_lease_timeout(self.duration)
    }

    pub fn is_renewable(&self) -> bool {
        self.state == LeaseState::Renewable
    }

    pub fn mark_awaited(&mut self) {
        self.is_awaited = true;
    }

    pub fn mark_awaited_by_leader(&mut self) {
        (self.is_awaited, self.is_awaited_by_leader) = (true, true);
    }

    pub fn stop_renewals(&mut self) {
        if self.state == LeaseState::Renewable {
            self.state = LeaseState::Evicted;
        }
    }

    pub fn mark_fence_proposed(&mut self) {
        self.state = LeaseState::FenceProposed;
    }

    /// Returns false once a fence is proposed, which the commit must then not precede.
    pub fn try_start_commit(&mut self, transaction_number: u64) -> bool {
        let is_allowed = self.state != LeaseState::FenceProposed;
        if is_allowed {
            self.unwitnessed_transaction = self.unwitnessed_transaction.max(Some(transaction_number));
        }
        is_allowed
    }

    /// Call it when the witnesses have the commits up to `transaction_number`.
    pub fn confirm_commits(&mut self, transaction_number: u64) {
        self.unwitnessed_transaction.take_if(|number| *number <= transaction_number);
    }

    /// Restarts the lease after a time in which this leader could not have received a renewal.
    pub fn extend_after_pause(&mut self, now: Duration) {
        self.renewed_at = self.renewed_at.max(now);
    }

    /// Whether the client is late with its renewals, another one waits for it, and its lease expires before `end_time`.
    pub fn is_fence_expected(&self, now: Duration, end_time: Duration) -> bool {
        (self.is_awaited || !self.blocking_duration.is_zero())
            && self.get_age(now) > self.duration / 5
            && self.has_expired(end_time)
    }

    /// `blocks_locks` is whether a lock request or lock recovery waits for the client.
    pub fn is_fence_due(&self, now: Duration, blocks_locks: bool) -> bool {
        match self.state {
            LeaseState::FenceProposed => false,
            LeaseState::Renewable if !blocks_locks && !self.is_awaited => {
                self.get_age(now) > self.duration * SILENT_LEASE_LIMIT
            }
            _ => self.has_expired(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn silent_client_is_fenced_after_the_margin_only_if_awaited() {
        let mut lease = Lease::new(SECOND * 10, Duration::ZERO);
        assert!(!lease.is_fence_due(SECOND * 11, true));
        assert!(lease.is_fence_due(SECOND * 12, true));
        assert!(!lease.is_fence_due(SECOND * 180, false));
        assert!(lease.is_fence_due(SECOND * 181, false));
        lease.mark_awaited();
        assert!(lease.is_fence_due(SECOND * 12, false));
    }

    #[test]
    fn overdue_revocation_and_proposed_fence_stop_renewals() {
        let mut lease = Lease::new(SECOND * 10, Duration::ZERO);
        for (seconds, sent_at, expected) in
            [(7, Some(Duration::ZERO), true), (8, Some(Duration::ZERO), false), (11, None, true)]
        {
            lease.check_revocation_deadline(SECOND * seconds, sent_at);
            assert_eq!(lease.try_renew(SECOND * seconds), expected);
        }
        lease.mark_fence_proposed();
        assert!(!lease.try_renew(SECOND * 12));
    }
}
