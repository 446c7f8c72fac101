//! A main tree, its log trees, and a model of their contents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use logmerge_btree::{MemoryBlockStore, NodeReader, TreeOptions, insert_items};
use logmerge_format::{
    BlockId, Child, InodeNumber, Item, Key, KeyKind, KeyRange, LeafEdit, Node, NodeRef, Sequence,
};
use logmerge_merge::{
    MergeOptions, ParentPlan, Plan, PlanInput, PlannedTask, Replacement, check_task_output, combine_inputs,
    execute_task, plan_intermediate_trees, plan_round, splice_parents,
};
use logmerge_rpc::messages::RewritePolicy;
use logmerge_runtime::simulated::SimulatedDisk;
use rand::prelude::*;

pub fn create_key(number: u64) -> Key {
    Key::for_inode(InodeNumber(number))
}

/// `value_bytes` of `None` gives delete markers.
pub fn create_items(
    numbers: impl IntoIterator<Item = u64>,
    sequence: Sequence,
    value_bytes: Option<usize>,
) -> Vec<Item> {
    let value = value_bytes.map(|length| Bytes::from(vec![sequence as u8; length]));
    numbers
        .into_iter()
        .map(|number| Item { key: create_key(number), sequence, value: value.clone() })
        .collect()
}

pub fn generate_value(random: &mut StdRng, length_bytes: usize) -> Bytes {
    random.random_iter().take(length_bytes).collect()
}

pub struct Fixture {
    pub store: MemoryBlockStore,
    pub options: MergeOptions,
    pub rewrite_policy: RewritePolicy,
    pub root: Option<NodeRef>,
    pub inputs: Vec<PlanInput>,
    /// The highest version of each key.
    pub model: BTreeMap<Key, Item>,
    pub consumed_item_count: u64,
    pub reader: NodeReader,
    /// The log trees and intermediate trees of the round.
    unretired_roots: Vec<NodeRef>,
}

impl Fixture {
    pub fn new(options: MergeOptions) -> Self {
        let store = MemoryBlockStore::new();
        let reader = NodeReader::new(Arc::new(store.clone()));
        Self {
            store,
            options,
            rewrite_policy: RewritePolicy::default(),
            root: None,
            inputs: Vec::new(),
            model: BTreeMap::new(),
            consumed_item_count: 0,
            reader,
            unretired_roots: Vec::new(),
        }
    }

    /// Adds a log tree with one key range for each item, and no sampled keys.
    pub async fn add_log_tree(&mut self, items: &[Item]) -> &mut PlanInput {
        let node_size_bytes = self.options.log_node_size_bytes;
        let options = TreeOptions { leaf_size_bytes: node_size_bytes, parent_size_bytes: node_size_bytes };
        let root = insert_items(&self.reader, &mut self.store, None, items, options).await.unwrap();
        for item in items {
            if self
                .model
                .get(&item.key)
                .is_none_or(|old| (item.sequence, &item.value) > (old.sequence, &old.value))
            {
                self.model.insert(item.key.clone(), item.clone());
            }
        }
        let key_ranges = items.iter().map(|item| KeyRange::for_key(item.key.clone())).collect();
        self.unretired_roots.push(root);
        self.inputs.push(PlanInput { root, node_size_bytes, key_ranges, sampled_keys: Vec::new() });
        self.inputs.last_mut().unwrap()
    }

    pub async fn plan_round(&self) -> Plan {
        let inputs = Arc::new(self.inputs.clone());
        plan_round(&self.reader, &SimulatedDisk::new(0), self.root, &inputs, self.options).await.unwrap()
    }

    /// Returns the number of trees built.
    pub async fn build_intermediate_trees(&mut self) -> usize {
        let mut trees = Vec::new();
        for task in plan_intermediate_trees(&self.plan_round().await, &self.inputs, u64::MAX, &self.options) {
            let root = self.run_task(&task).await[0].node;
            self.unretired_roots.push(root);
            trees.push((task.input_indexes, root));
        }
        let tree_count = trees.len();
        self.inputs = combine_inputs(std::mem::take(&mut self.inputs), trees, &self.options);
        tree_count
    }

    pub async fn run_task(&mut self, task: &PlannedTask) -> Vec<Child> {
        let mut task = task.to_merge_task(&self.inputs.iter().map(|input| input.root).collect::<Vec<_>>());
        task.rewrite_policy = self.rewrite_policy;
        let result = execute_task(&self.reader, &mut self.store, &task, &self.options).await.unwrap();
        check_task_output(&task.target, &result.nodes).unwrap();
        self.consumed_item_count += result.input_item_count;
        result.nodes
    }

    pub async fn run_parent_tasks(&mut self, plan: &ParentPlan) -> Replacement {
        let mut leaves = Vec::new();
        for task in &plan.tasks {
            leaves.extend(self.run_task(task).await);
        }
        Replacement { parent: plan.parent, key: plan.input_range.start.clone(), leaves }
    }

