//! Decides whether a formation may lose committed entries, and takes the administrator's part in one.
//!
//! The stores are witnesses: each remembers a recent committed position, and when it last reached a leader. A coordinator
//! asks those that are up. The leader of the new generation compares its log with more of them before it serves, and if
//! the log lacks an entry, makes every server wait for a formation again.
//!
//! Over half of the stores record a rollback before it starts. So every later rollback gets a greater generation, and any
//! other log lacks its first entry. They include most of the witnesses, so no other servers can still acknowledge a commit.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use logmerge_format::StoreId;
use logmerge_rpc::messages::{
    RaftPosition, RecordedWitnesses, RecoveryAssessment, RecoveryRefusal, WitnessRecord, WitnessReport,
    WitnessRequest,
};
use logmerge_rpc::{RpcClient, Service};
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::applied_state::AppliedState;
use crate::formation::MIN_SKIPPED_GENERATIONS;
use crate::generations::Generations;
use crate::incarnation::{ProbeRound, StopReason};
use crate::network::{Connection, Request};
use crate::replica::Shared;
use crate::restart_rule::{LogPosition, Phase};
use crate::storage::{LogStore, encode_value};
use crate::types::{EntryData, LeaderId, LogId, RaftId, Report, to_position};
use crate::{Leadership, LogGaps, NotLeader, Replica, ReplicaError, StateMachine};

/// An administrator's request to form a generation without some servers.
pub(crate) struct RecoveryRequest {
    pub lost_server_indexes: Vec<u32>,
    pub confirmation_code: Option<u32>,
    /// The request fails after a timeout from this time.
    progress_time: Mutex<Instant>,
}

impl RecoveryRequest {
    pub fn record_progress(&self) {
        *self.progress_time.lock() = Instant::now();
    }
}

#[derive(Default)]
pub(crate) struct RecoveryState {
    /// Owned by the call of [`Replica::recover`], so that cancelling the call withdraws it.
    request: Mutex<Weak<RecoveryRequest>>,
    /// Of the stores that have contacted this server, which its configuration need not list.
    store_addresses: Mutex<BTreeMap<StoreId, String>>,
    /// The latest record whose entry a leader was found to lack.
    pub missing_entry: Mutex<Option<WitnessRecord>>,
    /// Since when the servers that answer have had a spare disk and no quorum.
    spare_disk_time: Mutex<Option<Instant>>,
}

impl RecoveryState {
    pub fn get_request(&self) -> Option<Arc<RecoveryRequest>> {
        self.request.lock().upgrade()
    }

    /// Returns whether the servers that are missing from `round`, the latest one, are to be left out of a formation.
    pub fn should_omit_servers(&self, round: &ProbeRound, delay: Duration) -> bool {
        let can_omit = round.can_omit_servers(|id| id.server_index);
        let mut start_time = self.spare_disk_time.lock();
        *start_time = can_omit.then(|| start_time.unwrap_or_else(Instant::now));
        start_time.is_some_and(|time| time.elapsed() >= delay)
    }
}

/// Describes a whole log, unapplied entries included.
#[derive(Clone)]
pub(crate) struct LogSummary {
    pub generations: Generations,
    pub voter_sets: Vec<BTreeSet<RaftId>>,
    /// The index of each leader's last entry, unless it has been purged.
    last_indexes: BTreeMap<LeaderId, u64>,
}

impl LogSummary {
    pub fn new<S>(applied: &AppliedState<S>, log: &LogStore) -> Self {
        let (mut generations, mut previous) = (applied.generations.clone(), applied.meta.last_log_id);
        let mut voter_sets = applied.meta.last_membership.get_joint_config().clone();
        for entry in log.list_entries_from(previous.next_index()) {
            generations.record_entry(previous.replace(entry.log_id), &entry);
            if let EntryPayload::Membership(membership) = entry.payload {
                voter_sets.clone_from(membership.get_joint_config());
            }
        }
        Self { generations, voter_sets, last_indexes: log.list_last_indexes() }
    }

