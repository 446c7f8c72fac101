//! Access to a view that the leader holds, and to its blocks.

use std::convert::Infallible;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_format::{BlockError, BlockReader, BlockRef};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{
    HeldViewRequest, HeldViewResponse, HeldViewRoots, SegmentKind, SegmentState, ServerRequest,
    ServerResponse,
};
use logmerge_runtime::Environment;
use logmerge_store::BlockClient;

use super::FsckError;

/// Long enough for an election.
const REQUEST_TIMEOUT_LEASES: u32 = 3;

pub struct HeldViewHandle {
    server_client: ServerClient,
    view_id: u64,
    pub lease: Duration,
}

impl HeldViewHandle {
    pub fn new(environment: &Environment, server_client: ServerClient) -> Self {
        Self { server_client, view_id: environment.random.generate_u64(), lease: environment.settings.lease }
    }

    async fn send_request(&self, request: HeldViewRequest) -> Result<HeldViewResponse, FsckError> {
        let request = ServerRequest::HeldView { view_id: self.view_id, request };
        match self.server_client.call_with_timeout(request, self.lease * REQUEST_TIMEOUT_LEASES).await? {
            ServerResponse::HeldView(HeldViewResponse::Lost) => Err(FsckError::HeldViewLost),
            ServerResponse::HeldView(response) => Ok(response),
            _ => Err(FsckError::UnexpectedResponse),
        }
    }

    pub async fn create_view(&self) -> Result<HeldViewRoots, FsckError> {
        match self.send_request(HeldViewRequest::Create).await? {
            HeldViewResponse::Roots(roots) => Ok(roots),
            _ => Err(FsckError::UnexpectedResponse),
        }
    }

    pub async fn read_segments(&self) -> Result<Vec<(SegmentKind, SegmentState)>, FsckError> {
        let mut segments: Vec<(SegmentKind, SegmentState)> = Vec::new();
        loop {
            let first_segment_id = segments.last().map_or(0, |(_, segment)| segment.segment_id.0 + 1);
            match self.send_request(HeldViewRequest::ReadSegments { first_segment_id }).await? {
                HeldViewResponse::Segments(page) if page.is_empty() => return Ok(segments),
                HeldViewResponse::Segments(page) => segments.extend(page),
                _ => return Err(FsckError::UnexpectedResponse),
            }
        }
    }

    pub async fn renew_view(&self) -> Result<(), FsckError> {
        self.send_request(HeldViewRequest::Renew).await.map(drop)
    }

    pub async fn renew_periodically(&self) -> Result<Infallible, FsckError> {
        loop {
            tokio::time::sleep(self.lease / 5).await;
            self.renew_view().await?;
        }
    }

    /// If this fails, the view expires within a lease.
    pub async fn release_view(&self) {
        let _ = tokio::time::timeout(self.lease / 5, self.send_request(HeldViewRequest::Release)).await;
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
