//! The leader's view of its **members**: the voters and the shard servers.
//!
//! The leader probes each member once in each **round**. The answers decide the member's condition, and the next probe
//! tells a shard server from which voter to get its feed.

mod feed_sources;
mod member_health;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_raft::{Leadership, NotLeader};
use logmerge_rpc::messages::{
    ServerCondition, ServerError, ServerId, ServerProbe, ServerProbeAnswer, ServerRequest, ServerResponse,
    ShardLoad,
};
use logmerge_rpc::{RpcClient, Service};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::MissedTickBehavior;

use self::feed_sources::iter_feed_sources;
use self::member_health::{MemberHealth, ROUNDS_PER_LEASE, compute_delay_limit};
use super::ServerContext;
use crate::{ClusterState, Command};

#[derive(Clone, Debug)]
pub(crate) struct Member {
    pub id: ServerId,
    pub address: String,
    pub condition: ServerCondition,
    /// Of a shard server.
    pub feed_source: Option<ServerId>,
    /// From the latest probe to the answer that the leader's applied index was reached.
    pub delay: Duration,
    pub load: ShardLoad,
}

struct Peer {
    client: RpcClient<ServerRequest, Result<ServerResponse, ServerError>>,
    health: MemberHealth,
    feed_source: Option<ServerId>,
}

/// Lasts for one term.
pub(crate) struct Roster {
    context: ServerContext,
    leadership: Leadership<ClusterState>,
    /// The members other than the leader.
    peers: Mutex<BTreeMap<ServerId, Peer>>,
    server_registered: Notify,
}

impl Roster {
    pub(super) fn new(context: ServerContext, leadership: Leadership<ClusterState>) -> Self {
        let roster = Self { context, leadership, peers: Mutex::default(), server_registered: Notify::new() };
        roster.update_peers(MemberHealth::for_existing_member);
        roster
    }

    /// Returns the voters, the leader included, and then the shard servers, in id order.
    pub fn list_members(&self) -> Vec<Member> {
        let leader = Member {
            id: self.context.server_id,
            address: self.get_leader_address(),
            condition: ServerCondition::Ready,
            feed_source: None,
            delay: Duration::ZERO,
            load: self.context.load.get_load(),
        };
        let peers = self.peers.lock();
        let others = peers.iter().map(|(&id, peer)| Member {
            id,
            address: peer.client.address().to_owned(),
            condition: peer.health.get_condition(),
            feed_source: peer.feed_source,
            delay: peer.health.get_delay(),
            load: peer.health.get_load(),
        });
        let mut members: Vec<Member> = others.chain([leader]).collect();
        members.sort_by_key(|member| member.id);
        members
    }

    /// Lists a shard server that has just registered, and sends its first probe.
    pub(super) fn add_registered_servers(&self) {
        self.update_peers(MemberHealth::for_new_member);
        self.server_registered.notify_one();
    }

    fn get_leader_index(&self) -> u32 {
        self.context.server_id.voter_index().expect("the leader is a voter")
    }

    fn get_leader_address(&self) -> String {
        self.context.transport.server_addresses()[self.get_leader_index() as usize].clone()
    }

    fn get_round_interval(&self) -> Duration {
        self.context.transport.environment().settings.lease / ROUNDS_PER_LEASE
    }

    /// Makes `peers` agree with the replicated state.
    fn update_peers(&self, create_health: fn() -> MemberHealth) {
        let transport = &self.context.transport;
        let mut addresses: BTreeMap<ServerId, String> = (self.leadership).read(|state| {
            state.shard_servers.iter_servers().map(|(id, address)| (id, address.to_owned())).collect()
        });
        addresses.extend((0..).map(ServerId::for_voter).zip(transport.server_addresses().iter().cloned()));
        addresses.remove(&self.context.server_id);
        let mut peers = self.peers.lock();
        peers.retain(|id, _| addresses.contains_key(id));
        for (id, address) in addresses {
            peers.entry(id).or_insert_with(|| Peer {
                client: RpcClient::new(transport.clone(), address, Service::Server),
                health: create_health(),
                feed_source: None,
            });
        }
    }

