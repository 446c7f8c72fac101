//! Revocations that have not been answered.
//!
//! A revocation is answered when it needs none of the [`RevocationPhase`]s. No phase acquires a lock or credit, so a release
//! never waits for another client or for a merge.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use logmerge_format::{Key, KeyRange};
use logmerge_rpc::messages::{LockMode, Revocation, ShardId};

use crate::keys::is_permitted;

/// Ends a time slice early, so that a caller which never yields cannot keep the commit from running on its thread.
const MAX_SLICE_USES: u32 = 4096;

/// In their usual order. Operations that run during an invalidation can lead back to an earlier phase.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RevocationPhase {
    /// New operations cannot use the range, and those that have pinned it finish. They wait for no lock meanwhile.
    AwaitingPins,
    /// The listener drops the kernel's pages. That waits for reads and writes, so operations may use the range again.
    InvalidatingPages,
    /// The changes in the range are committed (I2), or their record is sent and the release is an early one. For a
    /// reader, an intent record may suffice.
    AwaitingCommit,
}

pub(crate) struct PendingRevocation {
    pub shard_id: ShardId,
    pub revocation: Revocation,
    pub received_time: Duration,
    /// Until then, new operations may still use the range.
    pub slice_end_time: Duration,
    pub slice_use_count: AtomicU32,
    /// The required range before the predictor widened it.
    pub original_range: KeyRange,
    /// `Commits::last_commit_tick` at its arrival. It waits for an offer only until that changes.
    pub last_commit_tick: Option<u64>,
    pub phase: RevocationPhase,
    /// It came with a grant and no request waits for it, so the client keeps the keys that it may change.
    pub is_transient: bool,
}

impl PendingRevocation {
    pub fn new(shard_id: ShardId, revocation: Revocation, received_time: Duration) -> Self {
        Self {
            shard_id,
            original_range: revocation.required.clone(),
            revocation,
            received_time,
            slice_end_time: received_time,
            slice_use_count: AtomicU32::new(0),
            last_commit_tick: None,
            phase: RevocationPhase::AwaitingPins,
            is_transient: false,
        }
    }

    /// Returns whether the time slice permits one more use of the range at the monotonic time `now`.
    pub fn try_use_slice(&self, now: Duration) -> bool {
        now < self.slice_end_time && self.slice_use_count.fetch_add(1, Ordering::Relaxed) < MAX_SLICE_USES
    }

    pub fn forbids_reading(&self, key: &Key) -> bool {
        !is_permitted(LockMode::Shared, self.revocation.retained) && self.revocation.required.contains(key)
    }
}
