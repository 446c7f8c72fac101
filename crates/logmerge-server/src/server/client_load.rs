//! The latest load report of each mount in this term, and their summary by client and by uid.
//!
//! A report only replaces its predecessor. Rates are computed when an administrator asks for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_rpc::messages::{
    ClientLoad, LATENCY_BUCKET_COUNT, LoadCounts, LoadOrder, LoadQuery, LoadRates, LoadReport, LoadSummary,
    MAX_LOAD_ROWS, MAX_REPORTED_UIDS, ServerError, UidLoad,
};
use tokio::time::Instant;

use super::Leader;
use crate::ClusterState;

/// The period grows with the number of clients, so that the leader gets no more than this: 10 s for 4,000 clients.
const MAX_REPORTS_PER_SECOND: u32 = 400;

/// Has only clients that were registered when they reported (I12).
#[derive(Default)]
pub(super) struct LoadReports {
    /// Each report, and the time at which it is outdated.
    reports: BTreeMap<ClientId, (Arc<LoadReport>, Instant)>,
}

impl LoadReports {
    fn remove_outdated_reports(&mut self) {
        let now = Instant::now();
        self.reports.retain(|_, (_, expiry_time)| *expiry_time > now);
    }
}

/// Sums counts whose intervals differ, each divided by its own.
#[derive(Default)]
struct RateSum {
    /// Without the latencies.
    rates: LoadRates,
    latency_seconds: f64,
    latency_buckets: [f64; LATENCY_BUCKET_COUNT],
}

impl RateSum {
    fn add_counts(&mut self, counts: &LoadCounts, duration: Duration) {
        let scale = 1.0 / duration.as_secs_f64();
        self.rates.operations_per_second += counts.operations as f64 * scale;
        self.rates.changes_per_second += counts.changes as f64 * scale;
        self.rates.errors_per_second += counts.errors as f64 * scale;
        self.rates.read_bytes_per_second += counts.read_bytes as f64 * scale;
        self.rates.written_bytes_per_second += counts.written_bytes as f64 * scale;
        self.latency_seconds += counts.latency_nanos as f64 * 1e-9 * scale;
        for (sum, count) in self.latency_buckets.iter_mut().zip(counts.latency_buckets) {
            *sum += f64::from(count) * scale;
        }
    }

    fn compute_rates(&self) -> LoadRates {
        let (timed_rate, mut slower_rate) = (self.latency_buckets.iter().sum::<f64>(), 0.0);
        let p99_index = self.latency_buckets.iter().rposition(|rate| {
            slower_rate += rate;
            slower_rate > timed_rate / 100.0
        });
        p99_index.map_or(self.rates, |index| LoadRates {
            mean_latency_seconds: self.latency_seconds / timed_rate,
            p99_latency_seconds: LoadCounts::get_bucket_bound(index).as_secs_f64(),
            ..self.rates
        })
    }
}

fn get_sort_key(rates: &LoadRates, order: LoadOrder) -> f64 {
    match order {
        LoadOrder::Operations => rates.operations_per_second,
        LoadOrder::Bytes => rates.read_bytes_per_second + rates.written_bytes_per_second,
        LoadOrder::Latency => rates.mean_latency_seconds,
    }
}

fn keep_highest_rows<T>(rows: &mut Vec<T>, row_limit: u32, get_key: impl Fn(&T) -> f64) {
    rows.sort_by(|first, second| get_key(second).total_cmp(&get_key(first)));
    rows.truncate(row_limit.min(MAX_LOAD_ROWS) as usize);
}

#[derive(Default)]
struct UidSum<'a> {
    sum: RateSum,
    client_count: u64,
    /// Its operations per second, and its name.
    busiest_client: (f64, &'a str),
}

