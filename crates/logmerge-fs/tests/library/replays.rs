//! What a fenced client repeats of its uncommitted operations, and what it must not repeat.

mod mapped_pages;
mod times;
mod writeback_locks;

use std::time::Duration;

use logmerge_fs::*;
use logmerge_runtime::ByteSize;
use tokio::time::sleep;

use crate::*;

const USER: Caller = Caller { id: 1, uid: 1000 };

/// `local` is `client-0`, and acts for `USER`.
struct Fixture {
    cluster: TestCluster,
    local: FileSystem,
    remote: FileSystem,
    /// Only `local` has used it.
    held_inode: InodeNumber,
}

impl Fixture {
    /// Commits `files`, whose parent directories it creates.
    async fn start(files: &[(&str, &str)]) -> Self {
        Self::start_with_settings(Settings::default(), files).await
    }

    async fn start_with_settings(settings: Settings, files: &[(&str, &str)]) -> Self {
        // No timer commits what a test leaves uncommitted.
        let cluster =
            TestCluster::start(Settings { commit_interval: Duration::from_secs(600), ..settings }).await;
        let connect = || FileSystem::connect(cluster.create_client_transport(), Options::default());
        let (local, remote) = (connect().await.unwrap().with_caller(USER), connect().await.unwrap());
        for &(path, contents) in files.iter().chain(&[("held", "")]) {
            local.create_dir_all(std::path::Path::new(path).parent().unwrap()).await.unwrap();
            local.write(path, contents).await.unwrap();
        }
        local.commit().await.unwrap();
        Self { held_inode: local.resolve_path("held").await.unwrap(), cluster, local, remote }
    }

    /// Cuts `local` off, and returns when it has been fenced for a lock that it holds.
    async fn fence_local(&self) {
        self.cluster.network().isolate_host("client-0");
        self.remote.get_attributes(self.held_inode).await.unwrap();
        assert_eq!(self.cluster.get_status().await.clients, 1);
    }

    /// Looks up `path`, which `local` has changed, so that a replay is clean only if no answer has changed.
    async fn miss_change(&self, path: &str) {
        self.read_remote(path).await;
    }

    /// Returns the refused uids once `local` has replayed.
    async fn rejoin(&self) -> Vec<(u32, RefusalReason)> {
        self.cluster.network().heal_partitions();
        self.local.get_attributes(ROOT).await.unwrap();
        assert!(self.local.fence_count() > 0, "the client was not fenced");
        self.local.list_refusals().into_iter().map(|refusal| (refusal.uid, refusal.reason)).collect()
    }

    /// The contents of `path` on `remote`, if it exists.
    async fn read_remote(&self, path: &str) -> Option<String> {
        match self.remote.read(path).await {
            Err(error) if error.errno() == libc::ENOENT => None,
            result => Some(String::from_utf8(result.unwrap()).unwrap()),
        }
    }
}

const CHANGED_ANSWER: [(u32, RefusalReason); 1] = [(USER.uid, RefusalReason::ChangedAnswer)];
const LOST_OPERATION: [(u32, RefusalReason); 1] = [(USER.uid, RefusalReason::LostOperation)];

#[tokio::test(start_paused = true)]
async fn every_kind_of_change_survives_a_fence_and_no_call_fails() {
    let old_contents = "o".repeat(400_000);
    let files =
        [("large", &old_contents[..]), ("removed", &old_contents), ("tree/file", "f"), ("replaced", "old")];
    let fixture @ Fixture { cluster, local, remote, .. } = &Fixture::start(&files).await;
    let large = local.open_path("large").await.unwrap();
    large.write_at(131_000, &[b'n'; 200]).await.unwrap();
    large.punch_hole(10, 10).await.unwrap();
    large.set_size(300_000).await.unwrap();
    local.remove_file("removed").await.unwrap();
    local.rename_path("tree", "moved").await.unwrap();
    local.write("temporary", "new").await.unwrap();
    local.rename_path("temporary", "replaced").await.unwrap();
    local.symlink(ROOT, "symlink", "replaced", None).await.unwrap();
    local.link(large.inode(), ROOT, "link").await.unwrap();
    local.set_xattr(large.inode(), "user.name", b"value", XattrMode::Create).await.unwrap();
    let (names, attributes) = (local.read_dir("").await.unwrap(), local.metadata("large").await.unwrap());
    local.metadata("").await.unwrap();

    fixture.fence_local().await;
    assert_eq!(fixture.read_remote("replaced").await.unwrap(), "old");
    let (synced, refusals) = tokio::join!(large.sync(), fixture.rejoin());
    assert_eq!((synced.map(drop), refusals), (Ok(()), Vec::new()));
    let mut expected = vec![b'o'; 300_000];
    expected[131_000..131_200].fill(b'n');
    expected[10..20].fill(0);
    assert!(remote.read("link").await.unwrap() == expected);
    assert_eq!(
        (remote.read_dir("").await.unwrap(), remote.metadata("large").await.unwrap()),
        (names, attributes)
    );
    assert_eq!(fixture.read_remote("symlink").await.unwrap(), "new");
    assert_eq!(remote.get_xattr(large.inode(), "user.name").await.unwrap(), b"value".as_slice());

    drop(large);
    for path in ["large", "link", "replaced", "symlink", "moved/file", "held"] {
        local.remove_file(path).await.unwrap();
    }
    local.remove_dir("moved").await.unwrap();
    assert_empty(cluster, &[local]).await;
}

