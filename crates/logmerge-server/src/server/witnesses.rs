//! The leader's side of the stores' memory of the log.
//!
//! A commit or a segment allocation is acknowledged only when a quorum of stores has recorded its position, and a new
//! generation serves only when its log accounts for the records of another quorum: see [`WitnessSet`]. So servers on old
//! disks cannot lose an acknowledged commit unnoticed. The locks of a commit pass to another client only then too.
//!
//! The leader sends each witness a record as soon as a commit waits. Every store also asks for one periodically, which
//! counts too, so that the leader need not be able to connect to it.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use logmerge_format::{StoreId, Version};
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{RaftPosition, WitnessLists, WitnessRecord, WitnessReport, WitnessRequest};
use logmerge_rpc::{RpcClient, Service, Transport};
use logmerge_state::{ClusterState, Command, Output, WitnessSet};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

/// The part of the replicated state that decides where records go.
#[derive(Clone, PartialEq)]
struct Configuration {
    sets: Vec<WitnessSet>,
    /// Of the stores that the leader asks for their records.
    addresses: BTreeMap<StoreId, String>,
    /// Of the whole cluster.
    store_count: usize,
}

impl Configuration {
    fn new(state: &ClusterState, needs_verification: bool) -> Self {
        let (map, sets) = (state.cluster_map(), state.list_witness_sets());
        let store_ids = sets
            .iter()
            .flat_map(|set| set.witnesses.iter().chain(set.stores.iter().filter(|_| needs_verification)));
        let addresses =
            store_ids.filter_map(|id| Some((*id, map.store_addresses.get(id)?.clone()))).collect();
        Self { sets, addresses, store_count: map.store_addresses.len() }
    }
}

#[derive(Default)]
struct StorePositions {
    /// The latest record of each store that the log accounts for.
    all: BTreeMap<StoreId, RaftPosition>,
    /// Those above `recorded_position`, so that a commit's cost does not grow with the number of stores.
    above_quorum: BTreeMap<StoreId, RaftPosition>,
}

pub(crate) struct Witnesses {
    transport: Transport,
    pub leadership: Leadership<ClusterState>,
    configuration: watch::Sender<Configuration>,
    /// The last sets that this leader has proposed. `configuration` has them only some time after their entry.
    proposed_sets: Mutex<Option<Vec<WitnessSet>>>,
    positions: Mutex<StorePositions>,
    /// Whether enough stores have answered to verify the log.
    is_log_verified: watch::Sender<bool>,
    /// What a quorum of each set has recorded.
    recorded_position: watch::Sender<RaftPosition>,
    /// The latest position that a commit waits for.
    required_position: watch::Sender<RaftPosition>,
}

fn raise_value<T: Ord + Copy>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| std::mem::replace(current, value.max(*current)) < value);
}

impl Witnesses {
    pub(super) fn new(transport: Transport, leadership: Leadership<ClusterState>) -> Self {
        let needs_verification = leadership.needs_verification();
        Self {
            configuration: watch::Sender::new(
                leadership.read(|state| Configuration::new(state, needs_verification)),
            ),
            transport,
            leadership,
            proposed_sets: Mutex::default(),
            positions: Mutex::default(),
            is_log_verified: watch::Sender::new(!needs_verification),
            recorded_position: watch::Sender::default(),
            required_position: watch::Sender::default(),
        }
    }

    /// Returns when a quorum has recorded every entry that was applied before the call.
    pub async fn wait_until_recorded(&self) -> Result<(), NotLeader> {
        self.wait_for_recorded_position(None).await.map(drop)
    }

    /// Like [`Self::wait_until_recorded`], but only for the entries up to `max_position`. Returns what a quorum has recorded.
    pub async fn wait_for_recorded_position(
        &self,
        max_position: Option<RaftPosition>,
    ) -> Result<RaftPosition, NotLeader> {
        let (applied_position, _) = self.leadership.get_applied_position().await?;
        let position = applied_position.min(max_position.unwrap_or(applied_position));
        raise_value(&self.required_position, position);
        let mut changes = self.recorded_position.subscribe();
        tokio::select! {
            biased;
            recorded = changes.wait_for(|recorded| *recorded >= position) => Ok(*recorded.expect("self owns the sender")),
            () = self.leadership.wait_for_end() => Err(NotLeader),
        }
    }

    /// Returns when this leader has compared the log with enough stores.
    pub(super) async fn wait_for_verification(&self) {
        let witnesses = self.list_witnesses();
        tracing::info!(?witnesses, "waiting for the log positions of most witnesses, and of most stores");
        self.is_log_verified
            .subscribe()
            .wait_for(|&is_verified| is_verified)
            .await
            .expect("self owns the sender");
    }

    /// Returns what a quorum has recorded, if a caller waits for more.
    pub(super) fn get_insufficient_position(&self) -> Option<RaftPosition> {
        let position = *self.recorded_position.borrow();
        (position < self.get_required_position()).then_some(position)
    }

    pub(super) fn get_required_position(&self) -> RaftPosition {
        *self.required_position.borrow()
    }

    pub(super) fn list_positions(&self) -> BTreeMap<StoreId, RaftPosition> {
        self.positions.lock().all.clone()
    }

    pub(super) fn list_sets(&self) -> Vec<WitnessSet> {
        self.configuration.borrow().sets.clone()
    }

    fn list_witnesses(&self) -> Vec<StoreId> {
        self.list_sets().into_iter().flat_map(|set| set.witnesses).collect()
    }

