//! Compares the store with the segment ledger: drops dead blocks, lists missing ones, and reports progress.
//!
//! A **full pass** reads the whole ledger. It runs at start, when the map changes, when a block is found corrupt,
//! periodically, and when a share of the free space has been filled. It drops writes that arrived after their blocks were dead.
//! In between, the store polls changes.
//!
//! An answer may come from a deposed leader. That is safe:
//! - A block that is dead in an old version of the ledger is dead for good (I7).
//! - A page also omits segments that its map does not place on this store, and a newer map may place them here. So
//!   omitted segments are dropped only while the store has seen no epoch above the page's, in a map or on a write.
//!   A write raises that epoch before it consults the index, and the drop tests it under the index lock.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use logmerge_format::{BlockError, SegmentId};
use logmerge_rpc::RpcError;
use logmerge_rpc::messages::{
    ClusterMap, LedgerPage, SegmentState, ServerRequest, ServerResponse, StoreReport,
};
use logmerge_runtime::{Gauge, HashSet};
use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::NodeState;
use super::missing::Progress;
use super::write_monitor::WriteMonitor;
use crate::protocol::RequestError;

/// The time between periodic full passes as a multiple of their duration, which bounds the load on the leader.
const FULL_PASS_INTERVAL_FACTOR: u32 = 200;
const MAX_FULL_PASS_INTERVAL_LEASES: u32 = 60;
/// Late writes of dead blocks can fill at most the free space divided by this before a full pass drops them.
const FREE_SPACE_DIVISOR: u64 = 16;
/// The same for the capacity, if that is more. It bounds the passes of a store that is almost full.
const CAPACITY_DIVISOR: u64 = 256;

