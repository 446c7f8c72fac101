//! The error of every connection and request.

use std::io;

use rustls::{AlertDescription, CertificateError};

const FOREIGN_PEER_REASON: &str =
    "the two sides have credentials of different clusters, as the peer's certificate shows";

/// After `Disconnected` or `TimedOut`, the peer may or may not have received the message.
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
    /// The leader answered `ServerError::Rejected`.
    #[error("{0}")]
    Rejected(String),
}

impl RpcError {
    /// Whether the peer's certificate is of another cluster, and not just of another rotation.
    pub fn is_foreign_peer(&self) -> bool {
        matches!(self, Self::Refused(message) if message.contains(FOREIGN_PEER_REASON))
    }

    pub(crate) fn add_peer_address(mut self, peer_address: &str) -> Self {
        let (Self::Disconnected(message)
        | Self::TimedOut(message)
        | Self::Refused(message)
        | Self::InvalidMessage(message)
        | Self::Rejected(message)) = &mut self;
        *message = format!("connection with {peer_address} failed: {message}");
        self
    }

    pub(crate) fn log_connection_end(&self) {
        match self {
            Self::Disconnected(_) => tracing::debug!(error = %self, "connection ended"),
            _ => tracing::warn!(error = %self, "connection ended"),
        }
    }
}

impl From<io::Error> for RpcError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|source| source.downcast_ref::<rustls::Error>()) {
            Some(tls_error) => tls_error.into(),
            None if error.kind() == io::ErrorKind::UnexpectedEof => {
                Self::Disconnected("closed by the peer".into())
            }
            None => Self::Disconnected(error.to_string()),
        }
    }
}

impl From<&rustls::Error> for RpcError {
    fn from(error: &rustls::Error) -> Self {
        use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage, NoCertificatesPresented};
        let reason = match error {
            InvalidCertificate(CertificateError::NotValidForNameContext { .. }) => {
                "the peer's role does not provide the service"
            }
            // An authority's name has the cluster id, and a rotation keeps it.
            InvalidCertificate(CertificateError::UnknownIssuer) => FOREIGN_PEER_REASON,
            InvalidCertificate(CertificateError::BadSignature)
            | AlertReceived(AlertDescription::UnknownCA | AlertDescription::DecryptError) => {
                "the two sides have credentials of different clusters, or those of one side were replaced"
            }
            NoCertificatesPresented | AlertReceived(AlertDescription::CertificateRequired) => {
                "the connecting side has no credentials"
            }
            InvalidCertificate(_) => "the peer's credentials are invalid",
            InvalidMessage(_) => "the peer does not use TLS",
            _ => return Self::Disconnected(format!("TLS failed: {error}")),
        };
        Self::Refused(format!("{reason} ({error})"))
    }
}
