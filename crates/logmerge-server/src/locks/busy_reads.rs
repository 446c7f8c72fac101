//! Serves the reads of a [busy directory](super::busy_directories) so that they leave no lock behind.
//!
//! A listing is granted together with its revocation.
//!
//! A read of the time takes no lock and delays no request, so one slow writer cannot stop the others. Unless a writer query finds
//! several active writers, it is a **flush**: it revokes the writers that hold the time at one moment, and then gets a view.
//! Each change that completed before that moment is committed by then, and every other change is concurrent with the read. A flush
//! sends its own revocations, since the answer to an older one may precede a change.

use std::sync::Arc;

use logmerge_format::{ClientId, KeyKind, KeyRange};
use logmerge_rpc::messages::{LockMode, LockSpec, Prefetch};

use super::evaluation::{Evaluation, get_time_directory};
use super::partition::PendingRevocation;
use super::queue::{PendingRequest, Waiter};

/// Extends the first names of a directory over its time, which a `stat` may have locked before the directory was known to be busy.
fn include_directory_time(names: &KeyRange) -> KeyRange {
    let time =
        names.start.parse_fields().map(|fields| KeyRange::for_kind(fields.inode, KeyKind::DirectoryTime));
    let start = time.filter(|time| time.end == names.start).map_or(names.start.clone(), |time| time.start);
    KeyRange::new(start, names.end.clone())
}

impl Evaluation<'_> {
    /// Call it once for each request, before its first evaluation.
    pub fn classify_reads(&mut self, client_id: ClientId, request: &mut PendingRequest) {
        if request.locks.iter().any(|lock| lock.mode != LockMode::Shared) {
            return;
        }
        let is_single_lock = request.locks.len() == 1;
        for lock in &mut request.locks {
            let is_time = is_single_lock && get_time_directory(lock).is_some();
            let is_listing = lock.required.start.kind() == Some(KeyKind::DirectoryEntry)
                && !lock.required.is_single_name();
            if (is_time || is_listing) && self.record_read(client_id, lock) {
                (lock.desired, lock.prefetch) = (lock.required.clone(), Prefetch::default());
                request.transient_ranges.extend(is_listing.then(|| include_directory_time(&lock.required)));
                request.is_unlocked_read = is_time;
            }
        }
    }

    /// Returns whether the read is to keep no lock.
    fn record_read(&mut self, client_id: ClientId, lock: &LockSpec) -> bool {
        let Some(directory) = lock.required.start.parse_fields().map(|fields| fields.inode) else {
            return false;
        };
        let partition = self.partitions.get_for_range(&lock.required);
        let writer_count = partition.list_conflicting_holders(client_id, lock).len();
        let is_contended = partition.contention.is_contended(directory);
        partition.busy_directories.record_read(directory, writer_count, is_contended, self.table.get_time())
    }

    /// Evaluates a request that `is_unlocked_read`, after its writer query. Returns the number of its blockers.
    pub fn advance_flush(&mut self, waiter: &Arc<Waiter>, request: &mut PendingRequest) -> usize {
        // A revocation also ends unanswered, when its holder reconnects or is fenced. The flush then starts again.
        if let Some(lock) = request.locks.first().filter(|_| request.unanswered_flush_count != Some(0)) {
            let partition = self.partitions.get_for_range(&lock.required);
            let mut holder_ids = partition.list_conflicting_holders(waiter.stream.client_id, lock);
            partition.add_awaited_writers(waiter.stream.client_id, lock, true, &mut holder_ids);
            for &holder_id in &holder_ids {
                let pending = PendingRevocation::for_request(waiter, lock, self.table.get_time());
                self.table.send_revocation(partition, holder_id, pending, lock, None);
            }
            request.unanswered_flush_count = Some(holder_ids.len());
            if !holder_ids.is_empty() {
                return holder_ids.len();
            }
        }
        request.unlocked_times.extend(request.locks.drain(..).filter_map(|lock| get_time_directory(&lock)));
        0
    }
}
