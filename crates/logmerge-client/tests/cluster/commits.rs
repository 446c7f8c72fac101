//! Transactions, data blocks and admission.

use futures::FutureExt;
use futures::future::join_all;
use logmerge_client::TransactionStatus;
use logmerge_format::CHUNK_BYTES;
use logmerge_runtime::ByteSize;
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use super::*;

async fn try_write_chunk(client: &Client, inode: InodeNumber, chunk_index: u64) -> Result<(), ClientError> {
    let contents = Bytes::from(vec![chunk_index as u8; CHUNK_BYTES]);
    try_operation(client, |operation| operation.write_chunk(inode, chunk_index, contents.clone())).await
}

#[tokio::test(start_paused = true)]
async fn cached_operation_finishes_in_one_poll_without_a_runtime() {
    let (_cluster, [client]) = start_cluster(Settings::default()).await;
    let directory = create_inode(&client).await;
    let create_file = client.run(|operation| {
        let inode = operation.allocate_inode()?;
        assert_eq!(operation.get(&Key::for_entry(directory, b"file"), LockMode::Exclusive)?, None);
        operation.put(Key::for_entry(directory, b"file"), "entry".into())?;
        operation.write_chunk(inode, 0, "contents".into())?;
        operation.touch_directory(directory)?;
        Ok::<_, ClientError>(operation.get_directory_time(directory)?.is_some())
    });
    let result = std::thread::scope(|scope| scope.spawn(|| create_file.now_or_never()).join().unwrap());
    assert_eq!(result, Some(Ok(true)));
}

#[tokio::test(start_paused = true)]
async fn failed_operation_writes_nothing() {
    let (_cluster, [client]) = start_cluster(Settings::default()).await;
    let result = client.run(|operation| {
        operation.put(create_name("file"), "value".into())?;
        Err::<(), _>(ClientError::NoSpace)
    });
    assert_eq!(result.await, Err(ClientError::NoSpace));
    assert_eq!(get_item(&client, &create_name("file")).await, None);
}

#[tokio::test(start_paused = true)]
async fn create_and_delete_in_one_transaction_write_nothing() {
    let (_cluster, [client]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&client).await;
    try_write_chunk(&client, inode, 0).await.unwrap();
    run_operation(&client, |operation| operation.touch_directory(inode)).await;
    for key in [Key::for_inode(inode), Key::for_data(inode, 0), Key::for_directory_time(inode)] {
        run_operation(&client, |operation| operation.delete(key.clone())).await;
    }
    client.commit().await.unwrap();
    assert_eq!(get_counter(&client, "client_commits"), 0);
}

#[tokio::test(start_paused = true)]
async fn concurrent_callers_share_one_commit() {
    let (_cluster, [client]) = start_cluster(Settings::default()).await;
    create_inode(&client).await;
    let sequences = join_all((0..20).map(async |_| {
        create_inode(&client).await;
        client.commit().await.unwrap()
    }))
    .await;
    assert_eq!(sequences, [sequences[0]; 20]);
    assert_eq!(get_counter(&client, "client_commits"), 1);
}

#[tokio::test(start_paused = true)]
async fn timer_commits_without_a_request() {
    let (_cluster, [client]) = start_with_options(ClusterOptions::default()).await;
    create_inode(&client).await;
    let handle = run_operation(&client, |operation| Ok(operation.get_transaction())).await;
    assert_eq!(handle.get_status(), TransactionStatus::Pending);
    sleep(Settings::default().commit_interval * 2).await;
    assert!(matches!(handle.get_status(), TransactionStatus::Committed(_)));
}

#[tokio::test(start_paused = true)]
async fn inode_allocation_continues_into_a_prefetched_group() {
    let (_cluster, [client]) = start_cluster(Settings::default()).await;
    let first = create_inode(&client).await;
    let mut last = first;
    for count in 1..70_000 {
        let inode =
            try_operation(&client, |operation| operation.allocate_inode()).now_or_never().unwrap().unwrap();
        assert!(std::mem::replace(&mut last, inode) < inode);
        if count % 1000 == 0 {
            sleep(Duration::from_millis(100)).await;
        }
    }
    assert_ne!(first.group(), last.group());
}

