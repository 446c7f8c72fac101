//! Reads a block from one replica, and from the next when that one fails or is slow.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use logmerge_format::{BlockError, BlockReader, BlockRef, DataBlock, Version};
use logmerge_rpc::RpcError;
use logmerge_rpc::messages::{ServerRequest, ServerResponse};
use tokio::time::{Instant, timeout};

use super::connection::{SLOW_RESPONSE_DIVISOR, StoreConnection};
use super::{BlockClient, Placement};
use crate::protocol::{MAX_READ_BLOCKS, ReadResult, StoreRequest, StoreResponse};

/// A store that returns a batch of at most this size late is slow, and not merely busy with the transfer.
const SMALL_BATCH_BYTES: u64 = 256 << 10;
/// Once a majority lacks a block, the other replicas get `lease / MINORITY_TIMEOUT_DIVISOR`: 100 ms by default.
const MINORITY_TIMEOUT_DIVISOR: u32 = 100;
/// The blocks of a batch are read one by one after at least `lease / BATCH_TIMEOUT_DIVISOR`: 500 ms by default.
const BATCH_TIMEOUT_DIVISOR: u32 = 20;
/// Consecutive blocks read from one replica, so that a sequential reader benefits from that store's readahead.
const REPLICA_STRIPE_BLOCKS: u32 = 16;

enum ReplicaFailure {
    Absent { map_epoch: u64 },
    Corrupt,
    BadSector,
    Unavailable(String),
}

/// The answers of the replicas, none of which returned the block.
#[derive(Default)]
struct ReadFailures {
    absent_count: usize,
    corrupt_count: usize,
    bad_sector_count: usize,
    highest_map_epoch: u64,
    errors: Vec<String>,
}

impl ReadFailures {
    fn add_failure(&mut self, failure: ReplicaFailure) {
        match failure {
            ReplicaFailure::Absent { map_epoch } => {
                self.absent_count += 1;
                self.highest_map_epoch = self.highest_map_epoch.max(map_epoch);
            }
            ReplicaFailure::Corrupt => self.corrupt_count += 1,
            ReplicaFailure::BadSector => self.bad_sector_count += 1,
            ReplicaFailure::Unavailable(error) => self.errors.push(error),
        }
    }

    fn into_error(self, block: BlockRef) -> BlockError {
        let Self { absent_count, corrupt_count, bad_sector_count, errors, .. } = self;
        // A replica that has not answered, or whose disk is failing, may hold the only copy.
        if errors.is_empty() && bad_sector_count > 0 {
            BlockError::BadSector(block.id)
        } else if errors.is_empty() && absent_count > 0 {
            BlockError::NotFound(block.id)
        } else if errors.is_empty() && corrupt_count > 0 {
            let detail = format!("checksum mismatch on every replica (expected={:#x})", block.checksum);
            BlockError::Corrupt { id: block.id, detail }
        } else {
            BlockError::Unavailable(format!(
                "read block failed (segment_id={}, block_index={}, corrupt_count={corrupt_count}, \
                 bad_sector_count={bad_sector_count}): {}",
                block.id.segment_id,
                block.id.block_index,
                errors.join("; ")
            ))
        }
    }
}

/// Returns the contents of a non-empty prefix of `blocks`.
async fn read_from_replica(
    replica: &StoreConnection,
    blocks: &[BlockRef],
) -> Result<Vec<Bytes>, ReplicaFailure> {
    let error = match replica.call(&StoreRequest::Read(blocks.iter().map(|block| block.id).collect())).await {
        Ok(StoreResponse::Blocks { map_epoch, results }) => match results.first() {
            Some(ReadResult::Found(_) | ReadResult::Corrupt) => {
                let contents = Vec::from_iter(
                    blocks
                        .iter()
                        .zip(&results)
                        .map_while(|(block, result)| result.get_verified_contents(*block)),
                );
                return if contents.is_empty() { Err(ReplicaFailure::Corrupt) } else { Ok(contents) };
            }
            Some(ReadResult::Absent) => return Err(ReplicaFailure::Absent { map_epoch }),
            Some(ReadResult::BadSector) => return Err(ReplicaFailure::BadSector),
            Some(ReadResult::Unreadable) => "disk error".to_owned(),
            None => "empty response".to_owned(),
        },
        Ok(_) => "unexpected response".to_owned(),
        Err(error) => error.to_string(),
    };
    replica.mark_slow();
    Err(ReplicaFailure::Unavailable(format!("store {}: {error}", replica.store_id)))
}

impl BlockClient {
    /// Fetches the cluster map for a client without a session, which does not learn of a restore. So the epoch may fall.
    /// The cached map stays in use while no leader answers.
    pub async fn replace_map(&self) -> Result<(), RpcError> {
        if let ServerResponse::ClusterMap { map, min_capacity_bytes } =
            self.0.server_client.call(ServerRequest::GetClusterMap).await?
        {
            self.0.is_placement_outdated.fetch_or(!map.groups.is_empty(), Ordering::SeqCst);
            self.install_map(map, min_capacity_bytes);
        }
        Ok(())
    }

