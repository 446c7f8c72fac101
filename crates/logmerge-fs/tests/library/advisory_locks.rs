//! Merged and cancelled advisory locks.

use std::ops::RangeInclusive;
use std::time::Duration;

use logmerge_fs::{File, FileLock, LockOwner};
use tokio::time::{sleep, timeout};

use crate::*;

fn create_lock(owner: u64, bytes: RangeInclusive<u64>, is_exclusive: bool) -> FileLock {
    let (first_byte, last_byte) = bytes.into_inner();
    FileLock { owner: LockOwner::Posix(owner), process_id: 0, first_byte, last_byte, is_exclusive }
}

#[tokio::test(start_paused = true)]
async fn adjacent_locks_of_one_owner_and_type_are_merged() {
    let (_cluster, [client]) = start_cluster().await;
    let file = client.create_path("file").await.unwrap();
    for (owner, bytes, is_exclusive) in
        [(2, 0..=4, true), (1, 5..=9, true), (1, 10..=29, true), (1, 12..=13, true), (1, 30..=39, false)]
    {
        assert!(file.try_lock(create_lock(owner, bytes, is_exclusive)).await.unwrap());
    }
    assert_eq!(file.test_lock(create_lock(3, 12..=12, true)).await, Ok(Some(create_lock(1, 5..=29, true))));
}

async fn open_shared_file(cluster: &TestCluster, clients: &[FileSystem; 2]) -> [File; 2] {
    let files = [clients[0].create_path("file").await.unwrap(), clients[1].open_path("file").await.unwrap()];
    cluster.network().set_latency(Duration::from_millis(5)..=Duration::from_millis(5));
    files
}

/// Polls `future` once, and drops it after `delay_millis`.
async fn cancel_after_delay(future: impl Future, delay_millis: u64) {
    let mut future = std::pin::pin!(future);
    assert!(futures::poll!(&mut future).is_pending());
    sleep(Duration::from_millis(delay_millis)).await;
}

#[tokio::test(start_paused = true)]
async fn close_after_a_cancelled_try_lock_does_not_block_confirmations() {
    let (cluster, clients) = start_cluster().await;
    let [holder, remote] = open_shared_file(&cluster, &clients).await;
    assert!(holder.try_lock(create_lock(1, 0..=9, true)).await.unwrap());
    let killed = clients[0].open_path("file").await.unwrap();
    cancel_after_delay(killed.try_lock(create_lock(2, 0..=9, true)), 0).await;
    drop(killed);
    let result = timeout(Duration::from_secs(1), remote.try_lock(create_lock(3, 0..=9, true))).await;
    assert_eq!(result, Ok(Ok(false)));
}

#[tokio::test(start_paused = true)]
async fn cancelled_lock_leaves_the_previous_locks_of_its_owner() {
    let (cluster, clients) = start_cluster().await;
    let [file, remote] = open_shared_file(&cluster, &clients).await;
    let (shared, exclusive) = (create_lock(1, 0..=19, false), create_lock(1, 30..=59, true));
    for lock in [shared, exclusive] {
        assert!(file.try_lock(lock).await.unwrap());
    }
    // Before the request arrives, before its grant arrives, and after that.
    for delay_millis in [0, 7, 20] {
        cancel_after_delay(file.lock(create_lock(1, 10..=39, true), std::future::pending()), delay_millis)
            .await;
        for (offset, expected) in [(15, Some(shared)), (25, None), (35, Some(exclusive))] {
            let actual = remote.test_lock(create_lock(2, offset..=offset, true)).await;
            assert_eq!(actual, Ok(expected), "delay_millis={delay_millis}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_lock_does_not_undo_a_concurrent_lock_of_its_owner() {
    let (cluster, clients) = start_cluster().await;
    let ([file, remote], lock) = (open_shared_file(&cluster, &clients).await, create_lock(1, 0..=9, true));
    assert_eq!(tokio::join!(cancel_after_delay(file.try_lock(lock), 20), file.try_lock(lock)).1, Ok(true));
    assert_eq!(remote.test_lock(lock).await, Ok(Some(lock)));
}

#[tokio::test(start_paused = true)]
async fn upgrade_or_unlock_fails_if_a_fence_ends_its_lock_meanwhile() {
    let (cluster, clients) = start_cluster().await;
    let ([file, remote], exclusive) =
        (open_shared_file(&cluster, &clients).await, create_lock(1, 0..=9, true));
    assert!(file.try_lock(create_lock(1, 0..=19, false)).await.unwrap());
    cluster.network().isolate_host("client-0");
    let lock_remotely = async {
        remote.lock(exclusive, std::future::pending()).await.unwrap();
        remote.unlock(exclusive).await.unwrap();
        cluster.network().heal_partitions();
    };
    let (upgrade, unlock, ()) = tokio::join!(
        file.lock(exclusive, std::future::pending()),
        file.unlock(create_lock(1, 10..=19, false)),
        lock_remotely
    );
    assert_eq!([get_errno(upgrade), get_errno(unlock)], [libc::EIO; 2]);
    assert_eq!(remote.test_lock(exclusive).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn downgrade_whose_reply_is_lost_is_not_interrupted() {
    let (cluster, clients) = start_cluster().await;
    let ([file, remote], shared) = (open_shared_file(&cluster, &clients).await, create_lock(1, 0..=9, false));
    assert!(file.try_lock(create_lock(1, 0..=9, true)).await.unwrap());
    cluster.network().partition_one_way(&cluster.wait_for_leader().await.to_host(), "client-0");
    let lock_remotely = async {
        remote.lock(shared, std::future::pending()).await.unwrap();
        cluster.network().reset_connections("client-0");
        cluster.network().heal_partitions();
    };
    assert_eq!(tokio::join!(file.lock(shared, sleep(Duration::from_millis(1))), lock_remotely).0, Ok(()));
    assert_eq!(remote.test_lock(shared).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn lock_fails_on_a_file_whose_creation_was_lost() {
    let (cluster, [client, other]) = start_cluster().await;
    let (created, opened) =
        (client.create_path("file").await.unwrap(), client.open_path("file").await.unwrap());
    cluster.network().isolate_host("client-0");
    other.create_path("file").await.unwrap();
    cluster.network().heal_partitions();
    for file in [&opened, &created] {
        assert_eq!(get_errno(file.try_lock(create_lock(1, 0..=9, true)).await), libc::EIO);
    }
    assert_eq!(get_errno(created.check_usable()), libc::EIO);
}

#[tokio::test(start_paused = true)]
async fn cancelled_unlock_all_or_close_still_releases_the_locks() {
    let (cluster, clients) = start_cluster().await;
    let [file, remote] = open_shared_file(&cluster, &clients).await;
    let locks = [create_lock(1, 0..=9, true), create_lock(2, 10..=19, true)];
    for is_close in [false, true] {
        for lock in locks {
            assert!(file.try_lock(lock).await.unwrap());
        }
        cluster.network().isolate_host("client-0");
        if is_close {
            for lock in locks {
                cancel_after_delay(file.close_descriptor(lock.owner), 20).await;
            }
        } else {
            cancel_after_delay(file.unlock_all(), 20).await;
        }
        cluster.network().reset_connections("client-0");
        cluster.network().heal_partitions();
        sleep(clients[0].environment().settings.lease).await;
        assert_eq!(remote.test_lock(create_lock(3, 0..=19, true)).await, Ok(None), "is_close={is_close}");
        assert_eq!(clients[0].fence_count(), 0);
    }
}
