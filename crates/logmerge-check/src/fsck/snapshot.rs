//! Access to a snapshot that the leader holds, and to its blocks.

use std::convert::Infallible;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_format::{BlockError, BlockReader, BlockRef};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{
    SegmentKind, SegmentState, ServerRequest, ServerResponse, SnapshotRequest, SnapshotResponse,
    SnapshotRoots,
};
use logmerge_runtime::Environment;
use logmerge_store::BlockClient;

use super::FsckError;

/// Long enough for an election.
const REQUEST_TIMEOUT_LEASES: u32 = 3;

pub struct SnapshotHandle {
    server_client: ServerClient,
    snapshot_id: u64,
    pub lease: Duration,
}

impl SnapshotHandle {
    pub fn new(environment: &Environment, server_client: ServerClient) -> Self {
        Self {
            server_client,
            snapshot_id: environment.random.generate_u64(),
            lease: environment.settings.lease,
        }
    }

    async fn send_request(&self, request: SnapshotRequest) -> Result<SnapshotResponse, FsckError> {
        let request = ServerRequest::Snapshot { snapshot_id: self.snapshot_id, request };
        match self.server_client.call_with_timeout(request, self.lease * REQUEST_TIMEOUT_LEASES).await? {
            ServerResponse::Snapshot(SnapshotResponse::Lost) => Err(FsckError::SnapshotLost),
            ServerResponse::Snapshot(response) => Ok(response),
            _ => Err(FsckError::UnexpectedResponse),
        }
    }

    pub async fn create_snapshot(&self) -> Result<SnapshotRoots, FsckError> {
        match self.send_request(SnapshotRequest::Create).await? {
            SnapshotResponse::Roots(roots) => Ok(roots),
            _ => Err(FsckError::UnexpectedResponse),
        }
    }

    pub async fn read_segments(&self) -> Result<Vec<(SegmentKind, SegmentState)>, FsckError> {
        let mut segments: Vec<(SegmentKind, SegmentState)> = Vec::new();
        loop {
            let first_segment_id = segments.last().map_or(0, |(_, segment)| segment.segment_id.0 + 1);
            match self.send_request(SnapshotRequest::ReadSegments { first_segment_id }).await? {
                SnapshotResponse::Segments(page) if page.is_empty() => return Ok(segments),
                SnapshotResponse::Segments(page) => segments.extend(page),
                _ => return Err(FsckError::UnexpectedResponse),
            }
        }
    }

    pub async fn renew_snapshot(&self) -> Result<(), FsckError> {
        self.send_request(SnapshotRequest::Renew).await.map(drop)
    }

    pub async fn renew_periodically(&self) -> Result<Infallible, FsckError> {
        loop {
            tokio::time::sleep(self.lease / 5).await;
            self.renew_snapshot().await?;
        }
    }

    /// If this fails, the snapshot expires within a lease.
    pub async fn release_snapshot(&self) {
        let _ = tokio::time::timeout(self.lease / 5, self.send_request(SnapshotRequest::Release)).await;
    }
}

/// Repeats a read once, because a replica that lacks a block can answer while the ones that have it are restarting.
pub struct RetryingReader {
    pub block_client: BlockClient,
    pub lease: Duration,
}

#[async_trait]
impl BlockReader for RetryingReader {
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        if let Ok(contents) = self.block_client.read_block(block).await {
            return Ok(contents);
        }
        tokio::time::sleep(self.lease / 10).await;
        self.block_client.read_block(block).await
    }
}
