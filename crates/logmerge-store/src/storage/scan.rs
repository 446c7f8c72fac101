//! Finds the records of a zone without its summary. Does no I/O.
//!
//! Damage does not end a scan: it goes on at the next offset that has an intact record. Only an intact record's
//! length is trusted, so a damaged header hides no other record.

use bytes::Bytes;
use logmerge_format::MAX_BLOCK_BYTES;

use super::layout::{PAGE_BYTES, SummaryEntry, ZONE_HEADER_BYTES, decode_record};
use crate::protocol::Block;

/// A store's generations start below 2^32 and rise by one. Damaged bytes yield one below this limit once in 2^30 cases.
const GENERATION_LIMIT: u64 = 1 << 34;

/// Yields each intact record with its generation, which is at most `max_generation`.
fn iterate_records(zone: &Bytes, max_generation: u64) -> impl Iterator<Item = (u64, SummaryEntry)> {
    let verify_record = move |offset| {
        let stored = decode_record(zone, offset, 0)
            .filter(|block| (1..=MAX_BLOCK_BYTES).contains(&block.contents.len()))?;
        let block = Block::new(stored.id, stored.contents);
        let generation = stored.checksum ^ block.checksum;
        (1..=max_generation).contains(&generation).then(|| (generation, SummaryEntry::new(&block, offset)))
    };
    let find_record = move |start_offset| (start_offset..zone.len() as u32).find_map(verify_record);
    std::iter::successors(find_record(ZONE_HEADER_BYTES), move |(_, entry)| {
        find_record(entry.get_end_offset())
    })
}

/// Returns the summary of the intact records of `generation` in `zone`.
pub fn scan_zone(zone: &Bytes, generation: u64) -> Vec<SummaryEntry> {
    let records = iterate_records(zone, generation);
    records
        .filter(|(record_generation, _)| *record_generation == generation)
        .map(|(_, entry)| entry)
        .collect()
}

/// Returns the generation of a zone whose header is lost. Records are written from the start of a zone, so the first
/// intact one belongs to its latest use. But a damaged checksum can yield another generation, so two records override it if
/// they directly follow it. Those cannot be of an earlier use, since each write ends with zeros up to a page boundary.
pub fn infer_generation(zone: &Bytes) -> Option<u64> {
    let records = Vec::from_iter(iterate_records(zone, GENERATION_LIMIT).take(3));
    if let [(_, first), (generation, second), (third_generation, _)] = records[..]
        && generation == third_generation
        && first.get_end_offset() == second.locate_block(0).1.offset
        && !first.get_end_offset().is_multiple_of(PAGE_BYTES)
    {
        return Some(generation);
    }
    records.first().map(|(generation, _)| *generation)
}

#[cfg(test)]
mod tests {
    use logmerge_format::{BlockId, SegmentId};

    use super::super::layout::{RECORD_HEADER_BYTES, encode_record};
    use super::*;

    #[test]
    fn later_records_override_a_damaged_checksum_unless_they_may_be_of_an_earlier_use() {
        let page_filling_bytes = PAGE_BYTES - ZONE_HEADER_BYTES - RECORD_HEADER_BYTES;
        for (length_bytes, expected) in [(100, 4), (page_filling_bytes, 5)] {
            let mut zone = vec![0; ZONE_HEADER_BYTES as usize];
            for (block_index, generation) in (0..).zip([4 ^ 1, 4, 4]) {
                let id = BlockId { segment_id: SegmentId(1), block_index };
                encode_record(&Block::new(id, vec![7; length_bytes as usize].into()), generation, &mut zone);
            }
            assert_eq!(infer_generation(&zone.into()), Some(expected));
        }
    }
}
