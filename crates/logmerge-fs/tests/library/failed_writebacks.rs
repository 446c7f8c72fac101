//! The refusal of a uid after a writeback has failed on a full file system.

use logmerge_fs::*;

use crate::*;

const OUTPUTS: [&str; 2] = ["output-0", "output-1"];

async fn create_files() -> (TestCluster, FileSystem) {
    let options =
        logmerge_testkit::ClusterOptions { store_capacity: "64MiB".parse().unwrap(), ..Default::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let client = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    for name in OUTPUTS {
        client.create_path(name).await.unwrap().set_size(1 << 30).await.unwrap();
    }
    for name in ["input", "other"] {
        client.write(name, "data").await.unwrap();
    }
    (cluster, client)
}

async fn write_back_until_full(writer: &File) {
    let data = Bytes::from(vec![1; MAX_ATOMIC_BYTES]);
    for offset in (0..).step_by(MAX_ATOMIC_BYTES) {
        let mode = WriteMode::Writeback { offset, fence_count: 0 };
        if let Err(error) = writer.write_bytes(data.clone(), mode, false).await {
            return assert_eq!(error.errno(), libc::ENOSPC);
        }
    }
}

async fn open_and_fail_writeback(client: &FileSystem, name: &str) -> File {
    let writer = client.open_path(name).await.unwrap();
    writer.allow_page_writes(MapperId(1)).await.unwrap();
    write_back_until_full(&writer).await;
    writer
}

#[tokio::test(start_paused = true)]
async fn failed_writeback_refuses_every_change_until_a_resume() {
    let (_cluster, client) = create_files().await;
    let (input, other) = (client.open_path("input").await.unwrap(), client.open_path("other").await.unwrap());
    other.allow_page_writes(MapperId(1)).await.unwrap();
    let truncation = AttributeChanges { size_bytes: Some(0), ..Default::default() };
    let writer = open_and_fail_writeback(&client, OUTPUTS[0]).await;
    assert_eq!(get_errno(writer.report_writeback_error()), libc::ENOSPC);
    drop(writer);
    // From here on, only the refusal can fail a write.
    client.with_caller(Caller { uid: 1000, ..Default::default() }).remove_file(OUTPUTS[0]).await.unwrap();
    let writeback = WriteMode::Writeback { offset: 0, fence_count: 0 };
    for _ in 0..2 {
        let errnos = [
            get_errno(client.remove_file("input").await),
            get_errno(client.rename_path("other", "input").await),
            get_errno(client.set_attributes(input.inode(), truncation).await),
            get_errno(input.set_size(0).await),
            get_errno(input.punch_hole(0, 4).await),
            get_errno(input.write_at(0, b"next").await),
            get_errno(other.write_bytes("next".into(), writeback, false).await),
        ];
        assert_eq!(errnos, [libc::ENOSPC; 7]);
    }
    for name in ["input", "other"] {
        assert_eq!(client.read(name).await.unwrap(), b"data");
    }
    assert_eq!(client.list_refusals(), [Refusal { uid: 0, reason: RefusalReason::FailedWriteback }]);
    client.resume();
    client.remove_file("input").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn refusal_covers_the_writers_uid_until_each_output_is_synced_or_a_resume() {
    let (_cluster, client) = create_files().await;
    let user = client.with_caller(Caller { uid: 1000, ..Default::default() });
    let mut writers = Vec::new();
    for name in OUTPUTS {
        writers.push(user.open_path(name).await.unwrap());
        writers.last().unwrap().allow_page_writes(MapperId(1)).await.unwrap();
    }
    for writer in &writers {
        write_back_until_full(writer).await;
    }
    client.remove_file("other").await.unwrap();
    assert_eq!(get_errno(writers[0].sync().await), libc::ENOSPC);
    assert_eq!(get_errno(user.open_path(OUTPUTS[1]).await.unwrap().sync().await), libc::ENOSPC);
    assert_eq!(get_errno(user.remove_file("input").await), libc::ENOSPC);

    write_back_until_full(&writers[1]).await;
    user.resume();
    write_back_until_full(&writers[1]).await;
    user.remove_file("input").await.unwrap();
    assert_eq!(client.list_refusals(), []);
    assert_eq!(get_errno(writers[1].sync().await), libc::ENOSPC);
}

#[tokio::test(start_paused = true)]
async fn writeback_error_that_a_sync_has_reported_fails_no_removal() {
    let (_cluster, client) = create_files().await;
    let writer = open_and_fail_writeback(&client, OUTPUTS[0]).await;
    assert_eq!(get_errno(writer.sync().await), libc::ENOSPC);
    client.remove_file("other").await.unwrap();

    write_back_until_full(&writer).await;
    assert_eq!(get_errno(client.remove_file("input").await), libc::ENOSPC);
}
