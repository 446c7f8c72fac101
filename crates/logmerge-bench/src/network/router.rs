//! Which host has each generator, which hosts are lost, and the path of a handoff.
//!
//! The hosts form a grid. A handoff travels along its sender's row and then along its receiver's column, so 1,000
//! hosts need 63 peers each instead of 999.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::connection::{HostDescription, Message};
use crate::generator::Event;
use crate::handoffs::Handoff;

const GRID_ROW_HOSTS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Route {
    /// Loses the handoff if a connection or the intermediate host fails.
    Grid,
    /// Delivers the handoff unless its sender or receiver is lost.
    Coordinator,
}

struct Host {
    generators: Range<u32>,
    /// `None` for host 0 and for a host that did not join.
    link: Option<flume::Sender<Message>>,
    is_lost: AtomicBool,
}

pub(crate) struct Router {
    host_index: usize,
    hosts: Vec<Host>,
    coordinator: flume::Sender<Message>,
    /// The event queue of each generator of this host.
    pub generators: Vec<flume::Sender<Event>>,
    pub duration_limit: OnceLock<Duration>,
}

/// Numbers the generators of all hosts consecutively.
pub(super) fn assign_generators(descriptions: &[HostDescription]) -> impl Iterator<Item = Range<u32>> {
    descriptions.iter().scan(0, |next_index: &mut u32, description| {
        let start = std::mem::replace(next_index, next_index.saturating_add(description.generator_count));
        Some(start..*next_index)
    })
}

// A send fails only when the run is already ending, so its result is ignored.
impl Router {
    pub(super) fn new(
        host_index: u32,
        descriptions: &[HostDescription],
        links: Vec<Option<flume::Sender<Message>>>,
        coordinator: flume::Sender<Message>,
        generators: Vec<flume::Sender<Event>>,
    ) -> Self {
        let hosts = (assign_generators(descriptions).zip(links))
            .map(|(generators, link)| Host { is_lost: generators.is_empty().into(), generators, link })
            .collect();
        Self {
            host_index: host_index as usize,
            hosts,
            coordinator,
            generators,
            duration_limit: OnceLock::new(),
        }
    }

    pub fn get_local_generators(&self) -> Range<u32> {
        self.hosts[self.host_index].generators.clone()
    }

    /// On all hosts that joined.
    pub fn count_generators(&self) -> u32 {
        self.hosts.last().map_or(0, |host| host.generators.end)
    }

    /// In ascending order.
    pub fn list_lost_generators(&self) -> Vec<u32> {
        let lost_hosts = self.hosts.iter().filter(|host| host.is_lost.load(Ordering::Relaxed));
        lost_hosts.flat_map(|host| host.generators.clone()).collect()
    }

    pub fn is_generator_lost(&self, generator_index: u32) -> bool {
        self.is_host_lost(self.find_host(generator_index))
    }

    fn find_host(&self, generator_index: u32) -> usize {
        self.hosts.partition_point(|host| host.generators.end <= generator_index)
    }

    fn is_host_lost(&self, host_index: usize) -> bool {
        self.hosts.get(host_index).is_none_or(|host| host.is_lost.load(Ordering::Relaxed))
    }

    pub(super) fn mark_lost(&self, host_index: u32) {
        if let Some(host) = self.hosts.get(host_index as usize) {
            host.is_lost.store(true, Ordering::Relaxed);
            self.generators.iter().for_each(|queue| _ = queue.send(Event::HostLost));
        }
    }

    /// Limits the timed phase of every host to `duration`.
    pub fn shorten_load(&self, duration: Duration) {
        self.send_to_coordinator(Message::ShortenLoad { duration });
    }

    pub(super) fn set_duration_limit(&self, duration: Duration) {
        _ = self.duration_limit.set(duration);
        self.generators.iter().for_each(|queue| _ = queue.send(Event::LoadShortened));
    }

    /// The host in this host's row and the column of `destination`, or `destination` if there is no other.
    fn choose_next_host(&self, destination: usize) -> usize {
        let corner = self.host_index - self.host_index % GRID_ROW_HOSTS + destination % GRID_ROW_HOSTS;
        if corner == self.host_index || self.is_host_lost(corner) { destination } else { corner }
    }

    /// Starts to open the connections that handoffs will use.
    pub fn connect_peers(&self) {
        for (host_index, host) in self.hosts.iter().enumerate() {
            if host_index != self.host_index && self.choose_next_host(host_index) == host_index {
                host.link.iter().for_each(|link| _ = link.send(Message::Heartbeat));
            }
        }
    }

    pub fn send_handoff(&self, generator_index: u32, handoff: Handoff, route: Route) {
        let destination = self.find_host(generator_index);
        if destination == self.host_index {
            let local_index = generator_index - self.get_local_generators().start;
            if let Some(queue) = self.generators.get(local_index as usize) {
                _ = queue.send(Event::Handoff { handoff, route, arrival: std::time::Instant::now() });
            }
        } else if !self.is_host_lost(destination) {
            let link = self.hosts[self.choose_next_host(destination)].link.as_ref();
            let link = link.filter(|_| route == Route::Grid).unwrap_or(&self.coordinator);
            _ = link.send(Message::Handoff { generator_index, handoff, route });
        }
    }

    pub(super) fn send_to_coordinator(&self, message: Message) {
        _ = self.coordinator.send(message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handoff_reaches_any_host_in_two_hops_and_avoids_lost_hosts() {
        for host_count in [2, 32, 33, 600] {
            let descriptions = vec![HostDescription { address: None, generator_count: 1 }; host_count];
            let (lost, live): (Vec<_>, Vec<_>) = (0..host_count).partition(|index| index % 7 == 5);
            let create_router = |index| {
                let links = vec![None; host_count];
                let router = Router::new(index, &descriptions, links, flume::unbounded().0, Vec::new());
                lost.iter().for_each(|&index| router.mark_lost(index as u32));
                router
            };
            let routers: Vec<_> = (0..host_count as u32).map(create_router).collect();
            for &source in &live {
                for &destination in &live {
                    let next = routers[source].choose_next_host(destination);
                    assert!(live.binary_search(&next).is_ok());
                    assert_eq!(routers[next].choose_next_host(destination), destination);
                }
            }
        }
    }
}
