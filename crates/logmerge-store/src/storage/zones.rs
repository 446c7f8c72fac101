//! Space accounting by zone, and the compaction policy. Does no I/O.

use std::collections::BTreeSet;

use super::layout::{Geometry, Location, ZoneState, compute_footprint};

/// Background compaction keeps this many zones free, so that the file grows only when it is half full.
const TARGET_FREE_ZONE_COUNT: usize = 2;
/// Below this many available zones, background compaction accepts fuller zones, so that writers rarely wait.
const LOW_AVAILABLE_ZONE_COUNT: usize = 4;

pub struct Zone {
    pub state: ZoneState,
    pub generation: u64,
    /// The footprint of the indexed blocks in this zone.
    pub live_bytes: u32,
    /// The prefix that the file system has already allocated, where a sync writes no metadata.
    pub written_bytes: u32,
}

/// Zone index and offset. With direct I/O, one unreadable sector fails the reads of all sectors in its page.
#[derive(Default)]
pub struct UnreadablePages(pub BTreeSet<(u32, u32)>);

impl UnreadablePages {
    pub fn contains_zone(&self, zone_index: u32) -> bool {
        self.0.range((zone_index, 0)..(zone_index + 1, 0)).next().is_some()
    }
}

pub struct ZoneTable {
    geometry: Geometry,
    /// The zones that the file has reached.
    zones: Vec<Zone>,
    free_indexes: BTreeSet<u32>,
    last_generation: u64,
    used_bytes: u64,
    /// Those of the start, which may hide a block's last copy.
    pub unreadable_pages: UnreadablePages,
}

impl ZoneTable {
    /// New zones get generations above `last_generation`.
    pub fn new(geometry: Geometry, last_generation: u64) -> Self {
        Self {
            geometry,
            zones: Vec::new(),
            free_indexes: BTreeSet::new(),
            last_generation,
            used_bytes: 0,
            unreadable_pages: UnreadablePages::default(),
        }
    }

    pub fn count_zones(&self) -> u32 {
        self.zones.len() as u32
    }

    pub fn push_zone(&mut self, state: ZoneState, generation: u64, written_bytes: u32) {
        if state == ZoneState::Free {
            self.free_indexes.insert(self.zones.len() as u32);
        }
        self.last_generation = self.last_generation.max(generation);
        self.zones.push(Zone { state, generation, live_bytes: 0, written_bytes });
    }

    pub fn get_zone(&self, zone_index: u32) -> &Zone {
        &self.zones[zone_index as usize]
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn add_record(&mut self, location: Location) {
        let footprint = compute_footprint(location.length_bytes);
        self.zones[location.zone_index as usize].live_bytes += footprint;
        self.used_bytes += u64::from(footprint);
    }

    pub fn remove_record(&mut self, location: Location) {
        let footprint = compute_footprint(location.length_bytes);
        self.zones[location.zone_index as usize].live_bytes -= footprint;
        self.used_bytes -= u64::from(footprint);
    }

    pub fn has_free_zone(&self) -> bool {
        !self.free_indexes.is_empty()
    }

    /// Whether a zone is available, or can be reclaimed without copying.
    pub fn has_empty_zone(&self) -> bool {
        self.count_available_zones() > 0 || self.iterate_closed_zones().any(|(live_bytes, _)| live_bytes == 0)
    }

    /// Free zones, plus those by which the file may still grow.
    pub fn count_available_zones(&self) -> usize {
        self.free_indexes.len() + self.geometry.max_zone_count as usize - self.zones.len()
    }

    /// Opens a zone under a new generation, unless that would leave fewer than `reserved_count` available.
    pub fn open_zone(&mut self, reserved_count: usize) -> Option<u32> {
        if self.count_available_zones() <= reserved_count {
            return None;
        }
        if !self.has_free_zone() {
            self.push_zone(ZoneState::Free, 0, 0);
        }
        let zone_index = self.free_indexes.pop_first()?;
        self.last_generation += 1;
        let zone = &mut self.zones[zone_index as usize];
        (zone.state, zone.generation) = (ZoneState::Open, self.last_generation);
        Some(zone_index)
    }

    pub fn close_zone(&mut self, zone_index: u32, written_bytes: u32) {
        let zone = &mut self.zones[zone_index as usize];
        (zone.state, zone.written_bytes) = (ZoneState::Closed, written_bytes);
    }

    pub fn free_zone(&mut self, zone_index: u32) {
        let zone = &mut self.zones[zone_index as usize];
        assert_eq!(zone.live_bytes, 0, "a freed zone holds no indexed block (zone_index={zone_index})");
        zone.state = ZoneState::Free;
        self.free_indexes.insert(zone_index);
        self.unreadable_pages.0.retain(|page| page.0 != zone_index);
    }

    /// Yields `(live_bytes, zone_index)`.
    fn iterate_closed_zones(&self) -> impl Iterator<Item = (u32, u32)> {
        let closed_zones = self.zones.iter().zip(0..).filter(|(zone, _)| zone.state == ZoneState::Closed);
        closed_zones.map(|(zone, zone_index)| (zone.live_bytes, zone_index))
    }

    /// Returns the zones to reclaim next: all empty ones, or else the emptiest if it is worth copying.
    pub fn select_zones_to_reclaim(&self, is_writer_waiting: bool) -> Vec<u32> {
        let usable_bytes = self.geometry.get_usable_zone_bytes();
        let max_live_bytes = if is_writer_waiting {
            usable_bytes - 1
        } else if self.count_available_zones() < LOW_AVAILABLE_ZONE_COUNT {
            usable_bytes / 8 * 7
        } else if self.free_indexes.len() < TARGET_FREE_ZONE_COUNT {
            usable_bytes / 2
        } else {
            0
        };
        let iterate_candidates =
            || self.iterate_closed_zones().filter(|(live_bytes, _)| *live_bytes <= max_live_bytes);
        let iterate_readable_candidates = || {
            iterate_candidates().filter(|(_, zone_index)| !self.unreadable_pages.contains_zone(*zone_index))
        };
        match iterate_readable_candidates().min() {
            Some((0, _)) => iterate_readable_candidates()
                .filter_map(|(live_bytes, zone_index)| (live_bytes == 0).then_some(zone_index))
                .collect(),
            Some((_, zone_index)) => vec![zone_index],
            // The writer may be the repair of the hidden blocks.
            None if is_writer_waiting => Vec::from_iter(iterate_candidates().min().map(|zone| zone.1)),
            None => Vec::new(),
        }
    }
}
