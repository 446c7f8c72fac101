//! Lock shards under moves and faults.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use logmerge_format::{EntryValue, FixedValue, InodeGroup, KeyKind, KeyRange};
use logmerge_rpc::messages::{ServerCondition, ShardMap};
use tokio::time::{Instant, sleep, timeout};

use crate::*;

const SECOND: Duration = Duration::from_secs(1);
pub const HOST: NodeId = NodeId::ShardServer(0);
const OTHER_HOST: NodeId = NodeId::ShardServer(1);

async fn get_map(cluster: &TestCluster) -> Arc<ShardMap> {
    cluster.get_leader_state().await.shard_map().clone()
}

fn list_hosts(map: &ShardMap) -> BTreeSet<String> {
    map.shards.iter().map(|shard| shard.host.address.clone()).collect()
}

async fn wait_for_map(cluster: &TestCluster, condition: impl Fn(&ShardMap) -> bool) {
    let poll_map = async {
        while !condition(&*get_map(cluster).await) {
            sleep(SECOND / 20).await;
        }
    };
    timeout(OPERATION_TIMEOUT, poll_map).await.expect("the shard map did not change as expected");
}

pub async fn wait_for_move(cluster: &TestCluster, host: NodeId) {
    wait_for_map(cluster, |map| !list_hosts(map).contains(&host.to_address())).await;
}

/// Two followers and three shard servers have shards. Clients commit only on demand.
pub async fn start_with_settings<const N: usize>(settings: Settings) -> (TestCluster, [Client; N]) {
    let options = ClusterOptions { settings, shard_server_count: 3, ..ClusterOptions::default() };
    let (cluster, clients) = start_with_options(options).await;
    wait_for_map(&cluster, |map| list_hosts(map).len() == 5).await;
    sleep(SECOND * 3).await;
    (cluster, clients)
}

async fn start_sharded_cluster<const N: usize>() -> (TestCluster, [Client; N]) {
    start_with_settings(Settings { commit_interval: SECOND * 3600, ..Settings::default() }).await
}

/// No server forwards a connection, as when each has reached its `tunnel_limit`.
async fn start_cluster_without_tunnels<const N: usize>() -> (TestCluster, [Client; N]) {
    start_with_settings(Settings { commit_interval: SECOND * 3600, tunnel_limit: 0, ..Settings::default() })
        .await
}

/// Returns inodes of unallocated groups, each of another one, whose shards are on `host`.
pub async fn find_inodes<const N: usize>(cluster: &TestCluster, host: NodeId) -> [InodeNumber; N] {
    let map = get_map(cluster).await;
    let mut inodes = (1000..10_000).map(|group| InodeNumber::new(InodeGroup(group), 0)).filter(|inode| {
        map.get_shard(map.find_shard(&Key::for_inode(*inode))).unwrap().host.address == host.to_address()
    });
    std::array::from_fn(|_| inodes.next().unwrap())
}

async fn find_keys<const N: usize>(cluster: &TestCluster, host: NodeId) -> [Key; N] {
    find_inodes(cluster, host).await.map(Key::for_inode)
}

pub fn sum_counter(cluster: &TestCluster, name: &str) -> u64 {
    cluster.sum_counters()[name]
}

async fn increment_items(client: &Client, keys: &[Key]) {
    run_operation(client, |operation| {
        keys.iter().for_each(|key| operation.declare_lock(key, LockMode::Exclusive));
        keys.iter().try_for_each(|key| {
            let value = operation.get(key, LockMode::Exclusive)?.unwrap_or_default();
            operation.put(key.clone(), vec![0; value.len() + 1].into())
        })
    })
    .await
}

/// Keeps `HOST` from applying the log for half a second, which is too short for its shards to move.
async fn run_with_lagging_host<T>(cluster: &TestCluster, future: impl Future<Output = T>) -> T {
    for server in cluster.list_nodes() {
        cluster.network().partition_one_way(&server.to_host(), &HOST.to_host());
    }
    let heal = async {
        sleep(SECOND / 2).await;
        cluster.network().heal_partitions();
    };
    tokio::join!(future, heal).0
}

