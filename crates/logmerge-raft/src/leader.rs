//! What a server does while Raft has elected it: it starts and ends terms, and admits restarted servers.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, LogIdOptionExt};
use tokio::time::{Instant, sleep, timeout};

use crate::incarnation::{ProbeRound, RaftNode};
use crate::network::{Connection, Request};
use crate::recovery::LogSummary;
use crate::replica::Shared;
use crate::restart_rule::{Activation, LogPosition, Phase};
use crate::types::{LogId, Raft, RaftId, RaftMetrics};
use crate::{Leadership, StateMachine};

/// The slowest rate at which a leader is expected to commit and apply entries.
const MIN_COMMIT_BYTES_PER_SECOND: u64 = 1 << 20;

/// Returns the index of the last entry that `id` is known to have stored.
pub(crate) fn get_matched_index(metrics: &RaftMetrics, id: RaftId) -> Option<u64> {
    metrics.replication.as_ref()?.get(&id)?.index()
}

/// Publishes a [`Leadership`] whenever this server is the Raft leader and reaches a quorum.
pub(crate) async fn run_terms<S: StateMachine>(shared: &Arc<Shared<S>>, raft: &Raft<S>) -> Infallible {
    let timeouts = shared.peers.timeouts;
    let mut votes = raft.watch_vote_progress();
    loop {
        if !votes.get().is_some_and(|vote| vote.committed && vote.leader_id.node_id == *raft.node_id()) {
            *shared.peers.replication_resume_time.lock() = Instant::now();
            if votes.changed().await.is_err() {
                return std::future::pending().await;
            }
            continue;
        }
        match timeout(timeouts.election * 2, write_term_entry(shared, raft)).await {
            Ok(Some(log_id)) => run_term(shared, raft, log_id).await,
            Ok(None) => {}
            // openraft keeps a leader that has no quorum. Its heartbeats make the followers that it does reach
            // refuse their votes to a server that could lead, so it suspends them for one election.
            Err(_) if !has_recent_quorum(shared, raft) => {
                *shared.peers.replication_resume_time.lock() = Instant::now() + timeouts.election;
            }
            Err(_) => {}
        }
    }
}

/// Lets the other servers elect a leader if this one has entries and applies none, although its heartbeats may arrive. A
/// transfer of the leadership would wait for those entries, so the heartbeats are suspended instead.
pub(crate) async fn monitor_commit_progress<S: StateMachine>(
    shared: &Shared<S>,
    node: &RaftNode<S>,
) -> Infallible {
    let timeouts = shared.peers.timeouts;
    let (mut last_progress, mut stall_duration) = (None, Duration::ZERO);
    loop {
        sleep(timeouts.poll_interval).await;
        let metrics = node.raft.metrics().borrow_watched().clone();
        let live_ids = shared.peers.live_ids.lock().clone();
        let can_be_replaced = metrics.membership_config.get_joint_config().iter().all(|voters| {
            let other_ids = live_ids.iter().flatten().filter(|id| **id != metrics.id && voters.contains(id));
            other_ids.count() > voters.len() / 2
        });
        let pending_bytes = node.log.count_bytes_from(metrics.last_applied.next_index());
        let mut matched_ids = metrics.replication.unwrap_or_default();
        matched_ids.remove(&metrics.id);
        let append_progress_count = shared.peers.append_progress_count.load(Ordering::Relaxed);
        let progress = Some((metrics.vote, metrics.last_applied, matched_ids, append_progress_count));
        let is_stalled =
            node.raft.is_leader() && can_be_replaced && pending_bytes > 0 && progress == last_progress;
        last_progress = progress;
        stall_duration = if is_stalled { stall_duration + timeouts.poll_interval } else { Duration::ZERO };
        if stall_duration
            > timeouts.election * 2 + Duration::from_secs(pending_bytes / MIN_COMMIT_BYTES_PER_SECOND)
        {
            if is_waiting_for_follower_disks(shared, node).await {
                stall_duration = Duration::ZERO;
                continue;
            }
            *shared.peers.replication_resume_time.lock() = Instant::now() + timeouts.election * 2;
            shared.end_leadership();
            tracing::warn!(
                ?stall_duration,
                pending_bytes,
                "stepping down: no entry was committed and applied"
            );
            stall_duration = Duration::ZERO;
        }
    }
}

/// For a leader whose disk hangs: it takes no checkpoint, so its log grows. It stays if the followers' disks may hang too, since
/// no election would then finish.
pub(crate) fn step_down_if_followers_commit<S: StateMachine>(leadership: &Leadership<S>, node: &RaftNode<S>) {
    let metrics = node.raft.metrics().borrow_watched().clone();
    let has_follower_commit = metrics.last_applied.index() > get_matched_index(&metrics, metrics.id);
    if has_follower_commit && leadership.select_successor().is_some() {
        tracing::warn!("stepping down: the data directory hangs");
        leadership.step_down();
    }
}

/// Whether a follower has received an uncommitted entry and not stored it. Another leader would wait for that too.
async fn is_waiting_for_follower_disks<S: StateMachine>(shared: &Shared<S>, node: &RaftNode<S>) -> bool {
    let Some(incarnation) = shared.get_incarnation() else { return false };
    let metrics = node.raft.metrics().borrow_watched().clone();
    let round = incarnation.probe_servers(&mut shared.create_connections()).await;
    let mut followers = round.reports.iter().filter(|report| report.id != metrics.id);
    followers.any(|report| {
        report.last_entry.index() > get_matched_index(&metrics, report.id).max(metrics.last_applied.index())
    })
}

