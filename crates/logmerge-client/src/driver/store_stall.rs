//! Tells the leader which stores a stalled client cannot reach, so that it can distinguish a partition from a store outage.

use std::convert::Infallible;
use std::time::Duration;

use logmerge_rpc::messages::StoreStall;
use tokio::time::sleep;

use crate::shared::Shared;

pub(super) async fn report_store_stalls(shared: &Shared) -> Infallible {
    let period = shared.settings().compute_lock_timeouts().renewal_period;
    // Periods are counted, so that a pause of this process does not add to the duration.
    let (mut stalled_period_count, mut progress_count) = (0, shared.blocks.get_write_progress_count());
    let mut oldest_commit = None;
    loop {
        sleep(period).await;
        let previous_count = std::mem::replace(&mut progress_count, shared.blocks.get_write_progress_count());
        let mut state = shared.state.lock();
        // A store whose disk hangs counts as busy, and so as progress.
        let current_commit = state.items.frozen().front().map(|frozen| frozen.contents.handle.clone());
        let is_same_commit = std::mem::replace(&mut oldest_commit, current_commit) == oldest_commit;
        let duration = &mut state.session.commit_duration;
        *duration =
            if is_same_commit && oldest_commit.is_some() { *duration + period } else { Duration::ZERO };
        let is_commit_stalled = !state.items.frozen().is_empty() && progress_count == previous_count;
        let is_stalled = is_commit_stalled || state.has_recent_load_failure();
        // A load from silent stores is slow before it fails.
        let has_slow_load = state.revocation_delays.has_slow_load_within(period, state.get_monotonic_time());
        stalled_period_count = if is_stalled || has_slow_load { stalled_period_count + 1 } else { 0 };
        let stall = (is_stalled.then(|| shared.blocks.find_unreachable_stores()))
            .filter(|unreachable_ids| !unreachable_ids.is_empty())
            .map(|unreachable_ids| StoreStall { unreachable_ids, duration: period * stalled_period_count });
        state.session.report_store_stall(stall);
    }
}
