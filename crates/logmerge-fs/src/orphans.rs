//! Deletion of inodes that outlive their last name, and completion of truncations that span several operations.
//!
//! Every step reads the inode under its exclusive lock and deletes only chunks that it finds, so any number of
//! clients may reclaim one inode at once and each chunk is still freed once. The orphan item is written in the
//! operation that creates the obligation, so the sweeper finishes whatever a crashed client leaves.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use logmerge_client::{Client, LockMode, Operation, run_in_background};
use logmerge_format::{InodeNumber, InodeValue, KeyKind, KeyRange};
use logmerge_rpc::messages::SweepPermit;
use logmerge_runtime::HashSet;
use parking_lot::RwLock;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::inode::Inode;
use crate::{FileSystem, FileType, Result};

/// Closed orphans that wait for deletion. Any beyond these are left to the sweeper.
const MAX_QUEUED_ORPHANS: usize = 1 << 16;
const SWEEP_BATCH_COUNT: usize = 1024;

/// What an operation left to do for an inode.
#[derive(Clone, Copy, PartialEq, Eq)]
#[must_use]
pub(crate) enum Cleanup {
    /// Nothing, or nothing for this client: the sweeper deletes an orphan that is open elsewhere.
    None,
    AfterClose(InodeNumber),
    MoreChunks(InodeNumber),
}

impl Inode {
    /// Removes one link, and deletes the inode if that was the last and no client has it open.
    pub fn remove_link(&mut self, operation: &mut Operation<'_>) -> Result<Cleanup> {
        self.value.link_count = self.value.link_count.saturating_sub(1);
        self.update_ctime(operation);
        let cleanup = self.reclaim_batch(operation)?;
        self.store_or_delete(operation, cleanup)
    }

    /// Deletes one batch of the chunks that are no longer needed.
    fn reclaim_batch(&mut self, operation: &mut Operation<'_>) -> Result<Cleanup> {
        let is_unlinked = self.value.link_count == 0;
        let is_open_here = operation.is_open_here(self.number);
        if is_unlinked && !is_open_here && !operation.is_open_elsewhere(self.number)? {
            self.value.flags |= InodeValue::DELETION_PENDING;
            if self.file_type == FileType::Regular {
                self.truncate(operation, 0)?;
            }
        } else if self.has_flag(InodeValue::TRUNCATION_PENDING) {
            self.truncate(operation, self.value.size_bytes)?;
        }
        Ok(if self.has_flag(InodeValue::TRUNCATION_PENDING) {
            Cleanup::MoreChunks(self.number)
        } else if is_unlinked && is_open_here {
            Cleanup::AfterClose(self.number)
        } else {
            Cleanup::None
        })
    }

    fn store_or_delete(&mut self, operation: &mut Operation<'_>, cleanup: Cleanup) -> Result<Cleanup> {
        if self.has_flag(InodeValue::DELETION_PENDING) && cleanup == Cleanup::None {
            self.delete(operation)?;
        } else {
            self.store(operation)?;
        }
        Ok(cleanup)
    }
}

fn reclaim_next_batch(operation: &mut Operation<'_>, number: InodeNumber) -> Result<Cleanup> {
    operation.declare_internal();
    operation.use_delete_credit();
    let Some(mut inode) = Inode::find(operation, number, LockMode::Exclusive)? else {
        return Ok(Cleanup::None);
    };
    let old_value = inode.value;
    let cleanup = inode.reclaim_batch(operation)?;
    if inode.value == old_value { Ok(cleanup) } else { inode.store_or_delete(operation, cleanup) }
}

/// Runs batches until `number` has no chunks left to delete.
pub(crate) async fn reclaim_inode(client: &Client, number: InodeNumber) -> Result<Cleanup> {
    loop {
        match client.run(|operation| reclaim_next_batch(operation, number)).await? {
            Cleanup::MoreChunks(_) => tokio::task::yield_now().await,
            cleanup => return Ok(cleanup),
        }
    }
}

/// Like [`reclaim_inode`], where a failure only postpones the work until the next sweep.
async fn reclaim_or_postpone(client: &Client, inode: InodeNumber) -> Cleanup {
    // Boxed because this path is rare and would enlarge the future of every unlink and rename.
    Box::pin(reclaim_inode(client, inode)).await.unwrap_or_else(|error| {
        tracing::debug!(%inode, %error, "reclaim failed and is left to the orphan sweeper");
        Cleanup::None
    })
}

/// Returns `Break` if `permit` has ended, since a fenced client may then have the file open.
async fn reclaim_unless_open(
    client: &Client,
    inode: InodeNumber,
    permit: Option<SweepPermit>,
) -> Result<ControlFlow<()>> {
    // Asking first avoids revoking the lock of a client that is using the file.
    let mut is_open = client.check_open_elsewhere(inode).await?;
    if !is_open {
        // The holder of a lock reports its opens only when that is revoked. It can keep its caches if only a shared lock is requested.
        lock_inode(client, inode).await?;
        is_open = client.check_open_elsewhere(inode).await?;
    }
    let check_open = |operation: &mut Operation<'_>| -> Result<bool> {
        operation.declare_internal();
        let is_unlinked = Inode::find(operation, inode, LockMode::Exclusive)?
            .is_some_and(|inode| inode.value.link_count == 0);
        Ok(is_unlinked && operation.is_open_elsewhere(inode)?)
    };
    if is_open || client.run(check_open).await? {
        return Ok(ControlFlow::Continue(()));
    }
    // Nobody can open a closed file without a name, so it stays closed through any later fence.
    if let Some(permit) = permit
        && !client.check_sweep_permit(permit).await?
    {
        return Ok(ControlFlow::Break(()));
    }
    let _ = reclaim_inode(client, inode).await?;
    Ok(ControlFlow::Continue(()))
}

