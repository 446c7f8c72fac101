//! The replies of a mount process whose watchdog may have run since it prepared them, and the restoration of sizes.
//!
//! An append may be waiting for an inode's kernel lock. So the size is restored before the reply to a request whose caller
//! holds that lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use fuser::RequestId;
use futures::StreamExt;
use logmerge_fs::{Attributes, Bytes, Error, File, InodeNumber, Result};
use tokio::time::{sleep, timeout};

use super::inode_locks::{hold_inode_lock, list_writable_inodes};
use crate::dispatch::{Context, MountState};
use crate::kernel_size::UNBOUNDED_BYTES;
use crate::linux::notifications::POLL_INTERVAL;
use crate::metadata_cache::EncodedReply;
use crate::own_mount::run_without_descriptors;

const MAX_CONCURRENT_RESTORATIONS: usize = 8;
/// Longer than the wait after which the kernel hands a lock to its first waiter.
const LOCK_HANDOFF_DELAY: Duration = Duration::from_millis(20);

impl MountState {
    /// Returns when every process that has `inode` open for writing has been killed or has closed it.
    async fn wait_for_writers(&self, inode: InodeNumber) {
        let (interval, device) = (self.watchdog.memory.get_lease() / 10, self.watchdog.memory.get_device());
        loop {
            let start_time = Instant::now();
            sleep(interval).await;
            let mut last_scan = self.watchdog.writable_inodes.lock().await;
            if last_scan.as_ref().is_none_or(|(scan_time, _)| *scan_time < start_time) {
                let scan_time = Instant::now();
                *last_scan =
                    Some(scan_time).zip(run_without_descriptors(move || list_writable_inodes(device)).await);
            }
            if last_scan.as_ref().is_some_and(|(_, inodes)| !inodes.contains(&inode)) {
                return;
            }
        }
    }

    /// Gives the kernel the size of each file that has been open for reading.
    pub(super) async fn restore_sizes(self: Arc<Self>, phase: u64) {
        let context = &self.create_context();
        futures::stream::iter(context.list_files_with_readers())
            // The next request reports a file that a fence has made unusable.
            .for_each_concurrent(MAX_CONCURRENT_RESTORATIONS, |file| async move {
                _ = context.restore_size(&file).await
            })
            .await;
        if phase.is_multiple_of(2) {
            self.watchdog.restored_phase.store(phase, SeqCst);
        }
    }
}

impl Context {
    pub async fn restore_size(&self, file: &File) -> Result<()> {
        self.synchronize_size(file, file.get_size().await?).await.map(drop)
    }

    /// Called before a reply after which the caller unlocks `inode`. Returns the phase whose raise has been undone.
    pub async fn prepare_unlock(&self, inode: InodeNumber) -> u64 {
        let (sizes, watchdog) = (&self.state.sizes, &self.state.watchdog);
        let phase = watchdog.get_phase();
        // A fence can fail the handle during the restoration.
        while phase > 0
            && sizes.has_had_reader(inode)
            && (!phase.is_multiple_of(2) || sizes.may_be_unbounded(inode))
            && let Some(file) = self.find_usable_file(inode)
            && Box::pin(self.restore_size(&file)).await.is_err()
            && file.check_usable().is_err()
        {}
        phase
    }

    /// Like [`Self::prepare_unlock`], but also returns when no process can append any more. No signal ends a wait for the
    /// kernel's lock, so killed writers could not exit otherwise.
    pub async fn delay_unlock(&self, inode: InodeNumber) {
        tokio::select! {
            _ = self.prepare_unlock(inode) => {}
            () = self.state.wait_for_writers(inode) => {}
        }
    }

    /// Like [`Self::prepare_unlock`], for a request that does not name the inodes that its caller has locked.
    pub async fn prepare_unknown_unlocks(&self) {
        let watchdog = &self.state.watchdog;
        let is_restored = || watchdog.get_phase() == watchdog.restored_phase.load(SeqCst);
        if !is_restored() {
            let restoration = async {
                while !is_restored() {
                    sleep(POLL_INTERVAL).await;
                }
            };
            // The restoration of an unrelated file may wait for another node.
            let _ = Box::pin(timeout(watchdog.memory.get_lease() / 10, restoration)).await;
        }
    }

    /// Sends `reply` and `data`. Returns `false` instead if the watchdog has started since `phase`, wherever this process
    /// was stopped.
    pub fn try_send_reply(&self, phase: u64, reply: EncodedReply<'_>, data: &[Bytes]) -> bool {
        let reply = reply.with_error(self.state.watchdog.get_reply_error(phase));
        self.state.metadata_cache.try_send_reply(&reply, data)
    }

    /// Answers with `fields` after [`Self::prepare_unlock`]. Returns `Some` if the reply is still to be sent.
    pub async fn send_with_restored_size(
        &self,
        request_id: RequestId,
        inode: InodeNumber,
        fields: &[u32],
    ) -> Option<()> {
        while self.state.sizes.has_had_reader(inode) {
            let phase = self.prepare_unlock(inode).await;
            if self.try_send_reply(phase, EncodedReply::for_fields(request_id, fields), &[]) {
                return None;
            }
        }
        Some(())
    }

    /// Answers a SETATTR or LINK, whose size the kernel would assign even over the watchdog's raise. `attributes` were read
    /// after `phase`. Returns them if they are still to be sent.
    pub async fn send_assignment(
        &self,
        mut phase: u64,
        mut attributes: Attributes,
        encode_reply: impl Fn(&Attributes) -> EncodedReply<'static>,
    ) -> Result<Option<Attributes>> {
        let inode = attributes.inode;
        if !self.state.sizes.has_had_reader(inode) {
            return Ok(Some(attributes));
        }
        while !self.try_send_reply(phase, encode_reply(&attributes), &[]) {
            phase = self.state.watchdog.get_phase();
            let read = self.file_system.get_attributes(inode);
            attributes = Box::pin(self.prepare_attribute_assignment(inode, read, false)).await?;
            self.state.permissions.record_reply(&attributes);
        }
        Ok(None)
    }

    /// Fails an append whose `offset` is the unbounded size with `EINTR`, and restores the size for its repetition.
    /// After a success, the kernel would set the file position from that offset.
    pub async fn check_append_offset(&self, file: &File, offset: u64) -> Result<()> {
        if offset < UNBOUNDED_BYTES || Box::pin(file.get_size()).await? >= UNBOUNDED_BYTES {
            return Ok(());
        }
        // The kernel ignores attribute replies during an append through the page cache, so another thread locks the inode.
        let inode = file.inode();
        let restoration = self.state.with_kernel_inode(inode, self.thread_id(), hold_inode_lock);
        if let Ok(Err(error)) = Box::pin(timeout(LOCK_HANDOFF_DELAY, restoration)).await {
            // The mount is detached, so a repetition would have the same offset.
            return Err(Error::new(libc::EIO, format!("restore size failed: {error} (inode={inode})")));
        }
        Err(Error::from_errno(libc::EINTR))
    }
}
