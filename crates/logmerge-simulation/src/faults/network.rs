//! Partitions, lost replies and resets.

use std::time::Duration;

use logmerge_testkit::NodeId;
use rand::prelude::*;
use tokio::time::sleep;

use super::{Fault, FaultInjector, FaultKind, Target};
use crate::clients::Clients;
use crate::options::choose_value;
use crate::{LEASE, Random};

impl FaultInjector<'_> {
    pub(super) async fn reset_client_connections(&self, duration: Duration, random: &mut Random) {
        let (network, end_time) = (self.cluster.network(), self.scheduler.get_time() + duration);
        while self.scheduler.get_time() < end_time {
            let host = Clients::format_host(random.random_range(0..self.clients.get_count()));
            // One side keeps sending, so the two disagree about several messages at the reset.
            let (source, destination) = choose_value(random, &[(Some(&*host), None), (None, Some(&*host))]);
            network.add_partition(source, destination);
            let max_delay = LEASE / choose_value(random, &[10, 100, 300]);
            sleep(random.random_range(Duration::ZERO..max_delay)).await;
            network.reset_connections(&host);
            network.remove_partition(source, destination);
            sleep(random.random_range(Duration::ZERO..LEASE / 30)).await;
        }
    }

    pub(super) async fn stall_links(&self, random: &mut Random) {
        let (network, end_time) = (self.cluster.network(), self.scheduler.get_time() + LEASE);
        let is_server =
            |target: &&Target| matches!(target, Target::Node(NodeId::Server(_) | NodeId::ShardServer(_)));
        let servers = Vec::from_iter(self.targets.iter().filter(is_server).map(|server| server.to_host()));
        let clients = Vec::from_iter((0..self.clients.get_count()).map(Clients::format_host));
        while self.scheduler.get_time() < end_time {
            let server = servers.choose(random).expect("there is a server");
            let links = match random.random() {
                true => Vec::from_iter(servers.iter().map(|source| (source, server))),
                false => Vec::from_iter(clients.iter().map(|destination| (server, destination))),
            };
            links
                .iter()
                .for_each(|(source, destination)| network.add_partition(Some(source), Some(destination)));
            sleep(random.random_range(LEASE / 100..LEASE / 25)).await;
            links
                .iter()
                .for_each(|(source, destination)| network.remove_partition(Some(source), Some(destination)));
        }
    }

    pub(super) async fn partition_network(
        &self,
        Fault { kind, target, duration }: Fault,
        random: &mut Random,
    ) {
        let host = Some(target.to_host());
        let peers = match (kind, random.random_range(0..3)) {
            (FaultKind::Isolation | FaultKind::LostReplies, _) => vec![None],
            (FaultKind::IsolationWithClient, _) => Vec::new(),
            (_, selection) => {
                let peers = self.targets.iter().filter(|peer| match selection {
                    0 => matches!(peer, Target::Node(NodeId::Store(_))),
                    1 => matches!(peer, Target::Node(NodeId::Server(_))),
                    _ => random.random_bool(0.4),
                });
                peers.map(|peer| Some(peer.to_host())).collect()
            }
        };
        let client_host = Clients::format_host(random.random_range(0..self.clients.get_count()));
        let all_hosts = Vec::from_iter(self.targets.iter().map(|peer| peer.to_host()));
        let mut links = Vec::new();
        let (is_inbound, is_outbound) = match kind {
            FaultKind::LostReplies => (true, false),
            FaultKind::OneWayPartition => choose_value(random, &[(true, false), (false, true)]),
            _ => (true, true),
        };
        for peer in &peers {
            links.extend(is_inbound.then_some((peer.as_deref(), host.as_deref())));
            links.extend(is_outbound.then_some((host.as_deref(), peer.as_deref())));
        }
        if kind == FaultKind::IsolationWithClient {
            let inner_hosts = [host.as_deref(), Some(&*client_host)];
            for outer_host in
                all_hosts.iter().map(|peer| Some(&**peer)).filter(|peer| !inner_hosts.contains(peer))
            {
                links.extend(
                    inner_hosts
                        .into_iter()
                        .flat_map(|inner_host| [(inner_host, outer_host), (outer_host, inner_host)]),
                );
            }
        }
        tracing::info!(?links, "partitioning");
        let network = self.cluster.network();
        links.iter().for_each(|&(source, destination)| network.add_partition(source, destination));
        sleep(duration).await;
        if kind == FaultKind::LostReplies {
            network.reset_connections(&target.to_host());
        }
        links.iter().for_each(|&(source, destination)| network.remove_partition(source, destination));
    }
}
