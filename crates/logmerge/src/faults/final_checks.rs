//! What must hold after the last fault.

use anyhow::ensure;
use logmerge_check::fsck::{FsckOptions, check_cluster};
use logmerge_rpc::messages::{ClusterStatus, REPLICA_COUNT};
use rustix::process::Signal;

use super::harness::{Harness, print_step};
use super::load::DEFAULT_DIRECTORY_NAME;
use crate::local_cluster::NodeRole;

/// A crashed mount could rejoin with a removed file open, so the leader spares all orphans for 18 leases after the kill of
/// every node. The other two are for the sweep and the merge.
const SPACE_RETURN_LEASES: u32 = 20;

impl Harness {
    pub(super) async fn run_final_checks(&mut self) -> anyhow::Result<()> {
        print_step("reading every object")?;
        self.read_all_objects().await?;

        print_step("merging, killing every node, and reading every object again")?;
        self.drain_backlog().await?;
        self.nodes.kill_nodes(&self.nodes.ids.clone())?;
        self.wait_until_healthy().await?;
        self.read_all_objects().await?;
        self.check_file_system().await?;

        print_step("removing every file")?;
        let mount_point = self.list_mount_points().swap_remove(0);
        let removal = tokio::task::spawn_blocking(move || {
            std::fs::remove_dir_all(mount_point.join(DEFAULT_DIRECTORY_NAME))?;
            std::fs::File::open(mount_point)?.sync_all()
        });
        self.run_step("the removal", async { Ok(removal.await??) }).await?;
        if let Some(snapshots) = self.snapshots.take() {
            self.drain_backlog().await?;
            self.check_file_system().await?;
            self.run_step("the deletion of the snapshots", snapshots.delete_all_snapshots()).await?;
        }
        self.check_space_returns().await?;
        self.check_file_system().await
    }

    async fn read_all_objects(&mut self) -> anyhow::Result<()> {
        let workload = self.start_workload(&["--read-all"])?;
        self.wait_for_workload(workload).await
    }

    async fn drain_backlog(&mut self) -> anyhow::Result<()> {
        let admin = self.admin.clone();
        self.run_step("the backlog to drain", async { admin.wait_for_merge(admin.make_cut().await?).await })
            .await
    }

    async fn check_file_system(&mut self) -> anyhow::Result<()> {
        let (transport, options) =
            (self.transport.clone(), FsckOptions { read_data: true, ..FsckOptions::default() });
        let report =
            self.run_step("fsck", async { Ok(check_cluster(transport, &options, &|_| {}).await?) }).await?;
        ensure!(report.is_clean(), "the file system is not clean:\n{report}");
        print_step("fsck is clean")
    }

    /// `fsck` compares the trees with the ledger. This checks that no file data is left, and that the stores hold
    /// exactly the bytes of the ledger.
    async fn check_space_returns(&mut self) -> anyhow::Result<()> {
        // A client's open segments may hold unpublished blocks until it closes.
        for id in self.nodes.list_role(NodeRole::Mount) {
            self.nodes.allow_exit(id);
            self.nodes.send_signal(id, Signal::TERM)?;
        }
        let has_no_leak = |status: &ClusterStatus| {
            let stored_bytes: u64 = status.stores.iter().map(|store| store.used_bytes).sum();
            let max_overhead_bytes =
                status.main_tree.items * u64::from(logmerge_format::BLOCK_OVERHEAD_BYTES);
            status.backlog.trees + status.backlog.active_trees == 0
                && status.space.used_bytes <= status.main_tree.bytes + max_overhead_bytes
                && stored_bytes == REPLICA_COUNT as u64 * status.space.used_bytes
        };
        let admin = self.admin.clone();
        let timeout = self.get_timeout().max(self.transport.config().settings.lease * SPACE_RETURN_LEASES);
        let status =
            self.run_step_within(timeout, "all space to return", admin.wait_for_status(has_no_leak)).await?;
        print_step(format_args!(
            "no block is leaked (used_bytes={}, item_count={})",
            status.space.used_bytes, status.main_tree.items
        ))
    }
}
