//! The messages that are written to `/dev/fuse` without `fuser`'s reply types, and the watchdog that can cancel some of them.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use async_trait::async_trait;
use fuser::INodeNo;
use logmerge_adapter::port::{
    CancellableReply, Location, NotificationWait, Notifier, PageNotification, RequestId, Watchdog,
    WatchedFile,
};
use logmerge_fs::InodeNumber;
use tokio::sync::watch;

use super::LinuxPort;
use crate::linux::blocking::spawn_unqueued;
use crate::linux::convert::to_node_id;
use crate::linux::encoded_reply::write_reply;
use crate::linux::notifications::{drop_pages, invalidate_attributes, raise_size, run_until_blocked};
use crate::watchdog::ttls::call_with_ttl;

#[async_trait]
impl Notifier for LinuxPort {
    fn invalidate_attributes(&self, inode: InodeNumber) -> bool {
        let node_id = InodeNumber(to_node_id(inode, self.own_mount.root()).0);
        invalidate_attributes(self.watchdog.device().as_fd(), node_id)
    }

    fn raise_size(&self, inode: InodeNumber, size_bytes: u64) {
        raise_size(self.watchdog.device().as_fd(), inode, size_bytes)
    }

    async fn notify_pages(
        &self,
        inode: InodeNumber,
        notification: PageNotification,
        wait: NotificationWait,
        finish: Box<dyn FnOnce() + Send>,
    ) {
        let watchdog = self.watchdog.clone();
        let notify = move || {
            let device = watchdog.device().as_fd();
            match notification {
                PageNotification::DropPages { offset, length } => drop_pages(device, inode, offset, length),
                PageNotification::RaiseSize { size_bytes } => raise_size(device, inode, size_bytes),
            }
            finish();
        };
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        match wait {
            NotificationWait::UntilFinished => _ = spawn_unqueued(notify).await,
            NotificationWait::UntilBlocked => run_until_blocked(notify).await,
        }
    }

    fn supports_expiry(&self) -> bool {
        self.can_expire_entries.load(Ordering::Relaxed)
    }

    async fn expire_entry(&self, (parent, name): Location) -> bool {
        let notifier = self.notifier.get().filter(|_| self.supports_expiry());
        let Some(notifier) = notifier.cloned() else { return false };
        let parent = to_node_id(parent, self.own_mount.root());
        // `fuser` reports a missing dentry as a success.
        matches!(spawn_unqueued(move || notifier.expire_entry(parent, &name)).await, Ok(Ok(())))
    }

    fn supports_pruning(&self) -> bool {
        self.can_prune.load(Ordering::Relaxed)
    }

    async fn prune_inodes(&self, inodes: Vec<InodeNumber>) {
        let Some(notifier) = self.notifier.get().cloned() else { return };
        let node_ids = Vec::from_iter(inodes.into_iter().map(|inode| INodeNo(inode.0)));
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || notifier.prune(&node_ids)).await {
            tracing::debug!(%error, "prune notification failed");
        }
    }
}

impl Watchdog for LinuxPort {
    fn publish_ttl(&self, slot_index: usize, inode: Option<InodeNumber>) {
        let node_id = inode.map_or(0, |inode| to_node_id(inode, self.own_mount.root()).0);
        self.watchdog.memory.ttl_node_ids[slot_index].store(node_id, Ordering::SeqCst);
    }

    fn watch_file(&self, inode: InodeNumber) -> Option<Arc<dyn WatchedFile>> {
        Some(Arc::new(self.watchdog.watch_file(inode)?))
    }

    fn get_phase(&self) -> u64 {
        self.watchdog.get_phase()
    }

    fn has_expired(&self) -> bool {
        self.watchdog.memory.has_expired()
    }

    fn subscribe_to_expiry(&self) -> watch::Receiver<bool> {
        self.watchdog.is_expired.subscribe()
    }

    fn try_send_reply(&self, phase: u64, request_id: RequestId, reply: CancellableReply<'_>) -> bool {
        let device = self.reply_device.get().expect("reply_device is set before the first request");
        let memory = &self.watchdog.memory;
        let write = |ttl_nanos: &_| {
            write_reply(device.as_fd(), request_id, reply, memory.get_reply_error(phase), ttl_nanos)
        };
        let result = match reply {
            CancellableReply::CachedAttributes(_, ttl) => call_with_ttl(memory, ttl, write),
            _ => write(&AtomicU32::new(0)),
        };
        !result.is_err_and(|error| error.raw_os_error() == Some(libc::EINVAL))
    }

    fn is_connection_aborted(&self) -> bool {
        self.watchdog.is_connection_aborted()
    }
}
