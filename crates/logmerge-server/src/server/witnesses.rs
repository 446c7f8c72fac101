//! The leader's side of the stores' memory of the log.
//!
//! The **witnesses** are the stores of the first placement group. A commit or a segment allocation is acknowledged only when a majority of them
//! has recorded its position, and a new generation serves only when its log accounts for the records of a majority. So
//! servers on old disks cannot lose an acknowledged commit unnoticed.
//!
//! The leader sends each witness a record as soon as a commit waits. Every store also asks for one periodically, which
//! counts too, so that the leader need not be able to connect to it.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use logmerge_format::StoreId;
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{RaftPosition, WitnessRecord, WitnessReport, WitnessRequest};
use logmerge_rpc::{RpcClient, Service, Transport};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::ClusterState;

#[derive(Clone, PartialEq)]
struct WitnessSet {
    addresses: BTreeMap<StoreId, Option<String>>,
    /// Of the whole cluster.
    store_count: usize,
}

impl WitnessSet {
    fn new(state: &ClusterState) -> Self {
        let map = state.cluster_map();
        let store_ids = map.groups.iter().take(1).flat_map(|group| &group.stores);
        let addresses = store_ids.map(|store_id| (*store_id, map.store_addresses.get(store_id).cloned()));
        Self { addresses: addresses.collect(), store_count: map.store_addresses.len() }
    }
}

pub(crate) struct Witnesses {
    transport: Transport,
    pub leadership: Leadership<ClusterState>,
    set: Mutex<WitnessSet>,
    /// The latest record of each store that the log accounts for.
    positions: Mutex<BTreeMap<StoreId, RaftPosition>>,
    /// What a majority of the witnesses has recorded. `None` until enough have answered: see [`can_verify_log`].
    majority_position: watch::Sender<Option<RaftPosition>>,
    /// The latest position that a commit waits for.
    required_position: watch::Sender<RaftPosition>,
}

fn raise_value<T: Ord + Copy>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| std::mem::replace(current, value.max(*current)) < value);
}

/// `positions` has `None` for a witness that has not answered, and the default for one without a record. The latter may have lost
/// its disk, so it counts only if all have answered, or if most have no record, as in a new cluster.
fn can_verify_log(positions: &[Option<RaftPosition>]) -> bool {
    let answer_count = positions.iter().flatten().count();
    let empty_count = positions.iter().filter(|position| **position == Some(RaftPosition::default())).count();
    answer_count == positions.len() || empty_count.max(answer_count - empty_count) > positions.len() / 2
}

impl Witnesses {
    pub(super) fn new(transport: Transport, leadership: Leadership<ClusterState>) -> Self {
        Self {
            set: Mutex::new(leadership.read(WitnessSet::new)),
            transport,
            leadership,
            positions: Mutex::default(),
            majority_position: watch::Sender::default(),
            required_position: watch::Sender::default(),
        }
    }

    /// Returns when a majority of the witnesses has recorded every entry that was applied before the call.
    pub async fn wait_until_recorded(&self) -> Result<(), NotLeader> {
        let (position, _) = self.leadership.get_applied_position().await?;
        raise_value(&self.required_position, position);
        tokio::select! {
            biased;
            () = self.wait_for_majority(position) => Ok(()),
            () = self.leadership.wait_for_end() => Err(NotLeader),
        }
    }

    /// Returns when this leader has compared the log with enough witnesses.
    pub(super) async fn wait_for_verification(&self) {
        let store_ids = Vec::from_iter(self.set.lock().addresses.keys().map(|store_id| store_id.0));
        tracing::info!(?store_ids, "waiting for the log positions of a majority of these stores");
        self.wait_for_majority(RaftPosition::default()).await;
    }

    async fn wait_for_majority(&self, position: RaftPosition) {
        let mut changes = self.majority_position.subscribe();
        changes.wait_for(|recorded| *recorded >= Some(position)).await.expect("self owns the sender");
    }

    /// Returns what a majority has recorded, if a caller waits for more.
    pub(super) fn get_insufficient_position(&self) -> Option<RaftPosition> {
        let position = self.majority_position.borrow().unwrap_or_default();
        (position < *self.required_position.borrow()).then_some(position)
    }

    pub(super) fn has_store_answered(&self, store_id: StoreId) -> bool {
        self.positions.lock().contains_key(&store_id)
    }

    /// Counts the store's `record`, or stops every server if the log lacks its entry.
    pub(super) async fn check_record(
        &self,
        store_id: StoreId,
        record: Option<WitnessRecord>,
    ) -> Result<(), NotLeader> {
        self.leadership.check_witness_record(record).await?;
        self.update_position(store_id, record.map(|record| record.position).unwrap_or_default());
        Ok(())
    }

