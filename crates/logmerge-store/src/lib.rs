//! Store node and replicating block client.
#![allow(unused)]
use async_trait::async_trait;
use bytes::Bytes;
use logmerge_format::*;
use logmerge_rpc::{ServerClient, Transport, messages::*};
use logmerge_runtime::Disk;
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
}
#[derive(Clone, Debug)]
pub struct StoreOptions {
    pub store_id: StoreId,
    pub address: String,
    /// Limit on the size of the data directory.
    pub capacity_bytes: u64,
}
/// Stops when dropped.
pub struct StoreNode;
impl StoreNode {
    /// Formats `disk` if it is empty (there is no separate `format`), and returns once it listens. Registers in the background.
    pub async fn start(
        transport: Transport,
        disk: Arc<dyn Disk>,
        options: StoreOptions,
    ) -> Result<Self, StoreError> {
        todo!()
    }
    pub fn get_used_bytes(&self) -> u64 {
        todo!()
    }
}
#[derive(Clone)]
pub struct BlockClient;
impl BlockClient {
    pub fn new(transport: Transport, server_client: ServerClient) -> Self {
        todo!()
    }
    /// Fetches the cluster map. Call it after a `StaleEpoch` refusal.
    pub async fn refresh_map(&self) -> Result<Arc<ClusterMap>, BlockError> {
        todo!()
    }
}
#[async_trait]
impl BlockReader for BlockClient {
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        todo!()
    }
}
#[async_trait]
pub trait SegmentAllocator: Send + Sync {
    /// Returns an allocated segment id that no writer has used.
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError>;
}
/// After an error or a cancelled call, every call fails until `abandon_writes`.
pub struct SegmentWriter;
impl SegmentWriter {
    /// Allocates nothing until the first block.
    pub fn new(client: BlockClient, allocator: Arc<dyn SegmentAllocator>) -> Self {
        todo!()
    }
    /// Waits until every block is durable. Returns the writes since the last flush, one for each segment.
    pub async fn flush(&mut self) -> Result<Vec<SegmentWrite>, BlockError> {
        todo!()
    }
    /// Makes the next block start a fresh segment. Unflushed blocks are still returned by the next `flush`.
    pub fn finish_segment(&mut self) {
        todo!()
    }
    /// Discards the unflushed blocks and any error, and finishes the current segment.
    pub fn abandon_writes(&mut self) {
        todo!()
    }
    /// Returns the segments finished or abandoned since the last call, for `CommitRecord::sealed_segments`. Call it after `flush`.
    pub fn take_finished_segments(&mut self) -> Vec<SegmentId> {
        todo!()
    }
}
#[async_trait]
impl BlockWriter for SegmentWriter {
    async fn write_block(&mut self, contents: Bytes) -> Result<BlockRef, BlockError> {
        todo!()
    }
}
