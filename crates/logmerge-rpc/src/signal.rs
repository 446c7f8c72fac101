//! Wake-ups that cost a task only an atomic operation while they have not happened.
//!
//! A connection's task polls all its sources of events whenever one of them wakes it. Polling an idle TLS stream passes
//! through several locks and buffers, and costs about as much as reading a small message.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker, ready};

use futures::task::AtomicWaker;
use tokio::io::{AsyncRead, ReadBuf};

/// A flag that one task waits for.
#[derive(Default)]
pub(crate) struct Signal {
    is_set: AtomicBool,
    task: AtomicWaker,
}

impl Signal {
    pub fn set(&self) {
        self.is_set.store(true, Ordering::SeqCst);
        self.task.wake();
    }

    /// Makes the next `set` wake the task of `context`.
    pub fn register_task(&self, context: &Context) {
        self.task.register(context.waker());
    }

    /// Clears the flag if it is set.
    pub fn poll_take(&self, context: &Context) -> Poll<()> {
        self.register_task(context);
        if self.is_set.swap(false, Ordering::SeqCst) { Poll::Ready(()) } else { Poll::Pending }
    }
}

/// The state that a [`SignaledReader`] shares with its stream and with whoever may stop it.
#[derive(Default)]
pub(crate) struct ReadSignal {
    readable: Signal,
    is_stopped: AtomicBool,
}

impl ReadSignal {
    /// Fails a waiting read and every later one.
    pub fn stop_reader(&self) {
        self.is_stopped.store(true, Ordering::SeqCst);
        self.readable.set();
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::SeqCst)
    }
}

impl Wake for ReadSignal {
    fn wake(self: Arc<Self>) {
        self.readable.set();
    }
}

/// After `stream` has returned `Pending`, polls it again only when it has called its waker.
pub(crate) struct SignaledReader<S> {
    stream: S,
    signal: Arc<ReadSignal>,
    /// Sets `signal`.
    waker: Waker,
    is_pending: bool,
}

impl<S> SignaledReader<S> {
    pub fn new(stream: S, signal: Arc<ReadSignal>) -> Self {
        Self { stream, waker: signal.clone().into(), signal, is_pending: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for SignaledReader<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, signal, waker, is_pending } = self.get_mut();
        let signal_state = signal.readable.poll_take(context);
        if signal.is_stopped() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        } else if *is_pending {
            ready!(signal_state);
        }
        let result = Pin::new(stream).poll_read(&mut Context::from_waker(waker), buffer);
        *is_pending = result.is_pending();
        result
    }
}
