//! One incarnation of a server: it waits, is activated, and runs Raft, as [`crate::restart_rule`] decides.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use logmerge_rpc::messages::WitnessRecord;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::time::{sleep, timeout};

use crate::applier::Applier;
use crate::formation::{ApprovedFormation, FormationPlanner};
use crate::network::{Connection, RaftClientFactory};
use crate::recovery::LogSummary;
use crate::replica::Shared;
use crate::restart_rule::{Activation, Phase};
use crate::storage::{
    CheckpointStore, DataDirectory, LogStore, Storage, discard_files, remove_earlier_discarded_files,
};
use crate::task_scope::TaskScope;
use crate::types::{LogId, Raft, RaftId, Report, to_position};
use crate::{StateMachine, leader, upgrade};

/// Several incarnations of each server.
const MAX_KNOWN_SENDERS: usize = 64;

pub(crate) type ProbeRound = crate::restart_rule::ProbeRound<RaftId, LogId>;
/// An activation, the nonce of its `log_generation`, and the sender that confirms it.
type ActivationRequest = (Activation, u64, oneshot::Sender<()>);

/// The Raft node of an active incarnation.
pub(crate) struct RaftNode<S: StateMachine> {
    pub raft: Raft<S>,
    pub log: LogStore,
    pub checkpoints: Arc<CheckpointStore>,
    generation: u32,
}

/// Why an incarnation ends early.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum StopReason {
    /// The leader's log lacks this entry. The next incarnation waits for a rollback or a more recent disk.
    MissingEntry(WitnessRecord),
    /// The incarnation's log has entries that were rolled back. The server exits.
    RolledBack,
    /// See [`Shared::is_log_abandoned`]. The next incarnation starts with an empty disk.
    AbandonedLog,
}

enum Lifecycle<S: StateMachine> {
    Waiting(oneshot::Sender<ActivationRequest>),
    Activating,
    Active(Arc<RaftNode<S>>),
}

pub(crate) struct Incarnation<S: StateMachine> {
    pub id: RaftId,
    pub tasks: Arc<TaskScope>,
    shared: Arc<Shared<S>>,
    directory: DataDirectory,
    /// The answer to probes while the incarnation is waiting.
    initial_report: Report,
    initial_log: LogSummary,
    /// The disk is damaged, and no leader or majority of the stores has answered. A formation could then not be compared
    /// with the witnesses, and would discard entries that may become readable again.
    awaits_witnesses: AtomicBool,
    stop_reason: SetOnce<StopReason>,
    lifecycle: Mutex<Lifecycle<S>>,
    /// Signaled when another server's incarnation is heard from for the first time.
    new_peer: Notify,
    /// The incarnations that have probed this one, newest first.
    known_senders: Mutex<VecDeque<RaftId>>,
}

