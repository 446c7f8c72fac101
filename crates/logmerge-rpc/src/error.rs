//! The error of every connection and request.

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

impl From<std::io::Error> for RpcError {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::UnexpectedEof => Self::Disconnected("closed by the peer".into()),
            _ => Self::Disconnected(error.to_string()),
        }
    }
}
