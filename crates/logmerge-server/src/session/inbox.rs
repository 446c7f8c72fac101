//! The task that owns the soft state, and the queue of its updates.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_rpc::resume_panic;
use logmerge_runtime::{Counter, DurationHistogram, Metrics};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::soft_state::SoftState;

/// Updates between two dispatches of their messages. A dispatch wakes each session thread, which costs as much as
/// several updates.
const MAX_BATCH_UPDATES: usize = 256;
/// Repeating the panic in the caller's task stops the server.
const HANDLER_PANIC: &str = "the task that owns the soft state has panicked";

struct QueuedUpdate {
    update: Box<dyn FnOnce(&mut SoftState) + Send>,
    queued_at: Instant,
}

pub(super) struct Inbox {
    /// Each stream limits its own updates, so that a backlog keeps no other stream from reading its renewals.
    sender: mpsc::UnboundedSender<QueuedUpdate>,
    needs_own_thread: Arc<AtomicBool>,
    _handler: AbortOnDropHandle<()>,
}

impl Inbox {
    /// The task starts on the current runtime, where a direct session passes it a message without waking a core.
    pub fn start(state: SoftState, metrics: &Metrics, lock_thread: Handle) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut handler = UpdateHandler {
            state,
            receiver,
            busy_nanos: metrics
                .register_metric("lock_busy_nanoseconds", "Time spent on lock messages, by one thread"),
            queue_seconds: metrics
                .register_histogram("lock_queue_seconds", "Wait of the oldest lock message of each batch"),
        };
        let needs_own_thread = Arc::new(AtomicBool::new(false));
        let should_move = needs_own_thread.clone();
        let task = tokio::spawn(async move {
            handler.run_until(|| should_move.load(Ordering::Relaxed)).await;
            let task = lock_thread.spawn(async move { handler.run_until(|| false).await });
            resume_panic(AbortOnDropHandle::new(task).await);
        });
        Self { sender, needs_own_thread, _handler: AbortOnDropHandle::new(task) }
    }

    /// Moves the task to the lock thread for the rest of the term.
    pub fn move_to_lock_thread(&self) {
        self.needs_own_thread.store(true, Ordering::Relaxed);
    }

    pub fn queue_update(&self, update: impl FnOnce(&mut SoftState) + Send + 'static) {
        // If the handler has panicked, the next `run_update` repeats that.
        let _ = self.sender.send(QueuedUpdate { update: Box::new(update), queued_at: Instant::now() });
    }

    /// Like `queue_update`, and waits for the result.
    pub async fn run_update<T: Send + 'static>(
        &self,
        update: impl FnOnce(&mut SoftState) -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.queue_update(move |state| drop(sender.send(update(state))));
        result.await.expect(HANDLER_PANIC)
    }
}

struct UpdateHandler {
    state: SoftState,
    receiver: mpsc::UnboundedReceiver<QueuedUpdate>,
    busy_nanos: Counter,
    queue_seconds: DurationHistogram,
}

impl UpdateHandler {
    async fn run_until(&mut self, should_stop: impl Fn() -> bool) {
        let mut batch = Vec::new();
        while !should_stop() && self.receiver.recv_many(&mut batch, MAX_BATCH_UPDATES).await > 0 {
            let start_time = Instant::now();
            self.queue_seconds.record_duration(start_time - batch[0].queued_at);
            batch.drain(..).for_each(|queued| (queued.update)(&mut self.state));
            self.state.dispatch_messages();
            self.busy_nanos.inc_by(start_time.elapsed().as_nanos() as u64);
            // A stream that this batch has woken may be queued on this thread.
            if !self.receiver.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }
}
