//! The metrics of a mount's requests and condition.

use std::time::Duration;

use logmerge_fs::{LATENCY_BUCKET_COUNT, LoadCounts, Outage};
use logmerge_runtime::{BatchHistogram, Counter, Gauge, LabeledCounters, LabeledGauges, Metrics};

/// The errors that a correct program does not get from a working file system with free space.
const COUNTED_ERRORS: [(i32, &str); 3] =
    [(libc::EIO, "EIO"), (libc::ENOSPC, "ENOSPC"), (libc::EDQUOT, "EDQUOT")];

pub(super) struct MountMetrics {
    operations: Counter,
    changes: Counter,
    read_bytes: Counter,
    written_bytes: Counter,
    errors: [(i32, Counter); COUNTED_ERRORS.len()],
    latency: BatchHistogram,
    connected: Gauge,
    outages: [(Outage, Gauge); Outage::ALL.len()],
    longest_wait_seconds: Gauge,
}

impl MountMetrics {
    pub fn register(metrics: &Metrics) -> Self {
        let errors: LabeledCounters =
            metrics.register_metric("mount_errors", "Requests that failed with this errno");
        let outages: LabeledGauges =
            metrics.register_metric("mount_outage", "1 if the mount cannot serve for this reason");
        Self {
            operations: metrics.register_metric("mount_operations", "Requests answered"),
            changes: metrics.register_metric("mount_changes", "Requests for changes answered"),
            read_bytes: metrics.register_metric("mount_read_bytes", "Bytes of files passed to the kernel"),
            written_bytes: metrics.register_metric("mount_written_bytes", "Bytes written to files"),
            errors: COUNTED_ERRORS
                .map(|(errno, name)| (errno, errors.get_or_create(&vec![("errno", name.into())]).clone())),
            latency: metrics.register_batch_histogram(
                "mount_operation_seconds",
                "Time from a request to its reply, except for file locks",
                (0..LATENCY_BUCKET_COUNT - 1).map(LoadCounts::get_bucket_bound),
            ),
            connected: metrics.register_metric("mount_connected", "1 while the lease is valid"),
            outages: Outage::ALL
                .map(|outage| (outage, outages.get_or_create(&vec![("reason", outage.to_string())]).clone())),
            longest_wait_seconds: metrics.register_metric(
                "mount_longest_wait_seconds",
                "Age of the oldest unanswered request, except for file locks",
            ),
        }
    }

    /// Returns whether `errno` counts as an error.
    pub fn count_error(&self, errno: i32) -> bool {
        self.errors.iter().find(|(counted, _)| *counted == errno).map(|(_, counter)| counter.inc()).is_some()
    }

    pub fn add_counts(&self, counts: &LoadCounts) {
        self.operations.inc_by(counts.operations);
        self.changes.inc_by(counts.changes);
        self.read_bytes.inc_by(counts.read_bytes);
        self.written_bytes.inc_by(counts.written_bytes);
        self.latency.add_batch(Duration::from_nanos(counts.latency_nanos), &counts.latency_buckets);
    }

    pub fn set_condition(&self, outage: Option<Outage>, longest_wait: Duration) {
        self.connected.set((outage != Some(Outage::Disconnected)).into());
        for (reason, gauge) in &self.outages {
            gauge.set((outage == Some(*reason)).into());
        }
        self.longest_wait_seconds.set(longest_wait.as_secs() as i64);
    }
}