impl<S: StateMachine> Incarnation<S> {
    /// Runs a new incarnation on `storage`. Returns `Ok` when the restart rule requires another one.
    pub async fn run(shared: &Arc<Shared<S>>, storage: Storage<S>) -> io::Result<()> {
        let random = &shared.peers.transport.environment().random;
        let id = RaftId { server_index: shared.identity.server_index, nonce: random.generate_u64() };
        let (generation, last_entry) = (storage.generation, storage.log.get_last_log_id());
        tracing::info!(%id, generation, last_index = last_entry.index(), "waiting for a leader or for all servers");
        if let Some(error) = &storage.damage {
            tracing::warn!(
                %error,
                "the data directory is damaged; reading it again until a leader or over half of the stores answer, and \
                 another log can replace it"
            );
        }
        let (activation_sender, activation_receiver) = oneshot::channel();
        let incarnation = Arc::new(Self {
            id,
            tasks: TaskScope::new(random.clone()),
            shared: shared.clone(),
            directory: storage.checkpoints.directory.clone(),
            initial_report: Report {
                id,
                generation,
                last_entry,
                phase: Phase::Waiting,
                has_served_state: upgrade::has_served_state(&storage, id.server_index),
            },
            initial_log: LogSummary::new(&storage.applied, &storage.log),
            awaits_witnesses: storage.damage.is_some().into(),
            stop_reason: SetOnce::new(),
            lifecycle: Mutex::new(Lifecycle::Waiting(activation_sender)),
            new_peer: Notify::new(),
            known_senders: Mutex::default(),
        });
        shared.set_incarnation(incarnation.clone());
        let reason = tokio::select! {
            biased;
            reason = incarnation.stop_reason.wait() => *reason,
            result = incarnation.run_phases(storage, activation_receiver) => return result,
        };
        match reason {
            StopReason::MissingEntry(record) => {
                tracing::error!(
                    ?record,
                    "the log lacks a committed entry that a store remembers; no longer serving"
                );
                *shared.recovery.missing_entry.lock() = Some(record);
                Ok(())
            }
            StopReason::AbandonedLog => {
                tracing::warn!(
                    "discarding a data directory whose history the other servers and the stores do not share"
                );
                incarnation.directory.run_blocking(|directory| directory.modify(discard_files)).await
            }
            StopReason::RolledBack => Err(io::Error::other(format!(
                "the data directory has commits that `logmerge recover` rolled back. To join the cluster, move its files \
                 elsewhere and start this server on the empty directory (last_index={})",
                last_entry.index().unwrap_or_default()
            ))),
        }
    }

    async fn run_phases(
        &self,
        storage: Storage<S>,
        activation_receiver: oneshot::Receiver<ActivationRequest>,
    ) -> io::Result<()> {
        let is_damaged = storage.damage.is_some();
        let node = tokio::select! {
            biased;
            Ok((activation, log_nonce, confirmation)) = activation_receiver => {
                let has_diverged = self.initial_log.generations.has_other_nonce(activation.log_generation, log_nonce);
                let node = self.start_raft(enter_generation(storage, activation, has_diverged).await?).await?;
                let _ = confirmation.send(());
                node
            }
            approved = self.wait_for_formation(storage.needs_upgrade) => {
                let mut storage = enter_generation(storage, approved.formation.activation, false).await?;
                let log_nonce = self.initial_log.generations.get_nonce(approved.formation.activation.log_generation);
                if !approved.activate_voters(&self.shared, log_nonce).await {
                    return Ok(());
                }
                approved.append_entries(&self.shared, &storage.log).await?;
                if storage.needs_upgrade {
                    upgrade::replace_log_by_checkpoint(self.shared.peers.transport.environment(), &mut storage).await?;
                }
                let node = self.start_raft(storage).await?;
                node.raft.trigger().elect(false).await.map_err(io::Error::other)?;
                node
            }
            () = self.wait_until_readable(), if is_damaged => return Ok(()),
        };
        tokio::select! {
            biased;
            error = wait_for_fatal_error(&node.raft) => Err(error),
            never = leader::run_terms(&self.shared, &node.raft) => match never {},
            never = leader::monitor_commit_progress(&self.shared, &node) => match never {},
            never = self.compact_log(&node) => match never {},
            never = self.remove_discarded_files() => match never {},
            () = self.monitor_servers(&node) => Ok(()),
        }
    }

    /// Returns once the damaged directory is intact, or has more entries than this incarnation has reported.
    async fn wait_until_readable(&self) {
        let (identity, environment) = (self.shared.identity, self.shared.peers.transport.environment());
        let (log_size_bytes, max_version) =
            (environment.settings.raft_log_size.as_u64(), environment.cluster_version.max_version());
        let last_entry = self.initial_report.last_entry;
        let is_readable = move |directory| {
            Storage::<S>::read(directory, identity, log_size_bytes, max_version)
                .is_ok_and(|storage| storage.damage.is_none() || storage.log.get_last_log_id() > last_entry)
        };
        loop {
            sleep(self.shared.peers.timeouts.election).await;
            if self.directory.run_blocking(is_readable).await {
                return tracing::info!("the data directory is readable again; taking a new Raft id");
            }
        }
    }

