//! Scheduling policy: what a round takes, how much space it may use, and when to retry, duplicate and splice.

use std::time::Duration;

use logmerge_format::Version;
use logmerge_rpc::messages::RewritePolicy;
use logmerge_runtime::Settings;

use crate::ClusterState;
use crate::session::{compute_claimed_bytes, compute_merge_reserve};

/// A round takes no further cut once it has this many trees or bytes. The limits bound the planner's memory and
/// the time until the first trees retire.
const MAX_ROUND_TREES: u64 = 4096;
const MAX_ROUND_ITEM_BYTES: u64 = 32 << 30;
/// Commits queue behind a retirement, for 1 to 2 µs per tree.
const MAX_RETIREMENT_STEPS: u64 = 8;

/// Bounds the frees of one command: 64 parents of about 300 leaves are about 400 KiB of block references.
pub(super) const MAX_SPLICE_PARENTS: usize = 64;
/// After this many failed attempts of one task the round is planned again, which frees all unspliced output and
/// rebuilds the intermediate trees. Stores do not repair either, since they are unpublished.
pub(super) const MAX_TASK_FAILURES: u32 = 5;
/// The worker of a busy mount gets little CPU time. If one in 20 is starved, a round of 500 tasks waits for one in 70%
/// of the rounds with two attempts for each task, and in 0.3% with four.
pub(super) const MAX_RUNNING_ATTEMPTS: usize = 4;

fn compute_free_bytes(state: &ClusterState) -> u64 {
    state.get_capacity_bytes().saturating_sub(compute_claimed_bytes(state))
}

/// Returns the last cut of the round to run now, if any.
pub(super) fn select_round(state: &ClusterState) -> Option<u64> {
    // The round of a scheduled snapshot may have no due cut.
    (state.has_due_cuts() || state.round.get_cut_number().is_some()).then(|| select_last_cut(state))?
}

/// Returns the last cut of a round that takes the place of a routine cut and its round, so that a scheduled snapshot adds neither.
pub(super) fn select_snapshot_round(state: &ClusterState) -> Option<u64> {
    let is_last_cut = state.snapshots.find_first_pending_cut() == Some(state.last_cut_number());
    select_last_cut(state).filter(|cut_number| is_last_cut && *cut_number == state.last_cut_number())
}

fn select_last_cut(state: &ClusterState) -> Option<u64> {
    if state.is_merge_paused() {
        return None;
    }
    let max_cut_number = state.snapshots.find_first_pending_cut().unwrap_or(u64::MAX);
    // Trees are freed only when their round ends, so their main tree copies must fit beside them.
    let max_stored_bytes = compute_free_bytes(state) / 2;
    let (mut tree_count, mut item_bytes, mut stored_bytes) = (0, 0u64, 0u64);
    let cuts = state.get_cuts().take_while(|cut| {
        stored_bytes = stored_bytes.saturating_add(cut.totals.stored_bytes);
        let has_capacity = tree_count < MAX_ROUND_TREES
            && item_bytes < MAX_ROUND_ITEM_BYTES
            && (tree_count == 0 || stored_bytes <= max_stored_bytes);
        tree_count += cut.totals.tree_count;
        item_bytes = item_bytes.saturating_add(cut.totals.item_bytes);
        has_capacity && cut.cut_number <= max_cut_number
    });
    state.round.get_cut_number().or_else(|| cuts.last().map(|cut| cut.cut_number))
}

/// Divides the round up to `cut_number` into steps of about equal tree counts, and returns the last cut of each.
pub(super) fn plan_retirement(state: &ClusterState, cut_number: u64) -> Vec<u64> {
    let list_cuts = || state.get_cuts().take_while(|cut| cut.cut_number <= cut_number);
    let step_tree_count =
        list_cuts().map(|cut| cut.totals.tree_count).sum::<u64>().div_ceil(MAX_RETIREMENT_STEPS);
    let (mut cut_numbers, mut tree_count) = (Vec::new(), 0);
    for cut in list_cuts() {
        tree_count += cut.totals.tree_count;
        if tree_count >= step_tree_count || cut.cut_number == cut_number {
            cut_numbers.push(cut.cut_number);
            tree_count = 0;
        }
    }
    cut_numbers
}

