//! Measures which keys of a shard its messages are for.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use logmerge_format::Key;
use logmerge_rpc::messages::ShardKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::planner::LoadSamples;

const SAMPLES_PER_REPORT: usize = 16;
const MAX_SAMPLES_PER_REPORT: usize = 4 * SAMPLES_PER_REPORT;
/// Half a lease.
const WINDOW_REPORT_COUNT: usize = 25;
const MIN_REPORT_COUNT: usize = 5;

/// The messages between two reports.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct LoadReport {
    message_count: u64,
    sampled_keys: Vec<Key>,
}

#[derive(Default)]
pub(super) struct LoadSampler {
    message_count: AtomicU64,
    /// The messages between two samples.
    skipped_count: AtomicU64,
    sampled_keys: Mutex<Vec<Key>>,
}

impl LoadSampler {
    pub fn record_message(&self, key: &Key) {
        let interval = self.skipped_count.load(Ordering::Relaxed) + 1;
        if self.message_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(interval) {
            let mut sampled_keys = self.sampled_keys.lock();
            if sampled_keys.len() < MAX_SAMPLES_PER_REPORT {
                sampled_keys.push(key.clone());
            }
        }
    }

    pub fn take_report(&self) -> LoadReport {
        let message_count = self.message_count.swap(0, Ordering::Relaxed);
        self.skipped_count.store(message_count / SAMPLES_PER_REPORT as u64, Ordering::Relaxed);
        LoadReport { message_count, sampled_keys: std::mem::take(&mut self.sampled_keys.lock()) }
    }
}

/// The last reports of one shard.
#[derive(Default)]
pub(super) struct LoadWindow(VecDeque<LoadReport>);

impl LoadWindow {
    pub fn add_report(&mut self, report: LoadReport) {
        self.0.truncate(WINDOW_REPORT_COUNT - 1);
        self.0.push_front(report);
    }

    /// Returns messages per second, or `None` if the shard is too new.
    pub fn compute_rate(&self, report_interval: Duration) -> Option<f64> {
        let message_count: u64 = self.0.iter().map(|report| report.message_count).sum();
        let seconds = report_interval.as_secs_f64() * self.0.len() as f64;
        (self.0.len() >= MIN_REPORT_COUNT).then(|| message_count as f64 / seconds)
    }

    pub fn list_samples(&self) -> LoadSamples {
        let samples = self.0.iter().flat_map(|report| {
            let weight = report.message_count as f64 / (report.sampled_keys.len() * self.0.len()) as f64;
            report.sampled_keys.iter().map(move |key| (ShardKey::new(key.clone()), weight))
        });
        let mut samples = Vec::from_iter(samples);
        samples.sort_by(|left, right| left.0.cmp(&right.0));
        samples
    }
}
