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
use crate::task_scope::spawn_in_scope;
use crate::types::{CommandBatch, Entry, EntryData, LogId, SnapshotMeta, Types};

const MAX_CHUNK_ENTRIES: usize = 64;
/// Raft's thread applies this many bytes of commands itself, which takes less time than waking another thread.
const MAX_INLINE_BYTES: usize = 1024;

/// The contents of a snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AppliedState<S> {
    pub meta: SnapshotMeta,
    /// The index of the last blank entry. Each one ends the term of the current `Leadership`.
    pub term: u64,
    pub command_count: u64,
    pub state: S,
}

#[derive(Clone)]
pub(crate) struct Applier<S: StateMachine> {
    pub shared: Arc<Shared<S>>,
    pub snapshots: Arc<SnapshotStore>,
}

impl<S: StateMachine> Applier<S> {
    fn apply_entries(&self, entries: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let start_time = tokio::time::Instant::now();
        for (entry, responder) in entries {
            self.apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.shared.metrics.apply_busy_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
        Ok(())
    }

    fn apply_entry(&self, entry: Entry) -> io::Result<()> {
        if let EntryPayload::Normal(EntryData::Commands(batch)) = &entry.payload {
            return self.apply_batch(entry.log_id, batch);
        }
        self.shared.applied.write(|applied| {
            applied.meta.last_log_id = Some(entry.log_id);
            if let EntryPayload::Membership(membership) = entry.payload {
                applied.meta.last_membership =
                    StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
            } else if let EntryPayload::Normal(EntryData::Recovery { wall_time_nanos }) = entry.payload {
                applied.state.apply_recovery(wall_time_nanos);
            } else {
                applied.term = entry.log_id.index;
                self.shared.end_leadership();
            }
        });
        Ok(())
    }

    fn apply_batch(&self, log_id: LogId, batch: &CommandBatch) -> io::Result<()> {
        let mut input = &batch.encoded_commands[..];
        let commands: Vec<S::Command> =
            (0..batch.command_count).map(|_| decode_value(&mut input)).collect::<io::Result<_>>()?;

        let outputs = self.shared.applied.write(|applied| {
            applied.meta.last_log_id = Some(log_id);
            if batch.term != applied.term || batch.first_command_index != applied.command_count + 1 {
                return None;
            }
            applied.command_count += batch.command_count;
            let indexed_commands = commands.into_iter().zip(batch.first_command_index..);
            let mut outputs = Vec::with_capacity(batch.command_count as usize);
            for (command, index) in indexed_commands {
                self.shared.applied.run_queued_reads(applied);
                outputs.push(applied.state.apply(index, command));
            }
            Some(outputs)
        });
        let Some(outputs) = outputs else { return Ok(()) };

        self.shared.metrics.applied_commands.inc_by(batch.command_count);
        self.shared.metrics.applied_batches.inc();
        if let Some(leadership) = self.shared.get_leadership().filter(|current| current.term() == batch.term)
        {
            leadership.deliver_outputs(outputs);
        }
        Ok(())
    }

    pub fn replace_state(&self, applied: AppliedState<S>) {
        let replaced = self.shared.applied.write(|current| {
            self.shared.end_leadership();
            std::mem::replace(current, applied)
        });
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

    async fn apply<Entries>(&mut self, entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut chunks = entries.try_ready_chunks(MAX_CHUNK_ENTRIES);
        while let Some(chunk) = chunks.try_next().await.map_err(|error| error.1)? {
            let get_size_bytes = |(entry, _): &EntryResponder<Types>| match &entry.payload {
                EntryPayload::Normal(data) => data.size_bytes(),
                _ => 0,
            };
            if chunk.iter().map(get_size_bytes).sum::<usize>() <= MAX_INLINE_BYTES {
                self.apply_entries(chunk)?;
            } else {
                let applier = self.clone();
                spawn_in_scope(
                    async move { applier.apply_entries(chunk) },
                    self.shared.apply_thread.handle(),
                )
                .await
                .map_err(io::Error::other)??;
            }
            // The first call after a start applies the whole log.
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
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