    /// Runs the tasks of `batch`, splices them, and removes the freed blocks from the store.
    pub async fn merge_parents(&mut self, batch: &[ParentPlan], pending: &[ParentPlan]) {
        let mut replacements = Vec::new();
        for plan in batch {
            replacements.push(self.run_parent_tasks(plan).await);
        }
        let pinned_ids: BTreeSet<_> =
            batch.iter().chain(pending).filter_map(|plan| Some(plan.parent?.block.id)).collect();
        let is_pinned = |block_id| pinned_ids.contains(&block_id);
        let splice = splice_parents(
            &self.reader,
            &mut self.store,
            self.root,
            replacements,
            &is_pinned,
            self.options.main_tree,
        );
        let result = splice.await.unwrap();
        self.root = result.root;
        for block in result.freed_blocks {
            assert!(self.store.remove_block(block.id), "block is freed twice (block={block:?})");
        }
    }

    pub async fn run_round(&mut self) {
        self.merge_parents(&self.plan_round().await.parents, &[]).await;
        self.retire_and_verify().await;
    }

    /// Returns the nodes of a tree in preorder, with their deltas applied, and checks the first key of each.
    pub async fn list_nodes(&self, root: Option<NodeRef>) -> Vec<(NodeRef, Node)> {
        let mut nodes = Vec::new();
        let mut stack: Vec<_> = root.map(|root| Child::new(Key::minimum(), root)).into_iter().collect();
        while let Some(Child { first_key, node: reference, delta }) = stack.pop() {
            let mut node = self.reader.read_node(reference).await.unwrap();
            assert!(nodes.is_empty() || first_key == node.get_first_key(), "wrong first key");
            match &mut node {
                Node::Parent(parent) => stack.extend(parent.children.iter().rev().cloned()),
                Node::Leaf(leaf) => *leaf = delta.apply_edits(leaf.clone()),
            }
            nodes.push((reference, node));
        }
        nodes
    }

    /// Frees the round's inputs. Checks that the main tree equals the model and that the store holds no other block.
    pub async fn retire_and_verify(&mut self) {
        self.inputs.clear();
        for root in std::mem::take(&mut self.unretired_roots) {
            for (reference, _) in self.list_nodes(Some(root)).await {
                self.store.remove_block(reference.block.id);
            }
        }
        for (key, item) in self.model.iter().step_by(self.model.len() / 500 + 1) {
            let actual = self.reader.get_item(self.root, key).await.unwrap();
            assert_eq!(
                actual.and_then(|item| item.value),
                item.value,
                "lookup differs from the model (key={key})"
            );
        }
        self.model.retain(|key, item| {
            if key.kind() != Some(KeyKind::DirectoryTime) {
                item.sequence = 0;
            }
            !item.is_deleted()
        });
        let (mut items, mut block_ids) = (Vec::new(), Vec::<BlockId>::new());
        for (reference, node) in self.list_nodes(self.root).await {
            block_ids.push(reference.block.id);
            if let Node::Leaf(leaf) = node {
                items.extend(leaf.iter().map(|item| item.to_item()));
            }
        }
        for (actual, expected) in items.iter().zip(self.model.values()) {
            assert_eq!(actual, expected, "main tree differs from the model (options={:?})", self.options);
        }
        assert_eq!(items.len(), self.model.len(), "main tree differs from the model");
        assert_eq!(self.root.map_or(0, |root| root.item_count), items.len() as u64);
        block_ids.sort();
        assert!(block_ids == self.store.list_blocks(), "store holds unreachable blocks");
    }

    pub async fn list_edits(&self) -> Vec<LeafEdit> {
        let mut edits = Vec::new();
        for (_, node) in self.list_nodes(self.root).await {
            let Node::Parent(parent) = node else { continue };
            edits.extend(parent.children.iter().flat_map(|child| child.delta.edits()).map(|(_, edit)| edit));
        }
        edits
    }

    /// Checks that no parent but the root is underfull, and that no underfull leaf fits in a sibling next to it.
    pub async fn verify_fill_limits(&self) {
        let TreeOptions { leaf_size_bytes, parent_size_bytes } = self.options.main_tree;
        for (reference, node) in self.list_nodes(self.root).await {
            let Node::Parent(parent) = node else {
                assert!(
                    reference.item_count == 1 || reference.item_bytes as usize <= leaf_size_bytes,
                    "overfull leaf"
                );
                continue;
            };
            let size_bytes: usize = parent.children.iter().map(Child::size_bytes).sum();
            assert!(parent.children.len() >= 2, "parent has one child (node={reference:?})");
            assert!(parent.children.len() <= 3 || size_bytes <= parent_size_bytes, "overfull parent");
            assert!(Some(reference) == self.root || size_bytes >= parent_size_bytes / 4, "underfull parent");
            for pair in parent.children.windows(2).filter(|_| reference.level == 1) {
                let [left, right] = [0, 1].map(|index| pair[index].node.item_bytes as usize);
                let is_joinable = left.min(right) < leaf_size_bytes / 4 && left + right <= leaf_size_bytes;
                assert!(!is_joinable, "underfull leaf (left_bytes={left}, right_bytes={right})");
            }
        }
    }
}
