//! File sizes that a kernel uses without asking its client. See `journal/kernel-file-size.md`.
//!
//! A client **watches** an inode that its kernel has open for reading, and tells the leader so before it releases the
//! lock. The next exclusive grant lists the inode. Its holder then **announces** each new size, and the operation
//! returns only when every watcher has updated its kernel's copy. The writer's own kernel has that size only when the write
//! returns, so a release first raises it, if the inode is watched there too.

use logmerge_format::{FixedValue, InodeNumber, InodeValue, Key, KeyRange};
use logmerge_rpc::messages::{ClientSizeMessage, RequestId, ServerSizeMessage};
use tokio::sync::oneshot;

use crate::client::Shared;
use crate::items::Changes;
use crate::state::State;
use crate::stream::PendingRequest;
use crate::{Client, Operation};

/// The kernel's copies of the sizes of [watched](Operation::add_size_watcher) inodes. Called under the client's mutex.
pub trait SizeCache: Send + Sync {
    /// Receives the sizes of `inode` in the order in which it had them, and `None` when its watch ends.
    fn record_size(&self, inode: InodeNumber, size_bytes: Option<u64>);

    /// Starts to give the kernel the last recorded size.
    fn update_size(&self, inode: InodeNumber, mode: SizeUpdateMode) -> SizeUpdate;
}

/// Completes when the kernel has a size.
pub type SizeUpdate = futures::future::BoxFuture<'static, ()>;

/// What a [`SizeUpdate`] does about a copy that is too large.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeUpdateMode {
    /// Nothing, since a release waits for the update.
    RaiseOnly,
    /// Corrects it, and may lock the inode for that.
    WithLock,
    /// Corrects it without the lock, whose holder waits for the update. Follows an unfinished update `WithLock`.
    WithoutLock,
}

/// An inode that this client watches.
#[derive(Default)]
pub(crate) struct SizeWatch {
    handle_count: u32,
    /// Whether the leader lists the watch.
    is_reported: bool,
    /// Whether this client has extended the file since its last release.
    is_extended: bool,
    /// The start of the running raise for which a release waits.
    raise_tick: Option<u64>,
}

/// An exclusively locked inode that other clients watch.
pub(crate) struct RemoteWatch {
    /// Whether a watcher may have an earlier size.
    is_pending: bool,
    /// The tick of the grant or of the last announcement.
    change_tick: u64,
}

pub(crate) struct SizeChange {
    inode: InodeNumber,
    size_bytes: u64,
    is_extension: bool,
    /// Set if the size is to be announced.
    reply: Option<oneshot::Sender<()>>,
}

pub(crate) struct SizeAnnouncement {
    inode: InodeNumber,
    reply: oneshot::Sender<()>,
}

/// An update that the [`SizeCache`] has started.
pub(crate) struct PendingSizeUpdate {
    /// `None` if a release waits for it.
    announcement_id: Option<u64>,
    inode: InodeNumber,
    received_tick: u64,
    update: Option<SizeUpdate>,
}

impl Operation<'_> {
    /// `inode` must be open and locked. Takes effect at once, so call it last, in an operation that writes nothing.
    pub fn add_size_watcher(&mut self, inode: InodeNumber, size_bytes: u64) -> Result<(), crate::Blocked> {
        self.get_exclusive_state()?.size_watches.entry(inode).or_default().handle_count += 1;
        self.record_size(inode, size_bytes);
        Ok(())
    }

    /// Called with each size that is read.
    pub fn record_size(&self, inode: InodeNumber, size_bytes: u64) {
        self.state.record_size(inode, size_bytes);
    }

    /// Announces `size_bytes` if the operation succeeds and a watcher may have another size. `inode` must be locked
    /// exclusively. If the result fails, another operation must repeat the call, without `old_bytes`.
    pub fn announce_size(
        &mut self,
        inode: InodeNumber,
        old_bytes: Option<u64>,
        size_bytes: u64,
    ) -> Option<oneshot::Receiver<()>> {
        if !self.state.watched_elsewhere.contains_key(&inode) && !self.state.size_watches.contains_key(&inode)
        {
            return None;
        }
        let watch = self.get_exclusive_state().ok()?.watched_elsewhere.get(&inode);
        // A writeback changes no size, and must not wait for another client.
        let is_announced = watch.is_some_and(|watch| watch.is_pending || old_bytes != Some(size_bytes))
            && !self.is_writeback;
        let (reply, receiver) = is_announced.then(oneshot::channel).unzip();
        let is_extension = old_bytes.is_some_and(|old_bytes| old_bytes < size_bytes);
        self.size_change = Some(SizeChange { inode, size_bytes, is_extension, reply });
        receiver
    }
}

