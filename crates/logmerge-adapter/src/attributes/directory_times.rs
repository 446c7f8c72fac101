//! Locks the times of the directories that walks pass through, so that their attributes can have a TTL.
//!
//! That lock revokes the directory's writers and forces their commits, and they then depend on this node for their next change.
//! So it is taken only if the committed time is old, and no walk waits for it.

use std::time::Instant;

use logmerge_fs::{FileSystem, InodeNumber, run_in_background};

use crate::sharded::{RecentMap, Sharded};

/// The GETATTR requests that cost about as much as the two round trips for the lock.
const REQUESTS_PER_ATTEMPT: u32 = 32;
/// A change is committed within one interval.
const MIN_AGE_INTERVALS: u32 = 2;

/// For each directory, the GETATTR requests that have found its time unlocked since the last attempt, and the time of that.
#[derive(Default)]
pub struct DirectoryTimePolicy(Sharded<RecentMap<InodeNumber, (u32, Option<Instant>), 256>>);

impl DirectoryTimePolicy {
    pub fn record_unlocked_time(&self, directory: InodeNumber, file_system: &FileSystem) {
        let min_age = file_system.environment().settings.commit_interval * MIN_AGE_INTERVALS;
        let mut shard = self.0.lock_shard(directory);
        let (count, attempt_time) = shard.get_or_insert_with(directory, Default::default);
        *count = count.saturating_add(1);
        if *count >= REQUESTS_PER_ATTEMPT && attempt_time.is_none_or(|time| time.elapsed() > min_age) {
            (*count, *attempt_time) = (0, Some(Instant::now()));
            let file_system = file_system.clone();
            tokio::spawn(async move {
                run_in_background(file_system.lock_idle_directory_time(directory, min_age)).await
            });
        }
    }
}
