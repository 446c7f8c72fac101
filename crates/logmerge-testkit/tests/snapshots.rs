//! What a snapshot has, its schedule and its space, also when clients and leaders fail.

use std::collections::BTreeMap;
use std::time::Duration;

use logmerge_admin::AdminClient;
use logmerge_check::fsck::{FsckOptions, check_cluster};
use logmerge_format::Version;
use logmerge_fs::{FileSystem, InodeNumber, Options, SnapshotCache};
use logmerge_rpc::messages::{
    MAX_SCHEDULE_COUNT, ServerRequest, ServerResponse, SnapshotInfo, SnapshotList, SnapshotRequest,
    SnapshotResponse, SnapshotSchedule, SnapshotTree,
};
use logmerge_rpc::{Role, ServerClient};
use logmerge_runtime::{ByteSize, Settings};
use logmerge_testkit::{ClusterOptions, TestCluster};
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::time::{Instant, sleep, timeout};

const LEASE: Duration = Duration::from_secs(10);
const MINUTE: Duration = Duration::from_secs(60);
/// Too large to be inline.
const BLOCK_FILE_BYTES: usize = 100_000;

/// The contents of the root directory's files, by name.
type Files = BTreeMap<String, Vec<u8>>;

struct Fixture {
    cluster: TestCluster,
    admin: AdminClient,
    /// `client-0`.
    client: FileSystem,
}

async fn connect_client(cluster: &TestCluster, name: &str) -> FileSystem {
    FileSystem::connect(cluster.create_client_transport(), Options::for_mount(name)).await.unwrap()
}

/// Returns incompressible bytes.
fn generate_contents(seed: u64, length: usize) -> Vec<u8> {
    Xoshiro256PlusPlus::seed_from_u64(seed).random_iter().take(length).collect()
}

fn list_missing_names(snapshot: &SnapshotInfo) -> Vec<&str> {
    snapshot.missing_clients.iter().map(|client| client.name.as_str()).collect()
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_options(ClusterOptions::default()).await
    }

    async fn start_with_capacity(store_capacity: ByteSize) -> Self {
        Self::start_with_options(ClusterOptions { store_capacity, ..ClusterOptions::default() }).await
    }

    async fn start_with_options(options: ClusterOptions) -> Self {
        let cluster = TestCluster::start_with_options(options).await;
        let admin = AdminClient::new(cluster.create_transport("admin", Role::Admin), MINUTE);
        Self { admin, client: connect_client(&cluster, "first").await, cluster }
    }

    async fn read_snapshot(&self, snapshot: &SnapshotInfo) -> Files {
        let root = timeout(MINUTE, self.admin.wait_for_snapshot(snapshot.id)).await.unwrap().unwrap();
        let reader =
            SnapshotCache::new(self.cluster.create_transport("reader", Role::Client)).open_snapshot(root);
        let mut files = Files::new();
        for entry in reader.list_entries(InodeNumber::ROOT, None, usize::MAX).await.unwrap() {
            let contents = reader.read_at(entry.inode, 0, 1 << 20).await.unwrap();
            files.insert(entry.name.into_string().unwrap(), contents);
        }
        files
    }

    async fn write_files(&self, prefix: &str, file_count: u64, length: usize) -> Files {
        let mut files = Files::new();
        for index in 0..file_count {
            let (name, contents) = (format!("{prefix}-{index}"), generate_contents(index, length));
            self.client.write(&name, &contents).await.unwrap();
            files.insert(name, contents);
        }
        files
    }

    async fn remove_files(&self, names: impl Iterator<Item = &String>) {
        for name in names {
            self.client.remove_file(name).await.unwrap();
        }
        self.client.commit().await.unwrap();
        self.cluster.merge_and_wait().await;
    }

    /// Returns the number of files that were written before `ENOSPC`.
    async fn fill_file_system(&self, prefix: &str) -> usize {
        let contents = generate_contents(0, BLOCK_FILE_BYTES);
        for index in 0.. {
            if let Err(error) = self.client.write(format!("{prefix}-{index}"), &contents).await {
                assert_eq!(error.errno(), libc::ENOSPC);
                return index;
            }
        }
        unreachable!("the capacity is finite")
    }

    /// Takes the headroom that `fill_file_system` leaves for items.
    async fn fill_with_inline_data(&self) {
        for index in 0.. {
            if let Err(error) =
                self.client.write(format!("inline-{index}"), generate_contents(index, 2000)).await
            {
                return assert_eq!(error.errno(), libc::ENOSPC);
            }
        }
    }

    async fn wait_for_list(&self, condition: impl Fn(&SnapshotList) -> bool) -> SnapshotList {
        let deadline = Instant::now() + 10 * MINUTE;
        loop {
            let list = self.admin.list_snapshots().await.unwrap();
            if condition(&list) {
                return list;
            }
            assert!(Instant::now() < deadline, "{list:?}");
            sleep(LEASE / 20).await;
        }
    }

    async fn restart_leader(&self) {
        let leader = self.cluster.wait_for_leader().await;
        self.cluster.kill_node(leader);
        self.cluster.wait_for_leader().await;
        self.cluster.start_node(leader).await;
        self.cluster.wait_until_healthy().await;
    }

    async fn assert_consistent(&self) {
        let transport = self.cluster.create_transport("fsck", Role::Admin);
        let report = check_cluster(transport, &FsckOptions::default(), &|_| {}).await.unwrap();
        assert!(report.is_clean(), "{report}");
    }
}

