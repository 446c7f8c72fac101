use std::os::unix::fs::PermissionsExt;

use logmerge_format::{StoreId, Version};
use rustls::client::ResolvesClientCert;
use tokio::io::AsyncWriteExt;

use super::*;
use crate::handshake::{Hello, SecureStream};

/// Runs one handshake with a node of `fixture`, and returns the results of the connecting and accepting sides.
async fn run_handshake(
    fixture: &Fixture,
    accepting_role: Role,
    credentials: Credentials,
    protocol_version: u32,
    hello: Hello,
) -> [Result<(), RpcError>; 2] {
    let node = fixture.create_transport("server0", accepting_role);
    let network = node.environment().network.clone();
    let mut listener = network.listen(SERVER_ADDRESS).await.unwrap();
    let connect = async {
        let stream = network.connect(SERVER_ADDRESS).await?;
        SecureStream::connect(stream, &credentials, hello.service)
            .await?
            .send_hello(protocol_version, hello, &logmerge_runtime::ClusterVersion::new(Version::LATEST))
            .await
    };
    let accept = async {
        let (stream, peer_address) = listener.accept().await?;
        assert_eq!(node.accept_stream(stream, peer_address, None).await?.role, credentials.role);
        Ok(())
    };
    tokio::join!(connect, accept).into()
}

const SESSION_HELLO: Hello = Hello {
    cluster_id: CLUSTER_ID,
    service: Service::Session,
    lease: LEASE,
    known_version: Version::FIRST_GATED,
    max_version: Version::LATEST,
};

#[track_caller]
fn assert_refused(results: [Result<(), RpcError>; 2], expected: &str) {
    for result in results {
        assert!(matches!(assert_error_contains(result, expected), RpcError::Refused(_)));
    }
}

/// Returns credentials that trust the cluster of `fixture` and present the certificate of `resolver`.
fn replace_certificate(fixture: &Fixture, resolver: Arc<dyn ResolvesClientCert>) -> Credentials {
    let mut credentials = fixture.credentials.get_credentials(Role::Client);
    Arc::make_mut(&mut credentials.client_config).client_auth_cert_resolver = resolver;
    credentials
}

