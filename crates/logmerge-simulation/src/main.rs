//! Runs a range of seeds in parallel, and prints each one that fails.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use logmerge_runtime::LockPredictorKind;
use logmerge_simulation::{
    run_fence_seed, run_reader_seed, run_replay_seed, run_seed, run_seed_with_predictor, run_snapshot_seed,
    run_upgrade_seed,
};
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, ValueEnum)]
enum Suite {
    /// Concurrent workloads under every kind of fault
    General,
    /// Episodes around one fence each, with every result checked against the reference model
    Fences,
    /// `general`, with clients that request and release only the required locks
    NoPredictor,
    /// `general`, with clients that choose further locks to request and release at random
    RandomPredictor,
    /// `general`, with mostly reads of changes that are only in intent records
    Readers,
    /// Episodes around the fence of a client with a mapping and a file lock, which must be serializable
    Replays,
    /// `general` or `readers`, while snapshots are created, read and deleted
    Snapshots,
    /// `general`, with nodes of two versions and then a finalization
    Upgrades,
}

/// Simulate a cluster under load and faults, and check its promises. RUST_LOG=info prints the nodes' logs.
#[derive(Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value_t = Suite::General)]
    suite: Suite,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Seeds that run at once [default: the number of cores]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

fn main() -> ExitCode {
    let Arguments { suite, first_seed, seed_count, jobs } = Arguments::parse();
    let run_seed = match suite {
        Suite::General => run_seed,
        Suite::Upgrades => run_upgrade_seed,
        Suite::Readers => run_reader_seed,
        Suite::Replays => run_replay_seed,
        Suite::Snapshots => run_snapshot_seed,
        Suite::Fences => run_fence_seed,
        Suite::NoPredictor => |seed| run_seed_with_predictor(seed, LockPredictorKind::None),
        Suite::RandomPredictor => |seed| run_seed_with_predictor(seed, LockPredictorKind::Random),
    };
    let job_count = jobs.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    // Each failure is printed with its seed instead.
    std::panic::set_hook(Box::new(|_| {}));
    let seeds = Mutex::new(first_seed..first_seed.saturating_add(seed_count));
    let (totals, failed_seeds) = (Mutex::new(BTreeMap::<String, u64>::new()), Mutex::new(Vec::new()));
    let run_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            if seed > first_seed && seed.is_multiple_of(500) {
                eprintln!("starting seed={seed}");
            }
            match std::panic::catch_unwind(|| run_seed(seed)) {
                Ok(report) => {
                    report
                        .counts
                        .into_iter()
                        .for_each(|(name, count)| *totals.lock().entry(name).or_default() += count);
                }
                Err(panic) => {
                    println!("FAILED seed={seed}: {}", panic.downcast::<String>().unwrap_or_default());
                    failed_seeds.lock().push(seed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..job_count).for_each(|_| drop(scope.spawn(run_seeds))));
    totals.into_inner().iter().for_each(|(name, count)| println!("{name}={count}"));
    let mut failed_seeds = failed_seeds.into_inner();
    failed_seeds.sort_unstable();
    println!("seed_count={seed_count} failed_seeds={failed_seeds:?}");
    if failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