#[tokio::test(start_paused = true)]
async fn snapshots_keep_uncommitted_files_and_their_deletion_returns_all_space() {
    let fixture = Fixture::start().await;
    let empty_bytes = fixture.cluster.merge_and_wait().await.space.used_bytes;
    // The three cuts are pending together, so one round would take them all.
    fixture.admin.set_merge_paused(true).await.unwrap();
    let (mut files, mut snapshots) = (Files::new(), Vec::new());
    for name in ["a", "b", "c"] {
        files.extend(fixture.write_files(name, 10, BLOCK_FILE_BYTES).await);
        let (removed_name, _) = files.pop_first().unwrap();
        fixture.client.remove_file(removed_name).await.unwrap();
        let snapshot = fixture.admin.create_snapshot(name).await.unwrap();
        assert_eq!((snapshot.tree, snapshot.missing_client_count), (SnapshotTree::Pending, 0));
        snapshots.push((snapshot, files.clone()));
    }
    fixture.admin.set_merge_paused(false).await.unwrap();
    fixture.remove_files(files.keys()).await;

    for index in [1, 1, 0] {
        fixture.assert_consistent().await;
        for (snapshot, expected) in &snapshots {
            assert!(fixture.read_snapshot(snapshot).await == *expected, "{snapshot:?}");
        }
        let used_bytes = fixture.cluster.merge_and_wait().await.space.used_bytes;
        let deleted = fixture.admin.delete_snapshot(&snapshots.remove(index).0.name).await.unwrap();
        assert!(deleted.retained_bytes > 9 * BLOCK_FILE_BYTES as u64);
        fixture.wait_for_list(|list| !list.is_reclaiming).await;
        assert_eq!(
            fixture.cluster.merge_and_wait().await.space.used_bytes,
            used_bytes - deleted.exclusive_bytes
        );
    }
    assert_eq!(fixture.admin.list_snapshots().await.unwrap(), SnapshotList::default());
    assert!(fixture.cluster.get_status().await.space.used_bytes < empty_bytes + 1000);
}

