//! Predicts which new files of a directory with several writers another client will look up at once. Their **eager sync** starts
//! when they are complete, and not at the revocation. Nothing here affects correctness.
//!
//! The reader's kernel holds the directory's lock during a lookup, and each creation or removal there needs it exclusively. So a
//! lookup that waits for a commit stops all other calls of that mount in the directory. See `journal/hot-directories.md`.

use std::collections::VecDeque;
use std::time::Duration;

use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{Grant, LockMode};

use super::footprints::compute_name_shape;
use super::predictor::SyncKind;
use super::records::expects_change;
use crate::keys::parse_item_key;
use crate::locks::{LockView, PendingRevocation};

/// A client that creates more names than this before their lookups needs few syncs in any case.
const MAX_NAME_COUNT: usize = 64;
/// Eager syncs need this many revoked names in one context, and half of its names.
const MIN_REVOKED_COUNT: usize = 4;

/// A name that was granted alone, exclusively and without an entry.
struct NewName {
    name: Key,
    /// The directory, and the shape of the name.
    context: (InodeNumber, u64),
    /// The end of `eager_sync_window`.
    deadline: Duration,
    /// What a revocation before `deadline` has needed.
    revoked_kind: Option<SyncKind>,
}

#[derive(Default)]
pub(super) struct EagerSyncs {
    /// Oldest first.
    history: VecDeque<NewName>,
    /// The names whose files are not complete yet, each with its deadline.
    incomplete_names: Vec<(Key, Duration, SyncKind)>,
}

impl EagerSyncs {
    pub fn record_grant(&mut self, view: LockView<'_>, grant: &Grant, now: Duration) {
        let deadline = now + view.settings.compute_lock_timeouts().eager_sync_window;
        let transfers = grant.transfers.iter().map(|transfer| (&transfer.range, transfer.mode));
        let first_lock =
            grant.locks.iter().map(|(range, mode)| (range, *mode)).chain(transfers).find(|(range, mode)| {
                *mode == LockMode::Exclusive
                    && range.is_single_name()
                    && view.get_cached_entry(&range.start).is_none()
            });
        let Some((KeyRange { start: name, .. }, _)) = first_lock.filter(|_| grant.request_id != 0) else {
            return;
        };
        let contents = grant.transfers.iter().flat_map(|transfer| &transfer.contents);
        if contents.flat_map(|contents| &contents.items).any(|(key, _)| key == name) {
            return;
        }
        let fields = parse_item_key(name);
        let context = (fields.inode, compute_name_shape(fields.suffix));
        self.incomplete_names.retain(|(_, deadline, _)| now < *deadline);
        if let Some(kind) = self.predict_kind(context) {
            self.incomplete_names.push((name.clone(), deadline, kind));
        }
        if self.history.len() == MAX_NAME_COUNT {
            self.history.pop_front();
        }
        self.history.push_back(NewName { name: name.clone(), context, deadline, revoked_kind: None });
    }

    fn predict_kind(&self, context: (InodeNumber, u64)) -> Option<SyncKind> {
        let (mut name_count, mut revoked_count, mut commit_count) = (0, 0, 0);
        for name in self.history.iter().filter(|name| name.context == context) {
            name_count += 1;
            revoked_count += usize::from(name.revoked_kind.is_some());
            commit_count += usize::from(name.revoked_kind == Some(SyncKind::Commit));
        }
        let kind = if 2 * commit_count >= revoked_count { SyncKind::Commit } else { SyncKind::Record };
        (revoked_count >= MIN_REVOKED_COUNT && 2 * revoked_count >= name_count).then_some(kind)
    }

    /// Call it when `pending` is answered.
    pub fn record_answer(&mut self, view: LockView<'_>, pending: &PendingRevocation) {
        let (revocation, range) = (&pending.revocation, &pending.original_range);
        if range.is_single_name()
            && let Some(name) = self.history.iter_mut().rfind(|name| name.name == range.start)
            && pending.received_time < name.deadline
            && view.get_cached_entry(&name.name).is_some()
        {
            let is_read =
                revocation.retained == Some(LockMode::Shared) && !expects_change(&revocation.prefetch);
            name.revoked_kind = Some(if is_read { SyncKind::Record } else { SyncKind::Commit });
        }
    }

    pub fn has_incomplete_names(&self) -> bool {
        !self.incomplete_names.is_empty()
    }

    /// A file is complete when it has its name and is not open.
    pub fn take_due_sync(&mut self, view: LockView<'_>, now: Duration) -> Option<SyncKind> {
        let mut due_kind = None;
        self.incomplete_names.retain(|(name, deadline, kind)| {
            let inode = view.get_cached_entry(name).map(|entry| InodeNumber(entry.inode));
            let complete_inode = inode.filter(|inode| !view.open_inodes.contains(*inode));
            if complete_inode.is_some_and(|inode| view.items.has_open_change(&Key::for_inode(inode))) {
                due_kind = due_kind.max(Some(*kind));
            }
            complete_inode.is_none() && now < *deadline
        });
        due_kind
    }
}
