//! Increments a counter in one file under an advisory lock. A fence fails the handle of a holder, so every increment
//! that is acknowledged must exceed all earlier ones.

use std::sync::atomic::{AtomicU64, Ordering};

use logmerge_fs::{FileLock, FileSystem, LockOwner};
use tokio::time::sleep;

use crate::LEASE;

/// The counter is the file's size.
pub(crate) const COUNTER_PATH: &str = "/counter";

pub(crate) async fn increment_counter(
    client: &FileSystem,
    acknowledged_count: &AtomicU64,
) -> logmerge_fs::Result<()> {
    let file = client.open_path(COUNTER_PATH).await?;
    let lock = FileLock::for_whole_file(LockOwner::Flock(client.environment().random.generate_u64()), true);
    if !file.try_lock(lock).await? {
        file.lock(lock, std::future::pending()).await?;
    }
    let count = file.read_at(0, usize::MAX).await?.len() as u64 + 1;
    sleep(LEASE / 10).await;
    file.set_size(count).await?;
    file.sync().await?;
    // After a fence, others may have counted on before this client learned that its commit had applied.
    file.read_at(0, 1).await?;
    let previous_count = acknowledged_count.swap(count, Ordering::Relaxed);
    assert!(
        count > previous_count,
        "an advisory lock had two holders (count={count}, previous_count={previous_count})"
    );
    Ok(())
}
