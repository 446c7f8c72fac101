//! `populate`, which builds an aged tree, and `scan` and `scattered-delete`, which use it.

mod layout;
mod steps;

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::task::JoinSet;

use self::layout::{AgedTree, ITEMS_PER_BATCH, format_manifest_path, format_root_path};
use self::steps::{Step, TreeGenerator};
use crate::args::{BenchArgs, WorkloadKind};
use crate::backend::Backend;
use crate::checker::Checker;
use crate::merge_control::MergeControl;
use crate::network::Network;
use crate::report::PhaseTime;
use crate::statistics::{Operation, Statistics};
use crate::summary::{Summary, create_progress_bar};

/// `backends` has one entry per generator. Only host 0 has a `control`, and only on logmerge.
pub(crate) async fn run_on_aged_tree<B: Backend>(
    args: &BenchArgs,
    mut backends: Vec<B>,
    control: Option<MergeControl>,
) -> Result<Summary> {
    let BenchArgs { parameters, sizes, hosts, .. } = args;
    let tree = if parameters.workload == WorkloadKind::Populate {
        let batch_count = sizes.items.div_ceil(ITEMS_PER_BATCH).try_into()?;
        AgedTree { seed: parameters.seed, batch_count, deleted_count: 0, first_present_rank: 0 }
    } else {
        read_manifest(&mut backends[0], parameters.seed).await?
    };
    let (local_count, host_count) = (backends.len() as u32, u64::from(hosts.host_count));
    let signature = serde_json::json!([host_count, hosts.host_timeout, parameters, sizes]);
    let network = Network::join(hosts, signature.to_string(), local_count, Vec::new()).await?;
    let generator_count = u64::from(network.router.count_generators());
    let progress_bar = create_progress_bar("files");
    let create_generator = |(backend, index)| TreeGenerator {
        checker: Checker::new(backend),
        index,
        generator_count,
        parameters: parameters.clone(),
        // A repeated scan must not find its files in the caches, so each run has its own order.
        random: Xoshiro256PlusPlus::seed_from_u64(u64::from(network.run_id) << 32 | index),
        progress_bar: progress_bar.clone(),
        host_count,
    };
    let first_index = u64::from(network.router.get_local_generators().start);
    let generators = backends.into_iter().zip(first_index..).map(create_generator).collect();
    let summary = Summary::new(parameters.workload, format_root_path(tree.seed));
    let mut host = TreeHost { tree, network, generators, control, progress_bar, summary };
    host.summary.add_count("clients", generator_count / u64::from(parameters.threads));
    match parameters.workload {
        WorkloadKind::Populate => host.populate_tree().await?,
        WorkloadKind::Scan => host.scan_tree(args).await?,
        _ => host.delete_scattered_files(args).await?,
    }
    host.summary.lost_hosts = host.network.record.lock().lost_hosts.clone();
    host.network.close().await;
    Ok(host.summary)
}

async fn read_manifest(backend: &mut impl Backend, seed: u64) -> Result<AgedTree> {
    let path = format_manifest_path(seed);
    let text = (backend.read_symlink(&path).await).with_context(|| {
        format!("no aged tree: run `logmerge bench populate --seed {seed}` (path={path})")
    })?;
    let is_valid = |tree: &AgedTree| {
        tree.batch_count > 0 && (tree.deleted_count..=tree.count_files()).contains(&tree.first_present_rank)
    };
    serde_json::from_str(&text)
        .ok()
        .filter(is_valid)
        .with_context(|| format!("invalid manifest (path={path})"))
}

struct TreeHost<B> {
    tree: AgedTree,
    network: Network,
    generators: Vec<TreeGenerator<B>>,
    control: Option<MergeControl>,
    progress_bar: ProgressBar,
    summary: Summary,
}

impl<B: Backend> TreeHost<B> {
    /// Returns when every generator of every host has run `step`. Does nothing after a failure.
    async fn run_step(&mut self, step: Step) -> Result<Statistics> {
        if self.summary.has_failures() {
            return Ok(Statistics::default());
        }
        let mut tasks = JoinSet::new();
        for mut generator in self.generators.drain(..) {
            let (tree, step) = (self.tree, step.clone());
            let future = async move {
                _ = generator.run_step(tree, step).await;
                generator
            };
            crate::backend::spawn_generator::<B, _>(&mut tasks, future)?;
        }
        let local = async {
            let mut total = Statistics::default();
            while let Some(mut generator) = tasks.join_next().await.transpose()? {
                total.merge(std::mem::take(&mut generator.checker.statistics));
                self.generators.push(generator);
            }
            Ok(total)
        };
        let mut statistics = self.network.gather_statistics(local).await?;
        ensure!(
            matches!(step, Step::Scan) || self.network.router.list_lost_generators().is_empty(),
            "a lost host has left its share of the tree in an unknown state (step={step:?})"
        );
        self.summary.statistics.checks.merge(std::mem::take(&mut statistics.checks));
        Ok(statistics)
    }

