//! Log trees and cuts.
//!
//! Tree ids are consecutive, and a cut takes every tree that exists. So a cut is described by its last tree
//! id, a later commit is never in an earlier cut, and trees retire in id order.
//!
//! The trees of a cut can only be freed together, so their main tree copy must fit beside them. A cut is therefore
//! made before any commit that would take the uncut trees past the [cut limit](crate::CutLimit). Such a cut is not **due**: it
//! starts no round until the next `MakeCut`.

use std::sync::Arc;

use imbl::OrdMap;
use logmerge_format::{ClientId, HybridTime, Key, KeyRange, NodeRef, SegmentId, TreeId};
use logmerge_rpc::messages::{BacklogStatus, CommitRecord};
use serde::{Deserialize, Serialize};

use super::{ClusterState, EVENT_TARGET};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogTree {
    pub client_id: ClientId,
    pub root: NodeRef,
    /// Whether its client may still commit to it.
    pub is_active: bool,
    /// Sum of the lengths of its blocks, superseded ones included.
    pub written_bytes: u64,
    pub segment_ids: Vec<SegmentId>,
    first_commit_time: HybridTime,
    sampled_keys: Vec<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub cut_number: u64,
    pub last_tree_id: TreeId,
    /// Of the trees since the previous cut.
    pub totals: TreeTotals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeTotals {
    pub tree_count: u64,
    pub written_bytes: u64,
    /// Sum of the roots' `item_bytes`.
    pub item_bytes: u64,
    /// Sum of the roots' `stored_bytes`.
    pub stored_bytes: u64,
}

impl TreeTotals {
    fn update_totals(&mut self, tree: &LogTree, operation: fn(u64, u64) -> u64) {
        self.tree_count = operation(self.tree_count, 1);
        self.written_bytes = operation(self.written_bytes, tree.written_bytes);
        self.item_bytes = operation(self.item_bytes, tree.root.item_bytes);
        self.stored_bytes = operation(self.stored_bytes, tree.root.stored_bytes);
    }

    // A root's totals are not verified. With wrapping arithmetic, a wrong one has no effect after it retires.
    fn add_tree(&mut self, tree: &LogTree) {
        self.update_totals(tree, u64::wrapping_add);
    }

    fn subtract_tree(&mut self, tree: &LogTree) {
        self.update_totals(tree, u64::wrapping_sub);
    }
}

/// A finalized tree, as the merge planner needs it.
#[derive(Clone, Debug, PartialEq)]
pub struct MergeInput {
    pub tree_id: TreeId,
    pub root: NodeRef,
    /// Sorted and disjoint. They contain every key of the tree; a range may contain none.
    pub key_ranges: Vec<KeyRange>,
    /// Sorted and distinct.
    pub sampled_keys: Vec<Key>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LogTrees {
    pub by_id: OrdMap<TreeId, Arc<LogTree>>,
    pub last_tree_id: TreeId,
    last_finalized_tree_id: TreeId,
    /// The unretired cuts, by number.
    cuts: OrdMap<u64, Cut>,
    last_cut_number: u64,
    last_due_cut_number: u64,
    /// Sum of the roots' `stored_bytes`, of the trees since the last cut.
    uncut_stored_bytes: u64,
    unmerged_totals: TreeTotals,
    /// Of the unmerged trees that are not active.
    frozen_totals: TreeTotals,
}

/// [`LogTrees`] as format version 1 stored it.
#[derive(Deserialize)]
pub(super) struct LogTreesVersion1 {
    /// With the number of the tree's rows in the log index.
    trees: Vec<(TreeId, LogTree, u64)>,
    last_tree_id: TreeId,
    last_finalized_tree_id: TreeId,
    cuts: OrdMap<u64, Cut>,
    last_cut_number: u64,
    last_due_cut_number: u64,
    uncut_stored_bytes: u64,
    unmerged_totals: TreeTotals,
    frozen_totals: TreeTotals,
}

impl From<LogTreesVersion1> for LogTrees {
    fn from(old: LogTreesVersion1) -> Self {
        Self {
            by_id: old.trees.into_iter().map(|(tree_id, tree, _)| (tree_id, Arc::new(tree))).collect(),
            last_tree_id: old.last_tree_id,
            last_finalized_tree_id: old.last_finalized_tree_id,
            cuts: old.cuts,
            last_cut_number: old.last_cut_number,
            last_due_cut_number: old.last_due_cut_number,
            uncut_stored_bytes: old.uncut_stored_bytes,
            unmerged_totals: old.unmerged_totals,
            frozen_totals: old.frozen_totals,
        }
    }
}

impl ClusterState {
    /// Returns every unmerged tree, in id order.
    pub fn get_log_trees(&self) -> impl Iterator<Item = (TreeId, &LogTree)> {
        self.trees.by_id.iter().map(|(tree_id, tree)| (*tree_id, &**tree))
    }

    pub fn get_log_tree(&self, tree_id: TreeId) -> Option<&LogTree> {
        self.trees.by_id.get(&tree_id).map(|tree| &**tree)
    }

    /// Returns the unretired cuts, oldest first.
    pub fn get_cuts(&self) -> impl DoubleEndedIterator<Item = &Cut> {
        self.trees.cuts.values()
    }

    pub fn last_finalized_tree_id(&self) -> TreeId {
        self.trees.last_finalized_tree_id
    }

    pub fn last_cut_number(&self) -> u64 {
        self.trees.last_cut_number
    }

    pub fn retired_cut_number(&self) -> u64 {
        self.trees.last_cut_number - self.trees.cuts.len() as u64
    }

    /// Whether a cut is waiting for its round, or is in it.
    pub fn has_due_cuts(&self) -> bool {
        self.trees.last_due_cut_number > self.retired_cut_number()
    }

    /// Whether a commit has been applied since the last cut.
    pub fn has_uncut_trees(&self) -> bool {
        self.trees.last_tree_id > self.trees.last_finalized_tree_id
    }

    /// Active trees included.
    pub fn unmerged_totals(&self) -> TreeTotals {
        self.trees.unmerged_totals
    }

    pub fn get_oldest_commit_time(&self) -> Option<HybridTime> {
        self.trees.by_id.get_min().map(|(_, tree)| tree.first_commit_time)
    }

    /// Leaves `oldest_commit_seconds` zero, since the state has no clock.
    pub fn get_backlog_status(&self) -> BacklogStatus {
        let LogTrees { unmerged_totals, frozen_totals, .. } = &self.trees;
        BacklogStatus {
            trees: frozen_totals.tree_count,
            bytes: frozen_totals.written_bytes,
            active_trees: unmerged_totals.tree_count - frozen_totals.tree_count,
            active_bytes: unmerged_totals.written_bytes - frozen_totals.written_bytes,
            index_bytes: self.log_index.size_bytes(),
            oldest_commit_seconds: 0.0,
        }
    }

    /// Adds a validated commit to `tree_id`, which is active or the next new id. The caller adds its rows to the log index.
    pub(super) fn extend_tree(&mut self, tree_id: TreeId, client_id: ClientId, record: &CommitRecord) {
        let trees = &mut self.trees;
        let old_stored_bytes = trees.unmerged_totals.stored_bytes;
        if tree_id > trees.last_tree_id {
            trees.last_tree_id = tree_id;
            let tree = LogTree {
                client_id,
                root: record.root,
                is_active: true,
                written_bytes: 0,
                segment_ids: Vec::new(),
                first_commit_time: record.time,
                sampled_keys: Vec::new(),
            };
            trees.unmerged_totals.add_tree(&tree);
            trees.by_id.insert(tree_id, Arc::new(tree));
        }
        let tree = Arc::make_mut(&mut trees.by_id[&tree_id]);
        trees.unmerged_totals.subtract_tree(tree);
        tree.root = record.root;
        for write in &record.log_writes {
            tree.written_bytes += write.length_bytes;
            if let Err(index) = tree.segment_ids.binary_search(&write.segment_id) {
                tree.segment_ids.insert(index, write.segment_id);
            }
        }
        tree.sampled_keys.extend_from_slice(&record.summary.sampled_keys);
        trees.unmerged_totals.add_tree(tree);
        let added_bytes = trees.unmerged_totals.stored_bytes.wrapping_sub(old_stored_bytes);
        trees.uncut_stored_bytes = trees.uncut_stored_bytes.wrapping_add(added_bytes);
    }

    /// Freezes the client's active tree, if it has one, and seals the tree's segments.
    pub(super) fn freeze_active_tree(&mut self, client_id: ClientId) {
        let Some(tree_id) = self.clients.take_active_tree(client_id) else { return };
        let tree = Arc::make_mut(&mut self.trees.by_id[&tree_id]);
        tree.is_active = false;
        self.trees.frozen_totals.add_tree(tree);
        tree.segment_ids.iter().for_each(|segment_id| self.ledger.seal_segment(*segment_id));
    }

    /// Finalizes every tree and makes every cut due. Returns the number of the last cut, which is new only if a tree
    /// was not yet in one.
    pub(super) fn make_due_cut(&mut self) -> u64 {
        self.make_cut();
        self.trees.last_due_cut_number = self.trees.last_cut_number;
        self.trees.last_cut_number
    }

    /// Makes a cut if the validated `record` would take the uncut trees past the cut limit. Returns whether it did.
    pub(super) fn enforce_cut_limit(&mut self, record: &CommitRecord) -> bool {
        let base_bytes = record.base_tree.map_or(0, |tree_id| self.trees.by_id[&tree_id].root.stored_bytes);
        let stored_bytes =
            self.trees.uncut_stored_bytes.wrapping_sub(base_bytes).saturating_add(record.root.stored_bytes);
        let needs_cut =
            self.has_uncut_trees() && stored_bytes > self.limits.cut_limit.compute_bytes(&self.placement);
        if needs_cut {
            self.make_cut();
        }
        needs_cut
    }

    pub(super) fn make_cut(&mut self) {
        if self.has_uncut_trees() {
            let (first_tree_id, last_tree_id) =
                (self.trees.last_finalized_tree_id.0 + 1, self.trees.last_tree_id);
            let mut totals = TreeTotals::default();
            for tree_id in (first_tree_id..=last_tree_id.0).map(TreeId) {
                let tree = &self.trees.by_id[&tree_id];
                totals.add_tree(tree);
                self.freeze_active_tree(tree.client_id);
            }
            let cut_number = self.trees.last_cut_number + 1;
            self.trees.cuts.insert(cut_number, Cut { cut_number, last_tree_id, totals });
            self.trees.last_cut_number = cut_number;
            self.trees.last_finalized_tree_id = last_tree_id;
            self.trees.uncut_stored_bytes = 0;
            let (raft_index, last_tree_id) = (self.applied_index, last_tree_id.0);
            tracing::info!(target: EVENT_TARGET, event = "cut", raft_index, cut_number, first_tree_id, last_tree_id);
        }
    }

    /// Returns the last tree id of the unretired cuts up to `cut_number`, or 0 if there is none.
    fn find_last_tree_id(&self, cut_number: u64) -> TreeId {
        self.trees.cuts.get_prev(&cut_number).map(|(_, cut)| cut.last_tree_id).unwrap_or_default()
    }

    /// Returns the trees of the unretired cuts up to `cut_number`. It scans the log index, so call it on a
    /// clone, outside the state's lock.
    pub fn get_merge_inputs(&self, cut_number: u64) -> Vec<MergeInput> {
        let key_ranges =
            self.log_index.select_rows(|_| true).compute_key_ranges(self.find_last_tree_id(cut_number));
        let inputs = self.get_log_trees().zip(key_ranges).map(|((tree_id, tree), key_ranges)| {
            let mut sampled_keys = tree.sampled_keys.clone();
            sampled_keys.sort();
            sampled_keys.dedup();
            MergeInput { tree_id, root: tree.root, key_ranges, sampled_keys }
        });
        inputs.collect()
    }

    /// Returns ranges that contain every key of an unmerged tree. It scans the log index.
    pub fn list_tree_key_ranges(&self, tree_id: TreeId) -> Option<Vec<KeyRange>> {
        self.trees.by_id.get(&tree_id)?;
        self.log_index.select_rows(|_| true).compute_key_ranges(tree_id).last()
    }

    /// Drops the trees of the cuts up to `cut_number` and frees their segments. The main tree must hold their
    /// items (P4).
    pub fn retire_cuts(&mut self, cut_number: u64) {
        let last_tree_id = self.find_last_tree_id(cut_number);
        let Some(&(first_tree_id, _)) =
            self.trees.by_id.get_min().filter(|(tree_id, _)| *tree_id <= last_tree_id)
        else {
            return;
        };
        for tree in (first_tree_id.0..=last_tree_id.0).filter_map(|id| self.trees.by_id.remove(&TreeId(id))) {
            self.trees.unmerged_totals.subtract_tree(&tree);
            self.trees.frozen_totals.subtract_tree(&tree);
            tree.segment_ids.iter().for_each(|segment_id| self.ledger.free_segment(*segment_id));
        }
        self.log_index.tables.retire_trees(last_tree_id);
        for retired_number in self.retired_cut_number() + 1..=cut_number.min(self.trees.last_cut_number) {
            self.trees.cuts.remove(&retired_number);
        }
        let (raft_index, first_tree_id, last_tree_id) = (self.applied_index, first_tree_id.0, last_tree_id.0);
        tracing::info!(target: EVENT_TARGET, event = "retire", raft_index, cut_number, first_tree_id, last_tree_id);
        self.mark_retired_snapshots_merged();
    }
}
