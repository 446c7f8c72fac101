//! Figures for each second of a run. Everything counts in the second in which it ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use crate::report::LatencySummary;
use crate::statistics::{Latencies, Operation};

const SLOW_OPERATION_THRESHOLD: Duration = Duration::from_secs(1);

pub(crate) fn convert_to_unix_seconds(time: Instant) -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(time.elapsed()).as_secs_f64()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Interval {
    created_units: u64,
    deleted_units: u64,
    slow_operations: u64,
    max_latencies: BTreeMap<Operation, Duration>,
    first_lookups: Latencies,
}

impl Interval {
    fn raise_max_latency(&mut self, operation: Operation, latency: Duration) {
        let max_latency = self.max_latencies.entry(operation).or_default();
        *max_latency = latency.max(*max_latency);
    }

    fn merge(&mut self, other: &Self) {
        self.created_units += other.created_units;
        self.deleted_units += other.deleted_units;
        self.slow_operations += other.slow_operations;
        self.first_lookups.0 += &other.first_lookups.0;
        other
            .max_latencies
            .iter()
            .for_each(|(&operation, &latency)| self.raise_max_latency(operation, latency));
    }
}

/// An element of the report's `time_series`.
#[derive(Debug, Serialize)]
pub(crate) struct IntervalSummary {
    /// Since the start of the warm-up.
    pub second: u32,
    pub created_files: u64,
    pub deleted_files: u64,
    pub first_lookup_p50_ms: Option<f64>,
    pub first_lookup_p99_ms: Option<f64>,
    pub longest_operation_ms: f64,
    pub slow_operations: u64,
    pub max_ms: BTreeMap<Operation, f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TimeSeries {
    /// The start of second 0. Nothing is recorded without it.
    #[serde(skip)]
    pub origin: Option<Instant>,
    intervals: BTreeMap<u32, Interval>,
}

impl TimeSeries {
    fn get_second(&self, time: Instant) -> Option<u32> {
        Some(time.duration_since(self.origin?).as_secs() as u32)
    }

    fn get_interval(&mut self, time: Instant) -> Option<&mut Interval> {
        Some(self.intervals.entry(self.get_second(time)?).or_default())
    }

    pub fn has_complete_interval(&self, now: Instant) -> bool {
        self.intervals.keys().next().is_some_and(|&second| Some(second) < self.get_second(now))
    }

    pub fn record_latency(&mut self, operation: Operation, latency: Duration, end: Instant) {
        let Some(interval) = self.get_interval(end) else { return };
        interval.raise_max_latency(operation, latency);
        interval.slow_operations +=
            u64::from(latency > SLOW_OPERATION_THRESHOLD && operation.is_system_call());
        match operation {
            Operation::Submit => interval.created_units += 1,
            Operation::FirstLookup => interval.first_lookups.record_samples(latency.as_nanos() as u64, 1),
            _ => {}
        }
    }

    pub fn record_deleted_unit(&mut self) {
        self.get_interval(Instant::now()).into_iter().for_each(|interval| interval.deleted_units += 1);
    }

    pub fn take_intervals(&mut self) -> Self {
        Self { origin: None, intervals: std::mem::take(&mut self.intervals) }
    }

    pub fn merge(&mut self, other: Self) {
        other
            .intervals
            .iter()
            .for_each(|(&second, other)| self.intervals.entry(second).or_default().merge(other));
    }

    pub fn summarize_range(&self, seconds: Range<u32>, files_per_unit: u64) -> IntervalSummary {
        let mut total = Interval::default();
        self.intervals.range(seconds.clone()).for_each(|(_, interval)| total.merge(interval));
        let first_lookups =
            Some(LatencySummary::from(&total.first_lookups)).filter(|summary| summary.count > 0);
        let max_ms: BTreeMap<_, _> = (total.max_latencies.into_iter())
            .map(|(operation, latency)| (operation, latency.as_micros() as f64 / 1e3))
            .collect();
        let system_calls = max_ms.iter().filter(|(operation, _)| operation.is_system_call());
        IntervalSummary {
            second: seconds.start,
            created_files: total.created_units * files_per_unit,
            deleted_files: total.deleted_units * files_per_unit,
            first_lookup_p50_ms: first_lookups.as_ref().map(|summary| summary.p50_ms),
            first_lookup_p99_ms: first_lookups.as_ref().map(|summary| summary.p99_ms),
            longest_operation_ms: system_calls.map(|(_, &milliseconds)| milliseconds).fold(0.0, f64::max),
            slow_operations: total.slow_operations,
            max_ms,
        }
    }

    /// Includes the seconds in which nothing ended.
    pub fn summarize_seconds(&self, files_per_unit: u64) -> Vec<IntervalSummary> {
        let second_count = self.intervals.keys().next_back().map_or(0, |last| last + 1);
        (0..second_count).map(|second| self.summarize_range(second..second + 1, files_per_unit)).collect()
    }
}
