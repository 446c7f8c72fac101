//! Checks P2 to P5 on the events of docs/internals/events.md.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer};

use super::HistoryReport;
use super::ViolationKind::{self, CommitOrder, EarlyFree, EarlyRefusal, MergeAttempt, ServersDiverged};

/// The variants are in the order in which one replicated command logs them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum EventKind {
    Register {
        client_id: u64,
        name: String,
    },
    Commit {
        client_id: u64,
        transaction_number: u64,
        tree_id: u64,
        sequence: u64,
        #[serde(deserialize_with = "parse_id_list")]
        log_segment_ids: Vec<u64>,
        /// The commit publishes intent records just before a fence, and repeats the last transaction number.
        #[serde(default)]
        is_seal: bool,
    },
    Fence {
        client_id: u64,
        last_applied_transaction: u64,
    },
    Cut {
        cut_number: u64,
        first_tree_id: u64,
        last_tree_id: u64,
    },
    Plan {
        cut_number: u64,
        task_count: u64,
    },
    Splice {
        cut_number: u64,
        #[serde(deserialize_with = "parse_id_list")]
        attempt_ids: Vec<u64>,
        old_root: String,
        new_root: String,
    },
    Retire {
        cut_number: u64,
        first_tree_id: u64,
        last_tree_id: u64,
    },
    Free {
        #[serde(deserialize_with = "parse_id_list")]
        segment_ids: Vec<u64>,
    },
    Attempt {
        attempt_id: u64,
        cut_number: u64,
    },
    AttemptAbandoned {
        attempt_id: u64,
    },
    CreditRefused(Refusal),
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Refusal {
    pub client_id: u64,
    pub is_retryable: bool,
    pub is_backlog_full: bool,
    pub demanded_bytes: u64,
    pub capacity_bytes: u64,
}

impl Refusal {
    /// A delete on a full file system is refused as retryable too.
    fn is_justified(&self) -> bool {
        /// Upper bounds on the reserves of docs/internals/merging.md together, for large and for small clusters.
        const MAX_RESERVE_PERCENT: u64 = 12;
        const MAX_FIXED_RESERVE_BYTES: u64 = 24 << 20;
        // Merging gets at most half of the capacity, deletes a sixteenth, and items 1 MiB.
        let reserve_bytes = (self.capacity_bytes / 100 * MAX_RESERVE_PERCENT)
            .max(MAX_FIXED_RESERVE_BYTES)
            .min(self.capacity_bytes / 2 + self.capacity_bytes / 16 + (1 << 20));
        self.is_retryable && self.is_backlog_full
            || self.demanded_bytes > self.capacity_bytes.saturating_sub(reserve_bytes)
    }
}

/// The times of the events of all clients of one name, each sorted.
#[derive(Default)]
pub(super) struct ClientEvents {
    pub last_register_time: u64,
    pub fence_times: Vec<u64>,
    pub space_refusal_times: Vec<u64>,
    pub backlog_refusal_times: Vec<u64>,
}

fn parse_id_list<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    serde_json::from_str(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    /// When a server logged it, on the history's clock.
    #[serde(skip)]
    pub time: u64,
    pub raft_index: Option<u64>,
    #[serde(flatten)]
    pub kind: EventKind,
}

/// Parses one line of a JSON log with flattened fields. Returns `None` if it is not an event.
pub fn parse_event(line: &str, time: u64) -> serde_json::Result<Option<Event>> {
    if !line.contains(r#""target":"logmerge::event""#) {
        return Ok(None);
    }
    Ok(Some(Event { time, ..serde_json::from_str(line)? }))
}

struct Client<'a> {
    name: &'a str,
    /// The transaction number and sequence. Commits are logged only at debug level.
    last_commit: Option<(u64, u64)>,
}