#[tokio::test(start_paused = true)]
async fn name_whose_removal_another_client_has_seen_is_not_created_again() {
    for is_renamed in [false, true] {
        let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[]).await;
        local.write("temporary", "local").await.unwrap();
        local.write("data", "local").await.unwrap();
        match is_renamed {
            true => local.rename_path("temporary", "renamed").await.unwrap(),
            false => local.remove_file("temporary").await.unwrap(),
        }
        assert_eq!(fixture.read_remote("temporary").await, None);
        fixture.fence_local().await;
        // A replay would stop at the write of `data`.
        remote.write("data", "remote").await.unwrap();
        let refusals = fixture.rejoin().await;
        assert_eq!(fixture.read_remote("temporary").await, None, "is_renamed={is_renamed}");
        assert_eq!((refusals, fixture.read_remote("renamed").await.is_some()), (Vec::new(), is_renamed));
    }
}

#[tokio::test(start_paused = true)]
async fn marker_is_not_published_without_its_data() {
    let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[]).await;
    for path in ["first", "data", "done"] {
        local.write(path, "local").await.unwrap();
    }
    fixture.fence_local().await;
    remote.write("data", "remote").await.unwrap();
    assert_eq!(fixture.rejoin().await, LOST_OPERATION);
    assert_eq!(fixture.read_remote("first").await.unwrap(), "local");
    assert_eq!(fixture.read_remote("data").await.unwrap(), "remote");
    assert_eq!(fixture.read_remote("done").await, None);
    assert_eq!(get_errno(local.commit().await), libc::EIO);
}

/// `touch my_flag; test -e other_flag || rm my_copy` on two nodes.
#[tokio::test(start_paused = true)]
async fn flags_never_let_both_nodes_remove_their_copy() {
    for (removes_before_fence, lists_flags) in [(true, false), (false, false), (true, true)] {
        let files = [("local-copy", "data"), ("remote-copy", "data"), ("flags/other", "")];
        let fixture @ Fixture { local, remote, .. } = &Fixture::start(&files).await;
        local.write("flags/local", "").await.unwrap();
        if lists_flags {
            assert_eq!(local.read_dir("flags").await.unwrap().len(), 2);
        } else {
            assert_eq!(get_errno(local.metadata("flags/remote").await), libc::ENOENT);
        }
        if removes_before_fence {
            local.remove_file("local-copy").await.unwrap();
        }
        fixture.fence_local().await;
        remote.write("flags/remote", "").await.unwrap();
        assert_eq!(fixture.read_remote("flags/local").await, None);
        remote.remove_file("remote-copy").await.unwrap();
        let (removal, refusals) = tokio::join!(local.remove_file("local-copy"), fixture.rejoin());
        assert_eq!(refusals, if removes_before_fence { LOST_OPERATION } else { CHANGED_ANSWER });
        assert_eq!(get_errno(removal), libc::EIO);
        assert_eq!(fixture.read_remote("local-copy").await.unwrap(), "data");
    }
}

#[tokio::test(start_paused = true)]
async fn changed_answers_have_no_effect_unless_another_node_has_missed_a_change() {
    for access in ["none", "name", "inode", "listing", "time", "failover"] {
        let files = [("jobs/first/copy", "data"), ("jobs/first/other", ""), ("jobs/flag", "0")];
        let fixture @ Fixture { cluster, local, remote, .. } = &Fixture::start(&files).await;
        let copy_inode = local.resolve_path("jobs/first/copy").await.unwrap();
        local.write("jobs/first/output", "data").await.unwrap();
        local.metadata("jobs").await.unwrap();
        local.read("jobs/flag").await.unwrap();
        local.remove_file("jobs/first/copy").await.unwrap();
        fixture.fence_local().await;
        remote.create_dir("jobs/second").await.unwrap();
        remote.remove_file("jobs/flag").await.unwrap();
        remote.read("jobs/first/other").await.unwrap();
        remote.write("jobs/first/remote", "").await.unwrap();
        match access {
            "name" => fixture.miss_change("jobs/first/output").await,
            "inode" => drop(remote.get_attributes(copy_inode).await.unwrap()),
            "listing" => drop(remote.read_dir("jobs/first").await.unwrap()),
            "time" => drop(remote.metadata("jobs/first").await.unwrap()),
            "failover" => cluster.restart_node(cluster.wait_for_leader().await).await,
            _ => {}
        }
        let is_seen = access != "none";
        assert_eq!(fixture.rejoin().await, &LOST_OPERATION[..usize::from(is_seen)], "access={access}");
        assert_eq!(fixture.read_remote("jobs/first/copy").await.is_some(), is_seen, "access={access}");
    }
}

