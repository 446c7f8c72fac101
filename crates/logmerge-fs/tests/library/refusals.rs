use std::time::Duration;

use logmerge_fs::*;

use crate::fences::fence_first_client;
use crate::*;

const USER: Caller = Caller { id: 1, uid: 1000 };
const OTHER_USER: Caller = Caller { id: 2, uid: 2000 };
const LOST_LOCK: Refusal = Refusal { uid: USER.uid, reason: RefusalReason::LostLock };

fn create_lock(owner: u64, first_byte: u64, is_exclusive: bool) -> FileLock {
    FileLock {
        owner: LockOwner::Posix(owner),
        process_id: 7,
        first_byte,
        last_byte: first_byte + 9,
        is_exclusive,
    }
}

/// Returns a handle of `USER` that holds `locks`, and a handle of that file on `other`.
async fn lock_file(client: &FileSystem, other: &FileSystem, locks: &[FileLock]) -> [File; 2] {
    other.write("file", "old").await.unwrap();
    let remote = other.open_path("file").await.unwrap();
    let file = client.with_caller(USER).open_path("file").await.unwrap();
    for lock in locks {
        assert!(file.try_lock(*lock).await.unwrap());
    }
    [file, remote]
}

/// Fences `client-0`, runs `remote_calls`, and waits for the rejoin.
async fn run_during_fence(
    cluster: &TestCluster,
    client: &FileSystem,
    remote_calls: impl Future<Output = ()>,
) {
    cluster.network().isolate_host("client-0");
    cluster.wait_for_status(|status| status.clients == 1).await;
    remote_calls.await;
    cluster.network().heal_partitions();
    client.get_attributes(ROOT).await.unwrap();
}

/// Makes `USER` lose the copy `output` of `input`, whose name another client takes.
async fn lose_output(cluster: &TestCluster, client: &FileSystem, other: &FileSystem) {
    client.write("input", "contents").await.unwrap();
    client.create_dir("directory").await.unwrap();
    client.commit().await.unwrap();
    client.with_caller(USER).write("output", "contents").await.unwrap();
    cluster.network().isolate_host("client-0");
    other.create_dir("output").await.unwrap();
    fence_first_client(cluster, client, other).await;
}

#[tokio::test(start_paused = true)]
async fn uid_that_lost_an_operation_changes_nothing_until_it_is_resumed() {
    let (cluster, [client, other]) = start_cluster().await;
    lose_output(&cluster, &client, &other).await;
    // Neither another caller id, nor a reported loss, nor time ends the refusal.
    let user = client.with_caller(Caller { id: 3, ..USER });
    assert_eq!(get_errno(user.commit().await), libc::EIO);
    user.commit().await.unwrap();
    tokio::time::sleep(Duration::from_secs(3600)).await;
    let input = user.open_path("input").await.unwrap();
    let mode_change = AttributeChanges { permissions: Some(0o600), ..Default::default() };
    let errnos = [
        get_errno(user.remove_file("input").await),
        get_errno(user.remove_dir("directory").await),
        get_errno(user.rename_path("input", "renamed").await),
        get_errno(user.link(input.inode(), ROOT, "link").await),
        get_errno(user.create_path("done").await),
        get_errno(user.create_unnamed(ROOT, 0o644).await),
        get_errno(user.set_attributes(input.inode(), mode_change).await),
        get_errno(user.set_xattr(input.inode(), "user.name", b"value", XattrMode::Create).await),
        get_errno(input.write_at(0, b"x").await),
        get_errno(input.append(b"x").await),
        get_errno(input.set_size(0).await),
        get_errno(input.punch_hole(0, 1).await),
        get_errno(input.allow_page_writes(MapperId(1)).await),
    ];
    assert_eq!(errnos, [libc::EIO; 13]);
    assert_eq!(user.read("input").await.unwrap(), b"contents");

    let other_user = client.with_caller(OTHER_USER);
    other_user.write("unrelated", "contents").await.unwrap();
    other_user.commit().await.unwrap();
    other_user.resume();
    assert_eq!(get_errno(other_user.resume_uid(USER.uid)), libc::EPERM);
    assert_eq!(get_errno(user.remove_file("input").await), libc::EIO);

    user.resume();
    user.remove_file("input").await.unwrap();
    client.with_caller(Caller { id: 4, ..USER }).commit().await.unwrap();
    assert_eq!(get_errno(client.with_caller(USER).commit().await), libc::EIO);
}

