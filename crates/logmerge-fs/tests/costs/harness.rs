//! Clients that make the calls of a mount, and the counters of the whole cluster.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_fs::{DirectoryEntry, FileSystem, InodeNumber, Options, RenameMode};
use logmerge_rpc::Transport;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use rand::prelude::*;
use tokio::time::{Instant, sleep};

pub static CLIENT_COUNT: LazyLock<usize> = LazyLock::new(|| read_variable("CLIENT_COUNT", 20));
/// The entries of one `READDIR` reply.
const READDIR_ENTRY_COUNT: usize = 128;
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

fn read_variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect(name))
}

/// Like the kernel, looks up each component of a path, and each name before it is created or removed.
pub struct Mount {
    pub file_system: FileSystem,
    transport: Transport,
}

impl Mount {
    async fn find_child(&self, parent: InodeNumber, name: &str) -> Option<InodeNumber> {
        match self.file_system.lookup_for_walk(parent, name.as_ref(), false).await {
            Err(error) if error.is_not_found() => None,
            result => Some(result.unwrap().0.inode),
        }
    }

    /// Returns the parent, the last component and its inode.
    async fn walk_path<'a>(&self, path: &'a str) -> (InodeNumber, &'a str, Option<InodeNumber>) {
        let mut position = (InodeNumber::ROOT, "", Some(InodeNumber::ROOT));
        for name in path.split('/') {
            let parent = position.2.unwrap();
            position = (parent, name, self.find_child(parent, name).await);
        }
        position
    }

    pub async fn is_present(&self, path: &str) -> bool {
        self.walk_path(path).await.2.is_some()
    }

    pub async fn create_directory(&self, path: &str) {
        let (parent, name, _) = self.walk_path(path).await;
        self.file_system.mkdir(parent, name, 0o755).await.unwrap();
    }

    pub async fn write_file(&self, path: &str, size_bytes: usize) {
        let (parent, name, _) = self.walk_path(path).await;
        let (file, attributes) = self.file_system.create(parent, name, 0o644).await.unwrap();
        file.write_at(0, &generate_contents(attributes.inode, size_bytes)).await.unwrap();
    }

    pub async fn check_file(&self, path: &str, size_bytes: usize) {
        let inode = self.walk_path(path).await.2.unwrap();
        let contents = self.file_system.read(path).await.unwrap();
        assert!(contents == generate_contents(inode, size_bytes), "wrong contents (path={path})");
    }

    pub async fn rename_file(&self, path: &str, new_path: &str) {
        let (parent, name, _) = self.walk_path(path).await;
        let (new_parent, new_name, _) = self.walk_path(new_path).await;
        self.file_system.rename(parent, name, new_parent, new_name, RenameMode::Replace).await.unwrap();
    }

    pub async fn remove_entry(&self, path: &str, is_directory: bool) {
        let (parent, name, _) = self.walk_path(path).await;
        self.file_system.remove_entry(parent, name.as_ref(), is_directory, None).await.unwrap();
    }

    pub async fn list_directory(&self, path: &str) -> Vec<String> {
        let directory = self.walk_path(path).await.2.unwrap();
        let (directory, mut entries) =
            (self.file_system.open_directory(directory).await.unwrap(), Vec::new());
        loop {
            let batch = directory.read_entries(entries.len() as u64, READDIR_ENTRY_COUNT).await.unwrap();
            if batch.is_empty() {
                return entries[2..]
                    .iter()
                    .map(|(entry, _): &(DirectoryEntry, _)| format!("{path}/{}", entry.name.display()))
                    .collect();
            }
            entries.extend(batch);
        }
    }
}

fn generate_contents(inode: InodeNumber, size_bytes: usize) -> Vec<u8> {
    let mut contents = vec![0; size_bytes];
    StdRng::seed_from_u64(inode.0).fill_bytes(&mut contents);
    contents
}

/// The counters for each file, and the longest time in milliseconds for each label of `time_call`.
pub struct Costs(BTreeMap<&'static str, f64>);

impl Costs {
    pub fn assert_at_most(&self, limits: &[(&str, f64)]) {
        for (name, limit) in limits {
            assert!(
                self.0[name] <= *limit,
                "{name} is over its limit (actual={}, limit={limit})",
                self.0[name]
            );
        }
    }
}

pub struct Harness {
    cluster: TestCluster,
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
            settings: Settings {
                direct_session_limit: read_variable("DIRECT_SESSION_LIMIT", 128) as _,
                ..ClusterOptions::default().settings
            },
            ..ClusterOptions::default()
        })
        .await;
        let (mut mounts, directories) = (Vec::new(), Vec::from_iter(directories));
        for index in 0..*CLIENT_COUNT {
            let transport = cluster.create_client_transport();
            let file_system = FileSystem::connect(transport.clone(), Options::default()).await.unwrap();
            file_system.create_dir_all(format!("node-{index}/work")).await.unwrap();
            mounts.push(Mount { file_system, transport });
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
        self.latencies.borrow_mut().entry(label).or_default().push(start_time.elapsed());
        output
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
        report += "\n  mean/p99/max ms:";
        for (label, mut samples) in self.latencies.take() {
            samples.sort();
            let mean_millis = samples.iter().sum::<Duration>().as_secs_f64() * 1e3 / samples.len() as f64;
            let [p99_millis, max_millis] =
                [samples.len() * 99 / 100, samples.len() - 1].map(|index| samples[index].as_millis());
            costs.insert(label, max_millis as f64);
            report += &format!(" {label}={mean_millis:.1}/{p99_millis}/{max_millis}");
        }
        println!("{report}");
        Costs(costs)
    }
}
