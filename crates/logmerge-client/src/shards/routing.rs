//! Sends each part of a message to the shard of its keys.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_format::{HybridTime, InodeNumber, Item, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::{
    ClientChangeMessage, ClientLockMessage, ClientShardMessage, LockMode, Release, ShardId, Transfer,
    UsedInodes,
};
use logmerge_runtime::{HashMap, HashSet, Settings};

use super::Shards;
use crate::delivery::Delivery;
use crate::locks::LockCache;

/// A shard remembers each grant until a release counts it. This many cause an empty release.
const MAX_UNREPORTED_GRANTS: u64 = 32;

/// Limits the `DirectoryCommitted` messages.
#[derive(Default)]
pub(super) struct DirectoryNotices {
    /// The directories whose shards have recently heard of a commit, which keeps them contended.
    notified: HashSet<InodeNumber>,
    /// The ctime of this client's last change to each shared directory of its recent commits.
    committed_ctimes: HashMap<InodeNumber, HybridTime>,
    reset_time: Duration,
}

impl Shards {
    /// Sends each shard one message with its `parts`.
    fn queue_parts<Part, Message: Into<ClientShardMessage>>(
        &self,
        parts: impl IntoIterator<Item = (ShardId, Part)>,
        create_message: impl Fn(Vec<Part>) -> Message,
        delivery: Delivery,
    ) {
        let mut by_shard = BTreeMap::<ShardId, Vec<Part>>::new();
        parts.into_iter().for_each(|(shard_id, part)| by_shard.entry(shard_id).or_default().push(part));
        for (shard_id, parts) in by_shard {
            self.queue_message(shard_id, create_message(parts), delivery);
        }
    }