#[tokio::test(start_paused = true)]
async fn locks_leave_the_leader_only_from_the_client_limit() {
    let (cluster, [first, _second]) =
        start_cluster(Settings { direct_session_limit: 3, ..Settings::default() }).await;
    let leader = cluster.wait_for_leader().await;
    put_item(&first, &create_name(0), "value").await;
    sleep(SECOND * 20).await;
    assert_eq!(list_hosts(&*get_map(&cluster).await), [leader.to_address()].into());
    let third = connect_client(&cluster, BacklogPolicy::Block).await;
    wait_for_move(&cluster, leader).await;
    assert_eq!(list_hosts(&*get_map(&cluster).await).len(), 2);
    assert_eq!(get_item(&third, &create_name(0)).await.unwrap(), "value");
}

#[tokio::test(start_paused = true)]
async fn followers_have_shards_only_while_there_are_few_shard_servers() {
    let (cluster, [_client]) =
        start_with_options(ClusterOptions { shard_server_count: 6, ..ClusterOptions::default() }).await;
    let mut shard_servers = BTreeSet::from_iter((0..6).map(|index| NodeId::ShardServer(index).to_address()));
    wait_for_map(&cluster, |map| list_hosts(map) == shard_servers).await;
    for (index, follower_count) in [(0, 0), (1, 0), (2, 2)] {
        cluster.drain_shard_server(index).await;
        shard_servers.remove(&NodeId::ShardServer(index).to_address());
        sleep(SECOND * 10).await;
        assert_eq!(list_hosts(&*get_map(&cluster).await).difference(&shard_servers).count(), follower_count);
    }
}

#[tokio::test(start_paused = true)]
async fn idle_client_sends_nothing_to_the_shards() {
    let (cluster, [client]) = start_sharded_cluster().await;
    increment_items(&client, &find_keys::<2>(&cluster, HOST).await).await;
    sleep(SECOND * 30).await;
    let count_server_messages = || cluster.sum_counters()["session_messages"];
    let (batch_count, message_count) = (get_counter(&client, "rpc_sent_batches"), count_server_messages());
    sleep(SECOND * 20).await;
    assert_eq!(
        count_server_messages() - message_count,
        20,
        "the leader and the shards get one renewal a second"
    );
    assert_eq!(
        get_counter(&client, "rpc_sent_batches") - batch_count,
        20 + 2 * (3 + 2),
        "one renewal a second; in each lease, one probe of each store and two reports of the client's version"
    );
}

#[tokio::test(start_paused = true)]
async fn loss_of_the_leader_and_a_client_stalls_only_the_locks_of_that_client() {
    let (cluster, [lost, writer, reader]) = start_sharded_cluster().await;
    let keys =
        Vec::from_iter((1000..1020).map(|group| Key::for_inode(InodeNumber::new(InodeGroup(group), 0))));
    put_item(&lost, &create_name(0), "lost").await;
    cluster.network().isolate_host(&cluster.wait_for_leader().await.to_host());
    cluster.network().isolate_host("client-0");
    // The rounds span the move of the new leader's shards.
    for round in 1..=30 {
        let hand_off = async {
            increment_items(&writer, &keys).await;
            for value in join_all(keys.iter().map(|key| get_item(&reader, key))).await {
                assert_eq!(value.unwrap().len(), round);
            }
        };
        timeout(if round == 1 { SECOND * 3 } else { SECOND / 2 }, hand_off).await.unwrap();
        sleep(SECOND / 10).await;
    }
    assert!(sum_counter(&cluster, "shard_handovers") > 0);
    assert_eq!(sum_counter(&cluster, "shard_partial_recoveries"), 0);
    assert_eq!(get_item(&reader, &create_name(0)).await, None);
}