impl Client {
    pub fn set_size_cache(&self, cache: Box<dyn SizeCache>) {
        self.shared.state.lock().size_cache = Some(cache);
    }

    pub fn remove_size_watcher(&self, inode: InodeNumber) {
        let mut state = self.shared.state.lock();
        let Some(mut watch) = state.size_watches.remove(&inode) else { return };
        watch.handle_count -= 1;
        if watch.handle_count > 0 {
            state.size_watches.insert(inode, watch);
            return;
        }
        state.size_cache.as_ref().inspect(|cache| cache.record_size(inode, None));
        if watch.is_reported {
            state.queue_message(&ClientSizeMessage::UnwatchSize(inode).into(), true);
        }
    }

    /// Makes the watchers of `inode` answer this client's running announcements without the lock.
    pub fn report_blocked_release(&self, inode: InodeNumber) {
        self.shared.state.lock().send(ClientSizeMessage::ReleaseBlocked(inode));
    }
}

impl State {
    pub fn apply_size_message(&mut self, message: ServerSizeMessage) {
        match message {
            ServerSizeMessage::UpdateSize { announcement_id, inode, size_bytes } => {
                self.start_size_update(announcement_id, inode, size_bytes);
            }
            ServerSizeMessage::UpdateSizeWithoutLock { announcement_id, inode } => {
                self.queue_size_update(Some(announcement_id), inode, crate::SizeUpdateMode::WithoutLock);
            }
            ServerSizeMessage::SizeAnnounced { request_id, is_watched } => {
                if let Some(PendingRequest::SizeAnnouncement(announcement)) = self.remove_request(request_id)
                {
                    self.finish_size_announcement(request_id, announcement, is_watched);
                }
            }
        }
    }

    fn record_size(&self, inode: InodeNumber, size_bytes: u64) {
        if let Some(cache) = self.size_cache.as_ref().filter(|_| self.size_watches.contains_key(&inode)) {
            cache.record_size(inode, Some(size_bytes));
        }
    }

    /// Called before the release of `open_inodes`.
    pub fn report_size_watches(&mut self, open_inodes: &[InodeNumber]) {
        for inode in open_inodes {
            if let Some(watch) = self.size_watches.get_mut(inode)
                && !std::mem::replace(&mut watch.is_reported, true)
            {
                self.queue_message(&ClientSizeMessage::WatchSize(*inode).into(), true);
            }
        }
    }

    /// The value of `ClientReport::watched_inodes`.
    pub fn report_all_size_watches(&mut self) -> Vec<InodeNumber> {
        self.size_watches.values_mut().for_each(|watch| watch.is_reported = true);
        self.size_watches.keys().copied().collect()
    }

    pub fn add_remote_watches(&mut self, watched_elsewhere: Vec<(InodeNumber, bool)>) {
        for (inode, is_pending) in watched_elsewhere {
            let is_pending = is_pending || self.watched_elsewhere.contains_key(&inode);
            self.watched_elsewhere.insert(inode, RemoteWatch { is_pending, change_tick: self.tick });
        }
    }