    fn split_uses<'a>(&'a self, uses: &'a [UsedInodes]) -> impl Iterator<Item = (ShardId, UsedInodes)> {
        uses.iter().flat_map(|inodes| {
            Vec::from_iter(self.map.split_range(&inodes.to_lock_range()).map(|part| (part.0, *inodes)))
        })
    }

    /// Sends `message` to the shard of `key`.
    pub fn send_to_shard(&self, key: &Key, message: ClientLockMessage) {
        self.queue_message(self.map.find_shard(key), message, Delivery::Immediate);
    }

    pub fn announce_close(&self) {
        for shard in &self.map.shards {
            self.queue_message(shard.id, ClientLockMessage::AnnounceClose, Delivery::Immediate);
        }
    }

    pub fn queue_change_message(&self, message: ClientChangeMessage, delivery: Delivery) {
        use ClientChangeMessage::{EndUses, StartUses};

        match &message {
            StartUses(uses) => self.queue_parts(self.split_uses(uses), StartUses, delivery),
            EndUses(uses) => self.queue_parts(self.split_uses(uses), EndUses, delivery),
            _ => {
                let key = Key::for_inode(message.get_inode().expect("the other messages have one inode"));
                self.queue_message(self.map.find_shard(&key), message, delivery);
            }
        }
    }

    /// The message is deferred.
    pub fn reclaim_locks(&self, ranges: &[KeyRange]) {
        let parts = ranges.iter().flat_map(|range| self.map.split_range(range));
        self.queue_parts(parts, ClientLockMessage::ReclaimLocks, Delivery::Deferred);
    }

    /// Fills in `grant_count`. Only the part for `revoking_shard_id` answers the revocation, but all parts of an answer are sent
    /// at once, since its requester asks their shards next. A voluntary release is deferred.
    pub fn queue_release(&mut self, release: Release, revoking_shard_id: Option<ShardId>) {
        let Release {
            revocation_id,
            recipient,
            ranges,
            transfers,
            open_inodes,
            time,
            awaited_transaction,
            unpublished,
            grant_count: _,
        } = release;
        let (map, mut parts) = (&self.map, BTreeMap::<ShardId, Release>::new());
        parts.extend(
            revoking_shard_id.map(|shard_id| (shard_id, Release { revocation_id, ..Release::default() })),
        );
        for (range, retained) in &ranges {
            for (shard_id, range) in map.split_range(range) {
                parts.entry(shard_id).or_default().ranges.push((range, *retained));
            }
        }
        for (shard_id, range) in unpublished.iter().flat_map(|range| map.split_range(range)) {
            parts.entry(shard_id).or_default().unpublished.push(range);
        }
        for Transfer { range: whole_range, mode, mut contents } in transfers {
            for (shard_id, range) in map.split_range(&whole_range) {
                // Contents travel only with their own lock. Another shard would not learn of their next change.
                let contents = if range == whole_range { std::mem::take(&mut contents) } else { Vec::new() };
                parts.entry(shard_id).or_default().transfers.push(Transfer { range, mode, contents });
            }
        }
        for inode in open_inodes {
            parts.entry(map.find_shard(&Key::for_inode(inode))).or_default().open_inodes.push(inode);
        }
        for (shard_id, part) in parts {
            let Some(stream) = self.streams.get_mut(&shard_id) else { continue };
            stream.reported_grant_count = stream.grant_count;
            let part =
                Release { grant_count: stream.grant_count, recipient, time, awaited_transaction, ..part };
            let is_voluntary = revocation_id.is_none() && awaited_transaction == 0;
            let delivery = if is_voluntary { Delivery::Deferred } else { Delivery::Immediate };
            self.queue_message(shard_id, ClientLockMessage::Release(part), delivery);
        }
    }

    pub(super) fn report_grant_counts(&mut self) {
        let streams = self.streams.iter();
        let due = streams
            .filter(|(_, stream)| stream.grant_count >= stream.reported_grant_count + MAX_UNREPORTED_GRANTS);
        for shard_id in Vec::from_iter(due.map(|(shard_id, _)| *shard_id)) {
            self.queue_release(Release::default(), Some(shard_id));
        }
    }

    fn get_directory_notices(
        &mut self,
        now: Duration,
        latest_time: HybridTime,
        settings: &Settings,
    ) -> &mut DirectoryNotices {
        let notices = &mut self.directory_notices;
        if now >= notices.reset_time {
            notices.notified = HashSet::default();
            let window = settings.compute_lock_timeouts().writer_window;
            let window_start = latest_time.saturating_sub(window.as_nanos() as u64);
            notices.committed_ctimes.retain(|_, ctime| *ctime > window_start);
            notices.reset_time = now + settings.commit_interval / 2;
        }
        notices
    }

    pub fn get_committed_ctime(&self, directory: InodeNumber) -> Option<HybridTime> {
        self.directory_notices.committed_ctimes.get(&directory).copied()
    }

    /// Call it with the items of each commit record that is sent.
    pub fn notify_directory_shards(
        &mut self,
        items: &[Item],
        held: &LockCache,
        settings: &Settings,
        now: Duration,
        latest_time: HybridTime,
    ) {
        for Item { key, sequence, .. } in
            items.iter().filter(|item| item.key.kind() == Some(KeyKind::DirectoryTime))
        {
            let is_shared = held.get_mode(key) == Some(LockMode::ConcurrentWrite);
            let Some(directory) = key.parse_fields().filter(|_| is_shared).map(|fields| fields.inode) else {
                continue;
            };
            let notices = self.get_directory_notices(now, latest_time, settings);
            notices.committed_ctimes.insert(directory, *sequence);
            // A directory whose other names this client holds is not contended.
            let is_due = notices.notified.insert(directory)
                && held.get_mode(&Key::for_entry(directory, &[])) != Some(LockMode::Exclusive);
            let range = KeyRange::for_inodes(directory, directory);
            for (shard_id, _) in self.map.split_range(&range).filter(|_| is_due) {
                self.queue_message(
                    shard_id,
                    ClientShardMessage::DirectoryCommitted(directory),
                    Delivery::Deferred,
                );
            }
        }
    }
}
