//! The operating system's clock, network, randomness and disk.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::delayed_network::DelayedNetwork;
use crate::{ByteStream, Clock, Environment, Executor, Network, Random, Settings, StreamListener};

/// Every client reconnects at once after a failover. The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
/// Accepted connections leave `RLIMIT_NOFILE` divided by this to files and outgoing connections.
const DESCRIPTOR_RESERVE_DIVISOR: usize = 8;

impl Environment {
    pub fn for_system(settings: Settings) -> Self {
        let mut network: Arc<dyn Network> = Arc::new(SystemNetwork { lease: settings.lease });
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

#[derive(Clone, Copy)]
struct SystemNetwork {
    lease: Duration,
}

impl SystemNetwork {
    /// Makes the kernel end the connection, idle or not, when the peer's host has been silent for three leases.
    fn configure_stream(self, stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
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
        self.configure_stream(TcpStream::connect(address).await?)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn StreamListener>> {
        let address =
            tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(SystemListener { listener: socket.listen(ACCEPT_BACKLOG)?, network: *self }))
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
