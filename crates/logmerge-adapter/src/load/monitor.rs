//! Keeps the mount's metrics current, and reports its load to the leader.

use std::convert::Infallible;
use std::mem::{replace, take};
use std::sync::Arc;
use std::time::Duration;

use logmerge_fs::{FileSystem, LoadReport, Outage};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::metrics::MountMetrics;
use super::{LoadRecorder, UidTable};

/// Another client delays a call for less than two leases, and a failover restarts that wait.
const STALLED_REQUEST_LEASES: u32 = 6;

pub struct LoadMonitor {
    pub recorder: Arc<LoadRecorder>,
    file_system: FileSystem,
    /// The counts since the last report.
    unreported: Mutex<UidTable>,
    longest_wait: Mutex<Duration>,
}

impl LoadMonitor {
    pub fn new(file_system: FileSystem) -> Self {
        let metrics = MountMetrics::register(&file_system.environment().metrics);
        Self {
            recorder: Arc::new(LoadRecorder { tables: Default::default(), metrics }),
            file_system,
            unreported: Mutex::default(),
            longest_wait: Mutex::default(),
        }
    }

    /// Returns why the mount cannot serve, if it cannot.
    pub fn find_outage(&self) -> Option<Outage> {
        let max_wait = self.file_system.environment().settings.lease * STALLED_REQUEST_LEASES;
        let is_stalled = *self.longest_wait.lock() >= max_wait;
        self.file_system.find_outage().or(is_stalled.then_some(Outage::RequestsStalled))
    }

    /// `measure_longest_wait` returns the age of the oldest unanswered request that waits for no file lock.
    pub async fn run(&self, measure_longest_wait: impl Fn() -> Duration) -> Infallible {
        futures::join!(self.update_metrics(measure_longest_wait), self.send_reports()).0
    }

    async fn update_metrics(&self, measure_longest_wait: impl Fn() -> Duration) -> Infallible {
        let period = self.file_system.environment().settings.compute_lock_timeouts().renewal_period;
        loop {
            let longest_wait = measure_longest_wait();
            *self.longest_wait.lock() = longest_wait;
            self.recorder.collect_counts(&mut self.unreported.lock());
            self.recorder.metrics.set_condition(self.find_outage(), longest_wait);
            sleep(period).await;
        }
    }

    /// An idle mount sends one empty report, and then none.
    async fn send_reports(&self) -> Infallible {
        let environment = self.file_system.environment();
        let read_totals = || {
            ["client_commits", "client_lock_requests"]
                .map(|name| environment.metrics.read_counter(name).unwrap_or(0))
        };
        let mut period = environment.settings.compute_lock_timeouts().load_report_period;
        let (mut start_time, mut totals, mut was_idle) = (Instant::now(), read_totals(), true);
        loop {
            sleep(period).await;
            self.recorder.collect_counts(&mut self.unreported.lock());
            let (uids, other_uids) = take(&mut *self.unreported.lock()).into_busiest_uids();
            let previous_totals = replace(&mut totals, read_totals());
            let [commits, lock_requests] = [0, 1].map(|index| totals[index] - previous_totals[index]);
            let longest_wait = *self.longest_wait.lock();
            let report = LoadReport {
                uids,
                other_uids,
                commits,
                lock_requests,
                longest_wait,
                duration: Duration::ZERO,
            };
            let duration = replace(&mut start_time, Instant::now()).elapsed();
            let is_idle = report == LoadReport::default();
            if !(replace(&mut was_idle, is_idle) && is_idle)
                && self.find_outage() != Some(Outage::Disconnected)
            {
                period =
                    self.file_system.report_load(LoadReport { duration, ..report }).await.unwrap_or(period);
            }
        }
    }
}
