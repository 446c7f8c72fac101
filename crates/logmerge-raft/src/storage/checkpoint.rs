//! Checkpoint files: the encoded metadata and state, cut into frames, and then an empty frame.
//!
//! A checkpoint is written under a temporary name and renamed once it is durable. The salt of a frame is a checksum of the
//! chunks before it, so a file that mixes the frames of two checkpoints is corrupt.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use logmerge_runtime::{DiskFile, TEMPORARY_SUFFIX};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::DataDirectory;
use super::frame::{
    create_corruption_error, decode_value, encode_frame, encode_value, read_format_version, read_frame,
};
use crate::types::CheckpointMeta;

pub(super) const CHECKPOINT_NAME: &str = "raft-snapshot";
const CHUNK_BYTES: usize = 1 << 20;
/// Limits the dirty pages that a sync of the log can have to wait for.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;

/// The start of a frame in a checkpoint file.
#[derive(Clone, Copy)]
pub(crate) struct ChunkPosition {
    pub offset: u64,
    salt: u64,
}

impl ChunkPosition {
    /// No log segment has this salt.
    pub const FIRST: Self = Self { offset: 0, salt: u64::MAX };

    fn update_salt(&mut self, chunk: &[u8]) {
        self.salt = self.salt.rotate_left(1) ^ crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, chunk);
    }

    /// Returns the frame of `chunk`, and advances past it.
    pub(super) fn encode_chunk(&mut self, chunk: &[u8]) -> Vec<u8> {
        let frame = encode_frame(self.salt, self.offset, chunk);
        self.offset += frame.len() as u64;
        self.update_salt(chunk);
        frame
    }
}

/// A complete checkpoint. It stays readable after a newer one has replaced it.
pub(crate) struct CheckpointFile {
    directory: DataDirectory,
    /// `None` only during `drop`.
    file: Option<Arc<dyn DiskFile>>,
    /// The name to remove when the checkpoint is dropped without having been published.
    temporary_name: Mutex<Option<String>>,
    length_bytes: u64,
    is_unreadable: AtomicBool,
}

impl CheckpointFile {
    fn new(
        directory: &DataDirectory,
        file: Arc<dyn DiskFile>,
        temporary_name: Option<String>,
    ) -> io::Result<Self> {
        Ok(Self {
            directory: directory.clone(),
            length_bytes: file.get_length()?,
            file: Some(file),
            temporary_name: Mutex::new(temporary_name),
            is_unreadable: AtomicBool::new(false),
        })
    }

    pub(super) fn open(directory: &DataDirectory) -> io::Result<Self> {
        Self::new(directory, directory.disk.open_uncached_file(CHECKPOINT_NAME)?, None)
    }

    fn file(&self) -> &dyn DiskFile {
        self.file.as_deref().expect("the file is open until the checkpoint is dropped")
    }

    pub fn length_bytes(&self) -> u64 {
        self.length_bytes
    }

    /// Blocks.
    pub(super) fn read_format_version(&self) -> io::Result<Option<u8>> {
        read_format_version(self.file())
    }

    /// Whether a read has failed, so that the checkpoint has to be written again.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable.load(Ordering::Relaxed)
    }

    /// Returns the chunk at `position` and advances `position`. The last chunk is empty. Blocks.
    pub fn read_chunk(&self, position: &mut ChunkPosition) -> io::Result<Vec<u8>> {
        read_frame(self.file(), position.salt, &mut position.offset)
            .and_then(|chunk| chunk.ok_or_else(|| create_corruption_error(CHECKPOINT_NAME, position.offset)))
            .inspect(|chunk| position.update_salt(chunk))
            .inspect_err(|_| self.is_unreadable.store(true, Ordering::Relaxed))
    }

    /// Blocks.
    pub fn decode<T: DeserializeOwned>(&self) -> io::Result<T> {
        let mut contents = Vec::with_capacity(self.length_bytes as usize);
        let mut position = ChunkPosition::FIRST;
        loop {
            let chunk = self.read_chunk(&mut position)?;
            if chunk.is_empty() {
                return decode_value(&mut contents.as_slice());
            }
            contents.extend_from_slice(&chunk);
        }
    }
}

impl Drop for CheckpointFile {
    /// Closing the last handle of a large replaced file blocks.
    fn drop(&mut self) {
        let (directory, file, name) =
            (self.directory.clone(), self.file.take(), self.temporary_name.get_mut().take());
        self.directory.disk.spawn_blocking(Box::new(move || {
            if let Some(name) = name {
                // The next start removes the file if this fails.
                let _ = directory.modify(|disk| disk.remove_file(&name));
            }
            drop(file);
        }));
    }
}

