//! `churn`, `private` and `fsync`.
//!
//! A file is written as `RUN/node-N/work/HASH/NAME.tmp`, and renamed within that directory or into
//! `RUN/results/batch-B/project-P`. Its lifetime starts after the rename, or after the remote read if it has one.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_distr::Zipf;

use super::{Workload, format_output_name, generate_task_hash, is_audited, is_remote_delete_audited};
use crate::args::WorkloadKind;
use crate::backend::Backend;
use crate::checker::{Checked, ExpectedFile, Failed};
use crate::context::{Action, Context, RandomStream, Run, UnitId};
use crate::handoffs::Request;
use crate::statistics::Operation;

const FILE_BYTES: usize = 1_024;
const FILES_PER_DIRECTORY: u64 = 20;
/// Applies independently to the shared directory, the remote read and the remote delete.
const SHARING_PROBABILITY: f64 = 0.1;
const BATCH_COUNT: usize = 16;
const SHARED_DIRECTORY_COUNT: usize = 256;
const ZIPF_EXPONENT: f64 = 0.99;
/// Equally likely, and uniform within each.
const LIFETIME_SECONDS: [Range<f64>; 2] = [5.0..15.0, 60.0..180.0];

static SHARED_DIRECTORY_RANKS: LazyLock<Zipf<f64>> = LazyLock::new(|| {
    Zipf::new(SHARED_DIRECTORY_COUNT as f64, ZIPF_EXPONENT).expect("the constants are valid")
});

/// The share of files that live longer than `age_seconds`, at a time scale of 1.
pub(crate) fn compute_survival_share(age_seconds: f64) -> f64 {
    let shares =
        LIFETIME_SECONDS.map(|range| ((range.end - age_seconds) / (range.end - range.start)).clamp(0.0, 1.0));
    shares.iter().sum::<f64>() / shares.len() as f64
}

fn format_shared_directory(index: usize) -> String {
    format!("results/batch-{:02}/project-{index:03}", index % BATCH_COUNT)
}

fn format_node_directory(run: &Run, generator_index: u32) -> String {
    format!("{}/node-{generator_index:04}", run.directory)
}

/// Returns the path and the sample number of a task directory.
fn plan_directory(run: &Run, creator: u32, directory_number: u64) -> (String, u32) {
    let mut random = run.create_random(RandomStream::Directory, UnitId { creator, number: directory_number });
    (
        format!("{}/work/{}", format_node_directory(run, creator), generate_task_hash(&mut random)),
        random.random(),
    )
}

struct FilePlan {
    task_directory: String,
    name: String,
    file: ExpectedFile,
    is_shared: bool,
    is_read_remotely: bool,
    is_deleted_remotely: bool,
    lifetime: Duration,
}

impl FilePlan {
    fn new(run: &Run, unit: UnitId) -> Self {
        let (task_directory, sample) = plan_directory(run, unit.creator, unit.number / FILES_PER_DIRECTORY);
        let name = format_output_name(sample, (unit.number % FILES_PER_DIRECTORY) as usize);
        let mut random = run.create_random(RandomStream::Unit, unit);
        let [is_shared, is_read_remotely, is_deleted_remotely] = [(); 3].map(|()| {
            random.random_bool(SHARING_PROBABILITY)
                && matches!(run.parameters.workload, WorkloadKind::Churn | WorkloadKind::Drain)
        });
        let lifetime_range = LIFETIME_SECONDS[usize::from(random.random::<bool>())].clone();
        let lifetime = Duration::from_secs_f64(random.random_range(lifetime_range));
        let content_seed = random.random();
        let path = if is_shared {
            let directory = format_shared_directory(SHARED_DIRECTORY_RANKS.sample(&mut random) as usize - 1);
            // The id makes the name unique. It follows the sample, so that the names of all clients interleave.
            let (stem, extension) = name.split_once('.').expect("output names have an extension");
            format!("{}/{directory}/{stem}_{}_{}.{extension}", run.directory, unit.creator, unit.number)
        } else {
            format!("{task_directory}/{name}")
        };
        let file = ExpectedFile { path, size_bytes: FILE_BYTES, content_seed };
        Self { task_directory, name, file, is_shared, is_read_remotely, is_deleted_remotely, lifetime }
    }
}

