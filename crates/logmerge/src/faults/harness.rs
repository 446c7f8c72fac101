//! Runs a cluster under load through episodes of faults. After each, the cluster must become healthy, every earlier
//! request must return, and every mount must commit.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use clap::{ValueEnum, value_parser};
use logmerge_admin::{AdminClient, POLL_INTERVAL};
use logmerge_check::history::{Record, Request, Response, ThreadId};
use logmerge_rpc::{Role, Transport};
use logmerge_runtime::{ByteSize, ClusterConfig};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::history_file::{HistoryReader, HistoryWriter, check_files, convert_to_history_time};
use super::network::PacketDrop;
use super::nodes::{MAX_NODES_PER_ROLE, NodeId, Nodes};
use super::schedule::{Fault, FaultKind, Schedule};
use super::snapshots::SnapshotLoad;
use crate::commands::cluster::format_cluster;
use crate::commands::format::ClusterSpec;
use crate::local_cluster::{LocalCluster, NodeRole};
use crate::mount_table::is_mounted;
use crate::options::SettingOverrides;
use crate::process::print_line;

/// Small limits, so that a light load reaches deep trees, evictions, checkpoints, scrubs and the backlog limits.
const DEFAULT_SETTINGS: &str = "lease=1500ms commit_interval=500ms merge_interval=500ms log_node_size=1KiB \
    main_leaf_size=2KiB main_parent_size=1KiB merge_task_size=16KiB merge_window_size=64KiB item_cache_size=256KiB \
    block_cache_size=2MiB lock_cache_ranges=256 backlog_soft_trees=12 backlog_hard_trees=24 raft_log_size=256KiB \
    scrub_interval=5s scrub_rate=32MiB store_failure_timeout=2s";
const MAX_NODE_COUNT: i64 = MAX_NODES_PER_ROLE as i64;

