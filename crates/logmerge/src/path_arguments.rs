//! Resolves a path that is below a mount on this machine, or else absolute in the file system. Symbolic links are followed.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use logmerge_format::InodeNumber;
use logmerge_fs::FileSystem;
use logmerge_runtime::ClusterConfig;

use crate::mount_control::read_mount_status;
use crate::mount_table::{check_topmost_mount, is_mounted};

/// Returns the innermost logmerge mount at or above the resolved `path`.
fn find_mount_point(path: &Path) -> anyhow::Result<Option<PathBuf>> {
    for ancestor in path.ancestors() {
        if is_mounted(ancestor)? {
            return Ok(Some(ancestor.to_owned()));
        }
    }
    Ok(None)
}

/// Whether the longest prefix of `path` that exists on this machine is at or below a logmerge mount.
pub fn is_below_mount(path: &Path) -> anyhow::Result<bool> {
    let prefix = std::path::absolute(path)?.ancestors().find_map(|prefix| prefix.canonicalize().ok());
    prefix.map_or(Ok(false), |prefix| Ok(find_mount_point(&prefix)?.is_some()))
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
    // An overlay passes the status through, but has its own inode numbers.
    let mount_point = find_mount_point(&local_path)?
        .with_context(|| format!("the path is not below a logmerge mount (path={path:?})"))?;
    check_topmost_mount(&mount_point)?;
    let metadata = local_path.metadata()?;
    ensure!(
        metadata.dev() == mount_point.metadata()?.dev(),
        "the path is in another file system, which is mounted below the logmerge mount (path={path:?}, mount_point={mount_point:?})"
    );
    Ok(InodeNumber(metadata.ino()))
}

pub fn check_unmounted_path(path: &Path) -> anyhow::Result<()> {
    // `.` would be the root, and the paths that `find` prints would name local files.
    ensure!(
        path.is_absolute(),
        "the path is not below a logmerge mount, and a path in the file system must start with a slash (path={path:?})"
    );
    Ok(())
}

pub async fn resolve_unmounted_path(file_system: &FileSystem, path: &Path) -> anyhow::Result<InodeNumber> {
    check_unmounted_path(path)?;
    file_system.resolve_path(path).await.with_context(|| {
        format!("the path is neither below a logmerge mount nor in the file system (path={path:?})")
    })
}
