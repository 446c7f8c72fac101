//! The sending side of the feed.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use logmerge_rpc::{Incoming, Sender};
use logmerge_runtime::{Counter, Environment, TaskThread};
use tokio::time::timeout;

use super::{FeedMessage, Subscription};
use crate::storage::encode_value;
use crate::types::LogId;
use crate::{StateMachine, StateReader};

const SNAPSHOT_CHUNK_BYTES: usize = 256 << 10;

/// Sends a replica's committed entries to non-voting replicas.
pub struct FeedSource<S> {
    environment: Environment,
    state: StateReader<S>,
    /// Keeps the subscribers from delaying Raft or the replica's other work.
    pub(super) thread: TaskThread,
    /// Held while an encoded snapshot is in memory.
    snapshot_permit: tokio::sync::Mutex<()>,
    sent_entry_count: Counter,
    sent_snapshot_count: Counter,
}

impl<S: StateMachine> FeedSource<S> {
    pub(crate) fn start(environment: &Environment, state: StateReader<S>) -> io::Result<Arc<Self>> {
        let metrics = &environment.metrics;
        Ok(Arc::new(Self {
            environment: environment.clone(),
            state,
            thread: environment.executor.start_priority_thread("feed")?,
            snapshot_permit: tokio::sync::Mutex::default(),
            sent_entry_count: metrics
                .register_metric("feed_sent_entries", "Raft entries sent to shard servers"),
            sent_snapshot_count: metrics
                .register_metric("feed_sent_snapshots", "Snapshots sent to shard servers"),
        }))
    }

    /// Serves a connection to `Service::Feed` until it ends.
    pub async fn serve_subscriber(self: &Arc<Self>, incoming: Incoming) {
        let source = self.clone();
        let serve = async move |incoming| {
            let Err(error) = source.send_feed(incoming).await;
            tracing::debug!(%error, "feed to a subscriber ended");
        };
        incoming.serve_on_thread(&self.thread, serve).await;
    }

    async fn send_feed(&self, incoming: Incoming) -> io::Result<Infallible> {
        let (sender, mut receiver) = incoming.into_channel::<FeedMessage, Subscription>();
        let Subscription { last_log_id } = receiver.receive().await.map_err(io::Error::other)?;
        let send_messages = async {
            match last_log_id.filter(|log_id| self.state.0.recent_entries.can_continue_after(*log_id)) {
                Some(log_id) => self.send_entries(&sender, log_id).await,
                None => self.send_snapshot_and_entries(&sender).await,
            }
        };
        tokio::select! {
            biased;
            result = send_messages => result,
            _ = receiver.receive() => Err(io::Error::other("the subscriber disconnected")),
        }
    }

    /// Sends both at once, so that the entries need not stay in memory here for as long as the snapshot takes.
    async fn send_snapshot_and_entries(&self, sender: &Sender<FeedMessage>) -> io::Result<Infallible> {
        let permit = self.snapshot_permit.lock().await;
        self.state.wait_for_index(1).await;
        let applied = self.state.0.read().clone();
        let log_id = applied.meta.last_log_id.ok_or_else(|| io::Error::other("the replica has restarted"))?;
        self.send_message(sender, FeedMessage::SnapshotStart).await?;
        let send_snapshot = async move {
            let _permit = permit;
            let encode_snapshot = move || {
                let mut encoded_state = Vec::new();
                encode_value(&applied, &mut encoded_state);
                Bytes::from(encoded_state)
            };
            let encoded_state = self.environment.executor.run_blocking(encode_snapshot).await;
            for chunk in encoded_state.chunks(SNAPSHOT_CHUNK_BYTES) {
                self.send_message(sender, FeedMessage::SnapshotChunk(encoded_state.slice_ref(chunk))).await?;
            }
            self.sent_snapshot_count.inc();
            self.send_message(sender, FeedMessage::SnapshotEnd).await
        };
        futures::try_join!(self.send_entries(sender, log_id), send_snapshot).map(|(never, ())| never)
    }

    async fn send_entries(&self, sender: &Sender<FeedMessage>, mut log_id: LogId) -> io::Result<Infallible> {
        while let Some(entries) = self.state.0.recent_entries.read_after(log_id).await {
            log_id = entries.last().expect("a read returns at least one entry").log_id;
            self.sent_entry_count.inc_by(entries.len() as u64);
            self.send_message(sender, FeedMessage::Entries(entries)).await?;
        }
        Err(io::Error::other(format!("the subscriber's next entry is not retained (last_log_id={log_id})")))
    }

    async fn send_message(&self, sender: &Sender<FeedMessage>, message: FeedMessage) -> io::Result<()> {
        let send = sender.send_with_backpressure(&message);
        timeout(self.environment.settings.lease / 2, send).await?.map_err(io::Error::other)
    }
}
