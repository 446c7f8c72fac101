//! Chooses how a client reaches each server: directly, or through a [tunnel](crate::tunnel) of another server.
//!
//! All connections to one server share its **route**. A change of the route ends them, and their owners reconnect as after
//! any other failure. A **check** probes the current route first and the others after a delay. It changes the route only if
//! another one works while the current one does not, so a server that is slow or down causes no change.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, future};
use logmerge_runtime::Gauge;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::revocable_stream::Revocation;
use crate::{RpcError, Service, Transport};

/// Shard servers that one check tries after the voters.
const MAX_SHARD_SERVER_FORWARDERS: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Route {
    #[default]
    Direct,
    Tunnel {
        forwarder_address: String,
    },
}

pub(crate) struct RouteTimeouts {
    /// How long a connection attempt waits before it requests a check, and a check before it probes a second route.
    pub silence: Duration,
    /// Between the probes of the further routes.
    probe_spacing: Duration,
    /// Of each step of a probe.
    probe: Duration,
    /// How long connection attempts fail before a check. A failover is shorter, so the leader's exit causes none.
    failure: Duration,
    /// The least time between two checks.
    check_interval: Duration,
    /// Between the probes of the direct route while a tunnel is in use.
    direct_probe_interval: Duration,
}

#[derive(Default)]
struct ServerRoute {
    route: Route,
    /// Ends the connections that use `route`.
    revocation: Revocation,
    /// Since when every connection attempt has failed.
    first_failure_time: Option<Instant>,
    /// Wakes the server's [`RouteMonitor`], if it has one.
    check_requested: Option<Arc<Notify>>,
}

/// By a voter's address in [`Transport::config`], or a shard server's address.
#[derive(Default)]
pub(crate) struct RouteTable(Mutex<BTreeMap<String, ServerRoute>>);

impl RouteTable {
    fn lock_entry(&self, address: &str) -> MappedMutexGuard<'_, ServerRoute> {
        MutexGuard::map(self.0.lock(), |routes| routes.entry(address.to_owned()).or_default())
    }

    /// Returns the route, and the revocation to which a connection on it is bound.
    pub fn get_route(&self, address: &str) -> (Route, Revocation) {
        let entry = self.lock_entry(address);
        (entry.route.clone(), entry.revocation.clone())
    }

    pub fn end_connections(&self, address: &str) {
        std::mem::take(&mut self.lock_entry(address).revocation).revoke();
    }
}

impl Transport {
    pub(crate) fn get_route_timeouts(&self) -> RouteTimeouts {
        let lease = self.environment().settings.lease;
        RouteTimeouts {
            silence: lease / 20,
            probe_spacing: lease / 100,
            probe: lease / 4,
            failure: lease / 5,
            check_interval: lease / 5,
            direct_probe_interval: lease / 2,
        }
    }

    /// Reports that the server at `address` is silent. If another route to it works, its connections end, and new ones use
    /// that route. Has no effect for a role that may not use tunnels.
    pub fn request_route_check(&self, address: &str) {
        if !Service::Tunnel.admits_role(self.role()) {
            return;
        }
        let mut entry = self.routes().lock_entry(address);
        if let Some(check_requested) = &entry.check_requested {
            return check_requested.notify_one();
        }
        let check_requested = entry.check_requested.insert(Arc::default()).clone();
        drop(entry);
        tokio::spawn(
            RouteMonitor { transport: self.clone(), address: address.to_owned(), check_requested }.run(),
        );
    }

    /// `error` is `None` if the attempt succeeded.
    pub(crate) fn record_connection_attempt(
        &self,
        address: &str,
        used_address: &str,
        error: Option<&RpcError>,
    ) {
        if self.routes().lock_entry(address).route == Route::Direct {
            self.record_address_result(address, used_address, error.is_none());
        }
        let mut entry = self.routes().lock_entry(address);
        if matches!(error, None | Some(RpcError::Refused(_))) {
            entry.first_failure_time = None;
            return;
        }
        let failure_duration = entry.first_failure_time.get_or_insert_with(Instant::now).elapsed();
        let needs_check =
            entry.route != Route::Direct || failure_duration >= self.get_route_timeouts().failure;
        drop(entry);
        if needs_check {
            self.request_route_check(address);
        }
    }
}

/// Runs during a check and while the route is a tunnel. Dropping it restores the direct route.
struct RouteMonitor {
    transport: Transport,
    address: String,
    check_requested: Arc<Notify>,
}

impl RouteMonitor {
    async fn run(self) {
        loop {
            if let Some(route) = self.find_working_route().await {
                self.set_route(route);
                self.check_requested.notified().now_or_never();
            }
            sleep(self.transport.get_route_timeouts().check_interval).await;
            tokio::select! {
                biased;
                () = self.check_requested.notified() => {}
                () = self.wait_until_tunnel_is_unneeded() => return,
            }
        }
    }

