//! An ordered stream of messages in each direction of a connection.
//!
//! Senders encode into one shared buffer, and one task writes all that has accumulated. The peer receives a
//! prefix of the messages in the order of the `send` calls: a message that cannot be queued ends the connection.

use std::io;
use std::marker::PhantomData;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures::task::AtomicWaker;
use logmerge_format::Versioned;
use logmerge_runtime::{ClusterVersion, Counter, Environment};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::frame::{FrameDecoder, IDLE_BUFFER_BYTES, encode_frame};
use crate::handshake::{SecureStream, TlsStream};
use crate::messages::UnswitchedPeer;
use crate::{MAX_FRAME_BYTES, RpcError};

/// A peer that lets this much accumulate is not reading.
pub(crate) const MAX_QUEUED_BYTES: usize = MAX_FRAME_BYTES;
/// Queue length at which senders with backpressure wait.
pub(crate) const BACKPRESSURE_BYTES: usize = 512 << 10;
/// The two halves of a TLS stream share a mutex, so the length of one write bounds the delay of a read.
const WRITE_CHUNK_BYTES: usize = 128 << 10;
/// A larger batch is written by the writer's own task, so that several connections encrypt in parallel.
const MAX_INLINE_BATCH_BYTES: usize = 64 << 10;

struct ChannelState {
    peer_address: String,
    cluster_version: Arc<ClusterVersion>,
    queue: Mutex<Vec<u8>>,
    /// Whether the messages in `queue` are all deferred. Changed while `queue` is locked.
    needs_wakeup: AtomicBool,
    /// Why no more messages can be sent. Set while `queue` is locked.
    error: OnceLock<RpcError>,
    /// `queue` is no longer empty, or `error` is set.
    writer_wakeup: Notify,
    /// `queue` is below `BACKPRESSURE_BYTES` again, or `error` is set.
    capacity_available: Notify,
    /// Keeps senders with backpressure in FIFO order.
    backpressure_order: tokio::sync::Mutex<()>,
    sending_stopped: CancellationToken,
    is_receiving_stopped: AtomicBool,
    /// Woken when `is_receiving_stopped` is set.
    receiver_waker: AtomicWaker,
    /// Writes of a whole chunk. Socket buffers are finite, so this stops rising if the peer stops reading.
    written_chunk_count: AtomicU64,
}

impl ChannelState {
    /// Refuses further messages, and returns the first error of the connection.
    fn record_error(&self, _queue: &MutexGuard<Vec<u8>>, error: RpcError) -> RpcError {
        self.error.get_or_init(|| error.add_peer_address(&self.peer_address)).clone()
    }

    fn stop_sending(&self, error: RpcError) -> RpcError {
        let error = self.record_error(&self.queue.lock(), error);
        self.writer_wakeup.notify_one();
        self.capacity_available.notify_waiters();
        self.sending_stopped.cancel();
        error
    }

    /// A message is encoded at the version that its sender knows the cluster to have.
    fn accept_message<T>(&self, message: Versioned<T>) -> Result<T, RpcError> {
        self.cluster_version
            .observe_version(message.version, "a message")
            .map_err(RpcError::InvalidMessage)?;
        Ok(message.value)
    }

    fn close(&self, error: RpcError) -> RpcError {
        let error = self.stop_sending(error);
        self.is_receiving_stopped.store(true, Ordering::Release);
        self.receiver_waker.wake();
        error
    }
}

fn create_closed_error() -> RpcError {
    RpcError::Disconnected("closed locally".into())
}