#[tokio::test(start_paused = true)]
async fn overwriting_a_chunk_whose_commit_is_in_flight_releases_its_block_once() {
    let (cluster, [client]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&client).await;
    for _ in 0..20 {
        try_write_chunk(&client, inode, 0).await.unwrap();
        assert!(timeout(Duration::from_millis(1), client.commit()).await.is_err());
    }
    run_operation(&client, |operation| operation.delete(Key::for_data(inode, 0))).await;
    client.commit().await.unwrap();
    assert!(get_counter(&client, "client_commits") > 1);
    assert_no_leaked_blocks(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn commit_that_races_a_cut_is_rewritten() {
    let (cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&writer).await;
    for chunk_index in 0..10 {
        try_write_chunk(&writer, inode, chunk_index).await.unwrap();
        tokio::join!(writer.commit(), cluster.finalize_trees()).0.unwrap();
    }
    assert!(get_counter(&writer, "client_commit_retries") > 0);
    cluster.merge_and_wait().await;
    for chunk_index in 0..10 {
        let contents = run_operation(&reader, |operation| operation.read_chunk(inode, chunk_index)).await;
        assert_eq!(contents.unwrap(), vec![chunk_index as u8; CHUNK_BYTES]);
    }
}

#[tokio::test(start_paused = true)]
async fn commit_waits_for_the_stores_to_return() {
    let (cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&writer).await;
    writer.commit().await.unwrap();
    try_write_chunk(&writer, inode, 0).await.unwrap();
    let stores = [NodeId::Store(0), NodeId::Store(1)];
    join_all(stores.map(|store| cluster.stop_node(store))).await;
    assert!(timeout(Duration::from_secs(40), writer.commit()).await.is_err());
    join_all(stores.map(|store| cluster.start_node(store))).await;
    writer.commit().await.unwrap();
    assert!(run_operation(&reader, |operation| operation.read_chunk(inode, 0)).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn full_backlog_blocks_or_fails_writes_until_merging_resumes() {
    let settings = Settings { backlog_soft_trees: 1, backlog_hard_trees: 2, ..Settings::default() };
    let (cluster, [blocking]) = start_cluster(settings).await;
    cluster.set_merge_paused(true).await;
    for index in 0..2 {
        put_item(&blocking, &create_name(index), "value").await;
        blocking.commit().await.unwrap();
        cluster.finalize_trees().await;
    }
    let failing = connect_client(&cluster, BacklogPolicy::Fail).await;
    let result =
        try_operation(&failing, |operation| operation.put(create_name("refused"), Bytes::new())).await;
    assert_eq!(result, Err(ClientError::BacklogFull));

    let key = create_name(0);
    let mut blocked = std::pin::pin!(put_item(&blocking, &key, "new"));
    assert!(timeout(Duration::from_secs(30), &mut blocked).await.is_err());
    assert_eq!(get_item(&failing, &key).await.unwrap(), "value");
    cluster.set_merge_paused(false).await;
    blocked.await;
    assert_eq!(get_item(&failing, &key).await.unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn full_file_system_fails_writes_and_admits_deletes() {
    let options = ClusterOptions { store_capacity: ByteSize::mib(64), ..ClusterOptions::default() };
    let (cluster, [client]) = start_with_options(options).await;
    let inode = create_inode(&client).await;
    let mut chunk_count = 0;
    while try_write_chunk(&client, inode, chunk_count).await.is_ok() {
        chunk_count += 1;
    }
    assert_eq!(try_write_chunk(&client, inode, chunk_count).await, Err(ClientError::NoSpace));
    assert!(chunk_count > 200, "chunk_count={chunk_count}");
    run_operation(&client, |operation| {
        operation.use_delete_credit();
        (0..chunk_count).try_for_each(|chunk_index| operation.delete(Key::for_data(inode, chunk_index)))
    })
    .await;
    client.commit().await.unwrap();
    assert_no_leaked_blocks(&cluster).await;
    try_write_chunk(&client, inode, 0).await.unwrap();
}
