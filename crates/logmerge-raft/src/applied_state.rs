//! The state that a replica has applied.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use logmerge_rpc::messages::RaftPosition;
use logmerge_runtime::{ClusterVersion, Counter, Environment};
use openraft::EntryPayload;
use openraft::alias::StoredMembershipOf;
use parking_lot::{Mutex, RwLockReadGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::StateMachine;
use crate::generations::Generations;
use crate::restart_rule::LogPosition;
use crate::state_lock::StateLock;
use crate::storage::decode_value;
use crate::types::{
    CheckpointMeta, CommandBatch, Entry, EntryData, LogId, Types, check_successor, to_position,
};

/// The contents of a checkpoint.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AppliedState<S> {
    pub meta: CheckpointMeta,
    /// The index of the last blank entry. Each one ends the term of the current `Leadership`.
    pub term: u64,
    pub command_count: u64,
    pub state: S,
    pub generations: Generations,
}

/// Identifies the state after a Raft entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedEntry {
    /// See [`StateReader::applied_index`].
    pub applied_index: u64,
    pub position: RaftPosition,
    /// Two states with the same nonce are of one history.
    pub generation_nonce: u64,
}

impl<S> AppliedState<S> {
    fn get_last_entry(&self) -> AppliedEntry {
        let position = to_position(self.meta.last_log_id);
        let generation_nonce = self.generations.get_nonce(position.generation());
        AppliedEntry { applied_index: self.command_count, position, generation_nonce }
    }
}

type StateObserver<S> = Box<dyn Fn(&mut S, AppliedEntry) + Send + Sync>;

/// The outputs of the commands of one entry.
pub(crate) struct BatchOutputs<S: StateMachine> {
    pub term: u64,
    pub outputs: Vec<S::Output>,
}

pub(crate) struct ReplicaState<S> {
    pub applied: StateLock<AppliedState<S>>,
    /// `AppliedState::command_count`, for readers that do not take the lock.
    pub applied_index: AtomicU64,
    /// Of the entry that is being applied, or else of the last one.
    pub committed_position: Mutex<RaftPosition>,
    index_changes: watch::Sender<u64>,
    cluster_version: Arc<ClusterVersion>,
    observer: OnceLock<StateObserver<S>>,
    command_count: Counter,
    batch_count: Counter,
    pub busy_nanos: Counter,
}

impl<S: Default> ReplicaState<S> {
    pub fn new(environment: &Environment) -> Self {
        let metrics = &environment.metrics;
        Self {
            applied: StateLock::default(),
            applied_index: AtomicU64::new(0),
            committed_position: Mutex::default(),
            index_changes: watch::Sender::new(0),
            cluster_version: environment.cluster_version.clone(),
            observer: OnceLock::new(),
            command_count: metrics.register_metric("raft_applied_commands", "Commands applied"),
            batch_count: metrics
                .register_metric("raft_applied_batches", "Raft entries with commands applied"),
            busy_nanos: metrics.register_metric(
                "raft_apply_busy_nanoseconds",
                "Time spent applying commands, by one thread",
            ),
        }
    }

    /// Blocks while an entry is being applied.
    pub fn read(&self) -> RwLockReadGuard<'_, AppliedState<S>> {
        self.applied.read()
    }

    pub async fn read_async<T: Send + 'static>(
        &self,
        reader: impl FnOnce(&AppliedState<S>) -> T + Send + 'static,
    ) -> T {
        self.applied.read_async(reader).await
    }

    pub fn publish_index(&self) {
        self.index_changes.send_replace(self.applied_index.load(Ordering::Acquire));
    }
}

impl<S: StateMachine> ReplicaState<S> {
    fn notify_observer(&self, applied: &mut AppliedState<S>) {
        let entry = applied.get_last_entry();
        self.observer.get().inspect(|observer| observer(&mut applied.state, entry));
    }

