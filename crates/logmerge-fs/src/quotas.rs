//! What `statfs` shows of a project's limit.

use logmerge_format::{InodeNumber, ProjectId, QuotaId};
use logmerge_rpc::messages::{QuotaAmount, QuotaRequest, QuotaStatus, ServerRequest, ServerResponse};

use crate::inode::Inode;
use crate::{Error, FileSystem, LockMode, Result, Usage};

impl FileSystem {
    /// `statfs` of `inode`: like [`get_usage`](Self::get_usage), but within the limits of its project, if that has any.
    pub async fn get_usage_at(&self, inode: InodeNumber) -> Result<Usage> {
        let (mut usage, quota) = futures::try_join!(self.get_usage(), self.find_project_quota(inode))?;
        let Some(QuotaStatus { used: Some(used), limit, .. }) = quota else { return Ok(usage) };
        if limit.bytes != QuotaAmount::UNLIMITED.bytes {
            usage.space.available_bytes = usage.space.available_bytes.min((limit - used).bytes);
            (usage.space.used_bytes, usage.space.capacity_bytes) = (used.bytes, limit.bytes);
        }
        if limit.inodes != QuotaAmount::UNLIMITED.inodes {
            (usage.inode_count, usage.inode_limit) = (used.inodes, Some(limit.inodes));
        }
        Ok(usage)
    }

    async fn find_project_quota(&self, inode: InodeNumber) -> Result<Option<QuotaStatus>> {
        if !self.shared.client.has_quotas() {
            return Ok(None);
        }
        let find_project_id = |operation: &mut logmerge_client::Operation<'_>| {
            operation.declare_internal();
            Ok(Inode::find(operation, inode, LockMode::Shared)?.map(|inode| inode.value.get_project_id()))
        };
        let Some(project_id) = self.run(find_project_id).await?.filter(|id| *id != ProjectId::NONE) else {
            return Ok(None);
        };
        let request = ServerRequest::Quota(QuotaRequest::Get(QuotaId::Project(project_id)));
        match self.get_server_client().call(request).await {
            Ok(ServerResponse::Quotas(mut quotas)) => Ok(quotas.pop()),
            response => Err(Error::new(libc::EIO, format!("get quota failed (response={response:?})"))),
        }
    }
}
