//! Reclaims zones: copies their remaining blocks to the compaction zone, then marks them free.
//!
//! A waiting writer always gets a zone. It waits only while at most one of the N zones is available and its own is
//! closed, so at least N - 2 are closed. Those hold at most the capacity, which is N - 3 times the usable size of
//! a zone. So the emptiest holds less than the usable size: it fits in the reserved zone, and copying it gains space.

use std::io;

use logmerge_format::BlockId;

use super::appender::Appender;
use super::layout::{Location, ZoneHeader, ZoneState, compute_footprint};
use super::{BlockStorage, COMPACTION_ZONE_COUNT, FIRST_BLOCK_ID, lock_appender};
use crate::protocol::RequestError;

/// Bytes copied per sync. A writer's sync also waits for these, because both write to one file.
const COPY_BATCH_BYTES: u32 = 512 << 10;
/// A record is on a bad sector if this many retries fail, each after a successful read of a zone header.
const BAD_SECTOR_RETRY_COUNT: u32 = 3;

impl BlockStorage {
    /// Does one step of background compaction. Returns whether there was anything to reclaim. Blocks.
    pub fn compact_zones(&self) -> Result<bool, RequestError> {
        self.reclaim_zones(&mut *lock_appender(&self.compaction_appender)?, false)
    }

    pub(super) fn reclaim_zone_for_writer(&self) -> Result<(), RequestError> {
        let mut appender = lock_appender(&self.compaction_appender)?;
        while self.index.lock().zones.count_available_zones() <= COMPACTION_ZONE_COUNT {
            if !self.reclaim_zones(&mut appender, true)? {
                return Err(self.create_full_error());
            }
        }
        Ok(())
    }

    fn reclaim_zones(&self, appender: &mut Appender, is_writer_waiting: bool) -> Result<bool, RequestError> {
        let zone_indexes = self.index.lock().zones.select_zones_to_reclaim(is_writer_waiting);
        if zone_indexes.is_empty() {
            return Ok(false);
        }
        for &zone_index in &zone_indexes {
            let generation = self.index.lock().zones.get_zone(zone_index).generation;
            let mut records = self.list_live_records(zone_index)?.into_iter();
            while records.len() > 0 {
                self.copy_batch(appender, &mut records, generation, is_writer_waiting)?;
            }
            self.file.reset_zone(zone_index, ZoneHeader::new(ZoneState::Free, generation))?;
        }
        // Without this sync, a restart could find every zone in use and none to compact into.
        self.file.file.sync_data()?;
        let zones = &mut self.index.lock().zones;
        zone_indexes.into_iter().for_each(|zone_index| zones.free_zone(zone_index));
        Ok(true)
    }

    fn list_live_records(&self, zone_index: u32) -> io::Result<Vec<(BlockId, Location)>> {
        if self.index.lock().zones.get_zone(zone_index).live_bytes == 0 {
            return Ok(Vec::new());
        }
        if let Ok(Some(header)) = self.file.read_header(zone_index)
            && let Ok(Some(summary)) = self.file.read_summary(zone_index, &header)
        {
            let mut index = self.index.lock();
            let records = summary.iter().map(|entry| entry.locate_block(zone_index));
            let records: Vec<_> = records.filter(|&(id, location)| index.is_block_at(id, location)).collect();
            // An intact summary may be that of the zone's previous use, if the disk has lost a write.
            let listed_bytes: u32 =
                records.iter().map(|(_, location)| compute_footprint(location.length_bytes)).sum();
            if listed_bytes == index.zones.get_zone(zone_index).live_bytes {
                return Ok(records);
            }
        }
        tracing::warn!(zone_index, "zone summary is corrupt or unreadable; scanning the index");
        let index = self.index.lock();
        Ok(index
            .iterate_blocks(FIRST_BLOCK_ID)
            .filter(|(_, location)| location.zone_index == zone_index)
            .collect())
    }

    /// Copies the next `COPY_BATCH_BYTES` of `records`, which are in a zone of `generation`.
    fn copy_batch(
        &self,
        appender: &mut Appender,
        records: &mut impl Iterator<Item = (BlockId, Location)>,
        generation: u64,
        is_writer_waiting: bool,
    ) -> Result<(), RequestError> {
        let (mut blocks, mut old_locations, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < COPY_BATCH_BYTES
            && let Some((id, location)) = records.next()
        {
            let mut result = self.file.read_record(id, location, generation);
            let mut retry_count = 0;
            while is_writer_waiting
                && result.is_err()
                && retry_count < BAD_SECTOR_RETRY_COUNT
                && (0..2).any(|zone_index| self.uncached_file.read_header(zone_index).is_ok())
            {
                result = self.uncached_file.read_record(id, location, generation);
                retry_count += 1;
            }
            if let Ok(Some(block)) = result {
                size_bytes += location.length_bytes;
                blocks.push(block);
                old_locations.push(location);
                continue;
            }
            let mut index = self.index.lock();
            if self.mark_corrupt(&mut index, id, location, result.as_ref().err()) {
                // A read error may be transient, so the zone is kept until the block is repaired. But a waiting
                // writer may be that repair, so it does not wait for a block on a bad sector.
                if retry_count < BAD_SECTOR_RETRY_COUNT {
                    result?;
                }
                index.remove_blocks(id.segment_id, |block_index| block_index == id.block_index);
                index.last_damaged_segment = index.last_damaged_segment.max(Some(id.segment_id));
            }
        }

        let mut copied_count = 0;
        while copied_count < blocks.len() {
            let new_locations = appender.append_blocks(&self.index, &blocks[copied_count..])?;
            if new_locations.is_empty() {
                return Err(self.create_full_error());
            }
            let mut index = self.index.lock();
            for (id, new_location) in new_locations {
                // The block may have been dropped or repaired during the copy.
                if index.is_block_at(id, old_locations[copied_count]) {
                    index.insert_block(id, new_location);
                }
                copied_count += 1;
            }
        }
        self.metrics.compacted_bytes.inc_by(size_bytes.into());
        Ok(())
    }
}
