//! Admission credit. Every uncommitted byte is covered by credit, which is returned after its commit.

use std::time::Duration;

use logmerge_rpc::messages::{ClientMessage, Credit, CreditKind, CreditRefusal};
use logmerge_runtime::Settings;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::delivery::Delivery;

const KINDS: [CreditKind; 3] = [CreditKind::Items, CreditKind::Data, CreditKind::Deletes];
const MIN_REQUEST_BYTES: u64 = 256 << 10;
/// The smallest grant that a prefetch accepts.
const PREFETCH_REQUIRED_BYTES: u64 = 4 << 10;
/// Reserved credit is returned at this lease renewal after its revocation, which is before the leader's deadline.
const MAX_RESERVATION_RENEWALS: u32 = 5;

pub(crate) fn add_credit(total: &mut Credit, amount: Credit) {
    total.iter_mut().zip(amount).for_each(|(total, amount)| *total += amount);
}

/// The messages that the caller must send to the leader, in order.
pub(crate) type CreditMessages = Vec<(ClientMessage, Delivery)>;

#[derive(Default)]
struct KindState {
    /// The required bytes of the outstanding request.
    requested_bytes: Option<u64>,
    /// Operations that wait for that request, each with the bytes that it needs.
    waiters: Vec<(u64, oneshot::Sender<CreditRefusal>)>,
    /// Doubles with each request and halves with each lease renewal, so it follows the rate of use.
    desired_bytes: u64,
    /// The last request was refused, so credit is requested only on demand.
    is_refused: bool,
    /// The required bytes of the last request and the time of its answer, if that was `NoSpace`.
    space_refusal: Option<(u64, Instant)>,
}

#[derive(Default)]
pub(crate) struct CreditAccount {
    /// Received and not spent.
    available: Credit,
    /// Of committed transactions. It is returned with the next lease renewal or credit request.
    committed: Credit,
    kinds: [KindState; 3],
    /// The leader has asked for all credit since its last grant, so returns are not deferred.
    is_revoked: bool,
    /// The consecutive lease renewals at which `is_revoked` was set.
    revoked_renewal_count: u32,
}

impl CreditAccount {
    fn needs_prefetch(&self, kind: CreditKind, available_bytes: u64) -> bool {
        let state = &self.kinds[kind as usize];
        available_bytes < state.desired_bytes / 2 && !state.is_refused && state.requested_bytes.is_none()
    }

    /// Whether `spent`, which includes `cost`, is available and leaves no reason to request a kind of `cost`.
    pub fn is_ample(&self, cost: Credit, spent: [i64; 3]) -> bool {
        KINDS.into_iter().filter(|kind| cost[*kind as usize] > 0).all(|kind| {
            let remaining_bytes = self.available[kind as usize].checked_add_signed(-spent[kind as usize]);
            remaining_bytes.is_some_and(|bytes| !self.needs_prefetch(kind, bytes))
        })
    }

    pub fn find_shortage(&self, cost: Credit) -> Option<CreditKind> {
        KINDS.into_iter().find(|kind| self.available[*kind as usize] < cost[*kind as usize])
    }

    pub fn apply_reply(&mut self, kind: CreditKind, result: Result<u64, CreditRefusal>) {
        let state = &mut self.kinds[kind as usize];
        let requested_bytes = state.requested_bytes.take().unwrap_or(0);
        state.is_refused = result.is_err();
        state.space_refusal =
            (result == Err(CreditRefusal::NoSpace)).then(|| (requested_bytes, Instant::now()));
        if let Ok(granted_bytes) = result {
            self.available[kind as usize] += granted_bytes;
            (self.is_revoked, self.revoked_renewal_count) = (false, 0);
            // A reduced grant lowers the level at which the next one is prefetched.
            state.desired_bytes = state.desired_bytes.min(granted_bytes);
        }
        // The other waiters see their channel close, and run again.
        for (needed_bytes, waiter) in state.waiters.drain(..) {
            if let Some(refusal) = result.err().filter(|_| needed_bytes >= requested_bytes) {
                waiter.send(refusal).ok();
            }
        }
    }

    pub fn cancel_requests(&mut self) {
        self.kinds = Default::default();
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked
    }

    pub fn has_waiters(&self) -> bool {
        self.kinds.iter().any(|state| !state.waiters.is_empty())
    }

    /// Moves `spent` to the open transaction, or back if it is negative.
    pub fn spend_credit(&mut self, spent: [i64; 3]) {
        self.available
            .iter_mut()
            .zip(spent)
            .for_each(|(bytes, spent)| *bytes = bytes.strict_add_signed(-spent));
    }

