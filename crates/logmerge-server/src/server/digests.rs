//! Logs the voters' digests of the state, so that a replica or a replay that differs from their majority stops.
//!
//! The leader's own digest counts as one among them. If they differ and none has a majority, nothing shows which state is
//! right, so no leader serves until one has.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use logmerge_raft::{Leadership, NotLeader, StateReader};
use logmerge_rpc::messages::{ServerError, ServerRequest, ServerResponse};
use logmerge_rpc::{RpcClient, Service, Transport};
use logmerge_state::{ClusterState, Command, DigestVotes};
use tokio::time::{sleep, timeout};

/// A replay is verified up to the last digest: all but the last second of the log, at the default lease.
const DIGESTS_PER_LEASE: u32 = 10;

/// Returns the digest of the `RecordDigest` at `raft_index`, unless it takes over `max_wait` to apply or has been replaced.
pub(super) async fn wait_for_digest(
    state: &StateReader<ClusterState>,
    raft_index: u64,
    max_wait: Duration,
) -> Option<u64> {
    let (recorded_index, digest) =
        timeout(max_wait, state.read_at(raft_index, ClusterState::get_recorded_digest)).await.ok()?;
    (recorded_index == raft_index).then_some(digest)
}

pub(super) struct DigestLogger<'a> {
    leadership: &'a Leadership<ClusterState>,
    followers: Vec<RpcClient<ServerRequest, Result<ServerResponse, ServerError>>>,
    lease: Duration,
}

impl<'a> DigestLogger<'a> {
    pub fn new(transport: &Transport, leadership: &'a Leadership<ClusterState>, own_index: u32) -> Self {
        let addresses = (0..).zip(transport.server_addresses()).filter(|(index, _)| *index != own_index);
        let followers =
            addresses.map(|(_, address)| RpcClient::new(transport.clone(), address, Service::Server));
        Self { leadership, followers: followers.collect(), lease: transport.environment().settings.lease }
    }

    /// Collects digests until a majority agrees, or every follower has answered or timed out.
    async fn log_digest(&self) -> Result<DigestVotes, NotLeader> {
        self.leadership.propose(Command::RecordDigest).await?;
        let (raft_index, digest) = self.leadership.read_async(ClusterState::get_recorded_digest).await;
        let mut votes = DigestVotes { server_count: self.followers.len() as u32 + 1, digests: vec![digest] };
        let request = ServerRequest::GetDigest { raft_index };
        let mut answers = FuturesUnordered::from_iter(
            self.followers.iter().map(|follower| follower.call(&request, self.lease / 2)),
        );
        while votes.find_majority().is_none()
            && let Some(answer) = answers.next().await
        {
            if let Ok(Ok(ServerResponse::Digest(digest))) = answer {
                votes.digests.extend(digest);
            }
        }
        self.leadership.propose(Command::CheckDigests(votes.clone())).await?;
        Ok(votes)
    }

    /// Returns once the state is not in dispute.
    pub async fn resolve_dispute(&self) -> Result<(), NotLeader> {
        while self.leadership.read_async(ClusterState::is_digest_disputed).await {
            let votes = self.log_digest().await?;
            if votes.find_majority().is_none() {
                tracing::error!(
                    ?votes,
                    "no leader serves: the servers' states differ, and no majority of them agrees. Start the servers that are down, \
                     or restart all of them"
                );
                sleep(self.lease / 2).await;
            }
        }
        Ok(())
    }

    /// Logs a digest after each interval in which a command has applied. Ends the term if the state is in dispute.
    pub async fn log_digests(&self) -> Result<(), NotLeader> {
        while !self.leadership.read_async(ClusterState::is_digest_disputed).await {
            sleep(self.lease / DIGESTS_PER_LEASE).await;
            if self.leadership.read_async(ClusterState::needs_digest).await {
                self.log_digest().await?;
            }
        }
        self.leadership.step_down();
        Err(NotLeader)
    }
}
