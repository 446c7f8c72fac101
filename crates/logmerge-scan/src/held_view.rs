//! Access to a view that the leader holds, and to its blocks.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use logmerge_format::{BlockError, BlockReader, BlockRef};
use logmerge_rpc::messages::{
    HeldViewRequest, HeldViewResponse, HeldViewRoots, SegmentKind, SegmentState, ServerRequest,
    ServerResponse,
};
use logmerge_rpc::{RpcError, ServerClient, Transport};
use logmerge_store::BlockClient;

/// Long enough for an election.
const REQUEST_TIMEOUT_LEASES: u32 = 3;
const MAX_ATTEMPT_COUNT: u32 = 5;

type Segments = Vec<(SegmentKind, SegmentState)>;

#[derive(Debug, thiserror::Error)]
pub enum HeldViewError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("unexpected response from the leader")]
    UnexpectedResponse,
    #[error(
        "held view was lost in every attempt: the leader changed, or a store is nearly full and clients are writing \
         (attempt_count={MAX_ATTEMPT_COUNT})"
    )]
    Lost,
}

/// Passes a new view to `read_view`, and renews it meanwhile. If the view is lost, cancels that call and repeats it with
/// another one. `transport` needs an administrator's credentials.
pub async fn run_on_held_view<T, F: Future<Output = Result<T, HeldViewError>>>(
    transport: &Transport,
    read_view: impl Fn(HeldView, HeldViewRoots) -> F,
) -> Result<T, HeldViewError> {
    let server_client = ServerClient::new(transport.clone());
    let block_client = BlockClient::new(transport.clone(), server_client.clone());
    for attempt_number in 1..=MAX_ATTEMPT_COUNT {
        let view = HeldView {
            server_client: server_client.clone(),
            view_id: transport.environment().random.generate_u64(),
            block_client: block_client.clone(),
            lease: transport.environment().settings.lease,
        };
        let roots = view.create_view().await?;
        let result = tokio::select! {
            biased;
            Err(error) = view.renew_periodically() => Err(error),
            result = read_view(view.clone(), roots) => result,
        };
        view.release_view().await;
        match result {
            Err(HeldViewError::Lost) => tracing::warn!(attempt_number, "held view was lost"),
            result => return result,
        }
    }
    Err(HeldViewError::Lost)
}

#[derive(Clone)]
pub struct HeldView {
    server_client: ServerClient,
    view_id: u64,
    pub block_client: BlockClient,
    pub lease: Duration,
}

impl HeldView {
    pub fn create_block_reader(&self) -> Arc<dyn BlockReader> {
        Arc::new(RetryingReader { block_client: self.block_client.clone(), lease: self.lease })
    }

    async fn send_request(&self, request: HeldViewRequest) -> Result<HeldViewResponse, HeldViewError> {
        let request = ServerRequest::HeldView { view_id: self.view_id, request };
        match self.server_client.call_with_timeout(request, self.lease * REQUEST_TIMEOUT_LEASES).await? {
            ServerResponse::HeldView(HeldViewResponse::Lost) => Err(HeldViewError::Lost),
            ServerResponse::HeldView(response) => Ok(response),
            _ => Err(HeldViewError::UnexpectedResponse),
        }
    }

    async fn create_view(&self) -> Result<HeldViewRoots, HeldViewError> {
        match self.send_request(HeldViewRequest::Create).await? {
            HeldViewResponse::Roots(roots) => Ok(roots),
            _ => Err(HeldViewError::UnexpectedResponse),
        }
    }

    /// Returns the segments with their current blocks, and those with the blocks that only snapshots have.
    pub async fn read_segments(&self, roots: &HeldViewRoots) -> Result<(Segments, Segments), HeldViewError> {
        let segments =
            self.read_pages(|first_segment_id| HeldViewRequest::ReadSegments { first_segment_id }).await?;
        // An earlier cluster version cannot encode the request.
        if roots.snapshots.is_empty() && !roots.is_reclaiming {
            return Ok((segments, Vec::new()));
        }
        Ok((segments, self.read_pages(HeldViewRequest::ReadRetainedSegments).await?))
    }

    async fn read_pages(
        &self,
        create_request: fn(u64) -> HeldViewRequest,
    ) -> Result<Segments, HeldViewError> {
        let mut segments = Segments::new();
        loop {
            let first_segment_id = segments.last().map_or(0, |(_, segment)| segment.segment_id.0 + 1);
            match self.send_request(create_request(first_segment_id)).await? {
                HeldViewResponse::Segments(page) if page.is_empty() => return Ok(segments),
                HeldViewResponse::Segments(page) => segments.extend(page),
                _ => return Err(HeldViewError::UnexpectedResponse),
            }
        }
    }

    /// The stores may have dropped the blocks of a lost view, so call this before reporting a failed read.
    pub async fn renew_view(&self) -> Result<(), HeldViewError> {
        self.send_request(HeldViewRequest::Renew).await.map(drop)
    }

    async fn renew_periodically(&self) -> Result<Infallible, HeldViewError> {
        loop {
            tokio::time::sleep(self.lease / 5).await;
            self.renew_view().await?;
        }
    }

    /// If this fails, the view expires within a lease.
    async fn release_view(&self) {
        let _ = tokio::time::timeout(self.lease / 5, self.send_request(HeldViewRequest::Release)).await;
    }
}

/// Repeats a read once, because a replica that lacks a block can answer while the ones that have it are restarting.
struct RetryingReader {
    block_client: BlockClient,
    lease: Duration,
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
