//! Credit: the permission to dirty items, without which a client changes nothing (P5).
//!
//! Credit that is outstanding is charged against the free space at its worst-case cost, so an admitted
//! transaction can always commit. Capacity is divided as follows, from the top:
//!
//! 1. The merge reserve and the snapshot reserve, which no commit takes.
//! 2. The delete reserve, which only `CreditKind::Deletes` takes, and up to half of it replays and the reserve of a scheduled snapshot.
//! 3. Headroom that `CreditKind::Data` leaves, so that a write that got its data credit also gets its item credit.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_rpc::messages::{BacklogStatus, Credit, CreditKind, CreditRefusal, ServerMessage};
use logmerge_runtime::Settings;
use logmerge_state::ClusterState;
use tokio::time::Instant;

/// Stored bytes per byte of credit, by kind: an item has a log copy, one refused rewrite and a main tree copy,
/// and a data block has itself and one refused rewrite.
const SPACE_COSTS: [u64; 3] = [3, 2, 3];
const MERGE_RESERVE_PERCENT: u64 = 8;
const MIN_MERGE_RESERVE_BYTES: u64 = 16 << 20;
/// The size of a leaf's entry in a main tree parent, if its key is short.
const PARENT_ENTRY_BYTES: u64 = 56;
const DELETE_RESERVE_PERCENT: u64 = 3;
const MIN_DELETE_RESERVE_BYTES: u64 = 2 << 20;
const ITEM_HEADROOM_BYTES: u64 = 1 << 20;
/// Beyond what it requires, a grant takes at most this fraction of the free space.
const FREE_SPACE_SHARES: u64 = 16;
/// The space that a client's credit can cost, in units of `dirty_limit`: two running commits, the open transaction and an unspent grant.
const MAX_CLIENT_COST_FACTOR: u64 = 4 * SPACE_COSTS[CreditKind::Items as usize];
pub(super) const MAX_CREDIT_BYTES: u64 = 1 << 40;

/// The space that admission keeps free for the output of merge tasks. Half of the capacity holds a copy of the whole tree.
pub(crate) fn compute_merge_reserve(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 100 * MERGE_RESERVE_PERCENT).max(MIN_MERGE_RESERVE_BYTES).min(capacity_bytes / 2)
}

/// The space that merging can use up because snapshots keep the nodes that it replaces. Until the next snapshot is merged, that is
/// what the newest merged one shares with the main tree. Each pending one will then share a whole tree.
pub(crate) fn compute_snapshot_reserve(state: &ClusterState) -> u64 {
    state
        .get_shared_tree_bytes()
        .saturating_add(state.compute_pending_tree_bytes())
        .min(state.get_capacity_bytes())
}

/// The used bytes and the snapshot reserve. A merge of the same items does not raise their sum.
pub(crate) fn compute_claimed_bytes(state: &ClusterState) -> u64 {
    state.get_used_bytes() + compute_snapshot_reserve(state)
}

/// The most bytes of one parent's leaves. They are spliced together, so their copies must fit beside them.
pub(super) fn compute_parent_leaf_bytes(settings: &Settings) -> u64 {
    settings.main_parent_size.as_u64() / PARENT_ENTRY_BYTES * settings.main_leaf_size.as_u64()
}

/// The most stored bytes of one cut's trees, so that a round of one cut fits in the merge reserve. A cut has at least
/// one commit, so this is also the most item credit that one client holds.
pub(crate) fn compute_cut_limit(capacity_bytes: u64) -> u64 {
    compute_merge_reserve(capacity_bytes) / 4
}

/// The figures that admission depends on.
#[derive(Clone, Default)]
pub(super) struct ClusterLoad {
    pub backlog: BacklogStatus,
    pub used_bytes: u64,
    /// The usage that the fullest store reports, scaled to `capacity_bytes`. It exceeds `used_bytes` if the stores
    /// are filled unevenly, or hold blocks that are unpublished, freed but not yet dropped, or kept for `fsck`.
    pub stored_bytes: u64,
    pub capacity_bytes: u64,
    /// See [`compute_parent_leaf_bytes`].
    pub parent_leaf_bytes: u64,
    /// See [`compute_snapshot_reserve`].
    pub snapshot_bytes: u64,
    /// The least reserve of a schedule's next snapshot. Only deletes may take its space, so that a full file system stops no schedule.
    pub next_snapshot_bytes: u64,
    pub is_merge_paused: bool,
}

