//! Refuses a capacity that was lowered too far for the store to accept the commit of a delete.
//!
//! A store that has filled up has a block file of its whole capacity, and must start. So the previous capacity is stored.

use logmerge_runtime::{Disk, replace_file};

use super::layout::{RESERVED_ZONE_COUNT, ZoneFile, decode_with_checksum, encode_with_checksum};
use super::zones::ZoneTable;
use crate::StoreError;

const CAPACITY_FILE_NAME: &str = "capacity";
/// For the blocks of a commit.
const SPARE_BYTES: u64 = 1 << 20;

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

    // Every existing zone may be partly used, and compaction needs an empty one.
    let compaction_count = file.file.get_length()?.div_ceil(geometry.zone_bytes.into()) + 1;
    let filled_count =
        (zones.get_used_bytes() + SPARE_BYTES).div_ceil(geometry.get_usable_zone_bytes().into());
    let zone_count = compaction_count.max(filled_count + u64::from(RESERVED_ZONE_COUNT));
    let required_bytes = zone_count * u64::from(geometry.zone_bytes);
    // Earlier format versions stored no capacity. A store always keeps an empty zone, so only a lower capacity leaves none.
    let holds_file = geometry.max_zone_count >= zones.count_zones() && geometry.get_capacity_bytes() > 0;
    let fallback_bytes = if holds_file && zones.has_empty_zone() { 0 } else { required_bytes };
    let minimum_bytes = required_bytes
        .min(previous_bytes.filter(|bytes| holds_file || *bytes > capacity_bytes).unwrap_or(fallback_bytes));
    let format_refusal = |minimum_bytes: u64| {
        format!(
            "capacity is too small for the existing block file and new writes (capacity_bytes={capacity_bytes}, minimum_bytes={minimum_bytes})"
        )
    };
    if capacity_bytes < minimum_bytes {
        return Err(StoreError::Refused(format_refusal(minimum_bytes)));
    } else if previous_bytes.is_none() && capacity_bytes < required_bytes {
        return Ok(Some(format_refusal(required_bytes)));
    }
    // A store on a full disk still serves reads.
    if previous_bytes != Some(capacity_bytes)
        && let Err(error) = replace_file(disk, CAPACITY_FILE_NAME, &encode_with_checksum(&capacity_bytes))
    {
        tracing::warn!(%error, "record capacity failed");
    }
    Ok(None)
}