    /// Whether this log may lack entries of the log in `report`, which it would overwrite.
    pub fn may_lack_entries(&self, report: &Report) -> bool {
        report.last_entry.is_some_and(|log_id| self.last_indexes.get(&log_id.leader_id) < Some(&log_id.index))
    }
}

/// The answers of the stores that are up.
pub(crate) struct WitnessRound {
    reports: Vec<WitnessReport>,
    /// Those of `reports`, and the one that has stopped a leader.
    records: Vec<WitnessRecord>,
    store_count: usize,
    majority_count: usize,
}

impl WitnessRound {
    pub fn has_majority(&self) -> bool {
        self.reports.len() >= self.majority_count
    }

    /// Returns the report of a store that reaches a leader.
    pub fn find_leader(&self, lease: Duration) -> Option<&WitnessReport> {
        self.reports.iter().find(|report| report.has_leader(lease))
    }

    /// Returns a record of a history from which the log has diverged, if the log has served since. Both histories have
    /// then issued the same block ids, which a rollback does not undo.
    fn find_diverged_record(&self, log: &Generations, last_position: RaftPosition) -> Option<WitnessRecord> {
        let is_missing = |record: &WitnessRecord| log.lacks_entry(last_position, record);
        let served_generations = Vec::from_iter(self.reports.iter().filter_map(|report| {
            let record =
                report.record.filter(|record| !is_missing(record) && record.generation_nonce != 0)?;
            let generation = record.position.generation();
            (log.get_nonce(generation) == record.generation_nonce).then_some(generation)
        }));
        let last_served_generation = *served_generations.iter().max()?;
        self.records.iter().copied().filter(is_missing).find(|record| {
            let generation = record.position.generation();
            match generation.checked_sub(last_served_generation) {
                None => true,
                Some(0) => log.has_other_nonce(generation, record.generation_nonce),
                // A generation that continued this log would have reached a majority with its first commit.
                Some(1..MIN_SKIPPED_GENERATIONS) => served_generations.len() >= self.majority_count,
                // The announcement of an interrupted rollback.
                Some(_) => false,
            }
        })
    }

    pub fn get_last_generation(&self) -> u32 {
        self.records.iter().max().map_or(0, |record| record.position.generation())
    }
}

fn list_missing_witnesses(reports: &[WitnessReport]) -> Vec<StoreId> {
    let answers = Vec::from_iter(reports.iter().map(|report| (report.store_id, &report.witnesses)));
    RecordedWitnesses::list_missing_witnesses(&answers)
}

fn create_error(cause: impl Display) -> ReplicaError {
    ReplicaError::new("recover", cause)
}

impl<S: StateMachine> Shared<S> {
    fn list_store_addresses(&self) -> BTreeSet<String> {
        let configured_addresses = self.peers.transport.config().stores.iter().map(|store| &store.address);
        configured_addresses.chain(self.recovery.store_addresses.lock().values()).cloned().collect()
    }

    /// Whether this server's log, although the most recent, lacks the stores' latest entry, and a majority of
    /// the servers has that entry. The log then belongs to a history that a restore of the other disks has abandoned.
    pub async fn is_log_abandoned(&self, assessment: &RecoveryAssessment, witnesses: &WitnessRound) -> bool {
        let Some(record) =
            assessment.missing_entry.filter(|record| Some(record) == witnesses.records.iter().max())
        else {
            return false;
        };
        let checks = self
            .create_connections()
            .into_iter()
            .map(|mut connection| async move { connection.execute(&Request::CheckEntry(record)).await });
        witnesses.has_majority()
            && join_all(checks).await.into_iter().flatten().count() > self.identity.server_count as usize / 2
    }

