//! A deterministic simulation of the real server, store, worker and client code. One seed decides the cluster's
//! size and settings, the workload, the faults and the order in which tasks run.
//!
//! 1. Some seeds check that one faulty client stalls no other. Clients then run their workloads while faults are injected.
//! 2. The faults end. Every operation must finish, and the cluster must become healthy.
//! 3. A new client reads everything, and the history is checked against P1 to P6.
//! 4. `fsck` must be clean. After every file is deleted, the backlog must drain and all space must return.

mod checks;
mod clients;
mod faults;
mod feeds;
mod fences;
mod history;
mod lock_workload;
mod model_workload;
mod options;
mod progress;
mod replays;
mod requests;
mod size_workload;
mod snapshots;
mod space;
mod sync_workload;
mod version_workload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use logmerge_check::history::Record;
use logmerge_format::Version;
use logmerge_runtime::{ByteSize, LockPredictorKind, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, Scheduler, TestCluster};
use rand::prelude::*;
use tokio::time::{sleep, timeout};

pub use self::checks::{assert_clean_and_reclaimable, assert_fsck_clean, connect_client, remove_contents};
use self::clients::{Clients, Load};
use self::faults::FaultInjector;
pub use self::feeds::compare_states_forever;
pub use self::fences::run_fence_seed;
pub use self::history::History;
use self::options::{can_fill_stores, choose_value, generate_options, generate_process_settings};
pub use self::progress::{ClientFault, check_progress};
pub use self::replays::run_replay_seed;
use self::snapshots::SnapshotWorkload;

/// The shortest lease with which every timeout has its default proportion.
pub const LEASE: Duration = Duration::from_secs(3);
/// A simulation that runs longer has hung.
const TIMEOUT_LEASES: u32 = 200;

pub type Random = rand::rngs::Xoshiro256PlusPlus;

pub struct Simulation {
    pub scheduler: Scheduler,
    pub cluster: TestCluster,
    pub history: History,
}

impl Simulation {
    /// Starts a cluster and runs `main` in the main process.
    pub fn run<T: 'static>(options: ClusterOptions, main: impl AsyncFnOnce(&Self) -> T + 'static) -> T {
        Scheduler::run_main(options.seed, async |scheduler| {
            let (history, _recording) = History::start_recording(scheduler.clone());
            let simulation =
                Self { cluster: start_cluster(options, scheduler.clone()).await, scheduler, history };
            timeout(LEASE * TIMEOUT_LEASES, main(&simulation)).await.expect("the simulation timed out")
        })
    }
}

// Boxed, so that it is compiled in this crate and not again in each caller's.
fn start_cluster(options: ClusterOptions, scheduler: Scheduler) -> LocalBoxFuture<'static, TestCluster> {
    Box::pin(TestCluster::start_with_scheduler(options, scheduler))
}

/// Equal for every run of one seed.
#[derive(PartialEq)]
pub struct SeedReport {
    /// How much the seed exercised: operations, faults, commits and so on.
    pub counts: BTreeMap<String, u64>,
    pub records: Vec<Record>,
}

/// Panics on any violation.
pub fn run_seed(seed: u64) -> SeedReport {
    run_seed_with_predictor(seed, LockPredictorKind::default())
}

/// Like [`run_seed`], with `lock_predictor` in every client.
pub fn run_seed_with_predictor(seed: u64, lock_predictor: LockPredictorKind) -> SeedReport {
    run_seed_with_settings(seed, |settings| settings.lock_predictor = lock_predictor)
}

/// Like [`run_seed`], but the cluster starts at the previous version, and is upgraded during the faults.
pub fn run_upgrade_seed(seed: u64) -> SeedReport {
    run_seed_with_settings(seed, |settings| settings.max_version = Version(Version::LATEST.0 - 1))
}

/// Like [`run_seed`], but the load is mostly the version workload, with settings that let its hand-offs use intent records.
pub fn run_reader_seed(seed: u64) -> SeedReport {
    run_seed_with_options(seed, Load::Readers, false, configure_for_readers)
}

/// Like [`run_seed`] or, in every fourth seed, [`run_reader_seed`], while snapshots are created, read and deleted.
pub fn run_snapshot_seed(seed: u64) -> SeedReport {
    match seed % 4 {
        1 => run_seed_with_options(seed, Load::Readers, true, configure_for_readers),
        _ => run_seed_with_options(seed, Load::General, true, |_| {}),
    }
}

fn configure_for_readers(options: &mut ClusterOptions) {
    let Settings { intent_record_limit, inline_data_limit, dirty_limit, .. } = Settings::default();
    let lock_predictor = [LockPredictorKind::default(), LockPredictorKind::None, LockPredictorKind::Random];
    options.store_capacity = ByteSize::mib(256);
    options.settings = Settings {
        intent_record_limit,
        inline_data_limit,
        dirty_limit,
        commit_interval: LEASE,
        lock_predictor: lock_predictor[options.seed as usize % lock_predictor.len()],
        ..options.settings.clone()
    };
}

fn run_seed_with_settings(seed: u64, modify_settings: impl FnOnce(&mut Settings)) -> SeedReport {
    run_seed_with_options(seed, Load::General, false, |options| modify_settings(&mut options.settings))
}

fn run_seed_with_options(
    seed: u64,
    load: Load,
    has_snapshots: bool,
    modify_options: impl FnOnce(&mut ClusterOptions),
) -> SeedReport {
    let mut random = Random::seed_from_u64(seed);
    let mut options = generate_options(seed, &mut random);
    modify_options(&mut options);
    Simulation::run(options, async move |simulation| {
        let Simulation { scheduler, cluster, history } = simulation;
        tokio::select! {
            biased;
            never = history.shortages.sample_forever(scheduler, cluster) => never,
            never = compare_states_forever(cluster) => never,
            report = Box::pin(run_phases(simulation, seed, load, has_snapshots, random)) => report,
        }
    })
}

