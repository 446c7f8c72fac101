//! The merge worker: polls the leader for tasks and runs one attempt at a time.
//!
//! A worker holds no state between attempts and writes only to its attempt's segments, so it may die or pause at
//! any point. The leader decides whether a result is used.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{FutureExt, OptionFuture, join};
use logmerge_btree::NodeReader;
use logmerge_format::{AttemptId, BLOCK_FORMAT_VERSION, BlockError, BlockReader, BlockRef, SegmentId};
use logmerge_rpc::messages::{
    Assignment, AttemptReport, AttemptResult, NodeKey, NodeKind, ServerRequest, ServerResponse,
    WorkerRequest, WorkerResponse,
};
use logmerge_rpc::{Role, RpcError, ServerClient, Transport};
use logmerge_runtime::{Counter, Executor, Settings};
use logmerge_store::{BlockClient, SegmentAllocator, SegmentWriter};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::{MergeOptions, execute_task};

/// An attempt expires one lease after its last renewal.
const RENEWALS_PER_LEASE: u32 = 5;

/// Stops when dropped.
pub struct Worker {
    _task: AbortOnDropHandle<()>,
}

impl Worker {
    /// Starts a worker on the current runtime. The leader prefers workers whose transport has [`Role::Worker`],
    /// and uses those with [`Role::Server`] only while there is no other.
    pub fn start(transport: Transport, name: impl Into<String>) -> Self {
        let server = ServerClient::new(transport.clone());
        let metrics = &transport.environment().metrics;
        let runner = AttemptRunner {
            name: name.into(),
            is_dedicated: transport.role() == Role::Worker,
            is_fallback: transport.role() == Role::Server,
            settings: transport.environment().settings.clone(),
            executor: transport.environment().executor,
            blocks: BlockClient::new(transport.clone(), server.clone()),
            server,
            map_epoch: 0,
            completed_count: metrics.register_metric("worker_completed_attempts", "Merge attempts completed"),
            failed_count: metrics.register_metric("worker_failed_attempts", "Merge attempts failed"),
        };
        // Any other worker is part of a node that reports by itself.
        let reports = runner.is_dedicated.then(|| {
            let node = NodeKey {
                kind: NodeKind::Worker,
                id: transport.environment().random.generate_u64() >> u32::BITS,
            };
            runner.server.clone().repeat_reports(runner.name.clone(), move || Some(node))
        });
        let run = join(runner.run_attempts(), OptionFuture::from(reports)).map(drop);
        Self { _task: AbortOnDropHandle::new(tokio::spawn(run)) }
    }
}

