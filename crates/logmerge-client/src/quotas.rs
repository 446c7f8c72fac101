//! Quota credit. Every uncommitted increase in the usage of a limited id is covered by credit.
//!
//! A decrease returns no credit: its commit gives the headroom back to the leader. So any prefix of the uncommitted operations,
//! which is what a crash or a replay may publish, stays within the credit.
//!
//! A store through a mapping cannot be refused, so its writeback may take an **overdraft**: a bounded number of bytes without credit. A grant of
//! bytes ends it, since the leader has then found headroom beside all that the client had spent.

use std::collections::BTreeMap;

use logmerge_format::{ClientId, QuotaId};
use logmerge_rpc::messages::{ClientMessage, ClientQuotaMessage, QuotaAmount, QuotaAnswer};
use logmerge_runtime::HashSet;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::oneshot;

const MIN_TARGET: QuotaAmount = QuotaAmount { bytes: 16 << 20, inodes: 256 };
/// Credit is returned after this many lease renewals without a change of its id's usage.
const MAX_IDLE_PERIOD_COUNT: u32 = 10;
const MAX_OVERDRAFT_BYTES: u64 = 64 << 20;

/// The increase of each limited id whose usage an operation changes. It is zero for a decrease.
pub(crate) type QuotaCost = SmallVec<[(QuotaId, QuotaAmount); 3]>;

pub(crate) struct QuotaCharge {
    pub cost: QuotaCost,
    pub may_overdraw: bool,
    /// Transactions are numbered from 0, those without a change included.
    pub transaction_number: u64,
}

#[derive(Default)]
struct Request {
    /// The operations that run again after the answer.
    waiters: Vec<oneshot::Sender<QuotaId>>,
    /// The operation that a refusal fails. `None` for a prefetch.
    requester: Option<oneshot::Sender<QuotaId>>,
}

#[derive(Default)]
struct Account {
    available: QuotaAmount,
    /// By the number of each uncommitted transaction that changes the id's usage, oldest first.
    spent: Vec<(u64, QuotaAmount)>,
    /// What a request raises `available` to. It doubles with each request and halves with each lease renewal, so it follows the
    /// rate of use.
    target: QuotaAmount,
    /// Half of what was available after the last grant.
    prefetch_level: QuotaAmount,
    request: Option<Request>,
    /// The leader's revocation is answered once this many transactions have committed.
    revocation: Option<u64>,
    idle_period_count: u32,
    overdraft_bytes: u64,
    /// The part of `overdraft_bytes` that the last request has reported.
    reported_overdraft_bytes: u64,
}

impl Account {
    fn compute_held_credit(&self) -> QuotaAmount {
        self.available + self.spent.iter().map(|(_, amount)| *amount).sum()
    }

    fn can_spend(&self, amount: QuotaAmount, may_overdraw: bool) -> bool {
        let bytes = if may_overdraw { MAX_OVERDRAFT_BYTES.saturating_sub(self.overdraft_bytes) } else { 0 };
        (self.available + QuotaAmount { bytes, inodes: 0 }).contains(amount)
    }

    /// Gives up the available credit, apart from the `reservations` that fit in it.
    fn retain_reserved_credit(&mut self, reservations: impl Iterator<Item = QuotaAmount>) {
        let available = std::mem::take(&mut self.available);
        for reserved in reservations {
            if available.contains(self.available + reserved) {
                self.available = self.available + reserved;
            }
        }
        self.prefetch_level = QuotaAmount::ZERO;
    }

    /// `shortage` is not zero in each field that has run low.
    fn raise_target(&mut self, shortage: QuotaAmount) {
        let raised = self.target.combine_fields(shortage, |target, shortage| {
            target.saturating_mul(if shortage > 0 { 2 } else { 1 })
        });
        self.target = raised.combine_fields(MIN_TARGET, u64::max);
    }

    fn start_request(&mut self, id: QuotaId, required: QuotaAmount, request: Request) -> ClientQuotaMessage {
        (self.request, self.reported_overdraft_bytes) = (Some(request), self.overdraft_bytes);
        let desired = self.target - self.available;
        ClientQuotaMessage::RequestCredit { id, held: self.compute_held_credit(), required, desired }
    }
}

#[derive(Default)]
pub(crate) struct QuotaAccounts {
    limited_ids: HashSet<QuotaId>,
    /// The transactions that the leader's usage includes.
    committed_count: u64,
    /// The previous id of this process, once its replay has committed.
    pub replayed_id: Option<ClientId>,
    /// Operations that run in parallel share it.
    accounts: Mutex<BTreeMap<QuotaId, Account>>,
}

impl QuotaAccounts {
    pub fn has_limits(&self) -> bool {
        !self.limited_ids.is_empty()
    }

    pub fn is_limited(&self, id: QuotaId) -> bool {
        self.limited_ids.contains(&id)
    }

    pub fn committed_count(&self) -> u64 {
        self.committed_count
    }

    pub fn add_limited_ids(&mut self, ids: Vec<QuotaId>) {
        self.limited_ids.extend(ids);
    }

