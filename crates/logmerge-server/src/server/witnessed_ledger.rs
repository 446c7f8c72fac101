//! Answers the stores' reads of the segment ledger, with no free that the witnesses have yet to record.
//!
//! A store drops the blocks that an answer shows dead or placed elsewhere. If only that store had the position of such a change,
//! servers on old disks could pass their verification without it, and serve a state that refers to those blocks.
//!
//! So a read waits for the witnesses. If they are slow or down, it gets the last version that they have recorded, which is as safe as
//! the answer of a deposed leader. It then also gets the segments that clients have **abandoned** since, to which no log refers.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{SegmentId, StoreId};
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{LedgerChanges, LedgerPage, SegmentState, ServerError};
use logmerge_state::ClusterState;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::{Leader, Witnesses};

/// A read waits for the witnesses for at most `lease / READ_TIMEOUT_DIVISOR`, so that its store keeps reporting.
const READ_TIMEOUT_DIVISOR: u32 = 20;
/// After each copy, the state machine has to clone the nodes of its maps that it changes.
const MIN_COPY_INTERVAL: Duration = Duration::from_millis(20);

fn includes_frees(copy: &ClusterState, state: &ClusterState) -> bool {
    copy.ledger.version() >= state.ledger.version() && copy.cluster_map().epoch >= state.cluster_map().epoch
}

#[derive(Default)]
pub(super) struct WitnessedLedger {
    /// `None` until the witnesses have recorded an entry of this term.
    copy: watch::Sender<Option<Arc<ClusterState>>>,
    /// `copy`, or the one that waits for the witnesses. That one has every allocation whose segments a client can have written.
    latest_copy: Mutex<Option<Arc<ClusterState>>>,
    update_requested: Notify,
}

impl WitnessedLedger {
    /// Takes a copy when a read has requested one, and publishes it once the witnesses have recorded it.
    pub async fn maintain_copy(&self, witnesses: &Witnesses) -> Result<(), NotLeader> {
        loop {
            let copy = Arc::new(witnesses.leadership.read_async(ClusterState::clone_without_log_index).await);
            *self.latest_copy.lock() = Some(copy.clone());
            witnesses.wait_until_recorded().await?;
            self.copy.send_replace(Some(copy));
            sleep(MIN_COPY_INTERVAL).await;
            self.update_requested.notified().await;
        }
    }

    /// Returns `None` if the witnesses have recorded the frees of `state`, and otherwise the last copy that they have.
    async fn find_earlier_copy(
        &self,
        state: &ClusterState,
        lease: Duration,
    ) -> Result<Option<Arc<ClusterState>>, ServerError> {
        let mut changes = self.copy.subscribe();
        // Only a segment whose batch is open in a copy can count as abandoned, so an allocation needs an update too.
        let is_current = changes.borrow().as_ref().is_some_and(|copy| {
            includes_frees(copy, state)
                && copy.ledger.get_next_segment_id() >= state.ledger.get_next_segment_id()
        });
        if !is_current {
            self.update_requested.notify_one();
        }
        let wait = changes.wait_for(|copy| copy.as_ref().is_some_and(|copy| includes_frees(copy, state)));
        if timeout(lease / READ_TIMEOUT_DIVISOR, wait).await.is_ok() {
            return Ok(None);
        }
        let create_error =
            || ServerError::Rejected("the witnesses have not recorded the ledger yet".to_owned());
        self.copy.borrow().clone().map(Some).ok_or_else(create_error)
    }

    /// Replaces or adds the segments that were abandoned between `copy` and `state`, and satisfy `is_selected`.
    fn add_abandoned_segments(
        &self,
        segments: &mut Vec<SegmentState>,
        copy: &ClusterState,
        state: &ClusterState,
        is_selected: impl Fn(SegmentId) -> bool,
    ) {
        let Some(latest_copy) = self.latest_copy.lock().clone() else { return };
        let mut abandoned = state.ledger.list_abandoned_segments(&copy.ledger, &latest_copy.ledger);
        abandoned.retain(|id, _| is_selected(*id));
        segments.retain(|segment| !abandoned.contains_key(&segment.segment_id));
        segments.extend(abandoned.into_values());
    }
}

impl Leader {
    pub(super) async fn read_ledger_page(
        &self,
        state: &ClusterState,
        store_id: StoreId,
        first_segment_id: u64,
    ) -> Result<LedgerPage, ServerError> {
        let copy = self.witnessed_ledger.find_earlier_copy(state, self.lease()).await?;
        let source = copy.as_deref().unwrap_or(state);
        let map = source.cluster_map();
        let mut page = source.ledger.read_page(map, store_id, first_segment_id);
        if let Some(copy) = &copy {
            let is_selected = |id: SegmentId| {
                page.covered_ids.contains(&id.0) && map.get_group(id).contains_store(store_id)
            };
            self.witnessed_ledger.add_abandoned_segments(&mut page.segments, copy, state, is_selected);
        }
        Ok(self.held_views.lock().extend_page(page, map, store_id))
    }

    /// Returns `None` if the store must read the whole ledger.
    pub(super) async fn read_ledger_changes(
        &self,
        state: &ClusterState,
        store_id: StoreId,
        after_version: u64,
    ) -> Result<Option<LedgerChanges>, ServerError> {
        let changes = match self.witnessed_ledger.find_earlier_copy(state, self.lease()).await? {
            None => state.ledger.read_changes(state.cluster_map(), store_id, after_version),
            Some(copy) => {
                copy.ledger.read_changes(copy.cluster_map(), store_id, after_version).map(|mut changes| {
                    let is_selected = |id| copy.cluster_map().get_group(id).contains_store(store_id);
                    self.witnessed_ledger.add_abandoned_segments(
                        &mut changes.segments,
                        &copy,
                        state,
                        is_selected,
                    );
                    changes
                })
            }
        };
        Ok(changes.and_then(|changes| self.held_views.lock().extend_changes(changes, store_id)))
    }
}
