//! The in-memory map from block id to location, at 16 bytes a block. It lists only durable records.

use std::collections::BTreeMap;
use std::ops::Range;

use logmerge_format::{BlockId, SegmentId};
use roaring::RoaringBitmap;

use super::layout::Location;
use super::zones::ZoneTable;

#[derive(Clone, Copy)]
pub struct IndexEntry {
    pub location: Location,
    block_index: u16,
    /// The last read failed. The entry stays until a repair replaces it, because the failure may be transient.
    pub is_corrupt: bool,
}

const _: () = assert!(size_of::<IndexEntry>() == 16);

pub struct BlockIndex {
    /// Each vector is sorted by block index and is not empty.
    segments: BTreeMap<SegmentId, Vec<IndexEntry>>,
    pub zones: ZoneTable,
    /// The highest segment of which compaction has removed an unreadable block.
    pub last_damaged_segment: Option<SegmentId>,
}

fn search_entries(entries: &[IndexEntry], id: BlockId) -> Result<usize, usize> {
    entries.binary_search_by_key(&id.block_index, |entry| entry.block_index.into())
}

impl BlockIndex {
    pub fn new(zones: ZoneTable) -> Self {
        Self { segments: BTreeMap::new(), zones, last_damaged_segment: None }
    }

    pub fn get_entry(&mut self, id: BlockId) -> Option<&mut IndexEntry> {
        let entries = self.segments.get_mut(&id.segment_id)?;
        search_entries(entries, id).ok().map(|position| &mut entries[position])
    }

    /// Returns the entry of `id` and the generation of its zone.
    pub fn locate_block(&mut self, id: BlockId) -> Option<(IndexEntry, u64)> {
        let entry = *self.get_entry(id)?;
        Some((entry, self.zones.get_zone(entry.location.zone_index).generation))
    }

    pub fn is_block_at(&mut self, id: BlockId, location: Location) -> bool {
        self.get_entry(id).is_some_and(|entry| entry.location == location)
    }

    /// Replaces any previous location of `id`.
    pub fn insert_block(&mut self, id: BlockId, location: Location) {
        let entry = IndexEntry { location, block_index: id.block_index as u16, is_corrupt: false };
        let entries = self.segments.entry(id.segment_id).or_default();
        match search_entries(entries, id) {
            Ok(position) => {
                self.zones.remove_record(std::mem::replace(&mut entries[position], entry).location)
            }
            Err(position) => {
                if entries.len() == entries.capacity() {
                    // Doubling would leave up to half of the index's memory unused.
                    entries.reserve_exact(entries.len() / 4 + 2);
                }
                entries.insert(position, entry);
            }
        }
        self.zones.add_record(location);
    }

    /// Removes the blocks whose index satisfies `is_dead`, and returns their number.
    pub fn remove_blocks(&mut self, segment_id: SegmentId, is_dead: impl Fn(u32) -> bool) -> u64 {
        let Some(entries) = self.segments.get_mut(&segment_id) else { return 0 };
        let mut removed_count = 0;
        for entry in entries.extract_if(.., |entry| is_dead(entry.block_index.into())) {
            self.zones.remove_record(entry.location);
            removed_count += 1;
        }
        if entries.is_empty() {
            self.segments.remove(&segment_id);
        } else if entries.len() < entries.capacity() / 2 {
            entries.shrink_to_fit();
        }
        removed_count
    }

    pub fn list_intact_blocks(&self, segment_id: SegmentId) -> RoaringBitmap {
        let entries = self.segments.get(&segment_id).into_iter().flatten().filter(|entry| !entry.is_corrupt);
        RoaringBitmap::from_sorted_iter(entries.map(|entry| entry.block_index.into()))
            .expect("entries are sorted")
    }

    pub fn find_first_segment(&self, ids: Range<u64>) -> Option<SegmentId> {
        let (&segment_id, _) = self.segments.range(SegmentId(ids.start)..).next()?;
        ids.contains(&segment_id.0).then_some(segment_id)
    }

    /// Yields the blocks from `first_id` on, in id order.
    pub fn iterate_blocks(&self, first_id: BlockId) -> impl Iterator<Item = (BlockId, Location)> {
        self.segments.range(first_id.segment_id..).flat_map(move |(&segment_id, entries)| {
            let get_id =
                move |entry: &IndexEntry| BlockId { segment_id, block_index: entry.block_index.into() };
            let start = entries.partition_point(|entry| get_id(entry) < first_id);
            entries[start..].iter().map(move |entry| (get_id(entry), entry.location))
        })
    }
}
