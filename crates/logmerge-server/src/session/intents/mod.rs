//! Opens, revokes and frees the segments of the clients' intent logs. See `docs/internals/intent-log.md`.

mod records;
mod seal;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use logmerge_format::{ClientId, SegmentId, StoreId};
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{
    CreditKind, MAX_INTENT_SEGMENT_BYTES, MAX_PENDING_INTENT_LOGS, PendingIntentLog, RequestId,
    ServerIntentMessage, ServerMessage,
};
use logmerge_rpc::{ServerClient, Transport};
use logmerge_runtime::Counter;
use logmerge_state::{ClusterState, Command, IntentCommand, Output};
use logmerge_store::BlockClient;
use parking_lot::Mutex;
use tokio::sync::{RwLock, Semaphore};
use tokio::time::{sleep, timeout};

use super::soft_state::StreamError;
use super::stream::convert_refusal;
use super::{Context, SessionService};

const TICKS_PER_LEASE: u32 = 50;
/// A requested cut waits for the clients' commits for a lease divided by this.
const PUBLICATION_TIMEOUT_DIVISOR: u32 = 4;
/// Each holds at most the 4 MiB of a client's segments.
const MAX_CONCURRENT_SEALS: usize = 64;
/// A segment is opened only if the open ones can fill at most the available space divided by this.
const AVAILABLE_SPACE_DIVISOR: u64 = 2;

/// The soft state of one term.
pub(super) struct Intents {
    blocks: BlockClient,
    /// The stores that are down or cannot write. `None` before the first tick.
    excluded_stores: Mutex<Option<BTreeSet<StoreId>>>,
    /// The views that wait for all segments to close.
    waiting_view_count: AtomicUsize,
    /// Held for writing while a snapshot waits for all segments to close. An opening waits, since a client backs off after a refusal.
    pub opening_lock: RwLock<()>,
    seal_permits: Semaphore,
    /// Of the last attempt of each unfinished seal.
    seal_errors: Mutex<BTreeMap<ClientId, String>>,
    sealed_records: Counter,
}

impl Intents {
    pub fn new(transport: &Transport, generation_nonce: u64) -> Self {
        let blocks = BlockClient::new(transport.clone(), ServerClient::new(transport.clone()));
        blocks.set_generation_nonce(generation_nonce);
        Self {
            blocks,
            excluded_stores: Mutex::default(),
            waiting_view_count: AtomicUsize::new(0),
            opening_lock: RwLock::default(),
            seal_permits: Semaphore::new(MAX_CONCURRENT_SEALS),
            seal_errors: Mutex::default(),
            sealed_records: (transport.environment().metrics).register_metric(
                "intent_sealed_records",
                "Intent records of fenced clients that a seal has published",
            ),
        }
    }

    fn has_waiting_view(&self) -> bool {
        self.waiting_view_count.load(Ordering::SeqCst) > 0
    }
}

/// Returns the bytes that the open segments can take.
fn compute_reserved_bytes(state: &ClusterState) -> u64 {
    (state.iterate_intent_segments().len() * MAX_INTENT_SEGMENT_BYTES) as u64
}

impl Context {
    /// Returns `SegmentOpened`.
    pub(super) async fn open_intent_segment(
        &self,
        client_id: ClientId,
        request_id: RequestId,
    ) -> Result<ServerMessage, StreamError> {
        let read_load = self.create_load_reader();
        let has_space = self.leadership.read_async(move |state| {
            compute_reserved_bytes(state) + MAX_INTENT_SEGMENT_BYTES as u64
                <= read_load(state).get_available_bytes(CreditKind::Items) / AVAILABLE_SPACE_DIVISOR
        });
        let may_open = has_space.await && !self.intents.has_waiting_view();
        let excluded_stores = self.intents.excluded_stores.lock().clone().filter(|_| may_open);
        let mut segment = None;
        if let Some(excluded_stores) = excluded_stores {
            let _permit = self.intents.opening_lock.read().await;
            let command = Command::Intent(IntentCommand::OpenSegment { client_id, excluded_stores });
            segment = match self.leadership.propose(command).await? {
                Output::IntentSegment(segment) => segment,
                output => return Err(convert_refusal(output)),
            };
        }
        if segment.is_some() {
            // Servers on disks that lack the opening would never seal the segment.
            self.witnesses.wait_until_recorded().await?;
        }
        let position = self.cluster_state.get_committed_position();
        Ok(ServerIntentMessage::SegmentOpened { request_id, segment, position }.into())
    }

