//! Compares the zone headers on the disk with the zone table, and rewrites those that differ.
//!
//! A summary needs no repair: a start scans the records of a zone whose summary is damaged.

use super::layout::{PAGE_BYTES, ZoneHeader, ZoneState};
use super::{BlockStorage, FIRST_BLOCK_ID, lock_appender};
use crate::protocol::RequestError;

impl BlockStorage {
    pub fn count_zones(&self) -> u32 {
        self.index.lock().zones.count_zones()
    }

    /// Blocks.
    pub fn scrub_zone_header(&self, zone_index: u32) -> Result<(), RequestError> {
        if self.find_header_replacement(zone_index).is_none() {
            return Ok(());
        }
        if self.index.lock().zones.unreadable_pages.contains_zone(zone_index) {
            return Err(RequestError::Unavailable(
                "the zone may hide a block that the store lacks".to_owned(),
            ));
        }
        // Only the holders of these locks change a zone's state, and the difference may have been such a change.
        let _appenders = (lock_appender(&self.write_appender)?, lock_appender(&self.compaction_appender)?);
        if let Some(header) = self.find_header_replacement(zone_index) {
            tracing::error!(zone_index, "zone header is corrupt or unreadable; rewriting it");
            if self.uncached_file.read_header(zone_index).is_ok() || self.has_block_in_first_page(zone_index)
            {
                self.file.write_header(zone_index, header)?;
            } else {
                self.file.reset_zone(zone_index, header)?;
            }
            self.file.file.sync_data()?;
        }
        Ok(())
    }

    /// A read error may be transient, so an unreadable page is overwritten only after the repair has moved its blocks.
    fn has_block_in_first_page(&self, zone_index: u32) -> bool {
        (self.index.lock().iterate_blocks(FIRST_BLOCK_ID))
            .any(|(_, location)| location.zone_index == zone_index && location.offset < PAGE_BYTES)
    }

    /// Returns `None` if the stored header is correct.
    fn find_header_replacement(&self, zone_index: u32) -> Option<ZoneHeader> {
        let (is_free, generation) = {
            let index = self.index.lock();
            let zone = index.zones.get_zone(zone_index);
            (zone.state == ZoneState::Free, zone.generation)
        };
        let is_correct = matches!(
            self.uncached_file.read_header(zone_index),
            Ok(Some(header)) if header.generation == generation && header.has_state(ZoneState::Free) == is_free
        );
        let state = if is_free { ZoneState::Free } else { ZoneState::Open };
        (!is_correct).then(|| ZoneHeader::new(state, generation))
    }
}