    /// Calls `end_term` under the lock if `entry` is blank.
    pub fn apply_entry(&self, entry: Entry, end_term: impl FnOnce()) -> io::Result<Option<BatchOutputs<S>>> {
        check_successor(self.read().meta.last_log_id, entry.log_id)?;
        *self.committed_position.lock() = to_position(Some(entry.log_id));
        // A checkpoint may have been taken before these.
        self.apply_deferred_changes();
        if let EntryPayload::Normal(EntryData::Commands(batch)) = &entry.payload {
            return self.apply_batch(entry.log_id, batch);
        }
        if let EntryPayload::Normal(EntryData::RaiseVersion(version)) = entry.payload {
            self.cluster_version.observe_version(version, "the Raft log").map_err(io::Error::other)?;
        }
        self.applied.write(|applied| {
            applied.generations.record_entry(applied.meta.last_log_id.replace(entry.log_id), &entry);
            match entry.payload {
                EntryPayload::Membership(membership) => {
                    applied.meta.last_membership =
                        StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
                }
                EntryPayload::Normal(EntryData::RollbackVersion2 { wall_time_nanos }) => {
                    applied.state.apply_rollback(wall_time_nanos / 1000);
                }
                EntryPayload::Normal(EntryData::Rollback { id_floor, .. }) => {
                    applied.state.apply_rollback(id_floor)
                }
                EntryPayload::Normal(EntryData::Commands(_) | EntryData::Verification) => {}
                EntryPayload::Normal(EntryData::RaiseVersion(version)) => {
                    applied.state.raise_version(version)
                }
                EntryPayload::Blank => {
                    applied.term = entry.log_id.index;
                    end_term();
                }
            }
            self.notify_observer(applied);
        });
        Ok(None)
    }

    pub fn apply_unlogged_command(&self, command: S::Command) {
        self.applied.write(|applied| applied.state.apply(applied.command_count, command));
    }

    /// Call it after the last of some entries, so that the next entry need not wait for it.
    pub fn apply_deferred_changes(&self) {
        let start_time = Instant::now();
        let plan_change = |applied: &AppliedState<S>| applied.state.plan_deferred_change();
        while self.applied.plan_and_write(plan_change, |applied, change| change(&mut applied.state)) {}
        self.busy_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
    }

    fn apply_batch(&self, log_id: LogId, batch: &CommandBatch) -> io::Result<Option<BatchOutputs<S>>> {
        let start_time = Instant::now();
        let mut input = &batch.encoded_commands[..];
        // A batch of an earlier term has no effect, and may be of an earlier version.
        let (term, version) = {
            let applied = self.read();
            (applied.term, applied.state.get_version())
        };
        let command_count = if batch.term == term { batch.command_count } else { 0 };
        let commands: Vec<S::Command> = version
            .run_codec(|| (0..command_count).map(|_| decode_value(&mut input)).collect::<io::Result<_>>())?;

        let outputs = self.applied.write(|applied| {
            applied.meta.last_log_id = Some(log_id);
            if batch.term != applied.term || batch.first_command_index != applied.command_count + 1 {
                return None;
            }
            let mut outputs = Vec::with_capacity(commands.len());
            for command in commands {
                self.applied.run_queued_reads(applied);
                applied.command_count += 1;
                outputs.push(applied.state.apply(applied.command_count, command));
                self.applied_index.store(applied.command_count, Ordering::Release);
            }
            self.notify_observer(applied);
            Some(outputs)
        });
        let Some(outputs) = outputs else { return Ok(None) };
        if let Some(divergence) = self.read().state.get_divergence() {
            return Err(io::Error::other(format!(
                "{divergence}: this server has applied the log differently from a majority of the servers. Restart it. If \
                 that fails too and the other servers run, empty its data directory. Otherwise run the build that wrote the log"
            )));
        }
        self.publish_index();
        self.command_count.inc_by(batch.command_count);
        self.batch_count.inc();
        self.busy_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
        Ok(Some(BatchOutputs { term: batch.term, outputs }))
    }

