use std::collections::BTreeSet;

use futures::future::join_all;
use logmerge_fs::RenameMode;
use tokio::join;

use crate::*;

#[tokio::test(start_paused = true)]
async fn racing_creates_of_one_name_have_one_winner() {
    let (_cluster, clients) = start_cluster::<6>().await;
    for round in 0..10 {
        let name = &format!("name-{round}");
        let create = async |(index, client): (usize, &FileSystem)| match (index + round) % 3 {
            0 => client.create(ROOT, name, 0o644).await.map(drop),
            1 => client.mkdir(ROOT, name, 0o755).await.map(drop),
            _ => {
                let source = format!("source-{index}");
                client.write(&source, "").await?;
                client.rename(ROOT, source, ROOT, name, RenameMode::NoReplace).await
            }
        };
        let results = join_all(clients.iter().enumerate().map(create)).await;
        let errnos: Vec<_> = results.into_iter().filter_map(Result::err).map(|error| error.errno()).collect();
        assert_eq!(errnos, [libc::EEXIST; 5]);
    }
}

#[tokio::test(start_paused = true)]
async fn rmdir_racing_with_new_entry_has_one_winner() {
    let (_cluster, clients) = start_cluster::<2>().await;
    let [remover, creator] = &clients;
    let mut rmdir_results = BTreeSet::new();
    for round in 0..16 {
        let name = format!("directory-{round}");
        let source = creator.create_path("source").await.unwrap().inode();
        let directory = clients[round / 4 % 2].create_dir(&name).await.unwrap();
        let add_entry = async {
            match round % 4 {
                0 => creator.create(directory, "child", 0o644).await.map(drop),
                1 => creator.mkdir(directory, "child", 0o755).await.map(drop),
                2 => creator.link(source, directory, "child").await.map(drop),
                _ => creator.rename(ROOT, "source", directory, "child", RenameMode::Replace).await,
            }
        };
        let (removed, added) = join!(remover.rmdir(ROOT, &name), add_entry);
        rmdir_results.insert(removed.is_ok());
        match (removed, added) {
            (Ok(()), added) => assert_eq!(get_errno(added), libc::ENOENT),
            (removed, added) => assert_eq!((get_errno(removed), added), (libc::ENOTEMPTY, Ok(()))),
        }
    }
    assert_eq!(rmdir_results.len(), 2, "each side must win at least once");
}

#[tokio::test(start_paused = true)]
async fn racing_directory_renames_form_no_cycle() {
    let (_cluster, [first, second]) = start_cluster().await;
    for round in 0..10 {
        let [x, y] = ["x", "y"].map(|name| format!("{name}-{round}"));
        first.create_dir_all(format!("{y}/a/b")).await.unwrap();
        second.create_dir_all(format!("{x}/a/b")).await.unwrap();
        let below_y = first.resolve_path(format!("{y}/a/b")).await.unwrap();
        let below_x = second.resolve_path(format!("{x}/a/b")).await.unwrap();
        let results = join!(
            first.rename(ROOT, &x, below_y, "moved", RenameMode::Replace),
            second.rename(ROOT, &y, below_x, "moved", RenameMode::Replace),
        );
        assert_ne!(results.0.is_ok(), results.1.is_ok());
        assert_eq!(get_errno(results.0.and(results.1)), libc::EINVAL);
    }
}

#[tokio::test(start_paused = true)]
async fn rename_of_a_directory_waits_only_for_clients_that_use_it() {
    let (cluster, [renamer, reader, unrelated]) = start_cluster().await;
    let parent = renamer.mkdir(ROOT, "parent", 0o755).await.unwrap().inode;
    let directory = renamer.mkdir(parent, "0", 0o755).await.unwrap().inode;
    renamer.commit().await.unwrap();
    unrelated.mkdir(ROOT, "unrelated", 0o755).await.unwrap();
    let latency = std::time::Duration::from_millis(10);
    cluster.network().set_latency(latency..=latency);
    let count_round_trips = async |name: &str, new_name: &str| {
        // Takes the exclusive lock.
        renamer.set_attributes(directory, Default::default()).await.unwrap();
        let start_time = tokio::time::Instant::now();
        renamer.rename(parent, name, parent, new_name, RenameMode::Replace).await.unwrap();
        start_time.elapsed().as_millis() / (2 * latency.as_millis())
    };
    assert_eq!(count_round_trips("0", "1").await, 0);
    reader.get_attributes(directory).await.unwrap();
    // The move lock finds no user.
    assert_eq!(count_round_trips("1", "2").await, 1);
    let directory_use = reader.use_inode(directory);
    reader.get_attributes(directory).await.unwrap();
    // The move lock and the announcement each reach `reader` through the server.
    assert_eq!(count_round_trips("2", "3").await, 4);
    drop(directory_use);
    assert_eq!(count_round_trips("3", "4").await, 2);
    assert_eq!(count_round_trips("4", "5").await, 1);
}

