//! Maintains a voter's log index on a thread of its own while shard servers host all shards. Inserting, compacting and sweeping
//! rows is most of the work of applying a commit.

use std::time::Duration;

use logmerge_raft::StateReader;
use logmerge_state::ClusterState;
use tokio::time::{Instant, sleep_until};

/// A longer interval makes a job cheaper for each row, and each view that a shard server asks for more expensive.
const JOB_INTERVAL: Duration = Duration::from_millis(50);

fn should_index_in_background(state: &ClusterState) -> bool {
    let shards = &state.shard_map().shards;
    !shards.is_empty() && shards.iter().all(|shard| shard.host.id.server_id.voter_index().is_none())
}

/// Blocks its thread, and never returns.
pub(super) async fn maintain_log_index(reader: StateReader<ClusterState>) {
    loop {
        let start_time = Instant::now();
        let (applied_index, is_background, was_background) = reader.read(|state| {
            (state.applied_index(), should_index_in_background(state), state.is_indexing_in_background())
        });
        if is_background != was_background {
            reader.update_local_state(|state| state.set_background_indexing(is_background));
        }
        if let Some(mut job) = reader.read(ClusterState::start_index_job) {
            job.run();
            reader.update_local_state(|state| state.finish_index_job(&mut job));
        } else {
            reader.wait_for_index(applied_index + 1).await;
        }
        sleep_until(start_time + JOB_INTERVAL).await;
    }
}
