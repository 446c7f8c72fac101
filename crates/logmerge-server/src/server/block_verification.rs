//! Compares every replica of every block with the block's reference, once, in a cluster that format version 1 or 2 has served.
//!
//! Those versions admitted a store that had missed a restore. Its abandoned blocks have live ids and valid checksums, so only
//! a tree's reference shows that they are wrong. Until this pass ends, no store counts as caught up and no replica is released.
//!
//! References only move from log trees to the main tree, which is therefore walked last. Each step starts at the current
//! root, so the pass holds no view and survives merges.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use logmerge_btree::NodeReader;
use logmerge_format::{BlockError, BlockRef, Chunk, Key, KeyKind, Leaf, NodeRef};
use logmerge_raft::NotLeader;
use logmerge_rpc::ServerClient;
use logmerge_state::{ClusterState, Command};
use logmerge_store::BlockClient;

use super::Leader;

const MAX_CONCURRENT_LEAVES: usize = 16;

fn list_data_blocks(leaf: &Leaf) -> Vec<BlockRef> {
    let is_data =
        |key| Key::from_bytes(key).parse_fields().is_some_and(|fields| fields.kind == KeyKind::Data);
    let values = leaf.iter().filter(|item| is_data(item.key)).filter_map(|item| item.value);
    // `fsck` reports a value that does not decode.
    let chunks = values.filter_map(|value| Chunk::decode(&bytes::Bytes::copy_from_slice(value)).ok());
    chunks.flat_map(|chunk| Vec::from_iter(chunk.list_blocks().iter().map(|block| block.reference))).collect()
}

/// Verifies the path to the lowest parent that contains `first_key`, and all below it. Returns the next parent's first key.
async fn verify_subtree(
    blocks: &BlockClient,
    root: NodeRef,
    first_key: &Key,
) -> Result<Option<Key>, BlockError> {
    let reader = &NodeReader::new(Arc::new(blocks.clone()));
    let (mut nodes, mut references, mut next_key) = (vec![root], Vec::new(), None);
    while nodes[0].level > 0 {
        references.push(nodes[0].block);
        let mut children = &reader.read_parent(nodes[0]).await?.children[..];
        if nodes[0].level > 1 {
            let index = children.partition_point(|child| child.first_key <= *first_key).saturating_sub(1);
            next_key = children.get(index + 1).map(|child| child.first_key.clone()).or(next_key);
            children = &children[index..=index];
        }
        nodes = children.iter().map(|child| child.node).collect();
    }
    references.extend(nodes.iter().map(|leaf| leaf.block));
    let mut leaves = stream::iter(nodes).map(|leaf| reader.read_leaf(leaf)).buffered(MAX_CONCURRENT_LEAVES);
    while let Some(leaf) = leaves.try_next().await? {
        references.extend(list_data_blocks(&leaf));
    }
    blocks.verify_replicas(&references).await.map(|()| next_key)
}

impl Leader {
    pub(super) async fn verify_blocks(&self) -> Result<(), NotLeader> {
        if !self.leadership.read(|state| state.needs_block_verification) {
            return Ok(());
        }
        tracing::info!("comparing every block with its reference");
        let blocks = BlockClient::new(self.transport.clone(), ServerClient::new(self.transport.clone()));
        blocks.set_generation_nonce(self.leadership.generation_nonce());
        for tree_id in self.leadership.read(|state| Vec::from_iter(state.get_log_trees().map(|(id, _)| id))) {
            self.verify_tree(&blocks, |state| Some(state.get_log_tree(tree_id)?.root)).await;
        }
        self.verify_tree(&blocks, |state| state.main_root).await;
        self.leadership.propose(Command::FinishBlockVerification).await?;
        tracing::info!("compared every block with its reference");
        Ok(())
    }

    async fn verify_tree(&self, blocks: &BlockClient, get_root: impl Fn(&ClusterState) -> Option<NodeRef>) {
        let mut next_key = Some(Key::minimum());
        while let (Some(root), Some(key)) = (self.leadership.read(&get_root), &next_key) {
            match verify_subtree(blocks, root, key).await {
                Ok(key) => next_key = key,
                Err(error) => {
                    tracing::warn!(%error, first_key = %key, "verify blocks failed; retrying");
                    tokio::time::sleep(self.lease() / 10).await;
                }
            }
        }
    }
}
