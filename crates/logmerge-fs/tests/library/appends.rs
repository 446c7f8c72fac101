//! Concurrent appends under faults.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use logmerge_client::{Client, ClientError, LockMode};
use logmerge_format::{AppendReceipt, ClientId, FixedValue, InodeValue, Key};
use logmerge_runtime::simulated::list_test_seeds;
use rand::prelude::*;
use tokio::time::sleep;

use crate::*;

const CLIENT_COUNT: usize = 6;

#[tokio::test(start_paused = true)]
async fn each_append_is_applied_once_while_lock_holders_fail() {
    for seed in list_test_seeds(0..3) {
        let ((cluster, clients), mut random) =
            (start_cluster::<CLIENT_COUNT>().await, StdRng::seed_from_u64(seed));
        clients[0].create_path("log").await.unwrap().sync().await.unwrap();
        cluster.network().set_latency(Duration::from_millis(2)..=Duration::from_millis(6));
        let (synced_records, is_finished) = (RefCell::new(Vec::new()), RefCell::new(false));
        let last_appender = tokio::sync::watch::Sender::new(0);
        let append_records = async |(client_index, client): (usize, &FileSystem)| {
            let mut file = client.open_path("log").await.unwrap();
            for record in ((client_index as u64) << 32..).take_while(|_| !*is_finished.borrow()) {
                let result = file.append(&record.to_le_bytes()).await;
                last_appender.send_replace(client_index);
                match (result, file.sync().await) {
                    (Ok(offset), Ok(_)) => synced_records.borrow_mut().push((offset as usize, record)),
                    _ => {
                        assert!(client.fence_count() > 0, "an append failed without a fence (seed={seed})");
                        // Another client may have taken the offset that a lost append had returned.
                        for refusal in client.list_refusals() {
                            assert_eq!(
                                refusal.reason,
                                logmerge_fs::RefusalReason::LostOperation,
                                "seed={seed}"
                            );
                        }
                        client.resume();
                        file = client.open_path("log").await.unwrap();
                    }
                }
            }
        };
        let inject_faults = async {
            for fault_index in 0..12 {
                let mut next_appender = last_appender.subscribe();
                tokio::time::timeout(Duration::from_secs(60), next_appender.changed())
                    .await
                    .unwrap()
                    .unwrap();
                let holder_index = *next_appender.borrow();
                sleep(Duration::from_millis(random.random_range(0..40))).await;
                let host = format!("client-{}", (holder_index + fault_index % 2) % CLIENT_COUNT);
                if fault_index % 3 == 0 {
                    cluster.network().isolate_host(&host);
                    sleep(Duration::from_secs(random.random_range(2..14))).await;
                    cluster.network().heal_partitions();
                }
                cluster.network().reset_connections(&host);
            }
            is_finished.replace(true);
        };
        tokio::join!(join_all(clients.iter().enumerate().map(&append_records)), inject_faults);

        let contents = clients[0].read("log").await.unwrap();
        let records = Vec::from_iter(contents.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        assert_eq!(BTreeSet::from_iter(&records).len(), records.len(), "repeated record (seed={seed})");
        for (offset, record) in synced_records.take() {
            assert_eq!(records.get(offset / size_of::<u64>()), Some(&record), "seed={seed}");
        }
        assert!(
            clients[0].list_xattrs(clients[0].resolve_path("log").await.unwrap()).await.unwrap().is_empty()
        );
        // The other clients' closes arrive meanwhile.
        sleep(Duration::from_secs(2)).await;
        clients[0].commit().await.ok();
        clients[0].remove_file("log").await.unwrap();
        assert_empty(&cluster, &[&clients[0]]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn visible_append_implies_the_commit_of_earlier_operations() {
    let (cluster, clients) = start_cluster::<CLIENT_COUNT>().await;
    clients[1].write("log", "").await.unwrap();
    cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
    let files = join_all(clients.iter().map(async |client| client.open_path("log").await.unwrap())).await;
    let append_forever = async |file: &logmerge_fs::File| {
        loop {
            file.append(b".").await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let write_and_report = async {
        sleep(Duration::from_millis(200)).await;
        clients[0].write("output", "contents").await.unwrap();
        let offset = files[0].append(b"done").await.unwrap();
        assert_eq!(files[1].read_at(offset, 4).await.unwrap(), "done");
        cluster.network().isolate_host("client-0");
    };
    tokio::select! {
        () = write_and_report => {}
        _ = join_all(files[1..].iter().map(&append_forever)) => unreachable!(),
    }
    assert_eq!(clients[1].read("output").await.unwrap(), b"contents");
}

#[tokio::test(start_paused = true)]
async fn cancelled_append_does_not_follow_a_rewrite() {
    for (partition_seconds, fence_count) in [(0, 0), (15, 1)] {
        let (cluster, [first, second, holder]) = start_cluster().await;
        holder.write("log", "").await.unwrap();
        let files =
            join_all([&first, &second].map(async |client| client.open_path("log").await.unwrap())).await;
        holder.write("log", "old").await.unwrap();
        // Both appends are cancelled while they wait for the holder's lock.
        cluster.network().set_send_delay("client-2", Duration::from_millis(200));
        let append_later = async {
            sleep(Duration::from_millis(30)).await;
            cluster.network().isolate_host("client-0");
            files[1].append(b" late").await
        };
        tokio::select! {
            () = sleep(Duration::from_millis(60)) => {}
            _ = futures::future::join(files[0].append(b" own"), append_later) => unreachable!(),
        }
        holder.commit().await.unwrap();
        cluster.network().set_send_delay("client-2", Duration::ZERO);
        let heal_partition = async {
            sleep(Duration::from_secs(partition_seconds)).await;
            cluster.network().heal_partitions();
            sleep(Duration::from_secs(5)).await;
        };
        let rewrite_file = async {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(second.read("log").await.unwrap(), b"old");
            second.write("log", "new").await.unwrap();
        };
        tokio::join!(heal_partition, rewrite_file);
        assert_eq!((first.fence_count(), holder.read("log").await.unwrap()), (fence_count, b"new".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_of_format_version_2_are_hidden_and_deleted_with_their_file() {
    let (cluster, [client]) = start_cluster().await;
    client.write("log", "old").await.unwrap();
    let inode = client.resolve_path("log").await.unwrap();
    client.set_xattr(inode, "user.name", b"value", Default::default()).await.unwrap();
    let writer = Client::connect(cluster.create_client_transport(), Default::default()).await.unwrap();
    let stored = writer.run(|operation| {
        let key = Key::for_inode(inode);
        let mut value = InodeValue::decode(&operation.get(&key, LockMode::Exclusive)?.unwrap()).unwrap();
        value.flags |= InodeValue::HAS_APPEND_RECEIPTS;
        operation.put(key, value.encode())?;
        let receipt = AppendReceipt { client_id: 7, number: 1, offset: 0 };
        operation.put(AppendReceipt::build_key(inode, ClientId(7)), receipt.encode())?;
        Ok::<_, ClientError>(())
    });
    stored.await.unwrap();
    writer.close().await.unwrap();

    assert_eq!(client.open_path("log").await.unwrap().append(b" new").await.unwrap(), 3);
    assert_eq!(client.list_xattrs(inode).await.unwrap(), ["user.name"]);
    client.commit().await.unwrap();
    client.remove_file("log").await.unwrap();
    assert_empty(&cluster, &[&client]).await;
}
