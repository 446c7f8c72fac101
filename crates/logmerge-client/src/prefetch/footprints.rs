//! How often each event has followed a lock miss, and the [`Footprint`] that this predicts.
//!
//! Pipelines treat similar names alike, so misses are counted by the shape of their name. Nothing here affects correctness.

use std::hash::{DefaultHasher, Hasher};

use logmerge_rpc::messages::{Footprint, Likelihood, LockMode};
use logmerge_runtime::HashMap;

const MAX_CONTEXTS: usize = 4096;
/// The counts of a context are halved at this many misses, so that predictions follow the workload.
const MAX_MISS_COUNT: u32 = 32;

/// Misses in one context are expected to have the same footprint.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum MissContext {
    /// The `shape` `None` counts the misses on names whose own shape is new.
    Name { shape: Option<u64>, mode: LockMode, is_present: bool },
    /// This `shape` and the next are of the directory's own name, which may be unknown and so empty.
    Listing { shape: u64, is_repeated: bool },
    /// The `stat` of a directory.
    Time { shape: u64 },
    /// A read of an inode. The `shape` is that of its name, as above.
    Inode { shape: u64 },
}

#[derive(Clone, Copy)]
pub(super) enum Event {
    Change,
    NameChange,
    SiblingUse,
    SiblingChange,
    ChildUse,
    ChildChange,
    ChildListing,
    Listing,
}

#[derive(Default)]
struct Counts {
    miss_count: u32,
    event_counts: [u32; Event::Listing as usize + 1],
}

impl Counts {
    fn get_likelihood(&self, event: Event) -> Likelihood {
        match self.event_counts[event as usize] * 16 / self.miss_count {
            0 => Likelihood::Low,
            1..11 => Likelihood::Medium,
            _ => Likelihood::High,
        }
    }

    fn to_footprint(&self) -> Footprint {
        let is_likely = |event| self.get_likelihood(event) == Likelihood::High;
        // A needless shared lock costs little, so it is predicted if one in `divisor` misses has needed it.
        let is_frequent =
            |event: Event, divisor| self.event_counts[event as usize] * divisor >= self.miss_count;
        let predict_mode = |use_event, change_event, divisor| {
            is_frequent(use_event, divisor)
                .then(|| if is_likely(change_event) { LockMode::Exclusive } else { LockMode::Shared })
        };
        Footprint {
            change: self.get_likelihood(Event::Change),
            changes_name: self.get_likelihood(Event::NameChange) > Likelihood::Low,
            siblings: predict_mode(Event::SiblingUse, Event::SiblingChange, 2),
            children: predict_mode(Event::ChildUse, Event::ChildChange, 4),
            is_recursive: is_frequent(Event::Listing, 2),
            lists_children: is_frequent(Event::ChildListing, 4),
        }
    }
}

#[derive(Default)]
pub(super) struct FootprintTable(HashMap<MissContext, Counts>);

fn to_fallback_context(context: MissContext) -> Option<MissContext> {
    let MissContext::Name { mode, is_present, .. } = context else { return None };
    Some(MissContext::Name { shape: None, mode, is_present })
}

impl FootprintTable {
    /// Returns the contexts in which the events of this miss are to be counted.
    pub fn count_miss(&mut self, context: MissContext) -> [Option<MissContext>; 2] {
        if self.0.len() >= MAX_CONTEXTS {
            self.0.clear();
        }
        let contexts =
            [Some(context), to_fallback_context(context).filter(|_| !self.0.contains_key(&context))];
        for context in contexts.into_iter().flatten() {
            let counts = self.0.entry(context).or_default();
            if counts.miss_count == MAX_MISS_COUNT {
                *counts = Counts {
                    miss_count: MAX_MISS_COUNT / 2,
                    event_counts: counts.event_counts.map(|count| count / 2),
                };
            }
            counts.miss_count += 1;
        }
        contexts
    }

    pub fn count_event(&mut self, context: MissContext, event: Event) {
        self.0.entry(context).and_modify(|counts| counts.event_counts[event as usize] += 1);
    }

    pub fn predict_footprint(&self, context: MissContext) -> Option<Footprint> {
        let get_fallback = || {
            self.0
                .get(&to_fallback_context(context)?)
                .filter(|counts| counts.miss_count >= MAX_MISS_COUNT / 2)
        };
        self.0.get(&context).or_else(get_fallback).map(Counts::to_footprint)
    }
}

/// A hash of the lowercase words of `name`. Words with digits or capitals are identifiers, of which only a rough length counts.
pub(super) fn compute_name_shape(name: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    for word in name.split(|byte| !byte.is_ascii_alphanumeric()) {
        match word.iter().all(u8::is_ascii_lowercase) && !word.iter().all(u8::is_ascii_hexdigit) {
            true => hasher.write(word),
            false => hasher.write_u8((word.len() > 12).into()),
        }
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shape_ignores_identifiers_but_not_words() {
        let shapes = ["SRR12_ab.bam", "NA9_07.bam", "NA9_07.bai", "NA9_07.bam.tmp"]
            .map(|name| compute_name_shape(name.as_bytes()));
        assert_eq!(shapes.map(|shape| shape == shapes[0]), [true, true, false, false]);
    }

    #[test]
    fn prediction_follows_a_change_of_the_workload() {
        let (mut table, context) = (FootprintTable::default(), MissContext::Time { shape: 0 });
        for _ in 0..1000 {
            table.count_miss(context);
            table.count_event(context, Event::Change);
        }
        for (miss_count, expected) in [(0, Likelihood::High), (12, Likelihood::Medium), (80, Likelihood::Low)]
        {
            (0..miss_count).for_each(|_| _ = table.count_miss(context));
            assert_eq!(table.predict_footprint(context).unwrap().change, expected);
        }
    }
}
