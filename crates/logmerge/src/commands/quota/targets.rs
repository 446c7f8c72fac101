//! What a limit applies to.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use logmerge_format::{InodeNumber, ProjectId, QuotaId};
use logmerge_fs::{FileSystem, FileType};
use logmerge_runtime::ClusterConfig;

use crate::owners::{parse_group, parse_user};
use crate::path_arguments::{is_below_mount, resolve_mounted_path, resolve_unmounted_path};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    /// A directory below a mount on this machine, or else an absolute path in the file system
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

pub async fn resolve_directory(
    config: &ClusterConfig,
    file_system: &FileSystem,
    path: &Path,
) -> anyhow::Result<InodeNumber> {
    let inode = match is_below_mount(path)? {
        true => resolve_mounted_path(config, path).await?,
        false => resolve_unmounted_path(file_system, path).await?,
    };
    let file_type = file_system.get_attributes(inode).await?.file_type;
    ensure!(file_type == FileType::Directory, "the path is not a directory (path={path:?})");
    Ok(inode)
}
