//! Carries the sessions of many clients from a follower to the leader on one connection, which reduces the leader's
//! packets and system calls (`relay_sessions`).
//!
//! A relay holds no state and interprets no message. To both ends it is a connection that may be slow or may break.

use std::sync::Arc;

use logmerge_rpc::messages::{ClientMessage, ServerMessage};
use logmerge_rpc::{Incoming, MultiplexedConnection, Multiplexer, RpcError, Service};
use tokio::task::{JoinError, JoinSet};
use tokio_util::task::AbortOnDropHandle;

use super::Node;

pub(super) struct RelayConnection {
    leader_index: u32,
    multiplexer: Arc<Multiplexer<ClientMessage, ServerMessage>>,
    _task: AbortOnDropHandle<()>,
}

impl Node {
    async fn connect_to_leader(&self) -> Result<Arc<Multiplexer<ClientMessage, ServerMessage>>, RpcError> {
        let mut current = self.relay_connection.lock().await;
        let leader_index = self
            .replica
            .get_leader_hint()
            .ok_or_else(|| RpcError::Disconnected("no leader is known".into()))?;
        if let Some(current) = current
            .as_ref()
            .filter(|current| current.leader_index == leader_index && !current.multiplexer.is_closed())
        {
            return Ok(current.multiplexer.clone());
        }
        let address = &self.transport.server_addresses()[leader_index as usize];
        let mut connection =
            MultiplexedConnection::new(self.transport.connect(address, Service::Relay).await?);
        let multiplexer = connection.multiplexer.clone();
        // The leader opens no stream, so the call returns only when the connection ends.
        let task =
            AbortOnDropHandle::new(tokio::spawn(async move { drop(connection.accept_stream().await) }));
        *current = Some(RelayConnection { leader_index, multiplexer: multiplexer.clone(), _task: task });
        Ok(multiplexer)
    }

    /// The follower's side. Returns why the session ended.
    pub(super) async fn relay_session(
        &self,
        incoming: Incoming,
    ) -> Result<std::convert::Infallible, RpcError> {
        let (client_sender, mut client_receiver) = incoming.into_channel::<ServerMessage, ClientMessage>();
        let timeout = self.transport.environment().settings.lease / 2;
        let multiplexer = tokio::time::timeout(timeout, self.connect_to_leader()).await.map_err(|_| {
            RpcError::TimedOut(format!("connect to the leader timed out (timeout={timeout:?})"))
        })??;
        let (leader_sender, mut leader_receiver) = multiplexer.open_stream()?;
        loop {
            tokio::select! {
                biased;
                message = leader_receiver.receive() => client_sender.send(&message?)?,
                message = client_receiver.receive() => leader_sender.send(&message?)?,
            }
        }
    }

    /// The leader's side.
    pub(super) async fn serve_relayed_sessions(self: Arc<Self>, incoming: Incoming) {
        let (mut connection, mut sessions) =
            (MultiplexedConnection::new(incoming.into_channel()), JoinSet::new());
        loop {
            tokio::select! {
                biased;
                Some(result) = sessions.join_next() => resume_panic(result),
                accepted = connection.accept_stream() => {
                    let (Ok((sender, receiver)), node) = (accepted, self.clone()) else { return };
                    sessions.spawn(async move { node.serve_session(sender, receiver).await });
                }
            }
        }
    }
}

/// A panic may have left the leader's soft state inconsistent, so it stops the server.
pub(super) fn resume_panic(result: Result<(), JoinError>) {
    if let Err(Ok(panic)) = result.map_err(JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}
