//! Keeps a connection to each host of the shard map.

use std::convert::Infallible;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use logmerge_rpc::messages::{ClientHostMessage, HostSpec, ServerHostMessage};
use logmerge_rpc::{Receiver, Sender, Service};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::shared::Shared;

/// Runs the connections of one client id. `leader_hints` gets the server index of each new leader that a host announces.
pub(crate) async fn maintain_connections(
    shared: &Shared,
    leader_hints: &watch::Sender<Option<u32>>,
) -> Infallible {
    let maintenance_due = shared.state.lock().shards.get_maintenance_signal();
    let mut connections = FuturesUnordered::new();
    loop {
        let next_pin_timeout = {
            let mut state = shared.state.lock();
            for (spec, token) in state.shards.start_host_tasks() {
                connections.push(token.clone().run_until_cancelled_owned(serve_host(
                    shared,
                    spec,
                    token,
                    leader_hints,
                )));
            }
            let now = state.get_monotonic_time();
            let next_pin_timeout = state.shards.end_overdue_pins(now);
            state.answer_revocations();
            next_pin_timeout
        };
        tokio::select! {
            biased;
            () = maintenance_due.notified() => {}
            Some(()) = OptionFuture::from(next_pin_timeout.map(sleep)) => {}
            Some(_) = connections.next() => {}
        }
    }
}

/// Attempts overlap, so that one which hangs does not outlast the end of a partition.
async fn connect_to_host(
    shared: &Shared,
    spec: &HostSpec,
) -> (Sender<ClientHostMessage>, Receiver<ServerHostMessage>) {
    let address = spec.get_address(shared.transport.server_addresses());
    let (mut attempts, mut failure_count) = (FuturesUnordered::new(), 0);
    loop {
        attempts.push(shared.transport.connect(address, Service::Shards));
        match tokio::time::timeout(
            shared.settings().compute_lock_timeouts().connect_timeout,
            attempts.select_next_some(),
        )
        .await
        {
            Ok(Ok(connection)) => return connection,
            Ok(Err(error)) => {
                tracing::debug!(address, %error, "connect to shard host failed");
                failure_count += 1;
                shared.sleep_before_retry(failure_count).await;
            }
            Err(_) => {}
        }
    }
}

/// `token` is cancelled, under the state lock, when the host leaves the map.
async fn serve_host(
    shared: &Shared,
    spec: HostSpec,
    token: CancellationToken,
    leader_hints: &watch::Sender<Option<u32>>,
) -> Option<Infallible> {
    let lock_state = || Some(shared.state.lock()).filter(|_| !token.is_cancelled());
    let mut failure_count = 0;
    loop {
        let (sender, mut receiver) = connect_to_host(shared, &spec).await;
        {
            let mut state = lock_state()?;
            state.shards.get_host_mut(spec.id)?.set_sender(sender);
            state.open_shard_streams();
            state.shards.ping_host(spec.id);
        }
        let error = loop {
            let result = receiver.receive().await;
            let mut state = lock_state()?;
            match result {
                Ok(ServerHostMessage::Shard { shard_id, message, position }) => {
                    if let Some(position) = position {
                        state.process.observe_position(position);
                    }
                    state.apply_shard_message(shard_id, message)
                }
                Ok(ServerHostMessage::Pong) => failure_count = 0,
                Ok(ServerHostMessage::LeaderChanged { server_index }) => {
                    _ = leader_hints.send_replace(Some(server_index))
                }
                Err(error) => {
                    state.shards.get_host_mut(spec.id)?.remove_sender();
                    state.close_shard_streams(|_, host_id| host_id == spec.id);
                    break error;
                }
            }
            state.shards.get_host_mut(spec.id)?.record_message();
        };
        tracing::info!(address = spec.address, %error, "connection to a shard host ended");
        shared.sleep_before_retry(failure_count).await;
        failure_count += 1;
    }
}
