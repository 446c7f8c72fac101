//! The restart rule: no server votes or answers on the strength of a disk that may be old (I11).
//!
//! Every start of a server is an *incarnation* with a fresh Raft id. Raft therefore sees nodes that stop for
//! good and new nodes, but never a node that forgot a vote or an entry. An incarnation is [`Phase::Waiting`],
//! and answers only probes, until it is activated. That happens at most once, in one of two ways:
//!
//! 1. **Join.** A leader activates it and adds it as a learner. Once it has caught up, a membership change puts
//!    it in place of the server's earlier id.
//! 2. **Formation.** If *all* servers are waiting, the one with the most recent log coordinates a new
//!    *generation*. It activates itself and then all the others, and each stores the generation number. It then
//!    appends an entry that makes these incarnations the voters, with a term above every term of earlier
//!    generations, and campaigns.
//!
//! An active incarnation is restarted when all servers answer and none of them can win an election. So with
//! every server up, either Raft elects a leader or all servers become waiting.
//!
//! Formation keeps every committed entry that one of its acknowledging disks still holds:
//!
//! - When the coordinator activated itself, every other server was between its probe answer and its activation,
//!   so it was waiting. No earlier incarnation was running then, and none commits or holds a lease afterwards.
//! - By Raft's election restriction, a log at least as recent as one with a committed entry contains that entry.
//! - All servers store a generation before an entry of it exists, so the entry of an abandoned formation is
//!   older than the entries of every later generation.
//! - Only a log with the new membership entry, and so with all of the coordinator's log, can campaign.
//!
//! Servers that do not answer are left out of a formation if the others have a [spare disk](ProbeRound::has_spare_disk),
//! as four of five do. No quorum of earlier incarnations then remains, and each had two of the disks that answer. An
//! administrator can have more servers left out. They stay in the membership under ids that nobody has, so that a commit
//! still needs a majority of all servers, unless only a minority remains.
//!
//! Which servers are left out does not matter for safety. So a server whose disk hangs stops answering. And one that answers
//! but [blocks](ProbeRound::omit_blocking_servers) a formation for long, as when it reaches too few others, is left out too.
//!
//! A formation without a majority of the disks, or whose log lacks an entry that a store remembers, is a *rollback*. It
//! may lose committed entries, and so needs the administrator's confirmation. Its coordinator first waits until every
//! client's lease has expired, since its log may not list every client. It skips generations, so that no server that
//! was left out has a more recent log. It appends a recovery entry before the membership entry, so every leader of the
//! generation has applied it.
//!
//! A disk with entries that were [rolled back](crate::LogGaps) is never activated. Any other disk that missed a whole
//! generation has nothing that the cluster lacks, and is discarded at activation.
//!
//! This module does no I/O. It is public and generic for the model check in `tests/restart_model.rs`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The id of a log's last entry. A greater one belongs to a more recent log.
pub trait LogPosition: Ord + Copy {
    fn generation(&self) -> u32;
}

/// A server's answer to a probe.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report<Id: Ord, Position> {
    pub id: Id,
    /// The highest generation that the disk has entered.
    pub generation: u32,
    /// `None` for a lost disk; a formatted disk has an entry.
    pub last_entry: Option<Position>,
    pub phase: Phase<Id>,
    /// The disk is of an earlier format version, whose servers may have diverged, and this server was the last to serve.
    pub has_served_state: bool,
}

impl<Id: Ord + Copy, Position: Copy> Report<Id, Position> {
    fn get_recency(&self) -> (Option<Position>, bool, Id) {
        (self.last_entry, self.has_served_state, self.id)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Phase<Id: Ord> {
    Waiting,
    /// Being activated, or coordinating a formation.
    Activating,
    /// Running Raft. A quorum is a majority of each of `voter_sets`.
    Active {
        voter_sets: Vec<BTreeSet<Id>>,
    },
}

/// The request that ends an incarnation's waiting phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Activation {
    /// The generation to store.
    pub generation: u32,
    /// The generation of the sender's last entry.
    pub log_generation: u32,
}

impl Activation {
    pub fn discards_disk(&self, disk_generation: u32) -> bool {
        disk_generation < self.log_generation
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Formation<Id> {
    pub activation: Activation,
    pub voters: BTreeSet<Id>,
}

/// The answers to one round of probes, the prober's own included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeRound<Id: Ord, Position> {
    pub reports: Vec<Report<Id, Position>>,
    /// Every server has answered, or is to be left out of a formation.
    pub is_complete: bool,
    pub server_count: usize,
}

impl<Id: Ord + Copy, Position: LogPosition> ProbeRound<Id, Position> {
    /// Returns `None` if every disk is empty.
    pub fn find_most_recent(&self) -> Option<&Report<Id, Position>> {
        let reports = self.reports.iter().filter(|report| report.last_entry.is_some());
        reports.max_by_key(|report| report.get_recency())
    }

