//! Keeps an inode of any type from being deleted.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use logmerge_client::{Client, LockMode};
use logmerge_format::InodeNumber;
use parking_lot::Mutex;

use crate::inode::Inode;
use crate::{File, FileSystem, Result};

/// Counts as an open of its inode, so the removal of the last name leaves an orphan. The attributes and extended attributes
/// of an orphan can be read and changed. A pin has no effect while its client is fenced.
#[derive(Clone, Debug)]
pub struct InodePin(File);

impl InodePin {
    /// Takes over the open count of a completed `Operation::open_inode`.
    pub(crate) fn new(file_system: &FileSystem, inode: InodeNumber) -> Self {
        Self(File::new(file_system, inode))
    }

    /// The pinned inode.
    pub fn inode(&self) -> InodeNumber {
        self.0.inode()
    }
}

impl FileSystem {
    /// Fails with `ESTALE` if `inode` has been deleted.
    pub async fn pin_inode(&self, inode: InodeNumber) -> Result<InodePin> {
        self.run(|operation| {
            Inode::load(operation, inode, LockMode::Shared)?;
            Ok(operation.open_inode(inode)?)
        })
        .await?;
        Ok(InodePin::new(self, inode))
    }
}

const MAX_CONCURRENT_RELOCKS: usize = 256;

/// The inodes that were open at a fence. A client that has locked one since then considers it closed, and would delete it.
#[derive(Default)]
pub(crate) struct FencedOpens(Mutex<BTreeSet<InodeNumber>>);

impl FencedOpens {
    pub fn record_fence(&self, client: &Client) {
        *self.0.lock() = BTreeSet::from_iter(client.list_open_inodes());
    }

    /// Revokes the exclusive locks on those that are among `reported_inodes`. The next grant lists them as open.
    pub async fn relock_inodes(&self, client: &Client, mut reported_inodes: BTreeSet<InodeNumber>) {
        reported_inodes.retain(|inode| self.0.lock().remove(inode));
        let lock_inode = |inode| async move {
            if let Err(error) = crate::orphans::lock_inode(client, inode).await {
                tracing::debug!(%inode, %error, "locking an open inode after a fence failed");
            }
        };
        stream::iter(reported_inodes).for_each_concurrent(MAX_CONCURRENT_RELOCKS, lock_inode).await;
    }
}
