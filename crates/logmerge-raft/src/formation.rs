//! The coordinator's side of a formation, as [`crate::restart_rule`] describes it.

use std::io;

use futures::future::try_join_all;
use logmerge_rpc::MAX_LEASE_RATIO;
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::time::{Instant, sleep};

use crate::StateMachine;
use crate::incarnation::{ProbeRound, StopReason};
use crate::network::{Connection, Request};
use crate::recovery::LogSummary;
use crate::replica::Shared;
use crate::restart_rule::Formation;
use crate::storage::LogStore;
use crate::types::{Entry, EntryData, RaftId, create_formation_log_id, create_generation_entry};

/// A rollback's generation is at least the time in this unit, which matters only if the stores have lost their records.
const NANOS_PER_GENERATION: u64 = 4_000_000_000;
/// A rollback skips at least this many generations after the last one that a server or a store knows.
pub(crate) const MIN_SKIPPED_GENERATIONS: u32 = 1 << 20;
/// Keeps the id floors above those of earlier format versions, which were times in microseconds.
const IDS_PER_GENERATION: u64 = NANOS_PER_GENERATION / 1000;

/// Decides when a waiting incarnation starts a formation.
pub(crate) struct FormationPlanner<'a, S: StateMachine> {
    shared: &'a Shared<S>,
    id: RaftId,
    log: &'a LogSummary,
    /// The disk is of an earlier format version, so any missing server may be the one whose state has served.
    needs_upgrade: bool,
    /// Set while a confirmed rollback waits for the clients' leases to expire.
    rollback_time: Option<Instant>,
    /// The last round without its blocking servers, and since when it has been the same.
    unblocked_round: Option<(ProbeRound, Instant)>,
    next_warning_time: Instant,
}

impl<'a, S: StateMachine> FormationPlanner<'a, S> {
    pub fn new(shared: &'a Shared<S>, id: RaftId, log: &'a LogSummary, needs_upgrade: bool) -> Self {
        let next_warning_time = Instant::now() + shared.peers.timeouts.election * 2;
        Self { shared, id, log, needs_upgrade, rollback_time: None, unblocked_round: None, next_warning_time }
    }

    /// Returns the formation that this incarnation is to coordinate now, if any.
    pub async fn approve_formation(&mut self, round: &ProbeRound) -> Option<ApprovedFormation> {
        let (shared, rollback_time) = (self.shared, self.rollback_time.take());
        for report in &round.reports {
            if shared.exclude_if_rolled_back(report, &self.log.generations.gaps).await {
                return None;
            }
        }
        let unblocked_round = self.omit_blocking_servers(round);
        let round = unblocked_round.as_ref().unwrap_or(round);
        let has_enough_servers = round.reports.len() == round.server_count
            || shared.recovery.get_request().is_some()
            || (!self.needs_upgrade && round.has_spare_disk(&self.log.voter_sets, |id| id.server_index));
        let Some(mut formation) = round.plan_formation(self.id).filter(|_| has_enough_servers) else {
            self.log_missing_servers(round);
            return None;
        };
        let witnesses = shared.query_witnesses().await;
        let assessment = shared.assess_formation(round, self.log, &witnesses);
        if shared.is_log_abandoned(&assessment, &witnesses).await {
            shared.get_incarnation()?.request_stop(StopReason::AbandonedLog);
            return None;
        }
        let confirmed_code = shared.recovery.get_request().and_then(|request| request.confirmation_code);
        if assessment.refusal.is_some()
            || assessment.confirmation_code.is_some_and(|code| Some(code) != confirmed_code)
        {
            if self.is_warning_due() {
                tracing::error!(
                    assessment.disk_count,
                    ?assessment.missing_entry,
                    ?assessment.refusal,
                    "no leader: commits may be lost. Restore the servers' data directories, or run `logmerge recover`"
                );
            }
            sleep(shared.peers.timeouts.poll_interval).await;
            return None;
        } else if assessment.confirmation_code.is_none() {
            return Some(ApprovedFormation { formation, coordinator: self.id, rollback_time_nanos: None });
        }

        let environment = shared.peers.transport.environment();
        let rollback_time = *self.rollback_time.insert(rollback_time.unwrap_or_else(|| {
            // The longest lease that a client can have, and a margin for clock drift.
            let delay = environment.settings.lease * MAX_LEASE_RATIO * 11 / 10;
            tracing::warn!(
                ?assessment,
                ?delay,
                "rollback confirmed; waiting for the clients' leases to expire"
            );
            Instant::now() + delay
        }));
        if Instant::now() < rollback_time {
            // A round without enough stores restarts this delay, so it does not count toward the request's timeout.
            shared.recovery.get_request()?.record_progress();
            return None;
        }
        let wall_time_nanos = environment.clock.get_wall_time_nanos();
        let time_generation = (wall_time_nanos / NANOS_PER_GENERATION).min(u64::from(u32::MAX / 2)) as u32;
        let lost_generation = witnesses.get_last_generation();
        let generation = &mut formation.activation.generation;
        *generation =
            time_generation.max(lost_generation.max(*generation).saturating_add(MIN_SKIPPED_GENERATIONS));
        let log_id = create_formation_log_id(*generation, self.id, assessment.last_position.index + 1);
        let approved =
            ApprovedFormation { formation, coordinator: self.id, rollback_time_nanos: Some(wall_time_nanos) };
        while !shared.announce_rollback(log_id, self.log, &witnesses).await {
            // The stores that have accepted it would change the next assessment, and so its confirmation code.
            shared.recovery.get_request().filter(|request| request.confirmation_code == confirmed_code)?;
            tracing::warn!("too few stores have recorded the rollback; retrying");
            sleep(shared.peers.timeouts.poll_interval).await;
            if shared.query_witnesses().await.find_leader(environment.settings.lease).is_some() {
                self.rollback_time = None;
                return None;
            }
        }
        Some(approved)
    }