/// The lister has an uncommitted name, and merges free the blocks of its views.
#[tokio::test(start_paused = true)]
async fn directory_stream_revokes_each_writer_once() {
    let (cluster, [lister, writers @ ..]) = start_cluster::<7>().await;
    let inode = writers[0].mkdir(ROOT, "directory", 0o755).await.unwrap().inode;
    let mut names: Vec<_> = (0..30_000).map(|index| format!("{index:05}")).collect();
    for name in &names {
        writers[0].create(inode, name, 0o644).await.unwrap();
    }
    let create_names = async |round: usize| {
        for (index, writer) in writers.iter().enumerate() {
            writer.create(inode, format!("29{round:03}-{index}"), 0o644).await.unwrap();
        }
    };
    create_names(0).await;
    names.extend((0..writers.len()).map(|index| format!("29000-{index}")).chain(["last".into()]));
    names.sort();
    lister.create(inode, "last", 0o644).await.unwrap();

    let directory = lister.open_directory(inode).await.unwrap();
    let count_requests = || lister.environment().metrics.read_counter("client_lock_requests").unwrap();
    let (initial_count, mut listed, mut offset) = (count_requests(), Vec::new(), 2);
    for round in 1.. {
        let entries = directory.read_entries(offset, 1000).await.unwrap();
        let Some(last) = entries.last() else { break };
        offset = last.1;
        listed.extend(entries.into_iter().map(|(entry, _)| entry.name.into_string().unwrap()));
        create_names(round).await;
        match round {
            12 => drop(cluster.merge_and_wait().await),
            20 => _ = lister.commit().await.unwrap(),
            _ => {}
        }
    }
    assert_eq!(count_requests() - initial_count, 1);
    assert!(listed.is_sorted_by(|first, second| first < second));
    listed.retain(|name| names.binary_search(name).is_ok());
    assert!(listed == names);

    // A rewind takes the lock again, and so shows uncommitted names of other clients.
    writers[1].create(inode, "0", 0o644).await.unwrap();
    assert_eq!(directory.read_entries(0, 3).await.unwrap()[2].0.name, "0");
}

#[tokio::test(start_paused = true)]
async fn listing_returns_each_unchanged_name_once_during_removals() {
    let (_cluster, [writer, reader]) = start_cluster().await;
    let names: Vec<_> = (0..10_000).map(|index| format!("{index:05}")).collect();
    for name in &names {
        writer.create(ROOT, name, 0o644).await.unwrap();
    }
    let directory = reader.open_directory(ROOT).await.unwrap();
    assert_eq!(directory.read_entries(5002, 1).await.unwrap()[0].0.name, "05000");
    assert_eq!(directory.read_entries(u64::MAX, 1).await.unwrap(), []);
    let mut listed = Vec::new();
    loop {
        let entries = directory.read_entries(listed.len() as u64, 300).await.unwrap();
        if entries.is_empty() {
            break;
        }
        // Like the kernel, use only part of the batch. The entry at the cursor is removed.
        listed.extend(entries.into_iter().take(200).map(|(entry, _)| entry.name.into_string().unwrap()));
        writer.unlink(ROOT, listed.last().unwrap()).await.unwrap();
    }
    assert_eq!(listed[..2], [".", ".."]);
    assert_eq!(listed[2..], names);
    assert_eq!(directory.read_entries(9002, 1).await.unwrap()[0].0.name, "09000");
    // Just before this distant position, "00197" has been removed.
    assert_eq!(directory.read_entries(201, 1).await.unwrap()[0].0.name, "00199");
}

#[tokio::test(start_paused = true)]
async fn invalid_names_and_targets_are_refused() {
    let (cluster, [client]) = start_cluster().await;
    for name in ["", ".", "..", "a/b", "a\0"] {
        assert_eq!(get_errno(client.create(ROOT, name, 0o644).await), libc::EINVAL);
    }
    assert_eq!(get_errno(client.mkdir(ROOT, "n".repeat(256), 0o755).await), libc::ENAMETOOLONG);
    assert_eq!(get_errno(client.symlink(ROOT, "link", "t".repeat(4096), None).await), libc::ENAMETOOLONG);
    assert_eq!(get_errno(client.remove_dir("/").await), libc::EINVAL);
    client.symlink(ROOT, "link", "t".repeat(4095), None).await.unwrap();
    client.unlink(ROOT, "link").await.unwrap();
    assert_empty(&cluster, &[&client]).await;
}