    async fn wait_until_tunnel_is_unneeded(&self) {
        let has_tunnelled_connection = || {
            let entry = self.transport.routes().lock_entry(&self.address);
            entry.route != Route::Direct && entry.revocation.has_streams()
        };
        while has_tunnelled_connection() && self.probe_route(&Route::Direct).await.is_none() {
            sleep(self.transport.get_route_timeouts().direct_probe_interval).await;
        }
    }

    /// Returns the duration of the probe if the server answers. A refusal of this node is an answer.
    async fn probe_route(&self, route: &Route) -> Option<Duration> {
        let (start_time, timeout) = (Instant::now(), self.transport.get_route_timeouts().probe);
        let used_address = self.transport.resolve_server_address(&self.address);
        let result = self.transport.probe_server(&self.address, route, timeout).await;
        if *route == Route::Direct {
            self.transport.record_address_result(&self.address, &used_address, result.is_ok());
        }
        matches!(result, Ok(()) | Err(RpcError::Refused(_))).then(|| start_time.elapsed())
    }

    /// Returns `current`, the direct route, and the tunnels of the voters and then of some connected shard servers. The
    /// forwarders are in random order, which spreads the clients over them.
    fn list_routes(&self, current: &Route) -> Vec<Route> {
        let voter_addresses = self.transport.server_addresses();
        let mut addresses = voter_addresses.to_vec();
        for (address, entry) in &*self.transport.routes().0.lock() {
            if entry.route != Route::Direct {
                addresses.retain(|other| other != address);
            } else if entry.revocation.has_streams() && !voter_addresses.contains(address) {
                addresses.push(address.clone());
            }
        }
        addresses.retain(|address| *address != self.address);
        let random = &self.transport.environment().random;
        addresses.sort_by_cached_key(|address| (!voter_addresses.contains(address), random.generate_u64()));
        addresses.truncate(voter_addresses.len() + MAX_SHARD_SERVER_FORWARDERS);
        let tunnels = addresses.into_iter().map(|forwarder_address| Route::Tunnel { forwarder_address });
        let others = std::iter::once(Route::Direct).chain(tunnels).filter(|route| route != current);
        std::iter::once(current.clone()).chain(others).collect()
    }

    async fn find_working_route(&self) -> Option<Route> {
        let timeouts = self.transport.get_route_timeouts();
        let (current, _) = self.transport.routes().get_route(&self.address);
        let (mut routes, mut probes) = (self.list_routes(&current).into_iter(), FuturesUnordered::new());
        let mut delay = timeouts.silence;
        let (route, duration) = loop {
            let next_probe =
                routes.next().map(|route| async { Some((self.probe_route(&route).await?, route)) });
            let wait_time = if next_probe.is_some() { delay } else { timeouts.probe };
            probes.extend(next_probe);
            match timeout(wait_time, probes.next()).await {
                Ok(Some(Some((_, route)))) if route == current => return Some(route),
                Ok(Some(Some((duration, route)))) => break (route, duration),
                Ok(None) => return None,
                Ok(Some(None)) | Err(_) => delay = timeouts.probe_spacing,
            }
        };
        // A server that resumes after a pause answers its probes in any order.
        let is_current =
            |answer: Option<(Duration, Route)>| answer.is_some_and(|(_, route)| route == current);
        let is_current_working =
            timeout(duration, probes.any(|answer| future::ready(is_current(answer)))).await;
        Some(if is_current_working == Ok(true) { current } else { route })
    }

    fn set_route(&self, route: Route) {
        let (address, routes) = (&self.address, self.transport.routes());
        let previous_route = std::mem::replace(&mut routes.lock_entry(address).route, route.clone());
        if route == previous_route {
            return;
        }
        routes.end_connections(address);
        let tunnelled_count: Gauge = (self.transport.environment().metrics).register_metric(
            "tunnelled_servers",
            "Servers that this node reaches only through another server",
        );
        tunnelled_count
            .inc_by(i64::from(route != Route::Direct) - i64::from(previous_route != Route::Direct));
        match route {
            Route::Direct => tracing::info!(address, "stopped tunnelling to a server"),
            Route::Tunnel { forwarder_address } => tracing::warn!(
                address,
                forwarder_address,
                "a server is unreachable; tunnelling its connections through another"
            ),
        }
    }
}

impl Drop for RouteMonitor {
    fn drop(&mut self) {
        self.set_route(Route::Direct);
        self.transport.routes().lock_entry(&self.address).check_requested = None;
    }
}
