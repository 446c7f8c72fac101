//! The load that each mount reports to the leader, and its summary, which `logmerge top --json` prints.

use std::ops::AddAssign;
use std::time::Duration;

use logmerge_format::ClientId;
use serde::{Deserialize, Serialize};

/// The most uids in one report (I12).
pub const MAX_REPORTED_UIDS: usize = 16;
/// The most clients, and the most uids, in one summary (I12).
pub const MAX_LOAD_ROWS: u32 = 4096;
/// Bucket `index` counts the latencies below `2^index` µs that no earlier one counts. The last also counts all above 33 s.
pub const LATENCY_BUCKET_COUNT: usize = 26;

/// The requests that have ended in one interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadCounts {
    pub operations: u64,
    /// The operations that change the file system, or open a file for writing.
    pub changes: u64,
    pub errors: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The sum over `latency_buckets`.
    pub latency_nanos: u64,
    pub latency_buckets: [u32; LATENCY_BUCKET_COUNT],
}

impl LoadCounts {
    pub fn record_latency(&mut self, latency: Duration) {
        let nanos = latency.as_nanos() as u64;
        let bucket_index = (u64::BITS - (nanos / 1000).leading_zeros()) as usize;
        self.latency_nanos += nanos;
        self.latency_buckets[bucket_index.min(LATENCY_BUCKET_COUNT - 1)] += 1;
    }

    pub fn get_bucket_bound(bucket_index: usize) -> Duration {
        Duration::from_micros(1 << bucket_index)
    }
}

impl AddAssign<&Self> for LoadCounts {
    fn add_assign(&mut self, other: &Self) {
        self.operations += other.operations;
        self.changes += other.changes;
        self.errors += other.errors;
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
        self.latency_nanos += other.latency_nanos;
        self.latency_buckets.iter_mut().zip(other.latency_buckets).for_each(|(sum, count)| *sum += count);
    }
}

/// What one mount has done in the last `duration`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    pub duration: Duration,
    /// The busiest uids, the busiest first.
    pub uids: Vec<(u32, LoadCounts)>,
    pub other_uids: LoadCounts,
    pub commits: u64,
    pub lock_requests: u64,
    /// The age of the oldest unanswered request, except those for file locks.
    pub longest_wait: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LoadOrder {
    Operations,
    /// Read and written.
    Bytes,
    /// The mean, or a client's longest wait if that is higher.
    Latency,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadQuery {
    pub order: LoadOrder,
    /// At most [`MAX_LOAD_ROWS`] applies.
    pub row_limit: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadRates {
    pub operations_per_second: f64,
    pub changes_per_second: f64,
    pub errors_per_second: f64,
    pub read_bytes_per_second: f64,
    pub written_bytes_per_second: f64,
    pub mean_latency_seconds: f64,
    /// Rounded up to a power of two microseconds.
    pub p99_latency_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientLoad {
    pub id: ClientId,
    pub name: String,
    pub rates: LoadRates,
    pub commits_per_second: f64,
    pub lock_requests_per_second: f64,
    pub longest_wait_seconds: f64,
    pub busiest_uid: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UidLoad {
    /// `None` stands for the uids that their mounts have not reported one by one.
    pub uid: Option<u32>,
    pub rates: LoadRates,
    pub client_count: u64,
    pub busiest_client_name: String,
}

/// The sums of each mount's latest report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadSummary {
    /// The time between two reports of a mount.
    pub period_seconds: f64,
    /// Of all mounts, listed or not.
    pub total: LoadRates,
    pub active_client_count: u64,
    pub clients: Vec<ClientLoad>,
    pub uids: Vec<UidLoad>,
}
