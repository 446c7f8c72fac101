//! Opens and closes the streams to the shards, and dispatches their messages.

use std::sync::Arc;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::{
    ClientReport, HostId, RequestId, ServerShardMessage, ShardId, ShardKeys, ShardMap, StreamStart,
};

use super::State;
use crate::shards::ShardRequest;

impl State {
    pub(super) fn set_shard_map(&mut self, map: Arc<ShardMap>) {
        if map.raft_index > self.shards.map().raft_index {
            self.close_shard_streams(|shard_id, _| map.get_shard(shard_id).is_none());
            self.shards.set_map(map);
            self.open_shard_streams();
        }
    }

    /// Starts a stream to each shard that has none and whose host is connected.
    pub fn open_shard_streams(&mut self) {
        let (map, client_id) =
            (self.shards.map().clone(), self.session.client_id().expect("a map follows the registration"));
        for shard in &map.shards {
            if !self.shards.needs_stream(shard.id, shard.host.id) {
                continue;
            }
            let keys = map.get_keys(shard.id);
            let report = self.build_report(client_id, &keys);
            let start = Box::new(StreamStart { client_id, stream_number: self.advance_tick(), report });
            self.shards.open_stream(shard.id, shard.host.id, start);
            self.metrics.shard_streams.inc();
            self.get_use_protocol().repeat_change_requests(|inode| keys.contains_inode(inode));
            self.repeat_early_releases(&keys);
        }
        self.signals.state_changed.notify_waiters();
    }

    fn build_report(&mut self, client_id: ClientId, keys: &ShardKeys) -> ClientReport {
        let is_in_shard = |inode: &InodeNumber| keys.contains_inode(*inode);

        let report = ClientReport {
            open_inodes: self.process.open_inodes.to_vec().into_iter().filter(is_in_shard).collect(),

            used_inodes: self
                .inode_uses
                .list_used_inodes()
                .into_iter()
                .filter(|inodes| keys.clip_range(&inodes.to_lock_range()).is_some())
                .collect(),
            time: self.process.hybrid_clock.get_latest_time(),
            fenced_client_id: self.process.replay_gate.fenced_client_id(),
            ..self.locks.build_report(client_id, keys)
        };
        self.process.open_inodes.mark_reported(&report.open_inodes);
        report
    }

    pub fn close_shard_streams(&mut self, is_closed: impl Fn(ShardId, HostId) -> bool) {
        self.shards
            .close_streams(is_closed)
            .into_iter()
            .for_each(|shard_id| self.locks.discard_revocations(shard_id));
        self.answer_revocations();
        self.signals.state_changed.notify_waiters();
    }

    pub fn apply_shard_message(&mut self, shard_id: ShardId, message: ServerShardMessage) {
        // A shard that has left the map may still send grants. Its successor does not know of them.
        if self.shards.has_stream(shard_id) {
            match message {
                ServerShardMessage::Lock(message) => self.apply_lock_message(shard_id, message),
                ServerShardMessage::Change(message) => self.get_use_protocol().apply_message(message),
            }
        }
    }

    pub(super) fn remove_shard_request(
        &mut self,
        shard_id: ShardId,
        request_id: RequestId,
    ) -> Option<ShardRequest> {
        if !self.shards.accepts_request(shard_id) {
            self.signals.state_changed.notify_waiters();
        }
        self.shards.remove_request(shard_id, request_id)
    }
}
