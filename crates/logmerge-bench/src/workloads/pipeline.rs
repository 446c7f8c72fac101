//! `pipeline`: the life of a Nextflow task directory. Every generator is the head of its own tasks.
//!
//! 1. The head creates `RUN/work/xx/HASH` with two scripts, and polls for `.exitcode`.
//! 2. A compute node reads the scripts, links the inputs, and writes the logs, the outputs and last `.exitcode`.
//! 3. When the head has read the exit code, a third node lists the directory and reads the results.
//! 4. A fourth node removes the directory.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use rand::prelude::*;

use super::{Workload, format_output_name, generate_task_hash, is_remote_delete_audited, search_units};
use crate::backend::Backend;
use crate::checker::{Checked, Checker, ExpectedFile, Failed};
use crate::context::{Action, Context, RandomStream, Run, UnitId};
use crate::handoffs::{Request, UnitState};
use crate::statistics::Operation;

/// Names and sizes.
const SCRIPTS: [(&str, usize); 2] = [(".command.sh", 512), (".command.run", 10 << 10)];
/// Names and largest sizes. Logs and outputs have log-uniform sizes.
const LOGS: [(&str, usize); 5] = [
    (".command.begin", 0),
    (".command.log", 16 << 10),
    (".command.out", 16 << 10),
    (".command.err", 4 << 10),
    (".command.trace", 256),
];
const OUTPUT_COUNT: usize = 6;
const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// Regular files, `.exitcode` included.
pub(crate) const FILES_PER_TASK: u64 = (SCRIPTS.len() + LOGS.len() + OUTPUT_COUNT + 1) as u64;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// With `POLL_INTERVAL`, this limits a generator to 640 tasks and 640 polls per second.
const MAX_POLLED_TASKS: usize = 64;

struct TaskPlan {
    directory: String,
    scripts: [ExpectedFile; 2],
    /// Paths and targets.
    symlinks: [(String, String); 2],
    /// Logs and outputs.
    results: Vec<ExpectedFile>,
    exit_code: ExpectedFile,
}

impl TaskPlan {
    fn new(run: &Run, unit: UnitId) -> Self {
        let mut random = run.create_random(RandomStream::Directory, unit);
        let directory = format!(
            "{}/work/{:02x}/{}",
            run.directory,
            random.random::<u8>(),
            generate_task_hash(&mut random)
        );
        let sample = random.random();
        let mut content_seeds = run.create_random(RandomStream::Unit, unit);
        let mut plan_file = |name: &str, size_bytes| ExpectedFile {
            path: format!("{directory}/{name}"),
            size_bytes,
            content_seed: content_seeds.random(),
        };
        let mut sample_size = |max_bytes: usize| (max_bytes as f64 + 1.0).powf(random.random()) as usize - 1;
        let outputs = (0..OUTPUT_COUNT).map(|index| (format_output_name(sample, index), MAX_OUTPUT_BYTES));
        let results = LOGS.into_iter().map(|(name, max_bytes)| (name.to_owned(), max_bytes)).chain(outputs);
        Self {
            scripts: SCRIPTS.map(|(name, size_bytes)| plan_file(name, size_bytes)),
            symlinks: [1, 2].map(|read| {
                (
                    format!("{directory}/input_R{read}.fastq.gz"),
                    format!("../../../inputs/S{sample}_R{read}.fastq.gz"),
                )
            }),
            results: results.map(|(name, max_bytes)| plan_file(&name, sample_size(max_bytes))).collect(),
            exit_code: plan_file(".exitcode", 1),
            directory,
        }
    }

    /// Checks that the directory has exactly the planned entries, and returns their paths.
    async fn check_listing<B: Backend>(&self, checker: &mut Checker<B>) -> Checked<Vec<&String>> {
        let actual = checker.list_directory(&self.directory).await?;
        let files = self.scripts.iter().chain(&self.results).chain([&self.exit_code]);
        let mut paths: Vec<_> =
            files.map(|file| &file.path).chain(self.symlinks.iter().map(|(path, _)| path)).collect();
        paths.sort_unstable();
        let expected = paths.iter().map(|path| path[self.directory.len() + 1..].to_owned()).collect();
        checker.check_equal("listing", &self.directory, expected, actual).map(|()| paths)
    }
}

#[derive(Default)]
pub(crate) struct Pipeline {
    /// By task number, the compute node once it has reported completion. After that a poll must find the exit code.
    polled_tasks: HashMap<u64, Option<u32>>,
}

