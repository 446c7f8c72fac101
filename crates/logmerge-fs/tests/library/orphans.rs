//! The background deletion of orphans, while a client that has them open or locked is cut off.

use logmerge_fs::*;
use logmerge_testkit::ClusterOptions;
use tokio::time::sleep;

use crate::*;

/// Returns a file of `client` that has `length_mib` MiB and no name.
async fn create_orphan(client: &FileSystem, length_mib: u64) -> File {
    let file = client.create_path("orphan").await.unwrap();
    for index in 0..length_mib {
        file.write_at(index << 20, &vec![1; 1 << 20]).await.unwrap();
    }
    client.remove_file("orphan").await.unwrap();
    client.commit().await.unwrap();
    file
}

#[tokio::test(start_paused = true)]
async fn sweep_does_not_fence_a_client_that_has_an_orphan_open() {
    // The first sweep by the other client revokes the lock, and later ones find the file open.
    for connected_leases in [0, 2] {
        let (cluster, [client, _other]) = start_cluster().await;
        let lease = cluster.config().settings.lease;
        let file = create_orphan(&client, 1).await;
        sleep(lease * connected_leases).await;
        cluster.network().isolate_host("client-0");
        sleep(lease * 15).await;
        cluster.network().heal_partitions();
        assert_eq!(file.read_at(0, 1).await.unwrap(), [1].as_slice());
        assert_eq!(client.fence_count(), 0, "connected_leases={connected_leases}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_after_the_last_close_does_not_fence_a_lock_holder() {
    let (cluster, [reader, client]) = start_cluster().await;
    let file = create_orphan(&client, 1).await;
    reader.get_attributes(file.inode()).await.unwrap();
    cluster.network().isolate_host("client-0");
    drop(file);
    sleep(cluster.config().settings.lease * 15).await;
    cluster.network().heal_partitions();
    cluster.wait_for_status(|status| status.main_tree.items == 2).await;
    reader.get_attributes(ROOT).await.unwrap();
    assert_eq!(reader.fence_count(), 0);
    assert_empty(&cluster, &[&client]).await;
}

#[tokio::test(start_paused = true)]
async fn orphan_of_a_dead_client_is_deleted_without_a_waiter() {
    let (cluster, [client, survivor]) = start_cluster().await;
    let _file = create_orphan(&client, 1).await;
    cluster.network().isolate_host("client-0");
    sleep(cluster.config().settings.lease * 19).await;
    assert_empty(&cluster, &[&survivor]).await;
}

#[tokio::test(start_paused = true)]
async fn write_gets_the_space_of_a_dead_clients_orphan() {
    const FILE_MIB: u64 = 28;
    let options = ClusterOptions { store_capacity: "64MiB".parse().unwrap(), ..Default::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let connect = || FileSystem::connect(cluster.create_client_transport(), Options::default());
    let (opener, writer) = (connect().await.unwrap(), connect().await.unwrap());
    let lease = cluster.config().settings.lease;
    // The opener changes nothing, so it holds no credit for which the write could wait.
    let orphan = create_orphan(&writer, FILE_MIB).await;
    let _pin = opener.pin_inode(orphan.inode()).await.unwrap();
    drop(orphan);
    sleep(lease * 2).await;
    assert!(writer.get_usage().await.unwrap().space.available_bytes < FILE_MIB << 20);
    cluster.network().isolate_host("client-0");
    sleep(lease * 2).await;
    create_orphan(&writer, FILE_MIB).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_that_started_before_a_fence_spares_the_open_files_of_the_fenced_client() {
    let (cluster, [sweeper, client, waiter]) = start_cluster().await;
    let lease = cluster.config().settings.lease;
    // These are more than a sweep handles at once, and they precede the last orphan.
    let mut earlier_files = Vec::new();
    for _ in 0..400 {
        earlier_files.push(client.create_unnamed(ROOT, 0o600).await.unwrap().0);
    }
    let file = create_orphan(&client, 1).await;
    let mut pins = Vec::new();
    for earlier_file in earlier_files {
        pins.push(waiter.pin_inode(earlier_file.inode()).await.unwrap());
    }
    cluster.network().set_latency(lease / 400..=lease / 400);
    sleep(lease).await;
    client.write("held", "").await.unwrap();
    client.commit().await.unwrap();
    cluster.network().isolate_host("client-1");
    assert_eq!(get_errno(waiter.metadata("held").await.and(waiter.metadata("absent").await)), libc::ENOENT);
    sleep(lease * 5).await;
    sweeper.commit().await.unwrap();
    cluster.network().heal_partitions();
    assert_eq!(file.read_at(0, 1).await.unwrap(), [1].as_slice());
    assert_eq!(client.fence_count(), 1);
}

/// Cuts off `client`, which is `client-0`, and returns when a read by `waiter` has fenced it.
async fn fence_first_client(cluster: &TestCluster, client: &FileSystem, waiter: &FileSystem) {
    client.write("held", "").await.unwrap();
    client.commit().await.unwrap();
    cluster.network().isolate_host("client-0");
    waiter.remove_file("held").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn sweep_that_gets_its_lock_through_a_fence_spares_the_open_file() {
    let (cluster, [client, waiter]) = start_cluster().await;
    client.write("held", "").await.unwrap();
    let file = create_orphan(&client, 1).await;
    // The client has not reported the file open, so the next sweep waits for its lock.
    cluster.network().isolate_host("client-0");
    waiter.remove_file("held").await.unwrap();
    sleep(cluster.config().settings.lease * 5).await;
    cluster.network().heal_partitions();
    assert_eq!(file.read_at(0, 1).await.unwrap(), [1].as_slice());
    assert_eq!(client.fence_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn orphan_of_a_fenced_client_survives_a_failover_without_registered_clients() {
    let (cluster, [client, waiter]) = start_cluster().await;
    let file = create_orphan(&client, 1).await;
    fence_first_client(&cluster, &client, &waiter).await;
    waiter.close().await.unwrap();
    cluster.restart_node(cluster.wait_for_leader().await).await;
    let _sweeper = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    sleep(cluster.config().settings.lease * 12).await;
    cluster.network().heal_partitions();
    assert_eq!(file.read_at(0, 1).await.unwrap(), [1].as_slice());
    assert_eq!(client.fence_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn orphan_of_a_fenced_client_is_deleted_after_its_rejoin_and_close_or_after_18_leases() {
    for has_rejoin in [false, true] {
        let (cluster, [client, other]) = start_cluster().await;
        let lease = cluster.config().settings.lease;
        let file = create_orphan(&client, 1).await;
        let pin = other.pin_inode(file.inode()).await.unwrap();
        fence_first_client(&cluster, &client, &other).await;
        drop(pin);
        sleep(lease * if has_rejoin { 2 } else { 16 }).await;
        other.get_attributes(file.inode()).await.unwrap();
        if has_rejoin {
            cluster.network().heal_partitions();
            assert_eq!(file.read_at(0, 1).await.unwrap(), [1].as_slice());
            drop(file);
        }
        sleep(lease * 2).await;
        assert_empty(&cluster, &[&other]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn fence_delays_the_deletion_of_no_orphan_that_its_client_has_not_locked() {
    let (cluster, [client, remover, reader]) = start_cluster().await;
    let file = create_orphan(&remover, 1).await;
    let (inode, pin) = (file.inode(), reader.pin_inode(file.inode()).await.unwrap());
    drop(file);
    fence_first_client(&cluster, &client, &remover).await;
    drop(pin);
    sleep(cluster.config().settings.lease).await;
    assert_eq!(get_errno(remover.get_attributes(inode).await), libc::ESTALE);
}
