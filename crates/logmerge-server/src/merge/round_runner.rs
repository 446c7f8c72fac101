//! Runs one round after another: cut, plan, tasks, splices, retirement.

use std::convert::Infallible;
use std::sync::Arc;

use logmerge_btree::NodeReader;
use logmerge_format::{KeyRange, NodeRef};
use logmerge_merge::{
    MergeOptions, ParentPlan, PlanInput, PlannedTask, combine_inputs, plan_intermediate_trees, plan_round,
};
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_runtime::{Disk, Settings, run_blocking};
use logmerge_state::InputCount;
use logmerge_store::BlockClient;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::dispatcher::Dispatcher;
use super::input_count::count_unspliced_items;
use super::policy::{
    Timeouts, compute_task_interval, is_reserve_in_use, plan_retirement, select_busy_rewrite_policy,
    select_round, select_snapshot_round, should_save_traffic,
};
use super::splicer::Splicer;
use super::task_table::{Pacing, TaskTable};
use super::{MergeCommand, MergeOutput, RoundError, propose_command};
use crate::server::Witnesses;
use crate::{ClusterState, Command};

/// Holds the levels above the last-level parents of a tree of billions of items, and the recent parents.
const NODE_CACHE_BYTES: usize = 32 << 20;

struct Round {
    /// Of its last cut.
    cut_number: u64,
    /// It starts only because `merge_interval` has passed, and there is no backlog or lack of space.
    is_routine: bool,
}

pub(super) struct RoundRunner {
    leadership: Leadership<ClusterState>,
    settings: Arc<Settings>,
    disk: Arc<dyn Disk>,
    dispatcher: Dispatcher,
    splicer: Splicer,
    next_cut_time: Instant,
    /// Why the current round was last interrupted.
    pub last_error: Arc<Mutex<Option<String>>>,
}

impl RoundRunner {
    pub fn new(
        transport: Transport,
        witnesses: Arc<Witnesses>,
        dispatcher: Dispatcher,
        disk: Arc<dyn Disk>,
    ) -> Self {
        let settings = transport.environment().settings.clone();
        let executor = transport.environment().executor;
        let blocks = BlockClient::new(transport.clone(), ServerClient::new(transport));
        let leadership = witnesses.leadership.clone();
        blocks.set_generation_nonce(leadership.generation_nonce());
        let splicer = Splicer {
            leadership: leadership.clone(),
            witnesses,
            reader: NodeReader::with_cache(Arc::new(blocks.clone()), NODE_CACHE_BYTES),
            blocks,
            options: MergeOptions::from(&*settings).main_tree,
            executor,
        };
        let next_cut_time = Instant::now() + settings.merge_interval;
        Self { leadership, settings, disk, dispatcher, splicer, next_cut_time, last_error: Arc::default() }
    }

    pub async fn run_rounds(mut self, merge_request: Arc<Notify>) -> NotLeader {
        loop {
            let Err(error) = self.run_until_error(&merge_request).await;
            if let RoundError::NotLeader(error) = error {
                return error;
            }
            tracing::warn!(%error, "merge round interrupted; its remaining ranges will be planned again");
            *self.last_error.lock() = Some(error.to_string());
            sleep(self.settings.lease / 10).await;
        }
    }

    /// Recovers from an error in the same way as from a leader change.
    async fn run_until_error(&mut self, merge_request: &Notify) -> Result<Infallible, RoundError> {
        self.apply_command(MergeCommand::CloseAllAttempts).await?;
        loop {
            self.dispatcher.reset_round();
            let Round { cut_number, mut is_routine } = self.wait_for_round(merge_request).await?;
            let is_resumed = self.leadership.read(|state| state.round.get_cut_number().is_some());
            let start_time = Instant::now();
            self.dispatcher.table = self.plan_tasks(cut_number).await?;
            let table = &mut self.dispatcher.table;
            let mut cut_interval = self.settings.merge_interval;
            if self.leadership.read(|state| should_save_traffic(state, &self.settings)) {
                let version = self.leadership.version();
                table.rewrite_policy =
                    self.leadership.read(|state| select_busy_rewrite_policy(state, version));
                self.next_cut_time = self.next_cut_time.max(start_time + cut_interval * 2);
                cut_interval *= 2;
                // After an election, the clients need the stores to catch up.
                is_routine |= is_resumed;
            }
            if is_routine {
                let task_interval = compute_task_interval(cut_interval, table.count_queued_tasks());
                table.pacing = Some(Pacing { start_time, task_interval });
            }
            while !self.dispatcher.table.is_finished() {
                self.splice_next_batch().await?;
            }
            let is_space_short = self.leadership.read(is_reserve_in_use);
            for cut_number in self.leadership.read(|state| plan_retirement(state, cut_number)) {
                self.apply_command(MergeCommand::RetireCuts { cut_number }).await?;
            }
            self.last_error.lock().take();
            if is_space_short {
                // The stores drop the freed trees within this time.
                self.dispatcher.serve_until(sleep(self.settings.lease / 20)).await?;
            }
        }
    }

