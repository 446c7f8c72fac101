//! Operations of one client on several threads. These tests use real time, since a paused clock needs a single thread.

use std::collections::BTreeSet;

use futures::future::join_all;
use logmerge_fs::RenameMode;
use logmerge_runtime::ByteSize;
use rand::prelude::*;

use super::*;

const THREAD_COUNT: u64 = 6;

async fn run_on_threads<F: Future<Output: Send> + Send + 'static>(
    create_future: impl Fn(u64) -> F,
) -> Vec<F::Output> {
    let results =
        join_all((0..THREAD_COUNT).map(|thread_index| tokio::spawn(create_future(thread_index)))).await;
    results.into_iter().map(Result::unwrap).collect()
}

/// The threads move and append to the same few files, while commits, evictions and another client's revocations run.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn contended_operations_are_atomic_and_all_are_committed() {
    const FILE_COUNT: usize = 12;
    const STEP_COUNT: u64 = 1500;
    let settings = Settings {
        item_cache_size: ByteSize::kib(512),
        dirty_limit: ByteSize::kib(256),
        lease: std::time::Duration::from_secs(30),
        ..Settings::default()
    };
    let cluster = TestCluster::start(settings).await;
    let connect =
        async || FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    let (writer, reader) = (connect().await, connect().await);
    let (mut directories, mut files) = (Vec::new(), Vec::new());
    for index in 0..5 {
        directories.push(writer.create_dir(index.to_string()).await.unwrap());
    }
    for index in 0..FILE_COUNT {
        files.push(writer.create(directories[0], format!("file-{index}"), 0o644).await.unwrap().0);
    }

    let new_inodes = run_on_threads(|thread_index| {
        let (writer, reader, directories, files) =
            (writer.clone(), reader.clone(), directories.clone(), files.clone());
        async move {
            let (mut random, mut new_inodes) = (StdRng::seed_from_u64(thread_index), Vec::new());
            for step in 0..STEP_COUNT {
                let [source, target] = [(); 2].map(|()| *directories.choose(&mut random).unwrap());
                let (file_index, record) =
                    (random.random_range(..FILE_COUNT), thread_index * STEP_COUNT + step);
                let name = format!("file-{file_index}");
                let result = writer.rename(source, &name, target, &name, RenameMode::Replace).await;
                assert!(result.as_ref().err().is_none_or(|error| error.is_not_found()), "{result:?}");
                files[file_index].append(&record.to_le_bytes()).await.unwrap();
                let (_, created) = writer.create(target, record.to_string(), 0o644).await.unwrap();
                assert!(writer.get_attributes(target).await.unwrap().mtime >= created.ctime);
                new_inodes.push(created.inode);
                if step % 100 == 0 {
                    assert_eq!(reader.lookup_inode(target, record.to_string()).await, Ok(created.inode));
                }
            }
            new_inodes
        }
    });
    let mut expected_inodes = BTreeSet::from_iter(new_inodes.await.into_iter().flatten());
    assert_eq!(expected_inodes.len() as u64, THREAD_COUNT * STEP_COUNT);
    expected_inodes.extend(files.drain(..).map(|file| file.inode()));
    writer.close().await.unwrap();

    let (mut inodes, mut records) = (Vec::new(), Vec::new());
    for directory in directories {
        for entry in reader.list_entries(directory, None, usize::MAX).await.unwrap() {
            inodes.push(entry.inode);
            if entry.name.to_str().unwrap().starts_with("file-") {
                let contents = reader.open(entry.inode).await.unwrap().read_at(0, usize::MAX).await.unwrap();
                records.extend(contents.as_chunks().0.iter().copied().map(u64::from_le_bytes));
            }
        }
    }
    inodes.sort();
    records.sort();
    assert!(inodes.into_iter().eq(expected_inodes));
    assert!(records.into_iter().eq(0..THREAD_COUNT * STEP_COUNT));
}

#[tokio::test(start_paused = true)]
async fn operations_in_private_directories_stop_no_other_thread() {
    let (_cluster, [client]) = start_cluster().await;
    let count_exclusive_calls =
        || client.environment().metrics.read_counter("client_exclusive_calls").unwrap();
    for index in 0..2000 {
        let directory = format!("work/{}", index / 20);
        client.create_dir_all(&directory).await.unwrap();
        client.write(format!("{directory}/temporary"), [1; 1024]).await.unwrap();
        client.rename_path(format!("{directory}/temporary"), format!("{directory}/{index}")).await.unwrap();
        if index % 2 == 1 {
            client.remove_file(format!("{directory}/{}", index - 1)).await.unwrap();
        } else if index % 100 == 0 {
            client.commit().await.unwrap();
        }
    }
    assert!(count_exclusive_calls() < 40, "exclusive_call_count={}", count_exclusive_calls());
}

#[tokio::test(start_paused = true)]
async fn removal_of_evicted_files_reads_no_data_and_stops_other_threads_only_for_views() {
    const FILE_COUNT: u64 = 2000;
    let cluster =
        TestCluster::start(Settings { item_cache_size: ByteSize::mib(2), ..Settings::default() }).await;
    let client = FileSystem::connect(cluster.create_client_transport(), Options::default()).await.unwrap();
    for index in 0..8 * FILE_COUNT {
        client.write(index.to_string(), [1; 1024]).await.unwrap();
        if index % 500 == 0 {
            client.commit().await.unwrap();
        }
    }
    client.commit().await.unwrap();
    cluster.merge_and_wait().await;
    let read_counts = || {
        ["client_lookups", "client_exclusive_calls", "client_view_requests"]
            .map(|name| client.environment().metrics.read_counter(name).unwrap())
    };
    let start_counts = read_counts();
    for index in 0..FILE_COUNT {
        client.remove_file(index.to_string()).await.unwrap();
    }
    let counts @ [lookup_count, exclusive_count, view_count] =
        [0, 1, 2].map(|index| read_counts()[index] - start_counts[index]);
    assert!(
        (FILE_COUNT..=2 * FILE_COUNT).contains(&lookup_count) && exclusive_count <= view_count + 5,
        "counts={counts:?}"
    );
}
