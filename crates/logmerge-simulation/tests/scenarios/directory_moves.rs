//! The move locks, used by clients that cannot handle a notification during their own rename, like mounts.

use std::ffi::OsStr;
use std::sync::Arc;

use futures::future::join_all;
use logmerge_fs::{
    InodeEvent, InodeNumber, InodeUse, Kernel, MoveLock, RenameMode, RenameOutcome, RenameRequest,
};
use logmerge_simulation::{ClientFault, connect_client};
use tokio::time::{Instant, sleep, timeout};

use crate::progress::{CUT_OFF_HOST, assert_call_fences_client};
use crate::*;

const LATENCY: Duration = Duration::from_millis(1);

struct Mount {
    client: FileSystem,
    /// Has one subdirectory, whose name is its number of renames.
    parent: InodeNumber,
    rename_mutex: tokio::sync::Mutex<()>,
    /// A file that each update reads, so that the update needs the stores.
    path_to_read: Option<&'static str>,
    directory_uses: std::sync::Mutex<Vec<InodeUse>>,
}

#[async_trait::async_trait]
impl Kernel for Mount {
    async fn invalidate_files(self: Arc<Self>, _: Vec<InodeNumber>, _: Option<logmerge_fs::LockMode>) {}
    async fn deliver_closes(self: Arc<Self>, _: bool) {}

    async fn handle_inode_event(self: Arc<Self>, event: InodeEvent) {
        let InodeEvent::Moved(directory) = event else { return };
        while timeout(LEASE / 10, self.rename_mutex.lock()).await.is_err()
            && !self.client.has_unordered_move()
        {}
        if let Some(path) = self.path_to_read {
            self.client.find_directory_path(InodeNumber::ROOT, directory, |_| None).await.unwrap();
            self.client.read(path).await.unwrap();
        }
    }
}

impl Mount {
    async fn rename_directory(&self, rounds: Range<usize>) {
        for round in rounds {
            let names = [round, round + 1].map(|number| number.to_string());
            let [name, new_name] = names.each_ref().map(OsStr::new);
            let request = RenameRequest {
                source: (self.parent, name),
                target: (self.parent, new_name),
                mode: RenameMode::Replace,
                expected_directory: None,
                probable_directories: [None; 2],
                target_ancestors: Vec::new(),
            };
            let mut retry_lock = None;
            while let Err(directories) = self.attempt_rename(&request, retry_lock).await {
                retry_lock = Some(self.client.lock_moves_for_retry(&directories).await.unwrap());
            }
        }
    }

    /// An error has the directories whose move lock was not granted promptly.
    async fn attempt_rename(
        &self,
        request: &RenameRequest<'_>,
        mut move_lock: Option<MoveLock>,
    ) -> Result<(), Vec<InodeNumber>> {
        let _guard = self.rename_mutex.lock().await;
        while let RenameOutcome::NeedsMoveLock(directories) =
            self.client.try_rename(request, &mut move_lock).await.unwrap()
        {
            let lock = move_lock.get_or_insert_with(|| self.client.create_move_lock());
            let result = timeout(LATENCY * 6, lock.lock_directories(&directories)).await;
            result.map_err(|_| directories)?.unwrap();
        }
        Ok(())
    }
}

/// Each mount uses the directories of the following `used_count` mounts.
async fn start_mounts(cluster: &TestCluster, mount_count: usize, used_count: usize) -> Vec<Arc<Mount>> {
    let start_mount = async |index: usize| {
        let client = connect_client(cluster).await;
        let parent = client.create_dir(index.to_string()).await.unwrap();
        let directory = client.mkdir(parent, "0", 0o755).await.unwrap().inode;
        let (rename_mutex, directory_uses) = Default::default();
        let mount = Arc::new(Mount { client, parent, rename_mutex, directory_uses, path_to_read: None });
        mount.client.set_kernel(Arc::<Mount>::downgrade(&mount));
        (mount, directory)
    };
    let (mounts, directories): (Vec<_>, Vec<_>) =
        join_all((0..mount_count).map(start_mount)).await.into_iter().unzip();
    for (index, mount) in mounts.iter().enumerate() {
        let used = directories.iter().cycle().skip(index + 1).take(used_count);
        mount.directory_uses.lock().unwrap().extend(used.map(|directory| mount.client.use_inode(*directory)));
    }
    // The next renewal reports the uses.
    sleep(mounts[0].client.environment().settings.lease / 5).await;
    cluster.network().set_latency(LATENCY..=LATENCY);
    mounts
}

async fn close_mounts(mounts: &[Arc<Mount>]) {
    join_all(mounts.iter().map(async |mount| mount.client.close().await.unwrap())).await;
}

/// The waits could form a cycle through all mounts. Prints the rate in simulated time. `LOGMERGE_MOUNT_COUNT` sets the number
/// of mounts.
#[test]
fn renames_of_directories_with_different_users_run_in_parallel() {
    let mount_count = std::env::var("LOGMERGE_MOUNT_COUNT").map_or(100, |count| count.parse().unwrap());
    let mut options = create_options();
    options.settings.lease = Settings::default().lease;
    Simulation::run(options, async move |Simulation { cluster, .. }| {
        let mounts = start_mounts(cluster, mount_count, 1).await;
        let (start_time, rename_count) = (Instant::now(), 10 * mount_count as u32);
        join_all(mounts.iter().map(|mount| mount.rename_directory(0..10))).await;
        let mean_interval = start_time.elapsed() / rename_count;
        println!("renames_per_second={:.0}", 1.0 / mean_interval.as_secs_f64());
        // One rename takes four round trips.
        assert!(mean_interval < LATENCY * 2, "mean_interval={mean_interval:?}");
        close_mounts(&mounts).await;
    });
}

