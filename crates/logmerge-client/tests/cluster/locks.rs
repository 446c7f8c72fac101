//! Lock transfer, open inodes, invalidation and advisory locks.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::join_all;
use logmerge_client::{AdvisoryLock, ClientListener};
use logmerge_format::{EntryValue, FixedValue};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::*;

/// Behaves like a kernel with a dirty mapped page of each file.
pub struct RecordingListener {
    client: Client,
    /// Further writebacks, of one second each.
    slow_page_count: Mutex<usize>,
    pub invalidated_inodes: Mutex<Vec<InodeNumber>>,
    pub lost_advisory_locks: Mutex<Vec<AdvisoryLock>>,
}

#[async_trait]
impl ClientListener for RecordingListener {
    async fn invalidate_inodes(&self, inodes: Vec<InodeNumber>, _: Option<LockMode>) {
        self.invalidated_inodes.lock().extend(&inodes);
        for inode in inodes {
            let write_page = || {
                run_operation(&self.client, |operation| {
                    operation.declare_writeback(inode);
                    operation.write_chunk(inode, 0, "page".into())
                })
            };
            write_page().await;
            let slow_page_count = *self.slow_page_count.lock();
            for _ in 0..slow_page_count {
                sleep(Duration::from_secs(1)).await;
                write_page().await;
            }
        }
    }

    fn handle_fence(&self) {}

    fn handle_lost_locks(&self, lost_advisory_locks: &[AdvisoryLock]) {
        self.lost_advisory_locks.lock().extend(lost_advisory_locks);
    }

    async fn sweep_orphans(&self, _: logmerge_rpc::messages::SweepPermit) {}
}

pub async fn map_inode(client: &Client, inode: InodeNumber) -> Arc<RecordingListener> {
    let (slow_page_count, invalidated_inodes, lost_advisory_locks) = Default::default();
    let listener = Arc::new(RecordingListener {
        client: client.clone(),
        slow_page_count,
        invalidated_inodes,
        lost_advisory_locks,
    });
    client.set_listener(Arc::<RecordingListener>::downgrade(&listener));
    run_operation(client, |operation| operation.open_inode(inode)).await;
    run_operation(client, |operation| operation.lock_for_listener(inode, LockMode::Exclusive)).await;
    listener
}

pub fn create_advisory_lock(inode: InodeNumber) -> AdvisoryLock {
    AdvisoryLock {
        inode,
        is_flock: true,
        owner: 1,
        process_id: 1,
        uid: 0,
        first_byte: 0,
        last_byte: u64::MAX,
        is_exclusive: true,
    }
}

