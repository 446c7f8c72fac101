//! The snapshots of the file system, and their schedules. `retention.rs` keeps their blocks.
//!
//! 1. A snapshot is a cut. It is made while no intent log is open, so it has every change that one of its commits depends on.
//! 2. It is **pending** until that cut retires. No round crosses the cut, so the main tree then has exactly its items.

use std::sync::Arc;

use imbl::OrdMap;
use logmerge_format::{BlockRef, HybridTime, SegmentId, SnapshotId, VariantSince, Version};
use logmerge_rpc::messages::{MissingClient, SnapshotInfo, SnapshotSchedule, SnapshotTree};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, EVENT_TARGET, format_node};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotCommand {
    /// The cut of a scheduled snapshot is not due.
    Create(Box<SnapshotSpec>),
    /// Has no effect if no snapshot has this id. It frees nothing.
    Delete(SnapshotId),
    /// Processes the dead lists of deleted snapshots, for at most `segment_count` segments.
    Reclaim {
        segment_count: u32,
    },
    SetSchedule {
        name: String,
        schedule: Option<SnapshotSchedule>,
    },
    /// Makes retained data blocks current again, and ignores other blocks.
    #[serde(with = "VariantSince::<6>")]
    ReviveBlocks(Vec<BlockRef>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SnapshotSpec {
    pub name: String,
    /// Identifies the repetitions of one request.
    pub nonce: u64,
    pub creation_time: HybridTime,
    pub schedule_name: Option<String>,
    pub missing_clients: Vec<MissingClient>,
    pub missing_client_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub spec: Arc<SnapshotSpec>,
    pub cut_number: u64,
    pub tree: SnapshotTree,
    /// The stored bytes of the main tree and the log trees at its creation. 0 if the previous snapshot has the same cut.
    pub input_bytes: u64,
    pub lacks_discarded_metadata: bool,
}

impl Snapshot {
    /// Whether it can be read, and has no known damage.
    pub fn is_intact(&self) -> bool {
        self.tree != SnapshotTree::Pending && !self.lacks_discarded_metadata
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduleState {
    pub schedule: SnapshotSchedule,
    /// Of its last snapshot, which may have been deleted.
    pub last_creation_time: Option<HybridTime>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshots {
    by_id: OrdMap<SnapshotId, Snapshot>,
    last_id: SnapshotId,
    schedules: OrdMap<String, ScheduleState>,
}

impl Snapshots {
    pub fn by_id(&self) -> &OrdMap<SnapshotId, Snapshot> {
        &self.by_id
    }

    pub fn schedules(&self) -> &OrdMap<String, ScheduleState> {
        &self.schedules
    }

    /// Whether a schedule has created a snapshot, and there is any snapshot.
    pub fn has_started_schedule(&self) -> bool {
        !self.by_id.is_empty() && self.schedules.values().any(|state| state.last_creation_time.is_some())
    }

    /// Newest first.
    pub fn iterate_pending(&self) -> impl Iterator<Item = (SnapshotId, &Snapshot)> {
        let snapshots = self.by_id.iter().rev().map(|(id, snapshot)| (*id, snapshot));
        snapshots.take_while(|(_, snapshot)| snapshot.tree == SnapshotTree::Pending)
    }

    /// Records the discard of a node whose items are in every cut from `first_cut_number` on.
    pub(crate) fn record_discard(&mut self, first_cut_number: u64) {
        let snapshots =
            self.iterate_pending().filter(|(_, snapshot)| snapshot.cut_number >= first_cut_number);
        for id in Vec::from_iter(snapshots.map(|(id, _)| id)) {
            self.by_id[&id].lacks_discarded_metadata = true;
        }
    }

    /// Returns the last cut that the next round may take, if a snapshot limits that.
    pub fn find_first_pending_cut(&self) -> Option<u64> {
        self.iterate_pending().last().map(|(_, snapshot)| snapshot.cut_number)
    }
}

impl ClusterState {
    /// Oldest first.
    pub fn list_snapshots(&self) -> Vec<SnapshotInfo> {
        let describe_snapshot =
            |(&id, Snapshot { spec, tree, lacks_discarded_metadata, .. }): (_, &Snapshot)| SnapshotInfo {
                id,
                name: spec.name.clone(),
                creation_time: spec.creation_time,
                schedule_name: spec.schedule_name.clone(),
                tree: *tree,
                retained_bytes: 0,
                exclusive_bytes: 0,
                missing_clients: spec.missing_clients.clone(),
                missing_client_count: spec.missing_client_count,
                lacks_discarded_metadata: *lacks_discarded_metadata,
                has_lost_blocks: false,
            };
        let mut snapshots = Vec::from_iter(self.snapshots.by_id.iter().map(describe_snapshot));
        // The difference of each snapshot's `retained_bytes` from its predecessor's.
        let mut differences = vec![0i64; snapshots.len() + 1];
        for (range, stored_bytes) in self.ledger.retention.iterate_totals() {
            let start_index = snapshots.partition_point(|snapshot| snapshot.id < range.first_id);
            let end_index = snapshots.partition_point(|snapshot| snapshot.id <= range.last_id);
            differences[start_index] += stored_bytes as i64;
            differences[end_index] -= stored_bytes as i64;
            if let [snapshot] = &mut snapshots[start_index..end_index] {
                snapshot.exclusive_bytes += stored_bytes;
            }
        }
        let mut retained_bytes = 0;
        for (snapshot, difference) in snapshots.iter_mut().zip(differences) {
            retained_bytes += difference;
            snapshot.retained_bytes = retained_bytes as u64;
        }
        snapshots
    }

    /// Returns the snapshots that have one of the blocks `block_indexes` of a segment.
    pub fn list_snapshots_with_blocks(
        &self,
        segment_id: SegmentId,
        block_indexes: &RoaringBitmap,
    ) -> Vec<SnapshotId> {
        let Some((kind, segment)) =
            self.ledger.iterate_published_segments(segment_id.0..segment_id.0 + 1).next()
        else {
            return Vec::new();
        };
        let ranges =
            self.ledger.retention.list_holders(kind, segment_id, segment.live_blocks & block_indexes);
        let snapshots =
            ranges.into_iter().flat_map(|range| self.snapshots.by_id.range(range.first_id..=range.last_id));
        snapshots.map(|(id, _)| *id).collect()
    }

    /// Returns the part of the used bytes that only snapshots have.
    pub fn get_retained_bytes(&self) -> u64 {
        self.ledger.retention.stored_bytes()
    }

    /// Returns the stored bytes of the main tree.
    pub fn get_main_tree_bytes(&self) -> u64 {
        self.ledger.retention.main_tree_bytes.unwrap_or(0)
    }

    /// Returns the stored bytes of the main tree's nodes that a snapshot has, and that a merge therefore does not free.
    pub fn get_shared_tree_bytes(&self) -> u64 {
        self.ledger.retention.shared_bytes()
    }

    /// Whether a `Reclaim` is due.
    pub fn needs_snapshot_reclaim(&self) -> bool {
        self.ledger.retention.needs_reclaim()
    }

    /// Returns the [`Snapshot::input_bytes`] of a snapshot that is created now.
    pub fn compute_snapshot_input_bytes(&self) -> u64 {
        let newest_cut_number = self.snapshots.by_id.get_max().map(|(_, snapshot)| snapshot.cut_number);
        if newest_cut_number == Some(self.last_cut_number()) && !self.has_uncut_trees() {
            return 0;
        }
        self.get_main_tree_bytes().saturating_add(self.unmerged_totals().stored_bytes)
    }

    /// Returns the sum of the stored bytes of the main trees that the pending snapshots will have. It counts each cut once.
    pub fn compute_pending_tree_bytes(&self) -> u64 {
        let mut snapshots = self.snapshots.iterate_pending().map(|(_, snapshot)| snapshot).peekable();
        // The totals of a log tree's root are not verified, so the sums saturate.
        let mut total_bytes = 0u64;
        while let Some(&Snapshot { cut_number, input_bytes, .. }) = snapshots.next() {
            let is_first_of_cut = snapshots.peek().is_none_or(|older| older.cut_number != cut_number);
            total_bytes = total_bytes.saturating_add(match input_bytes {
                // The snapshot that had the size of this cut has been deleted.
                0 if is_first_of_cut => {
                    let cuts = self.get_cuts().take_while(|cut| cut.cut_number <= cut_number);
                    cuts.map(|cut| cut.totals.stored_bytes)
                        .fold(self.get_main_tree_bytes(), u64::saturating_add)
                }
                _ => input_bytes,
            });
        }
        total_bytes
    }

    /// Makes the checks of a `Create`, except that no intent log is open.
    pub fn check_snapshot_creation(&self, name: &str) -> Result<(), String> {
        if self.snapshots.by_id.values().any(|snapshot| snapshot.spec.name == name) {
            return Err(format!("a snapshot with this name exists (name={name:?})"));
        }
        if self.needs_discard_fence || self.round.count_discarded_nodes() > 0 {
            return Err("lost metadata is being discarded; finish that first".to_owned());
        }
        Ok(())
    }

    pub(crate) fn apply_snapshot_command(&mut self, command: SnapshotCommand) -> Result<(), String> {
        if self.version < Version::SNAPSHOTS {
            return Err(format!("snapshots need a later cluster version (version={})", self.version));
        }
        match command {
            SnapshotCommand::Create(spec) => self.create_snapshot(*spec)?,
            SnapshotCommand::Delete(id) => {
                if self.snapshots.by_id.remove(&id).is_some() {
                    self.ledger.retention.remove_snapshot(id);
                    let raft_index = self.applied_index;
                    tracing::info!(target: EVENT_TARGET, event = "snapshot_deleted", raft_index, snapshot_id = id.0);
                }
            }
            SnapshotCommand::Reclaim { segment_count } => self.ledger.reclaim_blocks(segment_count),
            SnapshotCommand::ReviveBlocks(blocks) => {
                blocks.into_iter().for_each(|block| self.ledger.retention.revive_block(block))
            }
            SnapshotCommand::SetSchedule { name, schedule } => {
                let previous = self.snapshots.schedules.remove(&name);
                let last_creation_time = previous.and_then(|state| state.last_creation_time);
                let state = schedule.map(|schedule| (name, ScheduleState { schedule, last_creation_time }));
                self.snapshots.schedules.extend(state);
            }
        }
        Ok(())
    }

    fn create_snapshot(&mut self, spec: SnapshotSpec) -> Result<(), String> {
        self.check_snapshot_creation(&spec.name)?;
        if self.has_open_intent_logs() {
            return Err("a client has an open intent segment".to_owned());
        }
        let input_bytes = self.compute_snapshot_input_bytes();
        match &spec.schedule_name {
            Some(schedule_name) => {
                self.make_cut();
                if let Some(state) = self.snapshots.schedules.get_mut(schedule_name) {
                    state.last_creation_time = Some(spec.creation_time);
                }
            }
            None => _ = self.make_due_cut(),
        }
        // A rollback may have lost later ids (I6).
        let id = SnapshotId(self.snapshots.last_id.0.max(self.id_floor) + 1);
        let (raft_index, cut_number) = (self.applied_index, self.last_cut_number());
        tracing::info!(
            target: EVENT_TARGET,
            event = "snapshot_created",
            raft_index,
            snapshot_id = id.0,
            name = spec.name,
            cut_number,
        );
        let snapshot = Snapshot {
            spec: Arc::new(spec),
            cut_number,
            tree: SnapshotTree::Pending,
            lacks_discarded_metadata: false,
            input_bytes,
        };
        self.snapshots.last_id = id;
        self.snapshots.by_id.insert(id, snapshot);
        self.ledger.retention.add_snapshot(id);
        self.mark_retired_snapshots_merged();
        Ok(())
    }

    /// Gives the main root to the pending snapshots whose cuts have retired.
    pub(crate) fn mark_retired_snapshots_merged(&mut self) {
        let retired_cut_number = self.retired_cut_number();
        let snapshots =
            self.snapshots.iterate_pending().filter(|(_, other)| other.cut_number <= retired_cut_number);
        for id in Vec::from_iter(snapshots.map(|(id, _)| id)).into_iter().rev() {
            self.snapshots.by_id[&id].tree = SnapshotTree::Merged(self.main_root);
            self.ledger.retention.mark_merged(id);
            let (raft_index, root) = (self.applied_index, format_node(self.main_root));
            tracing::info!(target: EVENT_TARGET, event = "snapshot_merged", raft_index, snapshot_id = id.0, root);
        }
    }

    /// Empty until the first snapshot or schedule.
    pub(crate) fn list_snapshot_digest_numbers(&self) -> Vec<u64> {
        let Snapshots { by_id, last_id, schedules } = &self.snapshots;
        if last_id.0 == 0 && schedules.is_empty() {
            return Vec::new();
        }
        let counts = [by_id.len(), self.snapshots.iterate_pending().count(), schedules.len()];
        let numbers = counts.map(|count| count as u64).into_iter().chain([last_id.0]);
        numbers.chain(self.ledger.retention.list_digest_numbers()).collect()
    }
}
