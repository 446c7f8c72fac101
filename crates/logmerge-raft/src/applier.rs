//! Adapts a [`StateMachine`] to openraft: applies committed entries, and builds and installs snapshots.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use serde::{Deserialize, Serialize};

use crate::StateMachine;
use crate::replica::Shared;
use crate::storage::{Snapshot, SnapshotFile, SnapshotStore, decode_value};
use crate::types::{CommandBatch, Entry, LogId, SnapshotMeta, Types};

/// The contents of a snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AppliedState<S> {
    pub meta: SnapshotMeta,
    /// The index of the last blank entry. Each one ends the term of the current `Leadership`.
    pub term: u64,
    pub command_count: u64,
    pub state: S,
}

pub(crate) struct Applier<S: StateMachine> {
    pub shared: Arc<Shared<S>>,
    pub snapshots: Arc<SnapshotStore>,
}

impl<S: StateMachine> Applier<S> {
    fn apply_entry(&self, entry: Entry) -> io::Result<()> {
        if let EntryPayload::Normal(batch) = &entry.payload {
            return self.apply_batch(entry.log_id, batch);
        }
        let mut applied = self.shared.applied.write();
        applied.meta.last_log_id = Some(entry.log_id);
        if let EntryPayload::Membership(membership) = entry.payload {
            applied.meta.last_membership = StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
        } else {
            applied.term = entry.log_id.index;
            self.shared.end_leadership();
        }
        Ok(())
    }

    fn apply_batch(&self, log_id: LogId, batch: &CommandBatch) -> io::Result<()> {
        let mut input = &batch.encoded_commands[..];
        let commands: Vec<S::Command> =
            (0..batch.command_count).map(|_| decode_value(&mut input)).collect::<io::Result<_>>()?;

        let mut applied = self.shared.applied.write();
        applied.meta.last_log_id = Some(log_id);
        if batch.term != applied.term || batch.first_command_index != applied.command_count + 1 {
            return Ok(());
        }
        applied.command_count += batch.command_count;
        let indexed_commands = commands.into_iter().zip(batch.first_command_index..);
        let outputs = indexed_commands.map(|(command, index)| applied.state.apply(index, command)).collect();
        drop(applied);

        self.shared.metrics.applied_commands.inc_by(batch.command_count);
        self.shared.metrics.applied_batches.inc();
        if let Some(leadership) = self.shared.get_leadership().filter(|current| current.term() == batch.term)
        {
            leadership.deliver_outputs(outputs);
        }
        Ok(())
    }

    pub fn replace_state(&self, applied: AppliedState<S>) {
        let mut current = self.shared.applied.write();
        self.shared.end_leadership();
        let replaced = std::mem::replace(&mut *current, applied);
        drop(current);
        self.snapshots.directory.drop_in_background(replaced);
    }
}

impl<S: StateMachine> RaftStateMachine<Types> for Applier<S> {
    type SnapshotData = Arc<SnapshotFile>;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = self.shared.applied.read().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(());
            }
            // The first call after a start applies the whole log.
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self { shared: self.shared.clone(), snapshots: self.snapshots.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, file: Arc<SnapshotFile>) -> io::Result<()> {
        let (snapshots, meta, length_bytes) = (self.snapshots.clone(), meta.clone(), file.length_bytes());
        let load_snapshot = move |_| {
            let applied = file.decode()?;
            snapshots.publish(meta, file).map(|_| applied)
        };
        self.replace_state(self.snapshots.directory.run_blocking(load_snapshot).await?);
        self.shared.metrics.installed_snapshots.inc();
        tracing::info!(length_bytes, "installed the leader's snapshot");
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.get_current())
    }
}

impl<S: StateMachine> RaftSnapshotBuilder<Types> for Applier<S> {
    type SnapshotData = Arc<SnapshotFile>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (snapshots, applied) = (self.snapshots.clone(), self.shared.applied.read().clone());
        let write_snapshot =
            move |_| snapshots.publish(applied.meta.clone(), snapshots.write_snapshot(&applied)?);
        let snapshot = self.snapshots.directory.run_blocking(write_snapshot).await?;
        self.shared.metrics.written_snapshots.inc();
        tracing::debug!(length_bytes = snapshot.snapshot.length_bytes(), "wrote a snapshot");
        Ok(snapshot)
    }
}