/// Returns the space for file data according to the replicated state, without the stores' reports.
pub(crate) fn compute_available_bytes(state: &ClusterState, settings: &Settings) -> u64 {
    ClusterLoad::new(state, compute_parent_leaf_bytes(settings)).get_available_bytes(CreditKind::Data)
}

impl ClusterLoad {
    /// Without the stores' reports.
    pub fn new(state: &ClusterState, parent_leaf_bytes: u64) -> Self {
        Self {
            parent_leaf_bytes,
            backlog: state.get_backlog_status(),
            used_bytes: state.get_used_bytes(),
            stored_bytes: 0,
            capacity_bytes: state.get_capacity_bytes(),
            snapshot_bytes: compute_snapshot_reserve(state),
            next_snapshot_bytes: if state.snapshots.has_started_schedule() {
                state.get_main_tree_bytes()
            } else {
                0
            },
            is_merge_paused: state.is_merge_paused(),
        }
    }

    fn get_unmerged_bytes(&self) -> u64 {
        self.backlog.bytes + self.backlog.active_bytes
    }

    pub fn compute_delete_reserve(&self) -> u64 {
        (self.capacity_bytes / 100 * DELETE_RESERVE_PERCENT)
            .max(MIN_DELETE_RESERVE_BYTES)
            .min(self.capacity_bytes / 16)
    }

    /// Space for new changes, once the reserves and the main tree copy of the backlog are set aside.
    pub fn get_available_bytes(&self, kind: CreditKind) -> u64 {
        let delete_reserve = self.compute_delete_reserve();
        let splice_bytes = compute_cut_limit(self.capacity_bytes) + self.parent_leaf_bytes;
        let merge_reserve =
            compute_merge_reserve(self.capacity_bytes).max(splice_bytes.min(self.capacity_bytes / 2));
        let item_reserve = delete_reserve
            + self.get_unmerged_bytes()
            + self.next_snapshot_bytes.saturating_sub(self.snapshot_bytes);
        let reserved_bytes = match kind {
            CreditKind::Deletes => 0,
            CreditKind::Items => item_reserve,
            CreditKind::Data => item_reserve + ITEM_HEADROOM_BYTES,
        };
        self.capacity_bytes
            .saturating_sub(self.used_bytes.max(self.stored_bytes) + merge_reserve + reserved_bytes)
            .saturating_sub(self.snapshot_bytes)
    }

    /// 0 up to the soft limits, and 1 from the first hard limit.
    fn compute_backlog_pressure(&self, settings: &Settings) -> f64 {
        let index_limit = settings.log_index_limit.as_u64();
        [
            (self.backlog.trees, settings.backlog_soft_trees, settings.backlog_hard_trees),
            (
                self.get_unmerged_bytes(),
                settings.backlog_soft_bytes.as_u64(),
                settings.backlog_hard_bytes.as_u64(),
            ),
            (self.backlog.index_bytes, index_limit / 2, index_limit),
        ]
        .into_iter()
        .map(|(value, soft, hard)| match value {
            _ if value >= hard => 1.0,
            _ if value <= soft => 0.0,
            _ => (value - soft) as f64 / (hard - soft) as f64,
        })
        .fold(0.0, f64::max)
    }
}

pub(super) struct CreditRequest {
    pub client_id: ClientId,
    pub kind: CreditKind,
    pub required_bytes: u64,
    pub desired_bytes: u64,
    pub is_replay: bool,
    pub received_at: Duration,
}

#[derive(Default)]
struct Account {
    credit: Credit,
    /// `RevokeCredit` has been sent since the last grant.
    is_revoked: bool,
    /// The last grant is not revoked before this time. The client would otherwise return it unused, while its
    /// operation waits for a lock or for another kind of credit.
    revocable_at: Duration,
    /// Since when another client's request may have needed the space of this revoked credit.
    awaited_since: Option<Duration>,
}

impl Account {
    fn owes_credit(&self) -> bool {
        self.is_revoked && self.credit != Credit::default()
    }

