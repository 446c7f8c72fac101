//! What generators publish during a phase, and the interim lines that host 0 prints from it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::network::RunRecord;
use crate::statistics::Statistics;

const PRINT_INTERVAL_SECONDS: u32 = 10;
/// A generator publishes a second's statistics with its first operation in a later second.
const PUBLISH_DELAY: Duration = Duration::from_secs(1);

/// Shows whether a generator is blocked in the file system: 0 while it is idle, and otherwise one more than the
/// number of polls during its current step.
#[derive(Default)]
pub(crate) struct Activity(AtomicU32);

impl Activity {
    pub fn set_busy(&self, is_busy: bool) {
        self.0.store(is_busy.into(), Ordering::Relaxed);
    }

    fn poll_blocked_intervals(&self) -> u32 {
        let increment = |count: u32| (count > 0).then(|| count.saturating_add(1));
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment).map_or(0, |count| count - 1)
    }
}

#[derive(Default)]
pub(crate) struct HostProgress {
    unsent_statistics: Mutex<Statistics>,
    activities: Mutex<Vec<Arc<Activity>>>,
}

impl HostProgress {
    pub fn register_generator(&self) -> Arc<Activity> {
        let activity = Arc::<Activity>::default();
        self.activities.lock().push(activity.clone());
        activity
    }

    /// The most whole intervals between calls that a generator has spent in its current step.
    pub fn poll_blocked_intervals(&self) -> u32 {
        self.activities.lock().iter().map(|activity| activity.poll_blocked_intervals()).max().unwrap_or(0)
    }

    pub fn add_statistics(&self, statistics: Statistics) {
        self.unsent_statistics.lock().merge(statistics);
    }

    /// Calls `send` under the lock, so that a barrier's message cannot overtake earlier statistics.
    pub fn send_statistics(&self, send: impl FnOnce(Box<Statistics>)) {
        let mut statistics = self.unsent_statistics.lock();
        send(Box::new(std::mem::take(&mut statistics)));
    }
}

/// Prints a line for each interval since `start`, once all hosts have had `report_interval` to report it.
pub(crate) async fn print_progress(
    record: Arc<Mutex<RunRecord>>,
    start: Instant,
    report_interval: Duration,
    files_per_unit: u64,
) {
    for first_second in (0..).step_by(PRINT_INTERVAL_SECONDS as usize) {
        let end_second = first_second + PRINT_INTERVAL_SECONDS;
        let end = start + Duration::from_secs(end_second.into());
        tokio::time::sleep_until((end + PUBLISH_DELAY + report_interval).into()).await;
        let record = record.lock();
        let row = record.time_series.summarize_range(first_second..end_second, files_per_unit);
        let [created_rate, deleted_rate] =
            [row.created_files, row.deleted_files].map(|count| count / u64::from(PRINT_INTERVAL_SECONDS));
        let first_lookup = (row.first_lookup_p50_ms.zip(row.first_lookup_p99_ms))
            .map(|(p50, p99)| format!(" first lookup p50 {p50:.1} ms, p99 {p99:.1} ms;"));
        eprintln!(
            "{first_second}-{end_second} s: {created_rate} files/s created, {deleted_rate} deleted;{} longest \
             operation {:.0} ms; failures={}, lost_hosts={}, blocked_hosts={}",
            first_lookup.unwrap_or_default(),
            row.longest_operation_ms,
            record.failure_count,
            record.lost_hosts.len(),
            record.blocked_host_count,
        );
    }
}
