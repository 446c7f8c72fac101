//! Rebuilds the index at start, from the header and summary of each closed zone and the records of the open ones.
//!
//! Frees are not stored, so dead blocks in zones that are still in use reappear until reconciliation drops them.

use std::io;

use super::index::BlockIndex;
use super::layout::{ZoneFile, ZoneHeader, ZoneState};
use super::zones::ZoneTable;
use crate::StoreError;

pub fn recover_index(file: &ZoneFile) -> Result<BlockIndex, StoreError> {
    let geometry = file.geometry;
    let zone_count = file.file.get_length()?.div_ceil(geometry.zone_bytes.into()) as u32;
    if zone_count > geometry.max_zone_count || geometry.get_capacity_bytes() == 0 {
        return Err(StoreError::Refused(format!(
            "capacity is too small for the existing block file (file_bytes={}, zone_bytes={})",
            geometry.get_file_offset(zone_count, 0),
            geometry.zone_bytes
        )));
    }
    // After a process crash, the page cache may hold records that are not durable yet.
    file.file.sync_data()?;

    let mut zones = ZoneTable::new(geometry);
    let mut used_zones = Vec::new();
    for zone_index in 0..zone_count {
        // If a header was corrupted, reconciliation fetches that zone's blocks again.
        let header = file.read_header(zone_index)?.unwrap_or(ZoneHeader::new(ZoneState::Free, 0));
        let is_free = header.has_state(ZoneState::Free);
        let state = if is_free { ZoneState::Free } else { ZoneState::Closed };
        zones.push_zone(state, header.generation, 0);
        if !is_free {
            used_zones.push((zone_index, header));
        }
    }

    let mut index = BlockIndex::new(zones);
    used_zones.sort_by_key(|(_, header)| header.generation);
    for (zone_index, header) in used_zones {
        load_zone(file, zone_index, &header, &mut index)?;
    }
    Ok(index)
}

fn load_zone(
    file: &ZoneFile,
    zone_index: u32,
    header: &ZoneHeader,
    index: &mut BlockIndex,
) -> io::Result<()> {
    let summary = match file.read_summary(zone_index, header)? {
        Some(summary) => summary,
        None => {
            let summary = file.scan_zone(zone_index, header.generation)?;
            file.write_summary(zone_index, header.generation, &summary);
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
