//! The write queue. One blocking job at a time drains it, and covers each batch of requests with one sync.

use std::collections::VecDeque;
use std::sync::Arc;

use logmerge_format::BlockId;
use logmerge_runtime::{HashMap, poll_woken_futures};
use tokio::sync::oneshot;

use super::BlockStorage;
use super::layout::compute_footprint;
use crate::protocol::{Block, ReadResult, RequestError};

const MAX_QUEUE_BYTES: u64 = 256 << 20;
/// The bytes that a batch takes from each of the two queues.
const BATCH_BYTES: u64 = 4 << 20;
/// The bytes of large requests in a batch that also has small ones, whose commits wait for all of it.
const MIXED_BATCH_BYTES: u64 = 1 << 20;
const SMALL_REQUEST_BYTES: u64 = 128 << 10;

type ResultSender = oneshot::Sender<Result<(), RequestError>>;

struct WriteRequest {
    blocks: Vec<Block>,
    result_sender: ResultSender,
}

fn sum_footprints(blocks: &[Block]) -> u64 {
    blocks.iter().map(|block| u64::from(compute_footprint(block.contents.len() as u32))).sum()
}

#[derive(Default)]
struct RequestQueue {
    requests: VecDeque<WriteRequest>,
    size_bytes: u64,
}

impl RequestQueue {
    fn drain_into(&mut self, batch: &mut Vec<WriteRequest>, limit_bytes: u64) {
        let initial_bytes = self.size_bytes;
        while initial_bytes - self.size_bytes < limit_bytes
            && let Some(request) = self.requests.pop_front()
        {
            self.size_bytes -= sum_footprints(&request.blocks);
            batch.push(request);
        }
    }
}

/// Small requests have their own queue, so that a commit does not wait behind streams of file data.
#[derive(Default)]
pub struct WriteQueue {
    small: RequestQueue,
    large: RequestQueue,
    is_job_running: bool,
    batch_number: u64,
    last_error: Option<RequestError>,
}

impl BlockStorage {
    /// Returns when `blocks`, which must be valid, are durable.
    pub async fn write_blocks(self: &Arc<Self>, blocks: Vec<Block>) -> Result<(), RequestError> {
        let (result_sender, result_receiver) = oneshot::channel();
        let size_bytes = sum_footprints(&blocks);
        let was_job_running = {
            let queues = &mut *self.write_queue.lock();
            let queue = if size_bytes < SMALL_REQUEST_BYTES { &mut queues.small } else { &mut queues.large };
            if queue.size_bytes + size_bytes > MAX_QUEUE_BYTES {
                return Err(RequestError::Overloaded { size_bytes: queue.size_bytes });
            }
            queue.size_bytes += size_bytes;
            queue.requests.push_back(WriteRequest { blocks, result_sender });
            std::mem::replace(&mut queues.is_job_running, true)
        };
        if !was_job_running {
            let storage = self.clone();
            self.disk.spawn_blocking(Box::new(move || storage.drain_write_queue()));
        }
        result_receiver.await.unwrap_or_else(|_| Err(super::create_closed_error()))
    }

    /// Returns `None` if no write is queued or running.
    pub fn get_running_batch_number(&self) -> Option<u64> {
        let queues = self.write_queue.lock();
        queues.is_job_running.then_some(queues.batch_number)
    }

    /// Returns the error of the latest write that has failed since the last call.
    pub fn take_write_error(&self) -> Option<RequestError> {
        self.write_queue.lock().last_error.take()
    }

    pub fn record_write_error(&self, error: RequestError) {
        self.write_queue.lock().last_error = Some(error);
    }

    fn drain_write_queue(&self) {
        let mut batch = self.take_batch();
        while !batch.is_empty() {
            let (result_senders, result) = self.write_batch(batch);
            let send_results =
                || result_senders.into_iter().for_each(|sender| drop(sender.send(result.clone())));
            batch = self.take_batch();
            // A new write then starts another job, so this thread can send the responses without delaying the disk.
            if batch.is_empty() { poll_woken_futures(send_results) } else { send_results() }
        }
    }

