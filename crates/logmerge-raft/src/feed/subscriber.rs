//! A replica that follows the feed, and has no disk and no vote.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use logmerge_rpc::{Backoff, Receiver, Service, Transport};
use logmerge_runtime::{Executor, TaskThread};
use openraft::LogIdOptionExt;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tracing::Instrument;

use super::{FeedMessage, FeedSource, Subscription};
use crate::applied_state::{AppliedState, ReplicaState};
use crate::storage::decode_value;
use crate::types::{Entry, estimate_memory_bytes};
use crate::{ReplicaError, StateMachine, StateReader};

/// Messages that are received and passed on to subscribers, and not yet applied.
const MAX_UNAPPLIED_MESSAGES: usize = 64;
/// Of the entries that arrive while a snapshot is received and decoded: about a minute at 20,000 commits a second.
const MAX_DEFERRED_BYTES: u64 = 512 << 20;

/// Stops when dropped.
pub struct NonVotingReplica<S> {
    state: StateReader<S>,
    feed_source: Arc<FeedSource<S>>,
    source_address: watch::Sender<Option<String>>,
    tasks: tokio::sync::Mutex<JoinSet<io::Result<()>>>,
    _apply_thread: TaskThread,
}

impl<S: StateMachine> NonVotingReplica<S> {
    /// The state is `S::default()` until a source has sent its snapshot.
    pub fn start(transport: Transport) -> io::Result<Self> {
        let environment = transport.environment();
        let state = StateReader(Arc::new(ReplicaState::new(environment)));
        let feed_source = FeedSource::start(environment, state.clone())?;
        let apply_thread = environment.executor.start_priority_thread("apply")?;
        let (source_address, source_changes) = watch::channel(None);
        let (updates, update_receiver) = mpsc::channel(MAX_UNAPPLIED_MESSAGES);
        let mut tasks = JoinSet::new();
        let apply = apply_updates(state.clone(), update_receiver, environment.executor);
        tasks.spawn_on(apply.in_current_span(), apply_thread.handle());
        let subscriber = Subscriber { transport, state: state.clone(), updates };
        tasks.spawn_on(
            subscriber.follow_sources(source_changes).in_current_span(),
            feed_source.thread.handle(),
        );
        Ok(Self { state, feed_source, source_address, tasks: tasks.into(), _apply_thread: apply_thread })
    }

    pub fn state(&self) -> &StateReader<S> {
        &self.state
    }

    pub fn feed_source(&self) -> &Arc<FeedSource<S>> {
        &self.feed_source
    }

    /// Follows the replica at `address` from now on.
    pub fn set_source(&self, address: String) {
        self.source_address.send_if_modified(|current| current.replace(address) != *current);
    }

    /// Returns the error that has stopped the replica. The process should then exit.
    pub async fn wait_for_failure(&self) -> ReplicaError {
        let mut tasks = self.tasks.lock().await;
        while let Some(result) = tasks.join_next().await {
            if let Err(error) = result.map_err(io::Error::other).flatten() {
                return ReplicaError::new("run non-voting replica", error);
            }
        }
        std::future::pending().await
    }
}

enum Update<S> {
    Entries(Vec<Entry>),
    /// The permit is dropped when the state has been replaced.
    Snapshot(Box<AppliedState<S>>, tokio::sync::OwnedMutexGuard<()>),
}

async fn apply_updates<S: StateMachine>(
    state: StateReader<S>,
    mut updates: mpsc::Receiver<Update<S>>,
    executor: Executor,
) -> io::Result<()> {
    while let Some(update) = updates.recv().await {
        match update {
            Update::Entries(entries) => {
                entries.into_iter().try_for_each(|entry| state.0.apply_entry(entry, || ()).map(drop))?;
                state.0.apply_deferred_changes();
            }
            Update::Snapshot(applied, permit) => {
                let replaced = state.0.replace_state(*applied, || ());
                drop(permit);
                executor.run_blocking(move || drop(replaced)).await;
            }
        }
    }
    Ok(())
}

struct Subscriber<S> {
    transport: Transport,
    state: StateReader<S>,
    updates: mpsc::Sender<Update<S>>,
}

/// Locked while a snapshot waits to replace the state, which also resets the recent entries.
type SnapshotLock = Arc<tokio::sync::Mutex<()>>;

