//! The messages between hosts, and their transport over TCP.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream, ToSocketAddrs};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::Route;
use crate::args::HostArgs;
use crate::handoffs::Handoff;
use crate::statistics::Statistics;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A new attempt avoids TCP's exponential backoff.
const CONNECT_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
/// With the default timeouts, a link to the coordinator is idle for at most 5 s.
const HEARTBEATS_PER_TIMEOUT: u32 = 24;
/// All hosts may connect at once.
const LISTEN_BACKLOG: u32 = 4_096;

/// The default describes a host that did not join.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct HostDescription {
    /// Where the host receives handoffs. Host 0 receives them through the coordinator.
    pub address: Option<SocketAddr>,
    pub generator_count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Heartbeat,
    Handoff { generator_index: u32, handoff: Handoff, route: Route },
    ShortenLoad { duration: Duration },

    // To the coordinator.
    Join { host_index: u32, description: HostDescription, signature: String },
    Progress { statistics: Box<Statistics>, blocked_time: Duration },
    Arrive(Box<Statistics>),
    Leave,

    // From the coordinator.
    Start { run_id: u32, descriptions: Vec<HostDescription> },
    HostLost { host_index: u32 },
    Release(Box<Statistics>),
    Abort(String),
}

pub(super) async fn listen(address: impl ToSocketAddrs) -> Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().context("the name has no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket.listen(LISTEN_BACKLOG)?)
}

pub(super) async fn accept_with_retries(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => tracing::warn!(%error, "accept failed"),
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub(super) async fn connect(address: impl ToSocketAddrs) -> Result<TcpStream> {
    let stream = timeout(CONNECT_ATTEMPT_TIMEOUT, TcpStream::connect(address)).await??;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub(super) async fn connect_with_retries(address: &str, hosts: &HostArgs) -> Result<TcpStream> {
    let start = Instant::now();
    loop {
        match connect(address).await {
            Err(_) if start.elapsed() < hosts.join_timeout.max(hosts.get_coordinator_timeout()) => {
                sleep(RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Returns only with an error, which may be the end of the stream.
pub(super) async fn read_messages(
    stream: impl AsyncRead + Unpin,
    idle_timeout: Duration,
    mut deliver_message: impl FnMut(Message),
) -> Result<()> {
    let mut frames = FramedRead::new(stream, LengthDelimitedCodec::new());
    loop {
        let frame = timeout(idle_timeout, frames.next()).await.ok();
        let frame = frame.with_context(|| format!("no message for {idle_timeout:?}"))?;
        match postcard::from_bytes_exact(&frame.context("connection closed")??)? {
            Message::Heartbeat => {}
            message => deliver_message(message),
        }
    }
}

/// Returns when `queue` is closed and empty.
pub(super) async fn write_messages(
    stream: impl AsyncWrite + Unpin,
    mut message: Message,
    queue: &flume::Receiver<Message>,
    heartbeat_interval: Duration,
    write_timeout: Duration,
) -> Result<()> {
    let mut frames = FramedWrite::new(stream, LengthDelimitedCodec::new());
    loop {
        let frame = logmerge_fs::Bytes::from(postcard::to_vec(&message)?);
        timeout(write_timeout, frames.send(frame)).await.context("write timed out")??;
        match timeout(heartbeat_interval, queue.recv_async()).await.unwrap_or(Ok(Message::Heartbeat)) {
            Ok(next) => message = next,
            Err(_) => return Ok(()),
        }
    }
}

/// Runs either end of a link to the coordinator, until `queue` or the connection is closed.
pub(super) async fn exchange_messages(
    mut stream: TcpStream,
    queue: flume::Receiver<Message>,
    idle_timeout: Duration,
    deliver_message: impl FnMut(Message),
) -> Result<()> {
    stream.set_nodelay(true)?;
    let ((reader, writer), heartbeat_interval) = (stream.split(), idle_timeout / HEARTBEATS_PER_TIMEOUT);
    tokio::select! {
        biased;
        result = read_messages(reader, idle_timeout, deliver_message) => result,
        result = write_messages(writer, Message::Heartbeat, &queue, heartbeat_interval, idle_timeout) => result,
    }
}