    /// The credit that the client has received and not returned, given that of its `transactions`.
    pub fn compute_held_credit(&self, transactions: impl Iterator<Item = Credit>) -> Credit {
        let mut held = self.available;
        transactions.chain([self.committed]).for_each(|credit| add_credit(&mut held, credit));
        held
    }

    /// Whether a request for at most `needed_bytes` was refused for lack of space within `window`.
    pub fn has_space_refusal(&self, kind: CreditKind, needed_bytes: u64, window: Duration) -> bool {
        let refusal = self.kinds[kind as usize].space_refusal;
        refusal.is_some_and(|(refused_bytes, time)| needed_bytes >= refused_bytes && time.elapsed() < window)
    }

    /// `waiter` gets a refusal, or is dropped when its operation should run again.
    #[must_use]
    pub fn add_waiter(
        &mut self,
        kind: CreditKind,
        needed_bytes: u64,
        waiter: oneshot::Sender<CreditRefusal>,
        settings: &Settings,
    ) -> CreditMessages {
        self.kinds[kind as usize].waiters.push((needed_bytes, waiter));
        self.request_credit(kind, needed_bytes, settings)
    }

    /// Requests more of each kind that an operation has just spent and that runs low.
    #[must_use]
    pub fn prefetch_credit(&mut self, spent: Credit, settings: &Settings) -> CreditMessages {
        let mut messages = Vec::new();
        for kind in KINDS {
            if spent[kind as usize] > 0 && self.needs_prefetch(kind, self.available[kind as usize]) {
                messages.extend(self.request_credit(kind, PREFETCH_REQUIRED_BYTES, settings));
            }
        }
        messages
    }

    fn request_credit(
        &mut self,
        kind: CreditKind,
        required_bytes: u64,
        settings: &Settings,
    ) -> CreditMessages {
        let state = &mut self.kinds[kind as usize];
        if state.requested_bytes.is_some() {
            return Vec::new();
        }
        let max_bytes = settings.dirty_limit.as_u64();
        let desired_bytes =
            (state.desired_bytes * 2).min(max_bytes).max(MIN_REQUEST_BYTES).max(required_bytes);
        (state.requested_bytes, state.desired_bytes) = (Some(required_bytes), desired_bytes);
        let mut messages = self.return_committed_credit();
        messages.push((
            ClientMessage::RequestCredit { kind, required_bytes, desired_bytes, is_replay: false },
            Delivery::Immediate,
        ));
        messages
    }

    #[must_use]
    pub fn return_credit(&mut self, credit: Credit) -> CreditMessages {
        add_credit(&mut self.committed, credit);
        let is_due = self.is_revoked || self.committed.iter().sum::<u64>() >= MIN_REQUEST_BYTES;
        if is_due { self.return_committed_credit() } else { Vec::new() }
    }

    #[must_use]
    pub fn return_committed_credit(&mut self) -> CreditMessages {
        let credit = std::mem::take(&mut self.committed);
        let delivery = if self.is_revoked { Delivery::Immediate } else { Delivery::Deferred };
        Vec::from_iter(
            (credit != Credit::default()).then_some((ClientMessage::ReturnCredit(credit), delivery)),
        )
    }

    /// Returns the credit that is neither spent nor in `reservations`.
    #[must_use]
    pub fn revoke_credit(&mut self, reservations: impl Iterator<Item = Credit>) -> CreditMessages {
        let mut unreserved = std::mem::take(&mut self.available);
        for (kind_index, reserved_bytes) in reservations.flat_map(|reserved| reserved.into_iter().enumerate())
        {
            if unreserved[kind_index] >= reserved_bytes {
                unreserved[kind_index] -= reserved_bytes;
                self.available[kind_index] += reserved_bytes;
            }
        }
        self.is_revoked = true;
        self.return_credit(unreserved)
    }

    /// Call it before each lease renewal.
    pub fn finish_period(&mut self) {
        for state in self.kinds.iter_mut().filter(|state| state.desired_bytes > MIN_REQUEST_BYTES) {
            state.desired_bytes /= 2;
        }
        self.revoked_renewal_count += u32::from(self.is_revoked);
    }

    pub fn has_overdue_reservations(&self) -> bool {
        self.revoked_renewal_count >= MAX_RESERVATION_RENEWALS && self.available != Credit::default()
    }
}
