//! The operating system's clock, network, randomness and disk.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::delayed_network::DelayedNetwork;
use crate::resolver::Resolver;
use crate::{ByteStream, Clock, Environment, Executor, Network, Random, Settings, StreamListener};

/// Every client reconnects at once after a failover. The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
/// Accepted connections leave `RLIMIT_NOFILE` divided by this to files and outgoing connections.
const DESCRIPTOR_RESERVE_DIVISOR: usize = 8;
/// A connection waits the lease divided by this for a new lookup of a known name, and for each address before it also tries
/// the next one. That leaves most of the shortest connection timeout, which is Raft's.
const FALLBACK_DELAY_DIVISOR: u32 = 100;

impl Environment {
    pub fn for_system(settings: Settings) -> Self {
        let mut network: Arc<dyn Network> =
            Arc::new(SystemNetwork { lease: settings.lease, resolver: Arc::default() });
        if !settings.emulated_round_trip.is_zero() {
            network = Arc::new(DelayedNetwork { network, round_trip: settings.emulated_round_trip });
        }
        Self {
            clock: Arc::new(SystemClock),
            cluster_version: Arc::new(crate::ClusterVersion::new(settings.max_version)),
            executor: Executor::System,
            network,
            random: Arc::new(SystemRandom),
            metrics: Arc::default(),
            settings: Arc::new(settings),
        }
    }
}

struct SystemClock;

impl Clock for SystemClock {
    fn get_monotonic_time(&self) -> Duration {
        clock_gettime(ClockId::Boottime).try_into().expect("CLOCK_BOOTTIME is not negative")
    }

    fn get_wall_time_nanos(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}

impl ByteStream for TcpStream {
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        *self = TcpStream::from_std(self.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

#[derive(Clone)]
struct SystemNetwork {
    lease: Duration,
    resolver: Arc<Resolver>,
}

/// Returns the first connection that succeeds. Each attempt starts when the previous one has failed, or `delay` after it.
async fn connect_to_any(addresses: &[SocketAddr], delay: Duration) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(untried.next().copied().map(TcpStream::connect));
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(delay), if untried.len() > 0 => {}
        }
    }
}

impl SystemNetwork {
    /// Makes the kernel end the connection, idle or not, when the peer's host has been silent for three leases.
    fn configure_stream(&self, stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
        // Keepalive times are whole seconds.
        let probe_interval = self.lease.max(Duration::from_secs(1));
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(
            &TcpKeepalive::new().with_time(probe_interval).with_interval(probe_interval),
        )?;
        socket.set_tcp_user_timeout(Some(3 * probe_interval))?;
        Ok(Box::new(stream))
    }
}

#[async_trait]
impl Network for SystemNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let delay = self.lease / FALLBACK_DELAY_DIVISOR;
        let addresses = self.resolver.resolve_address(address, delay).await?;
        self.configure_stream(connect_to_any(&addresses, delay).await?)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn StreamListener>> {
        let address =
            tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(SystemListener { listener: socket.listen(ACCEPT_BACKLOG)?, network: self.clone() }))
    }
}

struct SystemListener {
    listener: TcpListener,
    network: SystemNetwork,
}

#[async_trait]
impl StreamListener for SystemListener {
    async fn accept(&mut self) -> io::Result<(Box<dyn ByteStream>, String)> {
        let (stream, peer_address) = self.listener.accept().await?;
        let limit = self.get_descriptor_limit();
        // The kernel assigns the lowest free number, so no accepted connection keeps one of the reserve.
        if stream.as_raw_fd() as usize >= limit - limit / DESCRIPTOR_RESERVE_DIVISOR {
            return Err(io::Error::other(format!(
                "too few free descriptors; raise RLIMIT_NOFILE (limit={limit})"
            )));
        }
        Ok((self.network.configure_stream(stream)?, peer_address.to_string()))
    }

    fn get_descriptor_limit(&self) -> usize {
        getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connection_passes_over_a_silent_and_a_refusing_address() {
        let bind_socket = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        };
        let (silent, refusing, accepting) =
            (bind_socket().listen(0).unwrap(), bind_socket(), bind_socket().listen(1).unwrap());
        let addresses =
            [silent.local_addr(), refusing.local_addr(), accepting.local_addr()].map(Result::unwrap);
        // A listener whose queue is full drops further packets.
        let _queued_stream = TcpStream::connect(addresses[0]).await.unwrap();

        let stream = connect_to_any(&addresses, Duration::from_millis(10)).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[2]);
        let error = connect_to_any(&addresses[1..2], Duration::MAX).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