impl<B: Backend> Workload<B> for Pipeline {
    const RUNS_TIMERS_AFTER_END: bool = true;

    fn list_shared_directories() -> Vec<String> {
        std::iter::once("work".into())
            .chain((0..=u8::MAX).map(|prefix| format!("work/{prefix:02x}")))
            .collect()
    }

    fn identify_units(run: &Run, paths: HashSet<String>, max_unit_count: u64) -> Vec<(UnitId, String)> {
        search_units(run, paths, max_unit_count, |unit| TaskPlan::new(run, unit).directory)
    }

    fn list_remote_changes(_: &Run, _: UnitId) -> &'static [Action] {
        &[Action::Compute, Action::Delete]
    }

    fn can_start_unit(&self) -> bool {
        self.polled_tasks.len() < MAX_POLLED_TASKS
    }

    fn abandon_unit(&mut self, unit: UnitId) {
        self.polled_tasks.remove(&unit.number);
    }

    async fn create_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let plan = TaskPlan::new(&context.run, unit);
        context.checker.create_directory(&plan.directory).await?;
        for script in &plan.scripts {
            context.checker.write_file(&script.path, script, false).await?;
        }
        self.polled_tasks.insert(unit.number, None);
        context.send_handoff(unit, Action::Compute, UnitState::default());
        context.set_timer(unit, POLL_INTERVAL);
        Ok(())
    }

    async fn serve_handoff(
        &mut self,
        context: &mut Context<B>,
        request: Request,
        arrival: Instant,
    ) -> Checked {
        let (plan, checker) = (TaskPlan::new(&context.run, request.unit), &mut context.checker);
        match request.action {
            Action::Compute => {
                checker
                    .check_remote_file(&plan.scripts[1], request.get_uncommitted_writer(), false, arrival)
                    .await?;
                checker.check_contents(&plan.scripts[0]).await?;
                for (path, target) in &plan.symlinks {
                    checker.create_symlink(path, target).await?;
                }
                for file in &plan.results {
                    checker.write_file(&file.path, file, false).await?;
                }
                let temporary_path = format!("{}.tmp", plan.exit_code.path);
                checker.write_file(&temporary_path, &plan.exit_code, false).await?;
                checker.rename_file(Operation::Rename, &temporary_path, &plan.exit_code.path).await
            }
            Action::Read => {
                plan.check_listing(checker).await?;
                for (path, target) in &plan.symlinks {
                    checker.check_symlink(path, target).await?;
                }
                for file in &plan.results {
                    checker.check_contents(file).await?;
                }
                Ok(())
            }
            Action::Delete => {
                for path in plan.check_listing(checker).await? {
                    checker.remove_file(Operation::UnlinkRemote, path).await?;
                }
                checker.remove_directory(&plan.directory).await
            }
        }
    }

    async fn handle_reply(
        &mut self,
        context: &mut Context<B>,
        Request { unit, action, .. }: Request,
        peer: u32,
    ) -> Checked {
        match action {
            Action::Compute => {
                _ = self.polled_tasks.entry(unit.number).and_modify(|writer| *writer = Some(peer))
            }
            Action::Read => context.send_handoff(
                unit,
                Action::Delete,
                UnitState { is_committed: true, is_published: false },
            ),
            Action::Delete => {
                if is_remote_delete_audited(&context.run, unit, peer) {
                    context
                        .checker
                        .check_remote_delete(&TaskPlan::new(&context.run, unit).directory, peer)
                        .await?;
                }
                context.checker.statistics.record_deleted_unit();
            }
        }
        Ok(())
    }

    async fn handle_timer(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let writer = self.polled_tasks.remove(&unit.number).ok_or(Failed)?;
        let exit_code = TaskPlan::new(&context.run, unit).exit_code;
        if context.checker.is_present(&exit_code.path).await? {
            context.checker.check_contents(&exit_code).await?;
            context.record_committed_units(unit.number..unit.number + 1);
            context.send_handoff(unit, Action::Read, UnitState { is_committed: true, is_published: false });
        } else if let Some(writer) = writer {
            context.checker.record_missing_change("existence after remote write", &exit_code.path, writer);
        } else {
            self.polled_tasks.insert(unit.number, None);
            context.set_timer(unit, POLL_INTERVAL);
        }
        Ok(())
    }
}