fn has_recent_quorum<S: StateMachine>(shared: &Shared<S>, raft: &Raft<S>) -> bool {
    let acknowledgement_time = raft.metrics().borrow_watched().last_quorum_acked;
    acknowledgement_time
        .is_some_and(|time| openraft::Instant::elapsed(&time.into_inner()) < shared.peers.timeouts.election)
}

/// Commits and applies a blank entry, after which no batch of an earlier term has an effect. Returns `None` if this
/// server is not the Raft leader.
pub(crate) async fn write_term_entry<S: StateMachine>(shared: &Shared<S>, raft: &Raft<S>) -> Option<LogId> {
    loop {
        // openraft refuses writes until a quorum has acknowledged the leader.
        if raft.ensure_linearizable(openraft::ReadPolicy::ReadIndex).await.is_ok()
            && let Ok(response) = raft.write_blank().await
        {
            return Some(response.log_id);
        }
        sleep(shared.peers.timeouts.retry_interval).await;
        if !raft.is_leader() {
            return None;
        }
    }
}

async fn run_term<S: StateMachine>(shared: &Arc<Shared<S>>, raft: &Raft<S>, term_entry: LogId) {
    let Some(leadership) = Leadership::publish(shared, raft, term_entry) else { return };
    tracing::info!(term = leadership.term(), id = %raft.node_id(), "became the leader");
    shared.metrics.leader_terms.inc();
    leadership.run(raft).await;
    tracing::info!(term = leadership.term(), "stopped being the leader");
    if let Some(change) = leadership.take_version_change() {
        _ = timeout(shared.peers.timeouts.election * 2, change.commit(shared, raft, term_entry)).await;
    }
    if leadership.has_stepped_down() {
        if let Some(successor) = leadership.select_successor() {
            let _ = raft.trigger().transfer_leader(successor).await;
        }
        sleep(shared.peers.timeouts.poll_interval).await;
    }
}

/// If this server leads, takes the next step toward a membership whose voters are the incarnations in `round`.
/// Returns whether steps may remain. A step that fails is repeated after the next round.
pub(crate) async fn admit_servers<S: StateMachine>(
    shared: &Shared<S>,
    node: &RaftNode<S>,
    round: &ProbeRound,
) -> bool {
    let Some(last_entry) = shared.get_leadership().and(node.log.get_last_log_id()) else { return false };
    let generation = last_entry.generation();
    let mut active_ids = BTreeSet::new();
    for report in &round.reports {
        let is_active = match report.phase {
            Phase::Waiting => {
                let generations = shared.applied.read().generations.clone();
                if shared.exclude_if_rolled_back(report, &generations.gaps).await
                    || generations.needs_verification
                        && !shared.peers.transport.config().stores.is_empty()
                        && LogSummary::new(&shared.applied.read(), &node.log).may_lack_entries(report)
                {
                    continue;
                }
                let activation = Activation { generation, log_generation: generation };
                let log_nonce = generations.get_nonce(generation);
                let request = Request::Activate { target: report.id, activation, log_nonce };
                Connection::new(&shared.peers, report.id.server_index).execute(&request).await.is_ok()
            }
            Phase::Activating => false,
            // An incarnation that missed this generation restarts by itself.
            Phase::Active { .. } => report.generation >= generation,
        };
        active_ids.extend(is_active.then_some(report.id));
    }

    let metrics = node.raft.metrics().borrow_watched().clone();
    let voters: BTreeSet<RaftId> = metrics.membership_config.voter_ids().collect();
    if let Some(change) = plan_membership_change(&metrics, &active_ids) {
        tracing::info!(%change, "changing the Raft membership");
        let _ = timeout(shared.peers.timeouts.election, node.raft.change_membership(change, false)).await;
    }
    !active_ids.is_subset(&voters)
}

fn plan_membership_change(
    metrics: &RaftMetrics,
    active_ids: &BTreeSet<RaftId>,
) -> Option<ChangeMembers<RaftId, ()>> {
    let membership = metrics.membership_config.membership();
    let voter_sets = membership.get_joint_config();
    let mut voters = voter_sets.last()?.clone();
    // A learner has caught up when it has the entry that added it.
    let membership_index = metrics.membership_config.log_id().index();
    for id in membership.non_write_voter_ids() {
        if voter_sets.len() == 1
            && active_ids.contains(&id)
            && get_matched_index(metrics, id) >= membership_index
        {
            voters.retain(|voter| voter.server_index != id.server_index);
            voters.insert(id);
        }
    }
    // This also completes a joint membership that an earlier leader left.
    if voter_sets.as_slice() != std::slice::from_ref(&voters) {
        return Some(ChangeMembers::ReplaceAllVoters(voters));
    }
    let new_id = *active_ids.iter().find(|id| membership.get_node(id).is_none())?;
    let replaced_learners =
        membership.non_write_voter_ids().filter(|id| id.server_index == new_id.server_index).collect();
    Some(ChangeMembers::Batch(vec![
        ChangeMembers::RemoveNodes(replaced_learners),
        ChangeMembers::AddNodes([(new_id, ())].into()),
    ]))
}
