//! The threads that have been given a size, and zero the rest of its page once they can lock that. No I/O.
//!
//! Such a thread is **late** if the file's lock may have been lost since its reply, so that the page may have newer data.

use std::ops::Range;

use super::pages::get_page_bytes;

/// A thread's id and its size.
type Entry = (u32, u64);

#[derive(Default)]
pub struct ZeroingThreads {
    restoring: Vec<Entry>,
    late_restoring: Vec<Entry>,
    /// The caller of an assignment, which holds the inode's kernel lock.
    late_caller: Option<Entry>,
}

impl ZeroingThreads {
    pub fn add_restoring_thread(&mut self, thread_id: u32, size_bytes: u64) {
        self.restoring.push((thread_id, size_bytes));
    }

    /// Omits the late ones.
    pub fn has_restoring_threads(&self) -> bool {
        !self.restoring.is_empty()
    }

    pub fn mark_late(&mut self, caller: Option<Entry>) {
        self.late_restoring.append(&mut self.restoring);
        self.late_caller = self.late_caller.or(caller);
    }

    /// Called when `thread_id` has applied its last reply.
    pub fn remove_thread(&mut self, thread_id: u32) {
        let is_other = |entry: &Entry| entry.0 != thread_id;
        self.restoring.retain(is_other);
        self.late_restoring.retain(is_other);
        self.late_caller = self.late_caller.filter(is_other);
    }

    pub fn remove_restoring_threads(&mut self) {
        (self.restoring, self.late_restoring) = Default::default();
    }

    pub fn remove_caller(&mut self) {
        self.late_caller = None;
    }

    /// Returns a late thread that would zero a part of `bytes`, which start at a page.
    pub fn find_late_thread(&self, bytes: &Range<u64>) -> Option<u32> {
        let mut entries = self.late_restoring.iter().chain(&self.late_caller);
        let entry = entries.find(|(_, size_bytes)| {
            bytes.contains(size_bytes) && !size_bytes.is_multiple_of(get_page_bytes())
        });
        entry.map(|entry| entry.0)
    }
}
