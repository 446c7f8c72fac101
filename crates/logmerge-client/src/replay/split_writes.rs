//! Keeps a file's lock between the parts of one `writev`, which a kernel sends as several writes.

use std::collections::BTreeSet;
use std::convert::Infallible;

use logmerge_format::InodeNumber;

use crate::keys::parse_item_key;
use crate::operation_log::{Record, Role, Step};
use crate::shared::Shared;

/// Returns the file of a write that a program has made, and its length.
pub(super) fn find_file_write(record: &Record) -> Option<(InodeNumber, u64)> {
    let parts = record.steps.iter().filter_map(|step| match step {
        Step::WriteChunk { key, contents, .. } => Some((parse_item_key(key).inode, contents.len() as u64)),
        _ => None,
    });
    parts
        .reduce(|(inode, total), (_, length)| (inode, total + length))
        .filter(|_| record.role != Role::Writeback)
}

/// The indexes of the writes whose system call a later record may continue.
pub(super) fn list_continued_writes(shared: &Shared, records: &[Record]) -> BTreeSet<usize> {
    let Some(cache) = shared.get_page_cache() else { return BTreeSet::new() };
    let mut written_inodes = BTreeSet::new();
    let mut is_continued =
        |(inode, length)| !written_inodes.insert(inode) && cache.may_continue_write(length);
    (0..records.len())
        .rev()
        .filter(|index| find_file_write(&records[*index]).is_some_and(&mut is_continued))
        .collect()
}

/// Ends each pin after a quarter of a lease at most, since the replay may be waiting for the client that waits for it.
pub(super) async fn expire_pins(shared: &Shared) -> Infallible {
    let period = shared.settings().lease / 8;
    loop {
        tokio::time::sleep(period).await;
        let mut state = shared.state.lock();
        let end_time = state.get_monotonic_time().saturating_sub(period);
        state.process.replay_gate.unpin_files(|_, pin_time| pin_time <= end_time);
        state.answer_revocations();
    }
}
