//! Administrators create, read and delete snapshots during the faults.
//!
//! 1. The first read of a snapshot makes an `image`. Every later read, through an empty cache, must equal it.
//! 2. The image's objects of the history workload join the history, as reads that lasted as long as the creation.
//! 3. Its `series` must be one consistent cut from that time (`oracle`).
//! 4. After the faults, `fsck` checks each snapshot. Then the stores are filled, every file is removed, and the snapshots are
//!    deleted one by one.

mod image;
mod oracle;
mod series;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use logmerge_admin::AdminClient;
use logmerge_check::fsck::{FsckOptions, check_snapshot};
use logmerge_check::history::ThreadId;
use logmerge_check::workload::{Recorder, SnapshotRecorder, WorkloadOptions, WorkloadThread};
use logmerge_format::QuotaId;
use logmerge_fs::{CHUNK_BYTES, FileSystem, SnapshotCache};
use logmerge_rpc::messages::{LimitChange, SnapshotInfo, SnapshotSchedule, SnapshotTree};
use logmerge_rpc::{Role, ServerClient, Transport};
use logmerge_runtime::ByteSize;
use logmerge_testkit::TestCluster;
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use tokio::time::sleep;

use self::image::{Image, ImageBackend};
use self::series::{PROJECT_DIRECTORY, SeriesWorkload};
use crate::checks::wait_until_settled;
use crate::clients::WORKLOAD_DIRECTORY;
use crate::options::{can_fill_stores, choose_value};
use crate::{History, LEASE, Random, Simulation, assert_fsck_clean, connect_client, remove_contents};

/// Of one administrator.
const MAX_KEPT_COUNT: usize = 3;
/// The reserve of a snapshot then exceeds what nearly full stores have free.
const BALLAST_SYMLINK_COUNT: usize = 300;
const SCHEDULE_NAME: &str = "scheduled";
/// Above the ids of the client processes.
const FIRST_READER_PROCESS_ID: u64 = 1 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone)]
struct CreatedSnapshot {
    info: SnapshotInfo,
    creation_times: Range<u64>,
    image: Option<Arc<Image>>,
    is_deleted: bool,
}

pub(crate) struct SnapshotWorkload {
    history: History,
    series: SeriesWorkload,
    has_schedule: bool,
    can_fill_stores: bool,
    /// By name.
    snapshots: Mutex<BTreeMap<String, CreatedSnapshot>>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
}

fn connect_admin(cluster: &TestCluster) -> (AdminClient, Transport) {
    let transport = cluster.create_transport("snapshot-checks", Role::Admin);
    (AdminClient::new(transport.clone(), REQUEST_TIMEOUT), transport)
}

/// With the smallest window, a worker needs 100 leases for each MiB of items.
fn can_merge_large_tree(cluster: &TestCluster) -> bool {
    cluster.config().settings.merge_window_size > ByteSize::kib(1)
}

impl SnapshotWorkload {
    /// Creates a project with a quota and, in some seeds, a larger main tree and a schedule.
    pub async fn prepare(Simulation { cluster, history, .. }: &Simulation, random: &mut Random) -> Self {
        let ((admin, transport), client) = (connect_admin(cluster), connect_client(cluster).await);
        let directory = client.create_dir(PROJECT_DIRECTORY).await.expect("create the project's directory");
        let project_id =
            client.create_project(&ServerClient::new(transport), directory).await.expect("create a project");
        if cluster.config().stores[0].capacity == ByteSize::mib(40) && can_merge_large_tree(cluster) {
            create_symlinks(&client, "/ballast", BALLAST_SYMLINK_COUNT).await.expect("create symlinks");
            client.commit().await.expect("commit");
            cluster.merge_and_wait().await;
        }
        client.close().await.expect("close");
        let limit = LimitChange {
            bytes: Some(choose_value(random, &[50_000, 300_000, 1 << 30])),
            inodes: Some(choose_value(random, &[8, 30, 1 << 20])),
        };
        admin.change_limit(QuotaId::Project(project_id), limit).await.expect("set a quota");
        let has_schedule = random.random_bool(0.25);
        if has_schedule {
            let interval = Duration::from_secs(random.random_range(1..=3));
            let schedule = SnapshotSchedule { interval, keep_count: random.random_range(1..=3) };
            admin.set_snapshot_schedule(SCHEDULE_NAME, Some(schedule)).await.expect("set a schedule");
        }
        Self {
            history: history.clone(),
            series: SeriesWorkload::new(history.clone()),
            has_schedule,
            can_fill_stores: can_fill_stores(cluster.config()),
            snapshots: Mutex::default(),
            counts: Mutex::default(),
        }
    }

    pub async fn write_series(&self, client: &FileSystem, client_name: &str) -> logmerge_fs::Result<()> {
        self.series.write_series(client, client_name).await
    }

    fn increment_count(&self, name: &'static str) {
        *self.counts.lock().entry(name).or_default() += 1;
    }