#[test]
fn renames_finish_after_the_holder_of_the_retry_lock_or_the_leader_dies() {
    check_renames_with_partitioned_holder(|cluster| {
        cluster.network().partition_one_way("holder", &cluster.find_leader().unwrap().to_host())
    });
}

#[test]
fn renames_finish_if_the_holder_of_the_retry_lock_reaches_no_node() {
    check_renames_with_partitioned_holder(|cluster| cluster.network().add_partition(Some("holder"), None));
}

fn check_renames_with_partitioned_holder(partition_holder: fn(&TestCluster)) {
    for delay in (0..100).step_by(11).map(Duration::from_millis) {
        run_scenario(create_options(), async move |Simulation { cluster, .. }| {
            let mounts = start_mounts(cluster, 8, 7).await;
            let rename_all = |rounds: Range<usize>| {
                timeout(
                    LEASE * 5,
                    join_all(mounts.iter().map(|mount| mount.rename_directory(rounds.clone()))),
                )
            };
            let fail_over = async {
                sleep(delay).await;
                restart_leader(cluster).await;
            };
            tokio::join!(rename_all(0..5), fail_over).0.unwrap();

            let transport = cluster.create_transport("holder", Role::Client);
            let holder = FileSystem::connect(transport, Options::default()).await.unwrap();
            let _use = holder.use_inode(holder.resolve_path("0/5").await.unwrap());
            let _lock = holder.lock_moves_for_retry(&[]).await.unwrap();
            partition_holder(cluster);
            rename_all(5..10).await.unwrap();
            cluster.network().heal_partitions();
            _ = holder.close().await;
            close_mounts(&mounts).await;
        });
    }
}

#[test]
fn user_of_a_directory_lists_no_parent_and_delays_one_rename_when_it_is_cut_off() {
    run_scenario(create_options(), async |simulation @ Simulation { cluster, .. }| {
        let (client, renamer) =
            (start_client_process(simulation, CUT_OFF_HOST).await, connect_client(cluster).await);
        let directory_uses = vec![client.use_inode(renamer.create_dir("0").await.unwrap())].into();
        let (parent, rename_mutex) = (InodeNumber::ROOT, Default::default());
        let mount =
            Arc::new(Mount { client, parent, rename_mutex, directory_uses, path_to_read: Some("file-0") });
        mount.client.set_kernel(Arc::<Mount>::downgrade(&mount));
        commit_files(&renamer, 0..1, 1 << 20).await;
        mount.client.resolve_path("0").await.unwrap();
        renamer.rename_path("0", "1").await.unwrap();
        let read_counter = |name| mount.client.environment().metrics.read_counter(name).unwrap_or(0);
        assert_eq!(["client_inode_changes", "directory_name_scans"].map(read_counter), [1, 0]);

        commit_files(&renamer, 0..1, 2 << 20).await;
        ClientFault::PartitionFromStores.start_fault(simulation, CUT_OFF_HOST);
        assert_call_fences_client(cluster, renamer.rename_path("1", "2")).await;
        timeout(LEASE / 20, renamer.rename_path("2", "3")).await.unwrap().unwrap();

        cluster.network().heal_partitions();
        mount.client.resolve_path("3").await.unwrap();
        let change_count = read_counter("client_inode_changes");
        renamer.rename_path("3", "4").await.unwrap();
        assert_eq!(read_counter("client_inode_changes"), change_count + 1);
        close_mounts(&[mount]).await;
        renamer.close().await.unwrap();
    });
}

#[test]
fn retry_locks_that_wait_for_a_slow_user_do_not_displace_each_other() {
    const SEND_DELAY: Duration = Duration::from_millis(700);
    let mut options = create_options();
    options.settings.lease = Settings::default().lease;
    Simulation::run(options, async |Simulation { cluster, .. }| {
        let mounts = start_mounts(cluster, 2, 1).await;
        let transport = cluster.create_transport("slow", Role::Client);
        let slow_user = FileSystem::connect(transport, Options::default()).await.unwrap();
        let directories =
            join_all(["0/0", "1/0"].map(async |path| slow_user.resolve_path(path).await.unwrap())).await;
        let _uses = Vec::from_iter(directories.iter().map(|directory| slow_user.use_inode(*directory)));
        sleep(Settings::default().lease / 5).await;
        cluster.network().set_send_delay("slow", SEND_DELAY);
        for mount_indexes in [[0, 0], [0, 1]] {
            let lock_directory = async |(mount_index, directory): (usize, &InodeNumber)| {
                mounts[mount_index].client.lock_moves_for_retry(&[*directory]).await.unwrap();
            };
            let start_time = Instant::now();
            join_all(mount_indexes.into_iter().zip(&directories).map(lock_directory)).await;
            let elapsed = start_time.elapsed();
            assert!(elapsed < SEND_DELAY * 3, "mount_indexes={mount_indexes:?}, elapsed={elapsed:?}");
        }
        slow_user.close().await.unwrap();
        close_mounts(&mounts).await;
    });
}
