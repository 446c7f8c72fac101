//! Carries a client's connection to one server, the **target**, through another, the **forwarder**.
//!
//! 1. The client makes an authenticated connection to the forwarder's [`Service::Tunnel`], and sends a [`TunnelTarget`].
//! 2. The forwarder connects to the target, and answers `Ok(())`, or `Err` with the reason for its failure.
//! 3. It copies bytes in both directions. They are the client's own TLS connection with the target, so the forwarder can
//!    neither read nor change a message, and the target sees the client's role.

use std::time::Duration;

use futures::future::{self, Either};
use logmerge_runtime::{ByteStream, Counter, Gauge};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::handshake::SecureStream;
use crate::routes::Route;
use crate::{Incoming, RpcError, Service, Transport};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TunnelTarget {
    /// A server index. The forwarder uses the address in its own configuration.
    Voter(u32),
    ShardServer {
        address: String,
    },
}

impl Transport {
    /// Returns the target of a tunnel to the server at `address`.
    pub(crate) fn get_tunnel_target(&self, address: &str) -> TunnelTarget {
        match self.server_addresses().iter().position(|voter_address| voter_address == address) {
            Some(server_index) => TunnelTarget::Voter(server_index as u32),
            None => TunnelTarget::ShardServer { address: address.to_owned() },
        }
    }

    /// Returns a connection whose further bytes go to `target`.
    pub(crate) async fn open_tunnel(
        &self,
        target: &TunnelTarget,
        forwarder_address: &str,
    ) -> Result<SecureStream, RpcError> {
        let request = async {
            let mut stream =
                self.connect_on_route(forwarder_address, &Route::Direct, Service::Tunnel).await?;
            stream.write_message(target).await?;
            stream.read_message::<Result<(), String>>().await?.map_err(RpcError::Disconnected)?;
            Ok(stream)
        };
        // A forwarder's refusal must not pass for one by the target.
        request.await.map_err(|error: RpcError| {
            RpcError::Disconnected(format!(
                "open tunnel failed: {error} (forwarder_address={forwarder_address})"
            ))
        })
    }
}

/// The tunnels of one server. Each has two descriptors and fixed buffers, and reads no faster than it can write.
pub struct Forwarder {
    transport: Transport,
    permits: Semaphore,
    open_count: Gauge,
    refusal_count: Counter,
}

/// Counts a tunnel until it is dropped.
struct OpenTunnel<'a>(&'a Gauge);

impl Drop for OpenTunnel<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Forwarder {
    pub fn new(transport: Transport) -> Self {
        let environment = transport.environment();
        Self {
            permits: Semaphore::new(environment.settings.tunnel_limit),
            open_count: (environment.metrics)
                .register_metric("open_tunnels", "Connections that this server forwards to another"),
            refusal_count: (environment.metrics).register_metric(
                "refused_tunnels",
                "Tunnels refused at tunnel_limit, or for a target outside the cluster",
            ),
            transport,
        }
    }

    /// Serves a connection to [`Service::Tunnel`]. `shard_server_addresses` are those of the registered shard servers.
    pub async fn serve_tunnel(&self, incoming: Incoming, shard_server_addresses: Vec<String>) {
        let Incoming { mut stream, peer_address, .. } = incoming;
        let lease = self.transport.environment().settings.lease;
        let permit = self.permits.try_acquire();
        let connect = async {
            let target = stream.read_message().await.map_err(|error| error.to_string())?;
            let address = (permit.as_ref())
                .map_err(|_| "the server has reached tunnel_limit".to_owned())
                .and_then(|_| self.resolve_target(target, &shard_server_addresses))
                .inspect_err(|reason| {
                    self.refusal_count.inc();
                    tracing::warn!(peer_address, reason, "tunnel refused");
                })?;
            let result = self.transport.environment().network.connect(&address).await;
            result.map_err(|error| format!("connect failed: {error} (address={address})"))
        };
        let result = timeout(lease / 4, connect).await.unwrap_or_else(|_| Err("connect timed out".into()));
        let write_result = stream.write_message(&result.as_ref().map(drop)).await;
        match result {
            Ok(target_stream) if write_result.is_ok() => {
                self.open_count.inc();
                let _open_tunnel = OpenTunnel(&self.open_count);
                copy_both_directions(stream, target_stream, lease).await;
            }
            result => tracing::debug!(peer_address, error = result.err(), "open tunnel failed"),
        }
    }

    fn resolve_target(
        &self,
        target: TunnelTarget,
        shard_server_addresses: &[String],
    ) -> Result<String, String> {
        let address = match &target {
            TunnelTarget::Voter(server_index) => {
                self.transport.server_addresses().get(*server_index as usize)
            }
            TunnelTarget::ShardServer { address } => {
                shard_server_addresses.iter().find(|known| *known == address)
            }
        };
        let address =
            address.ok_or_else(|| format!("the target is no server of this cluster (target={target:?})"))?;
        Ok(self.transport.resolve_server_address(address))
    }
}

/// Passes the end of `reader` on to `writer`, whether or not it is an error.
async fn copy_until_end(mut reader: impl AsyncRead + Unpin, mut writer: impl AsyncWrite + Unpin) {
    _ = tokio::io::copy(&mut reader, &mut writer).await;
    _ = writer.shutdown().await;
}

/// When one direction has ended, the other has `linger_timeout` to deliver its last bytes.
async fn copy_both_directions(client: SecureStream, target: Box<dyn ByteStream>, linger_timeout: Duration) {
    let (client_reader, client_writer) = tokio::io::split(client.stream);
    let (target_reader, target_writer) = tokio::io::split(target);
    let requests = std::pin::pin!(copy_until_end(client_reader, target_writer));
    let responses = std::pin::pin!(copy_until_end(target_reader, client_writer));
    let remaining = match future::select(requests, responses).await {
        Either::Left(((), responses)) => Either::Left(responses),
        Either::Right(((), requests)) => Either::Right(requests),
    };
    _ = timeout(linger_timeout, remaining).await;
}
