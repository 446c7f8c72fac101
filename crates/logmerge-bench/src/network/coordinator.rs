//! Admits hosts, declares them lost, releases barriers and collects statistics. Runs on host 0.
//!
//! A client that dies loses its uncommitted changes. So a host that misses such a change reports it with its writer,
//! and the coordinator decides: it is a wrong answer if the writer's host sends any later message, and an uncommitted
//! change if that host is lost first. A barrier waits for these decisions.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::connection::{HostDescription, Message, accept_with_retries, exchange_messages};
use super::router::assign_generators;
use crate::args::{HostArgs, PROGRESS_REPORTS_PER_TIMEOUT};
use crate::statistics::{Failures, Statistics};
use crate::time_series::{TimeSeries, convert_to_unix_seconds};

/// The link of host 0, which is a pair of channels.
const LOCAL_LINK_ID: u64 = 0;

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct LostHost {
    pub host_index: u32,
    pub address: Option<IpAddr>,
    pub reason: String,
    pub last_message_unix_seconds: Option<f64>,
    /// Units of the timed phase that are known to be committed, and that no barrier has counted.
    #[serde(skip)]
    pub committed_units: u64,
}

/// What the coordinator has learned so far.
#[derive(Default)]
pub(crate) struct RunRecord {
    pub time_series: TimeSeries,
    pub lost_hosts: Vec<LostHost>,
    /// Since the last barrier.
    pub failure_count: u64,
    /// Hosts with an operation that has lasted for a whole progress interval.
    pub blocked_host_count: usize,
    pub uncommitted_changes: Failures,
    /// When each host, by index, arrived at the last released barrier.
    pub arrival_times: BTreeMap<u32, Instant>,
}

/// A host that has joined and is not lost.
struct Member {
    sender: flume::Sender<Message>,
    description: HostDescription,
    last_message_time: Instant,
    /// Counted in ticks, so that a pause of host 0 does not expire the other hosts.
    silent_tick_count: u32,
    blocked_since: Option<Instant>,
    arrival_time: Option<Instant>,
    committed_units: u64,
    /// Changes of this host that others have missed since its last message.
    missing_changes: Failures,
}

enum Link {
    Connected(flume::Sender<Message>),
    Joined { host_index: u32 },
}

pub(super) struct Coordinator {
    hosts: HostArgs,
    signature: String,
    record: Arc<Mutex<RunRecord>>,
    links: HashMap<u64, Link>,
    members: BTreeMap<u32, Member>,
    /// By host index. Empty until the run starts.
    generators: Vec<Range<u32>>,
    /// Since the last barrier.
    statistics: Statistics,
}

impl Coordinator {
    pub fn new(hosts: HostArgs, signature: String, record: Arc<Mutex<RunRecord>>) -> Self {
        let (links, members, generators, statistics) = Default::default();
        Self { hosts, signature, record, links, members, generators, statistics }
    }

    /// Returns when every host has left or is lost.
    pub async fn serve_hosts(
        mut self,
        listener: Option<TcpListener>,
        local_sender: flume::Sender<Message>,
        local_receiver: flume::Receiver<Message>,
    ) {
        self.links.insert(LOCAL_LINK_ID, Link::Connected(local_sender));
        let (input_sender, inputs) = flume::unbounded();
        let (mut connections, mut link_id) = (JoinSet::new(), LOCAL_LINK_ID);
        let join_deadline = Instant::now() + self.hosts.join_timeout;
        let mut ticks = tokio::time::interval(self.hosts.get_progress_interval());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        if let Ok(join) = local_receiver.recv_async().await {
            self.handle_message(LOCAL_LINK_ID, join);
        }
        while !self.members.is_empty() {
            let is_complete = self.members.len() == self.hosts.host_count as usize;
            if !self.has_started() && (is_complete || Instant::now() >= join_deadline) {
                self.start_run();
            }
            tokio::select! {
                Ok(message) = local_receiver.recv_async() => self.handle_message(LOCAL_LINK_ID, message),
                Ok((link_id, message)) = inputs.recv_async() => self.handle_message(link_id, message),
                _ = ticks.tick() => self.expire_hosts(),
                Some(stream) = OptionFuture::from(listener.as_ref().map(accept_with_retries)) => {
                    link_id += 1;
                    let ((sender, queue), input_sender) = (flume::unbounded(), input_sender.clone());
                    self.links.insert(link_id, Link::Connected(sender));
                    let timeout = self.hosts.get_coordinator_timeout();
                    connections.spawn(async move {
                        let deliver_message = |message| _ = input_sender.send((link_id, message));
                        if let Err(error) = exchange_messages(stream, queue, timeout, deliver_message).await {
                            deliver_message(Message::Abort(format!("{error:#}")));
                        }
                    });
                    while connections.try_join_next().is_some() {}
                }
            }
        }
    }

