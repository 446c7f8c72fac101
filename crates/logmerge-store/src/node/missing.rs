//! The live blocks that a store lacks, and the progress that it may therefore report. Does no I/O.
//!
//! The table has at most one entry for each live segment placed on the store, so the store's capacity bounds it.

use std::collections::BTreeMap;

use logmerge_format::SegmentId;
use logmerge_rpc::messages::{ClusterMap, GroupProgress, PlacementProgress};
use roaring::RoaringBitmap;
use tokio::time::Instant;

/// A point in the history of the cluster map and the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub map_epoch: u64,
    pub version: u64,
}

struct MissingSegment {
    block_indexes: RoaringBitmap,
    /// The store is known to be complete for this segment only up to here.
    progress: Progress,
    fetch_time: Instant,
    /// Of the last fetch.
    failures: FetchFailures,
    /// Blocks from before `progress` may be missing too.
    may_be_corrupt: bool,
    /// The map epoch of the last fetch.
    fetch_epoch: u64,
}

/// The blocks that no peer returned in one fetch.
#[derive(Default)]
pub struct FetchFailures {
    /// At least one peer answered.
    pub unavailable_indexes: RoaringBitmap,
    /// Every peer answered, and no leaving store had a disk error. So no leaving store has an intact copy.
    pub releasable_indexes: RoaringBitmap,
    /// Every peer lacked them. They are lost, unless they had been freed.
    pub absent_indexes: RoaringBitmap,
}

impl MissingSegment {
    fn compute_group_progress(&self) -> GroupProgress {
        let select_epoch = |failed_indexes, default_epoch| {
            if self.block_indexes.is_subset(failed_indexes) { self.fetch_epoch } else { default_epoch }
        };
        let intact_epoch = if self.may_be_corrupt { 0 } else { self.progress.map_epoch };
        GroupProgress {
            copied_epoch: select_epoch(&self.failures.unavailable_indexes, self.progress.map_epoch),
            release_epoch: select_epoch(&self.failures.releasable_indexes, intact_epoch),
        }
    }
}

pub struct FetchTask {
    pub segment_id: SegmentId,
    pub block_indexes: RoaringBitmap,
    /// The progress that the segment reaches when all these blocks are present.
    progress: Progress,
}

#[derive(Default)]
pub struct MissingBlocks {
    segments: BTreeMap<SegmentId, MissingSegment>,
    /// Every block that was live at this point is present, listed in `segments`, or dead by now.
    pub examined: Progress,
    pub lost_block_count: u64,
}

impl MissingBlocks {
    /// Replaces the missing blocks of a segment. They are fetched at `fetch_time`, or earlier if already due.
    pub fn update_segment(
        &mut self,
        segment_id: SegmentId,
        block_indexes: RoaringBitmap,
        fetch_time: Instant,
    ) {
        let previous = self.segments.remove(&segment_id);
        if block_indexes.is_empty() {
            return;
        }
        let segment = match previous.filter(|previous| !previous.block_indexes.is_disjoint(&block_indexes)) {
            Some(previous) => MissingSegment { block_indexes, ..previous },
            None => MissingSegment {
                block_indexes,
                progress: self.examined,
                fetch_time,
                failures: FetchFailures::default(),
                fetch_epoch: 0,
                may_be_corrupt: false,
            },
        };
        self.segments.insert(segment_id, segment);
    }

    /// Removes the segments in `ids` that satisfy `is_dead`.
    pub fn remove_segments(&mut self, ids: std::ops::Range<u64>, is_dead: impl Fn(SegmentId) -> bool) {
        if !ids.is_empty() {
            self.segments
                .extract_if(SegmentId(ids.start)..SegmentId(ids.end), |&id, _| is_dead(id))
                .for_each(drop);
        }
    }

    /// Returns the first segment from `first_id` on whose fetch time is not after `now`.
    pub fn find_due_task(&self, first_id: SegmentId, now: Instant) -> Option<FetchTask> {
        let (&segment_id, segment) =
            self.segments.range(first_id..).find(|(_, segment)| segment.fetch_time <= now)?;
        Some(FetchTask { segment_id, block_indexes: segment.block_indexes.clone(), progress: self.examined })
    }

    pub fn finish_task(
        &mut self,
        task: &FetchTask,
        present_indexes: &RoaringBitmap,
        failures: FetchFailures,
        retry_time: Instant,
    ) {
        let Some(segment) = self.segments.get_mut(&task.segment_id) else { return };
        segment.block_indexes -= present_indexes;
        (segment.failures, segment.fetch_epoch) = (failures, task.progress.map_epoch);
        segment.fetch_time = retry_time;
        if segment.block_indexes.is_empty() {
            self.segments.remove(&task.segment_id);
        } else if segment.block_indexes.is_disjoint(&task.block_indexes) {
            segment.progress = task.progress;
        }
    }

    /// Called after the full pass that follows a failed read, which has listed the corrupt blocks.
    pub fn mark_segments_corrupt(&mut self) {
        self.segments.values_mut().for_each(|segment| segment.may_be_corrupt = true);
    }

    pub fn has_corrupt_segments(&self) -> bool {
        self.segments.values().any(|segment| segment.may_be_corrupt)
    }

    pub fn count_blocks(&self) -> u64 {
        self.segments.values().map(|segment| segment.block_indexes.len()).sum()
    }

    pub fn list_absent_blocks(&self) -> Vec<(SegmentId, RoaringBitmap)> {
        let segments =
            self.segments.iter().filter(|(_, segment)| !segment.failures.absent_indexes.is_empty());
        segments.map(|(&segment_id, segment)| (segment_id, segment.failures.absent_indexes.clone())).collect()
    }

    /// Counts as lost those `absent_blocks` that are still missing. The ledger must have been read since they were
    /// listed.
    pub fn confirm_lost_blocks(&mut self, absent_blocks: &[(SegmentId, RoaringBitmap)]) {
        let counts = absent_blocks.iter().filter_map(|(segment_id, absent_indexes)| {
            Some(self.segments.get(segment_id)?.block_indexes.intersection_len(absent_indexes))
        });
        self.lost_block_count = counts.sum();
    }

    pub fn compute_placement_progress(
        &self,
        map: &ClusterMap,
        has_unlisted_corruption: bool,
    ) -> PlacementProgress {
        let mut progress = PlacementProgress::from_epoch(self.examined.map_epoch);
        // Until a corrupt block is repaired, or no peer returns it, the whole disk may be failing.
        let awaits_repair = |segment: &MissingSegment| {
            segment.may_be_corrupt && !segment.block_indexes.is_subset(&segment.failures.unavailable_indexes)
        };
        if has_unlisted_corruption || self.segments.values().any(awaits_repair) {
            progress.other_groups.release_epoch = 0;
        }
        for (&segment_id, segment) in &self.segments {
            let GroupProgress { copied_epoch, release_epoch } = segment.compute_group_progress();
            let group = progress
                .incomplete_groups
                .entry(map.get_group_index(segment_id))
                .or_insert(progress.other_groups);
            group.copied_epoch = group.copied_epoch.min(copied_epoch);
            group.release_epoch = group.release_epoch.min(release_epoch);
        }
        progress
    }

    /// The point up to which every live block was received. It does not fall when one is found corrupt.
    pub fn compute_progress(&self) -> Progress {
        self.segments.values().fold(self.examined, |lowest, segment| Progress {
            map_epoch: lowest.map_epoch.min(segment.progress.map_epoch),
            version: lowest.version.min(segment.progress.version),
        })
    }
}
