//! The random simulation itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use logmerge_simulation::{LEASE, run_seed};
use logmerge_testkit::Scheduler;
use tokio::time::sleep;

/// Returns the totals.
fn run_suite(suite: &str, seed_count: &str) -> String {
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_logmerge-simulation"));
    let output = command.args(["--suite", suite, "--seed-count", seed_count]).output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{stdout}");
    stdout
}

#[test]
fn first_seeds_keep_every_promise() {
    run_suite("general", "64");
}

#[test]
fn first_seeds_keep_every_promise_without_a_lock_predictor() {
    run_suite("no-predictor", "24");
}

#[test]
fn first_seeds_keep_every_promise_with_a_random_lock_predictor() {
    run_suite("random-predictor", "24");
}

#[test]
fn first_seeds_keep_every_promise_through_a_rolling_upgrade() {
    run_suite("upgrades", "12");
}

#[test]
fn first_seeds_keep_every_promise_with_readers_of_unpublished_changes() {
    let totals = run_suite("readers", "12");
    let count = totals.lines().find_map(|line| line.strip_prefix("metrics.client_unpublished_releases="));
    assert!(count.unwrap().parse::<u64>().unwrap() > 100, "too few releases were unpublished:\n{totals}");
}

#[test]
fn first_seeds_keep_every_snapshot_intact() {
    let totals = run_suite("snapshots", "8");
    for name in ["checked", "created_incomplete", "repeated_reads"] {
        assert!(totals.contains(&format!("snapshots.{name}=")), "a count is zero (name={name}):\n{totals}");
    }
}

/// A write lacks credit during the invalidation of another file, shortly after a refusal.
#[test]
fn unrelated_invalidation_repeats_no_space_refusal() {
    logmerge_simulation::run_snapshot_seed(524);
}

#[test]
fn lock_predictor_of_a_suite_reaches_the_clients() {
    let [learning, none, random] =
        ["general", "no-predictor", "random-predictor"].map(|suite| run_suite(suite, "1"));
    assert!(learning != none && learning != random && none != random);
}

#[test]
fn first_fence_episodes_have_correct_replays() {
    let totals = run_suite("fences", "24");
    for outcome in ["clean=", "clean_after_remote_changes=", "refused=", "killed="] {
        assert!(totals.contains(outcome), "no episode has an outcome (outcome={outcome}):\n{totals}");
    }
}

#[test]
fn first_episodes_with_mappings_and_file_locks_are_serializable() {
    let totals = run_suite("replays", "24");
    for outcome in ["clean=", "clean_after_several_fences=", "refused="] {
        assert!(totals.contains(outcome), "no episode has an outcome (outcome={outcome}):\n{totals}");
    }
}

#[test]
fn seed_replays_identically() {
    let reports = [0, 1, 2].map(run_seed);
    assert!(reports[0] != reports[1]);
    for (seed, expected) in (0..).zip(reports) {
        let actual = std::thread::spawn(move || run_seed(seed)).join().unwrap();
        assert_eq!(actual.counts, expected.counts, "seed={seed}");
        assert!(actual == expected, "the histories differ (seed={seed})");
    }
}

#[test]
fn paused_process_runs_no_task_until_it_resumes_and_a_killed_one_never_does() {
    Scheduler::run_main(0, async |scheduler| {
        let tick_count = Arc::new(AtomicU32::new(0));
        let counter = tick_count.clone();
        scheduler.spawn_task("ticker", async move {
            loop {
                sleep(LEASE * 2).await;
                counter.fetch_add(1, Ordering::Relaxed);
            }
        });
        for (is_paused, expected_count) in [(false, 2), (true, 2), (false, 5)] {
            scheduler.set_paused("ticker", is_paused);
            sleep(LEASE * 5).await;
            assert_eq!(tick_count.load(Ordering::Relaxed), expected_count);
        }
        scheduler.kill_process("ticker");
        sleep(LEASE * 5).await;
        assert_eq!(Arc::into_inner(tick_count).unwrap().into_inner(), 5);
    });
}

#[test]
#[should_panic(expected = "injected")]
fn panic_of_a_detached_task_fails_the_simulation() {
    Scheduler::run_main(0, async |scheduler| {
        scheduler.spawn_task("node", async { drop(tokio::spawn(async { panic!("injected") })) });
        sleep(LEASE).await;
    });
}
