//! One generator's part of each step of a run on an aged tree.

use std::ops::Range;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::Exp1;

use super::layout::*;
use crate::args::Parameters;
use crate::backend::{Backend, yield_task};
use crate::checker::{Checked, Checker};
use crate::statistics::Operation;

/// Of this many operations of `scan`, one is a listing, one a read, and the rest are lookups.
const SCAN_CYCLE_LENGTH: u64 = 20;

#[derive(Clone, Debug)]
pub(super) enum Step {
    CreateRoot,
    CreateBatches,
    WriteManifest,
    Scan,
    DeleteRanks(Range<u64>),
    Commit,
}

pub(super) struct TreeGenerator<B> {
    pub checker: Checker<B>,
    pub index: u64,
    /// On all hosts.
    pub generator_count: u64,
    pub parameters: Parameters,
    pub random: Xoshiro256PlusPlus,
    /// Assumes that the other hosts advance as fast as this one.
    pub progress_bar: ProgressBar,
    pub host_count: u64,
}

impl<B: Backend> TreeGenerator<B> {
    /// Stops at the first failure, which the checker has counted.
    pub async fn run_step(&mut self, tree: AgedTree, step: Step) -> Checked {
        match step {
            Step::CreateRoot | Step::WriteManifest if self.index > 0 => Ok(()),
            Step::CreateRoot => self.checker.create_directory(&format_root_path(tree.seed)).await,
            Step::WriteManifest => {
                let path = format_manifest_path(tree.seed);
                let temporary_path = format!("{path}.{:08x}", rand::random::<u32>());
                self.checker.create_symlink(&temporary_path, &serde_json::json!(tree).to_string()).await?;
                self.checker.rename_file(Operation::Rename, &temporary_path, &path).await?;
                self.checker.sync_directory(".").await
            }
            Step::CreateBatches => {
                for batch_index in self.select_share(0..tree.batch_count.into()) {
                    for task_index in batch_index * TASKS_PER_BATCH..(batch_index + 1) * TASKS_PER_BATCH {
                        self.create_task(&tree, task_index).await?;
                        yield_task::<B>().await;
                    }
                    self.progress_bar.inc(FILES_PER_BATCH * self.host_count);
                }
                Ok(())
            }
            Step::Scan => self.scan_tree(&tree).await,
            Step::DeleteRanks(ranks) => {
                let mut arrival = Instant::now();
                for rank in self.select_share(ranks) {
                    arrival = self.sample_next_arrival(arrival);
                    sleep_until::<B>(arrival).await;
                    let file = tree.plan_file(tree.get_file_index(rank));
                    self.checker.remove_file(Operation::Unlink, &file.path).await?;
                    self.checker.statistics.record_latency(Operation::Submit, arrival);
                    self.progress_bar.inc(self.host_count);
                }
                Ok(())
            }
            Step::Commit => self.checker.sync_directory(".").await,
        }
    }

    fn select_share(&self, range: Range<u64>) -> impl Iterator<Item = u64> + use<B> {
        range.skip(self.index as usize).step_by(self.generator_count as usize)
    }

    async fn create_task(&mut self, tree: &AgedTree, task_index: u64) -> Checked {
        let (path, names) = tree.plan_task(task_index);
        for (depth, task_interval) in [(2, TASKS_PER_BATCH), (1, TASKS_PER_PREFIX), (0, 1)] {
            if task_index.is_multiple_of(task_interval) {
                self.checker
                    .create_directory(path.rsplitn(depth + 1, '/').last().unwrap_or_default())
                    .await?;
            }
        }
        let has_data_file = get_file_size(task_index * FILES_PER_TASK) > 0;
        if has_data_file {
            let file = tree.plan_file(task_index * FILES_PER_TASK);
            self.checker.write_file(&file.path, &file, false).await?;
        }
        self.checker.create_empty_files(&path, &names[usize::from(has_data_file)..]).await
    }

    fn sample_next_arrival(&mut self, previous: Instant) -> Instant {
        let Some(rate) = self.parameters.rate else { return Instant::now() };
        previous
            + Duration::from_secs_f64(self.random.sample::<f64, _>(Exp1) * self.generator_count as f64 / rate)
    }

    async fn scan_tree(&mut self, tree: &AgedTree) -> Checked {
        for duration in [self.parameters.warmup, self.parameters.duration] {
            self.checker.statistics.end_warmup();
            let mut arrival = Instant::now();
            let end = arrival + duration;
            for operation_index in 0.. {
                arrival = self.sample_next_arrival(arrival);
                sleep_until::<B>(arrival.min(end)).await;
                if Instant::now() >= end {
                    break;
                }
                let file_index = self.random.random_range(0..tree.count_files());
                match operation_index % SCAN_CYCLE_LENGTH {
                    0 => self.list_task(tree, file_index / FILES_PER_TASK).await?,
                    1 => self.read_data_file(tree, file_index - file_index % DATA_FILE_INTERVAL).await?,
                    position => self.look_up_file(tree, file_index, position % 2 == 0).await?,
                }
                self.checker.statistics.record_latency(Operation::Submit, arrival);
            }
        }
        Ok(())
    }

    /// Looks up the file's name or, if `adds_suffix`, an adjacent name that never existed.
    async fn look_up_file(&mut self, tree: &AgedTree, file_index: u64, adds_suffix: bool) -> Checked {
        let file = tree.plan_file(file_index);
        let (operation, path, size_bytes) = match tree.is_present(file_index).filter(|_| !adds_suffix) {
            Some(true) => (Operation::LookupPresent, file.path, Some(file.size_bytes)),
            Some(false) => (Operation::LookupAbsent, file.path, None),
            None => (Operation::LookupAbsent, file.path + ".md5", None),
        };
        self.checker.check_size(operation, &path, size_bytes).await
    }

    async fn read_data_file(&mut self, tree: &AgedTree, file_index: u64) -> Checked {
        match tree.is_present(file_index) {
            Some(true) => self.checker.check_contents(&tree.plan_file(file_index)).await,
            _ => self.look_up_file(tree, file_index, false).await,
        }
    }

    /// `ls -l`.
    async fn list_task(&mut self, tree: &AgedTree, task_index: u64) -> Checked {
        let (start, (path, names)) = (Instant::now(), tree.plan_task(task_index));
        let actual_names = self.checker.list_directory(&path).await?;
        let mut expected_names = Vec::new();
        for (name, file_index) in names.into_iter().zip(task_index * FILES_PER_TASK..) {
            if tree.is_present(file_index).unwrap_or_else(|| actual_names.contains(&name)) {
                let size_bytes = Some(get_file_size(file_index));
                self.checker.check_size(Operation::Stat, &format!("{path}/{name}"), size_bytes).await?;
                expected_names.push(name);
            }
        }
        self.checker.statistics.record_latency(Operation::ListLong, start);
        expected_names.sort_unstable();
        self.checker.check_equal("listing", &path, expected_names, actual_names)
    }
}

async fn sleep_until<B: Backend>(deadline: Instant) {
    match deadline.checked_duration_since(Instant::now()) {
        None => yield_task::<B>().await,
        Some(delay) if B::IS_BLOCKING => std::thread::sleep(delay),
        Some(delay) => tokio::time::sleep(delay).await,
    }
}
