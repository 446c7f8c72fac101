//! Tells the followers that the client cannot reach the leader, so that the servers move the leadership.

use std::convert::Infallible;

use futures::future::{join_all, select_ok};
use logmerge_rpc::messages::{ServerError, ServerRequest, ServerResponse};
use logmerge_rpc::{RpcClient, Service};
use tokio::time::sleep;

use crate::client::Shared;

/// Runs `search` for a leader, and reports the servers that do not answer meanwhile.
pub(super) async fn report_during_search<T>(shared: &Shared, search: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        output = search => output,
        never = Box::pin(report_unreachable_servers(shared)) => match never {},
    }
}

async fn report_unreachable_servers(shared: &Shared) -> Infallible {
    let transport = &shared.transport;
    let (lease, addresses) = (transport.environment().settings.lease, transport.server_addresses());
    let call_server = |server_index: u32, request: ServerRequest| async move {
        let address = &addresses[server_index as usize];
        let client = RpcClient::<_, Result<ServerResponse, ServerError>>::new(
            transport.clone(),
            address,
            Service::Server,
        );
        client.call(&request, lease / 4).await.map(|_| server_index).map_err(|_| server_index)
    };
    let ping_servers = || {
        Vec::from_iter(
            (0..addresses.len() as u32).map(|index| Box::pin(call_server(index, ServerRequest::Ping))),
        )
    };
    loop {
        // Longer than a failover.
        sleep(lease / 4).await;
        // A server that answers both before and after the others' timeouts shows that the client was not cut off from all.
        if select_ok(ping_servers()).await.is_err() {
            continue;
        }
        let results = join_all(ping_servers()).await;
        let server_indexes = Vec::from_iter(results.iter().filter_map(|result| result.err()));
        if !server_indexes.is_empty() {
            let client_id = shared.state.lock().client_id;
            let request = ServerRequest::ReportUnreachableServers { client_id, server_indexes };
            join_all(results.into_iter().flatten().map(|index| call_server(index, request.clone()))).await;
        }
    }
}