    /// Returns this round without the servers that keep the waiting incarnation `own_id` from coordinating: those that are not
    /// waiting, and those with more recent logs. The rest may form a generation only with a spare disk.
    pub fn omit_blocking_servers(&self, own_id: Id) -> Option<Self> {
        let own_recency = self.reports.iter().find(|report| report.id == own_id)?.get_recency();
        let mut round = self.clone();
        round.reports.retain(|report| report.phase == Phase::Waiting && report.get_recency() <= own_recency);
        (round.reports.len() < self.reports.len() && !self.can_elect_leader()).then_some(round)
    }

    /// Returns the servers that have a log, and have entered the generation of the most recent one.
    pub fn list_disks(&self) -> Vec<Id> {
        let reports = self.reports.iter().filter(|report| report.last_entry.is_some());
        reports
            .filter(|report| Some(report.generation) >= self.get_log_generation())
            .map(|report| report.id)
            .collect()
    }

    fn get_log_generation(&self) -> Option<u32> {
        Some(self.find_most_recent()?.last_entry?.generation())
    }

    /// Whether those disks are a majority, and the other servers no quorum. `voter_sets` are the last of the most recent
    /// log, and may be small after a rollback. Those of generation 0 are a placeholder.
    pub fn has_disk_majority(&self, voter_sets: &[BTreeSet<Id>], get_server_index: fn(&Id) -> u32) -> bool {
        let disks = Vec::from_iter(self.list_disks().iter().map(get_server_index));
        let has_lost_quorum = |voters: &BTreeSet<Id>| {
            voters.iter().filter(|id| !disks.contains(&get_server_index(id))).count() > voters.len() / 2
        };
        // Half of the disks meet every majority. If some servers do not answer, each half could be recovered.
        let has_all_answers = self.reports.len() == self.server_count;
        let required_count =
            if has_all_answers { self.server_count.div_ceil(2) } else { self.server_count / 2 + 1 };
        disks.len() >= required_count
            && (self.get_log_generation() == Some(0) || !voter_sets.iter().any(has_lost_quorum))
    }

    /// Whether those disks include two of every quorum, so that one may be an old copy. A quorum is a majority of all
    /// servers, or of any of `voter_sets`.
    pub fn has_spare_disk(&self, voter_sets: &[BTreeSet<Id>], get_server_index: fn(&Id) -> u32) -> bool {
        let disks = Vec::from_iter(self.list_disks().iter().map(get_server_index));
        let meets_quorums_twice =
            |disk_count: usize, voter_count: usize| disk_count > voter_count.div_ceil(2);
        let count_disks =
            |voters: &BTreeSet<Id>| voters.iter().filter(|id| disks.contains(&get_server_index(id))).count();
        meets_quorums_twice(disks.len(), self.server_count)
            && (self.get_log_generation() == Some(0)
                || voter_sets.iter().all(|voters| meets_quorums_twice(count_disks(voters), voters.len())))
    }

    /// Whether the servers that do not answer are to be left out, if they stay silent.
    pub fn can_omit_servers(&self, get_server_index: fn(&Id) -> u32) -> bool {
        !self.can_elect_leader() && self.has_spare_disk(&[], get_server_index)
    }

    /// Returns the formation that the waiting incarnation `own_id` is to coordinate, if any.
    pub fn plan_formation(&self, own_id: Id) -> Option<Formation<Id>> {
        if !self.is_complete || self.reports.iter().any(|report| report.phase != Phase::Waiting) {
            return None;
        }
        let most_recent = self.find_most_recent()?;
        let activation = Activation {
            generation: self.reports.iter().map(|report| report.generation).max()? + 1,
            log_generation: most_recent.last_entry?.generation(),
        };
        let voters = self.reports.iter().map(|report| report.id).collect();
        (most_recent.id == own_id).then_some(Formation { activation, voters })
    }

    /// Whether an active incarnation of `own_generation` is to be restarted. A restart is always safe, but a
    /// needless one can cost the quorum.
    pub fn requires_restart(&self, own_generation: u32) -> bool {
        let mut last_entries = self.reports.iter().filter_map(|report| report.last_entry);
        let missed_generation = last_entries.any(|entry| entry.generation() > own_generation);
        let is_activating = self.reports.iter().any(|report| report.phase == Phase::Activating);
        missed_generation || (self.is_complete && !is_activating && !self.can_elect_leader())
    }

    /// Whether a server that answered would get the votes of a quorum of its own membership.
    pub fn can_elect_leader(&self) -> bool {
        self.reports.iter().any(|candidate| {
            let Phase::Active { voter_sets } = &candidate.phase else { return false };
            let has_majority = |voters: &BTreeSet<Id>| {
                let grants_vote = |voter: &&Report<Id, Position>| {
                    voters.contains(&voter.id) && voter.last_entry <= candidate.last_entry
                };
                self.reports.iter().filter(grants_vote).count() > voters.len() / 2
            };
            voter_sets.iter().any(|voters| voters.contains(&candidate.id))
                && voter_sets.iter().all(has_majority)
        })
    }
}