/// The other node sets its flag at once, and tests the local one at each time during the replay.
#[tokio::test(start_paused = true)]
async fn flag_that_is_missed_during_the_replay_protects_the_copy() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay_millis in (0..1000).step_by(20) {
        let fixture @ Fixture { cluster, local, remote, .. } = &Fixture::start(&[("copy", "data")]).await;
        local.write("local-flag", "").await.unwrap();
        assert_eq!(get_errno(local.metadata("remote-flag").await), libc::ENOENT);
        local.remove_file("copy").await.unwrap();
        fixture.fence_local().await;
        remote.write("remote-flag", "").await.unwrap();
        cluster.network().set_latency(Duration::from_millis(10)..=Duration::from_millis(10));
        let test_flag = async {
            while local.fence_count() == 0 {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(delay_millis)).await;
            fixture.read_remote("local-flag").await.is_some()
        };
        let (has_seen_flag, _) = tokio::join!(test_flag, fixture.rejoin());
        let has_copy = fixture.read_remote("copy").await.is_some();
        assert!(has_seen_flag || has_copy, "delay_millis={delay_millis}");
        outcomes.insert(has_copy);
    }
    assert_eq!(outcomes.len(), 2, "the delays do not span the replay (outcomes={outcomes:?})");
}

#[tokio::test(start_paused = true)]
async fn answer_counts_after_its_lock_was_released() {
    let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("copy", "data")]).await;
    remote.create_dir("flags").await.unwrap();
    local.read_dir("flags").await.unwrap();
    local.write("local-flag", "").await.unwrap();
    assert_eq!(get_errno(local.metadata("flags/remote").await), libc::ENOENT);
    remote.write("flags/remote", "").await.unwrap();
    fixture.fence_local().await;
    assert_eq!(fixture.read_remote("local-flag").await, None);
    assert_eq!(fixture.rejoin().await, CHANGED_ANSWER);
}

#[tokio::test(start_paused = true)]
async fn answer_from_before_the_first_uncommitted_change_does_not_count() {
    let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("input", "old")]).await;
    local.read("input").await.unwrap();
    local.write("output", "data").await.unwrap();
    fixture.fence_local().await;
    remote.write("input", "new").await.unwrap();
    assert_eq!(fixture.rejoin().await, []);
    assert_eq!(fixture.read_remote("output").await.unwrap(), "data");
}

#[tokio::test(start_paused = true)]
async fn cached_pages_count_as_answers_before_every_removal() {
    for (is_closed, is_changed) in [(false, true), (true, true), (false, false)] {
        let fixture @ Fixture { local, remote, .. } =
            &Fixture::start(&[("flag", "0"), ("copy", "data")]).await;
        let mapped = local.open_path("flag").await.unwrap();
        local.lock_for_kernel(mapped.inode(), LockMode::Shared, |_| ()).await.unwrap();
        local.write("local-flag", "").await.unwrap();
        local.remove_file("copy").await.unwrap();
        let _mapped = (!is_closed).then_some(mapped);
        fixture.fence_local().await;
        fixture.miss_change("local-flag").await;
        if is_changed {
            remote.write("flag", "1").await.unwrap();
        }
        assert_eq!(fixture.rejoin().await.is_empty(), !is_changed);
        assert_eq!(fixture.read_remote("copy").await.is_some(), is_changed);
    }
}

