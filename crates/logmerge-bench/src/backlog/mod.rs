//! Benchmarks that build a backlog of a given shape through library clients on one host, and drain it.

pub(crate) mod drain;
mod lookups;
mod overlap;

use std::path::Path;

use anyhow::{Result, ensure};
use logmerge_runtime::ClusterConfig;

use crate::args::{BenchArgs, WorkloadKind};
use crate::merge_control::MergeControl;
use crate::summary::Summary;

pub(crate) async fn run_on_backlog(args: &BenchArgs, config: ClusterConfig) -> Result<Summary> {
    ensure!(
        args.mounts.is_empty() && args.hosts.host_count == 1,
        "this workload uses library clients on one host: omit --mounts and --host-count"
    );
    let (tree_count, tree_limit) = (args.sizes.trees, config.settings.backlog_hard_trees);
    ensure!(
        u64::from(tree_count) < tree_limit,
        "--trees must be below backlog_hard_trees (trees={tree_count}, backlog_hard_trees={tree_limit})"
    );
    let control = MergeControl::connect(&config).await?;
    let mut summary = Summary::new(args.parameters.workload, format!("bench-{:08x}", rand::random::<u32>()));
    match args.parameters.workload {
        WorkloadKind::Overlap => {
            overlap::merge_overlapping_trees(args, config, &control, &mut summary).await?
        }
        _ => lookups::compare_lookups(args, config, &control, &mut summary).await?,
    }
    if let Some(peak_bytes) = args.config.as_deref().and_then(read_worker_peak_rss) {
        summary.add_count("worker_peak_rss_bytes", peak_bytes);
    }
    Ok(summary)
}

/// The highest peak RSS since its start of any worker that `cluster up` runs beside `config_path`.
fn read_worker_peak_rss(config_path: &Path) -> Option<u64> {
    let read_pid =
        |index| std::fs::read_to_string(config_path.with_file_name(format!("worker-{index}/pid"))).ok();
    let read_peak_bytes = |pid: String| {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", pid.trim().parse::<u32>().ok()?)).ok()?;
        Some(status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    (0u32..).map_while(read_pid).filter_map(read_peak_bytes).max()
}
