//! Callbacks from the client to the file system layer.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, stream};
use logmerge_format::InodeNumber;
use logmerge_rpc::messages::ClientAdvisoryMessage;
use tokio::sync::mpsc;

use crate::client::Shared;

/// The client holds none of its mutexes during a call.
#[async_trait]
pub trait ClientListener: Send + Sync {
    /// Called before the locks on `inodes` are restricted to `retained`, for the inodes that have had a stronger
    /// [`lock_for_listener`](crate::Operation::lock_for_listener). Until it returns, other operations on them still run, and
    /// what they write is committed before the release. It must not wait for another client. Also called after a fence.
    async fn invalidate_inodes(&self, inodes: Vec<InodeNumber>, retained: Option<crate::LockMode>);

    /// Called before the client registers again. No operation runs until [`Self::handle_replay`] has returned.
    fn handle_fence(&self);

    /// Called after one or more fences, when every earlier [`TransactionHandle`](crate::TransactionHandle) is committed or lost.
    fn handle_replay(&self, _report: &crate::ReplayReport) {}

    /// Writes `data` at the end of `inode`, for an operation that has called [`declare_append`](crate::Operation::declare_append).
    /// Returns `None` if it fails or is blocked.
    fn repeat_append(
        &self,
        _operation: &mut crate::Operation<'_>,
        _inode: InodeNumber,
        _data: bytes::Bytes,
    ) -> Option<()> {
        None
    }

    /// Called after a fence, before any operation runs, with the advisory locks that this client could not reclaim.
    fn handle_lost_locks(&self, _locks: &[crate::AdvisoryLock]) {}

    /// The leader asks this client to delete the orphans that nobody has open. Calls do not overlap.
    async fn sweep_orphans(&self);

    /// Returns when the advisory locks on `inodes` of every file that has been closed so far are released.
    async fn finish_closes(&self, _inodes: Vec<InodeNumber>) {}

    /// Calls can overlap.
    async fn handle_inode_event(&self, _event: crate::InodeEvent) {}
}

pub(crate) struct Invalidation {
    pub inodes: Vec<InodeNumber>,
    pub retained: Option<crate::LockMode>,
}

impl Shared {
    pub fn get_listener(&self) -> Option<Arc<dyn ClientListener>> {
        self.state.read().process.listener.as_ref()?.upgrade()
    }

    async fn run_invalidation(&self, Invalidation { inodes, retained }: Invalidation) {
        if let Some(listener) = self.get_listener() {
            listener.invalidate_inodes(inodes.clone(), retained).await;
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
            crate::run_in_background(listener.sweep_orphans()).await;
        }
        // A request that arrived meanwhile may precede a fence, after which the leader pauses the sweeps.
        shared.signals.sweep_requested.notified().now_or_never();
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
