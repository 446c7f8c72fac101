//! Seeded faults under load, followed by a phase without faults in which the cluster must converge.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use logmerge_raft::Replica;
use logmerge_runtime::Disk;
use logmerge_runtime::simulated::DiskImage;
use logmerge_runtime::simulated::list_test_seeds;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::harness::{Cluster, get_host};
use crate::history::{Command, HashChain, History, Prefix};

const STEP_COUNT: u32 = 60;

/// Writes and reads through every leadership of `replica`, deposed ones included.
async fn run_client(replica: Replica<HashChain>, history: Arc<History>, mut random: SmallRng) {
    loop {
        let leadership = replica.wait_for_leadership().await;
        if random.random() {
            let _ = history.check_read(&leadership, random.random()).await;
        } else {
            let command_count = random.random_range(1..5);
            let propose =
                |_| history.propose(&leadership, Command::new(random.random(), random.random_range(0..600)));
            join_all((0..command_count).map(propose)).await;
        }
        sleep(Duration::from_millis(random.random_range(1..150))).await;
    }
}

/// Keeps reading under the leader lease. `run_client` cannot: a write blocks it as soon as its leader is isolated.
async fn run_lease_reader(replica: Replica<HashChain>, history: Arc<History>) {
    loop {
        let _ = history.check_read(&replica.wait_for_leadership().await, true).await;
        sleep(Duration::from_millis(20)).await;
    }
}

struct FaultInjector {
    cluster: Cluster,
    random: SmallRng,
    /// Earlier contents of each disk, by server index.
    old_disks: Vec<Vec<DiskImage>>,
    /// The servers that have lost data and not caught up since. They are always a minority.
    damaged_servers: BTreeSet<usize>,
    load_stopped: CancellationToken,
}

impl FaultInjector {
    async fn start_server(&mut self, index: usize) {
        if self.cluster.servers[index].is_some() {
            return;
        }
        let history = self.cluster.history.clone();
        let server = self.cluster.try_start_server(index).await.unwrap();
        server.tasks.spawn(run_lease_reader(server.replica.clone(), history.clone()));
        for _ in 0..3 {
            let client =
                run_client(server.replica.clone(), history.clone(), SmallRng::from_rng(&mut self.random));
            let client = self.load_stopped.clone().run_until_cancelled_owned(client);
            server.tasks.spawn(async move { client.await.unwrap_or(()) });
        }
    }

    async fn start_all_servers(&mut self) {
        for index in 0..self.old_disks.len() {
            self.start_server(index).await;
        }
    }

    async fn damage_disk(&mut self, index: usize) {
        if !self.damaged_servers.contains(&index)
            && self.damaged_servers.len() >= (self.old_disks.len() - 1) / 2
        {
            return;
        }
        self.damaged_servers.insert(index);
        self.cluster.crash_server(index).await;
        let disk = &self.cluster.disks[index];
        if self.random.random_ratio(2, 3) {
            disk.restore_image(self.old_disks[index].choose(&mut self.random).unwrap());
        } else if let Some(name) = self.cluster.list_files(index, "").choose(&mut self.random) {
            let length_bytes = disk.open_file(name).unwrap().get_length().unwrap();
            if length_bytes > 0 {
                disk.corrupt_byte(name, self.random.random_range(0..length_bytes)).unwrap();
            }
        }
    }

    /// A server is repaired once the leader reports that it has caught up, as an operator would conclude.
    fn update_damaged_servers(&mut self) {
        let Some((leader, leadership)) = self.cluster.find_leader() else { return };
        let health = leadership.get_server_health();
        self.damaged_servers.retain(|index| {
            let hint =
                self.cluster.servers[*index].as_ref().and_then(|server| server.replica.get_leader_hint());
            !(health[*index].caught_up && hint == Some(leader as u32))
        });
    }

    async fn inject_fault(&mut self) {
        let server_count = self.old_disks.len();
        let [index, other_index] = std::array::from_fn(|_| self.random.random_range(0..server_count));
        let (host, other_host) = (get_host(index), get_host(other_index));
        let fault_number = self.random.random_range(0..20);
        tracing::info!(fault_number, index, other_index, "injecting a fault");
        match fault_number {
            0..2 => self.cluster.crash_server(index).await,
            2 => self.cluster.kill_server(index).await,
            3 => self.cluster.crash_all_servers().await,
            4..7 => self.damage_disk(index).await,
            7..9 => self.old_disks[index].push(self.cluster.disks[index].take_image()),
            9..11 => self.cluster.network.isolate_host(&host),
            11 => self.cluster.network.partition_hosts(&host, &other_host),
            12 => self.cluster.network.partition_one_way(&host, &other_host),
            13 => self.cluster.network.reset_connections(&host),
            14 => self.cluster.find_leader().iter().for_each(|(_, leadership)| leadership.step_down()),
            15 => {
                let max_latency = Duration::from_millis(*[0, 4, 300].choose(&mut self.random).unwrap());
                self.cluster.disks[index].set_latency(Duration::ZERO..=max_latency);
            }
            _ => self.cluster.network.heal_partitions(),
        }
    }
}

/// Returns the commands that the cluster has committed in the end.
fn run_seed(seed: u64) -> Prefix {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.enable_time().start_paused(true).build().unwrap().block_on(inject_faults(seed))
}

async fn inject_faults(seed: u64) -> Prefix {
    let server_count = [3, 5, 3, 3, 5, 1, 3, 2][seed as usize % 8];
    let mut injector = FaultInjector {
        cluster: Cluster::format(server_count, seed),
        random: SmallRng::seed_from_u64(seed),
        old_disks: vec![vec![DiskImage::default()]; server_count],
        damaged_servers: BTreeSet::new(),
        load_stopped: CancellationToken::new(),
    };
    for _ in 0..STEP_COUNT {
        if injector.random.random_ratio(2, 3) {
            injector.start_all_servers().await;
        }
        let max_delay_millis = *[20, 200, 1000, 5000].choose(&mut injector.random).unwrap();
        sleep(Duration::from_millis(injector.random.random_range(0..max_delay_millis))).await;
        injector.update_damaged_servers();
        injector.inject_fault().await;
    }
    injector.cluster.network.heal_partitions();
    injector.start_all_servers().await;
    injector.load_stopped.cancel();
    sleep(Duration::from_secs(10)).await;
    injector.cluster.verify().await;
    injector.cluster.commit_batches(1).await;
    injector.cluster.verify().await;
    *injector.cluster.history.acknowledged.lock()
}

#[test]
fn random_faults_lose_no_acknowledged_command() {
    for seed in list_test_seeds(0..16) {
        println!("command_count={}", run_seed(seed).length);
    }
}

#[cfg(tokio_unstable)]
#[test]
fn same_seed_gives_the_same_history() {
    for seed in 0..4 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed={seed}");
    }
}