    /// Returns when acknowledgements wait for the quorums of `sets`.
    pub(super) async fn replace_sets(&self, sets: Vec<WitnessSet>) -> Result<(), NotLeader> {
        *self.proposed_sets.lock() = Some(sets.clone());
        let output = self.leadership.propose(Command::SetWitnessSets(sets.clone())).await?;
        assert_eq!(output, Output::Done, "the witness sets are invalid");
        let mut changes = self.configuration.subscribe();
        changes.wait_for(|configuration| configuration.sets == sets).await.expect("self owns the sender");
        Ok(())
    }

    pub(super) fn has_store_answered(&self, store_id: StoreId) -> bool {
        self.positions.lock().all.contains_key(&store_id)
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
        let store_count = self.configuration.borrow().store_count;
        self.leadership.create_witness_record(store_count).await
    }

    /// Like [`Self::create_record`]. Also returns the witnesses of the record's entry, or later ones.
    pub(super) async fn create_store_record(&self) -> Result<(WitnessRecord, WitnessLists), NotLeader> {
        let record = self.create_record().await?;
        if self.leadership.version() < Version::RECORDED_WITNESSES {
            return Ok((record, Vec::new()));
        }
        let (proposed_sets, configuration) = (self.proposed_sets.lock(), self.configuration.borrow());
        let sets = proposed_sets.as_ref().unwrap_or(&configuration.sets);
        Ok((record, sets.iter().map(|set| set.witnesses.clone()).collect()))
    }

    fn update_position(&self, store_id: StoreId, position: RaftPosition) {
        let mut positions = self.positions.lock();
        let current = positions.all.entry(store_id).or_default();
        *current = position.max(*current);
        let position = *current;
        if position > *self.recorded_position.borrow() {
            positions.above_quorum.insert(store_id, position);
        }
        self.evaluate_quorums(&mut positions);
    }

    fn evaluate_quorums(&self, positions: &mut StorePositions) {
        let sets = &self.configuration.borrow().sets;
        if !*self.is_log_verified.borrow() && sets.iter().all(|set| set.can_verify_log(&positions.all)) {
            self.is_log_verified.send_replace(true);
        }
        let recorded_positions = sets.iter().map(|set| set.find_recorded_position(&positions.above_quorum));
        if let Some(recorded) = recorded_positions.min().flatten() {
            raise_value(&self.recorded_position, recorded);
            positions.above_quorum.retain(|_, position| *position > recorded);
        }
    }

    /// Keeps the records of the current witnesses up to date until the term ends.
    pub(super) async fn maintain_records(&self) -> Result<(), NotLeader> {
        loop {
            let addresses = self.configuration.borrow().addresses.clone();
            let updates =
                addresses.iter().map(|(store_id, address)| self.maintain_record(*store_id, address));
            let wait_for_change = async {
                while self.configuration.borrow().addresses == addresses {
                    sleep(self.transport.environment().settings.get_retry_base() / 100).await;
                    self.update_configuration().await;
                }
            };
            tokio::select! {
                biased;
                Err(error) = try_join_all(updates) => return Err(error),
                () = wait_for_change => {}
            }
        }
    }

    async fn update_configuration(&self) {
        let needs_verification = !*self.is_log_verified.borrow();
        let read_configuration = move |state: &ClusterState| Configuration::new(state, needs_verification);
        self.configuration.send_replace(self.leadership.read_async(read_configuration).await);
        self.evaluate_quorums(&mut self.positions.lock());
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
            if !self.is_own_store(store_id, address, &client).await? {
                continue;
            }
            let result = client.call(&WitnessRequest::GetReport, lease).await;
            let Some(report) = result.ok().filter(|report| report.store_id == store_id) else { continue };
            if report.accepted_nonce == self.leadership.generation_nonce() {
                break;
            }
            self.check_record(store_id, report.record).await?;
            let (record, witness_lists) = self.create_store_record().await?;
            let request = WitnessRequest::AcceptGeneration {
                expected: report.record,
                record,
                witness_lists,
                generations: self.leadership.list_served_generations().await,
            };
            _ = client.call(&request, lease).await;
        }
        Ok(())
    }

    /// The map of a restored copy names the stores of the original cluster, which must get no record from it. But a copy forms its
    /// own generation, so a store whose record is of this one is this cluster's.
    async fn is_own_store(
        &self,
        store_id: StoreId,
        address: &str,
        client: &RpcClient<WitnessRequest, WitnessReport>,
    ) -> Result<bool, NotLeader> {
        if !self.leadership.is_store_address_unconfirmed(store_id, address)? {
            return Ok(true);
        }
        let report =
            client.call(&WitnessRequest::GetReport, self.transport.environment().settings.lease / 20).await;
        let record =
            report.ok().filter(|report| report.store_id == store_id).and_then(|report| report.record);
        Ok(record.is_some_and(|record| record.generation_nonce == self.leadership.generation_nonce()))
    }

    async fn maintain_record(&self, store_id: StoreId, address: &str) -> Result<(), NotLeader> {
        let lease = self.transport.environment().settings.lease;
        let client = RpcClient::<_, WitnessReport>::new(self.transport.clone(), address, Service::Witness);
        let (mut request, mut required_position) =
            (WitnessRequest::GetReport, self.required_position.subscribe());
        while !self.is_own_store(store_id, address, &client).await? {
            sleep(lease / 20).await;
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
            let (record, witness_lists) = self.create_store_record().await?;
            request = WitnessRequest::ReplaceRecord { expected: report.record, record, witness_lists };
        }
    }
}
