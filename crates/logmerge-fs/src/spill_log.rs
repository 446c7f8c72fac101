//! Append-only byte logs whose blocks are in memory or in one temporary file, within limits for each user and for all (I12).
//!
//! A read or drop of a log that [uses the file](SpillLog::uses_file), and a [spill](SpillLog::spill_tail), block while its disk does.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

/// Holds the unnamed temporary file of the directory streams. `TMPDIR` is ignored: it may be on the mount that this
/// process serves, or on another network file system.
pub const TEMPORARY_DIRECTORY: &str = "/var/tmp";
const BLOCK_BYTES: usize = 4 << 10;
const MAX_LOG_MEMORY_BYTES: usize = 1 << 20;
const MAX_USER_MEMORY_BYTES: usize = 16 << 20;
const MAX_USER_FILE_BYTES: usize = 256 << 20;
/// The limit of all users, as a multiple of the limit of one.
const TOTAL_LIMIT_FACTOR: usize = 4;

struct Quota {
    max_user_bytes: usize,
    /// The total, and the bytes of each uid that has any.
    usage: Mutex<(usize, HashMap<u32, usize>)>,
}

/// Counts against its quota until it is dropped.
pub(crate) struct Reservation {
    quota: Arc<Quota>,
    uid: u32,
    size_bytes: usize,
}

impl Quota {
    fn try_reserve(self: &Arc<Self>, uid: u32, size_bytes: usize) -> Option<Reservation> {
        let (total_bytes, by_uid) = &mut *self.usage.lock();
        let user_bytes = by_uid.get(&uid).unwrap_or(&0) + size_bytes;
        if user_bytes > self.max_user_bytes
            || *total_bytes + size_bytes > TOTAL_LIMIT_FACTOR * self.max_user_bytes
        {
            return None;
        }
        by_uid.insert(uid, user_bytes);
        *total_bytes += size_bytes;
        Some(Reservation { quota: self.clone(), uid, size_bytes })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let (total_bytes, by_uid) = &mut *self.quota.usage.lock();
        *total_bytes -= self.size_bytes;
        let user_bytes = by_uid.remove(&self.uid).unwrap_or(0) - self.size_bytes;
        by_uid.extend((user_bytes > 0).then_some((self.uid, user_bytes)));
    }
}

#[derive(Default)]
struct BlockFile {
    /// Open while any block is in use.
    file: Option<File>,
    size_bytes: u64,
    free_offsets: BTreeSet<u64>,
}

impl BlockFile {
    /// Returns the block's offset.
    fn write_block(&mut self, directory: &str, contents: &[u8]) -> io::Result<u64> {
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(tempfile::tempfile_in(directory)?),
        };
        let offset = self.free_offsets.first().copied().unwrap_or(self.size_bytes);
        file.write_all_at(contents, offset)?;
        self.free_offsets.remove(&offset);
        self.size_bytes = self.size_bytes.max(offset + BLOCK_BYTES as u64);
        Ok(offset)
    }

    fn free_blocks(&mut self, offsets: &[u64]) {
        self.free_offsets.extend(offsets);
        if (self.free_offsets.len() * BLOCK_BYTES) as u64 == self.size_bytes {
            *self = Self::default();
        }
        let Some(file) = &self.file else { return };
        for run in offsets.chunk_by(|first, second| first + BLOCK_BYTES as u64 == *second) {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            // A file system without holes keeps the space until the blocks are reused or the file is closed.
            fallocate(file, flags, run[0], (run.len() * BLOCK_BYTES) as u64).ok();
        }
    }
}

/// The storage of all logs of one client.
pub(crate) struct SpillStore {
    directory: &'static str,
    memory_quota: Arc<Quota>,
    file_quota: Arc<Quota>,
    file: Mutex<BlockFile>,
    /// The last write failed.
    is_failing: AtomicBool,
    /// Held by a job that uses `file`, so that a hung disk blocks one thread.
    pub job_lock: tokio::sync::Mutex<()>,
}

impl Default for SpillStore {
    fn default() -> Self {
        Self::new(TEMPORARY_DIRECTORY, MAX_USER_MEMORY_BYTES, MAX_USER_FILE_BYTES)
    }
}

impl SpillStore {
    pub fn new(directory: &'static str, max_user_memory_bytes: usize, max_user_file_bytes: usize) -> Self {
        let [memory_quota, file_quota] = [max_user_memory_bytes, max_user_file_bytes]
            .map(|max_user_bytes| Arc::new(Quota { max_user_bytes, usage: Mutex::default() }));
        let (file, is_failing, job_lock) = Default::default();
        Self { directory, memory_quota, file_quota, file, is_failing, job_lock }
    }
}

/// One user's access to a store.
#[derive(Clone)]
pub(crate) struct SpillAccount {
    pub store: Arc<SpillStore>,
    pub uid: u32,
}

enum Block {
    Memory(Box<[u8]>),
    File { offset: u64 },
}

impl SpillAccount {
    pub fn reserve_memory(&self, size_bytes: usize) -> Option<Reservation> {
        self.store.memory_quota.try_reserve(self.uid, size_bytes)
    }

    /// Whether a new log could store `size_bytes`.
    pub fn has_capacity(&self, size_bytes: usize) -> bool {
        self.reserve_memory(size_bytes).is_some()
            || !self.store.is_failing.load(Ordering::Relaxed)
                && self.store.file_quota.try_reserve(self.uid, size_bytes).is_some()
    }

