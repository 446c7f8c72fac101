//! Requests to whichever server is the leader.

use std::borrow::Borrow;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use logmerge_format::Version;
use tokio::time::Instant;

use crate::messages::{ServerError, ServerRequest, ServerResponse};
use crate::{Backoff, RpcClient, RpcError, Service, Transport, compute_refusal_timeout};

/// A fifth of the lease: about as long as the other servers take to elect a new leader.
const MAX_SILENT_INTERVALS: u32 = 4;
/// Of the leader's address, by one call that finds no leader.
const LOOKUPS_PER_LEASE: u32 = 5;

/// Clones share their connections.
#[derive(Clone)]
pub struct ServerClient(Arc<ServerSet>);

struct ServerSet {
    transport: Transport,
    servers: Vec<RpcClient<ServerRequest, Result<ServerResponse, ServerError>>>,
}

/// Fails if the last error of every server is `Refused`.
fn check_not_refused(errors: &[Option<RpcError>]) -> Result<(), RpcError> {
    let is_refused = errors.iter().all(|error| matches!(error, Some(RpcError::Refused(_))));
    errors.last().cloned().flatten().filter(|_| is_refused).map_or(Ok(()), Err)
}

impl ServerClient {
    pub fn new(transport: Transport) -> Self {
        let create_client = |address: &String| {
            RpcClient::with_silence_limit(
                transport.clone(),
                address.clone(),
                Service::Server,
                MAX_SILENT_INTERVALS,
            )
        };
        let servers = transport.server_addresses().iter().map(create_client).collect();
        Self(Arc::new(ServerSet { transport, servers }))
    }

    pub fn transport(&self) -> &Transport {
        &self.0.transport
    }

    /// Repeats `request` until the leader answers, waiting up to one lease for each answer. Fails only with
    /// `Rejected`, with `InvalidMessage`, or with `Refused` if every server refuses this node for a quarter of a lease.
    pub async fn call(&self, request: ServerRequest) -> Result<ServerResponse, RpcError> {
        self.call_leader(|| &request, &mut Vec::new()).await
    }

    /// Like [`call`](Self::call), but creates the request anew for each attempt.
    pub async fn call_with_current_request(
        &self,
        create_request: impl FnMut() -> ServerRequest,
    ) -> Result<ServerResponse, RpcError> {
        self.call_leader(create_request, &mut Vec::new()).await
    }

    /// Like [`call`](Self::call), but fails with `TimedOut`, and the last error of each server, after `timeout`.
    pub async fn call_with_timeout(
        &self,
        request: ServerRequest,
        timeout: Duration,
    ) -> Result<ServerResponse, RpcError> {
        let mut errors = Vec::new();
        let result = tokio::time::timeout(timeout, self.call_leader(|| &request, &mut errors)).await;
        result.unwrap_or_else(|_| {
            check_not_refused(&errors)?;
            let details: String = (errors.iter().enumerate())
                .filter_map(|(index, error)| Some(format!("; server {index}: {}", error.as_ref()?)))
                .collect();
            Err(RpcError::TimedOut(format!("no leader answered (timeout={timeout:?}){details}")))
        })
    }

    /// Asks a follower for the address of its leader, which has not answered as one at the current address.
    async fn look_up_address(&self, follower_index: usize, leader_index: usize) {
        let ServerSet { transport, servers } = &*self.0;
        let environment = transport.environment();
        let timeout = environment.settings.lease / LOOKUPS_PER_LEASE;
        if environment.cluster_version.get_known_version() >= Version::PUBLISHED_ADDRESSES
            && let Ok(Ok(ServerResponse::ServerAddresses(addresses))) =
                servers[follower_index].call(&ServerRequest::GetServerAddresses(()), timeout).await
            && let Some(address) = addresses.get(leader_index)
        {
            transport.record_published_address(leader_index, address, true);
        }
    }

    /// Records the last error of each server in `errors`.
    async fn call_leader<R: Borrow<ServerRequest>>(
        &self,
        mut get_request: impl FnMut() -> R,
        errors: &mut Vec<Option<RpcError>>,
    ) -> Result<ServerResponse, RpcError> {
        let ServerSet { transport, servers } = &*self.0;
        let leader_index = transport.leader_index();
        let environment = transport.environment();
        let mut backoff = Backoff::new(environment);
        let mut index = leader_index.load(Ordering::Relaxed);
        // The servers tried since the last backoff. Each round reaches every server, whatever the hints say.
        let mut tried_indexes = Vec::new();
        let mut first_refusal_time = None;
        // A server's index, and that of the leader that it has named in this round.
        let mut last_hint = None;
        let mut next_lookup_time = Instant::now();
        loop {
            let request = get_request();
            let (error, leader_hint) =
                match servers[index].call(request.borrow(), environment.settings.lease).await {
                    Ok(Ok(response)) => {
                        leader_index.store(index, Ordering::Relaxed);
                        return Ok(response);
                    }
                    Ok(Err(ServerError::Rejected(reason))) => return Err(RpcError::Rejected(reason)),
                    Ok(Err(error @ ServerError::NotLeader { leader })) => {
                        (RpcError::Rejected(error.to_string()), leader)
                    }
                    Err(error @ RpcError::InvalidMessage(_)) => return Err(error),
                    Err(error) => (error, None),
                };
            errors.resize(servers.len(), None);
            errors[index] = Some(error);
            if let Err(error) = check_not_refused(errors)
                && first_refusal_time.get_or_insert_with(Instant::now).elapsed()
                    >= compute_refusal_timeout(&environment.settings)
            {
                return Err(error);
            }

            tried_indexes.push(index);
            last_hint = leader_hint.map(|hint| (index, hint as usize)).or(last_hint);
            if tried_indexes.len() == servers.len() {
                tried_indexes.clear();
                if let Some((follower_index, hinted_index)) = last_hint.take()
                    && Instant::now() >= next_lookup_time
                {
                    Box::pin(self.look_up_address(follower_index, hinted_index)).await;
                    next_lookup_time = Instant::now() + environment.settings.lease / LOOKUPS_PER_LEASE;
                }
                backoff.wait().await;
            }
            let next_index = (leader_hint.map(|hint| hint as usize).into_iter())
                .chain((1..=servers.len()).map(|offset| (index + offset) % servers.len()))
                .find(|candidate| *candidate < servers.len() && !tried_indexes.contains(candidate))
                .expect("one server is untried");
            // A caller with a short timeout must not start at the same silent server each time.
            let _ = leader_index.compare_exchange(index, next_index, Ordering::Relaxed, Ordering::Relaxed);
            index = next_index;
        }
    }
}
