//! The latest committed entries of a replica, from which its subscribers read.

use std::collections::VecDeque;

use logmerge_runtime::Settings;
use tokio::sync::watch;

use crate::types::{Entry, LogId, estimate_memory_bytes};

/// The size at which a read takes no more entries.
const READ_BYTES: u64 = 512 << 10;

#[derive(Default)]
struct Window {
    /// Of the entry before the first of `entries`.
    base_log_id: Option<LogId>,
    entries: VecDeque<Entry>,
    size_bytes: u64,
}

impl Window {
    fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.base_log_id)
    }

    /// Returns the index in `entries` of the successor of `log_id`.
    fn find_successor(&self, log_id: LogId) -> Option<usize> {
        if self.base_log_id == Some(log_id) {
            return Some(0);
        }
        let index = log_id.index.checked_sub(self.entries.front()?.log_id.index)? as usize;
        (self.entries.get(index)?.log_id == log_id).then_some(index + 1)
    }
}

pub(crate) struct RecentEntries {
    window: watch::Sender<Window>,
    limit_bytes: u64,
}

impl RecentEntries {
    /// Keeps as much as the Raft log keeps after a purge, so on a voter the two share their commands.
    pub fn new(settings: &Settings) -> Self {
        Self { window: watch::Sender::default(), limit_bytes: settings.raft_log_size.as_u64() / 4 }
    }

    /// `entries` follow the last entry.
    pub fn append_entries<'a>(&self, entries: impl IntoIterator<Item = &'a Entry>) {
        self.window.send_modify(|window| {
            // First, so that a subscriber that has read everything can continue, however large `entries` are.
            while window.size_bytes > self.limit_bytes
                && let Some(entry) = window.entries.pop_front()
            {
                window.size_bytes -= estimate_memory_bytes(&entry);
                window.base_log_id = Some(entry.log_id);
            }
            for entry in entries {
                window.size_bytes += estimate_memory_bytes(entry);
                window.entries.push_back(entry.clone());
            }
        });
    }

    /// Continues after the snapshot that ends at `last_log_id`.
    pub fn reset(&self, last_log_id: Option<LogId>) {
        self.window.send_replace(Window { base_log_id: last_log_id, ..Window::default() });
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.window.borrow().get_last_log_id()
    }

    /// Whether the successors of `log_id` are retained or have yet to arrive.
    pub fn can_continue_after(&self, log_id: LogId) -> bool {
        let window = self.window.borrow();
        window.get_last_log_id() < Some(log_id) || window.find_successor(log_id).is_some()
    }

    /// Waits for at least one entry after `log_id`. Returns `None` if its successor is not retained.
    pub async fn read_after(&self, log_id: LogId) -> Option<Vec<Entry>> {
        let mut changes = self.window.subscribe();
        let window = changes.wait_for(|window| window.get_last_log_id() > Some(log_id)).await.ok()?;
        let mut read_bytes = 0;
        let entries = window.entries.range(window.find_successor(log_id)?..).take_while(|entry| {
            let has_capacity = read_bytes < READ_BYTES;
            read_bytes += estimate_memory_bytes(entry);
            has_capacity
        });
        Some(entries.cloned().collect())
    }
}
