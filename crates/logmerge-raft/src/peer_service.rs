//! The receiving side of a connection between servers.

use std::error::Error;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use logmerge_rpc::Incoming;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::StateMachine;
use crate::incarnation::RaftNode;
use crate::network::{PIPELINE_DEPTH, RaftRequest, Request, Response};
use crate::replica::Shared;
use crate::storage::{Checkpoint, CheckpointWriter};

type RequestResult<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Answers the requests of one connection in order, until it ends.
pub(crate) async fn serve_connection<S: StateMachine>(shared: &Shared<S>, incoming: Incoming) {
    // Under a quarter of the sender's timeout for an append.
    let progress_interval = incoming.peer_lease / 25;
    let (sender, mut receiver) = incoming.into_channel::<Response, Request>();
    let handler = RequestHandler { shared, checkpoint_writer: Mutex::new(None) };
    let mut responses = FuturesOrdered::new();
    // Of the first bytes of an incomplete request, or of the last `Progress`.
    let mut progress_time = None;
    loop {
        let report_progress = || {
            if progress_time.get_or_insert_with(Instant::now).elapsed() >= progress_interval {
                progress_time = Some(Instant::now());
                _ = sender.send(&Response::Progress);
            }
        };
        tokio::select! {
            biased;
            Some(result) = responses.next() => {
                let response = RequestResult::unwrap_or_else(result, |error| Response::Refused(error.to_string()));
                if sender.send(&response).is_err() {
                    return;
                }
            }
            request = receiver.receive_with_progress(report_progress), if responses.len() < PIPELINE_DEPTH => {
                let Ok(request) = request else { return };
                progress_time = None;
                // Without a cooperative yield, the first poll queues an append in Raft, so appends keep their order.
                responses.push_back(tokio::task::unconstrained(handler.handle_request(request)));
            }
        }
    }
}

struct RequestHandler<'a, S: StateMachine> {
    shared: &'a Shared<S>,
    /// The checkpoint that this connection is receiving.
    checkpoint_writer: Mutex<Option<CheckpointWriter>>,
}

impl<S: StateMachine> RequestHandler<'_, S> {
    async fn handle_request(&self, request: Request) -> RequestResult<Response> {
        let incarnation = self.shared.get_incarnation().ok_or("the server has not loaded its disk")?;
        match request {
            Request::Probe { sender } => Ok(Response::Report(incarnation.answer_probe(sender)?)),
            Request::CheckEntry(record) if incarnation.lacks_entry(&record) => {
                Err("the log lacks the entry".into())
            }
            Request::CheckEntry(_) => Ok(Response::Done),
            Request::Stop { target, .. }
            | Request::Activate { target, .. }
            | Request::Raft { target, .. }
                if target != incarnation.id =>
            {
                Err(format!("the server has restarted (target={target}, id={})", incarnation.id).into())
            }
            Request::Stop { reason, .. } => {
                incarnation.request_stop(reason);
                Ok(Response::Done)
            }
            Request::Activate { activation, log_nonce, .. } => {
                incarnation
                    .request_activation(activation, log_nonce)
                    .await
                    .ok_or("the server is not waiting")?;
                Ok(Response::Done)
            }
            Request::Raft { request, .. } => {
                self.handle_raft_request(incarnation.get_node().ok_or("the server is not active")?, request)
                    .await
            }
        }
    }

    async fn handle_raft_request(
        &self,
        node: Arc<RaftNode<S>>,
        request: RaftRequest,
    ) -> RequestResult<Response> {
        let raft = &node.raft;
        Ok(match request {
            RaftRequest::Append(request) => {
                let max_version = self.shared.peers.transport.environment().cluster_version.max_version();
                crate::version_change::check_entries(&request.entries, max_version)?;
                *self.shared.last_append_time.lock() = Instant::now();
                Response::Append(raft.append_entries(request).await?.map_err(Into::into))
            }
            RaftRequest::PreVote(request) => Response::Vote(raft.pre_vote(request).await?),
            RaftRequest::Vote(request) => Response::Vote(raft.vote(request).await?),
            RaftRequest::TransferLeader(request) => {
                Response::TransferLeader(raft.handle_transfer_leader(request).await?)
            }
            RaftRequest::CheckpointChunk(chunk) => {
                let write_chunk =
                    move |mut writer: CheckpointWriter| writer.write_chunk(&chunk).map(|()| writer);
                let writer = self.use_checkpoint_writer(&node, write_chunk).await?;
                *self.checkpoint_writer.lock() = Some(writer);
                Response::Done
            }
            RaftRequest::InstallCheckpoint { vote, meta } => {
                let checkpoint = self.use_checkpoint_writer(&node, CheckpointWriter::finish).await?;
                Response::InstallCheckpoint(
                    raft.install_full_snapshot(vote, Checkpoint { meta, snapshot: checkpoint }).await?,
                )
            }
        })
    }

    /// Runs the blocking `job` on this connection's checkpoint writer, or on a new one.
    async fn use_checkpoint_writer<T: Send + 'static>(
        &self,
        node: &RaftNode<S>,
        job: impl FnOnce(CheckpointWriter) -> std::io::Result<T> + Send + 'static,
    ) -> std::io::Result<T> {
        let (writer, checkpoints) = (self.checkpoint_writer.lock().take(), node.checkpoints.clone());
        let run_job = move |_| job(writer.map_or_else(|| checkpoints.create_writer(), Ok)?);
        let result = node.checkpoints.directory.run_blocking(run_job).await;
        result.inspect_err(|error| tracing::warn!(%error, "write received checkpoint failed"))
    }
}