#[derive(Debug, thiserror::Error)]
enum ReconcileError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Map(#[from] BlockError),
    #[error(transparent)]
    Store(#[from] RequestError),
    #[error("unexpected response from the leader")]
    UnexpectedResponse,
    #[error("another process has registered with this store index (other_address={0})")]
    Superseded(String),
}

/// The last completed full pass.
struct FullPass {
    map: Arc<ClusterMap>,
    expiry_time: Instant,
    /// The pass also expires when the store uses more than this.
    max_used_bytes: u64,
}

struct Reconciler {
    state: Arc<NodeState>,
    /// `None` if a full pass is required.
    full_pass: Option<FullPass>,
    /// A block was found corrupt, and no full pass has listed it yet.
    has_unlisted_corruption: bool,
    /// The last attempt to record a position before a drop has timed out.
    cannot_free_blocks: bool,
    write_monitor: WriteMonitor,
    has_write_error: Gauge,
    used_bytes: Gauge,
    missing_block_count: Gauge,
}

pub(super) async fn run_reconciliation(state: Arc<NodeState>) {
    state.register_store().await;
    let register = |name, help| state.environment.metrics.register_metric::<Gauge>(name, help);
    register("store_capacity_bytes", "Space for blocks").set(state.storage.get_capacity_bytes() as i64);
    let mut reconciler = Reconciler {
        state: state.clone(),
        full_pass: None,
        has_unlisted_corruption: false,
        cannot_free_blocks: false,
        write_monitor: WriteMonitor::default(),
        has_write_error: register(
            "store_has_write_error",
            "1 if a write has failed or hung within the last lease",
        ),
        used_bytes: register("store_used_bytes", "Space that blocks occupy"),
        missing_block_count: register("store_missing_blocks", "Live blocks that the store lacks"),
    };
    let mut was_failing = false;
    loop {
        let (read_result, report_result) =
            (reconciler.read_ledger().await, reconciler.report_progress().await);
        let needs_registration = matches!(
            report_result,
            Err(ReconcileError::Superseded(_) | ReconcileError::Rpc(RpcError::Rejected(_)))
        );
        let result = report_result.and(read_result);
        if let (Err(error), false) = (&result, was_failing) {
            tracing::warn!(store_id = state.store_id.0, %error, "reconciliation failed; retrying");
        }
        was_failing = result.is_err();
        if needs_registration {
            state.register_store().await;
        }
        tokio::time::sleep(state.get_poll_interval()).await;
    }
}

fn collect_segment_ids(page: &LedgerPage) -> HashSet<SegmentId> {
    page.segments.iter().map(|segment| segment.segment_id).collect()
}

impl Reconciler {
    async fn read_ledger(&mut self) -> Result<(), ReconcileError> {
        let absent_blocks = self.state.missing_blocks.lock().list_absent_blocks();
        self.has_unlisted_corruption |= self.state.storage.take_corruption_flag();
        let is_current = match &self.full_pass {
            Some(pass)
                if !self.has_unlisted_corruption
                    && Instant::now() < pass.expiry_time
                    && self.state.storage.get_used_bytes() <= pass.max_used_bytes =>
            {
                self.apply_changes(&pass.map.clone()).await?
            }
            _ => false,
        };
        if !is_current {
            self.full_pass = None;
            self.full_pass = self.run_full_pass().await?;
        }
        if self.full_pass.is_some() {
            self.cannot_free_blocks = false;
            let mut missing_blocks = self.state.missing_blocks.lock();
            missing_blocks.confirm_lost_blocks(&absent_blocks);
            if std::mem::take(&mut self.has_unlisted_corruption) {
                missing_blocks.mark_segments_corrupt();
            }
            if self.state.storage.has_unreadable_pages() && missing_blocks.count_blocks() == 0 {
                self.state.storage.release_unreadable_pages();
            }
        }
        Ok(())
    }

    /// Returns `None` if the map changed during the pass.
    async fn run_full_pass(&mut self) -> Result<Option<FullPass>, ReconcileError> {
        let state = self.state.clone();
        let map = state.block_client.refresh_map().await?;
        state.observe_epoch(map.epoch)?;
        let start_time = Instant::now();
        let (mut first_segment_id, mut version) = (0, u64::MAX);
        loop {
            let generation_nonce = state.get_generation_nonce();
            let request = ServerRequest::ReadLedger { store_id: state.store_id, first_segment_id };
            let ServerResponse::LedgerPage(page) = state.server_client.call(request).await? else {
                return Err(ReconcileError::UnexpectedResponse);
            };
            if page.map_epoch != map.epoch {
                return Ok(None);
            }
            let omitted_ids = self.list_omitted_segments(&page);
            if (!omitted_ids.is_empty() || self.has_dead_blocks(&page.segments))
                && !self.record_frees(generation_nonce).await
            {
                return Ok(None);
            }
            self.drop_omitted_segments(&page, omitted_ids);
            self.apply_segment_states(&map, &page.segments);
            (first_segment_id, version) = (page.covered_ids.end, version.min(page.version));
            if page.is_last {
                break;
            }
            // Reports also tell the leader that the store is up.
            self.report_progress().await?;
        }
        state.missing_blocks.lock().examined = Progress { map_epoch: map.epoch, version };
        let interval = (start_time.elapsed() * FULL_PASS_INTERVAL_FACTOR)
            .clamp(state.get_lease(), state.get_lease() * MAX_FULL_PASS_INTERVAL_LEASES);
        let (used_bytes, capacity_bytes) =
            (state.storage.get_used_bytes(), state.storage.get_capacity_bytes());
        let growth_bytes = (capacity_bytes.saturating_sub(used_bytes) / FREE_SPACE_DIVISOR)
            .max(capacity_bytes / CAPACITY_DIVISOR);
        Ok(Some(FullPass {
            map,
            expiry_time: Instant::now() + interval,
            max_used_bytes: used_bytes + growth_bytes,
        }))
    }

    /// Returns false if the map is no longer `map`, or the leader no longer has the changes.
    async fn apply_changes(&mut self, map: &ClusterMap) -> Result<bool, ReconcileError> {
        let state = self.state.clone();
        loop {
            let after_version = state.missing_blocks.lock().examined.version;
            let generation_nonce = state.get_generation_nonce();
            let request = ServerRequest::ReadLedgerChanges { store_id: state.store_id, after_version };
            let ServerResponse::LedgerChanges(changes) = state.server_client.call(request).await? else {
                return Err(ReconcileError::UnexpectedResponse);
            };
            let Some(changes) = changes.filter(|changes| changes.map_epoch == map.epoch) else {
                return Ok(false);
            };
            if self.has_dead_blocks(&changes.segments) && !self.record_frees(generation_nonce).await {
                // The full pass may time out too, and the store would then count as down.
                self.report_progress().await?;
                return Ok(false);
            }
            self.apply_segment_states(map, &changes.segments);
            state.missing_blocks.lock().examined.version = changes.version;
            if changes.is_last {
                return Ok(true);
            }
            self.report_progress().await?;
        }
    }

    fn apply_segment_states(&self, map: &ClusterMap, segments: &[SegmentState]) {
        let state = &self.state;
        // A block is published once two replicas have it, so the write to this one may still be in flight.
        let fetch_time = Instant::now() + state.environment.settings.get_retry_base() / 20;
        for segment in segments {
            let segment_id = segment.segment_id;
            state.storage.drop_blocks(segment_id, |block_index| segment.is_block_dead(block_index));
            // A leaving store keeps what it has and fetches nothing.
            let missing_indexes = if map.get_group(segment_id).stores.contains(&state.store_id) {
                &segment.live_blocks - state.storage.list_intact_blocks(segment_id)
            } else {
                RoaringBitmap::new()
            };
            state.missing_blocks.lock().update_segment(segment_id, missing_indexes, fetch_time);
        }
    }

    fn has_dead_blocks(&self, segments: &[SegmentState]) -> bool {
        segments.iter().any(|segment| {
            let stored_indexes = self.state.storage.list_intact_blocks(segment.segment_id);
            (stored_indexes - &segment.live_blocks)
                .iter()
                .any(|block_index| segment.is_block_dead(block_index))
        })
    }

    /// Records a position that covers the last answer, so that servers on disks that lack its frees are detected. Returns
    /// false if that times out, or if the generation is no longer `generation_nonce`, the store's before the request.
    async fn record_frees(&mut self, generation_nonce: Option<u64>) -> bool {
        // A hung disk must not stop the reports.
        let result = tokio::time::timeout(self.state.get_lease() / 4, self.state.record_position()).await;
        self.cannot_free_blocks = result.is_err();
        result.is_ok_and(|nonce| generation_nonce.is_none_or(|expected| expected == nonce))
    }

    fn list_omitted_segments(&self, page: &LedgerPage) -> Vec<SegmentId> {
        let listed_ids = collect_segment_ids(page);
        let find_segment = |first_id| self.state.storage.find_first_segment(first_id..page.covered_ids.end);
        std::iter::successors(find_segment(page.covered_ids.start), |id| find_segment(id.0 + 1))
            .filter(|id| !listed_ids.contains(id))
            .collect()
    }

    fn drop_omitted_segments(&self, page: &LedgerPage, omitted_ids: Vec<SegmentId>) {
        let (state, listed_ids) = (&self.state, collect_segment_ids(page));
        state.missing_blocks.lock().remove_segments(page.covered_ids.clone(), |id| !listed_ids.contains(&id));
        for segment_id in omitted_ids {
            state
                .storage
                .drop_blocks(segment_id, |_| state.highest_epoch.load(Ordering::SeqCst) <= page.map_epoch);
        }
    }

    async fn report_progress(&mut self) -> Result<(), ReconcileError> {
        let state = &self.state;
        // The leader would take this process's progress for that of its replacement.
        if let Some(placement) = state.block_client.get_cached_placement()
            && let Some(address) = placement.map.store_addresses.get(&state.store_id)
            && *address != state.address
        {
            return Err(ReconcileError::Superseded(address.clone()));
        }
        let progress = state.missing_blocks.lock().compute_progress();
        let missing_block_count = state.missing_blocks.lock().count_blocks();
        let freed_version = state.missing_blocks.lock().examined.version;
        let has_corrupt_blocks =
            self.has_unlisted_corruption || state.missing_blocks.lock().has_corrupt_segments();
        let placement_progress = state.block_client.get_cached_placement().map(|placement| {
            state
                .missing_blocks
                .lock()
                .compute_placement_progress(&placement.map, self.has_unlisted_corruption)
        });
        let report = StoreReport {
            store_id: state.store_id,
            used_bytes: state.storage.get_used_bytes(),
            reconciled_epoch: progress.map_epoch,
            reconciled_version: progress.version,
            freed_version,
            lost_blocks: state.missing_blocks.lock().lost_block_count,
            missing_block_count,
            fetched_block_count: state.fetched_blocks.get(),
            has_corrupt_blocks,
            cannot_free_blocks: self.cannot_free_blocks,
            wall_time_nanos: state.environment.clock.get_wall_time_nanos(),
            placement_progress: placement_progress.unwrap_or_default(),
            write_error: self.write_monitor.poll_error(&state.storage, state.get_lease()),
        };
        let is_hung = self.write_monitor.get_batch_duration() > state.get_lease();
        state.is_disk_hung.send_if_modified(|was_hung| std::mem::replace(was_hung, is_hung) != is_hung);
        self.has_write_error.set(report.write_error.is_some().into());
        self.used_bytes.set(report.used_bytes as i64);
        self.missing_block_count.set(report.missing_block_count as i64);
        state.server_client.call(ServerRequest::ReportStore(report)).await?;
        Ok(())
    }
}
