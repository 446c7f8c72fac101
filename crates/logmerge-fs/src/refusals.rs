//! A uid that lost something in a fence or a writeback changes nothing through this client.
//!
//! Unlike a crash, a fence leaves programs running. Any later change may depend on what was lost, as `rm a` does on `cp a b`, and
//! any process of that uid may make it. So all of the uid's changes are **refused**:
//!
//! - After a lost advisory lock, until that is unlocked or closed. Everyone's reads and writes of its inode fail too, since the
//!   kernel's pages are shared with the holder. Root starts jobs of any uid, so a lock that it has lost refuses every uid.
//! - After a lost operation or a changed answer, until the uid is **resumed**. No timeout would be sound.
//! - After a failed writeback of a mapping's pages, until a sync of that handle has reported it, or the uid is resumed. The job may
//!   have no call left on that file, and few check the result of `close`.
//!
//! A refusal starts before the first operation that follows the fence or the writeback, and is checked inside each operation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_client::{AdvisoryLock, Client};
use logmerge_format::InodeNumber;
use logmerge_rpc::messages::{AdvisoryAction, AdvisoryLockSet, Refusal, RefusalReason};
use logmerge_runtime::LabeledGauges;
use parking_lot::{Mutex, RwLock};

use crate::file_system::Shared;
use crate::handle_status::HandleStatus;
use crate::{Error, ErrorKind, FileSystem, Result};

const LOST_ROOT_LOCK: Refusal = Refusal { uid: 0, reason: RefusalReason::LostLock };

/// Stores through the mappings of `handle` that have been discarded.
pub(crate) struct FailedWriteback {
    pub handle: Arc<HandleStatus>,
    pub uids: BTreeSet<u32>,
    pub error: Error,
}

#[derive(Default)]
struct RefusalTable {
    /// The refusals that only a resume ends.
    until_resumed: BTreeSet<Refusal>,
    /// By uid. No set is empty.
    lost_locks: BTreeMap<u32, AdvisoryLockSet>,
    /// Those that no sync has reported. A refused uid opens no further handle for mappings (I12).
    failed_writebacks: Vec<FailedWriteback>,
}

impl RefusalTable {
    fn iter_refusals(&self) -> impl Iterator<Item = Refusal> {
        let uids = self.failed_writebacks.iter().flat_map(|writeback| &writeback.uids);
        self.iter_fence_refusals()
            .chain(uids.map(|&uid| Refusal { uid, reason: RefusalReason::FailedWriteback }))
    }

    fn iter_fence_refusals(&self) -> impl Iterator<Item = Refusal> {
        let for_locks = self.lost_locks.keys().map(|&uid| Refusal { uid, reason: RefusalReason::LostLock });
        self.until_resumed.iter().copied().chain(for_locks)
    }
}

pub(crate) struct Refusals {
    /// Whether `table` has an entry. Without one, a check takes no lock.
    is_active: AtomicBool,
    table: RwLock<RefusalTable>,
    /// What the log, the metric and the leader have been told. Held during each update, and so locked before the client's state.
    published: Mutex<BTreeSet<Refusal>>,
    gauges: LabeledGauges,
    client: Client,
}

