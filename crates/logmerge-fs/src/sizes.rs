//! File sizes that the [`Kernel`](crate::Kernel) of a node uses without a call.

use std::sync::atomic::Ordering;

use logmerge_client::{LockMode, Operation};
use logmerge_format::InodeNumber;
use tokio::sync::oneshot;

use crate::inode::Inode;
use crate::{File, FileSystem, Result, SizeCache};

/// 10 ms at the default lease.
const RETRY_DELAYS_PER_LEASE: u32 = 1000;

impl File {
    /// The size in bytes.
    pub async fn get_size(&self) -> Result<u64> {
        self.inspect_inode(|_, inode| Ok(inode.value.size_bytes)).await
    }

    /// Returns the size. Until the handle is closed, an operation of another client that resizes the file waits for
    /// [`SizeCache::update_size`] on this one.
    pub async fn watch_size(&self) -> Result<u64> {
        self.inspect_inode(|operation, inode| {
            if !self.description.is_size_watcher.load(Ordering::Relaxed) {
                operation.add_size_watcher(inode.number, inode.value.size_bytes)?;
                self.description.is_size_watcher.store(true, Ordering::Relaxed);
            }
            Ok(inode.value.size_bytes)
        })
        .await
    }
}

impl FileSystem {
    /// Registers the cache that [`File::watch_size`] keeps current.
    pub fn set_size_cache(&self, cache: Box<dyn SizeCache>) {
        self.shared.client.set_size_cache(cache);
    }

    /// Returns whether the announcement was answered. A watcher may request the lock first.
    async fn wait_for_announcement(&self, number: InodeNumber, mut reply: oneshot::Receiver<()>) -> bool {
        if let Some(kernel) = self.shared.get_kernel() {
            tokio::select! {
                biased;
                result = &mut reply => return result.is_ok(),
                () = kernel.detect_blocked_release(number) => self.shared.client.report_blocked_release(number),
            }
        }
        reply.await.is_ok()
    }

    /// Waits for the `reply` to an announcement, which is repeated if its stream ends.
    pub(crate) async fn wait_for_watchers(
        &self,
        number: InodeNumber,
        mut reply: oneshot::Receiver<()>,
    ) -> Result<()> {
        let announce = |operation: &mut Operation<'_>| {
            let inode = Inode::find(operation, number, LockMode::Exclusive)?;
            Ok(inode.and_then(|inode| operation.announce_size(number, None, inode.value.size_bytes)))
        };
        while !self.wait_for_announcement(number, reply).await {
            tokio::time::sleep(self.environment().settings.lease / RETRY_DELAYS_PER_LEASE).await;
            let Some(next_reply) = self.run(announce).await? else { break };
            reply = next_reply;
        }
        Ok(())
    }
}
