//! Draws *episodes*: sets of faults that overlap in time. The cluster recovers fully between two episodes.

use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::network::PacketDrop;
use super::nodes::NodeId;
use crate::local_cluster::NodeRole;

const SERVICE_ROLES: [NodeRole; 2] = [NodeRole::Server, NodeRole::Store];
const MAX_EPISODE_FAULTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    /// SIGKILL, which also loses the node's unsynced writes
    Kill,
    /// The same for every node of one role
    KillRole,
    /// The same for every node
    KillAll,
    /// SIGTERM
    Terminate,
    /// SIGSTOP
    Pause,
    /// Packets between two sets of nodes are lost
    Partition,
    /// The same in one direction
    OneWayPartition,
    /// Requests arrive, and their replies are lost
    LostReplies,
    /// A node's wall clock jumps by up to five days
    ClockJump,
    /// Writes to a data directory fail with ENOSPC
    FullDisk,
    /// Bytes of blocks, Raft entries or checkpoints change
    Corruption,
    /// A node restarts on an earlier copy of its data directory
    OldDisk,
    /// A node restarts on an empty data directory
    EmptyDisk,
    /// Some servers or stores die before the others. They restart first, with one more on an empty data directory
    OutdatedMajority,
    /// Merging is paused, so that the backlog grows to its limits
    MergePause,
    /// A store's replicas move to the other stores, and back. Needs four stores
    DrainStore,
    /// An administrator evicts a client
    EvictClient,
    /// A mount is paused past its lease, and again while it replays its uncommitted operations
    InterruptedReplay,
    /// Two witnesses die, and every mount must commit meanwhile. Needs four stores
    KillWitnesses,
    /// All servers die, and every mount must commit while one stays down. Needs four servers
    RestartWithoutServer,
}

impl FaultKind {
    fn destroys_data(self) -> bool {
        matches!(self, Self::Corruption | Self::OldDisk | Self::EmptyDisk | Self::OutdatedMajority)
    }

    /// Such a fault is alone in its episode, and ends only after every mount has made progress.
    pub fn must_be_tolerated(self) -> bool {
        matches!(self, Self::KillWitnesses | Self::RestartWithoutServer)
    }

    pub fn needs_leader(self) -> bool {
        matches!(self, Self::MergePause | Self::DrainStore | Self::EvictClient)
    }

    /// Kinds with many variants are drawn more often.
    fn get_weight(&self) -> u32 {
        if matches!(self, Self::Kill | Self::Pause | Self::Partition | Self::OneWayPartition) { 3 } else { 1 }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: Vec<NodeId>,
    pub packet_drops: Vec<PacketDrop>,
}

impl Fault {
    /// A cluster tolerates the loss of one server's and one store's data, and may refuse a second drain.
    fn conflicts_with(&self, other: &Self) -> bool {
        [self.kind, other.kind] == [FaultKind::DrainStore; 2]
            || self.kind.must_be_tolerated()
            || other.kind.must_be_tolerated()
            || self.kind.destroys_data()
                && other.kind.destroys_data()
                && self.nodes[0].role == other.nodes[0].role
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.packet_drops.first() {
            Some(drop) => {
                write!(formatter, "{:?} from {:?} to {:?}", self.kind, drop.sources, drop.destinations)
            }
            None => write!(formatter, "{:?} {:?}", self.kind, self.nodes),
        }
    }
}

pub struct Schedule {
    random: SmallRng,
    nodes: Vec<NodeId>,
    kinds: Vec<FaultKind>,
}

impl Schedule {
    pub fn new(seed: u64, nodes: Vec<NodeId>, kinds: Vec<FaultKind>) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), nodes, kinds }
    }

    pub fn draw_episode(&mut self, leader_index: u32, max_fault_count: usize) -> Vec<Fault> {
        let mut faults: Vec<Fault> = Vec::new();
        for _ in 0..self.random.random_range(1..=MAX_EPISODE_FAULTS).min(max_fault_count) {
            let fault = self.draw_fault(leader_index);
            if !faults.iter().any(|other| fault.conflicts_with(other)) {
                faults.push(fault);
            }
        }
        faults.sort_by_key(|fault| !fault.kind.needs_leader());
        faults
    }

    fn list_nodes(&self, predicate: impl FnMut(&NodeId) -> bool) -> Vec<NodeId> {
        self.nodes.iter().copied().filter(predicate).collect()
    }

    fn draw_fault(&mut self, leader_index: u32) -> Fault {
        let kind =
            *self.kinds.choose_weighted(&mut self.random, FaultKind::get_weight).expect("kinds is not empty");
        let roles: &[_] = match kind {
            FaultKind::DrainStore => &[NodeRole::Store],
            FaultKind::RestartWithoutServer => &[NodeRole::Server],
            FaultKind::InterruptedReplay => &[NodeRole::Mount],
            FaultKind::FullDisk | FaultKind::LostReplies => &SERVICE_ROLES,
            _ if kind.destroys_data() => &SERVICE_ROLES,
            _ if self.random.random_bool(0.25) => &[NodeRole::Mount],
            _ => &NodeRole::ALL,
        };
        let candidates = self.list_nodes(|node| roles.contains(&node.role));
        let mut node =
            *candidates.choose(&mut self.random).expect("a cluster has servers, stores and mounts");
        if node.role == NodeRole::Server && self.random.random_bool(0.4) {
            node.index = leader_index;
        }
        let (nodes, packet_drops) = match kind {
            FaultKind::KillAll => (self.nodes.clone(), Vec::new()),
            FaultKind::KillRole => (self.list_nodes(|other| other.role == node.role), Vec::new()),
            FaultKind::OutdatedMajority => {
                let mut nodes = self.list_nodes(|other| other.role == node.role);
                nodes.shuffle(&mut self.random);
                (nodes, Vec::new())
            }
            FaultKind::MergePause | FaultKind::EvictClient | FaultKind::KillWitnesses => {
                (Vec::new(), Vec::new())
            }
            FaultKind::Partition | FaultKind::OneWayPartition | FaultKind::LostReplies => {
                (Vec::new(), self.draw_packet_drops(kind, node))
            }
            _ => (vec![node], Vec::new()),
        };
        Fault { kind, nodes, packet_drops }
    }

    fn draw_packet_drops(&mut self, kind: FaultKind, node: NodeId) -> Vec<PacketDrop> {
        let mut sources = vec![node];
        let mut destinations = self.list_nodes(|other| *other != node);
        match self.random.random_range(0..6) {
            0 => destinations.retain(|other| other.role == NodeRole::Server),
            1 => destinations.retain(|other| other.role == NodeRole::Store),
            2 | 3 => {
                let count = self.random.random_range(1..destinations.len());
                sources.extend(destinations.sample(&mut self.random, count));
                destinations.retain(|other| !sources.contains(other));
            }
            _ => {}
        }
        let is_replies_only = kind == FaultKind::LostReplies;
        let mut drops = vec![
            PacketDrop { sources: sources.clone(), destinations: destinations.clone(), is_replies_only },
            PacketDrop { sources: destinations, destinations: sources, is_replies_only },
        ];
        match kind {
            FaultKind::LostReplies => drops.truncate(1),
            FaultKind::OneWayPartition => drop(drops.remove(self.random.random_range(0..2))),
            _ => {}
        }
        drops
    }
}
