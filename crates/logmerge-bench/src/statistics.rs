//! Counts and latency histograms, which generators record and hosts merge.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::time_series::TimeSeries;

const MAX_FAILURE_EXAMPLES: usize = 10;

/// A row of the latency table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    /// From a unit's intended start until its creator has written it.
    Submit,
    /// The first `stat` of a file that another client has just written.
    FirstLookup,
    /// The same `stat`, from the time that the handoff reached this host.
    FirstLookupQueued,
    /// A `stat` of a random file of an aged tree.
    LookupPresent,
    LookupAbsent,
    /// A listing, and a `stat` of each name.
    ListLong,
    Create,
    Write,
    Fsync,
    Close,
    Rename,
    /// A rename into a shared directory.
    RenameShared,
    Stat,
    /// Open, read and close.
    Read,
    Unlink,
    /// An unlink of a file that another client created.
    UnlinkRemote,
    Symlink,
    Readlink,
    Mkdir,
    Readdir,
    Rmdir,
    Commit,
    /// The time that a handoff and its reply spend between hosts.
    HandoffTransit,
    Open,
    Link,
    SetAttributes,
    Append,
    /// A read through an open descriptor of a file to which other clients append.
    ReadLog,
    /// The rename of a finished task directory into a shared directory.
    Publish,
    /// An observer's `stat` of another client's task directory.
    Poll,
    /// An observer's walk of a generator's unfinished tasks, with a `stat` of each file.
    Walk,
}

impl Operation {
    /// False for the rows that include time outside the file system, and for a walk.
    pub fn is_system_call(self) -> bool {
        !matches!(self, Self::Submit | Self::FirstLookupQueued | Self::HandoffTransit | Self::Walk)
    }
}

/// Nanoseconds, to within 1%. Serialized as pairs of value and count.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u32)>", into = "Vec<(u64, u32)>")]
pub(crate) struct Latencies(pub Histogram<u32>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are supported"))
    }
}

impl Latencies {
    pub fn record_samples(&mut self, nanoseconds: u64, count: u32) {
        self.0.record_n(nanoseconds.min(1 << 60), count).expect("the histogram grows to 2^60");
    }
}

impl From<Vec<(u64, u32)>> for Latencies {
    fn from(buckets: Vec<(u64, u32)>) -> Self {
        let mut latencies = Self::default();
        buckets.into_iter().for_each(|(nanoseconds, count)| latencies.record_samples(nanoseconds, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u32)> {
    fn from(latencies: Latencies) -> Self {
        latencies
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Failures {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Failures {
    pub fn record_failure(&mut self, description: String) {
        self.merge(Self { count: 1, examples: vec![description] });
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_FAILURE_EXAMPLES);
    }
}

/// The results of the checks. Those of every phase count.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckResults {
    /// Results that contradict earlier, completed operations.
    pub wrong_answers: Failures,
    /// Other failed operations, such as `EIO` and `ENOSPC`.
    pub errors: Failures,
}

impl CheckResults {
    pub fn count_failures(&self) -> u64 {
        self.wrong_answers.count + self.errors.count
    }

    pub fn merge(&mut self, other: Self) {
        self.wrong_answers.merge(other.wrong_answers);
        self.errors.merge(other.errors);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Statistics {
    pub checks: CheckResults,
    pub warmup_units: u64,
    /// Units created in each second of the timed phase.
    pub created_units_by_second: Vec<u64>,
    pub deleted_units: u64,
    /// Units of an open-loop run that were due but not started when it ended.
    pub unstarted_units: u64,
    pub latencies: BTreeMap<Operation, Latencies>,
    pub time_series: TimeSeries,
    /// By the generator that made them, changes that another client did not see and that were not known to be
    /// committed. They are wrong answers unless that generator's host is lost.
    pub missing_changes: BTreeMap<u32, Failures>,
    /// Units of the timed phase that were known to be committed before its end.
    pub committed_units: u64,
    /// The most units that one generator has started.
    pub max_unit_count: u64,
}

impl Statistics {
    pub fn record_latency(&mut self, operation: Operation, start: Instant) {
        let end = Instant::now();
        self.record_duration(operation, end.duration_since(start), end);
    }

    pub fn record_duration(&mut self, operation: Operation, latency: Duration, end: Instant) {
        self.latencies.entry(operation).or_default().record_samples(latency.as_nanos() as u64, 1);
        self.time_series.record_latency(operation, latency, end);
    }

    pub fn record_deleted_unit(&mut self) {
        self.deleted_units += 1;
        self.time_series.record_deleted_unit();
    }

    pub fn record_created_units(&mut self, second: usize, unit_count: u64) {
        if self.created_units_by_second.len() <= second {
            self.created_units_by_second.resize(second + 1, 0);
        }
        self.created_units_by_second[second] += unit_count;
    }

    pub fn count_operations(&self, operation: Operation) -> u64 {
        self.latencies.get(&operation).map_or(0, |latencies| latencies.0.len())
    }

    pub fn count_created_units(&self) -> u64 {
        self.created_units_by_second.iter().sum()
    }

    /// Includes the missing changes.
    pub fn count_possible_failures(&self) -> u64 {
        self.checks.count_failures() + self.missing_changes.values().map(|changes| changes.count).sum::<u64>()
    }

    /// Removes the fields that are reported during a phase, and so count even if this host is lost.
    pub fn take_progress(&mut self) -> Self {
        Self {
            checks: std::mem::take(&mut self.checks),
            time_series: self.time_series.take_intervals(),
            missing_changes: std::mem::take(&mut self.missing_changes),
            committed_units: std::mem::take(&mut self.committed_units),
            ..Self::default()
        }
    }

    /// Leaves only the origin of the time series.
    pub fn take_all(&mut self) -> Self {
        let statistics = std::mem::take(self);
        self.time_series.origin = statistics.time_series.origin;
        statistics
    }

    /// The fields that every host needs after a barrier.
    pub fn copy_shared_fields(&self) -> Self {
        Self { checks: self.checks.clone(), max_unit_count: self.max_unit_count, ..Self::default() }
    }

    /// Discards the measurements so far, but not the failures or the time series.
    pub fn end_warmup(&mut self) {
        let progress = self.take_progress();
        self.warmup_units = self.take_all().count_created_units();
        self.merge(progress);
    }

    pub fn merge(&mut self, other: Self) {
        self.checks.merge(other.checks);
        self.time_series.merge(other.time_series);
        for (writer, changes) in other.missing_changes {
            self.missing_changes.entry(writer).or_default().merge(changes);
        }
        self.committed_units += other.committed_units;
        self.max_unit_count = self.max_unit_count.max(other.max_unit_count);
        self.warmup_units += other.warmup_units;
        self.deleted_units += other.deleted_units;
        self.unstarted_units += other.unstarted_units;
        for (second, unit_count) in other.created_units_by_second.into_iter().enumerate() {
            self.record_created_units(second, unit_count);
        }
        for (operation, latencies) in other.latencies {
            self.latencies.entry(operation).or_default().0 += latencies.0;
        }
    }
}