    fn has_started(&self) -> bool {
        !self.generators.is_empty()
    }

    fn find_member(&mut self, generator_index: u32) -> Option<&mut Member> {
        let host_index = self.generators.partition_point(|range| range.end <= generator_index);
        self.members.get_mut(&(host_index as u32))
    }

    fn broadcast_message(&self, message: Message) {
        self.members.values().for_each(|member| _ = member.sender.send(message.clone()));
    }

    fn handle_message(&mut self, link_id: u64, message: Message) {
        match (self.links.get(&link_id), message) {
            (Some(&Link::Joined { host_index }), message) => self.handle_member_message(host_index, message),
            (None, _) | (_, Message::Heartbeat) => {}
            (Some(Link::Connected(sender)), Message::Join { host_index, description, signature }) => {
                let sender = sender.clone();
                if let Err(reason) = self.check_join(host_index, &signature) {
                    _ = sender.send(Message::Abort(reason.clone()));
                    self.links.remove(&link_id);
                    if !self.has_started() {
                        self.broadcast_message(Message::Abort(reason));
                    }
                    return;
                }
                let member = Member {
                    sender,
                    description,
                    last_message_time: Instant::now(),
                    silent_tick_count: 0,
                    blocked_since: None,
                    arrival_time: None,
                    committed_units: 0,
                    missing_changes: Failures::default(),
                };
                self.members.insert(host_index, member);
                self.links.insert(link_id, Link::Joined { host_index });
            }
            _ => {
                tracing::warn!("ignored a connection that is not from a benchmark host");
                self.links.remove(&link_id);
            }
        }
    }

    fn check_join(&self, host_index: u32, signature: &str) -> Result<(), String> {
        if self.has_started() {
            Err(format!("the run has started without this host (host_index={host_index})"))
        } else if signature != self.signature {
            Err(format!(
                "hosts have different arguments (host_index={host_index}, expected={}, actual={signature})",
                self.signature
            ))
        } else if host_index >= self.hosts.host_count || self.members.contains_key(&host_index) {
            Err(format!("duplicate or invalid --host-index (host_index={host_index})"))
        } else {
            Ok(())
        }
    }

    fn start_run(&mut self) {
        let describe_host = |host_index| match self.members.get(&host_index) {
            Some(member) => member.description,
            None => {
                let reason = format!("did not join within {:?}", self.hosts.join_timeout);
                self.record_lost_host(LostHost { host_index, reason, ..LostHost::default() });
                HostDescription::default()
            }
        };
        let descriptions: Vec<_> = (0..self.hosts.host_count).map(describe_host).collect();
        self.generators = assign_generators(&descriptions).collect();
        self.broadcast_message(Message::Start { run_id: rand::random(), descriptions });
    }

    fn handle_member_message(&mut self, host_index: u32, message: Message) {
        let Some(member) = self.members.get_mut(&host_index) else { return };
        if let Message::Abort(reason) = message {
            return self.remove_lost_host(host_index, reason);
        }
        (member.last_message_time, member.silent_tick_count) = (Instant::now(), 0);
        self.statistics.checks.wrong_answers.merge(std::mem::take(&mut member.missing_changes));
        match message {
            Message::Handoff { generator_index, .. } => {
                self.find_member(generator_index).map(|member| member.sender.send(message));
            }
            Message::Progress { statistics, blocked_time } => {
                let start = Instant::now().checked_sub(blocked_time);
                member.blocked_since = member.blocked_since.max(start).filter(|_| !blocked_time.is_zero());
                member.committed_units += statistics.committed_units;
                self.add_statistics(*statistics);
            }
            Message::Arrive(statistics) => {
                member.arrival_time = Some(Instant::now());
                member.committed_units += statistics.committed_units;
                member.committed_units =
                    member.committed_units.saturating_sub(statistics.count_created_units());
                self.add_statistics(*statistics);
            }
            Message::ShortenLoad { .. } => self.broadcast_message(message),
            Message::Leave => _ = self.members.remove(&host_index),
            _ => {}
        }
        self.release_barrier();
    }

