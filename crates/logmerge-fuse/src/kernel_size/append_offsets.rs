//! The sizes that the next append may have read from the kernel. No I/O.

use std::ops::RangeInclusive;

const MAX_RANGE_COUNT: usize = 4;

/// A set of offsets. Past [`MAX_RANGE_COUNT`] ranges, it also contains the offsets between the two closest (I12).
#[derive(Clone, Copy, Default)]
pub struct AppendOffsets {
    /// Sorted and disjoint. Each has its first and last offset.
    ranges: [(u64, u64); MAX_RANGE_COUNT + 1],
    range_count: usize,
    /// The end of the last write or allocation, to which its caller may yet raise a smaller size.
    extension_offset: u64,
}

impl AppendOffsets {
    fn get_ranges(&self) -> &[(u64, u64)] {
        &self.ranges[..self.range_count]
    }

    pub fn contains(&self, offset: u64) -> bool {
        self.get_ranges().iter().any(|(first, last)| (*first..=*last).contains(&offset))
    }

    /// Returns the smallest and the largest offset.
    pub fn get_extremes(&self) -> Option<(u64, u64)> {
        Some((self.get_ranges().first()?.0, self.get_ranges().last()?.1))
    }

    pub fn insert(&mut self, offset: u64) {
        if offset < self.extension_offset {
            self.insert(self.extension_offset);
        }
        if self.contains(offset) {
            return;
        }
        self.ranges[self.range_count] = (offset, offset);
        self.range_count += 1;
        self.ranges[..self.range_count].sort_unstable();
        if self.range_count > MAX_RANGE_COUNT {
            let get_gap = |index: &usize| self.ranges[index + 1].0 - self.ranges[*index].1;
            let index = (0..MAX_RANGE_COUNT).min_by_key(get_gap).unwrap_or(0);
            self.ranges[index].1 = self.ranges[index + 1].1;
            self.ranges.copy_within(index + 2.., index + 1);
            self.range_count -= 1;
        }
    }

    pub fn insert_all(&mut self) {
        (self.ranges[0], self.range_count) = ((0, u64::MAX), 1);
    }

    /// The kernel sets the size `end_offset` unless its own is larger.
    pub fn with_extension(mut self, end_offset: u64) -> Self {
        self.extension_offset = end_offset;
        if self.get_extremes().is_some_and(|(min_offset, _)| min_offset < end_offset) {
            self.insert(end_offset);
        }
        self
    }

    /// The last extension can no longer fail.
    pub fn confirm_extension(&mut self) {
        let extension_offset = self.extension_offset;
        self.retain_range(extension_offset..=u64::MAX);
        self.extension_offset = extension_offset;
    }

    /// The kernel has applied the last extension, and its size is in `range`.
    pub fn retain_range(&mut self, range: RangeInclusive<u64>) {
        for (first, last) in std::mem::take(self).get_ranges() {
            let (first, last) = (*first.max(range.start()), *last.min(range.end()));
            if first <= last {
                self.ranges[self.range_count] = (first, last);
                self.range_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflow_merges_the_closest_ranges() {
        let mut offsets = AppendOffsets::default();
        [500, 0, 110, 900, 100, 105].into_iter().for_each(|offset| offsets.insert(offset));
        assert_eq!(offsets.get_ranges(), [(0, 0), (100, 110), (500, 500), (900, 900)]);
        offsets.retain_range(105..=500);
        assert_eq!(offsets.get_ranges(), [(105, 110), (500, 500)]);
    }

    #[test]
    fn extension_adds_its_end_only_above_another_offset() {
        let mut offsets = AppendOffsets::default();
        offsets.insert(500);
        offsets = offsets.with_extension(200);
        offsets.confirm_extension();
        assert_eq!(offsets.get_ranges(), [(500, 500)]);
        offsets.insert(100);
        assert_eq!(offsets.get_ranges(), [(100, 100), (200, 200), (500, 500)]);
    }
}
