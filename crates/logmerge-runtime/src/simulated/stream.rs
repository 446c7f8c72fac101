//! The byte streams of the simulated network.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;
use tokio::time::{Instant, Sleep};

use super::network::{HostId, Links, NetworkState};
use crate::ByteStream;

/// Unread bytes at which a writer blocks.
const WINDOW_BYTES: usize = 1 << 20;
/// The window under a bandwidth limit. It is small, so that one connection delays the others little.
const LIMITED_WINDOW_BYTES: usize = 8 << 10;

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    /// Each packet with its arrival time. An empty packet ends the stream.
    packets: VecDeque<(Duration, Bytes)>,
    unread_bytes: usize,
    is_write_closed: bool,
    is_read_closed: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

enum ReadOutcome {
    Done,
    /// Blocked until the task is woken, or for the given time.
    Blocked(Option<Duration>),
}

/// Side `i` is on `hosts[i]` and writes to `pipes[i]`.
pub(super) struct Connection {
    pub(super) hosts: [HostId; 2],
    pipes: [Pipe; 2],
    outage_timeout: Duration,
    error: Option<io::ErrorKind>,
}

impl Connection {
    pub(super) fn new(hosts: [HostId; 2], outage_timeout: Duration) -> Self {
        Self { hosts, pipes: Default::default(), outage_timeout, error: None }
    }

    fn push_packet(&mut self, links: &mut Links, side: usize, packet: Bytes) {
        let arrival_time = links.schedule_packet([self.hosts[side], self.hosts[1 - side]], packet.len());
        let pipe = &mut self.pipes[side];
        pipe.unread_bytes += packet.len();
        pipe.packets.push_back((arrival_time, packet));
        wake_task(&mut pipe.reader);
    }

    pub(super) fn close_writer(&mut self, links: &mut Links, side: usize) {
        if !std::mem::replace(&mut self.pipes[side].is_write_closed, true) {
            self.push_packet(links, side, Bytes::new());
        }
    }

    pub(super) fn wake_tasks(&mut self) {
        for pipe in &mut self.pipes {
            wake_task(&mut pipe.reader);
            wake_task(&mut pipe.writer);
        }
    }

    pub(super) fn fail(&mut self, error: io::ErrorKind) {
        self.error.get_or_insert(error);
        self.wake_tasks();
    }

    /// Returns the time at which a present partition will end the connection.
    fn check_error(&mut self, links: &Links) -> io::Result<Option<Duration>> {
        let deadline = links.get_outage_start(self.hosts).map(|start| start + self.outage_timeout);
        if deadline.is_some_and(|deadline| deadline <= links.get_time()) {
            self.fail(io::ErrorKind::TimedOut);
        }
        self.error.map_or(Ok(deadline), |error| Err(error.into()))
    }

    fn read(
        &mut self,
        links: &Links,
        side: usize,
        waker: &Waker,
        output: &mut ReadBuf,
    ) -> io::Result<ReadOutcome> {
        let mut retry_time = self.check_error(links)?;
        let is_reachable = links.get_partition_start(self.hosts[1 - side], self.hosts[side]).is_none();
        let pipe = &mut self.pipes[1 - side];
        match pipe.packets.front_mut().filter(|_| is_reachable) {
            None => {}
            Some((arrival_time, _)) if *arrival_time > links.get_time() => retry_time = Some(*arrival_time),
            Some((_, packet)) => {
                let length = packet.len().min(output.remaining());
                output.put_slice(&packet.split_to(length));
                if length > 0 && packet.is_empty() {
                    pipe.packets.pop_front();
                }
                pipe.unread_bytes -= length;
                wake_task(&mut pipe.writer);
                return Ok(ReadOutcome::Done);
            }
        }
        pipe.reader = Some(waker.clone());
        Ok(ReadOutcome::Blocked(retry_time.map(|time| time - links.get_time())))
    }

    fn write(
        &mut self,
        links: &mut Links,
        side: usize,
        waker: &Waker,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let is_partitioned = self.check_error(links)?.is_some();
        let pipe = &mut self.pipes[side];
        if pipe.is_write_closed || (pipe.is_read_closed && !is_partitioned) {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let window_bytes =
            if links.has_bandwidth_limit(self.hosts) { LIMITED_WINDOW_BYTES } else { WINDOW_BYTES };
        if pipe.unread_bytes >= window_bytes {
            pipe.writer = Some(waker.clone());
            return Poll::Pending;
        }
        let length = bytes.len().min(window_bytes - pipe.unread_bytes);
        if length > 0 {
            self.push_packet(links, side, Bytes::copy_from_slice(&bytes[..length]));
        }
        Poll::Ready(Ok(length))
    }
}

pub(super) struct SimulatedStream {
    network: Arc<Mutex<NetworkState>>,
    connection_id: u64,
    side: usize,
    /// Created by the reader, since a timer belongs to one runtime.
    read_timer: Option<Pin<Box<Sleep>>>,
}

impl SimulatedStream {
    pub(super) fn create_pair(
        network: &Arc<Mutex<NetworkState>>,
        connection_id: u64,
    ) -> [Box<dyn ByteStream>; 2] {
        std::array::from_fn(|side| {
            Box::new(Self { network: network.clone(), connection_id, side, read_timer: None }) as _
        })
    }

    fn with_connection<T>(&self, action: impl FnOnce(&mut Connection, &mut Links) -> T) -> T {
        let state = &mut *self.network.lock();
        let connection =
            state.connections.get_mut(&self.connection_id).expect("an open stream has a connection");
        let result = action(connection, &mut state.links);
        if connection.pipes.iter().all(|pipe| pipe.is_read_closed) {
            state.connections.remove(&self.connection_id);
        }
        result
    }
}

impl ByteStream for SimulatedStream {}

impl AsyncRead for SimulatedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let budget = ready!(coop::poll_proceed(context));
        loop {
            match self.with_connection(|connection, links| {
                connection.read(links, self.side, context.waker(), output)
            })? {
                ReadOutcome::Done => break,
                ReadOutcome::Blocked(None) => return Poll::Pending,
                ReadOutcome::Blocked(Some(delay)) => {
                    let timer = self.read_timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(delay)));
                    timer.as_mut().reset(Instant::now() + delay);
                    ready!(timer.as_mut().poll(context));
                }
            }
        }
        budget.made_progress();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SimulatedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.with_connection(|connection, links| connection.write(links, self.side, context.waker(), bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.with_connection(|connection, links| connection.close_writer(links, self.side));
        Poll::Ready(Ok(()))
    }
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        self.with_connection(|connection, links| {
            connection.close_writer(links, self.side);
            let incoming = &mut connection.pipes[1 - self.side];
            incoming.is_read_closed = true;
            wake_task(&mut incoming.writer);
        });
    }
}
