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

use logmerge_format::{Item, Key, KeyRange};
use logmerge_rpc::Sender;
use logmerge_rpc::messages::{
    ClientHostMessage, ClientLockMessage, ClientShardMessage, HostId, RequestId, ShardId, ShardMap,
    StreamStart, View,
};
use logmerge_runtime::HashMap;
use tokio::sync::{Notify, oneshot};

use self::hosts::Host;
pub(crate) use self::lock_requests::GrantedPart;
use self::lock_requests::{LockWait, WaitId};
use self::recent_commits::RecentCommits;
use self::routing::DirectoryNotices;
use crate::delivery::{Delivery, queue_or_close};

/// A shard ends a stream that has more requests outstanding.
const MAX_OUTSTANDING_REQUESTS: usize = 4096;

/// A reply channel closes when its stream ends. The requester then sends the request again.
pub(crate) enum ShardRequest {
    Locks(WaitId),
    View(oneshot::Sender<Box<View>>),
    OpenElsewhere(oneshot::Sender<bool>),
    FencedLocks(oneshot::Sender<bool>),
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
        view.applied_index >= self.recent_commits.raise_index(view.applied_index, range)
    }

    /// The index that a host must reach before it handles `message`. All later messages to that host wait meanwhile.
    fn choose_raft_index(&self, message: &ClientShardMessage) -> u64 {
        let ClientShardMessage::Lock(message) = message else { return 0 };
        match message {
            ClientLockMessage::Release(release) => release
                .ranges
                .iter()
                .fold(0, |index, (range, _)| self.recent_commits.raise_index(index, range)),
            // `has_own_commits` checks the view of each grant.
            ClientLockMessage::RequestLocks { .. }
            | ClientLockMessage::ReclaimLocks(_)
            | ClientLockMessage::CloseInodes(_)
            | ClientLockMessage::AnnounceClose
            | ClientLockMessage::WriterProbed { .. } => 0,
            _ => self.raft_index,
        }
    }

    /// A message that cannot be sent is dropped: its stream has ended, and the next report supersedes it.
    fn queue_message(&self, shard_id: ShardId, message: impl Into<ClientShardMessage>, delivery: Delivery) {
        if let Some(ShardStream { sender, .. }) = self.streams.get(&shard_id) {
            let message = message.into();
            let message =
                ClientHostMessage::Shard { shard_id, raft_index: self.choose_raft_index(&message), message };
            queue_or_close(sender, &message, delivery);
        }
    }

    pub fn get_maintenance_signal(&self) -> Arc<Notify> {
        self.maintenance_due.clone()
    }

    pub fn map(&self) -> &Arc<ShardMap> {
        &self.map
    }

    pub fn find_shard(&self, key: &Key) -> ShardId {
        self.map.find_shard(key)
    }

    /// Call `close_streams` first, for the shards that `map` lacks.
    pub fn set_map(&mut self, map: Arc<ShardMap>) {
        self.observe_raft_index(map.raft_index);
        self.hosts.retain(|host_id, _| map.shards.iter().any(|shard| shard.host.id == *host_id));
        for shard in &map.shards {
            self.hosts.entry(shard.host.id).or_insert_with(|| Host::new(shard.host.clone()));
        }
        self.map = map;
        self.maintenance_due.notify_one();
    }

    pub fn has_stream(&self, shard_id: ShardId) -> bool {
        self.streams.contains_key(&shard_id)
    }

    /// Whether the shard has no stream, and its host is connected.
    pub fn needs_stream(&self, shard_id: ShardId, host_id: HostId) -> bool {
        !self.has_stream(shard_id) && self.hosts[&host_id].get_sender().is_some()
    }

    pub fn open_stream(&mut self, shard_id: ShardId, host_id: HostId, start: Box<StreamStart>) {
        let sender = self.hosts[&host_id].get_sender().expect("the host is connected");
        let message = ClientHostMessage::Open { shard_id, raft_index: self.raft_index, start };
        queue_or_close(&sender, &message, Delivery::Immediate);
        let stream = ShardStream {
            host_id,
            sender,
            requests: HashMap::default(),
            grant_count: 0,
            reported_grant_count: 0,
        };
        self.streams.insert(shard_id, stream);
    }

    /// Resumes the operations that wait for the closed streams, and returns their shards.
    pub fn close_streams(&mut self, is_closed: impl Fn(ShardId, HostId) -> bool) -> Vec<ShardId> {
        let mut shard_ids = Vec::new();
        for (shard_id, _) in
            self.streams.extract_if(.., |shard_id, stream| is_closed(*shard_id, stream.host_id))
        {
            self.lock_waits.retain(|_, wait| !wait.awaits_shard(shard_id));
            shard_ids.push(shard_id);
        }
        shard_ids
    }

    /// The stream to `shard_id` is open.
    pub fn send_request(
        &mut self,
        shard_id: ShardId,
        request_id: RequestId,
        request: ShardRequest,
        message: ClientLockMessage,
    ) {
        self.streams.get_mut(&shard_id).expect("the stream is open").requests.insert(request_id, request);
        self.queue_message(shard_id, message, Delivery::Immediate);
    }

    pub fn remove_request(&mut self, shard_id: ShardId, request_id: RequestId) -> Option<ShardRequest> {
        self.streams.get_mut(&shard_id)?.requests.remove(&request_id)
    }

    pub fn accepts_request(&self, shard_id: ShardId) -> bool {
        self.streams.get(&shard_id).is_some_and(|stream| stream.requests.len() < MAX_OUTSTANDING_REQUESTS)
    }
}