    pub fn get_counts(&self) -> BTreeMap<String, u64> {
        let mut counts = self.counts.lock().clone();
        counts.insert("quota_refusals", *self.series.quota_refusal_count.lock());
        counts.into_iter().map(|(name, count)| (format!("snapshots.{name}"), count)).collect()
    }

    fn list_kept_names(&self, name_prefix: &str) -> Vec<String> {
        let snapshots = self.snapshots.lock();
        let kept =
            snapshots.iter().filter(|(name, snapshot)| name.starts_with(name_prefix) && !snapshot.is_deleted);
        kept.map(|(name, _)| name.clone()).collect()
    }

    fn update_snapshot<T>(&self, name: &str, update: impl FnOnce(&mut CreatedSnapshot) -> T) -> T {
        update(self.snapshots.lock().get_mut(name).expect("the snapshot has been created"))
    }

    async fn create_snapshot(&self, admin: &AdminClient, name: String) {
        let start_time = self.history.get_time();
        match admin.create_snapshot(&name).await {
            Ok(info) => {
                let creation_times = start_time..self.history.get_time();
                tracing::info!(?info, ?creation_times, "created a snapshot");
                self.increment_count(if info.missing_client_count > 0 {
                    "created_incomplete"
                } else {
                    "created"
                });
                self.snapshots
                    .lock()
                    .insert(name, CreatedSnapshot { info, creation_times, image: None, is_deleted: false });
            }
            Err(error) => {
                let lacks_space =
                    self.can_fill_stores && format!("{error:#}").contains("no space for a snapshot");
                assert!(lacks_space, "create failed without a cause (name={name}): {error:#}");
                assert!(
                    find_snapshot(admin, &name).await.is_none(),
                    "a refused snapshot exists (name={name})"
                );
                self.increment_count("refused");
            }
        }
    }

    /// Does nothing if the snapshot is pending.
    async fn read_snapshot(&self, admin: &AdminClient, transport: &Transport, name: &str) {
        let info =
            find_snapshot(admin, name).await.unwrap_or_else(|| panic!("a snapshot is lost (name={name})"));
        let expected = self.update_snapshot(name, |snapshot| snapshot.clone());
        assert_eq!((info.id, &info.missing_clients), (expected.info.id, &expected.info.missing_clients));
        let SnapshotTree::Merged(root) = info.tree else {
            return assert!(expected.image.is_none(), "a snapshot is pending again (name={name})");
        };
        let result = Image::read_snapshot(&SnapshotCache::new(transport.clone()).open_snapshot(root)).await;
        let image = result.unwrap_or_else(|error| panic!("read of a snapshot failed (name={name}): {error}"));
        match expected.image {
            Some(expected) => {
                assert_eq!(image.find_difference(&expected), None, "a snapshot has changed (name={name})");
                self.increment_count("repeated_reads");
            }
            None => self.update_snapshot(name, |snapshot| snapshot.image = Some(Arc::new(image))),
        }
    }

    async fn delete_snapshot(&self, admin: &AdminClient, name: &str) {
        let info = admin.delete_snapshot(name).await.expect("delete a snapshot");
        self.increment_count(if info.tree == SnapshotTree::Pending { "deleted_pending" } else { "deleted" });
        self.update_snapshot(name, |snapshot| snapshot.is_deleted = true);
        assert!(find_snapshot(admin, name).await.is_none(), "a deleted snapshot exists (name={name})");
    }

    /// The names of this administrator's snapshots start with `name_prefix`.
    pub async fn run_administrator(
        self: Arc<Self>,
        transport: Transport,
        name_prefix: String,
        mut random: Random,
        is_stopped: Arc<AtomicBool>,
    ) {
        let admin = AdminClient::new(transport.clone(), REQUEST_TIMEOUT);
        let max_pause = LEASE / choose_value(&mut random, &[1, 3, 10]);
        for step_number in 0.. {
            sleep(random.random_range(Duration::ZERO..max_pause)).await;
            if is_stopped.load(Ordering::Relaxed) {
                return;
            }
            let names = self.list_kept_names(&name_prefix);
            match names.choose(&mut random) {
                Some(name) if names.len() == MAX_KEPT_COUNT || random.random_bool(0.3) => {
                    self.read_snapshot(&admin, &transport, name).await;
                    // A snapshot that is deleted unread is not checked.
                    let is_read = self.update_snapshot(name, |snapshot| snapshot.image.is_some());
                    if random.random_bool(if is_read { 0.6 } else { 0.2 }) {
                        self.delete_snapshot(&admin, name).await;
                    }
                }
                _ => self.create_snapshot(&admin, format!("{name_prefix}-{step_number}")).await,
            }
        }
    }

    async fn read_kept_snapshots(&self, admin: &AdminClient, transport: &Transport) {
        for name in self.list_kept_names("") {
            self.read_snapshot(admin, transport, &name).await;
        }
    }

