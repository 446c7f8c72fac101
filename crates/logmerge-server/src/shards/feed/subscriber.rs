//! The receiving side of the feed. One thread applies the updates, loads the rows of new shards and sweeps the index.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use logmerge_raft::{AppliedEntry, FollowedState};
use logmerge_rpc::{Backoff, Service};
use logmerge_runtime::{Counter, Gauge, TaskThread};
use logmerge_state::ShardServerState;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::{FeedMessage, Subscription};
use crate::shards::ShardHost;
use crate::shards::control::{ControlResponse, LeaderRequest};

/// Stops when dropped.
pub(crate) struct FeedSubscriber {
    source_address: watch::Sender<Option<String>>,
    _thread: TaskThread,
}

struct Subscriber {
    host: Arc<ShardHost>,
    state: FollowedState<ShardServerState>,
    page_needed: Notify,
    sweep_needed: Notify,
    loaded_page_count: Counter,
    index_bytes: Gauge,
}

impl FeedSubscriber {
    /// `host` reads `state`. The returned task ends only by a panic.
    pub fn start(
        host: Arc<ShardHost>,
        state: FollowedState<ShardServerState>,
    ) -> io::Result<(Self, AbortOnDropHandle<Infallible>)> {
        let (metrics, executor) = (&host.environment().metrics, host.environment().executor);
        let subscriber = Subscriber {
            loaded_page_count: metrics.register_metric(
                "feed_loaded_pages",
                "Pages of the log index that were loaded for new shards",
            ),
            index_bytes: metrics
                .register_metric("feed_index_bytes", "Size of this shard server's part of the log index"),
            page_needed: Notify::new(),
            sweep_needed: Notify::new(),
            host,
            state,
        };
        let (source_address, address_changes) = watch::channel(None);
        let run = async move {
            tokio::select! {
                biased;
                never = subscriber.follow_sources(address_changes) => never,
                never = subscriber.load_pages() => never,
                never = subscriber.sweep_index() => never,
            }
        };
        let thread = executor.start_priority_thread("feed")?;
        let task = AbortOnDropHandle::new(thread.handle().spawn(run.in_current_span()));
        Ok((Self { source_address, _thread: thread }, task))
    }

    /// Follows the voter at `address` from now on.
    pub fn set_source(&self, address: String) {
        self.source_address.send_if_modified(|current| current.replace(address) != *current);
    }
}

impl Subscriber {
    async fn follow_sources(&self, mut source_address: watch::Receiver<Option<String>>) -> Infallible {
        let mut last_entry = None;
        loop {
            let address = source_address.borrow_and_update().clone();
            let follow_source = async {
                let Some(address) = &address else { return std::future::pending::<Infallible>().await };
                let mut backoff = Backoff::new(self.host.environment());
                loop {
                    let Err(error) = self.receive_feed(address, &mut last_entry).await;
                    tracing::debug!(address, %error, "feed from a source ended");
                    backoff.wait().await;
                }
            };
            tokio::select! {
                biased;
                Ok(()) = source_address.changed() => {}
                never = follow_source => return never,
            }
        }
    }

    /// Cancel-safe.
    async fn receive_feed(
        &self,
        address: &str,
        last_entry: &mut Option<AppliedEntry>,
    ) -> io::Result<Infallible> {
        let connect = self.host.context.transport.connect(address, Service::Feed);
        let (sender, mut receiver) = connect.await.map_err(io::Error::other)?;
        sender
            .send(&Subscription { host_id: self.host.id, last_entry: *last_entry })
            .map_err(io::Error::other)?;
        loop {
            match receiver.receive().await.map_err(io::Error::other)? {
                FeedMessage::Update { applied_index, position, update } => {
                    let entry = last_entry
                        .as_mut()
                        .ok_or_else(|| io::Error::other("an update precedes the checkpoint"))?;
                    *entry = AppliedEntry { applied_index, position, ..*entry };
                    self.state.advance_to(applied_index, position, |state| {
                        state.apply_update(applied_index, update)
                    });
                }
                FeedMessage::Checkpoint(entry @ AppliedEntry { applied_index, position, .. }, checkpoint) => {
                    tracing::info!(applied_index, "received a checkpoint");
                    *last_entry = Some(entry);
                    self.state
                        .advance_to(applied_index, position, |state| std::mem::replace(state, *checkpoint));
                }
            }
            self.finish_change();
        }
    }

    /// Runs the compactions that are due, and wakes the other loops.
    fn finish_change(&self) {
        self.state
            .apply_deferred_changes(ShardServerState::plan_compaction, ShardServerState::apply_compaction);
        self.state.reader().read(|state| {
            self.index_bytes.set(state.get_index_bytes() as i64);
            if state.get_page_request().is_some() {
                self.page_needed.notify_one();
            }
            if state.needs_sweep() {
                self.sweep_needed.notify_one();
            }
        });
    }

    async fn load_pages(&self) -> Infallible {
        loop {
            let Some(request) = self.state.reader().read(ShardServerState::get_page_request) else {
                self.page_needed.notified().await;
                continue;
            };
            let ControlResponse::IndexPage(page) =
                self.host.leader.call_leader(LeaderRequest::GetIndexPage(request)).await
            else {
                self.host.leader.wait_before_retry().await;
                continue;
            };
            self.state.reader().wait_for_index(page.applied_index).await;
            self.state.update_state(|state| state.insert_page(page));
            self.loaded_page_count.inc();
            self.finish_change();
        }
    }

    /// Finishes a sweep when there are too few commits to drive it.
    async fn sweep_index(&self) -> Infallible {
        loop {
            self.sweep_needed.notified().await;
            sleep(self.host.environment().settings.lease / 200).await;
            self.state.update_state(ShardServerState::request_sweep_step);
            self.finish_change();
        }
    }
}
