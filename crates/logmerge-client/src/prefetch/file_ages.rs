//! Learns at which ages of this client's files another client's lookup is followed by a change. Nothing here affects correctness.
//!
//! A client that reads new files and removes older ones cannot tell its two kinds of lookup apart, but the holder knows the age.
//! A lookup that is wrongly taken for a read costs a second hand-off, and for uncommitted changes a record before their commit.

use std::collections::VecDeque;
use std::time::Duration;

use logmerge_format::{ClientId, HybridTime, InodeNumber, Key};
use logmerge_rpc::messages::{Likelihood, LockMode, Revocation};

use crate::locks::LockView;

/// Class `n` has the ages from 2^n ms to twice that. The first and the last also have all further ones.
const AGE_CLASS_COUNT: usize = 12;
/// A class predicts a change from this many lookups on, if one has followed three in four of them.
const MIN_LOOKUP_COUNT: u32 = 4;
/// The counts of a class are halved at this many lookups, so that predictions follow the workload.
const MAX_LOOKUP_COUNT: u32 = 16;
/// A holder does not see the change under a lock that it has offered. So it ignores one in this many predictions.
const PROBE_INTERVAL: u32 = 16;
const MAX_WATCHED_LOOKUPS: usize = 32;

#[derive(Clone, Copy, Default)]
struct AgeClass {
    lookup_count: u32,
    change_count: u32,
    prediction_count: u32,
}

struct WatchedLookup {
    name: Key,
    requester: ClientId,
    class_index: usize,
    /// A later change does not count.
    deadline: HybridTime,
}

#[derive(Default)]
pub(super) struct FileAges {
    classes: [AgeClass; AGE_CLASS_COUNT],
    /// Oldest first.
    lookups: VecDeque<WatchedLookup>,
}

impl FileAges {
    /// Call it for each revocation. Returns whether that is a lookup whose requester is unsure of a change that is likely.
    pub fn predict_change(&mut self, view: LockView<'_>, revocation: &Revocation, time: HybridTime) -> bool {
        let Revocation { required, retained, requester, prefetch, .. } = revocation;
        if !required.is_single_name() {
            return false;
        } else if retained.is_none() {
            self.record_change(&required.start, *requester, time);
            return false;
        }
        let is_unsure = *retained == Some(LockMode::Shared)
            && prefetch.select_footprint(true).change == Likelihood::Medium;
        let Some(requester) = requester.filter(|_| is_unsure) else { return false };
        let Some(class_index) = find_class_index(view, &required.start, time) else { return false };
        let class = &mut self.classes[class_index];
        if class.lookup_count >= MIN_LOOKUP_COUNT && 4 * class.change_count >= 3 * class.lookup_count {
            class.prediction_count = (class.prediction_count + 1) % PROBE_INTERVAL;
            if class.prediction_count > 0 {
                return true;
            }
        }
        if class.lookup_count == MAX_LOOKUP_COUNT {
            (class.lookup_count, class.change_count) = (MAX_LOOKUP_COUNT / 2, class.change_count / 2);
        }
        class.lookup_count += 1;
        if self.lookups.len() == MAX_WATCHED_LOOKUPS {
            self.lookups.pop_front();
        }
        let deadline = time + view.settings.compute_lock_timeouts().writer_window.as_nanos() as HybridTime;
        self.lookups.push_back(WatchedLookup {
            name: required.start.clone(),
            requester,
            class_index,
            deadline,
        });
        false
    }

    fn record_change(&mut self, name: &Key, requester: Option<ClientId>, time: HybridTime) {
        let index = self.lookups.iter().rposition(|lookup| {
            lookup.name == *name
                && time < lookup.deadline
                && requester.is_none_or(|id| id == lookup.requester)
        });
        if let Some(lookup) = index.and_then(|index| self.lookups.remove(index)) {
            self.classes[lookup.class_index].change_count += 1;
        }
    }
}

/// Returns `None` unless `name` is a cached file.
fn find_class_index(view: LockView<'_>, name: &Key, time: HybridTime) -> Option<usize> {
    let entry = view.get_cached_entry(name).filter(|entry| !entry.is_directory())?;
    let ctime = view.get_cached_inode(InodeNumber(entry.inode))?.ctime.to_hybrid_time()?;
    let age_millis = Duration::from_nanos(time.saturating_sub(ctime)).as_millis();
    Some((age_millis.max(1).ilog2() as usize).min(AGE_CLASS_COUNT - 1))
}