    fn revoke_intent_segments(&self, state: &ClusterState, excluded_stores: &BTreeSet<StoreId>) {
        let available_bytes = self.create_load_reader()(state).get_available_bytes(CreditKind::Items);
        let is_short_of_space = compute_reserved_bytes(state) > available_bytes;
        let mut revocations = BTreeMap::<ClientId, (SegmentId, bool)>::new();
        for (client_id, segment) in state.iterate_intent_segments() {
            let is_awaited = self.intents.has_waiting_view() || state.is_intent_segment_stale(segment);
            if is_awaited || is_short_of_space || segment.stores.iter().any(|id| excluded_stores.contains(id))
            {
                let revocation = revocations.entry(client_id).or_default();
                *revocation = (SegmentId(segment.segment_id.0 + 1), revocation.1 || is_awaited);
            }
        }
        let soft_state = self.state.lock();
        for (client_id, (end_id, is_awaited)) in revocations {
            soft_state.send_message(client_id, ServerIntentMessage::RevokeSegments { end_id }.into());
            self.get_lease(client_id)
                .filter(|_| is_awaited)
                .inspect(|lease| lease.lock().mark_awaited_by_leader());
        }
    }

    /// A silent client that has one is fenced at the end of its lease.
    pub(super) fn revoke_all_intent_segments(&self, state: &ClusterState) {
        let soft_state = self.state.lock();
        for (client_id, segment) in state.iterate_intent_segments() {
            let end_id = SegmentId(segment.segment_id.0 + 1);
            soft_state.send_message(client_id, ServerIntentMessage::RevokeSegments { end_id }.into());
            self.get_lease(client_id).inspect(|lease| lease.lock().mark_awaited_by_leader());
        }
    }

    /// Closes the segments of the fenced clients.
    async fn free_published_segments(&self) -> Result<(), NotLeader> {
        let client_ids = self.leadership.read_async(|state| {
            let client_ids = state.iterate_intent_segments().map(|(client_id, _)| client_id);
            BTreeSet::from_iter(client_ids.filter(|client_id| !state.is_registered(*client_id)))
        });
        let client_ids = client_ids.await;
        if !client_ids.is_empty() {
            // Servers on disks that lack the fences would seal the segments again.
            self.witnesses.wait_until_recorded().await?;
        }
        let free_segments =
            |client_id| self.leadership.propose(Command::Intent(IntentCommand::FreeSegments(client_id)));
        try_join_all(client_ids.into_iter().map(free_segments)).await.map(drop)
    }

    pub(super) fn get_intent_tick_interval(&self) -> Duration {
        self.environment.settings.get_retry_base() / TICKS_PER_LEASE
    }

    async fn wait_for_intent_tick(&self) {
        sleep(self.get_intent_tick_interval()).await;
    }
}

