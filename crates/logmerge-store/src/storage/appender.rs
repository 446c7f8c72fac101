//! Appends records to one open zone at a time.

use std::io;

use logmerge_format::BlockId;
use parking_lot::Mutex;

use super::index::BlockIndex;
use super::layout::{
    Location, PAGE_BYTES, SUMMARY_ENTRY_BYTES, SummaryEntry, ZONE_HEADER_BYTES, ZoneFile, ZoneHeader,
    ZoneState, compute_footprint, encode_record,
};
use crate::protocol::Block;

/// A small write into unallocated space is padded with this many zeros. The next writes then overwrite, and their
/// syncs need no file system journal commit.
const ZERO_FILL_BYTES: u32 = 256 << 10;

struct OpenZone {
    zone_index: u32,
    generation: u64,
    written_bytes: u32,
    /// The durable records.
    summary: Vec<SummaryEntry>,
}

impl OpenZone {
    fn get_end_offset(&self) -> u32 {
        self.summary.last().map_or(ZONE_HEADER_BYTES, SummaryEntry::get_end_offset)
    }
}

pub struct Appender {
    /// Not shared with the other appender: the kernel reports a writeback error once to each open file.
    file: ZoneFile,
    /// The number of available zones that this appender may not take.
    reserved_zone_count: usize,
    open_zone: Option<OpenZone>,
    buffer: Vec<u8>,
}

impl Appender {
    pub fn new(file: ZoneFile, reserved_zone_count: usize) -> Self {
        Self { file, reserved_zone_count, open_zone: None, buffer: Vec::new() }
    }

    /// Makes a prefix of `blocks` durable and returns its locations, which the caller must index before its next
    /// call. The prefix is empty only if no zone is available.
    pub fn append_blocks(
        &mut self,
        index: &Mutex<BlockIndex>,
        blocks: &[Block],
    ) -> io::Result<Vec<(BlockId, Location)>> {
        assert!(!blocks.is_empty());
        loop {
            let mut zone = match self.open_zone.take() {
                Some(zone) => zone,
                None => match self.open_next_zone(index)? {
                    Some(zone) => zone,
                    None => return Ok(Vec::new()),
                },
            };
            let result = self.write_records(&mut zone, blocks);
            let is_zone_full = result.as_ref().is_ok_and(Vec::is_empty);
            // A free zone is already allocated, so it may be writable when the file system is full.
            let should_change_zone =
                || self.is_last_page_unreadable(&zone) || index.lock().zones.has_free_zone();
            if is_zone_full || (result.is_err() && should_change_zone()) {
                self.file.write_summary(zone.zone_index, zone.generation, &zone.summary);
                index.lock().zones.close_zone(zone.zone_index, zone.written_bytes);
            } else {
                self.open_zone = Some(zone);
            }
            if !is_zone_full {
                return result;
            }
        }
    }

    /// An append starts within a page, which the kernel must read first.
    fn is_last_page_unreadable(&self, zone: &OpenZone) -> bool {
        self.file.read_bytes(zone.zone_index, zone.get_end_offset() - 1, 1).is_err()
    }

    fn open_next_zone(&self, index: &Mutex<BlockIndex>) -> io::Result<Option<OpenZone>> {
        let zone = {
            let zones = &mut index.lock().zones;
            let Some(zone_index) = zones.open_zone(self.reserved_zone_count) else { return Ok(None) };
            let zone = zones.get_zone(zone_index);
            OpenZone {
                zone_index,
                generation: zone.generation,
                written_bytes: zone.written_bytes,
                summary: Vec::new(),
            }
        };
        // Synced before any record, so that a restart never issues this generation again.
        let header = ZoneHeader::new(ZoneState::Open, zone.generation);
        self.file
            .reset_zone(zone.zone_index, header)
            .and_then(|()| self.file.file.sync_data())
            .inspect_err(|_| index.lock().zones.free_zone(zone.zone_index))?;
        Ok(Some(zone))
    }

    /// Writes and syncs the prefix of `blocks` that fits. After an error, the next call rewrites the same range.
    fn write_records(
        &mut self,
        zone: &mut OpenZone,
        blocks: &[Block],
    ) -> io::Result<Vec<(BlockId, Location)>> {
        let zone_bytes = self.file.geometry.zone_bytes;
        let start_offset = zone.get_end_offset();
        let mut remaining_bytes = zone_bytes - start_offset - zone.summary.len() as u32 * SUMMARY_ENTRY_BYTES;
        let mut entries = Vec::with_capacity(blocks.len());
        self.buffer.clear();
        for block in blocks {
            let footprint = compute_footprint(block.contents.len() as u32);
            if footprint > remaining_bytes {
                break;
            }
            remaining_bytes -= footprint;
            entries.push(SummaryEntry::new(block, start_offset + self.buffer.len() as u32));
            encode_record(block, zone.generation, &mut self.buffer);
        }
        let Some(mut end_offset) = entries.last().map(SummaryEntry::get_end_offset) else {
            return Ok(Vec::new());
        };

        if end_offset > zone.written_bytes && end_offset - start_offset < ZERO_FILL_BYTES / 4 {
            end_offset += ZERO_FILL_BYTES;
        }
        end_offset = end_offset.next_multiple_of(PAGE_BYTES).min(zone_bytes);
        self.buffer.resize((end_offset - start_offset) as usize, 0);
        self.file.write_bytes(zone.zone_index, start_offset, &self.buffer)?;
        self.file.file.sync_data()?;

        zone.written_bytes = zone.written_bytes.max(end_offset);
        zone.summary.extend_from_slice(&entries);
        Ok(entries.iter().map(|entry| entry.locate_block(zone.zone_index)).collect())
    }
}
