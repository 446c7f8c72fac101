//! Exhaustive check of the restart rule for three and five servers, with the decisions of `restart_rule` itself.
//!
//! Raft is abstract: an election, and the copy of a leader's log to one follower, are single steps. Each probe
//! answer and activation of a formation, and each half of a joint membership change, is a step of its own.
//!
//! - Safety: a leader that commits has every entry that was committed before, unless an administrator has confirmed a
//!   rollback. No server discards an entry that was rolled back.
//! - Liveness: if only faults can happen next, a leader has committed a membership of all running incarnations and
//!   copied its log to them. No step returns to an earlier state and the states are finite, so every run gets there.
//!
//! With `has_recovery`, any number of disks may be emptied, and an administrator may leave any servers out of a formation.
//! Those may be running, if they are a minority. The stores know the last commit only after an old disk or a rollback, so the
//! other cases are safe without them. They learn of a rollback at once: a second administrator who recovers the other
//! servers in the same instant is not modeled. Waiting for an administrator counts as live.
//!
//! With five servers, any that the rule permits may be left out of each formation. To bound the states, a formation's
//! probes and activations are one step, and the only fault is a restart of all servers, one of them on any earlier disk.
//!
//! With a `half_failure`, the only fault is that of one of five servers in a converged cluster, together with a restart of any
//! servers. Each server then decides by the answers that it gets, and the cluster is live if a leader commits.
//!
//! `LOGMERGE_MODEL_FAULTS` sets the number of faults in a run.

use std::collections::BTreeSet;

use logmerge_raft::LogGaps;
use logmerge_raft::restart_rule::{self, Activation, Formation, LogPosition, Phase};
use stateright::{Checker, HasDiscoveries, Model, Property};

const MAX_SERVER_COUNT: usize = 5;
/// Its log is the most recent of equal ones.
const HALF_FAILED_INDEX: usize = 4;
const SAFETY: &str = "no committed entry is lost";
const RETENTION: &str = "no server discards an entry that was rolled back";
const TERMINATION: &str = "a half failure causes a bounded number of restarts and elections";
const MAX_REPETITION_COUNT: u8 = 4;
const LIVENESS: &str = "the servers converge";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Id {
    server_index: u8,
    restart_count: u8,
}

/// Ordered as in openraft, where the candidate's id breaks ties.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Term {
    generation: u32,
    number: u8,
    candidate: Id,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    term: Term,
    index: u8,
}

impl LogPosition for Position {
    fn generation(&self) -> u32 {
        self.term.generation
    }
}

type Report = restart_rule::Report<Id, Position>;
type ProbeRound = restart_rule::ProbeRound<Id, Position>;
/// At most one id for each server index.
type IdSet = [Option<Id>; MAX_SERVER_COUNT];

/// Every entry repeats the membership, which is joint if the two sets differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    position: Position,
    old_voters: IdSet,
    new_voters: IdSet,
    is_rollback: bool,
}

impl Entry {
    fn list_voter_sets(&self) -> Vec<BTreeSet<Id>> {
        [self.old_voters, self.new_voters].map(|ids| ids.into_iter().flatten().collect()).into()
    }

