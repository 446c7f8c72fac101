//! Moves the leadership away from a server whose network is slow, since every commit waits for its round trips.
//!
//! Late answers do not tell a slow leader from a slow network. So the leader asks each voter for its own round trip to a
//! majority, and steps down only if another one's is far shorter.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logmerge_raft::NotLeader;
use logmerge_rpc::messages::{ServerCondition, ServerError, ServerRequest, ServerResponse};
use logmerge_rpc::{RpcClient, Service, Transport};
use tokio::time::{Instant, sleep};

use super::Leader;
use super::leader::call_voters;

/// It does not scale with the lease, since a busy machine causes shorter delays.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(40);
/// A measurement takes the shortest of this many calls. The first includes the handshake.
const PING_COUNT: usize = 4;
const CHECKS_PER_LEASE: u32 = 50;
/// Consecutive checks that must find the round trip slow: 1.6 s by default.
const SLOW_CHECK_COUNT: u32 = 8;
/// Limits the rate of elections if it is the leader's own load that delays it.
const MIN_TERM_LEASES: u32 = 2;

/// Returns the time in which the server `own_index` hears from enough other voters for a majority.
pub(super) async fn measure_quorum_round_trip(transport: &Transport, own_index: u32) -> Option<Duration> {
    let (addresses, timeout) = (transport.server_addresses(), transport.environment().settings.lease / 5);
    let measure_round_trip = async |address| {
        let client = RpcClient::<_, Result<ServerResponse, ServerError>>::new(
            transport.clone(),
            address,
            Service::Server,
        );
        let mut round_trip = Duration::MAX;
        for _ in 0..PING_COUNT {
            let start_time = Instant::now();
            client.call(&ServerRequest::Ping, timeout).await.ok()?.ok()?;
            round_trip = round_trip.min(start_time.elapsed());
        }
        Some(round_trip)
    };
    let mut measurements = FuturesUnordered::new();
    for (server_index, address) in (0..).zip(addresses) {
        measurements.extend((server_index != own_index).then(|| measure_round_trip(address.clone())));
    }
    let mut round_trips = vec![Duration::ZERO];
    while round_trips.len() <= addresses.len() / 2 {
        round_trips.extend(measurements.next().await?);
    }
    round_trips.into_iter().max()
}

impl Leader {
    /// Returns after stepping down.
    pub(super) async fn monitor_quorum_round_trip(&self) -> Result<(), NotLeader> {
        sleep(self.lease() * MIN_TERM_LEASES).await;
        loop {
            self.wait_until_quorum_is_late().await;
            let (own_round_trip, responses) = tokio::join!(
                measure_quorum_round_trip(&self.transport, self.server_index),
                call_voters(
                    &self.transport,
                    self.server_index,
                    self.list_servers(),
                    &ServerRequest::MeasureQuorumRoundTrip
                )
            );
            let round_trips = responses.into_iter().filter_map(|(server_index, response)| match response {
                ServerResponse::QuorumRoundTrip(round_trip) => Some((round_trip?, server_index)),
                _ => None,
            });
            if let Some((round_trip, successor_index)) = round_trips.min()
                && own_round_trip
                    .is_some_and(|own_round_trip| own_round_trip > round_trip * 2 + SLOW_ROUND_TRIP)
            {
                tracing::warn!(
                    ?own_round_trip,
                    successor_round_trip = ?round_trip,
                    successor_index,
                    "stepping down: another server reaches a majority much sooner"
                );
                self.leadership.transfer_leadership(successor_index);
                return Err(NotLeader);
            }
        }
    }

    async fn wait_until_quorum_is_late(&self) {
        let mut slow_count = 0;
        while slow_count < SLOW_CHECK_COUNT {
            sleep(self.lease() / CHECKS_PER_LEASE).await;
            let mut timely_voters = self.roster.list_members();
            timely_voters.retain(|member| {
                member.id.voter_index().is_some()
                    && member.condition != ServerCondition::Down
                    && member.delay < SLOW_ROUND_TRIP
            });
            let has_majority = timely_voters.len() > self.transport.server_addresses().len() / 2;
            slow_count = if has_majority { 0 } else { slow_count + 1 };
        }
    }
}
