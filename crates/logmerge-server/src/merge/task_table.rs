//! The tasks of one plan and their attempts. Does no I/O.
//!
//! - A task has at most `MAX_RUNNING_ATTEMPTS` running attempts. The first result wins, and ends the others.
//! - Every attempt that ends without a result in the table is returned once by `take_abandoned_attempts`.
//! - Tasks start in key order, so few parents are started and unspliced. Each is charged its stored bytes, the
//!   most that its rewritten leaves can take. One parent may always be started, so a round always advances.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use imbl::OrdSet;
use logmerge_format::{AttemptId, BlockId, KeyRange, NodeRef};
use logmerge_merge::{ParentPlan, PlannedTask};
use logmerge_rpc::messages::{AttemptResult, MergeTarget, MergeTask, RewritePolicy};
use tokio::time::Instant;

use super::policy::{MAX_RUNNING_ATTEMPTS, MAX_SPLICE_PARENTS, Timeouts};

struct ParentEntry {
    node: Option<NodeRef>,
    input_range: KeyRange,
    task_indexes: Range<usize>,
    result_count: usize,
    is_started: bool,
}

impl ParentEntry {
    fn get_stored_bytes(&self) -> u64 {
        self.node.map_or(0, |node| node.stored_bytes)
    }
}

struct TaskEntry {
    planned: PlannedTask,
    parent_index: usize,
    running_ids: Vec<AttemptId>,
    result: Option<(AttemptId, AttemptResult)>,
    attempt_count: u32,
    failure_count: u32,
}

struct RunningAttempt {
    task_index: usize,
    start_time: Instant,
    report_time: Instant,
    /// Nonzero for a duplicate.
    charged_bytes: u64,
}

/// A parent whose tasks all have results.
pub(super) struct CompletedParent {
    index: usize,
    pub node: Option<NodeRef>,
    pub input_range: KeyRange,
    /// In task order.
    pub results: Vec<(AttemptId, AttemptResult)>,
}

#[derive(Default)]
pub(super) struct TaskTable {
    input_roots: Vec<NodeRef>,
    parents: Vec<ParentEntry>,
    tasks: Vec<TaskEntry>,
    running_attempts: BTreeMap<AttemptId, RunningAttempt>,
    /// Tasks with no result and no running attempt.
    queued_tasks: BTreeSet<usize>,
    /// Failed tasks, by the time at which they are queued again.
    delayed_tasks: BTreeSet<(Instant, usize)>,
    /// Tasks whose newest running attempt is slow.
    slow_tasks: BTreeSet<usize>,
    completed_parents: BTreeSet<usize>,
    /// Whether a completed parent has waited since before the last tick.
    is_splice_due: bool,
    unspliced_parent_count: usize,
    pinned_parents: OrdSet<BlockId>,
    charged_bytes: u64,
    completed_count: u32,
    /// Of the completed attempts.
    total_duration: Duration,
    abandoned_attempts: Vec<(AttemptId, &'static str)>,
    /// `None` if each task starts as soon as a worker is idle.
    pub pacing: Option<Pacing>,
    pub rewrite_policy: RewritePolicy,
}

#[derive(Clone, Copy)]
pub(super) struct Pacing {
    pub start_time: Instant,
    pub task_interval: Duration,
}

impl TaskTable {
    pub fn new(parents: Vec<ParentPlan>, input_roots: Vec<NodeRef>) -> Self {
        let mut table = Self { input_roots, unspliced_parent_count: parents.len(), ..Self::default() };
        for (parent_index, ParentPlan { parent: node, input_range, tasks }) in parents.into_iter().enumerate()
        {
            let task_indexes = table.tasks.len()..table.tasks.len() + tasks.len();
            table.tasks.extend(tasks.into_iter().map(|planned| TaskEntry {
                planned,
                parent_index,
                running_ids: Vec::new(),
                result: None,
                attempt_count: 0,
                failure_count: 0,
            }));
            table.pinned_parents.extend(node.map(|node| node.block.id));
            table.parents.push(ParentEntry {
                node,
                input_range,
                task_indexes,
                result_count: 0,
                is_started: false,
            });
        }
        table.queued_tasks = (0..table.tasks.len()).collect();
        table
    }

    pub fn is_finished(&self) -> bool {
        self.unspliced_parent_count == 0
    }

    pub fn count_queued_tasks(&self) -> usize {
        self.queued_tasks.len()
    }

