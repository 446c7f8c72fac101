//! An exhaustive model of shard recovery and moves, for the exclusive lock of one file.
//!
//! Each move appends a log entry and starts a new shard. Shards apply the log, and clients learn of maps and outcomes,
//! after any delay, so the model includes dead, paused and partitioned nodes. Grants and releases are unsolicited, which
//! covers every pattern of requests and revocations. Each client commits at most once.

use stateright::{Checker, Model, Property};

const CLIENT_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A successor grants only after all reports, or after the holder's.
    WaitForReports,
    IgnoreOlderShards,
    /// The report of a lock on a file that is open elsewhere does not end the wait.
    WaitForOpeners,
    ReachIndexOfRelease,
    ReachIndexOfReport,
    HoldEarlyRelease,
    RestoreEarlyRelease,
    /// A shard acts on no entry after its move.
    StopAtMove,
    HandOverOnlyWhenStopped,
    HandOverOnlyKnownClients,
    ReachIndexOfHandover,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Entry {
    Commit(usize),
    Fence(usize),
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Message {
    Report { holds_lock: bool, is_released_early: bool, is_open: bool, is_open_elsewhere: bool },
    Release { is_early: bool, is_open: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Grant {
    view_index: usize,
    is_open_elsewhere: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Transaction {
    #[default]
    Unstarted,
    Sent,
    Acknowledged,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Client {
    shard_index: usize,
    raft_index: usize,
    holds_lock: bool,
    transaction: Transaction,
    is_released_early: bool,
    is_open: bool,
    is_open_elsewhere: bool,
}

/// One client at one shard, and the messages in transit between them.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Stream {
    /// With the Raft index that each carries.
    messages: Vec<(usize, Message)>,
    grant: Option<Grant>,
    has_reported: bool,
    is_known: bool,
    holds_lock: bool,
    is_open: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Shard {
    /// Of the last entry that the shard has acted on.
    applied_index: usize,
    /// An index that its server has reached.
    view_index: usize,
    is_stopped: bool,
    has_holder_reported: bool,
    streams: [Stream; CLIENT_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    log: Vec<Entry>,
    shards: Vec<Shard>,
    clients: [Client; CLIENT_COUNT],
    grant_count: usize,
    has_violation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append(Entry),
    Open(usize),
    SendRecord(usize),
    ReceiveOutcome(usize),
    Release(usize),
    ReceiveMap(usize),
    Apply { shard_index: usize },
    ReceiveMessage { shard_index: usize, client_index: usize },
    HandOver { shard_index: usize, client_index: usize },
    SendGrant { shard_index: usize, client_index: usize },
    ReceiveGrant { shard_index: usize, client_index: usize },
}

struct ShardModel {
    max_move_count: usize,
    max_grant_count: usize,
    removed_rule: Option<Rule>,
}

impl ShardModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        let State { log, shards, clients, grant_count, has_violation } = state;
        match action {
            Action::Append(Entry::Move) => {
                require(shards.len() <= self.max_move_count)?;
                log.push(Entry::Move);
                shards.push(Shard { applied_index: log.len(), ..Shard::default() });
                for (client_index, stream) in shards.last_mut()?.streams.iter_mut().enumerate() {
                    stream.is_known = log.contains(&Entry::Fence(client_index));
                }
            }
            Action::Append(entry @ Entry::Commit(client_index)) => {
                require(clients[client_index].transaction == Transaction::Sent)?;
                require(!log.contains(&entry) && !log.contains(&Entry::Fence(client_index)))?;
                log.push(entry);
            }
            Action::Append(entry @ Entry::Fence(_)) => {
                require(!log.iter().any(|entry| matches!(entry, Entry::Fence(_))))?;
                log.push(entry);
            }
            Action::Open(client_index) => {
                require(clients[client_index].holds_lock && client_index == 0)?;
                clients[client_index].is_open = true;
            }
            Action::SendRecord(client_index) => {
                let client = &mut clients[client_index];
                require(client.holds_lock && client.transaction == Transaction::Unstarted)?;
                client.transaction = Transaction::Sent;
            }
            Action::ReceiveOutcome(client_index) => {
                let commit_index = log.iter().position(|entry| *entry == Entry::Commit(client_index))? + 1;
                let client = &mut clients[client_index];
                client.raft_index = client.raft_index.max(commit_index);
                (client.transaction, client.is_released_early) = (Transaction::Acknowledged, false);
            }
            Action::Release(client_index) => {
                let client = &mut clients[client_index];
                require(std::mem::take(&mut client.holds_lock))?;
                client.is_released_early = client.transaction == Transaction::Sent;
                let release =
                    Message::Release { is_early: client.is_released_early, is_open: client.is_open };
                shards[client.shard_index].streams[client_index].messages.push((client.raft_index, release));
            }
            Action::ReceiveMap(client_index) => {
                let client = &mut clients[client_index];
                require(client.shard_index < shards.len() - 1)?;
                client.shard_index = shards.len() - 1;
                let Client { raft_index, holds_lock, is_released_early, is_open, is_open_elsewhere, .. } =
                    *client;
                let messages = &mut shards[client.shard_index].streams[client_index].messages;
                messages.push((
                    raft_index,
                    Message::Report { holds_lock, is_released_early, is_open, is_open_elsewhere },
                ));
                if is_released_early {
                    client.holds_lock = false;
                    messages.push((raft_index, Message::Release { is_early: true, is_open }));
                }
            }
            Action::Apply { shard_index } => {
                let shard = &mut shards[shard_index];
                require(!shard.is_stopped)?;
                match *log.get(shard.applied_index)? {
                    Entry::Commit(_) => {}
                    Entry::Move => shard.is_stopped = self.has_rule(Rule::StopAtMove),
                    Entry::Fence(index) => {
                        shard.streams[index] = Stream { is_known: true, ..Stream::default() }
                    }
                }
                shard.applied_index += 1;
            }
            Action::ReceiveMessage { shard_index, client_index } => {
                let shard = &mut shards[shard_index];
                let (applied, stream) = (&log[..shard.applied_index], &mut shard.streams[client_index]);
                require(!shard.is_stopped && !stream.messages.is_empty())?;
                require(!applied.contains(&Entry::Fence(client_index)))?;
                let is_committed = applied.contains(&Entry::Commit(client_index));
                match stream.messages.remove(0) {
                    (
                        index,
                        Message::Report { holds_lock, is_released_early, is_open, is_open_elsewhere },
                    ) => {
                        require(index <= applied.len() || !self.has_rule(Rule::ReachIndexOfReport))?;
                        let is_restored =
                            is_released_early && !is_committed && self.has_rule(Rule::RestoreEarlyRelease);
                        (stream.holds_lock, stream.is_open) = (holds_lock || is_restored, is_open);
                        (stream.has_reported, stream.is_known) = (true, true);
                        shard.has_holder_reported |=
                            stream.holds_lock && !(is_open_elsewhere && self.has_rule(Rule::WaitForOpeners));
                    }
                    (index, Message::Release { is_early, is_open }) => {
                        require(!is_early || is_committed || !self.has_rule(Rule::HoldEarlyRelease))?;
                        (stream.holds_lock, stream.is_open) = (false, is_open);
                        // The shard's server reaches the index. The shard need not have seen the moves and fences up to it.
                        if self.has_rule(Rule::ReachIndexOfRelease) {
                            shard.view_index = shard.view_index.max(index);
                        }
                    }
                }
            }
            Action::HandOver { shard_index, client_index } => {
                let [predecessor, shard] =
                    shards.get_disjoint_mut([shard_index.checked_sub(1)?, shard_index]).ok()?;
                let (old, new) = (&predecessor.streams[client_index], &mut shard.streams[client_index]);
                require(!shard.is_stopped && !new.is_known)?;
                require(predecessor.is_stopped || !self.has_rule(Rule::HandOverOnlyWhenStopped))?;
                require(old.is_known || !self.has_rule(Rule::HandOverOnlyKnownClients))?;
                (new.is_known, new.holds_lock, new.is_open) = (true, old.holds_lock, old.is_open);
                if self.has_rule(Rule::ReachIndexOfHandover) {
                    shard.view_index = shard.view_index.max(predecessor.view_index);
                }
            }
            Action::SendGrant { shard_index, client_index } => {
                let Shard { applied_index, view_index, is_stopped, has_holder_reported, streams } =
                    &mut shards[shard_index];
                require(
                    *grant_count < self.max_grant_count && !*is_stopped && streams[client_index].has_reported,
                )?;
                require(!streams.iter().any(|stream| stream.holds_lock))?;
                // Stands for the grant numbers, which keep a release from undoing a later grant.
                require(streams[client_index].messages.is_empty())?;
                let is_recovered = *has_holder_reported || streams.iter().all(|stream| stream.is_known);
                require(is_recovered || !self.has_rule(Rule::WaitForReports))?;
                let is_open_elsewhere = streams[1 - client_index].is_open;
                streams[client_index].grant =
                    Some(Grant { view_index: *applied_index.max(view_index), is_open_elsewhere });
                streams[client_index].holds_lock = true;
                *grant_count += 1;
            }
            Action::ReceiveGrant { shard_index, client_index } => {
                let grant = shards[shard_index].streams[client_index].grant.take()?;
                let [client, other] = clients.get_disjoint_mut([client_index, 1 - client_index]).ok()?;
                require(client.shard_index == shard_index || !self.has_rule(Rule::IgnoreOlderShards))?;
                require(!log.contains(&Entry::Fence(client_index)))?;
                (client.holds_lock, client.is_open_elsewhere) = (true, grant.is_open_elsewhere);
                client.raft_index = client.raft_index.max(grant.view_index);
                let is_view_stale = log[grant.view_index..].contains(&Entry::Commit(1 - client_index));
                let has_conflict = other.holds_lock
                    || other.is_open && !grant.is_open_elsewhere
                    || other.transaction == Transaction::Sent
                        && !log.contains(&Entry::Commit(1 - client_index));
                *has_violation =
                    is_view_stale || has_conflict && !log.contains(&Entry::Fence(1 - client_index));
            }
        }
        Some(())
    }
}

impl Model for ShardModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let streams = std::array::repeat(Stream { has_reported: true, is_known: true, ..Stream::default() });
        vec![State { shards: vec![Shard { streams, ..Shard::default() }], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(Append(Entry::Move));
        actions.extend((0..state.shards.len()).map(|shard_index| Apply { shard_index }));
        for client_index in 0..CLIENT_COUNT {
            if !state.log.contains(&Entry::Fence(client_index)) {
                actions.extend([Entry::Commit, Entry::Fence].map(|entry| Append(entry(client_index))));
                actions.extend(
                    [Open, SendRecord, ReceiveOutcome, Release, ReceiveMap]
                        .map(|action| action(client_index)),
                );
            }
            for shard_index in 0..state.shards.len() {
                actions.push(ReceiveMessage { shard_index, client_index });
                actions.push(HandOver { shard_index, client_index });
                actions.push(SendGrant { shard_index, client_index });
                actions.push(ReceiveGrant { shard_index, client_index });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        // Removes what can have no effect any more, so that equivalent states are equal.
        for (client_index, client) in next.clients.iter_mut().enumerate() {
            let is_fenced = next.log.contains(&Entry::Fence(client_index));
            for (shard_index, shard) in next.shards.iter_mut().enumerate() {
                let stream = &mut shard.streams[client_index];
                stream.messages.retain(|_| !shard.is_stopped);
                stream.grant.take_if(|_| {
                    is_fenced || shard_index < client.shard_index && self.has_rule(Rule::IgnoreOlderShards)
                });
            }
            if is_fenced {
                *client = Client::default();
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties =
            vec![Property::<Self>::always("every grant is exclusive and current", |_, state| {
                !state.has_violation
            })];
        if self.removed_rule.is_none() {
            properties.push(Property::sometimes(
                "the last shard grants without one report",
                |model: &Self, state: &State| {
                    let last = state.shards.get(model.max_move_count);
                    last.is_some_and(|shard| shard.streams[0].grant.is_some() && !shard.streams[1].is_known)
                },
            ));
        }
        properties
    }
}

fn check_model(max_move_count: usize, max_grant_count: usize) {
    let checker = ShardModel { max_move_count, max_grant_count, removed_rule: None }
        .checker()
        .threads(4)
        .spawn_dfs()
        .join();
    println!("state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn grants_are_exclusive_and_current_across_a_move() {
    check_model(1, 3);
}

#[test]
#[ignore = "explores 10 million states"]
fn grants_are_exclusive_and_current_across_two_moves() {
    check_model(2, 2);
}

#[test]
fn removing_any_rule_gives_a_counterexample() {
    use Rule::*;
    for rule in [
        WaitForReports,
        IgnoreOlderShards,
        WaitForOpeners,
        ReachIndexOfRelease,
        ReachIndexOfReport,
        HoldEarlyRelease,
        RestoreEarlyRelease,
        StopAtMove,
        HandOverOnlyWhenStopped,
        HandOverOnlyKnownClients,
        ReachIndexOfHandover,
    ] {
        let max_move_count = if rule == HandOverOnlyKnownClients { 2 } else { 1 };
        let model = ShardModel { max_move_count, max_grant_count: 3, removed_rule: Some(rule) };
        assert!(
            !model.checker().spawn_bfs().join().discoveries().is_empty(),
            "no counterexample (rule={rule:?})"
        );
    }
}
