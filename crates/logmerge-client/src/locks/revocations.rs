//! Revocations that have not been answered.
//!
//! A revocation is answered when it needs none of the [`RevocationPhase`]s. No phase acquires a lock or credit, so a release
//! never waits for another client or for a merge.

use std::time::Duration;

use logmerge_format::{Key, KeyRange};
use logmerge_rpc::messages::{LockMode, Revocation, ShardId};

use crate::keys::is_permitted;

/// In their usual order. Operations that run during an invalidation can lead back to an earlier phase.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RevocationPhase {
    /// New operations cannot use the range, and those that have pinned it finish. They wait for no lock meanwhile.
    AwaitingPins,
    /// The listener drops the kernel's pages. That waits for reads and writes, so operations may use the range again.
    InvalidatingPages,
    /// The changes in the range are committed (I2), or their record is sent and the release is an early one.
    AwaitingCommit,
}

pub(crate) struct PendingRevocation {
    pub shard_id: ShardId,
    pub revocation: Revocation,
    pub received_time: Duration,
    /// The required range before the predictor widened it.
    pub original_range: KeyRange,
    pub phase: RevocationPhase,
}

impl PendingRevocation {
    pub fn forbids_reading(&self, key: &Key) -> bool {
        !is_permitted(LockMode::Shared, self.revocation.retained) && self.revocation.required.contains(key)
    }
}
