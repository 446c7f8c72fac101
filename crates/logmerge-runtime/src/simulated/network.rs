//! An in-memory network of named hosts.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::stream::{Connection, SimulatedStream};
use super::{SeededRandom, SimulatedClock, TimeSource};
use crate::{ByteStream, Environment, Executor, HashMap, Network, Settings, StreamListener};

const ACCEPT_BACKLOG: usize = 4096;

pub(super) type HostId = usize;
/// `None` matches every other host.
type HostPattern = Option<HostId>;
type AcceptedStream = (Box<dyn ByteStream>, String);

pub(super) struct Links {
    time_source: TimeSource,
    random: Xoshiro256PlusPlus,
    latency: RangeInclusive<Duration>,
    /// The start time of each partition, by source and destination.
    partitions: HashMap<(HostPattern, HostPattern), Duration>,
    /// By host, and by its index in a packet's `[source, destination]`.
    bandwidth_limits: HashMap<(HostId, usize), BandwidthLimit>,
    /// Added to each packet that a host sends.
    send_delays: HashMap<HostId, Duration>,
}

struct BandwidthLimit {
    bytes_per_second: u64,
    /// The time at which every queued packet has been transmitted.
    idle_time: Duration,
}

impl Links {
    pub(super) fn get_time(&self) -> Duration {
        (self.time_source)()
    }

    pub(super) fn sample_latency(&mut self) -> Duration {
        self.random.random_range(self.latency.clone())
    }

    pub(super) fn has_bandwidth_limit(&self, hosts: [HostId; 2]) -> bool {
        hosts.iter().any(|&host| self.bandwidth_limits.contains_key(&(host, 0)))
    }

    /// Queues a packet from `hosts[0]` to `hosts[1]`, and returns its arrival time.
    pub(super) fn schedule_packet(&mut self, hosts: [HostId; 2], size_bytes: usize) -> Duration {
        let mut time = self.get_time();
        for key in hosts.into_iter().zip(0..) {
            if let Some(limit) = self.bandwidth_limits.get_mut(&key) {
                let duration = Duration::from_secs_f64(size_bytes as f64 / limit.bytes_per_second as f64);
                time = time.max(limit.idle_time) + duration;
                limit.idle_time = time;
            }
        }
        time + self.sample_latency() + self.send_delays.get(&hosts[0]).copied().unwrap_or_default()
    }

    /// Returns since when `source` cannot reach `destination`.
    pub(super) fn get_partition_start(&self, source: HostId, destination: HostId) -> Option<Duration> {
        let (source, destination) = (Some(source), Some(destination));
        let patterns = [(source, destination), (source, None), (None, destination)];
        patterns
            .iter()
            .filter_map(|pattern| self.partitions.get(pattern).copied())
            .min()
            .filter(|_| source != destination)
    }

    /// Returns since when no round trip is possible between `hosts`.
    pub(super) fn get_outage_start(&self, [first, second]: [HostId; 2]) -> Option<Duration> {
        self.get_partition_start(first, second)
            .into_iter()
            .chain(self.get_partition_start(second, first))
            .min()
    }
}

pub(super) struct NetworkState {
    pub(super) links: Links,
    pub(super) connections: BTreeMap<u64, Connection>,
    next_connection_id: u64,
    hosts: HashMap<String, (HostId, Arc<SimulatedClock>)>,
    listeners: HashMap<String, (HostId, mpsc::Sender<AcceptedStream>)>,
}

/// Clones share one network. An address is `host:port`.
///
/// Streams behave like TCP: a partition delays their bytes, and ends them when it has lasted three leases.
#[derive(Clone)]
pub struct SimulatedNetwork {
    state: Arc<Mutex<NetworkState>>,
    partitions_changed: Arc<Notify>,
}

impl SimulatedNetwork {
    /// For hosts that all run on the current runtime.
    pub fn new(seed: u64) -> Self {
        let origin = Instant::now();
        Self::with_time_source(seed, Arc::new(move || origin.elapsed()))
    }

