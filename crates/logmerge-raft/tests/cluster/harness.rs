//! A simulated cluster of replicas.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use logmerge_raft::{Leadership, Replica, ReplicaError};
use logmerge_rpc::{ClusterCredentials, Role, Transport};
use logmerge_runtime::simulated::{DiskImage, SimulatedDisk, SimulatedNetwork};
use logmerge_runtime::{ByteSize, ClusterConfig, ClusterId, Disk, Environment, Settings};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::Instrument;

use crate::history::{Command, HashChain, History};

pub const CLUSTER_ID: ClusterId = ClusterId(0xc1);
pub const LOG_SIZE: ByteSize = ByteSize::kib(32);
/// Simulated time after which a cluster that can recover has recovered.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Server {
    pub replica: Replica<HashChain>,
    pub environment: Environment,
    pub tasks: JoinSet<()>,
}

pub struct Cluster {
    pub network: SimulatedNetwork,
    pub disks: Vec<SimulatedDisk>,
    pub servers: Vec<Option<Server>>,
    pub history: Arc<History>,
    config: Arc<ClusterConfig>,
    credentials: ClusterCredentials,
}

pub fn get_host(index: usize) -> String {
    format!("server-{index}")
}

/// Returns the first `Some` that `poll` gives, or `None` after `RECOVERY_TIMEOUT`.
pub async fn poll_until<T>(mut poll: impl FnMut() -> Option<T>) -> Option<T> {
    let poll_repeatedly = async {
        loop {
            match poll() {
                Some(value) => return value,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(RECOVERY_TIMEOUT, poll_repeatedly).await.ok()
}

impl Cluster {
    /// Returns a formatted cluster in which no server runs.
    pub fn format(server_count: usize, seed: u64) -> Self {
        let filter = std::env::var("RUST_LOG").unwrap_or_else(|_| "off".into());
        let _ =
            tracing_subscriber::fmt().with_env_filter(filter).without_time().with_test_writer().try_init();
        let network = SimulatedNetwork::new(seed);
        network.set_latency(Duration::from_millis(1)..=Duration::from_millis(3));
        let create_disk = |index| {
            let disk = SimulatedDisk::new(seed << 8 | index as u64);
            disk.set_latency(Duration::ZERO..=Duration::from_millis(4));
            Replica::<HashChain>::format(
                Arc::new(disk.clone()),
                CLUSTER_ID,
                index as u32,
                server_count as u32,
            )
            .unwrap();
            disk
        };
        let addresses = (0..server_count).map(|index| format!("{}:1", get_host(index))).collect();
        let settings = Settings { raft_log_size: LOG_SIZE, ..Settings::default() };
        Self {
            network,
            disks: (0..server_count).map(create_disk).collect(),
            servers: (0..server_count).map(|_| None).collect(),
            history: Arc::default(),
            config: Arc::new(ClusterConfig::new(CLUSTER_ID, addresses, Vec::new(), settings)),
            credentials: ClusterCredentials::generate(CLUSTER_ID),
        }
    }

    /// Returns a healthy cluster that has committed a few commands.
    pub async fn start(server_count: usize) -> Self {
        let mut cluster = Self::format(server_count, 1);
        cluster.start_stopped_servers().await;
        cluster.commit_batches(5).await;
        cluster.verify().await;
        cluster
    }

    pub async fn try_start_server(&mut self, index: usize) -> Result<&mut Server, ReplicaError> {
        let environment = self.network.create_environment(&get_host(index), self.config.settings.clone());
        let credentials = self.credentials.get_credentials(Role::Server);
        let transport = Transport::new(environment.clone(), self.config.clone(), credentials);
        let start = Replica::start(transport.clone(), Arc::new(self.disks[index].clone()), index as u32);
        let replica = start.instrument(tracing::error_span!("server", index)).await?;
        let mut listener = transport.listen(&self.config.servers[index]).await.unwrap();
        let mut server = Server { replica: replica.clone(), environment, tasks: JoinSet::new() };
        server.tasks.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (incoming, replica) = (listener.accept().await, replica.clone());
                connections.spawn(async move { replica.serve_peer(incoming).await });
            }
        });
        Ok(self.servers[index].insert(server))
    }

    pub async fn start_server(&mut self, index: usize) {
        self.try_start_server(index).await.unwrap();
    }

    pub async fn start_stopped_servers(&mut self) {
        for index in 0..self.servers.len() {
            if self.servers[index].is_none() {
                self.start_server(index).await;
            }
        }
    }

    /// Ends the server's process. Its unsynced writes remain in the page cache.
    pub async fn kill_server(&mut self, index: usize) {
        self.disks[index].close_files();
        if let Some(server) = self.servers[index].take() {
            assert_eq!(server.replica.wait_for_failure().now_or_never(), None, "server_index={index}");
        }
        // The runtime drops the aborted tasks, and with them the replica and the listener.
        sleep(Duration::from_millis(1)).await;
    }

    /// Cuts the server's power.
    pub async fn crash_server(&mut self, index: usize) {
        self.disks[index].lose_power();
        self.kill_server(index).await;
    }

    pub async fn crash_all_servers(&mut self) {
        for index in 0..self.servers.len() {
            self.crash_server(index).await;
        }
    }

    pub fn erase_disk(&self, index: usize) {
        self.disks[index].restore_image(&DiskImage::default());
    }

    /// Returns the sorted names of the server's files that start with `prefix`.
    pub fn list_files(&self, index: usize, prefix: &str) -> Vec<String> {
        self.disks[index].list_files().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
    }

    pub fn get_replica(&self, index: usize) -> &Replica<HashChain> {
        &self.servers[index].as_ref().expect("the server is running").replica
    }

    pub fn get_counter(&self, index: usize, name: &'static str) -> u64 {
        self.servers[index].as_ref().unwrap().environment.metrics.read_counter(name).expect(name)
    }

    /// Returns the server index and leadership of the latest term that has not ended.
    pub fn find_leader(&self) -> Option<(usize, Leadership<HashChain>)> {
        let get_leadership = |(index, server): (usize, &Option<Server>)| {
            Some((index, server.as_ref()?.replica.wait_for_leadership().now_or_never()?))
        };
        self.servers
            .iter()
            .enumerate()
            .filter_map(get_leadership)
            .max_by_key(|(_, leadership)| leadership.term())
    }

    pub async fn wait_for_leader(&self) -> (usize, Leadership<HashChain>) {
        poll_until(|| self.find_leader()).await.expect("a leader is elected")
    }

    /// Returns the leader's server index, followed by the others.
    pub async fn get_roles<const SERVER_COUNT: usize>(&self) -> [usize; SERVER_COUNT] {
        let (leader, _) = self.wait_for_leader().await;
        std::array::from_fn(|offset| (leader + offset) % self.servers.len())
    }

    /// Continues without the stopped servers, and confirms a rollback. Returns whether one was needed.
    pub async fn recover(&self) -> bool {
        let lost_indexes = Vec::from_iter(
            (0..).zip(&self.servers).filter(|(_, server)| server.is_none()).map(|(index, _)| index),
        );
        let replicas = self.servers.iter().flatten().map(|server| &server.replica);
        let assessments =
            try_join_all(replicas.clone().map(|replica| replica.assess_recovery(&lost_indexes))).await;
        let code = assessments.unwrap().into_iter().flatten().next().unwrap().confirmation_code;
        try_join_all(replicas.map(|replica| replica.recover(lost_indexes.clone(), code))).await.unwrap();
        code.is_some()
    }

    /// Returns the error with which the server fails, and ends its process.
    pub async fn wait_for_exit(&mut self, index: usize) -> String {
        let error = timeout(RECOVERY_TIMEOUT, self.get_replica(index).wait_for_failure()).await.unwrap();
        self.servers[index] = None;
        self.kill_server(index).await;
        error.to_string()
    }

    pub async fn assert_no_leader(&self) {
        sleep(Duration::from_secs(3)).await;
        assert_eq!(poll_until(|| self.find_leader()).await.map(|(index, _)| index), None);
    }

    /// Commits `batch_count` Raft entries of about 1 KiB each.
    pub async fn commit_batches(&self, batch_count: u64) {
        let (_, leadership) = self.wait_for_leader().await;
        for _ in 0..batch_count {
            let propose =
                |value| self.history.propose(&leadership, Command::new(leadership.term() + value, 200));
            try_join_all((0..4).map(propose)).await.unwrap();
        }
    }

    /// Waits until every running server is a voter with the leader's state, and returns the violations.
    pub async fn wait_for_convergence(&self) -> Vec<String> {
        let find_converged_leader = || {
            let (_, leadership) = self.find_leader()?;
            let expected = leadership.read(HashChain::get_prefix);
            let has_converged =
                self.servers.iter().zip(leadership.get_server_health()).all(|(server, health)| {
                    server.as_ref().map_or(!health.up, |server| {
                        health.caught_up && server.replica.read(HashChain::get_prefix) == expected
                    })
                });
            has_converged.then_some(leadership)
        };
        loop {
            let leadership = poll_until(find_converged_leader).await;
            for server in self.servers.iter().flatten() {
                assert_eq!(server.replica.wait_for_failure().now_or_never(), None);
            }
            if self.history.check_read(&leadership.expect("the servers converge"), false).await.is_ok() {
                return self.history.violations.lock().clone();
            }
        }
    }

    pub async fn verify(&self) {
        assert_eq!(self.wait_for_convergence().await.first(), None);
    }
}