#[derive(Default)]
struct TaskDirectory {
    deleted_count: u64,
    /// The files that other clients have deleted, each with the generator that did.
    remote_deletes: Vec<(UnitId, u32)>,
}

#[derive(Default)]
pub(crate) struct Churn {
    /// The existing task directories, by number.
    directories: HashMap<u64, TaskDirectory>,
    /// The units below this number are known to be committed.
    first_uncommitted_number: u64,
}

impl Churn {
    /// A commit covers all earlier operations of its client.
    fn record_commit<B: Backend>(&mut self, context: &mut Context<B>, unit: UnitId) {
        context.record_committed_units(self.first_uncommitted_number..unit.number + 1);
        self.first_uncommitted_number = self.first_uncommitted_number.max(unit.number + 1);
    }

    /// Returns whether the file of `unit` was absent. Otherwise repeats the delete.
    async fn check_remote_delete<B: Backend>(
        context: &mut Context<B>,
        unit: UnitId,
        deleter: u32,
    ) -> Checked<bool> {
        let path = FilePlan::new(&context.run, unit).file.path;
        let is_absent = context.checker.check_remote_delete(&path, deleter).await?;
        if !is_absent {
            context.checker.remove_file(Operation::Unlink, &path).await?;
        }
        Ok(is_absent)
    }

    /// Only a remote delete that was not committed can explain a directory that is not empty.
    async fn remove_task_directory<B: Backend>(
        context: &mut Context<B>,
        path: &str,
        directory: TaskDirectory,
    ) -> Checked {
        if context.checker.remove_directory_if_empty(path).await? {
            return Ok(());
        }
        let mut is_expected_empty = true;
        for (unit, deleter) in directory.remote_deletes {
            is_expected_empty &= Self::check_remote_delete(context, unit, deleter).await?;
        }
        context.checker.check_equal("emptiness at rmdir", path, is_expected_empty, false)?;
        context.checker.remove_directory(path).await
    }

    /// Removes the task directory after the last of its files. `deleter` is `None` for the creator.
    async fn record_deletion<B: Backend>(
        &mut self,
        context: &mut Context<B>,
        unit: UnitId,
        plan: &FilePlan,
        deleter: Option<u32>,
    ) -> Checked {
        match deleter {
            None if is_audited(unit) => context.checker.check_absent(&plan.file.path).await?,
            Some(deleter) if is_remote_delete_audited(&context.run, unit, deleter) => {
                Self::check_remote_delete(context, unit, deleter).await?;
            }
            _ => {}
        }
        context.checker.statistics.record_deleted_unit();
        let directory_number = unit.number / FILES_PER_DIRECTORY;
        let directory = self.directories.entry(directory_number).or_default();
        directory.deleted_count += 1;
        directory.remote_deletes.extend(deleter.filter(|_| !plan.is_shared).map(|deleter| (unit, deleter)));
        if directory.deleted_count == FILES_PER_DIRECTORY
            && let Some(directory) = self.directories.remove(&directory_number)
        {
            Self::remove_task_directory(context, &plan.task_directory, directory).await?;
        }
        Ok(())
    }
}

impl<B: Backend> Workload<B> for Churn {
    fn list_shared_directories() -> Vec<String> {
        let batches = (0..BATCH_COUNT).map(|index| format!("results/batch-{index:02}"));
        let projects = (0..SHARED_DIRECTORY_COUNT).map(format_shared_directory);
        std::iter::once("results".into()).chain(batches).chain(projects).collect()
    }

    fn identify_units(run: &Run, paths: HashSet<String>, _: u64) -> Vec<(UnitId, String)> {
        let parse_unit = |path: &str| {
            let mut fields = path.split_once('.')?.0.rsplit('_');
            let unit = UnitId { number: fields.next()?.parse().ok()?, creator: fields.next()?.parse().ok()? };
            (unit.creator < run.count_generators()).then_some(unit)
        };
        paths.into_iter().filter_map(|path| Some((parse_unit(&path)?, path))).collect()
    }