#[tokio::test(start_paused = true)]
async fn cached_pages_are_no_answer_before_their_caching_has_started() {
    for was_cached_earlier in [false, true] {
        let fixture @ Fixture { local, remote, .. } =
            &Fixture::start(&[("result", "0"), ("first", ""), ("second", "")]).await;
        let cache_result = async || {
            let file = local.open_path("result").await.unwrap();
            local.lock_for_kernel(file.inode(), LockMode::Shared, |_| ()).await.unwrap();
            file
        };
        let earlier_file = if was_cached_earlier { Some(cache_result().await) } else { None };
        local.remove_file("first").await.unwrap();
        drop(earlier_file);
        drop(cache_result().await);
        local.remove_file("second").await.unwrap();
        fixture.fence_local().await;
        fixture.miss_change("first").await;
        remote.remove_file("result").await.unwrap();
        assert_eq!(fixture.rejoin().await, LOST_OPERATION);
        assert_eq!(fixture.read_remote("first").await.is_some(), was_cached_earlier);
        assert!(fixture.read_remote("second").await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn lock_file_that_another_node_took_and_released_protects_its_update() {
    let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("counter", "0")]).await;
    local.create(ROOT, "lock", 0o644).await.unwrap();
    assert_eq!(local.read("counter").await.unwrap(), b"0");
    fixture.fence_local().await;
    remote.create(ROOT, "lock", 0o644).await.unwrap();
    remote.write("counter", "remote").await.unwrap();
    remote.remove_file("lock").await.unwrap();
    assert_eq!(fixture.rejoin().await, CHANGED_ANSWER);
    assert_eq!(get_errno(local.write("counter", "local").await), libc::EIO);
    assert_eq!(fixture.read_remote("counter").await.unwrap(), "remote");
}

#[tokio::test(start_paused = true)]
async fn copy_survives_the_remote_removal_of_its_input() {
    let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("a", "the only copy")]).await;
    let output = local.create_path("b").await.unwrap();
    output.write_at(0, &local.read("a").await.unwrap()).await.unwrap();
    fixture.fence_local().await;
    fixture.miss_change("b").await;
    remote.remove_file("a").await.unwrap();
    assert_eq!(fixture.rejoin().await, CHANGED_ANSWER);
    assert_eq!(fixture.read_remote("b").await.unwrap(), "the only copy");
}

#[tokio::test(start_paused = true)]
async fn changed_answer_stops_the_replay_before_each_kind_of_destruction() {
    for kind in ["overwrite", "truncate", "punch", "rename", "replace", "chmod"] {
        let fixture @ Fixture { local, remote, .. } =
            &Fixture::start(&[("input", "old"), ("file", "data")]).await;
        let file = local.open_path("file").await.unwrap();
        local.write("new", "new").await.unwrap();
        local.read("input").await.unwrap();
        file.write_at(4, b"+").await.unwrap();
        let permissions = AttributeChanges { permissions: Some(0), ..Default::default() };
        match kind {
            "overwrite" => file.write_at(0, b"x").await,
            "truncate" => file.set_size(1).await.map(drop),
            "punch" => file.punch_hole(1, 1).await,
            "rename" => local.rename_path("file", "other").await,
            "replace" => local.rename_path("new", "file").await,
            _ => file.set_attributes(permissions).await.map(drop),
        }
        .unwrap();
        fixture.fence_local().await;
        fixture.miss_change("new").await;
        remote.write("input", "new").await.unwrap();
        assert_eq!(fixture.rejoin().await, LOST_OPERATION, "kind={kind}");
        assert_eq!(fixture.read_remote("file").await.unwrap(), "data+", "kind={kind}");
        assert_ne!(remote.metadata("file").await.unwrap().permissions, 0);
    }
}

/// SQLite takes a journal that it finds without a lock holder for that of a crash, and rolls the database back.
#[tokio::test(start_paused = true)]
async fn journal_is_recreated_only_if_nobody_has_had_its_lock() {
    for is_taken in [false, true] {
        let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("database", "1")]).await;
        let lock = FileLock::for_whole_file(LockOwner::Posix(1), true);
        let database = local.open_path("database").await.unwrap();
        assert!(database.try_lock(lock).await.unwrap());
        local.write("journal", "1").await.unwrap();
        fixture.fence_local().await;
        if is_taken {
            let database = remote.open_path("database").await.unwrap();
            assert!(database.try_lock(lock).await.unwrap());
            database.unlock(lock).await.unwrap();
        }
        assert_eq!(fixture.rejoin().await.is_empty(), !is_taken);
        assert_eq!(fixture.read_remote("journal").await.is_some(), !is_taken);
    }
}

