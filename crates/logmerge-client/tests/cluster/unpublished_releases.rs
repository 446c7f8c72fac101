//! Reads of changes that are only in intent records. Clients commit only on demand.

use logmerge_client::ListingState;
use logmerge_format::{InodeGroup, KeyKind, KeyRange};
use logmerge_runtime::ByteSize;
use tokio::time::{sleep, timeout};

use crate::shards::{HOST, find_inodes, start_with_settings, sum_counter, wait_for_move};
use crate::*;

const SECOND: Duration = Duration::from_secs(1);

struct Fixture {
    cluster: TestCluster,
    /// The first one is the writer.
    clients: [Client; 3],
    /// A name whose shard is on `HOST`. Its committed value is "old".
    key: Key,
    directory: InodeNumber,
}

impl Fixture {
    /// Returns when the writer has an intent segment and has changed `key` to "new".
    async fn start() -> Self {
        let settings = Settings {
            commit_interval: SECOND * 3600,
            item_cache_size: ByteSize::kib(64),
            ..Settings::default()
        };
        let (cluster, clients) = start_with_settings(settings).await;
        let ([directory], writer): (_, &Client) = (find_inodes(&cluster, HOST).await, &clients[0]);
        let key = Key::for_entry(directory, b"name");
        for _ in 0..3 {
            put_item(writer, &key, "old").await;
            writer.sync().await.unwrap();
            sleep(SECOND / 10).await;
        }
        writer.commit().await.unwrap();
        put_item(writer, &key, "new").await;
        Self { cluster, clients, key, directory }
    }

    /// Also lets the second client read `key`.
    async fn start_with_reader() -> Self {
        let fixture = Self::start().await;
        let commit_count = fixture.count_commits().await;
        assert_eq!(fixture.read_key(1).await, "new");
        assert_eq!(fixture.count_commits().await, commit_count);
        assert_eq!(get_counter(&fixture.clients[0], "client_unpublished_releases"), 1);
        fixture
    }

    /// An early release can take effect before the writer has the outcome.
    async fn count_commits(&self) -> u64 {
        sleep(SECOND / 20).await;
        get_counter(&self.clients[0], "client_commits")
    }

    async fn read_key(&self, client_index: usize) -> Bytes {
        get_item(&self.clients[client_index], &self.key).await.unwrap()
    }