    /// The unspliced parents.
    pub fn get_pinned_parents(&self) -> OrdSet<BlockId> {
        self.pinned_parents.clone()
    }

    /// The space that another attempt of the task would add to `charged_bytes`.
    fn compute_charge(&self, task_index: usize) -> u64 {
        let task = &self.tasks[task_index];
        let parent = &self.parents[task.parent_index];
        match (parent.is_started, task.running_ids.is_empty()) {
            (false, _) => parent.get_stored_bytes(),
            (true, true) => 0,
            (true, false) => parent.get_stored_bytes() + task.planned.input_bytes,
        }
    }

    /// Returns the index of the task to give to the next idle worker.
    pub fn select_task(&self, budget_bytes: u64) -> Option<usize> {
        let fits_budget = |task_index: &usize| {
            let charge_bytes = self.compute_charge(*task_index);
            charge_bytes == 0 || self.charged_bytes + charge_bytes <= budget_bytes
        };
        let queued_index =
            self.queued_tasks.first().copied().filter(|index| self.charged_bytes == 0 || fits_budget(index));
        queued_index.or_else(|| self.slow_tasks.first().copied().filter(fits_budget))
    }

    /// Returns the time at which the task is due, if that is after `now`.
    pub fn get_start_time(&self, task_index: usize, now: Instant) -> Option<Instant> {
        let Pacing { start_time, task_interval } = self.pacing?;
        Some(start_time + task_interval * task_index as u32).filter(|time| *time > now)
    }

    /// Every second attempt prefers a mount's worker, because all workers of one kind may share a fault.
    pub fn prefers_dedicated_worker(&self, task_index: usize) -> bool {
        self.tasks[task_index].attempt_count.is_multiple_of(2)
    }

    pub fn start_attempt(&mut self, task_index: usize, attempt_id: AttemptId, now: Instant) -> MergeTask {
        let charge_bytes = self.compute_charge(task_index);
        self.charged_bytes += charge_bytes;
        self.queued_tasks.remove(&task_index);
        self.slow_tasks.remove(&task_index);
        let task = &mut self.tasks[task_index];
        task.running_ids.push(attempt_id);
        task.attempt_count += 1;
        let was_parent_started = std::mem::replace(&mut self.parents[task.parent_index].is_started, true);
        let charged_bytes = if was_parent_started { charge_bytes } else { 0 };
        let attempt = RunningAttempt { task_index, start_time: now, report_time: now, charged_bytes };
        self.running_attempts.insert(attempt_id, attempt);
        MergeTask { rewrite_policy: self.rewrite_policy, ..task.planned.to_merge_task(&self.input_roots) }
    }

    /// Renews the attempt's lease and returns its target, or returns `None` if it is not running.
    pub fn renew_attempt(&mut self, attempt_id: AttemptId, now: Instant) -> Option<&MergeTarget> {
        let attempt = self.running_attempts.get_mut(&attempt_id)?;
        attempt.report_time = now;
        Some(&self.tasks[attempt.task_index].planned.target)
    }

    fn remove_attempt(&mut self, attempt_id: AttemptId) -> RunningAttempt {
        let attempt = self.running_attempts.remove(&attempt_id).expect("the attempt is running");
        self.charged_bytes -= attempt.charged_bytes;
        self.tasks[attempt.task_index].running_ids.retain(|id| *id != attempt_id);
        self.slow_tasks.remove(&attempt.task_index);
        attempt
    }

    /// Returns the index of the attempt's task.
    fn abandon_attempt(&mut self, attempt_id: AttemptId, reason: &'static str) -> usize {
        self.abandoned_attempts.push((attempt_id, reason));
        self.remove_attempt(attempt_id).task_index
    }

    /// Records the result of a running attempt.
    pub fn complete_attempt(&mut self, attempt_id: AttemptId, result: AttemptResult, now: Instant) {
        let RunningAttempt { task_index, start_time, .. } = self.remove_attempt(attempt_id);
        self.completed_count += 1;
        self.total_duration += now - start_time;
        while let Some(&other_id) = self.tasks[task_index].running_ids.first() {
            self.abandon_attempt(other_id, "superseded");
        }
        self.store_result(task_index, (attempt_id, result));
    }

    fn store_result(&mut self, task_index: usize, result: (AttemptId, AttemptResult)) {
        let task = &mut self.tasks[task_index];
        assert!(task.result.replace(result).is_none(), "task has two results (task_index={task_index})");
        let parent = &mut self.parents[task.parent_index];
        parent.result_count += 1;
        if parent.result_count == parent.task_indexes.len() {
            self.completed_parents.insert(task.parent_index);
        }
    }

