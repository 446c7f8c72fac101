//! The changes of a voter's latest Raft entries, from which its subscribers read.

use std::collections::VecDeque;
use std::sync::Arc;

use logmerge_raft::AppliedEntry;
use logmerge_state::{ClusterState, EntryChanges};
use tokio::sync::watch;

/// The size at which a read takes no more entries.
const READ_BYTES: u64 = 512 << 10;

struct RetainedEntry {
    entry: AppliedEntry,
    changes: Arc<EntryChanges>,
    size_bytes: u64,
}

#[derive(Default)]
struct Window {
    /// The entry before the first of `entries`, which are of its generation.
    base_entry: AppliedEntry,
    /// Only those that have commands.
    entries: VecDeque<RetainedEntry>,
    size_bytes: u64,
}

impl Window {
    fn get_last_entry(&self) -> AppliedEntry {
        self.entries.back().map_or(self.base_entry, |retained| retained.entry)
    }
}

pub(super) struct RecentChanges {
    window: watch::Sender<Window>,
    limit_bytes: u64,
}

impl RecentChanges {
    pub fn new(limit_bytes: u64) -> Self {
        Self { window: watch::Sender::default(), limit_bytes }
    }

    /// Takes the changes of `state`, which has just applied `entry` or been replaced by a snapshot.
    pub fn record_entry(&self, state: &mut ClusterState, entry: AppliedEntry) {
        let last_entry = self.window.borrow().get_last_entry();
        if !state.is_recording_changes() || entry.generation_nonce != last_entry.generation_nonce {
            state.take_changes();
            self.window.send_replace(Window { base_entry: entry, ..Window::default() });
        } else if entry.applied_index > last_entry.applied_index {
            let changes = Arc::new(state.take_changes().expect("the state records its changes"));
            let has_shard_servers = state.shard_servers.iter_servers().next().is_some();
            let limit_bytes = if has_shard_servers { self.limit_bytes } else { 0 };
            self.window.send_modify(|window| {
                // First, so that a subscriber that has read everything can continue, however large the new entry is.
                while window.size_bytes > limit_bytes
                    && let Some(oldest) = window.entries.pop_front()
                {
                    window.size_bytes -= oldest.size_bytes;
                    window.base_entry = oldest.entry;
                }
                let size_bytes = changes.estimate_memory_bytes();
                window.size_bytes += size_bytes;
                window.entries.push_back(RetainedEntry { entry, changes, size_bytes });
            });
        }
    }

    /// Waits until the voter has applied a command after `previous`, or entered a later generation. Returns the changes that follow
    /// `previous` and the last entry of those, or `None` if they are not retained.
    pub async fn read_after(&self, previous: AppliedEntry) -> Option<(Vec<Arc<EntryChanges>>, AppliedEntry)> {
        let mut window_changes = self.window.subscribe();
        let is_ahead = |window: &Window| {
            window.get_last_entry().position > previous.position
                && (window.get_last_entry().applied_index, window.base_entry.generation_nonce)
                    != (previous.applied_index, previous.generation_nonce)
        };
        let window = window_changes.wait_for(is_ahead).await.expect("this owns the sender");
        let AppliedEntry { applied_index: base_index, generation_nonce, .. } = window.base_entry;
        if generation_nonce != previous.generation_nonce || base_index > previous.applied_index {
            return None;
        }
        let first_index =
            window.entries.partition_point(|retained| retained.entry.applied_index <= previous.applied_index);
        let (mut changes, mut last_entry, mut read_bytes) = (Vec::new(), None, 0);
        for retained in window.entries.range(first_index..) {
            if read_bytes >= READ_BYTES {
                break;
            }
            read_bytes += retained.size_bytes;
            changes.push(retained.changes.clone());
            last_entry = Some(retained.entry);
        }
        Some((changes, last_entry?))
    }
}