/// A replay could otherwise change the file inside the next holder's critical section.
#[tokio::test(start_paused = true)]
async fn change_under_a_file_lock_outlasts_a_failover_between_the_fence_and_the_rejoin() {
    let fixture @ Fixture { cluster, local, .. } = &Fixture::start(&[("database", "old")]).await;
    let database = local.open_path("database").await.unwrap();
    let lock = FileLock {
        owner: LockOwner::Posix(1),
        process_id: 1,
        first_byte: 0,
        last_byte: 9,
        is_exclusive: true,
    };
    assert!(database.try_lock(lock).await.unwrap());
    database.write_at(0, b"new").await.unwrap();
    fixture.fence_local().await;
    cluster.restart_node(cluster.wait_for_leader().await).await;
    assert_eq!(fixture.rejoin().await, []);
    assert_eq!(fixture.read_remote("database").await.unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn change_under_a_file_lock_is_committed_before_the_unlock() {
    for is_downgrade in [false, true] {
        let fixture @ Fixture { local, .. } = &Fixture::start(&[("counter", "0")]).await;
        let [shared, exclusive] =
            [false, true].map(|is_exclusive| FileLock::for_whole_file(LockOwner::Posix(1), is_exclusive));
        let counter = local.open_path("counter").await.unwrap();
        assert!(counter.try_lock(exclusive).await.unwrap());
        counter.write_at(0, b"1").await.unwrap();
        if is_downgrade { counter.try_lock(shared).await.map(drop) } else { counter.unlock(exclusive).await }
            .unwrap();
        fixture.fence_local().await;
        assert_eq!(fixture.read_remote("counter").await.unwrap(), "1");
    }
}

#[tokio::test(start_paused = true)]
async fn change_is_committed_before_a_lock_request_reports_a_conflict() {
    let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("lock", "")]).await;
    let lock = FileLock::for_whole_file(LockOwner::Flock(1), true);
    let [local_file, remote_file] =
        [local.open_path("lock").await.unwrap(), remote.open_path("lock").await.unwrap()];
    assert!(remote_file.try_lock(lock).await.unwrap());
    local.write("marker", "").await.unwrap();
    assert!(!local_file.try_lock(lock).await.unwrap());
    fixture.fence_local().await;
    assert!(fixture.read_remote("marker").await.is_some());
}

#[tokio::test(start_paused = true)]
async fn replay_outlasts_any_number_of_fences() {
    const FENCE_COUNT: u64 = 12;
    let fixture @ Fixture { cluster, local, .. } = &Fixture::start(&[]).await;
    cluster.network().set_latency(Duration::from_millis(20)..=Duration::from_millis(20));
    for index in 0..10 {
        local.write(index.to_string(), "data").await.unwrap();
    }
    fixture.fence_local().await;
    for fence_count in 1..FENCE_COUNT {
        cluster.network().heal_partitions();
        while local.fence_count() < fence_count || local.get_registration().is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.network().isolate_host("client-0");
        sleep(cluster.config().settings.lease * 20).await;
    }
    assert_eq!((fixture.rejoin().await, local.fence_count()), (Vec::new(), FENCE_COUNT));
    assert_eq!(fixture.read_remote("9").await.unwrap(), "data");
}

#[tokio::test(start_paused = true)]
async fn frozen_transaction_is_written_again() {
    let fixture @ Fixture { cluster, local, .. } = &Fixture::start(&[]).await;
    let contents = "x".repeat(200_000);
    local.read_dir("").await.unwrap();
    local.write("frozen", &contents).await.unwrap();
    local.write("renamed", "").await.unwrap();
    cluster.network().isolate_host("client-0");
    let (committed, refusals) = tokio::join!(local.commit(), async {
        sleep(Duration::from_millis(100)).await;
        local.rename_path("frozen", "renamed").await.unwrap();
        fixture.fence_local().await;
        fixture.rejoin().await
    });
    assert_eq!((committed.map(drop), refusals), (Ok(()), Vec::new()));
    assert!(fixture.read_remote("renamed").await.unwrap() == contents);
}

#[tokio::test(start_paused = true)]
async fn create_that_was_committed_without_an_answer_is_not_repeated() {
    let fixture @ Fixture { cluster, local, remote, .. } = &Fixture::start(&[]).await;
    local.write("file", "data").await.unwrap();
    for node in
        cluster.list_nodes().into_iter().filter(|node| matches!(node, logmerge_testkit::NodeId::Server(_)))
    {
        cluster.network().partition_one_way(&node.to_host(), "client-0");
    }
    let (committed, refusals) = tokio::join!(local.commit(), async {
        remote.remove_file("file").await.unwrap();
        fixture.rejoin().await
    });
    assert_eq!((committed.map(drop), refusals), (Ok(()), Vec::new()));
    assert_eq!(fixture.read_remote("file").await, None);
}

#[tokio::test(start_paused = true)]
async fn evicted_client_repeats_nothing() {
    let fixture @ Fixture { cluster, local, .. } = &Fixture::start(&[]).await;
    local.write("file", "data").await.unwrap();
    cluster.evict_clients().await;
    assert_eq!(fixture.rejoin().await, LOST_OPERATION);
    assert_eq!(fixture.read_remote("file").await, None);
}

