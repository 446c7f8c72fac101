//! The sending side of the feed.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use logmerge_raft::{AppliedEntry, StateReader};
use logmerge_rpc::messages::HostId;
use logmerge_rpc::{Incoming, Sender};
use logmerge_runtime::{Counter, Environment, TaskThread};
use logmerge_state::{ClusterState, FeedFilter, ShardServerState};
use tokio::time::timeout;

use super::recent_changes::RecentChanges;
use super::{FeedMessage, Subscription};

pub(crate) struct FeedSource {
    state: StateReader<ClusterState>,
    recent_changes: Arc<RecentChanges>,
    /// Keeps the subscribers from delaying Raft or the server's other work.
    thread: TaskThread,
    send_timeout: Duration,
    sent_entry_count: Counter,
    sent_checkpoint_count: Counter,
}

impl FeedSource {
    pub fn start(environment: &Environment, state: StateReader<ClusterState>) -> io::Result<Arc<Self>> {
        let Environment { metrics, settings, executor, .. } = environment;
        let recent_changes =
            Arc::new(RecentChanges::new(settings.raft_log_size.as_u64() / 4, settings.lease / 5));
        let observed_changes = recent_changes.clone();
        state.set_observer(move |state, entry| observed_changes.record_entry(state, entry));
        Ok(Arc::new(Self {
            state,
            recent_changes,
            thread: executor.start_priority_thread("feed")?,
            send_timeout: settings.lease / 2,
            sent_entry_count: metrics.register_metric(
                "feed_sent_entries",
                "Raft entries whose changes were sent to a shard server",
            ),
            sent_checkpoint_count: metrics
                .register_metric("feed_sent_snapshots", "Checkpoints sent to shard servers"),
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
        let subscription = receiver.receive().await.map_err(io::Error::other)?;
        tokio::select! {
            biased;
            result = self.send_updates(&sender, subscription) => result,
            _ = receiver.receive() => Err(io::Error::other("the subscriber disconnected")),
        }
    }

    async fn send_updates(
        &self,
        sender: &Sender<FeedMessage>,
        Subscription { host_id, last_entry }: Subscription,
    ) -> io::Result<Infallible> {
        let mut last_entry = match last_entry {
            Some(entry) => entry,
            None => self.send_checkpoint(sender, host_id, AppliedEntry::default()).await?,
        };
        let mut filter = FeedFilter::new(host_id);
        loop {
            let Some((changes, entry)) = self.recent_changes.read_after(last_entry).await else {
                last_entry = self.send_checkpoint(sender, host_id, last_entry).await?;
                filter = FeedFilter::new(host_id);
                continue;
            };
            last_entry = entry;
            self.sent_entry_count.inc_by(changes.len() as u64);
            let AppliedEntry { applied_index, position, .. } = entry;
            let update = filter.build_update(&changes);
            self.send_message(sender, FeedMessage::Update { applied_index, position, update }).await?;
        }
    }

    /// Sends a state after `previous`, and returns its entry.
    async fn send_checkpoint(
        &self,
        sender: &Sender<FeedMessage>,
        host_id: HostId,
        previous: AppliedEntry,
    ) -> io::Result<AppliedEntry> {
        self.state.wait_for_index(1).await;
        let (state, entry) = self.state.read_with_entry(|state, entry| (state.clone(), entry));
        if entry.position <= previous.position {
            return Err(io::Error::other("the replica has restarted"));
        }
        let checkpoint = Box::new(ShardServerState::from_voter_state(&state, host_id));
        self.sent_checkpoint_count.inc();
        self.send_message(sender, FeedMessage::Checkpoint(entry, checkpoint)).await.map(|()| entry)
    }

    async fn send_message(&self, sender: &Sender<FeedMessage>, message: FeedMessage) -> io::Result<()> {
        timeout(self.send_timeout, sender.send_with_backpressure(&message)).await?.map_err(io::Error::other)
    }
}
