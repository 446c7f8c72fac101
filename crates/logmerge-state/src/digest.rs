//! Detects a replica that has applied the log differently from the majority.
//!
//! Every command's output is added to a running hash. `RecordDigest` combines that hash with the state's counters and
//! totals, and the leader logs each voter's result in `CheckDigests`. Only a value that a majority has computed stops a replica,
//! so one wrong value in the log stops none. The cost does not grow with the ledger or the backlog.
//!
//! Digests are stored in the log, so the numbers that are hashed here, and their order, must not change. They exclude what
//! a build may change without a new command: error texts, the layout of the log index, and the derived capacity.

use logmerge_rpc::messages::{CommitOutcome, FenceRecord};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{ClusterState, MergeOutput, Output};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Digests {
    output_hash: u64,
    /// The output and the index of the last `RecordDigest`.
    recorded_digest: u64,
    recorded_index: u64,
    /// Describes the first failed `CheckDigests`.
    pub mismatch: Option<String>,
    /// Two voters' digests have differed, and no majority has agreed since.
    is_disputed: bool,
}

/// The digests of the voters that have answered, out of `server_count`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestVotes {
    pub server_count: u32,
    pub digests: Vec<u64>,
}

impl DigestVotes {
    pub fn find_majority(&self) -> Option<u64> {
        let count_votes = |digest: u64| self.digests.iter().filter(|other| **other == digest).count();
        self.digests.iter().copied().find(|digest| count_votes(*digest) > self.server_count as usize / 2)
    }
}

fn extend_hash(hash: u64, numbers: impl IntoIterator<Item = u64>) -> u64 {
    numbers.into_iter().fold(hash, |hash, number| xxh3_64_with_seed(&number.to_le_bytes(), hash))
}

/// Returns a code for the kind of `output`, and one of its values.
fn summarize_output(output: &Output) -> [u64; 2] {
    match *output {
        Output::Done => [0, 0],
        Output::Registered(client_id) => [1, client_id.0],
        Output::Fenced(FenceRecord::Expired { last_applied_transaction, .. }) => {
            [2, last_applied_transaction]
        }
        Output::Fenced(FenceRecord::Evicted { last_applied_transaction, .. }) => {
            [3, last_applied_transaction]
        }
        Output::Fenced(FenceRecord::Forgotten) => [4, 0],
        Output::Committed(CommitOutcome::Applied { tree_id }) => [5, tree_id.0],
        Output::Committed(CommitOutcome::TreeFinalized) => [6, 0],
        Output::Committed(CommitOutcome::StaleEpoch) => [7, 0],
        Output::Segments(ref batch) => [8, batch.start],
        Output::InodeGroup(group) => [9, group.0],
        Output::Cut { cut_number } => [10, cut_number],
        Output::Merge(MergeOutput::Applied) => [11, 0],
        Output::Merge(MergeOutput::Attempts(ref attempts)) => [12, attempts.last().map_or(0, |(id, _)| id.0)],
        Output::Merge(MergeOutput::Segment(segment_id)) => [13, segment_id.0],
        Output::Merge(MergeOutput::StaleEpoch(ref attempt_ids)) => [14, attempt_ids.len() as u64],
        Output::Merge(MergeOutput::Refused(_)) => [15, 0],
        Output::ServerId(server_id) => [16, server_id.0],
        Output::Digest(digest) => [17, digest],
        Output::Invalid(_) => [18, 0],
        Output::IntentSegment(ref segment) => {
            [19, segment.as_ref().map_or(0, |segment| segment.segment_id.0)]
        }
        Output::AlreadyRegistered(client_id) => [20, client_id.0],
    }
}

impl Digests {
    pub fn add_output(&mut self, output: &Output) {
        self.output_hash = extend_hash(self.output_hash, summarize_output(output));
    }

    pub fn check_votes(&mut self, raft_index: u64, votes: &DigestVotes) {
        let Some(expected) = votes.find_majority() else {
            self.is_disputed |= votes.digests.windows(2).any(|pair| pair[0] != pair[1]);
            return;
        };
        self.is_disputed = false;
        let actual = self.recorded_digest;
        if actual != expected {
            self.mismatch.get_or_insert_with(|| {
                format!("state digest mismatch (raft_index={raft_index}, expected={expected:#x}, actual={actual:#x})")
            });
        }
    }
}

impl ClusterState {
    /// Whether a command other than its `CheckDigests` has followed the last `RecordDigest`.
    pub fn needs_digest(&self) -> bool {
        self.applied_index > self.digests.recorded_index + 1
    }

    /// Returns the index and the output of the last `RecordDigest`.
    pub fn get_recorded_digest(&self) -> (u64, u64) {
        (self.digests.recorded_index, self.digests.recorded_digest)
    }

    /// Whether the voters' states are known to differ, and no majority has agreed on one.
    pub fn is_digest_disputed(&self) -> bool {
        self.digests.is_disputed
    }

    pub(crate) fn record_digest(&mut self) -> u64 {
        let (map, totals) = (self.cluster_map(), self.unmerged_totals());
        let counters = [
            self.version.0.into(),
            self.id_floor,
            self.main_root.map_or(0, |root| root.block.checksum),
            self.get_clients().len() as u64,
            self.client_processes.len() as u64,
            self.commit_count(),
            self.max_sequence(),
            self.max_time(),
            self.last_inode_group().0,
            self.last_finalized_tree_id().0,
            self.last_cut_number(),
            self.retired_cut_number(),
            totals.tree_count,
            totals.written_bytes,
            totals.item_bytes,
            totals.stored_bytes,
            self.ledger.version(),
            self.ledger.live_bytes(),
            self.ledger.live_block_count(),
            self.ledger.get_next_segment_id().0,
            self.shard_map.get_last_shard_id().0,
            map.epoch,
        ];
        let groups = map.groups.iter().flat_map(|group| {
            let store_ids = group.stores.iter().chain(&group.leaving_stores);
            store_ids.map(|store_id| store_id.0.into()).chain([group.epoch])
        });
        // Empty before version 5.
        let addresses = self.server_addresses.iter().map(|address| xxh3_64_with_seed(address.as_bytes(), 0));
        let hash = extend_hash(self.digests.output_hash, counters.into_iter().chain(groups).chain(addresses));
        let hash = extend_hash(hash, Some(self.quotas.by_id().len() as u64).filter(|count| *count > 0));
        let hash = extend_hash(hash, Some(self.fenced_holdings.len() as u64).filter(|count| *count > 0));
        let hash = extend_hash(hash, self.list_snapshot_digest_numbers());
        self.digests.recorded_digest = extend_hash(hash, self.usage.list_digest_numbers());
        self.digests.recorded_index = self.applied_index;
        self.digests.recorded_digest
    }
}