#[tokio::test(start_paused = true)]
async fn fence_during_a_replay_repeats_each_operation_once() {
    let mut double_fence_count = 0;
    for cut_delay_millis in (0..60).step_by(5) {
        let settings = Settings { dirty_limit: ByteSize::kib(256), ..Settings::default() };
        let fixture @ Fixture { cluster, local, remote, .. } =
            &Fixture::start_with_settings(settings, &[("log", "")]).await;
        cluster.network().set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
        let log = local.open_path("log").await.unwrap();
        for index in 0..20 {
            log.append(b"x").await.unwrap();
            local.write(format!("{index}"), "data").await.unwrap();
        }
        fixture.fence_local().await;
        cluster.network().heal_partitions();
        while local.fence_count() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        // The reader makes the replay commit in parts.
        let read_log = async {
            sleep(Duration::from_millis(cut_delay_millis / 2)).await;
            remote.read("log").await.unwrap()
        };
        let cut_off = async {
            sleep(Duration::from_millis(cut_delay_millis)).await;
            cluster.network().isolate_host("client-0");
            sleep(cluster.config().settings.lease * 20).await
        };
        tokio::join!(read_log, cut_off);
        assert_eq!(fixture.rejoin().await, []);
        double_fence_count += u32::from(local.fence_count() == 2);
        assert_eq!(fixture.read_remote("log").await.unwrap(), "x".repeat(20));
        assert_eq!(remote.read_dir("").await.unwrap().len(), 22);
        log.sync().await.unwrap();
    }
    assert!(double_fence_count > 3, "double_fence_count={double_fence_count}");
}

#[tokio::test(start_paused = true)]
async fn append_is_repeated_at_the_new_end_unless_its_offset_was_returned() {
    for returns_offset in [false, true] {
        let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("log", "0")]).await;
        let log = local.open_path("log").await.unwrap();
        for (offset, data) in [(1, "a"), (2, "b")] {
            let mode = WriteMode::Append(WritePosition::EndAt(offset));
            if returns_offset {
                log.append(data.as_bytes()).await
            } else {
                log.write_bytes(data.into(), mode, false).await
            }
            .unwrap();
        }
        fixture.fence_local().await;
        remote.open_path("log").await.unwrap().append(b"R").await.unwrap();
        assert_eq!(fixture.rejoin().await, &LOST_OPERATION[..usize::from(returns_offset)]);
        assert_eq!(fixture.read_remote("log").await.unwrap(), if returns_offset { "0R" } else { "0Rab" });
    }
}

#[tokio::test(start_paused = true)]
async fn unnamed_file_outlasts_a_fence_and_its_sweep_fails_only_its_descriptor() {
    for (cut_leases, is_swept) in [(10, false), (20, true)] {
        let fixture @ Fixture { cluster, local, .. } = &Fixture::start(&[]).await;
        let (unnamed, _) = local.create_unnamed(ROOT, 0o600).await.unwrap();
        local.commit().await.unwrap();
        unnamed.write_at(0, b"data").await.unwrap();
        unnamed.read_at(0, 4).await.unwrap();
        local.write("later", "data").await.unwrap();
        fixture.fence_local().await;
        sleep(cluster.config().settings.lease * cut_leases).await;
        assert_eq!(fixture.rejoin().await, []);
        sleep(cluster.config().settings.lease * 3).await;
        let expected = if is_swept { Err(libc::EIO) } else { Ok("data".into()) };
        assert_eq!(unnamed.read_at(0, 4).await.map_err(|error| error.errno()), expected);
        assert_eq!(unnamed.sync().await.is_err(), is_swept);
        assert_eq!(fixture.read_remote("later").await.unwrap(), "data");
    }
}

#[tokio::test(start_paused = true)]
async fn unnamed_file_outlasts_a_failover_between_the_fence_and_the_rejoin() {
    let fixture @ Fixture { cluster, local, .. } = &Fixture::start(&[]).await;
    let (unnamed, _) = local.create_unnamed(ROOT, 0o600).await.unwrap();
    local.commit().await.unwrap();
    local.link(unnamed.inode(), ROOT, "linked").await.unwrap();
    fixture.fence_local().await;
    cluster.restart_node(cluster.wait_for_leader().await).await;
    cluster.wait_for_leader().await;
    sleep(cluster.config().settings.lease * 2).await;
    assert_eq!(fixture.rejoin().await, []);
    assert_eq!(fixture.read_remote("linked").await.unwrap(), "");
}

#[tokio::test(start_paused = true)]
async fn overwritten_data_counts_toward_the_dirty_limit() {
    let settings = Settings { dirty_limit: ByteSize::mib(4), ..Settings::default() };
    let Fixture { cluster, local, .. } = &Fixture::start_with_settings(settings, &[]).await;
    let (file, old_count) =
        (local.create_path("file").await.unwrap(), cluster.get_leader_state().await.commit_count());
    for _ in 0..40 {
        file.write_at(0, &vec![1; 1 << 20]).await.unwrap();
    }
    let commit_count = cluster.get_leader_state().await.commit_count() - old_count;
    assert!(commit_count >= 7, "commit_count={commit_count}");
}

