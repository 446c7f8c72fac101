//! The requests of a shard host to the leader and to other hosts.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use logmerge_format::{ClientId, KeyRange, VariantSince};
use logmerge_rpc::messages::{
    ClientReport, ContendedDirectory, HostId, RaftPosition, ShardId, ShardKeys, View,
};
use logmerge_rpc::{RpcClient, Service};
use logmerge_state::{IndexPage, PageRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::coordinator::ShardCoordinator;
use super::item_handover::ItemHandover;
use super::load::LoadReport;
use super::openable_inodes::{OpenableInodes, OpenableInodesRequest};
use super::witnessed_position::WitnessedPosition;
use crate::server::ServerContext;

pub(super) const REPORTS_PER_LEASE: u32 = 50;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ShardReport {
    pub shard_id: ShardId,
    pub is_recovering: bool,
    pub load: LoadReport,
    /// The clients that a request waits for, each with the age of the oldest wait.
    pub awaited_clients: Vec<(ClientId, Duration)>,
    /// The same for background requests, and for the deletion of an inode that a client has open.
    pub background_awaited_clients: Vec<(ClientId, Duration)>,
    /// The clients that have violated the protocol.
    pub evicted_ids: Vec<ClientId>,
    pub contended_directories: Vec<ContendedDirectory>,
}

/// What some clients may hold in a shard that has stopped.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Handover {
    /// Includes the commits of the locks that they have released.
    pub raft_index: u64,
    pub reports: Vec<(ClientId, ClientReport)>,
}

/// Refused unless the leader's map has the shard on that host, which shows that both follow one history.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ViewRequest {
    pub shard_id: ShardId,
    pub host_id: HostId,
    pub min_index: u64,
    pub ranges: Vec<KeyRange>,
    pub max_name_count: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum LeaderRequest {
    Report {
        host_id: HostId,
        applied_index: u64,
        shards: Vec<ShardReport>,
    },
    GetReadIndex,
    GetView(ViewRequest),
    GetIndexPage(PageRequest),
    /// An applied index, and a position that includes it.
    #[serde(with = "VariantSince::<6>")]
    WaitForWitnesses((u64, RaftPosition)),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ControlRequest {
    Leader(LeaderRequest),
    GetHandover {
        shard_id: ShardId,
        map_index: u64,
        client_ids: Vec<ClientId>,
    },
    GetCachedItems {
        shard_id: ShardId,
        map_index: u64,
        keys: ShardKeys,
    },
    #[serde(with = "VariantSince::<6>")]
    GetOpenableInodes(OpenableInodesRequest),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ControlResponse {
    /// The server is not the leader, or does not have the shard.
    Unavailable,
    Done,
    /// Includes every commit that was acknowledged before the request.
    ReadIndex(u64),
    Handover(Handover),
    View(View),
    IndexPage(IndexPage),
    CachedItems(ItemHandover),
    #[serde(with = "VariantSince::<6>")]
    OpenableInodes(OpenableInodes),
    #[serde(with = "VariantSince::<6>")]
    WitnessedPosition(RaftPosition),
}

pub(super) type ControlClient = RpcClient<ControlRequest, ControlResponse>;

/// A host's way to the current leader's coordinator.
pub(super) struct LeaderClient {
    /// By server index.
    /// Reports have their own connections, whose tasks run on the thread that sends them.
    voters: Vec<[ControlClient; 2]>,
    pub leader_index: watch::Sender<Option<u32>>,
    pub local_coordinator: Mutex<Weak<ShardCoordinator>>,
    pub witnessed_position: WitnessedPosition,
    lease: Duration,
    started_read_count: AtomicU64,
    /// The number of the last answered request for a read index, and its answer.
    last_read: tokio::sync::Mutex<(u64, u64)>,
}

impl LeaderClient {
    pub fn new(ServerContext { transport, .. }: &ServerContext) -> Self {
        let create_client =
            |address| [(); 2].map(|()| RpcClient::new(transport.clone(), address, Service::ShardControl));
        Self {
            voters: transport.server_addresses().iter().map(create_client).collect(),
            leader_index: watch::Sender::new(None),
            local_coordinator: Mutex::default(),
            witnessed_position: WitnessedPosition::default(),
            lease: transport.environment().settings.lease,
            started_read_count: AtomicU64::new(0),
            last_read: Default::default(),
        }
    }

    pub fn get_local_coordinator(&self) -> Option<Arc<ShardCoordinator>> {
        self.local_coordinator.lock().upgrade().filter(|coordinator| !coordinator.has_ended())
    }

    pub async fn call_leader(&self, request: LeaderRequest) -> ControlResponse {
        if let Some(coordinator) = self.get_local_coordinator() {
            return coordinator.handle_request(request).await;
        }
        let mut leader_changes = self.leader_index.subscribe();
        let Some(leader_index) = *leader_changes.borrow_and_update() else {
            return ControlResponse::Unavailable;
        };
        let client =
            &self.voters[leader_index as usize][usize::from(matches!(request, LeaderRequest::Report { .. }))];
        let request = ControlRequest::Leader(request);
        tokio::select! {
            biased;
            result = client.call(&request, self.lease / 4) => {
                result.unwrap_or(ControlResponse::Unavailable)
            }
            _ = leader_changes.changed() => ControlResponse::Unavailable,
        }
    }

    pub async fn wait_before_retry(&self) {
        tokio::time::sleep(self.lease / 200).await;
    }

    /// Returns an index that includes every commit acknowledged before this call. Concurrent calls share one request.
    pub async fn fetch_read_index(&self) -> u64 {
        let earlier_count = self.started_read_count.load(Ordering::SeqCst);
        let mut last_read = self.last_read.lock().await;
        while last_read.0 <= earlier_count {
            let number = self.started_read_count.fetch_add(1, Ordering::SeqCst) + 1;
            match self.call_leader(LeaderRequest::GetReadIndex).await {
                ControlResponse::ReadIndex(read_index) => *last_read = (number, read_index),
                _ => self.wait_before_retry().await,
            }
        }
        last_read.1
    }
}
