//! Callbacks from the client to the file system layer.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use logmerge_format::InodeNumber;
use logmerge_rpc::messages::ClientAdvisoryMessage;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::client::Shared;

/// The client holds none of its mutexes during a call.
#[async_trait]
pub trait ClientListener: Send + Sync {
    /// Called before the locks on `inodes` are released or downgraded, for the inodes that have been passed to
    /// [`mark_pages_cached`](crate::Operation::mark_pages_cached) since their last invalidation started. Until it
    /// returns, operations on them still run, and what they write is committed before the release. Also called
    /// when the lease expires and after a fence; operations then wait for the session.
    async fn invalidate_inodes(&self, inodes: Vec<InodeNumber>);

    /// Called before any operation runs under the new client id. Every pending
    /// [`TransactionHandle`](crate::TransactionHandle) is already `Lost`.
    fn handle_fence(&self, lost_advisory_locks: Vec<crate::AdvisoryLock>);

    /// The leader asks this client to delete the orphans that nobody has open. Calls do not overlap.
    async fn sweep_orphans(&self);

    /// Returns when the advisory locks on `inodes` of every file that has been closed so far are released. Calls do
    /// not overlap.
    async fn finish_closes(&self, _inodes: Vec<InodeNumber>) {}

    /// Calls can overlap.
    async fn handle_inode_event(&self, _event: crate::InodeEvent) {}
}

pub(crate) enum Invalidation {
    Pages(Vec<InodeNumber>),
    Size(crate::sizes::PendingSizeUpdate),
}

impl Shared {
    pub fn get_listener(&self) -> Option<Arc<dyn ClientListener>> {
        self.state.read().listener.as_ref()?.upgrade()
    }

    async fn run_invalidation(&self, invalidation: Invalidation) {
        let inodes = match invalidation {
            Invalidation::Pages(inodes) => inodes,
            Invalidation::Size(update) => return self.finish_size_update(update).await,
        };
        if let Some(listener) = self.get_listener() {
            listener.invalidate_inodes(inodes.clone()).await;
        }
        self.state.lock().finish_invalidation(&inodes);
    }
}

pub(crate) async fn run_invalidations(shared: Arc<Shared>, mut queue: mpsc::UnboundedReceiver<Invalidation>) {
    stream::poll_fn(|context| queue.poll_recv(context))
        .for_each_concurrent(None, |invalidation| shared.run_invalidation(invalidation))
        .await;
}

pub(crate) async fn run_orphan_sweeps(shared: Arc<Shared>) {
    loop {
        shared.signals.sweep_requested.notified().await;
        if let Some(listener) = shared.get_listener() {
            listener.sweep_orphans().await;
        }
    }
}

pub(crate) async fn run_lock_confirmations(shared: Arc<Shared>) {
    loop {
        shared.signals.confirmation_requested.notified().await;
        let mut inodes = Vec::new();
        for (_, inode, is_started) in
            shared.state.lock().stream.iter_mut().flat_map(|stream| &mut stream.confirmations)
        {
            inodes.push(*inode);
            *is_started = true;
        }
        if let Some(listener) = shared.get_listener() {
            listener.finish_closes(inodes).await;
        }
        let mut state = shared.state.lock();
        let Some(stream) = &mut state.stream else { continue };
        for (confirmation_id, ..) in
            Vec::from_iter(stream.confirmations.extract_if(.., |(.., is_started)| *is_started))
        {
            state.send(ClientAdvisoryMessage::AdvisoryLocksConfirmed { confirmation_id });
        }
    }
}

/// Invalidates the kernel's caches whenever the lease expires (I10).
pub(crate) async fn watch_lease(shared: Arc<Shared>) {
    while shared.wait_until(|state| state.get_remaining_lease()).await.is_ok() {
        let get_remaining_lease = || shared.state.lock().get_remaining_lease();
        while let Some(remaining) = get_remaining_lease() {
            sleep(remaining).await;
        }
        shared.state.lock().invalidate_open_inodes();
    }
}
