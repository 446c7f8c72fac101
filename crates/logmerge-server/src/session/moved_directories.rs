//! Batches the hints that let mounts update `getcwd`, so that the number of messages is independent of the rename rate.

use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::ServerMessage;

/// Further hints are dropped until the next batch (I12).
const MAX_BATCH_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct MovedDirectories {
    moves: Vec<(ClientId, InodeNumber)>,
    started_at: Duration,
}

impl MovedDirectories {
    pub fn record_move(&mut self, client_id: ClientId, directory: InodeNumber) {
        if self.moves.len() < MAX_BATCH_COUNT {
            self.moves.push((client_id, directory));
        }
    }

    /// Returns at most one batch in each `interval`.
    pub fn take_batch(&mut self, now: Duration, interval: Duration) -> Option<Self> {
        let is_due = !self.moves.is_empty() && now >= self.started_at + interval;
        is_due.then(|| std::mem::replace(self, Self { moves: Vec::new(), started_at: now }))
    }

    pub fn build_message(&self, recipient_id: ClientId) -> Option<ServerMessage> {
        let moves = self.moves.iter().filter(|(client_id, _)| *client_id != recipient_id);
        let directories: Vec<_> = moves.map(|(_, directory)| *directory).collect();
        (!directories.is_empty()).then_some(ServerMessage::DirectoriesMoved(directories))
    }
}
