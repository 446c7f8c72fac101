//! The client's streams to the lock shards.
//!
//! The client keeps a stream to every shard of its map, since a new shard waits for its report. Messages are sent and applied
//! under the state lock, so each shard sees the client's state changes in order. No order holds between two streams, or between
//! one of them and the session.

mod hosts;
mod lock_requests;
mod recent_commits;
mod routing;

use std::collections::BTreeMap;
use std::sync::Arc;

use logmerge_format::{InodeNumber, Item, Key, KeyRange};
use logmerge_rpc::Sender;
use logmerge_rpc::messages::{
    ClientHostMessage, ClientLockMessage, ClientReport, ClientShardMessage, HostId, RequestId,
    ServerShardMessage, ShardId, ShardKeys, ShardMap, StreamStart, View,
};
use logmerge_runtime::HashMap;
use tokio::sync::{Notify, oneshot};

use self::hosts::Host;
pub(crate) use self::hosts::maintain_connections;
pub(crate) use self::lock_requests::GrantedPart;
use self::lock_requests::{LockWait, WaitId};
use self::recent_commits::RecentCommits;
use self::routing::DirectoryNotices;
use crate::ClientError;
use crate::client::Shared;
use crate::state::State;

/// A shard ends a stream that has more requests outstanding.
const MAX_OUTSTANDING_REQUESTS: usize = 4096;

/// A reply channel closes when its stream ends. The requester then sends the request again.
pub(crate) enum ShardRequest {
    Locks(WaitId),
    View(oneshot::Sender<Box<View>>),
    OpenElsewhere(oneshot::Sender<bool>),
}

struct ShardStream {
    host_id: HostId,
    sender: Sender<ClientHostMessage>,
    requests: HashMap<RequestId, ShardRequest>,
    grant_count: u64,
    /// The `grant_count` of the last release.
    reported_grant_count: u64,
}

/// Belongs to one client id.
#[derive(Default)]
pub(crate) struct Shards {
    map: Arc<ShardMap>,
    /// The highest that the client has seen.
    raft_index: u64,
    recent_commits: RecentCommits,
    /// Those of the map.
    hosts: BTreeMap<HostId, Host>,
    /// One for each shard whose host is connected.
    streams: BTreeMap<ShardId, ShardStream>,
    lock_waits: HashMap<WaitId, LockWait>,
    directory_notices: DirectoryNotices,
    /// Wakes `maintain_connections` after a change of `hosts` or a new pin.
    maintenance_due: Arc<Notify>,
}

impl Shards {
    pub fn observe_raft_index(&mut self, raft_index: u64) {
        self.raft_index = self.raft_index.max(raft_index);
    }

    pub fn record_commit(&mut self, raft_index: u64, items: &[Item]) {
        self.recent_commits.add_commit(raft_index, items);
        self.observe_raft_index(raft_index);
    }

    /// Whether `view` satisfies I4 for the lock range `range`. A grant can arrive after the outcome of a later commit.
    pub fn has_own_commits(&self, view: &View, range: &KeyRange) -> bool {
        view.applied_index >= self.recent_commits.find_index(range)
    }

    /// The index that a host must reach before it handles `message`. All later messages to that host wait meanwhile.
    fn choose_raft_index(&self, message: &ClientShardMessage) -> u64 {
        let ClientShardMessage::Lock(message) = message else { return 0 };
        match message {
            ClientLockMessage::Release(release) => release
                .ranges
                .iter()
                .map(|(range, _)| self.recent_commits.find_index(range))
                .max()
                .unwrap_or(0),
            // `has_own_commits` checks the view of each grant.
            ClientLockMessage::RequestLocks { .. }
            | ClientLockMessage::ReclaimLocks(_)
            | ClientLockMessage::CloseInodes(_)
            | ClientLockMessage::WriterProbed { .. } => 0,
            _ => self.raft_index,
        }
    }

    /// A message that cannot be sent is dropped: its stream has ended, and the next report supersedes it.
    fn queue_message(&self, shard_id: ShardId, message: impl Into<ClientShardMessage>, is_deferred: bool) {
        if let Some(ShardStream { sender, .. }) = self.streams.get(&shard_id) {
            let message = message.into();
            let message =
                ClientHostMessage::Shard { shard_id, raft_index: self.choose_raft_index(&message), message };
            crate::session::stream::queue_or_close(sender, &message, is_deferred);
        }
    }

    fn accepts_request(&self, shard_id: ShardId) -> bool {
        self.streams.get(&shard_id).is_some_and(|stream| stream.requests.len() < MAX_OUTSTANDING_REQUESTS)
    }
}