    async fn apply_command(&self, command: MergeCommand) -> Result<(), RoundError> {
        match propose_command(&self.leadership, command).await? {
            MergeOutput::Applied => Ok(()),
            output => Err(RoundError::Refused(output)),
        }
    }

    async fn prune_main_tree(&mut self) -> Result<(), RoundError> {
        if self.leadership.read(|state| state.round.discarded_main_nodes.is_empty()) {
            return Ok(());
        }
        let attempt = self.dispatcher.open_attempt().await?;
        match self.dispatcher.serve_until(Box::pin(self.splicer.prune_main_tree(attempt))).await?? {
            MergeOutput::Applied => Ok(()),
            output => Err(RoundError::Refused(output)),
        }
    }

    /// Makes cuts as they are due until there is a round to run. No cut is
    /// made during a round or a pause: it could not be merged, and would only add trees.
    async fn wait_for_round(&mut self, merge_request: &Notify) -> Result<Round, RoundError> {
        let tick_interval = Timeouts { lease: self.settings.lease }.get_tick_interval();
        let (mut is_requested, mut was_paused) = (false, false);
        loop {
            self.prune_main_tree().await?;
            let (can_cut, has_cuts) = self.leadership.read(|state| {
                (state.unmerged_totals().tree_count > 0 && !state.is_merge_paused(), state.has_due_cuts())
            });
            let mut snapshot_round = None;
            if Instant::now() >= self.next_cut_time || (is_requested && !has_cuts) {
                self.next_cut_time = Instant::now() + self.settings.merge_interval.max(tick_interval / 50);
                if !is_requested && !has_cuts {
                    snapshot_round = self.leadership.read(select_snapshot_round);
                }
                if can_cut && snapshot_round.is_none() {
                    self.leadership.propose(Command::MakeCut).await?;
                }
            }
            if let Some(cut_number) = snapshot_round.or_else(|| self.leadership.read(select_round)) {
                let is_routine =
                    !is_requested && !has_cuts && !was_paused && !self.leadership.read(is_reserve_in_use);
                return Ok(Round { cut_number, is_routine });
            }
            was_paused |= self.leadership.read(ClusterState::is_merge_paused);
            self.last_error.lock().take();
            let deadline = self.next_cut_time.min(Instant::now() + tick_interval);
            is_requested =
                self.dispatcher.serve_until(timeout_at(deadline, merge_request.notified())).await?.is_ok();
        }
    }

