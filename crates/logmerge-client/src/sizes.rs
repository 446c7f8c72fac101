//! File sizes that a kernel uses without asking its client. See `journal/kernel-file-size.md`.
//!
//! A client **watches** an inode that its kernel has open for reading, and tells the leader so before it releases the
//! lock. The next exclusive grant lists the inode. Its holder then **announces** each larger size, and the operation
//! returns only when every watcher has raised its kernel's copy. The writer's own kernel has that size only when the write
//! returns, so a release first raises it, if the inode is watched there too.

use logmerge_format::{FixedValue, InodeNumber, InodeValue, Key, KeyRange};
use logmerge_rpc::messages::{ClientMessage, RequestId};
use tokio::sync::oneshot;

use crate::client::Shared;
use crate::items::Changes;
use crate::listener::SizeRaise;
use crate::state::State;
use crate::stream::PendingRequest;
use crate::{Client, Operation};

/// An inode that this client watches.
#[derive(Default)]
pub(crate) struct SizeWatch {
    handle_count: u32,
    /// The tick of the last release or report, while the leader lists the watch.
    reported_tick: Option<u64>,
    /// The size, if this client has extended the file since its last release.
    extended_bytes: Option<u64>,
    /// The start of the running raise for which a release waits.
    raise_tick: Option<u64>,
}

/// An exclusively locked inode that other clients watch.
pub(crate) struct RemoteWatch {
    /// The size that every watcher has. `None` is the size at the grant.
    announced_bytes: Option<u64>,
    grant_tick: u64,
}

pub(crate) struct SizeAnnouncement {
    inode: InodeNumber,
    size_bytes: u64,
    reply: oneshot::Sender<()>,
}

/// A raise that the listener has started.
pub(crate) struct PendingSizeRaise {
    /// `None` if a release waits for it.
    announcement_id: Option<u64>,
    inode: InodeNumber,
    received_tick: u64,
    raise: SizeRaise,
}

impl Operation<'_> {
    /// `inode` must be open and locked. Takes effect at once, so call it last, in an operation that writes nothing.
    pub fn add_size_watcher(&mut self, inode: InodeNumber) {
        self.state.size_watches.entry(inode).or_default().handle_count += 1;
    }

    /// Announces `size_bytes` if the operation succeeds and a watcher may have a smaller size. `inode` must be locked
    /// exclusively. If the result fails, another operation must repeat the call, with an `old_bytes` of 0.
    pub fn announce_size(
        &mut self,
        inode: InodeNumber,
        old_bytes: u64,
        size_bytes: u64,
    ) -> Option<oneshot::Receiver<()>> {
        if size_bytes != old_bytes
            && let Some(watch) = self.state.size_watches.get_mut(&inode)
            && (size_bytes > old_bytes || watch.extended_bytes.is_some())
        {
            watch.extended_bytes = Some(size_bytes);
        }
        let watch = self.state.watched_elsewhere.get_mut(&inode)?;
        // A writeback extends nothing, and must not wait for another client.
        if size_bytes <= old_bytes.min(*watch.announced_bytes.get_or_insert(old_bytes)) || self.is_writeback {
            return None;
        }
        let (reply, receiver) = oneshot::channel();
        self.size_announcement = Some(SizeAnnouncement { inode, size_bytes, reply });
        Some(receiver)
    }
}

impl Client {
    pub fn remove_size_watcher(&self, inode: InodeNumber) {
        let mut state = self.shared.state.lock();
        let Some(mut watch) = state.size_watches.remove(&inode) else { return };
        watch.handle_count -= 1;
        if watch.handle_count > 0 {
            state.size_watches.insert(inode, watch);
        } else if watch.reported_tick.is_some() {
            state.queue_message(&ClientMessage::UnwatchSize(inode), true);
        }
    }
}

impl State {
    /// Called before the release of `open_inodes`.
    pub fn report_size_watches(&mut self, open_inodes: &[InodeNumber]) {
        for inode in open_inodes {
            let tick = self.advance_tick();
            if self
                .size_watches
                .get_mut(inode)
                .is_some_and(|watch| watch.reported_tick.replace(tick).is_none())
            {
                self.queue_message(&ClientMessage::WatchSize(*inode), true);
            }
        }
    }

    /// The value of `ClientReport::watched_inodes`.
    pub fn report_all_size_watches(&mut self) -> Vec<InodeNumber> {
        let tick = self.advance_tick();
        self.size_watches.values_mut().for_each(|watch| watch.reported_tick = Some(tick));
        self.size_watches.keys().copied().collect()
    }

