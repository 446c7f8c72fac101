//! Deletion of inodes that outlive their last name, and completion of truncations that span several operations.
//!
//! Every step reads the inode under its exclusive lock and deletes only chunks that it finds, so any number of
//! clients may reclaim one inode at once and each chunk is still freed once. The orphan item is written in the
//! operation that creates the obligation, so the sweeper finishes whatever a crashed client leaves.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, stream};
use logmerge_client::{Client, LockMode, Operation, run_in_background};
use logmerge_format::{InodeNumber, InodeValue, KeyKind, KeyRange};
use logmerge_rpc::messages::{MAX_PERMIT_INODES, OrphanPermit, SweepPermit};
use logmerge_runtime::HashSet;
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::inode::Inode;
use crate::{FileSystem, FileType, Result};

/// Closed orphans that wait for deletion. Any beyond these are left to the sweeper.
const MAX_QUEUED_ORPHANS: usize = 1 << 16;
/// Only this many orphans whose locks a dead client has delay the deletion of the others.
const MAX_CONCURRENT_ORPHANS: usize = 256;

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
        let cleanup = self.reclaim_batch(operation, Deletion::Permitted)?;
        if self.value.link_count == 0 && operation.is_open_here(self.number) {
            operation.watch_openers(self.number)?;
        }
        self.store_or_delete(operation, cleanup)
    }

    /// Deletes one batch of the chunks that are no longer needed.
    fn reclaim_batch(&mut self, operation: &mut Operation<'_>, deletion: Deletion) -> Result<Cleanup> {
        let is_unlinked = self.value.link_count == 0;
        let is_open_here = operation.is_open_here(self.number);
        let may_delete = deletion == Deletion::Permitted || self.has_flag(InodeValue::DELETION_PENDING);
        if is_unlinked && may_delete && !is_open_here && !operation.is_open_elsewhere(self.number)? {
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

/// Whether a step may start the deletion of a closed orphan.
#[derive(Clone, Copy, PartialEq)]
enum Deletion {
    /// A fenced client may have it open.
    Forbidden,
    Permitted,
}

fn reclaim_next_batch(
    operation: &mut Operation<'_>,
    number: InodeNumber,
    deletion: Deletion,
) -> Result<Cleanup> {
    operation.declare_internal();
    operation.use_delete_credit();
    let Some(mut inode) = Inode::find(operation, number, LockMode::Exclusive)? else {
        return Ok(Cleanup::None);
    };
    let old_value = inode.value;
    let cleanup = inode.reclaim_batch(operation, deletion)?;
    if inode.value == old_value { Ok(cleanup) } else { inode.store_or_delete(operation, cleanup) }
}

/// Runs batches until `number` has no chunks left to delete.
async fn reclaim_batches(client: &Client, number: InodeNumber, deletion: Deletion) -> Result<Cleanup> {
    loop {
        match client.run(|operation| reclaim_next_batch(operation, number, deletion)).await? {
            Cleanup::MoreChunks(_) => tokio::task::yield_now().await,
            cleanup => return Ok(cleanup),
        }
    }
}

/// Finishes a truncation or a deletion that has started.
pub(crate) async fn reclaim_inode(client: &Client, number: InodeNumber) -> Result<Cleanup> {
    reclaim_batches(client, number, Deletion::Forbidden).await
}

/// Deletes an orphan of this client, unless any client, fenced or not, has it open.
async fn reclaim_own_orphan(client: &Client, inode: InodeNumber) -> Result<Cleanup> {
    let reclaim_if_unshared = |operation: &mut Operation<'_>| {
        operation.declare_internal();
        if operation.is_open_here(inode) {
            Ok(Some(Cleanup::AfterClose(inode)))
        } else if operation.may_have_had_other_openers(inode) {
            Ok(None)
        } else {
            reclaim_next_batch(operation, inode, Deletion::Permitted).map(Some)
        }
    };
    let cleanup = match client.run(reclaim_if_unshared).await? {
        Some(Cleanup::MoreChunks(_)) => reclaim_inode(client, inode).await?,
        Some(cleanup) => cleanup,
        None => loop {
            let permit = client.request_orphan_permit(&[inode]).await?;
            if permit.as_ref().is_some_and(|permit| !permit.protected_inodes.is_empty()) {
                break Cleanup::None;
            }
            let permit = permit.map(|permit| permit.permit);
            if let ControlFlow::Continue(cleanup) = reclaim_if_closed(client, inode, permit).await? {
                break cleanup;
            }
        },
    };
    if cleanup == Cleanup::None {
        client.unwatch_openers(inode);
    }
    Ok(cleanup)
}

/// Runs `reclaim`, whose failure only postpones the work until the next sweep.
async fn reclaim_or_postpone(inode: InodeNumber, reclaim: impl Future<Output = Result<Cleanup>>) -> Cleanup {
    reclaim.await.unwrap_or_else(|error| {
        tracing::debug!(%inode, %error, "reclaim failed and is left to the orphan sweeper");
        Cleanup::None
    })
}

fn reclaim_tracked_orphan(client: &Client, inode: InodeNumber) -> impl Future<Output = Cleanup> {
    reclaim_or_postpone(inode, Box::pin(reclaim_own_orphan(client, inode)))
}

/// Returns `Break` if `permit` has ended, since a fenced client may then have the file open.
async fn reclaim_if_closed(
    client: &Client,
    inode: InodeNumber,
    permit: Option<SweepPermit>,
) -> Result<ControlFlow<(), Cleanup>> {
    let check_open = |operation: &mut Operation<'_>| -> Result<bool> {
        operation.declare_internal();
        let is_unlinked = Inode::find(operation, inode, LockMode::Exclusive)?
            .is_some_and(|inode| inode.value.link_count == 0);
        Ok(is_unlinked && operation.is_open_elsewhere(inode)?)
    };
    if client.run(check_open).await? {
        return Ok(ControlFlow::Continue(Cleanup::None));
    }
    // Nobody can open a closed file without a name, so it stays closed through any later fence.
    if let Some(permit) = permit
        && !client.check_sweep_permit(permit).await?
    {
        return Ok(ControlFlow::Break(()));
    }
    reclaim_batches(client, inode, Deletion::Permitted).await.map(ControlFlow::Continue)
}

