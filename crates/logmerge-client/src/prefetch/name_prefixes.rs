//! Detects a client that works on many names with one prefix, such as the outputs of one sample or rank.
//!
//! It then locks and loads those names as one range, although other clients write in the same directory. Nothing here
//! affects correctness.

use std::cmp::Reverse;
use std::collections::VecDeque;

use logmerge_format::{KEY_PREFIX_BYTES, Key, KeyRange};
use smallvec::SmallVec;

const MAX_RECENT_NAMES: usize = 64;
/// The recent names that must have a prefix in common with a new one.
const MATCHING_NAME_COUNT: usize = 16;
/// Random names have shorter prefixes in common by chance.
const MIN_PREFIX_BYTES: usize = 3;

/// The entry keys of the last misses, oldest first.
#[derive(Default)]
pub(super) struct MissedNames(VecDeque<Key>);

impl MissedNames {
    /// Returns the range of the longest prefix that `name` shares with `MATCHING_NAME_COUNT` recent names.
    pub fn record_miss(&mut self, name: &Key) -> Option<KeyRange> {
        self.0.retain(|other| other != name);
        let count_common_bytes = |other: &Key| {
            other.as_bytes().iter().zip(name.as_bytes()).take_while(|(first, second)| first == second).count()
        };
        let mut lengths: SmallVec<[usize; MAX_RECENT_NAMES]> =
            self.0.iter().map(count_common_bytes).collect();
        lengths.retain(|length| *length >= KEY_PREFIX_BYTES + MIN_PREFIX_BYTES);
        lengths.sort_unstable_by_key(|length| Reverse(*length));
        if self.0.len() == MAX_RECENT_NAMES {
            self.0.pop_front();
        }
        self.0.push_back(name.clone());

        let prefix = &name.as_bytes()[..*lengths.get(MATCHING_NAME_COUNT - 1)?];
        let (last_byte, other_bytes) = prefix.split_last()?;
        let end = [other_bytes, &[last_byte.checked_add(1)?]].concat();
        Some(KeyRange::new(Key::from_bytes(prefix), Key::from_bytes(&end)))
    }
}
