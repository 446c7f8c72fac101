//! `backlog`: the same cold lookups with a backlog and after it is merged.
//!
//! Each log tree holds one new private directory with its files, and as many files with random names in a directory
//! that all clients share. Readers are new clients that look up a few names each, so the caches hold the paths to
//! the directories, and neither the names nor their inodes.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use logmerge_fs::{FileSystem, InodeNumber};
use logmerge_runtime::{ClusterConfig, Counter};
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use xxhash_rust::xxh3::xxh3_128;

use crate::args::BenchArgs;
use crate::command::{connect_client, connect_clients};
use crate::merge_control::MergeControl;
use crate::report::LatencySummary;
use crate::statistics::Latencies;
use crate::summary::{Summary, create_progress_bar};
use crate::workloads::format_output_name;

const DEFAULT_CLIENT_COUNT: u32 = 600;
/// In each of the two directories of a tree. Names with higher indexes are absent.
const FILES_PER_DIRECTORY: u32 = 20;
const LOOKUPS_PER_READER: u32 = 10;
const COUNTERS: [(&str, &str); 2] = [("client_lookup_log_trees", "log_trees"), ("block_reads", "blocks")];

#[derive(Clone, Copy)]
struct LookupKind {
    name: &'static str,
    is_shared: bool,
    is_present: bool,
}

const LOOKUP_KINDS: [LookupKind; 4] = [
    LookupKind { name: "private_present", is_shared: false, is_present: true },
    LookupKind { name: "private_absent", is_shared: false, is_present: false },
    LookupKind { name: "shared_present", is_shared: true, is_present: true },
    LookupKind { name: "shared_absent", is_shared: true, is_present: false },
];

struct Backlog<'a> {
    args: &'a BenchArgs,
    config: ClusterConfig,
    directory: String,
    client_count: u32,
}

pub(super) async fn compare_lookups(
    args: &BenchArgs,
    config: ClusterConfig,
    control: &MergeControl,
    summary: &mut Summary,
) -> Result<()> {
    let tree_count = args.sizes.trees;
    ensure!(tree_count >= 2 * LOOKUPS_PER_READER, "--trees must be at least {}", 2 * LOOKUPS_PER_READER);
    let client_count = args.clients.unwrap_or(DEFAULT_CLIENT_COUNT).min(tree_count);
    let backlog = Backlog { args, config, directory: summary.directory.clone(), client_count };
    let build_backlog = async {
        backlog.write_trees(control).await?;
        backlog.measure_lookups("backlog", summary).await
    };
    let drain = control.build_and_drain(build_backlog).await?;
    backlog.measure_lookups("merged", summary).await?;
    drain.with_file_count(u64::from(2 * FILES_PER_DIRECTORY * tree_count)).add_to_summary(summary);
    Ok(())
}

