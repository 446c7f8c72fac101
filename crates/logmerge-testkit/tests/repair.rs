//! Each repair, while clients run generated operations that are compared with a model.

use std::sync::Arc;
use std::time::Duration;

use logmerge_format::StoreId;
use logmerge_fs::{FileSystem, Options};
use logmerge_model::{LibraryTarget, ModelRun};
use logmerge_rpc::messages::StoreMembership::{Active, Draining, Failed, Removed};
use logmerge_rpc::messages::{ClusterStatus, ServerRequest, ServerResponse};
use logmerge_rpc::{Role, ServerClient, Transport};
use logmerge_runtime::simulated::SimulatedDisk;
use logmerge_runtime::{ByteSize, Settings};
use logmerge_server::Server;
use logmerge_store::{StoreNode, StoreOptions};
use logmerge_testkit::{ClusterOptions, NodeId, TestCluster};
use tokio::time::{Instant, sleep};

const STORE_CAPACITY: ByteSize = ByteSize::gib(1);
const FAILURE_TIMEOUT: Duration = Duration::from_secs(30);
const REPAIR_RATE: ByteSize = ByteSize::kib(512);
const FILE_COUNT: u8 = 32;
const FILE_BYTES: usize = 256 << 10;

struct LoadedCluster {
    cluster: TestCluster,
    client_transports: [Transport; 2],
    clients: Vec<FileSystem>,
    run: ModelRun,
    target: LibraryTarget,
}

async fn connect_client(transport: Transport) -> FileSystem {
    FileSystem::connect(transport, Options::for_mount("client")).await.unwrap()
}

fn list_group_counts(status: &ClusterStatus) -> Vec<u64> {
    status.stores.iter().map(|store| store.groups).collect()
}

impl LoadedCluster {
    async fn start(store_count: u32) -> Self {
        let settings = Settings {
            store_failure_timeout: FAILURE_TIMEOUT,
            repair_rate: REPAIR_RATE,
            ..Settings::default()
        };
        let cluster = TestCluster::start_with_options(ClusterOptions {
            store_count,
            spare_store_count: 1,
            store_capacity: STORE_CAPACITY,
            settings,
            ..ClusterOptions::default()
        })
        .await;
        cluster.network().set_latency(Duration::ZERO..=Duration::from_millis(2));
        // Each client has its own segments, which spreads the files over the placement groups.
        for index in 0..FILE_COUNT {
            let client = connect_client(cluster.create_client_transport()).await;
            client.write(format!("/file-{index}"), vec![index; FILE_BYTES]).await.unwrap();
            client.close().await.unwrap();
        }
        let client_transports = [(); 2].map(|()| cluster.create_client_transport());
        let clients = futures::future::join_all(client_transports.clone().map(connect_client)).await;
        clients[0].create_dir("/model").await.unwrap();
        let target = LibraryTarget::new(clients.clone(), "/model");
        Self { cluster, client_transports, clients, run: ModelRun::new(1), target }
    }

    async fn run_until(&mut self, condition: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        let deadline = Instant::now() + Duration::from_secs(600);
        loop {
            self.run.run_steps(&mut self.target, 5).await.unwrap();
            sleep(Duration::from_millis(200)).await;
            let status = self.cluster.get_status().await;
            if condition(&status) {
                return status;
            }
            assert!(Instant::now() < deadline, "timed out (status={status:#?})");
        }
    }

    async fn run_until_placed(&mut self, group_counts: &[u64]) -> ClusterStatus {
        self.run_until(|status| status.moving_groups == 0 && list_group_counts(status) == group_counts).await
    }

