//! `logmerge mount --snapshots`

use std::io;
use std::path::Path;
use std::time::Duration;

use async_trait::async_trait;
use logmerge_admin::{AdminClient, POLL_INTERVAL};
use logmerge_format::Version;
use logmerge_fs::SnapshotCache;
use logmerge_fuse::{ListedSnapshot, MountOptions, SnapshotSource};
use logmerge_rpc::Transport;
use logmerge_rpc::messages::SnapshotTree;

use super::mount::exit_on_unsupported_version;
use crate::process::watch_termination;

struct LeaderSource {
    transport: Transport,
    admin: AdminClient,
    cache: SnapshotCache,
}

#[async_trait]
impl SnapshotSource for LeaderSource {
    /// A cluster of an earlier version has none, so that a node can boot before the finalization.
    async fn list_snapshots(&self) -> io::Result<Vec<ListedSnapshot>> {
        let has_snapshots =
            || self.transport.environment().cluster_version.get_known_version() >= Version::SNAPSHOTS;
        if !has_snapshots() {
            // The answer has the cluster's version.
            self.cache.locate_stores().await?;
        }
        if !has_snapshots() {
            return Ok(Vec::new());
        }
        let list = self.admin.list_snapshots().await.map_err(io::Error::other)?;
        Ok(Vec::from_iter(list.snapshots.into_iter().filter_map(|snapshot| match snapshot.tree {
            SnapshotTree::Merged(root) => {
                Some(ListedSnapshot { id: snapshot.id.0, name: snapshot.name, root })
            }
            SnapshotTree::Pending => None,
        })))
    }
}

/// Waits up to `timeout` for a leader. Drops `reservation` once it has mounted.
pub async fn serve_snapshots(
    transport: Transport,
    mount_point: &Path,
    reservation: impl Sized,
    options: &MountOptions,
    timeout: Duration,
) -> anyhow::Result<()> {
    let (admin, cache) =
        (AdminClient::new(transport.clone(), timeout), SnapshotCache::new(transport.clone()));
    let locate_stores = async {
        while cache.locate_stores().await.is_err() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    admin.run_with_leader(locate_stores, |error| tracing::warn!(%error, "waiting for a leader")).await?;
    tokio::spawn(cache.clone().follow_cluster());
    let termination = watch_termination()?;
    let source = LeaderSource { transport: transport.clone(), admin, cache: cache.clone() };
    let mount = logmerge_fuse::mount_snapshots(
        transport.environment(),
        Box::new(source),
        cache,
        mount_point,
        options,
    )
    .await?;
    drop(reservation);
    tracing::info!(mount_point = %mount_point.display(), "mounted snapshots");
    tokio::spawn(exit_on_unsupported_version(transport));
    mount.serve_until(termination).await?;
    tracing::info!(mount_point = %mount_point.display(), "unmounted");
    Ok(())
}
