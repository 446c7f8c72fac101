//! Refuses a capacity that was lowered too far for the store to accept the commit of a delete.
//!
//! A store that has filled up has a block file of its whole capacity, and must start. So the previous capacity is stored.

use logmerge_runtime::{Disk, replace_file};

use super::layout::{Geometry, RESERVED_ZONE_COUNT, ZoneFile, decode_with_checksum, encode_with_checksum};
use super::zones::ZoneTable;
use crate::StoreError;

const CAPACITY_FILE_NAME: &str = "capacity";
/// For the blocks of a commit.
const SPARE_BYTES: u64 = 1 << 20;

fn compute_required_bytes(geometry: Geometry, zone_count: u64, used_bytes: u64) -> u64 {
    let filled_count = (used_bytes + SPARE_BYTES).div_ceil(geometry.get_usable_zone_bytes().into());
    // Every existing zone may be partly used, and compaction needs an empty one.
    (zone_count + 1).max(filled_count + u64::from(RESERVED_ZONE_COUNT)) * u64::from(geometry.zone_bytes)
}

fn format_refusal(geometry: Geometry, minimum_bytes: u64) -> String {
    let capacity_bytes = geometry.get_file_offset(geometry.max_zone_count, 0);
    format!(
        "capacity is too small for the existing block file and new writes (capacity_bytes={capacity_bytes}, minimum_bytes={minimum_bytes})"
    )
}

/// Precedes the recovery of the index, which changes the file. So its minimum counts every byte of the file as used.
pub fn check_file_size(file: &ZoneFile) -> Result<(), StoreError> {
    let (geometry, file_bytes) = (file.geometry, file.file.get_length()?);
    let zone_count = file_bytes.div_ceil(geometry.zone_bytes.into());
    if zone_count > geometry.max_zone_count.into() || geometry.get_capacity_bytes() == 0 {
        return Err(StoreError::Refused(format_refusal(
            geometry,
            compute_required_bytes(geometry, zone_count, file_bytes),
        )));
    }
    Ok(())
}

/// If the previous capacity is not stored and matters, returns the refusal that applies if it was higher.
pub fn check_and_record_capacity(
    disk: &dyn Disk,
    file: &ZoneFile,
    zones: &ZoneTable,
) -> Result<Option<String>, StoreError> {
    let geometry = file.geometry;
    let capacity_bytes = geometry.get_file_offset(geometry.max_zone_count, 0);
    let mut bytes = [0; 2 * size_of::<u64>()];
    let read_result = disk.open_file(CAPACITY_FILE_NAME).and_then(|file| file.read_exact_at(&mut bytes, 0));
    let previous_bytes = read_result.ok().and_then(|()| decode_with_checksum::<u64>(&bytes));

    let required_bytes = compute_required_bytes(geometry, zones.count_zones().into(), zones.get_used_bytes());
    // Earlier format versions stored no capacity. A store always keeps an empty zone, so only a lower capacity leaves none.
    let fallback_bytes = if zones.has_empty_zone() { 0 } else { required_bytes };
    let minimum_bytes = required_bytes.min(previous_bytes.unwrap_or(fallback_bytes));
    if capacity_bytes < minimum_bytes {
        return Err(StoreError::Refused(format_refusal(geometry, minimum_bytes)));
    } else if previous_bytes.is_none() && capacity_bytes < required_bytes {
        return Ok(Some(format_refusal(geometry, required_bytes)));
    }
    // A store on a full disk still serves reads.
    if previous_bytes != Some(capacity_bytes)
        && let Err(error) = replace_file(disk, CAPACITY_FILE_NAME, &encode_with_checksum(&capacity_bytes))
    {
        tracing::warn!(%error, "record capacity failed");
    }
    Ok(None)
}
