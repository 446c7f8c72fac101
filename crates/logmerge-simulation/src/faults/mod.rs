//! Injects faults that overlap each other and end by themselves.
//!
//! Any number of nodes may be down, paused or partitioned. Stored data is damaged only within the tolerated limits:
//! on a minority of the servers and on one store, until the status shows that the node has caught up.
//!
//! Most faults start a random number of task polls after a server event, and target a node that takes part in it.
//! Over many seeds that puts a fault between any two steps of a commit, cut, task, splice, retirement and free.

mod fences;
mod network;
mod process;
mod upgrade;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use logmerge_rpc::messages::{ClusterStatus, StoreMembership};
use logmerge_runtime::simulated::DiskImage;
use logmerge_testkit::{NodeId, Scheduler, TestCluster};
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use crate::clients::Clients;
use crate::options::choose_value;
use crate::{History, LEASE, Random};

const TRIGGER_EVENTS: [&str; 11] = [
    "shard_map",
    "commit",
    "commit",
    "cut",
    "plan",
    "attempt",
    "attempt",
    "attempt_completed",
    "splice",
    "retire",
    "free",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultKind {
    /// `SIGKILL`: peers see resets, and unsynced writes survive.
    Kill,
    /// The host falls silent, and unsynced writes are lost.
    PowerLoss,
    /// A power loss of every host.
    ClusterPowerLoss,
    /// All servers, or all stores, stop one after another and return in another order, one with a damaged disk. Those
    /// that stopped first have missed writes.
    StaggeredOutage,
    /// Many cuts accumulate, which makes large rounds and intermediate trees.
    MergePause,
    Pause,
    Isolation,
    /// Between the target and some other hosts.
    Partition,
    /// The target and one client reach only each other, so a shard keeps granting locks after it has moved.
    IsolationWithClient,
    OneWayPartition,
    /// The target's requests arrive, and its connections are reset before the replies do.
    LostReplies,
    /// One link after another stalls briefly, so that streams overtake each other and servers lag without losing their shards.
    StalledLinks,
    /// The clients' connections are reset many times, so that reports race with commits, releases and each other.
    RepeatedResets,
    ClockJump,
    /// A client is cut off until it is fenced, and another fault hits its replay.
    InterruptedReplay,
    /// A client with an open intent segment is killed, and another fault hits its seal.
    InterruptedSeal,
    /// `clients evict`.
    Eviction,
    /// A shard server passes its shards on, exits, and later joins again.
    ShardServerDrain,
    /// A store is drained, and made active again before or after its groups have moved.
    StoreDrain,
    /// A power loss of two witnesses, for longer than their replacement takes.
    WitnessOutage,
    /// A power loss of all servers, of which one returns only after the others have formed a generation.
    RestartWithoutServer,
    SlowDisk,
    /// The disk fails from one of its next operations on, such as the sync of a write. A power loss follows.
    FailingDisk,
    /// One sync fails. The process then restarts, with the pages that were not written still cached.
    FailedWriteback,
    FullDisk,
    Corruption,
    OldDisk,
    EmptyDisk,
}

impl FaultKind {
    /// A repeated kind is more frequent.
    const CHOICES: [Self; 27] = [
        Self::Kill,
        Self::Kill,
        Self::PowerLoss,
        Self::PowerLoss,
        Self::ClusterPowerLoss,
        Self::Pause,
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::IsolationWithClient,
        Self::OneWayPartition,
        Self::LostReplies,
        Self::RepeatedResets,
        Self::StalledLinks,
        Self::StalledLinks,
        Self::ClockJump,
        Self::InterruptedReplay,
        Self::Eviction,
        Self::StaggeredOutage,
        Self::MergePause,
        Self::SlowDisk,
        Self::FailingDisk,
        Self::FailedWriteback,
        Self::FullDisk,
        Self::Corruption,
        Self::OldDisk,
        Self::EmptyDisk,
    ];

    fn needs_disk(self) -> bool {
        self >= Self::SlowDisk
    }

    fn damages_data(self) -> bool {
        self >= Self::Corruption
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Node(NodeId),
    Client(usize),
}

impl Target {
    fn to_host(self) -> String {
        match self {
            Self::Node(node) => node.to_host(),
            Self::Client(index) => Clients::format_host(index),
        }
    }

    fn has_disk(self) -> bool {
        matches!(self, Self::Node(NodeId::Server(_) | NodeId::Store(_)))
    }
}

#[derive(Clone, Copy, Debug)]
struct Fault {
    kind: FaultKind,
    target: Target,
    duration: Duration,
}

pub(crate) struct FaultInjector<'a> {
    scheduler: &'a Scheduler,
    cluster: &'a TestCluster,
    clients: &'a Clients<'a>,
    history: &'a History,
    targets: Vec<Target>,
    /// Stopped or paused, or about to be.
    reserved_targets: RefCell<BTreeSet<Target>>,
    damaged_nodes: RefCell<BTreeSet<NodeId>>,
    old_disks: RefCell<BTreeMap<NodeId, DiskImage>>,
    fault_counts: RefCell<BTreeMap<FaultKind, u64>>,
}

/// The number of polls is log-uniform, so that a fault can fall between any two steps that follow an event.
pub(crate) async fn wait_for_random_polls(scheduler: &Scheduler, random: &mut Random) {
    let max_poll_count = 1 << random.random_range(0..10);
    scheduler.wait_for_polls(random.random_range(0..max_poll_count)).await;
}

fn has_caught_up(status: &ClusterStatus, node: NodeId) -> bool {
    match node {
        NodeId::Server(index) => status.servers[index as usize].caught_up,
        NodeId::Store(index) => {
            status.stores[index as usize].caught_up && status.pending_intent_logs.is_empty()
        }
        NodeId::Worker(_) | NodeId::ShardServer(_) => true,
    }
}

impl<'a> FaultInjector<'a> {
    pub fn new(
        scheduler: &'a Scheduler,
        cluster: &'a TestCluster,
        clients: &'a Clients<'a>,
        history: &'a History,
    ) -> Self {
        let nodes = cluster.list_nodes().into_iter();
        Self {
            scheduler,
            cluster,
            clients,
            history,
            targets: nodes
                .clone()
                .map(Target::Node)
                .chain((0..clients.get_count()).map(Target::Client))
                .collect(),
            reserved_targets: RefCell::default(),
            damaged_nodes: RefCell::default(),
            old_disks: RefCell::new(nodes.map(|node| (node, cluster.get_disk(node).take_image())).collect()),
            fault_counts: RefCell::default(),
        }
    }

    /// Starts faults for `duration`. Returns their numbers when all have ended.
    pub async fn inject_faults(&self, duration: Duration, random: &mut Random) -> BTreeMap<FaultKind, u64> {
        // A seed that uses few kinds repeats and combines them more often.
        let kind_count = choose_value(random, &[3, 6, FaultKind::CHOICES.len()]);
        let mut kinds: Vec<_> = FaultKind::CHOICES.sample(random, kind_count).copied().collect();
        kinds.extend(self.may_move_groups().then_some(FaultKind::StoreDrain));
        kinds.extend(
            self.targets
                .contains(&Target::Node(NodeId::ShardServer(0)))
                .then_some(FaultKind::ShardServerDrain),
        );
        kinds.extend((self.cluster.config().stores.len() > 3).then_some(FaultKind::WitnessOutage));
        kinds.extend((self.cluster.config().servers.len() > 3).then_some(FaultKind::RestartWithoutServer));
        if random.random_bool(0.25) {
            // Several clients then replay at once.
            kinds.extend(vec![FaultKind::InterruptedReplay; kinds.len()]);
        }
        if random.random_bool(0.25) {
            kinds.extend(vec![FaultKind::InterruptedSeal; kinds.len() / 2]);
        }
        let max_interval = LEASE / choose_value(random, &[2, 4, 8]);
        let end_time = self.scheduler.get_time() + duration;
        let faults = futures::stream::unfold(random, async |random| {
            let fault = self.wait_for_next_fault(choose_value(random, &kinds), max_interval, random).await;
            (self.scheduler.get_time() < end_time).then(|| ((fault, Random::from_rng(random)), random))
        });
        faults
            .for_each_concurrent(None, async |(fault, mut random)| {
                self.inject_fault(fault, &mut random).await
            })
            .await;
        self.fault_counts.take()
    }

    async fn wait_for_next_fault(
        &self,
        kind: FaultKind,
        max_interval: Duration,
        random: &mut Random,
    ) -> Fault {
        let mut event_line = String::new();
        if random.random_bool(0.85) {
            sleep(random.random_range(Duration::ZERO..max_interval)).await;
            if random.random_bool(0.75) {
                let event = self.history.wait_for_event(choose_value(random, &TRIGGER_EVENTS));
                event_line = timeout(LEASE / 2, event).await.unwrap_or_default();
            }
            wait_for_random_polls(self.scheduler, random).await;
        }
        let mut targets = self.targets.clone();
        targets.retain(|target| target.has_disk() || !kind.needs_disk());
        let named_target = targets
            .iter()
            .copied()
            .find(|target| event_line.contains(&format!(r#""worker":"{}"#, target.to_host())));
        let client = Target::Client(random.random_range(0..self.clients.get_count()));
        let target = (named_target.filter(|_| random.random_bool(0.8)))
            .or(self.cluster.find_leader().map(Target::Node).filter(|_| random.random_bool(0.3)))
            .or(Some(client).filter(|_| !kind.needs_disk() && random.random_bool(0.3)))
            .unwrap_or(choose_value(random, &targets));
        // A fault longer than the lease gets a client fenced and an attempt expired.
        let duration = if random.random_bool(if target.has_disk() { 0.15 } else { 0.5 }) {
            random.random_range(LEASE..LEASE * 2)
        } else {
            random.random_range(LEASE / 4..LEASE / 2) / choose_value(random, &[1, 1, 10])
        };
        Fault { kind, target, duration }
    }

    fn record_fault(&self, fault: Fault) {
        tracing::info!(?fault, "injecting a fault");
        *self.fault_counts.borrow_mut().entry(fault.kind).or_default() += 1;
    }

    async fn inject_fault(&self, fault: Fault, random: &mut Random) {
        use FaultKind::*;
        let Fault { kind, target, duration } = fault;
        if let Target::Node(node) = choose_value(random, &self.targets)
            && !self.damaged_nodes.borrow().contains(&node)
        {
            self.old_disks.borrow_mut().insert(node, self.cluster.get_disk(node).take_image());
        }
        match (kind, target) {
            (Isolation | IsolationWithClient | Partition | OneWayPartition | LostReplies, _) => {
                self.record_fault(fault);
                self.partition_network(fault, random).await;
            }
            (RepeatedResets, _) => {
                self.record_fault(fault);
                self.reset_client_connections(duration, random).await;
            }
            (StalledLinks, _) => {
                self.record_fault(fault);
                self.stall_links(random).await;
            }
            (ClockJump, _) => {
                self.record_fault(fault);
                let clock = self.cluster.network().get_clock(&target.to_host());
                clock.jump_wall_time(choose_value(random, &[-86_400, -2, 2, 86_400]) * 1_000_000_000);
                // A client's host may be suspended. A server's monotonic clock must keep its rate.
                if matches!(target, Target::Client(_)) {
                    clock.jump_monotonic_time(duration);
                }
            }
            (InterruptedReplay, _) => Box::pin(self.interrupt_replay(fault, random)).await,
            (InterruptedSeal, _) => Box::pin(self.interrupt_seal(fault, random)).await,
            (Eviction, _) => {
                self.record_fault(fault);
                self.evict_client(random).await;
            }
            (StoreDrain, _) => {
                let store_index = random.random_range(0..self.cluster.config().stores.len() as u32);
                if self.cluster.set_store_membership(store_index, StoreMembership::Draining).await.is_ok() {
                    self.record_fault(Fault { target: Target::Node(NodeId::Store(store_index)), ..fault });
                    sleep(duration).await;
                }
                // A refusal may answer the repeat of a request that was applied.
                self.cluster
                    .set_store_membership(store_index, StoreMembership::Active)
                    .await
                    .expect("activate");
            }
            (ShardServerDrain, _) => {
                let node = NodeId::ShardServer(0);
                if self.reserved_targets.borrow_mut().insert(Target::Node(node)) {
                    self.record_fault(Fault { target: Target::Node(node), ..fault });
                    self.cluster.drain_shard_server(0).await;
                    sleep(duration).await;
                    self.cluster.start_node(node).await;
                    self.reserved_targets.borrow_mut().remove(&Target::Node(node));
                }
            }
            (MergePause, _) => {
                self.record_fault(fault);
                self.cluster.set_merge_paused(true).await;
                for _ in 0..random.random_range(5..30) {
                    sleep(LEASE / 20).await;
                    self.cluster.finalize_trees().await;
                }
                self.cluster.set_merge_paused(false).await;
            }
            (StaggeredOutage, _) => {
                self.record_fault(fault);
                Box::pin(self.inject_staggered_outage(random)).await;
            }
            (SlowDisk, Target::Node(node)) => {
                self.record_fault(fault);
                self.cluster.get_disk(node).set_latency(Duration::ZERO..=duration / 4);
                sleep(duration).await;
                self.cluster.get_disk(node).set_latency(Duration::ZERO..=Duration::from_millis(2));
            }
            (ClusterPowerLoss, _) => {
                self.record_fault(fault);
                self.restart_processes(self.targets.iter().map(|&target| Fault { target, ..fault })).await;
            }
            (WitnessOutage, _) => {
                let Some(leader) = self.cluster.find_leader() else { return };
                self.record_fault(fault);
                let set = self.cluster.get_server_state(leader).list_witness_sets().remove(0);
                let targets = set.witnesses.sample(random, 2).map(|id| Target::Node(NodeId::Store(id.0)));
                let duration = duration + LEASE / 2;
                self.restart_processes(targets.map(|target| Fault { kind, target, duration })).await;
            }
            (RestartWithoutServer, _) => {
                self.record_fault(fault);
                let server_count = self.cluster.config().servers.len() as u32;
                let late_index = random.random_range(0..server_count);
                let faults = (0..server_count).map(|index| Fault {
                    kind,
                    target: Target::Node(NodeId::Server(index)),
                    duration: if index == late_index { duration + LEASE } else { LEASE / 20 },
                });
                self.restart_processes(faults).await;
            }
            _ if self.reserved_targets.borrow().contains(&target) => {}
            (_, Target::Node(node)) if kind.damages_data() && !self.try_mark_damaged(node) => {}
            _ => {
                self.record_fault(fault);
                self.reserved_targets.borrow_mut().insert(target);
                self.interrupt_process(fault, random).await;
                self.reserved_targets.borrow_mut().remove(&target);
                match (kind, target) {
                    // The status does not show corrupt blocks that scrubbing has yet to find.
                    (Corruption, Target::Node(NodeId::Store(_))) => {}
                    (_, Target::Node(node)) if kind.damages_data() => {
                        timeout(LEASE * 2, self.wait_for_repair(node)).await.ok();
                    }
                    _ => {}
                }
            }
        }
    }

    /// Skips the targets that another fault has stopped.
    async fn restart_processes(&self, faults: impl Iterator<Item = Fault>) {
        let restarts = faults.map(async |fault| {
            if self.reserved_targets.borrow_mut().insert(fault.target) {
                self.restart_process(fault, |_| {}).await;
                self.reserved_targets.borrow_mut().remove(&fault.target);
            }
        });
        join_all(restarts).await;
    }

    async fn inject_staggered_outage(&self, random: &mut Random) {
        let config = self.cluster.config();
        let nodes: Vec<_> = if random.random() {
            (0..config.servers.len() as u32).map(NodeId::Server).collect()
        } else {
            (0..config.stores.len() as u32).map(NodeId::Store).collect()
        };
        let damaged_node = choose_value(random, &nodes);
        let damage_kind = choose_value(random, &[FaultKind::OldDisk, FaultKind::EmptyDisk]);
        let outages = nodes.into_iter().map(|node| {
            let mut random = Random::from_rng(random);
            async move {
                sleep(random.random_range(Duration::ZERO..LEASE / 4)).await;
                let kind = if node == damaged_node { damage_kind } else { FaultKind::PowerLoss };
                let duration = random.random_range(LEASE / 20..LEASE / 2);
                self.inject_fault(Fault { kind, target: Target::Node(node), duration }, &mut random).await;
            }
        });
        join_all(outages).await;
    }

    /// A replica that is being filled counts as its group's one damaged store.
    fn may_move_groups(&self) -> bool {
        let config = self.cluster.config();
        config.stores.len() > 3 && config.settings.store_failure_timeout <= LEASE
    }

    /// Returns false if damage to `node` would exceed the tolerated limits.
    fn try_mark_damaged(&self, node: NodeId) -> bool {
        let mut damaged_nodes = self.damaged_nodes.borrow_mut();
        let is_server = |node: &NodeId| matches!(node, NodeId::Server(_));
        let limit = if is_server(&node) {
            (self.cluster.config().servers.len() - 1) / 2
        } else {
            usize::from(!self.may_move_groups())
        };
        damaged_nodes.iter().filter(|other| is_server(other) == is_server(&node)).count() < limit
            && damaged_nodes.insert(node)
    }

    /// One status may still describe the node's previous process, so two must agree.
    async fn wait_for_repair(&self, node: NodeId) {
        let mut confirmation_count = 0;
        while confirmation_count < 2 {
            sleep(LEASE / 3).await;
            let is_repaired = has_caught_up(&self.cluster.get_status().await, node);
            confirmation_count = if is_repaired { confirmation_count + 1 } else { 0 };
        }
        self.damaged_nodes.borrow_mut().remove(&node);
    }
}
