//! Adapts a [`StateMachine`] to openraft: applies committed entries, and builds and installs checkpoints.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};

use crate::StateMachine;
use crate::applied_state::AppliedState;
use crate::replica::Shared;
use crate::storage::{Checkpoint, CheckpointFile, CheckpointStore};
use crate::task_scope::spawn_in_scope;
use crate::types::{CheckpointMeta, LogId, Types, count_command_bytes};

const MAX_CHUNK_ENTRIES: usize = 64;
/// Raft's thread applies this many bytes of commands itself, which takes less time than waking another thread.
const MAX_INLINE_BYTES: usize = 1024;

#[derive(Clone)]
pub(crate) struct Applier<S: StateMachine> {
    pub shared: Arc<Shared<S>>,
    pub checkpoints: Arc<CheckpointStore>,
}

impl<S: StateMachine> Applier<S> {
    fn apply_entries(&self, entries: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let shared = &self.shared;
        for (entry, responder) in entries {
            if let Some(batch) = shared.applied.apply_entry(entry, || shared.end_leadership())?
                && let Some(leadership) =
                    shared.get_leadership().filter(|current| current.term() == batch.term)
            {
                leadership.deliver_outputs(batch.outputs);
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        shared.applied.apply_deferred_changes();
        Ok(())
    }

    pub fn replace_state(&self, applied: AppliedState<S>) {
        let replaced = self.shared.applied.replace_state(applied, || self.shared.end_leadership());
        self.checkpoints.directory.drop_in_background(replaced);
    }
}

impl<S: StateMachine> RaftStateMachine<Types> for Applier<S> {
    type SnapshotData = Arc<CheckpointFile>;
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
            if chunk.iter().map(|(entry, _)| count_command_bytes(entry)).sum::<usize>() <= MAX_INLINE_BYTES {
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

    async fn install_snapshot(&mut self, meta: &CheckpointMeta, file: Arc<CheckpointFile>) -> io::Result<()> {
        let (checkpoints, meta, length_bytes) = (self.checkpoints.clone(), meta.clone(), file.length_bytes());
        let load_checkpoint = move |_| {
            let applied = file.decode()?;
            checkpoints.publish(meta, file).map(|_| applied)
        };
        self.replace_state(self.checkpoints.directory.run_blocking(load_checkpoint).await?);
        self.shared.metrics.installed_checkpoints.inc();
        tracing::info!(length_bytes, "installed the leader's checkpoint");
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Checkpoint>> {
        Ok(self.checkpoints.get_current())
    }
}

impl<S: StateMachine> RaftSnapshotBuilder<Types> for Applier<S> {
    type SnapshotData = Arc<CheckpointFile>;

    async fn build_snapshot(&mut self) -> io::Result<Checkpoint> {
        let (checkpoints, applied) = (self.checkpoints.clone(), self.shared.applied.read().clone());
        let write_checkpoint =
            move |_| checkpoints.publish(applied.meta.clone(), checkpoints.write_checkpoint(&applied)?);
        let checkpoint = self.checkpoints.directory.run_blocking(write_checkpoint).await?;
        self.shared.metrics.written_checkpoints.inc();
        tracing::debug!(length_bytes = checkpoint.snapshot.length_bytes(), "wrote a checkpoint");
        Ok(checkpoint)
    }
}