impl Backlog<'_> {
    fn format_directory_path(&self, tree_index: u32, is_shared: bool) -> String {
        if is_shared {
            return format!("{}/shared", self.directory);
        }
        format!("{}/node-{:04}/task-{tree_index:06}", self.directory, tree_index % self.client_count)
    }

    fn format_name(&self, tree_index: u32, is_shared: bool, file_index: u32) -> String {
        let words = [self.args.parameters.seed, tree_index.into(), file_index.into()];
        match is_shared {
            true => format!("{:032x}", xxh3_128(words.map(u64::to_le_bytes).as_flattened())),
            false => format_output_name(tree_index, file_index as usize),
        }
    }

    async fn write_trees(&self, control: &MergeControl) -> Result<()> {
        let writers = connect_clients(self.args, self.config.clone(), self.client_count).await?;
        writers[0].create_dir_all(self.format_directory_path(0, true)).await?;
        let (tree_count, progress_bar) = (self.args.sizes.trees, create_progress_bar("trees"));
        progress_bar.set_length(tree_count.into());
        for first_index in (0..tree_count).step_by(writers.len()) {
            let write_tree = async |(writer, tree_index): (&FileSystem, u32)| {
                for is_shared in [false, true] {
                    let directory =
                        writer.create_dir_all(self.format_directory_path(tree_index, is_shared)).await?;
                    for file_index in 0..FILES_PER_DIRECTORY {
                        writer
                            .create(directory, self.format_name(tree_index, is_shared, file_index), 0o644)
                            .await?;
                    }
                }
                progress_bar.inc(1);
                writer.commit().await
            };
            try_join_all(writers.iter().zip(first_index..tree_count).map(write_tree)).await?;
            control.admin.make_cut().await?;
        }
        try_join_all(writers.iter().map(FileSystem::close)).await?;
        Ok(())
    }

    /// Adds the figures of each kind of lookup, with `prefix`.
    async fn measure_lookups(&self, prefix: &str, summary: &mut Summary) -> Result<()> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.args.parameters.seed);
        let mut costs = LOOKUP_KINDS.map(|_| LookupCosts::default());
        for _ in 0..self.args.sizes.lookups.div_ceil(LOOKUPS_PER_READER) {
            let reader = connect_client(&self.config, "bench-reader".into()).await?;
            // The present and the absent name are in different private directories.
            let sample_count = 2 * LOOKUPS_PER_READER as usize;
            let tree_indexes =
                rand::seq::index::sample(&mut random, self.args.sizes.trees as usize, sample_count);
            for pair in tree_indexes.into_vec().chunks(2) {
                for (kind, costs) in LOOKUP_KINDS.iter().zip(&mut costs) {
                    let tree_index = pair[usize::from(kind.is_present)] as u32;
                    let first_index = if kind.is_present { 0 } else { FILES_PER_DIRECTORY };
                    let file_index = first_index + random.random_range(0..FILES_PER_DIRECTORY);
                    let path = self.format_directory_path(tree_index, kind.is_shared);
                    let name = self.format_name(tree_index, kind.is_shared, file_index);
                    let actual =
                        costs.measure_lookup(&reader, reader.resolve_path(&path).await?, &name).await?;
                    if actual != kind.is_present {
                        let description = format!("wrong existence (path={path}/{name}, actual={actual})");
                        summary.statistics.checks.wrong_answers.record_failure(description);
                    }
                }
            }
            reader.close().await?;
        }
        for (kind, costs) in LOOKUP_KINDS.iter().zip(&costs) {
            let (prefix, latencies) =
                (format!("{prefix}_{}", kind.name), LatencySummary::from(&costs.latencies));
            summary.add_figure(&format!("{prefix}_p50_ms"), latencies.p50_ms);
            summary.add_figure(&format!("{prefix}_p99_ms"), latencies.p99_ms);
            for ((_, name), count) in COUNTERS.iter().zip(costs.counts) {
                summary.add_ratio(&format!("{prefix}_{name}"), count, latencies.count);
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct LookupCosts {
    latencies: Latencies,
    /// The increase of each of [`COUNTERS`].
    counts: [u64; COUNTERS.len()],
}

impl LookupCosts {
    /// Reads the entry and its inode, and returns whether they exist.
    async fn measure_lookup(
        &mut self,
        reader: &FileSystem,
        directory: InodeNumber,
        name: &str,
    ) -> Result<bool> {
        let counters =
            COUNTERS.map(|(name, _)| reader.environment().metrics.register_metric::<Counter>(name, ""));
        let (first_counts, start) = (counters.each_ref().map(Counter::get), Instant::now());
        let result = reader.lookup(directory, name).await;
        self.latencies.record_samples(start.elapsed().as_nanos() as u64, 1);
        for ((count, counter), first_count) in self.counts.iter_mut().zip(counters).zip(first_counts) {
            *count += counter.get() - first_count;
        }
        match result {
            Err(error) if error.is_not_found() => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }
}