    /// Plans the unspliced ranges of the round, after building intermediate trees for as long as that pays.
    async fn plan_tasks(&mut self, cut_number: u64) -> Result<TaskTable, RoundError> {
        let options = MergeOptions::from(&*self.settings);
        let state = self.leadership.read(ClusterState::clone);
        let main_root = state.main_root;
        let mut inputs = run_blocking(&*self.disk, move || list_inputs(&state, cut_number, &options)).await;
        let log_tree_count = inputs.len();
        loop {
            let input_roots: Vec<_> = inputs.iter().map(|input| input.root).collect();
            let shared_inputs = Arc::new(inputs);
            let plan =
                plan_round(&self.splicer.reader, &*self.disk, main_root, &shared_inputs, options).await?;
            let task_count = plan.parents.iter().map(|parent| parent.tasks.len() as u64).sum();
            let input = InputCount {
                item_count: input_roots.iter().map(|root| root.item_count).fold(0, u64::wrapping_add),
                has_intermediate_trees: input_roots.len() < log_tree_count,
            };
            self.apply_command(MergeCommand::PlanRound { cut_number, task_count, input }).await?;

            let space_bytes = self.dispatcher.get_budget_bytes() / 2;
            // An intermediate tree cannot be empty, as it would be if all its input was discarded.
            let has_discarded_input =
                self.leadership.read(|state| !state.round.discarded_log_nodes.is_empty());
            let (plan, shared_inputs, intermediate_tasks) = run_blocking(&*self.disk, move || {
                let tasks = plan_intermediate_trees(&plan, &shared_inputs, space_bytes, &options);
                // Dropping millions of key ranges is also too slow for an async thread.
                (plan, (!tasks.is_empty() && !has_discarded_input).then_some(shared_inputs), tasks)
            })
            .await;
            let Some(shared_inputs) = shared_inputs else {
                let round = self.leadership.read(|state| state.round.clone());
                if task_count > 0 && round.remaining_input.is_none() {
                    let count = count_unspliced_items(&self.splicer.reader, input_roots.clone(), &round);
                    let input = InputCount { item_count: count.await?, ..input };
                    self.apply_command(MergeCommand::SetRemainingInput(input)).await?;
                }
                return Ok(run_blocking(&*self.disk, move || TaskTable::new(plan.parents, input_roots)).await);
            };
            let input_lists: Vec<_> =
                intermediate_tasks.iter().map(|task| task.input_indexes.clone()).collect();
            let roots = self.build_intermediate_trees(intermediate_tasks, input_roots).await?;
            let trees = input_lists.into_iter().zip(roots).collect();
            let combine = move || combine_inputs(Arc::unwrap_or_clone(shared_inputs), trees, &options);
            inputs = run_blocking(&*self.disk, combine).await;
        }
    }

    /// Returns the root of each task's tree. The attempts stay open and unpublished, so no lookup can reach the
    /// trees, and closing all attempts frees them.
    async fn build_intermediate_trees(
        &mut self,
        tasks: Vec<PlannedTask>,
        input_roots: Vec<NodeRef>,
    ) -> Result<Vec<NodeRef>, RoundError> {
        let plan = ParentPlan { parent: None, input_range: KeyRange::for_all_keys(), tasks };
        self.dispatcher.table = TaskTable::new(vec![plan], input_roots);
        let batch = self.dispatcher.wait_for_batch().await?;
        let roots: Vec<_> = batch[0].results.iter().map(|(_, result)| result.nodes[0].node).collect();
        self.dispatcher.intermediate_bytes += roots.iter().map(|root| root.stored_bytes).sum::<u64>();
        Ok(roots)
    }

    async fn splice_next_batch(&mut self) -> Result<(), RoundError> {
        let batch = self.dispatcher.wait_for_batch().await?;
        let attempt = self.dispatcher.open_attempt().await?;
        let (splicer, pinned_parents) = (self.splicer.clone(), self.dispatcher.table.get_pinned_parents());
        let totals = std::mem::take(&mut self.dispatcher.totals);
        let splice = tokio::spawn(async move {
            (splicer.splice_batch(attempt, &batch, &pinned_parents, totals).await, batch)
        });
        let (output, batch) = match self.dispatcher.serve_until(AbortOnDropHandle::new(splice)).await? {
            Ok(outcome) => outcome,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => return Err(NotLeader.into()),
        };
        match output? {
            MergeOutput::Applied => self.dispatcher.table.mark_spliced(&batch),
            MergeOutput::StaleEpoch(stale_ids) => {
                self.dispatcher.table.restore_batch(batch, &stale_ids.into_iter().collect());
                self.apply_command(MergeCommand::CloseAttempts(vec![attempt.0])).await?;
                self.splicer.blocks.refresh_map().await?;
            }
            output => return Err(RoundError::Refused(output)),
        }
        Ok(())
    }
}

fn list_inputs(state: &ClusterState, cut_number: u64, options: &MergeOptions) -> Vec<PlanInput> {
    let inputs = state.get_merge_inputs(cut_number).into_iter().map(|input| PlanInput {
        root: input.root,
        node_size_bytes: options.log_node_size_bytes,
        key_ranges: state.round.subtract_spliced_ranges(input.key_ranges),
        sampled_keys: input.sampled_keys,
    });
    inputs.collect()
}
