//! Removals after a writeback has failed on a full file system.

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
async fn each_kind_of_removal_reports_a_failed_writeback() {
    let (_cluster, client) = create_files().await;
    let input = client.open_path("input").await.unwrap();
    let truncation = AttributeChanges { size_bytes: Some(0), ..Default::default() };
    for call in ["unlink", "rename", "truncate", "ftruncate", "punch_hole"] {
        drop(open_and_fail_writeback(&client, OUTPUTS[0]).await);
        let errno = match call {
            "unlink" => get_errno(client.remove_file("input").await),
            "rename" => get_errno(client.rename_path("other", "input").await),
            "truncate" => get_errno(client.set_attributes(input.inode(), truncation).await),
            "ftruncate" => get_errno(input.set_size(0).await),
            _ => get_errno(input.punch_hole(0, 4).await),
        };
        assert_eq!(errno, libc::ENOSPC, "{call}");
        assert_eq!(client.read("input").await.unwrap(), b"data", "{call}");
        // A full file system admits this truncation, so it fails only if the report is still pending.
        input.set_size(4).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn each_output_fails_one_removal_by_its_writers_uid() {
    let (_cluster, client) = create_files().await;
    let user = client.with_caller(Caller { uid: 1000, ..Default::default() });
    let mut writers = Vec::new();
    for name in OUTPUTS {
        writers.push(open_and_fail_writeback(&user, name).await);
    }

    client.remove_file("other").await.unwrap();
    for writer in &writers {
        assert_eq!(get_errno(user.remove_file("input").await), libc::ENOSPC);
        write_back_until_full(writer).await;
    }
    user.remove_file("input").await.unwrap();
    assert_eq!(client.list_refusals(), []);
    assert_eq!(get_errno(writers[0].sync().await), libc::ENOSPC);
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
