//! The workloads. Their constants and the order of their random draws define the benchmark: a change makes results
//! incomparable with earlier ones.

mod churn;
mod pipeline;
mod shared_directory;

use std::future::ready;
use std::time::Instant;

pub(crate) use churn::{Churn, compute_survival_share};
pub(crate) use pipeline::{FILES_PER_TASK, Pipeline};
use rand::prelude::*;
pub(crate) use shared_directory::SharedDirectory;

use crate::backend::Backend;
use crate::checker::Checked;
use crate::generator::{Action, Context, UnitId};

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

    fn create_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> impl CheckedFuture;
    fn serve_handoff(
        &mut self,
        context: &mut Context<B>,
        unit: UnitId,
        action: Action,
        arrival: Instant,
    ) -> impl CheckedFuture;
    /// Called when a handoff has succeeded.
    fn handle_reply(&mut self, context: &mut Context<B>, unit: UnitId, action: Action) -> impl CheckedFuture;
    fn handle_timer(&mut self, context: &mut Context<B>, unit: UnitId) -> impl CheckedFuture;

    /// Called when a handoff has failed.
    fn abandon_unit(&mut self, _unit: UnitId) {}

    fn can_start_unit(&self) -> bool {
        true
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
