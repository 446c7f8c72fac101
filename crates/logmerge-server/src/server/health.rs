//! Decides whether a server or store that is up has caught up. Does no I/O.
//!
//! Under load a replica is always slightly behind. So it gets the leader's current position as a target, and the next
//! target when it has reached that one. It lags from the time at which a target is overdue until it reaches one in time.

use std::time::Duration;

use logmerge_rpc::MAX_LEASE_RATIO;
use logmerge_rpc::messages::StoreReport;
use tokio::time::Instant;

/// A position is a Raft index or a ledger version.
pub(super) struct LagDetector {
    timeout: Duration,
    target_position: u64,
    deadline: Instant,
    was_last_target_met: bool,
}

impl LagDetector {
    /// The replica lags until it has reached `leader_position`.
    pub fn new(timeout: Duration, leader_position: u64) -> Self {
        let deadline = Instant::now() + timeout;
        Self { timeout, target_position: leader_position, deadline, was_last_target_met: false }
    }

    pub fn record_position(&mut self, position: u64, leader_position: u64) {
        if position >= self.target_position {
            let was_last_target_met = position >= leader_position || Instant::now() <= self.deadline;
            *self = Self { was_last_target_met, ..Self::new(self.timeout, leader_position) };
        }
    }

    pub fn is_lagging(&self) -> bool {
        !self.was_last_target_met || Instant::now() > self.deadline
    }
}

/// What the reports of one store show since it was last found up.
pub(super) struct StoreHealth {
    pub report: StoreReport,
    pub report_time: Instant,
    lease: Duration,
    lag: LagDetector,
    /// The first and last time of the latest series of fetches that are less than a lease apart. Fetches of a store
    /// that is catching up do not count.
    fetch_period: Option<(Instant, Instant)>,
    /// When the store last accepted a connection from the leader.
    connection_time: Option<Instant>,
    has_last_probe_failed: bool,
}

impl StoreHealth {
    pub fn new(lease: Duration, ledger_version: u64) -> Self {
        Self {
            report: StoreReport::default(),
            report_time: Instant::now(),
            lease,
            lag: LagDetector::new(lease, ledger_version),
            fetch_period: None,
            connection_time: None,
            has_last_probe_failed: false,
        }
    }

    pub fn record_report(&mut self, report: StoreReport, ledger_version: u64, map_epoch: u64) {
        if !self.is_up() {
            *self = Self::new(self.lease, ledger_version);
        }
        let now = Instant::now();
        let was_catching_up = self.lacks_blocks() || self.report.reconciled_epoch < map_epoch;
        if report.fetched_block_count > self.report.fetched_block_count && !was_catching_up {
            self.fetch_period = Some((self.get_current_fetch_period().map_or(now, |period| period.0), now));
        }
        self.lag.record_position(report.reconciled_version, ledger_version);
        (self.report, self.report_time) = (report, now);
    }

    pub fn is_up(&self) -> bool {
        self.report_time.elapsed() < self.lease / 2
    }

    /// Reports arrive on the store's own connection, so they do not show that it accepts any.
    pub fn needs_probe(&self, shortest_lease: Duration) -> bool {
        self.is_up() && self.connection_time.is_none_or(|time| time.elapsed() > shortest_lease / 2)
    }

    pub fn record_probe(&mut self, is_connected: bool) {
        self.has_last_probe_failed = !is_connected;
        self.connection_time = is_connected.then(Instant::now).or(self.connection_time);
    }

    /// Stays true after one probe that times out.
    pub fn is_reachable(&self) -> bool {
        self.is_up() && self.connection_time.is_some_and(|time| time.elapsed() < self.lease * 2)
    }

    /// Becomes false within less than `shortest_lease` of any fault that makes the store refuse or ignore connections.
    pub fn has_recent_connection(&self, shortest_lease: Duration) -> bool {
        self.is_up() && self.connection_time.is_some_and(|time| time.elapsed() < shortest_lease * 3 / 4)
    }

    /// Until its first probe ends, a store is neither reachable nor unreachable.
    pub fn is_unreachable(&self) -> bool {
        self.has_last_probe_failed && !self.is_reachable()
    }

    /// Becomes true sooner than the store counts as down or unreachable: before the fence of a client with the shortest
    /// permitted lease.
    pub fn may_delay_writes(&self) -> bool {
        self.report_time.elapsed() >= self.lease / MAX_LEASE_RATIO
            || self.has_last_probe_failed
            || self.report.write_error.is_some()
    }

    /// Whether the store lacks blocks other than those of the latest commits.
    pub fn lacks_blocks(&self) -> bool {
        self.lag.is_lagging() || self.report.has_corrupt_blocks || self.report.lost_blocks > 0
    }

    /// Whether the store has been getting new blocks from its peers, and not from their writer, for over a lease.
    pub fn misses_writes(&self) -> bool {
        self.get_current_fetch_period()
            .is_some_and(|(first_time, last_time)| last_time - first_time > self.lease)
    }

    fn get_current_fetch_period(&self) -> Option<(Instant, Instant)> {
        self.fetch_period.filter(|(_, last_time)| last_time.elapsed() < self.lease)
    }
}