    async fn merge_commits(&mut self) -> Result<()> {
        match &self.control {
            Some(control) if !self.summary.has_failures() => control.merge_commits().await.map(drop),
            _ => Ok(()),
        }
    }

    async fn populate_tree(&mut self) -> Result<()> {
        self.run_step(Step::CreateRoot).await?;
        let (start, file_count) = (Instant::now(), self.tree.count_files());
        self.progress_bar.set_length(file_count);
        for (name, step) in [("create_files", Step::CreateBatches), ("commit", Step::Commit)] {
            let phase_start = Instant::now();
            self.run_step(step).await?;
            self.summary.phases.push(PhaseTime::new(name.into(), phase_start, &self.network.record.lock()));
        }
        self.run_step(Step::WriteManifest).await?;
        if self.summary.has_failures() {
            return Ok(());
        }
        self.summary.add_count("created_files", file_count);
        self.summary.add_figure("create_seconds", start.elapsed().as_secs_f64());
        self.merge_commits().await?;
        self.summary.add_rate("files_per_second", file_count, start.elapsed());
        if let Some(control) = &self.control {
            let (baseline, status) = (&control.baseline, control.summarize_merging(&mut self.summary).await?);
            let added_bytes = status.main_tree.bytes.saturating_sub(baseline.main_tree.bytes);
            let metadata_bytes =
                added_bytes.saturating_sub(self.tree.count_inline_bytes(control.inline_data_limit));
            self.summary.add_ratio("metadata_bytes_per_file", metadata_bytes, file_count);
        }
        Ok(())
    }

    async fn scan_tree(&mut self, args: &BenchArgs) -> Result<()> {
        let start = Instant::now();
        let statistics = self.run_step(Step::Scan).await?;
        let elapsed = start.elapsed().saturating_sub(args.parameters.warmup);
        self.summary.add_count("tree_files", self.tree.count_files() - self.tree.deleted_count);
        self.summary.add_rate(
            "operations_per_second",
            statistics.count_operations(Operation::Submit),
            elapsed,
        );
        self.summary.statistics.merge(statistics);
        Ok(())
    }

    async fn delete_scattered_files(&mut self, args: &BenchArgs) -> Result<()> {
        let (file_count, first_rank) = (self.tree.count_files(), self.tree.first_present_rank);
        let round_file_count = (args.sizes.share * file_count as f64).round().max(1.0) as u64;
        let delete_count = round_file_count.saturating_mul(args.sizes.rounds);
        ensure!(
            delete_count <= file_count - first_rank,
            "too few files: lower --rounds or --share (delete_count={delete_count}, remaining_files={})",
            file_count - first_rank
        );
        self.tree.first_present_rank += delete_count;
        self.run_step(Step::WriteManifest).await?;
        self.progress_bar.set_length(delete_count);
        let start = Instant::now();
        for rank in (first_rank..first_rank + delete_count).step_by(round_file_count as usize) {
            let statistics = self.run_step(Step::DeleteRanks(rank..rank + round_file_count)).await?;
            self.summary.statistics.merge(statistics);
            self.run_step(Step::Commit).await?;
            self.merge_commits().await?;
            // The other hosts wait here, so that their next deletes are not in the same round.
            self.network.gather_statistics(async { Ok(Statistics::default()) }).await?;
        }
        if self.summary.has_failures() {
            return Ok(());
        }
        if self.tree.deleted_count == first_rank {
            self.tree.deleted_count += delete_count;
        }
        self.summary.add_count("deleted_files", delete_count);
        self.summary.add_rate("files_per_second", delete_count, start.elapsed());
        if let Some(control) = &self.control {
            let (baseline, status) = (&control.baseline, control.summarize_merging(&mut self.summary).await?);
            let written_bytes = status.merge.progress.written_bytes - baseline.merge.progress.written_bytes;
            self.summary.add_ratio("merge_bytes_per_delete", written_bytes, delete_count);
            let metadata_bytes = status
                .main_tree
                .bytes
                .saturating_sub(self.tree.count_inline_bytes(control.inline_data_limit));
            let remaining_count = file_count - self.tree.first_present_rank;
            self.summary.add_ratio("metadata_bytes_per_file", metadata_bytes, remaining_count);
        }
        self.run_step(Step::WriteManifest).await.map(drop)
    }
}
