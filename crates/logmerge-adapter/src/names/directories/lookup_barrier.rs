//! Orders the replies to lookups of directories with the notifications of other nodes' renames and changes of owners.
//!
//! A reply that was read before a change, and sent after its notification, would put the dentry at its old path.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{OwnedRwLockReadGuard, RwLock, RwLockWriteGuard};

/// Must be dropped after the reply has been written.
pub type LookupGuard = OwnedRwLockReadGuard<()>;

#[derive(Default)]
pub struct LookupBarrier {
    notification_count: AtomicU64,
    unsent_replies: Arc<RwLock<()>>,
}

impl LookupBarrier {
    pub fn count_notifications(&self) -> u64 {
        self.notification_count.load(Ordering::SeqCst)
    }

    /// Returns `None` if the lookup, which started at `notification_count`, must be repeated.
    pub async fn validate_lookup(&self, notification_count: u64) -> Option<LookupGuard> {
        let guard = self.unsent_replies.clone().read_owned().await;
        (self.count_notifications() == notification_count).then_some(guard)
    }

    /// Returns when every earlier lookup has been answered or will be repeated.
    pub async fn start_notification(&self) {
        self.notification_count.fetch_add(1, Ordering::SeqCst);
        drop(self.block_replies().await);
    }

    pub async fn block_replies(&self) -> RwLockWriteGuard<'_, ()> {
        self.unsent_replies.write().await
    }
}
