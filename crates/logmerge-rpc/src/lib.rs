//! Messages, framing, TLS and retries. `docs/internals/protocol.md` describes the wire protocol.
//!
//! A [`Transport`] makes authenticated connections. Each carries either an ordered stream of messages in both
//! directions ([`Sender`] and [`Receiver`]), or requests and responses ([`RpcClient`] and
//! [`Incoming::serve_requests`]).

mod backoff;
mod channel;
mod credentials;
mod error;
mod frame;
mod handshake;
pub mod messages;
mod multiplexer;
mod node_reports;
mod refused_peers;
mod replaced_credentials;
mod revocable_stream;
mod rotation;
mod routes;
mod rpc_client;
mod rpc_server;
mod server_addresses;
mod server_client;
#[cfg(test)]
mod tests;
mod transport;
mod tunnel;

pub use backoff::Backoff;
pub use channel::{Receiver, Sender};
pub use credentials::{ClusterCredentials, Credentials, Role, compute_refusal_timeout};
pub use error::RpcError;
pub use frame::MAX_FRAME_BYTES;
pub use handshake::{MAX_LEASE_RATIO, PROTOCOL_VERSION, Service};
pub use multiplexer::*;
pub use rpc_client::{PendingResponse, RpcClient};
pub use server_client::ServerClient;
pub use transport::{Incoming, Listener, Transport, resume_panic};
pub use tunnel::Forwarder;
