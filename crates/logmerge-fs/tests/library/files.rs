use std::future::pending;
use std::time::Duration;

use futures::future::join_all;
use logmerge_fs::*;
use tokio::time::sleep;

use crate::*;

const CHUNK_SIZE: u64 = CHUNK_BYTES as u64;
/// More chunks than four operations delete.
const HUGE_CHUNK_COUNT: u64 = 2100;

/// Stores 5,000 bytes, and so one data block, at the start of each chunk.
async fn create_huge_file(client: &FileSystem) -> File {
    let file = client.create_path("huge").await.unwrap();
    for chunk_index in 0..HUGE_CHUNK_COUNT {
        file.write_at(chunk_index * CHUNK_SIZE, &[1; 5000]).await.unwrap();
    }
    file.sync().await.unwrap();
    file
}

#[tokio::test(start_paused = true)]
async fn concurrent_appends_keep_every_record() {
    let (_cluster, clients) = start_cluster::<8>().await;
    let append_records = async |(client_index, client): (usize, &FileSystem)| {
        let (file, ..) = client.open_or_create(ROOT, "log", 0o644).await.unwrap();
        for record_index in 0..20 {
            file.append(&[(client_index * 20 + record_index) as u8; 1000]).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    join_all(clients.iter().enumerate().map(append_records)).await;
    let contents = clients[0].read("log").await.unwrap();
    let mut records: Vec<_> = contents.chunks(1000).collect();
    records.sort();
    assert!(records == (0..160).map(|value| [value; 1000]).collect::<Vec<_>>());
}

#[tokio::test(start_paused = true)]
async fn file_unlinked_elsewhere_survives_sweep_and_failover_until_closed() {
    let (cluster, [reader, remover]) = start_cluster().await;
    remover.write("file", vec![9; 300_000]).await.unwrap();
    let file = reader.open_path("file").await.unwrap();
    remover.remove_file("file").await.unwrap();
    remover.commit().await.unwrap();
    cluster.restart_node(cluster.wait_for_leader().await).await;
    remover.sweep_orphans().await.unwrap();
    reader.sweep_orphans().await.unwrap();
    cluster.merge_and_wait().await;
    assert!(file.read_at(0, 400_000).await.unwrap() == vec![9; 300_000]);
    assert_eq!(get_errno(remover.link(file.inode(), ROOT, "again").await), libc::ENOENT);

    drop(file);
    cluster.wait_for_status(|status| status.main_tree.items == 2).await;
    assert_empty(&cluster, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn local_orphan_is_deleted_at_last_close() {
    let (_cluster, [client]) = start_cluster().await;
    let (file, attributes) = client.create_unnamed(ROOT, 0o600).await.unwrap();
    assert_eq!(client.link(file.inode(), ROOT, "named").await.unwrap().link_count, 1);
    client.unlink(ROOT, "named").await.unwrap();
    assert_eq!(get_errno(client.link(file.inode(), ROOT, "named").await), libc::ENOENT);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(client.get_attributes(file.inode()).await.unwrap().link_count, 0);
    drop(file);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(get_errno(client.get_attributes(attributes.inode).await), libc::ESTALE);
}

#[tokio::test(start_paused = true)]
async fn huge_delete_with_concurrent_sweeps_frees_each_block_once() {
    let (cluster, [remover, sweeper]) = start_cluster().await;
    let inode = create_huge_file(&remover).await.inode();
    let sweep = async {
        for _ in 0..50 {
            // An inode that is being deleted must not be readable with part of its contents.
            match sweeper.get_attributes(inode).await {
                Ok(attributes) => assert_eq!(attributes.allocated_bytes, HUGE_CHUNK_COUNT * 5000),
                result => assert_eq!(get_errno(result), libc::ESTALE),
            }
            sweeper.sweep_orphans().await.unwrap();
        }
    };
    tokio::join!(remover.remove_file("huge"), sweep).0.unwrap();
    assert_empty(&cluster, &[&remover, &sweeper]).await;
}

#[tokio::test(start_paused = true)]
async fn interrupted_truncation_never_exposes_old_bytes() {
    for is_finished_by_sweeper in [false, true] {
        let (_cluster, [truncator, other]) = start_cluster().await;
        let file = create_huge_file(&truncator).await;
        let wait_for_first_batch = async {
            while truncator.metadata("huge").await.unwrap().size_bytes != 100 {
                futures::pending!();
            }
        };
        tokio::select! {
            biased;
            _ = file.set_size(100) => panic!("the truncation took a single step"),
            () = wait_for_first_batch => {}
        }
        assert!(other.metadata("huge").await.unwrap().allocated_bytes > 100);

        let file = other.open_path("huge").await.unwrap();
        if is_finished_by_sweeper {
            truncator.close().await.unwrap();
            other.sweep_orphans().await.unwrap();
            assert_eq!(other.metadata("huge").await.unwrap().allocated_bytes, 100);
        }
        assert_eq!(file.set_size(HUGE_CHUNK_COUNT * CHUNK_SIZE).await.unwrap().allocated_bytes, 100);
        assert_eq!(file.read_at(99, 2).await.unwrap(), vec![1, 0]);
        assert_eq!(file.read_at((HUGE_CHUNK_COUNT - 1) * CHUNK_SIZE, 2).await.unwrap(), vec![0, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn holes_are_found_and_punched_across_batches() {
    let (_cluster, [client]) = start_cluster().await;
    let file = create_huge_file(&client).await;
    let last_offset = (HUGE_CHUNK_COUNT - 1) * CHUNK_SIZE;
    assert_eq!(file.seek_hole(7).await, Ok(last_offset + 5000));
    file.punch_hole(10, last_offset - 10).await.unwrap();
    assert_eq!(client.metadata("huge").await.unwrap().allocated_bytes, 5010);
    assert_eq!(file.seek_hole(7).await, Ok(CHUNK_SIZE));
    assert_eq!(file.seek_data(CHUNK_SIZE).await, Ok(last_offset));
    assert_eq!(get_errno(file.seek_hole(last_offset + 5000).await), libc::ENXIO);
    file.extend_to(2 * last_offset).await.unwrap();
    assert_eq!(get_errno(file.seek_data(last_offset + CHUNK_SIZE).await), libc::ENXIO);
}

#[tokio::test(start_paused = true)]
async fn file_size_limit_gives_efbig() {
    let (cluster, [client]) = start_cluster().await;
    let file = client.create_path("sparse").await.unwrap();
    file.write_at(MAX_FILE_BYTES - 1, b"x").await.unwrap();
    assert_eq!(get_errno(file.write_at(MAX_FILE_BYTES - 1, b"yz").await), libc::EFBIG);
    assert_eq!(get_errno(file.append(b"y").await), libc::EFBIG);
    assert_eq!(get_errno(file.set_size(u64::MAX).await), libc::EFBIG);
    assert_eq!(file.read_at(MAX_FILE_BYTES - 2, 10).await.unwrap(), "\0x");
    assert_eq!(file.read_at(u64::MAX, 10).await.unwrap(), "");
    drop(file);
    client.remove_file("sparse").await.unwrap();
    assert_empty(&cluster, &[&client]).await;
}

#[tokio::test(start_paused = true)]
async fn advisory_locks_exclude_other_clients_until_close() {
    let (_cluster, [first, second]) = start_cluster().await;
    let holder = first.create_path("file").await.unwrap();
    let waiter = second.open_path("file").await.unwrap();
    let [posix_lock, flock] =
        [LockOwner::Posix(1), LockOwner::Flock(1)].map(|owner| FileLock::for_whole_file(owner, true));
    assert!(holder.try_lock(posix_lock).await.unwrap());
    assert!(waiter.try_lock(flock).await.unwrap());
    holder.unlock(FileLock { last_byte: 9, ..posix_lock }).await.unwrap();
    assert!(waiter.try_lock(FileLock { last_byte: 9, ..posix_lock }).await.unwrap());
    assert_eq!(waiter.test_lock(posix_lock).await.unwrap().unwrap().first_byte, 10);
    assert_eq!(get_errno(waiter.lock(posix_lock, sleep(Duration::from_secs(1))).await), libc::EINTR);
    let close_holder = async {
        sleep(Duration::from_secs(1)).await;
        drop(holder);
    };
    tokio::join!(waiter.lock(posix_lock, pending()), close_holder).0.unwrap();

    let next = first.open_path("file").await.unwrap();
    drop(waiter);
    assert!(next.try_lock(posix_lock).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn closed_file_does_not_release_the_lock_of_a_new_file_with_the_same_owner() {
    let (_cluster, [first, second]) = start_cluster().await;
    let lock = FileLock::for_whole_file(LockOwner::Posix(1), true);
    let closed = first.create_path("file").await.unwrap();
    let holder = first.open_path("file").await.unwrap();
    assert!(closed.try_lock(lock).await.unwrap());
    drop(closed);
    assert!(holder.try_lock(lock).await.unwrap());
    assert!(!second.open_path("file").await.unwrap().try_lock(lock).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn write_that_reaches_the_backlog_limit_after_its_first_part_waits_for_admission() {
    let data = vec![1; 160 << 20];
    for call in ["append", "write_at", "write"] {
        let settings = Settings { backlog_soft_trees: 2, backlog_hard_trees: 2, ..Settings::default() };
        let cluster = TestCluster::start(settings).await;
        let connect = || FileSystem::connect(cluster.create_client_transport(), Options::default());
        let (client, other) = futures::try_join!(connect(), connect()).unwrap();
        let (file, filler) =
            futures::try_join!(client.create_path("file"), other.create_path("filler")).unwrap();
        cluster.set_merge_paused(true).await;
        let mut write = std::pin::pin!(async {
            match call {
                "append" => file.append(&data).await.map(drop),
                "write_at" => file.write_at(0, &data).await,
                _ => client.write("file", &data).await,
            }
        });
        while futures::poll!(&mut write).is_pending() && file.get_size().await.unwrap() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        for _ in 0..2 {
            filler.append(b"x").await.unwrap();
            other.commit().await.unwrap();
            cluster.finalize_trees().await;
        }
        let result = tokio::time::timeout(Duration::from_secs(30), &mut write).await;
        assert!(result.is_err(), "call={call}, result={result:?}");
        assert!(file.append(&data).await.unwrap_err().is_retryable());
        cluster.set_merge_paused(false).await;
        write.await.unwrap();
        assert_eq!(file.get_size().await.unwrap(), data.len() as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_is_refused_at_the_backlog_limit_leaves_an_existing_file_complete() {
    let settings = Settings { backlog_soft_trees: 2, backlog_hard_trees: 2, ..Settings::default() };
    let cluster = TestCluster::start(settings).await;
    let client = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    cluster.set_merge_paused(true).await;
    let build_contents = |round| vec![round; 3 * MAX_ATOMIC_BYTES];
    for round in 1..100 {
        let contents = build_contents(round);
        let mut write = std::pin::pin!(client.write("file", &contents));
        match tokio::time::timeout(Duration::from_secs(30), &mut write).await {
            Ok(Ok(())) => _ = (client.commit().await.unwrap(), cluster.finalize_trees().await),
            Ok(Err(error)) => {
                assert!(error.is_retryable(), "error={error}");
                assert!(client.read("file").await.unwrap() == build_contents(round - 1), "round={round}");
                return;
            }
            // It has truncated the file, and so must wait.
            Err(_) => {
                cluster.set_merge_paused(false).await;
                write.await.unwrap();
                assert!(client.read("file").await.unwrap() == contents, "round={round}");
                return;
            }
        }
    }
    panic!("no write reached the backlog limit");
}

#[tokio::test(start_paused = true)]
async fn writeback_to_a_full_file_system_fails_the_next_sync_of_each_page_writer() {
    let options =
        logmerge_testkit::ClusterOptions { store_capacity: "64MiB".parse().unwrap(), ..Default::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let client = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    client.create_path("file").await.unwrap().set_size(1 << 30).await.unwrap();
    let writers = join_all([0, 1].map(|_| async { client.open_path("file").await.unwrap() })).await;
    for writer in &writers {
        writer.allow_page_writes(MapperId(1)).await.unwrap();
    }
    let (data, mut offset) = (Bytes::from(vec![1; MAX_ATOMIC_BYTES]), 0);
    while writers[0]
        .write_bytes(data.clone(), WriteMode::Writeback { offset, fence_count: 0 }, false)
        .await
        .is_ok()
    {
        offset += MAX_ATOMIC_BYTES as u64;
    }

    assert!(client.list_inodes_with_losses().contains(&writers[0].inode()));
    for writer in writers.iter().rev() {
        assert_eq!(get_errno(writer.sync().await), libc::ENOSPC);
        writer.sync().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn linked_unnamed_file_is_listed_until_its_commit() {
    let (_cluster, [client]) = start_cluster().await;
    let (file, _) = client.create_unnamed(ROOT, 0o644).await.unwrap();
    file.write_at(0, b"data").await.unwrap();
    assert_eq!(client.list_uncommitted_inodes(), [file.inode()].into());
    client.link(file.inode(), ROOT, "file").await.unwrap();
    assert_eq!(client.list_uncommitted_inodes(), [ROOT, file.inode()].into());
    client.commit().await.unwrap();
    assert_eq!(client.list_uncommitted_inodes(), [].into());
}