    /// Stops two stores, so that the files of some groups are read from their one remaining replica.
    async fn verify_without_stores(mut self, store_indexes: [u32; 2]) {
        self.run.close_files(&mut self.target).await.unwrap();
        for client in self.clients {
            client.close().await.unwrap();
        }
        self.cluster.merge_and_wait().await;
        for index in store_indexes {
            self.cluster.stop_node(NodeId::Store(index)).await;
        }
        let reader = connect_client(self.cluster.create_client_transport()).await;
        for index in 0..FILE_COUNT {
            assert!(reader.read(format!("/file-{index}")).await.unwrap() == vec![index; FILE_BYTES]);
        }
        self.run.verify_tree(&mut LibraryTarget::new(vec![reader], "/model")).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn added_store_raises_capacity_and_replaces_a_drained_one() {
    let mut test = LoadedCluster::start(3).await;
    let capacity_bytes = test.cluster.get_status().await.space.capacity_bytes;
    test.cluster.set_store_membership(0, Draining).await.unwrap_err();
    test.cluster.start_node(NodeId::Store(3)).await;
    assert!(test.run_until_placed(&[192; 4]).await.space.capacity_bytes > capacity_bytes);

    test.cluster.set_store_membership(0, Draining).await.unwrap();
    test.cluster.set_store_membership(0, Removed).await.unwrap_err();
    test.run_until(|status| status.moving_groups > 0).await;
    test.cluster.restart_node(test.cluster.wait_for_leader().await).await;
    assert_eq!(test.run_until_placed(&[0, 256, 256, 256]).await.space.capacity_bytes, capacity_bytes);
    test.run_until(|status| status.stores[0].used_bytes == 0).await;
    test.cluster.set_store_membership(0, Removed).await.unwrap();
    test.cluster.restart_node(NodeId::Store(0)).await;
    sleep(FAILURE_TIMEOUT).await;
    assert!(test.run_until_placed(&[256; 3]).await.healthy);
    test.verify_without_stores([1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn dead_store_is_replaced_after_the_timeout_and_rejoins_when_it_is_up() {
    let mut test = LoadedCluster::start(4).await;
    test.cluster.stop_node(NodeId::Store(1)).await;
    sleep(FAILURE_TIMEOUT / 2).await;
    assert_eq!(list_group_counts(&test.cluster.get_status().await), [192; 4]);
    assert_eq!(test.run_until_placed(&[256, 0, 256, 256]).await.stores[1].membership, Failed);
    test.cluster.start_node(NodeId::Store(1)).await;
    test.run_until_placed(&[192; 4]).await;
    test.verify_without_stores([0, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn death_of_a_new_store_during_its_fill_returns_the_groups() {
    let mut test = LoadedCluster::start(3).await;
    test.cluster.start_node(NodeId::Store(3)).await;
    test.run_until(|status| status.moving_groups > 0 && status.stores[3].used_bytes > 0).await;
    test.cluster.stop_node(NodeId::Store(3)).await;
    test.run_until_placed(&[256, 256, 256, 0]).await;
    test.verify_without_stores([0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn leaving_store_supplies_the_blocks_when_the_other_disks_are_lost_during_a_move() {
    let mut test = LoadedCluster::start(3).await;
    test.cluster.start_node(NodeId::Store(3)).await;
    test.run_until(|status| status.stores.len() == 4).await;
    test.cluster.set_store_membership(0, Draining).await.unwrap();
    test.run_until(|status| status.stores[0].leaving_groups == 256).await;
    sleep(Duration::from_secs(3)).await;
    for node in [NodeId::Store(1), NodeId::Store(2)] {
        test.cluster.stop_node(node).await;
        test.cluster.get_disk(node).restore_image(&SimulatedDisk::new(0).take_image());
        test.cluster.start_node(node).await;
    }
    test.run_until_placed(&[0, 256, 256, 256]).await;
    test.verify_without_stores([1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn cancelled_drain_returns_the_groups() {
    let mut test = LoadedCluster::start(4).await;
    test.cluster.set_store_membership(2, Draining).await.unwrap();
    test.run_until(|status| status.moving_groups > 0).await;
    test.cluster.set_store_membership(2, Active).await.unwrap();
    test.run_until_placed(&[192; 4]).await;
    test.verify_without_stores([0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn empty_store_on_a_new_address_fills_at_the_repair_rate_while_its_old_process_runs() {
    let mut test = LoadedCluster::start(3).await;
    let transport = test.cluster.create_transport("new-store", Role::Store);
    let options = StoreOptions {
        store_id: StoreId(2),
        address: "new-store:1".into(),
        capacity_bytes: STORE_CAPACITY.0,
    };
    let start_time = Instant::now();
    let store = StoreNode::start(transport, Arc::new(SimulatedDisk::new(9)), options).await.unwrap();
    test.run_until(|status| status.stores[2].address == "new-store:1" && status.healthy).await;
    let total_bytes = u64::from(FILE_COUNT) * FILE_BYTES as u64;
    assert!(store.get_used_bytes() >= total_bytes);
    assert!(start_time.elapsed().as_secs() >= total_bytes / REPAIR_RATE.0, "in simulated time");
    test.verify_without_stores([0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn empty_server_on_a_new_address_joins_without_a_restart_of_other_nodes() {
    let mut test = LoadedCluster::start(3).await;
    let NodeId::Server(index) = test.cluster.wait_for_leader().await else { unreachable!() };
    test.cluster.stop_node(NodeId::Server(index)).await;
    let mut config = test.cluster.config().clone();
    config.servers[index as usize] = "new-server:1".into();
    let server_transport = test.cluster.create_transport("new-server", Role::Server);
    let nodes = test.cluster.list_nodes().into_iter().filter(|&node| test.cluster.is_running(node));
    let transports = nodes.map(|node| test.cluster.get_transport(node)).chain(test.client_transports.clone());
    for transport in transports.chain([server_transport.clone()]) {
        assert_eq!(transport.update_server_addresses(&config), Ok(true));
    }
    config.servers.swap(0, 1);
    server_transport.update_server_addresses(&config).unwrap_err();

    let _server = Server::start(server_transport, Arc::new(SimulatedDisk::new(9)), index).await.unwrap();
    test.run_until(|status| status.healthy).await;
    // Every quorum now includes the new server.
    test.cluster.stop_node(test.cluster.wait_for_leader().await).await;
    test.run.run_steps(&mut test.target, 200).await.unwrap();
    test.run.verify_tree(&mut test.target).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn evicted_client_leaves_the_list_and_only_an_administrator_may_repair() {
    let cluster = TestCluster::start(Settings::default()).await;
    let _client = connect_client(cluster.create_client_transport()).await;
    let list_client_ids = async || match cluster.call_leader(ServerRequest::ListClients).await {
        ServerResponse::Clients(clients) => Vec::from_iter(clients.iter().map(|client| client.id)),
        response => panic!("unexpected response to ListClients (response={response:?})"),
    };
    let [client_id] = list_client_ids().await[..] else { panic!("expected one client") };
    let drain = ServerRequest::SetStoreMembership { store_id: StoreId(0), membership: Draining };
    let register = ServerRequest::RegisterStore {
        store_id: StoreId(3),
        address: "a:1".into(),
        capacity_bytes: 1,
        has_blocks: false,
        failure_domain: None,
    };
    for request in [drain, register, ServerRequest::ListClients, ServerRequest::EvictClient(client_id)] {
        let error = ServerClient::new(cluster.create_client_transport()).call(request).await.unwrap_err();
        assert!(error.to_string().contains("permission denied"), "{error}");
    }
    cluster.call_leader(ServerRequest::EvictClient(client_id)).await;
    sleep(2 * cluster.config().settings.lease).await;
    assert!(!list_client_ids().await.contains(&client_id));
}

#[tokio::test(start_paused = true)]
async fn idle_client_finds_its_data_when_the_removed_stores_have_restarted() {
    let options = ClusterOptions { spare_store_count: 3, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let writer = connect_client(cluster.create_client_transport()).await;
    for path in ["/first", "/second"] {
        writer.write(path, vec![1; FILE_BYTES]).await.unwrap();
    }
    writer.close().await.unwrap();
    cluster.merge_and_wait().await;
    let reader = connect_client(cluster.create_client_transport()).await;
    reader.read("/first").await.unwrap();
    for index in 0..3 {
        cluster.start_node(NodeId::Store(index + 3)).await;
        cluster.wait_for_status(|status| status.stores.len() == 4).await;
        cluster.set_store_membership(index, Draining).await.unwrap();
        cluster
            .wait_for_status(|status| status.stores[0].is_drained() && status.stores[0].used_bytes == 0)
            .await;
        cluster.set_store_membership(index, Removed).await.unwrap();
        cluster.restart_node(NodeId::Store(index)).await;
    }
    assert!(reader.read("/second").await.unwrap() == vec![1; FILE_BYTES]);
}

#[tokio::test(start_paused = true)]
async fn group_that_overflows_a_small_store_moves_and_writes_continue() {
    let options = ClusterOptions {
        // A segment may then hold the whole file, however small a store is.
        settings: Settings { dirty_limit: ByteSize::gib(1), ..Settings::default() },
        spare_store_count: 1,
        store_capacity: ByteSize::mib(128),
        ..ClusterOptions::default()
    };
    let cluster = TestCluster::start_with_options(options).await;
    cluster.set_store_capacity(ByteSize::mib(16));
    cluster.start_node(NodeId::Store(3)).await;
    let is_placed = |status: &ClusterStatus| status.healthy && status.moving_groups == 0;
    cluster
        .wait_for_status(|status| {
            is_placed(status) && status.stores.get(3).is_some_and(|store| store.groups > 0)
        })
        .await;
    // Each client writes to another segment, and about one in ten is in a group of the small store.
    for _ in 0..100 {
        let client = connect_client(cluster.create_client_transport()).await;
        client.write("large", vec![1; 12 << 20]).await.unwrap();
        client.commit().await.unwrap();
        if cluster.sum_counters()["store_refused_writes"] > 0 {
            sleep(FAILURE_TIMEOUT).await;
            cluster.wait_for_status(is_placed).await;
            return client.write("next", vec![2; 1 << 20]).await.unwrap();
        }
        client.remove_file("large").await.unwrap();
        client.close().await.unwrap();
        cluster.merge_and_wait().await;
    }
    panic!("no write overflowed the small store");
}

#[tokio::test(start_paused = true)]
async fn groups_split_under_load_and_a_dead_store_is_then_replaced() {
    let mut test = LoadedCluster::start(16).await;
    assert_eq!(test.cluster.get_status().await.placement_groups, 256);
    test.cluster.stop_node(NodeId::Store(0)).await;
    test.cluster.start_node(NodeId::Store(16)).await;
    test.run_until(|status| status.placement_groups == 512).await;
    test.cluster.set_store_membership(0, Draining).await.unwrap();
    test.run_until(|status| status.moving_groups > 0).await;
    test.cluster.restart_node(test.cluster.wait_for_leader().await).await;
    test.run_until_placed(&[&[0][..], &[96; 16]].concat()).await;
    test.run_until(|status| status.stores[1..].iter().all(|store| store.caught_up)).await;
    test.verify_without_stores([1, 2]).await;
}
