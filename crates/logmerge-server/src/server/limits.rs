//! The limits that the leader logs, so that a replay has the same outcomes as the first application.

use logmerge_raft::{Leadership, NotLeader};
use logmerge_state::{ClusterState, Command, CutLimit, Limits};

use crate::session::compute_cut_limit;

fn compute_limits(state: &ClusterState) -> Limits {
    Limits {
        cut_limit: CutLimit::Bytes(compute_cut_limit(state.get_capacity_bytes())),
        max_clients: 1 << 16,
        max_client_name_bytes: 256,
        max_fenced_clients: 1 << 16,
        // A commit needs at most 4: 1 GiB of 256-byte nodes. The others are batches whose reply was lost.
        max_open_batches: 64,
        // A run of a few bytes expands to as many as 65,536 rows, so the frame limit does not bound a commit's rows.
        max_commit_inodes: 1 << 24,
        max_shard_servers: 256,
        // The longest host name, a colon and a port.
        max_address_bytes: 253 + 6,
    }
}

/// Replaces the replicated limits if this build's differ, as after a change of the capacity.
pub(super) async fn update_limits(leadership: &Leadership<ClusterState>) -> Result<(), NotLeader> {
    let find_change = |state: &ClusterState| Some(compute_limits(state)).filter(|new| new != state.limits());
    if let Some(limits) = leadership.read_async(find_change).await {
        leadership.propose(Command::SetLimits(limits)).await?;
    }
    Ok(())
}