    fn add_statistics(&mut self, mut statistics: Statistics) {
        self.record.lock().time_series.merge(std::mem::take(&mut statistics.time_series));
        for (writer, changes) in std::mem::take(&mut statistics.missing_changes) {
            match self.find_member(writer) {
                Some(member) => member.missing_changes.merge(changes),
                None => self.record.lock().uncommitted_changes.merge(changes),
            }
        }
        self.statistics.merge(statistics);
    }

    fn release_barrier(&mut self) {
        if !self
            .members
            .values()
            .all(|member| member.arrival_time.is_some() && member.missing_changes.count == 0)
        {
            return;
        }
        let arrivals =
            self.members.iter_mut().filter_map(|(&index, member)| Some((index, member.arrival_time.take()?)));
        self.record.lock().arrival_times = arrivals.collect();
        let shared = self.statistics.copy_shared_fields();
        for (&host_index, member) in &self.members {
            let statistics =
                if host_index == 0 { std::mem::take(&mut self.statistics) } else { shared.clone() };
            _ = member.sender.send(Message::Release(statistics.into()));
        }
    }

    /// Removes silent hosts, and hosts whose file system hangs while that of most others does not.
    fn expire_hosts(&mut self) {
        let blocked_count = self.members.values().filter(|member| member.blocked_since.is_some()).count();
        self.record.lock().blocked_host_count = blocked_count;
        self.record.lock().failure_count = self.statistics.checks.count_failures();
        let is_cluster_blocked = blocked_count > self.members.len() / 2;
        let (operation_timeout, mut expired) = (self.hosts.get_operation_timeout(), Vec::new());
        for (&host_index, member) in self.members.range_mut(1..) {
            member.silent_tick_count += 1;
            if member.silent_tick_count > PROGRESS_REPORTS_PER_TIMEOUT {
                expired.push((host_index, format!("no message for {:?}", self.hosts.host_timeout)));
            } else if is_cluster_blocked {
                member.blocked_since = member.blocked_since.map(|_| Instant::now());
            } else if member.blocked_since.is_some_and(|start| start.elapsed() > operation_timeout) {
                let reason = format!("an operation did not return within {operation_timeout:?}");
                self.statistics.checks.errors.record_failure(format!("{reason} (host_index={host_index})"));
                expired.push((host_index, reason));
            }
        }
        expired.into_iter().for_each(|(host_index, reason)| self.remove_lost_host(host_index, reason));
    }

    /// Before the start of the run, the host may join again.
    fn remove_lost_host(&mut self, host_index: u32, reason: String) {
        let Some(member) = self.members.remove(&host_index) else { return };
        self.links
            .retain(|_, link| !matches!(link, Link::Joined { host_index: index } if *index == host_index));
        _ = member.sender.send(Message::Abort(format!("the run continues without this host: {reason}")));
        if !self.has_started() {
            return;
        }
        self.record_lost_host(LostHost {
            host_index,
            address: member.description.address.map(|address| address.ip()),
            reason,
            last_message_unix_seconds: Some(convert_to_unix_seconds(member.last_message_time)),
            committed_units: member.committed_units,
        });
        self.record.lock().uncommitted_changes.merge(member.missing_changes);
        self.broadcast_message(Message::HostLost { host_index });
        self.release_barrier();
    }

    fn record_lost_host(&self, host: LostHost) {
        eprintln!("continuing without host {}: {}", host.host_index, host.reason);
        self.record.lock().lost_hosts.push(host);
    }
}