/// Like [`reclaim_if_closed`], without revoking the exclusive lock of a client that is using the file.
async fn sweep_orphan(
    client: &Client,
    inode: InodeNumber,
    permit: Option<SweepPermit>,
) -> Result<ControlFlow<(), Cleanup>> {
    let mut is_open = client.check_open_elsewhere(inode).await?;
    if !is_open {
        // The holder of a lock reports its opens only when that is revoked. It can keep its caches if only a shared lock is requested.
        lock_inode(client, inode).await?;
        is_open = client.check_open_elsewhere(inode).await?;
    }
    if is_open {
        Ok(ControlFlow::Continue(Cleanup::None))
    } else {
        reclaim_if_closed(client, inode, permit).await
    }
}

/// Takes the shared lock of `inode`, for no program.
pub(crate) async fn lock_inode(client: &Client, inode: InodeNumber) -> Result<()> {
    let lock = |operation: &mut Operation<'_>| {
        operation.declare_internal();
        Inode::find(operation, inode, LockMode::Shared).map(drop)
    };
    client.run(lock).await
}

/// Reads the committed orphans in batches.
struct OrphanScan {
    /// `None` after the last batch.
    range: Option<KeyRange>,
}

impl OrphanScan {
    fn new() -> Self {
        Self { range: Some(KeyRange::for_kind(InodeNumber::ORPHAN_LIST, KeyKind::Orphan)) }
    }

    /// Returns `None` at the end of the list.
    async fn read_batch(&mut self, client: &Client) -> Result<Option<Vec<InodeNumber>>> {
        let Some(range) = self.range.take() else { return Ok(None) };
        let items = client.scan_committed(range.clone(), MAX_PERMIT_INODES).await?;
        self.range =
            items.get(MAX_PERMIT_INODES - 1).map(|(key, _)| KeyRange::new(key.to_successor(), range.end));
        let inodes =
            items.iter().filter_map(|(key, _)| key.parse_fields()?.parse_numeric_suffix().map(InodeNumber));
        Ok(Some(Vec::from_iter(inodes)).filter(|_| !items.is_empty()))
    }
}

/// Spares no file of a fenced client.
pub(crate) async fn sweep_all_orphans(client: &Client) -> Result<()> {
    let (mut scan, mut result) = (OrphanScan::new(), Ok(()));
    while let Some(inodes) = scan.read_batch(client).await? {
        for inode in inodes {
            // One unreadable orphan must not keep the later ones from being deleted.
            result = result.and(sweep_orphan(client, inode, None).await.map(drop));
        }
    }
    result
}

/// What the leader's sweeps share with the task that handles their orphans.
#[derive(Default)]
struct SweepState {
    /// Queued or being handled. One can wait for a dead client's lock during many sweeps.
    pending_inodes: HashSet<InodeNumber>,
    /// The last that the leader has found invalid.
    ended_permit: Option<SweepPermit>,
}

