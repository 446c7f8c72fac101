//! Detects directories that several clients are writing at once.
//!
//! The number of lock holders cannot tell. The kernel reads a directory's time before each create, which revokes
//! the previous writer, so concurrent writers rarely hold the time together; and idle writers hold it for ever.

use std::time::Duration;

use logmerge_format::{ClientId, InodeNumber};
use logmerge_rpc::messages::ContendedDirectory;
use logmerge_runtime::HashMap;

/// Changes of writer, each within the window of the previous one, that make a directory contended.
pub(super) const CONTENDED_WRITER_CHANGES: u64 = 16;
/// Changes of writer at which a directory is locked name by name.
const SHARED_WRITER_CHANGES: u64 = 3;
/// In each partition.
const MAX_TRACKED_DIRECTORIES: usize = 1 << 14;

struct WriterHistory {
    last_writer: ClientId,
    changed_at: Duration,
    change_count: u64,
}

pub(super) struct Contention {
    window: Duration,
    expired_at: Duration,
    directories: HashMap<InodeNumber, WriterHistory>,
}

impl Contention {
    pub fn new(window: Duration) -> Self {
        Self { window, expired_at: Duration::ZERO, directories: HashMap::default() }
    }

    pub fn is_contended(&self, directory: InodeNumber) -> bool {
        self.directories
            .get(&directory)
            .is_some_and(|history| history.change_count >= CONTENDED_WRITER_CHANGES)
    }

    /// Whether the writer has changed repeatedly, so that the next name is probably another client's.
    pub fn has_several_writers(&self, directory: InodeNumber) -> bool {
        self.directories.get(&directory).is_some_and(|history| history.change_count >= SHARED_WRITER_CHANGES)
    }

    pub fn record_write_request(&mut self, directory: InodeNumber, writer: ClientId, now: Duration) {
        if self.directories.len() < MAX_TRACKED_DIRECTORIES {
            let history = WriterHistory { last_writer: writer, changed_at: now, change_count: 0 };
            self.directories.entry(directory).or_insert(history);
        }
        self.record_change(directory, writer, now);
    }

    /// Commits keep a directory contended while its writers hold their locks and send no requests.
    pub fn record_commit(&mut self, directory: InodeNumber, writer: ClientId, now: Duration) {
        self.record_change(directory, writer, now);
    }

    fn record_change(&mut self, directory: InodeNumber, writer: ClientId, now: Duration) {
        if let Some(history) =
            self.directories.get_mut(&directory).filter(|history| history.last_writer != writer)
        {
            *history = WriterHistory {
                last_writer: writer,
                changed_at: now,
                change_count: history.change_count + 1,
            };
        }
    }

    pub fn iter_contended(&self) -> impl Iterator<Item = ContendedDirectory> {
        (self.directories.iter()).filter(|(_, history)| history.change_count > 1).map(|(&inode, history)| {
            ContendedDirectory {
                inode,
                writer_changes: history.change_count,
                last_writer: history.last_writer,
            }
        })
    }

    pub fn remove_directory(&mut self, directory: InodeNumber) {
        self.directories.remove(&directory);
    }

    pub fn remove_expired(&mut self, now: Duration) {
        if now >= self.expired_at + self.window / 8 {
            self.expired_at = now;
            self.directories.retain(|_, history| now < history.changed_at + self.window);
        }
    }
}
