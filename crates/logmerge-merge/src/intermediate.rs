//! Decides which inputs to merge into intermediate trees before the tasks of a plan run.
//!
//! A task reads one root-to-leaf path of each of its inputs, however few items it needs from them. An input is
//! **sparse** when those paths cost more than copying it. Merging a group of sparse inputs leaves one path for each
//! task in place of one for each input. See `journal/merge-window.md`.

use logmerge_format::{KeyRange, NodeRef};
use logmerge_rpc::messages::MergeTarget;
use roaring::RoaringBitmap;

use crate::{MergeOptions, Plan, PlanInput, PlannedTask};

/// The cost of copying a byte into an intermediate tree, in bytes read: one read, and a replicated write.
const COPY_COST_FACTOR: u64 = 3;
/// The most input of one intermediate tree, in units of the task size.
const MAX_GROUP_TASK_SIZES: u64 = 8;

/// A set of inputs that may become one intermediate tree.
#[derive(Default)]
struct Group {
    input_indexes: RoaringBitmap,
    /// The tasks of the plan that list any of the inputs.
    task_indexes: RoaringBitmap,
    item_bytes: u64,
    /// The size of one leaf of each input.
    leaf_bytes: u64,
    /// The bytes that the tasks read on paths into the inputs.
    path_cost_bytes: u64,
}

/// Returns the tasks that build intermediate trees, with at most `space_bytes` of input in total. It returns none if
/// `plan` is cheapest as it is.
pub fn plan_intermediate_trees(
    plan: &Plan,
    inputs: &[PlanInput],
    mut space_bytes: u64,
    options: &MergeOptions,
) -> Vec<PlannedTask> {
    let mut tasks = Vec::new();
    for group in group_sparse_inputs(plan, inputs, options) {
        // An intermediate tree has about three levels.
        let path_bytes = group.item_bytes.min(3 * options.get_intermediate_node_size_bytes() as u64);
        let cost_bytes = COPY_COST_FACTOR * group.item_bytes + group.task_indexes.len() * path_bytes;
        // The last term accounts for the latency of one more task.
        let is_cheaper = group.path_cost_bytes > cost_bytes + options.task_size_bytes;
        if is_cheaper && group.input_indexes.len() > 1 && group.item_bytes <= space_bytes {
            space_bytes -= group.item_bytes;
            tasks.push(PlannedTask {
                input_indexes: group.input_indexes,
                input_range: KeyRange::for_all_keys(),
                target: MergeTarget::IntermediateTree,
                input_bytes: group.item_bytes,
            });
        }
    }
    tasks
}

/// One leaf of each input of a group fits in the window, so that merging the group reads each block once.
fn group_sparse_inputs(plan: &Plan, inputs: &[PlanInput], options: &MergeOptions) -> Vec<Group> {
    let mut task_lists = vec![RoaringBitmap::new(); inputs.len()];
    for (task_index, task) in (0..).zip(plan.parents.iter().flat_map(|parent| &parent.tasks)) {
        for input_index in &task.input_indexes {
            task_lists[input_index as usize].insert(task_index);
        }
    }

    let mut groups = Vec::new();
    let mut group = Group::default();
    for ((input_index, PlanInput { root, node_size_bytes, .. }), task_indexes) in
        (0..).zip(inputs).zip(task_lists)
    {
        let node_bytes = if root.level == 0 { root.item_bytes } else { *node_size_bytes as u64 };
        let path_cost_bytes =
            task_indexes.len() * root.item_bytes.min(node_bytes * (u64::from(root.level) + 1));
        if path_cost_bytes <= COPY_COST_FACTOR * root.item_bytes {
            continue;
        }
        group.input_indexes.insert(input_index);
        group.task_indexes |= task_indexes;
        group.item_bytes += root.item_bytes;
        group.leaf_bytes += node_bytes;
        group.path_cost_bytes += path_cost_bytes;
        let is_full = group.leaf_bytes >= options.window_size_bytes as u64 / 3
            || group.item_bytes / MAX_GROUP_TASK_SIZES >= options.task_size_bytes;
        if is_full && group.input_indexes.len() > 1 {
            groups.push(std::mem::take(&mut group));
        }
    }
    groups.push(group);
    groups
}

/// Replaces the inputs of each intermediate tree, given as input indexes and a root, by that tree.
pub fn combine_inputs(
    inputs: Vec<PlanInput>,
    trees: Vec<(RoaringBitmap, NodeRef)>,
    options: &MergeOptions,
) -> Vec<PlanInput> {
    let mut inputs: Vec<_> = inputs.into_iter().map(Some).collect();
    let node_size_bytes = options.get_intermediate_node_size_bytes();
    for (input_indexes, root) in trees {
        let mut combined =
            PlanInput { root, node_size_bytes, key_ranges: Vec::new(), sampled_keys: Vec::new() };
        for index in input_indexes {
            let input = inputs[index as usize].take().expect("an input is in one intermediate tree");
            combined.key_ranges.extend(input.key_ranges);
            combined.sampled_keys.extend(input.sampled_keys);
        }
        combined.key_ranges.sort();
        combined.key_ranges.dedup_by(|next, previous| {
            let is_contiguous = next.start <= previous.end;
            if is_contiguous && previous.end < next.end {
                previous.end = std::mem::take(&mut next.end);
            }
            is_contiguous
        });
        inputs.push(Some(combined));
    }
    inputs.into_iter().flatten().collect()
}
