//! The queue from the soft state to one stream's task.
//!
//! Unlike a channel it separates queueing from waking. Waking may be a system call, which would otherwise be made
//! under the soft state's mutex.

use std::sync::{Arc, Weak};

use logmerge_rpc::messages::ServerMessage;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
struct Queue {
    messages: Vec<ServerMessage>,
    is_closed: bool,
}

#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    wakeup: Notify,
}

impl Outbox {
    pub fn create_pair() -> (OutboxSender, Arc<Self>) {
        let outbox = Arc::default();
        (OutboxSender(Arc::downgrade(&outbox)), outbox)
    }

    /// Whether the stream has been replaced, or its client removed.
    pub fn is_closed(&self) -> bool {
        self.queue.lock().is_closed
    }

    pub fn wake_stream(&self) {
        self.wakeup.notify_one();
    }

    /// Returns `None` once the sender is dropped and every message is received. Cancel-safe.
    pub async fn receive_messages(&self) -> Option<Vec<ServerMessage>> {
        loop {
            match &mut *self.queue.lock() {
                Queue { messages, .. } if !messages.is_empty() => return Some(std::mem::take(messages)),
                Queue { is_closed: true, .. } => return None,
                _ => {}
            }
            self.wakeup.notified().await;
        }
    }
}

pub(super) struct OutboxSender(Weak<Outbox>);

impl OutboxSender {
    /// Returns the outbox that the caller must wake. Drops `message` if the stream has ended, since the client
    /// repeats its requests on its next stream.
    pub fn push_message(&self, message: ServerMessage) -> Option<Arc<Outbox>> {
        self.0.upgrade().inspect(|outbox| outbox.queue.lock().messages.push(message))
    }

    pub fn is_closed(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Drop for OutboxSender {
    fn drop(&mut self) {
        if let Some(outbox) = self.0.upgrade() {
            outbox.queue.lock().is_closed = true;
            outbox.wake_stream();
        }
    }
}
