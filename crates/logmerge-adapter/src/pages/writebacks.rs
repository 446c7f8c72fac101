//! Writebacks of modified pages, which must not wait for the lease.
//!
//! The kernel keeps such a page readable until its writeback is answered. So past the lease the answer comes at once, and
//! the write is **deferred** until the renewal. Like any uncommitted change, it is lost if the client is fenced first.
//! Later requests for the file, and the release of its lock, wait for the deferred writes.
//!
//! No page is filled past the lease, so the queues hold at most the pages that the kernel had allowed to be dirty (I12).

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use logmerge_fs::{Bytes, File, InodeNumber, Result, WriteMode};
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::port::{Port, run_until_expiry, wait_for_lease};

#[derive(Clone)]
pub struct Writeback {
    pub file: File,
    pub data: Bytes,
    pub mode: WriteMode,
}

impl Writeback {
    async fn write_data(&self) -> Result<()> {
        self.file.write_bytes(self.data.clone(), self.mode, false).await.map(drop)
    }
}

pub struct Writebacks {
    /// The deferred writes, oldest first. No queue is empty.
    queues: Mutex<HashMap<InodeNumber, VecDeque<Writeback>>>,
    queue_count: AtomicUsize,
    queue_removed: Notify,
    /// The unanswered requests, by their inodes and their numbers in the order of arrival.
    running_writes: watch::Sender<BTreeSet<(InodeNumber, u64)>>,
    started_write_count: AtomicU64,
    port: Arc<dyn Port>,
}

impl Writebacks {
    pub fn new(port: Arc<dyn Port>) -> Self {
        let (queues, queue_count, queue_removed, running_writes, started_write_count) = Default::default();
        Self { queues, queue_count, queue_removed, running_writes, started_write_count, port }
    }

    /// Returns when the request may be answered. Must not be cancelled.
    pub async fn run_writeback(self: &Arc<Self>, writeback: Writeback) -> Result<()> {
        let key = (writeback.file.inode(), self.started_write_count.fetch_add(1, Ordering::SeqCst));
        self.running_writes.send_modify(|writes| _ = writes.insert(key));
        let result = self.write_or_defer(writeback).await;
        self.running_writes.send_modify(|writes| _ = writes.remove(&key));
        result
    }

    async fn write_or_defer(self: &Arc<Self>, writeback: Writeback) -> Result<()> {
        let inode = writeback.file.inode();
        let write = async {
            self.wait_for_deferred_writes(inode).await;
            writeback.write_data().await
        };
        if let Some(result) = run_until_expiry(&*self.port, write).await {
            return result;
        }
        let mut queues = self.queues.lock();
        let create_queue = || {
            self.queue_count.fetch_add(1, Ordering::SeqCst);
            tokio::spawn(self.clone().drain_queue(inode));
            VecDeque::new()
        };
        queues.entry(inode).or_insert_with(create_queue).push_back(writeback);
        Ok(())
    }

    async fn drain_queue(self: Arc<Self>, inode: InodeNumber) {
        let mut has_failed = false;
        loop {
            // A write that starts after a fence fails without requesting the lock.
            wait_for_lease(&*self.port).await;
            let writeback = self.queues.lock()[&inode][0].clone();
            let Some(result) = run_until_expiry(&*self.port, writeback.write_data()).await else { continue };
            let mut queues = self.queues.lock();
            let queue = queues.get_mut(&inode).expect("only this task removes the queue");
            if let Err(error) = result
                && !std::mem::replace(&mut has_failed, true)
            {
                tracing::warn!(%inode, %error, write_count = queue.len(), "deferred writebacks failed");
            }
            queue.pop_front();
            if queue.is_empty() {
                queues.remove(&inode);
                self.queue_count.fetch_sub(1, Ordering::SeqCst);
                return self.queue_removed.notify_waiters();
            }
        }
    }

    pub async fn wait_for_deferred_writes(&self, inode: InodeNumber) {
        while self.queue_count.load(Ordering::SeqCst) > 0 {
            let queue_removed = self.queue_removed.notified();
            if !self.queues.lock().contains_key(&inode) {
                return;
            }
            queue_removed.await;
        }
    }

    /// Returns when each writeback of `inode` that has arrived so far has been applied or has failed.
    pub async fn wait_for_earlier_writes(&self, inode: InodeNumber) {
        let earlier_keys = (inode, 0)..(inode, self.started_write_count.load(Ordering::SeqCst));
        let mut receiver = self.running_writes.subscribe();
        drop(receiver.wait_for(|writes| writes.range(earlier_keys.clone()).next().is_none()).await);
        self.wait_for_deferred_writes(inode).await;
    }

    /// Whether a writeback of `inode` has arrived, and has neither been applied nor failed.
    pub fn has_waiting_write(&self, inode: InodeNumber) -> bool {
        // A deferred write enters its queue before it stops running.
        let is_running = self.running_writes.borrow().range((inode, 0)..=(inode, u64::MAX)).next().is_some();
        is_running || self.queues.lock().contains_key(&inode)
    }

    pub fn list_deferred_inodes(&self) -> Vec<InodeNumber> {
        self.queues.lock().keys().copied().collect()
    }

    pub async fn wait_for_all_deferred_writes(&self) {
        for inode in self.list_deferred_inodes() {
            self.wait_for_deferred_writes(inode).await;
        }
    }
}
