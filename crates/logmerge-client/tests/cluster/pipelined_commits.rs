//! Faults while two commit records of one client are outstanding.

use logmerge_client::{TransactionHandle, TransactionStatus};
use tokio::time::sleep;

use super::*;

/// Larger than `inline_data_limit`.
const CONTENTS: Bytes = Bytes::from_static(&[7; 20_000]);

/// Two other clients each take one uncommitted file of a writer, 20 ms apart, and overwrite its inode. Runs that with
/// `inject_fault` at each of several times, and returns the sum of the writer's counter `counter_name` over the runs
/// that pipelined a commit.
async fn take_files_during_fault(
    counter_name: &'static str,
    inject_fault: impl AsyncFn(&TestCluster),
) -> u64 {
    let mut counter_sum = 0;
    for fault_millis in (0..72).step_by(6) {
        let (cluster, [writer, first, second]) = start_cluster(Settings::default()).await;
        let inodes = [create_inode(&writer).await, create_inode(&writer).await];
        run_operation(&writer, |operation| operation.write_chunk(inodes[1], 0, vec![1; 20_000].into())).await;
        writer.commit().await.unwrap();
        cluster.network().set_latency(Duration::from_millis(5)..=Duration::from_millis(5));
        let take_file = async |client: &Client, inode, delay_millis| -> TransactionHandle {
            sleep(Duration::from_millis(delay_millis)).await;
            let handle = run_operation(&writer, |operation| {
                operation.get(&Key::for_inode(inode), logmerge_client::LockMode::Exclusive)?;
                operation.put(Key::for_inode(inode), "written".into())?;
                operation.write_chunk(inode, 0, CONTENTS).map(|()| operation.get_transaction())
            });
            let handle = handle.await;
            put_item(client, &Key::for_inode(inode), "newer").await;
            handle
        };
        let (first_handle, second_handle, ()) =
            tokio::join!(take_file(&first, inodes[0], 0), take_file(&second, inodes[1], 20), async {
                sleep(Duration::from_millis(fault_millis)).await;
                inject_fault(&cluster).await;
            });
        for (inode, handle, client) in [(inodes[0], first_handle, first), (inodes[1], second_handle, second)]
        {
            let is_committed = handle.wait_for_commit().await.is_ok();
            assert!(handle.get_status() != TransactionStatus::Lost || counter_name == "client_fences");
            let contents = run_operation(&client, |operation| operation.read_chunk(inode, 0)).await;
            assert_eq!(contents == Some(CONTENTS), is_committed, "fault_millis={fault_millis}");
            assert_eq!(get_item(&writer, &Key::for_inode(inode)).await.unwrap(), "newer");
            run_operation(&writer, |operation| operation.delete(Key::for_data(inode, 0))).await;
        }
        writer.close().await.unwrap();
        assert_no_leaked_blocks(&cluster).await;
        if get_counter(&writer, "client_pipelined_commits") > 0 {
            counter_sum += get_counter(&writer, counter_name);
        }
    }
    counter_sum
}

#[tokio::test(start_paused = true)]
async fn both_records_are_repeated_on_a_new_stream() {
    let break_stream = async |cluster: &TestCluster| cluster.network().reset_connections("client-0");
    assert!(take_files_during_fault("client_streams", break_stream).await >= 8);
}

#[tokio::test(start_paused = true)]
async fn both_transactions_are_rewritten_after_a_cut() {
    let make_cut = async |cluster: &TestCluster| _ = cluster.finalize_trees().await;
    assert!(take_files_during_fault("client_commit_retries", make_cut).await >= 2);
}

#[tokio::test(start_paused = true)]
async fn both_transactions_are_rewritten_after_a_store_restart() {
    let raise_epoch = async |cluster: &TestCluster| {
        (0..3).for_each(|index| {
            cluster.network().partition_one_way("client-0", &NodeId::Server(index).to_host())
        });
        sleep(Duration::from_millis(50)).await;
        cluster.restart_node(NodeId::Store(0)).await;
        sleep(Duration::from_millis(300)).await;
        cluster.network().heal_partitions();
    };
    assert!(take_files_during_fault("client_commit_retries", raise_epoch).await >= 2);
}

