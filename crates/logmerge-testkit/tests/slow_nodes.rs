//! One server or store that is delayed or cut off costs the clients little. Times are simulated.

use std::cell::Cell;
use std::time::Duration;

use logmerge_fs::{FileSystem, Options};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{Instant, sleep};

const LATENCY: Duration = Duration::from_millis(5);
const DELAY: Duration = Duration::from_millis(100);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(10);

/// Commits a file whose data has its own block, and reads one that another client has written, until it is dropped.
async fn run_client(cluster: &TestCluster, operation_count: &Cell<u64>) {
    let client =
        FileSystem::connect(cluster.create_client_transport(), Options::for_mount("")).await.unwrap();
    for file_index in (0..16).cycle() {
        client.write("/output", vec![1; 5000]).await.unwrap();
        client.commit().await.unwrap();
        assert_eq!(client.read(format!("/input-{file_index}")).await.unwrap(), vec![file_index; 5000]);
        operation_count.update(|count| count + 1);
    }
}

/// Runs `scenario` beside a client. Its second argument counts that client's operations.
async fn run_under_load(settings: Settings, scenario: impl AsyncFnOnce(&TestCluster, &Cell<u64>)) {
    let settings = Settings { block_cache_size: ByteSize(0), ..settings };
    let cluster =
        TestCluster::start_with_options(ClusterOptions { server_count: 5, settings, ..Default::default() })
            .await;
    let writer =
        FileSystem::connect(cluster.create_client_transport(), Options::for_mount("")).await.unwrap();
    for file_index in 0..16 {
        writer.write(format!("/input-{file_index}"), vec![file_index; 5000]).await.unwrap();
    }
    writer.close().await.unwrap();
    cluster.network().set_latency(LATENCY..=LATENCY);
    sleep(cluster.config().settings.lease * 2).await;
    let operation_count = Cell::new(0);
    tokio::select! {
        () = run_client(&cluster, &operation_count) => unreachable!(),
        () = async {
            sleep(Duration::from_secs(3)).await;
            scenario(&cluster, &operation_count).await;
        } => {}
    }
}

async fn count_operations(operation_count: &Cell<u64>) -> u64 {
    operation_count.set(0);
    sleep(MEASUREMENT_DURATION).await;
    operation_count.get()
}

async fn assert_delay_costs_under_two_percent(settings: Settings, select_node: impl FnOnce(u32) -> NodeId) {
    run_under_load(settings, async |cluster, operation_count| {
        let expected = count_operations(operation_count).await;
        let node = select_node(cluster.get_status().await.leader.unwrap());
        cluster.network().set_send_delay(&node.to_host(), DELAY);
        sleep(MEASUREMENT_DURATION).await;
        let actual = count_operations(operation_count).await;
        println!("node={node:?}, expected={expected}, actual={actual}");
        assert!(actual * 100 >= expected * 98, "node={node:?}, expected={expected}, actual={actual}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn delayed_leader_passes_the_leadership_on() {
    assert_delay_costs_under_two_percent(Settings::default(), NodeId::Server).await;
}

#[tokio::test(start_paused = true)]
async fn delayed_follower_delays_no_commit() {
    assert_delay_costs_under_two_percent(Settings::default(), |leader_index| {
        NodeId::Server((leader_index + 1) % 5)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn delayed_store_delays_no_read_or_write() {
    for store_index in 0..3 {
        assert_delay_costs_under_two_percent(Settings::default(), |_| NodeId::Store(store_index)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn delay_of_every_server_causes_no_election() {
    run_under_load(Settings::default(), async |cluster, _| {
        let expected = cluster.sum_counters()["raft_leader_terms"];
        cluster.network().set_latency(DELAY / 2..=DELAY / 2);
        sleep(MEASUREMENT_DURATION * 2).await;
        assert_eq!(cluster.sum_counters()["raft_leader_terms"], expected);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn commits_resume_promptly_after_the_leader_is_cut_off() {
    for (direct_session_limit, max_stall_millis) in
        [(0, 1600), (Settings::default().direct_session_limit, 2500)]
    {
        run_under_load(
            Settings { direct_session_limit, ..Settings::default() },
            async |cluster, operation_count| {
                cluster.network().isolate_host(&cluster.wait_for_leader().await.to_host());
                let start_time = Instant::now();
                sleep(DELAY).await;
                operation_count.set(0);
                while operation_count.get() < 2 {
                    sleep(DELAY / 10).await;
                }
                let stall = start_time.elapsed();
                println!("direct_session_limit={direct_session_limit}, stall={stall:?}");
                assert!(
                    stall < Duration::from_millis(max_stall_millis),
                    "direct_session_limit={direct_session_limit}, stall={stall:?}"
                );
            },
        )
        .await;
    }
}
