//! Futures that a program keeps without polling them.

#[tokio::test(start_paused = true)]
async fn future_that_is_not_polled_releases_its_locks() {
    let (_cluster, [reader, writer]) = crate::start_cluster().await;
    writer.write("file", "first").await.unwrap();
    let file = reader.open_path("file").await.unwrap();
    writer.write("file", "second").await.unwrap();
    let mut read = std::pin::pin!(file.read_at(0, 10));
    assert!(futures::poll!(&mut read).is_pending());
    let lease = reader.environment().settings.lease;
    tokio::time::sleep(lease / 10).await;
    tokio::time::timeout(lease / 5, writer.write("file", "third")).await.unwrap().unwrap();
    assert_eq!((&read.await.unwrap()[..], reader.fence_count()), (&b"third"[..], 0));
}
