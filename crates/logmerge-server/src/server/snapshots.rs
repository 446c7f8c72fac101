//! The snapshots that the leader holds for `fsck`. They are soft state and end with the term.
//!
//! Stores are told that a block is live if it is live now or in a held snapshot. A snapshot is taken under this
//! table's lock, and a store's answer is read from the state before it passes through the table. So an answer
//! that misses a snapshot is older than it, and shows no block dead that the snapshot has live (I7).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{SegmentId, StoreId};
use logmerge_rpc::messages::{
    ClusterMap, LedgerChanges, LedgerPage, SegmentState, ServerError, SnapshotRequest, SnapshotResponse,
    SnapshotRoots, SnapshotUsage,
};
use tokio::time::Instant;

use super::Leader;
use crate::ClusterState;

const MAX_SNAPSHOT_COUNT: usize = 8;
/// At most 8 KiB each.
const MAX_RESPONSE_SEGMENTS: usize = 4096;

struct HeldSnapshot {
    state: ClusterState,
    creation_time: Instant,
    expiry_time: Instant,
}

#[derive(Default)]
pub(super) struct HeldSnapshots {
    snapshots: BTreeMap<u64, HeldSnapshot>,
    /// Stores that must read the whole ledger, because a snapshot has ended since they last began to.
    outdated_stores: BTreeSet<StoreId>,
}

impl Leader {
    /// A commit may depend on another client's intent record. So a snapshot is taken while there is no unpublished one.
    pub(super) async fn handle_snapshot_request(
        &self,
        snapshot_id: u64,
        request: SnapshotRequest,
    ) -> Result<SnapshotResponse, ServerError> {
        let try_handle_request = || {
            let mut snapshots = self.held_snapshots.lock();
            let state = self.leadership.read(ClusterState::clone_without_log_index);
            let must_wait = matches!(request, SnapshotRequest::Create) && state.has_open_intent_logs();
            (!must_wait).then(|| snapshots.handle_request(snapshot_id, request, state, self.lease()))
        };
        self.sessions.retry_without_intent_logs(try_handle_request).await
    }
}

impl HeldSnapshots {
    /// `state` must have been read while this table was locked.
    fn handle_request(
        &mut self,
        snapshot_id: u64,
        request: SnapshotRequest,
        state: ClusterState,
        lease: Duration,
    ) -> Result<SnapshotResponse, ServerError> {
        self.release_expired_snapshots();
        let expiry_time = Instant::now() + lease;
        if matches!(request, SnapshotRequest::Create) && !self.snapshots.contains_key(&snapshot_id) {
            if self.snapshots.len() == MAX_SNAPSHOT_COUNT {
                return Err(ServerError::Rejected(format!(
                    "too many checks are running (max_count={MAX_SNAPSHOT_COUNT})"
                )));
            }
            self.snapshots
                .insert(snapshot_id, HeldSnapshot { state, creation_time: Instant::now(), expiry_time });
        }
        let Some(snapshot) = self.snapshots.get_mut(&snapshot_id) else { return Ok(SnapshotResponse::Lost) };
        snapshot.expiry_time = expiry_time;
        Ok(match request {
            SnapshotRequest::Create => SnapshotResponse::Roots(SnapshotRoots {
                main_root: snapshot.state.main_root,
                log_roots: snapshot
                    .state
                    .get_log_trees()
                    .map(|(tree_id, tree)| (tree_id, tree.root))
                    .collect(),
                usage: snapshot.state.get_usage_totals().map(|totals| SnapshotUsage {
                    entries: totals.iter().collect(),
                    has_overflowed: totals.has_overflowed(),
                }),
            }),
            SnapshotRequest::Renew => SnapshotResponse::Done,
            SnapshotRequest::ReadSegments { first_segment_id } => {
                let segments = snapshot.state.ledger.iterate_published_segments(first_segment_id..u64::MAX);
                SnapshotResponse::Segments(segments.take(MAX_RESPONSE_SEGMENTS).collect())
            }
            SnapshotRequest::Release => {
                self.release_snapshots(|id, _| id == snapshot_id);
                SnapshotResponse::Done
            }
        })
    }

    pub fn get_state(&self, snapshot_id: u64) -> Option<ClusterState> {
        self.snapshots.get(&snapshot_id).map(|snapshot| snapshot.state.clone())
    }

    /// Releases the snapshots that existed when space was short, at `request_time`, and may keep dead blocks.
    pub fn release_outdated_snapshots(&mut self, state: &ClusterState, request_time: Instant) {
        self.release_snapshots(|_, snapshot| {
            snapshot.creation_time <= request_time && snapshot.state.ledger.version() < state.ledger.version()
        });
    }

    pub fn extend_page(&mut self, mut page: LedgerPage, map: &ClusterMap, store_id: StoreId) -> LedgerPage {
        self.release_expired_snapshots();
        if page.covered_ids.start == 0 {
            self.outdated_stores.remove(&store_id);
        }
        if self.snapshots.is_empty() {
            return page;
        }
        let mut segments: BTreeMap<SegmentId, SegmentState> =
            page.segments.drain(..).map(|segment| (segment.segment_id, segment)).collect();
        for held in self.iterate_held_segments(page.covered_ids.clone()) {
            if let Some(segment) = segments.get_mut(&held.segment_id) {
                segment.live_blocks |= held.live_blocks;
            } else if map.get_group(held.segment_id).contains_store(store_id) {
                segments.insert(held.segment_id, SegmentState { sealed: true, ..held });
            }
        }
        LedgerPage { segments: segments.into_values().collect(), ..page }
    }

    /// Returns `None` if the store must read the whole ledger.
    pub fn extend_changes(&mut self, mut changes: LedgerChanges, store_id: StoreId) -> Option<LedgerChanges> {
        self.release_expired_snapshots();
        for segment in &mut changes.segments {
            for held in self.iterate_held_segments(segment.segment_id.0..segment.segment_id.0 + 1) {
                segment.live_blocks |= held.live_blocks;
            }
        }
        (!self.outdated_stores.contains(&store_id)).then_some(changes)
    }

    fn iterate_held_segments(&self, ids: std::ops::Range<u64>) -> impl Iterator<Item = SegmentState> {
        let ledgers = self.snapshots.values().map(|snapshot| &snapshot.state.ledger);
        ledgers
            .flat_map(move |ledger| ledger.iterate_published_segments(ids.clone()))
            .map(|(_, segment)| segment)
    }

    fn release_expired_snapshots(&mut self) {
        self.release_snapshots(|_, snapshot| snapshot.expiry_time <= Instant::now());
    }

    fn release_snapshots(&mut self, is_released: impl Fn(u64, &HeldSnapshot) -> bool) {
        for (_, snapshot) in self.snapshots.extract_if(.., |&id, snapshot| is_released(id, snapshot)) {
            self.outdated_stores.extend(snapshot.state.cluster_map().store_addresses.keys());
        }
    }
}