    /// An empty batch ends the job.
    fn take_batch(&self) -> Vec<WriteRequest> {
        let (mut batch, mut queues) = (Vec::new(), self.write_queue.lock());
        queues.batch_number += 1;
        queues.small.drain_into(&mut batch, BATCH_BYTES);
        let limit_bytes = if batch.is_empty() { BATCH_BYTES } else { MIXED_BATCH_BYTES };
        queues.large.drain_into(&mut batch, limit_bytes);
        queues.is_job_running = !batch.is_empty();
        batch
    }

    /// Returns those `blocks` that have no intact copy here. Fails if an id is stored, or is in `batch_checksums`, with
    /// other contents.
    fn select_new_blocks(
        &self,
        blocks: Vec<Block>,
        batch_checksums: &mut HashMap<BlockId, u64>,
    ) -> Result<Vec<Block>, RequestError> {
        let mut new_blocks = Vec::with_capacity(blocks.len());
        for block in blocks {
            let reference = block.to_reference();
            let stored_checksum = if let ReadResult::Found(stored_block) = self.read_block(block.id) {
                stored_block.checksum
            } else {
                new_blocks.push(block);
                *batch_checksums.entry(reference.id).or_insert(reference.checksum)
            };
            if stored_checksum != reference.checksum {
                return Err(RequestError::Invalid(format!(
                    "block id is in use with other contents (block={reference:?}, stored_checksum={stored_checksum})"
                )));
            }
        }
        Ok(new_blocks)
    }

    /// Returns the requests that have waited for the append, and its result.
    fn write_batch(&self, batch: Vec<WriteRequest>) -> (Vec<ResultSender>, Result<(), RequestError>) {
        let mut new_blocks = Vec::new();
        let mut result_senders = Vec::with_capacity(batch.len());
        let mut used_bytes = self.get_used_bytes();
        let mut batch_checksums = HashMap::default();
        for WriteRequest { blocks, result_sender } in batch {
            let mut blocks = match self.select_new_blocks(blocks, &mut batch_checksums) {
                Ok(blocks) => blocks,
                Err(error) => {
                    tracing::error!(%error, "write refused");
                    let _ = result_sender.send(Err(error));
                    continue;
                }
            };
            let size_bytes = sum_footprints(&blocks);
            if blocks.is_empty() {
                let _ = result_sender.send(Ok(()));
            } else if used_bytes + size_bytes > self.get_capacity_bytes() {
                self.metrics.refused_writes.inc();
                let error = self.create_full_error();
                self.record_write_error(error.clone());
                let _ = result_sender.send(Err(error));
            } else {
                used_bytes += size_bytes;
                new_blocks.append(&mut blocks);
                result_senders.push(result_sender);
            }
        }
        let result = self.append_new_blocks(&new_blocks);
        if let Err(error @ RequestError::Disk(_)) = &result {
            self.metrics.disk_errors.inc();
            tracing::error!(%error, block_count = new_blocks.len(), "write blocks failed");
        }
        if let Err(error) = &result {
            self.record_write_error(error.clone());
        }
        (result_senders, result)
    }

    fn append_new_blocks(&self, mut blocks: &[Block]) -> Result<(), RequestError> {
        let mut appender = super::lock_appender(&self.write_appender)?;
        while !blocks.is_empty() {
            let locations = appender.append_blocks(&self.index, blocks)?;
            if locations.is_empty() {
                self.reclaim_zone_for_writer()?;
                continue;
            }
            let written_blocks =
                blocks.split_off(..locations.len()).expect("one location for each written block");
            self.metrics.syncs.inc();
            self.metrics.written_blocks.inc_by(written_blocks.len() as u64);
            self.metrics.written_bytes.inc_by(sum_footprints(written_blocks));
            let mut index = self.index.lock();
            locations.into_iter().for_each(|(id, location)| index.insert_block(id, location));
        }
        Ok(())
    }
}
