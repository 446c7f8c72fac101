//! The replicated types as format version 1 stored them, and their conversions.
//!
//! The encoding has no field tags. Before a type that is reachable from here or from a version 1 command changes, its
//! old definition is copied here. A command whose fields or effect change gets a new variant at the end of its enum.
//! The old variant stays, with its old effect, because a restarted server replays its log.

use logmerge_format::{
    BlockRef, HybridTime, InodeNumber, InodeRun, Item, Key, NameFingerprint, NodeRef, SegmentId, Sequence,
    SummaryEntry, TimeValue, TreeId,
};
use logmerge_rpc::messages::{self, SegmentWrite};
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::clients::Clients;
use super::log_index::version_1::LogIndex;
use super::placement::version_1::Placement;
use super::trees::LogTreesVersion1;
use crate::round::RoundState;

#[derive(Deserialize)]
pub struct ClusterState {
    applied_index: u64,
    id_floor: u64,
    placement: Placement,
    clients: Clients,
    trees: LogTreesVersion1,
    log_index: LogIndex,
    is_merge_paused: bool,
    ledger: Ledger,
    main_root: Option<NodeRef>,
    round: RoundState,
}

impl From<ClusterState> for super::ClusterState {
    fn from(state: ClusterState) -> Self {
        Self {
            needs_discard_fence: state.round.count_discarded_nodes() > 0,
            applied_index: state.applied_index,
            id_floor: state.id_floor,
            placement: std::sync::Arc::new(state.placement.into()),
            clients: state.clients,
            trees: state.trees.into(),
            log_index: super::log_index::LogIndex::from(state.log_index).into(),
            is_merge_paused: state.is_merge_paused,
            ledger: state.ledger,
            main_root: state.main_root,
            round: state.round,
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CommitSummary {
    inode_runs: Vec<InodeRun>,
    names: Vec<(InodeNumber, Vec<NameFingerprint>)>,
    directory_times: Vec<Item>,
    sampled_keys: Vec<Key>,
}

impl From<CommitSummary> for logmerge_format::CommitSummary {
    fn from(summary: CommitSummary) -> Self {
        let names = summary.names.into_iter().flat_map(|(directory, fingerprints)| {
            fingerprints.into_iter().map(move |fingerprint| SummaryEntry::Name { directory, fingerprint })
        });
        let times = summary.directory_times.iter().map(|item| match item.key.parse_fields() {
            Some(fields) if item.key == Key::for_directory_time(fields.inode) => SummaryEntry::Time {
                directory: fields.inode,
                sequence: item.sequence,
                value: TimeValue::from_item(item),
            },
            // A key of another kind made the record invalid, and so does an empty run.
            _ => SummaryEntry::Inodes(InodeRun { first: InodeNumber(0), inode_count: 0 }),
        });
        let entries = summary.inode_runs.into_iter().map(SummaryEntry::Inodes).chain(names).chain(times);
        Self { entries: entries.collect(), sampled_keys: summary.sampled_keys }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitRecord {
    transaction_number: u64,
    base_tree: Option<TreeId>,
    root: NodeRef,
    sequence: Sequence,
    time: HybridTime,
    summary: CommitSummary,
    log_writes: Vec<SegmentWrite>,
    data_writes: Vec<SegmentWrite>,
    released_blocks: Vec<BlockRef>,
    sealed_segments: Vec<SegmentId>,
}

impl From<CommitRecord> for messages::CommitRecord {
    fn from(record: CommitRecord) -> Self {
        Self {
            transaction_number: record.transaction_number,
            base_tree: record.base_tree,
            root: record.root,
            sequence: record.sequence,
            time: record.time,
            summary: record.summary.into(),
            log_writes: record.log_writes,
            data_writes: record.data_writes,
            released_blocks: record.released_blocks,
            sealed_segments: record.sealed_segments,
            usage_deltas: None,
            last_intent_number: 0,
        }
    }
}
