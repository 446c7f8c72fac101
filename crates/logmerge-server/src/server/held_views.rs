//! The views that the leader holds for `fsck`. They are soft state and end with the term.
//!
//! Stores are told that a block is live if it is live now or in a held view. A view is taken under this
//! table's lock, and a store's answer is read from the state before it passes through the table. So an answer
//! that misses a view is older than it, and shows no block dead that the view has live (I7).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::{SegmentId, StoreId};
use logmerge_rpc::messages::{
    ClusterMap, HeldViewRequest, HeldViewResponse, HeldViewRoots, HeldViewUsage, LedgerChanges, LedgerPage,
    SegmentState, ServerError,
};
use tokio::time::Instant;

use super::Leader;
use crate::ClusterState;

const MAX_VIEW_COUNT: usize = 8;
/// At most 8 KiB each.
const MAX_RESPONSE_SEGMENTS: usize = 4096;

struct HeldView {
    state: ClusterState,
    creation_time: Instant,
    expiry_time: Instant,
}

#[derive(Default)]
pub(super) struct HeldViews {
    views: BTreeMap<u64, HeldView>,
    /// Stores that must read the whole ledger, because a view has ended since they last began to.
    outdated_stores: BTreeSet<StoreId>,
}

impl Leader {
    /// A commit may depend on another client's intent record. So a view is taken while there is no unpublished one.
    pub(super) async fn handle_held_view_request(
        &self,
        view_id: u64,
        request: HeldViewRequest,
    ) -> Result<HeldViewResponse, ServerError> {
        let try_handle_request = || {
            let mut views = self.held_views.lock();
            let state = self.leadership.read(ClusterState::clone_without_log_index);
            let must_wait = matches!(request, HeldViewRequest::Create) && state.has_open_intent_logs();
            (!must_wait).then(|| views.handle_request(view_id, request, state, self.lease()))
        };
        self.sessions.retry_without_intent_logs(try_handle_request).await
    }
}

impl HeldViews {
    /// `state` must have been read while this table was locked.
    fn handle_request(
        &mut self,
        view_id: u64,
        request: HeldViewRequest,
        state: ClusterState,
        lease: Duration,
    ) -> Result<HeldViewResponse, ServerError> {
        self.release_expired_views();
        let expiry_time = Instant::now() + lease;
        if matches!(request, HeldViewRequest::Create) && !self.views.contains_key(&view_id) {
            if self.views.len() == MAX_VIEW_COUNT {
                return Err(ServerError::Rejected(format!(
                    "too many checks and scans are running (max_count={MAX_VIEW_COUNT})"
                )));
            }
            self.views.insert(view_id, HeldView { state, creation_time: Instant::now(), expiry_time });
        }
        let Some(view) = self.views.get_mut(&view_id) else { return Ok(HeldViewResponse::Lost) };
        view.expiry_time = expiry_time;
        Ok(match request {
            HeldViewRequest::Create => HeldViewResponse::Roots(HeldViewRoots {
                main_root: view.state.main_root,
                log_roots: view.state.get_log_trees().map(|(tree_id, tree)| (tree_id, tree.root)).collect(),
                usage: view.state.get_usage_totals().map(|totals| HeldViewUsage {
                    entries: totals
                        .iter()
                        .filter(|(id, _)| !view.state.uncounted_owners().contains(id))
                        .collect(),
                    has_overflowed: totals.has_overflowed(),
                }),
                snapshots: view.state.list_snapshots(),
                is_reclaiming: view.state.needs_snapshot_reclaim(),
            }),
            HeldViewRequest::Renew => HeldViewResponse::Done,
            HeldViewRequest::ReadSegments { first_segment_id } => {
                let segments = view.state.ledger.iterate_current_segments(first_segment_id..u64::MAX);
                HeldViewResponse::Segments(segments.take(MAX_RESPONSE_SEGMENTS).collect())
            }
            HeldViewRequest::ReadRetainedSegments(first_segment_id) => {
                let segments = view.state.ledger.iterate_retained_segments(first_segment_id..u64::MAX);
                HeldViewResponse::Segments(segments.take(MAX_RESPONSE_SEGMENTS).collect())
            }
            HeldViewRequest::Release => {
                self.release_views(|id, _| id == view_id);
                HeldViewResponse::Done
            }
        })
    }

    pub fn get_state(&self, view_id: u64) -> Option<ClusterState> {
        self.views.get(&view_id).map(|view| view.state.clone())
    }

    /// Releases the views that existed when space was short, at `request_time`, and may keep dead blocks.
    pub fn release_outdated_views(&mut self, state: &ClusterState, request_time: Instant) {
        self.release_views(|_, view| {
            view.creation_time <= request_time && view.state.ledger.version() < state.ledger.version()
        });
    }

    pub fn extend_page(&mut self, mut page: LedgerPage, map: &ClusterMap, store_id: StoreId) -> LedgerPage {
        self.release_expired_views();
        if page.covered_ids.start == 0 {
            self.outdated_stores.remove(&store_id);
        }
        if self.views.is_empty() {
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
        self.release_expired_views();
        for segment in &mut changes.segments {
            for held in self.iterate_held_segments(segment.segment_id.0..segment.segment_id.0 + 1) {
                segment.live_blocks |= held.live_blocks;
            }
        }
        (!self.outdated_stores.contains(&store_id)).then_some(changes)
    }

    fn iterate_held_segments(&self, ids: std::ops::Range<u64>) -> impl Iterator<Item = SegmentState> {
        let ledgers = self.views.values().map(|view| &view.state.ledger);
        ledgers
            .flat_map(move |ledger| ledger.iterate_published_segments(ids.clone()))
            .map(|(_, segment)| segment)
    }

    fn release_expired_views(&mut self) {
        self.release_views(|_, view| view.expiry_time <= Instant::now());
    }

    fn release_views(&mut self, is_released: impl Fn(u64, &HeldView) -> bool) {
        for (_, view) in self.views.extract_if(.., |&id, view| is_released(id, view)) {
            self.outdated_stores.extend(view.state.cluster_map().store_addresses.keys());
        }
    }
}
