//! The wall time that limits the clients' file times.
//!
//! File times never go back, so one write under a limit in the future would move all later ones there. The leader's clock
//! therefore counts only up to the **cluster time**, which runs with the monotonic clock and steps only as far as a majority of
//! all stores requires. A store may share the leader's host, so the leader has no vote.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::{HybridTime, StoreId};
use logmerge_rpc::messages::MAX_CLOCK_LEAD;
use logmerge_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// One store's clock is no better than the leader's.
const MIN_STORE_COUNT: usize = 2;
/// A new leader waits for their reports for `lease / REPORT_TIMEOUT_DIVISOR` at most.
const REPORT_TIMEOUT_DIVISOR: u32 = 4;

/// A wall time, and the leader's monotonic time at that moment.
type Reading = (HybridTime, Duration);

#[derive(Default)]
struct Readings {
    /// The last report of each store.
    stores: BTreeMap<StoreId, Reading>,
    cluster_time: Option<Reading>,
    /// `cluster_time` when a majority last reported.
    confirmed_time: Option<Reading>,
}

pub(crate) struct ReferenceClock {
    environment: Environment,
    readings: Mutex<Readings>,
    has_majority_reported: watch::Sender<bool>,
    report_deadline: Instant,
}

fn extrapolate_time((wall_time, arrival_time): Reading, now: Duration) -> HybridTime {
    wall_time.saturating_add(now.saturating_sub(arrival_time).as_nanos() as u64)
}

impl ReferenceClock {
    pub fn new(environment: Environment) -> Self {
        let report_deadline = Instant::now() + environment.settings.lease / REPORT_TIMEOUT_DIVISOR;
        Self {
            environment,
            readings: Mutex::default(),
            has_majority_reported: watch::Sender::new(false),
            report_deadline,
        }
    }

    /// `store_count` is that of the whole cluster. A new leader's cluster time starts from `last_commit_time`.
    pub fn record_store_time(
        &self,
        store_id: StoreId,
        wall_time: HybridTime,
        store_count: usize,
        last_commit_time: HybridTime,
    ) {
        let (now, mut readings) = (self.environment.clock.get_monotonic_time(), self.readings.lock());
        readings.stores.insert(store_id, (wall_time, now));
        readings.stores.retain(|_, (_, arrival_time)| now < *arrival_time + self.environment.settings.lease);
        let mut times =
            Vec::from_iter(readings.stores.values().map(|reading| extrapolate_time(*reading, now)));
        if times.len() < MIN_STORE_COUNT {
            return;
        }
        times.sort_unstable();
        // While fewer than a majority report, only all of them together move the time.
        let vote_count = times.len().min(store_count / 2 + 1);
        let previous_time =
            readings.confirmed_time.map_or(last_commit_time, |time| extrapolate_time(time, now));
        readings.cluster_time =
            Some((previous_time.min(times[vote_count - 1]).max(times[times.len() - vote_count]), now));
        if times.len() > store_count / 2 {
            readings.confirmed_time = readings.cluster_time;
            self.has_majority_reported
                .send_if_modified(|has_reported| !std::mem::replace(has_reported, true));
        }
    }

    /// Returns at once if `last_commit_time` confirms the leader's clock, or is 0 because nothing has been committed.
    pub async fn wait_for_reports(&self, last_commit_time: HybridTime) {
        let min_time =
            self.environment.clock.get_wall_time_nanos().saturating_sub(MAX_CLOCK_LEAD.as_nanos() as u64);
        if (1..min_time).contains(&last_commit_time) {
            let mut changes = self.has_majority_reported.subscribe();
            let _ = timeout_at(self.report_deadline, changes.wait_for(|has_reported| *has_reported)).await;
        }
    }

    pub fn get_wall_time(&self) -> HybridTime {
        self.get_time_range().0
    }

    /// Returns the earlier and the later of the leader's clock and the cluster time.
    pub fn get_time_range(&self) -> (HybridTime, HybridTime) {
        let (clock, reading) = (&self.environment.clock, self.readings.lock().cluster_time);
        let own_time = clock.get_wall_time_nanos();
        let cluster_time =
            reading.map_or(own_time, |time| extrapolate_time(time, clock.get_monotonic_time()));
        (own_time.min(cluster_time), own_time.max(cluster_time))
    }
}
