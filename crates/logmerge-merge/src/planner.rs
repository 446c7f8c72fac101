//! Divides a round into tasks.
//!
//! - Each key of each input is in the `input_range` of exactly one task, and that task lists the input.
//! - The `leaf_range`s of one parent's tasks partition the key space, so their outputs replace all its leaves.
//!
//! [`plan_round`] only reads blocks. The functions that decide are pure, and run on the blocking pool.

use std::ops::Range;
use std::sync::Arc;

use logmerge_btree::NodeReader;
use logmerge_format::{BlockError, Child, Key, KeyRange, NodeRef, Parent, SAMPLE_INTERVAL_BYTES};
use logmerge_rpc::messages::{MergeTarget, MergeTask, RewritePolicy};
use logmerge_runtime::{Disk, run_blocking};
use roaring::RoaringBitmap;

use crate::task::read_leaf_list;
use crate::{MergeOptions, join_reads};

/// A log tree or an intermediate tree.
#[derive(Clone, Debug)]
pub struct PlanInput {
    pub root: NodeRef,
    /// The size limit of the tree's nodes.
    pub node_size_bytes: usize,
    /// Ascending and disjoint. They contain every key of the tree that is still to be merged.
    pub key_ranges: Vec<KeyRange>,
    /// Each represents [`SAMPLE_INTERVAL_BYTES`] of items.
    pub sampled_keys: Vec<Key>,
}

#[derive(Clone, Debug)]
pub struct PlannedTask {
    /// Indexes into the plan's inputs. A bitmap takes at most 2 bytes an input, where a root takes 56.
    pub input_indexes: RoaringBitmap,
    pub input_range: KeyRange,
    pub target: MergeTarget,
    /// An estimate.
    pub input_bytes: u64,
}

impl PlannedTask {
    pub fn to_merge_task(&self, input_roots: &[NodeRef]) -> MergeTask {
        let inputs = self.input_indexes.iter().map(|index| input_roots[index as usize]).collect();
        MergeTask {
            inputs,
            input_range: self.input_range.clone(),
            target: self.target.clone(),
            discarded_ids: Vec::new(),
            rewrite_policy: RewritePolicy::default(),
        }
    }
}

/// The tasks under one last-level parent, which are spliced together.
#[derive(Clone, Debug)]
pub struct ParentPlan {
    /// As in [`MergeTarget::MainTree`].
    pub parent: Option<NodeRef>,
    /// From the lowest to the highest input key under the parent. The tasks' input ranges partition it.
    pub input_range: KeyRange,
    pub tasks: Vec<PlannedTask>,
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// In key order.
    pub parents: Vec<ParentPlan>,
}

/// A node of the main tree that has input.
struct Subtree {
    node: Option<NodeRef>,
    input_range: KeyRange,
}

/// Reads the upper nodes of the main tree that have input, and the last-level parents that may need several tasks.
pub async fn plan_round(
    reader: &NodeReader,
    blocking_pool: &dyn Disk,
    main_root: Option<NodeRef>,
    inputs: &Arc<Vec<PlanInput>>,
    options: MergeOptions,
) -> Result<Plan, BlockError> {
    let mut candidates = vec![Subtree { node: main_root, input_range: KeyRange::for_all_keys() }];
    for _ in 1..main_root.map_or(0, |root| root.level) {
        let inputs = inputs.clone();
        let subtrees = run_blocking(blocking_pool, move || select_subtrees(candidates, &inputs)).await;
        let reads = subtrees.iter().filter_map(|subtree| subtree.node).map(|node| reader.read_parent(node));
        let parents = join_reads(reads.collect()).await?;
        candidates = run_blocking(blocking_pool, move || list_children(&subtrees, &parents)).await;
    }

    let shared_inputs = inputs.clone();
    let (subtrees, samples) = run_blocking(blocking_pool, move || {
        let subtrees = select_subtrees(candidates, &shared_inputs);
        let samples = collect_samples(&subtrees, &shared_inputs);
        (subtrees, samples)
    })
    .await;

    let reads = subtrees.iter().zip(&samples).map(|(subtree, samples)| {
        let input_bytes = samples.len() as u64 * SAMPLE_INTERVAL_BYTES;
        read_leaf_list(
            reader,
            subtree.node.filter(|node| input_bytes + node.item_bytes > options.task_size_bytes),
        )
    });
    let parents = join_reads(reads.collect()).await?;
    let inputs = inputs.clone();
    Ok(run_blocking(blocking_pool, move || create_plan(subtrees, &parents, samples, &inputs, &options)).await)
}