#[tokio::test(start_paused = true)]
async fn fenced_writer_learns_which_records_applied() {
    let isolate_writer = async |cluster: &TestCluster| {
        cluster.network().isolate_host("client-0");
        sleep(Settings::default().lease * 3).await;
        cluster.network().heal_partitions();
    };
    assert!(take_files_during_fault("client_fences", isolate_writer).await >= 2);
}

#[tokio::test(start_paused = true)]
async fn item_of_the_first_record_can_be_taken_while_the_second_is_outstanding() {
    for delay_millis in 0..24 {
        let (cluster, [writer, other]) = start_cluster(Settings::default()).await;
        let [key, second_key] =
            [create_inode(&writer).await, create_inode(&writer).await].map(Key::for_inode);
        writer.commit().await.unwrap();
        put_item(&other, &create_name("credit"), "value").await;
        cluster.network().set_latency(Duration::from_millis(5)..=Duration::from_millis(5));
        let commit_item = async |key, delay_millis| {
            sleep(Duration::from_millis(delay_millis)).await;
            put_item(&writer, key, "written").await;
            writer.commit().await.unwrap()
        };
        let (first, second, ()) = tokio::join!(commit_item(&key, 0), commit_item(&second_key, 11), async {
            sleep(Duration::from_millis(delay_millis)).await;
            put_item(&other, &key, "newer").await;
        });
        assert!(first < second);
        assert_eq!(get_counter(&writer, "client_pipelined_commits"), 1);
        assert_eq!(get_item(&writer, &key).await.unwrap(), "newer");
    }
}

#[tokio::test(start_paused = true)]
async fn chunk_that_every_transaction_replaces_leaks_no_block_whenever_a_cut_refuses_them() {
    for cut_millis in (0..90).step_by(5) {
        let (cluster, [writer, reader]) = start_cluster(Settings::default()).await;
        let inode = create_inode(&writer).await;
        writer.commit().await.unwrap();
        cluster.network().set_latency(Duration::from_millis(5)..=Duration::from_millis(5));
        let create_contents = |version: u8| Bytes::from(vec![version; CONTENTS.len()]);
        let commit_version = async |version: u8| {
            sleep(Duration::from_millis(7) * version.into()).await;
            run_operation(&writer, |operation| operation.write_chunk(inode, 0, create_contents(version)))
                .await;
            writer.commit().await.unwrap();
        };
        tokio::join!(futures::future::join_all((0..12).map(commit_version)), async {
            sleep(Duration::from_millis(cut_millis)).await;
            cluster.finalize_trees().await;
        });
        assert!(get_counter(&writer, "client_pipelined_commits") > 0, "cut_millis={cut_millis}");
        let contents = run_operation(&reader, |operation| operation.read_chunk(inode, 0)).await;
        assert!(contents == Some(create_contents(11)), "cut_millis={cut_millis}");
        run_operation(&reader, |operation| operation.delete(Key::for_data(inode, 0))).await;
        reader.commit().await.unwrap();
        assert_eq!(get_counter(&writer, "client_fences"), 0);
        assert_no_leaked_blocks(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_that_is_empty_or_replaces_a_pending_extent_commits_in_order_and_leaks_no_block() {
    let (cluster, [writer]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&writer).await;
    writer.commit().await.unwrap();
    cluster.network().set_latency(Duration::from_millis(5)..=Duration::from_millis(5));
    // Chunk 1 is absent, so deleting it changes nothing.
    for chunk_index in [1, 0] {
        run_operation(&writer, |operation| operation.write_chunk(inode, 0, CONTENTS)).await;
        let (first, second) = tokio::join!(writer.commit(), async {
            sleep(Duration::from_millis(12)).await;
            run_operation(&writer, |operation| operation.delete(Key::for_data(inode, chunk_index))).await;
            writer.commit().await
        });
        assert!(first.unwrap() <= second.unwrap());
    }
    assert_no_leaked_blocks(&cluster).await;
}
