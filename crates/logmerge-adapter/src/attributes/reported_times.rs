//! Delays the TTL of a changed directory that several threads use, until the kernel has its new times.
//!
//! `fuse_change_attributes_common` starts a reply's TTL before it stores the reply's times, and `stat` takes no lock. So the first
//! reply with new times has no TTL. The next request of the same thread shows that the kernel has processed that reply.
//! A directory that only one thread has used keeps its TTL at once, which saves a request for each change.

use logmerge_fs::{Attributes, InodeNumber, Timestamp};
use parking_lot::Mutex;

/// A prime, so that the inode numbers of different clients spread evenly.
const SLOT_COUNT: usize = 4093;
const MAX_THREAD_COUNT: usize = 64;

struct Record {
    inode: InodeNumber,
    times: [Timestamp; 2],
    /// The threads that got `times` without a TTL. Without `is_shared`, the only thread that has used the directory.
    thread_ids: Vec<u32>,
    is_shared: bool,
    is_stored: bool,
}

pub struct ReportedTimes(Box<[Mutex<Option<Record>>]>);

impl Default for ReportedTimes {
    fn default() -> Self {
        Self(std::iter::repeat_with(Mutex::default).take(SLOT_COUNT).collect())
    }
}

impl ReportedTimes {
    /// Records a GETATTR reply of a directory, and returns whether it may have a TTL.
    pub fn record_reply(&self, thread_id: u32, attributes: &Attributes) -> bool {
        self.record_times(thread_id, attributes.inode, [attributes.mtime, attributes.ctime])
    }

    fn record_times(&self, thread_id: u32, inode: InodeNumber, times: [Timestamp; 2]) -> bool {
        let mut slot = self.0[inode.0 as usize % SLOT_COUNT].lock();
        let Some(record) = slot.as_mut().filter(|record| record.inode == inode) else {
            *slot =
                Some(Record { inode, times, thread_ids: vec![thread_id], is_shared: false, is_stored: true });
            return true;
        };
        record.is_shared |= record.thread_ids != [thread_id];
        if record.times != times {
            (record.times, record.is_stored) = (times, !record.is_shared);
            record.thread_ids = vec![thread_id];
        } else if record.thread_ids.contains(&thread_id) {
            record.is_stored = true;
        } else if record.thread_ids.len() < MAX_THREAD_COUNT {
            record.thread_ids.push(thread_id);
        } else {
            record.thread_ids = vec![thread_id];
        }
        record.is_stored
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_times_of_a_shared_directory_get_a_ttl_only_in_a_second_reply_to_one_thread() {
        let reported = ReportedTimes::default();
        let record = |(thread_id, seconds)| {
            let time = Timestamp { seconds, ..Timestamp::default() };
            reported.record_times(thread_id, InodeNumber(7), [time; 2])
        };
        assert_eq!([(1, 10), (1, 11), (2, 11)].map(record), [true; 3]);
        assert_eq!([(1, 12), (2, 12), (1, 12), (3, 12)].map(record), [false, false, true, true]);
        assert_eq!([(1, 13), (1, 14), (1, 14)].map(record), [false, false, true]);
    }
}
