//! The blocks of one store: a log-structured file of fixed-size zones, and an index in memory.
//!
//! - A record is indexed, and so acknowledged or served, only after it is synced.
//! - Appending never changes the bytes of a durable record, so a torn write damages only unacknowledged ones.
//! - A zone is reused only after the index has no block in it and its header is durably marked free.
//! - Dropping a block changes only the index, so it needs no space and cannot fail.
//!
//! Lock order: `write_appender`, `compaction_appender`, `index`. No I/O happens under `index`.

mod appender;
mod capacity;
mod compaction;
#[cfg(test)]
mod fuzz;
mod group_commit;
mod header_repair;
mod identity;
mod index;
mod layout;
mod ranges;
mod recovery;
mod scan;
mod scrub_position;
#[cfg(test)]
mod tests;
mod zones;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logmerge_format::{BlockId, BlockRef, SegmentId};
use logmerge_runtime::{Counter, Disk, Metrics};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use roaring::RoaringBitmap;

use self::appender::Appender;
use self::group_commit::WriteQueue;
pub use self::identity::{StorageOptions, read_identity_version, upgrade_identity};
use self::index::BlockIndex;
use self::layout::{Location, ZoneFile};
pub use self::layout::{decode_with_checksum, encode_with_checksum};
use crate::StoreError;
use crate::protocol::{ReadResult, RequestError};

pub const FIRST_BLOCK_ID: BlockId = BlockId { segment_id: SegmentId(0), block_index: 0 };
const BLOCK_FILE_NAME: &str = "blocks";
/// The available zones that only compaction may take.
const COMPACTION_ZONE_COUNT: usize = 1;
/// A quarter of the runtime's blocking threads, so that writes and witness records never wait for one.
const MAX_CONCURRENT_READS: usize = 128;

struct StorageMetrics {
    written_blocks: Counter,
    written_bytes: Counter,
    syncs: Counter,
    read_blocks: Counter,
    dropped_blocks: Counter,
    compacted_bytes: Counter,
    corrupt_blocks: Counter,
    disk_errors: Counter,
    refused_writes: Counter,
}

impl StorageMetrics {
    fn new(metrics: &Metrics) -> Self {
        let register = |name, help| metrics.register_metric(name, help);
        Self {
            written_blocks: register("store_written_blocks", "New blocks written"),
            written_bytes: register("store_written_bytes", "Bytes of new blocks written, overhead included"),
            syncs: register("store_syncs", "Syncs that made new blocks durable"),
            read_blocks: register("store_read_blocks", "Blocks read for requests and scrubbing"),
            dropped_blocks: register("store_dropped_blocks", "Dead blocks dropped"),
            compacted_bytes: register("store_compacted_bytes", "Bytes copied to reclaim zones"),
            corrupt_blocks: register("store_corrupt_blocks", "Blocks found corrupt or unreadable"),
            refused_writes: register("store_refused_writes", "Writes refused because the store was full"),
            disk_errors: register("store_disk_errors", "Write batches that failed with a disk error"),
        }
    }
}

pub struct BlockStorage {
    disk: Arc<dyn Disk>,
    file: ZoneFile,
    /// For recovery and scrubbing, and for blocks that were found corrupt: the page cache may have an intact copy.
    uncached_file: ZoneFile,
    index: Mutex<BlockIndex>,
    read_permits: Arc<tokio::sync::Semaphore>,
    write_queue: Mutex<WriteQueue>,
    /// `None` after `close`.
    write_appender: Mutex<Option<Appender>>,
    /// Separate, so that long-lived blocks are not mixed with new ones and copied repeatedly.
    compaction_appender: Mutex<Option<Appender>>,
    has_new_corruption: AtomicBool,
    may_hide_intent_records: AtomicBool,
    /// The store must stop with this error if it last registered with a higher capacity.
    pub lowered_capacity_refusal: Option<String>,
    metrics: StorageMetrics,
}

fn create_closed_error() -> RequestError {
    RequestError::Unavailable("store is stopping".to_owned())
}

