//! `drain`: the backlog of the warm-up is merged while the load continues.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use logmerge_runtime::ByteSize;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::context::Run;
use crate::merge_control::{DrainReport, MergeControl};
use crate::report::write_row;
use crate::time_series::TimeSeries;

/// Pauses merging for the warm-up, with evenly spaced cuts that give at least `tree_count` trees if no client is
/// lost. Ends the load 1 to 2 s after they are merged.
pub(crate) async fn stall_and_drain(
    control: MergeControl,
    run: Arc<Run>,
    tree_count: u32,
) -> Result<DrainReport> {
    let (start, cut_count) = (Instant::now(), tree_count.div_ceil(run.client_count));
    let make_cuts = async {
        for cut_index in 1..=cut_count {
            sleep_until(start + run.parameters.warmup * cut_index / cut_count).await;
            control.admin.make_cut().await?;
        }
        Ok(())
    };
    let report = control.build_and_drain(make_cuts).await?;
    eprintln!("merged the backlog (trees={}, seconds={:.2})", report.trees, report.seconds);
    run.router.shorten_load(Duration::from_secs((start.elapsed() - run.parameters.warmup).as_secs() + 2));
    Ok(report)
}

#[derive(Debug, Serialize)]
pub(crate) struct LoadedDrainReport {
    #[serde(flatten)]
    pub backlog: DrainReport,
    pub files_per_main_tree_item: f64,
    /// Over the seconds in which the backlog was merged, including any after the end of the load.
    pub arriving_files_per_second: f64,
}

impl LoadedDrainReport {
    /// Counts only the files that are at least `commit_interval` older than the last cut, and so are in its trees.
    pub fn new(
        backlog: DrainReport,
        series: &TimeSeries,
        warmup: Duration,
        commit_interval: Duration,
    ) -> Self {
        let count_files = |seconds| series.summarize_range(seconds, 1).created_files;
        let file_count = count_files(0..warmup.saturating_sub(commit_interval).as_secs() as u32);
        let (start, end) = (warmup.as_secs() as u32, (warmup.as_secs_f64() + backlog.seconds).ceil() as u32);
        Self {
            files_per_main_tree_item: file_count as f64 / backlog.main_tree_items as f64,
            arriving_files_per_second: count_files(start..end) as f64 / f64::from(end - start),
            backlog: backlog.with_file_count(file_count),
        }
    }
}

impl fmt::Display for LoadedDrainReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let DrainReport { trees, files, bytes, seconds, files_per_second, main_tree_items, .. } =
            self.backlog;
        let backlog = format!("{trees} trees, {files} files, {}", ByteSize(bytes));
        let percent = 100.0 * self.files_per_main_tree_item;
        write_row(
            output,
            "backlog",
            format_args!("{backlog}; files are {percent:.1}% of {main_tree_items} main tree items"),
        )?;
        write_row(output, "merged files/s", format_args!("{files_per_second:.0} ({seconds:.2} s)"))?;
        write_row(output, "arriving files/s", format_args!("{:.0}", self.arriving_files_per_second))
    }
}