    /// Checks the contents of every snapshot that was read or still exists. Call it after the workloads, and before the
    /// history's check.
    pub async fn check_contents(&self, cluster: &TestCluster) {
        let (admin, transport) = connect_admin(cluster);
        if self.has_schedule {
            admin.set_snapshot_schedule(SCHEDULE_NAME, None).await.expect("remove the schedule");
        }
        for snapshot in admin.list_snapshots().await.expect("list snapshots").snapshots {
            // The schedule may have been about to delete it.
            admin.wait_for_snapshot(snapshot.id).await.ok();
        }
        self.read_kept_snapshots(&admin, &transport).await;
        let client = connect_client(cluster).await;
        self.series.read_final_states(&client).await.expect("read the series");
        client.close().await.expect("close");

        let snapshots = self.snapshots.lock().clone();
        for (process_id, snapshot) in (FIRST_READER_PROCESS_ID..).zip(snapshots.into_values()) {
            let CreatedSnapshot { info, creation_times, image: Some(image), .. } = snapshot else { continue };
            let missing_clients = Vec::from_iter(info.missing_clients.into_iter().map(|client| client.name));
            let states = self.series.list_states(&image);
            let result =
                oracle::check_cut(&self.series.series.lock(), &states, &creation_times, &missing_clients);
            result.unwrap_or_else(|violation| panic!("{violation} (snapshot={})", info.name));
            let backend = ImageBackend { image: Image::clone(&image), root: WORKLOAD_DIRECTORY.into() };
            let recorder = SnapshotRecorder::new(Arc::new(self.history.clone()), process_id, creation_times);
            let thread_id = ThreadId { process_id, thread_index: 0, uid: 0 };
            let mut thread = WorkloadThread::new(
                Box::new(backend),
                Arc::new(recorder),
                thread_id,
                WorkloadOptions::default(),
            );
            assert!(thread.read_all_objects(0, 1).await, "read of an image failed (snapshot={})", info.name);
            self.increment_count("checked");
        }
    }

    /// Leaves no file and no snapshot. All clients must be closed or dead.
    pub async fn check_deletion(&self, cluster: &TestCluster, random: &mut Random) {
        let (admin, transport) = connect_admin(cluster);
        wait_until_settled(cluster).await;
        assert_fsck_clean(cluster).await;
        for SnapshotInfo { name, .. } in admin.list_snapshots().await.expect("list snapshots").snapshots {
            let report = check_snapshot(transport.clone(), &name, &FsckOptions::default(), &|_| {})
                .await
                .expect("fsck");
            assert!(report.is_clean(), "fsck found problems (snapshot={name}):\n{report}");
        }
        let client = connect_client(cluster).await;
        if self.can_fill_stores {
            let mut results = vec![write_large_file(&client).await];
            if can_merge_large_tree(cluster) {
                results.push(create_symlinks(&client, "/last-symlinks", usize::MAX).await);
            }
            for result in results {
                let error = result.expect_err("the stores are small");
                assert_eq!(error.errno(), libc::ENOSPC, "{error}");
            }
            self.increment_count("filled");
        }
        remove_contents(&client, Path::new("/")).await.expect("remove every file");
        client.close().await.expect("close");
        cluster.merge_and_wait().await;
        loop {
            let list = admin.list_snapshots().await.expect("list snapshots");
            if list.is_reclaiming {
                sleep(LEASE / 10).await;
                continue;
            }
            let Some(SnapshotInfo { name, schedule_name, .. }) = list.snapshots.choose(random) else {
                return assert_eq!((list.retained_bytes, list.reserved_bytes), (0, 0), "space remains");
            };
            assert_fsck_clean(cluster).await;
            if schedule_name.is_some() {
                admin.delete_snapshot(name).await.expect("delete a scheduled snapshot");
                self.increment_count("scheduled");
            } else {
                self.read_snapshot(&admin, &transport, name).await;
                self.delete_snapshot(&admin, name).await;
            }
        }
    }
}

async fn find_snapshot(admin: &AdminClient, name: &str) -> Option<SnapshotInfo> {
    let snapshots = admin.list_snapshots().await.expect("list snapshots").snapshots;
    snapshots.into_iter().find(|snapshot| snapshot.name == name)
}

/// Takes space in the main tree, whatever the `inline_data_limit`.
async fn create_symlinks(
    client: &FileSystem,
    directory: &str,
    symlink_count: usize,
) -> logmerge_fs::Result<()> {
    let directory = client.create_dir(directory).await?;
    for index in 0..symlink_count {
        // Random, since nodes may be compressed.
        let target = Alphanumeric.sample_string(&mut Random::seed_from_u64(index as u64), 4000);
        client.symlink(directory, index.to_string(), target, None).await?;
    }
    Ok(())
}

/// Writes until a call fails, and at most the capacity of five small stores.
async fn write_large_file(client: &FileSystem) -> logmerge_fs::Result<()> {
    let file = client.create_path("/last-filler").await?;
    for _ in 0..(200 << 20) / CHUNK_BYTES {
        file.append(&[1; CHUNK_BYTES]).await?;
    }
    Ok(())
}
