//! Tests of the server's requests and leader duties on an in-process cluster.

use logmerge_format::{ClientId, StoreId};
use logmerge_rpc::messages::{ServerError, ServerRequest, ServerResponse, StoreReport};
use logmerge_rpc::{Role, RpcClient, RpcError, ServerClient, Service};
use logmerge_runtime::Settings;
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::sleep;

const STORES: [NodeId; 3] = [NodeId::Store(0), NodeId::Store(1), NodeId::Store(2)];

async fn assert_rejected(cluster: &TestCluster, role: Role, request: ServerRequest, expected_reason: &str) {
    let result = ServerClient::new(cluster.create_transport("caller", role)).call(request.clone()).await;
    assert!(
        matches!(&result, Err(RpcError::Rejected(reason)) if reason.contains(expected_reason)),
        "role={role:?}, request={request:?}, result={result:?}"
    );
}

fn build_registration(store_index: u32) -> ServerRequest {
    ServerRequest::RegisterStore {
        has_blocks: false,
        failure_domain: None,
        store_id: StoreId(store_index),
        address: "caller:1".to_owned(),
        capacity_bytes: 1,
    }
}

/// Checks for 10 leases that `expected_leader` stays the leader.
async fn assert_stable_leader(cluster: &TestCluster, expected_leader: NodeId) {
    for _ in 0..100 {
        sleep(cluster.config().settings.lease / 10).await;
        assert_eq!(cluster.wait_for_leader().await, expected_leader);
    }
}

#[tokio::test(start_paused = true)]
async fn clusters_of_each_size_become_healthy() {
    for (server_count, store_count) in [(1, 1), (3, 3), (5, 7)] {
        let options = ClusterOptions { server_count, store_count, ..ClusterOptions::default() };
        let status = TestCluster::start_with_options(options).await.get_status().await;
        assert_eq!((status.servers.len() as u32, status.stores.len() as u32), (server_count, store_count));
        let total_bytes: u64 = status.stores.iter().map(|store| store.capacity_bytes).sum();
        let replicated_bytes = status.space.capacity_bytes * u64::from(store_count.min(3));
        assert!((total_bytes * 85 / 100..=total_bytes).contains(&replicated_bytes), "status={status:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn request_of_another_role_is_rejected() {
    let cluster = TestCluster::start(Settings::default()).await;
    for (role, request) in [
        (Role::Client, build_registration(0)),
        (Role::Admin, ServerRequest::ReportStore(StoreReport::default())),
        (Role::Client, ServerRequest::ReadLedger { store_id: StoreId(0), first_segment_id: 0 }),
        (Role::Client, ServerRequest::SetMergePaused(true)),
        (Role::Client, ServerRequest::ProbeStores),
        (Role::Store, ServerRequest::Finalize),
        (Role::Worker, ServerRequest::EvictClient(ClientId(1))),
        (Role::Client, ServerRequest::EvictStoppedClient(ClientId(1))),
    ] {
        assert_rejected(&cluster, role, request, "permission denied").await;
    }
    assert!(!cluster.get_status().await.merge.paused);
}

#[tokio::test(start_paused = true)]
async fn request_with_an_unknown_id_is_rejected() {
    let cluster = TestCluster::start(Settings::default()).await;
    let store_id = StoreId(3);
    for request in [
        ServerRequest::ReportStore(StoreReport { store_id, ..StoreReport::default() }),
        ServerRequest::ReadLedger { store_id, first_segment_id: 0 },
        ServerRequest::ReadLedgerChanges { store_id, after_version: 0 },
    ] {
        assert_rejected(&cluster, Role::Store, request, "store_id=3").await;
    }
    assert_rejected(&cluster, Role::Admin, ServerRequest::EvictClient(ClientId(7)), "client_id=7").await;
}

#[tokio::test(start_paused = true)]
async fn status_follows_each_node_through_a_restart() {
    let cluster =
        TestCluster::start_with_options(ClusterOptions { worker_count: 0, ..ClusterOptions::default() })
            .await;
    for node in cluster.list_nodes() {
        cluster.stop_node(node).await;
        cluster
            .wait_for_status(|status| {
                let servers = status
                    .servers
                    .iter()
                    .filter(|server| !server.up)
                    .map(|server| NodeId::Server(server.index));
                let stores =
                    status.stores.iter().filter(|store| !store.up).map(|store| NodeId::Store(store.index.0));
                !status.healthy && servers.chain(stores).eq([node])
            })
            .await;
        cluster.start_node(node).await;
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn state_survives_a_power_loss_of_every_node() {
    let cluster = TestCluster::start(Settings::default()).await;
    cluster.set_merge_paused(true).await;
    let epoch = cluster.get_leader_state().await.cluster_map().epoch;
    futures::future::join_all(cluster.list_nodes().into_iter().map(|node| cluster.restart_node(node))).await;
    assert!(cluster.wait_until_healthy().await.merge.paused);
    assert!(cluster.get_leader_state().await.cluster_map().epoch >= epoch + 3);

    sleep(cluster.config().settings.lease).await;
    let metrics = cluster.get_transport(cluster.wait_for_leader().await).environment().metrics.encode_text();
    assert!(
        metrics.contains("\nlogmerge_merge_paused 1\n") && metrics.contains("\nlogmerge_cluster_healthy 1\n"),
        "{metrics}"
    );
}

#[tokio::test(start_paused = true)]
async fn leader_that_cannot_reach_the_stores_steps_down() {
    let cluster = TestCluster::start(Settings::default()).await;
    for _ in 0..2 {
        let leader = cluster.wait_for_leader().await;
        STORES[1..]
            .iter()
            .for_each(|store| cluster.network().partition_one_way(&leader.to_host(), &store.to_host()));
        cluster
            .wait_for_status(|status| status.healthy && status.leader.map(NodeId::Server) != Some(leader))
            .await;
    }
    assert_stable_leader(&cluster, cluster.wait_for_leader().await).await;
}

#[tokio::test(start_paused = true)]
async fn stopped_stores_cause_no_election() {
    let cluster = TestCluster::start(Settings::default()).await;
    let leader = cluster.wait_for_leader().await;
    for store in STORES {
        cluster.stop_node(store).await;
    }
    assert_stable_leader(&cluster, leader).await;
}

#[tokio::test(start_paused = true)]
async fn leader_without_a_quorum_returns_no_ledger_page() {
    let cluster = TestCluster::start(Settings::default()).await;
    let (leader, lease) = (cluster.wait_for_leader().await, cluster.config().settings.lease);
    let client = RpcClient::<_, Result<ServerResponse, ServerError>>::new(
        cluster.create_transport("caller", Role::Store),
        leader.to_address(),
        Service::Server,
    );
    let request = ServerRequest::ReadLedger { store_id: StoreId(0), first_segment_id: 0 };
    assert!(matches!(client.call(&request, lease).await, Ok(Ok(ServerResponse::LedgerPage(_)))));

    for peer in (0..3).map(NodeId::Server).filter(|peer| *peer != leader) {
        cluster.network().partition_hosts(&leader.to_host(), &peer.to_host());
    }
    let result = client.call(&request, lease).await;
    assert!(matches!(result, Ok(Err(ServerError::NotLeader { .. }))), "result={result:?}");
}