    /// Fills the item cache of a client several times.
    async fn evict_items(&self, client_index: usize) {
        let client = &self.clients[client_index];
        let directory = create_inode(client).await;
        for index in 0..256 {
            let key = Key::for_entry(directory, format!("{index}").as_bytes());
            run_operation(client, |operation| operation.put(key.clone(), vec![0; 2000].into())).await;
            if index % 16 == 15 {
                client.commit().await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn readers_need_no_commit_and_the_next_writer_forces_one() {
    let fixture = Fixture::start_with_reader().await;
    let ([writer, _, other], commit_count) = (&fixture.clients, fixture.count_commits().await);
    for value in ["second", "third"] {
        put_item(writer, &fixture.key, value).await;
        assert_eq!([fixture.read_key(1).await, fixture.read_key(2).await], [value; 2]);
    }
    assert_eq!(fixture.count_commits().await, commit_count);
    put_item(other, &fixture.key, "other").await;
    other.commit().await.unwrap();
    assert_eq!(fixture.count_commits().await, commit_count + 1);
    fixture.cluster.merge_and_wait().await;
    assert_eq!(fixture.read_key(0).await, "other");
}

#[tokio::test(start_paused = true)]
async fn reader_that_has_evicted_the_item_waits_for_its_commit() {
    let fixture = Fixture::start_with_reader().await;
    let commit_count = fixture.count_commits().await;
    fixture.evict_items(1).await;
    // The view of an adjacent name must not serve the marked one.
    assert_eq!(get_item(&fixture.clients[1], &Key::for_entry(fixture.directory, b"name\0")).await, None);
    assert_eq!(fixture.read_key(1).await, "new");
    assert_eq!(fixture.count_commits().await, commit_count + 1);
}

#[tokio::test(start_paused = true)]
async fn commit_ends_the_mark_so_that_a_silent_writer_delays_no_reader() {
    let fixture = Fixture::start_with_reader().await;
    fixture.clients[0].commit().await.unwrap();
    sleep(SECOND * 2).await;
    fixture.cluster.network().isolate_host("client-0");
    // The reader has returned its lock meanwhile.
    assert_eq!(fixture.read_key(1).await, "new");
    fixture.evict_items(1).await;
    assert_eq!(timeout(SECOND, fixture.read_key(1)).await.unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn successor_learns_the_mark_from_the_writer() {
    let fixture = Fixture::start_with_reader().await;
    fixture.cluster.kill_node(HOST);
    wait_for_move(&fixture.cluster, HOST).await;
    assert_eq!(fixture.read_key(2).await, "new");
    assert_eq!(sum_counter(&fixture.cluster, "client_fences"), 0);
}

#[tokio::test(start_paused = true)]
async fn successor_learns_the_mark_of_a_silent_writer_from_a_reader() {
    let fixture = Fixture::start_with_reader().await;
    fixture.cluster.network().isolate_host("client-0");
    fixture.cluster.kill_node(HOST);
    wait_for_move(&fixture.cluster, HOST).await;
    assert_eq!(fixture.read_key(2).await, "new");
    assert!(sum_counter(&fixture.cluster, "shard_partial_recoveries") > 0);
}

#[tokio::test(start_paused = true)]
async fn successor_learns_the_mark_of_a_silent_writer_from_its_predecessor() {
    let fixture = Fixture::start_with_reader().await;
    put_item(&fixture.clients[0], &fixture.key, "newer").await;
    assert_eq!(fixture.read_key(1).await, "newer");
    // No client that reports has the mark.
    fixture.clients[1].close().await.unwrap();
    fixture.cluster.network().isolate_host("client-0");
    fixture.cluster.drain_shard_server(0).await;
    assert_eq!(timeout(SECOND, fixture.read_key(2)).await.unwrap(), "newer");
    fixture.evict_items(2).await;
    assert_eq!(fixture.read_key(2).await, "newer");
    assert!(sum_counter(&fixture.cluster, "shard_handovers") > 0);
}

#[tokio::test(start_paused = true)]
async fn wait_for_a_dead_writer_gets_no_reader_fenced_and_loses_nothing() {
    let fixture = Fixture::start_with_reader().await;
    let ([_, reader, other], other_key) = (&fixture.clients, create_name("other"));
    fixture.evict_items(1).await;
    fixture.cluster.network().isolate_host("client-0");
    let read = run_operation(reader, |operation| {
        operation.get(&other_key, LockMode::Shared)?;
        operation.get(&fixture.key, LockMode::Shared)
    });
    let write = async {
        sleep(SECOND).await;
        timeout(SECOND, put_item(other, &other_key, "value"))
            .await
            .expect("the waiting reader has pinned a lock");
    };
    assert_eq!(tokio::join!(read, write).0.unwrap(), "new");
    let value = run_operation(other, |operation| operation.get(&fixture.key, LockMode::Exclusive)).await;
    assert_eq!(value.unwrap(), "new");
    assert_eq!(get_counter(reader, "client_fences"), 0);
}

#[tokio::test(start_paused = true)]
async fn listing_that_loses_its_lock_has_the_unpublished_names() {
    let Fixture { clients: [writer, reader, _], .. } = &Fixture::start().await;
    let directory = create_inode(writer).await;
    let names = Vec::from_iter([b"a", b"b", b"c"].map(|name| Key::for_entry(directory, name)));
    for name in &names {
        put_item(writer, name, "value").await;
    }
    let (mut range, mut listing) =
        (KeyRange::for_kind(directory, KeyKind::DirectoryEntry), ListingState::default());
    let mut listed_names = Vec::new();
    loop {
        let batch = reader.list_entries(&range, 1, &mut listing, |_| Ok::<_, ClientError>(())).await.unwrap();
        listed_names.extend(batch.items.into_iter().map(|(name, _)| name));
        let Some(next_key) = batch.next_key else { break };
        range.start = next_key;
        put_item(writer, &names[2], "changed").await;
    }
    assert_eq!(listed_names, names);
    assert!(get_counter(writer, "client_unpublished_releases") > 0);
}

#[tokio::test(start_paused = true)]
async fn marked_directory_time_is_committed_before_another_client_may_write_it() {
    let fixture = Fixture::start().await;
    let [writer, reader, other] = &fixture.clients;
    let (directory, commit_count) = (create_inode(writer).await, fixture.count_commits().await);
    let touch = |operation: &mut Operation<'_>| operation.touch_directory(directory);
    run_operation(writer, touch).await;
    assert!(run_operation(reader, |operation| operation.get_directory_time(directory)).await.is_some());
    run_operation(writer, touch).await;
    assert_eq!(fixture.count_commits().await, commit_count);
    run_operation(other, touch).await;
    assert_eq!(fixture.count_commits().await, commit_count + 1);
}

#[tokio::test(start_paused = true)]
async fn chunk_that_needs_a_data_block_is_committed_for_its_reader() {
    let fixture = Fixture::start().await;
    let ([writer, reader, _], contents) = (&fixture.clients, Bytes::from(vec![7; 8000]));
    let inode = create_inode(writer).await;
    run_operation(writer, |operation| operation.write_chunk(inode, 0, contents.clone())).await;
    writer.sync().await.unwrap();
    assert_eq!(run_operation(reader, |operation| operation.read_chunk(inode, 0)).await, Some(contents));
    assert_eq!(get_counter(writer, "client_unpublished_releases"), 0);
}

#[tokio::test(start_paused = true)]
async fn view_of_a_whole_directory_does_not_serve_its_marked_name() {
    for replaces_view in [false, true] {
        let fixture = Fixture::start().await;
        let ([writer, first_reader, reader], directory) = (&fixture.clients, fixture.directory);
        let read_absent_name =
            async |name: &[u8]| assert_eq!(get_item(reader, &Key::for_entry(directory, name)).await, None);
        // Afterward the shard has a mark on the name, and lacks its item.
        read_absent_name(b"first").await;
        writer.commit().await.unwrap();
        let names = KeyRange::for_kind(directory, KeyKind::DirectoryEntry);
        run_operation(first_reader, |operation| operation.scan(&names, LockMode::Shared, 10)).await;
        put_item(writer, &fixture.key, "newer").await;
        assert_eq!(fixture.read_key(1).await, "newer");
        fixture.cluster.kill_node(HOST);
        wait_for_move(&fixture.cluster, HOST).await;

        // The shard adds the marked name to this grant, which has a view.
        read_absent_name(b"second").await;
        // This caches the tree node that has the older value.
        let later_names = KeyRange::new(fixture.key.to_successor(), names.end);
        run_operation(reader, |operation| operation.scan(&later_names, LockMode::Shared, 10)).await;
        if replaces_view {
            // The next view is requested for those names and the marked one together.
            for group in 20_000..20_100 {
                get_item(reader, &Key::for_inode(InodeNumber::new(InodeGroup(group), 0))).await;
            }
            fixture.evict_items(2).await;
            read_absent_name(b"third").await;
        }
        assert_eq!(fixture.read_key(2).await, "newer");
    }
}
