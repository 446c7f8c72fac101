//! Resolves a path that is below a mount on this machine, or else absolute in the file system. Symbolic links are followed.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, ensure};
use logmerge_format::InodeNumber;
use logmerge_fs::FileSystem;
use logmerge_runtime::ClusterConfig;

use crate::mount_control::read_mount_status;
use crate::mount_table::is_mounted;

/// Whether the longest prefix of `path` that exists on this machine is at or below a logmerge mount.
pub fn is_below_mount(path: &Path) -> anyhow::Result<bool> {
    let prefix = std::path::absolute(path)?.ancestors().find_map(|prefix| prefix.canonicalize().ok());
    for ancestor in prefix.iter().flat_map(|prefix| prefix.ancestors()) {
        if is_mounted(ancestor)? {
            return Ok(true);
        }
    }
    Ok(false)
}

pub async fn resolve_mounted_path(config: &ClusterConfig, path: &Path) -> anyhow::Result<InodeNumber> {
    let local_path = (path.canonicalize())
        .with_context(|| format!("resolve the path below a logmerge mount failed (path={path:?})"))?;
    let cluster_id = config.cluster_id;
    let status = read_mount_status(&local_path, 3 * config.settings.lease).await?;
    ensure!(
        status.cluster_id == Some(cluster_id),
        "the path is in a mount of another cluster (path={path:?}, expected_cluster_id={cluster_id})"
    );
    Ok(InodeNumber(local_path.metadata()?.ino()))
}

pub async fn resolve_unmounted_path(file_system: &FileSystem, path: &Path) -> anyhow::Result<InodeNumber> {
    // `.` would be the root, and the paths that `find` prints would name local files.
    ensure!(
        path.is_absolute(),
        "the path is not below a logmerge mount, and a path in the file system must start with a slash (path={path:?})"
    );
    file_system.resolve_path(path).await.with_context(|| {
        format!("the path is neither below a logmerge mount nor in the file system (path={path:?})")
    })
}