    /// Returns whether `RevokeCredit` must be sent.
    fn start_revocation(&mut self, now: Duration) -> bool {
        self.credit != Credit::default()
            && now >= self.revocable_at
            && !std::mem::replace(&mut self.is_revoked, true)
    }
}

fn compute_space_cost(credit: &Credit) -> u64 {
    credit.iter().zip(SPACE_COSTS).map(|(bytes, cost)| bytes * cost).sum()
}

pub(super) struct Admission {
    settings: Settings,
    accounts: BTreeMap<ClientId, Account>,
    /// The space cost of all accounts.
    outstanding_bytes: u64,
    /// The clients that may hold credit of an earlier leader.
    pub unreported_client_count: u64,
    /// In this tick, a request did not fit beside the credit that those clients may hold.
    pub is_waiting_for_reports: bool,
    /// In this tick, a request did not fit in the free space.
    pub is_short_of_space: bool,
    /// Until then, orphans whose deletion a client has delayed may give space back.
    orphan_deletion_deadline: Duration,
    pending: Vec<CreditRequest>,
    /// The clients whose requests, in this tick, would have fit without the outstanding credit.
    space_waiter_ids: Vec<ClientId>,
    /// When slow stores or a store outage last delayed the return of revoked credit.
    delay_time: Duration,
    pub messages: Vec<(ClientId, ServerMessage)>,
    /// Set when an immediate merge round would let requests through.
    pub is_merge_requested: bool,
    /// When space was last short, so that the stores should drop the dead blocks that they keep for `fsck`.
    pub space_request_time: Option<Instant>,
    pub throttled_count: u64,
}