    pub fn with_time_source(seed: u64, time_source: TimeSource) -> Self {
        let links = Links {
            time_source,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            latency: Duration::ZERO..=Duration::ZERO,
            partitions: HashMap::default(),
            bandwidth_limits: HashMap::default(),
            send_delays: HashMap::default(),
        };
        let state = NetworkState {
            links,
            connections: BTreeMap::new(),
            next_connection_id: 0,
            hosts: HashMap::default(),
            listeners: HashMap::default(),
        };
        Self { state: Arc::new(Mutex::new(state)), partitions_changed: Arc::default() }
    }

    /// Returns the environment of a new process on `host`.
    pub fn create_environment(&self, host: &str, settings: Settings) -> Environment {
        let (host_id, clock) = self.register_host(host);
        let network = HostNetwork {
            network: self.clone(),
            host: host.to_owned(),
            host_id,
            outage_timeout: 3 * settings.lease,
        };
        Environment {
            clock,
            cluster_version: Arc::new(crate::ClusterVersion::new(settings.max_version)),
            executor: Executor::Simulated,
            network: Arc::new(network),
            random: Arc::new(SeededRandom::new(self.state.lock().links.random.random())),
            metrics: Arc::default(),
            settings: Arc::new(settings),
        }
    }

    pub fn get_clock(&self, host: &str) -> Arc<SimulatedClock> {
        self.register_host(host).1
    }

    /// Sets the one-way delay. The default is zero. tokio rounds each delay up to a millisecond.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.state.lock().links.latency = latency;
    }

    /// Makes the connections of `host` share `bytes_per_second` in each direction. The default is no limit.
    pub fn set_bandwidth(&self, host: &str, bytes_per_second: u64) {
        let host_id = self.register_host(host).0;
        let create_limit = || BandwidthLimit { bytes_per_second, idle_time: Duration::ZERO };
        self.state
            .lock()
            .links
            .bandwidth_limits
            .extend([0, 1].map(|index| ((host_id, index), create_limit())));
    }

    /// Adds `delay` to the bytes that `host` sends from now on.
    pub fn set_send_delay(&self, host: &str, delay: Duration) {
        let host_id = self.register_host(host).0;
        self.state.lock().links.send_delays.insert(host_id, delay);
    }

    pub fn partition_hosts(&self, first_host: &str, second_host: &str) {
        self.partition_one_way(first_host, second_host);
        self.partition_one_way(second_host, first_host);
    }

    pub fn partition_one_way(&self, source_host: &str, destination_host: &str) {
        self.add_partition(Some(source_host), Some(destination_host));
    }

    /// Partitions `host` from every other host, present or future.
    pub fn isolate_host(&self, host: &str) {
        self.add_partition(Some(host), None);
        self.add_partition(None, Some(host));
    }

    pub fn heal_partitions(&self) {
        self.state.lock().links.partitions.clear();
        self.wake_all_tasks();
    }

    /// Ends every connection of `host` and discards the bytes in transit.
    pub fn reset_connections(&self, host: &str) {
        let host_id = self.register_host(host).0;
        let mut state = self.state.lock();
        for connection in
            state.connections.values_mut().filter(|connection| connection.hosts.contains(&host_id))
        {
            connection.fail(io::ErrorKind::ConnectionReset);
        }
    }

    /// Closes the streams of `host`, whose process is about to be killed. tokio would drop them in an order that depends on
    /// the task ids, which all threads share, so a seed would not replay.
    pub fn close_streams(&self, host: &str) {
        let host_id = self.register_host(host).0;
        let NetworkState { connections, links, .. } = &mut *self.state.lock();
        for connection in connections.values_mut() {
            let hosts = connection.hosts;
            for side in (0..2).filter(|side| hosts[*side] == host_id) {
                connection.close_writer(links, side);
                connection.wake_tasks();
            }
        }
    }

    /// Counts the connections that are open on at least one side.
    pub fn get_connection_count(&self) -> usize {
        self.state.lock().connections.len()
    }

    fn register_host(&self, host: &str) -> (HostId, Arc<SimulatedClock>) {
        let NetworkState { hosts, links, .. } = &mut *self.state.lock();
        let host_id = hosts.len();
        hosts
            .entry(host.to_owned())
            .or_insert_with(|| (host_id, Arc::new(SimulatedClock::new(links.time_source.clone()))))
            .clone()
    }

    /// Reverses [`Self::add_partition`].
    pub fn remove_partition(&self, source_host: Option<&str>, destination_host: Option<&str>) {
        let pattern = [source_host, destination_host].map(|host| Some(self.register_host(host?).0));
        self.state.lock().links.partitions.remove(&pattern.into());
        self.wake_all_tasks();
    }

    /// Partitions one direction. `None` matches every other host.
    pub fn add_partition(&self, source_host: Option<&str>, destination_host: Option<&str>) {
        let pattern = [source_host, destination_host].map(|host| Some(self.register_host(host?).0));
        let start_time = self.state.lock().links.get_time();
        self.state.lock().links.partitions.entry(pattern.into()).or_insert(start_time);
        self.wake_all_tasks();
    }

    fn wake_all_tasks(&self) {
        self.state.lock().connections.values_mut().for_each(Connection::wake_tasks);
        self.partitions_changed.notify_waiters();
    }
}

