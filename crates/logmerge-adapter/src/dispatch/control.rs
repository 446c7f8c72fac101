//! The unlisted xattrs through which `logmerge status PATH` and `logmerge resume PATH` reach a mount. Every inode has them.
//!
//! The kernel checks no permission for a `system` xattr, and so sends no other request that could wait for the cluster.

use logmerge_fs::{Bytes, Error, Outage, Refusal, Result};
use serde::{Deserialize, Serialize};

use super::context::Context;

/// Its value is a [`MountStatus`] in JSON.
pub const STATUS_XATTR_NAME: &str = "system.logmerge.status";
/// Setting it resumes the uid that the value has in decimal. An empty value resumes every uid that the caller may resume.
pub const RESUME_XATTR_NAME: &str = "system.logmerge.resume";
/// Keeps the value below Linux's limit of 64 KiB.
const MAX_LISTED_REFUSALS: usize = 1000;

/// What a mount knows of itself without the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MountStatus {
    /// Whether the mount has no outage, and accepts the changes of every uid.
    pub healthy: bool,
    pub outage: Option<Outage>,
    pub refusals: Vec<Refusal>,
    /// Absent before version 5.
    pub cluster_id: Option<logmerge_runtime::ClusterId>,
}

impl Context {
    pub(super) async fn encode_status(&self) -> Result<Bytes> {
        self.file_system.wait_for_lost_lock_closes().await;
        // A replay ends after its refusals are set.
        let outage = self.load.find_outage();
        let mut refusals = self.file_system.list_refusals();
        refusals.truncate(MAX_LISTED_REFUSALS);
        let (healthy, cluster_id) =
            (outage.is_none() && refusals.is_empty(), Some(self.file_system.cluster_id()));
        let status = MountStatus { healthy, outage, refusals, cluster_id };
        serde_json::to_vec(&status).map(Bytes::from).map_err(|error| Error::new(libc::EIO, error))
    }

    pub fn resume_uids(&self, value: &[u8]) -> Result<()> {
        if value.is_empty() {
            self.caller.resume();
            return Ok(());
        }
        let uid = str::from_utf8(value).ok().and_then(|text| text.parse().ok());
        self.caller.resume_uid(uid.ok_or(Error::from_errno(libc::EINVAL))?)
    }
}
