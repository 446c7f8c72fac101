//! The move locks, used by clients that cannot handle a notification during their own rename, like mounts.

use std::ffi::OsStr;
use std::sync::Arc;

use futures::future::join_all;
use logmerge_fs::{InodeNumber, Kernel, RenameMode, RenameOptions};
use logmerge_rpc::messages::{ChangeKind, InodeSet};
use logmerge_simulation::connect_client;
use tokio::time::{Instant, sleep, timeout};

use crate::*;

const LATENCY: Duration = Duration::from_millis(1);

struct Mount {
    client: FileSystem,
    /// Has one subdirectory, whose name is its number of renames.
    parent: InodeNumber,
    rename_mutex: tokio::sync::Mutex<()>,
}

#[async_trait::async_trait]
impl Kernel for Mount {
    async fn invalidate_pages(self: Arc<Self>, _: Vec<InodeNumber>) {}
    async fn invalidate_range(self: Arc<Self>, _: InodeNumber, _: Range<u64>) {}
    async fn detect_blocked_release(self: Arc<Self>, _: InodeNumber) {}
    async fn deliver_closes(self: Arc<Self>, _: bool) {}

    async fn update_inodes(self: Arc<Self>, _: ChangeKind, _: InodeSet) {
        while timeout(LEASE / 10, self.rename_mutex.lock()).await.is_err()
            && !self.client.has_unordered_move()
        {}
    }

    fn get_process_id(&self, _: u32) -> Option<u32> {
        None
    }
}

impl Mount {
    async fn rename_directory(&self, rounds: Range<usize>) {
        for round in rounds {
            let names = [round, round + 1].map(|number| number.to_string());
            let [name, new_name] = names.each_ref().map(OsStr::new);
            let rename = async |move_lock| {
                let _guard = self.rename_mutex.lock().await;
                let options = RenameOptions { move_lock, avoids_deadlock: true, expected_directory: None };
                self.client
                    .rename_entry(self.parent, name, self.parent, new_name, RenameMode::Replace, options)
                    .await
            };
            if let Err(error) = rename(None).await {
                assert_eq!(error.errno(), libc::EDEADLK);
                rename(Some(self.client.lock_directory_moves().await.unwrap())).await.unwrap();
            }
        }
    }
}

/// Each mount has read the directories of all others.
async fn start_mounts(cluster: &TestCluster, mount_count: usize) -> Vec<Arc<Mount>> {
    let start_mount = async |index: usize| {
        let client = connect_client(cluster).await;
        let parent = client.create_dir(index.to_string()).await.unwrap();
        let directory = client.mkdir(parent, "0", 0o755).await.unwrap().inode;
        let mount = Arc::new(Mount { client, parent, rename_mutex: Default::default() });
        mount.client.set_kernel(Arc::<Mount>::downgrade(&mount));
        (mount, directory)
    };
    let (mounts, directories): (Vec<_>, Vec<_>) =
        join_all((0..mount_count).map(start_mount)).await.into_iter().unzip();
    for directory in directories {
        join_all(mounts.iter().map(async |mount| mount.client.get_parent(directory).await.unwrap())).await;
    }
    cluster.network().set_latency(LATENCY..=LATENCY);
    mounts
}

async fn close_mounts(mounts: &[Arc<Mount>]) {
    join_all(mounts.iter().map(async |mount| mount.client.close().await.unwrap())).await;
}

/// Prints the rate in simulated time. `LOGMERGE_MOUNT_COUNT` sets the number of mounts.
#[test]
fn serial_renames_do_not_wait_for_paced_notifications() {
    let mount_count = std::env::var("LOGMERGE_MOUNT_COUNT").map_or(100, |count| count.parse().unwrap());
    let mut options = create_options();
    options.settings.lease = Settings::default().lease;
    Simulation::run(options, async move |Simulation { cluster, .. }| {
        let mounts = start_mounts(cluster, mount_count).await;
        let (start_time, rename_count) = (Instant::now(), 3 * mount_count as u32);
        join_all(mounts.iter().map(|mount| mount.rename_directory(0..3))).await;
        let mean_interval = start_time.elapsed() / rename_count;
        println!("renames_per_second={:.0}", 1.0 / mean_interval.as_secs_f64());
        assert!(mean_interval < LATENCY * 12, "mean_interval={mean_interval:?}");
        close_mounts(&mounts).await;
    });
}

#[test]
fn renames_finish_after_the_holder_of_the_retry_lock_or_the_leader_dies() {
    for delay in (0..100).step_by(11).map(Duration::from_millis) {
        run_scenario(create_options(), async move |Simulation { cluster, .. }| {
            let mounts = start_mounts(cluster, 8).await;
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
            holder.resolve_path("0/5").await.unwrap();
            let _lock = holder.lock_directory_moves().await.unwrap();
            cluster.network().partition_one_way("holder", &cluster.find_leader().unwrap().to_host());
            rename_all(5..10).await.unwrap();
            cluster.network().heal_partitions();
            _ = holder.close().await;
            close_mounts(&mounts).await;
        });
    }
}
