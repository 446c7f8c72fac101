//! The start of a connection.
//!
//! 1. Mutual TLS. The connecting side requires the role that provides the service.
//! 2. The connecting side sends its protocol version in a frame of its own, then a [`Hello`].
//! 3. The accepting side sends an [`Answer`].
//!
//! The version frame and the first two answers have the same encoding in every protocol version. Two nodes refuse each other
//! if one knows that the cluster has a version that the other does not support.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use logmerge_format::{StoreId, Version};
use logmerge_runtime::{ByteStream, ClusterId, ClusterVersion, Environment};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsConnector};

use crate::frame::{FrameDecoder, encode_frame};
use crate::messages::UnswitchedPeer;
use crate::revocable_stream::Revocation;
use crate::rotation::KeyringEntry;
use crate::{Credentials, Role, RpcError};

/// The same in every build that supports cluster version 4 or later. A change to a message is gated by a [`Version`].
pub const PROTOCOL_VERSION: u32 = 15;
/// The `lease` settings of two connected nodes differ by at most this factor. So a worker's or fsck's renewals, five in each
/// of its leases, arrive within the leader's lease, and a leader knows how soon its followers may vote.
pub const MAX_LEASE_RATIO: u32 = 4;
const MAX_HANDSHAKE_FRAME_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    /// Admits clients and administrators.
    Session,
    /// Admits every role.
    Server,
    /// Admits servers.
    Raft,
    /// Admits every role. Only that store accepts it, so a process with two addresses does not count as two replicas.
    Store(StoreId),
    /// A store's memory of the Raft log. Admits servers.
    Witness,
    /// A session that a follower passes on to the leader. Admits clients and administrators.
    RelayedSession,
    /// The sessions that one follower passes on. Admits servers.
    Relay,
    /// A client's streams to the lock shards of one server. Admits clients and administrators.
    Shards,
    /// The requests of one shard host to another, or to the leader. Admits servers.
    ShardControl,
    /// The committed Raft entries, for a shard server. Admits servers.
    Feed,
    /// Forwards a connection to another server. Admits clients, workers and administrators.
    Tunnel,
}

impl Service {
    pub(crate) fn get_provider_role(self) -> Role {
        match self {
            Self::Shards
            | Self::ShardControl
            | Self::Session
            | Self::RelayedSession
            | Self::Relay
            | Self::Server
            | Self::Raft
            | Self::Feed
            | Self::Tunnel => Role::Server,
            Self::Store(_) | Self::Witness => Role::Store,
        }
    }

    pub(crate) fn admits_role(self, role: Role) -> bool {
        match self {
            Self::Shards | Self::Session | Self::RelayedSession => matches!(role, Role::Client | Role::Admin),
            Self::Raft | Self::Relay | Self::ShardControl | Self::Feed | Self::Witness => {
                role == Role::Server
            }
            Self::Tunnel => matches!(role, Role::Client | Role::Worker | Role::Admin),
            Self::Server | Self::Store(_) => true,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) cluster_id: ClusterId,
    pub(crate) service: Service,
    pub(crate) lease: Duration,
    pub(crate) known_version: Version,
    pub(crate) max_version: Version,
}

impl Hello {
    pub(crate) fn new(cluster_id: ClusterId, service: Service, environment: &Environment) -> Self {
        Self {
            cluster_id,
            service,
            lease: environment.settings.lease,
            known_version: environment.cluster_version.get_known_version(),
            max_version: environment.cluster_version.max_version(),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Accepted,
    Refused(String),
    /// The connecting node does not support `cluster_version`, so no retry can succeed.
    UnsupportedVersion {
        reason: String,
        cluster_version: Version,
    },
}

pub(crate) type TlsStream = tokio_rustls::TlsStream<Box<dyn ByteStream>>;

/// A connection whose peer holds credentials of this cluster.
pub(crate) struct SecureStream {
    pub(crate) stream: Box<TlsStream>,
    /// May hold bytes that follow the handshake.
    pub(crate) decoder: FrameDecoder,
    /// Set if the connection uses earlier credentials of this node.
    pub(crate) unswitched_peer: Option<Arc<UnswitchedPeer>>,
}

impl SecureStream {
    fn from_tls_result(result: io::Result<impl Into<TlsStream>>) -> Result<Self, RpcError> {
        let stream = Box::new(result?.into());
        Ok(Self { stream, decoder: FrameDecoder::new(MAX_HANDSHAKE_FRAME_BYTES), unswitched_peer: None })
    }

    pub(crate) async fn connect(
        stream: Box<dyn ByteStream>,
        credentials: &Credentials,
        service: Service,
    ) -> Result<Self, RpcError> {
        let connector = TlsConnector::from(credentials.client_config.clone());
        let peer_name = service.get_provider_role().to_subject_name();
        Self::from_tls_result(connector.connect(peer_name, stream).await)
    }

    /// `select_entry` gets the id of the peer's authority. Also returns the selected credentials.
    pub(crate) async fn accept(
        stream: Box<dyn ByteStream>,
        select_entry: impl FnOnce(Option<&[u8]>) -> KeyringEntry,
    ) -> Result<(Self, Credentials), RpcError> {
        let start = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), stream).await?;
        let KeyringEntry { credentials, revocation } =
            select_entry(start.client_hello().alpn().and_then(|mut protocols| protocols.next()));
        let start = StartHandshake::from_parts(start.accepted, revocation.bind_stream(start.io));
        Ok((Self::from_tls_result(start.into_stream(credentials.server_config.clone()).await)?, credentials))
    }

