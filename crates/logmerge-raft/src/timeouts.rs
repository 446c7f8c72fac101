//! Raft's timeouts, derived from the client lease. The figures are for the default lease of 10 s.

use std::time::Duration;

use logmerge_rpc::MAX_LEASE_RATIO;
use logmerge_runtime::Settings;

/// Shorter leases do not shorten the timeouts further, because scheduling delays would then cause elections.
const MIN_LEASE: Duration = Duration::from_secs(3);
const MIN_LEADER_LEASE: Duration = Duration::from_millis(270);

#[derive(Clone, Copy)]
pub(crate) struct Timeouts {
    /// 50 ms between attempts while a server is joining or a request has failed.
    pub retry_interval: Duration,
    /// 250 ms between probes, and between other periodic checks.
    pub poll_interval: Duration,
    /// 900 ms for a connection, a probe, a vote or a confirmation.
    pub request: Duration,
    /// 600 ms. A follower refuses votes for this long after a message from its leader, and campaigns after five thirds
    /// to twice this time.
    pub leader_lease: Duration,
    /// 216 ms. A leader reads without a round trip for this long after a heartbeat that a quorum acknowledged. It is four
    /// fifths of the shortest `leader_lease` that a connected server can have.
    pub read_lease: Duration,
    /// 1.8 s, within which the followers replace a silent leader.
    pub election: Duration,
    /// 5.4 s for which servers without a quorum wait for one that they do not need. If it is left out, it copies the state.
    pub spare_server: Duration,
    /// 10 s. A server with an older pending write counts as down.
    pub disk_write: Duration,
}

impl Timeouts {
    pub fn new(settings: &Settings) -> Self {
        let compute_unit =
            |lease: Duration| Duration::from_millis(lease.max(MIN_LEASE).as_millis() as u64 / 200);
        let compute_leader_lease = |lease| MIN_LEADER_LEASE.max(compute_unit(lease) * 12);
        let [unit, retry_interval] = [settings.lease, settings.get_retry_base()].map(compute_unit);
        Self {
            retry_interval,
            poll_interval: retry_interval * 5,
            request: unit * 18,
            leader_lease: compute_leader_lease(settings.lease),
            read_lease: compute_leader_lease(settings.lease / MAX_LEASE_RATIO) * 4 / 5,
            election: unit * 36,
            spare_server: unit * 108,
            disk_write: unit * 200,
        }
    }

    pub fn create_raft_config(&self) -> openraft::Config {
        let leader_lease_millis = self.leader_lease.as_millis() as u64;
        let config = openraft::Config {
            heartbeat_interval: leader_lease_millis * 2 / 9,
            // Confirmation rounds and appends replace heartbeats, which a round would have to wait behind.
            heartbeat_min_interval: Some(leader_lease_millis * 5 / 12),
            // openraft uses the maximum as the leader lease, and starts the election timer when that expires.
            election_timeout_min: leader_lease_millis * 2 / 3,
            election_timeout_max: leader_lease_millis,
            // Each chunk of a checkpoint has its own timeout.
            install_snapshot_timeout: Duration::from_hours(24).as_millis() as u64,
            // The log is compacted by bytes; openraft's policies count entries.
            snapshot_policy: openraft::SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::from(u32::MAX),
            max_payload_entries: 4096,
            enable_pre_vote: Some(true),
            enable_leader_restore: Some(false),
            ..Default::default()
        };
        config.validate().expect("the timeouts have fixed, valid ratios")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_lease_ends_before_a_follower_with_the_shortest_accepted_lease_votes() {
        let create_timeouts = |lease| Timeouts::new(&Settings { lease, ..Settings::default() });
        for lease in [2, 3, 10, 12, 3600].map(Duration::from_secs) {
            let (leader, follower) = (create_timeouts(lease), create_timeouts(lease / MAX_LEASE_RATIO));
            assert!(leader.read_lease * 6 / 5 < follower.leader_lease, "lease={lease:?}");
        }
    }
}