#[tokio::test(start_paused = true)]
async fn snapshot_has_every_intent_record_that_one_of_its_commits_has_read() {
    let fixture = Fixture::start().await;
    let (writer, copier) = (&fixture.client, connect_client(&fixture.cluster, "copier").await);
    let (source, copy) =
        (writer.create_path("source").await.unwrap(), copier.create_path("copy").await.unwrap());
    let write_counter = async {
        for counter in 0u64.. {
            source.write_at(0, &counter.to_be_bytes()).await.unwrap();
            writer.sync().await.unwrap();
            sleep(Duration::from_millis(5)).await;
        }
    };
    let copy_counter = async {
        let source = copier.open_path("source").await.unwrap();
        loop {
            copy.write_at(0, &source.read_at(0, 8).await.unwrap()).await.unwrap();
            copier.commit().await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let check_snapshots = async {
        for index in 0..5 {
            sleep(LEASE / 20).await;
            assert!(fixture.cluster.get_leader_state().await.has_open_intent_logs());
            let snapshot = fixture.admin.create_snapshot(&index.to_string()).await.unwrap();
            let files = fixture.read_snapshot(&snapshot).await;
            assert!(files["copy"] <= files["source"] && !files["copy"].is_empty(), "{files:?}");
        }
    };
    tokio::select! {
        biased;
        () = check_snapshots => {}
        _ = futures::future::join(write_counter, copy_counter) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn creation_names_a_silent_client_until_it_rejoins_but_no_closed_one() {
    let fixture = Fixture::start().await;
    let silent = connect_client(&fixture.cluster, "silent").await;
    silent.write("committed", "1").await.unwrap();
    silent.commit().await.unwrap();
    silent.write("uncommitted", "2").await.unwrap();
    fixture.cluster.network().isolate_host("client-1");
    let late_clients = fixture.admin.commit_all_clients().await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(late_clients.iter().map(|client| client.name.as_str())), ["silent"]);

    let closing = connect_client(&fixture.cluster, "closing").await;
    let (first, result) = tokio::join!(fixture.admin.create_snapshot("first"), closing.close());
    result.unwrap();
    for snapshot in [first.unwrap(), fixture.admin.create_snapshot("second").await.unwrap()] {
        assert_eq!(list_missing_names(&snapshot), ["silent"]);
        assert_eq!(Vec::from_iter(fixture.read_snapshot(&snapshot).await.into_keys()), ["committed"]);
    }
    fixture.cluster.network().heal_partitions();
    fixture.cluster.wait_for_status(|status| status.clients == 2).await;
    let snapshot = fixture.admin.create_snapshot("third").await.unwrap();
    assert_eq!((snapshot.missing_client_count, fixture.read_snapshot(&snapshot).await.len()), (0, 2));
}

#[tokio::test(start_paused = true)]
async fn client_that_is_cut_off_from_the_stores_is_fenced_and_named() {
    let fixture = Fixture::start().await;
    sleep(2 * LEASE).await;
    fixture.client.write("file", "1").await.unwrap();
    for index in 0..3 {
        fixture.cluster.network().partition_hosts("client-0", &format!("store-{index}"));
    }
    assert_eq!(list_missing_names(&fixture.admin.create_snapshot("name").await.unwrap()), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn failover_during_a_creation_or_a_deletion_takes_effect_once() {
    let fixture = Fixture::start().await;
    for delay_millis in (0..32).step_by(4) {
        let fail_leader = || async {
            sleep(Duration::from_millis(delay_millis)).await;
            fixture.restart_leader().await;
        };
        let files = fixture.write_files("file", 3, BLOCK_FILE_BYTES).await;
        let (snapshot, ()) = tokio::join!(fixture.admin.create_snapshot("name"), fail_leader());
        fixture.remove_files(files.keys()).await;
        assert!(fixture.read_snapshot(&snapshot.unwrap()).await == files, "delay_millis={delay_millis}");
        let (result, ()) = tokio::join!(fixture.admin.delete_snapshot("name"), fail_leader());
        result.unwrap();
        fixture.wait_for_list(|list| *list == SnapshotList::default()).await;
    }
    fixture.assert_consistent().await;
}

#[tokio::test(start_paused = true)]
async fn next_leader_answers_a_repeated_creation_with_the_same_snapshot() {
    let fixture = Fixture::start().await;
    for _ in 0..2 {
        let request = ServerRequest::Snapshot(SnapshotRequest::Create { name: "name".to_owned(), nonce: 1 });
        let response = loop {
            match fixture.cluster.call_leader(request.clone()).await {
                ServerResponse::Snapshot(SnapshotResponse::InProgress) => {}
                response => break response,
            }
        };
        let is_first = matches!(&response, ServerResponse::Snapshot(SnapshotResponse::Created(snapshot)) if snapshot.id.0 == 1);
        assert!(is_first, "{response:?}");
        fixture.restart_leader().await;
    }
}

#[tokio::test(start_paused = true)]
async fn schedule_keeps_its_newest_snapshots_across_a_failover() {
    let fixture = Fixture::start().await;
    fixture.admin.create_snapshot("manual").await.unwrap();
    let schedule = SnapshotSchedule { interval: MINUTE, keep_count: 3 };
    fixture.admin.set_snapshot_schedule("minutely", Some(schedule)).await.unwrap();
    for index in 0..7 {
        fixture.write_files("file", index, 100).await;
        if index == 4 {
            fixture.restart_leader().await;
        }
        sleep(MINUTE).await;
    }
    let list = fixture.wait_for_list(|list| list.snapshots.len() == 4).await;
    let [manual, scheduled @ ..] = &list.snapshots[..] else { unreachable!() };
    assert_eq!(manual.name, "manual");
    let get_minute = |snapshot: &SnapshotInfo| snapshot.creation_time / MINUTE.as_nanos() as u64;
    assert!(scheduled.windows(2).all(|pair| get_minute(&pair[0]) + 1 == get_minute(&pair[1])), "{list:?}");
    assert_eq!(scheduled[0].name.len(), "minutely-2027-01-10T124300Z".len());
    assert!(fixture.read_snapshot(&scheduled[2]).await.len() >= 5);

    fixture.admin.set_snapshot_schedule("minutely", None).await.unwrap();
    sleep(3 * MINUTE).await;
    let list = fixture.admin.list_snapshots().await.unwrap();
    assert_eq!((list.snapshots.len(), list.schedules.len()), (4, 0));
}

#[tokio::test(start_paused = true)]
async fn schedule_adds_no_merge_round() {
    let mut round_counts = Vec::new();
    for schedule in [None, Some(SnapshotSchedule { interval: Duration::from_secs(25), keep_count: 2 })] {
        let fixture = Fixture::start().await;
        if schedule.is_some() {
            fixture.admin.set_snapshot_schedule("name", schedule).await.unwrap();
        }
        for index in 0..225 {
            fixture.client.write(index.to_string(), "1").await.unwrap();
            fixture.client.commit().await.unwrap();
            sleep(LEASE / 20).await;
        }
        round_counts.push(fixture.cluster.get_status().await.merge.progress.retired_rounds);
    }
    assert!(round_counts[1] <= round_counts[0] + 1 && round_counts[0] > 10, "round_counts={round_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn full_file_system_rewrites_every_leaf_of_a_snapshot() {
    let fixture = Fixture::start_with_capacity(ByteSize::mib(128)).await;
    // The inline data makes the tree larger than the merge reserve.
    let files = fixture.write_files("small", 15_000, 2000).await;
    fixture.client.commit().await.unwrap();
    let tree_bytes = fixture.cluster.merge_and_wait().await.main_tree.bytes;
    assert!(tree_bytes > 28 << 20, "tree_bytes={tree_bytes}");
    let snapshot = fixture.admin.create_snapshot("name").await.unwrap();
    assert!(fixture.admin.list_snapshots().await.unwrap().reserved_bytes >= tree_bytes);
    fixture.fill_file_system("large").await;

    // No leaf becomes empty, and no delta can hold so many removals.
    let names = Vec::from_iter((0..files.len()).step_by(4).map(|index| format!("small-{index}")));
    fixture.remove_files(names.iter()).await;
    let list = fixture.admin.list_snapshots().await.unwrap();
    assert!(list.retained_bytes > tree_bytes * 3 / 4, "tree_bytes={tree_bytes}, list={list:?}");
    assert!(fixture.read_snapshot(&snapshot).await == files);
    fixture.assert_consistent().await;
    let error = fixture.admin.create_snapshot("other").await.unwrap_err();
    assert!(error.to_string().contains("no space for a snapshot"), "{error}");

    fixture.admin.delete_snapshot("name").await.unwrap();
    fixture.wait_for_list(|list| *list == SnapshotList::default()).await;
    assert!((fixture.fill_file_system("later").await * BLOCK_FILE_BYTES) as u64 > tree_bytes * 3 / 4);
}

#[tokio::test(start_paused = true)]
async fn schedule_reports_a_tree_that_does_not_fit_twice_and_resumes_with_space() {
    let fixture = Fixture::start_with_capacity(ByteSize::mib(96)).await;
    let files = fixture.write_files("small", 20_000, 2000).await;
    fixture.client.commit().await.unwrap();
    let available_bytes = fixture.cluster.merge_and_wait().await.space.available_bytes;
    assert!(available_bytes > 10 << 20, "available_bytes={available_bytes}");
    let schedule = SnapshotSchedule { interval: 60 * MINUTE, keep_count: 1 };
    fixture.admin.set_snapshot_schedule("hourly", Some(schedule)).await.unwrap();
    let list = fixture.wait_for_list(|list| list.schedules[0].last_error.is_some()).await;
    assert!(list.schedules[0].last_error.as_ref().unwrap().contains("no space"), "{list:?}");
    assert_eq!((list.snapshots.len(), list.reserved_bytes), (0, 0));
    fixture.remove_files(files.keys()).await;
    fixture.wait_for_list(|list| list.snapshots.len() == 1 && list.schedules[0].last_error.is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn schedules_keep_their_ready_snapshots_and_add_one_pending_while_merging_is_paused() {
    let fixture = Fixture::start().await;
    for name in ["first", "second"] {
        let schedule = SnapshotSchedule { interval: MINUTE, keep_count: 1 };
        fixture.admin.set_snapshot_schedule(name, Some(schedule)).await.unwrap();
    }
    let count_pending = |list: &SnapshotList| {
        list.snapshots.iter().filter(|other| other.tree == SnapshotTree::Pending).count()
    };
    let ready_list =
        fixture.wait_for_list(|list| list.snapshots.len() == 2 && count_pending(list) == 0).await;
    fixture.admin.set_merge_paused(true).await.unwrap();
    for index in 0..4 {
        fixture.write_files("file", index + 1, 100).await;
        sleep(MINUTE).await;
    }
    let list = fixture.admin.list_snapshots().await.unwrap();
    assert!(list.snapshots.starts_with(&ready_list.snapshots), "{list:?}");
    assert_eq!((list.snapshots.len(), count_pending(&list)), (3, 1));
    assert!(
        list.schedules.iter().all(|status| status.last_error.as_ref().unwrap().contains("still pending"))
    );

    fixture.admin.set_merge_paused(false).await.unwrap();
    let is_current = |list: &SnapshotList| {
        list.snapshots.len() == 2
            && count_pending(list) == 0
            && list.schedules.iter().all(|status| status.last_error.is_none())
    };
    for snapshot in fixture.wait_for_list(is_current).await.snapshots {
        assert_eq!(fixture.read_snapshot(&snapshot).await.len(), 4);
    }
}

#[tokio::test(start_paused = true)]
async fn schedule_returns_the_space_of_removed_files_on_a_full_file_system() {
    let fixture = Fixture::start_with_capacity(ByteSize::mib(64)).await;
    let schedule = SnapshotSchedule { interval: MINUTE, keep_count: 3 };
    fixture.admin.set_snapshot_schedule("minutely", Some(schedule)).await.unwrap();
    let file_count = fixture.fill_file_system("large").await;
    fixture.fill_with_inline_data().await;
    sleep(4 * MINUTE).await;
    let names = Vec::from_iter((0..file_count).map(|index| format!("large-{index}")));
    fixture.remove_files(names.iter()).await;
    let list = fixture.admin.list_snapshots().await.unwrap();
    assert!(file_count > 200 && list.retained_bytes as usize >= file_count * BLOCK_FILE_BYTES, "{list:?}");
    let list = fixture.wait_for_list(|list| list.retained_bytes < 1 << 20).await;
    assert!(list.snapshots.len() >= 3, "{list:?}");
    assert!(fixture.fill_file_system("later").await > file_count * 3 / 4);
}

#[tokio::test(start_paused = true)]
async fn truncations_and_hole_punches_add_data_only_while_it_fits() {
    const FILE_COUNT: u64 = 100;
    let fixture = Fixture::start_with_capacity(ByteSize::mib(96)).await;
    let get_used_bytes = async || {
        fixture.client.commit().await.unwrap();
        fixture.cluster.merge_and_wait().await.space.used_bytes
    };
    let mut files = Files::new();
    for prefix in ["truncated", "punched", "prefixed"] {
        files.extend(fixture.write_files(prefix, FILE_COUNT, BLOCK_FILE_BYTES).await);
    }
    get_used_bytes().await;
    for (name, contents) in files.iter_mut().filter(|(name, _)| name.starts_with("prefixed")) {
        fixture.client.open_path(name).await.unwrap().write_at(0, &[1; 100]).await.unwrap();
        contents[..100].fill(1);
    }
    fixture.client.write("spare", generate_contents(0, BLOCK_FILE_BYTES)).await.unwrap();
    let initial_bytes = get_used_bytes().await;
    fixture.client.open_path("spare").await.unwrap().set_size(10_000).await.unwrap();
    assert!(get_used_bytes().await < initial_bytes - 80_000, "a truncation has not rewritten its chunk");

    fixture.admin.create_snapshot("name").await.unwrap();
    fixture.fill_file_system("large").await;
    fixture.fill_with_inline_data().await;
    let (full_bytes, start_time) = (get_used_bytes().await, Instant::now());
    for (name, contents) in &mut files {
        let file = fixture.client.open_path(name).await.unwrap();
        let hole = match name.split_once('-').unwrap().0 {
            "truncated" => {
                file.set_size(40_000).await.unwrap();
                contents.truncate(40_000);
                continue;
            }
            "punched" => 20_000..80_000,
            _ => 100..4000,
        };
        file.punch_hole(hole.start as u64, hole.len() as u64).await.unwrap();
        contents[hole].fill(0);
    }
    assert!(start_time.elapsed() < 3 * LEASE, "elapsed={:?}", start_time.elapsed());
    let used_bytes = get_used_bytes().await;
    assert!(used_bytes < full_bytes + 200_000, "used_bytes={used_bytes}, full_bytes={full_bytes}");
    for (name, contents) in &files {
        assert!(fixture.client.read(name).await.unwrap() == *contents, "name={name}");
    }

    // Each further hole in one chunk adds two extents.
    let (file, mut hole_count) = (fixture.client.open_path("truncated-0").await.unwrap(), 0);
    let error = loop {
        match file.punch_hole(1 + 2 * hole_count, 1).await {
            Ok(()) => hole_count += 1,
            Err(error) => break error,
        }
    };
    assert_eq!((error.errno(), hole_count), (libc::ENOSPC, 31));
    file.punch_hole(0, 39_000).await.unwrap();
    fixture.assert_consistent().await;
}

#[tokio::test(start_paused = true)]
async fn schedules_together_keep_fewer_snapshots_than_the_limit() {
    let fixture = Fixture::start().await;
    for (name, keep_count, is_valid) in
        [("a", 1000, true), ("b", 24, false), ("b", 23, true), ("a", 999, true)]
    {
        let result = fixture
            .admin
            .set_snapshot_schedule(name, Some(SnapshotSchedule { interval: MINUTE, keep_count }))
            .await;
        assert_eq!(result.is_ok(), is_valid, "name={name}, keep_count={keep_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_requests_change_nothing() {
    let fixture = Fixture::start().await;
    let (admin, cluster) = (&fixture.admin, &fixture.cluster);
    let snapshot = admin.create_snapshot("name").await.unwrap();
    admin.wait_for_snapshot(snapshot.id).await.unwrap();
    let list = admin.list_snapshots().await.unwrap();
    let create_schedule = |millis, keep_count| SnapshotRequest::SetSchedule {
        name: "name".to_owned(),
        schedule: Some(SnapshotSchedule { interval: Duration::from_millis(millis), keep_count }),
    };
    let names = ["name", "", ".", "..", "a/b", "a\0", "-a", "é", &"a".repeat(129)].map(str::to_owned);
    let creations = (0..).zip(names).map(|(nonce, name)| SnapshotRequest::Create { name, nonce });
    let schedules = [(0, 1), (1500, 1), (u64::MAX / 1000 * 1000, 1), (1000, 0), (1000, 1024)];
    for request in creations.chain(schedules.map(|(millis, keep_count)| create_schedule(millis, keep_count)))
    {
        assert!(
            cluster.try_call_leader(ServerRequest::Snapshot(request.clone())).await.is_err(),
            "{request:?}"
        );
    }
    assert!(
        admin.delete_snapshot("other").await.is_err()
            && admin.set_snapshot_schedule("other", None).await.is_err()
    );
    let client = ServerClient::new(cluster.create_client_transport());
    client.call(ServerRequest::GetClusterMap).await.unwrap();
    client.call(ServerRequest::Snapshot(SnapshotRequest::List)).await.unwrap();
    assert!(client.call(ServerRequest::Snapshot(SnapshotRequest::Delete(snapshot.id))).await.is_err());
    assert_eq!(admin.list_snapshots().await.unwrap(), list);

    for index in 0..=MAX_SCHEDULE_COUNT {
        let schedule = SnapshotSchedule { interval: MINUTE, keep_count: 1 };
        let result = admin.set_snapshot_schedule(&index.to_string(), Some(schedule)).await;
        assert_eq!(result.is_ok(), index < MAX_SCHEDULE_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn version_4_refuses_snapshots_until_the_upgrade() {
    let settings = Settings { max_version: Version(4), ..Settings::default() };
    let fixture = Fixture::start_with_options(ClusterOptions { settings, ..ClusterOptions::default() }).await;
    let files = fixture.write_files("file", 3, BLOCK_FILE_BYTES).await;
    fixture.client.close().await.unwrap();
    let tree_bytes = fixture.cluster.merge_and_wait().await.main_tree.bytes;
    let error = fixture.admin.create_snapshot("name").await.unwrap_err();
    assert!(error.to_string().contains("logmerge upgrade finalize"), "{error}");
    assert_eq!(fixture.admin.commit_all_clients().await.unwrap(), None);

    fixture.cluster.override_settings(Settings::default);
    for node in fixture.cluster.list_nodes() {
        fixture.cluster.restart_node(node).await;
        fixture.cluster.wait_until_healthy().await;
    }
    sleep(3 * LEASE).await;
    fixture.cluster.finalize_upgrade().await.unwrap();
    let snapshot = fixture.admin.create_snapshot("name").await.unwrap();
    assert!(fixture.admin.list_snapshots().await.unwrap().reserved_bytes > tree_bytes);
    assert!(fixture.read_snapshot(&snapshot).await == files);
}
