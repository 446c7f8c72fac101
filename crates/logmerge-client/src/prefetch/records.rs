//! Whether a reader gets changes after an intent record or after their commit. Nothing here affects correctness.
//!
//! A record is **wasted** if its reader needs the commit at once too, usually in order to write beside what it has read. It then
//! waits for both in turn, and for more grants, since only committed changes can be offered exclusively.

use std::time::Duration;

use logmerge_format::{ClientId, KeyRange};
use logmerge_rpc::messages::{
    CreditKind, Likelihood, LockMode, MAX_PREFETCHED_INODES, Prefetch, Revocation, get_child_range,
};

use crate::keys::get_spanned_inodes;
use crate::locks::{LockView, PendingRevocation};

/// Records pause when more than one in this many is wasted.
const WASTE_RATIO: u32 = 8;
/// The revocations by readers that a pause lasts.
const PAUSE_REVOCATION_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct RecordPolicy {
    /// The requesters of the recent unpublished releases, each with the time of its revocation.
    readers: Vec<(ClientId, Duration)>,
    /// The additions to `readers` since the last wasted record.
    reader_count: u32,
    remaining_pause_count: u32,
}

impl RecordPolicy {
    /// `revocation` is absent for a path walk.
    pub fn prefers_record(&self, view: LockView<'_>, revocation: Option<&Revocation>) -> bool {
        // A record would write the data blocks twice.
        self.remaining_pause_count == 0
            && view.items.open().credit[CreditKind::Data as usize] == 0
            && revocation.is_none_or(|revocation| is_record_sufficient(view, revocation))
    }

    /// Call it when `pending` is answered.
    pub fn record_answer(&mut self, view: LockView<'_>, pending: &PendingRevocation) {
        let Revocation { ref required, retained, requester, .. } = pending.revocation;
        let window = view.settings.compute_lock_timeouts().offer_timeout;
        self.readers.retain(|(_, time)| *time + window > pending.received_time);
        if !view.releases_changes(required, retained) {
            return;
        }
        let reader_id = requester.filter(|_| retained == Some(LockMode::Shared));
        if let Some(reader_id) = reader_id.filter(|_| view.needs_commit(required, retained)) {
            if self.readers.iter().all(|(other_id, _)| *other_id != reader_id) {
                self.readers.push((reader_id, pending.received_time));
                self.reader_count = self.reader_count.saturating_add(1);
            }
        } else if self.readers.iter().any(|(reader_id, _)| requester.is_none_or(|id| id == *reader_id)) {
            self.readers.clear();
            if std::mem::take(&mut self.reader_count) < WASTE_RATIO {
                self.remaining_pause_count = PAUSE_REVOCATION_COUNT;
            }
        } else if reader_id.is_some() {
            self.remaining_pause_count = self.remaining_pause_count.saturating_sub(1);
        }
    }
}

fn expects_change(prefetch: &Prefetch) -> bool {
    let footprint = prefetch.select_footprint(true);
    footprint.change == Likelihood::High
        || [footprint.siblings, footprint.children].contains(&Some(LockMode::Exclusive))
}

/// The unpublished releases that the requester probably changes next: that of the revoked name's inode, or any if it changes a tree.
pub(super) fn list_deferred_ranges(view: LockView<'_>, revocation: &Revocation) -> Vec<KeyRange> {
    let Revocation { required, prefetch, .. } = revocation;
    if !expects_change(prefetch) {
        return Vec::new();
    }
    let entry = required.is_single_name().then(|| view.get_cached_entry(&required.start)).flatten();
    let bounds = match prefetch.select_footprint(true).has_listing() {
        true => Some(KeyRange::for_all_keys()),
        false => entry.map(|entry| get_child_range(&entry, LockMode::Exclusive)),
    };
    bounds.iter().flat_map(|bounds| view.locks.unpublished().iter_releases(bounds)).collect()
}

/// Whether the requester expects only to read, and an unpublished release would carry its range and the inodes of the names there.
fn is_record_sufficient(view: LockView<'_>, Revocation { required, prefetch, .. }: &Revocation) -> bool {
    let directory = *get_spanned_inodes(required).start();
    !expects_change(prefetch)
        && view.is_transferable(required)
        && view.list_cached_entries(directory, required, MAX_PREFETCHED_INODES).iter().all(|(_, entry)| {
            let inode = get_child_range(entry, LockMode::Shared);
            !view.items.has_uncommitted_changes(&inode) || view.is_transferable(&inode)
        })
}