struct HostNetwork {
    network: SimulatedNetwork,
    host: String,
    host_id: HostId,
    outage_timeout: Duration,
}

impl HostNetwork {
    /// Returns `None` during a partition.
    fn try_connect(&self, address: &str) -> Option<io::Result<Box<dyn ByteStream>>> {
        let named_host_id =
            self.network.register_host(address.rsplit_once(':').map_or(address, |(host, _)| host)).0;
        let mut state = self.network.state.lock();
        let listener = state.listeners.get(address).cloned();
        let hosts = [self.host_id, listener.as_ref().map_or(named_host_id, |(host_id, _)| *host_id)];
        if state.links.get_outage_start(hosts).is_some() {
            return None;
        }
        let connection_id = state.next_connection_id;
        state.next_connection_id += 1;
        state.connections.insert(connection_id, Connection::new(hosts, self.outage_timeout));
        drop(state);

        let [local, remote] = SimulatedStream::create_pair(&self.network.state, connection_id);
        let local_address = format!("{}:{connection_id}", self.host);
        let is_accepted =
            listener.is_some_and(|(_, backlog)| backlog.try_send((remote, local_address)).is_ok());
        Some(if is_accepted { Ok(local) } else { Err(io::ErrorKind::ConnectionRefused.into()) })
    }
}

#[async_trait]
impl Network for HostNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let round_trip_time = 2 * self.network.state.lock().links.sample_latency();
        if !round_trip_time.is_zero() {
            tokio::time::sleep(round_trip_time).await;
        }
        loop {
            let partitions_changed = self.network.partitions_changed.notified();
            if let Some(result) = self.try_connect(address) {
                return result;
            }
            partitions_changed.await;
        }
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn StreamListener>> {
        let (sender, receiver) = mpsc::channel(ACCEPT_BACKLOG);
        let mut state = self.network.state.lock();
        if state.listeners.get(address).is_some_and(|(_, backlog)| !backlog.is_closed()) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        // The previous backlog may hold a stream, whose destructor locks the state.
        let _previous_listener = state.listeners.insert(address.to_owned(), (self.host_id, sender));
        drop(state);
        Ok(Box::new(SimulatedListener(receiver)))
    }
}

struct SimulatedListener(mpsc::Receiver<AcceptedStream>);

#[async_trait]
impl StreamListener for SimulatedListener {
    async fn accept(&mut self) -> io::Result<AcceptedStream> {
        Ok(self.0.recv().await.ok_or(io::ErrorKind::NetworkDown)?)
    }
}
