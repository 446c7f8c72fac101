use std::time::Duration;

use logmerge_fs::*;
use logmerge_runtime::Clock;

use crate::*;

#[tokio::test(start_paused = true)]
async fn directory_time_follows_entries_and_can_be_backdated() {
    let (cluster, [first, second]) = start_cluster().await;
    let created = first.mkdir(ROOT, "directory", 0o755).await.unwrap();
    let (_, file) = second.create(created.inode, "file", 0o644).await.unwrap();
    let changed = first.get_attributes(created.inode).await.unwrap();
    assert!(file.mtime > created.mtime);
    assert_eq!((changed.mtime, changed.ctime), (file.mtime, file.mtime));

    let past = Timestamp { seconds: -5, nanoseconds: 7 };
    let changes = AttributeChanges { mtime: Some(TimeChange::At(past)), ..Default::default() };
    first.set_attributes(created.inode, changes).await.unwrap();
    first.commit().await.unwrap();
    cluster.merge_and_wait().await;
    let backdated = second.metadata("directory").await.unwrap();
    assert_eq!(backdated.mtime, past);
    assert!(backdated.ctime > changed.ctime);

    second.unlink(created.inode, "file").await.unwrap();
    assert!(first.metadata("directory").await.unwrap().mtime > backdated.ctime);
}

#[tokio::test(start_paused = true)]
async fn derived_file_is_newer_despite_clock_skew() {
    let (cluster, [producer, consumer]) = start_cluster().await;
    consumer.write("output", "").await.unwrap();
    cluster.network().get_clock("client-0").jump_wall_time(2_000_000_000);
    producer.write("input", "reads").await.unwrap();
    consumer.write("output", consumer.read("input").await.unwrap()).await.unwrap();
    assert!(
        consumer.metadata("output").await.unwrap().mtime > consumer.metadata("input").await.unwrap().mtime
    );
}

#[tokio::test(start_paused = true)]
async fn clock_that_is_years_ahead_moves_file_times_by_a_minute_and_they_recover() {
    let (cluster, [skewed, other]) = start_cluster().await;
    let measure_lead_seconds = async || {
        other.write("file", "contents").await.unwrap();
        let wall_time = Timestamp::from(cluster.network().get_clock("client-1").get_wall_time_nanos());
        other.metadata("file").await.unwrap().mtime.seconds - wall_time.seconds
    };
    cluster.network().get_clock("client-0").jump_wall_time(315_360_000_000_000_000);
    skewed.write("file", "skewed").await.unwrap();
    skewed.close().await.unwrap();
    let first_lead = measure_lead_seconds().await;
    assert!((60..=70).contains(&first_lead), "first_lead={first_lead}");
    tokio::time::sleep(Duration::from_secs(80)).await;
    let second_lead = measure_lead_seconds().await;
    assert!((9..=11).contains(&(first_lead - second_lead)), "second_lead={second_lead}");
    tokio::time::sleep(Duration::from_secs(500)).await;
    assert_eq!(measure_lead_seconds().await, 0);
}