    /// Returns `round` without the servers that have blocked a formation for longer than any of them waits for another.
    fn omit_blocking_servers(&mut self, round: &ProbeRound) -> Option<ProbeRound> {
        let previous = self.unblocked_round.take();
        let unblocked = round.omit_blocking_servers(self.id).filter(|unblocked| {
            self.shared.recovery.get_request().is_none()
                && unblocked.has_spare_disk(&self.log.voter_sets, |id| id.server_index)
        })?;
        let start_time =
            previous.filter(|(earlier, _)| *earlier == unblocked).map_or_else(Instant::now, |(_, time)| time);
        // The server that omits the fewest goes first.
        let delay_count = 1 + (round.reports.len() - unblocked.reports.len()) as u32;
        self.unblocked_round = Some((unblocked.clone(), start_time));
        (start_time.elapsed() >= self.shared.peers.timeouts.spare_server * delay_count).then_some(unblocked)
    }

    fn is_warning_due(&mut self) -> bool {
        let is_due = Instant::now() >= self.next_warning_time;
        if is_due {
            self.next_warning_time = Instant::now() + self.shared.peers.timeouts.election * 16;
        }
        is_due
    }

    fn log_missing_servers(&mut self, round: &ProbeRound) {
        if !self.is_warning_due() {
            return;
        }
        if round.is_complete && round.find_most_recent().is_none() {
            tracing::error!("no server has a formatted data directory; restore one, or format a new cluster");
        } else {
            tracing::warn!(
                unreachable_servers = ?self.shared.list_unreachable_servers(round),
                "no leader: start the unreachable servers, or see what `logmerge status` advises"
            );
        }
    }
}

pub(crate) struct ApprovedFormation {
    pub formation: Formation<RaftId>,
    coordinator: RaftId,
    /// The wall time, if the formation is a rollback.
    rollback_time_nanos: Option<u64>,
}

impl ApprovedFormation {
    /// Returns whether every other voter is active. The coordinator must have stored the generation.
    pub async fn activate_voters<S: StateMachine>(&self, shared: &Shared<S>, log_nonce: u64) -> bool {
        let Formation { activation, ref voters } = self.formation;
        tracing::info!(activation.generation, voter_count = voters.len(), "forming a generation");
        let others = voters.iter().copied().filter(|id| *id != self.coordinator);
        let activations = others.map(|target| async move {
            let request = Request::Activate { target, activation, log_nonce };
            Connection::new(&shared.peers, target.server_index).execute(&request).await
        });
        let result = try_join_all(activations).await;
        if let Err(error) = &result {
            tracing::warn!(%error, activation.generation, "activate server failed; abandoning the formation");
        }
        result.is_ok()
    }

    /// Appends the first entries of the generation to the coordinator's `log`.
    pub async fn append_entries<S: StateMachine>(self, shared: &Shared<S>, log: &LogStore) -> io::Result<()> {
        let Formation { activation, mut voters } = self.formation;
        if let Some(wall_time_nanos) = self.rollback_time_nanos {
            let index = log.get_last_log_id().next_index();
            let log_id = create_formation_log_id(activation.generation, self.coordinator, index);
            let id_floor = u64::from(activation.generation) * IDS_PER_GENERATION;
            let payload = EntryPayload::Normal(EntryData::Rollback { wall_time_nanos, id_floor });
            log.append_entry(Entry { log_id, payload }).await?;
        }
        let server_count = shared.identity.server_count;
        if voters.len() > server_count as usize / 2 {
            for server_index in 0..server_count {
                if voters.iter().all(|id| id.server_index != server_index) {
                    voters.insert(RaftId { server_index, nonce: 0 });
                }
            }
        }
        let index = log.get_last_log_id().next_index();
        log.append_entry(create_generation_entry(activation.generation, self.coordinator, index, voters))
            .await
    }
}