#[derive(clap::Args)]
pub struct HarnessOptions {
    /// A new directory for the cluster, its logs and the histories
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Seeds the faults and the requests [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
    /// Faults to inject, up to four at a time
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    fault_count: usize,
    /// Inject only these kinds [default: all]
    #[arg(long = "kinds", value_name = "KIND,...", value_delimiter = ',')]
    fault_kinds: Vec<FaultKind>,
    /// Servers
    #[arg(long = "servers", value_name = "COUNT", default_value_t = 3, value_parser = value_parser!(u32).range(3..=9))]
    server_count: u32,
    /// Shard servers
    #[arg(long = "shard-servers", value_name = "COUNT", default_value_t = 0, value_parser = value_parser!(u32).range(..=MAX_NODE_COUNT))]
    shard_server_count: u32,
    /// Stores
    #[arg(long = "stores", value_name = "COUNT", default_value_t = 4, value_parser = value_parser!(u32).range(3..=MAX_NODE_COUNT))]
    store_count: u32,
    /// Mounts
    #[arg(long = "mounts", value_name = "COUNT", default_value_t = 3, value_parser = value_parser!(u32).range(2..=MAX_NODE_COUNT))]
    mount_count: u32,
    /// Merge workers without a mount
    #[arg(long = "workers", value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u32).range(..=MAX_NODE_COUNT))]
    worker_count: u32,
    /// The most disk space that each store uses
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    store_capacity: ByteSize,
    /// The most random requests per second on each mount
    #[arg(long, value_name = "COUNT", default_value_t = 200, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Also create, read and delete snapshots during the faults
    #[arg(long = "snapshots")]
    has_snapshots: bool,
    /// How long each step of a recovery or of the final checks may take. The return of all space gets at least 20 leases
    #[arg(long, value_name = "DURATION", default_value = "2min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    overrides: SettingOverrides,
}

impl HarnessOptions {
    fn create_nodes(&self) -> anyhow::Result<Nodes> {
        let counts = [
            self.server_count,
            self.store_count,
            self.worker_count,
            self.mount_count,
            self.shard_server_count,
        ];
        let roles = NodeRole::ALL.into_iter().zip(counts);
        let ids: Vec<_> =
            roles.flat_map(|(role, count)| (0..count).map(move |index| NodeId { role, index })).collect();
        let [servers, stores] = [NodeRole::Server, NodeRole::Store].map(|role| {
            ids.iter().filter(|id| id.role == role).map(|id| format!("127.0.0.1:{}", id.get_port())).collect()
        });
        let defaults = DEFAULT_SETTINGS.split_whitespace().map(str::to_owned);
        let overrides =
            SettingOverrides { assignments: defaults.chain(self.overrides.assignments.clone()).collect() };
        let config_text = ClusterSpec { servers, stores, store_capacity: self.store_capacity, overrides }
            .create_config_text()?;
        std::fs::create_dir(&self.directory).with_context(|| {
            format!("create cluster directory failed (path={})", self.directory.display())
        })?;
        let cluster = LocalCluster::open(&self.directory)?;
        format_cluster(&cluster, &config_text)?;
        for id in ids.iter().filter(|id| id.role == NodeRole::ShardServer) {
            cluster.get_node(id.role, id.index).write_address(&format!("127.0.0.1:{}", id.get_port()))?;
        }
        Ok(Nodes::new(cluster, ids))
    }
}

/// Follows the history of the running workload.
struct ProgressMonitor {
    reader: HistoryReader,
    /// With their invoke times.
    outstanding_requests: BTreeMap<ThreadId, (u64, Request)>,
}

impl ProgressMonitor {
    async fn wait_for_commits(&mut self, mount_count: usize) -> anyhow::Result<()> {
        let start_time = convert_to_history_time(SystemTime::now());
        let mut committed_processes = BTreeSet::new();
        while committed_processes.len() < mount_count
            || self.outstanding_requests.values().any(|(time, _)| *time < start_time)
        {
            sleep(POLL_INTERVAL).await;
            for record in self.reader.read_records()? {
                match record {
                    Record::Start { .. } => {}
                    Record::Invoke { thread_id, time, request } => {
                        self.outstanding_requests.insert(thread_id, (time, request));
                    }
                    Record::Return { thread_id, response, .. } => {
                        if let Some((time, Request::Commit)) = self.outstanding_requests.remove(&thread_id)
                            && time > start_time
                            && response == Response::Done
                        {
                            committed_processes.insert(thread_id.process_id);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

pub(super) struct Harness {
    options: HarnessOptions,
    pub nodes: Nodes,
    pub transport: Transport,
    pub admin: Arc<AdminClient>,
    pub random: SmallRng,
    pub packet_drops: Vec<PacketDrop>,
    /// Keeps some snapshots after the faults.
    pub snapshots: Option<SnapshotLoad>,
    history_paths: Vec<PathBuf>,
}

pub(super) fn print_step(text: impl std::fmt::Display) -> anyhow::Result<()> {
    print_line(format_args!("{} {text}", humantime::format_rfc3339_millis(SystemTime::now())))
}

pub(super) fn signal_child(child: &Child, signal: Signal) -> anyhow::Result<()> {
    let process_id =
        child.id().and_then(|id| Pid::from_raw(id as i32)).context("a child process has ended")?;
    Ok(kill_process(process_id, signal)?)
}

impl Harness {
    /// Runs `step` within the timeout. Meanwhile it restarts the nodes that a fault has made exit.
    pub async fn run_step<T>(
        &mut self,
        name: &str,
        step: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        self.run_step_within(self.options.timeout, name, step).await
    }

    pub async fn run_step_within<T>(
        &mut self,
        step_timeout: Duration,
        name: &str,
        step: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let (mut step, start_time) = (std::pin::pin!(step), Instant::now());
        while start_time.elapsed() < step_timeout {
            self.nodes.collect_exits()?;
            self.nodes.start_all_nodes()?;
            if let Ok(result) = timeout(POLL_INTERVAL, &mut step).await {
                return result.with_context(|| format!("waiting for {name} failed"));
            }
        }
        let status = timeout(self.transport.config().settings.lease, self.admin.get_status()).await;
        bail!("waiting for {name} timed out (timeout={step_timeout:?}, status={status:?})")
    }

    pub fn get_timeout(&self) -> Duration {
        self.options.timeout
    }

    pub fn list_mount_points(&self) -> Vec<PathBuf> {
        self.nodes
            .list_role(NodeRole::Mount)
            .iter()
            .map(|id| self.nodes.get_node(*id).get_mount_point())
            .collect()
    }

    /// Returns the leader's index.
    pub async fn wait_until_healthy(&mut self) -> anyhow::Result<u32> {
        let (admin, mount_points) = (self.admin.clone(), self.list_mount_points());
        let probe_timeout = self.transport.config().settings.lease / 2;
        self.run_step("a healthy cluster", async {
            for mount_point in mount_points {
                while !is_mounted(&mount_point)? {
                    sleep(POLL_INTERVAL).await;
                }
            }
            // The status must not describe a node's previous process.
            sleep(probe_timeout).await;
            let version = admin.get_status().await?.ledger_version;
            let status = admin.wait_for_status(|status| {
                status.healthy
                    && status.moving_groups == 0
                    && status.stores.iter().all(|store| store.reconciled_version >= version)
            });
            status.await?.leader.context("status names no leader")
        })
        .await
    }

    /// The workload is another process, because a descriptor of a paused mount would block each `exec` here.
    pub fn start_workload(&mut self, arguments: &[&str]) -> anyhow::Result<Child> {
        let history_path = self.options.directory.join(format!("history-{}", self.history_paths.len()));
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["faults", "workload", "--history"]).arg(&history_path).args(self.list_mount_points());
        command
            .arg(format!("--seed={}", self.options.seed))
            .arg(format!("--shared-groups={}", self.options.mount_count));
        self.history_paths.push(history_path);
        Ok(command.args(arguments).kill_on_drop(true).spawn()?)
    }

    fn create_snapshot_load(&mut self) -> anyhow::Result<Option<SnapshotLoad>> {
        if !self.options.has_snapshots {
            return Ok(None);
        }
        let history_path = self.options.directory.join("history-of-snapshots");
        let (history, config_path) =
            (HistoryWriter::create(&history_path)?, self.nodes.cluster.get_config_path());
        self.history_paths.push(history_path);
        Ok(Some(SnapshotLoad::new(self.admin.clone(), history, config_path, &self.options.directory)?))
    }

    pub async fn wait_for_workload(&mut self, mut workload: Child) -> anyhow::Result<()> {
        let status = self.run_step("the workload's end", async { Ok(workload.wait().await?) }).await?;
        ensure!(status.success(), "the workload ended with {status}");
        Ok(())
    }

    /// Sleeps for a random part of `max_lease_count` leases.
    async fn sleep_randomly(&mut self, max_lease_count: f64) {
        sleep(self.transport.config().settings.lease.mul_f64(self.random.random_range(0.0..max_lease_count)))
            .await;
    }

    async fn run_episode(
        &mut self,
        mut faults: Vec<Fault>,
        monitor: &mut ProgressMonitor,
    ) -> anyhow::Result<()> {
        for fault in &mut faults {
            self.sleep_randomly(0.5).await;
            if fault.kind == FaultKind::KillWitnesses {
                fault.nodes = self.choose_two_witnesses().await?;
            }
            print_step(format_args!("start {fault}"))?;
            self.start_fault(fault).await?;
            if fault.kind.must_be_tolerated() {
                let progress = monitor.wait_for_commits(self.options.mount_count as usize);
                let result = timeout(self.options.timeout, progress).await;
                result.with_context(|| format!("a mount made no progress (fault={fault})"))??;
            }
        }
        self.sleep_randomly(2.0).await;
        faults.shuffle(&mut self.random);
        for fault in &faults {
            self.sleep_randomly(0.3).await;
            print_step(format_args!("end   {fault}"))?;
            self.end_fault(fault)?;
        }
        self.revert_fault_requests(&faults).await
    }

    async fn run_episodes(&mut self) -> anyhow::Result<()> {
        self.wait_until_healthy().await?;
        self.check_progress().await?;
        let mut leader_index = self.wait_until_healthy().await?;
        let workload = self.start_workload(&["--rate", &self.options.rate.to_string()])?;
        let history_path = self.history_paths[0].clone();
        let open_history = async {
            while !history_path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
                sleep(POLL_INTERVAL).await;
            }
            HistoryReader::open(&history_path)
        };
        let reader = self.run_step("the workload's start", open_history).await?;
        let mut monitor = ProgressMonitor { reader, outstanding_requests: BTreeMap::new() };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let snapshot_task =
            self.create_snapshot_load()?.map(|load| tokio::spawn(load.run_until(stop_receiver)));
        let mut schedule =
            Schedule::new(self.options.seed, self.nodes.ids.clone(), self.options.fault_kinds.clone());
        let mut remaining_count = self.options.fault_count;
        loop {
            let progress = monitor.wait_for_commits(self.options.mount_count as usize);
            let result = self.run_step("progress on every mount", progress).await;
            result.with_context(|| format!("outstanding_requests={:?}", monitor.outstanding_requests))?;
            print_step(format_args!(
                "healthy (leader=server-{leader_index}, remaining_faults={remaining_count})"
            ))?;
            if remaining_count == 0 {
                break;
            }
            let faults = schedule.draw_episode(leader_index, remaining_count);
            remaining_count -= faults.len();
            self.run_episode(faults, &mut monitor).await?;
            leader_index = self.wait_until_healthy().await?;
        }
        drop(stop_sender);
        if let Some(task) = snapshot_task {
            self.snapshots = Some(self.run_step("the last snapshot", async { task.await? }).await?);
        }
        signal_child(&workload, Signal::TERM)?;
        self.wait_for_workload(workload).await
    }
}

pub async fn run_harness(mut options: HarnessOptions) -> anyhow::Result<()> {
    let is_possible = |kind: &FaultKind| match kind {
        FaultKind::DrainStore | FaultKind::KillWitnesses => options.store_count > 3,
        FaultKind::RestartWithoutServer => options.server_count > 3,
        _ => true,
    };
    ensure!(
        options.fault_kinds.iter().all(is_possible),
        "drain-store and kill-witnesses need four stores, and restart-without-server four servers (stores={}, servers={})",
        options.store_count,
        options.server_count
    );
    if options.fault_kinds.is_empty() {
        options.fault_kinds = FaultKind::value_variants().iter().copied().filter(is_possible).collect();
    }
    let HarnessOptions { seed, fault_count, .. } = options;
    let nodes = options.create_nodes()?;
    let transport =
        Transport::for_system(ClusterConfig::load(&nodes.cluster.get_config_path(), &[])?, Role::Admin)?;
    let mut harness = Harness {
        admin: Arc::new(AdminClient::new(transport.clone(), options.timeout)),
        random: SmallRng::seed_from_u64(!seed),
        packet_drops: Vec::new(),
        snapshots: None,
        history_paths: Vec::new(),
        options,
        nodes,
        transport,
    };
    print_step(format_args!("starting (seed={seed})"))?;
    let result = async {
        harness.run_episodes().await?;
        harness.run_final_checks().await
    }
    .await
    .with_context(|| format!("run failed (seed={seed})"));

    // The history may explain a failure, so it is checked in any case.
    let nodes = &harness.nodes;
    let log_paths: Vec<_> =
        nodes.list_role(NodeRole::Server).iter().map(|id| nodes.get_node(*id).get_log_path()).collect();
    let report = check_files(&harness.history_paths, &log_paths, Duration::ZERO);
    report.iter().try_for_each(print_line)?;
    result?;
    ensure!(report?.is_clean(), "the history violates a promise (seed={seed})");
    print_line(format_args!("passed (seed={seed}, fault_count={fault_count})"))
}
