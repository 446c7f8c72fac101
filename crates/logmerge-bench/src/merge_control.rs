//! Pauses, forces and measures merging, for the benchmarks whose subject it is.

use anyhow::{Result, bail, ensure};
use logmerge_admin::AdminClient;
use logmerge_rpc::messages::ClusterStatus;
use logmerge_rpc::{Role, Transport};
use logmerge_runtime::ClusterConfig;
use serde::Serialize;
use tokio::time::Instant;

use crate::command::CONNECT_TIMEOUT_LEASES;
use crate::summary::Summary;

pub(crate) struct MergeControl {
    pub admin: AdminClient,
    /// The status at the start of the run, with every earlier commit merged.
    pub baseline: ClusterStatus,
    pub inline_data_limit: u64,
}

/// The result of `drain`. Merge totals include any later cuts that shared a round with the backlog.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct DrainReport {
    pub trees: u64,
    pub bytes: u64,
    pub log_index_bytes: u64,
    pub main_tree_items: u64,
    pub files: u64,
    pub seconds: f64,
    pub files_per_second: f64,
    pub merge_read_bytes: u64,
    pub merge_written_bytes: u64,
}

impl MergeControl {
    pub async fn connect(config: &ClusterConfig) -> Result<Self> {
        let transport = Transport::for_system(config.clone(), Role::Admin)?;
        let admin = AdminClient::new(transport, config.settings.lease * CONNECT_TIMEOUT_LEASES);
        let mut control = Self {
            baseline: admin.get_status().await?,
            admin,
            inline_data_limit: config.settings.inline_data_limit.as_u64(),
        };
        ensure!(!control.baseline.merge.paused, "merging is paused: run `logmerge merge resume`");
        control.baseline = control.merge_commits().await?;
        Ok(control)
    }

    /// Returns the first status in which every earlier commit is merged.
    pub async fn merge_commits(&self) -> Result<ClusterStatus> {
        self.wait_for_retirement(self.admin.make_cut().await?).await
    }

    async fn wait_for_retirement(&self, cut_number: u64) -> Result<ClusterStatus> {
        self.admin.wait_for_status(|status| status.merge.retired_cut_number >= cut_number).await
    }

    /// Runs `build_backlog` with merging paused, then merges its cuts. Resumes merging also after an error.
    pub async fn build_and_drain(
        &self,
        build_backlog: impl Future<Output = Result<()>>,
    ) -> Result<DrainReport> {
        self.admin.set_merge_paused(true).await?;
        let result = build_backlog.await;
        let stalled = self.admin.get_status().await;
        let start = Instant::now();
        if let Err(error) = self.admin.set_merge_paused(false).await {
            bail!("merging is still paused: run `logmerge merge resume` ({error:#})");
        }
        let stalled = result.and(stalled)?;
        let progress = self.wait_for_retirement(stalled.merge.last_cut_number).await?.merge.progress;
        Ok(DrainReport {
            trees: stalled.backlog.trees,
            bytes: stalled.backlog.bytes,
            log_index_bytes: stalled.backlog.index_bytes,
            main_tree_items: stalled.main_tree.items,
            seconds: start.elapsed().as_secs_f64(),
            merge_read_bytes: progress.read_bytes - stalled.merge.progress.read_bytes,
            merge_written_bytes: progress.written_bytes - stalled.merge.progress.written_bytes,
            ..DrainReport::default()
        })
    }

    /// Adds the main tree's size and the merge totals since the baseline. Returns the status that it used.
    pub async fn summarize_merging(&self, summary: &mut Summary) -> Result<ClusterStatus> {
        let status = self.admin.get_status().await?;
        let (first, last) = (&self.baseline.merge.progress, &status.merge.progress);
        summary.add_count("main_tree_items", status.main_tree.items);
        summary.add_count("main_tree_bytes", status.main_tree.bytes);
        summary.add_count("main_tree_height", status.main_tree.height.into());
        summary.add_count("merge_rounds", last.retired_rounds - first.retired_rounds);
        summary.add_count("merge_tasks", last.tasks - first.tasks);
        summary.add_count("merge_read_bytes", last.read_bytes - first.read_bytes);
        summary.add_count("merge_written_bytes", last.written_bytes - first.written_bytes);
        Ok(status)
    }
}

impl DrainReport {
    pub fn with_file_count(self, files: u64) -> Self {
        Self { files, files_per_second: files as f64 / self.seconds, ..self }
    }

    pub fn add_to_summary(&self, summary: &mut Summary) {
        summary.add_count("backlog_trees", self.trees);
        summary.add_count("backlog_bytes", self.bytes);
        summary.add_count("backlog_files", self.files);
        summary.add_count("log_index_bytes", self.log_index_bytes);
        summary.add_count("main_tree_items", self.main_tree_items);
        summary.add_figure("drain_seconds", self.seconds);
        summary.add_figure("merged_files_per_second", self.files_per_second);
        summary.add_ratio("read_bytes_per_input_byte", self.merge_read_bytes, self.bytes);
        summary.add_ratio("written_bytes_per_input_byte", self.merge_written_bytes, self.bytes);
    }
}
