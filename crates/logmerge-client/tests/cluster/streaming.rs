//! A client that writes as fast as its link permits.

use logmerge_format::CHUNK_BYTES;
use tokio::time::{Instant, sleep, timeout};

use super::*;

/// 100 Mbit/s. The simulated network's windows limit a faster link, or one with latency.
const LINK_BYTES_PER_SECOND: u64 = 12_500_000;
const REPLICA_COUNT: u64 = 3;

async fn start_limited_cluster() -> (TestCluster, [Client; 2]) {
    let (cluster, clients) = start_cluster(Settings::default()).await;
    cluster.network().set_latency(Duration::ZERO..=Duration::ZERO);
    cluster.network().set_bandwidth("client-0", LINK_BYTES_PER_SECOND);
    (cluster, clients)
}

fn create_contents(chunk_index: u64) -> Bytes {
    vec![chunk_index as u8; CHUNK_BYTES].into()
}

async fn write_chunks(writer: &Client, inode: InodeNumber, chunk_count: u64) {
    for chunk_index in 0..chunk_count {
        let contents = create_contents(chunk_index);
        run_operation(writer, |operation| operation.write_chunk(inode, chunk_index, contents.clone())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn small_change_reaches_another_client_promptly() {
    let (_cluster, [writer, reader]) = start_limited_cluster().await;
    let inode = create_inode(&writer).await;
    let read_names = async {
        // The first two transactions precede any measurement of the link.
        sleep(Duration::from_secs(3)).await;
        for index in 0..6 {
            sleep(Duration::from_millis(170)).await;
            put_item(&writer, &create_name(index), "done").await;
            let value = timeout(Duration::from_millis(300), get_item(&reader, &create_name(index))).await;
            assert_eq!(value, Ok(Some("done".into())), "index={index}");
        }
    };
    tokio::select! {
        biased;
        () = read_names => {}
        () = write_chunks(&writer, inode, u64::MAX) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn link_stays_busy_through_commits_and_cuts() {
    const CHUNK_COUNT: u64 = 240;
    let (cluster, [writer, reader]) = start_limited_cluster().await;
    let (inode, start_time) = (create_inode(&writer).await, Instant::now());
    let make_cuts = async {
        loop {
            sleep(Duration::from_millis(530)).await;
            cluster.finalize_trees().await;
        }
    };
    tokio::select! {
        biased;
        () = write_chunks(&writer, inode, CHUNK_COUNT) => {}
        _ = make_cuts => {}
    }
    writer.commit().await.unwrap();
    let sent_bytes = REPLICA_COUNT * CHUNK_COUNT * CHUNK_BYTES as u64;
    let utilization = sent_bytes as f64 / LINK_BYTES_PER_SECOND as f64 / start_time.elapsed().as_secs_f64();
    assert!(utilization > 0.88, "utilization={utilization}");
    assert!(get_counter(&writer, "client_commit_retries") > 0);
    for chunk_index in 0..CHUNK_COUNT {
        let contents = run_operation(&reader, |operation| operation.read_chunk(inode, chunk_index)).await;
        assert!(contents == Some(create_contents(chunk_index)), "chunk_index={chunk_index}");
        run_operation(&reader, |operation| operation.delete(Key::for_data(inode, chunk_index))).await;
    }
    reader.commit().await.unwrap();
    assert_no_leaked_blocks(&cluster).await;
}
