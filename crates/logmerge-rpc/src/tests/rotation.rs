//! Which credentials a node accepts during and after a rotation.

use std::ops::Range;
use std::path::Path;

use tokio::time::sleep;

use super::*;
use crate::messages::{ServerError, ServerRequest, ServerResponse, UnswitchedPeer};

async fn start_server(transport: Transport, address: &str) -> AbortOnDropHandle<()> {
    let mut listener = transport.listen(address).await.unwrap();
    AbortOnDropHandle::new(tokio::spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            let transport = transport.clone();
            let get_state = move |_: ServerRequest| {
                std::future::ready(Ok::<_, ServerError>(ServerResponse::RotationState(
                    transport.get_rotation_state(),
                )))
            };
            connections.spawn(listener.accept().await.serve_requests(1, get_state));
        }
    }))
}

async fn start_servers(fixture: &Fixture) -> (Vec<Transport>, Vec<AbortOnDropHandle<()>>) {
    let servers =
        Vec::from_iter((0..3).map(|index| fixture.create_transport(&format!("server{index}"), Role::Server)));
    let tasks = servers
        .iter()
        .zip(&fixture.config.servers)
        .map(|(server, address)| start_server(server.clone(), address));
    (servers.clone(), futures::future::join_all(tasks).await)
}

fn create_successor(credentials: &ClusterCredentials) -> ClusterCredentials {
    create_expiring_successor(credentials, 0..u64::MAX)
}

fn create_expiring_successor(
    credentials: &ClusterCredentials,
    grace_period: Range<u64>,
) -> ClusterCredentials {
    let directory = tempfile::tempdir().unwrap();
    let path: &Path = &directory.path().join("credentials");
    credentials.save(path).unwrap();
    ClusterCredentials::generate_successor(CLUSTER_ID, path, grace_period).unwrap()
}

fn switch_node(transport: &Transport, credentials: &ClusterCredentials) {
    assert!(transport.replace_credentials(credentials.get_credentials(transport.role())));
    tokio::spawn(transport.clone().retire_earlier_credentials());
}

async fn connect_to_server(transport: &Transport) -> Result<(Sender<()>, Receiver<()>), RpcError> {
    transport.connect(SERVER_ADDRESS, Service::Server).await
}

#[tokio::test(start_paused = true)]
async fn earlier_credentials_are_accepted_until_every_connected_node_has_switched() {
    let fixture = Fixture::new();
    let ((servers, _tasks), successor) =
        (start_servers(&fixture).await, create_successor(&fixture.credentials));
    let [early, late] = ["early", "late"].map(|host| fixture.create_transport(host, Role::Client));
    switch_node(&early, &successor);
    sleep(10 * LEASE).await;
    connect_to_server(&early).await.unwrap();

    servers.iter().for_each(|server| switch_node(server, &successor));
    let connections = [connect_to_server(&early).await.unwrap(), connect_to_server(&late).await.unwrap()];
    sleep(10 * LEASE).await;
    let expected_peer = UnswitchedPeer { role: Role::Client, host: "late".into() };
    assert_eq!(servers[0].get_rotation_state().unswitched_peers, [expected_peer]);
    late.connect::<(), ()>("server1:1", Service::Server).await.unwrap();

    switch_node(&late, &successor);
    drop(connections);
    sleep(4 * LEASE).await;
    for node in servers.iter().chain([&early, &late]) {
        assert!(!node.get_rotation_state().accepts_earlier_credentials);
    }
    connect_to_server(&late).await.unwrap();
    assert_error_contains(connect_to_server(&fixture.create_client_transport()).await, "were replaced");
}