    fn get_replica_seed(&self, block: BlockRef) -> u64 {
        self.0.replica_seed.wrapping_add((block.id.block_index / REPLICA_STRIPE_BLOCKS).into())
    }

    /// Returns `lease / divisor`, or twice the latency of a read that has just ended, if that is longer. When every replica
    /// is slow, further requests would only add to the load.
    fn compute_retry_delay(&self, divisor: u32) -> Duration {
        let recent_read = self.0.last_read.lock().filter(|(latency, end_time)| end_time.elapsed() < *latency);
        let latency = recent_read.map_or(Duration::ZERO, |(latency, _)| latency);
        (latency * 2).clamp(self.get_lease() / divisor, self.get_lease())
    }

    /// Returns the verified contents of each of `blocks`, or no results if the request fails or is slow.
    async fn read_batch(
        &self,
        replica: &StoreConnection,
        blocks: Vec<BlockRef>,
        is_masked: bool,
    ) -> Vec<Option<Bytes>> {
        let is_small =
            blocks.iter().map(|block| u64::from(block.length_bytes)).sum::<u64>() <= SMALL_BATCH_BYTES;
        let slow_time = Instant::now() + self.compute_retry_delay(SLOW_RESPONSE_DIVISOR);
        let request = match is_masked {
            true => StoreRequest::ReadMaskedLeaves(blocks.clone()),
            false => StoreRequest::Read(blocks.iter().map(|block| block.id).collect()),
        };
        let response = timeout(self.compute_retry_delay(BATCH_TIMEOUT_DIVISOR), replica.call(&request)).await;
        if !matches!(response, Ok(Ok(_))) || (is_small && Instant::now() > slow_time) {
            replica.mark_slow();
        }
        match response {
            Ok(Ok(StoreResponse::Blocks { results, .. })) => results
                .iter()
                .zip(blocks)
                .map(|(result, block)| result.get_verified_contents(block))
                .collect(),
            Ok(Ok(StoreResponse::MaskedLeaves(leaves))) if is_masked => leaves,
            _ => Vec::new(),
        }
    }

    async fn read_from_group(
        &self,
        placement: &Placement,
        blocks: &[BlockRef],
    ) -> Result<Vec<Bytes>, ReadFailures> {
        let replicas = placement.order_replicas(blocks[0].id.segment_id, self.get_replica_seed(blocks[0]));
        let mut failures = ReadFailures::default();
        let mut reads = FuturesUnordered::new();
        for replica in &replicas {
            let start_time = Instant::now();
            reads.push(read_from_replica(replica, blocks).inspect_ok(move |_| {
                *self.0.last_read.lock() = Some((start_time.elapsed(), Instant::now()));
            }));
            match timeout(self.compute_retry_delay(SLOW_RESPONSE_DIVISOR), reads.select_next_some()).await {
                Ok(Ok(contents)) => return Ok(contents),
                Ok(Err(failure)) => failures.add_failure(failure),
                Err(_) => {
                    replica.mark_slow();
                    self.0.hedged_reads.inc();
                }
            }
        }
        while !reads.is_empty() {
            let read_timeout = if failures.absent_count > replicas.len() / 2 {
                // A freed block must not make its reader wait for a silent store.
                self.get_lease() / MINORITY_TIMEOUT_DIVISOR
            } else if reads.len() <= replicas.len() / 2 {
                // The remaining disks may hang, and a replica that has failed may have recovered.
                self.get_lease()
            } else {
                Duration::MAX
            };
            match timeout(read_timeout, reads.select_next_some()).await {
                Ok(Ok(contents)) => return Ok(contents),
                Ok(Err(failure)) => failures.add_failure(failure),
                Err(_) => {
                    failures.errors.push(format!("timed out (pending_count={})", reads.len()));
                    break;
                }
            }
        }
        Err(failures)
    }

    /// Returns whether no replica can return `block`. Fails unless one returns it, or all answer from disks that work.
    pub async fn is_block_lost(&self, block: BlockRef) -> Result<bool, BlockError> {
        let placement = self.refresh_placement().await?;
        let replicas = placement.order_replicas(block.id.segment_id, 0);
        let version = self.0.transport.environment().cluster_version.get_known_version();
        let request = match version >= Version::BLOCK_PROBES {
            true => StoreRequest::Probe(block.id),
            false => StoreRequest::Read(vec![block.id]),
        };
        let responses = join_all(replicas.iter().map(|replica| replica.call(&request))).await;
        let mut result = Ok(true);
        for (replica, response) in replicas.iter().zip(responses) {
            if let Ok(StoreResponse::Blocks { results, .. }) = response {
                if results.iter().any(|result| result.get_verified_contents(block).is_some()) {
                    return Ok(false);
                } else if results.contains(&ReadResult::Unreadable) {
                    result = Err(BlockError::Unavailable(format!(
                        "a store that may hold the last copy of a block cannot read its disk; repair the disk, or start the \
                         store on an empty data directory if it is lost (store_id={})",
                        replica.store_id
                    )));
                }
            } else {
                result = Err(BlockError::Unavailable(format!(
                    "a store that may hold the last copy of a block does not answer; start it, on an empty data \
                     directory if its disk is lost (store_id={})",
                    replica.store_id
                )));
            }
        }
        result
    }