    /// Bounds the space of discarded files, once this server has applied an entry of a verified generation that makes it a voter.
    async fn remove_discarded_files(&self) -> std::convert::Infallible {
        let has_verified_log = || {
            let applied = self.shared.applied.read();
            !applied.generations.needs_verification
                && applied.meta.last_membership.voter_ids().any(|id| id == self.id)
        };
        while !has_verified_log() {
            sleep(self.shared.peers.timeouts.election).await;
        }
        let remove_files = |directory: DataDirectory| directory.modify(remove_earlier_discarded_files);
        if let Err(error) = self.directory.run_blocking(remove_files).await {
            tracing::warn!(%error, "remove earlier discarded files failed");
        }
        std::future::pending().await
    }

    pub fn request_stop(&self, reason: StopReason) {
        let _ = self.stop_reason.set(reason);
    }

    pub fn summarize_log(&self) -> LogSummary {
        match self.get_node() {
            Some(node) => LogSummary::new(&self.shared.applied.read(), &node.log),
            None => self.initial_log.clone(),
        }
    }

    pub fn lacks_entry(&self, record: &WitnessRecord) -> bool {
        self.summarize_log().generations.lacks_entry(to_position(self.create_report().last_entry), record)
    }

    pub fn get_node(&self) -> Option<Arc<RaftNode<S>>> {
        match &*self.lifecycle.lock() {
            Lifecycle::Active(node) => Some(node.clone()),
            _ => None,
        }
    }

    fn create_report(&self) -> Report {
        match &*self.lifecycle.lock() {
            Lifecycle::Waiting(_) => self.initial_report.clone(),
            Lifecycle::Activating => Report { phase: Phase::Activating, ..self.initial_report },
            Lifecycle::Active(node) => {
                let membership = node.raft.metrics().borrow_watched().membership_config.clone();
                let phase = Phase::Active { voter_sets: membership.get_joint_config().clone() };
                Report {
                    id: self.id,
                    generation: node.generation,
                    last_entry: node.log.get_last_log_id(),
                    phase,
                    has_served_state: false,
                }
            }
        }
    }

    fn is_disk_hung(&self) -> bool {
        self.directory.get_write_duration() > self.shared.peers.timeouts.disk_write
    }

    /// Sends no probe meanwhile, which would make the other servers count this one as up.
    async fn wait_for_hung_disk(&self, node: &RaftNode<S>) {
        tracing::error!(
            "a write to the data directory has not returned; this server counts as down until it does"
        );
        while self.is_disk_hung() {
            if let Some(leadership) = self.shared.get_leadership() {
                self.probe_servers(&mut self.shared.create_connections()).await;
                leader::step_down_if_followers_commit(&leadership, node);
            }
            sleep(self.shared.peers.timeouts.poll_interval).await;
        }
        tracing::info!("the write to the data directory has returned");
    }