async fn run_sweeps(
    client: &Client,
    state: &Mutex<SweepState>,
    mut queue: mpsc::Receiver<(InodeNumber, SweepPermit)>,
) {
    let sweep = |(inode, permit)| async move {
        match sweep_orphan(client, inode, Some(permit)).await {
            Ok(ControlFlow::Break(())) => state.lock().ended_permit = Some(permit),
            Ok(ControlFlow::Continue(_)) => {}
            Err(error) => tracing::warn!(%inode, %error, "orphan sweep failed"),
        }
        state.lock().pending_inodes.remove(&inode);
    };
    stream::poll_fn(|context| queue.poll_recv(context))
        .for_each_concurrent(MAX_CONCURRENT_ORPHANS, sweep)
        .await;
}

async fn reclaim_queued_orphans(
    client: &Client,
    tracked: &RwLock<HashSet<InodeNumber>>,
    deletion_count: &AtomicU64,
    mut queue: mpsc::Receiver<InodeNumber>,
) {
    let reclaim = |inode| async move {
        // An inode is queued at each close.
        let is_tracked = tracked.read().contains(&inode);
        if is_tracked && reclaim_tracked_orphan(client, inode).await == Cleanup::None {
            deletion_count.fetch_add(1, Ordering::Relaxed);
            tracked.write().remove(&inode);
        }
    };
    stream::poll_fn(|context| queue.poll_recv(context))
        .for_each_concurrent(MAX_CONCURRENT_ORPHANS, reclaim)
        .await;
}

/// The orphans that this client made while it had them open, and those of its sweeps. A task deletes each after its last close.
pub(crate) struct Orphans {
    tracked: Arc<RwLock<HashSet<InodeNumber>>>,
    deletion_count: Arc<AtomicU64>,
    queue: mpsc::Sender<InodeNumber>,
    sweep_state: Arc<Mutex<SweepState>>,
    sweep_queue: mpsc::Sender<(InodeNumber, SweepPermit)>,
    _task: AbortOnDropHandle<()>,
}

impl Orphans {
    pub fn start(client: Client) -> Self {
        let tracked = Arc::new(RwLock::new(HashSet::default()));
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_ORPHANS);
        let (sweep_queue, sweep_receiver) = mpsc::channel(1);
        let (deletion_count, sweep_state) =
            (Arc::new(AtomicU64::new(0)), Arc::<Mutex<SweepState>>::default());
        let (task_tracked, task_deletion_count) = (tracked.clone(), deletion_count.clone());
        let task_sweep_state = sweep_state.clone();
        let task = tokio::spawn(run_in_background(async move {
            futures::join!(
                reclaim_queued_orphans(&client, &task_tracked, &task_deletion_count, receiver),
                run_sweeps(&client, &task_sweep_state, sweep_receiver)
            );
        }));
        Self { tracked, deletion_count, queue, sweep_state, sweep_queue, _task: AbortOnDropHandle::new(task) }
    }

    /// Returns when the handling of each unprotected orphan has started, or when the permit has ended. The leader then decides when
    /// to sweep again.
    pub async fn start_sweep(&self, client: &Client, sweep_permit: SweepPermit) -> Result<()> {
        let mut scan = OrphanScan::new();
        while let Some(inodes) = scan.read_batch(client).await? {
            let OrphanPermit { permit, protected_inodes } = (client.request_orphan_permit(&inodes).await?)
                .unwrap_or(OrphanPermit { permit: sweep_permit, protected_inodes: Vec::new() });
            // The lock of a protected file would keep its client's changes from counting as unseen.
            let protected_inodes = HashSet::from_iter(protected_inodes);
            for inode in inodes.into_iter().filter(|inode| !protected_inodes.contains(inode)) {
                let Ok(slot) = self.sweep_queue.reserve().await else { return Ok(()) };
                let mut state = self.sweep_state.lock();
                if state.ended_permit == Some(permit) {
                    return Ok(());
                }
                if state.pending_inodes.insert(inode) {
                    slot.send((inode, permit));
                }
            }
        }
        Ok(())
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
            if tokio::time::timeout(duration, run_in_background(reclaim_tracked_orphan(client, inode)))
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
                has_deleted |= reclaim_tracked_orphan(client, inode).await == Cleanup::None;
            }
        }
        has_deleted || orphans.count_tracked_deletions() > earlier_count
    }

    pub(crate) async fn finish_cleanup(&self, mut cleanup: Cleanup) {
        if let Cleanup::MoreChunks(inode) = cleanup {
            // Boxed because this path is rare and would enlarge the future of every unlink and rename.
            cleanup = reclaim_or_postpone(inode, Box::pin(reclaim_inode(&self.shared.client, inode))).await;
        }
        if let Cleanup::AfterClose(inode) = cleanup {
            self.shared.orphans.track_inode(inode);
            // The last close may have come between the operation and `track_inode`.
            self.shared.orphans.handle_close(inode);
        }
    }
}
