//! Which pages of one file the kernel may have cached, and which requests may add more. No I/O.
//!
//! A **fill** is a READ of pages, or a WRITE through the page cache. An **invalidation** holds back the fills of a range, and
//! drops its cached parts in **passes**. A pass waits for each page that an unanswered request has locked, and then drops it:
//!
//! - A fill that arrived before the pass began is answered at once. The pass is certain to drop its pages.
//! - A later fill may or may not be in the way. It is answered if the pass outlasts a delay, and needs another pass.

use std::ops::Range;

use logmerge_fs::Timestamp;
use rangemap::RangeSet;

pub const WHOLE_FILE: Range<u64> = 0..1 << 63;
/// With more ranges, the smallest gap counts as cached (I12).
const MAX_RANGE_COUNT: usize = 64;
/// With more, a readahead waits instead of failing (I12).
const MAX_FAILED_RANGE_COUNT: usize = 4096;
/// Passes run from the end of the file to its start, so one follows a sequential reader only for its own length.
const MIN_PASS_BYTES: u64 = 8 << 20;
const MAX_PASSES_PER_HALVING: u64 = 64;

pub fn get_page_bytes() -> u64 {
    rustix::param::page_size() as u64
}

/// The pages that contain a part of `bytes`.
pub fn round_to_pages(bytes: Range<u64>) -> Range<u64> {
    let page_bytes = get_page_bytes();
    bytes.start - bytes.start % page_bytes..bytes.end.min(WHOLE_FILE.end).next_multiple_of(page_bytes)
}

fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Option<Range<u64>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}

/// What an invalidation means for a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conflict {
    None,
    /// The pass with this number may be waiting for the request.
    Pass(u64),
    Invalidation,
}

#[derive(Default)]
pub struct PageState {
    /// Contains every cached page but those of the running pass, if `is_tracked`.
    ranges: RangeSet<u64>,
    /// Until then the kernel may have pages from an earlier open, and each OPEN drops them.
    is_tracked: bool,
    /// The contents time of those pages.
    untracked_time: Option<Timestamp>,
    invalidated_range: Option<Range<u64>>,
    /// The pages of the running write. A fill could read them before it is applied.
    pub written_range: Option<Range<u64>>,
    running_pass: Option<Range<u64>>,
    started_pass_count: u64,
    /// Contains every READ since the last WRITE through the page cache.
    recent_reads: Option<Range<u64>>,
    failed_readaheads: RangeSet<u64>,
    /// The client's fence count at the oldest fill.
    fence_count: Option<u64>,
}

impl PageState {
    pub fn new(untracked_time: Option<Timestamp>) -> Self {
        Self { untracked_time, ..Self::default() }
    }

    pub fn is_tracked(&self) -> bool {
        self.is_tracked
    }

    pub fn may_keep_pages(&self) -> bool {
        self.has_pages() || self.untracked_time.is_some()
    }

    pub fn may_be_cached(&self, range: &Range<u64>) -> bool {
        self.ranges.overlaps(range) || matches!(self.find_conflict(range), Conflict::Pass(_))
    }

    /// Includes the running pass.
    pub fn list_cached_ranges(&self) -> RangeSet<u64> {
        self.ranges.iter().chain(&self.running_pass).cloned().collect()
    }

    pub fn has_pages(&self) -> bool {
        !self.ranges.is_empty() || self.running_pass.is_some()
    }

    pub fn started_pass_count(&self) -> u64 {
        self.started_pass_count
    }

    pub fn fence_count(&self) -> Option<u64> {
        self.fence_count
    }

    pub fn take_untracked_time(&mut self) -> Option<Timestamp> {
        self.untracked_time.take()
    }

    /// Keeps the pages of an earlier open if the file, which is locked, still has their `contents_time`.
    pub fn adopt_untracked_pages(&mut self, contents_time: Timestamp, size_bytes: u64, fence_count: u64) {
        if self.untracked_time.take() == Some(contents_time) {
            self.add_pages(round_to_pages(0..size_bytes.max(1)), fence_count);
        }
    }

    /// Called when no descriptor can reach the pages any more. They are current as long as the file has `contents_time`.
    pub fn stop_tracking(&mut self, contents_time: Option<Timestamp>) {
        if std::mem::take(&mut self.is_tracked) {
            self.untracked_time =
                contents_time.filter(|_| !self.ranges.is_empty() && self.invalidated_range.is_none());
        }
        (self.ranges, self.fence_count) = Default::default();
    }