#[tokio::test(start_paused = true)]
async fn refusal_is_in_the_status_and_the_metrics_through_a_failover_until_root_ends_it() {
    let (cluster, [client, other]) = start_cluster().await;
    lose_output(&cluster, &client, &other).await;
    let [Refusal { uid, reason }] = client.list_refusals()[..] else { panic!("expected one refusal") };
    let has_metric = || {
        let line = format!("logmerge_refused_uids{{uid=\"1000\",reason=\"{reason}\"}} 1");
        client.environment().metrics.encode_text().contains(&line)
    };
    assert!(uid == USER.uid && has_metric());
    cluster.network().isolate_host(&cluster.wait_for_leader().await.to_host());
    let status = cluster.wait_for_status(|status| !status.refusals.is_empty()).await;
    assert_eq!((status.refusals[0].uid, status.refusals[0].reason), (uid, reason));

    client.resume();
    cluster.wait_for_status(|status| status.refusals.is_empty()).await;
    assert!(client.list_refusals().is_empty() && !has_metric());
}

#[tokio::test(start_paused = true)]
async fn lock_that_no_other_client_took_survives_fences() {
    let (cluster, [client, other]) = start_cluster().await;
    let [file, remote] =
        lock_file(&client, &other, &[create_lock(1, 0, true), create_lock(1, 20, false)]).await;
    for fence_count in [1, 2] {
        let lock_compatibly = async {
            assert!(remote.try_lock(create_lock(1, 10, true)).await.unwrap());
            assert!(remote.try_lock(create_lock(1, 20, false)).await.unwrap());
        };
        run_during_fence(&cluster, &client, lock_compatibly).await;
        assert_eq!((client.fence_count(), client.list_refusals()), (fence_count, vec![]));
        assert!(!remote.try_lock(create_lock(1, 0, false)).await.unwrap());
        file.write_at(0, b"new").await.unwrap();
        file.sync().await.unwrap();
    }
    file.unlock(create_lock(1, 0, true)).await.unwrap();
    assert!(remote.try_lock(create_lock(1, 0, true)).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn lock_that_was_taken_and_released_is_lost_and_refuses_its_uid_until_it_is_unlocked() {
    let (cluster, [client, other]) = start_cluster().await;
    let (lost, intact) = (create_lock(1, 0, true), create_lock(1, 20, true));
    let [file, remote] = lock_file(&client, &other, &[lost, intact]).await;
    let lock_and_unlock = async {
        assert!(remote.try_lock(create_lock(1, 5, false)).await.unwrap());
        remote.unlock_all().await.unwrap();
    };
    run_during_fence(&cluster, &client, lock_and_unlock).await;
    let (user, other_user) = (client.with_caller(USER), client.with_caller(OTHER_USER));
    client.resume();
    assert_eq!(get_errno(file.unlock(intact).await), libc::EIO);
    assert_eq!(get_errno(file.unlock(FileLock { last_byte: 8, ..lost }).await), libc::EIO);
    assert_eq!(client.list_refusals(), [LOST_LOCK]);
    assert_eq!(get_errno(user.write("journal", "contents").await), libc::EIO);
    assert_eq!(get_errno(other_user.read("file").await), libc::EIO);
    assert_eq!(get_errno(other_user.write("file", "new").await), libc::EIO);
    other_user.write("unrelated", "contents").await.unwrap();
    assert!(remote.try_lock(intact).await.unwrap());

    assert_eq!(get_errno(file.unlock(lost).await), libc::EIO);
    user.write("journal", "contents").await.unwrap();
    assert_eq!(other_user.read("file").await.unwrap(), b"old");
}

#[tokio::test(start_paused = true)]
async fn lock_that_root_has_lost_refuses_every_uid_until_it_is_closed() {
    let (cluster, [client, other]) = start_cluster().await;
    let (lock, [_, remote]) = (create_lock(1, 0, true), lock_file(&client, &other, &[]).await);
    let file = client.open_path("file").await.unwrap();
    assert!(file.try_lock(lock).await.unwrap());
    run_during_fence(&cluster, &client, async { assert!(remote.try_lock(lock).await.unwrap()) }).await;
    assert_eq!(get_errno(client.with_caller(USER).write("output", "data").await), libc::EIO);
    drop(file);
    client.with_caller(USER).write("output", "data").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lock_that_was_reported_as_free_is_lost_until_its_file_is_closed() {
    let (cluster, [client, other]) = start_cluster().await;
    let lock = create_lock(1, 0, true);
    let [file, remote] = lock_file(&client, &other, &[lock]).await;
    run_during_fence(&cluster, &client, async { assert_eq!(remote.test_lock(lock).await, Ok(None)) }).await;
    assert_eq!(client.list_refusals(), [LOST_LOCK]);
    drop(file);
    assert_eq!(client.list_refusals(), []);
}

#[tokio::test(start_paused = true)]
async fn new_leader_refuses_the_reclaim_of_a_lock_that_was_taken() {
    let (cluster, [client, other]) = start_cluster().await;
    let lock = create_lock(1, 0, true);
    let [_file, remote] = lock_file(&client, &other, &[lock]).await;
    let lock_and_fail_over = async {
        assert!(remote.try_lock(lock).await.unwrap());
        remote.unlock_all().await.unwrap();
        cluster.network().isolate_host(&cluster.wait_for_leader().await.to_host());
        remote.test_lock(create_lock(1, 20, true)).await.unwrap();
    };
    run_during_fence(&cluster, &client, lock_and_fail_over).await;
    assert_eq!(client.list_refusals(), [LOST_LOCK]);
}

#[tokio::test(start_paused = true)]
async fn failover_before_or_after_a_fence_ends_only_the_locks_that_were_taken() {
    for is_fenced_first in [true, false] {
        let (cluster, [client, other]) = start_cluster().await;
        let [early, late, intact] = [0, 20, 40].map(|first_byte| create_lock(1, first_byte, true));
        let [file, remote] = lock_file(&client, &other, &[early, late, intact]).await;
        let lock_and_unlock = async |lock| {
            remote.lock(lock, std::future::pending()).await.unwrap();
            remote.unlock_all().await.unwrap();
        };
        let fail_over = async || cluster.restart_node(cluster.wait_for_leader().await).await;
        cluster.network().isolate_host("client-0");
        if !is_fenced_first {
            fail_over().await;
        }
        lock_and_unlock(early).await;
        fail_over().await;
        lock_and_unlock(late).await;
        lock_and_unlock(create_lock(1, 60, true)).await;
        fail_over().await;
        run_during_fence(&cluster, &client, async {}).await;

        let is_held = async |lock| remote.test_lock(lock).await.unwrap().is_some();
        assert_eq!([is_held(early).await, is_held(late).await, is_held(intact).await], [false, false, true]);
        for lost in [early, late] {
            assert_eq!(client.list_refusals(), [LOST_LOCK], "is_fenced_first={is_fenced_first}");
            assert_eq!(get_errno(file.unlock(lost).await), libc::EIO);
        }
        assert_eq!(client.list_refusals(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn unlock_during_a_fence_is_not_undone_by_the_reclaim() {
    let (cluster, [client, other]) = start_cluster().await;
    let lock = create_lock(1, 0, true);
    let [file, remote] = lock_file(&client, &other, &[lock]).await;
    let (_, result) = tokio::join!(biased; run_during_fence(&cluster, &client, async {}), file.unlock(lock));
    assert_eq!((result, client.fence_count()), (Ok(()), 1));
    assert!(remote.try_lock(lock).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn file_that_a_refused_uid_can_map_gets_no_pages_and_no_writeback() {
    let (cluster, [client, other]) = start_cluster().await;
    let lock = create_lock(1, 0, true);
    let [_file, remote] = lock_file(&client, &other, &[lock]).await;
    other.write("mapped", "old").await.unwrap();
    let mapped = client.with_caller(USER).open_path("mapped").await.unwrap();
    mapped.allow_page_writes(MapperId(1)).await.unwrap();
    run_during_fence(&cluster, &client, async { assert!(remote.try_lock(lock).await.unwrap()) }).await;

    let other_handle = client.with_caller(OTHER_USER).open_path("mapped").await.unwrap();
    assert_eq!(get_errno(other_handle.read_pages(0, 3, LockMode::Shared).await), libc::EIO);
    let mode = WriteMode::Writeback { offset: 0, fence_count: 1 };
    assert_eq!(get_errno(other_handle.write_bytes("new".into(), mode, false).await), libc::EIO);
    assert_eq!(other_handle.read_at(0, 3).await.unwrap(), "old");
    drop(mapped);
    assert_eq!(other_handle.read_pages(0, 3, LockMode::Shared).await.unwrap(), ["old"]);
}
