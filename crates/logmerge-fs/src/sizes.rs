//! File sizes that the [`Kernel`](crate::Kernel) of a node uses without a call.

use std::sync::atomic::Ordering;

use logmerge_client::{LockMode, Operation};
use logmerge_format::InodeNumber;
use tokio::sync::oneshot;

use crate::inode::Inode;
use crate::{File, FileSystem, Result};

/// 10 ms at the default lease.
const RETRY_DELAYS_PER_LEASE: u32 = 1000;

impl File {
    /// The size in bytes.
    pub async fn get_size(&self) -> Result<u64> {
        self.inspect_inode(|_, inode| Ok(inode.value.size_bytes)).await
    }

    /// Returns the size. Until the handle is closed, an operation of another client that extends the file waits for
    /// [`Kernel::raise_size`](crate::Kernel::raise_size) on this one.
    pub async fn watch_size(&self) -> Result<u64> {
        self.inspect_inode(|operation, inode| {
            if !self.description.is_size_watcher.swap(true, Ordering::Relaxed) {
                operation.add_size_watcher(inode.number);
            }
            Ok(inode.value.size_bytes)
        })
        .await
    }
}

impl FileSystem {
    /// Waits for the `reply` to an announcement, which is repeated if its stream ends.
    pub(crate) async fn wait_for_watchers(
        &self,
        number: InodeNumber,
        mut reply: oneshot::Receiver<()>,
    ) -> Result<()> {
        let announce = |operation: &mut Operation<'_>| {
            let inode = Inode::find(operation, number, LockMode::Exclusive)?;
            Ok(inode.and_then(|inode| operation.announce_size(number, 0, inode.value.size_bytes)))
        };
        while reply.await.is_err() {
            tokio::time::sleep(self.environment().settings.lease / RETRY_DELAYS_PER_LEASE).await;
            let Some(next_reply) = self.run(announce).await? else { break };
            reply = next_reply;
        }
        Ok(())
    }
}
