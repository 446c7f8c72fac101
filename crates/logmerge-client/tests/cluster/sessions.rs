//! Leases, failover and fencing.

use logmerge_client::{AdvisoryLock, TransactionHandle, TransactionStatus};
use logmerge_rpc::{ClusterCredentials, Role, Transport};
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use super::locks::{create_advisory_lock, map_inode};
use super::*;

async fn get_open_transaction(client: &Client) -> TransactionHandle {
    run_operation(client, |operation| Ok(operation.get_transaction())).await
}

#[tokio::test(start_paused = true)]
async fn fenced_client_loses_only_uncommitted_changes_and_rejoins() {
    let (cluster, [fenced, other]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&fenced).await;
    let (key, lock, client_id) = (Key::for_inode(inode), create_advisory_lock(inode), fenced.get_client_id());
    let committed = get_open_transaction(&fenced).await;
    let sequence = fenced.commit().await.unwrap();
    let listener = map_inode(&fenced, inode).await;
    fenced.try_acquire_advisory_lock(lock).await.unwrap();
    run_operation(&fenced, |operation| {
        operation.get(&key, LockMode::Exclusive)?;
        operation.put(key.clone(), "lost".into())
    })
    .await;
    let lost = get_open_transaction(&fenced).await;

    cluster.network().isolate_host("client-0");
    assert_eq!(get_item(&other, &key).await.unwrap(), "inode");
    put_item(&other, &key, "newer").await;
    assert_eq!(other.try_acquire_advisory_lock(lock).await, Ok(None));
    let mut read = std::pin::pin!(get_item(&fenced, &key));
    assert!(timeout(Duration::from_secs(5), &mut read).await.is_err(), "the cache was used past the lease");

    cluster.network().heal_partitions();
    assert_eq!(read.await.unwrap(), "newer");
    assert_eq!(*listener.invalidated_inodes.lock(), [inode]);
    assert_ne!(fenced.get_client_id(), client_id);
    assert_eq!(
        (committed.get_status(), lost.get_status()),
        (TransactionStatus::Committed(sequence), TransactionStatus::Lost)
    );
    assert_eq!(*listener.lost_advisory_locks.lock(), [lock]);
    assert_eq!(other.check_open_elsewhere(inode).await, Ok(true));
    create_inode(&fenced).await;
    assert!(fenced.commit().await.unwrap() > sequence);
}

#[tokio::test(start_paused = true)]
async fn commit_whose_reply_is_lost_before_a_fence_is_reported_committed() {
    let (cluster, [fenced, other]) = start_cluster(Settings::default()).await;
    let key = Key::for_inode(create_inode(&fenced).await);
    fenced.commit().await.unwrap();
    put_item(&fenced, &key, "applied").await;
    let handle = get_open_transaction(&fenced).await;
    (0..3)
        .for_each(|index| cluster.network().partition_one_way(&NodeId::Server(index).to_host(), "client-0"));
    assert!(timeout(Duration::from_secs(1), fenced.commit()).await.is_err());
    assert_eq!(get_item(&other, &key).await.unwrap(), "applied");
    cluster.network().heal_partitions();
    assert!(handle.wait_for_commit().await.is_ok());
    assert_eq!(get_item(&fenced, &key).await.unwrap(), "applied");
    assert_eq!(get_counter(&fenced, "client_fences"), 1);
}

#[tokio::test(start_paused = true)]
async fn client_that_reaches_no_store_is_fenced() {
    let (cluster, [fenced, other]) = start_cluster(Settings::default()).await;
    (0..3).for_each(|index| cluster.network().partition_hosts(&NodeId::Store(index).to_host(), "client-0"));
    let key = Key::for_inode(create_inode(&fenced).await);
    let read_and_heal = async {
        assert_eq!(get_item(&other, &key).await, None);
        cluster.network().heal_partitions();
    };
    tokio::join!(fenced.commit(), read_and_heal).0.unwrap();
    assert_eq!(
        (get_counter(&fenced, "client_fences"), get_item(&other, &key).await),
        (1, Some("inode".into()))
    );
}