#[tokio::test(start_paused = true)]
async fn each_service_admits_only_its_roles() {
    let fixture = Fixture::new();
    for (service, provider, admitted_roles) in [
        (Service::Raft, Role::Server, &[Role::Server][..]),
        (Service::Session, Role::Server, &[Role::Client, Role::Admin]),
        (Service::RelayedSession, Role::Server, &[Role::Client, Role::Admin]),
        (Service::Relay, Role::Server, &[Role::Server]),
        (Service::Shards, Role::Server, &[Role::Client, Role::Admin]),
        (Service::ShardControl, Role::Server, &[Role::Server]),
        (Service::Tunnel, Role::Server, &[Role::Client, Role::Worker, Role::Admin]),
        (Service::Server, Role::Server, &Role::ALL),
        (Service::Store(StoreId(0)), Role::Store, &Role::ALL),
    ] {
        for role in Role::ALL {
            let (credentials, hello) =
                (fixture.credentials.get_credentials(role), Hello { service, ..SESSION_HELLO });
            let results = run_handshake(&fixture, provider, credentials, PROTOCOL_VERSION, hello).await;
            if admitted_roles.contains(&role) {
                assert_eq!(results, [Ok(()), Ok(())]);
            } else {
                assert_refused(results, &format!("role may not use the service (role={role}"));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn client_credentials_cannot_provide_a_service() {
    let fixture = Fixture::new();
    for service in [Service::Session, Service::Server, Service::Raft, Service::Store(StoreId(0))] {
        let (credentials, hello) =
            (fixture.credentials.get_credentials(Role::Server), Hello { service, ..SESSION_HELLO });
        let [result, _] = run_handshake(&fixture, Role::Client, credentials, PROTOCOL_VERSION, hello).await;
        assert_error_contains(result, "the peer's role does not provide the service");
    }
}

#[tokio::test(start_paused = true)]
async fn peer_without_credentials_is_refused() {
    let fixture = Fixture::new();
    let provider = fixture.credentials.get_credentials(Role::Client).client_config.crypto_provider().clone();
    let anonymous_config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let credentials = replace_certificate(&fixture, anonymous_config.client_auth_cert_resolver);
    let results = run_handshake(&fixture, Role::Server, credentials, PROTOCOL_VERSION, SESSION_HELLO).await;
    assert_refused(results, "has no credentials");
}

#[tokio::test(start_paused = true)]
async fn credentials_of_another_cluster_are_refused_by_each_side() {
    let fixture = Fixture::new();
    // The second authority has the same name as this cluster's, and another key.
    for cluster_id in [ClusterId(0xc2), CLUSTER_ID] {
        let foreign = ClusterCredentials::generate(cluster_id).get_credentials(Role::Client);
        let trusting = replace_certificate(&fixture, foreign.client_config.client_auth_cert_resolver.clone());
        for credentials in [foreign, trusting] {
            let results =
                run_handshake(&fixture, Role::Server, credentials, PROTOCOL_VERSION, SESSION_HELLO).await;
            assert_refused(results, "credentials of different clusters");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn another_protocol_version_or_cluster_id_is_refused() {
    let fixture = Fixture::new();
    let credentials = fixture.credentials.get_credentials(Role::Client);
    let results = run_handshake(&fixture, Role::Server, credentials.clone(), 9999, SESSION_HELLO).await;
    assert_refused(results, &format!("protocol version mismatch (expected={PROTOCOL_VERSION}, actual=9999)"));

    let hello = Hello { cluster_id: ClusterId(0xc2), ..SESSION_HELLO };
    let results = run_handshake(&fixture, Role::Server, credentials, PROTOCOL_VERSION, hello).await;
    assert_refused(results, "cluster id mismatch (expected=00000000000000c1, actual=00000000000000c2)");
}

#[tokio::test(start_paused = true)]
async fn listener_continues_after_empty_silent_malformed_and_oversized_handshakes() {
    let fixture = Fixture::new();
    let server = fixture.create_transport("server0", Role::Server);
    let mut listener = server.listen(SERVER_ADDRESS).await.unwrap();
    let client = fixture.create_client_transport();
    let connect_all = async {
        let open_stream = async || client.environment().network.connect(SERVER_ADDRESS).await.unwrap();
        drop(open_stream().await);
        let _silent_stream = open_stream().await;
        open_stream().await.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let credentials = fixture.credentials.get_credentials(Role::Client);
        let mut stream =
            SecureStream::connect(open_stream().await, &credentials, Service::Session).await.unwrap();
        stream.write_frames(&[0xff; 4]).await.unwrap();
        let answer: Result<(), String> = stream.decoder.read_message(&mut stream.stream).await.unwrap();
        assert_error_contains(answer, "message is too large");

        client.connect::<(), ()>(SERVER_ADDRESS, Service::Session).await.unwrap();
    };
    assert_eq!(tokio::join!(listener.accept(), connect_all).0.role, Role::Client);
    assert_eq!(get_counter(&server, "rpc_failed_handshakes"), 3);
    assert!(tokio::time::timeout(2 * LEASE, listener.accept()).await.is_err());
    assert_eq!(get_counter(&server, "rpc_failed_handshakes"), 4);
}

#[tokio::test(start_paused = true)]
async fn handshake_with_a_paused_peer_times_out() {
    let fixture = Fixture::new();
    let _listener = fixture.listen(0).await;
    let result = fixture.create_client_transport().connect::<(), ()>(SERVER_ADDRESS, Service::Session).await;
    assert_error_contains(result, "connection with server0:1 failed: handshake timed out");
}

#[tokio::test(start_paused = true)]
async fn node_of_another_protocol_version_is_listed_for_six_leases() {
    let fixture = Fixture::new();
    let server = fixture.create_transport("server0", Role::Server);
    let mut listener = server.listen(SERVER_ADDRESS).await.unwrap();
    let _task = tokio::spawn(async move { listener.accept().await.role });
    let stream =
        fixture.create_client_transport().environment().network.connect(SERVER_ADDRESS).await.unwrap();
    let credentials = fixture.credentials.get_credentials(Role::Client);
    let mut stream = SecureStream::connect(stream, &credentials, Service::Session).await.unwrap();
    stream.send_hello(8, SESSION_HELLO, &server.environment().cluster_version).await.unwrap_err();
    let [peer] = &server.list_refused_peers()[..] else { panic!("expected one refused peer") };
    assert!(peer.role == Role::Client && peer.reason.contains("version mismatch"), "{peer:?}");
    tokio::time::sleep(6 * LEASE).await;
    assert_eq!(server.list_refused_peers(), []);
}

#[tokio::test(start_paused = true)]
async fn replaced_credentials_are_refused_on_open_connections_too() {
    let fixture = Fixture::new();
    let (server, client) =
        (fixture.create_transport("server0", Role::Server), fixture.create_client_transport());
    let mut listener = server.listen(SERVER_ADDRESS).await.unwrap();
    let (incoming, channel) =
        tokio::join!(listener.accept(), client.connect::<u8, u8>(SERVER_ADDRESS, Service::Server));
    let ((_server_sender, mut receiver), (sender, _client_receiver)) =
        (incoming.into_channel::<u8, u8>(), channel.unwrap());
    for (credentials, is_new) in
        [(fixture.credentials.clone(), false), (ClusterCredentials::generate(CLUSTER_ID), true)]
    {
        assert_eq!(server.replace_credentials(credentials.get_credentials(Role::Server)), is_new);
        sender.send(&1).unwrap();
        assert_eq!(receiver.receive().await.is_err(), is_new);
    }
}

#[test]
fn saved_credentials_are_private_and_checked_on_load() {
    let parent_directory = tempfile::tempdir().unwrap();
    let directory = parent_directory.path().join("credentials");
    ClusterCredentials::generate(CLUSTER_ID).save(&directory).unwrap();
    assert!(ClusterCredentials::generate(ClusterId(0xc2)).save(&directory).is_err());
    for role in Role::ALL {
        assert_eq!(
            directory.join(format!("{role}.pem")).metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
        assert_eq!(Credentials::load(&directory, CLUSTER_ID, role).unwrap().role, role);
    }
    assert_error_contains(
        Credentials::load(&directory, ClusterId(0xc2), Role::Admin),
        "a cluster other than",
    );
    std::fs::rename(directory.join("client.pem"), directory.join("admin.pem")).unwrap();
    assert_error_contains(Credentials::load(&directory, CLUSTER_ID, Role::Admin), "a role other than admin");
    assert_error_contains(Credentials::load(&directory, CLUSTER_ID, Role::Client), "client.pem");
    std::fs::write(directory.join("store.pem"), "truncated").unwrap();
    assert_error_contains(Credentials::load(&directory, CLUSTER_ID, Role::Store), "expected a private key");
}

#[tokio::test(start_paused = true)]
async fn idle_connections_at_the_handshake_limit_do_not_exclude_a_client() {
    let fixture = Fixture::new();
    let _server = fixture.start_server(0, async |_| {}).await;
    let client = fixture.create_client_transport();
    let mut idle_streams = Vec::new();
    for _ in 0..5 {
        let connections = (0..1000).map(|_| client.environment().network.connect(SERVER_ADDRESS));
        idle_streams.extend(futures::future::try_join_all(connections).await.unwrap());
        tokio::time::sleep(LEASE / 1000).await;
    }
    client.connect::<(), ()>(SERVER_ADDRESS, Service::Session).await.unwrap();
}
