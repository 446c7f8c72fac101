//! The lock state of one client's stream that belongs to no partition.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use logmerge_format::{ClientId, InodeGroup, Key, KeyRange};
use logmerge_rpc::messages::{Grant, ServerLockMessage, ServerShardMessage};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::mpsc::{UnboundedSender, WeakUnboundedSender};

#[derive(Default)]
struct GrantHistory {
    grant_count: u64,
    /// The ranges of the grants that no release has counted yet, each with its 1-based position on the stream.
    recent_grants: VecDeque<(u64, KeyRange)>,
}

pub(crate) struct LockStream {
    pub client_id: ClientId,
    /// Weak, since the shard ends a stream by dropping its sender.
    outgoing: WeakUnboundedSender<ServerShardMessage>,
    is_closed: AtomicBool,
    /// The client has sent `AnnounceClose`.
    pub is_unregistering: AtomicBool,
    pub(super) waiter_count: AtomicUsize,
    /// No other mutex is locked under this one.
    history: Mutex<GrantHistory>,
}

impl LockStream {
    pub fn new(client_id: ClientId, outgoing: &UnboundedSender<ServerShardMessage>) -> Self {
        Self {
            client_id,
            outgoing: outgoing.downgrade(),
            is_closed: AtomicBool::new(false),
            is_unregistering: AtomicBool::new(false),
            waiter_count: AtomicUsize::new(0),
            history: Mutex::default(),
        }
    }

    /// From now on, a message or request of this stream that locks a partition changes nothing in it.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    pub fn count_waiters(&self) -> usize {
        self.waiter_count.load(Ordering::Relaxed)
    }

    /// Drops `message` if the stream has ended.
    pub fn send_message(&self, message: impl Into<ServerShardMessage>) {
        #[cfg(test)]
        super::tests::inject_delay();
        if let Some(outgoing) = self.outgoing.upgrade() {
            let _ = outgoing.send(message.into());
        }
    }

    /// Numbers and sends `grant` in one step, so that the numbers are in stream order. The caller has locked the
    /// partitions of `ranges` since it added them to the client's locks.
    pub fn send_grant(&self, grant: Box<Grant>, ranges: impl IntoIterator<Item = KeyRange>) {
        let history = &mut *self.history.lock();
        history.grant_count += 1;
        for range in ranges {
            history.recent_grants.push_back((history.grant_count, range));
        }
        self.send_message(ServerLockMessage::Grant(grant));
    }

    /// Forgets the first `grant_count` grants.
    pub(super) fn confirm_grants(&self, grant_count: u64) {
        let grants = &mut self.history.lock().recent_grants;
        while grants.pop_front_if(|grant| grant.0 <= grant_count).is_some() {}
    }

    /// Whether a grant whose position is in `numbers` overlaps `range`, and is not confirmed.
    pub fn has_unconfirmed_grant(&self, range: &KeyRange, numbers: &RangeInclusive<u64>) -> bool {
        let grants = &self.history.lock().recent_grants;
        let first_index = grants.partition_point(|grant| grant.0 < *numbers.start());
        let mut selected = grants.range(first_index..).take_while(|grant| grant.0 <= *numbers.end());
        selected.any(|grant| grant.1.overlaps(range))
    }

    /// The keys of `group` in the grants that are not confirmed.
    pub(super) fn get_keys_in_transit(&self, group: InodeGroup) -> RangeSet<Key> {
        let history = self.history.lock();
        let grants = history.recent_grants.iter().filter(|grant| grant.1.start.group() == group);
        grants.map(|grant| grant.1.to_std_range()).collect()
    }
}