fn lock_appender(appender: &Mutex<Option<Appender>>) -> Result<MappedMutexGuard<'_, Appender>, RequestError> {
    MutexGuard::try_map(appender.lock(), Option::as_mut).map_err(|_| create_closed_error())
}

impl BlockStorage {
    /// Formats `disk` if it is empty. Blocks.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: StorageOptions,
        metrics: &Metrics,
    ) -> Result<Arc<Self>, StoreError> {
        let geometry = identity::load_geometry(&*disk, options)?;
        if !disk.list_files()?.iter().any(|name| name == BLOCK_FILE_NAME) {
            disk.create_file(BLOCK_FILE_NAME)?;
        }
        let open_file = || disk.open_file(BLOCK_FILE_NAME).map(|file| ZoneFile { file, geometry });
        let uncached_file = ZoneFile { file: disk.open_uncached_file(BLOCK_FILE_NAME)?, geometry };
        capacity::check_file_size(&uncached_file)?;
        let index = recovery::recover_index(&uncached_file, options.cluster_id)?;
        let lowered_capacity_refusal =
            capacity::check_and_record_capacity(&*disk, &uncached_file, &index.zones)?;
        Ok(Arc::new(Self {
            lowered_capacity_refusal,
            may_hide_intent_records: AtomicBool::new(!index.zones.unreadable_pages.0.is_empty()),
            index: Mutex::new(index),
            file: open_file()?,
            uncached_file,
            read_permits: Arc::new(tokio::sync::Semaphore::new(MAX_CONCURRENT_READS)),
            write_queue: Mutex::default(),
            write_appender: Mutex::new(Some(Appender::new(open_file()?, COMPACTION_ZONE_COUNT))),
            compaction_appender: Mutex::new(Some(Appender::new(open_file()?, 0))),
            has_new_corruption: AtomicBool::new(false),
            metrics: StorageMetrics::new(metrics),
            disk,
        }))
    }

    /// Waits for the disk writes in progress and fails later ones, so that the disk can be opened again.
    pub fn close(&self) {
        self.write_appender.lock().take();
        self.compaction_appender.lock().take();
    }

    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let storage = self.clone();
        logmerge_runtime::run_blocking(&*self.disk, move || job(&storage)).await
    }

    /// Like [`Self::run_blocking`], for the read of a request. While it waits for its turn, dropping the future cancels `job`.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let permit = self.read_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let run_with_permit = move |storage: &Self| {
            let _permit = permit;
            job(storage)
        };
        self.run_blocking(run_with_permit).await
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.file.geometry.get_capacity_bytes()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().zones.get_used_bytes()
    }

    fn create_full_error(&self) -> RequestError {
        RequestError::Full { used_bytes: self.get_used_bytes(), capacity_bytes: self.get_capacity_bytes() }
    }

    /// Returns `None` unless the result is known without blocking.
    pub fn try_read_block(&self, id: BlockId) -> Option<ReadResult> {
        let located = self.index.lock().locate_block(id);
        match located {
            None => Some(ReadResult::Absent),
            Some((entry, _)) if entry.is_corrupt => None,
            Some((entry, generation)) => {
                self.file.read_cached_record(id, entry.location, generation).map(ReadResult::Found)
            }
        }
    }

    /// Reads and verifies a block. Blocks.
    pub fn read_block(&self, id: BlockId) -> ReadResult {
        self.read_block_from(&self.file, id)
    }

    /// Reads a block from the disk itself and verifies it. Blocks.
    pub fn scrub_block(&self, id: BlockId) -> ReadResult {
        self.read_block_from(&self.uncached_file, id)
    }

    fn read_block_from(&self, file: &ZoneFile, id: BlockId) -> ReadResult {
        loop {
            let Some((entry, generation)) = self.index.lock().locate_block(id) else {
                return ReadResult::Absent;
            };
            self.metrics.read_blocks.inc();
            let file = if entry.is_corrupt { &self.uncached_file } else { file };
            let result = file.read_record(id, entry.location, generation);
            if let Ok(Some(block)) = result {
                if entry.is_corrupt
                    && let Some(entry) = self.index.lock().get_entry(id)
                {
                    entry.is_corrupt = false;
                }
                return ReadResult::Found(block);
            }
            if self.mark_corrupt(&mut self.index.lock(), id, entry.location, result.as_ref().err()) {
                return match result {
                    Ok(_) => ReadResult::Corrupt,
                    Err(_) if self.can_read_other_sectors(entry.location.zone_index) => ReadResult::BadSector,
                    Err(_) => ReadResult::Unreadable,
                };
            }
        }
    }

    /// Tells a bad sector in the zone `zone_index` from a disk that fails as a whole. Blocks.
    fn can_read_other_sectors(&self, zone_index: u32) -> bool {
        [zone_index, 0].into_iter().any(|zone_index| self.uncached_file.read_header(zone_index).is_ok())
    }

    /// Makes the stored block corrupt if it is intact but differs from `reference`, so that a peer's copy replaces it. Blocks.
    pub fn verify_reference(&self, reference: BlockRef) -> Result<(), RequestError> {
        let locate_block = || self.index.lock().locate_block(reference.id);
        let Some((entry, generation)) = locate_block() else { return Ok(()) };
        if self.file.read_record_checksum(entry.location, generation).ok() == Some(reference.checksum) {
            return Ok(());
        }
        // Only compaction moves a record or frees its zone.
        let _appender = lock_appender(&self.compaction_appender)?;
        if let Some((entry, _)) = locate_block()
            && self
                .read_block(reference.id)
                .get_checksum()
                .is_some_and(|checksum| checksum != reference.checksum)
        {
            // At a restart, an intact record would take precedence over its replacement.
            self.file.invalidate_record(entry.location)?;
            let error =
                io::Error::other("the block differs from its reference; the store has missed a restore");
            self.mark_corrupt(&mut self.index.lock(), reference.id, entry.location, Some(&error));
        }
        Ok(())
    }

    /// Records a failed read. Returns false if the block has left `location`, whose zone may have been reused.
    fn mark_corrupt(
        &self,
        index: &mut BlockIndex,
        id: BlockId,
        location: Location,
        error: Option<&io::Error>,
    ) -> bool {
        let Some(entry) = index.get_entry(id).filter(|entry| entry.location == location) else {
            return false;
        };
        if !std::mem::replace(&mut entry.is_corrupt, true) {
            let error = error.map_or("checksum mismatch".to_owned(), io::Error::to_string);
            tracing::error!(
                segment_id = id.segment_id.0,
                block_index = id.block_index,
                error,
                "read block failed"
            );
            self.metrics.corrupt_blocks.inc();
            self.has_new_corruption.store(true, Ordering::SeqCst);
        }
        true
    }

    /// Returns whether a block was found corrupt since the last call.
    pub fn take_corruption_flag(&self) -> bool {
        self.has_new_corruption.swap(false, Ordering::SeqCst)
    }

    /// Drops the blocks whose index satisfies `is_dead`, which is called under the index lock.
    pub fn drop_blocks(&self, segment_id: SegmentId, is_dead: impl Fn(u32) -> bool) {
        self.metrics.dropped_blocks.inc_by(self.index.lock().remove_blocks(segment_id, is_dead));
    }

    pub fn list_intact_blocks(&self, segment_id: SegmentId) -> RoaringBitmap {
        self.index.lock().list_intact_blocks(segment_id)
    }

    /// Whether a block of the segment may have left the index since the start, although it was not dead.
    pub fn may_have_lost_blocks(&self, segment_id: SegmentId) -> bool {
        Some(segment_id) <= self.index.lock().last_damaged_segment
    }

    pub fn find_first_segment(&self, ids: Range<u64>) -> Option<SegmentId> {
        self.index.lock().find_first_segment(ids)
    }

    /// Returns the ids of at most `max_count` blocks from `first_id` on.
    pub fn list_block_ids(&self, first_id: BlockId, max_count: usize) -> Vec<BlockId> {
        self.index.lock().iterate_blocks(first_id).take(max_count).map(|(id, _)| id).collect()
    }
}
