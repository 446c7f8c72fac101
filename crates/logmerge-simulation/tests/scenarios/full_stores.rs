//! Random sequences of calls, snapshots, schedules and merge pauses on a full file system.
//!
//! Invariants: no store is ever full, the merge reserve is free whenever everything is merged, and no removal fails.

use logmerge_admin::AdminClient;
use logmerge_fs::CHUNK_BYTES;
use logmerge_rpc::messages::SnapshotSchedule;
use logmerge_runtime::simulated::list_test_seeds;
use logmerge_simulation::connect_client;
use logmerge_testkit::NodeId;
use tokio::time::{sleep, timeout};

use super::*;

const STORE_CAPACITY: ByteSize = ByteSize::mib(80);
/// That of every capacity up to 200 MiB, if one parent's leaves are smaller.
const MERGE_RESERVE_BYTES: u64 = 16 << 20;
const STEP_COUNT: usize = 16;
/// Their inline data makes the main tree six times as large as the delete reserve.
const SMALL_FILE_COUNT: usize = 3000;
const SMALL_FILE_BYTES: usize = 4000;
const LARGE_FILE_COUNT: usize = 120;

struct Workload<'a> {
    cluster: &'a TestCluster,
    client: FileSystem,
    admin: AdminClient,
    random: Random,
    small_names: Vec<String>,
    large_names: Vec<String>,
    name_count: u64,
    is_merge_paused: bool,
}

impl Workload<'_> {
    fn create_name(&mut self) -> String {
        self.name_count += 1;
        self.name_count.to_string()
    }

    /// Stops at `ENOSPC`. Returns the names of the complete files.
    async fn write_files(&mut self, max_count: usize, length_bytes: usize) -> Vec<String> {
        let mut names = Vec::new();
        while names.len() < max_count {
            let name = self.create_name();
            if let Err(error) =
                self.client.write(&name, generate_contents(self.name_count, length_bytes)).await
            {
                assert_eq!(error.errno(), libc::ENOSPC, "{error}");
                break;
            }
            names.push(name);
        }
        names
    }

    async fn fill_file_system(&mut self) {
        let names = self.write_files(SMALL_FILE_COUNT - self.small_names.len(), SMALL_FILE_BYTES).await;
        self.small_names.extend(names);
        let names = self.write_files(usize::MAX, CHUNK_BYTES).await;
        self.large_names.extend(names);
    }

    async fn set_merge_paused(&mut self, is_paused: bool) {
        self.is_merge_paused = is_paused;
        self.cluster.set_merge_paused(is_paused).await;
    }

    /// A removal may wait for merging, so that is resumed if `removal` takes long.
    async fn run_removal(&mut self, removal: impl Future<Output = logmerge_fs::Result<()>>) {
        let mut removal = std::pin::pin!(removal);
        match timeout(LEASE * 5, &mut removal).await {
            Ok(result) => result.unwrap(),
            Err(_) => {
                self.set_merge_paused(false).await;
                removal.await.unwrap()
            }
        }
    }

    async fn remove_files(&mut self, names: Vec<String>) {
        let client = self.client.clone();
        for name in names {
            self.run_removal(client.remove_file(name)).await;
        }
    }

    /// Removes too many files of each leaf for a delta, and too few to free it.
    async fn remove_small_files(&mut self) {
        let names = self.small_names.extract_if(.., |_| self.random.random_ratio(1, 3)).collect();
        self.remove_files(names).await;
    }

    async fn remove_large_files(&mut self) {
        let names = self.large_names.extract_if(.., |_| self.random.random_ratio(1, 4)).collect();
        self.remove_files(names).await;
    }

    /// Each call keeps under half of a block. Newer files may be in no snapshot, and the space that they free would hide a growth.
    async fn shrink_oldest_files(&mut self) {
        for name in Vec::from_iter(self.large_names.iter().take(LARGE_FILE_COUNT).cloned()) {
            let file = self.client.open_path(name).await.unwrap();
            let size_bytes = file.get_size().await.unwrap();
            if self.random.random() {
                self.run_removal(async { file.set_size(size_bytes * 2 / 5).await.map(drop) }).await;
            } else if size_bytes > 1 {
                self.run_removal(file.punch_hole(0, size_bytes * 3 / 5)).await;
            }
        }
    }

    async fn create_snapshots(&mut self, count: usize) {
        for _ in 0..count {
            let name = self.create_name();
            if let Err(error) = self.admin.create_snapshot(&name).await {
                assert!(error.to_string().contains("no space for a snapshot"), "{error:#}");
            }
        }
    }

    async fn delete_oldest_snapshot(&self) {
        let snapshots = self.admin.list_snapshots().await.unwrap().snapshots;
        if let Some(snapshot) = snapshots.iter().find(|snapshot| snapshot.schedule_name.is_none()) {
            self.admin.delete_snapshot(&snapshot.name).await.unwrap();
        }
    }

    async fn assert_merge_reserve_free(&mut self) {
        self.set_merge_paused(false).await;
        self.client.commit().await.unwrap();
        self.cluster.merge_and_wait().await;
        let state = self.cluster.get_leader_state().await;
        // Any removal may make a merge copy a node that a snapshot shares.
        let claimed_bytes = state.get_used_bytes() + state.get_shared_tree_bytes();
        assert!(
            claimed_bytes + MERGE_RESERVE_BYTES <= state.get_capacity_bytes(),
            "claimed_bytes={claimed_bytes}"
        );
    }

    async fn run_step(&mut self) {
        match self.random.random_range(0..12) {
            0 | 1 => self.fill_file_system().await,
            2 | 3 => self.remove_small_files().await,
            4 | 5 => self.shrink_oldest_files().await,
            11 => self.remove_large_files().await,
            6 => self.create_snapshots(1).await,
            7 => self.create_snapshots(2).await,
            8 => self.delete_oldest_snapshot().await,
            9 => self.set_merge_paused(!self.is_merge_paused).await,
            10 if self.random.random() => {
                let schedule =
                    SnapshotSchedule { interval: LEASE * 2, keep_count: self.random.random_range(1..4) };
                self.admin.set_snapshot_schedule("scheduled", Some(schedule)).await.unwrap();
            }
            _ => sleep(LEASE * 2).await,
        }
        if !self.is_merge_paused {
            self.assert_merge_reserve_free().await;
        }
    }

    async fn run_steps(mut self) {
        self.small_names = self.write_files(SMALL_FILE_COUNT, SMALL_FILE_BYTES).await;
        self.large_names = self.write_files(LARGE_FILE_COUNT, CHUNK_BYTES).await;
        self.assert_merge_reserve_free().await;
        let is_paused = self.random.random();
        self.set_merge_paused(is_paused).await;
        self.client.write("uncut", "").await.unwrap();
        self.create_snapshots(2).await;
        self.delete_oldest_snapshot().await;
        self.fill_file_system().await;
        for _ in 0..STEP_COUNT {
            self.run_step().await;
        }
        self.assert_merge_reserve_free().await;
        self.client.close().await.unwrap();
        if !self.admin.list_snapshots().await.unwrap().schedules.is_empty() {
            self.admin.set_snapshot_schedule("scheduled", None).await.unwrap();
            sleep(LEASE).await;
        }
        for snapshot in self.admin.list_snapshots().await.unwrap().snapshots {
            self.admin.delete_snapshot(&snapshot.name).await.unwrap();
        }
    }
}

