//! The client processes that may have uncommitted changes. A fenced one can return at any time and replay them, but only while
//! it supports the cluster's version.
//!
//! A process is recorded under its last client id, until it closes, exits or is evicted, or the record of its fence expires.
//! Its [`FencedHoldings`] move to each new id with it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use logmerge_format::{ClientId, FieldSince, InodeNumber, Version};
use logmerge_rpc::messages::{FenceRecord, ProcessIdentity, RejoinDecision};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Output};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientProcess {
    pub name: Arc<str>,
    /// The newest version that the process supports.
    pub max_version: Version,
    /// See [`ProcessIdentity::nonce`].
    #[serde(with = "FieldSince::<6>")]
    nonce: Option<u64>,
    /// The id under which the process was fenced, until it reports the end of its rejoin.
    #[serde(with = "FieldSince::<6>")]
    fenced_id: Option<ClientId>,
    /// Of its host, if `name` identifies the host.
    #[serde(with = "FieldSince::<6>")]
    boot_id: Option<u128>,
}

pub(crate) type ClientProcesses = OrdMap<ClientId, ClientProcess>;

/// What a process keeps from just before its fence until the end of its rejoin.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FencedHoldings {
    /// The id of its latest fence.
    pub fenced_id: ClientId,
    /// Of the command that has recorded them. It identifies them.
    pub raft_index: u64,
    /// How long each leader keeps them.
    pub duration: Duration,
    /// Includes the number of each inode that it has open. No orphan among them is deleted.
    pub inodes: Arc<RangeInclusiveSet<u64>>,
}

/// By the last client id of each process.
pub type HoldingsTable = OrdMap<ClientId, FencedHoldings>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProcessCommand {
    /// Precedes the fence of `client_id`, and adds to the holdings from its process's earlier fences. If `inodes` is `None`, it
    /// may have any existing inode open.
    RecordHoldings { client_id: ClientId, duration: Duration, inodes: Option<Vec<RangeInclusive<u64>>> },
    /// Removes the holdings of `client_id` if they are those of `raft_index`.
    ExpireHoldings { client_id: ClientId, raft_index: u64 },
    /// Clears the `inodes` of all holdings.
    ReleaseInodes,
    /// The client has finished its replay, and the shards know its open inodes.
    FinishRejoin(ClientId),
    /// Also evicts those of [`ClusterState::list_rebooted_clients`] that are fenced.
    SetBootId { client_id: ClientId, boot_id: u128 },
}

impl ClusterState {
    pub(crate) fn register_process(
        &mut self,
        name: &str,
        lease: Duration,
        ProcessIdentity { previous_client_id, max_version, nonce }: ProcessIdentity,
    ) -> Result<Output, String> {
        // The process has not received the answer to this registration.
        let unanswered_id = nonce.and_then(|_| {
            let mut later = self.client_processes.range(previous_client_id.unwrap_or_default()..);
            later.find(|(id, process)| process.nonce == nonce && Some(**id) != previous_client_id)
        });
        let unanswered_id = unanswered_id.map(|(id, _)| *id);
        if let Some(client_id) = unanswered_id.filter(|id| self.is_registered(*id)) {
            return Ok(Output::AlreadyRegistered(client_id));
        }
        let client_id = self.register_client(name, lease)?;
        let mut boot_id = None;
        for earlier_id in previous_client_id.into_iter().chain(unanswered_id) {
            boot_id =
                self.client_processes.remove(&earlier_id).and_then(|process| process.boot_id).or(boot_id);
            if let Some(holdings) = self.fenced_holdings.remove(&earlier_id) {
                self.add_holdings(client_id, holdings);
            }
        }
        let name = self.limits.truncate_client_name(name).into();
        let fenced_id = previous_client_id.filter(|_| nonce.is_some());
        self.client_processes
            .insert(client_id, ClientProcess { name, max_version, nonce, fenced_id, boot_id });
        Ok(Output::Registered(client_id))
    }

    pub(crate) fn remove_process(&mut self, client_id: ClientId) {
        self.client_processes.remove(&client_id);
        self.fenced_holdings.remove(&client_id);
    }

    /// An evicted process replays nothing, but keeps its open files. Returns its earlier id, if it may still rejoin from that.
    pub(crate) fn evict_process(&mut self, client_id: ClientId) -> Option<ClientId> {
        self.client_processes.remove(&client_id)?.fenced_id
    }

    pub(crate) fn evict_all_processes(&mut self) {
        for client_id in Vec::from_iter(self.client_processes.keys().copied()) {
            self.evict_process(client_id);
        }
    }

    fn add_holdings(&mut self, client_id: ClientId, mut holdings: FencedHoldings) {
        if let Some(earlier) = self.fenced_holdings.remove(&client_id) {
            Arc::make_mut(&mut holdings.inodes).extend(earlier.inodes.iter().cloned());
        }
        self.fenced_holdings.insert(client_id, holdings);
    }

    fn record_holdings(
        &mut self,
        client_id: ClientId,
        duration: Duration,
        inodes: Option<Vec<RangeInclusive<u64>>>,
    ) {
        let all_inodes = 0..=InodeNumber::new(self.last_inode_group(), u16::MAX).0;
        let ranges = inodes.unwrap_or_else(|| vec![all_inodes]).into_iter().filter(|range| !range.is_empty());
        let holdings = FencedHoldings {
            fenced_id: client_id,
            raft_index: self.applied_index,
            duration,
            inodes: Arc::new(ranges.collect()),
        };
        self.add_holdings(client_id, holdings);
    }

