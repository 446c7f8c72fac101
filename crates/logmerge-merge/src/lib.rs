//! Merge planner, windowed merge, splice and worker.
//!
//! A **round** merges every log tree up to one cut into the main tree. [`plan_round`] divides it into **tasks**,
//! each a key range under one last-level parent. A [`Worker`] makes an **attempt** at a task with
//! [`execute_task`], which returns leaves. [`splice_parents`] builds a new main tree from them.

mod intermediate;
mod planner;
mod rewriter;
mod splice;
mod task;
mod window;
mod worker;

use logmerge_btree::TreeOptions;
use logmerge_runtime::Settings;

pub use intermediate::{combine_inputs, plan_intermediate_trees};
pub use planner::{ParentPlan, Plan, PlanInput, PlannedTask, plan_round};
pub use splice::{Replacement, SpliceResult, remove_subtrees, splice_parents};
pub use task::{check_task_output, execute_task};
pub use worker::{Worker, catch_merge_panic, create_attempt_writer};

/// All sizes are uncompressed.
#[derive(Clone, Copy, Debug)]
pub struct MergeOptions {
    pub window_size_bytes: usize,
    pub task_size_bytes: u64,
    pub log_node_size_bytes: usize,
    pub main_tree: TreeOptions,
    pub leaf_delta_edits: usize,
}

impl MergeOptions {
    /// Each task reads a short range of an intermediate tree, so its nodes are small.
    fn get_intermediate_node_size_bytes(&self) -> usize {
        self.log_node_size_bytes.min(4 << 10)
    }
}

impl From<&Settings> for MergeOptions {
    fn from(settings: &Settings) -> Self {
        Self {
            window_size_bytes: settings.merge_window_size.as_u64() as usize,
            task_size_bytes: settings.merge_task_size.as_u64().max(1),
            log_node_size_bytes: settings.log_node_size.as_u64() as usize,
            leaf_delta_edits: settings.leaf_delta_edits.min(logmerge_format::MAX_LEAF_EDITS),
            main_tree: TreeOptions {
                leaf_size_bytes: settings.main_leaf_size.as_u64() as usize,
                parent_size_bytes: settings.main_parent_size.as_u64() as usize,
            },
        }
    }
}

/// The most block reads that one merge, plan or splice has in flight.
const MAX_CONCURRENT_READS: usize = 256;

/// Awaits `reads`, [`MAX_CONCURRENT_READS`] at a time, and returns their results in order.
async fn join_reads<T, E>(reads: Vec<impl Future<Output = Result<T, E>>>) -> Result<Vec<T>, E> {
    use futures::{StreamExt, TryStreamExt};
    futures::stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect().await
}