async fn create_file(client: &Client, name: &Key) -> InodeNumber {
    run_operation(client, |operation| {
        operation.declare_lock(name, LockMode::Exclusive);
        operation.touch_directory(InodeNumber::ROOT)?;
        let inode = operation.allocate_inode()?;
        operation.put(name.clone(), EntryValue { inode: inode.0, file_type: 8 }.encode())?;
        operation.put(Key::for_inode(inode), "inode".into()).map(|()| inode)
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn file_moves_with_its_name_in_one_revocation() {
    let (_cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let inode = create_file(&writer, &create_name("first")).await;
    assert!(get_item(&reader, &create_name("first")).await.is_some());
    assert!(get_item(&reader, &Key::for_inode(inode)).await.is_some());
    assert_eq!(get_counter(&writer, "client_revocations"), 1);
    assert_eq!(["client_lock_requests", "client_lookups"].map(|name| get_counter(&reader, name)), [1, 0]);

    let request_count = get_counter(&writer, "client_lock_requests");
    create_file(&writer, &create_name("second")).await;
    assert_eq!(get_counter(&writer, "client_lock_requests"), request_count);
}

#[tokio::test(start_paused = true)]
async fn clean_names_and_directory_time_writers_force_no_commit() {
    let (_cluster, [first, second]) = start_cluster(Settings::default()).await;
    create_file(&first, &create_name("first")).await;
    create_file(&second, &create_name("second")).await;
    assert_eq!(get_counter(&first, "client_commits"), 0);

    let read_time =
        |client| run_operation(client, |operation| operation.get_directory_time(InodeNumber::ROOT));
    assert_eq!(read_time(&first).await, read_time(&second).await);
    assert_eq!(get_counter(&second, "client_commits"), 1);
}

#[tokio::test(start_paused = true)]
async fn creates_in_a_contended_directory_cause_no_revocations() {
    let (_cluster, clients) = start_cluster::<24>(Settings::default()).await;
    let count_revocations =
        || clients.iter().map(|client| get_counter(client, "client_revocations")).sum::<u64>();
    let create_files = async |round| {
        join_all(clients.iter().enumerate().map(async |(index, client)| {
            create_file(client, &create_name(format!("{round}-{index}"))).await;
            client.commit().await.unwrap();
        }))
        .await
    };
    for round in 0..2 {
        create_files(round).await;
        sleep(Settings::default().lease / 2).await;
    }
    let revocation_count = count_revocations();
    for round in 2..10 {
        create_files(round).await;
    }
    assert_eq!(count_revocations(), revocation_count);
    let entry = EntryValue::decode(&get_item(&clients[0], &create_name("8-1")).await.unwrap()).unwrap();
    assert!(get_item(&clients[0], &Key::for_inode(InodeNumber(entry.inode))).await.is_some());
    assert_eq!(count_revocations(), revocation_count + 1);
}

#[tokio::test(start_paused = true)]
async fn idle_writer_shares_its_files_after_a_few_revocations_and_regains_them_in_one_request() {
    let (_cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let inodes = join_all((0..500).map(|_| create_inode(&writer))).await;
    sleep(Settings::default().lease / 2).await;
    for inode in inodes.iter().step_by(50) {
        assert!(get_item(&reader, &Key::for_inode(*inode)).await.is_some());
    }
    assert_eq!(get_counter(&writer, "client_revocations"), 4);
    reader.close().await.unwrap();
    let request_count = get_counter(&writer, "client_lock_requests");
    for inode in inodes {
        put_item(&writer, &Key::for_inode(inode), "changed").await;
    }
    assert_eq!(get_counter(&writer, "client_lock_requests"), request_count + 1);
}

#[tokio::test(start_paused = true)]
async fn lent_locks_return_to_a_busy_writer_without_a_request() {
    let (_cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let key = Key::for_inode(create_inode(&writer).await);
    for _ in 0..3 {
        assert!(get_item(&reader, &key).await.is_some());
        sleep(Settings::default().lease / 10).await;
    }
    sleep(Settings::default().lease).await;
    let request_count = get_counter(&writer, "client_lock_requests");
    put_item(&writer, &key, "changed").await;
    assert_eq!(get_counter(&writer, "client_lock_requests"), request_count);
    assert_eq!(get_item(&reader, &key).await.unwrap(), "changed");
}

#[tokio::test(start_paused = true)]
async fn continuous_local_writes_do_not_starve_a_revocation() {
    let (_cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let key = create_name("file");
    put_item(&writer, &key, "value").await;
    let write_repeatedly = join_all((0..16).map(async |_| {
        for _ in 0..200 {
            put_item(&writer, &key, "value").await;
            sleep(Duration::from_millis(1)).await;
        }
    }));
    tokio::select! {
        _ = write_repeatedly => panic!("the reader waited for every write"),
        value = get_item(&reader, &key) => assert!(value.is_some()),
    }
    // After an early release, the reader's grant can arrive before the writer's commit outcome.
    sleep(Settings::default().lease).await;
    assert_eq!(get_counter(&writer, "client_commits"), 1);
}

#[tokio::test(start_paused = true)]
async fn idle_locks_above_the_limit_are_released() {
    let (_cluster, [reader, writer]) =
        start_cluster(Settings { lock_cache_ranges: 50, ..Settings::default() }).await;
    let keys: Vec<_> = (1..=500).map(|index| Key::for_inode(InodeNumber(index << 20))).collect();
    join_all(keys.iter().map(|key| get_item(&reader, key))).await;
    sleep(Settings::default().lease).await;
    join_all(keys.iter().map(|key| put_item(&writer, key, "value"))).await;
    assert!(get_counter(&reader, "client_revocations") <= 50);
}

#[tokio::test(start_paused = true)]
async fn declared_locks_are_requested_together() {
    let (_cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let keys: Vec<_> =
        join_all((0..200).map(|_| create_inode(&writer))).await.into_iter().map(Key::for_inode).collect();
    let values = run_operation(&reader, |operation| {
        keys.iter().for_each(|key| operation.declare_read(key, LockMode::Shared));
        keys.iter().map(|key| operation.get(key, LockMode::Shared)).collect::<Result<Vec<_>, _>>()
    });
    assert_eq!(values.await, vec![Some("inode".into()); 200]);
    assert_eq!(get_counter(&reader, "client_lock_requests"), 1);
}

#[tokio::test(start_paused = true)]
async fn inode_is_open_elsewhere_across_a_failover_until_it_is_closed() {
    let (cluster, [opener, remover]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&opener).await;
    run_operation(&opener, |operation| operation.open_inode(inode)).await;
    let is_open_elsewhere = || run_operation(&remover, |operation| operation.is_open_elsewhere(inode));
    assert!(is_open_elsewhere().await);
    cluster.restart_node(cluster.wait_for_leader().await).await;
    assert!(is_open_elsewhere().await);
    opener.close_inode(inode);
    sleep(Duration::from_millis(100)).await;
    assert!(!is_open_elsewhere().await);
}

#[tokio::test(start_paused = true)]
async fn writeback_during_an_invalidation_is_committed_before_the_release() {
    let (_cluster, [mapper, reader]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&mapper).await;
    let listener = map_inode(&mapper, inode).await;
    assert_eq!(run_operation(&reader, |operation| operation.read_chunk(inode, 0)).await.unwrap(), "page");
    assert_eq!(*listener.invalidated_inodes.lock(), [inode]);
}

#[tokio::test(start_paused = true)]
async fn writeback_longer_than_the_lease_delays_the_release_without_a_fence() {
    let (_cluster, [mapper, writer]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&mapper).await;
    let listener = map_inode(&mapper, inode).await;
    *listener.slow_page_count.lock() = 50;
    run_operation(&writer, |operation| operation.write_chunk(inode, 0, "later".into())).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(run_operation(&writer, |operation| operation.read_chunk(inode, 0)).await.unwrap(), "later");
    assert_eq!(get_counter(&mapper, "client_fences"), 0);
}

#[tokio::test(start_paused = true)]
async fn advisory_lock_holder_that_dies_during_a_wait_is_fenced_after_one_lease() {
    let (_cluster, [holder, waiter]) = start_cluster(Settings::default()).await;
    let (lock, lease) = (create_advisory_lock(InodeNumber(7)), Settings::default().lease);
    assert_eq!(holder.try_acquire_advisory_lock(lock).await, Ok(None));
    let mut acquired = std::pin::pin!(waiter.acquire_advisory_lock(lock, std::future::pending()));
    assert!(timeout(lease, &mut acquired).await.is_err());
    drop(holder);
    assert_eq!(timeout(lease * 3 / 2, acquired).await, Ok(Ok(true)));
}

#[tokio::test(start_paused = true)]
async fn advisory_lock_excludes_others_across_a_failover() {
    let (cluster, [holder, waiter]) = start_cluster(Settings::default()).await;
    let lock = create_advisory_lock(InodeNumber(7));
    assert_eq!(holder.try_acquire_advisory_lock(lock).await, Ok(None));
    assert_eq!(waiter.acquire_advisory_lock(lock, sleep(Duration::from_secs(1))).await, Ok(false));

    let mut acquired = std::pin::pin!(waiter.acquire_advisory_lock(lock, std::future::pending()));
    assert!(timeout(Duration::from_secs(1), &mut acquired).await.is_err());
    cluster.restart_node(cluster.wait_for_leader().await).await;
    assert!(timeout(Duration::from_secs(30), &mut acquired).await.is_err());
    holder.release_advisory_lock(lock).await.unwrap();
    assert_eq!(timeout(OPERATION_TIMEOUT, acquired).await, Ok(Ok(true)));
    assert!(holder.test_advisory_lock(lock).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn operation_on_contended_names_keeps_their_inodes_between_its_requests() {
    use logmerge_format::{EntryValue, FixedValue};
    let (_cluster, [client, others @ ..]) = start_cluster::<5>(Settings::default()).await;
    let inodes = futures::future::join_all(others.iter().map(create_inode)).await;
    let write_entries = |operation: &mut Operation<'_>| {
        inodes.iter().try_for_each(|inode| {
            operation.put(create_name(inode), EntryValue { inode: inode.0, file_type: 8 }.encode())
        })
    };
    run_operation(&others[0], write_entries).await;
    let revoke_names = futures::future::join_all(others.iter().map(async |other| {
        loop {
            run_operation(other, write_entries).await;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }));
    // The release of a name offers its inode as well.
    let read_files = async {
        for _ in 0..50 {
            let max_count = get_counter(&client, "client_lock_requests") + 2 * inodes.len() as u64;
            run_operation(&client, |operation| {
                let mut keys = inodes.iter().flat_map(|inode| [create_name(inode), Key::for_inode(*inode)]);
                keys.try_for_each(|key| operation.get(&key, LockMode::Exclusive).map(drop))
            })
            .await;
            assert!(get_counter(&client, "client_lock_requests") <= max_count, "a lock was requested twice");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! { () = read_files => {}, _ = revoke_names => {} }
}
