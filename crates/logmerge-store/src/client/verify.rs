//! Has the stores compare their blocks with the blocks' references.

use futures::future::try_join_all;
use logmerge_format::{BlockError, BlockRef};

use super::BlockClient;
use crate::protocol::{MAX_READ_BLOCKS, StoreRequest};

impl BlockClient {
    /// Makes each store treat its copy of a block as corrupt if it differs from the reference. Fails unless every store
    /// that is not leaving the blocks' groups has answered. Only a server may call it.
    pub async fn verify_replicas(&self, blocks: &[BlockRef]) -> Result<(), BlockError> {
        let placement = &self.refresh_placement().await?;
        let get_group = |block: &BlockRef| placement.map.get_group(block.id.segment_id);
        let verifications = placement.connections.iter().map(|(&store_id, connection)| async move {
            let mut blocks = blocks.to_vec();
            blocks.retain(|block| get_group(block).contains_store(store_id));
            let is_required = blocks.iter().any(|block| get_group(block).stores.contains(&store_id));
            for chunk in blocks.chunks(MAX_READ_BLOCKS) {
                let request = StoreRequest::Verify {
                    generation_nonce: self.get_generation_nonce(),
                    blocks: chunk.to_vec(),
                };
                match connection.call(&request).await {
                    Ok(_) => {}
                    Err(error) if is_required => {
                        return Err(BlockError::Unavailable(format!("{error} (store_id={store_id})")));
                    }
                    Err(_) => break,
                }
            }
            Ok(())
        });
        try_join_all(verifications).await.map(drop)
    }
}