impl SessionService {
    /// Runs until the term ends. `is_store_writable` says whether a store is up and accepts writes.
    pub async fn maintain_intent_logs(
        &self,
        is_store_writable: impl Fn(StoreId) -> bool,
    ) -> Result<(), NotLeader> {
        let context = &self.context;
        let revoke_segments = async {
            loop {
                context.wait_for_intent_tick().await;
                let state = context.leadership.read_async(ClusterState::clone_without_log_index).await;
                let store_ids = state.cluster_map().store_addresses.keys().copied();
                let excluded_stores = store_ids.filter(|store_id| !is_store_writable(*store_id)).collect();
                context.revoke_intent_segments(&state, &excluded_stores);
                *context.intents.excluded_stores.lock() = Some(excluded_stores);
            }
        };
        let free_segments = async {
            loop {
                context.wait_for_intent_tick().await;
                context.free_published_segments().await?;
            }
        };
        futures::future::try_join3(revoke_segments, free_segments, context.fence_rolled_back_clients())
            .await
            .map(|((), (), ())| ())
    }

    /// Revokes the segments that are open now, and waits until commits have published their records. A silent client is not fenced
    /// for that: the wait then times out.
    pub async fn publish_intent_logs(&self) {
        let context = &self.context;
        let list_segments = |state: &ClusterState| {
            let segments =
                state.iterate_intent_segments().filter(|(client_id, _)| state.is_registered(*client_id));
            BTreeSet::from_iter(segments.map(|(client_id, segment)| (client_id, segment.segment_id)))
        };
        let mut segments = context.leadership.read_async(list_segments).await;
        let revoke_until_closed = async {
            while !segments.is_empty() {
                for &(client_id, SegmentId(id)) in &segments {
                    let message = ServerIntentMessage::RevokeSegments { end_id: SegmentId(id + 1) };
                    context.state.lock().send_message(client_id, message.into());
                }
                context.wait_for_intent_tick().await;
                segments = &segments & &context.leadership.read_async(list_segments).await;
            }
        };
        let limit = context.environment.settings.get_retry_base() / PUBLICATION_TIMEOUT_DIVISOR;
        timeout(limit, revoke_until_closed).await.ok();
    }

    /// For the rest of this term, a seal may rely on one store that has started up to now. The cluster must have
    /// `Version::CONFIRMED_DISKS`.
    pub async fn confirm_disks(&self) {
        let map_epoch = self.context.leadership.read_async(|state| state.cluster_map().epoch).await;
        tracing::warn!(map_epoch, "an administrator has confirmed the disks of the running stores");
        self.context.intents.blocks.confirm_disks(map_epoch);
    }

    /// Calls `try_read` until it succeeds. From its first failure on, every segment is revoked and none is opened.
    pub async fn retry_without_intent_logs<T>(&self, mut try_read: impl FnMut() -> Option<T>) -> T {
        if let Some(output) = try_read() {
            return output;
        }
        let count = &self.context.intents.waiting_view_count;
        count.fetch_add(1, Ordering::SeqCst);
        let _decrement = scopeguard::guard((), |()| _ = count.fetch_sub(1, Ordering::SeqCst));
        loop {
            self.context.wait_for_intent_tick().await;
            if let Some(output) = try_read() {
                return output;
            }
        }
    }

    /// Lists the logs that have a stale segment or whose seal has failed, the latter first.
    pub fn list_pending_intent_logs(&self, state: &ClusterState) -> Vec<PendingIntentLog> {
        let seal_errors = self.context.intents.seal_errors.lock();
        let stale_ids =
            state.iterate_intent_segments().filter(|(_, segment)| state.is_intent_segment_stale(segment));
        let stale_ids = BTreeSet::from_iter(
            stale_ids.map(|(client_id, _)| client_id).filter(|id| !seal_errors.contains_key(id)),
        );
        let client_ids = seal_errors.keys().copied().chain(stale_ids);
        let logs = client_ids.take(MAX_PENDING_INTENT_LOGS).map(|client_id| PendingIntentLog {
            client_id,
            client_name: state
                .get_clients()
                .filter(|(id, _)| *id == client_id)
                .map(|(_, name)| name)
                .collect(),
            stores: state
                .get_intent_log(client_id)
                .segments
                .into_iter()
                .flat_map(|segment| segment.stores)
                .collect(),
            seal_error: seal_errors.get(&client_id).cloned(),
        });
        logs.collect()
    }
}
