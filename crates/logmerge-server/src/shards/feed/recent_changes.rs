//! The changes of a voter's latest Raft entries, from which its subscribers read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use logmerge_raft::AppliedEntry;
use logmerge_state::{ClusterState, EntryChanges};
use tokio::sync::watch;
use tokio::time::Instant;

/// The size at which a read takes no more entries.
const READ_BYTES: u64 = 512 << 10;
/// Entries below the minimum age may take this multiple of the limit: 512 MiB by default, or 3 s of the fastest bulk load.
const BURST_FACTOR: u64 = 32;

struct RetainedEntry {
    entry: AppliedEntry,
    changes: Arc<EntryChanges>,
    size_bytes: u64,
    apply_time: Instant,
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

    fn evict_entries(&mut self, limit_bytes: u64, min_age: Duration) {
        while self.size_bytes > limit_bytes
            && let Some(oldest) = self.entries.pop_front_if(|oldest| {
                self.size_bytes > limit_bytes.saturating_mul(BURST_FACTOR)
                    || oldest.apply_time.elapsed() >= min_age
            })
        {
            self.size_bytes -= oldest.size_bytes;
            self.base_entry = oldest.entry;
        }
    }
}

pub(super) struct RecentChanges {
    window: watch::Sender<Window>,
    limit_bytes: u64,
    /// A voter applies several large entries at once. Without this age, a subscriber that keeps up would miss the first of them,
    /// and reload its whole index.
    min_age: Duration,
}

impl RecentChanges {
    pub fn new(limit_bytes: u64, min_age: Duration) -> Self {
        Self { window: watch::Sender::default(), limit_bytes, min_age }
    }

    /// Takes the changes of `state`, which has just applied `entry` or been replaced by a checkpoint.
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
                window.evict_entries(limit_bytes, self.min_age);
                let size_bytes = changes.estimate_memory_bytes();
                window.size_bytes += size_bytes;
                window.entries.push_back(RetainedEntry {
                    entry,
                    changes,
                    size_bytes,
                    apply_time: Instant::now(),
                });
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn burst_above_the_limit_is_retained_until_its_minimum_age() {
        let (mut state, mut window, min_age) =
            (ClusterState::default(), Window::default(), Duration::from_secs(2));
        state.take_changes();
        let changes = Arc::new(state.take_changes().unwrap());
        for _ in 0..2 * BURST_FACTOR {
            let (entry, changes) = (AppliedEntry::default(), changes.clone());
            window.entries.push_back(RetainedEntry {
                entry,
                changes,
                size_bytes: 100,
                apply_time: Instant::now(),
            });
            window.size_bytes += 100;
        }
        window.evict_entries(100, min_age);
        assert_eq!(window.entries.len() as u64, BURST_FACTOR);
        tokio::time::advance(min_age).await;
        window.evict_entries(100, min_age);
        assert_eq!(window.entries.len(), 1);
    }
}
