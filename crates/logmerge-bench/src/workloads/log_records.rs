//! The fixed-size lines that workloads append to log files.

use xxhash_rust::xxh3::xxh3_128;

use crate::context::UnitId;

pub(super) const RECORD_BYTES: usize = 64;

pub(super) fn format_record(UnitId { creator, number }: UnitId) -> Vec<u8> {
    let id = format!("{creator:010} {number:019}");
    format!("{id} {:032x}\n", xxh3_128(id.as_bytes())).into_bytes()
}

/// Reads only the id. The caller compares the whole record.
pub(super) fn parse_record(record: &[u8]) -> Option<UnitId> {
    let mut fields = str::from_utf8(record).ok()?.split(' ');
    Some(UnitId { creator: fields.next()?.parse().ok()?, number: fields.next()?.parse().ok()? })
}
