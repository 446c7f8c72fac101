//! The end of the lease, at which a second process, the **watchdog**, drops the pages of open files and makes their sizes
//! unbounded (I10). See `journal/lease-expiry.md`.

use std::sync::Arc;

use logmerge_fs::InodeNumber;
use tokio::sync::watch;

use super::messages::{CancellableReply, RequestId};

/// The inodes, and the names, that can have a TTL at once (I12).
pub const MAX_TTL_COUNT: usize = 1 << 16;

/// Keeps a file among those that the watchdog invalidates, until it is dropped.
pub trait WatchedFile: Send + Sync {
    /// Called before the reply after which the kernel may have pages.
    fn mark_pages_cached(&self, is_modifiable: bool);
}

pub trait Watchdog {
    /// Sets the inode whose attributes and ACLs the watchdog invalidates for this slot. Called before a reply with a TTL.
    fn publish_ttl(&self, slot_index: usize, inode: Option<InodeNumber>);

    /// Returns `None` if too many files are watched.
    fn watch_file(&self, inode: InodeNumber) -> Option<Arc<dyn WatchedFile>>;

    /// Rises before and after each run of the watchdog, so it is odd during one.
    fn get_phase(&self) -> u64;

    /// Reads the clock.
    fn has_expired(&self) -> bool;

    /// The value follows [`Self::has_expired`], once this process has noticed a change.
    fn subscribe_to_expiry(&self) -> watch::Receiver<bool>;

    /// Sends `reply`. Returns `false` instead if the watchdog has started since `phase`, wherever this process was stopped.
    fn try_send_reply(&self, phase: u64, request_id: RequestId, reply: CancellableReply<'_>) -> bool;

    /// Whether the connection has ended although the file system still exists, as after `umount -f` with open files.
    fn is_connection_aborted(&self) -> bool;
}

/// Drops `future`, and returns `None`, if the lease is expired while it waits.
pub async fn run_until_expiry<F: Future>(watchdog: &(dyn Watchdog + Sync), future: F) -> Option<F::Output> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = async { _ = watchdog.subscribe_to_expiry().wait_for(|is_expired| *is_expired).await } => None,
    }
}

pub async fn wait_for_lease(watchdog: &(dyn Watchdog + Sync)) {
    let _ = watchdog.subscribe_to_expiry().wait_for(|is_expired| !is_expired).await;
}