    /// Returns verified sections from one replica. After `None`, read the whole block, which tries the others and tells why.
    pub async fn try_read_sections(
        &self,
        block: &DataBlock,
        section_indexes: &Range<usize>,
    ) -> Option<Bytes> {
        let (placement, id) = (self.get_placement().await.ok()?, block.reference.id);
        let replicas = placement.order_replicas(id.segment_id, self.get_replica_seed(block.reference));
        let (replica, bytes) = (replicas.first()?, block.get_section_bytes(section_indexes));
        let request = StoreRequest::ReadRange { id, bytes: bytes.start as u32..bytes.end as u32 };
        let start_time = Instant::now();
        let response = timeout(self.compute_retry_delay(SLOW_RESPONSE_DIVISOR), replica.call(&request)).await;
        let Ok(Ok(StoreResponse::BlockRange(contents))) = response else {
            replica.mark_slow();
            return None;
        };
        self.0.block_reads.inc();
        *self.0.last_read.lock() = Some((start_time.elapsed(), Instant::now()));
        contents.filter(|contents| block.verify_sections(section_indexes, contents))
    }

    /// Returns the contents of `blocks[0]`, and of as many of the following `blocks` as the same replica has.
    pub async fn read_block_prefix(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        self.0.block_reads.inc();
        let mut placement = self.get_placement().await?;
        loop {
            let failures = match self.read_from_group(&placement, blocks).await {
                Ok(contents) => return Ok(contents),
                Err(failures) => failures,
            };
            // The epoch is 0 if no store answered, or only removed ones that have restarted.
            let may_have_moved = failures.highest_map_epoch != placement.map.epoch;
            if may_have_moved
                && let Ok(refreshed) = Box::pin(self.refresh_placement()).await
                && refreshed.map.epoch > placement.map.epoch
            {
                placement = refreshed;
            } else {
                return Err(failures.into_error(blocks[0]));
            }
        }
    }

    /// Asks each block's first replica, in batches. `read_block` fetches any block that this does not return.
    async fn read_in_batches(&self, blocks: &[BlockRef], is_masked: bool) -> Result<Vec<Bytes>, BlockError> {
        let placement = self.get_placement().await?;
        let mut indexes_by_store = BTreeMap::new();
        for (index, &block) in blocks.iter().enumerate() {
            let replicas = placement.order_replicas(block.id.segment_id, self.get_replica_seed(block));
            if let Some(replica) = replicas.into_iter().next() {
                indexes_by_store.entry(replica.store_id).or_insert((replica, Vec::new())).1.push(index);
            }
        }
        let (mut batches, mut reads) = (Vec::new(), Vec::new());
        for (replica, indexes) in indexes_by_store.values() {
            for batch in indexes.chunks(MAX_READ_BLOCKS) {
                reads.push(self.read_batch(
                    replica,
                    batch.iter().map(|&index| blocks[index]).collect(),
                    is_masked,
                ));
                batches.push(batch);
            }
        }
        let mut contents = vec![None; blocks.len()];
        for (batch, results) in batches.into_iter().zip(join_all(reads).await) {
            for (&index, result) in batch.iter().zip(results) {
                contents[index] = result.inspect(|_| _ = self.0.block_reads.inc());
            }
        }
        let mut results = Vec::with_capacity(blocks.len());
        for (&block, contents) in blocks.iter().zip(contents) {
            results.push(async move {
                match contents {
                    Some(contents) => Ok(contents),
                    None => self.read_block(block).await,
                }
            });
        }
        try_join_all(results).await
    }
}

#[async_trait]
impl BlockReader for BlockClient {
    async fn read_blocks(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        self.read_in_batches(blocks, false).await
    }

    async fn read_masked_leaves(&self, blocks: &[BlockRef]) -> Result<Vec<Bytes>, BlockError> {
        let version = self.0.transport.environment().cluster_version.get_known_version();
        self.read_in_batches(blocks, version >= Version::MASKED_LEAVES).await
    }

    async fn read_block(&self, block: BlockRef) -> Result<Bytes, BlockError> {
        Ok(self.read_block_prefix(&[block]).await?.swap_remove(0))
    }
}