impl Refusals {
    pub fn new(client: Client) -> Self {
        let metrics = &client.transport().environment().metrics;
        let gauges = metrics.register_metric("refused_uids", "1 for each uid whose changes are refused");
        let (is_active, table, published) = Default::default();
        Self { is_active, table, published, gauges, client }
    }

    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::Acquire)
    }

    /// Must not be called inside an operation, or under a lock that an operation takes.
    fn update_table(&self, update: impl FnOnce(&mut RefusalTable)) {
        let mut published = self.published.lock();
        let refusals = {
            let mut table = self.table.write();
            update(&mut table);
            let refusals = BTreeSet::from_iter(table.iter_refusals());
            self.is_active.store(!refusals.is_empty(), Ordering::Release);
            refusals
        };
        let build_labels = |uid: &u32, reason: &RefusalReason| {
            vec![("uid", uid.to_string()), ("reason", reason.to_string())]
        };
        for Refusal { uid, reason } in refusals.difference(&published) {
            tracing::error!(uid, %reason, remedy = reason.describe_remedy(), "refusing changes");
            self.gauges.get_or_create(&build_labels(uid, reason)).set(1);
        }
        for Refusal { uid, reason } in published.difference(&refusals) {
            tracing::info!(uid, %reason, "a refusal has ended");
            self.gauges.remove(&build_labels(uid, reason));
        }
        if *published != refusals {
            self.client.report_refusals(refusals.iter().copied().collect());
            *published = refusals;
        }
    }

    /// Refuses the changes of `uids` until they are resumed.
    pub fn refuse_uids(&self, uids: impl IntoIterator<Item = u32>, reason: RefusalReason) {
        let refusals = uids.into_iter().map(|uid| Refusal { uid, reason });
        self.update_table(|table| table.until_resumed.extend(refusals));
    }

    pub fn add_lost_locks(&self, locks: &[AdvisoryLock]) {
        self.update_table(|table| {
            for lock in locks {
                table.lost_locks.entry(lock.uid).or_default().apply_action(AdvisoryAction::Lock, *lock);
            }
        });
    }

    /// Call it when the owner of `unlocked` has unlocked that range, or has closed the file.
    pub fn remove_lost_locks(&self, unlocked: AdvisoryLock) {
        if self.check_inode(unlocked.inode).is_err() {
            self.update_table(|table| {
                table.lost_locks.retain(|_, locks| {
                    locks.apply_action(AdvisoryAction::Unlock, unlocked);
                    !locks.is_empty()
                })
            });
        }
    }

    pub fn add_failed_writebacks(&self, writebacks: Vec<FailedWriteback>) {
        self.update_table(|table| {
            let is_replaced =
                |old: &FailedWriteback| writebacks.iter().any(|new| Arc::ptr_eq(&old.handle, &new.handle));
            table.failed_writebacks.retain(|old| !is_replaced(old));
            table.failed_writebacks.extend(writebacks);
        });
    }

    /// For a sync of `handle`. Fails if a failed writeback of its mappings refuses a uid, and ends that refusal.
    pub fn report_failed_writeback(&self, handle: &Arc<HandleStatus>) -> Result<()> {
        let is_of_handle = |writeback: &FailedWriteback| Arc::ptr_eq(&writeback.handle, handle);
        let mut reported = None;
        if self.is_active() && self.table.read().failed_writebacks.iter().any(is_of_handle) {
            self.update_table(|table| {
                reported = table.failed_writebacks.extract_if(.., |writeback| is_of_handle(writeback)).next()
            });
        }
        reported.map_or(Ok(()), |writeback| Err(writeback.error))
    }

    /// Fails if the changes of `uid` are refused. After a failed writeback, the error has the kind of that one's.
    pub fn check_uid(&self, uid: u32) -> Result<()> {
        if !self.is_active() {
            return Ok(());
        }
        self.check_uid_after_fence(uid).and_then(|()| self.check_writebacks(uid))
    }

    fn check_writebacks(&self, uid: u32) -> Result<()> {
        let table = self.table.read();
        table.failed_writebacks.iter().find(|writeback| writeback.uids.contains(&uid)).map_or(
            Ok(()),
            |writeback| {
                let message = format!("changes are refused after a failed writeback (uid={uid})");
                Err(Error::with_kind(writeback.error.kind(), message))
            },
        )
    }

    /// Like `check_uid`, but ignores failed writebacks.
    pub fn check_uid_after_fence(&self, uid: u32) -> Result<()> {
        let is_of_uid = |refusal: &Refusal| refusal.uid == uid || *refusal == LOST_ROOT_LOCK;
        let find_refusal = || self.table.read().iter_fence_refusals().find(is_of_uid);
        let Some(Refusal { reason, .. }) = self.is_active().then(find_refusal).flatten() else {
            return Ok(());
        };
        let message = format!("changes are refused after a fence (uid={uid}, reason={reason})");
        Err(Error::with_kind(ErrorKind::Fenced, message))
    }

    /// Fails if `inode` has a lost lock.
    pub fn check_inode(&self, inode: InodeNumber) -> Result<()> {
        if self.is_active() && self.table.read().lost_locks.values().any(|locks| locks.has_inode(inode)) {
            let message =
                format!("a lock of the file was lost in a fence, and is not unlocked (inode={inode})");
            return Err(Error::with_kind(ErrorKind::Fenced, message));
        }
        Ok(())
    }

    fn list_locked_inodes(&self) -> Vec<InodeNumber> {
        let table = self.table.read();
        table.lost_locks.values().flat_map(AdvisoryLockSet::iter_inodes).collect()
    }
}

impl FileSystem {
    /// The uids whose changes fail because of a fence or a failed writeback, in order. Sends no request.
    pub fn list_refusals(&self) -> Vec<Refusal> {
        self.shared.refusals.published.lock().iter().copied().collect()
    }

    /// Fails while the caller's uid is refused for a failed writeback. It does not end that refusal.
    pub fn check_writebacks(&self) -> Result<()> {
        self.shared.refusals.check_writebacks(self.caller.uid)
    }

    /// Accepts changes again: those of every uid if the [caller](Self::caller) is root, as it is by default, and otherwise its own.
    /// Call it when no work continues that started before the fence. It does not end a [`RefusalReason::LostLock`].
    pub fn resume(&self) {
        self.resume_matching_uids(|uid| self.may_resume(uid));
    }

    /// Like [`resume`](Self::resume), for one uid. Fails with `EPERM` unless the caller has that uid or is root.
    pub fn resume_uid(&self, uid: u32) -> Result<()> {
        crate::error::ensure(self.may_resume(uid), libc::EPERM)?;
        self.resume_matching_uids(|other| other == uid);
        Ok(())
    }

    fn may_resume(&self, uid: u32) -> bool {
        [0, uid].contains(&self.caller.uid)
    }

    fn resume_matching_uids(&self, is_resumed: impl Fn(u32) -> bool) {
        self.shared.refusals.update_table(|table| {
            self.shared.losses.resume_uids(&is_resumed);
            table.until_resumed.retain(|refusal| !is_resumed(refusal.uid));
            table.failed_writebacks.retain_mut(|writeback| {
                writeback.uids.retain(|uid| !is_resumed(*uid));
                !writeback.uids.is_empty()
            });
        });
    }

    /// Returns when the lost locks of every file that has been closed so far are removed. The kernel reports the last `close` of a
    /// file after that call has returned.
    pub async fn wait_for_lost_lock_closes(&self) {
        self.shared.wait_for_lost_lock_closes().await
    }
}

impl Shared {
    async fn wait_for_lost_lock_closes(&self) {
        let inodes = self.refusals.list_locked_inodes();
        if !inodes.is_empty() {
            self.deliver_closes(&inodes).await;
        }
    }

    /// Runs `attempt`, and repeats it once if a lost lock whose file is being closed may have failed it.
    pub async fn retry_after_closes<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        match attempt().await {
            Err(error) if error.kind() == ErrorKind::Fenced => {
                Box::pin(self.wait_for_lost_lock_closes()).await;
                Box::pin(attempt()).await
            }
            result => result,
        }
    }
}