pub(crate) fn create_channel<Tx, Rx>(
    stream: SecureStream,
    peer_address: String,
    environment: &Environment,
) -> (Sender<Tx>, Receiver<Rx>) {
    let SecureStream { mut stream, mut decoder, unswitched_peer } = stream;
    decoder.set_limit(MAX_FRAME_BYTES);
    match &mut *stream {
        TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(WRITE_CHUNK_BYTES)),
        TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(WRITE_CHUNK_BYTES)),
    }
    let (read_half, write_half) = tokio::io::split(stream);
    let state = Arc::new(ChannelState {
        peer_address,
        cluster_version: environment.cluster_version.clone(),
        queue: Mutex::default(),
        needs_wakeup: AtomicBool::new(true),
        error: OnceLock::new(),
        writer_wakeup: Notify::new(),
        capacity_available: Notify::new(),
        backpressure_order: tokio::sync::Mutex::default(),
        sending_stopped: CancellationToken::new(),
        is_receiving_stopped: AtomicBool::new(false),
        receiver_waker: AtomicWaker::new(),
        written_chunk_count: AtomicU64::new(0),
    });
    let metrics = &environment.metrics;
    let writer = QueueWriter {
        state: state.clone(),
        stream: write_half,
        sent_bytes: metrics.register_metric("rpc_sent_bytes", "Bytes of messages sent"),
        batch_count: metrics.register_metric("rpc_sent_batches", "Batches of messages sent"),
    };
    let batch_count = metrics.register_metric("rpc_received_batches", "Batches of messages received");
    logmerge_runtime::spawn_pollable(writer.run(environment.settings.lease));
    (
        Sender { guard: Arc::new(SenderGuard(state.clone())), message_type: PhantomData },
        Receiver {
            state,
            stream: read_half,
            decoder,
            batch_count,
            _unswitched_peer: unswitched_peer,
            message_type: PhantomData,
        },
    )
}

struct QueueWriter {
    state: Arc<ChannelState>,
    stream: WriteHalf<Box<TlsStream>>,
    sent_bytes: Counter,
    batch_count: Counter,
}

impl QueueWriter {
    /// Ends at most `linger_timeout` after sending has stopped.
    async fn run(mut self, linger_timeout: Duration) {
        let state = self.state.clone();
        let linger = async {
            state.sending_stopped.cancelled().await;
            tokio::time::sleep(linger_timeout).await;
        };
        tokio::select! {
            biased;
            // The receiver continues: the peer's last messages may still be unread.
            result = self.write_queue() => if let Err(error) = result {
                state.stop_sending(error.into());
            },
            () = linger => {}
        }
        *state.queue.lock() = Vec::new();
    }

    async fn write_queue(&mut self) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            // Read before the swap, so that the last batch holds every accepted message.
            let is_last_batch = self.state.error.get().is_some();
            std::mem::swap(&mut batch, &mut *self.state.queue.lock());
            if !batch.is_empty() {
                self.write_batch(&batch).await?;
                batch.clear();
            } else if is_last_batch {
                return self.stream.shutdown().await;
            } else {
                batch.shrink_to(IDLE_BUFFER_BYTES);
                self.state.queue.lock().shrink_to(IDLE_BUFFER_BYTES);
                self.state.writer_wakeup.notified().await;
            }
        }
    }

    async fn write_batch(&mut self, batch: &[u8]) -> io::Result<()> {
        if batch.len() >= BACKPRESSURE_BYTES {
            self.state.capacity_available.notify_waiters();
        }
        if batch.len() > MAX_INLINE_BATCH_BYTES {
            logmerge_runtime::leave_inline_poll().await;
        }
        self.sent_bytes.inc_by(batch.len() as u64);
        self.batch_count.inc();
        for chunk in batch.chunks(WRITE_CHUNK_BYTES) {
            self.stream.write_all(chunk).await?;
            if chunk.len() == WRITE_CHUNK_BYTES {
                self.state.written_chunk_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        self.stream.flush().await
    }
}

struct SenderGuard(Arc<ChannelState>);

impl Drop for SenderGuard {
    fn drop(&mut self) {
        self.0.stop_sending(create_closed_error());
    }
}

/// Dropping the last clone flushes the queued messages and ends the peer's stream.
pub struct Sender<T> {
    guard: Arc<SenderGuard>,
    message_type: PhantomData<fn(T)>,
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { guard: self.guard.clone(), message_type: PhantomData }
    }
}

impl<T: Serialize> Sender<T> {
    /// Queues `message` without blocking, from any thread. Every error is final. A queue over its limit is an
    /// error.
    pub fn send(&self, message: &T) -> Result<(), RpcError> {
        self.queue_message(message)
    }

    /// Like `send`, but the message may stay queued until the next `send`, and then needs no packet of its own.
    pub fn send_deferred(&self, message: &T) -> Result<(), RpcError> {
        self.append_message(message, true)
    }

    /// Waits until the queue is short, then queues `message`. Concurrent calls queue in the order of their start.
    pub async fn send_with_backpressure(&self, message: &T) -> Result<(), RpcError> {
        let _order_guard = self.wait_for_capacity().await;
        self.send(message)
    }
}

