//! Applies another node's exchange of two directories with submounts to the kernel's cache, in one step.
//!
//! A lookup can move a dentry only to a free name. So a thread of this process repeats the exchange on its own mount, and its
//! RENAME changes no file. A LOOKUP does not say which dentry it revalidates, so none may be started for a dentry that was found
//! before the exchange. The kernel checks the parent's permissions before it finds a dentry, and those requests wait meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use logmerge_fs::{Error, InodeNumber, Result};
use logmerge_runtime::HashSet;

use super::KernelDirectories;
use super::move_retries::wait_until;
use crate::port::{Dentry, Location};

#[derive(Default)]
pub struct DentryExchange {
    /// Locked until the system call has returned.
    call_lock: tokio::sync::Mutex<()>,
    /// The inodes whose permission checks wait, or 0.
    blocked_parents: [AtomicU64; 2],
}

impl KernelDirectories {
    /// Call it last in a GETATTR of `inode`, or a GETXATTR of its ACL.
    pub async fn wait_for_dentry_exchange(&self, inode: InodeNumber) {
        let parents = &self.dentry_exchange.blocked_parents;
        let may_reply = || parents.iter().all(|parent| parent.load(Ordering::SeqCst) != inode.0);
        if !may_reply() {
            Box::pin(wait_until(may_reply)).await;
        }
    }

    /// Fails unless each directory now has the other's name.
    pub(super) async fn try_exchange_dentries(
        self: &Arc<Self>,
        dentries: [Dentry; 2],
        deadline: Instant,
    ) -> bool {
        let directories = [dentries[1].0, dentries[0].0];
        for (directory, (_, (parent, name))) in directories.iter().zip(&dentries) {
            let result = self.file_system.lookup_for_walk(*parent, name, false).await;
            if !result.is_ok_and(|entry| entry.attributes.inode == *directory) {
                return false;
            }
            self.expire_moved_name(*directory).await;
        }
        let state = self.clone();
        let exchange = tokio::spawn(async move {
            let _guard = state.dentry_exchange.call_lock.lock().await;
            let result = state.port.exchange_dentries(dentries.map(|(_, location)| location)).await;
            state.dentry_exchange.blocked_parents.iter().for_each(|parent| parent.store(0, Ordering::SeqCst));
            if Instant::now() >= deadline {
                state.start_path_updates(HashSet::from_iter(directories));
            }
            result.inspect_err(|error| tracing::info!(%error, "exchanging two dentries failed"))
        });
        matches!(tokio::time::timeout_at(deadline.into(), exchange).await, Ok(Ok(Ok(()))))
    }

    /// Runs the RENAME of [`Self::try_exchange_dentries`].
    pub async fn prepare_dentry_exchange(&self, [source, target]: [Location; 2]) -> Result<()> {
        for (blocked_parent, parent) in self.dentry_exchange.blocked_parents.iter().zip([source.0, target.0])
        {
            blocked_parent.store(parent.0, Ordering::SeqCst);
            self.ttls.invalidate_attributes(parent);
        }
        // A thread of this process may be about to write the reply to a permission check.
        self.wait_for_threads(self.port.list_own_threads()).await;
        self.wait_for_revalidations().await;
        let timeout = self.file_system.environment().settings.lease / 8;
        let guard = tokio::time::timeout(timeout, self.lookup_barrier.block_replies()).await;
        let [first, second] =
            [&source, &target].map(|(parent, name)| self.locations.get_directory(*parent, name));
        if guard.is_err() || first.and(second).is_none() {
            return Err(Error::from_errno(libc::EAGAIN));
        }
        self.locations.record_rename([(first, target), (second, source)]);
        Ok(())
    }
}