async fn run_phases(
    simulation: &Simulation,
    seed: u64,
    load: Load,
    has_snapshots: bool,
    mut random: Random,
) -> SeedReport {
    let Simulation { scheduler, cluster, history } = simulation;
    tracing::info!(config = ?cluster.config(), "cluster started");
    let max_latency = Duration::from_millis(choose_value(&mut random, &[1, 3, 10]));
    cluster.network().set_latency(Duration::ZERO..=max_latency);
    // A low backlog limit or little space delays calls by itself, and so does a faulty client that has taken arbitrary locks.
    if cluster.config().settings.lock_predictor != LockPredictorKind::Random
        && !can_fill_stores(cluster.config())
        && cluster.config().settings.backlog_hard_trees > 100
    {
        Box::pin(check_progress(simulation, ClientFault::ALL[seed as usize / 4 % ClientFault::ALL.len()]))
            .await;
    }
    let snapshots = match has_snapshots {
        true => Some(Arc::new(Box::pin(SnapshotWorkload::prepare(simulation, &mut random)).await)),
        false => None,
    };
    if can_fill_stores(cluster.config())
        && cluster.config().stores.len() == 3
        && (seed.is_multiple_of(3) || has_snapshots)
    {
        space::fill_stores(cluster, 512 << 10).await;
    }
    let is_upgraded = cluster.config().settings.max_version < Version::LATEST;
    if seed % 4 == 3 && !is_upgraded {
        let (configured, mut random) = (cluster.config().settings.clone(), Random::seed_from_u64(!seed));
        cluster.override_settings(move || generate_process_settings(&configured, &mut random));
    }

    let clients = Clients::start(simulation, load, snapshots.clone(), &mut random).await;
    let load_duration =
        LEASE * if random.random_bool(0.01) { 30 } else { choose_value(&mut random, &[1, 1, 1, 2, 2, 4]) };
    let load_duration = load_duration + LEASE * u32::from(has_snapshots);
    let mut counts = BTreeMap::new();
    // A fault can end the wait of a stuck operation, so some seeds have none.
    let has_faults = random.random_bool(0.95) || is_upgraded;
    if has_faults {
        let injector = FaultInjector::new(scheduler, cluster, &clients, history);
        let fault_counts = if is_upgraded {
            let mut upgrade_random = Random::from_rng(&mut random);
            let upgrade = Box::pin(injector.run_upgrade(LEASE * 2, &mut upgrade_random));
            futures::join!(upgrade, injector.inject_faults(LEASE * 4 + load_duration, &mut random)).1
        } else {
            injector.inject_faults(load_duration, &mut random).await
        };
        counts.extend(fault_counts.into_iter().map(|(kind, count)| (format!("faults.{kind:?}"), count)));
    } else {
        sleep(load_duration).await;
    }
    tracing::info!(poll_count = scheduler.get_poll_count(), "faults ended");
    // Scrubbing finds the corrupt blocks that no read has.
    let scrub_end = sleep(cluster.config().settings.scrub_interval * 3 / 2);
    cluster.wait_until_healthy().await;
    // Nothing may depend on a silent minority. A corrupt block may have its only intact copy there.
    let has_corruption = counts.contains_key("faults.Corruption");
    let mut silent_hosts = Vec::new();
    if has_faults && !has_corruption && random.random_bool(0.15) {
        silent_hosts
            .extend([NodeId::Server, NodeId::Store].map(|role| role(random.random_range(0..3)).to_host()));
    }
    silent_hosts.iter().for_each(|host| scheduler.set_paused(host, true));
    // Clients that were fenced rejoin, and find out what they lost.
    sleep(LEASE / 3).await;
    clients.stop_and_read_all().await;
    if !silent_hosts.is_empty() {
        let cut_number = cluster.finalize_trees().await;
        cluster.wait_for_status(|status| status.merge.retired_cut_number >= cut_number).await;
        silent_hosts.iter().for_each(|host| scheduler.set_paused(host, false));
    }
    let report = history.check_promises();
    assert!(report.is_clean(), "the history breaks a promise:\n{report}");
    if let Err(violation) = requests::check_requests(&history.get_records(), &history.shortages, has_faults) {
        panic!("{violation}");
    }
    if has_corruption {
        scrub_end.await;
    }
    checks::drain_large_backlog(cluster).await;
    if let Some(snapshots) = snapshots {
        Box::pin(snapshots.check_deletion(cluster, &mut random)).await;
        counts.extend(snapshots.get_counts());
    }
    assert_clean_and_reclaimable(cluster).await;

    let status = cluster.get_status().await;
    let totals = [
        ("operations", report.operation_count as u64),
        ("losable_changes", report.losable_change_count as u64),
        ("commits", status.commit_count),
        ("merge_rounds", status.merge.progress.retired_rounds),
        ("merge_tasks", status.merge.progress.tasks),
        ("simulated_milliseconds", scheduler.get_time().as_millis() as u64),
        ("task_polls", scheduler.get_poll_count()),
    ];
    counts.extend(totals.map(|(name, count)| (name.to_owned(), count)));
    counts.extend(cluster.sum_counters().into_iter().map(|(name, sum)| (format!("metrics.{name}"), sum)));
    for kind in ["expired", "failed", "intermediate", "stale_epoch", "superseded"] {
        counts.insert(format!("attempts.{kind}"), history.count_events_containing(kind));
    }
    counts.extend(
        report.counts_by_errno.iter().map(|(errno, count)| (format!("errno.{errno}"), *count as u64)),
    );
    SeedReport { counts, records: history.get_records() }
}