#[tokio::test(start_paused = true)]
async fn forced_rotation_ends_and_refuses_all_earlier_credentials() {
    let forced = ClusterCredentials::generate(CLUSTER_ID);
    // The second stands for a node that never loads the files of the forced rotation itself.
    for last_credentials in [forced.clone(), create_successor(&forced)] {
        let fixture = Fixture::new();
        let ((servers, _tasks), successor) =
            (start_servers(&fixture).await, create_successor(&fixture.credentials));
        let clients = [fixture.create_client_transport(), fixture.create_client_transport()];
        [&servers[0], &clients[1]].into_iter().for_each(|node| switch_node(node, &successor));
        let connections = futures::future::try_join_all(clients.iter().map(connect_to_server)).await.unwrap();
        switch_node(&servers[0], &last_credentials);
        for (client, (_sender, mut receiver)) in clients.iter().zip(connections) {
            assert!(tokio::time::timeout(LEASE / 100, receiver.receive()).await.unwrap().is_err());
            assert_error_contains(connect_to_server(client).await, "were replaced");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn second_rotation_keeps_the_credentials_of_a_node_that_missed_the_first() {
    let fixture = Fixture::new();
    let ((servers, _tasks), second) = (start_servers(&fixture).await, create_successor(&fixture.credentials));
    switch_node(&servers[0], &second);
    switch_node(&servers[0], &create_successor(&second));
    connect_to_server(&fixture.create_client_transport()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn server_that_switches_during_a_handshake_keeps_no_connection_with_earlier_credentials() {
    const LATENCY: Duration = Duration::from_millis(10);
    for half_latency_count in 0..30 {
        let fixture = Fixture::new();
        fixture.network.set_latency(LATENCY..=LATENCY);
        let ((servers, _tasks), successor) =
            (start_servers(&fixture).await, create_successor(&fixture.credentials));
        let client = fixture.create_client_transport();
        switch_node(&client, &successor);
        let switch_servers = async {
            sleep(LATENCY * half_latency_count / 2).await;
            servers.iter().for_each(|server| switch_node(server, &successor));
        };
        // The switch may also end the connection or its handshake.
        let (_connection, ()) = tokio::join!(connect_to_server(&client), switch_servers);
        sleep(4 * LEASE).await;
        let state = servers[0].get_rotation_state();
        assert!(!state.accepts_earlier_credentials, "half_latency_count={half_latency_count}, {state:?}");
    }
}

/// Returns the period from now until `duration` has passed.
fn build_grace_period(transport: &Transport, duration: Duration) -> Range<u64> {
    let now = Duration::from_nanos(transport.environment().clock.get_wall_time_nanos());
    now.as_secs()..(now + duration).as_secs()
}

fn restart_node(transport: &Transport, credentials: &ClusterCredentials) -> Transport {
    let credentials = credentials.get_credentials(transport.role());
    let transport = Transport::new(transport.environment().clone(), transport.config().clone(), credentials);
    tokio::spawn(transport.clone().retire_earlier_credentials());
    transport
}

#[tokio::test(start_paused = true)]
async fn connected_holder_is_cut_off_after_a_grace_period_that_a_second_rotation_does_not_extend() {
    let fixture = Fixture::new();
    let (servers, _tasks) = start_servers(&fixture).await;
    let second = create_expiring_successor(&fixture.credentials, build_grace_period(&servers[0], 10 * LEASE));
    let third = create_expiring_successor(&second, build_grace_period(&servers[0], 100 * LEASE));
    servers.iter().for_each(|server| switch_node(server, &third));
    let holder = fixture.create_client_transport();
    let (_sender, mut receiver) = connect_to_server(&holder).await.unwrap();
    tokio::time::timeout(9 * LEASE, receiver.receive()).await.unwrap_err();
    tokio::time::timeout(2 * LEASE, receiver.receive()).await.unwrap().unwrap_err();
    assert_error_contains(connect_to_server(&holder).await, "were replaced");
    // It has only the credentials of `third` and `second`.
    assert_eq!(restart_node(&servers[0], &third).lock_keyring().list_entries().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn restarted_node_has_the_earlier_credentials_until_most_voters_have_dropped_them() {
    let fixture = Fixture::new();
    let ((servers, _tasks), successor) =
        (start_servers(&fixture).await, create_successor(&fixture.credentials));
    let client = fixture.create_client_transport();
    connect_to_server(&restart_node(&client, &successor)).await.unwrap();

    servers.iter().for_each(|server| switch_node(server, &successor));
    sleep(5 * LEASE).await;
    let restarted = restart_node(&client, &successor);
    sleep(LEASE).await;
    assert!(!restarted.get_rotation_state().accepts_earlier_credentials);
}

#[test]
fn file_has_only_the_earlier_keys_of_its_own_role() {
    let directory = tempfile::tempdir().unwrap();
    let first = ClusterCredentials::generate(CLUSTER_ID);
    first.save(&directory.path().join("first")).unwrap();
    create_successor(&create_successor(&first)).save(&directory.path().join("third")).unwrap();
    let read_file =
        |name, role| std::fs::read_to_string(directory.path().join(format!("{name}/{role}.pem"))).unwrap();
    for key_role in Role::ALL {
        let key = read_file("first", key_role).lines().nth(1).unwrap().to_owned();
        for role in Role::ALL {
            assert_eq!(read_file("third", role).contains(&key), role == key_role && role != Role::Admin);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn peer_of_another_rotation_is_not_foreign() {
    let fixture = Fixture::new();
    let (servers, _tasks) = start_servers(&fixture).await;
    let other_cluster_id = ClusterId(0xc2);
    for (cluster_id, is_foreign) in [(CLUSTER_ID, false), (other_cluster_id, true)] {
        switch_node(&servers[0], &ClusterCredentials::generate(cluster_id));
        let error = connect_to_server(&fixture.create_client_transport()).await.err().unwrap();
        assert_eq!(error.is_foreign_peer(), is_foreign, "{error}");
    }
}
