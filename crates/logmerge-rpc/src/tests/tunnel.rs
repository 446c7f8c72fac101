//! The forwarder's limits, and the choice of a route.

use tokio::time::{Instant, sleep, timeout};

use super::*;
use crate::tunnel::TunnelTarget;

type EchoClient = RpcClient<Vec<u8>, Vec<u8>>;

const FORWARDER_ADDRESS: &str = "server1:1";

/// Starts three servers that forward tunnels, and that repeat each request.
async fn start_servers(fixture: &Fixture) -> Vec<AbortOnDropHandle<()>> {
    let start_server = |server_index| {
        let transport = fixture.create_transport(&format!("server{server_index}"), Role::Server);
        let forwarder = Arc::new(Forwarder::new(transport));
        let serve = move |incoming: Incoming| {
            let forwarder = forwarder.clone();
            async move {
                match incoming.service {
                    Service::Tunnel => forwarder.serve_tunnel(incoming, vec!["shard:1".into()]).await,
                    _ => incoming.serve_requests(1, std::future::ready::<Vec<u8>>).await,
                }
            }
        };
        fixture.start_server(server_index, serve)
    };
    futures::future::join_all((0..3).map(start_server)).await
}

fn count_tunnelled_servers(transport: &Transport) -> i64 {
    transport.environment().metrics.register_metric::<logmerge_runtime::Gauge>("tunnelled_servers", "").get()
}

async fn call_until_answered(client: &EchoClient) {
    let request = Vec::from_iter((0..1 << 20).map(|index: u32| (index % 251) as u8));
    let call = async {
        while client.call(&request, LEASE).await.as_ref() != Ok(&request) {
            sleep(LEASE / 100).await;
        }
    };
    timeout(LEASE, call).await.expect("no route was found");
}

#[tokio::test(start_paused = true)]
async fn route_follows_partitions_and_returns_to_direct() {
    let fixture = Fixture::new();
    let (_servers, transport) = (start_servers(&fixture).await, fixture.create_client_transport());
    let client = EchoClient::new(transport.clone(), SERVER_ADDRESS, Service::Server);
    call_until_answered(&client).await;
    for (unreachable_hosts, expected_count) in
        [(&["server0", "server1"][..], 1), (&["server0", "server2"], 1), (&[], 0)]
    {
        fixture.network.heal_partitions();
        unreachable_hosts.iter().for_each(|host| fixture.network.partition_hosts("client", host));
        call_until_answered(&client).await;
        sleep(LEASE).await;
        assert_eq!(count_tunnelled_servers(&transport), expected_count, "{unreachable_hosts:?}");
    }
    call_until_answered(&client).await;
    sleep(4 * LEASE).await;
    assert_eq!(fixture.network.get_connection_count(), 1, "a tunnel or a probe is still open");
}

#[tokio::test(start_paused = true)]
async fn first_connection_is_tunnelled_within_an_eighth_of_a_lease() {
    let fixture = Fixture::new();
    let (_servers, start_time) = (start_servers(&fixture).await, Instant::now());
    fixture.network.partition_hosts("client", "server0");
    fixture.create_client_transport().connect::<(), ()>(SERVER_ADDRESS, Service::Server).await.unwrap();
    assert!(start_time.elapsed() < LEASE / 8, "elapsed={:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn slow_server_keeps_its_route_and_its_connections() {
    let fixture = Fixture::new();
    let (_servers, transport) = (start_servers(&fixture).await, fixture.create_client_transport());
    let (sender, _receiver) = transport.connect::<(), ()>(SERVER_ADDRESS, Service::Server).await.unwrap();
    let (_, revocation) = transport.routes().get_route(SERVER_ADDRESS);
    fixture.network.set_send_delay("server0", LEASE / 20);
    transport.request_route_check(SERVER_ADDRESS);
    sleep(2 * LEASE).await;
    assert!(!revocation.is_revoked() && !sender.is_closed());
}

#[tokio::test(start_paused = true)]
async fn forwarder_refuses_a_target_outside_the_cluster() {
    let fixture = Fixture::new();
    let (_servers, transport) = (start_servers(&fixture).await, fixture.create_client_transport());
    let listen = async |host| fixture.create_transport(host, Role::Server).listen(&format!("{host}:1")).await;
    let _listeners = [listen("shard").await.unwrap(), listen("other").await.unwrap()];
    let create_target = |address: &str| TunnelTarget::ShardServer { address: address.into() };
    transport.open_tunnel(&create_target("shard:1"), FORWARDER_ADDRESS).await.unwrap();
    for target in [create_target("other:1"), TunnelTarget::Voter(3)] {
        assert_error_contains(
            transport.open_tunnel(&target, FORWARDER_ADDRESS).await,
            "no server of this cluster",
        );
    }
}

#[tokio::test(start_paused = true)]
async fn forwarder_refuses_tunnels_above_the_limit_until_one_closes() {
    let mut fixture = Fixture::new();
    Arc::make_mut(&mut fixture.config).settings.tunnel_limit = 1;
    let (_servers, transport) = (start_servers(&fixture).await, fixture.create_client_transport());
    let open_tunnel = || transport.open_tunnel(&TunnelTarget::Voter(0), FORWARDER_ADDRESS);
    let first_tunnel = open_tunnel().await.unwrap();
    assert_error_contains(open_tunnel().await, "tunnel_limit");
    drop(first_tunnel);
    sleep(LEASE / 100).await;
    open_tunnel().await.unwrap();
}
