//! The file system's part of the client's replay after a fence: appends, refusals, and the pages that stay valid.

use std::collections::BTreeMap;

use bytes::Bytes;
use logmerge_client::{LockMode, Operation, ReplayReport};
use logmerge_format::{InodeNumber, InodeValue, Sequence};
use logmerge_rpc::messages::RefusalReason;
use parking_lot::Mutex;

use crate::error::ensure;
use crate::file_system::Shared;
use crate::inode::Inode;
use crate::{FileSystem, Result};

#[derive(Default)]
struct PageState {
    /// At the end of the last replay.
    fence_count: u64,
    /// For each file, the lowest fence count whose pages have outlasted every replay since.
    first_valid_counts: BTreeMap<InodeNumber, u64>,
}

/// The files whose modified pages have outlasted the last replay.
#[derive(Default)]
pub(crate) struct SurvivingPages(Mutex<PageState>);

impl SurvivingPages {
    /// Whether pages of `inode` that were read at the fence count `read_count` are valid at `current_count`.
    pub fn are_valid(&self, inode: InodeNumber, read_count: u64, current_count: u64) -> bool {
        read_count == current_count || {
            let state = self.0.lock();
            state.fence_count == current_count
                && state.first_valid_counts.get(&inode).is_some_and(|first_count| *first_count <= read_count)
        }
    }
}

impl Shared {
    pub fn apply_replay_report(&self, report: &ReplayReport, fence_count: u64) {
        self.log_dropped_operations(&report.dropped_operations);
        // Those include every caller of a transaction that was repeated in part.
        let mut losing_uids = self.losses.list_uids_with_losses();
        let select_uids =
            |reason| report.refused_uids.iter().filter(move |entry| *entry.1 == reason).map(|(uid, _)| *uid);
        losing_uids.extend(select_uids(logmerge_client::RefusalReason::DroppedOperation));
        // The refusal of a lost lock can end before a deferred writeback runs.
        let mut unchanged_inodes = report.unchanged_inodes.clone();
        unchanged_inodes.retain(|inode| {
            !self.page_writers.may_depend_on_locks(*inode, &report.lost_lock_uids)
                && self.refusals.check_inode(*inode).is_ok()
        });
        // A waiting change must not pass the writeback that fails.
        for inode in report.modified_inodes.difference(&unchanged_inodes) {
            losing_uids.extend(self.page_writers.list_uids(*inode));
        }
        let other_uids = select_uids(logmerge_client::RefusalReason::ChangedAnswer)
            .filter(|uid| !losing_uids.contains(uid));
        self.refusals.refuse_uids(other_uids, RefusalReason::ChangedAnswer);
        self.refusals.refuse_uids(losing_uids, RefusalReason::LostOperation);
        let mut state = self.surviving_pages.0.lock();
        let get_first_count =
            |inode| state.first_valid_counts.get(&inode).copied().unwrap_or(state.fence_count);
        let first_valid_counts =
            unchanged_inodes.into_iter().map(|inode| (inode, get_first_count(inode))).collect();
        *state = PageState { fence_count, first_valid_counts };
    }
}

impl FileSystem {
    /// Call it only if [`Options::name`](crate::Options::name) identifies the host. The cluster then evicts the silent clients of
    /// that name that have another `boot_id`, since they cannot return.
    pub fn set_boot_id(&self, boot_id: u128) {
        self.shared.client.set_boot_id(boot_id);
    }

    /// Like [`sync`](Self::sync), for a call whose result programs may ignore. It fails if the replay drops a change that it waits for,
    /// and leaves the caller's report of any loss to its next commit.
    pub async fn sync_without_report(&self) -> Result<Sequence> {
        Ok(self.shared.client.sync().await?)
    }
}

/// Fails if the append would have to remove privileges, which depends on its caller.
pub(crate) fn repeat_append(operation: &mut Operation<'_>, number: InodeNumber, data: Bytes) -> Result<()> {
    let mut inode = Inode::load(operation, number, LockMode::Exclusive)?;
    ensure(inode.value.mode & (libc::S_ISUID | libc::S_ISGID) == 0, libc::EPERM)?;
    ensure(!inode.has_flag(InodeValue::TRUNCATION_PENDING), libc::EBUSY)?;
    inode.write_range(operation, inode.value.size_bytes, data)?;
    inode.delete_xattr(operation, b"security.capability")?;
    inode.update_mtime_and_ctime(operation);
    inode.store(operation)
}
