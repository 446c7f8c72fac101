//! The files and names from whose copies a kernel has answered without an operation, as it does for a mapping or during a TTL.
//!
//! The times of those answers are unknown. So each item must be unchanged before every destructive operation, from its first
//! `Step::StartCaching`, if that is logged, up to its last `Step::EndCaching`. It needs another check only after a release of its lock.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_format::{FixedValue, Key, KeyRange};

use crate::operation_log::{Fingerprint, Record, Step};

struct CachedItem {
    /// Of the first record that can follow an answer from the copy.
    start_index: usize,
    /// Of the record with the last `EndCaching`.
    end_index: usize,
    /// At the replay's position. `None` until the replay has created the item.
    fingerprint: Option<Fingerprint>,
}

#[derive(Default)]
pub(super) struct CachedFiles {
    items: BTreeMap<Key, CachedItem>,
    unverified_keys: BTreeSet<Key>,
    /// The items whose `start_index` the replay has not reached, the earliest last.
    later_keys: Vec<(usize, Key)>,
}

impl CachedFiles {
    /// For a replay of `records` from `start_index` on.
    pub fn new(records: &[Record], start_index: usize) -> Self {
        let mut items = BTreeMap::<Key, CachedItem>::new();
        let mut unknown_start_keys = BTreeSet::new();
        // The earliest step on an item has the value that the replay must find.
        for (index, record) in records.iter().enumerate().skip(start_index).rev() {
            for step in record.steps.iter().rev() {
                let (key, fingerprint) = match step {
                    Step::EndCaching { key, has_start_step, fingerprint } => {
                        unknown_start_keys.extend((!has_start_step).then_some(key));
                        items
                            .entry(key.clone())
                            .or_insert(CachedItem { start_index: 0, end_index: index, fingerprint: None })
                            .start_index = 0;
                        (key, Some(*fingerprint))
                    }
                    Step::StartCaching(inode) => {
                        let key = Key::for_inode(*inode);
                        if !unknown_start_keys.contains(&key) {
                            items.entry(key).and_modify(|item| item.start_index = index);
                        }
                        continue;
                    }
                    Step::Read { key, fingerprint, .. } => (key, Some(*fingerprint)),
                    Step::Put(key, _) => (key, None),
                    Step::TouchDirectory(directory, _) | Step::SetDirectoryMtime(directory, _) => {
                        (&Key::for_directory_time(*directory), None)
                    }
                    _ => continue,
                };
                if let Some(item) = items.get_mut(key) {
                    item.fingerprint = fingerprint;
                }
            }
        }
        let mut later_keys = Vec::from_iter(items.iter().map(|(key, item)| (item.start_index, key.clone())));
        later_keys.sort_by_key(|(start_index, _)| std::cmp::Reverse(*start_index));
        Self { items, later_keys, unverified_keys: BTreeSet::new() }
    }

    /// Call it before the change at `index`.
    pub fn advance_to(&mut self, index: usize) {
        while let Some((_, key)) = self.later_keys.pop_if(|(start_index, _)| *start_index <= index) {
            self.unverified_keys.insert(key);
        }
    }

    pub fn is_cached(&self, key: &Key, index: usize) -> bool {
        self.items.get(key).is_some_and(|item| (item.start_index..item.end_index).contains(&index))
    }

    /// Follows the writes of `record`, which has been repeated.
    pub fn apply_record(&mut self, record: &Record) {
        for step in &record.steps {
            let (key, value) = match step {
                Step::Put(key, value) => (key, Some(value)),
                Step::Delete(key) => (key, None),
                Step::TouchDirectory(directory, time) | Step::SetDirectoryMtime(directory, time) => {
                    (&Key::for_directory_time(*directory), Some(&time.encode()))
                }
                _ => continue,
            };
            if let Some(item) = self.items.get_mut(key) {
                item.fingerprint = Some(Fingerprint::for_item(key, value));
            }
        }
    }

    pub fn record_release(&mut self, range: &KeyRange) {
        self.unverified_keys.extend(self.items.range(range.to_std_range()).map(|(key, _)| key.clone()));
    }

    pub fn has_unverified_files(&self) -> bool {
        !self.unverified_keys.is_empty()
    }

    /// The checks that must pass before the record at `index`.
    pub fn take_checks(&mut self, index: usize) -> Vec<Step> {
        let keys = std::mem::take(&mut self.unverified_keys).into_iter();
        keys.filter(|key| self.is_cached(key, index))
            .filter_map(|key| {
                Some(Step::EndCaching {
                    fingerprint: self.items[&key].fingerprint?,
                    key,
                    has_start_step: false,
                })
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use logmerge_format::InodeNumber;

    use super::*;
    use crate::operation_log::Role;

    #[test]
    fn ttl_that_overlaps_the_caching_of_pages_counts_from_the_first_record() {
        let (inode, fingerprint) = (InodeNumber::ROOT, Fingerprint::ABSENT);
        for has_ttl in [false, true] {
            let build_end =
                |has_start_step| Step::EndCaching { key: Key::for_inode(inode), has_start_step, fingerprint };
            let steps =
                [Step::UseDeleteCredit, Step::StartCaching(inode), build_end(true), build_end(!has_ttl)];
            let records = steps.map(|step| Record { uid: None, role: Role::Call, steps: vec![step] });
            assert_eq!(CachedFiles::new(&records, 0).is_cached(&Key::for_inode(inode), 0), has_ttl);
        }
    }
}
