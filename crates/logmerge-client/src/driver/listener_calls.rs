//! The tasks that call the listener.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::sync::mpsc;

use crate::inode_uses::{EventCompletion, QueuedEvent};
use crate::shared::Shared;
use crate::state::Invalidation;
use crate::writeback_locks::WritebackLockPhase;

impl Shared {
    async fn run_invalidation(&self, Invalidation { inodes, retained }: Invalidation) {
        if let Some(listener) = self.get_listener() {
            listener.invalidate_inodes(inodes.clone(), retained).await;
        }
        self.state.lock().finish_invalidation(&inodes);
    }

    /// Returns when the unlocks of the revoked writeback locks have been sent.
    async fn release_revoked_locks(&self) {
        let needs_writeback = self.state.lock().advisory.writeback_locks.start_releases();
        if needs_writeback {
            if let Some(cache) = self.get_page_cache() {
                cache.write_back_pages().await;
            }
            let transaction = self.state.lock().start_sync();
            // `fsync` and the refusal of the uid report a loss.
            transaction.wait_for_commit().await.ok();
        }
        self.wait_until(|state| state.release_writeback_locks(WritebackLockPhase::Releasing)).await.ok();
    }

    async fn handle_inode_event(&self, (event, answered_id): QueuedEvent) {
        let completion = EventCompletion::for_event(&event, answered_id);
        if let Some(listener) = self.get_listener() {
            listener.handle_inode_event(event).await;
        }
        if let Some(completion) = completion {
            self.state.lock().get_use_protocol().finish_event(completion);
        }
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
        let permit = shared.state.lock().process.sweep_permit.take();
        if let Some((listener, permit)) = shared.get_listener().zip(permit) {
            crate::run_in_background(listener.sweep_orphans(permit)).await;
        }
    }
}

pub(crate) async fn run_lock_confirmations(shared: Arc<Shared>) {
    loop {
        shared.signals.confirmation_requested.notified().await;
        let inodes = shared.state.lock().session.start_confirmations();
        if let Some(listener) = shared.get_listener() {
            listener.finish_closes(inodes).await;
        }
        shared.release_revoked_locks().await;
        shared.state.lock().session.finish_confirmations();
    }
}

pub(crate) async fn run_inode_events(shared: Arc<Shared>) {
    let mut receiver = shared.state.lock().inode_uses.take_event_receiver();
    stream::poll_fn(|context| receiver.poll_recv(context))
        .for_each_concurrent(None, |event| shared.handle_inode_event(event))
        .await;
}