    pub(crate) fn apply_process_command(&mut self, command: ProcessCommand) {
        match command {
            ProcessCommand::RecordHoldings { client_id, duration, inodes } => {
                // A process that has closed or exited keeps nothing.
                if self.client_processes.contains_key(&client_id) || self.is_evicted(client_id) {
                    self.record_holdings(client_id, duration, inodes);
                }
            }
            ProcessCommand::ExpireHoldings { client_id, raft_index } => {
                if self.fenced_holdings.get(&client_id).is_some_and(|held| held.raft_index == raft_index) {
                    self.fenced_holdings.remove(&client_id);
                }
            }
            ProcessCommand::ReleaseInodes => {
                let release = |(id, held): (&ClientId, &FencedHoldings)| {
                    (*id, FencedHoldings { inodes: Arc::default(), ..*held })
                };
                self.fenced_holdings = self.fenced_holdings.iter().map(release).collect();
            }
            ProcessCommand::SetBootId { client_id, boot_id } => {
                if let Some(process) = self.client_processes.get_mut(&client_id) {
                    process.boot_id = Some(boot_id);
                }
                for rebooted_id in self.list_rebooted_clients(client_id) {
                    if !self.is_registered(rebooted_id) {
                        self.evict_client(rebooted_id);
                    }
                }
            }
            ProcessCommand::FinishRejoin(client_id) => {
                if let Some(process) = self.client_processes.get_mut(&client_id) {
                    process.fenced_id = None;
                }
                // Holdings of `client_id` itself are for a fence that follows.
                if self.fenced_holdings.get(&client_id).is_some_and(|held| held.fenced_id != client_id) {
                    self.fenced_holdings.remove(&client_id);
                }
            }
        }
    }

    /// For the processes that were fenced before [`Version::FENCED_HOLDINGS`].
    pub(crate) fn record_unknown_holdings(&mut self) {
        /// The longest pause of the sweeps in the earlier versions, at the default lease.
        const DURATION: Duration = Duration::from_secs(180);
        for client_id in Vec::from_iter(self.list_fenced_processes().map(|(client_id, _)| client_id)) {
            self.record_holdings(client_id, DURATION, None);
        }
    }

    pub fn fenced_holdings(&self) -> &HoldingsTable {
        &self.fenced_holdings
    }

    /// Whether a `FinishRejoin` of `client_id` would change anything.
    pub fn is_rejoining(&self, client_id: ClientId) -> bool {
        self.client_processes.get(&client_id).is_some_and(|process| process.fenced_id.is_some())
            || self.fenced_holdings.get(&client_id).is_some_and(|held| held.fenced_id != client_id)
    }

    /// Whether a process that has not finished its rejoin may have `inode` open.
    pub fn is_inode_protected(&self, inode: InodeNumber) -> bool {
        self.fenced_holdings.values().any(|holdings| holdings.inodes.contains(&inode.0))
    }

    /// For a process that returns after the fence of `fenced_id`. The caller checks whether a rollback has kept its position.
    pub fn decide_rejoin(&self, fenced_id: ClientId) -> RejoinDecision {
        match self.get_fence_record(fenced_id) {
            _ if self.precedes_discard(fenced_id) => RejoinDecision::LostCommits,
            _ if fenced_id.0 <= self.id_floor => RejoinDecision::Rollback,
            FenceRecord::Expired { .. } => RejoinDecision::Replay,
            FenceRecord::Evicted { .. } | FenceRecord::Forgotten => RejoinDecision::NoReplay,
        }
    }

    pub fn needs_boot_id(&self, client_id: ClientId) -> bool {
        self.client_processes.get(&client_id).is_some_and(|process| process.boot_id.is_none())
    }

    /// The earlier processes that have the name of `client_id`, and another boot id.
    pub fn list_rebooted_clients(&self, client_id: ClientId) -> Vec<ClientId> {
        let Some(ClientProcess { name, boot_id: Some(boot_id), .. }) = self.client_processes.get(&client_id)
        else {
            return Vec::new();
        };
        let is_rebooted =
            |other: &ClientProcess| other.boot_id.is_some_and(|id| id != *boot_id) && other.name == *name;
        self.client_processes
            .range(..client_id)
            .filter(|(_, other)| is_rebooted(other))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Yields the fenced processes, and those that have returned but not finished their rejoin.
    pub fn list_processes_with_pending_replay(&self) -> impl Iterator<Item = (ClientId, &ClientProcess)> {
        (self.client_processes.iter())
            .map(|(client_id, process)| (*client_id, process))
            .filter(|(client_id, process)| process.fenced_id.is_some() || !self.is_registered(*client_id))
    }

    /// Yields the fenced clients that may return with uncommitted changes.
    pub fn list_fenced_processes(&self) -> impl Iterator<Item = (ClientId, &ClientProcess)> {
        (self.client_processes.iter())
            .map(|(client_id, process)| (*client_id, process))
            .filter(|(client_id, _)| !self.is_registered(*client_id))
    }
}
