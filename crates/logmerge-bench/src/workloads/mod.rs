//! The workloads. Their constants and the order of their random draws define the benchmark: a change makes results
//! incomparable with earlier ones.

mod append;
mod churn;
mod log_records;
mod observer;
mod pipeline;
mod shared_directory;

use std::collections::HashSet;
use std::future::ready;
use std::time::Instant;

pub(crate) use append::Append;
pub(crate) use churn::{Churn, compute_survival_share};
pub(crate) use observer::{CLIENTS_PER_OBSERVER, Observer};
pub(crate) use pipeline::{FILES_PER_TASK, Pipeline};
use rand::prelude::*;
pub(crate) use shared_directory::SharedDirectory;

use crate::backend::Backend;
use crate::checker::Checked;
use crate::context::{Action, Context, Run, UnitId};
use crate::handoffs::Request;

/// One unit in this many gets checks that are not part of its workload. It is a prime, so that audited files
/// have every position in their directories.
const AUDIT_INTERVAL: u64 = 101;

const OUTPUT_EXTENSIONS: [&str; 6] = ["fastq.gz", "bam", "bam.bai", "vcf.gz", "metrics.txt", "fastqc.html"];

pub(crate) trait CheckedFuture: Future<Output = Checked> + Send {}
impl<F: Future<Output = Checked> + Send> CheckedFuture for F {}

/// The state of one generator's units. All methods but `serve_handoff` run on the unit's creator.
pub(crate) trait Workload<B: Backend>: Default + Send + 'static {
    /// If false, a unit whose timer is due after the timed phase is a leftover.
    const RUNS_TIMERS_AFTER_END: bool = false;

    /// Relative to the run's directory, parents first.
    fn list_shared_directories() -> Vec<String>;

    /// Returns the units that `paths`, which are entries of the shared directories, belong to. It may omit those whose
    /// number is not below `max_unit_count`.
    fn identify_units(run: &Run, paths: HashSet<String>, max_unit_count: u64) -> Vec<(UnitId, String)>;

    /// The handoffs of `unit` that change it.
    fn list_remote_changes(run: &Run, unit: UnitId) -> &'static [Action];

    fn create_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> impl CheckedFuture;
    fn serve_handoff(
        &mut self,
        context: &mut Context<B>,
        request: Request,
        arrival: Instant,
    ) -> impl CheckedFuture;
    /// Called when generator `peer` has served `request` successfully.
    fn handle_reply(&mut self, context: &mut Context<B>, request: Request, peer: u32) -> impl CheckedFuture;
    fn handle_timer(&mut self, context: &mut Context<B>, unit: UnitId) -> impl CheckedFuture;

    /// Called when a handoff has failed.
    fn abandon_unit(&mut self, _unit: UnitId) {}

    /// Called when a host was lost with an unanswered handoff that changes `unit`.
    fn recover_unit(&mut self, _context: &mut Context<B>, unit: UnitId) -> impl CheckedFuture {
        self.abandon_unit(unit);
        ready(Ok(()))
    }

    fn can_start_unit(&self) -> bool {
        true
    }

    /// Runs on one generator, before `set_up`.
    fn create_shared_files(&mut self, _context: &mut Context<B>) -> impl CheckedFuture {
        ready(Ok(()))
    }

    /// Runs on one generator, after the last commit of `unit_count` units.
    fn verify_shared_files(&mut self, _context: &mut Context<B>, _unit_count: u64) -> impl CheckedFuture {
        ready(Ok(()))
    }

    fn set_up(&mut self, _context: &mut Context<B>) -> impl CheckedFuture {
        ready(Ok(()))
    }

    fn verify_leftover(&mut self, _context: &mut Context<B>, _unit: UnitId) -> impl CheckedFuture {
        ready(Ok(()))
    }

    fn remove_leftover(&mut self, _context: &mut Context<B>, _unit: UnitId) -> impl CheckedFuture {
        ready(Ok(()))
    }

    fn tear_down(&mut self, _context: &mut Context<B>) -> impl CheckedFuture {
        ready(Ok(()))
    }
}

fn is_audited(unit: UnitId) -> bool {
    unit.number.is_multiple_of(AUDIT_INTERVAL)
}

/// `check_shared_directories` cannot tell a substitute's delete from the lost peer's, so each of those is audited.
fn is_remote_delete_audited(run: &Run, unit: UnitId, deleter: u32) -> bool {
    is_audited(unit) || deleter != run.plan_peer(unit, Action::Delete)
}

/// The run's directory and its shared directories, parents first.
pub(crate) fn list_shared_paths<B: Backend, W: Workload<B>>(run: &Run) -> Vec<String> {
    let subdirectories =
        W::list_shared_directories().into_iter().map(|path| format!("{}/{path}", run.directory));
    std::iter::once(run.directory.clone()).chain(subdirectories).collect()
}

/// Checks that a lost host had to create or change each unit that remains in a shared directory.
pub(crate) async fn check_shared_directories<B: Backend, W: Workload<B>>(
    Context { run, checker, .. }: &mut Context<B>,
    max_unit_count: u64,
) -> Checked {
    let mut paths = HashSet::new();
    for directory in list_shared_paths::<B, W>(run) {
        paths.extend(
            checker.list_directory(&directory).await?.iter().map(|name| format!("{directory}/{name}")),
        );
    }
    for (unit, path) in W::identify_units(run, paths, max_unit_count) {
        let peers = W::list_remote_changes(run, unit).iter().map(|&action| run.plan_peer(unit, action));
        if !peers.chain([unit.creator]).any(|writer| run.router.is_generator_lost(writer)) {
            _ = checker.check_equal("presence in the final listing", &path, false, true);
        }
    }
    Ok(())
}

/// Implements [`Workload::identify_units`] for names that do not contain the unit's id.
fn search_units(
    run: &Run,
    mut paths: HashSet<String>,
    max_unit_count: u64,
    plan_path: impl Fn(UnitId) -> String,
) -> Vec<(UnitId, String)> {
    (0..run.count_generators())
        .flat_map(|creator| (0..max_unit_count).map(move |number| UnitId { creator, number }))
        .filter_map(|unit| Some((unit, paths.take(&plan_path(unit))?)))
        .collect()
}

/// 30 hexadecimal digits, as in a Nextflow work directory.
pub(crate) fn generate_task_hash(random: &mut impl Rng) -> String {
    format!("{:030x}", random.random::<u128>() >> 8)
}

pub(crate) fn format_output_name(sample: u32, output_index: usize) -> String {
    let (lane, extension) = (
        output_index / OUTPUT_EXTENSIONS.len() + 1,
        OUTPUT_EXTENSIONS[output_index % OUTPUT_EXTENSIONS.len()],
    );
    format!("SRR{:08}_L{lane:03}.{extension}", sample % 100_000_000)
}