impl State {
    pub fn set_shard_map(&mut self, map: Arc<ShardMap>) {
        if map.raft_index <= self.shards.map.raft_index {
            return;
        }
        self.close_shard_streams(|shard_id, _| map.get_shard(shard_id).is_none());
        let shards = &mut self.shards;
        shards.observe_raft_index(map.raft_index);
        shards.hosts.retain(|host_id, _| map.shards.iter().any(|shard| shard.host.id == *host_id));
        for shard in &map.shards {
            shards.hosts.entry(shard.host.id).or_insert_with(|| Host::new(shard.host.clone()));
        }
        shards.map = map;
        shards.maintenance_due.notify_one();
        self.open_shard_streams();
    }

    /// Starts a stream to each shard that has none and whose host is connected.
    fn open_shard_streams(&mut self) {
        let (map, client_id) =
            (self.shards.map.clone(), self.client_id.expect("a map follows the registration"));
        for shard in &map.shards {
            let Some(sender) = self.shards.hosts[&shard.host.id].get_sender() else { continue };
            if self.shards.streams.contains_key(&shard.id) {
                continue;
            }
            let keys = map.get_keys(shard.id);
            let report = self.build_report(&keys);
            let start = Box::new(StreamStart { client_id, stream_number: self.advance_tick(), report });
            let message =
                ClientHostMessage::Open { shard_id: shard.id, raft_index: self.shards.raft_index, start };
            crate::session::stream::queue_or_close(&sender, &message, false);
            let requests = HashMap::default();
            let stream = ShardStream {
                host_id: shard.host.id,
                sender,
                requests,
                grant_count: 0,
                reported_grant_count: 0,
            };
            self.shards.streams.insert(shard.id, stream);
            self.metrics.shard_streams.inc();
            self.repeat_change_requests(|inode| keys.contains_inode(inode));
            self.repeat_early_releases(&keys);
        }
        self.signals.state_changed.notify_waiters();
    }

    fn build_report(&mut self, keys: &ShardKeys) -> ClientReport {
        let is_in_shard = |inode: &InodeNumber| keys.contains_inode(*inode);

        let report = ClientReport {
            open_inodes: self.process.open_inodes.to_vec().into_iter().filter(is_in_shard).collect(),

            used_inodes: self
                .list_used_inodes()
                .into_iter()
                .filter(|inodes| keys.clip_range(&inodes.to_lock_range()).is_some())
                .collect(),
            time: self.process.hybrid_clock.get_latest_time(),
            ..self.locks.build_report(keys)
        };
        self.process.open_inodes.mark_reported(&report.open_inodes);
        report
    }

    fn close_shard_streams(&mut self, is_closed: impl Fn(ShardId, &ShardStream) -> bool) {
        let Shards { streams, lock_waits, .. } = &mut self.shards;
        for (shard_id, _) in streams.extract_if(.., |shard_id, stream| is_closed(*shard_id, stream)) {
            self.locks.discard_revocations(shard_id);
            lock_waits.retain(|_, wait| !wait.awaits_shard(shard_id));
        }
        self.answer_revocations();
        self.signals.state_changed.notify_waiters();
    }

    fn apply_shard_message(&mut self, shard_id: ShardId, message: ServerShardMessage) {
        // A shard that has left the map may still send grants. Its successor does not know of them.
        if self.shards.streams.contains_key(&shard_id) {
            match message {
                ServerShardMessage::Lock(message) => self.apply_lock_message(shard_id, message),
                ServerShardMessage::Change(message) => self.apply_change_message(message),
            }
        }
    }

    /// The stream to `shard_id` is open.
    fn send_shard_request(
        &mut self,
        shard_id: ShardId,
        request: ShardRequest,
        create_message: impl FnOnce(RequestId) -> ClientLockMessage,
    ) {
        let request_id = self.advance_tick();
        self.shards
            .streams
            .get_mut(&shard_id)
            .expect("the stream is open")
            .requests
            .insert(request_id, request);
        self.shards.queue_message(shard_id, create_message(request_id), false);
    }

    pub fn remove_shard_request(&mut self, shard_id: ShardId, request_id: RequestId) -> Option<ShardRequest> {
        let requests = &mut self.shards.streams.get_mut(&shard_id)?.requests;
        if requests.len() >= MAX_OUTSTANDING_REQUESTS {
            self.signals.state_changed.notify_waiters();
        }
        requests.remove(&request_id)
    }
}

impl Shared {
    /// Sends a request to the shard of `key`, on successive streams until it is answered.
    pub async fn call_shard<Reply>(
        &self,
        key: &Key,
        create_request: impl Fn(oneshot::Sender<Reply>) -> ShardRequest,
        create_message: impl Fn(RequestId) -> ClientLockMessage,
    ) -> Result<Reply, ClientError> {
        loop {
            let try_send = |state: &mut State| {
                let shard_id =
                    Some(state.shards.map.find_shard(key)).filter(|id| state.shards.accepts_request(*id))?;
                let (sender, receiver) = oneshot::channel();
                state.send_shard_request(shard_id, create_request(sender), &create_message);
                Some(receiver)
            };
            if let Ok(reply) = self.wait_until(try_send).await?.await {
                return Ok(reply);
            }
        }
    }
}
