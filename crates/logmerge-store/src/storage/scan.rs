//! Finds the records of a zone without its summary. Does no I/O.
//!
//! Damage does not end a scan: it goes on at the next offset that has an intact record. Only an intact record's
//! length is trusted, so a damaged header hides no other record.

use bytes::Bytes;
use logmerge_format::MAX_BLOCK_BYTES;

use super::layout::{SummaryEntry, ZONE_HEADER_BYTES, decode_record};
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
/// intact one belongs to its latest use.
pub fn infer_generation(zone: &Bytes) -> Option<u64> {
    iterate_records(zone, GENERATION_LIMIT).next().map(|(generation, _)| generation)
}
