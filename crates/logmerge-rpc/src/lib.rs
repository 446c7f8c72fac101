//! Messages, framing, TLS and retries.
#![allow(unused)]

pub mod messages;

use logmerge_runtime::*;
use messages::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::marker::PhantomData;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// The largest encoded message.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Server,
    Store,
    Worker,
    Client,
    Admin,
}
/// The handshake admits only servers to `Raft`, and only clients and administrators to `Session`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    Session,
    Server,
    Raft,
    Store,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    /// The connection could not be made, or has ended.
    #[error("{0}")]
    Disconnected(String),
    #[error("{0}")]
    TimedOut(String),
    /// Wrong credentials, cluster id or protocol version.
    #[error("{0}")]
    Refused(String),
    /// A message is too large or does not decode.
    #[error("{0}")]
    InvalidMessage(String),
    /// `ServerError::Rejected`.
    #[error("{0}")]
    Rejected(String),
}

/// The credentials of every role, in memory.
#[derive(Clone)]
pub struct ClusterCredentials;
impl ClusterCredentials {
    pub fn generate(cluster_id: ClusterId) -> Self {
        todo!()
    }
    pub fn get_credentials(&self, role: Role) -> Credentials {
        todo!()
    }
}
/// The credentials of one role. Cheap to clone.
#[derive(Clone)]
pub struct Credentials;

#[derive(Clone)]
pub struct Transport;
impl Transport {
    pub fn new(environment: Environment, config: Arc<ClusterConfig>, credentials: Credentials) -> Self {
        todo!()
    }
    /// Uses the system environment and the credentials of `role` in `config.credentials_directory`.
    pub fn for_system(config: ClusterConfig, role: Role) -> Result<Self, ConfigError> {
        todo!()
    }
    pub fn environment(&self) -> &Environment {
        todo!()
    }
    pub fn config(&self) -> &Arc<ClusterConfig> {
        todo!()
    }
    pub fn role(&self) -> Role {
        todo!()
    }
    pub fn server_addresses(&self) -> &[String] {
        todo!()
    }
    /// Times out by itself.
    pub async fn connect<Tx: Serialize, Rx: DeserializeOwned>(
        &self,
        address: &str,
        service: Service,
    ) -> Result<(Sender<Tx>, Receiver<Rx>), RpcError> {
        todo!()
    }
    pub async fn listen(&self, address: &str) -> std::io::Result<Listener> {
        todo!()
    }
}
pub struct Listener;
impl Listener {
    /// Returns the next connection that passed the handshake. Cancel-safe.
    pub async fn accept(&mut self) -> Incoming {
        todo!()
    }
}
pub struct Incoming {
    pub role: Role,
    pub service: Service,
    pub peer_address: String,
}
impl Incoming {
    pub fn into_channel<Tx: Serialize, Rx: DeserializeOwned>(self) -> (Sender<Tx>, Receiver<Rx>) {
        todo!()
    }
    /// Answers an `RpcClient` until the connection ends; unfinished handler futures are then dropped. `handler` is called in
    /// arrival order, and up to `max_concurrency` of its futures run concurrently within the calling task.
    pub async fn serve_requests<Request, Response, Reply>(
        self,
        max_concurrency: usize,
        handler: impl FnMut(Request) -> Reply,
    ) where
        Request: DeserializeOwned,
        Response: Serialize,
        Reply: Future<Output = Response>,
    {
        todo!()
    }
}

/// Dropping the last clone flushes the queued messages and ends the peer's stream.
pub struct Sender<T>(PhantomData<fn(T)>);
impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        todo!()
    }
}
impl<T: Serialize> Sender<T> {
    /// Queues `message` without blocking. Closes the connection if the queue is over its limit.
    pub fn send(&self, message: &T) -> Result<(), RpcError> {
        todo!()
    }
    /// Waits until the queue is short, then queues `message`.
    pub async fn send_with_backpressure(&self, message: &T) -> Result<(), RpcError> {
        todo!()
    }
    /// Fails the local `Receiver` at once, flushes the queued messages and ends the connection.
    pub fn close(&self) {
        todo!()
    }
    pub fn is_closed(&self) -> bool {
        todo!()
    }
}
pub struct Receiver<T>(PhantomData<fn() -> T>);
impl<T: DeserializeOwned> Receiver<T> {
    /// Cancel-safe. Every error is final.
    pub async fn receive(&mut self) -> Result<T, RpcError> {
        todo!()
    }
    /// Returns a message that is already buffered, if there is one.
    pub fn try_receive(&mut self) -> Result<Option<T>, RpcError> {
        todo!()
    }
}

/// Clones share one connection.
pub struct RpcClient<Request, Response>(PhantomData<fn(Request) -> Response>);
impl<Request, Response> Clone for RpcClient<Request, Response> {
    fn clone(&self) -> Self {
        todo!()
    }
}
impl<Request: Serialize + 'static, Response: DeserializeOwned + Send + 'static> RpcClient<Request, Response> {
    pub fn new(transport: Transport, address: impl Into<String>, service: Service) -> Self {
        todo!()
    }
    pub fn address(&self) -> &str {
        todo!()
    }
    /// Whether the last attempt to reach the peer failed.
    pub fn is_down(&self) -> bool {
        todo!()
    }
    /// Sends `request` once.
    pub async fn call(&self, request: &Request, timeout: Duration) -> Result<Response, RpcError> {
        todo!()
    }
    /// Returns when `request` is queued, so that successive requests arrive in order. `timeout` includes the response.
    pub async fn send_request(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Result<PendingResponse<Response>, RpcError> {
        todo!()
    }
}
pub struct PendingResponse<Response>(PhantomData<fn() -> Response>);
impl<Response> PendingResponse<Response> {
    pub async fn receive(self) -> Result<Response, RpcError> {
        todo!()
    }
}

/// The server answers with `Result<ServerResponse, ServerError>` through `serve_requests`.
#[derive(Clone)]
pub struct ServerClient;
impl ServerClient {
    pub fn new(transport: Transport) -> Self {
        todo!()
    }
    /// Retries until the leader answers. Fails only with `Rejected`, `InvalidMessage`, or `Refused` by every server.
    pub async fn call(&self, request: ServerRequest) -> Result<ServerResponse, RpcError> {
        todo!()
    }
    pub async fn call_with_timeout(
        &self,
        request: ServerRequest,
        timeout: Duration,
    ) -> Result<ServerResponse, RpcError> {
        todo!()
    }
}