#[tokio::test(start_paused = true)]
async fn uncommitted_change_survives_the_loss_or_restart_of_its_host() {
    for (is_voter, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, [writer, reader]) = start_sharded_cluster().await;
        let leader = cluster.wait_for_leader().await;
        let host = (0..3).map(NodeId::Server).find(|server| is_voter && *server != leader).unwrap_or(HOST);
        let [key] = find_keys(&cluster, host).await;
        put_item(&writer, &key, "value").await;
        match restarts {
            true => cluster.restart_node(host).await,
            false => cluster.network().isolate_host(&host.to_host()),
        }
        assert_eq!(timeout(SECOND * 2, get_item(&reader, &key)).await.unwrap().unwrap(), "value");
        assert_eq!(sum_counter(&cluster, "client_fences"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_host_loses_its_shards_and_gets_some_back() {
    let (cluster, [_client]) = start_sharded_cluster().await;
    let start_time = Instant::now();
    cluster.network().set_send_delay(&HOST.to_host(), SECOND / 10);
    // The host is `SLOW` after 4 s, and keeps its shards for another quarter of the lease.
    timeout(SECOND * 5, cluster.wait_for_status(|status| !status.healthy)).await.unwrap();
    let slow_time = Instant::now();
    wait_for_move(&cluster, HOST).await;
    let (delay, total_delay) = (slow_time.elapsed(), start_time.elapsed());
    assert!(
        delay < SECOND * 11 / 4 && total_delay < SECOND * 7,
        "delay={delay:?}, total_delay={total_delay:?}"
    );
    let map = get_map(&cluster).await;
    sleep(SECOND * 30).await;
    assert_eq!(get_map(&cluster).await, map);
    cluster.network().set_send_delay(&HOST.to_host(), Duration::ZERO);
    wait_for_map(&cluster, |map| list_hosts(map).contains(&HOST.to_address())).await;
}

#[tokio::test(start_paused = true)]
async fn hosts_that_are_slow_by_turns_cause_at_most_one_eviction() {
    let (cluster, [_client]) = start_sharded_cluster().await;
    let change_count = sum_counter(&cluster, "shard_map_changes");
    // The second change gives the evicted host shards again.
    for (slow_seconds, expected_count) in [(1, 0), (9, 2)] {
        for host in (0..3).map(|index| NodeId::ShardServer(index).to_host()) {
            cluster.network().set_send_delay(&host, SECOND / 10);
            sleep(SECOND * slow_seconds).await;
            cluster.network().set_send_delay(&host, Duration::ZERO);
        }
        assert_eq!(sum_counter(&cluster, "shard_map_changes") - change_count, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn lagging_host_delays_no_lock_whose_commits_it_has() {
    let (cluster, [writer, reader]) = start_sharded_cluster().await;
    let ([key], [other_key]) = (find_keys(&cluster, HOST).await, find_keys(&cluster, OTHER_HOST).await);
    put_item(&writer, &key, "value").await;
    writer.commit().await.unwrap();
    sleep(SECOND).await;
    let read = async {
        for client in [&writer, &reader] {
            put_item(client, &other_key, "value").await;
            client.commit().await.unwrap();
        }
        timeout(SECOND / 20, get_item(&reader, &key)).await
    };
    assert_eq!(run_with_lagging_host(&cluster, read).await.unwrap().unwrap(), "value");
}

#[tokio::test(start_paused = true)]
async fn planned_move_waits_for_no_client_and_keeps_the_locks_of_a_silent_one() {
    let (cluster, [silent, other]) = start_sharded_cluster().await;
    let inodes @ [_, _, open_inode] = find_inodes(&cluster, HOST).await;
    let [held_key, free_key, open_key] = inodes.map(Key::for_inode);
    put_item(&silent, &held_key, "value").await;
    run_operation(&silent, |operation| operation.open_inode(open_inode)).await;
    put_item(&other, &open_key, "value").await;
    cluster.network().isolate_host("client-0");
    cluster.drain_shard_server(0).await;

    timeout(SECOND / 10, put_item(&other, &free_key, "value")).await.unwrap();
    assert!(other.check_open_elsewhere(open_inode).await.unwrap());
    assert!(timeout(SECOND, get_item(&other, &held_key)).await.is_err());
    cluster.network().heal_partitions();
    assert_eq!(get_item(&other, &held_key).await.unwrap(), "value");
    assert_eq!(sum_counter(&cluster, "client_fences"), 0);
}

/// The old host does not learn of its move, and keeps serving the client that is cut off with it.
#[tokio::test(start_paused = true)]
async fn successor_grants_only_reported_locks_while_a_client_is_unreported() {
    let (cluster, [cut_off, holder, other]) = start_sharded_cluster().await;
    let inodes @ [_, _, open_inode] = find_inodes(&cluster, HOST).await;
    let [reported_key, free_key, open_key] = inodes.map(Key::for_inode);
    put_item(&cut_off, &create_name(0), "takes credit").await;
    run_operation(&cut_off, |operation| operation.open_inode(open_inode)).await;
    increment_items(&holder, &[reported_key.clone(), open_key]).await;
    let others = cluster.list_nodes().into_iter().filter(|node| *node != HOST).map(NodeId::to_host);
    for other_host in others.chain(["client-1".into(), "client-2".into()]) {
        cluster.network().partition_hosts(&other_host, &HOST.to_host());
        cluster.network().partition_hosts(&other_host, "client-0");
    }
    wait_for_move(&cluster, HOST).await;

    put_item(&cut_off, &free_key, "value").await;
    assert_eq!(timeout(SECOND * 2, get_item(&other, &reported_key)).await.unwrap().unwrap().len(), 1);
    assert!(run_operation(&other, |operation| operation.is_open_elsewhere(open_inode)).await);
    assert!(timeout(SECOND, get_item(&other, &free_key)).await.is_err());
    cluster.network().heal_partitions();
    assert_eq!(get_item(&other, &free_key).await.unwrap(), "value");
    assert_eq!(sum_counter(&cluster, "client_fences"), 0);
}

#[tokio::test(start_paused = true)]
async fn host_that_several_clients_cannot_reach_gets_none_of_them_fenced() {
    let (cluster, [first, second, reader]) = start_sharded_cluster().await;
    let keys = find_keys::<2>(&cluster, HOST).await;
    for (index, client) in [&first, &second].into_iter().enumerate() {
        put_item(client, &keys[index], "value").await;
        cluster.network().partition_hosts(&format!("client-{index}"), &HOST.to_host());
    }
    for value in join_all(keys.iter().map(|key| get_item(&reader, key))).await {
        assert_eq!(value.unwrap(), "value");
    }
}

#[tokio::test(start_paused = true)]
async fn shards_leave_every_host_that_one_client_cannot_reach() {
    for (host_count, max_duration) in [(1, SECOND * 6), (3, SECOND * 7), (5, SECOND * 7)] {
        let (cluster, [writer, reader, _idle_clients @ ..]) = start_cluster_without_tunnels::<5>().await;
        let leader = cluster.wait_for_leader().await;
        let [held_key, free_key] = find_keys(&cluster, HOST).await;
        put_item(&writer, &held_key, "value").await;
        let hosts = (0..3).map(NodeId::ShardServer).chain((0..3).map(NodeId::Server));
        for host in hosts.filter(|host| *host != leader).take(host_count) {
            cluster.network().partition_hosts("client-0", &host.to_host());
        }
        let start_time = Instant::now();
        let (value, ()) = tokio::join!(get_item(&reader, &held_key), put_item(&writer, &free_key, "value"));
        let duration = start_time.elapsed();
        assert!(duration < max_duration, "host_count={host_count}, duration={duration:?}");
        assert_eq!(value.unwrap(), "value");
        // The client pings the other hosts one period after the first.
        sleep(SECOND * 2).await;
        let client_ids =
            cluster.get_status().await.unreachable_hosts.into_iter().map(|host| Some(host.client_id));
        assert_eq!(Vec::from_iter(client_ids), vec![writer.get_client_id(); host_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn shard_servers_that_no_client_can_reach_lose_their_shards() {
    let (cluster, [client]) = start_cluster_without_tunnels().await;
    let mut keys = Vec::new();
    for host in (0..3).map(NodeId::ShardServer) {
        keys.extend(find_keys::<1>(&cluster, host).await);
        cluster.network().partition_hosts("client-0", &host.to_host());
    }
    timeout(SECOND * 10, increment_items(&client, &keys)).await.unwrap();
    assert_eq!(get_counter(&client, "client_fences"), 0);
    let conditions = cluster.get_status().await.shard_servers.into_iter().map(|server| server.condition);
    assert_eq!(Vec::from_iter(conditions), [ServerCondition::Unreachable; 3]);
}

#[tokio::test(start_paused = true)]
async fn short_silence_of_most_hosts_moves_no_shard() {
    let (cluster, [_client]) = start_sharded_cluster().await;
    let map = get_map(&cluster).await;
    (0..3).for_each(|index| cluster.network().isolate_host(&NodeId::ShardServer(index).to_host()));
    sleep(SECOND * 2).await;
    cluster.network().heal_partitions();
    sleep(SECOND * 10).await;
    assert_eq!(get_map(&cluster).await.raft_index, map.raft_index);
}

#[tokio::test(start_paused = true)]
async fn lagging_host_passes_a_lock_on_only_with_the_commit_of_its_holder() {
    for is_release_early in [false, true] {
        let (cluster, [writer, reader]) = start_sharded_cluster().await;
        let [directory] = find_inodes(&cluster, HOST).await;
        // They exceed what a release carries, so the reader needs its view.
        let keys = Vec::from_iter((0..100).map(|index| Key::for_xattr(directory, &[index + 1])));
        let write = |operation: &mut Operation<'_>| {
            keys.iter().try_for_each(|key| operation.put(key.clone(), vec![1; 4000].into()))
        };
        run_operation(&writer, write).await;
        let read = async {
            if !is_release_early {
                writer.commit().await.unwrap();
            }
            get_item(&reader, &keys[99]).await
        };
        assert!(run_with_lagging_host(&cluster, read).await.is_some(), "is_release_early={is_release_early}");
    }
}

#[tokio::test(start_paused = true)]
async fn unlocked_directory_time_from_a_lagging_host_includes_every_commit() {
    let (cluster, [reader, writers @ ..]) = start_sharded_cluster::<25>().await;
    let [directory] = find_inodes(&cluster, HOST).await;
    let touch =
        |operation: &mut Operation<'_>| operation.touch_directory(directory).map(|()| operation.read_clock());
    for writer in &writers {
        run_operation(writer, touch).await;
    }
    let revocation_count = sum_counter(&cluster, "client_revocations");
    let read = async {
        let committed_time = run_operation(&writers[0], touch).await;
        writers[0].commit().await.unwrap();
        join_all(writers[1..].iter().map(|writer| run_operation(writer, touch))).await;
        let touch_forever = async {
            loop {
                sleep(Duration::from_millis(5)).await;
                join_all(writers[1..].iter().map(|writer| run_operation(writer, touch))).await;
            }
        };
        let time = tokio::select! {
            time = run_operation(&reader, |operation| operation.get_directory_time(directory)) => time,
            never = touch_forever => never,
        };
        assert_eq!(time.map(|time| time.ctime), Some(committed_time));
    };
    run_with_lagging_host(&cluster, read).await;
    assert_eq!(
        sum_counter(&cluster, "client_revocations"),
        revocation_count,
        "the time was read without a lock"
    );
}

#[tokio::test(start_paused = true)]
async fn directory_time_from_a_lagging_host_includes_the_uncommitted_changes_of_idle_writers() {
    let (cluster, [reader, writers @ ..]) = start_sharded_cluster::<25>().await;
    let [directory] = find_inodes(&cluster, HOST).await;
    let touch =
        |operation: &mut Operation<'_>| operation.touch_directory(directory).map(|()| operation.read_clock());
    for writer in &writers {
        run_operation(writer, touch).await;
    }
    let read = async {
        run_operation(&writers[0], touch).await;
        writers[0].commit().await.unwrap();
        let times = join_all(writers[1..].iter().map(|writer| run_operation(writer, touch))).await;
        let time = run_operation(&reader, |operation| operation.get_directory_time(directory)).await;
        assert_eq!(time.map(|time| time.ctime), times.into_iter().max());
    };
    run_with_lagging_host(&cluster, read).await;
}

#[tokio::test(start_paused = true)]
async fn grant_that_arrives_after_a_later_commit_does_not_hide_it() {
    let (cluster, [client, other]) = start_sharded_cluster().await;
    let [directory] = find_inodes(&cluster, HOST).await;
    let touch =
        |operation: &mut Operation<'_>| operation.touch_directory(directory).map(|()| operation.read_clock());
    run_operation(&other, touch).await;
    let expected = run_operation(&client, touch).await;
    other.close().await.unwrap();
    sleep(SECOND).await;
    cluster.network().set_send_delay(&HOST.to_host(), SECOND / 2);
    let read = run_operation(&client, |operation| operation.get_directory_time(directory));
    let (time, _) = tokio::join!(read, client.commit());
    assert_eq!(time.map(|time| time.ctime), Some(expected));
}

#[tokio::test(start_paused = true)]
async fn operation_on_two_contended_shards_finishes() {
    let (cluster, [client, competitors @ ..]) = start_sharded_cluster::<7>().await;
    let keys = [find_keys::<1>(&cluster, HOST).await, find_keys(&cluster, OTHER_HOST).await].concat();
    cluster.network().set_send_delay(&HOST.to_host(), SECOND / 50);
    let compete = join_all(competitors.iter().enumerate().map(async |(index, competitor)| {
        loop {
            put_item(competitor, &keys[index % 2], "value").await;
            sleep(SECOND / 1000).await;
        }
    }));
    let operate = async {
        for _ in 0..20 {
            sleep(SECOND / 5).await;
            let request_count = get_counter(&client, "client_lock_requests");
            increment_items(&client, &keys).await;
            assert!(get_counter(&client, "client_lock_requests") <= request_count + 8);
        }
    };
    tokio::select! {
        _ = compete => {}
        () = operate => {}
    }
    assert!(get_counter(&client, "client_pinned_lock_requests") > 0);
}

/// Each writer creates names until `duration` has passed. Returns the number of names.
async fn create_names(writers: &[Client], directory: InodeNumber, duration: Duration) -> usize {
    let end_time = Instant::now() + duration;
    let counts = join_all(writers.iter().enumerate().map(async |(writer_index, writer)| {
        let mut count = 0;
        while Instant::now() < end_time {
            let hash = ((count * writers.len() + writer_index) as u32).wrapping_mul(0x9e37_79b9);
            let key = Key::for_entry(directory, format!("{hash:08x}").as_bytes());
            run_operation(writer, |operation| {
                operation.put(key.clone(), "value".into()).and(operation.touch_directory(directory))
            })
            .await;
            count += 1;
            sleep(SECOND / 50).await;
        }
        count
    }));
    counts.await.into_iter().sum()
}

#[tokio::test(start_paused = true)]
async fn hot_directory_is_split_by_name_and_a_stalled_listing_pins_no_other_part() {
    let settings = Settings { rebalance_message_rate: 50, ..Settings::default() };
    let (cluster, [lost, lister, writers @ ..]) = start_with_settings::<10>(settings).await;
    let [directory] = find_inodes(&cluster, HOST).await;
    let name_count = create_names(&writers, directory, SECOND * 12).await;
    let names = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
    assert!(get_map(&cluster).await.split_range(&names).count() >= 4);
    let list = || run_operation(&lister, |operation| operation.scan(&names, LockMode::Shared, 1 << 20));
    assert_eq!(list().await.len(), name_count);

    sleep(SECOND * 10).await;
    put_item(&lost, &Key::for_entry(directory, b"0"), "lost").await;
    cluster.network().isolate_host("client-0");
    let write = async {
        sleep(SECOND / 10).await;
        timeout(SECOND, put_item(&writers[0], &Key::for_entry(directory, b"z"), "value")).await.unwrap();
    };
    assert_eq!(tokio::join!(list(), write).0.len(), name_count + 1);
}

/// The delay makes grants of a shard arrive after the map in which it has been split.
#[tokio::test(start_paused = true)]
async fn no_increment_is_lost_while_shards_follow_a_moving_hot_spot() {
    let settings = Settings { rebalance_message_rate: 0, ..Settings::default() };
    let (cluster, clients) = start_with_settings::<16>(settings).await;
    (0..3).for_each(|index| {
        cluster.network().set_send_delay(&NodeId::ShardServer(index).to_host(), SECOND / 40)
    });
    let change_count = sum_counter(&cluster, "shard_map_changes");
    for group in (1000..1008).map(InodeGroup) {
        let get_key = |client_index: usize| Key::for_inode(InodeNumber::new(group, client_index as u16 / 2));
        join_all(clients.iter().enumerate().map(async |(index, client)| {
            for _ in 0..60 {
                increment_items(client, &[get_key(index)]).await;
                sleep(SECOND / 15).await;
            }
        }))
        .await;
        for (index, client) in clients.iter().enumerate() {
            assert_eq!(get_item(client, &get_key(index)).await.unwrap().len(), 120);
        }
    }
    assert!(sum_counter(&cluster, "shard_map_changes") >= change_count + 4);
}

#[tokio::test(start_paused = true)]
async fn name_brings_no_lock_or_contents_of_another_shard() {
    let (cluster, [writer, readers @ ..]) = start_sharded_cluster::<3>().await;
    let ([directory], [file]) = (find_inodes(&cluster, HOST).await, find_inodes(&cluster, OTHER_HOST).await);
    let (name, file_key) = (Key::for_entry(directory, b"file"), Key::for_inode(file));
    let entry = EntryValue { inode: file.0, file_type: 8 }.encode();
    run_operation(&writer, |operation| operation.put(name.clone(), entry.clone())).await;
    for (reader, value) in readers.iter().zip(["first", "second"]) {
        put_item(&writer, &file_key, "old").await;
        assert_eq!(get_item(reader, &name).await.unwrap(), entry);
        put_item(&writer, &file_key, value).await;
        assert_eq!(get_item(reader, &file_key).await.unwrap(), value);
    }
}

#[tokio::test(start_paused = true)]
async fn successor_passes_on_the_cached_items_of_its_predecessor_until_they_change() {
    let (cluster, [writer, first_reader, second_reader]) = start_sharded_cluster().await;
    let inodes: [_; 2] = find_inodes(&cluster, HOST).await;
    let keys @ [unchanged_key, changed_key] = &inodes.map(Key::for_inode);
    for key in keys {
        put_item(&writer, key, "old").await;
        assert_eq!(get_item(&first_reader, key).await.unwrap(), "old");
    }
    put_item(&writer, changed_key, "new").await;
    cluster.drain_shard_server(0).await;

    let read_count = sum_counter(&cluster, "store_read_blocks");
    assert_eq!(get_item(&second_reader, unchanged_key).await.unwrap(), "old");
    assert_eq!(sum_counter(&cluster, "store_read_blocks"), read_count);
    assert_eq!(get_item(&second_reader, changed_key).await.unwrap(), "new");
}
