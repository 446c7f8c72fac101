//! `backlog`: the same cold lookups with a backlog and after it is merged.
//!
//! Each log tree holds new private directories, and a few files with random names in a directory that all clients
//! share. Readers are new clients that look up a few names each, from distinct trees. A lookup starts from its
//! directory's inode number, since a path walk would load its blocks. A reader's first lookup of each kind opens
//! its connections, and is not counted.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use logmerge_fs::{FileSystem, InodeNumber};
use logmerge_runtime::{ByteSize, ClusterConfig, Counter};
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_128;

use crate::args::BenchArgs;
use crate::command::{connect_client, connect_clients};
use crate::merge_control::MergeControl;
use crate::report::LatencySummary;
use crate::statistics::Latencies;
use crate::summary::{Summary, create_progress_bar};
use crate::workloads::format_output_name;

const DEFAULT_CLIENT_COUNT: u32 = 600;
/// Names with higher indexes are absent.
const FILES_PER_DIRECTORY: u32 = 20;
const LOOKUPS_PER_READER: u32 = 10;
const TREES_PER_READER: u32 = (LOOKUPS_PER_READER + 1) * LOOKUP_KINDS.len() as u32;
const MAX_CONCURRENT_WRITERS: usize = 16;
const WRITER_CACHE_SIZE: ByteSize = ByteSize::kib(256);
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

struct Backlog {
    args: BenchArgs,
    config: ClusterConfig,
    directory: String,
    client_count: u32,
}

/// The private and the shared directory in which a tree's names are looked up.
type TreeDirectories = [InodeNumber; 2];

pub(super) async fn compare_lookups(
    args: &BenchArgs,
    config: ClusterConfig,
    control: &MergeControl,
    summary: &mut Summary,
) -> Result<()> {
    let tree_count = args.sizes.trees;
    ensure!(tree_count >= TREES_PER_READER, "--trees must be at least {TREES_PER_READER}");
    let client_count = args.clients.unwrap_or(DEFAULT_CLIENT_COUNT).min(tree_count);
    let backlog =
        Arc::new(Backlog { args: args.clone(), config, directory: summary.directory.clone(), client_count });
    let mut directories = Vec::new();
    let build_backlog = async {
        directories = backlog.write_trees(control).await?;
        backlog.measure_lookups("backlog", &directories, summary).await
    };
    let drain = control.build_and_drain(build_backlog).await?;
    backlog.measure_lookups("merged", &directories, summary).await?;
    let files_per_tree = (backlog.count_task_directories() + 1) * FILES_PER_DIRECTORY;
    drain.with_file_count(u64::from(files_per_tree) * u64::from(tree_count)).add_to_summary(summary);
    Ok(())
}

impl Backlog {
    fn count_task_directories(&self) -> u32 {
        self.args.sizes.tree_files.div_ceil(FILES_PER_DIRECTORY)
    }

    fn format_name(&self, tree_index: u32, is_shared: bool, file_index: u32) -> String {
        let words = [self.args.parameters.seed, tree_index.into(), file_index.into()];
        match is_shared {
            true => format!("{:032x}", xxh3_128(words.map(u64::to_le_bytes).as_flattened())),
            false => format_output_name(tree_index, file_index as usize),
        }
    }

    async fn write_trees(self: &Arc<Self>, control: &MergeControl) -> Result<Vec<TreeDirectories>> {
        let mut config = self.config.clone();
        (config.settings.item_cache_size, config.settings.block_cache_size) =
            (WRITER_CACHE_SIZE, WRITER_CACHE_SIZE);
        let writers = connect_clients(&self.args, config, self.client_count).await?;
        let shared_directory = writers[0].create_dir_all(format!("{}/shared", self.directory)).await?;
        let (tree_count, progress_bar) = (self.args.sizes.trees, create_progress_bar("trees"));
        progress_bar.set_length(tree_count.into());
        let mut directories = Vec::new();
        for first_index in (0..tree_count).step_by(writers.len()) {
            let tasks = writers.iter().zip(first_index..tree_count).map(|(writer, tree_index)| {
                AbortOnDropHandle::new(tokio::spawn(self.clone().write_tree(
                    writer.clone(),
                    tree_index,
                    shared_directory,
                )))
            });
            let mut results = stream::iter(tasks).buffered(MAX_CONCURRENT_WRITERS);
            while let Some(result) = results.next().await {
                directories.push([result??, shared_directory]);
                progress_bar.inc(1);
            }
            control.admin.make_cut().await?;
        }
        try_join_all(writers.iter().map(FileSystem::close)).await?;
        Ok(directories)
    }

    /// Returns one of the tree's private directories.
    async fn write_tree(
        self: Arc<Self>,
        writer: FileSystem,
        tree_index: u32,
        shared_directory: InodeNumber,
    ) -> Result<InodeNumber> {
        let path =
            format!("{}/node-{:04}/batch-{tree_index:06}", self.directory, tree_index % self.client_count);
        let (parent, mut directories) = (writer.create_dir_all(path).await?, Vec::new());
        for index in 0..=self.count_task_directories() {
            let directory = match index {
                0 => shared_directory,
                _ => writer.mkdir(parent, format!("task-{index}"), 0o755).await?.inode,
            };
            for file_index in 0..FILES_PER_DIRECTORY {
                writer.create(directory, self.format_name(tree_index, index == 0, file_index), 0o644).await?;
            }
            directories.push(directory);
            tokio::task::yield_now().await;
        }
        writer.commit().await?;
        Ok(directories[directories.len() / 2])
    }

    /// Adds the figures of each kind of lookup, with `prefix`.
    async fn measure_lookups(
        &self,
        prefix: &str,
        directories: &[TreeDirectories],
        summary: &mut Summary,
    ) -> Result<()> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.args.parameters.seed);
        let mut costs = LOOKUP_KINDS.map(|_| LookupCosts::default());
        for _ in 0..self.args.sizes.lookups.div_ceil(LOOKUPS_PER_READER) {
            let reader = connect_client(&self.config, "bench-reader".into()).await?;
            let tree_indexes =
                rand::seq::index::sample(&mut random, directories.len(), TREES_PER_READER as usize);
            for (lookup_index, tree_index) in tree_indexes.into_iter().enumerate() {
                let kind_index = lookup_index % LOOKUP_KINDS.len();
                let LookupKind { is_shared, is_present, .. } = LOOKUP_KINDS[kind_index];
                let costs = if lookup_index == kind_index {
                    &mut LookupCosts::default()
                } else {
                    &mut costs[kind_index]
                };
                let file_index = u32::from(!is_present) * FILES_PER_DIRECTORY
                    + random.random_range(0..FILES_PER_DIRECTORY);
                let name = self.format_name(tree_index as u32, is_shared, file_index);
                let directory = directories[tree_index][usize::from(is_shared)];
                if costs.measure_lookup(&reader, directory, &name).await? != is_present {
                    let description = format!(
                        "wrong existence (directory={directory}, name={name}, expected={is_present})"
                    );
                    summary.statistics.checks.wrong_answers.record_failure(description);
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
