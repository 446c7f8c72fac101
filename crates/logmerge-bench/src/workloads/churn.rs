//! `churn`, `private` and `fsync`.
//!
//! A file is written as `RUN/node-N/work/HASH/NAME.tmp`, and renamed within that directory or into
//! `RUN/results/batch-B/project-P`. Its lifetime starts after the rename, or after the remote read if it has one.
//!
//! With `--observers`, a task directory is **published** once it has all its files and no unanswered handoff: it is
//! renamed into a shared directory, and a line is appended to `RUN/node-N/tasks.log`.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_distr::Zipf;

use super::log_records::format_record;
use super::{Workload, format_output_name, generate_task_hash, is_audited, is_remote_delete_audited};
use crate::args::WorkloadKind;
use crate::backend::{Backend, OpenMode};
use crate::checker::{Checked, ExpectedFile, Failed};
use crate::context::{Action, Context, RandomStream, Run, UnitId};
use crate::handoffs::{Request, UnitState};
use crate::statistics::Operation;

pub(super) const FILE_BYTES: usize = 1_024;
const FILES_PER_DIRECTORY: u64 = 20;
/// Applies independently to the shared directory, the remote read and the remote delete.
const SHARING_PROBABILITY: f64 = 0.1;
const BATCH_COUNT: usize = 16;
pub(super) const SHARED_DIRECTORY_COUNT: usize = 256;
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

pub(super) fn format_shared_directory(index: usize) -> String {
    format!("results/batch-{:02}/project-{index:03}", index % BATCH_COUNT)
}

fn format_node_directory(run: &Run, generator_index: u32) -> String {
    format!("{}/node-{generator_index:04}", run.directory)
}

pub(super) fn format_work_directory(run: &Run, generator_index: u32) -> String {
    format!("{}/work", format_node_directory(run, generator_index))
}

pub(super) fn format_log_path(run: &Run, generator_index: u32) -> String {
    format!("{}/tasks.log", format_node_directory(run, generator_index))
}

pub(super) struct TaskPlan {
    pub work_path: String,
    sample: u32,
}

impl TaskPlan {
    pub fn new(run: &Run, creator: u32, number: u64) -> Self {
        let mut random = run.create_random(RandomStream::Directory, UnitId { creator, number });
        let work_path =
            format!("{}/{}", format_work_directory(run, creator), generate_task_hash(&mut random));
        Self { work_path, sample: random.random() }
    }

    pub fn format_published_path(&self, run: &Run) -> String {
        let (_, name) = self.work_path.rsplit_once('/').expect("the path has a parent");
        let directory = format_shared_directory(self.sample as usize % SHARED_DIRECTORY_COUNT);
        format!("{}/{directory}/{name}", run.directory)
    }

    fn into_path(self, run: &Run, is_published: bool) -> String {
        if is_published { self.format_published_path(run) } else { self.work_path }
    }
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
    fn new(run: &Run, unit: UnitId, is_published: bool) -> Self {
        let task = TaskPlan::new(run, unit.creator, unit.number / FILES_PER_DIRECTORY);
        let name = format_output_name(task.sample, (unit.number % FILES_PER_DIRECTORY) as usize);
        let task_directory = task.into_path(run, is_published);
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
    /// The number of the first unit that was created after the publication.
    published_before_number: Option<u64>,
}

pub(crate) struct Churn<B: Backend> {
    /// The existing task directories, by number.
    directories: HashMap<u64, TaskDirectory>,
    /// The units below this number are known to be committed.
    first_uncommitted_number: u64,
    created_count: u64,
    /// Only with `--observers`.
    task_log: Option<B::File>,
}

impl<B: Backend> Default for Churn<B> {
    fn default() -> Self {
        Self { directories: HashMap::new(), first_uncommitted_number: 0, created_count: 0, task_log: None }
    }
}

impl<B: Backend> Churn<B> {
    fn get_unit_state(&self, unit: UnitId) -> UnitState {
        let directory = self.directories.get(&(unit.number / FILES_PER_DIRECTORY));
        let publication = directory.and_then(|directory| directory.published_before_number);
        UnitState {
            is_committed: publication.unwrap_or(unit.number) < self.first_uncommitted_number,
            is_published: publication.is_some(),
        }
    }

    fn plan_file(&self, run: &Run, unit: UnitId) -> FilePlan {
        FilePlan::new(run, unit, self.get_unit_state(unit).is_published)
    }

    /// Publishes the task directory of `unit`, if it is due.
    async fn publish_task(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let number = unit.number / FILES_PER_DIRECTORY;
        let unit_numbers = number * FILES_PER_DIRECTORY..(number + 1) * FILES_PER_DIRECTORY;
        if let Some(task_log) = &mut self.task_log
            && let Some(directory @ TaskDirectory { published_before_number: None, .. }) =
                self.directories.get_mut(&number)
            && self.created_count >= unit_numbers.end
            && !context.pending_requests.has_request_for(unit_numbers)
        {
            let Context { run, checker, .. } = context;
            let task = TaskPlan::new(run, unit.creator, number);
            checker
                .rename_file(Operation::Publish, &task.work_path, &task.format_published_path(run))
                .await?;
            directory.published_before_number = Some(self.created_count);
            let record = format_record(UnitId { number, ..unit });
            checker.append_file(task_log, &format_log_path(run, unit.creator), &record).await?;
        }
        Ok(())
    }

