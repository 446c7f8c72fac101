//! Counts the mount's requests by uid, for its metrics and for `logmerge top`.
//!
//! A request updates one table under an uncontended mutex, and reads no clock for it. A task collects the tables each second.
//! See `journal/load-reporting.md`.

mod metrics;
mod monitor;

use std::cmp::Reverse;
use std::time::Duration;

use logmerge_fs::{Caller, LoadCounts, MAX_REPORTED_UIDS};
use logmerge_runtime::HashMap;

use self::metrics::MountMetrics;
pub use self::monitor::LoadMonitor;
use crate::sharded::Sharded;

/// Further uids in one table are counted together (I12).
const MAX_TABLE_UIDS: usize = 256;
/// In the choice of the busiest uids, this many bytes count as one operation.
const BYTES_PER_OPERATION: u64 = 16 << 10;

/// A request that has been answered.
pub struct FinishedRequest {
    pub is_change: bool,
    /// `None` if it may have waited for a file lock.
    pub latency: Option<Duration>,
    pub errno: Option<i32>,
}

#[derive(Default)]
struct UidTable {
    uids: HashMap<u32, LoadCounts>,
    other_uids: LoadCounts,
}

impl UidTable {
    fn get_counts(&mut self, uid: u32) -> &mut LoadCounts {
        if self.uids.len() >= MAX_TABLE_UIDS && !self.uids.contains_key(&uid) {
            return &mut self.other_uids;
        }
        self.uids.entry(uid).or_default()
    }

    /// Returns the sum of the counts of `other`.
    fn add_table(&mut self, other: Self) -> LoadCounts {
        let mut total = other.other_uids;
        self.other_uids += &other.other_uids;
        for (uid, counts) in other.uids {
            *self.get_counts(uid) += &counts;
            total += &counts;
        }
        total
    }

    /// Returns the counts of the busiest uids, the busiest first, and the sum of the others.
    fn into_busiest_uids(mut self) -> (Vec<(u32, LoadCounts)>, LoadCounts) {
        let mut uids = Vec::from_iter(self.uids);
        uids.sort_by_key(|(_, counts)| {
            Reverse(counts.operations + (counts.read_bytes + counts.written_bytes) / BYTES_PER_OPERATION)
        });
        uids.drain(uids.len().min(MAX_REPORTED_UIDS)..).for_each(|(_, counts)| self.other_uids += &counts);
        (uids, self.other_uids)
    }
}

pub struct LoadRecorder {
    /// By the id of the calling thread.
    tables: Sharded<UidTable>,
    metrics: MountMetrics,
}

impl LoadRecorder {
    fn update_counts(&self, caller: Caller, update: impl FnOnce(&mut LoadCounts)) {
        update(self.tables.lock_shard(caller.id).get_counts(caller.uid))
    }

    pub fn record_request(&self, caller: Caller, request: FinishedRequest) {
        let is_error = request.errno.is_some_and(|errno| self.metrics.count_error(errno));
        self.update_counts(caller, |counts| {
            counts.operations += 1;
            counts.changes += u64::from(request.is_change);
            counts.errors += u64::from(is_error);
            if let Some(latency) = request.latency {
                counts.record_latency(latency);
            }
        });
    }

    pub fn record_read(&self, caller: Caller, length_bytes: usize) {
        self.update_counts(caller, |counts| counts.read_bytes += length_bytes as u64);
    }

    pub fn record_write(&self, caller: Caller, length_bytes: usize) {
        self.update_counts(caller, |counts| counts.written_bytes += length_bytes as u64);
    }

    /// Moves the recorded counts to the metrics and to `table`.
    fn collect_counts(&self, table: &mut UidTable) {
        let shards = Vec::from_iter(self.tables.iter_shards().map(|mut shard| std::mem::take(&mut *shard)));
        let mut total = LoadCounts::default();
        shards.into_iter().for_each(|shard| total += &table.add_table(shard));
        self.metrics.add_counts(&total);
    }
}