    /// Fails with an id that lacks credit. Otherwise calls `reserve_other_costs`, and spends `cost` if that returns `true`.
    /// Prefetches are sent under the lock, so that their totals arrive in order.
    pub fn try_spend_credit(
        &self,
        QuotaCharge { cost, may_overdraw, transaction_number }: &QuotaCharge,
        is_exempt: impl Fn(QuotaId) -> bool,
        reserve_other_costs: impl FnOnce() -> bool,
        send_message: impl Fn(ClientMessage),
    ) -> Result<bool, QuotaId> {
        if cost.is_empty() {
            return Ok(reserve_other_costs());
        }
        let mut accounts = self.accounts.lock();
        if let Some((id, _)) = cost.iter().find(|(id, amount)| {
            !is_exempt(*id) && !accounts.entry(*id).or_default().can_spend(*amount, *may_overdraw)
        }) {
            return Err(*id);
        }
        if !reserve_other_costs() {
            return Ok(false);
        }
        for &(id, amount) in cost {
            let account = accounts.entry(id).or_default();
            if *may_overdraw {
                account.overdraft_bytes += (amount - account.available).bytes;
            }
            (account.available, account.idle_period_count) = (account.available - amount, 0);
            match account.spent.last_mut() {
                Some((last_number, spent)) if last_number == transaction_number => *spent = *spent + amount,
                _ => account.spent.push((*transaction_number, amount)),
            }
            if account.request.is_none() && !account.available.contains(account.prefetch_level) {
                account.raise_target(account.prefetch_level - account.available);
                send_message(account.start_request(id, QuotaAmount::ZERO, Request::default()).into());
            }
        }
        Ok(true)
    }

    /// `waiter` gets `id` if it is refused, or is dropped when its operation should run again. `reservations` are those of the other
    /// operations.
    #[must_use]
    pub fn add_waiter(
        &mut self,
        id: QuotaId,
        required: QuotaAmount,
        waiter: oneshot::Sender<QuotaId>,
        reservations: impl Iterator<Item = QuotaAmount>,
    ) -> Option<ClientQuotaMessage> {
        let account = self.accounts.get_mut().entry(id).or_default();
        if let Some(request) = &mut account.request {
            request.waiters.push(waiter);
            return None;
        }
        account.raise_target(required - account.available);
        account.retain_reserved_credit(reservations);
        Some(account.start_request(id, required, Request { requester: Some(waiter), ..Request::default() }))
    }

    pub fn apply_answer(&mut self, id: QuotaId, answer: QuotaAnswer) {
        let account = self.accounts.get_mut().entry(id).or_default();
        let Request { waiters, requester } = account.request.take().unwrap_or_default();
        // They run before a refused caller can ask again.
        drop(waiters);
        match answer {
            QuotaAnswer::Granted(amount) => {
                if amount.bytes > 0 {
                    account.overdraft_bytes -= std::mem::take(&mut account.reported_overdraft_bytes);
                }
                account.available = account.available + amount;
                account.target = account.target.combine_fields(account.available, u64::min);
                account.prefetch_level = account.target / 2;
                account.idle_period_count = 0;
            }
            QuotaAnswer::Refused => {
                account.target = QuotaAmount::ZERO;
                if let Some(requester) = requester {
                    requester.send(id).ok();
                }
            }
            QuotaAnswer::Unlimited => {
                self.limited_ids.remove(&id);
                self.accounts.get_mut().remove(&id);
            }
        }
    }

    /// Returns the number of the last uncommitted transaction that changes the usage of `id`.
    pub fn find_last_transaction(&self, id: QuotaId) -> Option<u64> {
        self.accounts.lock().get(&id)?.spent.last().map(|(number, _)| *number)
    }

    /// The revocation is answered once `transaction_count` transactions have committed.
    pub fn revoke_credit(
        &mut self,
        id: QuotaId,
        transaction_count: u64,
        reservations: impl Iterator<Item = QuotaAmount>,
    ) {
        self.limited_ids.insert(id);
        let account = self.accounts.get_mut().entry(id).or_default();
        account.retain_reserved_credit(reservations);
        account.revocation = Some(transaction_count);
    }

    pub fn has_revocation(&self) -> bool {
        self.accounts.lock().values().any(|account| account.revocation.is_some())
    }

    /// Counts `transaction_count` more transactions as committed. Returns the answers to revocations that are due.
    #[must_use]
    pub fn finish_transactions(&mut self, transaction_count: u64) -> Vec<ClientQuotaMessage> {
        self.committed_count += transaction_count;
        let answers = self.accounts.get_mut().iter_mut().filter_map(|(&id, account)| {
            account.spent.retain(|(number, _)| *number >= self.committed_count);
            account.revocation.take_if(|awaited_count| *awaited_count <= self.committed_count)?;
            Some(ClientQuotaMessage::ConfirmRevocation { id, held: account.compute_held_credit() })
        });
        answers.collect()
    }

    /// For a new stream. Earlier requests may be lost, and the leader repeats its revocations.
    pub fn cancel_exchanges(&mut self) {
        for account in self.accounts.get_mut().values_mut() {
            (account.request, account.revocation) = (None, None);
        }
    }

    /// Call it before each lease renewal. Returns the idle credit, so that a client that fails later delays nobody.
    #[must_use]
    pub fn finish_period(&mut self) -> Vec<ClientQuotaMessage> {
        let mut messages = Vec::new();
        self.accounts.get_mut().retain(|&id, account| {
            account.target = account.target / 2;
            account.idle_period_count += 1;
            let is_idle = account.idle_period_count > MAX_IDLE_PERIOD_COUNT
                && account.spent.is_empty()
                && account.request.is_none()
                && account.revocation.is_none();
            if is_idle {
                messages.push(ClientQuotaMessage::ReturnCredit(id));
                *account = Account { overdraft_bytes: account.overdraft_bytes, ..Account::default() };
            }
            !is_idle || account.overdraft_bytes > 0
        });
        messages
    }
}
