//! Many ordered message streams on one connection, with several messages in each packet.
//!
//! Like a connection, a stream delivers a prefix of the messages sent on it. One side of a connection opens streams
//! and the other accepts them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::OptionFuture;
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::{Receiver, RpcError, Sender};

/// A packet is sent when it has this many messages, or after `FLUSH_DELAY`.
const PACKET_MESSAGE_COUNT: usize = 10;
/// tokio rounds the deadline up to a whole millisecond.
const FLUSH_DELAY: Duration = Duration::from_micros(100);
/// A stream with more unread messages ends, so that it does not delay the others.
const MAX_UNREAD_MESSAGES: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
pub enum StreamFrame<T> {
    Open { stream_id: u64 },
    Message { stream_id: u64, message: T },
    Close { stream_id: u64 },
}

pub struct Multiplexer<Tx, Rx> {
    sender: Sender<StreamFrame<Tx>>,
    streams: Mutex<HashMap<u64, mpsc::Sender<Rx>>>,
    next_stream_id: AtomicU64,
    sent_count: AtomicUsize,
    packet_started: Notify,
}

type StreamPair<Tx, Rx> = (StreamSender<Tx, Rx>, StreamReceiver<Rx>);

impl<Tx: Serialize, Rx> Multiplexer<Tx, Rx> {
    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub fn open_stream(self: &Arc<Self>) -> Result<StreamPair<Tx, Rx>, RpcError> {
        let stream_id = self.next_stream_id.fetch_add(1, Ordering::Relaxed);
        let stream = self.add_stream(stream_id);
        self.send_frame(StreamFrame::Open { stream_id }).map(|()| stream)
    }

    fn add_stream(self: &Arc<Self>, stream_id: u64) -> StreamPair<Tx, Rx> {
        let (sender, receiver) = mpsc::channel(MAX_UNREAD_MESSAGES);
        self.streams.lock().insert(stream_id, sender);
        (
            StreamSender::Multiplexed { multiplexer: self.clone(), stream_id },
            StreamReceiver::Multiplexed(receiver),
        )
    }

    fn send_frame(&self, frame: StreamFrame<&Tx>) -> Result<(), RpcError> {
        self.sender.append_message(&frame, true)?;
        match self.sent_count.fetch_add(1, Ordering::Relaxed) % PACKET_MESSAGE_COUNT + 1 {
            PACKET_MESSAGE_COUNT => self.sender.flush_deferred(),
            1 => self.packet_started.notify_one(),
            _ => {}
        }
        Ok(())
    }
}

/// The streams make progress only while [`Self::accept_stream`] is polled, and end when this is dropped.
pub struct MultiplexedConnection<Tx, Rx> {
    pub multiplexer: Arc<Multiplexer<Tx, Rx>>,
    receiver: Receiver<StreamFrame<Rx>>,
    flush_deadline: Option<Instant>,
}

impl<Tx: Serialize, Rx: DeserializeOwned> MultiplexedConnection<Tx, Rx> {
    pub fn new((sender, receiver): (Sender<StreamFrame<Tx>>, Receiver<StreamFrame<Rx>>)) -> Self {
        let (streams, next_stream_id, sent_count, packet_started) = Default::default();
        let multiplexer =
            Arc::new(Multiplexer { sender, streams, next_stream_id, sent_count, packet_started });
        Self { multiplexer, receiver, flush_deadline: None }
    }

    /// Cancel-safe. Every error is final.
    pub async fn accept_stream(&mut self) -> Result<StreamPair<Tx, Rx>, RpcError> {
        let multiplexer = &self.multiplexer;
        loop {
            let frame = tokio::select! {
                biased;
                Some(()) = OptionFuture::from(self.flush_deadline.map(sleep_until)) => {
                    self.flush_deadline = None;
                    multiplexer.sent_count.store(0, Ordering::Relaxed);
                    multiplexer.sender.flush_deferred();
                    continue;
                }
                () = multiplexer.packet_started.notified(), if self.flush_deadline.is_none() => {
                    self.flush_deadline = Some(Instant::now() + FLUSH_DELAY);
                    continue;
                }
                frame = self.receiver.receive() => frame?,
            };
            match frame {
                StreamFrame::Open { stream_id } => return Ok(multiplexer.add_stream(stream_id)),
                StreamFrame::Message { stream_id, message } => {
                    let mut streams = multiplexer.streams.lock();
                    if streams.get(&stream_id).is_some_and(|stream| stream.try_send(message).is_err()) {
                        streams.remove(&stream_id);
                    }
                }
                StreamFrame::Close { stream_id } => drop(multiplexer.streams.lock().remove(&stream_id)),
            }
        }
    }
}

impl<Tx, Rx> Drop for MultiplexedConnection<Tx, Rx> {
    fn drop(&mut self) {
        self.multiplexer.sender.close();
        self.multiplexer.streams.lock().clear();
    }
}

/// The sending side of a connection, or of one stream of a connection. Dropping it ends the stream.
pub enum StreamSender<Tx: Serialize, Rx> {
    Direct(Sender<Tx>),
    Multiplexed { multiplexer: Arc<Multiplexer<Tx, Rx>>, stream_id: u64 },
}

impl<Tx: Serialize, Rx> StreamSender<Tx, Rx> {
    /// See [`Sender::send`].
    pub fn send(&self, message: &Tx) -> Result<(), RpcError> {
        match *self {
            Self::Direct(ref sender) => sender.send(message),
            Self::Multiplexed { ref multiplexer, stream_id } => {
                multiplexer.send_frame(StreamFrame::Message { stream_id, message })
            }
        }
    }

    /// See [`Sender::send_deferred`].
    pub fn send_deferred(&self, message: &Tx) -> Result<(), RpcError> {
        match self {
            Self::Direct(sender) => sender.send_deferred(message),
            Self::Multiplexed { .. } => self.send(message),
        }
    }
}

impl<Tx: Serialize, Rx> Drop for StreamSender<Tx, Rx> {
    fn drop(&mut self) {
        if let Self::Multiplexed { ref multiplexer, stream_id } = *self {
            multiplexer.streams.lock().remove(&stream_id);
            // An error has already ended every stream.
            let _ = multiplexer.send_frame(StreamFrame::Close { stream_id });
        }
    }
}

pub enum StreamReceiver<Rx> {
    Direct(Receiver<Rx>),
    Multiplexed(mpsc::Receiver<Rx>),
}

impl<Rx: DeserializeOwned> StreamReceiver<Rx> {
    /// See [`Receiver::receive`].
    pub async fn receive(&mut self) -> Result<Rx, RpcError> {
        match self {
            Self::Direct(receiver) => receiver.receive().await,
            Self::Multiplexed(receiver) => {
                receiver.recv().await.ok_or_else(|| RpcError::Disconnected("multiplexed stream ended".into()))
            }
        }
    }
}
