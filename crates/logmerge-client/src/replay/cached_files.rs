//! The files from whose copies the listener has answered without an operation, as a kernel does for a mapping.
//!
//! The times of those answers are unknown. So each file must be unchanged before every destructive operation, from its first
//! `Step::StartCaching`, if that is logged, up to its last `Step::EndCaching`. It needs another check only after a release of its lock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use logmerge_format::{InodeNumber, Key, KeyKind};

use crate::keys::parse_item_key;
use crate::operation_log::{Fingerprint, Record, Step};

struct CachedFile {
    /// Of the first record that can follow an answer from the copy.
    start_index: usize,
    /// Of the record with the last `EndCaching`.
    end_index: usize,
    /// Of the inode item at the replay's position. `None` until the replay has created the file.
    fingerprint: Option<Fingerprint>,
}

#[derive(Default)]
pub(super) struct CachedFiles {
    files: BTreeMap<InodeNumber, CachedFile>,
    /// The files whose `start_index` the replay has not reached.
    later_files: BTreeSet<(usize, InodeNumber)>,
    unverified_inodes: BTreeSet<InodeNumber>,
}

fn get_inode(key: &Key) -> Option<InodeNumber> {
    (key.kind() == Some(KeyKind::Inode)).then(|| parse_item_key(key).inode)
}

impl CachedFiles {
    /// For a replay of `records` from `start_index` on.
    pub fn new(records: &[Record], start_index: usize) -> Self {
        let mut files = BTreeMap::<InodeNumber, CachedFile>::new();
        // The earliest step on an inode has the value that the replay must find.
        for (index, record) in records.iter().enumerate().skip(start_index).rev() {
            for step in record.steps.iter().rev() {
                let (inode, fingerprint) = match step {
                    &Step::EndCaching { inode, fingerprint } => {
                        let file = CachedFile { start_index: 0, end_index: index, fingerprint: None };
                        files.entry(inode).or_insert(file).start_index = 0;
                        (Some(inode), Some(fingerprint))
                    }
                    Step::StartCaching(inode) => {
                        files.entry(*inode).and_modify(|file| file.start_index = index);
                        continue;
                    }
                    Step::Read { key, fingerprint, .. } => (get_inode(key), Some(*fingerprint)),
                    Step::Put(key, _) => (get_inode(key), None),
                    _ => continue,
                };
                if let Some(file) = inode.and_then(|inode| files.get_mut(&inode)) {
                    file.fingerprint = fingerprint;
                }
            }
        }
        let later_files = files.iter().map(|(inode, file)| (file.start_index, *inode)).collect();
        Self { files, later_files, unverified_inodes: BTreeSet::new() }
    }

    /// Call it before the change at `index`.
    pub fn advance_to(&mut self, index: usize) {
        let started = self.later_files.extract_if(..=(index, InodeNumber(u64::MAX)), |_| true);
        self.unverified_inodes.extend(started.map(|(_, inode)| inode));
    }

    pub fn is_cached(&self, inode: InodeNumber, index: usize) -> bool {
        self.files.get(&inode).is_some_and(|file| (file.start_index..file.end_index).contains(&index))
    }

    /// Follows the writes of `record`, which has been repeated.
    pub fn apply_record(&mut self, record: &Record) {
        for step in &record.steps {
            let (key, value) = match step {
                Step::Put(key, value) => (key, Some(value)),
                Step::Delete(key) => (key, None),
                _ => continue,
            };
            if let Some(file) = get_inode(key).and_then(|inode| self.files.get_mut(&inode)) {
                file.fingerprint = Some(Fingerprint::for_item(key, value));
            }
        }
    }

    pub fn record_release(&mut self, inodes: RangeInclusive<InodeNumber>) {
        self.unverified_inodes.extend(self.files.range(inodes).map(|(inode, _)| *inode));
    }

    pub fn has_unverified_files(&self) -> bool {
        !self.unverified_inodes.is_empty()
    }

    /// The checks that must pass before the record at `index`.
    pub fn take_checks(&mut self, index: usize) -> Vec<Step> {
        let inodes = std::mem::take(&mut self.unverified_inodes).into_iter();
        inodes
            .filter(|inode| self.is_cached(*inode, index))
            .filter_map(|inode| {
                Some(Step::EndCaching { inode, fingerprint: self.files[&inode].fingerprint? })
            })
            .collect()
    }
}
