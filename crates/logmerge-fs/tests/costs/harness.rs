//! A cluster with fixed latencies, and its counters.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_rpc::Transport;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::mount::Mount;

pub static CLIENT_COUNT: LazyLock<usize> = LazyLock::new(|| read_variable("CLIENT_COUNT", 20));
/// Summed over all nodes. The counters of stores include each replica.
const COUNTER_NAMES: [&str; 10] = [
    "client_lock_requests",
    "client_revocations",
    "client_view_requests",
    "client_commits",
    "session_messages",
    "lock_release_steps",
    "store_read_blocks",
    "store_written_blocks",
    "store_written_bytes",
    "client_commit_retries",
];

pub fn read_variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect(name))
}

/// The counters for each file, and the longest time in milliseconds for each label of `time_call`. `mean_LABEL` is the mean time.
pub struct Costs(BTreeMap<String, f64>);

impl Costs {
    pub fn assert_at_most(&self, limits: &[(&str, f64)]) {
        for (name, limit) in limits {
            assert!(
                self.0[*name] <= *limit,
                "{name} is over its limit (actual={}, limit={limit})",
                self.0[*name]
            );
        }
    }
}

pub struct Harness {
    pub cluster: TestCluster,
    mounts: Vec<Mount>,
    latencies: RefCell<BTreeMap<&'static str, Vec<Duration>>>,
}

fn get_counter(transport: &Transport, name: &str) -> Option<f64> {
    Some(transport.environment().metrics.read_counter(name)? as f64)
}

impl Harness {
    /// Creates `node-N/work` for each client, and then `directories`, and has every client look the latter up.
    pub async fn start(directories: impl IntoIterator<Item = String>) -> Self {
        let cluster = TestCluster::start_with_options(ClusterOptions {
            store_count: (*CLIENT_COUNT as u32 / 50).max(3),
            store_capacity: ByteSize::gib(64),
            shard_server_count: read_variable("SHARD_SERVER_COUNT", 0) as _,
            settings: Settings {
                direct_session_limit: read_variable("DIRECT_SESSION_LIMIT", 128) as _,
                relay_request_rate: read_variable("RELAY_REQUEST_RATE", 15_000) as _,
                rebalance_message_rate: read_variable("REBALANCE_MESSAGE_RATE", 2000) as _,
                ..ClusterOptions::default().settings
            },
            ..ClusterOptions::default()
        })
        .await;
        let (mut mounts, directories) = (Vec::new(), Vec::from_iter(directories));
        for index in 0..*CLIENT_COUNT {
            let mount = Mount::connect(&cluster).await;
            mount.file_system.create_dir_all(format!("node-{index}/work")).await.unwrap();
            mounts.push(mount);
        }
        for directory in &directories {
            mounts[0].file_system.create_dir_all(directory).await.unwrap();
        }
        for _ in 0..2 {
            sleep(Duration::from_secs(5)).await;
            for mount in &mounts {
                for directory in &directories {
                    assert!(mount.is_present(directory).await);
                }
            }
        }
        let millis = Duration::from_millis;
        cluster.network().set_latency(millis(1)..=millis(1));
        cluster
            .list_nodes()
            .into_iter()
            .for_each(|node| cluster.get_disk(node).set_latency(millis(2)..=millis(2)));
        Self { cluster, mounts, latencies: RefCell::default() }
    }

    pub fn get_mount(&self, client_index: usize) -> &Mount {
        &self.mounts[client_index]
    }

    pub async fn time_call<T>(&self, label: &'static str, call: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let output = Box::pin(call).await;
        self.record_latency(label, start_time.elapsed());
        output
    }

    pub fn record_latency(&self, label: &'static str, latency: Duration) {
        self.latencies.borrow_mut().entry(label).or_default().push(latency);
    }

    async fn read_counters(&self) -> BTreeMap<&'static str, f64> {
        let nodes = self.cluster.list_nodes();
        let transports = nodes.iter().map(|node| self.cluster.get_transport(*node));
        let transports: Vec<_> =
            transports.chain(self.mounts.iter().map(|mount| mount.transport.clone())).collect();
        let sum_counter = |name| {
            let values = transports.iter().filter_map(|transport| get_counter(transport, name));
            (name, values.reduce(|sum, value| sum + value).expect(name))
        };
        let mut counters = BTreeMap::from(COUNTER_NAMES.map(sum_counter));
        // Subtracting the followers' traffic leaves out Raft, whose batches grow with the load.
        let leader = self.cluster.wait_for_leader().await;
        for node in nodes.into_iter().filter(|node| matches!(node, NodeId::Server(_))) {
            let (transport, sign) =
                (self.cluster.get_transport(node), if node == leader { 1.0 } else { -1.0 });
            *counters.entry("leader_packets").or_default() += sign
                * (get_counter(&transport, "rpc_sent_batches").unwrap()
                    + get_counter(&transport, "rpc_received_batches").unwrap());
        }
        counters
    }

    /// Each client starts `unit_count` units, one in each `interval`. `run_unit` takes the client index and a unique
    /// seed. The costs are divided by `files_per_unit`.
    pub async fn measure_units(
        &self,
        workload: &str,
        unit_count: u64,
        interval: Duration,
        files_per_unit: u64,
        run_unit: impl AsyncFn(usize, u64),
    ) -> Costs {
        let unit_count = unit_count * read_variable("DURATION_FACTOR", 1) as u64;
        let (initial, total_count) = (self.read_counters().await, unit_count * *CLIENT_COUNT as u64);
        let units = (0..total_count).map(async |seed| {
            let jitter: f64 = StdRng::seed_from_u64(!seed).random();
            sleep(interval.mul_f64((seed % unit_count) as f64 + jitter)).await;
            run_unit((seed / unit_count) as usize, seed).await;
        });
        tokio::task::unconstrained(units.collect::<FuturesUnordered<_>>().count()).await;
        let mut costs = self.read_counters().await;
        let mut report = format!("{workload}:");
        for (name, value) in &mut costs {
            *value = (*value - initial[name]) / (total_count * files_per_unit) as f64;
            report += &format!(" {name}={value:.2}");
        }
        let mut costs = BTreeMap::from_iter(costs.into_iter().map(|(name, value)| (name.to_owned(), value)));
        report += "\n  mean/p99/max ms:";
        for (label, mut samples) in self.latencies.take() {
            samples.sort();
            let mean_millis = samples.iter().sum::<Duration>().as_secs_f64() * 1e3 / samples.len() as f64;
            let [p99_millis, max_millis] =
                [samples.len() * 99 / 100, samples.len() - 1].map(|index| samples[index].as_millis());
            costs.extend([(label.to_owned(), max_millis as f64), (format!("mean_{label}"), mean_millis)]);
            report += &format!(" {label}={mean_millis:.1}/{p99_millis}/{max_millis}");
        }
        println!("{report}");
        Costs(costs)
    }
}
