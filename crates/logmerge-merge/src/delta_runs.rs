//! A task that adds its input to the parent's delta runs, and rewrites leaves only when the runs exceed their limit.
//!
//! `LOGMERGE_EXPERIMENT=runs,MAX_RUN_COUNT,MAX_PERCENT` enables it, for the comparison with leaf deltas in
//! `journal/merge-trade-offs.md`. It reads no leaf until then, but a cold lookup reads every run.

use logmerge_btree::{ItemMap, LeafBuilder, NodeReader, build_root};
use logmerge_format::{BlockError, BlockRef, BlockWriter, Child, Item, Key, KeyRange, Leaf, NodeRef, Parent};

use crate::MergeOptions;
use crate::rewriter::LeafRewriter;
use crate::window::InputWindow;

#[derive(Clone, Copy)]
pub(crate) struct RunLimits {
    max_run_count: usize,
    /// Of the item bytes of the parent's leaves.
    max_percent: u64,
}

pub(crate) fn read_run_limits() -> Option<RunLimits> {
    let text = std::env::var("LOGMERGE_EXPERIMENT").ok()?;
    let (count, percent) = text.strip_prefix("runs,")?.split_once(',')?;
    Some(RunLimits { max_run_count: count.parse().ok()?, max_percent: percent.parse().ok()? })
}

pub(crate) async fn merge_with_runs(
    reader: &NodeReader,
    writer: &mut dyn BlockWriter,
    window: &mut InputWindow<'_>,
    (node, leaf_range): (NodeRef, &KeyRange),
    options: &MergeOptions,
    limits: RunLimits,
) -> Result<Vec<Child>, BlockError> {
    let mut parent = Parent::clone(&*reader.read_parent(node).await?);
    let mut runs = std::mem::take(&mut parent.children[0].runs).into_vec();
    let run_bytes: u64 = runs.iter().map(|run| run.item_bytes).sum();
    let (mut items, mut input_bytes) = (ItemMap::default(), 0);
    let mut fits_in_runs = *leaf_range == KeyRange::for_all_keys();
    while fits_in_runs && let Some(batch) = window.read_batch().await? {
        batch.iter().for_each(|item| items.add_item(item));
        input_bytes += batch.item_bytes() as u64;
        fits_in_runs = run_bytes + input_bytes <= node.item_bytes * limits.max_percent / 100
            && items.0.keys().next().is_none_or(|key| *key >= parent.children[0].first_key);
    }

    if fits_in_runs {
        // Sizes fall geometrically from the oldest run to the newest.
        let mut joined_runs = Vec::new();
        while let Some(&run) = runs.last()
            && (runs.len() >= limits.max_run_count || run.item_bytes <= 2 * input_bytes)
        {
            input_bytes += run.item_bytes;
            joined_runs.extend(runs.pop());
        }
        let old_items = reader.read_runs(&joined_runs, leaf_range).await?;
        old_items.0.values().for_each(|item| items.add_item(item.as_item_ref()));
        let mut builder = LeafBuilder::new(options.log_node_size_bytes);
        for item in items.0.values() {
            builder.push_item(writer, item.as_item_ref()).await?;
        }
        let leaves = builder.finish(writer).await?;
        runs.extend(build_root(writer, leaves, options.main_tree.parent_size_bytes).await?);
        parent.children[0].runs = runs.into();
        return Ok(parent.children);
    }

    let old_items = reader.read_runs(&runs, leaf_range).await?;
    old_items.0.values().for_each(|item| items.add_item(item.as_item_ref()));
    let mut rewriter = LeafRewriter::new(reader, writer, &parent, leaf_range, options);
    let build_batch = |items: &ItemMap| Leaf::from_items(items.0.values().map(Item::as_item_ref));
    while let Some(batch) = window.read_batch().await? {
        let Some(last_key) = batch.iter().next_back().map(|item| Key::from_bytes(item.key)) else { continue };
        batch.iter().for_each(|item| items.add_item(item));
        let later_items = ItemMap(items.0.split_off(&last_key));
        rewriter.apply_batch(&build_batch(&items)).await?;
        items = later_items;
    }
    rewriter.apply_batch(&build_batch(&items)).await?;
    rewriter.finish().await
}

pub(crate) async fn list_run_blocks(
    reader: &NodeReader,
    mut nodes: Vec<NodeRef>,
) -> Result<Vec<BlockRef>, BlockError> {
    let mut blocks = Vec::new();
    while let Some(node) = nodes.pop() {
        blocks.push(node.block);
        if node.level > 0 {
            nodes.extend(reader.read_parent(node).await?.children.iter().map(|child| child.node));
        }
    }
    Ok(blocks)
}