/// Returns the time between the task starts of a round that nothing waits for.
///
/// A cluster has about as many workers as a round has tasks. Started at once, they would saturate the stores for seconds,
/// and delay every commit meanwhile. Spread over most of `cut_interval`, they still end before the next cut.
pub(super) fn compute_task_interval(cut_interval: Duration, task_count: usize) -> Duration {
    /// So that a round of few tasks, which are no burden, ends soon.
    const MAX_TASK_INTERVAL: Duration = Duration::from_millis(100);
    (cut_interval * 3 / 4).div_f64(task_count.max(1) as f64).min(MAX_TASK_INTERVAL)
}

/// Whether to trade space for less merge traffic, by later rewrites and longer rounds. That needs busy stores that are at
/// most half full. Since it doubles the next round, it ends only at half of the load at which it starts.
pub(super) fn should_save_traffic(state: &ClusterState, settings: &Settings) -> bool {
    /// For each byte of items, the stores transfer about 20 bytes on `churn`.
    const BUSY_STORE_ITEM_BYTES_PER_SECOND: f64 = 1e6;
    let store_seconds =
        state.cluster_map().store_addresses.len() as f64 * settings.merge_interval.as_secs_f64();
    state.unmerged_totals().stored_bytes as f64 >= store_seconds * BUSY_STORE_ITEM_BYTES_PER_SECOND
        && compute_claimed_bytes(state) <= state.get_capacity_bytes() / 2
        && state.get_backlog_status().index_bytes <= settings.log_index_limit.as_u64() / 16
}

/// The policy while [`should_save_traffic`] holds. With either one, removed items take at most a quarter of the capacity.
pub(super) fn select_busy_rewrite_policy(state: &ClusterState, version: Version) -> RewritePolicy {
    if version >= Version::MASKED_LEAVES && compute_claimed_bytes(state) <= state.get_capacity_bytes() / 3 {
        RewritePolicy::MinimizeWrites(())
    } else {
        RewritePolicy::SaveWrites
    }
}

pub(super) fn is_reserve_in_use(state: &ClusterState) -> bool {
    compute_free_bytes(state) < compute_merge_reserve(state.get_capacity_bytes())
}

/// The space for copies that admission does not charge: rewritten leaves, duplicate attempts and intermediate
/// trees. The other half of the reserve covers splices, and freed blocks that the stores have not dropped yet.
pub(super) fn compute_space_budget(state: &ClusterState) -> u64 {
    let reserve_bytes = compute_merge_reserve(state.get_capacity_bytes());
    let committed_bytes =
        compute_claimed_bytes(state) + state.unmerged_totals().written_bytes + reserve_bytes;
    reserve_bytes.min(compute_free_bytes(state)) / 2
        + state.get_capacity_bytes().saturating_sub(committed_bytes) / 4
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Timeouts {
    /// An attempt expires this long after its last report.
    pub lease: Duration,
}

impl Timeouts {
    /// The period of the scheduler's timers.
    pub fn get_tick_interval(self) -> Duration {
        self.lease / 20
    }

    /// Below `worker_lease`, after which the worker would resend its poll.
    pub fn get_poll_timeout(self, worker_lease: Duration) -> Duration {
        self.lease.min(worker_lease) * 4 / 5
    }

    pub fn get_retry_delay(self, failure_count: u32) -> Duration {
        self.lease / 40 * (1 << failure_count.min(MAX_TASK_FAILURES))
    }

    /// The age at which the newest of a task's `running_count` attempts is slow, given the mean duration of the
    /// completed attempts in its plan. It doubles with each attempt, since the task may just be large.
    pub fn get_duplicate_delay(self, mean_duration: Option<Duration>, running_count: usize) -> Duration {
        let first_delay =
            mean_duration.map_or(self.lease / 4, |duration| (4 * duration).max(self.lease / 10));
        first_delay * (1 << (running_count - 1))
    }
}