    pub(crate) async fn send_hello(
        &mut self,
        protocol_version: u32,
        hello: Hello,
        own_version: &ClusterVersion,
    ) -> Result<(), RpcError> {
        let mut frames = Vec::new();
        encode_frame(&protocol_version, &mut frames)?;
        encode_frame(&hello, &mut frames)?;
        self.write_frames(&frames).await?;
        match self.read_message().await? {
            Answer::Accepted => Ok(()),
            Answer::Refused(reason) => Err(RpcError::Refused(reason)),
            Answer::UnsupportedVersion { reason, cluster_version } => {
                own_version.record_unsupported_version(cluster_version);
                Err(RpcError::Refused(reason))
            }
        }
    }

    /// Returns the role of the peer and its `Hello`.
    pub(crate) async fn answer_hello(
        &mut self,
        cluster_id: ClusterId,
        local_role: Role,
        local_store_id: Option<StoreId>,
        environment: &Environment,
    ) -> Result<(Role, Hello), RpcError> {
        let own_hello = Hello::new(cluster_id, Service::Server, environment);
        let (hello, cluster_version) = (self.read_hello(cluster_id).await, own_hello.known_version);
        let is_peer_outdated = hello.as_ref().is_ok_and(|hello| hello.max_version < cluster_version);
        let result = hello.and_then(|hello| self.check_hello(hello, own_hello, local_role, local_store_id));
        let answer = match result.as_ref().map_err(RpcError::to_string) {
            Ok(_) => Answer::Accepted,
            Err(reason) if is_peer_outdated => Answer::UnsupportedVersion { reason, cluster_version },
            Err(reason) => Answer::Refused(reason),
        };
        let write_result = self.write_message(&answer).await;
        result.and_then(|peer| write_result.map(|()| peer))
    }

    /// Fails unless the peer has this protocol version and `cluster_id`.
    async fn read_hello(&mut self, cluster_id: ClusterId) -> Result<Hello, RpcError> {
        let refuse = |reason| Err(RpcError::Refused(reason));
        let peer_version: u32 = self.read_message().await?;
        if peer_version != PROTOCOL_VERSION {
            return refuse(format!(
                "protocol version mismatch (expected={PROTOCOL_VERSION}, actual={peer_version})"
            ));
        }
        let hello @ Hello { cluster_id: peer_cluster_id, .. } = self.read_message().await?;
        if peer_cluster_id != cluster_id {
            return refuse(format!("cluster id mismatch (expected={cluster_id}, actual={peer_cluster_id})"));
        }
        Ok(hello)
    }

    fn check_hello(
        &self,
        hello: Hello,
        Hello { lease, known_version, max_version, .. }: Hello,
        local_role: Role,
        local_store_id: Option<StoreId>,
    ) -> Result<(Role, Hello), RpcError> {
        let refuse = |reason| Err(RpcError::Refused(reason));
        let Hello { service, lease: peer_lease, .. } = hello;
        let cluster_version = known_version.max(hello.known_version);
        if cluster_version > max_version.min(hello.max_version) {
            return refuse(format!(
                "one node does not support the cluster's version; install a newer release on it (cluster_version={cluster_version}, \
                 {local_role}_max_version={max_version}, connecting_node_max_version={})",
                hello.max_version
            ));
        }
        if service.get_provider_role() != local_role {
            return refuse(format!(
                "role does not provide the service (role={local_role}, service={service:?})"
            ));
        }
        if let (Service::Store(expected), Some(actual)) = (service, local_store_id)
            && expected != actual
        {
            return refuse(format!("another store has this address (expected={expected}, actual={actual})"));
        }
        if lease.max(peer_lease) > lease.min(peer_lease) * MAX_LEASE_RATIO {
            return refuse(format!(
                "the lease settings differ by more than a factor of {MAX_LEASE_RATIO} \
                 ({local_role}_lease={lease:?}, connecting_node_lease={peer_lease:?})"
            ));
        }
        match self.get_peer_role() {
            Some(role) if service.admits_role(role) => Ok((role, hello)),
            Some(role) => refuse(format!("role may not use the service (role={role}, service={service:?})")),
            None => refuse("the certificate has no role".into()),
        }
    }

    pub(crate) fn get_peer_role(&self) -> Option<Role> {
        Role::from_certificate(self.stream.get_ref().1.peer_certificates()?.first()?)
    }

    /// The decoder's buffer is dropped, so the peer must have sent nothing after the last message that was read.
    pub(crate) fn into_tunnel(self, revocation: &Revocation) -> Box<dyn ByteStream> {
        Box::new(revocation.wrap_stream(self.stream))
    }

    pub(crate) async fn write_message(&mut self, message: &impl Serialize) -> Result<(), RpcError> {
        let mut frame = Vec::new();
        encode_frame(message, &mut frame)?;
        self.write_frames(&frame).await
    }

    pub(crate) async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T, RpcError> {
        self.decoder.read_message(&mut self.stream).await
    }

    pub(crate) async fn write_frames(&mut self, frames: &[u8]) -> Result<(), RpcError> {
        self.stream.write_all(frames).await?;
        Ok(self.stream.flush().await?)
    }
}