#[tokio::test(start_paused = true)]
async fn setgid_and_sticky_directories_apply_to_children() {
    let (_cluster, [client]) = start_cluster().await;
    let build_options =
        |permissions, uid, gid| CreateOptions { permissions, umask: 0, owner: Some(Owner { uid, gid }) };
    let parent = client.mkdir(ROOT, "project", build_options(0o3777, 1, 50)).await.unwrap().inode;
    let child = client.mkdir(parent, "child", build_options(0o755, 2, 2)).await.unwrap();
    assert_eq!((child.uid, child.gid, child.permissions), (2, 50, 0o2755));

    let other_user = client.with_caller(Caller { id: 0, uid: 3 });
    assert_eq!(get_errno(other_user.rmdir(parent, "child").await), libc::EPERM);
    assert_eq!(get_errno(other_user.rename_path("project/child", "moved").await), libc::EPERM);
    client.with_caller(Caller { id: 0, uid: 2 }).rmdir(parent, "child").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn write_removes_capabilities_and_setid_bits() {
    let (_cluster, [client]) = start_cluster().await;
    let (file, _) = client.create(ROOT, "program", 0o6755).await.unwrap();
    for name in ["security.capability", "user.kept"] {
        client.set_xattr(file.inode(), name, b"value", XattrMode::Create).await.unwrap();
    }
    file.write_bytes("x".into(), WriteMode::Direct(WritePosition::End), true).await.unwrap();
    assert_eq!(client.get_attributes(file.inode()).await.unwrap().permissions, 0o755);
    assert_eq!(client.list_xattrs(file.inode()).await.unwrap(), ["user.kept"]);
}

#[tokio::test(start_paused = true)]
async fn xattr_limits_give_errno_and_keep_existing_values() {
    let (cluster, [client, reader]) = start_cluster().await;
    let inode = client.create_dir("directory").await.unwrap();
    let set_xattr =
        async |name: &str, length, mode| client.set_xattr(inode, name, &vec![7; length], mode).await;
    for index in 0..MAX_XATTR_COUNT {
        let length = if index < 16 { 1 << 16 } else { 0 };
        set_xattr(&format!("user.{index}"), length, XattrMode::Create).await.unwrap();
    }
    let long_name = format!("user.{}", "n".repeat(251));
    for (name, length, mode, errno) in [
        ("user.extra", 0, XattrMode::Create, libc::ENOSPC),
        ("user.16", 1, XattrMode::Replace, libc::ENOSPC),
        ("user.0", (1 << 16) + 1, XattrMode::Replace, libc::E2BIG),
        ("user.0", 1, XattrMode::Create, libc::EEXIST),
        ("user.absent", 1, XattrMode::Replace, libc::ENODATA),
        ("system.nfs4_acl", 1, XattrMode::Create, libc::EOPNOTSUPP),
        ("system.posix_acl_access", 12, XattrMode::Create, libc::EINVAL),
        (&long_name, 1, XattrMode::Create, libc::ERANGE),
    ] {
        assert_eq!(get_errno(set_xattr(name, length, mode).await), errno, "name={name}");
    }
    assert_eq!(reader.get_xattr(inode, "user.0").await.unwrap(), vec![7; 1 << 16]);
    reader.remove_dir("directory").await.unwrap();
    assert_empty(&cluster, &[&client, &reader]).await;
}

#[tokio::test(start_paused = true)]
async fn acl_item_without_its_inode_flag_is_not_listed() {
    let (cluster, [client]) = start_cluster().await;
    let (inode, name) =
        (client.create(ROOT, "file", 0o644).await.unwrap().1.inode, AclKind::Access.xattr_name());
    let options = logmerge_client::ClientOptions {
        name: "test".into(),
        backlog_policy: logmerge_client::BacklogPolicy::Block,
    };
    let item_client =
        logmerge_client::Client::connect(cluster.create_client_transport(), options).await.unwrap();
    let key = logmerge_format::Key::for_xattr(inode, name.as_bytes());
    item_client.run(|operation| Ok::<_, Error>(operation.put(key.clone(), Bytes::new())?)).await.unwrap();

    client.set_xattr(inode, "user.name", b"value", XattrMode::Create).await.unwrap();
    assert_eq!(get_errno(client.get_xattr(inode, name).await), libc::ENODATA);
    assert_eq!(client.list_xattrs(inode).await.unwrap(), ["user.name"]);
}

#[tokio::test(start_paused = true)]
async fn committed_change_is_found_without_a_lock() {
    let (cluster, [writer, reader]) = start_cluster().await;
    let moved = writer.create_dir("old").await.unwrap();
    let (kept, removed) =
        (writer.create_dir("kept").await.unwrap(), writer.create_dir("removed").await.unwrap());
    writer.commit().await.unwrap();
    writer.rename_path("old", "new").await.unwrap();
    writer.rmdir(ROOT, "removed").await.unwrap();
    writer.commit().await.unwrap();
    cluster.network().isolate_host("client-0");
    let revocation_count = cluster.sum_counters()["lock_revocations"];
    for (inode, uid, name, expected) in [
        (moved, 0, "old", true),
        (moved, 0, "new", false),
        (kept, 0, "kept", false),
        (kept, 1, "kept", true),
        (removed, 0, "removed", false),
    ] {
        let (owner, location) = (logmerge_fs::Owner { uid, gid: 0 }, (ROOT, name.as_ref()));
        assert_eq!(
            reader.has_committed_change(inode, Some(owner), Some(location)).await,
            Ok(expected),
            "name={name}, uid={uid}"
        );
    }
    assert_eq!(cluster.sum_counters()["lock_revocations"], revocation_count);
}