    pub fn find_conflict(&self, range: &Range<u64>) -> Conflict {
        let overlaps = |other: &Option<Range<u64>>| {
            other.as_ref().is_some_and(|other| intersect_ranges(other, range).is_some())
        };
        match (
            overlaps(&self.running_pass),
            overlaps(&self.invalidated_range) || overlaps(&self.written_range),
        ) {
            (true, _) => Conflict::Pass(self.started_pass_count),
            (false, true) => Conflict::Invalidation,
            (false, false) => Conflict::None,
        }
    }

    pub fn is_invalidating_file(&self) -> bool {
        self.invalidated_range == Some(WHOLE_FILE)
    }

    pub fn add_pages(&mut self, range: Range<u64>, fence_count: u64) {
        (self.is_tracked, self.untracked_time) = (true, None);
        self.fence_count.get_or_insert(fence_count);
        self.ranges.insert(range);
        self.limit_range_count();
    }

    pub fn remove_pages(&mut self, range: Range<u64>) {
        self.ranges.remove(range);
    }

    /// An invalidation in progress must not get new work from this.
    fn limit_range_count(&mut self) {
        while self.ranges.len() > MAX_RANGE_COUNT && self.invalidated_range.is_none() {
            let gaps = self
                .ranges
                .iter()
                .zip(self.ranges.iter().skip(1))
                .map(|(first, second)| first.end..second.start);
            let smallest_gap = gaps.min_by_key(|gap| gap.end - gap.start);
            self.ranges.extend(smallest_gap);
        }
    }

    /// Records a READ that arrived after `arrival_pass_count` passes had started. Returns `false` if it must wait.
    pub fn try_add_read(&mut self, range: Range<u64>, arrival_pass_count: u64, fence_count: u64) -> bool {
        if self.find_conflict(&range) == Conflict::Invalidation {
            return false;
        }
        let recent = self.recent_reads.take().unwrap_or(range.clone());
        self.recent_reads = Some(recent.start.min(range.start)..recent.end.max(range.end));
        self.add_pages(range.clone(), fence_count);
        let later_pass = self.running_pass.as_ref().filter(|_| arrival_pass_count < self.started_pass_count);
        if let Some(dropped_range) = later_pass.and_then(|pass| intersect_ranges(pass, &range)) {
            self.ranges.remove(dropped_range);
        }
        true
    }

    /// Returns whether a READ of `range` may fail. The kernel repeats a failed readahead one folio at a time, and reports only
    /// a failure of that request. From Linux 7.4 on, a folio can have several pages.
    pub fn try_fail_readahead(&mut self, range: Range<u64>) -> bool {
        let may_fail = range.end - range.start > get_page_bytes()
            && !self.failed_readaheads.overlaps(&range)
            && self.failed_readaheads.len() < MAX_FAILED_RANGE_COUNT;
        self.failed_readaheads.extend(may_fail.then_some(range));
        may_fail
    }

    /// The kernel updates and unlocks cached pages before it sends their WRITE. If one is dropped and read again in between, it
    /// lacks the data. Returns whether that is possible for a WRITE of `range`.
    pub fn take_recent_reads(&mut self, range: &Range<u64>) -> bool {
        self.recent_reads.take().is_some_and(|reads| intersect_ranges(&reads, range).is_some())
    }

    /// Holds back the fills of `range`. Returns whether it may be cached, or be filled for the sake of another range's pass.
    pub fn start_write(&mut self, range: &Range<u64>) -> bool {
        self.written_range = Some(range.clone());
        self.may_be_cached(range) || self.invalidated_range.is_some()
    }

    /// Returns `false` during another invalidation.
    pub fn try_start_invalidation(&mut self, range: &Range<u64>) -> bool {
        let is_first = self.invalidated_range.is_none() && self.running_pass.is_none();
        if is_first {
            self.invalidated_range = Some(range.clone());
        }
        is_first
    }

    /// Returns the range to drop, or `None` if the invalidated range has no cached page.
    pub fn start_pass(&mut self) -> Option<Range<u64>> {
        let invalidated = self.invalidated_range.as_ref()?;
        let Range { start, end } =
            intersect_ranges(self.ranges.overlapping(invalidated).next_back()?, invalidated)?;
        let length = MIN_PASS_BYTES.max((end - start).next_power_of_two() / MAX_PASSES_PER_HALVING);
        let range = start.max(end.saturating_sub(length))..end;
        self.ranges.remove(range.clone());
        self.started_pass_count += 1;
        Some(self.running_pass.insert(range).clone())
    }

    pub fn finish_pass(&mut self) {
        self.running_pass = None;
    }

    pub fn finish_invalidation(&mut self) {
        if self.is_invalidating_file() {
            self.failed_readaheads.clear();
        }
        self.invalidated_range = None;
        self.fence_count = self.fence_count.filter(|_| self.has_pages());
        self.limit_range_count();
    }
}