    fn write_block(&self, contents: &[u8]) -> io::Result<(Block, Reservation)> {
        let reservation =
            self.store.file_quota.try_reserve(self.uid, BLOCK_BYTES).ok_or(io::ErrorKind::QuotaExceeded)?;
        let result = self.store.file.lock().write_block(self.store.directory, contents);
        self.store.is_failing.store(result.is_err(), Ordering::Relaxed);
        Ok((Block::File { offset: result? }, reservation))
    }
}

pub(crate) struct SpillLog {
    pub account: SpillAccount,
    blocks: Vec<(Block, Reservation)>,
    /// Counts against no quota. Shorter than a block, unless a spill is due or has failed.
    tail: Vec<u8>,
    uses_file: bool,
}

impl SpillLog {
    pub fn new(account: SpillAccount) -> Self {
        Self { account, blocks: Vec::new(), tail: Vec::new(), uses_file: false }
    }

    pub fn size_bytes(&self) -> u64 {
        (self.blocks.len() * BLOCK_BYTES + self.tail.len()) as u64
    }

    pub fn uses_file(&self) -> bool {
        self.uses_file
    }

    pub fn needs_spill(&self) -> bool {
        self.tail.len() >= BLOCK_BYTES
    }

    /// Uses only memory. If the log then [needs a spill](Self::needs_spill), it exceeds the limits and must not grow further.
    pub fn append_bytes(&mut self, contents: &[u8]) {
        self.tail.extend_from_slice(contents);
        let old_count = self.blocks.len();
        for contents in self.tail.as_chunks::<BLOCK_BYTES>().0 {
            let may_use_memory = self.blocks.len() * BLOCK_BYTES < MAX_LOG_MEMORY_BYTES;
            let reservation = may_use_memory.then(|| self.account.reserve_memory(BLOCK_BYTES)).flatten();
            let Some(reservation) = reservation else { break };
            self.blocks.push((Block::Memory(contents[..].into()), reservation));
        }
        self.remove_stored_tail(old_count);
    }

    /// Writes the blocks that did not fit in memory to the file.
    pub fn spill_tail(&mut self) -> io::Result<()> {
        let old_count = self.blocks.len();
        let result = (self.tail.as_chunks::<BLOCK_BYTES>().0.iter())
            .try_for_each(|contents| self.account.write_block(contents).map(|block| self.blocks.push(block)));
        self.uses_file |= self.blocks.len() > old_count;
        self.remove_stored_tail(old_count);
        result
    }

    fn remove_stored_tail(&mut self, old_block_count: usize) {
        self.tail = self.tail[(self.blocks.len() - old_block_count) * BLOCK_BYTES..].to_vec();
    }

    pub fn read_range(&self, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; (bytes.end - bytes.start) as usize];
        let (mut position, mut remainder) = (bytes.start as usize, &mut buffer[..]);
        while !remainder.is_empty() {
            let start = position % BLOCK_BYTES;
            let length = remainder.len().min(BLOCK_BYTES - start);
            let part = remainder.split_off_mut(..length).expect("length is within the remainder");
            match self.blocks.get(position / BLOCK_BYTES) {
                None => {
                    part.copy_from_slice(&self.tail[position - self.blocks.len() * BLOCK_BYTES..][..length])
                }
                Some((Block::Memory(contents), _)) => part.copy_from_slice(&contents[start..][..length]),
                Some((Block::File { offset }, _)) => {
                    let file = &self.account.store.file.lock().file;
                    file.as_ref()
                        .expect("a block keeps the file open")
                        .read_exact_at(part, offset + start as u64)?
                }
            }
            position += length;
        }
        Ok(buffer)
    }
}

impl Drop for SpillLog {
    fn drop(&mut self) {
        let offsets = Vec::from_iter(self.blocks.iter().filter_map(|(block, _)| match block {
            Block::File { offset } => Some(*offset),
            Block::Memory(_) => None,
        }));
        if !offsets.is_empty() {
            self.account.store.file.lock().free_blocks(&offsets);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_and_spill(log: &mut SpillLog, contents: &[u8]) -> io::Result<()> {
        log.append_bytes(contents);
        log.spill_tail()
    }

    #[test]
    fn logs_keep_to_the_limits_of_each_user_and_of_all() {
        let store = Arc::new(SpillStore::new(TEMPORARY_DIRECTORY, 2 * BLOCK_BYTES, 3 * BLOCK_BYTES));
        let create_log = |uid| SpillLog::new(SpillAccount { store: store.clone(), uid });
        let create_contents =
            |uid| Vec::from_iter((uid..uid + 5 * BLOCK_BYTES as u32 + 9).map(|index| (index % 251) as u8));
        let fill_log = |uid| {
            let mut log = create_log(uid);
            append_and_spill(&mut log, &create_contents(uid)).unwrap();
            assert!(!log.account.has_capacity(BLOCK_BYTES));
            append_and_spill(&mut create_log(uid), &[0; BLOCK_BYTES]).unwrap_err();
            log
        };
        let mut logs = Vec::from_iter((0..4).map(fill_log));
        append_and_spill(&mut create_log(4), &[0; BLOCK_BYTES]).unwrap_err();
        logs.remove(1);
        logs.push(fill_log(4));
        assert_eq!(store.file.lock().size_bytes, 12 * BLOCK_BYTES as u64);
        for log in logs {
            assert_eq!(log.read_range(7..log.size_bytes()).unwrap(), create_contents(log.account.uid)[7..]);
        }
        assert!(store.file.lock().file.is_none());
    }
}
