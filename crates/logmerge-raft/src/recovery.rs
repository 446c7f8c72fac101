//! Decides whether a formation may lose committed entries, and takes the administrator's part in one.
//!
//! The stores are witnesses: each remembers a recent committed position, and when it last reached a leader. A coordinator
//! asks those that are up. A store that was down shows its position to the leader before it registers, and if the log
//! lacks that entry, the leader makes every server wait for a formation again.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::{Arc, Weak};

use futures::future::join_all;
use logmerge_rpc::messages::{
    RaftPosition, RecoveryAssessment, RecoveryRefusal, WitnessRecord, WitnessReport,
};
use logmerge_rpc::{RpcClient, Service};
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::applied_state::AppliedState;
use crate::incarnation::{ProbeRound, StopReason};
use crate::network::{Connection, Request};
use crate::replica::Shared;
use crate::restart_rule::Phase;
use crate::storage::{LogStore, encode_value};
use crate::types::{Entry, EntryData, LogId, RaftId, Report, to_position};
use crate::{LogGaps, NotLeader, Replica, ReplicaError, StateMachine};

/// An administrator's request to form a generation without some servers.
pub(crate) struct RecoveryRequest {
    pub lost_server_indexes: Vec<u32>,
    pub confirmation_code: Option<u32>,
}

#[derive(Default)]
pub(crate) struct RecoveryState {
    /// Owned by the call of [`Replica::recover`], so that cancelling the call withdraws it.
    request: Mutex<Weak<RecoveryRequest>>,
    /// The latest record whose entry a leader was found to lack.
    pub missing_entry: Mutex<Option<WitnessRecord>>,
}

impl RecoveryState {
    pub fn get_request(&self) -> Option<Arc<RecoveryRequest>> {
        self.request.lock().upgrade()
    }
}

pub(crate) fn record_gap(gaps: &mut LogGaps<RaftPosition>, previous: Option<LogId>, entry: &Entry) {
    let is_rollback = matches!(entry.payload, EntryPayload::Normal(EntryData::Recovery { .. }));
    gaps.record_entry(to_position(previous), to_position(Some(entry.log_id)), is_rollback);
}

/// Describes a whole log, unapplied entries included.
#[derive(Clone)]
pub(crate) struct LogSummary {
    pub gaps: LogGaps<RaftPosition>,
    voter_sets: Vec<BTreeSet<RaftId>>,
}

impl LogSummary {
    pub fn new<S>(applied: &AppliedState<S>, log: &LogStore) -> Self {
        let (mut gaps, mut previous) = (applied.gaps.clone(), applied.meta.last_log_id);
        let mut voter_sets = applied.meta.last_membership.get_joint_config().clone();
        for entry in log.list_entries_from(previous.next_index()) {
            record_gap(&mut gaps, previous.replace(entry.log_id), &entry);
            if let EntryPayload::Membership(membership) = entry.payload {
                voter_sets.clone_from(membership.get_joint_config());
            }
        }
        Self { gaps, voter_sets }
    }
}

fn create_error(cause: impl Display) -> ReplicaError {
    ReplicaError::new("recover", cause)
}

impl<S: StateMachine> Shared<S> {
    async fn query_witnesses(&self) -> Vec<WitnessReport> {
        let transport = &self.peers.transport;
        let queries = transport.config().stores.iter().map(|store| async move {
            let client =
                RpcClient::<(), WitnessReport>::new(transport.clone(), &store.address, Service::Witness);
            let report = client.call(&(), self.peers.timeouts.leader_lease).await.ok()?;
            Some((report.store_id, report))
        });
        // Two addresses may lead to one store.
        BTreeMap::from_iter(join_all(queries).await.into_iter().flatten()).into_values().collect()
    }

    /// This server has the most recent log of `round`.
    pub async fn assess_formation(
        &self,
        round: &ProbeRound,
        LogSummary { gaps, voter_sets }: &LogSummary,
    ) -> RecoveryAssessment {
        let transport = &self.peers.transport;
        let last_position = to_position(round.find_most_recent().and_then(|report| report.last_entry));
        let lost_indexes = self.list_unreachable_servers(round);
        let witnesses = self.query_witnesses().await;
        let records =
            witnesses.iter().filter_map(|report| report.record).chain(*self.recovery.missing_entry.lock());
        let missing_entry =
            records.clone().filter(|record| gaps.lacks_entry(last_position, record.position)).max();
        let is_rollback =
            missing_entry.is_some() || !round.has_disk_majority(voter_sets, |id| id.server_index);

        let store_count =
            records.max().map_or(transport.config().stores.len(), |record| record.store_count as usize);
        // Servers that have lost most stores can no longer serve, so a rollback overrides no working cluster.
        let required_count =
            if is_rollback { store_count / 2 + 1 } else { usize::from(!lost_indexes.is_empty()) };
        let (answer_count, required_count) =
            (witnesses.len(), required_count.min(transport.config().stores.len()));
        let min_silence = transport.environment().settings.lease / 2;
        let has_leader =
            |report: &&WitnessReport| report.leader_silence.is_some_and(|silence| silence < min_silence);
        let refusal = match witnesses.iter().find(has_leader) {
            Some(report) if is_rollback => Some(RecoveryRefusal::ServingLeader { store_id: report.store_id }),
            _ if answer_count < required_count => {
                Some(RecoveryRefusal::TooFewStores { answer_count, required_count })
            }
            _ => None,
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

impl<S: StateMachine> Replica<S> {
    /// Returns the last committed position, if this server leads and its log accounts for `record`.
    pub async fn exchange_position(&self, record: Option<WitnessRecord>) -> Result<RaftPosition, NotLeader> {
        let shared = self.get_shared();
        let (leadership, incarnation) =
            shared.get_leadership().zip(shared.get_incarnation()).ok_or(NotLeader)?;
        leadership.confirm_leadership().await?;
        let (position, missing_entry) = {
            let applied = shared.applied.read();
            let position = to_position(applied.meta.last_log_id);
            (position, record.filter(|record| applied.gaps.lacks_entry(position, record.position)))
        };
        if leadership.has_ended() {
            return Err(NotLeader);
        }
        let Some(record) = missing_entry else { return Ok(position) };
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
            Some(_) => Ok(Some(shared.assess_formation(&round, &incarnation.summarize_log()).await)),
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
        let request = Arc::new(RecoveryRequest { lost_server_indexes, confirmation_code });
        *shared.recovery.request.lock() = Arc::downgrade(&request);
        // Long enough for the delay of a rollback, and to load a large snapshot again.
        let deadline = Instant::now() + shared.peers.timeouts.election * 64;
        let mut connections = shared.create_connections();
        while Instant::now() < deadline {
            if let Some(incarnation) = shared.get_incarnation()
                && incarnation.probe_servers(&mut connections).await.can_elect_leader()
            {
                return Ok(());
            }
            sleep(shared.peers.timeouts.retry_interval).await;
        }
        Err(create_error("the remaining servers have formed no quorum; check their logs and retry"))
    }
}
