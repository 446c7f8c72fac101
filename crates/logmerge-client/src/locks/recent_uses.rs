//! The inodes that operations used in this period and the previous one. Each thread records its own uses.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crossbeam_utils::CachePadded;
use logmerge_format::InodeNumber;
use logmerge_rpc::messages::LockMode;
use parking_lot::Mutex;
use thread_local::ThreadLocal;

const WORD_INODE_COUNT: u64 = u64::BITS as u64;
/// A thread that has filled this many words starts its next period early (I12).
const MAX_PERIOD_WORDS: usize = 1 << 14;

/// A bit for each of `WORD_INODE_COUNT` consecutive inodes.
#[derive(Default)]
struct UseBits {
    used: u64,
    written: u64,
}

/// The current period is first.
#[derive(Default)]
struct Periods([BTreeMap<u64, UseBits>; 2]);

impl Periods {
    fn start_period(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }
}

#[derive(Default)]
pub(crate) struct RecentUses(ThreadLocal<CachePadded<Mutex<Periods>>>);

impl RecentUses {
    pub fn record_use(&self, inode: InodeNumber, mode: LockMode) {
        let mut periods = self.0.get_or_default().lock();
        if periods.0[0].len() >= MAX_PERIOD_WORDS {
            periods.start_period();
        }
        let bits = periods.0[0].entry(inode.0 / WORD_INODE_COUNT).or_default();
        bits.used |= 1 << (inode.0 % WORD_INODE_COUNT);
        bits.written |= u64::from(mode != LockMode::Shared) << (inode.0 % WORD_INODE_COUNT);
    }

    pub fn start_period(&mut self) {
        self.0.iter_mut().for_each(|periods| periods.get_mut().start_period());
    }

    pub fn is_used_in_period(&self, inodes: RangeInclusive<InodeNumber>) -> bool {
        self.has_bit(inodes, 1, |bits| bits.used)
    }

    pub fn is_recently_used(&self, inodes: RangeInclusive<InodeNumber>) -> bool {
        self.has_bit(inodes, 2, |bits| bits.used)
    }

    pub fn is_recently_written(&self, inodes: RangeInclusive<InodeNumber>) -> bool {
        self.has_bit(inodes, 2, |bits| bits.written)
    }

    fn has_bit(
        &self,
        inodes: RangeInclusive<InodeNumber>,
        period_count: usize,
        get_word: fn(&UseBits) -> u64,
    ) -> bool {
        let (first, last) = (inodes.start().0, inodes.end().0);
        let overlaps_inodes = |(word_index, bits): (&u64, &UseBits)| {
            let word_start = word_index * WORD_INODE_COUNT;
            let low_mask = u64::MAX << first.saturating_sub(word_start);
            let high_mask = u64::MAX >> (word_start + (WORD_INODE_COUNT - 1)).saturating_sub(last);
            get_word(bits) & low_mask & high_mask != 0
        };
        self.0.iter().any(|periods| {
            let word_indexes = first / WORD_INODE_COUNT..=last / WORD_INODE_COUNT;
            periods.lock().0[..period_count]
                .iter()
                .any(|words| words.range(word_indexes.clone()).any(overlaps_inodes))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_on_another_thread_is_found_exactly_and_for_two_periods() {
        let mut used = RecentUses::default();
        std::thread::scope(|scope| drop(scope.spawn(|| used.record_use(InodeNumber(130), LockMode::Shared))));
        let to_range = |first, last| InodeNumber(first)..=InodeNumber(last);
        let results = [(0, 129), (130, 130), (5, 900), (131, 900)]
            .map(|(first, last)| used.is_used_in_period(to_range(first, last)));
        assert_eq!(results, [false, true, true, false]);
        assert!(!used.is_recently_written(to_range(130, 130)));
        used.start_period();
        assert!(used.is_recently_used(to_range(130, 130)) && !used.is_used_in_period(to_range(130, 130)));
        used.start_period();
        assert!(!used.is_recently_used(to_range(130, 130)));
    }
}