/// The replicated state, as far as the events show it.
#[derive(Default)]
struct Replay<'a> {
    attempt_cuts: BTreeMap<u64, u64>,
    /// Abandoned or spliced.
    closed_attempts: BTreeSet<u64>,
    clients: BTreeMap<u64, Client<'a>>,
    last_client_id: Option<u64>,
    client_names: BTreeMap<u64, &'a str>,
    client_events: BTreeMap<&'a str, ClientEvents>,
    /// The last tree id of each cut.
    cuts: BTreeMap<u64, u64>,
    last_finalized_tree_id: u64,
    last_retired_tree_id: u64,
    /// The cut number of the running round, and its number of unspliced tasks.
    round: Option<(u64, u64)>,
    main_root: Option<&'a str>,
    segment_trees: BTreeMap<u64, u64>,
    freed_segments: BTreeSet<u64>,
}

impl<'a> Replay<'a> {
    /// Calls `require` with each condition that the event must meet, and what it means if it does not.
    fn apply_event(
        &mut self,
        kind: &'a EventKind,
        time: u64,
        mut require: impl FnMut(bool, ViolationKind, &str),
    ) {
        match *kind {
            EventKind::Register { client_id, ref name } => {
                require(
                    self.last_client_id.replace(client_id) < Some(client_id),
                    CommitOrder,
                    "client id is reused",
                );
                self.clients.insert(client_id, Client { name, last_commit: None });
                self.client_names.insert(client_id, name);
                self.client_events.entry(name).or_default().last_register_time = time;
            }
            EventKind::Commit {
                client_id,
                transaction_number,
                tree_id,
                sequence,
                ref log_segment_ids,
                is_seal,
            } => {
                require(
                    tree_id > self.last_finalized_tree_id,
                    CommitOrder,
                    "commit changes a finalized tree",
                );
                for &segment_id in log_segment_ids {
                    let is_own = *self.segment_trees.entry(segment_id).or_insert(tree_id) == tree_id;
                    require(
                        is_own && !self.freed_segments.contains(&segment_id),
                        EarlyFree,
                        "segment is reused",
                    );
                }
                let Some(client) = self.clients.get_mut(&client_id) else {
                    return require(false, CommitOrder, "commit of a fenced or unregistered client applied");
                };
                let previous = client.last_commit.replace((transaction_number, sequence));
                let is_ordered = previous.is_none_or(|last| {
                    last.1 < sequence
                        && if is_seal { last.0 == transaction_number } else { last.0 < transaction_number }
                });
                require(is_ordered, CommitOrder, "transaction number or sequence does not increase");
            }
            EventKind::Fence { client_id, last_applied_transaction } => {
                let Some(client) = self.clients.remove(&client_id) else {
                    return require(false, CommitOrder, "fenced client is not registered");
                };
                let is_exact = client.last_commit.is_none_or(|last| last.0 == last_applied_transaction);
                require(is_exact, CommitOrder, "fence does not report the last applied commit");
                self.client_events.entry(client.name).or_default().fence_times.push(time);
            }
            EventKind::Cut { cut_number, first_tree_id, last_tree_id } => {
                require(
                    first_tree_id == self.last_finalized_tree_id + 1,
                    CommitOrder,
                    "cuts are not contiguous",
                );
                self.last_finalized_tree_id = last_tree_id;
                self.cuts.insert(cut_number, last_tree_id);
            }
            EventKind::Plan { cut_number, task_count } => {
                let previous = self.round.replace((cut_number, task_count));
                require(
                    previous.is_none_or(|round| round.0 == cut_number),
                    CommitOrder,
                    "two rounds overlap",
                );
            }
            EventKind::Splice { cut_number, ref attempt_ids, ref old_root, ref new_root } => {
                let is_current = self.main_root.replace(new_root).is_none_or(|root| root == old_root);
                require(is_current, MergeAttempt, "splice is built on a replaced root");
                for attempt_id in attempt_ids {
                    let is_open = self.closed_attempts.insert(*attempt_id);
                    require(is_open, MergeAttempt, "spliced attempt was abandoned or already spliced");
                    let is_in_round = self.attempt_cuts.get(attempt_id).is_none_or(|cut| *cut == cut_number);
                    require(is_in_round, MergeAttempt, "spliced attempt belongs to another round");
                }
                let task_count = attempt_ids.len() as u64;
                match &mut self.round {
                    Some(round) if round.0 == cut_number && round.1 >= task_count => round.1 -= task_count,
                    _ => require(false, MergeAttempt, "splice includes tasks that were not planned"),
                }
            }
            EventKind::Retire { cut_number, first_tree_id, last_tree_id } => {
                require(
                    self.round.is_some_and(|round| cut_number <= round.0 && round.1 == 0),
                    EarlyFree,
                    "retired round has unspliced tasks",
                );
                self.round.take_if(|round| round.0 == cut_number);
                let is_in_round = self.cuts.get(&cut_number) == Some(&last_tree_id);
                require(is_in_round, EarlyFree, "retired trees are not those of the round");
                require(
                    first_tree_id == self.last_retired_tree_id + 1,
                    CommitOrder,
                    "older trees are unmerged",
                );
                self.last_retired_tree_id = last_tree_id;
            }
            EventKind::Free { ref segment_ids } => {
                for segment_id in segment_ids {
                    let is_merged = self.segment_trees.get(segment_id) <= Some(&self.last_retired_tree_id);
                    require(is_merged, EarlyFree, "segment of an unmerged log tree is freed");
                    require(self.freed_segments.insert(*segment_id), EarlyFree, "segment is freed twice");
                }
            }
            EventKind::Attempt { .. }
            | EventKind::AttemptAbandoned { .. }
            | EventKind::CreditRefused(_)
            | EventKind::Other => {}
        }
    }
}

