//! Reads through views.

use logmerge_format::{CHUNK_BYTES, KeyKind, KeyRange};
use logmerge_runtime::ByteSize;
use tokio::time::timeout;

use super::*;

fn create_uncached_settings() -> Settings {
    Settings { item_cache_size: ByteSize(0), block_cache_size: ByteSize(0), ..Settings::default() }
}

async fn list_names(client: &Client) -> Vec<Key> {
    let mut range = KeyRange::for_kind(InodeNumber::ROOT, KeyKind::DirectoryEntry);
    let mut names: Vec<Key> = Vec::new();
    loop {
        let page = run_operation(client, |operation| operation.scan(&range, LockMode::Shared, 100)).await;
        let Some((last_key, _)) = page.last() else { return names };
        range.start = last_key.to_successor();
        names.extend(page.into_iter().map(|(key, _)| key));
    }
}

#[tokio::test(start_paused = true)]
async fn paused_read_does_not_restore_a_deleted_item() {
    let (_cluster, [client]) = start_cluster(create_uncached_settings()).await;
    for pause_milliseconds in 0..12 {
        let key = create_name(pause_milliseconds);
        put_item(&client, &key, "old").await;
        client.commit().await.unwrap();
        let mut read = std::pin::pin!(get_item(&client, &key));
        if timeout(Duration::from_millis(pause_milliseconds), &mut read).await.is_err() {
            run_operation(&client, |operation| operation.delete(key.clone())).await;
            client.commit().await.unwrap();
            assert_eq!(read.await, None);
            assert_eq!(get_item(&client, &key).await, None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn view_whose_blocks_are_freed_is_replaced() {
    let settings = Settings { block_cache_size: ByteSize(0), ..Settings::default() };
    let (cluster, [writer, reader]) = start_cluster(settings).await;
    let names: Vec<_> = (1000..2000).map(create_name).collect();
    for name in &names {
        put_item(&writer, name, "value").await;
    }
    let range = KeyRange::for_kind(InodeNumber::ROOT, KeyKind::DirectoryEntry);
    run_operation(&reader, |operation| operation.scan(&range, LockMode::Shared, 1)).await;
    cluster.merge_and_wait().await;
    assert_eq!(list_names(&reader).await, names);
    assert_eq!(get_counter(&reader, "client_view_requests"), 1);
}

#[tokio::test(start_paused = true)]
async fn lookup_reads_only_the_newest_tree_that_holds_its_name() {
    for names_per_tree in [1, Settings::default().view_names / 20] {
        let (cluster, [writer, reader]) = start_cluster(Settings::default()).await;
        cluster.set_merge_paused(true).await;
        for tree_index in 0..40 {
            for index in 0..names_per_tree {
                put_item(&writer, &create_name(format!("{tree_index}-{index}")), "value").await;
            }
            put_item(&writer, &create_name("rewritten"), if tree_index == 39 { "new" } else { "old" }).await;
            writer.commit().await.unwrap();
            cluster.finalize_trees().await;
        }
        writer.close().await.unwrap();
        assert_eq!(get_item(&reader, &create_name("absent")).await, None);
        assert_eq!(get_item(&reader, &create_name("7-0")).await.unwrap(), "value");
        assert_eq!(get_item(&reader, &create_name("rewritten")).await.unwrap(), "new");
        assert_eq!(get_counter(&reader, "client_lookup_log_trees"), 2);
        assert_eq!(list_names(&reader).await.len(), 40 * names_per_tree + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn scan_committed_takes_no_lock_and_omits_uncommitted_items() {
    let (_cluster, [writer, reader]) = start_cluster(Settings::default()).await;
    let [committed, uncommitted] = [7, 8].map(|inode| Key::for_orphan(InodeNumber(inode)));
    put_item(&writer, &committed, "").await;
    writer.commit().await.unwrap();
    put_item(&writer, &uncommitted, "").await;
    let orphans =
        reader.scan_committed(KeyRange::for_kind(InodeNumber::ORPHAN_LIST, KeyKind::Orphan), 10).await;
    assert_eq!(orphans, Ok(vec![(committed, Bytes::new())]));
    assert_eq!(get_counter(&writer, "client_revocations"), 0);
}

#[tokio::test(start_paused = true)]
async fn file_larger_than_the_caches_is_read_ahead() {
    let settings =
        Settings { dirty_limit: ByteSize::mib(1), block_cache_size: ByteSize::mib(8), ..Settings::default() };
    let (_cluster, [writer, reader]) = start_cluster(settings).await;
    let inode = create_inode(&writer).await;
    let create_chunk = |index: u64| Bytes::from(vec![index as u8; CHUNK_BYTES]);
    for index in 0..200 {
        run_operation(&writer, |operation| operation.write_chunk(inode, index, create_chunk(index))).await;
    }
    assert!(get_counter(&writer, "client_commits") >= 23);
    let mut blocked_count = 0;
    for index in 0..200 {
        let mut call_count = 0;
        let contents = run_operation(&reader, |operation| {
            call_count += 1;
            operation.read_data(inode, index * CHUNK_BYTES as u64..(index + 1) * CHUNK_BYTES as u64)
        });
        assert_eq!(contents.await, [create_chunk(index)]);
        blocked_count += u32::from(call_count > 1);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(blocked_count <= 3, "blocked_count={blocked_count}");
}

#[tokio::test(start_paused = true)]
async fn detached_listing_includes_a_commit_after_the_grant() {
    let (cluster, [writer, lister]) = start_cluster(Settings::default()).await;
    cluster.set_merge_paused(true).await;
    for index in 0..5 {
        put_item(&writer, &create_name(index), "value").await;
        writer.commit().await.unwrap();
        cluster.finalize_trees().await;
    }
    writer.close().await.unwrap();
    put_item(&lister, &create_name(5), "value").await;
    lister.commit().await.unwrap();
    tokio::time::sleep(Duration::from_millis(10)).await;
    let names = KeyRange::for_kind(InodeNumber::ROOT, KeyKind::DirectoryEntry);
    let batch = lister
        .list_entries(&names, 100, &mut Default::default(), |_| Ok::<_, ClientError>(()))
        .await
        .unwrap();
    assert_eq!((batch.items.len(), get_counter(&lister, "client_snapshot_scans")), (6, 1));
}
