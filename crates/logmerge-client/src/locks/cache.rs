//! The mode in which the client holds each key.

use logmerge_format::{Key, KeyRange};
use logmerge_rpc::messages::LockMode;
use rangemap::RangeMap;

/// Enough to pass over the other transferred parts of one directory.
const ADJACENT_RANGE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct LockCache {
    modes: RangeMap<Key, LockMode>,
}

impl LockCache {
    pub fn get_mode(&self, key: &Key) -> Option<LockMode> {
        self.modes.get(key).copied()
    }

    pub fn is_held(&self, range: &KeyRange, mode: LockMode) -> bool {
        let mut position = &range.start;
        while let Some((held, _)) = self.modes.get_key_value(position).filter(|held| held.1.includes(mode)) {
            if held.end >= range.end {
                return true;
            }
            position = &held.end;
        }
        false
    }

    /// The held parts of `range`, in key order.
    pub fn iter_held<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = (KeyRange, LockMode)> {
        self.modes.overlapping(range.to_std_range()).filter_map(|(held, mode)| {
            Some((KeyRange::new(held.start.clone(), held.end.clone()).intersect(range)?, *mode))
        })
    }

    /// Whether restricting `range` to `retained` would change anything.
    pub fn exceeds_mode(&self, range: &KeyRange, retained: Option<LockMode>) -> bool {
        self.modes
            .overlapping(range.to_std_range())
            .any(|(_, mode)| mode.restrict_to(retained) != Some(*mode))
    }

    /// Whether one of the first held ranges after `range`, in the same inode group, is exclusive and has inodes.
    pub fn is_next_to_exclusive_range(&self, range: &KeyRange) -> bool {
        let following = self.modes.overlapping(range.end.clone()..Key::maximum()).take(ADJACENT_RANGE_COUNT);
        following
            .filter(|(held, mode)| **mode == LockMode::Exclusive && held.start.group() == range.start.group())
            .any(|(held, _)| {
                KeyRange::new(held.start.clone(), held.end.clone()).get_locked_inodes().is_some()
            })
    }

    /// Extends `range`, which is readable, over the held ranges at its two ends, but not beyond `bounds`.
    pub fn extend_readable_range(&self, range: &KeyRange, bounds: &KeyRange) -> KeyRange {
        let mut extended = range.clone();
        for (held, _) in self.modes.overlapping(range.to_std_range()) {
            extended.start = extended.start.min((&held.start).max(&bounds.start).clone());
            extended.end = extended.end.max((&held.end).min(&bounds.end).clone());
        }
        extended
    }

    pub fn count_ranges(&self) -> usize {
        self.modes.len()
    }

    pub fn add_lock(&mut self, range: &KeyRange, mode: LockMode) {
        let different: Vec<_> = self.iter_held(range).filter(|(_, held)| !mode.includes(*held)).collect();
        self.modes.insert(range.to_std_range(), mode);
        for (part, held) in different {
            self.modes.insert(part.start..part.end, held.union(mode));
        }
    }

    pub fn restrict_locks(&mut self, range: &KeyRange, retained: Option<LockMode>) {
        for (part, held) in self.iter_held(range).collect::<Vec<_>>() {
            match held.restrict_to(retained) {
                Some(mode) => self.modes.insert(part.start..part.end, mode),
                None => self.modes.remove(part.start..part.end),
            }
        }
    }
}