/// Calls `visit` with the index of each of `targets` that overlaps `ranges`, and with the indexes of those ranges.
/// Both lists are ascending and disjoint. The cost is logarithmic in each gap that is skipped.
fn visit_overlaps(targets: &[&KeyRange], ranges: &[KeyRange], mut visit: impl FnMut(usize, Range<usize>)) {
    let (mut target_index, mut range_index) = (0, 0);
    while let Some(range) = ranges.get(range_index) {
        target_index += targets[target_index..].partition_point(|target| target.end <= range.start);
        let Some(target) = targets.get(target_index) else { return };
        range_index += ranges[range_index..].partition_point(|range| range.end <= target.start);
        let overlap_count = ranges[range_index..].partition_point(|range| range.start < target.end);
        if overlap_count > 0 {
            visit(target_index, range_index..range_index + overlap_count);
            range_index += overlap_count - 1;
        }
        target_index += 1;
    }
}

/// Drops the candidates without input, and narrows the range of each other one to its input.
fn select_subtrees(candidates: Vec<Subtree>, inputs: &[PlanInput]) -> Vec<Subtree> {
    let targets: Vec<_> = candidates.iter().map(|candidate| &candidate.input_range).collect();
    let mut input_bounds: Vec<Option<(&Key, &Key)>> = vec![None; targets.len()];
    for PlanInput { key_ranges, .. } in inputs {
        visit_overlaps(&targets, key_ranges, |index, range_indexes| {
            let (start, end) =
                (&key_ranges[range_indexes.start].start, &key_ranges[range_indexes.end - 1].end);
            let bounds = input_bounds[index].get_or_insert((start, end));
            *bounds = (bounds.0.min(start), bounds.1.max(end));
        });
    }
    let narrow_range = |(candidate, bounds): (Subtree, Option<(&Key, &Key)>)| {
        let input_range =
            candidate.input_range.intersect(&KeyRange::new(bounds?.0.clone(), bounds?.1.clone()))?;
        Some(Subtree { input_range, ..candidate })
    };
    candidates.into_iter().zip(input_bounds).filter_map(narrow_range).collect()
}

/// Divides the input range of each subtree among the children of its node.
fn list_children(subtrees: &[Subtree], parents: &[Arc<Parent>]) -> Vec<Subtree> {
    let mut candidates = Vec::new();
    for (Subtree { input_range, .. }, parent) in subtrees.iter().zip(parents) {
        let Range { start, end } = parent.find_overlapping_children(input_range);
        // Input below the tree's first key overlaps no child, and belongs in the first.
        let Some(children) = parent.children.get(start..end.max(1)) else { continue };
        let split_keys: Vec<_> = children.iter().skip(1).map(|child| &child.first_key).collect();
        let ranges = children.iter().zip(split_key_range(input_range, &split_keys));
        candidates.extend(
            ranges.map(|(Child { node, .. }, input_range)| Subtree { node: Some(*node), input_range }),
        );
    }
    candidates
}

fn split_key_range(range: &KeyRange, split_keys: &[&Key]) -> Vec<KeyRange> {
    let bounds = [&[&range.start], split_keys, &[&range.end]].concat();
    bounds.windows(2).map(|pair| KeyRange::new(pair[0].clone(), pair[1].clone())).collect()
}

/// Work that starts at a key: sampled input, or an old leaf to rewrite.
struct WorkSample {
    key: Key,
    size_bytes: u64,
    is_input: bool,
}

