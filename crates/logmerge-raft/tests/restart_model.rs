//! Exhaustive check of the restart rule for three servers, with the decisions of `restart_rule` itself.
//!
//! Raft is abstract: an election, and the copy of a leader's log to one follower, are single steps. Each probe
//! answer and activation of a formation, and each half of a joint membership change, is a step of its own.
//!
//! - Safety: a leader that commits has every entry that was committed before.
//! - Liveness: if only faults can happen next, a leader has committed a membership of all running incarnations and
//!   copied its log to them. No step returns to an earlier state and the states are finite, so every run gets there.
//!
//! `LOGMERGE_MODEL_FAULTS` sets the number of faults in a run.

use std::collections::BTreeSet;

use logmerge_raft::restart_rule::{self, Activation, Formation, LogPosition, Phase};
use stateright::{Checker, HasDiscoveries, Model, Property};

const SERVER_COUNT: usize = 3;
const SAFETY: &str = "no committed entry is lost";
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
type IdSet = [Option<Id>; SERVER_COUNT];

/// Every entry repeats the membership, which is joint if the two sets differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    position: Position,
    old_voters: IdSet,
    new_voters: IdSet,
}

impl Entry {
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

    fn is_active(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader(_))
    }

    fn create_report(&self) -> Report {
        let Entry { old_voters, new_voters, .. } = self.get_last_entry();
        let phase = match self.role {
            Role::Waiting(_) => Phase::Waiting,
            Role::Coordinator(..) => Phase::Activating,
            _ => Phase::Active {
                voter_sets: [old_voters, new_voters].map(|ids| ids.into_iter().flatten().collect()).into(),
            },
        };
        Report { id: self.id, generation: self.disk.generation, last_entry: self.get_last_position(), phase }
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
        self.disk.log.push(Entry { position, old_voters, new_voters });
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
    RestartByRule(usize),
    Elect(usize, usize),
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
    /// Chooses the old disk.
    CopyDisk(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    servers: [Server; SERVER_COUNT],
    remaining_faults: u8,
    old_disk: Option<(usize, Disk)>,
    /// The one server that has lost data and is not yet a voter with the leader's log.
    damaged_server: Option<usize>,
    last_committed: Position,
    has_lost_entry: bool,
}

impl State {
    fn has_quorum(&self, leader: &Server) -> bool {
        let followers = self.servers.iter().filter(|server| server.is_active() && server.vote <= leader.vote);
        matches!(leader.role, Role::Leader(_))
            && leader.get_last_entry().is_quorum(collect_ids(followers.map(|server| server.id)))
    }

    fn has_converged(&self) -> bool {
        let ids = collect_ids(self.servers.iter().map(|server| server.id));
        let expected = Entry { position: self.last_committed, old_voters: ids, new_voters: ids };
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
    NeverRestartActiveServer,
}

struct RestartModel {
    fault_count: u8,
    mutation: Option<Mutation>,
}

fn list_steps() -> impl Iterator<Item = Step> {
    use Step::*;
    (0..SERVER_COUNT).flat_map(|index| {
        let pair_steps = (0..SERVER_COUNT).filter(move |other| *other != index).flat_map(move |other| {
            [Probe, ActivateVoter, Elect, Replicate, ActivateLearner, StartMembershipChange]
                .map(|step| step(index, other))
        });
        [StartFormation, FinishFormation, RestartByRule, FinishMembershipChange]
            .map(|step| step(index))
            .into_iter()
            .chain(pair_steps)
    })
}

impl RestartModel {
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
                let Server { id, role: Role::Waiting(reports), .. } = &servers[index] else { return None };
                let reports = [reports.as_slice(), &[servers[index].create_report()]].concat();
                let required_count =
                    if self.mutation == Some(Mutation::FormWithMajority) { 2 } else { SERVER_COUNT };
                let formation = ProbeRound { is_complete: reports.len() >= required_count, reports }
                    .plan_formation(*id)?;
                let others = formation.voters.iter().copied().filter(|voter| voter != id).collect();
                next = state.clone();
                next.servers[index].activate(formation.activation);
                next.servers[index].role = Role::Coordinator(formation, others);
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
                let voters = collect_ids(formation.voters.iter().copied());
                next = state.clone();
                let server = &mut next.servers[index];
                server.role = Role::Follower;
                server.vote =
                    Term { generation: formation.activation.generation, number: 0, candidate: server.id };
                server.append_entry(voters, voters);
            }
            Step::RestartByRule(index) => {
                require(
                    servers[index].is_active() && self.mutation != Some(Mutation::NeverRestartActiveServer),
                )?;
                let round = ProbeRound {
                    reports: servers.iter().map(Server::create_report).collect(),
                    is_complete: true,
                };
                require(round.requires_restart(servers[index].disk.generation))?;
                next = state.clone();
                next.servers[index].restart();
            }
            Step::Elect(index, other) => {
                let (candidate, voter, entry) =
                    (&servers[index], &servers[other], servers[index].get_last_entry());
                require(candidate.role == Role::Follower && voter.is_active())?;
                require(entry.is_quorum(collect_ids([candidate.id, voter.id])))?;
                require(voter.get_last_position() <= candidate.get_last_position())?;
                require(is_spurious == servers.iter().any(|server| state.has_quorum(server)))?;
                let highest = candidate.vote.max(voter.vote);
                let vote = Term { number: highest.number + 1, candidate: candidate.id, ..highest };
                next = state.clone();
                (next.servers[other].role, next.servers[other].vote) = (Role::Follower, vote);
                next.servers[index].vote = vote;
                next.servers[index].append_as_leader(entry.old_voters, entry.new_voters);
            }
            Step::Replicate(index, other) => {
                let (leader, follower) = (&servers[index], &servers[other]);
                let Role::Leader(mut acknowledged) = leader.role else { return None };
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
                        next.has_lost_entry |=
                            leader.disk.log.iter().all(|entry| entry.position != state.last_committed);
                        next.last_committed = entry.position;
                    }
                }
            }
            Step::ActivateLearner(index, other) => {
                require(matches!(
                    (&servers[index].role, &servers[other].role),
                    (Role::Leader(_), Role::Waiting(_))
                ))?;
                require(is_spurious != state.has_quorum(&servers[index]))?;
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
        Some(next)
    }

    fn replace_disk(&self, state: &mut State, index: usize, disk: Disk) -> Option<()> {
        require(*state.damaged_server.get_or_insert(index) == index && disk != state.servers[index].disk)?;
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
            servers: std::array::from_fn(create_server),
            remaining_faults: self.fault_count,
            old_disk: None,
            damaged_server: None,
            last_committed: Position::default(),
            has_lost_entry: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(list_steps().map(Action::Step));
        if state.remaining_faults > 0 {
            let spurious_steps =
                list_steps().filter(|step| matches!(step, Step::Elect(..) | Step::ActivateLearner(..)));
            actions.extend(spurious_steps.map(Action::SpuriousStep));
            for index in 0..SERVER_COUNT {
                actions.extend([
                    Action::Restart(index),
                    Action::RestartWithEmptyDisk(index),
                    Action::CopyDisk(index),
                ]);
            }
            actions.extend([Action::RestartAll, Action::RestartWithOldDisk]);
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
            Action::RestartWithEmptyDisk(index) => self.replace_disk(&mut next, index, Disk::default())?,
            Action::RestartWithOldDisk => {
                let (index, disk) = next.old_disk.take()?;
                self.replace_disk(&mut next, index, disk)?;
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
            Property::always(LIVENESS, |model: &Self, state: &State| {
                state.has_converged()
                    || list_steps().any(|step| model.take_step(state, step, false).is_some())
            }),
        ]
    }
}

/// Returns the actions of a shortest run that violates `property`.
fn find_counterexample(mutation: Mutation, fault_count: u8, property: &'static str) -> Vec<Action> {
    let checker = RestartModel { fault_count, mutation: Some(mutation) }.checker();
    let checker = checker.finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("{actions:?}");
    actions
}

#[test]
fn rule_is_safe_and_live() {
    let fault_count = std::env::var("LOGMERGE_MODEL_FAULTS").map_or(2, |count| count.parse().unwrap());
    let thread_count = std::thread::available_parallelism().unwrap().get().min(8);
    let checker = RestartModel { fault_count, mutation: None }.checker().threads(thread_count);
    let checker = checker.finish_when(HasDiscoveries::Any).spawn_bfs().join();
    println!("state_count={}, max_depth={}", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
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
