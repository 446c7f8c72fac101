//! Faults between an early release and the outcome of its commit.

use tokio::time::sleep;

use super::*;

async fn start_writer_and_reader() -> (TestCluster, [Client; 2], InodeNumber) {
    let (cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&writer).await;
    writer.commit().await.unwrap();
    cluster.network().set_latency(Duration::from_millis(5)..=Duration::from_millis(5));
    (cluster, [writer, reader], inode)
}

async fn wait_for_early_release(client: &Client) {
    while get_counter(client, "client_early_releases") == 0 {
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reader_sees_the_write_whenever_the_stream_breaks() {
    for delay_millis in (0..24).step_by(3) {
        let (cluster, [writer, reader], inode) = start_writer_and_reader().await;
        let key = Key::for_inode(inode);
        put_item(&writer, &key, "written").await;
        let break_stream = async {
            wait_for_early_release(&writer).await;
            sleep(Duration::from_millis(delay_millis)).await;
            cluster.network().reset_connections("client-0");
        };
        assert_eq!(tokio::join!(get_item(&reader, &key), break_stream).0.unwrap(), "written");
        put_item(&reader, &key, "newer").await;
        assert_eq!(get_item(&writer, &key).await.unwrap(), "newer");
        assert_eq!(get_counter(&writer, "client_fences"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn writer_that_missed_the_outcome_sees_the_next_holders_write() {
    let (cluster, [writer, other], inode) = start_writer_and_reader().await;
    let (key, leader) = (Key::for_inode(inode), cluster.wait_for_leader().await);
    put_item(&writer, &key, "written").await;
    let drop_replies = async {
        wait_for_early_release(&writer).await;
        cluster.network().partition_one_way(&leader.to_host(), "client-0");
    };
    tokio::join!(put_item(&other, &key, "newer"), drop_replies);
    // The writer's next request is then granted before its repeated record is answered.
    other.close().await.unwrap();
    cluster.network().reset_connections("client-0");
    cluster.network().heal_partitions();
    assert_eq!(get_item(&writer, &key).await.unwrap(), "newer");
    assert_eq!(get_counter(&writer, "client_fences"), 0);
}

#[tokio::test(start_paused = true)]
async fn extents_of_a_refused_record_are_not_transferred() {
    let (cluster, [writer, reader], inode) = start_writer_and_reader().await;
    let (key, contents) = (Key::for_inode(inode), Bytes::from(vec![7; 20_000]));
    let servers = (0..3).map(|index| NodeId::Server(index).to_host());
    run_operation(&writer, |operation| operation.write_chunk(inode, 0, contents.clone())).await;
    let raise_epoch = async {
        while get_counter(&writer, "client_revocations") == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        servers.for_each(|server| cluster.network().partition_one_way("client-0", &server));
        wait_for_early_release(&writer).await;
        cluster.restart_node(NodeId::Store(0)).await;
        sleep(Duration::from_millis(300)).await;
        cluster.network().heal_partitions();
    };
    tokio::join!(get_item(&reader, &key), raise_epoch);
    assert_eq!(["client_commit_retries", "client_streams"].map(|name| get_counter(&writer, name)), [1, 1]);
    // The reader keeps its lock in use while the stores drop the blocks of the refused attempt.
    for _ in 0..120 {
        sleep(Settings::default().lease / 20).await;
        get_item(&reader, &key).await;
    }
    assert_eq!(run_operation(&reader, |operation| operation.read_chunk(inode, 0)).await, Some(contents));
}

#[tokio::test(start_paused = true)]
async fn restored_lock_that_was_released_later_is_granted_again() {
    let (cluster, [writer, reader, other]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&writer).await;
    writer.commit().await.unwrap();
    let (dirty_key, clean_key) = (Key::for_inode(inode), Key::for_entry(inode, b"name"));
    put_item(&writer, &dirty_key, "written").await;
    cluster.network().partition_one_way("client-0", &cluster.wait_for_leader().await.to_host());

    // The read gets an early release of the whole inode that retains a shared lock. `other` revokes a part of that.
    let revoke_clean_key = async {
        wait_for_early_release(&writer).await;
        put_item(&other, &clean_key, "cancelled").await;
    };
    let wait_for_revocations = async {
        while get_counter(&writer, "client_revocations") < 2 {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let break_streams = async {
        tokio::select! {
            () = revoke_clean_key => panic!("the write finished before the commit"),
            () = wait_for_revocations => {}
        }
        // A new stream withdraws the request of `other`, so that nobody revokes the restored lock.
        cluster.network().reset_connections("client-2");
        sleep(Settings::default().lease / 20).await;
        cluster.network().reset_connections("client-0");
        cluster.network().heal_partitions();
    };
    assert_eq!(tokio::join!(get_item(&reader, &dirty_key), break_streams).0.unwrap(), "written");

    let request_count = get_counter(&writer, "client_lock_requests");
    assert_eq!(get_item(&writer, &clean_key).await, None);
    assert_eq!(get_counter(&writer, "client_lock_requests"), request_count + 1);
    assert_eq!(["client_streams", "client_fences"].map(|name| get_counter(&writer, name)), [2, 0]);
}

#[tokio::test(start_paused = true)]
async fn burst_of_closes_behind_an_early_release_causes_no_fence() {
    let (cluster, [writer, reader], inode) = start_writer_and_reader().await;
    let mut open_inodes = Vec::new();
    for _ in 0..17_000 {
        let open_inode = run_operation(&writer, |operation| operation.allocate_inode()).await;
        run_operation(&writer, |operation| operation.open_inode(open_inode)).await;
        open_inodes.push(open_inode);
    }
    // The new stream reports the open inodes, so each close sends a message.
    cluster.network().reset_connections("client-0");
    sleep(Duration::from_secs(1)).await;
    let (key, last_inode) = (Key::for_inode(inode), open_inodes[open_inodes.len() - 1]);
    assert_eq!(reader.check_open_elsewhere(last_inode).await, Ok(true));
    put_item(&writer, &key, "written").await;
    let leader = cluster.wait_for_leader().await;
    for follower in (0..3).map(NodeId::Server).filter(|server| *server != leader) {
        cluster.network().set_send_delay(&follower.to_host(), Duration::from_millis(200));
    }
    let close_inodes = async {
        wait_for_early_release(&writer).await;
        open_inodes.iter().for_each(|inode| writer.close_inode(*inode));
    };
    assert_eq!(tokio::join!(get_item(&reader, &key), close_inodes).0.unwrap(), "written");
    sleep(Settings::default().lease * 3).await;
    assert_eq!(get_counter(&writer, "client_fences"), 0);
    assert_eq!(reader.check_open_elsewhere(last_inode).await, Ok(false));
}

#[tokio::test(start_paused = true)]
async fn release_of_a_committed_key_passes_an_early_release() {
    let (cluster, [writer, reader, other_reader]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&writer).await;
    let [dirty_key, clean_key] = [b"dirty", b"clean"].map(|name| Key::for_entry(inode, name));
    put_item(&writer, &clean_key, "committed").await;
    writer.commit().await.unwrap();
    put_item(&writer, &dirty_key, "written").await;
    let (leader, commit_count) = (cluster.wait_for_leader().await, get_counter(&writer, "client_commits"));
    for follower in (0..3).map(NodeId::Server).filter(|server| *server != leader) {
        cluster.network().set_send_delay(&follower.to_host(), Duration::from_millis(200));
    }
    let read_clean_key = async {
        wait_for_early_release(&writer).await;
        let start_time = tokio::time::Instant::now();
        assert_eq!(get_item(&other_reader, &clean_key).await.unwrap(), "committed");
        assert!(start_time.elapsed() < Duration::from_millis(100));
        assert_eq!(get_counter(&writer, "client_commits"), commit_count);
    };
    assert_eq!(tokio::join!(get_item(&reader, &dirty_key), read_clean_key).0.unwrap(), "written");
}
