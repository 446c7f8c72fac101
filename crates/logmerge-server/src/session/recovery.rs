//! Lock recovery: a new leader grants nothing until every client of earlier leaders has reported or has been fenced.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use logmerge_format::ClientId;
use logmerge_rpc::resume_panic;
use tokio_util::task::AbortOnDropHandle;

use crate::locks::{LockTable, PARTITION_COUNT};

/// One for each thread of a server's main runtime.
const PARALLEL_PARTITION_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum RecoveryPhase {
    /// Reports are arriving.
    Collecting,
    /// No report has arrived for a tick.
    Waiting,
    /// Every report has arrived.
    Complete,
}

pub(super) struct Recovery {
    /// Clients that may hold locks unknown to this leader.
    pub unreported: BTreeSet<ClientId>,
    /// The length of `unreported` at the last tick.
    last_unreported_count: usize,
}

impl Recovery {
    pub fn new(unreported: BTreeSet<ClientId>) -> Self {
        Self { last_unreported_count: unreported.len(), unreported }
    }

    /// Called once in each tick.
    pub fn advance_phase(&mut self) -> RecoveryPhase {
        let last_count = std::mem::replace(&mut self.last_unreported_count, self.unreported.len());
        match self.unreported.len() {
            0 => RecoveryPhase::Complete,
            count if count == last_count => RecoveryPhase::Waiting,
            _ => RecoveryPhase::Collecting,
        }
    }
}

/// Adds the reported locks to their partitions.
pub(super) async fn apply_reports(locks: &Arc<LockTable>) {
    // A late report locks the partitions in index order. In the same order, it would wait for each of them.
    let tasks = futures::stream::iter((0..PARTITION_COUNT).rev()).map(|index| {
        let locks = locks.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { locks.apply_reports(index) }))
    });
    tasks.buffer_unordered(PARALLEL_PARTITION_COUNT).map(resume_panic).collect().await
}