#[tokio::test(start_paused = true)]
async fn paths_follow_symlinks_and_parents() {
    let (_cluster, clients) = start_cluster::<3>().await;
    let directories = join_all(clients.iter().map(|client| client.create_dir_all("a/b/c"))).await;
    let ([client, ..], directory) = (&clients, directories[0].clone().unwrap());
    assert_eq!(directories, vec![Ok(directory); 3]);
    client.symlink(directory, "up", "../..", None).await.unwrap();
    client.symlink(ROOT, "absolute", "/a/b/c/up/file", None).await.unwrap();
    client.symlink(ROOT, "loop", "loop", None).await.unwrap();
    client.write("a/file", "long contents").await.unwrap();
    client.write("absolute", "short").await.unwrap();
    assert_eq!(clients[1].read("/a/./b/../file").await.unwrap(), b"short");
    assert_eq!(get_errno(client.metadata("loop").await), libc::ELOOP);
    assert_eq!(get_errno(client.create_dir_all("a/file/child").await), libc::ENOTDIR);
}

#[tokio::test(start_paused = true)]
async fn directory_removed_elsewhere_accepts_no_entry_and_is_deleted_after_its_close() {
    let (cluster, [reader, remover]) = start_cluster().await;
    remover.create_dir_all("parent/directory").await.unwrap();
    remover.write("file", "").await.unwrap();
    let inode = reader.metadata("parent/directory").await.unwrap().inode;
    let directory = reader.open_directory(inode).await.unwrap();
    remover.set_xattr(inode, "user.a", b"1", logmerge_fs::XattrMode::Create).await.unwrap();
    remover.remove_dir("parent/directory").await.unwrap();
    remover.remove_dir("parent").await.unwrap();
    remover.commit().await.unwrap();
    remover.sweep_orphans().await.unwrap();

    assert_eq!(reader.get_attributes(inode).await.unwrap().link_count, 0);
    assert_eq!(reader.get_xattr(inode, "user.a").await.unwrap(), "1");
    assert_eq!(get_errno(directory.read_entries(0, 10).await), libc::ENOENT);
    assert_eq!(get_errno(reader.create(inode, "file", 0o644).await), libc::ENOENT);
    assert_eq!(
        get_errno(reader.rename(ROOT, "file", inode, "file", RenameMode::Replace).await),
        libc::ENOENT
    );
    // An orphan does not count as a directory that has moved.
    reader.remove_entry(ROOT, "file".as_ref(), false, Some(inode)).await.unwrap();

    drop(directory);
    reader.sweep_orphans().await.unwrap();
    assert_empty(&cluster, &[&reader]).await;
}

/// Repeats `change` and `call` concurrently, with different intervals in each round.
async fn race_with_change(change: impl AsyncFn(), call: impl AsyncFn()) {
    async fn repeat_function(function: &impl AsyncFn(), interval_milliseconds: u64) {
        for _ in 0..15 {
            tokio::time::sleep(std::time::Duration::from_millis(interval_milliseconds)).await;
            function().await;
        }
    }
    for round in 0..16 {
        tokio::join!(repeat_function(&change, 1 << (round % 4)), repeat_function(&call, round / 4));
    }
}

#[tokio::test(start_paused = true)]
async fn path_calls_find_a_directory_that_is_being_replaced() {
    let (cluster, [client, other]) = start_cluster().await;
    cluster.network().set_latency(std::time::Duration::ZERO..=std::time::Duration::from_millis(3));
    client.create_dir("name").await.unwrap();
    client.create_dir("source").await.unwrap();
    client.write("source/file", "").await.unwrap();
    let replace_directory = async || {
        other.create_dir_all("new").await.unwrap();
        let result = other.rename_path("new", "name").await.map_err(|error| error.errno());
        assert!(matches!(result, Ok(()) | Err(libc::ENOTEMPTY)), "{result:?}");
    };
    race_with_change(replace_directory, async || assert_eq!(client.read_dir("name").await, Ok(vec![]))).await;
    race_with_change(replace_directory, async || {
        client.create_dir("name/child").await.unwrap();
        client.remove_dir("name/child").await.unwrap();
    })
    .await;
    race_with_change(replace_directory, async || {
        client.create_dir_all("name/child").await.unwrap();
        client.remove_dir("name/child").await.unwrap();
    })
    .await;
    race_with_change(replace_directory, async || {
        client.write("name/file", "").await.unwrap();
        client.remove_file("name/file").await.unwrap();
    })
    .await;
    race_with_change(replace_directory, async || {
        client.rename_path("source/file", "name/file").await.unwrap();
        client.rename_path("name/file", "source/file").await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn create_path_succeeds_while_a_symlink_of_that_name_is_removed() {
    let (_cluster, [client, other]) = start_cluster().await;
    other.symlink(ROOT, "name", "target", None).await.unwrap();
    assert_eq!(get_errno(client.write("name", "").await), libc::ENOENT);
    client.write("target", "").await.unwrap();
    let create_and_remove_symlink = async || {
        other.symlink(ROOT, "new", "target", None).await.unwrap();
        other.rename_path("new", "name").await.unwrap();
        other.commit().await.unwrap();
        other.remove_file("name").await.unwrap();
    };
    race_with_change(create_and_remove_symlink, async || client.write("name", "").await.unwrap()).await;
}
