//! What a limit applies to.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use logmerge_format::{InodeNumber, ProjectId, QuotaId};
use logmerge_fs::{FileSystem, FileType};
use nix::unistd::{Group, User};

use crate::mount_control::read_mount_status;
use crate::mount_table::is_mounted;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    /// A directory below a mount on this machine, or else a path in the file system
    #[arg(long, value_name = "DIR")]
    path: Option<PathBuf>,
    /// A user's name or uid
    #[arg(long, value_parser = parse_user)]
    user: Option<u32>,
    /// A group's name or gid
    #[arg(long, value_parser = parse_group)]
    group: Option<u32>,
    /// A project's id from `quota list`, as for a directory that has been removed
    #[arg(long, value_name = "ID")]
    project: Option<u32>,
}

pub enum Subject<'a> {
    Id(QuotaId),
    Directory(&'a Path),
}

impl Target {
    pub fn get_subject(&self) -> Subject<'_> {
        let project_id = self.project.map(|number| QuotaId::Project(ProjectId(number)));
        let id = self.user.map(QuotaId::User).or(self.group.map(QuotaId::Group)).or(project_id);
        id.map(Subject::Id).or(self.path.as_deref().map(Subject::Directory)).expect("one option is required")
    }
}

fn parse_user(text: &str) -> anyhow::Result<u32> {
    text.parse()
        .or_else(|_| Ok(User::from_name(text)?.context("this machine knows no such user")?.uid.as_raw()))
}

fn parse_group(text: &str) -> anyhow::Result<u32> {
    text.parse()
        .or_else(|_| Ok(Group::from_name(text)?.context("this machine knows no such group")?.gid.as_raw()))
}

/// Whether the longest prefix of `path` that exists on this machine is at or below a logmerge mount.
fn is_below_mount(path: &Path) -> anyhow::Result<bool> {
    let prefix = std::path::absolute(path)?.ancestors().find_map(|prefix| prefix.canonicalize().ok());
    for ancestor in prefix.iter().flat_map(|prefix| prefix.ancestors()) {
        if is_mounted(ancestor)? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn find_mounted_inode(file_system: &FileSystem, path: &Path) -> anyhow::Result<InodeNumber> {
    let local_path = (path.canonicalize())
        .with_context(|| format!("resolve the path below a logmerge mount failed (path={path:?})"))?;
    let cluster_id = file_system.cluster_id();
    let status = read_mount_status(&local_path, 3 * file_system.environment().settings.lease).await?;
    ensure!(
        status.cluster_id == Some(cluster_id),
        "the path is in a mount of another cluster (path={path:?}, expected_cluster_id={cluster_id})"
    );
    Ok(InodeNumber(local_path.metadata()?.ino()))
}

pub async fn resolve_directory(file_system: &FileSystem, path: &Path) -> anyhow::Result<InodeNumber> {
    let inode = match is_below_mount(path)? {
        true => find_mounted_inode(file_system, path).await?,
        false => file_system.resolve_path(path).await.with_context(|| {
            format!("the path is neither below a logmerge mount nor in the file system (path={path:?})")
        })?,
    };
    let file_type = file_system.get_attributes(inode).await?.file_type;
    ensure!(file_type == FileType::Directory, "the path is not a directory (path={path:?})");
    Ok(inode)
}