    /// Calls `end_term` under the lock, and returns the previous state.
    pub fn replace_state(&self, applied: AppliedState<S>, end_term: impl FnOnce()) -> AppliedState<S> {
        // The checkpoint's file or its sender has passed the same check.
        _ = self.cluster_version.observe_version(applied.state.get_version(), "the checkpoint");
        let replaced = self.applied.write(|current| {
            end_term();
            *self.committed_position.lock() = to_position(applied.meta.last_log_id);
            self.applied_index.store(applied.command_count, Ordering::Release);
            let replaced = std::mem::replace(current, applied);
            self.notify_observer(current);
            replaced
        });
        self.publish_index();
        replaced
    }
}

/// Reads a replica's applied state, which has only committed commands and may be arbitrarily old. Cheap to clone.
///
/// A closure that reads the state delays the next command, and must not read the state again.
pub struct StateReader<S>(pub(crate) Arc<ReplicaState<S>>);

impl<S> Clone for StateReader<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: StateMachine> StateReader<S> {
    /// Calls `observer` under the write lock: now, after each entry that may have changed the state, and after a checkpoint has
    /// replaced it. It must change nothing that is serialized. Panics if there is an observer.
    pub fn set_observer(&self, observer: impl Fn(&mut S, AppliedEntry) + Send + Sync + 'static) {
        self.0.applied.write(|applied| {
            assert!(self.0.observer.set(Box::new(observer)).is_ok(), "the state already has an observer");
            self.0.notify_observer(applied);
        });
    }

    /// Changes the state outside the log, between two entries. `update` must change no output of any command.
    pub fn update_local_state(&self, update: impl FnOnce(&mut S)) {
        self.0.applied.write(|applied| update(&mut applied.state));
    }

    /// Like [`Self::read`], and also passes the last entry, which is applied whole.
    pub fn read_with_entry<T>(&self, reader: impl FnOnce(&S, AppliedEntry) -> T) -> T {
        let applied = self.0.read();
        reader(&applied.state, applied.get_last_entry())
    }
}

impl<S: Default> StateReader<S> {
    /// The `log_index` of the last applied command. It falls when a voter takes a new Raft id and reloads its checkpoint.
    pub fn applied_index(&self) -> u64 {
        self.0.applied_index.load(Ordering::Acquire)
    }

    /// Returns a committed position that includes every applied command, without waiting for the state lock.
    pub fn get_committed_position(&self) -> RaftPosition {
        *self.0.committed_position.lock()
    }

    /// Returns when [`Self::applied_index`] has reached `index`. Cancel-safe.
    pub async fn wait_for_index(&self, index: u64) {
        if self.applied_index() < index {
            let mut changes = self.0.index_changes.subscribe();
            changes.wait_for(|_| self.applied_index() >= index).await.expect("the reader owns the sender");
        }
    }

    /// Blocks the thread while an entry is being applied.
    pub fn read<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        reader(&self.0.read().state)
    }

    /// Like [`Self::read`], but does not block the thread.
    pub async fn read_async<T: Send + 'static>(&self, reader: impl FnOnce(&S) -> T + Send + 'static) -> T {
        self.0.applied.read_async(|applied| reader(&applied.state)).await
    }

    /// Like [`Self::read_async`], for a state that has the commands up to `index`.
    pub async fn read_at<T: Send + 'static>(
        &self,
        index: u64,
        mut reader: impl FnOnce(&S) -> T + Send + 'static,
    ) -> T {
        loop {
            self.wait_for_index(index).await;
            let try_read = move |applied: &AppliedState<S>| {
                if applied.command_count >= index { Ok(reader(&applied.state)) } else { Err(reader) }
            };
            match self.0.applied.read_async(try_read).await {
                Ok(output) => return output,
                Err(unused_reader) => reader = unused_reader,
            }
        }
    }
}
