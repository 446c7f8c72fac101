//! Admission credit. Every uncommitted byte is covered by credit, which is returned after its commit.

use logmerge_rpc::messages::{ClientMessage, Credit, CreditKind, CreditRefusal};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::state::State;

const KINDS: [CreditKind; 3] = [CreditKind::Items, CreditKind::Data, CreditKind::Deletes];
const MIN_REQUEST_BYTES: u64 = 256 << 10;
/// The smallest grant that a prefetch accepts.
const PREFETCH_REQUIRED_BYTES: u64 = 4 << 10;
/// Reserved credit is returned at this lease renewal after its revocation, which is before the leader's deadline.
const MAX_RESERVATION_RENEWALS: u32 = 5;

pub(crate) fn add_credit(total: &mut Credit, amount: Credit) {
    total.iter_mut().zip(amount).for_each(|(total, amount)| *total += amount);
}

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
    pub available: Credit,
    /// Of committed transactions. It is returned with the next lease renewal or credit request.
    committed: Credit,
    kinds: [KindState; 3],
    /// The leader has asked for all credit since its last grant, so returns are not deferred.
    pub is_revoked: bool,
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

    fn decay_request_sizes(&mut self) {
        for state in self.kinds.iter_mut().filter(|state| state.desired_bytes > MIN_REQUEST_BYTES) {
            state.desired_bytes /= 2;
        }
    }
}

impl State {
    /// The receiver yields a refusal, or closes when the operation should run again. Returns `None` if there is
    /// no stream.
    pub fn wait_for_credit(
        &mut self,
        kind: CreditKind,
        needed_bytes: u64,
    ) -> Option<oneshot::Receiver<CreditRefusal>> {
        self.stream.as_ref()?;
        let (sender, receiver) = oneshot::channel();
        // A refusal can take three leases, and another client waits for every writeback of an invalidation.
        if !self.process.invalidations.is_empty()
            && let Some((refused_bytes, refusal_time)) = self.credit.kinds[kind as usize].space_refusal
            && needed_bytes >= refused_bytes
            && refusal_time.elapsed() < self.environment.settings.lease / 10
        {
            sender.send(CreditRefusal::NoSpace).ok();
            return Some(receiver);
        }
        self.request_credit(kind, needed_bytes);
        self.credit.kinds[kind as usize].waiters.push((needed_bytes, sender));
        Some(receiver)
    }

    /// Requests more of each kind that an operation has just spent and that runs low.
    pub fn prefetch_credit(&mut self, spent: Credit) {
        for kind in KINDS {
            if spent[kind as usize] > 0
                && self.credit.needs_prefetch(kind, self.credit.available[kind as usize])
            {
                self.request_credit(kind, PREFETCH_REQUIRED_BYTES);
            }
        }
    }

    fn request_credit(&mut self, kind: CreditKind, required_bytes: u64) {
        let state = &mut self.credit.kinds[kind as usize];
        if state.requested_bytes.is_none() && self.stream.is_some() {
            let max_bytes = self.environment.settings.dirty_limit.as_u64();
            let desired_bytes =
                (state.desired_bytes * 2).min(max_bytes).max(MIN_REQUEST_BYTES).max(required_bytes);
            (state.requested_bytes, state.desired_bytes) = (Some(required_bytes), desired_bytes);
            self.return_committed_credit();
            self.send(ClientMessage::RequestCredit { kind, required_bytes, desired_bytes });
        }
    }

    pub fn return_credit(&mut self, credit: Credit) {
        add_credit(&mut self.credit.committed, credit);
        if self.credit.is_revoked || self.credit.committed.iter().sum::<u64>() >= MIN_REQUEST_BYTES {
            self.return_committed_credit();
        }
    }

    /// Call it before each lease renewal.
    pub fn maintain_credit(&mut self) {
        self.credit.decay_request_sizes();
        // A fence of a client whose writebacks wait for admission would lose more than their pages.
        if !self.process.invalidations.is_empty()
            && self.credit.kinds.iter().any(|state| !state.waiters.is_empty())
        {
            self.revocation_delays.record_writeback();
        }
        self.credit.revoked_renewal_count += u32::from(self.credit.is_revoked);
        if self.credit.revoked_renewal_count >= MAX_RESERVATION_RENEWALS
            && self.credit.available != Credit::default()
        {
            // The operations may be waiting for a dead client's lock.
            self.operations.clear_reserved_credit();
            self.return_all_credit();
        }
        self.return_committed_credit();
    }

    pub fn return_committed_credit(&mut self) {
        let credit = std::mem::take(&mut self.credit.committed);
        if credit != Credit::default() {
            self.queue_message(&ClientMessage::ReturnCredit(credit), !self.credit.is_revoked);
        }
    }

    /// Returns the credit that is neither spent nor reserved, and starts the commit that returns the spent credit.
    pub fn return_all_credit(&mut self) {
        let mut unreserved = std::mem::take(&mut self.credit.available);
        for reserved in self.operations.iter_reserved_credit() {
            for (kind_index, reserved_bytes) in reserved.into_iter().enumerate() {
                if unreserved[kind_index] >= reserved_bytes {
                    unreserved[kind_index] -= reserved_bytes;
                    self.credit.available[kind_index] += reserved_bytes;
                }
            }
        }
        self.credit.is_revoked = true;
        self.return_credit(unreserved);
        self.request_commit();
    }

    /// Call it after removing the context of the operation that had `reserved` credit.
    pub fn end_credit_reservation(&mut self, reserved: Credit) {
        if self.credit.is_revoked && reserved != Credit::default() {
            self.return_all_credit();
        }
    }

    /// The credit that the client has received and not returned.
    pub fn compute_held_credit(&self) -> Credit {
        let mut held = self.credit.available;
        add_credit(&mut held, self.credit.committed);
        add_credit(&mut held, self.items.open.credit);
        for frozen in &self.items.frozen {
            add_credit(&mut held, frozen.contents.credit);
        }
        held
    }
}