fn add_sample(subtrees: &[Subtree], samples: &mut [Vec<WorkSample>], sample: WorkSample) {
    let index = subtrees.partition_point(|subtree| subtree.input_range.end <= sample.key);
    if subtrees.get(index).is_some_and(|subtree| subtree.input_range.start <= sample.key) {
        samples[index].push(sample);
    }
}

fn collect_samples(subtrees: &[Subtree], inputs: &[PlanInput]) -> Vec<Vec<WorkSample>> {
    let mut samples: Vec<_> = subtrees.iter().map(|_| Vec::new()).collect();
    for key in inputs.iter().flat_map(|input| &input.sampled_keys).cloned() {
        add_sample(
            subtrees,
            &mut samples,
            WorkSample { key, size_bytes: SAMPLE_INTERVAL_BYTES, is_input: true },
        );
    }
    samples
}

/// `parents` has the leaves of each subtree, or none if the subtree fits in one task.
fn create_plan(
    subtrees: Vec<Subtree>,
    parents: &[Arc<Parent>],
    mut samples: Vec<Vec<WorkSample>>,
    inputs: &[PlanInput],
    options: &MergeOptions,
) -> Plan {
    for Subtree { node, input_range } in select_subtrees(list_children(&subtrees, parents), inputs) {
        let size_bytes = node.map_or(0, |leaf| leaf.item_bytes);
        add_sample(
            &subtrees,
            &mut samples,
            WorkSample { key: input_range.start, size_bytes, is_input: false },
        );
    }
    let split = |(subtree, samples)| split_parent(subtree, samples, options.task_size_bytes);
    let mut parents: Vec<_> = subtrees.into_iter().zip(samples).map(split).collect();

    let targets: Vec<_> =
        parents.iter().flat_map(|parent| &parent.tasks).map(|task| &task.input_range).collect();
    let mut input_lists = vec![RoaringBitmap::new(); targets.len()];
    for (input_index, input) in (0..).zip(inputs) {
        visit_overlaps(&targets, &input.key_ranges, |task_index, _| {
            input_lists[task_index].insert(input_index);
        });
    }
    for (task, input_indexes) in parents.iter_mut().flat_map(|parent| &mut parent.tasks).zip(input_lists) {
        task.input_indexes = input_indexes;
    }
    Plan { parents }
}

/// Divides a parent's work into the fewest equal tasks of at most about `task_size_bytes`.
fn split_parent(subtree: Subtree, mut samples: Vec<WorkSample>, task_size_bytes: u64) -> ParentPlan {
    let Subtree { node: parent, input_range } = subtree;
    samples.sort_by(|left, right| left.key.cmp(&right.key));
    let total_bytes: u64 = samples.iter().map(|sample| sample.size_bytes).sum();
    let share_bytes = total_bytes.div_ceil(total_bytes.div_ceil(task_size_bytes).max(1));

    let (mut split_keys, mut input_sizes, mut task_bytes) = (Vec::new(), vec![0], 0);
    for sample in &samples {
        if task_bytes >= share_bytes && sample.key > **split_keys.last().unwrap_or(&&input_range.start) {
            split_keys.push(&sample.key);
            input_sizes.push(0);
            task_bytes = 0;
        }
        task_bytes += sample.size_bytes;
        input_sizes[split_keys.len()] += if sample.is_input { sample.size_bytes } else { 0 };
    }

    let leaf_ranges = split_key_range(&KeyRange::for_all_keys(), &split_keys);
    let tasks = (split_key_range(&input_range, &split_keys).into_iter().zip(leaf_ranges).zip(input_sizes))
        .map(|((input_range, leaf_range), input_bytes)| PlannedTask {
            input_indexes: RoaringBitmap::new(),
            input_range,
            target: MergeTarget::MainTree { parent, leaf_range },
            input_bytes,
        })
        .collect();
    ParentPlan { parent, input_range, tasks }
}