    pub(super) async fn monitor_members(&self) -> Result<(), NotLeader> {
        let mut rounds = tokio::time::interval(self.get_round_interval());
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut probes = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((id, answer)) = probes.next() => {
                    self.finish_probe(id, answer);
                    continue;
                }
                _ = rounds.tick() => {
                    self.update_peers(MemberHealth::for_new_member);
                    self.finish_round();
                }
                () = self.server_registered.notified() => {}
            }
            probes.extend(self.start_probes());
        }
    }

    fn finish_probe(&self, id: ServerId, answer: Option<ServerProbeAnswer>) {
        self.peers.lock().entry(id).and_modify(|peer| peer.health.finish_probe(answer));
    }

    fn finish_round(&self) {
        let mut peers = self.peers.lock();
        let delay_limit =
            compute_delay_limit(peers.values().map(|peer| &peer.health), self.get_round_interval());
        for (&id, peer) in &mut *peers {
            let previous_condition = peer.health.get_condition();
            peer.health.finish_round(delay_limit);
            let (condition, address) = (peer.health.get_condition(), peer.client.address());
            if condition != previous_condition {
                tracing::info!(server_id = id.0, address, ?condition, "a server's condition changed");
            }
            if id.voter_index().is_none() && peer.health.is_removal_due() {
                tracing::info!(server_id = id.0, address, ?condition, "removing a shard server");
                drop(self.leadership.propose(Command::RemoveShardServer(id)));
            }
        }
    }

    /// Plans the feed's sources, and returns a probe of each member that has none in flight.
    fn start_probes(&self) -> Vec<impl Future<Output = (ServerId, Option<ServerProbeAnswer>)> + use<>> {
        let voters = self.leadership.get_server_health();
        let shard_host_ids: Vec<ServerId> = (self.context.state)
            .read(|state| state.shard_map().shards.iter().map(|shard| shard.host.id.server_id).collect());
        let mut peers = self.peers.lock();
        let can_feed = |(id, peer): &(&ServerId, &Peer)| {
            peer.health.can_feed() && id.voter_index().is_some_and(|index| voters[index as usize].caught_up)
        };
        let follower_ids = peers.iter().filter(can_feed).map(|(id, _)| *id).collect();
        let shard_server_ids = peers.keys().copied().filter(|id| id.voter_index().is_none());
        let sources = BTreeMap::from_iter(
            shard_server_ids.zip(iter_feed_sources(self.context.server_id, follower_ids)),
        );
        let is_follower = |id: &ServerId| id.voter_index().is_some() && *id != self.context.server_id;
        self.leadership.set_prompt_commit_notices(sources.values().chain(&shard_host_ids).any(is_follower));

        let applied_index = self.context.state.applied_index();
        let answer_timeout = self.context.transport.environment().settings.lease / 2;
        let mut probes = Vec::new();
        for (&server_id, peer) in &mut *peers {
            if !peer.health.try_start_probe(applied_index) {
                continue;
            }
            peer.feed_source = sources.get(&server_id).copied();
            let request = ServerRequest::ProbeServer(ServerProbe {
                server_id,
                leader_index: self.get_leader_index(),
                term: self.leadership.term(),
                applied_index,
                max_wait: self.get_round_interval() * 3 / 4,
                feed_source_index: peer.feed_source.and_then(ServerId::voter_index),
            });
            let client = peer.client.clone();
            probes.push(async move {
                match client.call(&request, answer_timeout).await {
                    Ok(Ok(ServerResponse::ProbeAnswer(answer))) => (server_id, Some(answer)),
                    _ => (server_id, None),
                }
            });
        }
        probes
    }
}