    /// The generation must have been verified.
    pub async fn create_record(&self) -> Result<WitnessRecord, NotLeader> {
        let store_count = self.set.lock().store_count;
        self.leadership.create_witness_record(store_count).await
    }

    fn update_position(&self, store_id: StoreId, position: RaftPosition) {
        let (set, mut positions) = (self.set.lock(), self.positions.lock());
        let current = positions.entry(store_id).or_default();
        *current = position.max(*current);
        let mut recorded =
            Vec::from_iter(set.addresses.keys().map(|store_id| positions.get(store_id).copied()));
        if !can_verify_log(&recorded) {
            return;
        }
        recorded.sort_unstable();
        raise_value(
            &self.majority_position,
            recorded.into_iter().rev().nth(set.addresses.len() / 2).flatten(),
        );
    }

    /// Keeps the records of the current witnesses up to date until the term ends.
    pub(super) async fn maintain_records(&self) -> Result<(), NotLeader> {
        loop {
            let set = self.set.lock().clone();
            let updates = set
                .addresses
                .iter()
                .filter_map(|(store_id, address)| Some(self.maintain_record(*store_id, address.as_ref()?)));
            let wait_for_change = async {
                while *self.set.lock() == set {
                    sleep(self.transport.environment().settings.get_retry_base() / 100).await;
                    let current_set = self.leadership.read_async(WitnessSet::new).await;
                    *self.set.lock() = current_set;
                }
            };
            tokio::select! {
                biased;
                Err(error) = try_join_all(updates) => return Err(error),
                () = wait_for_change => {}
            }
        }
    }

    /// Makes the stores that cannot connect to this server accept the writes of its generation, which must have been verified.
    pub(super) async fn announce_generation(&self) -> Result<(), NotLeader> {
        let addresses = self.leadership.read(|state| state.cluster_map().store_addresses.clone());
        let announcements =
            addresses.iter().map(|(id, address)| self.announce_generation_to_store(*id, address));
        try_join_all(announcements).await.map(drop)
    }

    /// Returns when the store has accepted the generation, or no longer has `address`.
    async fn announce_generation_to_store(
        &self,
        store_id: StoreId,
        address: &String,
    ) -> Result<(), NotLeader> {
        let lease = self.transport.environment().settings.lease;
        let client = RpcClient::<_, WitnessReport>::new(self.transport.clone(), address, Service::Witness);
        while self
            .leadership
            .read(|state| state.cluster_map().store_addresses.get(&store_id) == Some(address))
        {
            // A store that can connect has asked for the generation by then.
            sleep(lease / 5).await;
            if self.leadership.is_store_address_unconfirmed(store_id, address)? {
                continue;
            }
            let result = client.call(&WitnessRequest::GetReport, lease).await;
            let Some(report) = result.ok().filter(|report| report.store_id == store_id) else { continue };
            if report.accepted_nonce == self.leadership.generation_nonce() {
                break;
            }
            self.check_record(store_id, report.record).await?;
            let request = WitnessRequest::AcceptGeneration {
                expected: report.record,
                record: self.create_record().await?,
                generations: self.leadership.list_served_generations().await,
            };
            _ = client.call(&request, lease).await;
        }
        Ok(())
    }

    async fn maintain_record(&self, store_id: StoreId, address: &str) -> Result<(), NotLeader> {
        let lease = self.transport.environment().settings.lease;
        let client = RpcClient::<_, WitnessReport>::new(self.transport.clone(), address, Service::Witness);
        let (mut request, mut required_position) =
            (WitnessRequest::GetReport, self.required_position.subscribe());
        while self.leadership.is_store_address_unconfirmed(store_id, address)? {
            sleep(lease / 100).await;
        }
        loop {
            let Some(report) =
                client.call(&request, lease).await.ok().filter(|report| report.store_id == store_id)
            else {
                sleep(self.transport.environment().settings.get_retry_base() / 100).await;
                continue;
            };
            let position = report.record.map(|record| record.position).unwrap_or_default();
            match request {
                WitnessRequest::ReplaceRecord { record, .. }
                    if report
                        .record
                        .is_some_and(|stored| stored.generation_nonce == record.generation_nonce)
                        && position >= record.position =>
                {
                    self.update_position(store_id, position);
                }
                // The store's write has failed.
                WitnessRequest::ReplaceRecord { expected, .. } if report.record == expected => {
                    sleep(lease / 20).await
                }
                _ => self.check_record(store_id, report.record).await?,
            }
            required_position.wait_for(|required| *required > position).await.expect("self owns the sender");
            request = WitnessRequest::ReplaceRecord {
                expected: report.record,
                record: self.create_record().await?,
            };
        }
    }
}
