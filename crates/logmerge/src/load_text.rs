//! The tables of clients and uids that `top` prints.

use logmerge_rpc::messages::{LoadRates, LoadSummary};
use logmerge_runtime::ByteSize;

use crate::status_text::format_row;

const RATE_HEADINGS: [&str; 7] = ["OPS/s", "CHANGES/s", "ERRORS/s", "READ/s", "WRITTEN/s", "MEAN", "P99"];

fn format_seconds(seconds: f64) -> String {
    match seconds {
        0.0 => "-".into(),
        ..1e-3 => format!("{:.0}us", seconds * 1e6),
        ..1.0 => format!("{:.1}ms", seconds * 1e3),
        _ => format!("{seconds:.1}s"),
    }
}

/// Rounds up, so that only zero prints as 0.
fn format_rate(rate: f64) -> String {
    rate.ceil().to_string()
}

fn format_rates(rates: &LoadRates) -> [String; RATE_HEADINGS.len()] {
    [
        format_rate(rates.operations_per_second),
        format_rate(rates.changes_per_second),
        format_rate(rates.errors_per_second),
        ByteSize(rates.read_bytes_per_second as u64).to_string(),
        ByteSize(rates.written_bytes_per_second as u64).to_string(),
        format_seconds(rates.mean_latency_seconds),
        format_seconds(rates.p99_latency_seconds),
    ]
}

/// Aligns every column to the right, except the last.
fn format_table(rows: Vec<Vec<String>>) -> Vec<String> {
    let measure_column = |index: usize| rows.iter().map(|row| row[index].len()).max().unwrap_or(0);
    let widths = Vec::from_iter((0..rows[0].len() - 1).map(measure_column).chain([0]));
    let format_line = |row: &Vec<String>| {
        Vec::from_iter(row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:>width$}"))).join("  ")
    };
    [String::new()].into_iter().chain(rows.iter().map(format_line)).collect()
}

fn list_headings(first: &str, last: &[&str]) -> Vec<String> {
    [&[first][..], &RATE_HEADINGS, last].concat().into_iter().map(String::from).collect()
}

/// `summary` is `None` before cluster version 5.
pub fn format_load(summary: Option<&LoadSummary>) -> Vec<String> {
    let Some(summary) = summary else {
        return vec![format_row("load", "not reported until `logmerge upgrade finalize`")];
    };
    let [operations, _, _, read_bytes, written_bytes, ..] = format_rates(&summary.total);
    let total = format!(
        "{operations} operations/s, {read_bytes}/s read, {written_bytes}/s written, on {} mounts",
        summary.active_client_count
    );
    let mut lines = vec![format_row("load", total)];
    if summary.clients.is_empty() {
        return lines;
    }
    let mut clients = vec![list_headings("CLIENT", &["WAIT", "COMMITS/s", "LOCKS/s", "UID", "NAME"])];
    clients.extend(summary.clients.iter().map(|client| {
        let details = [
            format_seconds(client.longest_wait_seconds),
            format_rate(client.commits_per_second),
            format_rate(client.lock_requests_per_second),
            client.busiest_uid.map_or("-".into(), |uid| uid.to_string()),
            client.name.escape_debug().to_string(),
        ];
        [&[client.id.to_string()][..], &format_rates(&client.rates), &details].concat()
    }));
    let mut uids = vec![list_headings("UID", &["MOUNTS", "BUSIEST MOUNT"])];
    uids.extend(summary.uids.iter().map(|load| {
        let uid = load.uid.map_or("other".into(), |uid| uid.to_string());
        let details = [load.client_count.to_string(), load.busiest_client_name.escape_debug().to_string()];
        [&[uid][..], &format_rates(&load.rates), &details].concat()
    }));
    lines.extend([clients, uids].into_iter().flat_map(format_table));
    lines
}
