//! Many ordered message streams on one connection, with several messages in each packet.
//!
//! Like a connection, a stream delivers a prefix of the messages sent on it. One side of a connection opens streams
//! and the other accepts them.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use logmerge_runtime::{Environment, HashMap};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};

use crate::{Receiver, RpcError, Sender};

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
    frame_queued: Notify,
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

    /// A frame waits only if the last packet is younger than `relay_packet_interval`.
    async fn flush_packets(&self, environment: &Environment) -> Result<Infallible, RpcError> {
        let mut timer = environment.executor.create_timer()?;
        loop {
            self.frame_queued.notified().await;
            // The other streams that are runnable add their frames first.
            tokio::task::yield_now().await;
            self.frame_queued.notified().now_or_never();
            self.sender.flush_deferred();

            timer.sleep(environment.settings.relay_packet_interval).await?;
        }
    }

    fn send_frame(&self, frame: StreamFrame<&Tx>) -> Result<(), RpcError> {
        self.sender.append_message(&frame, true)?;
        self.frame_queued.notify_one();
        Ok(())
    }
}

/// The streams make progress only while [`Self::run`] is polled, and end when this is dropped.
pub struct MultiplexedConnection<Tx, Rx> {
    pub multiplexer: Arc<Multiplexer<Tx, Rx>>,
    receiver: Receiver<StreamFrame<Rx>>,
}

impl<Tx: Serialize, Rx: DeserializeOwned> MultiplexedConnection<Tx, Rx> {
    pub fn new((sender, receiver): (Sender<StreamFrame<Tx>>, Receiver<StreamFrame<Rx>>)) -> Self {
        let (streams, next_stream_id, frame_queued) = Default::default();
        Self {
            multiplexer: Arc::new(Multiplexer { sender, streams, next_stream_id, frame_queued }),
            receiver,
        }
    }

    /// Passes each stream that the peer opens to `accept_stream`, until the connection ends.
    pub async fn run(
        mut self,
        environment: &Environment,
        accept_stream: impl FnMut(StreamPair<Tx, Rx>),
    ) -> Result<Infallible, RpcError> {
        let multiplexer = self.multiplexer.clone();
        tokio::select! {
            biased;
            result = multiplexer.flush_packets(environment) => result,
            result = self.receive_frames(accept_stream) => result,
        }
    }

    async fn receive_frames(
        &mut self,
        mut accept_stream: impl FnMut(StreamPair<Tx, Rx>),
    ) -> Result<Infallible, RpcError> {
        let multiplexer = &self.multiplexer;
        loop {
            match self.receiver.receive().await? {
                StreamFrame::Open { stream_id } => accept_stream(multiplexer.add_stream(stream_id)),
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
        self.receive_with_progress(|| {}).await
    }

    /// See [`Receiver::receive_with_progress`]. A multiplexed stream reports no progress.
    pub async fn receive_with_progress(&mut self, report_progress: impl FnMut()) -> Result<Rx, RpcError> {
        match self {
            Self::Direct(receiver) => receiver.receive_with_progress(report_progress).await,
            Self::Multiplexed(receiver) => {
                receiver.recv().await.ok_or_else(|| RpcError::Disconnected("multiplexed stream ended".into()))
            }
        }
    }
}
