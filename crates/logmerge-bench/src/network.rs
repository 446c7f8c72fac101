//! Handoffs and barriers between the hosts of a run.
//!
//! Each host listens on one TCP port, and opens a one-way connection to a peer when it first has a message for it.
//! The hosts form a grid, and a handoff travels along its sender's row and then along its receiver's column, so
//! 1,000 hosts need 63 peers each instead of 999. Messages hold unit ids and statistics, never commands or
//! paths. Connections to and from host 0 carry heartbeats, and the loss of one ends the run.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::args::HostArgs;
use crate::generator::{Event, Handoff};
use crate::statistics::{CheckResults, Statistics};

const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const HEARTBEATS_PER_TIMEOUT: u32 = 8;
/// All hosts may connect at once.
const LISTEN_BACKLOG: u32 = 4_096;
const GRID_ROW_HOSTS: usize = 32;

/// The host in the row of `source` and the column of `destination`, or `destination` if there is no other.
fn choose_next_host(source: usize, destination: usize, host_count: usize) -> usize {
    let corner = source - source % GRID_ROW_HOSTS + destination % GRID_ROW_HOSTS;
    if corner == source || corner >= host_count { destination } else { corner }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Message {
    /// The first message of a connection. `signature` describes the arguments that must be equal on all hosts.
    Hello {
        host_index: u32,
        address: SocketAddr,
        signature: String,
    },
    /// From host 0, when all hosts have joined. `addresses` starts with that of host 1.
    Start {
        run_id: u32,
        addresses: Vec<SocketAddr>,
    },
    Handoff {
        generator_index: u32,
        handoff: Handoff,
    },
    /// To host 0, at the end of a phase.
    Arrive(Box<Statistics>),
    /// From host 0, when all hosts have arrived.
    Release(CheckResults),
    Heartbeat,
}

/// Delivers handoffs to generators on any host.
pub(crate) struct Router {
    host_index: usize,
    /// The event queue of each generator of this host.
    pub generators: Vec<flume::Sender<Event>>,
    /// The send queue for each host. `None` closes the connection.
    peers: Vec<flume::Sender<Option<Message>>>,
}

// A send fails only when the run is already ending, so its result is ignored.
impl Router {
    pub fn send_handoff(&self, generator_index: u32, handoff: Handoff) {
        let Some(host_index) = (generator_index as usize).checked_div(self.generators.len()) else { return };
        if host_index == self.host_index {
            let event = Event::Handoff { handoff, arrival: Instant::now() };
            _ = self.generators[generator_index as usize % self.generators.len()].send(event);
        } else if let Some(peer) =
            self.peers.get(choose_next_host(self.host_index, host_index, self.peers.len()))
        {
            _ = peer.send(Some(Message::Handoff { generator_index, handoff }));
        }
    }

    fn broadcast_message(&self, message: Option<Message>) {
        self.peers.iter().for_each(|peer| _ = peer.send(message.clone()));
    }
}

pub(crate) struct Network {
    pub router: Arc<Router>,
    /// Chosen at random by host 0.
    pub run_id: u32,
    /// Barrier messages, and the errors of all connections.
    control: flume::Receiver<Result<Message>>,
    endpoint: Arc<Endpoint>,
    writers: JoinSet<()>,
    listener: JoinSet<()>,
}

impl Network {
    /// Returns when all hosts have joined.
    pub async fn join(
        hosts: &HostArgs,
        signature: String,
        generators: Vec<flume::Sender<Event>>,
    ) -> Result<Self> {
        let &HostArgs { host_index, host_count, host_timeout, .. } = hosts;
        ensure!(
            host_index < host_count,
            "--host-index must be below --host-count (host_index={host_index}, host_count={host_count})"
        );
        let (peers, queues) = (0..host_count).map(|_| flume::unbounded()).unzip();
        let router = Arc::new(Router { host_index: host_index as usize, generators, peers });
        let (control_sender, control) = flume::unbounded();
        let endpoint = Arc::new(Endpoint { router: router.clone(), control: control_sender, host_timeout });
        let mut network = Self {
            router,
            run_id: rand::random(),
            control,
            endpoint,
            writers: JoinSet::new(),
            listener: JoinSet::new(),
        };
        if host_count > 1 {
            let coordinator =
                hosts.coordinator.as_deref().context("--host-count above 1 requires --coordinator")?;
            (network.exchange_addresses(coordinator, signature, queues).await).with_context(|| {
                format!("join failed (coordinator={coordinator}, host_timeout={host_timeout:?})")
            })?;
        }
        Ok(network)
    }

    async fn exchange_addresses(
        &mut self,
        coordinator: &str,
        signature: String,
        queues: Vec<flume::Receiver<Option<Message>>>,
    ) -> Result<()> {
        let host_index = self.router.host_index;
        let (stream, bind_address) = if host_index == 0 {
            (None, tokio::net::lookup_host(coordinator).await?.next().context("the name has no address")?)
        } else {
            let stream = self.endpoint.connect_with_retries(coordinator).await?;
            let address = SocketAddr::new(stream.local_addr()?.ip(), 0);
            (Some(stream), address)
        };
        let socket = if bind_address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(bind_address)?;
        let hello = Message::Hello {
            host_index: host_index as u32,
            address: socket.local_addr()?,
            signature: signature.clone(),
        };
        self.listener.spawn(self.endpoint.clone().accept_connections(socket.listen(LISTEN_BACKLOG)?));

        let start_writer = |network: &mut Self, peer_index: usize, address: String, stream| {
            let (endpoint, hello, queue) =
                (network.endpoint.clone(), hello.clone(), queues[peer_index].clone());
            network.writers.spawn(async move {
                let result = endpoint.write_messages(peer_index, &address, stream, hello, queue).await;
                endpoint.report_error(peer_index, result);
            });
        };
        let addresses = if host_index == 0 {
            let addresses = self.collect_addresses(&signature).await?;
            self.router.broadcast_message(Some(Message::Start {
                run_id: self.run_id,
                addresses: addresses.clone(),
            }));
            addresses
        } else {
            start_writer(self, 0, coordinator.into(), stream);
            _ = self.router.peers[0].send(Some(Message::Heartbeat));
            let message = timeout(self.endpoint.host_timeout, self.receive_control()).await;
            let Message::Start { run_id, addresses } = message.context("host 0 did not start the run")??
            else {
                bail!("unexpected message before the start of the run");
            };
            self.run_id = run_id;
            addresses
        };
        for (peer_index, address) in (1..queues.len()).zip(addresses) {
            start_writer(self, peer_index, address.to_string(), None);
        }
        Ok(())
    }

    async fn collect_addresses(&self, expected: &str) -> Result<Vec<SocketAddr>> {
        let mut addresses = vec![None; self.router.peers.len()];
        while let Some(missing_index) = (1..addresses.len()).find(|&index| addresses[index].is_none()) {
            let message = timeout(self.endpoint.host_timeout, self.receive_control()).await;
            let message =
                message.with_context(|| format!("a host did not join (host_index={missing_index})"))??;
            if let Message::Hello { host_index, address, signature } = message {
                ensure!(
                    signature == expected,
                    "hosts have different arguments (host_index={host_index}, expected={expected}, actual={signature})"
                );
                let slot =
                    addresses.get_mut(host_index as usize).filter(|slot| slot.is_none() && host_index > 0);
                *slot.with_context(|| {
                    format!("duplicate or invalid --host-index (host_index={host_index})")
                })? = Some(address);
            }
        }
        Ok(addresses.into_iter().flatten().collect())
    }

    async fn receive_control(&self) -> Result<Message> {
        self.control.recv_async().await?
    }

    /// A barrier: waits for `local` and for the same call on every other host. Host 0 gets the statistics of all
    /// hosts; the others get their own, with the check results of all.
    pub async fn gather_statistics(
        &self,
        local: impl Future<Output = Result<Statistics>>,
    ) -> Result<Statistics> {
        if self.router.host_index > 0 {
            let arrive = async {
                let statistics = local.await?;
                _ = self.router.peers[0].send(Some(Message::Arrive(Box::new(statistics.clone()))));
                Ok(statistics)
            };
            return match tokio::try_join!(arrive, self.receive_control())? {
                (statistics, Message::Release(checks)) => Ok(Statistics { checks, ..statistics }),
                (_, message) => bail!("unexpected message at a barrier (message={message:?})"),
            };
        }
        let remote = async {
            let (mut total, mut arrived_count) = (Statistics::default(), 1);
            while arrived_count < self.router.peers.len() {
                if let Message::Arrive(statistics) = self.receive_control().await? {
                    total.merge(*statistics);
                    arrived_count += 1;
                }
            }
            Ok(total)
        };
        let (mut total, remote) = tokio::try_join!(local, remote)?;
        total.merge(remote);
        self.router.broadcast_message(Some(Message::Release(total.checks.clone())));
        Ok(total)
    }

    /// Flushes the queued messages.
    pub async fn close(&mut self) {
        self.router.broadcast_message(None);
        while self.writers.join_next().await.is_some() {}
    }
}

/// The state that the connections of a host share.
struct Endpoint {
    router: Arc<Router>,
    control: flume::Sender<Result<Message>>,
    host_timeout: Duration,
}

type Connection = Framed<TcpStream, LengthDelimitedCodec>;

async fn read_message(connection: &mut Connection, idle_timeout: Duration) -> Result<Message> {
    let frame = timeout(idle_timeout, connection.next()).await.context("heartbeat timed out")?;
    Ok(postcard::from_bytes_exact(&frame.context("connection closed")??)?)
}

impl Endpoint {
    fn has_heartbeats(&self, peer_index: usize) -> bool {
        peer_index == 0 || self.router.host_index == 0
    }

    fn get_idle_timeout(&self, peer_index: usize) -> Duration {
        if self.has_heartbeats(peer_index) { self.host_timeout } else { Duration::MAX }
    }

    fn report_error(&self, peer_index: usize, result: Result<()>) {
        if let Err(error) = result {
            _ = self.control.send(Err(anyhow!("lost a host (host_index={peer_index}): {error:#}")));
        }
    }

    async fn connect_with_retries(&self, address: &str) -> Result<TcpStream> {
        let start = Instant::now();
        loop {
            match timeout(self.host_timeout, TcpStream::connect(address)).await? {
                Err(_) if start.elapsed() < self.host_timeout => sleep(CONNECT_RETRY_INTERVAL).await,
                result => return Ok(result?),
            }
        }
    }

    async fn write_messages(
        &self,
        peer_index: usize,
        address: &str,
        stream: Option<TcpStream>,
        hello: Message,
        queue: flume::Receiver<Option<Message>>,
    ) -> Result<()> {
        let mut next = queue.recv_async().await?;
        let stream = match stream {
            _ if next.is_none() => return Ok(()),
            Some(stream) => stream,
            None => self.connect_with_retries(address).await?,
        };
        stream.set_nodelay(true)?;
        let mut connection = Connection::new(stream, LengthDelimitedCodec::new());
        let encode_message = |message: &Message| postcard::to_vec(message).map(logmerge_fs::Bytes::from);
        connection.feed(encode_message(&hello)?).await?;
        let heartbeat_interval = self.get_idle_timeout(peer_index) / HEARTBEATS_PER_TIMEOUT;
        while let Some(message) = next {
            timeout(self.host_timeout, connection.send(encode_message(&message)?)).await??;
            next = timeout(heartbeat_interval, queue.recv_async())
                .await
                .unwrap_or(Ok(Some(Message::Heartbeat)))?;
        }
        Ok(())
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut readers = JoinSet::new();
        let error = loop {
            match listener.accept().await {
                Ok((stream, _)) => readers.spawn(self.clone().serve_connection(stream)),
                Err(error) => break error,
            };
            while readers.try_join_next().is_some() {}
        };
        _ = self.control.send(Err(anyhow!("accept failed: {error}")));
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) {
        let mut connection = Connection::new(stream, LengthDelimitedCodec::new());
        let Ok(hello @ Message::Hello { host_index, .. }) =
            read_message(&mut connection, self.host_timeout).await
        else {
            tracing::warn!("ignored a connection that is not from a benchmark host");
            return;
        };
        if self.router.host_index == 0 {
            _ = self.control.send(Ok(hello));
        }
        let peer_index = host_index as usize;
        let error = loop {
            match read_message(&mut connection, self.get_idle_timeout(peer_index)).await {
                Ok(Message::Heartbeat) => {}
                Ok(Message::Handoff { generator_index, handoff }) => {
                    self.router.send_handoff(generator_index, handoff)
                }
                Ok(message) => _ = self.control.send(Ok(message)),
                Err(error) => break error,
            }
        };
        // Other peers close their connections after the last barrier, which this host may not have passed yet.
        if self.has_heartbeats(peer_index) {
            self.report_error(peer_index, Err(error));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::choose_next_host;

    #[test]
    fn handoff_reaches_any_host_in_two_hops() {
        for host_count in [2, 32, 33, 600] {
            for (source, destination) in
                (0..host_count * host_count).map(|pair| (pair / host_count, pair % host_count))
            {
                let next = choose_next_host(source, destination, host_count);
                assert!(next < host_count);
                assert_eq!(choose_next_host(next, destination, host_count), destination);
            }
        }
    }
}
