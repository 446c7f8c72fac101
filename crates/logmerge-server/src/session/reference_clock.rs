//! The wall time that limits the clients' file times.
//!
//! File times never go back, so one write under a limit in the future would move all later ones there. The leader's clock
//! therefore counts only up to a time that most stores' clocks have reached. A store may share the leader's host, so the leader
//! has no vote.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::{HybridTime, StoreId};
use logmerge_rpc::messages::MAX_CLOCK_LEAD;
use logmerge_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// Fewer stores cannot form a majority against the leader.
const MIN_STORE_COUNT: usize = 2;
/// A new leader waits for their reports for `lease / REPORT_TIMEOUT_DIVISOR` at most.
const REPORT_TIMEOUT_DIVISOR: u32 = 4;

pub(crate) struct ReferenceClock {
    environment: Environment,
    /// Each store's last reported wall time, and the leader's monotonic time at its arrival.
    store_times: Mutex<BTreeMap<StoreId, (HybridTime, Duration)>>,
    /// The latest entry of `store_times` that a majority of all stores has reached, or the earliest while fewer report.
    median: Mutex<Option<(HybridTime, Duration)>>,
    has_majority_reported: watch::Sender<bool>,
    report_deadline: Instant,
}

fn extrapolate_time((wall_time, arrival_time): (HybridTime, Duration), now: Duration) -> HybridTime {
    wall_time.saturating_add(now.saturating_sub(arrival_time).as_nanos() as u64)
}

impl ReferenceClock {
    pub fn new(environment: Environment) -> Self {
        let report_deadline = Instant::now() + environment.settings.lease / REPORT_TIMEOUT_DIVISOR;
        Self {
            environment,
            store_times: Mutex::default(),
            median: Mutex::default(),
            has_majority_reported: watch::Sender::new(false),
            report_deadline,
        }
    }

    /// `store_count` is that of the whole cluster.
    pub fn record_store_time(&self, store_id: StoreId, wall_time: HybridTime, store_count: usize) {
        let (now, mut store_times) = (self.environment.clock.get_monotonic_time(), self.store_times.lock());
        store_times.insert(store_id, (wall_time, now));
        store_times.retain(|_, (_, arrival_time)| now < *arrival_time + self.environment.settings.lease);
        let mut times = Vec::from_iter(store_times.values().copied());
        if times.len() >= MIN_STORE_COUNT {
            times.sort_unstable_by_key(|time| extrapolate_time(*time, now));
            let index = times.len().checked_sub(store_count / 2 + 1);
            *self.median.lock() = Some(times[index.unwrap_or(0)]);
            self.has_majority_reported
                .send_if_modified(|has_reported| index.is_some() && !std::mem::replace(has_reported, true));
        }
    }

    /// Returns at once if `last_commit_time` confirms the leader's clock, or is 0 because nothing has been committed.
    pub async fn wait_for_reports(&self, last_commit_time: HybridTime) {
        let min_time =
            self.environment.clock.get_wall_time_nanos().saturating_sub(MAX_CLOCK_LEAD.as_nanos() as u64);
        if (1..min_time).contains(&last_commit_time) {
            let _ = timeout_at(
                self.report_deadline,
                self.has_majority_reported.subscribe().wait_for(|has_reported| *has_reported),
            )
            .await;
        }
    }

    pub fn get_wall_time(&self) -> HybridTime {
        let clock = &self.environment.clock;
        let store_time = self.median.lock().map(|time| extrapolate_time(time, clock.get_monotonic_time()));
        clock.get_wall_time_nanos().min(store_time.unwrap_or(HybridTime::MAX))
    }
}