fn summarize_reports<'a>(
    reports: impl Iterator<Item = (ClientId, &'a str, &'a LoadReport)>,
    LoadQuery { order, row_limit }: LoadQuery,
) -> LoadSummary {
    let (mut total, mut clients) = (RateSum::default(), Vec::new());
    let mut uid_sums = BTreeMap::<Option<u32>, UidSum>::new();
    for (id, name, report) in reports {
        let (mut client_sum, seconds) = (RateSum::default(), report.duration.as_secs_f64());
        let other_uids = (report.other_uids != LoadCounts::default()).then_some((None, &report.other_uids));
        for (uid, counts) in report.uids.iter().map(|(uid, counts)| (Some(*uid), counts)).chain(other_uids) {
            let (uid_sum, operation_rate) =
                (uid_sums.entry(uid).or_default(), counts.operations as f64 / seconds);
            for sum in [&mut total, &mut client_sum, &mut uid_sum.sum] {
                sum.add_counts(counts, report.duration);
            }
            uid_sum.client_count += 1;
            if operation_rate >= uid_sum.busiest_client.0 {
                uid_sum.busiest_client = (operation_rate, name);
            }
        }
        clients.push(ClientLoad {
            id,
            name: name.to_owned(),
            rates: client_sum.compute_rates(),
            commits_per_second: report.commits as f64 / seconds,
            lock_requests_per_second: report.lock_requests as f64 / seconds,
            longest_wait_seconds: report.longest_wait.as_secs_f64(),
            busiest_uid: report.uids.first().map(|(uid, _)| *uid),
        });
    }
    let active_client_count = clients.len() as u64;
    keep_highest_rows(&mut clients, row_limit, |client| match order {
        LoadOrder::Latency => get_sort_key(&client.rates, order).max(client.longest_wait_seconds),
        _ => get_sort_key(&client.rates, order),
    });
    let mut uids = Vec::from_iter(uid_sums.into_iter().map(|(uid, uid_sum)| UidLoad {
        uid,
        rates: uid_sum.sum.compute_rates(),
        client_count: uid_sum.client_count,
        busiest_client_name: uid_sum.busiest_client.1.to_owned(),
    }));
    keep_highest_rows(&mut uids, row_limit, |uid| get_sort_key(&uid.rates, order));
    LoadSummary { period_seconds: 0.0, total: total.compute_rates(), active_client_count, clients, uids }
}

impl Leader {
    fn compute_report_period(&self, client_count: usize) -> Duration {
        let min_period = self.transport.environment().settings.compute_lock_timeouts().load_report_period;
        min_period.max(Duration::from_secs(client_count as u64) / MAX_REPORTS_PER_SECOND)
    }

    /// Returns the time until the client's next report.
    pub(super) async fn record_load_report(
        &self,
        client_id: ClientId,
        report: LoadReport,
    ) -> Result<Duration, ServerError> {
        let read_clients =
            move |state: &ClusterState| (state.is_registered(client_id), state.get_clients().len());
        let (is_registered, client_count) = self.leadership.read_async(read_clients).await;
        if !is_registered || report.uids.len() > MAX_REPORTED_UIDS || report.duration.is_zero() {
            return Err(ServerError::Rejected(format!(
                "invalid load report (client_id={client_id}, is_registered={is_registered}, uid_count={}, duration={:?})",
                report.uids.len(),
                report.duration
            )));
        }
        let (period, mut table) = (self.compute_report_period(client_count), self.load_reports.lock());
        if report == (LoadReport { duration: report.duration, ..LoadReport::default() }) {
            table.reports.remove(&client_id);
        } else if table.reports.insert(client_id, (Arc::new(report), Instant::now() + period * 2)).is_none()
            && table.reports.len() > client_count
        {
            table.remove_outdated_reports();
        }
        Ok(period)
    }

    pub(super) async fn summarize_load(&self, state: ClusterState, query: LoadQuery) -> LoadSummary {
        let reports = {
            let mut table = self.load_reports.lock();
            table.remove_outdated_reports();
            table.reports.clone()
        };
        let period_seconds = self.compute_report_period(state.get_clients().len()).as_secs_f64();
        let summarize = move || {
            let find_report = |(id, name)| Some((id, name, &*reports.get(&id)?.0));
            summarize_reports(state.get_clients().filter_map(find_report), query)
        };
        LoadSummary { period_seconds, ..self.transport.environment().executor.run_blocking(summarize).await }
    }
}