impl Admission {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            accounts: BTreeMap::new(),
            outstanding_bytes: 0,
            unreported_client_count: 0,
            is_waiting_for_reports: false,
            is_short_of_space: false,
            orphan_deletion_deadline: Duration::ZERO,
            pending: Vec::new(),
            space_waiter_ids: Vec::new(),
            delay_time: Duration::ZERO,
            messages: Vec::new(),
            is_merge_requested: false,
            space_request_time: None,
            throttled_count: 0,
        }
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.pending.retain(|request| request.client_id != client_id);
        self.outstanding_bytes -=
            compute_space_cost(&self.accounts.remove(&client_id).unwrap_or_default().credit);
    }

    pub fn replace_client(&mut self, client_id: ClientId, credit: Credit) {
        // Reconnecting does not extend the deadline.
        let awaited_since = self.accounts.get(&client_id).and_then(|account| account.awaited_since);
        self.remove_client(client_id);
        self.outstanding_bytes += compute_space_cost(&credit);
        self.accounts.insert(client_id, Account { credit, awaited_since, ..Account::default() });
    }

    pub fn return_credit(&mut self, client_id: ClientId, returned: Credit) {
        let credit = &mut self.accounts.entry(client_id).or_default().credit;
        self.outstanding_bytes -= compute_space_cost(credit);
        *credit = std::array::from_fn(|index| credit[index].saturating_sub(returned[index]));
        self.outstanding_bytes += compute_space_cost(credit);
    }

    /// Restarts the timeouts of the requests that wait for the credit of a client for which `is_delayed` holds.
    pub fn restart_request_timeouts(&mut self, now: Duration, is_delayed: impl Fn(ClientId) -> bool) {
        if self.iter_awaited_clients().any(&is_delayed) {
            self.delay_time = now;
        }
        let delayed = self.accounts.iter_mut().filter(|(client_id, _)| is_delayed(**client_id));
        delayed.flat_map(|(_, account)| &mut account.awaited_since).for_each(|time| *time = now);
    }

    /// An unresponsive client delays the deletion of an orphan. A request that lacks space then waits for its fence and a merge.
    pub fn record_blocked_deletion(&mut self, now: Duration) {
        self.orphan_deletion_deadline = now + self.settings.lease * 2;
    }

    pub fn request_credit(&mut self, request: CreditRequest, load: &ClusterLoad) {
        self.throttled_count += u64::from(load.compute_backlog_pressure(&self.settings) > 0.0);
        self.pending.retain(|other| (other.client_id, other.kind) != (request.client_id, request.kind));
        if !self.try_answer(&request, load, request.received_at) {
            self.pending.push(request);
        }
    }

    /// Answers the delayed requests that are due, and revokes credit that the cluster can no longer honor.
    pub fn advance_time(&mut self, load: &ClusterLoad, now: Duration) {
        let pressure = load.compute_backlog_pressure(&self.settings);
        // Small commits write more bytes of tree nodes than their credit, so space can shrink without a request.
        if pressure >= 1.0 || !self.can_honor_credit(load) {
            self.revoke_all_credit(now);
        }
        // Merge rounds add dead blocks also while no client asks for credit.
        if load.get_available_bytes(CreditKind::Deletes) == 0 {
            self.space_request_time = Some(Instant::now());
        }
        self.is_merge_requested |= pressure > 0.0 && !load.is_merge_paused;
        self.space_waiter_ids.clear();
        self.is_waiting_for_reports = false;
        self.is_short_of_space = false;
        let mut pending = std::mem::take(&mut self.pending);
        pending.retain(|request| !self.try_answer(request, load, now));
        self.pending = pending;
        for (client_id, account) in &mut self.accounts {
            let is_awaited = account.owes_credit() && self.space_waiter_ids.iter().any(|id| id != client_id);
            account.awaited_since = is_awaited.then(|| account.awaited_since.unwrap_or(now));
        }
    }

    pub fn can_honor_credit(&self, load: &ClusterLoad) -> bool {
        self.outstanding_bytes <= load.get_available_bytes(CreditKind::Items)
    }

    fn revoke_all_credit(&mut self, now: Duration) {
        for (client_id, account) in &mut self.accounts {
            if account.start_revocation(now) {
                self.messages.push((*client_id, ServerMessage::RevokeCredit));
            }
        }
    }

    fn try_answer(&mut self, request: &CreditRequest, load: &ClusterLoad, now: Duration) -> bool {
        let Some(result) = self.decide_request(request, load, now.saturating_sub(request.received_at)) else {
            return false;
        };
        if let Ok(granted_bytes) = result {
            let account = self.accounts.entry(request.client_id).or_default();
            account.credit[request.kind as usize] += granted_bytes;
            account.is_revoked = false;
            account.revocable_at = now + self.settings.lease / 50;
            self.outstanding_bytes += granted_bytes * SPACE_COSTS[request.kind as usize];
        } else {
            tracing::debug!(
                target: logmerge_state::EVENT_TARGET,
                event = "credit_refused",
                client_id = request.client_id.0,
                is_retryable = result == Err(CreditRefusal::BacklogFull),
                is_backlog_full = load.compute_backlog_pressure(&self.settings) >= 1.0,
                demanded_bytes = load.used_bytes.max(load.stored_bytes)
                    + load.get_unmerged_bytes()
                    + load.snapshot_bytes
                    + self.outstanding_bytes
                    + request.required_bytes * SPACE_COSTS[request.kind as usize],
                capacity_bytes = load.capacity_bytes,
            );
        }
        self.messages.push((request.client_id, ServerMessage::Credit { kind: request.kind, result }));
        true
    }

    /// Returns `None` if the request, which has waited for `waited`, must wait longer.
    fn decide_request(
        &mut self,
        request: &CreditRequest,
        load: &ClusterLoad,
        waited: Duration,
    ) -> Option<Result<u64, CreditRefusal>> {
        let lease = self.settings.lease;
        let pressure = load.compute_backlog_pressure(&self.settings);
        if waited < (lease / 10).mul_f64(pressure * pressure) {
            return None;
        }
        if pressure >= 1.0 {
            return Some(Err(CreditRefusal::BacklogFull));
        }

        let mut allowed_bytes = u64::MAX;
        if request.kind == CreditKind::Items {
            let account = self.accounts.entry(request.client_id).or_default();
            let held_bytes = account.credit[CreditKind::Items as usize];
            allowed_bytes = compute_cut_limit(load.capacity_bytes).saturating_sub(held_bytes);
            if held_bytes > 0 && request.required_bytes > allowed_bytes {
                // The revocation makes the client commit.
                if account.start_revocation(request.received_at + waited) {
                    self.messages.push((request.client_id, ServerMessage::RevokeCredit));
                }
                return None;
            }
        }

        let cost = SPACE_COSTS[request.kind as usize];
        let unreported_bytes =
            self.unreported_client_count * MAX_CLIENT_COST_FACTOR * self.settings.dirty_limit.as_u64();
        let available_bytes = load.get_available_bytes(request.kind).saturating_sub(unreported_bytes);
        let affordable_bytes = available_bytes.saturating_sub(self.outstanding_bytes) / cost;
        if request.required_bytes <= affordable_bytes {
            let backlog_share = match request.kind {
                CreditKind::Data => u64::MAX,
                _ => {
                    (self.settings.backlog_hard_bytes.as_u64() - load.get_unmerged_bytes())
                        / self.accounts.len().max(1) as u64
                }
            };
            let limit_bytes = request
                .desired_bytes
                .min(affordable_bytes / FREE_SPACE_SHARES)
                .min(backlog_share)
                .min(allowed_bytes);
            return Some(Ok(request.required_bytes.max((limit_bytes as f64 * (1.0 - pressure)) as u64)));
        }

        // Other clients have taken the space of the credit that a fence has freed.
        let replay_bytes = (load.get_available_bytes(CreditKind::Deletes))
            .saturating_sub(load.compute_delete_reserve() / 2 + load.get_unmerged_bytes());
        if request.is_replay
            && request.required_bytes * cost + self.outstanding_bytes + unreported_bytes <= replay_bytes
        {
            return Some(Ok(request.required_bytes));
        }

        // Those clients report or are fenced within 1.1 leases.
        if unreported_bytes > 0 {
            self.is_waiting_for_reports = true;
            return None;
        }

        // Idle credit, uncommitted deletes, unmerged trees and dead blocks may each give space back.
        self.is_short_of_space = true;
        self.space_request_time = Some(Instant::now());
        self.revoke_all_credit(request.received_at + waited);
        let can_merge = load.get_unmerged_bytes() > 0 && !load.is_merge_paused;
        self.is_merge_requested |= can_merge;
        if request.kind == CreditKind::Deletes {
            // With nothing left to reclaim, one delete at a time borrows from the merge reserve.
            let is_idle =
                load.get_unmerged_bytes() == 0 && (self.outstanding_bytes == 0 || waited >= lease / 2);
            return if is_idle {
                Some(Ok(request.required_bytes))
            } else {
                (waited >= lease).then_some(Err(CreditRefusal::BacklogFull))
            };
        }
        let mergeable_bytes = if can_merge { 2 * load.get_unmerged_bytes() } else { 0 };
        // The blocks of a running commit count both as stored and as credit, so only its end shows whether space is short.
        let stored_bytes = load.stored_bytes.saturating_sub(self.outstanding_bytes);
        let awaits_orphans = request.received_at + waited < self.orphan_deletion_deadline;
        let may_fit = awaits_orphans
            || request.required_bytes * cost
                <= ClusterLoad { stored_bytes, ..load.clone() }.get_available_bytes(request.kind)
                    + mergeable_bytes;
        if may_fit {
            self.space_waiter_ids.push(request.client_id);
            if self.delay_time > request.received_at
                && request.received_at + waited < self.delay_time + lease * 3
            {
                return None;
            }
        }
        // A holder that misses its deadline is fenced within two leases.
        let timeout = if may_fit { lease * 3 } else { lease };
        let is_settled = !awaits_orphans
            && self.outstanding_bytes == 0
            && !can_merge
            && load.stored_bytes <= load.used_bytes;
        (is_settled || waited >= timeout).then_some(Err(CreditRefusal::NoSpace))
    }

    /// Returns the client whose request has waited longest, while space is short.
    pub fn find_client_without_space(&self) -> Option<ClientId> {
        self.pending.first().filter(|_| self.is_short_of_space).map(|request| request.client_id)
    }

    /// The clients that were asked to return credit for which requests are waiting.
    pub fn iter_awaited_clients(&self) -> impl Iterator<Item = ClientId> {
        let accounts = self.accounts.iter().take_while(|_| !self.pending.is_empty());
        accounts.filter(|(_, account)| account.owes_credit()).map(|(client_id, _)| *client_id)
    }

    /// The clients whose credit may keep another client from fitting, each with the start of its deadline.
    pub fn iter_deadlines(&self) -> impl Iterator<Item = (ClientId, Duration)> {
        self.accounts.iter().filter_map(|(client_id, account)| Some((*client_id, account.awaited_since?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn create_load(used_bytes: u64, trees: u64) -> ClusterLoad {
        let backlog = BacklogStatus { trees, ..BacklogStatus::default() };
        ClusterLoad { backlog, used_bytes, capacity_bytes: 1000 * MIB, ..ClusterLoad::default() }
    }

    fn create_request(client: u64, kind: CreditKind, required_bytes: u64) -> CreditRequest {
        CreditRequest {
            client_id: ClientId(client),
            kind,
            required_bytes,
            desired_bytes: 4 * MIB,
            is_replay: false,
            received_at: Duration::ZERO,
        }
    }

    fn take_results(admission: &mut Admission) -> Vec<Result<u64, CreditRefusal>> {
        let get_result = |(_, message)| match message {
            ServerMessage::Credit { result, .. } => Some(result),
            _ => None,
        };
        admission.messages.drain(..).filter_map(get_result).collect()
    }

    #[test]
    fn credit_shrinks_between_the_limits_and_is_refused_at_the_hard_limit() {
        for (trees, expected) in
            [(6_000, Ok(4 * MIB)), (9_000, Ok(2 * MIB)), (12_000, Err(CreditRefusal::BacklogFull))]
        {
            let (mut admission, load) = (Admission::new(Settings::default()), create_load(0, trees));
            admission.request_credit(create_request(1, CreditKind::Items, 100), &load);
            assert_eq!(admission.pending.len() as u64, admission.throttled_count);
            assert_eq!(admission.throttled_count, u64::from(trees > 6_000));
            admission.advance_time(&load, Duration::from_secs(1));
            assert_eq!(take_results(&mut admission), [expected]);
        }
    }

    #[test]
    fn idle_credit_is_reclaimed_instead_of_reporting_no_space() {
        let (mut admission, load) = (Admission::new(Settings::default()), create_load(0, 0));
        admission.replace_client(ClientId(1), [0, 500 * MIB, 0]);
        admission.request_credit(create_request(2, CreditKind::Data, MIB), &load);
        assert_eq!(admission.messages, [(ClientId(1), ServerMessage::RevokeCredit)]);
        assert_eq!(admission.iter_awaited_clients().collect::<Vec<_>>(), [ClientId(1)]);
        admission.return_credit(ClientId(1), [0, 500 * MIB, 0]);
        admission.advance_time(&load, Duration::from_millis(100));
        assert_eq!(take_results(&mut admission), [Ok(4 * MIB)]);
    }

    #[test]
    fn delayed_commit_postpones_no_space_only_if_the_request_may_fit() {
        for (used_bytes, expected) in [(800 * MIB, None), (900 * MIB, Some(Err(CreditRefusal::NoSpace)))] {
            let (mut admission, load) = (Admission::new(Settings::default()), create_load(used_bytes, 0));
            admission.replace_client(ClientId(1), [0, 50 * MIB, 0]);
            admission.request_credit(create_request(2, CreditKind::Data, MIB), &load);
            let now = Settings::default().lease * 10;
            admission.restart_request_timeouts(now, |_| true);
            admission.advance_time(&load, now);
            assert_eq!(take_results(&mut admission).pop(), expected);
        }
    }

    #[test]
    fn replay_takes_at_most_half_of_the_delete_reserve() {
        let (mut admission, load) = (Admission::new(Settings::default()), create_load(890 * MIB, 0));
        for client in [1, 2] {
            let request =
                CreditRequest { is_replay: true, ..create_request(client, CreditKind::Data, 5 * MIB) };
            admission.request_credit(request, &load);
        }
        admission.advance_time(&load, Settings::default().lease);
        assert_eq!(take_results(&mut admission), [Ok(5 * MIB), Err(CreditRefusal::NoSpace)]);
    }

    #[test]
    fn full_file_system_refuses_growth_and_admits_deletes() {
        for used_bytes in [900 * MIB, 990 * MIB] {
            let (mut admission, load) = (Admission::new(Settings::default()), create_load(used_bytes, 0));
            admission.request_credit(create_request(1, CreditKind::Items, 100), &load);
            admission.request_credit(create_request(1, CreditKind::Deletes, 100), &load);
            assert!(matches!(take_results(&mut admission)[..], [Err(CreditRefusal::NoSpace), Ok(100..)]));
        }
    }
}