    pub fn add_remote_watches(&mut self, watched_elsewhere: Vec<(InodeNumber, bool)>) {
        for (inode, is_pending) in watched_elsewhere {
            let announced_bytes = (is_pending || self.watched_elsewhere.contains_key(&inode)).then_some(0);
            self.watched_elsewhere.insert(inode, RemoteWatch { announced_bytes, grant_tick: self.tick });
        }
    }

    pub fn send_size_announcement(&mut self, announcement: SizeAnnouncement) {
        let SizeAnnouncement { inode, size_bytes, .. } = announcement;
        self.metrics.size_announcements.inc();
        self.send_request(PendingRequest::SizeAnnouncement(announcement), |request_id| {
            ClientMessage::AnnounceSize { request_id, inode, size_bytes }
        });
    }

    pub fn finish_size_announcement(
        &mut self,
        request_id: RequestId,
        announcement: SizeAnnouncement,
        is_watched: bool,
    ) {
        let SizeAnnouncement { inode, size_bytes, reply } = announcement;
        // A request id is a tick. An answer says nothing about the watchers of a later grant.
        match self.watched_elsewhere.get_mut(&inode).filter(|watch| watch.grant_tick < request_id) {
            Some(watch) if is_watched => watch.announced_bytes = watch.announced_bytes.max(Some(size_bytes)),
            Some(_) => drop(self.watched_elsewhere.remove(&inode)),
            None => {}
        }
        reply.send(()).ok();
    }

    pub fn start_size_raise(&mut self, announcement_id: u64, inode: InodeNumber, announced_bytes: u64) {
        if self.queue_size_raise(Some(announcement_id), inode, announced_bytes).is_none() {
            self.send(&ClientMessage::SizeRaised { announcement_id });
        }
    }

    /// Raises the kernel's size of each watched inode in `range` that this client has extended. Returns whether a raise is running.
    pub fn raise_extended_sizes(&mut self, range: &KeyRange) -> bool {
        let mut is_running = false;
        let watched_inodes =
            self.open_inodes.iter_locked(range).filter(|inode| self.size_watches.contains_key(inode));
        for inode in Vec::from_iter(watched_inodes) {
            let size_bytes = self.size_watches.get_mut(&inode).and_then(|watch| watch.extended_bytes.take());
            let raise_tick = size_bytes.and_then(|size_bytes| self.queue_size_raise(None, inode, size_bytes));
            if let Some(watch) = self.size_watches.get_mut(&inode) {
                watch.raise_tick = raise_tick.or(watch.raise_tick);
                is_running |= watch.raise_tick.is_some();
            }
        }
        is_running
    }

    /// Returns the tick of the raise, or `None` if there is no listener.
    fn queue_size_raise(
        &mut self,
        announcement_id: Option<u64>,
        inode: InodeNumber,
        announced_bytes: u64,
    ) -> Option<u64> {
        let listener = self.listener.as_ref()?.upgrade()?;
        // An announcement that is repeated on a new stream can be older than the locked inode.
        let key = Key::for_inode(inode);
        let value =
            self.locks.get_mode(&key).and_then(|_| self.items.get(&Changes::new(), &key, self.tick)?);
        let value = value.and_then(|value| InodeValue::decode(&value.bytes).ok());
        let raise = listener.raise_size(inode, value.map_or(announced_bytes, |value| value.size_bytes));
        let received_tick = self.advance_tick();
        let pending = PendingSizeRaise { announcement_id, inode, received_tick, raise };
        self.signals.invalidations.send(crate::listener::Invalidation::Size(pending)).ok();
        Some(received_tick)
    }
}

impl Shared {
    pub async fn finish_size_raise(
        &self,
        PendingSizeRaise { announcement_id, inode, received_tick, raise }: PendingSizeRaise,
    ) {
        let is_unbounded = raise.await;
        let mut state = self.state.lock();
        if is_unbounded
            && let Some(watch) = state.size_watches.get_mut(&inode)
            && watch.reported_tick.take_if(|tick| *tick < received_tick).is_some()
        {
            state.queue_message(&ClientMessage::UnwatchSize(inode), true);
        }
        let Some(announcement_id) = announcement_id else {
            if let Some(watch) = state.size_watches.get_mut(&inode) {
                watch.raise_tick.take_if(|tick| *tick == received_tick);
            }
            state.answer_revocations();
            return state.signals.state_changed.notify_waiters();
        };
        if state.stream.as_ref().is_some_and(|stream| stream.opened_tick < received_tick) {
            state.send(&ClientMessage::SizeRaised { announcement_id });
        }
    }
}
