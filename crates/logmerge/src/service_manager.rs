//! Tells a service manager that a node is ready, and whether a restart could cure its failure.

use logmerge_rpc::RpcError;
use logmerge_runtime::ConfigError;
use logmerge_server::ServerFailure;
use logmerge_store::StoreError;

/// Has no effect unless `NOTIFY_SOCKET` is set.
pub fn notify_ready() {
    if let Err(error) = sd_notify::notify(false, &[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "notify service manager failed");
    }
}

/// Gives `systemctl status` the reason for the exit.
pub fn notify_failure(message: &str) -> std::io::Result<()> {
    sd_notify::notify(false, &[sd_notify::NotifyState::Status(&message.replace('\n', " "))])
}

/// Whether the node has refused its configuration, its credentials or its data directory, or the cluster has refused it.
pub fn is_refusal(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ServerFailure::Replica(error)) => error.is_refusal(),
        Some(ServerFailure::UnknownIndex { .. } | ServerFailure::VoterAddress(_)) => true,
        Some(ServerFailure::Register(error)) => matches!(error, RpcError::Refused(_)),
        _ => error.is::<ConfigError>() || matches!(error.downcast_ref(), Some(StoreError::Refused(_))),
    }
}