impl<S: StateMachine> Subscriber<S> {
    async fn follow_sources(self, mut source_address: watch::Receiver<Option<String>>) -> io::Result<()> {
        let snapshot_lock = SnapshotLock::default();
        loop {
            let address = source_address.borrow_and_update().clone();
            let follow_source = async {
                let Some(address) = &address else { return std::future::pending::<Infallible>().await };
                let mut backoff = Backoff::new(self.transport.environment());
                loop {
                    let Err(error) = self.receive_feed(address, &snapshot_lock).await;
                    tracing::debug!(address, %error, "feed from a source ended");
                    backoff.wait().await;
                }
            };
            tokio::select! {
                biased;
                result = source_address.changed() => result.map_err(io::Error::other)?,
                never = follow_source => match never {},
            }
        }
    }

    /// Cancel-safe.
    async fn receive_feed(&self, address: &str, snapshot_lock: &SnapshotLock) -> io::Result<Infallible> {
        let (sender, mut receiver) =
            self.transport.connect(address, Service::Feed).await.map_err(io::Error::other)?;
        drop(snapshot_lock.lock().await);
        let last_log_id = self.state.0.recent_entries.get_last_log_id();
        sender.send(&Subscription { last_log_id }).map_err(io::Error::other)?;
        loop {
            match receiver.receive().await.map_err(io::Error::other)? {
                FeedMessage::Entries(entries) => self.accept_entries(entries).await?,
                FeedMessage::SnapshotStart => {
                    let mut download = SnapshotDownload::new(&mut receiver);
                    let applied = download.receive_state(self.transport.environment().executor).await?;
                    let update = Update::Snapshot(applied, snapshot_lock.clone().lock_owned().await);
                    self.updates.reserve().await.map_err(io::Error::other)?.send(update);
                    drop(snapshot_lock.lock().await);
                    self.accept_entries(download.deferred_entries).await?;
                }
                FeedMessage::SnapshotChunk(_) | FeedMessage::SnapshotEnd => {
                    return Err(io::Error::other("received part of a snapshot before SnapshotStart"));
                }
            }
        }
    }

    async fn accept_entries(&self, entries: Vec<Entry>) -> io::Result<()> {
        let permit = self.updates.reserve().await.map_err(io::Error::other)?;
        let recent_entries = &self.state.0.recent_entries;
        for (entry, expected) in entries.iter().zip(recent_entries.get_last_log_id().next_index()..) {
            if entry.log_id.index != expected {
                return Err(io::Error::other(format!(
                    "entry index is out of order (expected={expected}, actual={})",
                    entry.log_id.index
                )));
            }
        }
        recent_entries.append_entries(&entries);
        permit.send(Update::Entries(entries));
        Ok(())
    }
}

/// A snapshot that is being received, and the entries after it that have arrived meanwhile.
struct SnapshotDownload<'a> {
    receiver: &'a mut Receiver<FeedMessage>,
    deferred_entries: Vec<Entry>,
    deferred_bytes: u64,
}

impl<'a> SnapshotDownload<'a> {
    fn new(receiver: &'a mut Receiver<FeedMessage>) -> Self {
        Self { receiver, deferred_entries: Vec::new(), deferred_bytes: 0 }
    }

    async fn receive_state<S: StateMachine>(
        &mut self,
        executor: Executor,
    ) -> io::Result<Box<AppliedState<S>>> {
        let mut encoded_state = Vec::new();
        while let Some(chunk) = self.receive_chunk().await? {
            encoded_state.extend_from_slice(&chunk);
        }
        tracing::info!(length_bytes = encoded_state.len(), "received a snapshot");
        tokio::select! {
            biased;
            applied = executor.run_blocking(move || decode_value(&mut encoded_state.as_slice())) => applied,
            chunk = self.receive_chunk() => {
                chunk.and(Err(io::Error::other("received part of a snapshot after SnapshotEnd")))
            }
        }
    }

    /// Returns `None` at the end of the snapshot. Cancel-safe.
    async fn receive_chunk(&mut self) -> io::Result<Option<bytes::Bytes>> {
        while self.deferred_bytes <= MAX_DEFERRED_BYTES {
            match self.receiver.receive().await.map_err(io::Error::other)? {
                FeedMessage::Entries(entries) => {
                    self.deferred_bytes += entries.iter().map(estimate_memory_bytes).sum::<u64>();
                    self.deferred_entries.extend(entries);
                }
                FeedMessage::SnapshotChunk(chunk) => return Ok(Some(chunk)),
                FeedMessage::SnapshotEnd => return Ok(None),
                FeedMessage::SnapshotStart => {
                    return Err(io::Error::other("received a second SnapshotStart"));
                }
            }
        }
        Err(io::Error::other(format!(
            "too many entries arrived during a snapshot (limit_bytes={MAX_DEFERRED_BYTES})"
        )))
    }
}
