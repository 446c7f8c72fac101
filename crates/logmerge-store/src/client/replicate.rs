//! Makes a batch of blocks durable at a majority of its placement group (I1).
//!
//! Acknowledgements count together only under one group epoch, that of the request. When the group's stores or their
//! addresses change, the batch is sent to every replica again. When only the epoch rises, the batch finishes under the
//! old one, and the flush confirms it.
//!
//! A write to a group without a writable majority is abandoned if other groups have one. Its caller repeats the
//! commit or the merge attempt in new segments, and the writer skips those of such groups. A client's own large writes can
//! silence a slow link, and are costly to repeat. So near those, and after an abandoned write, only failed connections and
//! refused writes count.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logmerge_format::{BlockError, SegmentId, StoreId};
use tokio::time::{Instant, sleep};

use super::connection::StoreConnection;
use super::{BlockClient, Placement};
use crate::protocol::{Block, RequestError, StoreRequest, StoreResponse};

/// A replica that failed is tried again after `Settings::get_retry_base() / RETRY_DELAY_DIVISOR`: 200 ms by default.
const RETRY_DELAY_DIVISOR: u32 = 50;
/// A pending write checks its replicas this often: every 100 ms by default.
const CHECKS_PER_LEASE: u32 = 100;
/// Three replicas of this size take 0.5 s at 6 Mbit/s.
const LARGE_WRITE_BYTES: usize = 128 << 10;
/// A write fails when errors have ruled out a majority for this long. Waiting for a busy replica does not count.
const WRITE_TIMEOUT_LEASES: u32 = 2;

/// The last error of each replica that has not acknowledged.
type ReplicaErrors = BTreeMap<StoreId, RequestError>;

enum WriteOutcome {
    Durable {
        epoch: u64,
    },
    ReplicasChanged,
    /// So many replicas are full or have a failing disk that the rest are no majority.
    Refused,
    /// The group has no writable majority, and the writer should use another segment.
    Abandoned,
    TimedOut,
}

/// A success tells whether the epoch of `request` is stale.
async fn write_to_replica(
    replica: Arc<StoreConnection>,
    request: Arc<StoreRequest>,
) -> (StoreId, Result<bool, RequestError>) {
    let result = match replica.call(&request).await {
        Ok(StoreResponse::Durable { is_epoch_stale }) => Ok(is_epoch_stale),
        Ok(_) => Err(RequestError::Invalid("unexpected response".to_owned())),
        Err(error) => Err(error),
    };
    if let Err(RequestError::Unavailable(_) | RequestError::Overloaded { .. }) = result {
        replica.mark_slow();
    }
    (replica.store_id, result)
}

fn is_refusal(error: &RequestError) -> bool {
    !matches!(
        error,
        RequestError::Unavailable(_) | RequestError::Overloaded { .. } | RequestError::StaleEpoch { .. }
    )
}

impl BlockClient {
    /// Returns the group epoch under which a majority acknowledged `blocks`, which belong to `segment_id`.
    pub(super) async fn replicate_blocks(
        self,
        segment_id: SegmentId,
        blocks: Vec<Block>,
    ) -> Result<u64, BlockError> {
        let mut errors = ReplicaErrors::new();
        let write_timeout = WRITE_TIMEOUT_LEASES * self.get_lease();
        let reason = loop {
            let placement = self.get_placement().await?;
            match self.write_to_group(&placement, segment_id, &blocks, &mut errors).await {
                WriteOutcome::Durable { epoch } => return Ok(epoch),
                WriteOutcome::ReplicasChanged => errors.clear(),
                WriteOutcome::Refused => break format!("write refused (segment_id={segment_id})"),
                WriteOutcome::Abandoned => {
                    break format!(
                        "no majority of the placement group is writable (segment_id={segment_id})"
                    );
                }
                WriteOutcome::TimedOut => {
                    break format!("write timed out (segment_id={segment_id}, timeout={write_timeout:?})");
                }
            }
        };
        let details = errors.iter().map(|(store_id, error)| format!("; store {store_id}: {error}"));
        Err(BlockError::Unavailable(std::iter::once(reason).chain(details).collect()))
    }