    pub fn apply_size_change(&mut self, SizeChange { inode, size_bytes, is_extension, reply }: SizeChange) {
        self.size_watches.entry(inode).and_modify(|watch| watch.is_extended |= is_extension);
        self.record_size(inode, size_bytes);
        let Some(reply) = reply else { return };
        self.watched_elsewhere.insert(inode, RemoteWatch { is_pending: true, change_tick: self.tick });
        self.metrics.size_announcements.inc();
        let request = PendingRequest::SizeAnnouncement(SizeAnnouncement { inode, reply });
        self.send_request(request, |request_id| ClientSizeMessage::AnnounceSize {
            request_id,
            inode,
            size_bytes,
        });
    }

    pub fn finish_size_announcement(
        &mut self,
        request_id: RequestId,
        SizeAnnouncement { inode, reply }: SizeAnnouncement,
        is_watched: bool,
    ) {
        // A request id is a tick. An answer says nothing about a later size, or about the watchers of a later grant.
        match self.watched_elsewhere.get_mut(&inode).filter(|watch| watch.change_tick < request_id) {
            Some(watch) if is_watched => watch.is_pending = false,
            Some(_) => drop(self.watched_elsewhere.remove(&inode)),
            None => {}
        }
        reply.send(()).ok();
    }

    pub fn start_size_update(&mut self, announcement_id: u64, inode: InodeNumber, announced_bytes: u64) {
        // An announcement that is repeated on a new stream can be older than the locked inode.
        let key = Key::for_inode(inode);
        let value =
            self.locks.get_mode(&key).and_then(|_| self.items.get(&Changes::new(), &key, self.tick)?);
        let value = value.and_then(|value| InodeValue::decode(&value.bytes).ok());
        self.record_size(inode, value.map_or(announced_bytes, |value| value.size_bytes));
        self.queue_size_update(Some(announcement_id), inode, SizeUpdateMode::WithLock);
    }

    /// Raises the kernel's size of each watched inode in `range` that this client has extended. Returns whether a raise is running.
    pub fn raise_extended_sizes(&mut self, range: &KeyRange) -> bool {
        let mut is_running = false;
        let watched_inodes =
            self.open_inodes.iter_locked(range).filter(|inode| self.size_watches.contains_key(inode));
        for inode in Vec::from_iter(watched_inodes) {
            let is_extended =
                self.size_watches.get_mut(&inode).is_some_and(|watch| std::mem::take(&mut watch.is_extended));
            let raise_tick =
                is_extended.then(|| self.queue_size_update(None, inode, SizeUpdateMode::RaiseOnly));
            if let Some(watch) = self.size_watches.get_mut(&inode) {
                watch.raise_tick = raise_tick.or(watch.raise_tick);
                is_running |= watch.raise_tick.is_some();
            }
        }
        is_running
    }

    /// Returns the tick of the update.
    pub fn queue_size_update(
        &mut self,
        announcement_id: Option<u64>,
        inode: InodeNumber,
        mode: SizeUpdateMode,
    ) -> u64 {
        let update = self.size_cache.as_ref().map(|cache| cache.update_size(inode, mode));
        let received_tick = self.advance_tick();
        let pending = PendingSizeUpdate { announcement_id, inode, received_tick, update };
        self.signals.invalidations.send(crate::listener::Invalidation::Size(pending)).ok();
        received_tick
    }
}

impl Shared {
    pub async fn finish_size_update(
        &self,
        PendingSizeUpdate { announcement_id, inode, received_tick, update }: PendingSizeUpdate,
    ) {
        futures::future::OptionFuture::from(update).await;
        let mut state = self.state.lock();
        let Some(announcement_id) = announcement_id else {
            if let Some(watch) = state.size_watches.get_mut(&inode) {
                watch.raise_tick.take_if(|tick| *tick == received_tick);
            }
            state.answer_revocations();
            return state.signals.state_changed.notify_waiters();
        };
        if state.stream.as_ref().is_some_and(|stream| stream.opened_tick < received_tick) {
            state.send(ClientSizeMessage::SizeUpdated { announcement_id });
        }
    }
}