    async fn call_witnesses(&self, request: WitnessRequest, timeout: Duration) -> Vec<WitnessReport> {
        let (transport, request) = (&self.peers.transport, &request);
        let queries = self.list_store_addresses().into_iter().map(|address| async move {
            let client = RpcClient::<_, WitnessReport>::new(transport.clone(), address, Service::Witness);
            let report = client.call(request, timeout).await.ok()?;
            Some((report.store_id, report))
        });
        // Two addresses may lead to one store.
        BTreeMap::from_iter(join_all(queries).await.into_iter().flatten()).into_values().collect()
    }

    pub async fn query_witnesses(&self) -> WitnessRound {
        let reports = self.call_witnesses(WitnessRequest::GetReport, self.peers.timeouts.leader_lease).await;
        let records = Vec::from_iter(
            reports.iter().filter_map(|report| report.record).chain(*self.recovery.missing_entry.lock()),
        );
        let configured_count = self.list_store_addresses().len();
        let store_count = records.iter().max().map_or(configured_count, |record| record.store_count as usize);
        WitnessRound {
            reports,
            records,
            store_count,
            majority_count: configured_count.min(store_count / 2 + 1),
        }
    }

    /// Returns whether over half of the stores, and of the witnesses, have recorded the rollback that starts with the entry `log_id`.
    pub async fn announce_rollback(&self, log_id: LogId, log: &LogSummary, witnesses: &WitnessRound) -> bool {
        let nonce = log_id.leader_id.node_id.nonce;
        let record = self.create_record(to_position(Some(log_id)), nonce, witnesses.store_count);
        let request = WitnessRequest::AcceptRollback { record, generations: log.generations.served.clone() };
        let mut reports = self.call_witnesses(request, self.peers.timeouts.election).await;
        reports.retain(|report| report.record == Some(record));
        reports.len() >= witnesses.majority_count && list_missing_witnesses(&reports).is_empty()
    }

    fn create_record(
        &self,
        position: RaftPosition,
        generation_nonce: u64,
        store_count: usize,
    ) -> WitnessRecord {
        let time_nanos = self.peers.transport.environment().clock.get_wall_time_nanos();
        let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(time_nanos);
        WitnessRecord { position, generation_nonce, time, store_count: store_count as u32 }
    }

    /// This server has the most recent log of `round`.
    pub fn assess_formation(
        &self,
        round: &ProbeRound,
        log: &LogSummary,
        witnesses: &WitnessRound,
    ) -> RecoveryAssessment {
        let own_report = round.find_most_recent().expect("this server has a log");
        let last_position = to_position(own_report.last_entry);
        let lost_indexes = self.list_unreachable_servers(round);
        let missing_entry = witnesses
            .records
            .iter()
            .copied()
            .filter(|record| log.generations.lacks_entry(last_position, record))
            .max();
        let is_rollback =
            missing_entry.is_some() || !round.has_disk_majority(&log.voter_sets, |id| id.server_index);

        let overwritten_count = round.reports.iter().filter(|report| log.may_lack_entries(report)).count();
        let may_overwrite_commits =
            overwritten_count > if log.generations.needs_verification { 0 } else { round.server_count / 2 };
        // Servers that have lost most stores can no longer serve, so a rollback overrides no working cluster.
        let required_count = if is_rollback || may_overwrite_commits {
            witnesses.majority_count
        } else {
            witnesses.majority_count.min(usize::from(!lost_indexes.is_empty()))
        };
        let (answer_count, lease) =
            (witnesses.reports.len(), self.peers.transport.environment().settings.lease);
        let missing_witnesses = list_missing_witnesses(&witnesses.reports);
        let refusal = match witnesses.find_leader(lease) {
            Some(report) if is_rollback => Some(RecoveryRefusal::ServingLeader { store_id: report.store_id }),
            _ if answer_count < required_count => {
                Some(RecoveryRefusal::TooFewStores { answer_count, required_count })
            }
            _ if is_rollback && !missing_witnesses.is_empty() => {
                Some(RecoveryRefusal::TooFewWitnesses(missing_witnesses))
            }
            _ => witnesses.find_diverged_record(&log.generations, last_position).map(|record| {
                let report = witnesses.reports.iter().find(|report| report.record == Some(record));
                RecoveryRefusal::DivergedStore { store_id: report.map(|report| report.store_id) }
            }),
        };

        let mut encoded_loss = Vec::new();
        let missing_position = missing_entry.map(|record| record.position);
        encode_value(
            &(self.identity.cluster_id, lost_indexes, last_position, missing_position),
            &mut encoded_loss,
        );
        let code = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &encoded_loss) as u32;
        RecoveryAssessment {
            server_index: self.identity.server_index,
            last_position,
            disk_count: round.list_disks().len() as u32,
            missing_entry,
            confirmation_code: is_rollback.then_some(code),
            refusal,
        }
    }

    /// Returns whether the server of `report` has entries that were rolled back. If so, makes it exit with its log intact.
    pub async fn exclude_if_rolled_back(&self, report: &Report, gaps: &LogGaps<RaftPosition>) -> bool {
        let is_rolled_back = gaps.is_rolled_back(to_position(report.last_entry));
        if is_rolled_back && report.phase == Phase::Waiting {
            let request = Request::Stop { target: report.id, reason: StopReason::RolledBack };
            // The next round of probes repeats the request if it fails.
            let _ = Connection::new(&self.peers, report.id.server_index).execute(&request).await;
        }
        is_rolled_back
    }
}