    fn is_quorum(&self, ids: IdSet) -> bool {
        [self.old_voters, self.new_voters].iter().all(|voters| {
            let vote_count =
                voters.iter().zip(ids).filter(|(voter, id)| id.is_some() && *voter == id).count();
            vote_count > voters.iter().flatten().count() / 2
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    generation: u32,
    log: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    /// With the last probe answers of the others, which may be outdated.
    Waiting(Vec<Report>),
    /// With the ids that it has yet to activate.
    Coordinator(Formation<Id>, BTreeSet<Id>),
    Follower,
    /// With the ids that have acknowledged its last entry.
    Leader(IdSet),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Server {
    id: Id,
    role: Role,
    vote: Term,
    disk: Disk,
}

impl Server {
    fn get_last_position(&self) -> Option<Position> {
        self.disk.log.last().map(|entry| entry.position)
    }

    fn get_last_entry(&self) -> Entry {
        self.disk.log.last().copied().unwrap_or_default()
    }

    fn list_gaps(&self) -> LogGaps<Position> {
        let mut gaps = LogGaps::default();
        self.disk
            .log
            .windows(2)
            .for_each(|pair| gaps.record_entry(pair[0].position, pair[1].position, pair[1].is_rollback));
        gaps
    }

    fn has_entry(&self, position: Position) -> bool {
        self.disk.log.iter().any(|entry| entry.position == position)
    }

    fn is_active(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader(_))
    }

    fn create_report(&self) -> Report {
        let phase = match self.role {
            Role::Waiting(_) => Phase::Waiting,
            Role::Coordinator(..) => Phase::Activating,
            _ => Phase::Active { voter_sets: self.get_last_entry().list_voter_sets() },
        };
        Report {
            id: self.id,
            generation: self.disk.generation,
            last_entry: self.get_last_position(),
            phase,
            has_served_state: false,
        }
    }

    fn restart(&mut self) {
        self.id.restart_count += 1;
        (self.role, self.vote) = (Role::Waiting(Vec::new()), Term::default());
    }

    /// Returns `None` if the server is not waiting.
    fn activate(&mut self, activation: Activation) -> Option<()> {
        require(matches!(self.role, Role::Waiting(_)))?;
        if activation.discards_disk(self.disk.generation) {
            self.disk.log.clear();
        }
        self.disk.generation = self.disk.generation.max(activation.generation);
        (self.role, self.vote) = (Role::Follower, self.get_last_entry().position.term);
        Some(())
    }

    fn append_entry(&mut self, old_voters: IdSet, new_voters: IdSet) {
        let position = Position { term: self.vote, index: self.disk.log.len() as u8 };
        self.disk.log.push(Entry { position, old_voters, new_voters, is_rollback: false });
    }

    fn append_as_leader(&mut self, old_voters: IdSet, new_voters: IdSet) {
        self.append_entry(old_voters, new_voters);
        self.role = Role::Leader(collect_ids([self.id]));
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn collect_ids(ids: impl IntoIterator<Item = Id>) -> IdSet {
    let mut set = IdSet::default();
    for id in ids {
        set[usize::from(id.server_index)] = Some(id);
    }
    set
}

/// The first server index of a step is the server that acts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Probe(usize, usize),
    StartFormation(usize),
    ActivateVoter(usize, usize),
    FinishFormation(usize),
    /// The whole formation, among the servers whose bits are set.
    FormAtOnce(usize, u8),
    RestartByRule(usize),
    /// With the votes of the other servers whose bits are set.
    Elect(usize, u8),
    Replicate(usize, usize),
    ActivateLearner(usize, usize),
    StartMembershipChange(usize, usize),
    FinishMembershipChange(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Step(Step),
    /// A fault: an election although a leader has a quorum, or an activation by a leader that has none.
    SpuriousStep(Step),
    Restart(usize),
    RestartAll,
    RestartWithEmptyDisk(usize),
    RestartWithOldDisk,
    RestartAllWithOldDisk,
    /// The servers whose bits are set restart.
    HalfFail(u8),
    /// Chooses the old disk.
    CopyDisk(usize),
    /// The servers whose bits are set restart, and start a formation without the others.
    Recover {
        server_mask: u8,
        is_confirmed: bool,
    },
}

/// A lasting fault of the last server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum HalfFailure {
    /// It has a pending write unless it is waiting.
    HungDisk,
    /// It reaches only the servers whose bits are set.
    PartialPartition(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    half_failure: Option<HalfFailure>,
    servers: Vec<Server>,
    remaining_faults: u8,
    old_disk: Option<(usize, Disk)>,
    /// The one server that has lost data and is not yet a voter with the leader's log.
    damaged_server: Option<usize>,
    last_committed: Position,
    has_lost_entry: bool,
    /// The latest committed entry that the stores know.
    witnessed_position: Position,
    /// The generation of the last confirmed rollback.
    rollback_generation: Option<u32>,
    /// The last committed entry that a rollback lost.
    rolled_back_position: Option<Position>,
    has_discarded_entry: bool,
}

impl State {
    fn is_hung(&self, index: usize) -> bool {
        index == HALF_FAILED_INDEX && self.half_failure == Some(HalfFailure::HungDisk)
    }

    fn can_reach(&self, index: usize, other: usize) -> bool {
        let Some(HalfFailure::PartialPartition(server_mask)) = self.half_failure else { return true };
        index == other || index.max(other) != HALF_FAILED_INDEX || server_mask >> index.min(other) & 1 == 1
    }

    fn can_write_to(&self, index: usize, other: usize) -> bool {
        self.can_reach(index, other) && !self.is_hung(index) && !self.is_hung(other)
    }

    fn has_quorum(&self, leader: &Server) -> bool {
        let followers = self.servers.iter().filter(|server| {
            server.is_active()
                && server.vote <= leader.vote
                && self.can_write_to(leader.id.server_index.into(), server.id.server_index.into())
        });
        matches!(leader.role, Role::Leader(_))
            && leader.get_last_entry().is_quorum(collect_ids(followers.map(|server| server.id)))
    }

    fn commit_log(&mut self, leader_index: usize) {
        let leader = &self.servers[leader_index];
        let previous = std::mem::replace(&mut self.last_committed, leader.get_last_entry().position);
        if leader.list_gaps().is_rolled_back(previous) {
            self.rolled_back_position = Some(previous);
        } else {
            self.has_lost_entry |= !leader.has_entry(previous);
        }
        if self.rollback_generation.is_some() {
            self.witnessed_position = self.last_committed;
        }
    }

    fn probe_servers(&self, server_mask: u8) -> ProbeRound {
        let servers = self.servers.iter().filter(|server| server_mask >> server.id.server_index & 1 == 1);
        ProbeRound {
            reports: servers.map(Server::create_report).collect(),
            is_complete: true,
            server_count: self.servers.len(),
        }
    }

    fn has_converged(&self) -> bool {
        if self.half_failure.is_some() {
            let has_committed = |server: &Server| server.get_last_position() == Some(self.last_committed);
            return self.servers.iter().any(|server| self.has_quorum(server) && has_committed(server));
        }
        let ids = collect_ids(self.servers.iter().map(|server| server.id));
        let expected =
            Entry { position: self.last_committed, old_voters: ids, new_voters: ids, is_rollback: false };
        self.servers.iter().any(|server| self.has_quorum(server))
            && self.servers.iter().all(|server| server.get_last_entry() == expected)
    }
}

/// A deliberate change to the rule, which the check must reject.
#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    /// A server that restarts with such a disk keeps its id and votes at once, as in plain Raft.
    VoteFromDisk {
        is_empty: bool,
    },
    FormWithMajority,
    /// Three of five servers form a generation by themselves.
    OmitTwoServers,
    NeverRestartActiveServer,
    IgnoreDiskCount,
    IgnoreStores,
    AdmitRolledBackDisk,
    AnswerWithHungDisk,
    WaitForBlockingServers,
}

struct RestartModel {
    server_count: usize,
    has_recovery: bool,
    half_failure: Option<HalfFailure>,
    fault_count: u8,
    mutation: Option<Mutation>,
}

impl RestartModel {
    fn is_coarse(&self) -> bool {
        self.server_count > 3
    }

    fn list_steps(&self) -> Vec<Step> {
        use Step::*;
        let mut steps = Vec::new();
        for index in 0..self.server_count {
            steps.extend([RestartByRule(index), FinishMembershipChange(index)]);
            for other in (0..self.server_count).filter(|other| *other != index) {
                steps.extend(
                    [Replicate, ActivateLearner, StartMembershipChange].map(|step| step(index, other)),
                );
                if !self.is_coarse() {
                    steps.extend([Probe(index, other), ActivateVoter(index, other)]);
                }
            }
            for server_mask in 0..1u8 << self.server_count {
                let includes_self = server_mask >> index & 1 == 1;
                if !includes_self && server_mask.count_ones() as usize == self.server_count / 2 {
                    steps.push(Elect(index, server_mask));
                } else if includes_self && self.is_coarse() {
                    steps.push(FormAtOnce(index, server_mask));
                }
            }
            if !self.is_coarse() {
                steps.extend([StartFormation(index), FinishFormation(index)]);
            }
        }
        steps
    }

    /// Returns the answers that the server `index` gets, once it has waited for the missing ones.
    fn probe_from(&self, state: &State, index: usize) -> ProbeRound {
        let is_answering = |other: &usize| {
            state.can_reach(index, *other)
                && (!state.is_hung(*other)
                    || matches!(state.servers[*other].role, Role::Waiting(_))
                    || self.mutation == Some(Mutation::AnswerWithHungDisk))
        };
        let round =
            state.probe_servers((0..self.server_count).filter(is_answering).map(|other| 1 << other).sum());
        ProbeRound {
            is_complete: round.reports.len() == self.server_count
                || round.can_omit_servers(|id| id.server_index.into()),
            ..round
        }
    }

    /// Whether the server `index` would form a generation of exactly the servers in `round`.
    fn chooses_round(&self, state: &State, index: usize, round: &ProbeRound) -> bool {
        let answers = self.probe_from(state, index);
        answers == *round
            || (self.mutation != Some(Mutation::WaitForBlockingServers)
                && answers.omit_blocking_servers(state.servers[index].id).as_ref() == Some(round))
    }

    /// Returns `None` if `step` is not enabled.
    fn take_step(&self, state: &State, step: Step, is_spurious: bool) -> Option<State> {
        let servers = &state.servers;
        let mut next;
        match step {
            Step::Probe(index, other) => {
                let (Role::Waiting(reports), Role::Waiting(_)) = (&servers[index].role, &servers[other].role)
                else {
                    return None;
                };
                let report = servers[other].create_report();
                require(!reports.contains(&report))?;
                let mut reports = reports.clone();
                reports.retain(|earlier| earlier.id.server_index != report.id.server_index);
                reports.push(report);
                reports.sort_by_key(|report| report.id);
                next = state.clone();
                next.servers[index].role = Role::Waiting(reports);
            }
            Step::StartFormation(index) => {
                let Role::Waiting(reports) = &servers[index].role else { return None };
                let reports = [reports.as_slice(), &[servers[index].create_report()]].concat();
                let required_count =
                    if self.mutation == Some(Mutation::FormWithMajority) { 2 } else { self.server_count };
                let round = ProbeRound {
                    is_complete: reports.len() >= required_count,
                    reports,
                    server_count: self.server_count,
                };
                next = self.start_formation(state, index, &round, false)?;
            }
            Step::ActivateVoter(index, other) => {
                let Role::Coordinator(formation, remaining) = &servers[index].role else { return None };
                let target = collect_ids(remaining.iter().copied())[other]?;
                next = state.clone();
                if servers[other].id == target && next.servers[other].activate(formation.activation).is_some()
                {
                    next.servers[index].role =
                        Role::Coordinator(formation.clone(), remaining - &[target].into());
                } else {
                    next.servers[index].restart();
                }
            }
            Step::FinishFormation(index) => {
                let Role::Coordinator(formation, remaining) = &servers[index].role else { return None };
                require(remaining.is_empty())?;
                let unused_ids = (0..self.server_count as u8)
                    .map(|server_index| Id { server_index, restart_count: u8::MAX });
                let unused_ids = unused_ids.filter(|_| formation.voters.len() > self.server_count / 2);
                let voters = collect_ids(unused_ids.chain(formation.voters.iter().copied()));
                next = state.clone();
                let server = &mut next.servers[index];
                server.role = Role::Follower;
                server.vote =
                    Term { generation: formation.activation.generation, number: 0, candidate: server.id };
                server.append_entry(voters, voters);
                server.disk.log.last_mut()?.is_rollback =
                    state.rollback_generation == Some(server.vote.generation);
                if formation.voters.len() == 1 {
                    server.vote.number = 1;
                    server.append_as_leader(voters, voters);
                    next.commit_log(index);
                }
            }
            Step::FormAtOnce(index, server_mask) => {
                require(matches!(servers[index].role, Role::Waiting(_)))?;
                let round = state.probe_servers(server_mask);
                let voter_sets = servers[index].get_last_entry().list_voter_sets();
                require(
                    round.has_spare_disk(&voter_sets, |id| id.server_index.into())
                        || round.reports.len() == self.server_count
                        || (self.mutation == Some(Mutation::OmitTwoServers) && round.reports.len() == 3),
                )?;
                require(state.half_failure.is_none() || self.chooses_round(state, index, &round))?;
                next = self.start_formation(state, index, &round, false)?;
                if state.is_hung(index) {
                    return Some(next);
                }
                for other in round.reports.iter().map(|report| report.id.server_index.into()) {
                    if state.is_hung(other) {
                        // It reports that it is being activated, and the coordinator's request times out.
                        next.servers[other].role = next.servers[index].role.clone();
                        next.servers[index].restart();
                        return Some(next);
                    }
                    next = self.take_step(&next, Step::ActivateVoter(index, other), false).unwrap_or(next);
                }
                next = self.take_step(&next, Step::FinishFormation(index), false)?;
            }
            Step::RestartByRule(index) => {
                require(
                    servers[index].is_active() && self.mutation != Some(Mutation::NeverRestartActiveServer),
                )?;
                let round = self.probe_from(state, index);
                // A leader admits a server in less time than that server waits for a missing answer.
                let is_admitting = servers.iter().any(|server| state.has_quorum(server));
                require(round.reports.len() == self.server_count || !is_admitting)?;
                require(!state.is_hung(index) && round.requires_restart(servers[index].disk.generation))?;
                next = state.clone();
                next.servers[index].restart();
            }
            Step::Elect(index, voter_mask) => {
                let (candidate, entry) = (&servers[index], servers[index].get_last_entry());
                let voters = servers.iter().filter(|server| voter_mask >> server.id.server_index & 1 == 1);
                require(voters.clone().all(|voter| state.can_write_to(index, voter.id.server_index.into())))?;
                require(candidate.role == Role::Follower && voters.clone().all(Server::is_active))?;
                require([entry.old_voters[index], entry.new_voters[index]].contains(&Some(candidate.id)))?;
                require(
                    entry.is_quorum(collect_ids(voters.clone().chain([candidate]).map(|voter| voter.id))),
                )?;
                require(
                    voters.clone().all(|voter| voter.get_last_position() <= candidate.get_last_position()),
                )?;
                require(is_spurious == servers.iter().any(|server| state.has_quorum(server)))?;
                let highest = voters.clone().map(|voter| voter.vote).fold(candidate.vote, Term::max);
                let vote = Term { number: highest.number + 1, candidate: candidate.id, ..highest };
                next = state.clone();
                for other in voters.map(|voter| usize::from(voter.id.server_index)) {
                    (next.servers[other].role, next.servers[other].vote) = (Role::Follower, vote);
                }
                next.servers[index].vote = vote;
                next.servers[index].append_as_leader(entry.old_voters, entry.new_voters);
            }
            Step::Replicate(index, other) => {
                let (leader, follower) = (&servers[index], &servers[other]);
                let Role::Leader(mut acknowledged) = leader.role else { return None };
                require(state.can_write_to(index, other))?;
                require(follower.is_active() && follower.disk.generation >= leader.vote.generation)?;
                let was_committed = leader.get_last_entry().is_quorum(acknowledged);
                require(
                    follower.vote > leader.vote
                        || acknowledged[other].replace(follower.id) != Some(follower.id),
                )?;
                next = state.clone();
                if follower.vote > leader.vote {
                    (next.servers[index].role, next.servers[index].vote) = (Role::Follower, follower.vote);
                    return Some(next);
                }
                next.servers[index].role = Role::Leader(acknowledged);
                (next.servers[other].role, next.servers[other].vote) = (Role::Follower, leader.vote);
                next.servers[other].disk.log = leader.disk.log.clone();
                let entry = leader.get_last_entry();
                if entry.is_quorum(acknowledged) {
                    next.damaged_server
                        .take_if(|damaged| *damaged == other && entry.old_voters[other] == Some(follower.id));
                    if !was_committed {
                        next.commit_log(index);
                    }
                }
            }
            Step::ActivateLearner(index, other) => {
                require(matches!(
                    (&servers[index].role, &servers[other].role),
                    (Role::Leader(_), Role::Waiting(_))
                ))?;
                require(
                    is_spurious != state.has_quorum(&servers[index]) && state.can_write_to(index, other),
                )?;
                require(!self.excludes_server(&servers[index], &servers[other].create_report()))?;
                let generation = servers[index].vote.generation;
                next = state.clone();
                next.servers[other].activate(Activation { generation, log_generation: generation });
            }
            Step::StartMembershipChange(index, other) => {
                let (Role::Leader(acknowledged), entry) =
                    (&servers[index].role, servers[index].get_last_entry())
                else {
                    return None;
                };
                let mut new_voters = entry.new_voters;
                new_voters[other] = Some(acknowledged[other]?);
                require(entry.is_quorum(*acknowledged) && entry.old_voters == entry.new_voters)?;
                require(new_voters != entry.new_voters)?;
                next = state.clone();
                next.servers[index].append_as_leader(entry.old_voters, new_voters);
            }
            Step::FinishMembershipChange(index) => {
                let Role::Leader(acknowledged) = servers[index].role else { return None };
                let entry = servers[index].get_last_entry();
                require(entry.is_quorum(acknowledged) && entry.old_voters != entry.new_voters)?;
                next = state.clone();
                next.servers[index].append_as_leader(entry.new_voters, entry.new_voters);
            }
        }
        next.has_discarded_entry |= next.rolled_back_position.is_some_and(|position| {
            servers
                .iter()
                .zip(&next.servers)
                .any(|(old, new)| old.has_entry(position) && !new.has_entry(position))
        });
        Some(next)
    }

    fn excludes_server(&self, server: &Server, report: &Report) -> bool {
        self.mutation != Some(Mutation::AdmitRolledBackDisk)
            && server.list_gaps().is_rolled_back(report.last_entry.unwrap_or_default())
    }

    fn start_formation(
        &self,
        state: &State,
        index: usize,
        round: &ProbeRound,
        is_confirmed: bool,
    ) -> Option<State> {
        let server = &state.servers[index];
        let mut formation = round.plan_formation(server.id)?;
        require(!round.reports.iter().any(|report| self.excludes_server(server, report)))?;
        let lacks_disks = !round
            .has_disk_majority(&server.get_last_entry().list_voter_sets(), |id| id.server_index.into())
            && self.mutation != Some(Mutation::IgnoreDiskCount);
        let lacks_entry =
            server.list_gaps().lacks_entry(server.get_last_entry().position, state.witnessed_position)
                && self.mutation != Some(Mutation::IgnoreStores);
        require(is_confirmed == (lacks_disks || lacks_entry))?;
        let mut next = state.clone();
        if is_confirmed {
            // The real rule takes this from the clock.
            formation.activation.generation = state.rollback_generation.unwrap_or(0) + 1000;
            next.rollback_generation = Some(formation.activation.generation);
            let term = Term { generation: formation.activation.generation, ..Term::default() };
            next.witnessed_position = Position { term, index: 0 };
        }
        let others = formation.voters.iter().copied().filter(|voter| *voter != server.id).collect();
        next.servers[index].activate(formation.activation);
        next.servers[index].role = Role::Coordinator(formation, others);
        Some(next)
    }

    fn needs_administrator(&self, state: &State) -> bool {
        let round = state.probe_servers(u8::MAX);
        let Some(index) = round.find_most_recent().map(|report| report.id.server_index.into()) else {
            return true;
        };
        round.reports.iter().any(|report| self.excludes_server(&state.servers[index], report))
            || self.start_formation(state, index, &round, true).is_some()
    }

    fn replace_disk(&self, state: &mut State, index: usize, disk: Disk) -> Option<()> {
        require(self.has_recovery || *state.damaged_server.get_or_insert(index) == index)?;
        require(disk != state.servers[index].disk)?;
        let server = &mut state.servers[index];
        if self.mutation == Some(Mutation::VoteFromDisk { is_empty: disk.log.is_empty() })
            && server.is_active()
        {
            server.role = Role::Follower;
        } else {
            server.restart();
        }
        server.disk = disk;
        Some(())
    }
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_server = |index| Server {
            id: Id { server_index: index as u8, restart_count: 0 },
            role: Role::Waiting(Vec::new()),
            vote: Term::default(),
            disk: Disk { generation: 0, log: vec![Entry::default()] },
        };
        vec![State {
            half_failure: None,
            servers: (0..self.server_count).map(create_server).collect(),
            remaining_faults: self.fault_count,
            old_disk: None,
            damaged_server: None,
            last_committed: Position::default(),
            has_lost_entry: false,
            witnessed_position: Position::default(),
            rollback_generation: None,
            rolled_back_position: None,
            has_discarded_entry: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.list_steps().into_iter().map(Action::Step));
        if self.half_failure.is_some() {
            let can_fail = state.remaining_faults > 0 && state.has_converged();
            actions.extend((0..1 << self.server_count).filter(|_| can_fail).map(Action::HalfFail));
        } else if state.remaining_faults > 0 && self.is_coarse() {
            actions.extend((0..self.server_count).map(Action::CopyDisk));
            actions.push(Action::RestartAllWithOldDisk);
        } else if state.remaining_faults > 0 {
            let spurious_steps = self
                .list_steps()
                .into_iter()
                .filter(|step| matches!(step, Step::Elect(..) | Step::ActivateLearner(..)));
            actions.extend(spurious_steps.map(Action::SpuriousStep));
            for index in 0..self.server_count {
                actions.extend([
                    Action::Restart(index),
                    Action::RestartWithEmptyDisk(index),
                    Action::CopyDisk(index),
                ]);
            }
            actions.extend([Action::RestartAll, Action::RestartWithOldDisk]);
            for server_mask in (1..1 << self.server_count).filter(|_| self.has_recovery) {
                actions
                    .extend([false, true].map(|is_confirmed| Action::Recover { server_mask, is_confirmed }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = match action {
            Action::Step(step) => return self.take_step(state, step, false),
            Action::SpuriousStep(step) => self.take_step(state, step, true)?,
            _ => state.clone(),
        };
        match action {
            Action::Step(_) | Action::SpuriousStep(_) => {}
            Action::Restart(index) => next.servers[index].restart(),
            Action::RestartAll => next.servers.iter_mut().for_each(Server::restart),
            Action::HalfFail(server_mask) => {
                let is_restarted = |server: &&mut Server| server_mask >> server.id.server_index & 1 == 1;
                next.servers.iter_mut().filter(is_restarted).for_each(Server::restart);
                next.half_failure = self.half_failure;
            }
            Action::RestartWithEmptyDisk(index) => self.replace_disk(&mut next, index, Disk::default())?,
            Action::RestartWithOldDisk | Action::RestartAllWithOldDisk => {
                if action == Action::RestartAllWithOldDisk {
                    next.servers.iter_mut().for_each(Server::restart);
                }
                let (index, disk) = next.old_disk.take()?;
                self.replace_disk(&mut next, index, disk)?;
                if self.has_recovery {
                    next.witnessed_position = next.last_committed;
                }
            }
            Action::Recover { server_mask, is_confirmed } => {
                // A rollback is refused until the other servers have stopped serving.
                let is_stopped =
                    |server: &&mut Server| is_confirmed || server_mask >> server.id.server_index & 1 == 1;
                next.servers.iter_mut().filter(is_stopped).for_each(Server::restart);
                let round = next.probe_servers(server_mask);
                let index = round.find_most_recent()?.id.server_index.into();
                next = self.start_formation(&next, index, &round, is_confirmed)?;
            }
            Action::CopyDisk(index) => {
                return next
                    .old_disk
                    .replace((index, state.servers[index].disk.clone()))
                    .is_none()
                    .then_some(next);
            }
        }
        next.remaining_faults -= 1;
        next.old_disk.take_if(|_| next.remaining_faults == 0);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_lost_entry),
            Property::always(RETENTION, |_, state: &State| !state.has_discarded_entry),
            Property::always(TERMINATION, |model: &Self, state: &State| {
                let is_bounded =
                    |server: &Server| server.id.restart_count.max(server.vote.number) <= MAX_REPETITION_COUNT;
                model.half_failure.is_none() || state.servers.iter().all(is_bounded)
            }),
            Property::always(LIVENESS, |model: &Self, state: &State| {
                state.has_converged()
                    || model
                        .list_steps()
                        .into_iter()
                        .any(|step| model.take_step(state, step, false).is_some())
                    || (model.has_recovery && model.needs_administrator(state))
            }),
        ]
    }
}

/// Returns the actions of a shortest run that violates `property`.
fn find_counterexample(mutation: Mutation, fault_count: u8, property: &'static str) -> Vec<Action> {
    let has_recovery = matches!(
        mutation,
        Mutation::IgnoreDiskCount | Mutation::IgnoreStores | Mutation::AdmitRolledBackDisk
    );
    let server_count = if mutation == Mutation::OmitTwoServers { 5 } else { 3 };
    let checker = RestartModel {
        server_count,
        has_recovery,
        half_failure: None,
        fault_count,
        mutation: Some(mutation),
    }
    .checker();
    let checker = checker.finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("{actions:?}");
    actions
}

fn check_rule(server_count: usize, has_recovery: bool, fault_count: u8) {
    let fault_count =
        std::env::var("LOGMERGE_MODEL_FAULTS").map_or(fault_count, |count| count.parse().unwrap());
    let thread_count = std::thread::available_parallelism().unwrap().get().min(8);
    let checker =
        RestartModel { server_count, has_recovery, half_failure: None, fault_count, mutation: None }
            .checker()
            .threads(thread_count);
    let checker = checker.finish_when(HasDiscoveries::Any).spawn_bfs().join();
    println!("state_count={}, max_depth={}", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

#[test]
fn rule_is_safe_and_live() {
    check_rule(3, false, 2);
}

#[test]
fn only_a_confirmed_rollback_loses_an_entry() {
    check_rule(3, true, 2);
}

#[test]
fn each_check_of_a_recovery_is_needed() {
    find_counterexample(Mutation::IgnoreDiskCount, 1, SAFETY);
    find_counterexample(Mutation::IgnoreStores, 2, SAFETY);
    find_counterexample(Mutation::AdmitRolledBackDisk, 1, RETENTION);
}

#[test]
fn vote_from_an_empty_disk_loses_a_committed_entry() {
    let actions = find_counterexample(Mutation::VoteFromDisk { is_empty: true }, 2, SAFETY);
    assert!(actions.iter().any(|action| matches!(action, Action::RestartWithEmptyDisk(_))));
}

#[test]
fn vote_from_an_old_disk_loses_a_committed_entry() {
    let actions = find_counterexample(Mutation::VoteFromDisk { is_empty: false }, 1, SAFETY);
    assert!(actions.contains(&Action::RestartWithOldDisk));
}

#[test]
fn formation_by_a_majority_loses_a_committed_entry() {
    let actions = find_counterexample(Mutation::FormWithMajority, 2, SAFETY);
    let formation_count =
        actions.iter().filter(|action| matches!(action, Action::Step(Step::FinishFormation(_)))).count();
    assert_eq!(formation_count, 2);
}

#[test]
fn active_server_that_never_restarts_blocks_the_formation() {
    let actions = find_counterexample(Mutation::NeverRestartActiveServer, 2, LIVENESS);
    assert!(actions.iter().any(|action| !matches!(action, Action::Step(_))));
}

#[test]
fn four_of_five_servers_lose_no_entry_with_one_old_disk() {
    check_rule(5, false, 1);
}

#[test]
fn three_of_five_servers_lose_an_entry_with_one_old_disk() {
    find_counterexample(Mutation::OmitTwoServers, 1, SAFETY);
}

/// Returns the violated properties.
fn check_half_failure(half_failure: HalfFailure, mutation: Option<Mutation>) -> Vec<&'static str> {
    let half_failure = Some(half_failure);
    let checker =
        RestartModel { server_count: 5, has_recovery: false, half_failure, fault_count: 1, mutation }
            .checker();
    let checker = checker.threads(4).finish_when(HasDiscoveries::Any).spawn_bfs().join();
    println!("half_failure={half_failure:?}, state_count={}", checker.unique_state_count());
    let print_actions = |(property, path): (_, stateright::Path<_, _>)| {
        println!("{:?}", path.into_actions());
        property
    };
    checker.discoveries().into_iter().map(print_actions).collect()
}

#[test]
fn four_of_five_servers_resume_beside_a_hung_disk() {
    assert_eq!(check_half_failure(HalfFailure::HungDisk, None), [""; 0]);
    assert_eq!(check_half_failure(HalfFailure::HungDisk, Some(Mutation::AnswerWithHungDisk)), [LIVENESS]);
}

#[test]
fn four_of_five_servers_resume_beside_a_partial_partition() {
    for server_mask in [0b1000, 0b1100, 0b0011, 0b1110, 0b0111] {
        assert_eq!(check_half_failure(HalfFailure::PartialPartition(server_mask), None), [""; 0]);
    }
    let mutation = Some(Mutation::WaitForBlockingServers);
    assert_eq!(check_half_failure(HalfFailure::PartialPartition(0b1100), mutation), [LIVENESS]);
}
