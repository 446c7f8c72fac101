//! Finds the tree nodes that are lost on every replica, and the keys that they may have held.

use logmerge_format::KeyRange;
use logmerge_rpc::messages::{LostNode, SegmentKind, ServerRequest, ServerResponse};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_store::BlockClient;

use super::{FsckError, FsckOptions, check_cluster};

#[derive(Clone, Debug)]
pub struct LostMetadata {
    pub lost_node: LostNode,
    pub is_in_log_tree: bool,
    /// They contain every key under the node.
    pub key_ranges: Vec<KeyRange>,
    /// The merged snapshots that have the node, and the pending ones that may.
    pub snapshot_names: Vec<String>,
}

/// Reads all metadata. Fails if a store that may hold an unreadable node does not answer, or if no node is lost
/// but one was unreadable, since a lost one may be below it.
pub async fn find_lost_metadata(transport: Transport) -> Result<Vec<LostMetadata>, FsckError> {
    let report = check_cluster(transport.clone(), &FsckOptions::default(), &|_| {}).await?;
    let server_client = ServerClient::new(transport.clone());
    let block_client = BlockClient::new(transport, server_client.clone());
    let (mut losses, node_count) = (Vec::new(), report.unreadable_nodes.len());
    for (node, owner, bounds) in report.unreadable_nodes.into_values() {
        if !block_client.is_block_lost(node.block).await? {
            continue;
        }
        let key_ranges = match owner {
            SegmentKind::Log(tree_id) => {
                match server_client.call(ServerRequest::ListTreeKeyRanges(tree_id)).await? {
                    ServerResponse::KeyRanges(ranges) => {
                        ranges.iter().filter_map(|range| range.intersect(&bounds)).collect()
                    }
                    _ => return Err(FsckError::UnexpectedResponse),
                }
            }
            _ => vec![bounds.clone()],
        };
        let snapshots = (report.snapshots.iter()).filter(|snapshot| {
            snapshot.retained_bytes.is_none() || snapshot.unreadable_blocks.contains(&node.block.id)
        });
        losses.push(LostMetadata {
            snapshot_names: snapshots.map(|snapshot| snapshot.name.clone()).collect(),
            lost_node: LostNode { node, first_key: bounds.start },
            is_in_log_tree: matches!(owner, SegmentKind::Log(_)),
            key_ranges,
        });
    }
    if losses.is_empty() && node_count > 0 {
        return Err(FsckError::IncompleteScan { node_count });
    }
    Ok(losses)
}
