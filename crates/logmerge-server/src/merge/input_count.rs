//! Counts the items that a resumed round has yet to merge, from the trees themselves and not from their key ranges.

use futures::{StreamExt, TryStreamExt, stream};
use logmerge_btree::NodeReader;
use logmerge_format::{BlockError, KeyRange, Node, NodeRef};

use super::RoundState;

const MAX_CONCURRENT_TREES: usize = 64;

pub(super) async fn count_unspliced_items(
    reader: &NodeReader,
    roots: Vec<NodeRef>,
    round: &RoundState,
) -> Result<u64, BlockError> {
    let counts = stream::iter(roots).map(|root| count_tree_items(reader, root, round));
    let counts: Vec<u64> = counts.buffer_unordered(MAX_CONCURRENT_TREES).try_collect().await?;
    Ok(counts.into_iter().fold(0, u64::wrapping_add))
}

/// Reads only the nodes that are partly spliced.
async fn count_tree_items(reader: &NodeReader, root: NodeRef, round: &RoundState) -> Result<u64, BlockError> {
    let (mut subtrees, mut item_count) = (vec![(root, KeyRange::for_all_keys())], 0u64);
    while let Some((node, range)) = subtrees.pop() {
        let unspliced_ranges = round.subtract_spliced_ranges(vec![range.clone()]);
        if unspliced_ranges.first() == Some(&range) {
            item_count = item_count.wrapping_add(node.item_count);
        } else if !unspliced_ranges.is_empty() && !round.discarded_log_nodes.contains_key(&node.block.id) {
            match reader.read_node(node).await? {
                Node::Leaf(leaf) => {
                    let counts = unspliced_ranges.iter().map(|range| leaf.find_indexes(range).len() as u64);
                    item_count = counts.fold(item_count, u64::wrapping_add);
                }
                Node::Parent(parent) => {
                    let end_keys =
                        parent.children.iter().skip(1).map(|child| &child.first_key).chain([&range.end]);
                    for (child, end_key) in parent.children.iter().zip(end_keys) {
                        subtrees.push((child.node, KeyRange::new(child.first_key.clone(), end_key.clone())));
                    }
                }
            }
        }
    }
    Ok(item_count)
}