#[tokio::test(start_paused = true)]
async fn reads_wait_while_the_log_is_full_and_repeated_answers_take_no_space() {
    const LOOKUP_COUNT: usize = 400_000;
    for (name_count, is_changed) in [(10, false), (LOOKUP_COUNT, false), (LOOKUP_COUNT, true)] {
        let settings = Settings { dirty_limit: ByteSize::mib(1), ..Settings::default() };
        let fixture @ Fixture { cluster, local, remote, .. } =
            &Fixture::start_with_settings(settings, &[("directory/file", "")]).await;
        let directory = local.resolve_path("directory").await.unwrap();
        local.read_dir("directory").await.unwrap();
        local.write("output", "data").await.unwrap();
        cluster.network().isolate_host("client-0");
        let mut answer_count = 0;
        while answer_count < LOOKUP_COUNT {
            let lookup = local.lookup_inode(directory, (answer_count % name_count).to_string());
            let Ok(result) = tokio::time::timeout(Duration::from_secs(1), lookup).await else { break };
            assert_eq!(get_errno(result), libc::ENOENT);
            answer_count += 1;
        }
        assert_eq!(answer_count < LOOKUP_COUNT, name_count > 10, "answer_count={answer_count}");
        fixture.fence_local().await;
        fixture.miss_change("output").await;
        if is_changed {
            remote.write(format!("directory/{}", answer_count - 1), "").await.unwrap();
        }
        assert_eq!(fixture.rejoin().await, &CHANGED_ANSWER[..usize::from(is_changed)]);
        assert_eq!(fixture.read_remote("output").await.unwrap(), "data");
    }
}

#[tokio::test(start_paused = true)]
async fn size_and_times_are_answers_unless_only_a_permission_check_has_read_them() {
    for (path, has_stat) in
        [("directory", false), ("directory", true), ("directory/file", false), ("directory/file", true)]
    {
        let fixture @ Fixture { local, remote, .. } = &Fixture::start(&[("directory/file", "")]).await;
        let attributes = local.metadata(path).await.unwrap();
        local.write("output", "data").await.unwrap();
        for _ in 0..1 + u32::from(has_stat) {
            assert!(local.get_attributes_for_walk(attributes.inode, false).await.unwrap().1.is_some());
        }
        if attributes.file_type == FileType::Directory {
            local.lookup_for_walk(attributes.inode, "file".as_ref(), false).await.unwrap();
        } else {
            local.open(attributes.inode).await.unwrap();
        }
        fixture.fence_local().await;
        fixture.miss_change("output").await;
        remote.write("directory/new", "").await.unwrap();
        remote.write("directory/file", "new").await.unwrap();
        assert_eq!(fixture.rejoin().await, &CHANGED_ANSWER[..usize::from(has_stat)], "path={path}");
    }
}

#[tokio::test(start_paused = true)]
async fn directory_keeps_its_time_unless_another_node_has_given_it_a_later_one() {
    let fixture @ Fixture { local, remote, .. } =
        &Fixture::start(&[("private/file", ""), ("shared/file", "")]).await;
    for path in ["private/first", "private/second", "shared/local"] {
        local.write(path, "").await.unwrap();
    }
    let private = local.metadata("private").await.unwrap();
    fixture.fence_local().await;
    remote.write("shared/remote", "").await.unwrap();
    let shared = remote.metadata("shared").await.unwrap();
    assert_eq!(fixture.rejoin().await, []);
    assert_eq!(remote.metadata("private").await.unwrap(), private);
    assert!(remote.metadata("shared").await.unwrap().mtime > shared.mtime);
}

#[tokio::test(start_paused = true)]
async fn time_of_a_directory_is_an_answer_although_the_replay_changes_it() {
    for (reads_first, is_changed) in [(true, true), (false, true), (true, false), (false, false)] {
        let fixture @ Fixture { local, remote, .. } =
            &Fixture::start(&[("flags/old", ""), ("copy", "data")]).await;
        local.write(if reads_first { "local" } else { "flags/local" }, "").await.unwrap();
        local.metadata("flags").await.unwrap();
        local.write("flags/later", "").await.unwrap();
        local.remove_file("copy").await.unwrap();
        fixture.fence_local().await;
        fixture.miss_change("copy").await;
        if is_changed {
            remote.write("flags/remote", "").await.unwrap();
        }
        assert_eq!(fixture.rejoin().await, &LOST_OPERATION[..usize::from(is_changed)]);
        assert_eq!(fixture.read_remote("copy").await.is_some(), is_changed, "reads_first={reads_first}");
    }
}