    /// A commit covers all earlier operations of its client.
    fn record_commit(&mut self, context: &mut Context<B>, unit: UnitId) {
        context.record_committed_units(self.first_uncommitted_number..unit.number + 1);
        self.first_uncommitted_number = self.first_uncommitted_number.max(unit.number + 1);
    }

    /// Returns whether the file of `unit` was absent. Otherwise repeats the delete.
    async fn check_remote_delete(
        context: &mut Context<B>,
        unit: UnitId,
        deleter: u32,
        is_published: bool,
    ) -> Checked<bool> {
        let path = FilePlan::new(&context.run, unit, is_published).file.path;
        let is_absent = context.checker.check_remote_delete(&path, deleter).await?;
        if !is_absent {
            context.checker.remove_file(Operation::Unlink, &path).await?;
        }
        Ok(is_absent)
    }

    /// Only a remote delete that was not committed can explain a directory that is not empty.
    async fn remove_task_directory(
        context: &mut Context<B>,
        path: &str,
        directory: TaskDirectory,
    ) -> Checked {
        if context.checker.remove_directory_if_empty(path).await? {
            return Ok(());
        }
        let (mut is_expected_empty, is_published) = (true, directory.published_before_number.is_some());
        for (unit, deleter) in directory.remote_deletes {
            is_expected_empty &= Self::check_remote_delete(context, unit, deleter, is_published).await?;
        }
        context.checker.check_equal("emptiness at rmdir", path, is_expected_empty, false)?;
        context.checker.remove_directory(path).await
    }

    /// Removes the task directory after the last of its files. `deleter` is `None` for the creator.
    async fn record_deletion(
        &mut self,
        context: &mut Context<B>,
        unit: UnitId,
        plan: &FilePlan,
        deleter: Option<u32>,
    ) -> Checked {
        match deleter {
            None if is_audited(unit) => context.checker.check_absent(&plan.file.path).await?,
            Some(deleter) if is_remote_delete_audited(&context.run, unit, deleter) => {
                Self::check_remote_delete(context, unit, deleter, self.get_unit_state(unit).is_published)
                    .await?;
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

impl<B: Backend> Workload<B> for Churn<B> {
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
        if FilePlan::new(run, unit, false).is_deleted_remotely { &[Action::Delete] } else { &[] }
    }

    async fn set_up(&mut self, context: &mut Context<B>) -> Checked {
        let directory = format_node_directory(&context.run, context.index);
        context.checker.create_directory(&directory).await?;
        context.checker.create_directory(&format_work_directory(&context.run, context.index)).await?;
        if context.run.parameters.observers {
            let path = format_log_path(&context.run, context.index);
            self.task_log = Some(context.checker.open_file(&path, OpenMode::CreateAndAppend).await?);
        }
        Ok(())
    }

    async fn create_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let (plan, directory_number) =
            (self.plan_file(&context.run, unit), unit.number / FILES_PER_DIRECTORY);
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
            context.send_handoff(unit, Action::Read, UnitState::default());
        } else {
            context.set_timer(unit, plan.lifetime);
        }
        self.created_count = unit.number + 1;
        self.publish_task(context, unit).await
    }

    async fn serve_handoff(
        &mut self,
        context: &mut Context<B>,
        request: Request,
        arrival: Instant,
    ) -> Checked {
        let file = FilePlan::new(&context.run, request.unit, request.state.is_published).file;
        let mut writer = request.get_uncommitted_writer();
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
        let plan = self.plan_file(&context.run, unit);
        if action == Action::Read {
            context.set_timer(unit, plan.lifetime);
        } else {
            self.record_deletion(context, unit, &plan, Some(peer)).await?;
        }
        self.publish_task(context, unit).await
    }

    async fn handle_timer(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let plan = self.plan_file(&context.run, unit);
        if plan.is_deleted_remotely {
            context.send_handoff(unit, Action::Delete, self.get_unit_state(unit));
            return Ok(());
        }
        if is_audited(unit) {
            context.checker.check_contents(&plan.file).await?;
        }
        context.checker.remove_file(Operation::Unlink, &plan.file.path).await?;
        self.record_deletion(context, unit, &plan, None).await
    }

    async fn recover_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let plan = self.plan_file(&context.run, unit);
        context.checker.remove_file_if_present(&plan.file.path).await?;
        self.record_deletion(context, unit, &plan, None).await
    }

    async fn verify_leftover(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        context.checker.check_contents(&self.plan_file(&context.run, unit).file).await
    }

    async fn remove_leftover(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let plan = self.plan_file(&context.run, unit);
        context.checker.remove_file(Operation::Unlink, &plan.file.path).await?;
        self.record_deletion(context, unit, &plan, None).await
    }

    async fn tear_down(&mut self, context: &mut Context<B>) -> Checked {
        for (directory_number, directory) in self.directories.drain() {
            let task = TaskPlan::new(&context.run, context.index, directory_number);
            let path = task.into_path(&context.run, directory.published_before_number.is_some());
            Self::remove_task_directory(context, &path, directory).await?;
        }
        let directory = format_node_directory(&context.run, context.index);
        if self.task_log.take().is_some() {
            context
                .checker
                .remove_file(Operation::Unlink, &format_log_path(&context.run, context.index))
                .await?;
        }
        context.checker.remove_directory(&format_work_directory(&context.run, context.index)).await?;
        context.checker.remove_directory(&directory).await
    }
}