impl<T> Sender<T> {
    /// Fails the local [`Receiver`] at once, flushes the queued messages and ends the connection.
    pub fn close(&self) {
        self.guard.0.close(create_closed_error());
    }

    pub fn is_closed(&self) -> bool {
        self.guard.0.error.get().is_some()
    }

    /// Closes the connection, and returns its first error.
    pub(crate) fn close_with_error(&self, error: RpcError) -> RpcError {
        self.guard.0.close(error)
    }

    /// Like `send`, for any type that has the encoding of `T`.
    pub(crate) fn queue_message(&self, message: &impl Serialize) -> Result<(), RpcError> {
        self.append_message(message, false)
    }

    pub fn flush_deferred(&self) {
        if !self.guard.0.queue.lock().is_empty() {
            self.guard.0.writer_wakeup.notify_one();
        }
    }

    pub(crate) fn append_message(&self, message: &impl Serialize, is_deferred: bool) -> Result<(), RpcError> {
        let state = &self.guard.0;
        let mut queue = state.queue.lock();
        if let Some(error) = state.error.get() {
            return Err(error.clone());
        }
        let queued_bytes = queue.len();
        let result = if queued_bytes <= MAX_QUEUED_BYTES {
            encode_frame(
                &Versioned { version: state.cluster_version.get_known_version(), value: message },
                &mut queue,
            )
        } else {
            Err(RpcError::Disconnected(format!(
                "send queue is full (queued_bytes={queued_bytes}, limit_bytes={MAX_QUEUED_BYTES})"
            )))
        };
        let result = result.map_err(|error| state.record_error(&queue, error));
        let needs_wakeup = queued_bytes == 0 || state.needs_wakeup.load(Ordering::Relaxed);
        state.needs_wakeup.store(needs_wakeup && is_deferred, Ordering::Relaxed);
        drop(queue);
        if needs_wakeup && !is_deferred {
            state.writer_wakeup.notify_one();
        }
        result.map_err(|error| state.close(error))
    }

    /// Later callers wait until the returned guard is dropped.
    pub(crate) async fn wait_for_capacity(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let state = &self.guard.0;
        let order_guard = state.backpressure_order.lock().await;
        loop {
            let capacity_available = state.capacity_available.notified();
            if state.queue.lock().len() < BACKPRESSURE_BYTES || self.is_closed() {
                return order_guard;
            }
            capacity_available.await;
        }
    }
}

pub struct Receiver<T> {
    state: Arc<ChannelState>,
    stream: ReadHalf<Box<TlsStream>>,
    decoder: FrameDecoder,
    batch_count: Counter,
    _unswitched_peer: Option<Arc<UnswitchedPeer>>,
    message_type: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// Cancel-safe. Every error is final, and closes the [`Sender`] too.
    pub async fn receive(&mut self) -> Result<T, RpcError> {
        self.receive_with_progress(|| {}).await
    }

    /// Calls `report_progress` while a message has partly arrived. Cancel-safe.
    pub async fn receive_with_progress(&mut self, report_progress: impl FnMut()) -> Result<T, RpcError> {
        let read_count = self.decoder.get_read_count();
        let result = {
            let mut message =
                pin!(self.decoder.read_message_with_progress(&mut self.stream, report_progress));
            std::future::poll_fn(|context| {
                self.state.receiver_waker.register(context.waker());
                if self.state.is_receiving_stopped.load(Ordering::Acquire) {
                    return Poll::Ready(Err(create_closed_error()));
                }
                message.as_mut().poll(context)
            })
            .await
        };
        if self.decoder.get_read_count() != read_count {
            self.batch_count.inc();
        }
        result.and_then(|message| self.state.accept_message(message)).map_err(|error| self.state.close(error))
    }

    /// Returns a message that is already buffered, if there is one.
    pub fn try_receive(&mut self) -> Result<Option<T>, RpcError> {
        let is_stopped = self.state.is_receiving_stopped.load(Ordering::Acquire);
        let result = if is_stopped { Err(create_closed_error()) } else { self.decoder.decode_message() };
        result
            .and_then(|message| message.map(|message| self.state.accept_message(message)).transpose())
            .map_err(|error| self.state.close(error))
    }

    /// Returns a number that rises while the peer sends bytes or reads a bulk transfer.
    pub(crate) fn get_activity_count(&self) -> u64 {
        self.decoder.get_read_count() + self.state.written_chunk_count.load(Ordering::Relaxed)
    }
}