impl<S: StateMachine> Leadership<S> {
    /// Whether `address` is neither in the configuration, nor reported by the store to this process.
    /// The disks may then be a restored copy, whose cluster map names the stores of the original cluster.
    pub fn is_store_address_unconfirmed(&self, store_id: StoreId, address: &str) -> Result<bool, NotLeader> {
        let shared = self.get_shared()?;
        Ok(!shared.peers.transport.is_configured_store_address(store_id.0 as usize, address)
            && shared
                .recovery
                .store_addresses
                .lock()
                .get(&store_id)
                .is_none_or(|reported| reported != address))
    }

    /// Returns the record of the last applied entry. No store may get it while the log needs verification.
    pub async fn create_witness_record(&self, store_count: usize) -> Result<WitnessRecord, NotLeader> {
        let (position, generation_nonce) = self.get_applied_position().await?;
        Ok(self.get_shared()?.create_record(position, generation_nonce, store_count))
    }

    /// Commits that enough stores have passed [`Self::check_witness_record`].
    pub async fn record_verification(&self) -> Result<(), NotLeader> {
        while self.needs_verification() {
            let node = self.get_shared()?.get_incarnation().and_then(|incarnation| incarnation.get_node());
            self.confirm_leadership().await?;
            if node.ok_or(NotLeader)?.raft.client_write(EntryData::Verification).await.is_err() {
                sleep(self.get_shared()?.peers.timeouts.retry_interval).await;
            }
        }
        Ok(())
    }

    /// Whether the log lacks the committed entry of `record`, and no rollback accounts for it.
    pub async fn lacks_entry(&self, record: WitnessRecord) -> Result<bool, NotLeader> {
        self.confirm_leadership().await?;
        let is_missing = self.state().0.read_async(move |applied| {
            applied.generations.lacks_entry(to_position(applied.meta.last_log_id), &record)
        });
        Some(is_missing.await).filter(|_| !self.has_ended()).ok_or(NotLeader)
    }

    /// Whether a rollback has given up the entry at `position`.
    pub async fn is_rolled_back(&self, position: RaftPosition) -> bool {
        self.state().0.read_async(move |applied| applied.generations.gaps.is_rolled_back(position)).await
    }