    /// Ends a running attempt, and returns the failure count of its task.
    pub fn fail_attempt(&mut self, attempt_id: AttemptId, now: Instant, timeouts: Timeouts) -> u32 {
        let task_index = self.abandon_attempt(attempt_id, "failed");
        let task = &mut self.tasks[task_index];
        task.failure_count += 1;
        if task.running_ids.is_empty() {
            self.delayed_tasks.insert((now + timeouts.get_retry_delay(task.failure_count), task_index));
        }
        task.failure_count
    }

    /// Expires attempts, finds slow ones, and queues the failed tasks that are due.
    pub fn handle_tick(&mut self, now: Instant, timeouts: Timeouts) {
        let mean_duration = self.total_duration.checked_div(self.completed_count);
        let mut expired_ids = Vec::new();
        for (attempt_id, attempt) in &self.running_attempts {
            let running_ids = &self.tasks[attempt.task_index].running_ids;
            if now - attempt.report_time >= timeouts.lease {
                expired_ids.push(*attempt_id);
            } else if running_ids.last() == Some(attempt_id)
                && running_ids.len() < MAX_RUNNING_ATTEMPTS
                && now - attempt.start_time >= timeouts.get_duplicate_delay(mean_duration, running_ids.len())
            {
                self.slow_tasks.insert(attempt.task_index);
            }
        }
        for attempt_id in expired_ids {
            let task_index = self.abandon_attempt(attempt_id, "expired");
            if self.tasks[task_index].running_ids.is_empty() {
                self.queued_tasks.insert(task_index);
            }
        }
        let due_tasks = self.delayed_tasks.extract_if(..=(now, usize::MAX), |_| true);
        self.queued_tasks.extend(due_tasks.map(|(_, task_index)| task_index));
        self.is_splice_due = !self.completed_parents.is_empty();
    }

    /// Returns each with the reason.
    pub fn take_abandoned_attempts(&mut self) -> Vec<(AttemptId, &'static str)> {
        std::mem::take(&mut self.abandoned_attempts)
    }

    /// Returns the parents to splice now. Each splice rewrites the upper levels and makes readers fetch new views,
    /// so completed parents wait for a full batch or the next tick, unless the round is waiting for them.
    pub fn take_splice_batch(&mut self, budget_bytes: u64) -> Option<Vec<CompletedParent>> {
        let is_blocked = if self.queued_tasks.is_empty() {
            self.running_attempts.is_empty()
        } else {
            self.select_task(budget_bytes).is_none()
        };
        let parent_count = self.completed_parents.len().min(MAX_SPLICE_PARENTS);
        if parent_count == 0 || !(self.is_splice_due || is_blocked || parent_count == MAX_SPLICE_PARENTS) {
            return None;
        }
        self.is_splice_due = false;
        let batch =
            std::iter::from_fn(|| self.completed_parents.pop_first()).take(parent_count).map(|index| {
                let parent = &mut self.parents[index];
                parent.result_count = 0;
                let tasks = self.tasks[parent.task_indexes.clone()].iter_mut();
                let results =
                    tasks.map(|task| task.result.take().expect("the parent is completed")).collect();
                CompletedParent { index, node: parent.node, input_range: parent.input_range.clone(), results }
            });
        Some(batch.collect())
    }

    pub fn mark_spliced(&mut self, batch: &[CompletedParent]) {
        for CompletedParent { index, node, .. } in batch {
            self.charged_bytes -= self.parents[*index].get_stored_bytes();
            self.unspliced_parent_count -= 1;
            if let Some(node) = node {
                self.pinned_parents.remove(&node.block.id);
            }
        }
    }

    /// Takes back a batch whose splice was refused, and queues the tasks of `stale_ids` again.
    pub fn restore_batch(&mut self, batch: Vec<CompletedParent>, stale_ids: &BTreeSet<AttemptId>) {
        for CompletedParent { index, results, .. } in batch {
            for (task_index, result) in self.parents[index].task_indexes.clone().zip(results) {
                if stale_ids.contains(&result.0) {
                    self.abandoned_attempts.push((result.0, "stale_epoch"));
                    self.queued_tasks.insert(task_index);
                } else {
                    self.store_result(task_index, result);
                }
            }
        }
    }
}