/// Returns the events of each client name.
pub(super) fn check_events<'a>(
    events: &'a [Event],
    report: &mut HistoryReport,
) -> BTreeMap<&'a str, ClientEvents> {
    let mut replay = Replay::default();
    let (mut replicated, mut refusals) = (Vec::new(), Vec::new());
    for event in events {
        match event.kind {
            EventKind::Attempt { attempt_id, cut_number } => {
                _ = replay.attempt_cuts.insert(attempt_id, cut_number)
            }
            EventKind::AttemptAbandoned { attempt_id } => _ = replay.closed_attempts.insert(attempt_id),
            EventKind::CreditRefused(ref refusal) => refusals.push((event.time, refusal)),
            EventKind::Other => {}
            _ => replicated.extend(event.raft_index.map(|raft_index| (raft_index, &event.kind, event.time))),
        }
    }
    // Keeps the earliest copy of each event.
    replicated.sort_unstable();
    replicated.dedup_by(|(raft_index, kind, _), (first_index, first_kind, _)| {
        let is_copy =
            raft_index == first_index && std::mem::discriminant(*kind) == std::mem::discriminant(*first_kind);
        if is_copy && kind != first_kind {
            let message =
                format!("events differ (raft_index={raft_index}, first={first_kind:?}, second={kind:?})");
            report.add_violation(ServersDiverged, message);
        }
        is_copy
    });
    report.event_count = replicated.len();
    for (raft_index, kind, time) in replicated {
        report.fence_count += usize::from(matches!(kind, EventKind::Fence { .. }));
        report.retired_round_count += usize::from(matches!(kind, EventKind::Retire { .. }));
        replay.apply_event(kind, time, |condition, violation_kind, message| {
            if !condition {
                report.add_violation(
                    violation_kind,
                    format!("{message} (raft_index={raft_index}, event={kind:?})"),
                );
            }
        });
    }
    refusals.sort_unstable();
    for (time, refusal) in refusals {
        if !refusal.is_justified() {
            report.add_violation(
                EarlyRefusal,
                format!("no limit was reached (time={time}, event={refusal:?})"),
            );
        } else if let Some(name) = replay.client_names.get(&refusal.client_id) {
            let events = replay.client_events.entry(name).or_default();
            if refusal.is_retryable {
                events.backlog_refusal_times.push(time);
            } else {
                events.space_refusal_times.push(time);
            }
        }
    }
    replay.client_events.values_mut().for_each(|events| events.fence_times.sort_unstable());
    replay.client_events
}
