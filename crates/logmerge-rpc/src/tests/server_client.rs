use super::*;
use crate::messages::{ServerError, ServerRequest, ServerResponse};

type Answer = Result<ServerResponse, ServerError>;
const REQUEST: ServerRequest = ServerRequest::GetStatus;

async fn start_constant_server(
    fixture: &Fixture,
    server_index: usize,
    answer: Answer,
) -> AbortOnDropHandle<()> {
    let serve = move |incoming: Incoming| {
        let answer = answer.clone();
        incoming.serve_requests(1, move |_: ServerRequest| std::future::ready(answer.clone()))
    };
    fixture.start_server(server_index, serve).await
}

#[tokio::test(start_paused = true)]
async fn leader_is_found_despite_circular_and_invalid_hints() {
    for hints in [[Some(1), Some(0)], [Some(77), None], [Some(0), Some(1)]] {
        let fixture = Fixture::new();
        let mut servers = vec![start_constant_server(&fixture, 2, Ok(ServerResponse::Done)).await];
        for (index, leader) in hints.into_iter().enumerate() {
            servers
                .push(start_constant_server(&fixture, index, Err(ServerError::NotLeader { leader })).await);
        }
        let client = ServerClient::new(fixture.create_client_transport());
        assert!(matches!(client.call_with_timeout(REQUEST, LEASE).await, Ok(ServerResponse::Done)));
    }
}

#[tokio::test(start_paused = true)]
async fn hint_is_followed_and_silent_leader_is_abandoned() {
    let fixture = Fixture::new();
    let _servers = [
        start_constant_server(&fixture, 0, Err(ServerError::NotLeader { leader: Some(2) })).await,
        start_constant_server(&fixture, 1, Ok(ServerResponse::MapEpoch(1))).await,
        start_constant_server(&fixture, 2, Ok(ServerResponse::MapEpoch(2))).await,
    ];
    let client = ServerClient::new(fixture.create_client_transport());
    assert!(matches!(client.call(REQUEST).await, Ok(ServerResponse::MapEpoch(2))));
    fixture.network.isolate_host("server2");
    assert!(matches!(client.call_with_timeout(REQUEST, LEASE / 3).await, Ok(ServerResponse::MapEpoch(1))));
}

#[tokio::test(start_paused = true)]
async fn call_waits_for_a_leader_and_returns_its_rejection() {
    let fixture = Fixture::new();
    let client = ServerClient::new(fixture.create_client_transport());
    assert_error_contains(
        client.call_with_timeout(REQUEST, LEASE).await,
        "server 2: connection with server2:1 failed",
    );
    let start_late_server = async {
        tokio::time::sleep(10 * LEASE).await;
        Some(start_constant_server(&fixture, 1, Err(ServerError::Rejected("reason".into()))).await)
    };
    let (result, _server) = tokio::join!(client.call(REQUEST), start_late_server);
    assert_eq!(result.err(), Some(RpcError::Rejected("reason".into())));
}

#[tokio::test(start_paused = true)]
async fn refusal_by_every_server_ends_the_call() {
    let fixture = Fixture::new();
    let client = ServerClient::new(
        Fixture::for_cluster(fixture.network.clone(), ClusterId(0xc2)).create_client_transport(),
    );
    let mut servers = Vec::new();
    for index in 0..3 {
        assert!(matches!(client.call_with_timeout(REQUEST, LEASE).await, Err(RpcError::TimedOut(_))));
        servers.push(start_constant_server(&fixture, index, Ok(ServerResponse::Done)).await);
    }
    assert_error_contains(client.call(REQUEST).await, "credentials of different clusters");
}
