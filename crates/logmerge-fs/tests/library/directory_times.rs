//! The limits of P6's exception for a directory that several clients are writing at once.

use std::time::Duration;

use futures::future::join_all;
use logmerge_fs::*;
use tokio::time::sleep;

use crate::*;

/// Returns the new mtime of the root.
async fn create_file(client: &FileSystem, name: String) -> Timestamp {
    client.create(ROOT, name, 0o644).await.unwrap().1.mtime
}

async fn read_mtime(client: &FileSystem) -> Timestamp {
    client.get_attributes(ROOT).await.unwrap().mtime
}

/// Each of `writers` creates a file every 20 ms.
async fn write_concurrently(writers: &[FileSystem], rounds: std::ops::Range<u32>) {
    join_all(writers.iter().enumerate().map(async |(index, writer)| {
        for round in rounds.clone() {
            let name = format!("{index}-{round}");
            // After the kernel's lookup, the create sends no request.
            assert_eq!(get_errno(writer.lookup(ROOT, &name).await), libc::ENOENT);
            create_file(writer, name).await;
            sleep(Duration::from_millis(20)).await;
        }
    }))
    .await;
}

fn sum_counter(clients: &[FileSystem], name: &str) -> u64 {
    clients.iter().map(|client| client.environment().metrics.read_counter(name).unwrap()).sum()
}

#[tokio::test(start_paused = true)]
async fn time_is_exact_once_the_other_writers_have_committed_or_paused() {
    let (_cluster, [reader, writers @ ..]) = start_cluster::<41>().await;
    write_concurrently(&writers, 0..10).await;
    join_all(writers.iter().map(async |writer| writer.commit().await.unwrap())).await;
    let expected = create_file(&writers[7], "after-commits".into()).await;
    assert_eq!(read_mtime(&reader).await, expected);

    write_concurrently(&writers, 10..20).await;
    sleep(Duration::from_millis(200)).await;
    let expected = create_file(&writers[7], "after-pause".into()).await;
    assert_eq!(read_mtime(&reader).await, expected);
}

#[tokio::test(start_paused = true)]
async fn time_is_exact_immediately_after_the_last_change() {
    let (_cluster, [reader, writers @ ..]) = start_cluster::<9>().await;
    write_concurrently(&writers, 0..10).await;
    let creations =
        writers.iter().enumerate().map(|(index, writer)| create_file(writer, format!("{index}-last")));
    let expected = join_all(creations).await.into_iter().max().unwrap();
    assert_eq!(read_mtime(&reader).await, expected);
}

#[tokio::test(start_paused = true)]
async fn time_is_exact_while_writers_alternate() {
    let (_cluster, [reader, writers @ ..]) = start_cluster::<3>().await;
    for (interval_millis, writes_per_read) in [(300, 3), (0, 1)] {
        for round in 0..60 {
            sleep(Duration::from_millis(interval_millis)).await;
            let expected = create_file(&writers[round % 2], format!("{interval_millis}-{round}")).await;
            if (round + 1) % writes_per_read == 0 {
                assert_eq!(
                    read_mtime(&reader).await,
                    expected,
                    "interval_millis={interval_millis}, round={round}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reads_of_the_time_do_not_disturb_concurrent_writers() {
    let (cluster, [reader, writers @ ..]) = start_cluster::<101>().await;
    cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(2));
    let read_repeatedly = async {
        sleep(Duration::from_millis(500)).await;
        let revocation_count = sum_counter(&writers, "client_revocations");
        for _ in 0..100 {
            read_mtime(&reader).await;
            sleep(Duration::from_millis(25)).await;
        }
        assert_eq!(sum_counter(&writers, "client_revocations"), revocation_count);
        let probe_count = sum_counter(&writers, "client_writer_probes");
        assert!((1..=400).contains(&probe_count), "probe_count={probe_count}");
    };
    tokio::select! {
        () = write_concurrently(&writers, 0..300) => panic!("the reads outlasted the writers"),
        () = read_repeatedly => {}
    }
}

#[tokio::test(start_paused = true)]
async fn read_of_the_time_that_waits_for_a_slow_writer_delays_no_other_writer() {
    let (cluster, [reader, slow_writer, writers @ ..]) = start_cluster::<10>().await;
    cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
    write_concurrently(&writers, 0..10).await;
    let expected = create_file(&slow_writer, "slow".into()).await;
    sleep(Duration::from_millis(150)).await;
    cluster.network().set_send_delay("client-1", Duration::from_millis(400));
    let create_files = async {
        for index in 0..20 {
            sleep(Duration::from_millis(50)).await;
            let start_time = tokio::time::Instant::now();
            create_file(&writers[index % writers.len()], format!("late-{index}")).await;
            assert!(
                start_time.elapsed() < Duration::from_millis(20),
                "index={index}, duration={:?}",
                start_time.elapsed()
            );
        }
    };
    assert!(tokio::join!(read_mtime(&reader), create_files).0 >= expected);
}

/// The new stream replaces the writer's unanswered revocation.
#[tokio::test(start_paused = true)]
async fn time_is_exact_although_a_writer_reconnects_during_the_read() {
    let (cluster, [reader, last_writer, writers @ ..]) = start_cluster::<6>().await;
    write_concurrently(&writers, 0..2).await;
    let expected = create_file(&last_writer, "last".into()).await;
    cluster.network().isolate_host("client-1");
    let reconnect = async {
        sleep(Duration::from_millis(600)).await;
        cluster.network().reset_connections("client-1");
        cluster.network().heal_partitions();
    };
    assert_eq!(tokio::join!(read_mtime(&reader), reconnect).0, expected);
}

/// A mount that cannot read kernel stacks does this for the permission check of each create.
#[tokio::test(start_paused = true)]
async fn writers_that_read_the_time_before_each_create_stay_parallel() {
    let (cluster, writers) = start_cluster::<20>().await;
    cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(2));
    let start_time = tokio::time::Instant::now();
    join_all(writers.iter().enumerate().map(async |(index, writer)| {
        for round in 0..200 {
            read_mtime(writer).await;
            create_file(writer, format!("{index}-{round}")).await;
            sleep(Duration::from_millis(1)).await;
        }
    }))
    .await;
    let commit_count = sum_counter(&writers, "client_commits");
    // While all writers are reading, the time must be exact. So each create commits, but all writers do so at once.
    let round_duration = start_time.elapsed() / 200;
    assert!(
        commit_count <= 200 * 20 && round_duration < Duration::from_millis(50),
        "commit_count={commit_count}, round_duration={round_duration:?}"
    );
}