/// The local flag is a store through a mapping, which is written back after the test of the remote flag.
#[tokio::test(start_paused = true)]
async fn answer_between_a_store_and_its_writeback_counts_until_a_round_has_committed_that() {
    for (lists_flags, has_commit, has_round, is_changed) in
        (0..16).map(|bits| (bits & 1 != 0, bits & 2 != 0, bits & 4 != 0, bits & 8 != 0))
    {
        let files = [("mapped", "0"), ("flags/old", ""), ("copy", "data")];
        let fixture @ Fixture { local, remote, .. } = &Fixture::start(&files).await;
        let mapped = local.open_path("mapped").await.unwrap();
        mapped.allow_page_writes(MapperId(1)).await.unwrap();
        mapped.record_page_read(|| MapperId(1));
        if lists_flags {
            local.read_dir("flags").await.unwrap();
        } else {
            assert_eq!(get_errno(local.metadata("flags/remote").await), libc::ENOENT);
        }
        if has_commit {
            local.metadata("flags/old").await.unwrap();
            local.rename_path("flags/old", "flags/new").await.unwrap();
            local.commit().await.unwrap();
        }
        if has_round {
            local.run_writeback_round(async { _ = local.commit().await.unwrap() }).await;
        }
        mapped
            .write_bytes("1".into(), WriteMode::Writeback { offset: 0, fence_count: 0 }, false)
            .await
            .unwrap();
        local.remove_file("copy").await.unwrap();
        fixture.fence_local().await;
        fixture.miss_change("mapped").await;
        if is_changed {
            remote.write("flags/remote", "").await.unwrap();
        }
        let (is_outdated, refusals) = (is_changed && !has_round, fixture.rejoin().await);
        let case = format!("lists_flags={lists_flags}, has_commit={has_commit}, has_round={has_round}");
        assert_eq!(refusals, &LOST_OPERATION[..usize::from(is_outdated)], "{case}");
        assert_eq!(fixture.read_remote("copy").await.is_some(), is_outdated, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn removal_of_a_file_that_another_node_has_opened_leaves_an_orphan() {
    let contents = "o".repeat(200_000);
    let files = [("replaced", &contents[..]), ("directory/file", "old")];
    let fixture @ Fixture { cluster, local, remote, .. } = &Fixture::start(&files).await;
    let old_inode = local.resolve_path("replaced").await.unwrap();
    local.write("temporary", "new").await.unwrap();
    local.rename_path("temporary", "replaced").await.unwrap();
    local.remove_file("directory/file").await.unwrap();
    local.remove_dir("directory").await.unwrap();
    assert_eq!(get_errno(local.get_attributes(old_inode).await), libc::ESTALE);
    fixture.fence_local().await;
    let (replaced, removed) =
        (remote.open_path("replaced").await.unwrap(), remote.open_path("directory/file").await.unwrap());
    let pin = remote.pin_inode(remote.resolve_path("directory").await.unwrap()).await.unwrap();
    assert_eq!(fixture.rejoin().await, []);
    assert_eq!(fixture.read_remote("replaced").await.unwrap(), "new");
    assert!(replaced.read_at(0, 300_000).await.unwrap() == contents);
    assert_eq!(removed.read_at(0, 9).await.unwrap(), "old");
    assert_eq!(remote.get_attributes(pin.inode()).await.unwrap().link_count, 0);

    drop((replaced, removed, pin));
    for path in ["replaced", "held"] {
        remote.remove_file(path).await.unwrap();
    }
    sleep(cluster.config().settings.lease * 2).await;
    assert_empty(cluster, &[local, remote]).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_move_and_chown_reach_the_users_of_a_directory() {
    let fixture @ Fixture { cluster, local, remote, .. } = &Fixture::start(&[("directory/file", "")]).await;
    let directory = local.resolve_path("directory").await.unwrap();
    local.rename_path("directory", "moved").await.unwrap();
    local.set_attributes(directory, AttributeChanges { uid: Some(7), ..Default::default() }).await.unwrap();
    fixture.fence_local().await;
    let _use = remote.lookup_for_walk(ROOT, "directory".as_ref(), false).await.unwrap();
    assert_eq!(fixture.rejoin().await, []);
    sleep(Duration::from_secs(1)).await;
    let counters = cluster.sum_counters();
    assert_eq!((counters["client_move_requests"], counters["client_inode_changes"]), (1, 2));
}

#[tokio::test(start_paused = true)]
async fn close_during_a_cut_waits_for_the_replay() {
    let fixture @ Fixture { cluster, local, .. } = &Fixture::start(&[]).await;
    local.write("file", "data").await.unwrap();
    fixture.fence_local().await;
    let (closed, ()) = tokio::join!(local.close(), async { cluster.network().heal_partitions() });
    assert_eq!((closed, fixture.read_remote("file").await), (Ok(()), Some("data".into())));
}
