//! Makes a directory the top of a project, and undoes that. Projects do not nest.

use futures::{StreamExt, TryStreamExt, stream};
use logmerge_client::{LockMode, Operation};
use logmerge_format::{InodeNumber, InodeValue, ProjectId, Version};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{Project, ProjectRequest, ServerRequest, ServerResponse};

use crate::inode::Inode;
use crate::project_rules::Ancestry;
use crate::project_walk::{ProjectWalk, build_busy_error};
use crate::{Error, FileSystem, Result};

const MAX_CONCURRENT_CHECKS: usize = 32;

/// Fails if `directory` is below the top of a project.
fn check_no_outer_project(operation: &mut Operation<'_>, directory: InodeNumber) -> Result<()> {
    match Ancestry::load(operation, directory)?.get_project_top().filter(|top| top.number != directory) {
        Some(top) => Err(build_nesting_error("is inside a project", top.number)),
        None => Ok(()),
    }
}

fn build_nesting_error(relation: &str, other_top: InodeNumber) -> Error {
    let message =
        format!("the directory {relation}, and projects cannot be nested (project_inode={other_top})");
    Error::new(libc::EINVAL, message)
}

/// Whether the project whose top was `top` still exists below `directory`.
fn contains_project(operation: &mut Operation<'_>, directory: InodeNumber, top: InodeNumber) -> Result<bool> {
    match Inode::find(operation, top, LockMode::Shared)? {
        Some(inode) if top != directory && inode.is_project_top() && inode.value.link_count > 0 => {
            Ok(Ancestry::load(operation, inode.parent())?.contains(directory))
        }
        _ => Ok(false),
    }
}

impl FileSystem {
    /// Counts the usage of everything below `directory` under a new project id, unless it has one. Other clients may change the tree
    /// meanwhile. `admin` needs an administrator's credentials.
    ///
    /// It changes every inode of the tree. After a failure or a crash, another call continues that.
    /// Fails with `EINVAL` if the directory is inside a project or contains one.
    pub async fn create_project(&self, admin: &ServerClient, directory: InodeNumber) -> Result<ProjectId> {
        self.run(|operation| check_no_outer_project(operation, directory)).await?;
        self.check_no_inner_project(admin, directory).await?;
        let projects = Self::send_project_request(admin, ProjectRequest::Add(directory)).await?;
        let (project_id, _) = *projects.first().ok_or_else(|| build_busy_error(directory))?;
        let mark_top = |operation: &mut Operation<'_>| {
            operation.declare_project_change();
            check_no_outer_project(operation, directory)?;
            let mut top = Inode::load_directory(operation, directory)?;
            if !top.is_project_top() || top.get_child_project_id() != project_id {
                top.value.flags = top.value.flags & !InodeValue::PROJECT_REMOVAL | InodeValue::PROJECT_TOP;
                top.value.set_project_id(project_id);
                top.renew_mark(operation);
                top.store(operation)?;
            }
            Ok(())
        };
        // The checks above can be outdated by now.
        let conflict = match self.run_change(&[], mark_top).await {
            Err(error) if matches!(error.errno(), libc::EINVAL | libc::ENOENT) => Some(error),
            Err(error) => return Err(error),
            Ok(()) => {
                let walk = ProjectWalk { top: directory, project_id, is_removal: false };
                walk.walk_tree(self).await?.map(|top| build_nesting_error("contains a project", top))
            }
        };
        if let Some(error) = conflict {
            return self.remove_project(admin, directory).await.and(Err(error));
        }
        self.commit().await?;
        Self::send_project_request(admin, ProjectRequest::SetAssigned(project_id, true)).await?;
        Ok(project_id)
    }

    /// Undoes [`create_project`](Self::create_project), also an interrupted one or one whose directory has been removed. It does nothing
    /// for any other directory. After a failure or a crash, another call continues it.
    pub async fn remove_project(&self, admin: &ServerClient, directory: InodeNumber) -> Result<()> {
        let projects = Self::send_project_request(admin, ProjectRequest::Find(directory)).await?;
        for (project_id, _) in &projects {
            Self::send_project_request(admin, ProjectRequest::SetAssigned(*project_id, false)).await?;
        }
        let mark_top = |operation: &mut Operation<'_>| {
            operation.declare_project_change();
            let top = Inode::find(operation, directory, LockMode::Exclusive)?;
            let Some(mut top) = top.filter(Inode::is_project_top) else { return Ok(None) };
            top.value.flags |= InodeValue::PROJECT_REMOVAL;
            top.renew_mark(operation);
            top.store(operation)?;
            Ok(Some(top.value.get_project_id()))
        };
        if let Some(project_id) = self.run_change(&[], mark_top).await? {
            ProjectWalk { top: directory, project_id, is_removal: true }.walk_tree(self).await?;
            self.commit().await?;
        }
        for (project_id, _) in projects {
            Self::send_project_request(admin, ProjectRequest::Remove(project_id)).await?;
        }
        Ok(())
    }

    /// Returns the project that `inode` is charged to.
    pub async fn get_project_id(&self, inode: InodeNumber) -> Result<Option<ProjectId>> {
        let inode = self.run(|operation| Inode::load(operation, inode, LockMode::Shared)).await?;
        Ok(Some(inode.value.get_project_id()).filter(|project_id| *project_id != ProjectId::NONE))
    }

    /// Finds a project below `directory` without a walk.
    async fn check_no_inner_project(&self, admin: &ServerClient, directory: InodeNumber) -> Result<()> {
        let projects = Self::send_project_request(admin, ProjectRequest::List).await?;
        let checks = projects.into_iter().map(|(_, Project { directory: top, .. })| {
            self.run(move |operation| match contains_project(operation, directory, top)? {
                true => Err(build_nesting_error("contains a project", top)),
                false => Ok(()),
            })
        });
        stream::iter(checks).buffered(MAX_CONCURRENT_CHECKS).try_collect().await
    }

    async fn send_project_request(
        admin: &ServerClient,
        request: ProjectRequest,
    ) -> Result<Vec<(ProjectId, Project)>> {
        let get_version = || admin.transport().environment().cluster_version.get_known_version();
        let convert_error =
            |error| Error::new(libc::EIO, format!("project request failed: {error} (request={request:?})"));
        if get_version() < Version::USAGE {
            // Any response has the cluster's version.
            admin.call(ServerRequest::GetClusterMap).await.map_err(convert_error)?;
        }
        let version = get_version();
        if version < Version::USAGE {
            let message = format!(
                "projects need a later cluster version; run `logmerge upgrade finalize` (required_version={}, version={version})",
                Version::USAGE
            );
            return Err(Error::new(libc::EOPNOTSUPP, message));
        }
        match admin.call(ServerRequest::Project(request)).await.map_err(convert_error)? {
            ServerResponse::Projects(projects) => Ok(projects),
            response => Err(Error::new(libc::EIO, format!("unexpected response (response={response:?})"))),
        }
    }
}
