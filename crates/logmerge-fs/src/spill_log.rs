//! Append-only byte logs whose blocks are in memory or in one temporary file, within limits for each user and for all (I12).

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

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
    /// The last write failed.
    is_failing: bool,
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
            *self = Self { is_failing: self.is_failing, ..Self::default() };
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
        Self { directory, memory_quota, file_quota, file: Mutex::default() }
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
            || !self.store.file.lock().is_failing
                && self.store.file_quota.try_reserve(self.uid, size_bytes).is_some()
    }

    fn store_block(&self, contents: &[u8], may_use_memory: bool) -> io::Result<(Block, Reservation)> {
        if may_use_memory && let Some(reservation) = self.reserve_memory(BLOCK_BYTES) {
            return Ok((Block::Memory(contents.into()), reservation));
        }
        let reservation =
            self.store.file_quota.try_reserve(self.uid, BLOCK_BYTES).ok_or(io::ErrorKind::QuotaExceeded)?;
        let mut file = self.store.file.lock();
        let result = file.write_block(self.store.directory, contents);
        file.is_failing = result.is_err();
        Ok((Block::File { offset: result? }, reservation))
    }
}

pub(crate) struct SpillLog {
    pub account: SpillAccount,
    blocks: Vec<(Block, Reservation)>,
    /// Counts against no quota. Shorter than a block, unless the last append failed.
    tail: Vec<u8>,
}

impl SpillLog {
    pub fn new(account: SpillAccount) -> Self {
        Self { account, blocks: Vec::new(), tail: Vec::new() }
    }

    pub fn size_bytes(&self) -> u64 {
        (self.blocks.len() * BLOCK_BYTES + self.tail.len()) as u64
    }

    /// After an error, `contents` is appended but exceeds the limits, so the caller must not let the log grow further.
    pub fn append_bytes(&mut self, contents: &[u8]) -> io::Result<()> {
        self.tail.extend_from_slice(contents);
        let old_count = self.blocks.len();
        let result = self.tail.as_chunks::<BLOCK_BYTES>().0.iter().try_for_each(|contents| {
            let may_use_memory = self.blocks.len() * BLOCK_BYTES < MAX_LOG_MEMORY_BYTES;
            self.account.store_block(contents, may_use_memory).map(|block| self.blocks.push(block))
        });
        self.tail = self.tail[(self.blocks.len() - old_count) * BLOCK_BYTES..].to_vec();
        result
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

    #[test]
    fn logs_keep_to_the_limits_of_each_user_and_of_all() {
        let store = Arc::new(SpillStore::new(TEMPORARY_DIRECTORY, 2 * BLOCK_BYTES, 3 * BLOCK_BYTES));
        let create_log = |uid| SpillLog::new(SpillAccount { store: store.clone(), uid });
        let create_contents =
            |uid| Vec::from_iter((uid..uid + 5 * BLOCK_BYTES as u32 + 9).map(|index| (index % 251) as u8));
        let fill_log = |uid| {
            let mut log = create_log(uid);
            log.append_bytes(&create_contents(uid)).unwrap();
            assert!(!log.account.has_capacity(BLOCK_BYTES));
            create_log(uid).append_bytes(&[0; BLOCK_BYTES]).unwrap_err();
            log
        };
        let mut logs = Vec::from_iter((0..4).map(fill_log));
        create_log(4).append_bytes(&[0; BLOCK_BYTES]).unwrap_err();
        logs.remove(1);
        logs.push(fill_log(4));
        assert_eq!(store.file.lock().size_bytes, 12 * BLOCK_BYTES as u64);
        for log in logs {
            assert_eq!(log.read_range(7..log.size_bytes()).unwrap(), create_contents(log.account.uid)[7..]);
        }
        assert!(store.file.lock().file.is_none());
    }
}
