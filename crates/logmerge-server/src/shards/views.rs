//! Builds a shard's views. A shard server asks the leader for those whose rows it lacks: while it loads the rows of a new
//! shard, and for a range that extends into another host's inodes.

use logmerge_format::{HybridTime, KeyRange, Sequence};
use logmerge_rpc::messages::{ShardId, View};
use logmerge_state::HostState;

use super::control::{ControlResponse, LeaderRequest, ViewRequest};
use super::host::ShardHost;

/// The most views that one host awaits from the leader. The pages of rows use the same connection, one at a time, so each page
/// waits for this many views. See `journal/bugs/limits-shard-move-stalls-loaded-cluster.md`.
pub(super) const MAX_FORWARDED_VIEWS: usize = 8;

/// See [`HostState::get_commit_bounds`].
type CommitBounds = (Sequence, HybridTime);

enum LocalView {
    Built(View, CommitBounds),
    LacksRows(Vec<KeyRange>),
    ShardMoved,
}

impl ShardHost {
    /// Returns a view of `ranges` at `min_index` or later, which this host has applied, and bounds that include it. Returns `None` if the shard has moved
    /// and its rows are gone.
    pub(super) async fn build_view(
        &self,
        shard_id: ShardId,
        mut ranges: Vec<KeyRange>,
        min_index: u64,
    ) -> Option<(View, CommitBounds)> {
        let max_name_count = self.environment().settings.view_names;
        let mut permit = None;
        loop {
            let build_view = move |state: &dyn HostState| match state.try_build_view(&ranges, max_name_count)
            {
                Some(view) => LocalView::Built(view, state.get_commit_bounds()),
                None if state.shard_map().get_shard(shard_id).is_some() => LocalView::LacksRows(ranges),
                None => LocalView::ShardMoved,
            };
            ranges = match self.context.state.read_at(min_index, build_view).await {
                LocalView::Built(view, bounds) => return Some((view, bounds)),
                LocalView::LacksRows(ranges) => ranges,
                LocalView::ShardMoved => return None,
            };
            if permit.is_none() {
                // The rows may arrive during this wait.
                permit = Some(self.forwarded_view_permits.acquire().await.expect("it is never closed"));
                continue;
            }
            let request =
                ViewRequest { shard_id, host_id: self.id, min_index, ranges: ranges.clone(), max_name_count };
            if let view @ Some(_) = Box::pin(self.fetch_view(request)).await {
                return view;
            }
        }
    }

    async fn fetch_view(&self, request: ViewRequest) -> Option<(View, CommitBounds)> {
        let ControlResponse::View(view) = self.leader.call_leader(LeaderRequest::GetView(request)).await
        else {
            self.leader.wait_before_retry().await;
            return None;
        };
        self.metrics.forwarded_view_count.inc();
        let bounds = self.context.state.read_at(view.applied_index, |state| state.get_commit_bounds()).await;
        Some((view, bounds))
    }
}