/// Takes the shared lock of `inode`, for no program.
pub(crate) async fn lock_inode(client: &Client, inode: InodeNumber) -> Result<()> {
    let lock = |operation: &mut Operation<'_>| {
        operation.declare_internal();
        Inode::find(operation, inode, LockMode::Shared).map(drop)
    };
    client.run(lock).await
}

/// Ends early if `permit` has ended. The leader then decides when to sweep again.
pub(crate) async fn sweep_orphans(client: &Client, permit: Option<SweepPermit>) -> Result<()> {
    let mut range = KeyRange::for_kind(InodeNumber::ORPHAN_LIST, KeyKind::Orphan);
    let mut result = Ok(());
    loop {
        let items = client.scan_committed(range.clone(), SWEEP_BATCH_COUNT).await?;
        for (key, _) in &items {
            range.start = key.to_successor();
            if let Some(inode) =
                key.parse_fields().and_then(|key| key.parse_numeric_suffix()).map(InodeNumber)
            {
                // One unreadable orphan must not keep the later ones from being deleted.
                match reclaim_unless_open(client, inode, permit).await {
                    Ok(ControlFlow::Break(())) => return result,
                    other => result = result.and(other.map(drop)),
                }
            }
        }
        if items.len() < SWEEP_BATCH_COUNT {
            return result;
        }
    }
}

/// The orphans that this client made while it had them open. A task deletes each after its last close.
pub(crate) struct Orphans {
    tracked: Arc<RwLock<HashSet<InodeNumber>>>,
    deletion_count: Arc<AtomicU64>,
    queue: mpsc::Sender<InodeNumber>,
    _task: AbortOnDropHandle<()>,
}

impl Orphans {
    pub fn start(client: Client) -> Self {
        let tracked = Arc::new(RwLock::new(HashSet::default()));
        let (queue, mut receiver) = mpsc::channel(MAX_QUEUED_ORPHANS);
        let deletion_count = Arc::new(AtomicU64::new(0));
        let (task_tracked, task_deletion_count) = (tracked.clone(), deletion_count.clone());
        let task = tokio::spawn(async move {
            while let Some(inode) = receiver.recv().await {
                if run_in_background(reclaim_or_postpone(&client, inode)).await == Cleanup::None {
                    task_deletion_count.fetch_add(1, Ordering::Relaxed);
                    task_tracked.write().remove(&inode);
                }
            }
        });
        Self { tracked, deletion_count, queue, _task: AbortOnDropHandle::new(task) }
    }

    pub fn count_tracked_deletions(&self) -> u64 {
        self.deletion_count.load(Ordering::Relaxed)
    }

    pub fn track_inode(&self, inode: InodeNumber) {
        self.tracked.write().insert(inode);
    }

    pub fn handle_close(&self, inode: InodeNumber) {
        if self.tracked.read().contains(&inode) && self.queue.try_send(inode).is_err() {
            self.tracked.write().remove(&inode);
        }
    }

    /// Leaves the remaining orphans to the sweeper if one takes a quarter of a lease, as with the lock of a silent client.
    pub async fn reclaim_tracked(&self, client: &Client) {
        let tracked = std::mem::take(&mut *self.tracked.write());
        let duration = client.transport().environment().settings.lease / 4;
        for inode in tracked {
            if tokio::time::timeout(duration, run_in_background(reclaim_or_postpone(client, inode)))
                .await
                .is_err()
            {
                return;
            }
        }
    }
}

impl FileSystem {
    /// Deletes this client's orphans that are closed by now, which frees their quota. Returns whether it has deleted any since
    /// [`Orphans::count_tracked_deletions`] returned `earlier_count`.
    pub(crate) async fn reclaim_closed_orphans(&self, earlier_count: u64) -> bool {
        let (orphans, client) = (&self.shared.orphans, &self.shared.client);
        let tracked = Vec::from_iter(orphans.tracked.read().iter().copied());
        if let Some(kernel) = self.shared.get_kernel().filter(|_| !tracked.is_empty()) {
            kernel.deliver_closes(true).await;
        }
        let mut has_deleted = false;
        for inode in tracked {
            if self.run(|operation| Ok(operation.is_open_here(inode))).await == Ok(false) {
                has_deleted |= reclaim_or_postpone(client, inode).await == Cleanup::None;
            }
        }
        has_deleted || orphans.count_tracked_deletions() > earlier_count
    }

    pub(crate) async fn finish_cleanup(&self, mut cleanup: Cleanup) {
        if let Cleanup::MoreChunks(inode) = cleanup {
            cleanup = reclaim_or_postpone(&self.shared.client, inode).await;
        }
        if let Cleanup::AfterClose(inode) = cleanup {
            self.shared.orphans.track_inode(inode);
            // The last close may have come between the operation and `track_inode`.
            self.shared.orphans.handle_close(inode);
        }
    }
}
