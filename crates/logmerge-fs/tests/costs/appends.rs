//! All clients append to one file.

use std::time::Duration;

use tokio::sync::Barrier;
use tokio::time::{Instant, sleep};

use crate::harness::{CLIENT_COUNT, Harness};

const APPEND_COUNT: u64 = 50;
/// A hand-off of 18 ms, and a time slice of 8 ms.
const TURN_MILLIS: f64 = 26.0;
/// The round trip and the sync with which the witnesses record a turn's commit.
const WITNESS_MILLIS: f64 = 4.0;
const RECORD: [u8; 64] = [1; 64];

async fn append_concurrently(workload: &str, reopens_file: bool) {
    let harness = &Harness::start([]).await;
    harness.get_mount(0).write_file("log", 0).await;
    // All clients start at once, on a file that has been idle.
    let barrier = Barrier::new(*CLIENT_COUNT);
    sleep(Duration::from_secs(5)).await;
    let append_records = async |client_index, _| {
        let mount = harness.get_mount(client_index);
        let mut file = mount.open_file("log").await;
        barrier.wait().await;
        for _ in 0..APPEND_COUNT {
            if reopens_file {
                file = harness.time_call("open", mount.open_file("log")).await;
            }
            harness.time_call("append", file.append(&RECORD)).await.unwrap();
        }
    };
    let (start_time, total_count) = (Instant::now(), APPEND_COUNT * *CLIENT_COUNT as u64);
    let costs = harness.measure_units(workload, 1, Duration::ZERO, APPEND_COUNT, append_records).await;
    println!("  appends_per_second={:.0}", total_count as f64 / start_time.elapsed().as_secs_f64());
    assert_eq!(
        harness.get_mount(0).get_attributes("log").await.size_bytes,
        total_count * RECORD.len() as u64
    );
    // An append waits for at most one turn of each client.
    costs.assert_at_most(&[("client_commits", 0.1), ("append", TURN_MILLIS * *CLIENT_COUNT as f64)]);
    costs.assert_at_most(&[("mean_append", 0.5 * *CLIENT_COUNT as f64)]);
}

/// Each append is followed by a pause, in which a revocation can arrive.
#[tokio::test(start_paused = true)]
async fn continuous_appends_share_their_hand_offs() {
    let harness = &Harness::start([]).await;
    harness.get_mount(0).write_file("log", 0).await;
    let append_records = async |client_index, _| {
        let file = harness.get_mount(client_index).open_file("log").await;
        for _ in 0..APPEND_COUNT {
            harness.time_call("append", file.append(&RECORD)).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let costs =
        harness.measure_units("continuous appends", 1, Duration::ZERO, APPEND_COUNT, append_records).await;
    let turn_millis = TURN_MILLIS + WITNESS_MILLIS;
    costs.assert_at_most(&[("client_lock_requests", 0.25), ("append", turn_millis * *CLIENT_COUNT as f64)]);
}

#[tokio::test(start_paused = true)]
async fn appends_through_open_files_share_their_commits() {
    append_concurrently("appends", false).await;
}

#[tokio::test(start_paused = true)]
async fn appends_that_reopen_the_file_share_their_commits() {
    append_concurrently("reopening appends", true).await;
}
