//! Rebuilds the index at start, from the header and summary of each closed zone and the records of the open ones.
//!
//! Frees are not stored, so dead blocks in zones that are still in use reappear until reconciliation drops them.
//! An unreadable sector counts as a corrupt one: reconciliation fetches the blocks that it hides. But it may become
//! readable again, and the other replicas may have the same error. So its zone gets no summary, and is neither reclaimed nor
//! repaired while the store lacks a block, or an intent segment from before the start is open.

use std::io;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use logmerge_format::BlockId;
use logmerge_runtime::ClusterId;

use super::BlockStorage;
use super::index::BlockIndex;
use super::layout::{PAGE_BYTES, ZoneFile, ZoneHeader, ZoneState};
use super::scan::{infer_generation, scan_zone};
use super::zones::{UnreadablePages, ZoneTable};
use crate::StoreError;
use crate::protocol::ReadResult;

/// With more in zones whose headers are unreadable too, the disk as a whole is failing, and the store exits. A failed write
/// can leave any number of unreadable pages after a readable header.
const MAX_UNREADABLE_PAGES: usize = 64;

#[derive(Default)]
struct ReadErrors {
    unreadable_pages: UnreadablePages,
    /// Those that count toward `MAX_UNREADABLE_PAGES`.
    counted_page_count: usize,
}

impl ReadErrors {
    /// Returns `None` if `read`, of the page at `offset` in its zone, fails twice.
    fn try_read<T>(
        &mut self,
        file: &ZoneFile,
        zone_index: u32,
        offset: u32,
        mut read: impl FnMut() -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        read().or_else(|_| read()).map(Some).or_else(|error| {
            if !self.unreadable_pages.contains_zone(zone_index) {
                tracing::error!(zone_index, offset, %error, "part of a zone is unreadable");
            }
            if self.unreadable_pages.0.insert((zone_index, offset)) && file.read_header(zone_index).is_err() {
                self.counted_page_count += 1;
            }
            if self.counted_page_count > MAX_UNREADABLE_PAGES { Err(error) } else { Ok(None) }
        })
    }
}

/// `file` must be uncached, so that only durable records are indexed.
pub fn recover_index(file: &ZoneFile, cluster_id: ClusterId) -> Result<BlockIndex, StoreError> {
    let geometry = file.geometry;
    let zone_count = file.file.get_length()?.div_ceil(geometry.zone_bytes.into()) as u32;

    // A file's data may hold records of another cluster. Their generations differ, so a scan that enters it takes none.
    let mut zones = ZoneTable::new(geometry, cluster_id.0 >> 32);
    let mut errors = ReadErrors::default();
    let mut used_zones = Vec::new();
    for zone_index in 0..zone_count {
        let stored_header = errors.try_read(file, zone_index, 0, || file.read_header(zone_index))?.flatten();
        let header = match stored_header {
            Some(header) => header,
            None => match infer_generation(&read_zone(file, zone_index, &mut errors)?) {
                Some(generation) => ZoneHeader::new(ZoneState::Open, generation),
                None if errors.unreadable_pages.contains_zone(zone_index) => {
                    ZoneHeader::new(ZoneState::Open, 0)
                }
                None => ZoneHeader::new(ZoneState::Free, 0),
            },
        };
        let is_free = header.has_state(ZoneState::Free);
        let state = if is_free { ZoneState::Free } else { ZoneState::Closed };
        zones.push_zone(state, header.generation, 0);
        if !is_free {
            used_zones.push((zone_index, header, stored_header.is_none()));
        }
    }

    let mut index = BlockIndex::new(zones);
    // A zone without a header may have been free. It comes last, so that it takes no block from another zone.
    used_zones.sort_by_key(|&(_, header, is_inferred)| (is_inferred, header.generation));
    for (zone_index, header, _) in used_zones {
        load_zone(file, zone_index, &header, &mut index, &mut errors)?;
    }
    index.zones.unreadable_pages = errors.unreadable_pages;
    Ok(index)
}

