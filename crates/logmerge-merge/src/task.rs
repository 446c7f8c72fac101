//! Execution of one task, and the check of its output.

use std::sync::Arc;

use logmerge_btree::{LeafBuilder, NodeReader, build_root};
use logmerge_format::{BlockError, BlockWriter, Child, Key, Node, NodeRef, Parent};
use logmerge_rpc::messages::{AttemptResult, MergeTarget, MergeTask};

use crate::MergeOptions;
use crate::rewriter::LeafRewriter;
use crate::window::InputWindow;

/// Merges the inputs of `task`. The caller fills in the result's `writes` and `read_bytes`. No existing block
/// changes, so a task can fail or be repeated at any point (P3).
pub async fn execute_task(
    reader: &NodeReader,
    writer: &mut dyn BlockWriter,
    task: &MergeTask,
    options: &MergeOptions,
) -> Result<AttemptResult, BlockError> {
    let mut window = InputWindow::new(reader, task, options.window_size_bytes);
    let nodes = match &task.target {
        MergeTarget::MainTree { parent, leaf_range } => {
            let (parent, mut next_batch) =
                tokio::try_join!(read_leaf_list(reader, *parent), window.read_batch())?;
            let mut rewriter =
                LeafRewriter::new(reader, writer, &parent, leaf_range, options, task.rewrite_policy);
            while let Some(batch) = next_batch {
                rewriter.apply_batch(&batch).await?;
                drop(batch);
                next_batch = window.read_batch().await?;
            }
            rewriter.finish().await?
        }
        MergeTarget::IntermediateTree => {
            let node_size_bytes = options.get_intermediate_node_size_bytes();
            let mut builder = LeafBuilder::new(node_size_bytes);
            while let Some(batch) = window.read_batch().await? {
                for index in 0..batch.len() {
                    builder.push_item(writer, batch.get_item(index)).await?;
                }
            }
            let leaves = builder.finish(writer).await?;
            let first_key = leaves.first().map(|leaf| leaf.first_key.clone());
            let root = build_root(writer, leaves, node_size_bytes).await?;
            first_key.zip(root).map(|(first_key, node)| Child::new(first_key, node)).into_iter().collect()
        }
    };
    Ok(AttemptResult { nodes, input_item_count: window.consumed_item_count, ..AttemptResult::default() })
}

/// Returns the leaves under `node`, which is a last-level parent, a root leaf or an empty tree.
pub(crate) async fn read_leaf_list(
    reader: &NodeReader,
    node: Option<NodeRef>,
) -> Result<Arc<Parent>, BlockError> {
    let Some(node) = node else { return Ok(Arc::new(Parent { children: Vec::new() })) };
    Ok(match reader.read_node(node).await? {
        Node::Parent(parent) => parent,
        Node::Leaf(leaf) => {
            Arc::new(Parent { children: vec![Child::new(Key::from_bytes(leaf.get_item(0).key), node)] })
        }
    })
}

/// Checks, without reading blocks, that `nodes` has the shape of a result for `target`.
pub fn check_task_output(target: &MergeTarget, nodes: &[Child]) -> Result<(), String> {
    let is_valid = match target {
        MergeTarget::IntermediateTree => nodes.len() == 1,
        MergeTarget::MainTree { leaf_range, .. } => {
            nodes.iter().all(|child| child.node.level == 0 && leaf_range.contains(&child.first_key))
                && nodes.iter().all(Child::is_well_formed)
                && nodes.is_sorted_by(|left, right| left.first_key < right.first_key)
        }
    };
    if is_valid {
        return Ok(());
    }
    Err(format!("task output does not match its target (node_count={}, target={target:?})", nodes.len()))
}