    /// Succeeds if the log accounts for `record`. Otherwise every server waits for a formation again.
    pub async fn check_witness_record(&self, record: Option<WitnessRecord>) -> Result<(), NotLeader> {
        let shared = self.get_shared()?;
        let incarnation = shared.get_incarnation().ok_or(NotLeader)?;
        let Some(record) = record else { return self.confirm_leadership().await };
        if !self.lacks_entry(record).await? {
            return Ok(());
        }
        let reason = StopReason::MissingEntry(record);
        let live_ids = shared.peers.live_ids.lock().clone();
        let stop_server = async |target: RaftId| {
            Connection::new(&shared.peers, target.server_index)
                .execute(&Request::Stop { target, reason })
                .await
        };
        join_all(live_ids.into_iter().flatten().filter(|id| *id != incarnation.id).map(stop_server)).await;
        incarnation.request_stop(reason);
        Err(NotLeader)
    }
}

impl<S: StateMachine> Replica<S> {
    /// Includes a store in the assessment of formations.
    pub fn set_store_address(&self, store_id: StoreId, address: String) {
        self.get_shared().recovery.store_addresses.lock().insert(store_id, address);
    }

    /// Returns what [`Self::recover`] would lose, or `None` if another server has a more recent log. Fails unless
    /// `lost_server_indexes` are exactly the servers that do not answer. Changes nothing.
    pub async fn assess_recovery(
        &self,
        lost_server_indexes: &[u32],
    ) -> Result<Option<RecoveryAssessment>, ReplicaError> {
        let shared = self.get_shared();
        let incarnation =
            shared.get_incarnation().ok_or_else(|| create_error("the server has not loaded its disk"))?;
        let round = incarnation.probe_servers(&mut shared.create_connections()).await;
        let mut server_indexes = lost_server_indexes.to_vec();
        server_indexes.sort_unstable();
        server_indexes.dedup();
        let unreachable = shared.list_unreachable_servers(&round);
        if round.can_elect_leader() {
            return Err(create_error("the servers that answer have a quorum, so no recovery is needed"));
        } else if server_indexes != unreachable {
            return Err(create_error(format_args!(
                "the lost servers must be those that do not answer (lost={server_indexes:?}, unreachable={unreachable:?})"
            )));
        }
        match round.find_most_recent() {
            None => Err(create_error("every server that answers has an empty data directory")),
            Some(report) if report.id != incarnation.id => Ok(None),
            Some(_) => {
                let witnesses = shared.query_witnesses().await;
                Ok(Some(shared.assess_formation(&round, &incarnation.summarize_log(), &witnesses)))
            }
        }
    }

    /// Lets the servers elect a leader without `lost_server_indexes`, while this call runs on each of them. A rollback
    /// happens only with the `confirmation_code` of its assessment.
    pub async fn recover(
        &self,
        lost_server_indexes: Vec<u32>,
        confirmation_code: Option<u32>,
    ) -> Result<(), ReplicaError> {
        let shared = self.get_shared();
        tracing::warn!(?lost_server_indexes, ?confirmation_code, "recovery requested");
        let request = Arc::new(RecoveryRequest {
            lost_server_indexes,
            confirmation_code,
            progress_time: Instant::now().into(),
        });
        *shared.recovery.request.lock() = Arc::downgrade(&request);
        // Long enough to load a large checkpoint again.
        let timeout = shared.peers.timeouts.election * 64;
        let mut connections = shared.create_connections();
        while request.progress_time.lock().elapsed() < timeout {
            if let Some(incarnation) = shared.get_incarnation() {
                let round = incarnation.probe_servers(&mut connections).await;
                if round.can_elect_leader() {
                    return Ok(());
                }
                // The coordinator's call decides the outcome, and its failure cancels this one.
                if round.find_most_recent().is_some_and(|report| report.id != incarnation.id) {
                    request.record_progress();
                }
            }
            sleep(shared.peers.timeouts.retry_interval).await;
        }
        Err(create_error("the remaining servers have formed no quorum; check their logs and retry"))
    }
}