/// A checkpoint that is being written. Its methods block.
pub(crate) struct CheckpointWriter {
    checkpoint: CheckpointFile,
    position: ChunkPosition,
    synced_bytes: u64,
}

impl CheckpointWriter {
    pub fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        let offset = self.checkpoint.length_bytes;
        let frame = self.position.encode_chunk(chunk);
        self.checkpoint.length_bytes = self.position.offset;
        self.checkpoint.directory.modify(|_| {
            self.checkpoint.file().write_all_at(&frame, offset)?;
            if chunk.is_empty() || self.checkpoint.length_bytes >= self.synced_bytes + SYNC_INTERVAL_BYTES {
                self.synced_bytes = self.checkpoint.length_bytes;
                self.checkpoint.file().sync_data()?;
            }
            Ok(())
        })
    }

    pub fn finish(mut self) -> io::Result<Arc<CheckpointFile>> {
        self.write_chunk(&[])?;
        Ok(Arc::new(self.checkpoint))
    }
}

/// Passes a serializer's output to a [`CheckpointWriter`] one chunk at a time.
struct ChunkBuffer {
    chunk: Vec<u8>,
    writer: io::Result<CheckpointWriter>,
}

impl ChunkBuffer {
    #[cold]
    fn flush(&mut self) {
        if let Ok(writer) = &mut self.writer
            && let Err(error) =
                self.chunk.chunks(2 * CHUNK_BYTES).try_for_each(|chunk| writer.write_chunk(chunk))
        {
            self.writer = Err(error);
        }
        self.chunk.clear();
    }
}

impl Extend<u8> for ChunkBuffer {
    #[inline]
    fn extend<I: IntoIterator<Item = u8>>(&mut self, bytes: I) {
        self.chunk.extend(bytes);
        if self.chunk.len() >= CHUNK_BYTES {
            self.flush();
        }
    }
}

/// openraft calls a checkpoint a snapshot.
pub(crate) type Checkpoint = openraft::alias::SnapshotOf<crate::types::Types, Arc<CheckpointFile>>;

pub(crate) struct CheckpointStore {
    pub directory: DataDirectory,
    current: Mutex<Option<Checkpoint>>,
    /// Held from the comparison with the current checkpoint until its replacement.
    publication_lock: Mutex<()>,
    next_file_number: AtomicU64,
}

impl CheckpointStore {
    pub(super) fn new(directory: DataDirectory, current: Option<Checkpoint>) -> Self {
        let current = Mutex::new(current);
        Self { directory, current, publication_lock: Mutex::default(), next_file_number: AtomicU64::new(0) }
    }

    pub fn get_current(&self) -> Option<Checkpoint> {
        self.current.lock().clone()
    }

    /// Blocks.
    pub fn create_writer(&self) -> io::Result<CheckpointWriter> {
        let number = self.next_file_number.fetch_add(1, Ordering::Relaxed);
        let name = format!("{CHECKPOINT_NAME}-{number}{TEMPORARY_SUFFIX}");
        let file = self.directory.modify(|disk| disk.create_file(&name))?;
        Ok(CheckpointWriter {
            checkpoint: CheckpointFile::new(&self.directory, file, Some(name))?,
            position: ChunkPosition::FIRST,
            synced_bytes: 0,
        })
    }

    /// Writes `contents` to a new, unpublished checkpoint. Blocks.
    pub fn write_checkpoint(&self, contents: &impl Serialize) -> io::Result<Arc<CheckpointFile>> {
        let mut buffer = ChunkBuffer { chunk: Vec::new(), writer: Ok(self.create_writer()?) };
        encode_value(contents, &mut buffer);
        buffer.flush();
        buffer.writer?.finish()
    }

    /// Makes `file` the current checkpoint, unless that one is newer. Blocks.
    pub fn publish(&self, meta: CheckpointMeta, file: Arc<CheckpointFile>) -> io::Result<Checkpoint> {
        let _publication_guard = self.publication_lock.lock();
        let checkpoint = Checkpoint { meta, snapshot: file };
        if self.get_current().is_none_or(|current| current.meta.last_log_id <= checkpoint.meta.last_log_id) {
            let name =
                checkpoint.snapshot.temporary_name.lock().take().expect("a checkpoint is published once");
            self.directory.modify(|disk| disk.rename_file(&name, CHECKPOINT_NAME))?;
            let _replaced = self.current.lock().replace(checkpoint.clone());
        }
        Ok(checkpoint)
    }
}
