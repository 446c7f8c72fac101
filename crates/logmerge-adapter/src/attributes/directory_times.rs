//! Decides whether a GETATTR must lock a directory's time.
//!
//! That lock revokes the directory's writer and forces its commit. `stat` needs it; the permission check of a path
//! walk does not, but sends the same request. Only the caller's kernel stack tells them apart.
//! See `journal/kernel-metadata-cache.md`.

use logmerge_fs::{FileSystem, InodeNumber};

use crate::port::{Callers, KernelPath};
use crate::sharded::{RecentMap, Sharded};

/// The time is locked once in this many GETATTR requests, which cost about as much as one transfer of the lock. If
/// nobody writes the directory, the lock stays and no stack is read.
const REQUESTS_PER_LOCK: u32 = 256;

/// For each directory, the GETATTR requests that found its time unlocked.
#[derive(Default)]
pub struct DirectoryTimePolicy(Sharded<RecentMap<InodeNumber, u32, 256>>);

impl DirectoryTimePolicy {
    pub fn should_lock_time(
        &self,
        directory: InodeNumber,
        file_system: &FileSystem,
        callers: &dyn Callers,
    ) -> bool {
        let count = self.count_request(directory);
        // The lock may revoke many other writers, so a concurrent writer backs off exponentially.
        let is_backoff_over = count.is_power_of_two() && count.ilog2().is_multiple_of(2);
        count.is_multiple_of(REQUESTS_PER_LOCK)
            && (is_backoff_over || !file_system.is_concurrent_writer(directory))
            || !callers
                .read_request_stack(file_system.caller().id)
                .is_some_and(|stack| stack.is_in(KernelPath::PermissionCheck))
    }

    fn count_request(&self, directory: InodeNumber) -> u32 {
        let mut counts = self.0.lock_shard(directory);
        let count = counts.get_or_insert_with(directory, || 0);
        *count = count.wrapping_add(1);
        *count
    }
}