    async fn write_to_group(
        &self,
        placement: &Placement,
        segment_id: SegmentId,
        blocks: &[Block],
        errors: &mut ReplicaErrors,
    ) -> WriteOutcome {
        let group = placement.map.get_group(segment_id);
        let majority_count = group.stores.len() / 2 + 1;
        let generation_nonce = self.get_generation_nonce();
        let request =
            Arc::new(StoreRequest::Write { generation_nonce, epoch: group.epoch, blocks: blocks.to_vec() });
        let start_writes = |store_ids: &[StoreId]| {
            let replicas = placement.get_connections(store_ids);
            replicas
                .into_iter()
                .map(|replica| write_to_replica(replica.clone(), request.clone()))
                .collect::<Vec<_>>()
        };
        let mut writes: FuturesUnordered<_> = start_writes(&group.stores).into_iter().collect();
        // A store that has never registered has no address, and counts as failed.
        let (mut pending_ids, mut failed_ids): (Vec<StoreId>, Vec<StoreId>) =
            group.stores.iter().partition(|store_id| placement.connections.contains_key(store_id));
        let mut retry_timer = pin!(Fuse::terminated());
        let mut refresh = Fuse::terminated();
        let (mut deadline, mut down_time) = (None, None);
        let size_bytes = blocks.iter().map(|block| block.contents.len()).sum();
        let mut is_epoch_stale = false;
        // A silent replica has failed by then, so any that is still pending is connected and busy.
        let busy_time = Instant::now() + self.get_lease() * 2 / 3;
        let check_interval = self.get_lease() / CHECKS_PER_LEASE;
        let mut check_timer = pin!(sleep(check_interval).fuse());

        while group.stores.len() - pending_ids.len() - failed_ids.len() < majority_count {
            if !failed_ids.is_empty() && retry_timer.is_terminated() {
                retry_timer.set(
                    sleep(self.0.transport.environment().settings.get_retry_base() / RETRY_DELAY_DIVISOR)
                        .fuse(),
                );
            }
            let needs_refresh = futures::select_biased! {
                (store_id, result) = writes.select_next_some() => {
                    pending_ids.retain(|&pending_id| pending_id != store_id);
                    errors.remove(&store_id);
                    let is_stale = matches!(result, Ok(true) | Err(RequestError::StaleEpoch { .. }));
                    is_epoch_stale |= is_stale;
                    if let Err(error) = result {
                        failed_ids.push(store_id);
                        errors.insert(store_id, error);
                    }
                    is_stale
                }
                _ = refresh => false,
                () = check_timer => {
                    if deadline.is_none() && Instant::now() >= busy_time {
                        self.0.write_progress_count.fetch_add(1, Ordering::Relaxed);
                    }
                    check_timer.set(sleep(check_interval).fuse());
                    false
                }
                () = retry_timer => {
                    writes.extend(start_writes(&failed_ids));
                    pending_ids.append(&mut failed_ids);
                    true
                }
            };
            if self.have_replicas_changed(placement, segment_id)
                || self.get_generation_nonce() != generation_nonce
            {
                return WriteOutcome::ReplicasChanged;
            }
            if errors.values().filter(|error| is_refusal(error)).count() > group.stores.len() - majority_count
            {
                return WriteOutcome::Refused;
            }
            if size_bytes >= LARGE_WRITE_BYTES {
                self.distrust_silence(self.get_lease() / 2);
            }
            // A connection that has timed out on a slow link is made again within this delay.
            down_time = (!placement.has_majority(group, StoreConnection::has_failed_writes))
                .then(|| down_time.unwrap_or_else(Instant::now));
            let is_certain = down_time.is_some_and(|time| time.elapsed() >= self.get_lease() / 10)
                || Instant::now() >= *self.0.silence_trust_time.lock();
            if is_certain && placement.should_avoid_segment(segment_id) {
                self.distrust_silence(self.get_lease() * WRITE_TIMEOUT_LEASES);
                // Stores often fail together, and each silent one would delay another write.
                placement.connections.values().for_each(|connection| connection.probe_connection());
                return WriteOutcome::Abandoned;
            }
            let failures = errors.values().filter(|error| !matches!(error, RequestError::Overloaded { .. }));
            if failures.count() <= group.stores.len() - majority_count {
                deadline = None;
            } else if *deadline.get_or_insert(Instant::now() + self.get_lease() * WRITE_TIMEOUT_LEASES)
                <= Instant::now()
            {
                return WriteOutcome::TimedOut;
            }
            if needs_refresh && refresh.is_terminated() {
                refresh = self.refresh_placement().boxed().fuse();
            }
        }

        // The server would refuse this epoch, and the flush needs the new map to confirm the batch.
        if is_epoch_stale && !refresh.is_terminated() {
            let _ = refresh.await;
            if self.have_replicas_changed(placement, segment_id) {
                return WriteOutcome::ReplicasChanged;
            }
        }
        if !pending_ids.is_empty() {
            self.finish_in_background(&placement.get_connections(&pending_ids), size_bytes, writes.count());
        }
        self.0.write_progress_count.fetch_add(1, Ordering::Relaxed);
        WriteOutcome::Durable { epoch: group.epoch }
    }

    fn distrust_silence(&self, duration: Duration) {
        let mut trust_time = self.0.silence_trust_time.lock();
        *trust_time = (Instant::now() + duration).max(*trust_time);
    }

    fn have_replicas_changed(&self, placement: &Placement, segment_id: SegmentId) -> bool {
        let store_ids = &placement.map.get_group(segment_id).stores;
        self.0.placement.read().as_ref().is_some_and(|current| {
            let has_new_address =
                |id| current.map.store_addresses.get(id) != placement.map.store_addresses.get(id);
            current.map.epoch > placement.map.epoch
                && (current.map.get_group(segment_id).stores != *store_ids
                    || store_ids.iter().any(has_new_address))
        })
    }

    /// Cancels `writes` instead if one of `replicas` is too far behind. Reconciliation then supplies its copy.
    fn finish_in_background(
        &self,
        replicas: &[&Arc<StoreConnection>],
        size_bytes: usize,
        writes: impl Future + Send + 'static,
    ) {
        let permits: Option<Vec<_>> =
            replicas.iter().map(|replica| replica.reserve_background_write(size_bytes)).collect();
        let Some(permits) = permits else {
            self.0.skipped_writes.inc();
            return;
        };
        let mut background_writes = self.0.background_writes.lock();
        while background_writes.try_join_next().is_some() {}
        background_writes.spawn(writes.map(|_| drop(permits)));
    }
}