#[tokio::test(start_paused = true)]
async fn stalled_holder_of_an_awaited_advisory_lock_is_fenced_only_for_its_own_partition() {
    let lease = Settings::default().lease;
    // Without a host, the stores are unreachable for every node.
    for (host, is_awaited) in [(Some("client-0"), true), (Some("client-0"), false), (None, true)] {
        let (cluster, [holder, waiter]) = start_cluster(Settings::default()).await;
        sleep(lease).await;
        let lock = create_advisory_lock(create_inode(&holder).await);
        holder.try_acquire_advisory_lock(lock).await.unwrap();
        (0..3).for_each(|index| cluster.network().add_partition(host, Some(&NodeId::Store(index).to_host())));
        let wait_for_lock = async {
            let lock = AdvisoryLock { is_flock: lock.is_flock == is_awaited, ..lock };
            let result = timeout(lease * 2, waiter.acquire_advisory_lock(lock, std::future::pending())).await;
            assert_eq!(result.is_ok(), host.is_some());
            let retry = timeout(lease * 4, waiter.acquire_advisory_lock(lock, std::future::pending()));
            tokio::join!(retry, async {
                sleep(lease * 2).await;
                cluster.network().heal_partitions();
            })
        };
        let (result, _) = tokio::join!(holder.commit(), wait_for_lock);
        result.unwrap();
        assert_eq!(
            get_counter(&holder, "client_fences") > 0,
            host.is_some() && is_awaited,
            "host={host:?}, is_awaited={is_awaited}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_reaches_no_store_is_fenced_during_a_partial_store_outage() {
    let lease = Settings::default().lease;
    let (cluster, [fenced, other]) =
        start_with_options(ClusterOptions { store_count: 6, ..ClusterOptions::default() }).await;
    (0..2).for_each(|index| cluster.kill_node(NodeId::Store(index)));
    sleep(lease).await;
    assert!(cluster.get_status().await.unwritable_groups > 0);
    (2..6).for_each(|index| cluster.network().partition_hosts(&NodeId::Store(index).to_host(), "client-0"));
    let key = Key::for_inode(create_inode(&fenced).await);
    assert_eq!(timeout(lease * 2, get_item(&other, &key)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn advisory_locks_are_limited_and_survive_a_failover_at_the_limit() {
    const LOCK_COUNT: u64 = 1 << 18;
    let (cluster, [holder, other]) = start_cluster(Settings::default()).await;
    let lock = AdvisoryLock { is_flock: false, ..create_advisory_lock(create_inode(&holder).await) };
    let create_range = |first_byte, last_byte| AdvisoryLock { first_byte, last_byte, ..lock };
    let create_record = |index| create_range(index * 4, index * 4 + 2);
    for indexes in Vec::from_iter(0..LOCK_COUNT).chunks(256) {
        let requests = indexes.iter().map(|index| holder.try_acquire_advisory_lock(create_record(*index)));
        futures::future::try_join_all(requests).await.unwrap();
    }
    let excess = create_record(LOCK_COUNT);
    assert_eq!(holder.try_acquire_advisory_lock(excess).await, Err(ClientError::TooManyLocks));
    assert_eq!(holder.release_advisory_lock(create_range(1, 1)).await, Err(ClientError::TooManyLocks));

    cluster.restart_node(cluster.wait_for_leader().await).await;
    let last = create_record(LOCK_COUNT - 1);
    assert_eq!(other.test_advisory_lock(last).await, Ok(Some(last)));
    // The first request joins two locks.
    for lock in [create_range(3, 3), excess] {
        assert_eq!(holder.try_acquire_advisory_lock(lock).await, Ok(None));
    }
}

/// The time is simulated.
#[tokio::test(start_paused = true)]
async fn commit_resumes_within_half_a_lease_of_a_silent_leader_death() {
    let (cluster, [client]) = start_cluster(Settings::default()).await;
    create_inode(&client).await;
    cluster.network().isolate_host(&cluster.wait_for_leader().await.to_host());
    timeout(Settings::default().lease / 2, client.commit()).await.unwrap().unwrap();
    assert_eq!((get_counter(&client, "client_streams"), get_counter(&client, "client_fences")), (2, 0));
}

#[tokio::test(start_paused = true)]
async fn expired_lease_loses_nothing_if_nobody_waits() {
    let (cluster, [client]) = start_cluster(Settings::default()).await;
    let key = Key::for_inode(create_inode(&client).await);
    cluster.network().isolate_host("client-0");
    sleep(Settings::default().lease * 4).await;
    cluster.network().heal_partitions();
    assert_eq!(get_item(&client, &key).await.unwrap(), "inode");
}

#[tokio::test(start_paused = true)]
async fn close_commits_and_unregisters_across_a_failover() {
    let (cluster, [closed, other]) = start_cluster(Settings::default()).await;
    let key = Key::for_inode(create_inode(&closed).await);
    cluster.restart_node(cluster.wait_for_leader().await).await;
    closed.close().await.unwrap();
    assert_eq!(cluster.get_leader_state().await.get_clients().count(), 1);
    assert_eq!(try_operation(&closed, |_| Ok(())).await, Err(ClientError::Closed));
    assert_eq!(get_item(&other, &key).await.unwrap(), "inode");
}

#[tokio::test(start_paused = true)]
async fn connect_with_other_credentials_fails() {
    let (cluster, [client]) = start_cluster(Settings::default()).await;
    let credentials = ClusterCredentials::generate(cluster.config().cluster_id).get_credentials(Role::Client);
    let transport = Transport::new(
        client.transport().environment().clone(),
        client.transport().config().clone(),
        credentials,
    );
    let result = timeout(OPERATION_TIMEOUT, Client::connect(transport, ClientOptions::default())).await;
    assert!(matches!(result, Ok(Err(ClientError::Refused(_)))));
}

#[tokio::test(start_paused = true)]
async fn transaction_of_a_dropped_client_is_lost() {
    let (_cluster, [client]) = start_cluster(Settings::default()).await;
    create_inode(&client).await;
    let handle = get_open_transaction(&client).await;
    drop(client);
    assert_eq!(timeout(OPERATION_TIMEOUT, handle.wait_for_commit()).await, Ok(Err(ClientError::Fenced)));
}

#[tokio::test(start_paused = true)]
async fn clients_of_an_isolated_relay_reconnect_without_a_fence() {
    let (cluster, clients) = start_cluster::<12>(Settings {
        direct_session_limit: 0,
        relay_request_rate: 0,
        relay_sessions: true,
        ..Settings::default()
    })
    .await;
    let leader = cluster.wait_for_leader().await;
    let relay = (0..3).map(NodeId::Server).find(|node| *node != leader).unwrap();
    for (index, client) in clients.iter().enumerate() {
        put_item(client, &create_name(index), "value").await;
    }
    cluster.network().isolate_host(&relay.to_host());
    let lookups = clients.iter().rev().enumerate().map(async |(index, client)| {
        assert_eq!(get_item(client, &create_name(index)).await.unwrap(), "value");
    });
    timeout(Duration::from_secs(1), futures::future::join_all(lookups)).await.unwrap();
    sleep(Settings::default().lease * 2).await;
    let sum_counters = |name| clients.iter().map(|client| get_counter(client, name)).sum::<u64>();
    assert!((13..24).contains(&sum_counters("client_streams")));
    assert_eq!(sum_counters("client_fences"), 0);
}

#[tokio::test(start_paused = true)]
async fn clients_leave_a_relay_that_is_cut_off_only_from_the_servers() {
    let (cluster, clients) = start_cluster::<12>(Settings {
        direct_session_limit: 0,
        relay_request_rate: 0,
        ..Settings::default()
    })
    .await;
    let leader = cluster.wait_for_leader().await;
    let relay = (0..3).map(NodeId::Server).find(|node| *node != leader).unwrap();
    for server in (0..3).map(NodeId::Server).filter(|node| *node != relay) {
        cluster.network().partition_hosts(&relay.to_host(), &server.to_host());
    }
    let writes = clients
        .iter()
        .enumerate()
        .map(async |(index, client)| put_item(client, &create_name(index), "value").await);
    timeout(Settings::default().lease / 5, futures::future::join_all(writes)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn relayed_clients_commit_as_soon_as_a_silent_leader_is_replaced() {
    let (cluster, clients) = start_cluster::<12>(Settings {
        direct_session_limit: 0,
        relay_request_rate: 0,
        ..Settings::default()
    })
    .await;
    let leader = cluster.wait_for_leader().await;
    cluster.network().isolate_host(&leader.to_host());
    cluster.kill_node(leader);
    cluster.wait_for_leader().await;
    let commits = clients.iter().enumerate().map(async |(index, client)| {
        put_item(client, &create_name(index), "value").await;
        client.commit().await.unwrap();
    });
    timeout(Duration::from_millis(300), futures::future::join_all(commits)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn direct_clients_move_to_a_relay_once_at_the_session_limit() {
    let (_cluster, clients) = start_cluster::<6>(Settings {
        direct_session_limit: 4,
        relay_request_rate: 0,
        ..Settings::default()
    })
    .await;
    put_item(&clients[0], &create_name(0), "value").await;
    tokio::time::sleep(Settings::default().lease * 5).await;
    let stream_counts = clients.each_ref().map(|client| get_counter(client, "client_streams"));
    assert_eq!(stream_counts, [2, 2, 2, 2, 1, 1]);
    assert_eq!(get_item(&clients[5], &create_name(0)).await.unwrap(), "value");
}

#[tokio::test(start_paused = true)]
async fn session_is_relayed_only_while_the_leader_is_busy() {
    let settings = Settings { direct_session_limit: 0, relay_request_rate: 20, ..Settings::default() };
    let (_cluster, [client]) = start_cluster(settings).await;
    sleep(Settings::default().lease).await;
    assert_eq!(get_counter(&client, "client_streams"), 1);
    for _ in 0..1000 {
        put_item(&client, &create_name(0), "value").await;
        client.commit().await.unwrap();
    }
    assert_eq!(get_counter(&client, "client_streams"), 2);
    sleep(Settings::default().lease * 5).await;
    assert_eq!(get_counter(&client, "client_streams"), 3);
}

#[tokio::test(start_paused = true)]
async fn store_that_missed_writes_is_not_healthy_until_it_has_them() {
    let (cluster, [client]) = start_cluster(Settings::default()).await;
    cluster.network().isolate_host(&NodeId::Store(0).to_host());
    put_item(&client, &create_name(0), "value").await;
    let missed_version = cluster.wait_for_status(|status| !status.stores[0].up).await.ledger_version;
    cluster.network().heal_partitions();
    assert!(cluster.wait_until_healthy().await.stores[0].reconciled_version >= missed_version);
}

#[tokio::test(start_paused = true)]
async fn commit_after_close_fails() {
    let (_cluster, [client]) = start_cluster(Settings::default()).await;
    client.close().await.unwrap();
    assert_eq!(client.commit().await, Err(ClientError::Closed));
}

#[tokio::test(start_paused = true)]
async fn repeated_non_blocking_lock_attempts_do_not_fence_a_holder_without_stores() {
    let lease = Settings::default().lease;
    let (cluster, [holder, other]) = start_cluster(Settings::default()).await;
    let lock = create_advisory_lock(create_inode(&holder).await);
    holder.try_acquire_advisory_lock(lock).await.unwrap();
    (0..3).for_each(|index| cluster.network().partition_hosts("client-0", &NodeId::Store(index).to_host()));
    let poll_lock = async {
        for _ in 0..40 {
            assert_eq!(other.try_acquire_advisory_lock(lock).await, Ok(Some(lock)));
            sleep(lease / 10).await;
        }
        cluster.network().heal_partitions();
    };
    tokio::join!(holder.commit(), poll_lock).0.unwrap();
    assert_eq!(get_counter(&holder, "client_fences"), 0);
}

#[tokio::test(start_paused = true)]
async fn clients_that_connect_together_spread_their_renewals_and_store_probes() {
    const CLIENT_COUNT: u64 = 256;
    const WINDOW_COUNT: u32 = 10;
    let settings = Settings::default();
    let (lease, renewal_period) = (settings.lease, settings.compute_lock_timeouts().renewal_period);
    let options = ClusterOptions { settings, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let connections = (0..CLIENT_COUNT).map(|_| connect_client(&cluster, BacklogPolicy::Block));
    let _clients = futures::future::join_all(connections).await;
    sleep(lease * 2).await;

    for (node, counter_name, period) in [
        (cluster.wait_for_leader().await, "session_messages", renewal_period),
        (NodeId::Store(0), "rpc_received_batches", lease),
    ] {
        let transport = cluster.get_transport(node);
        let read_counter = || transport.environment().metrics.read_counter(counter_name).unwrap();
        let mut counts = Vec::new();
        for _ in 0..WINDOW_COUNT {
            let previous_count = read_counter();
            sleep(period / WINDOW_COUNT).await;
            counts.push(read_counter() - previous_count);
        }
        assert!(counts.iter().sum::<u64>() > CLIENT_COUNT * 3 / 4, "{counter_name}={counts:?}");
        assert!(counts.iter().all(|count| *count < CLIENT_COUNT / 2), "{counter_name}={counts:?}");
    }
}