async fn assert_no_store_full(cluster: &TestCluster) -> ! {
    let capacity_bytes = cluster.get_status().await.space.capacity_bytes;
    loop {
        for index in 0..3 {
            let used_bytes = cluster.get_store_used_bytes(NodeId::Store(index));
            assert!(used_bytes + (1 << 20) < capacity_bytes, "a store is full (used_bytes={used_bytes})");
        }
        sleep(LEASE / 100).await;
    }
}

#[test]
fn no_sequence_of_calls_snapshots_and_pauses_fills_a_store() {
    for seed in list_test_seeds(0..10) {
        let settings = Settings {
            lease: LEASE,
            merge_interval: LEASE,
            main_parent_size: ByteSize::kib(4),
            ..Settings::default()
        };
        let options =
            ClusterOptions { seed, settings, store_capacity: STORE_CAPACITY, ..ClusterOptions::default() };
        run_scenario(options, async move |Simulation { cluster, .. }| {
            let workload = Workload {
                cluster,
                client: connect_client(cluster).await,
                admin: AdminClient::new(cluster.create_transport("admin", Role::Admin), LEASE * 20),
                random: Random::seed_from_u64(seed),
                small_names: Vec::new(),
                large_names: Vec::new(),
                name_count: 0,
                is_merge_paused: false,
            };
            tokio::select! {
                biased;
                never = assert_no_store_full(cluster) => never,
                () = Box::pin(workload.run_steps()) => {}
            }
        });
    }
}
