use logmerge_fs::*;

use crate::*;

/// Cuts `client-0` off until `other` has obtained its dirty names, which fences it. Evicts it, so that it replays nothing, and
/// waits until it has rejoined.
pub async fn fence_first_client(cluster: &TestCluster, first: &FileSystem, other: &FileSystem) {
    let old_state = cluster.get_leader_state().await;
    cluster.network().isolate_host("client-0");
    other.read_dir("").await.unwrap();
    let state = cluster.get_leader_state().await;
    for (client_id, _) in old_state.get_clients().filter(|(client_id, _)| !state.is_registered(*client_id)) {
        cluster.call_leader(logmerge_rpc::messages::ServerRequest::EvictClient(client_id)).await;
    }
    // Discards the notice of the fence, which was sent before the eviction.
    cluster.network().reset_connections("client-0");
    cluster.network().heal_partitions();
    first.get_attributes(ROOT).await.unwrap();
    assert_eq!(first.fence_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn fence_fails_only_handles_that_lost_something() {
    let (cluster, [client, other]) = start_cluster().await;
    let [written, locked, clean] =
        futures::future::try_join_all(["written", "locked", "clean"].map(|name| client.create_path(name)))
            .await
            .unwrap()
            .try_into()
            .unwrap();
    clean.write_at(0, b"committed").await.unwrap();
    client.commit().await.unwrap();
    let lock = FileLock::for_whole_file(LockOwner::Flock(1), true);
    assert!(locked.try_lock(lock).await.unwrap());
    written.write_at(0, b"lost").await.unwrap();
    let created = client.create_path("created").await.unwrap();

    cluster.network().isolate_host("client-0");
    let other_locked = other.open_path("locked").await.unwrap();
    other_locked.lock(lock, std::future::pending()).await.unwrap();
    fence_first_client(&cluster, &client, &other).await;
    client.resume();
    for file in [&written, &locked, &created, &written, &created] {
        assert_eq!(get_errno(file.read_at(0, 1).await), libc::EIO);
        assert_eq!(get_errno(file.write_at(0, b"x").await), libc::EIO);
        assert_eq!(get_errno(file.sync().await), libc::EIO);
    }
    assert_eq!(clean.read_at(0, 100).await.unwrap(), "committed");
    clean.sync().await.unwrap();
    assert_eq!(client.read("written").await.unwrap(), b"");
}

#[tokio::test(start_paused = true)]
async fn next_sync_of_each_caller_and_directory_that_lost_a_change_fails_once() {
    let (cluster, [client, other]) = start_cluster().await;
    let changed = client.create_dir("changed").await.unwrap();
    let unchanged = client.create_dir("unchanged").await.unwrap();
    client.commit().await.unwrap();
    let writers = [1, 2].map(|id| client.with_caller(Caller { id, uid: 0 }));
    writers[0].create_dir("changed/lost").await.unwrap();
    writers[1].create_dir("lost").await.unwrap();

    fence_first_client(&cluster, &client, &other).await;
    client.resume();
    client.sync_inode(unchanged).await.unwrap();
    assert_eq!(get_errno(client.sync_inode(changed).await), libc::EIO);
    client.sync_inode(changed).await.unwrap();
    for writer in writers {
        assert_eq!(get_errno(writer.commit().await), libc::EIO);
        writer.commit().await.unwrap();
    }
    assert_eq!(client.read_dir("changed").await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn pages_read_before_a_fence_are_not_written_back() {
    let (cluster, [client, other]) = start_cluster().await;
    client.write("mapped", "old").await.unwrap();
    client.commit().await.unwrap();
    let file = client.open_path("mapped").await.unwrap();
    client.create_dir("lost").await.unwrap();

    fence_first_client(&cluster, &client, &other).await;
    other.write("mapped", "new").await.unwrap();
    let mode = WriteMode::Writeback { offset: 0, fence_count: 0 };
    assert_eq!(get_errno(file.write_bytes("OLD".into(), mode, false).await), libc::EIO);
    assert_eq!(other.read("mapped").await.unwrap(), b"new");
}

#[tokio::test(start_paused = true)]
async fn orphan_of_crashed_client_is_swept() {
    let (cluster, [client, survivor]) = start_cluster().await;
    let file = client.create_path("file").await.unwrap();
    file.write_at(0, &[1; 300_000]).await.unwrap();
    client.remove_file("file").await.unwrap();
    client.commit().await.unwrap();
    assert!(cluster.merge_and_wait().await.space.used_bytes > 300_000);
    client.create_dir("lost").await.unwrap();

    cluster.network().isolate_host("client-0");
    assert_eq!(survivor.read_dir("").await.unwrap(), []);
    cluster.wait_for_status(|status| status.main_tree.items == 2).await;
    assert_empty(&cluster, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn failed_handle_writes_back_only_pages_that_were_read_after_the_fence() {
    let (cluster, [client, other]) = start_cluster().await;
    client.write("file", "old").await.unwrap();
    let failed = client.open_path("file").await.unwrap();
    client.commit().await.unwrap();
    failed.write_at(0, b"lost").await.unwrap();
    fence_first_client(&cluster, &client, &other).await;
    client.resume();

    let write_back = |data: &'static str, fence_count| {
        failed.write_bytes(data.into(), WriteMode::Writeback { offset: 0, fence_count }, false)
    };
    write_back("new", 1).await.unwrap();
    assert_eq!(get_errno(write_back("bad", 0).await), libc::EIO);
    assert_eq!(other.read("file").await.unwrap(), b"new");
}

#[tokio::test(start_paused = true)]
async fn handle_that_fails_during_a_writeback_does_not_refuse_it() {
    let (cluster, [client, other]) = start_cluster().await;
    client.write("file", "old").await.unwrap();
    let file = client.open_path("file").await.unwrap();
    client.commit().await.unwrap();
    fence_first_client(&cluster, &client, &other).await;

    let write_back = |data: &'static str, fence_count| {
        let file = file.with_caller(Caller { id: 0, uid: fence_count as u32 });
        async move { file.write_bytes(data.into(), WriteMode::Writeback { offset: 0, fence_count }, false).await }
    };
    // The first waits for the lock while the second fails the handle. That refuses only the uid of the second.
    let (current, outdated) = futures::join!(write_back("new", 1), write_back("bad", 0));
    assert_eq!((current.unwrap(), get_errno(outdated)), (0, libc::EIO));
    assert_eq!(other.read("file").await.unwrap(), b"new");
}

#[tokio::test(start_paused = true)]
async fn close_fails_unless_another_caller_has_been_told_of_its_loss() {
    for is_reported in [false, true] {
        let (cluster, [client, other]) = start_cluster().await;
        let writer = client.with_caller(Caller { id: 1, uid: 0 });
        writer.create_dir("lost").await.unwrap();
        fence_first_client(&cluster, &client, &other).await;
        if is_reported {
            assert_eq!(get_errno(writer.commit().await), libc::EIO);
        }
        assert_eq!(
            client.close().await.err().map(|error| error.errno()),
            (!is_reported).then_some(libc::EIO)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn sync_of_the_file_system_reports_the_loss_of_another_caller_once() {
    let (cluster, [client, other]) = start_cluster().await;
    let writer = client.with_caller(Caller { id: 1, uid: 0 });
    writer.create_dir("lost").await.unwrap();
    fence_first_client(&cluster, &client, &other).await;
    assert_eq!(get_errno(client.sync_file_system().await), libc::EIO);
    client.sync_file_system().await.unwrap();
    assert_eq!(get_errno(writer.commit().await), libc::EIO);
}

#[tokio::test(start_paused = true)]
async fn lost_writeback_is_reported_to_every_page_writer_and_its_opener() {
    let (cluster, [client, other]) = start_cluster().await;
    client.write("file", "old").await.unwrap();
    client.commit().await.unwrap();
    let openers = [1, 2].map(|id| client.with_caller(Caller { id, uid: 0 }));
    let files =
        futures::future::try_join_all(openers.iter().map(|opener| opener.open_path("file"))).await.unwrap();
    for file in &files {
        file.allow_page_writes(MapperId(1)).await.unwrap();
    }
    let mode = WriteMode::Writeback { offset: 0, fence_count: 0 };
    files[1].with_caller(Caller::default()).write_bytes("new".into(), mode, false).await.unwrap();
    client.create_dir("lost").await.unwrap();

    fence_first_client(&cluster, &client, &other).await;
    for (opener, file) in openers.iter().zip(&files) {
        assert_eq!(get_errno(file.check_usable()), libc::EIO);
        assert_eq!(get_errno(opener.commit().await), libc::EIO);
    }
}

#[tokio::test(start_paused = true)]
async fn sync_of_a_file_whose_rename_was_lost_fails_for_another_caller() {
    let (cluster, [client, other]) = start_cluster().await;
    let file = client.create_path("file").await.unwrap();
    client.commit().await.unwrap();
    client.with_caller(Caller { id: 1, uid: 0 }).rename_path("file", "renamed").await.unwrap();

    fence_first_client(&cluster, &client, &other).await;
    assert_eq!(get_errno(file.sync().await), libc::EIO);
    file.sync().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn file_that_was_locked_during_a_fence_counts_as_open_after_the_rejoin() {
    let (cluster, [client, other]) = start_cluster().await;
    let file = client.create_path("file").await.unwrap();
    client.commit().await.unwrap();
    cluster.network().isolate_host("client-0");
    other.write("file", "contents").await.unwrap();
    cluster.network().heal_partitions();
    tokio::time::sleep(Settings::default().lease).await;
    assert_eq!(client.fence_count(), 1);
    other.remove_file("file").await.unwrap();
    assert_eq!(file.read_at(0, 100).await.unwrap(), "contents");
}

#[tokio::test(start_paused = true)]
async fn directory_stream_does_not_return_to_an_old_view_after_a_fence() {
    let (cluster, [client, other]) = start_cluster().await;
    for index in 0..10_000 {
        client.create(ROOT, format!("{index:05}"), 0o644).await.unwrap();
    }
    client.commit().await.unwrap();
    client.remove_file("09999").await.unwrap();
    let directory = client.open_directory(ROOT).await.unwrap();
    let mut entries = directory.read_entries(0, 10).await.unwrap();
    other.create(ROOT, "00100-new", 0o644).await.unwrap();
    entries = directory.read_entries(entries[entries.len() - 1].1, 10).await.unwrap();
    client.remove_file("09998").await.unwrap();
    client.commit().await.unwrap();
    fence_first_client(&cluster, &client, &other).await;
    let mut last_name = None;
    while let Some((entry, offset)) = entries.pop() {
        (last_name, entries) = (Some(entry.name), directory.read_entries(offset, 1000).await.unwrap());
    }
    assert_eq!(last_name.unwrap(), "09997");
}

#[tokio::test(start_paused = true)]
async fn reported_exit_or_power_off_frees_the_locks_at_once_unless_the_cluster_was_restored() {
    use logmerge_rpc::messages::ServerRequest::{EvictStoppedClient, ReportClientExit};
    for report in ["exit", "power_off", "other_generation"] {
        let (cluster, [client, other]) = start_cluster().await;
        client.write("file", "data").await.unwrap();
        client.commit().await.unwrap();
        let registration = client.get_registration().unwrap();
        let generation_nonce = !registration.generation_nonce;
        cluster.network().isolate_host("client-0");
        let request = match report {
            "exit" => ReportClientExit(registration),
            "power_off" => EvictStoppedClient(registration.client_id),
            _ => ReportClientExit(ClientRegistration { generation_nonce, ..registration }),
        };
        cluster.call_leader(request).await;
        let result = tokio::time::timeout(cluster.config().settings.lease / 10, other.read("file")).await;
        let expected = (report != "other_generation").then(|| Ok(b"data".to_vec()));
        assert_eq!(result.ok(), expected, "report={report}");
    }
}