impl BlockStorage {
    /// Reads one of the pages that were unreadable at the start, in rotation by `attempt_index`. Blocks.
    pub fn has_page_become_readable(&self, attempt_index: usize) -> bool {
        let page = {
            let pages = &self.index.lock().zones.unreadable_pages.0;
            attempt_index.checked_rem(pages.len()).and_then(|index| pages.iter().nth(index).copied())
        };
        page.is_some_and(|(zone_index, offset)| self.uncached_file.read_bytes(zone_index, offset, 1).is_ok())
    }

    /// Like `read_block`. A block that the index lacks may be in a page that was unreadable at the start, so it is absent only if each
    /// of those is still a bad sector. Blocks.
    pub fn probe_block(&self, id: BlockId) -> ReadResult {
        let pages = self.index.lock().zones.unreadable_pages.0.clone();
        let is_bad_sector = |&(zone_index, offset): &(u32, u32)| {
            self.uncached_file.read_bytes(zone_index, offset, 1).is_err()
                && self.can_read_other_sectors(zone_index)
        };
        match self.read_block(id) {
            ReadResult::Absent if !pages.iter().all(is_bad_sector) => ReadResult::Unreadable,
            result => result,
        }
    }

    pub fn has_unreadable_pages(&self) -> bool {
        !self.index.lock().zones.unreadable_pages.0.is_empty()
    }

    /// Whether pages were unreadable at the start, and an intent segment from before it may still be open.
    pub fn may_hide_intent_records(&self) -> bool {
        self.may_hide_intent_records.load(Ordering::SeqCst)
    }

    pub fn mark_intent_segments_closed(&self) {
        self.may_hide_intent_records.store(false, Ordering::SeqCst);
    }

    /// Lets the pages that were unreadable at the start be overwritten, unless they may hide intent records, which the ledger
    /// does not list. The store must have every live block.
    pub fn release_unreadable_pages(&self) {
        if !self.may_hide_intent_records() {
            self.index.lock().zones.unreadable_pages.0.clear();
        }
    }
}

/// Returns zeros for the unreadable pages.
fn read_zone(file: &ZoneFile, zone_index: u32, errors: &mut ReadErrors) -> io::Result<Bytes> {
    let mut bytes = vec![0; file.get_zone_length(zone_index)? as usize];
    let start_offset = file.geometry.get_file_offset(zone_index, 0);
    if file.file.read_exact_at(&mut bytes, start_offset).is_err() {
        for (page, offset) in bytes.chunks_mut(PAGE_BYTES as usize).zip((0..).step_by(PAGE_BYTES as usize)) {
            let read_page = || file.file.read_exact_at(page, start_offset + u64::from(offset));
            if errors.try_read(file, zone_index, offset, read_page)?.is_none() {
                page.fill(0);
            }
        }
    }
    Ok(bytes.into())
}

fn load_zone(
    file: &ZoneFile,
    zone_index: u32,
    header: &ZoneHeader,
    index: &mut BlockIndex,
    errors: &mut ReadErrors,
) -> io::Result<()> {
    // The scan counts the unreadable sectors of a summary.
    let summary = match file.read_summary(zone_index, header).ok().flatten() {
        Some(summary) => summary,
        None => {
            let summary = scan_zone(&read_zone(file, zone_index, errors)?, header.generation);
            if !errors.unreadable_pages.contains_zone(zone_index) {
                file.write_summary(zone_index, header.generation, &summary);
            }
            summary
        }
    };
    for (id, location) in summary.iter().map(|entry| entry.locate_block(zone_index)) {
        // Of two copies the older wins if it is intact. That undoes an interrupted compaction, and so returns
        // the reserved zone that it took.
        let has_intact_copy = index.locate_block(id).is_some_and(|(older, generation)| {
            matches!(file.read_record(id, older.location, generation), Ok(Some(_)))
        });
        if !has_intact_copy {
            index.insert_block(id, location);
        }
    }
    Ok(())
}
