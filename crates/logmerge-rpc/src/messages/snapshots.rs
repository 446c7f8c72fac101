//! Snapshots of the whole file system. See `docs/internals/snapshots.md`.

use std::time::Duration;

use logmerge_format::{BlockRef, ClientId, FieldSince, HybridTime, NodeRef, SnapshotId, VariantSince};
use serde::{Deserialize, Serialize};

pub const MAX_SNAPSHOT_COUNT: usize = 1024;
pub const MAX_SNAPSHOT_NAME_BYTES: usize = 128;
pub const MAX_SCHEDULE_COUNT: usize = 8;
/// The names of a schedule's snapshots add 19 bytes.
pub const MAX_SCHEDULE_NAME_BYTES: usize = 64;
pub const MAX_SCHEDULE_INTERVAL: Duration = Duration::from_secs(366 * 24 * 3600);
/// Of one snapshot.
pub const MAX_NAMED_CLIENTS: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotRequest {
    /// Clients and administrators. Answered by `List`.
    List,
    /// Administrators. The caller chooses `nonce` at random, and repeats the request while the answer is `InProgress`. The last
    /// answer is `Created`.
    Create { name: String, nonce: u64 },
    /// Administrators. Answered by `Done` before the blocks are freed, also if no snapshot has this id.
    Delete(SnapshotId),
    /// Administrators. `None` removes the schedule, and leaves its snapshots. Answered by `Done`.
    SetSchedule { name: String, schedule: Option<SnapshotSchedule> },
    /// Administrators. Makes retained data blocks current again, and ignores other blocks. Answered by `Done`.
    #[serde(with = "VariantSince::<6>")]
    ReviveBlocks(Vec<BlockRef>),
    /// Administrators. Asks every client to commit, and waits for most of a lease. Answered by `BarrierOutcome`.
    #[serde(with = "VariantSince::<6>")]
    RunCommitBarrier(()),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotResponse {
    Done,
    InProgress,
    Created(SnapshotInfo),
    List(SnapshotList),
    #[serde(with = "VariantSince::<6>")]
    BarrierOutcome(UncommittedClients),
}

/// The clients whose returned calls may be uncommitted after a request to commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UncommittedClients {
    /// Those that died, were fenced or lost changes. No mount sees such calls.
    pub missing_clients: Vec<MissingClient>,
    /// The registered ones that have not answered in time.
    pub late_clients: Vec<MissingClient>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotTree {
    /// The contents are fixed, but cannot be read until their cut has been merged.
    Pending,
    /// The root of a main tree that has every item. It is `None` if nothing had been committed.
    Merged(Option<NodeRef>),
}

/// A client whose last calls may be uncommitted. In a snapshot, one that died or was fenced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingClient {
    pub client_id: ClientId,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub id: SnapshotId,
    pub name: String,
    pub creation_time: HybridTime,
    /// Of the schedule that created it, and that will delete it.
    pub schedule_name: Option<String>,
    pub tree: SnapshotTree,
    /// The space of its blocks that the file system no longer has. Other snapshots may have them too.
    pub retained_bytes: u64,
    /// The part of `retained_bytes` that its deletion frees.
    pub exclusive_bytes: u64,
    /// The first [`MAX_NAMED_CLIENTS`] of `missing_client_count`, latest registration first.
    pub missing_clients: Vec<MissingClient>,
    pub missing_client_count: u64,
    /// A lost tree node with some of its items was discarded while it was pending.
    pub lacks_discarded_metadata: bool,
    /// No store has one of its blocks intact. Only the answer to `List` tells this.
    #[serde(with = "FieldSince::<6>")]
    pub has_lost_blocks: bool,
}

/// One snapshot in each `interval`, counted from 1970, of which the newest `keep_count` intact ones are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotSchedule {
    pub interval: Duration,
    pub keep_count: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduleStatus {
    pub name: String,
    pub schedule: SnapshotSchedule,
    /// Why this leader's last attempt has failed.
    pub last_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SnapshotList {
    /// Oldest first.
    pub snapshots: Vec<SnapshotInfo>,
    pub schedules: Vec<ScheduleStatus>,
    /// The used space that only snapshots have, deleted ones included.
    pub retained_bytes: u64,
    /// The free space that is set aside, since a merge does not free the tree nodes that a snapshot has.
    pub reserved_bytes: u64,
    /// Blocks of deleted snapshots have yet to be freed.
    pub is_reclaiming: bool,
}

fn check_name(subject: &str, name: &str, max_bytes: usize) -> Result<(), String> {
    if !(1..=max_bytes).contains(&name.len()) {
        return Err(format!("a {subject} name must have 1 to {max_bytes} bytes (length={})", name.len()));
    }
    let is_allowed = |character: char| character.is_ascii_alphanumeric() || "._-+:".contains(character);
    if !name.starts_with(|first: char| first.is_ascii_alphanumeric()) || !name.chars().all(is_allowed) {
        return Err(format!(
            "a {subject} name must start with an ASCII letter or digit, and have only those and `._-+:` (name={name:?})"
        ));
    }
    Ok(())
}

pub fn check_snapshot_name(name: &str) -> Result<(), String> {
    check_name("snapshot", name, MAX_SNAPSHOT_NAME_BYTES)
}

pub fn check_schedule_name(name: &str) -> Result<(), String> {
    check_name("schedule", name, MAX_SCHEDULE_NAME_BYTES)
}

impl SnapshotSchedule {
    pub fn check_limits(self) -> Result<(), String> {
        let Self { interval, keep_count } = self;
        if interval.is_zero() || interval.subsec_nanos() > 0 || interval > MAX_SCHEDULE_INTERVAL {
            return Err(format!(
                "the interval must be a whole number of seconds, from 1 second to 366 days (interval={interval:?})"
            ));
        }
        // The oldest is deleted only after the next has been created.
        if !(1..MAX_SNAPSHOT_COUNT).contains(&(keep_count as usize)) {
            return Err(format!(
                "a schedule must keep 1 to {} snapshots (keep_count={keep_count})",
                MAX_SNAPSHOT_COUNT - 1
            ));
        }
        Ok(())
    }
}