    fn list_remote_changes(run: &Run, unit: UnitId) -> &'static [Action] {
        if FilePlan::new(run, unit).is_deleted_remotely { &[Action::Delete] } else { &[] }
    }

    async fn set_up(&mut self, context: &mut Context<B>) -> Checked {
        let directory = format_node_directory(&context.run, context.index);
        context.checker.create_directory(&directory).await?;
        context.checker.create_directory(&format!("{directory}/work")).await
    }

    async fn create_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let (plan, directory_number) = (FilePlan::new(&context.run, unit), unit.number / FILES_PER_DIRECTORY);
        if unit.number.is_multiple_of(FILES_PER_DIRECTORY) {
            context.checker.create_directory(&plan.task_directory).await?;
            self.directories.insert(directory_number, TaskDirectory::default());
        }
        // A failed mkdir abandons all files of the directory.
        self.directories.get(&directory_number).ok_or(Failed)?;
        let temporary_path = format!("{}/{}.tmp", plan.task_directory, plan.name);
        let should_sync = context.run.parameters.workload == WorkloadKind::Fsync;
        context.checker.write_file(&temporary_path, &plan.file, should_sync).await?;
        // The `fsync` precedes this file's rename, so it completes only the previous file.
        if should_sync && let Some(number) = unit.number.checked_sub(1) {
            self.record_commit(context, UnitId { number, ..unit });
        }
        let operation = if plan.is_shared { Operation::RenameShared } else { Operation::Rename };
        context.checker.rename_file(operation, &temporary_path, &plan.file.path).await?;
        if plan.is_read_remotely {
            context.send_handoff(unit, Action::Read, false);
        } else {
            context.set_timer(unit, plan.lifetime);
        }
        Ok(())
    }

    async fn serve_handoff(
        &mut self,
        context: &mut Context<B>,
        request: Request,
        arrival: Instant,
    ) -> Checked {
        let (file, mut writer) =
            (FilePlan::new(&context.run, request.unit).file, request.get_uncommitted_writer());
        if request.action == Action::Read {
            return context.checker.check_remote_file(&file, writer, true, arrival).await;
        }
        if is_audited(request.unit) {
            context.checker.check_contents_from(&file, writer.take()).await?;
        }
        context.checker.remove_remote_file(&file.path, writer).await
    }

    async fn handle_reply(
        &mut self,
        context: &mut Context<B>,
        Request { unit, action, .. }: Request,
        peer: u32,
    ) -> Checked {
        self.record_commit(context, unit);
        let plan = FilePlan::new(&context.run, unit);
        if action == Action::Read {
            context.set_timer(unit, plan.lifetime);
            return Ok(());
        }
        self.record_deletion(context, unit, &plan, Some(peer)).await
    }

    async fn handle_timer(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let plan = FilePlan::new(&context.run, unit);
        if plan.is_deleted_remotely {
            context.send_handoff(unit, Action::Delete, unit.number < self.first_uncommitted_number);
            return Ok(());
        }
        if is_audited(unit) {
            context.checker.check_contents(&plan.file).await?;
        }
        context.checker.remove_file(Operation::Unlink, &plan.file.path).await?;
        self.record_deletion(context, unit, &plan, None).await
    }

    async fn recover_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let plan = FilePlan::new(&context.run, unit);
        context.checker.remove_file_if_present(&plan.file.path).await?;
        self.record_deletion(context, unit, &plan, None).await
    }

    async fn verify_leftover(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        context.checker.check_contents(&FilePlan::new(&context.run, unit).file).await
    }

    async fn remove_leftover(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let plan = FilePlan::new(&context.run, unit);
        context.checker.remove_file(Operation::Unlink, &plan.file.path).await?;
        self.record_deletion(context, unit, &plan, None).await
    }

    async fn tear_down(&mut self, context: &mut Context<B>) -> Checked {
        for (directory_number, directory) in self.directories.drain() {
            let (path, _) = plan_directory(&context.run, context.index, directory_number);
            Self::remove_task_directory(context, &path, directory).await?;
        }
        let directory = format_node_directory(&context.run, context.index);
        context.checker.remove_directory(&format!("{directory}/work")).await?;
        context.checker.remove_directory(&directory).await
    }
}
