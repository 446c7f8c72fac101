//! Keeps the dentry of a removed link valid for overlayfs, which uses a file's first upper dentry for all of its links.
//!
//! Its revalidation is a LOOKUP of the removed name, which another file may have by then. So the dentry gets an unlimited TTL,
//! which only the reply to a revalidation can set:
//!
//! 1. Before the removal is answered, a thread of this process opens the dentry and starts a second revalidation.
//! 2. That LOOKUP is answered when the kernel has unhashed the dentry, so that no path can reach it.
//! 3. Other path walks wait in their permission checks until the thread has applied the reply.

use std::ffi::{OsStr, OsString};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use logmerge_fs::{Attributes, Error, FileSystem, InodeNumber, Result};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::KernelNames;
use crate::attributes::AttributeReply;
use crate::directories::move_retries::wait_until;
use crate::own_mount::InodeUse;

/// Each wait ends after `lease / TIMEOUT_DIVISOR`. The dentry then keeps expiring.
const TIMEOUT_DIVISOR: u32 = 8;

pub struct TtlUpdate {
    parent: InodeNumber,
    name: OsString,
    attributes: Attributes,
    thread_id: AtomicU32,
    /// The link in `/proc` of the thread's descriptor of the dentry.
    link_path: OnceLock<String>,
    /// The second LOOKUP has arrived.
    is_revalidating: AtomicBool,
    /// Cancelled before the removal is answered. Until then its sender has locked the parent, so no LOOKUP creates a dentry.
    removal_token: CancellationToken,
}

impl TtlUpdate {
    fn revalidate_dentry(&self, parent: BorrowedFd<'_>) -> std::io::Result<()> {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        self.thread_id.store(thread_id, Ordering::SeqCst);
        let dentry = rustix::fs::openat(parent, &self.name, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty())?;
        self.link_path.get_or_init(|| format!("/proc/self/task/{thread_id}/fd/{}", dentry.as_raw_fd()));
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
        Ok(rustix::fs::statx(parent, &self.name, flags, StatxFlags::INO).map(drop)?)
    }

    fn is_unhashed(&self, link_path: &str) -> bool {
        let mut unhashed_name = self.name.clone();
        unhashed_name.push(" (deleted)");
        std::fs::read_link(link_path).is_ok_and(|path| path.file_name() == Some(&unhashed_name))
    }
}

/// An update lasts until its thread has ended.
#[derive(Default)]
pub struct TtlUpdates(Mutex<Vec<Weak<TtlUpdate>>>);

impl TtlUpdates {
    pub fn find_update(&self, thread_id: u32, parent: InodeNumber, name: &OsStr) -> Option<Arc<TtlUpdate>> {
        self.0.lock().iter().filter_map(Weak::upgrade).find(|update| {
            update.thread_id.load(Ordering::SeqCst) == thread_id
                && update.parent == parent
                && update.name == name
        })
    }
}

impl KernelNames {
    /// Call it before answering the removal of `name` from the file with `attributes`, which has other links.
    pub(super) async fn start_ttl_update(
        &self,
        caller: &FileSystem,
        (parent, name): (InodeNumber, &OsStr),
        attributes: Attributes,
    ) {
        let update = Arc::new(TtlUpdate {
            parent,
            name: name.to_owned(),
            attributes,
            thread_id: AtomicU32::default(),
            link_path: OnceLock::new(),
            is_revalidating: AtomicBool::default(),
            removal_token: CancellationToken::new(),
        });
        let _guard = update.removal_token.clone().drop_guard();
        {
            let updates = &mut self.ttl_updates.0.lock();
            updates.retain(|other| other.strong_count() > 0);
            updates.push(Arc::downgrade(&update));
        }
        let (own_mount, caller_id, thread_update) =
            (self.own_mount.clone(), caller.caller().id, update.clone());
        let thread = tokio::spawn(async move {
            let usage = InodeUse { inode: parent, is_refresh: false };
            own_mount
                .use_kernel_inode(usage, caller_id, move |parent| thread_update.revalidate_dentry(parent))
                .await
        });
        let may_reply = || update.is_revalidating.load(Ordering::SeqCst) || thread.is_finished();
        let _ = timeout(caller.environment().settings.lease / TIMEOUT_DIVISOR, wait_until(may_reply)).await;
    }

    /// Answers a LOOKUP by the thread of `update`. Returns whether the dentry is unhashed. `EINTR` leaves the dentry alone.
    pub(super) async fn answer_ttl_update(
        &self,
        caller: &FileSystem,
        update: Arc<TtlUpdate>,
    ) -> Result<(AttributeReply, bool)> {
        if update.removal_token.is_cancelled() {
            return Err(Error::from_errno(libc::EINTR));
        }
        let link_path = update.link_path.get();
        if let Some(link_path) = link_path {
            update.is_revalidating.store(true, Ordering::SeqCst);
            let wait = wait_until(|| update.is_unhashed(link_path));
            (timeout(caller.environment().settings.lease / TIMEOUT_DIVISOR, wait).await)
                .map_err(|_| Error::from_errno(libc::EINTR))?;
        }
        self.retained_inodes.retain_if_fifo(caller, &update.attributes).await;
        // The kernel then discards the attributes, which may be old.
        self.attributes.invalidate_attributes(update.attributes.inode);
        Ok((AttributeReply::new(update.attributes), link_path.is_some()))
    }

    /// Call it in a GETATTR.
    pub(super) async fn wait_for_ttl_updates(&self, caller: &FileSystem) {
        if !self.attributes.has_upper_layer() || self.own_mount.is_own_thread(caller.caller().id) {
            return;
        }
        let mut updates = self.ttl_updates.0.lock().clone();
        updates.retain(|update| {
            update.upgrade().is_some_and(|update| update.is_revalidating.load(Ordering::SeqCst))
        });
        if !updates.is_empty() {
            let wait = wait_until(|| updates.iter().all(|update| update.strong_count() == 0));
            let _ = Box::pin(timeout(caller.environment().settings.lease / TIMEOUT_DIVISOR, wait)).await;
        }
    }
}
