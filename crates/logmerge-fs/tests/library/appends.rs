//! Forwarded appends under faults.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use logmerge_fs::File;
use logmerge_runtime::simulated::list_test_seeds;
use rand::prelude::*;
use tokio::time::sleep;

use crate::*;

const CLIENT_COUNT: usize = 6;

fn count_delegated_appends(client: &FileSystem) -> u64 {
    client.environment().metrics.read_counter("client_delegated_appends").unwrap()
}

/// Waits for the next forwarded append, and returns the index of its delegate.
async fn find_delegate(clients: &[FileSystem]) -> usize {
    let initial_counts = Vec::from_iter(clients.iter().map(count_delegated_appends));
    for _ in 0..60_000 {
        sleep(Duration::from_millis(1)).await;
        if let Some(index) =
            (0..clients.len()).find(|&index| count_delegated_appends(&clients[index]) > initial_counts[index])
        {
            return index;
        }
    }
    panic!("no append was forwarded within a minute")
}

#[tokio::test(start_paused = true)]
async fn each_append_is_applied_once_while_delegates_fail() {
    for seed in list_test_seeds(0..3) {
        let ((cluster, clients), mut random) =
            (start_cluster::<CLIENT_COUNT>().await, StdRng::seed_from_u64(seed));
        clients[0].create_path("log").await.unwrap().sync().await.unwrap();
        cluster.network().set_latency(Duration::from_millis(2)..=Duration::from_millis(6));
        let (synced_records, is_finished) = (RefCell::new(Vec::new()), RefCell::new(false));
        let append_records = async |(client_index, client): (usize, &FileSystem)| {
            let mut file = client.open_path("log").await.unwrap();
            for record in ((client_index as u64) << 32..).take_while(|_| !*is_finished.borrow()) {
                match (file.append(&record.to_le_bytes()).await, file.sync().await) {
                    (Ok(offset), Ok(_)) => synced_records.borrow_mut().push((offset as usize, record)),
                    _ => {
                        assert!(client.fence_count() > 0, "an append failed without a fence (seed={seed})");
                        file = client.open_path("log").await.unwrap();
                    }
                }
            }
        };
        let inject_faults = async {
            for fault_index in 0..12 {
                let delegate_index = find_delegate(&clients).await;
                sleep(Duration::from_millis(random.random_range(0..40))).await;
                let host = format!("client-{}", (delegate_index + fault_index % 2) % CLIENT_COUNT);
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
async fn forwarded_append_follows_the_commit_of_earlier_operations() {
    let (cluster, clients) = start_cluster::<CLIENT_COUNT>().await;
    clients[1].write("log", "").await.unwrap();
    cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
    let files = join_all(clients.iter().map(async |client| client.open_path("log").await.unwrap())).await;
    let append_forever = async |file: &File| {
        loop {
            file.append(b".").await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let write_and_report = async {
        find_delegate(&clients).await;
        clients[0].write("output", "contents").await.unwrap();
        files[0].append(b"done").await.unwrap();
        assert_eq!(clients[0].get_lock_mode(files[0].inode()), None, "the append was not forwarded");
        cluster.network().isolate_host("client-0");
    };
    tokio::select! {
        () = write_and_report => {}
        _ = join_all(files[1..].iter().map(&append_forever)) => unreachable!(),
    }
    assert_eq!(clients[1].read("output").await.unwrap(), b"contents");
}

#[tokio::test(start_paused = true)]
async fn fenced_delegate_applies_no_append_that_its_sender_has_abandoned() {
    let (cluster, [delegate, sender, holder]) = start_cluster().await;
    holder.write("log", "").await.unwrap();
    let files =
        join_all([&delegate, &sender].map(async |client| client.open_path("log").await.unwrap())).await;
    holder.write("log", "old").await.unwrap();
    // The delegate is cut off while it waits for the holder's lock.
    cluster.network().set_send_delay("client-2", Duration::from_millis(200));
    let forward_append = async {
        sleep(Duration::from_millis(30)).await;
        files[1].append(b" late").await
    };
    tokio::select! {
        () = sleep(Duration::from_millis(60)) => {}
        _ = futures::future::join(files[0].append(b" own"), forward_append) => unreachable!(),
    }
    cluster.network().isolate_host("client-0");
    holder.commit().await.unwrap();
    cluster.network().set_send_delay("client-2", Duration::ZERO);
    sender.write("log", "new").await.unwrap();

    cluster.network().heal_partitions();
    find_delegate(std::slice::from_ref(&delegate)).await;
    assert_eq!((delegate.fence_count(), holder.read("log").await.unwrap()), (1, b"new".into()));
}
