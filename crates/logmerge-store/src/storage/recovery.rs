//! Rebuilds the index at start, from the header and summary of each closed zone and the records of the open ones.
//!
//! Frees are not stored, so dead blocks in zones that are still in use reappear until reconciliation drops them.
//! An unreadable sector counts as a corrupt one: reconciliation fetches the blocks that it hides. It may be
//! readable at the next start, so its zone gets no summary.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use logmerge_runtime::ClusterId;

use super::index::BlockIndex;
use super::layout::{PAGE_BYTES, ZoneFile, ZoneHeader, ZoneState};
use super::scan::{infer_generation, scan_zone};
use super::zones::ZoneTable;
use crate::StoreError;

const SECTOR_BYTES: usize = 512;
/// With more, the disk as a whole is failing. The store then exits, so that it overwrites no zone that may be
/// readable later.
const MAX_UNREADABLE_PAGES: usize = 64;

#[derive(Default)]
struct ReadErrors {
    failed_read_count: u32,
    /// Zone index and page index. With direct I/O, one unreadable sector fails the reads of all sectors in its page.
    unreadable_pages: BTreeSet<(u32, u32)>,
}

impl ReadErrors {
    /// Returns `None` if `read`, of the sector at `offset` in its zone, fails twice.
    fn try_read<T>(
        &mut self,
        zone_index: u32,
        offset: u32,
        mut read: impl FnMut() -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        read().or_else(|_| read()).map(Some).or_else(|error| {
            self.failed_read_count += 1;
            if self.unreadable_pages.insert((zone_index, offset / PAGE_BYTES)) {
                tracing::error!(zone_index, offset, %error, "part of a zone is unreadable");
            }
            if self.unreadable_pages.len() > MAX_UNREADABLE_PAGES { Err(error) } else { Ok(None) }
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
        let stored_header = errors.try_read(zone_index, 0, || file.read_header(zone_index))?.flatten();
        let header = match stored_header {
            Some(header) => header,
            None => match infer_generation(&read_zone(file, zone_index, &mut errors)?) {
                Some(generation) => ZoneHeader::new(ZoneState::Open, generation),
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
    Ok(index)
}

/// Returns zeros for the unreadable sectors.
fn read_zone(file: &ZoneFile, zone_index: u32, errors: &mut ReadErrors) -> io::Result<Bytes> {
    let mut bytes = vec![0; file.get_zone_length(zone_index)? as usize];
    let start_offset = file.geometry.get_file_offset(zone_index, 0);
    if file.file.read_exact_at(&mut bytes, start_offset).is_err() {
        for (sector, offset) in bytes.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES)) {
            let read_sector = || file.file.read_exact_at(sector, start_offset + u64::from(offset));
            if errors.try_read(zone_index, offset, read_sector)?.is_none() {
                sector.fill(0);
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
            let initial_error_count = errors.failed_read_count;
            let summary = scan_zone(&read_zone(file, zone_index, errors)?, header.generation);
            if errors.failed_read_count == initial_error_count {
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
