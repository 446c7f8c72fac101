//! Merged and cancelled advisory locks.

use std::ops::RangeInclusive;

use logmerge_fs::{File, FileLock, LockOwner};

use crate::*;

fn create_lock(owner: u64, bytes: RangeInclusive<u64>, is_exclusive: bool) -> FileLock {
    let (first_byte, last_byte) = bytes.into_inner();
    FileLock { owner: LockOwner::Posix(owner), process_id: 0, first_byte, last_byte, is_exclusive }
}

#[tokio::test(start_paused = true)]
async fn adjacent_locks_of_one_owner_and_type_are_merged() {
    let (_cluster, [client]) = start_cluster().await;
    let file = client.create_path("file").await.unwrap();
    for (owner, bytes, is_exclusive) in
        [(2, 0..=4, true), (1, 5..=9, true), (1, 10..=29, true), (1, 12..=13, true), (1, 30..=39, false)]
    {
        assert!(file.try_lock(create_lock(owner, bytes, is_exclusive)).await.unwrap());
    }
    assert_eq!(file.test_lock(create_lock(3, 12..=12, true)).await, Ok(Some(create_lock(1, 5..=29, true))));
}