async fn call_leader(server: &ServerClient, request: WorkerRequest) -> Result<WorkerResponse, RpcError> {
    match server.call(ServerRequest::Worker(request)).await? {
        ServerResponse::Worker(response) => Ok(response),
        response => {
            Err(RpcError::InvalidMessage(format!("unexpected response to a worker (response={response:?})")))
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum WorkerError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("attempt failed (attempt_id={0}): {1}")]
    Attempt(AttemptId, BlockError),
}

struct AttemptRunner {
    name: String,
    is_dedicated: bool,
    is_fallback: bool,
    settings: Arc<Settings>,
    executor: Executor,
    server: ServerClient,
    blocks: BlockClient,
    /// Of the cluster map that was last fetched for an assignment.
    map_epoch: u64,
    completed_count: Counter,
    failed_count: Counter,
}

impl AttemptRunner {
    /// Backs off after errors, so that a worker that cannot reach the stores leaves the tasks to others.
    async fn run_attempts(mut self) {
        let initial_backoff = self.settings.lease / 32;
        let mut backoff = initial_backoff;
        loop {
            match self.run_next_attempt().await {
                Ok(()) => backoff = initial_backoff,
                Err(error) => {
                    tracing::warn!(worker = self.name, %error, "merge worker error");
                    sleep(backoff).await;
                    backoff = self.settings.lease.min(backoff * 2);
                }
            }
        }
    }

    async fn run_next_attempt(&mut self) -> Result<(), WorkerError> {
        let poll = WorkerRequest::PollTask {
            worker_name: self.name.clone(),
            is_dedicated: self.is_dedicated,
            is_fallback: self.is_fallback,
            lease: self.settings.lease,
        };
        let WorkerResponse::Assignment(assignment) = call_leader(&self.server, poll).await? else {
            return Ok(());
        };
        let Assignment { attempt_id, generation_nonce, .. } = *assignment;
        tracing::debug!(worker = self.name, attempt_id = attempt_id.0, "attempt started");
        let (server, renewal_interval) = (self.server.clone(), self.settings.lease / RENEWALS_PER_LEASE);
        let send_report = |report| {
            call_leader(&server, WorkerRequest::ReportAttempt { attempt_id, generation_nonce, report })
        };
        let renew_until_obsolete = async {
            loop {
                sleep(renewal_interval).await;
                if let WorkerResponse::Obsolete = send_report(AttemptReport::Running).await? {
                    return Ok(());
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = renew_until_obsolete => return result,
            // Boxed, so that an idle worker is small.
            result = Box::pin(self.execute_assignment(&assignment)) => result,
        };
        match result {
            Ok(result) => {
                self.completed_count.inc();
                send_report(AttemptReport::Completed(result)).await?;
            }
            Err(error) => {
                // An obsolete attempt is expected to fail, since its inputs may have been freed.
                if let WorkerResponse::Accepted =
                    send_report(AttemptReport::Failed(error.to_string())).await?
                {
                    self.failed_count.inc();
                    return Err(WorkerError::Attempt(attempt_id, error));
                }
            }
        }
        Ok(())
    }

    async fn execute_assignment(&mut self, assignment: &Assignment) -> Result<AttemptResult, BlockError> {
        if assignment.node_format != BLOCK_FORMAT_VERSION {
            return Err(BlockError::Unavailable(format!(
                "the worker cannot write the node format (expected={BLOCK_FORMAT_VERSION}, actual={})",
                assignment.node_format
            )));
        }
        if self.map_epoch != assignment.map_epoch {
            self.map_epoch = self.blocks.refresh_map().await?.epoch;
        }
        let Assignment { attempt_id, generation_nonce, .. } = *assignment;
        self.blocks.set_generation_nonce(generation_nonce);
        let request = WorkerRequest::AllocateSegment { attempt_id, generation_nonce };
        let allocator = RemoteAllocator { server: self.server.clone(), request };
        let mut writer = create_attempt_writer(self.blocks.clone(), assignment.segment_id, allocator);
        let blocks = Arc::new(CountingReader { blocks: self.blocks.clone(), read_bytes: AtomicU64::new(0) });
        let options = MergeOptions::from(&*self.settings);
        let reader = NodeReader::new(blocks.clone());
        // Each worker has to find out which stores cannot write. That must not count as a failure of the task.
        loop {
            let write_output = async {
                let result = execute_task(&reader, &mut writer, &assignment.task, &options).await?;
                let writes = writer.flush().await?;
                Ok(AttemptResult { writes, read_bytes: blocks.read_bytes.load(Ordering::Relaxed), ..result })
            };
            let result = catch_merge_panic(self.executor, write_output).await;
            if result.is_ok() || !writer.abandon_unwritable_segments() {
                return result;
            }
        }
    }
}

/// Turns a panic into an error. Otherwise the same input would abort each mount and server that it is given to next.
pub async fn catch_merge_panic<T>(
    executor: Executor,
    merge: impl Future<Output = Result<T, BlockError>>,
) -> Result<T, BlockError> {
    let result = executor.catch_panic(merge).await;
    result.map_err(|message| BlockError::Unavailable(format!("internal error in a merge: {message}")))?
}

/// Returns a writer that starts in the segment that its attempt was opened with, and continues in segments from
/// `allocator`.
pub fn create_attempt_writer(
    blocks: BlockClient,
    first_segment_id: SegmentId,
    allocator: impl SegmentAllocator + 'static,
) -> SegmentWriter {
    let first_segment_id = Mutex::new(Some(first_segment_id));
    SegmentWriter::new(blocks, Arc::new(AttemptAllocator { first_segment_id, allocator }))
}

struct AttemptAllocator<Allocator> {
    first_segment_id: Mutex<Option<SegmentId>>,
    allocator: Allocator,
}

#[async_trait]
impl<Allocator: SegmentAllocator> SegmentAllocator for AttemptAllocator<Allocator> {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        if let Some(segment_id) = self.first_segment_id.lock().take() {
            return Ok(segment_id);
        }
        self.allocator.allocate_segment().await
    }
}

struct RemoteAllocator {
    server: ServerClient,
    request: WorkerRequest,
}

#[async_trait]
impl SegmentAllocator for RemoteAllocator {
    async fn allocate_segment(&self) -> Result<SegmentId, BlockError> {
        match call_leader(&self.server, self.request.clone()).await {
            Ok(WorkerResponse::Segment(segment_id)) => Ok(segment_id),
            response => {
                Err(BlockError::Unavailable(format!("segment allocation failed (response={response:?})")))
            }
        }
    }
}

struct CountingReader {
    blocks: BlockClient,
    read_bytes: AtomicU64,
}

#[async_trait]
impl BlockReader for CountingReader {
    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        self.read_bytes.fetch_add(block.length_bytes.into(), Ordering::Relaxed);
        self.blocks.read_block(block).await
    }

    async fn read_blocks(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        let length_bytes = blocks.iter().map(|block| u64::from(block.length_bytes)).sum();
        self.read_bytes.fetch_add(length_bytes, Ordering::Relaxed);
        self.blocks.read_blocks(blocks).await
    }

    async fn read_masked_leaves(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        let leaves = self.blocks.read_masked_leaves(blocks).await?;
        self.read_bytes.fetch_add(leaves.iter().map(|leaf| leaf.len() as u64).sum(), Ordering::Relaxed);
        Ok(leaves)
    }
}