    /// Fails if this server is to count as down.
    pub fn answer_probe(&self, sender: RaftId) -> Result<Report, &'static str> {
        if self.awaits_witnesses.load(Ordering::Relaxed) {
            return Err("the server's data directory is damaged, and too few stores answer");
        } else if self.is_disk_hung() {
            return Err("a write to the server's data directory has not returned");
        }
        // A known sender that `probe_servers` has found replaced runs at an address that is no longer configured.
        let is_new = self.record_sender(sender);
        if let Some(live_id) = self.shared.peers.live_ids.lock().get_mut(sender.server_index as usize)
            && (is_new || live_id.is_none())
            && live_id.replace(sender) != Some(sender)
        {
            self.new_peer.notify_one();
        }
        Ok(self.create_report())
    }

    /// Returns whether `sender` was unknown.
    fn record_sender(&self, sender: RaftId) -> bool {
        let mut senders = self.known_senders.lock();
        let is_new = !senders.contains(&sender);
        if is_new {
            senders.truncate(MAX_KNOWN_SENDERS - 1);
            senders.push_front(sender);
        }
        is_new
    }

    /// Ends the waiting phase. Only the first call returns `Some`.
    fn stop_waiting(&self) -> Option<oneshot::Sender<ActivationRequest>> {
        let mut lifecycle = self.lifecycle.lock();
        match std::mem::replace(&mut *lifecycle, Lifecycle::Activating) {
            Lifecycle::Waiting(sender) => Some(sender),
            other => {
                *lifecycle = other;
                None
            }
        }
    }

    /// Returns once the incarnation is active, or `None` if it was not waiting.
    pub async fn request_activation(&self, activation: Activation, log_nonce: u64) -> Option<()> {
        let (sender, receiver) = oneshot::channel();
        self.stop_waiting()?.send((activation, log_nonce, sender)).ok()?;
        receiver.await.ok()
    }

    pub async fn probe_servers(&self, connections: &mut [Connection]) -> ProbeRound {
        let answers = join_all(connections.iter_mut().map(|connection| connection.probe(self.id))).await;
        let mut reports: Vec<Report> = answers.into_iter().flatten().collect();
        reports.push(self.create_report());
        let mut live_ids = self.shared.peers.live_ids.lock();
        live_ids.fill(None);
        for report in &reports {
            live_ids[report.id.server_index as usize] = Some(report.id);
        }
        let request = self.shared.recovery.get_request();
        let lost_indexes = request.as_ref().map_or(&[][..], |request| &request.lost_server_indexes);
        let is_complete =
            live_ids.iter().zip(0..).all(|(id, index)| id.is_some() || lost_indexes.contains(&index));
        let mut round = ProbeRound { reports, is_complete, server_count: live_ids.len() };
        round.is_complete |=
            self.shared.recovery.should_omit_servers(&round, self.shared.peers.timeouts.spare_server);
        round
    }

    /// Returns a formation for this incarnation to coordinate, after ending its waiting phase.
    async fn wait_for_formation(&self, needs_upgrade: bool) -> ApprovedFormation {
        let mut connections = self.shared.create_connections();
        let mut planner = FormationPlanner::new(&self.shared, self.id, &self.initial_log, needs_upgrade);
        loop {
            let round = self.probe_servers(&mut connections).await;
            if self.awaits_witnesses.load(Ordering::Relaxed) {
                let is_verifiable =
                    round.can_elect_leader() || self.shared.query_witnesses().await.has_majority();
                self.awaits_witnesses.store(!is_verifiable, Ordering::Relaxed);
            } else if let Some(formation) = planner.approve_formation(&round).await
                && self.stop_waiting().is_some()
            {
                return formation;
            }
            let _ = timeout(self.shared.peers.timeouts.retry_interval, self.new_peer.notified()).await;
        }
    }

    async fn start_raft(&self, storage: Storage<S>) -> io::Result<Arc<RaftNode<S>>> {
        let Storage { generation, log, checkpoints, applied, .. } = storage;
        let applier = Applier { shared: self.shared.clone(), checkpoints: checkpoints.clone() };
        applier.replace_state(applied);
        let config = Arc::new(self.shared.peers.timeouts.create_raft_config());
        let network = RaftClientFactory(self.shared.peers.clone());
        let create_raft = Box::pin(Raft::new(self.id, config, network, log.clone(), applier));
        let raft = self.tasks.enter(create_raft).await.map_err(io::Error::other)?;
        // Reports come from the metrics, which Raft publishes before it answers its first request.
        raft.with_raft_state(|_| ()).await.map_err(io::Error::other)?;
        let node = Arc::new(RaftNode { raft, log, checkpoints, generation });
        *self.lifecycle.lock() = Lifecycle::Active(node.clone());
        Ok(node)
    }

    /// Probes the servers, and admits restarted ones while this server leads. Returns if it has to restart.
    async fn monitor_servers(&self, node: &RaftNode<S>) {
        let timeouts = self.shared.peers.timeouts;
        let mut connections = self.shared.create_connections();
        let mut previous_round = None;
        loop {
            if self.is_disk_hung() {
                self.wait_for_hung_disk(node).await;
            }
            let round = self.probe_servers(&mut connections).await;
            // The answers of one round are from different moments; two equal rounds show one state.
            let requires_restart = round.requires_restart(node.generation);
            if requires_restart && previous_round.as_ref() == Some(&round) {
                tracing::warn!(id = %self.id, "this server's membership has no quorum; taking a new Raft id");
                return;
            }
            let is_admitting = leader::admit_servers(&self.shared, node, &round).await;
            previous_round = Some(round);
            let interval = if requires_restart || is_admitting {
                timeouts.retry_interval
            } else {
                timeouts.poll_interval
            };
            let _ = timeout(interval, self.new_peer.notified()).await;
        }
    }

    /// Takes a checkpoint when the log after the last one reaches its limit, and purges the log before a checkpoint
    /// when a quarter of the limit follows it, so that a follower that lags by less needs no checkpoint.
    async fn compact_log(&self, node: &RaftNode<S>) -> std::convert::Infallible {
        let log_size_bytes = self.shared.peers.transport.environment().settings.raft_log_size.as_u64();
        loop {
            sleep(self.shared.peers.timeouts.poll_interval).await;
            node.log.write_marker_if_idle();
            let checkpoint = node.checkpoints.get_current();
            let checkpoint_end = checkpoint.as_ref().and_then(|current| current.meta.last_log_id);
            let checkpoint_bytes = checkpoint.as_ref().map_or(0, |current| current.snapshot.length_bytes());
            let is_unreadable = checkpoint.is_some_and(|current| current.snapshot.is_unreadable());
            // A checkpoint delays the syncs of the log. With different limits, a majority seldom writes one at the same time.
            let limit_bytes =
                log_size_bytes.max(checkpoint_bytes / 2) * 32 / (32 + u64::from(self.id.server_index));
            let new_bytes = node.log.count_bytes_from(checkpoint_end.next_index());
            let log_bytes = node.log.count_bytes_from(0);
            self.shared.metrics.log_bytes.set(log_bytes as i64);
            self.shared.metrics.checkpoint_bytes.set(checkpoint_bytes as i64);
            // The triggers fail only after a fatal error, which `wait_for_fatal_error` reports.
            if let Some(log_id) =
                checkpoint_end.filter(|_| log_bytes > new_bytes && new_bytes >= limit_bytes / 4)
            {
                let _ = node.raft.trigger().purge_log(log_id.index).await;
            }
            let next_index = self.shared.applied.committed_position.lock().index + 1;
            let uncommitted_bytes = node.log.count_bytes_from(next_index);
            if new_bytes >= limit_bytes + uncommitted_bytes || is_unreadable {
                let _ = node.raft.trigger().snapshot().await;
            }
        }
    }
}

async fn enter_generation<S: StateMachine>(
    storage: Storage<S>,
    activation: Activation,
    has_diverged: bool,
) -> io::Result<Storage<S>> {
    let directory = storage.checkpoints.directory.clone();
    let _write_guard = directory.start_write();
    directory.run_blocking(move |_| storage.enter_generation(activation, has_diverged)).await
}

async fn wait_for_fatal_error<S: StateMachine>(raft: &Raft<S>) -> io::Error {
    // The channel closes when Raft stops, after which every request returns the cause.
    let mut progress = raft.watch_vote_progress();
    while progress.changed().await.is_ok() {}
    io::Error::other(raft.with_raft_state(|_| ()).await.err().unwrap_or(openraft::errors::Fatal::Stopped))
}
