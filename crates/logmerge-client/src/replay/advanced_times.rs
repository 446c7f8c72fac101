//! The times of the changes from the first that another client has missed.
//!
//! That client may have derived a file from the old state, and tools such as `make` and `tar` find later changes by their times. So a
//! replay gives such a change the current time, as a slow client would, and every later change of a file's mtime too, so that those keep their order.
//! Other changes keep their logged times, as does an mtime that a program has chosen.
//! Comparisons treat a value with advanced times as equal to the logged one.

use std::collections::BTreeMap;

use logmerge_format::{InodeNumber, Key, Timestamp};
use logmerge_runtime::HashMap;

use crate::operation_log::Fingerprint;

#[derive(Default)]
pub(super) struct AdvancedTimes {
    /// The written time for each logged one.
    times: BTreeMap<InodeNumber, BTreeMap<Timestamp, Timestamp>>,
    logged_fingerprints: HashMap<(Key, Fingerprint), Fingerprint>,
    written_fingerprints: HashMap<(Key, Fingerprint), Fingerprint>,
}

impl AdvancedTimes {
    pub fn contains_inode(&self, inode: InodeNumber) -> bool {
        self.times.contains_key(&inode)
    }

    pub fn is_empty(&self) -> bool {
        self.times.is_empty()
    }

    pub fn add_time(&mut self, inode: InodeNumber, logged: Timestamp, written: Timestamp) {
        self.times.entry(inode).or_default().insert(logged, written);
    }

    pub fn find_written_time(&self, inode: InodeNumber, logged: Timestamp) -> Option<Timestamp> {
        self.times.get(&inode)?.get(&logged).copied()
    }

    pub fn add_value(&mut self, key: &Key, logged: Fingerprint, written: Fingerprint) {
        self.logged_fingerprints.insert((key.clone(), written), logged);
        self.written_fingerprints.insert((key.clone(), logged), written);
    }

    /// Returns `None` unless the replay has written that value with advanced times.
    pub fn find_logged_fingerprint(&self, key: &Key, written: Fingerprint) -> Option<Fingerprint> {
        self.logged_fingerprints.get(&(key.clone(), written)).copied()
    }

    pub fn get_written_fingerprint(&self, key: &Key, logged: Fingerprint) -> Fingerprint {
        self.written_fingerprints.get(&(key.clone(), logged)).copied().unwrap_or(logged)
    }

    pub fn append(&mut self, later: Self) {
        later.times.into_iter().for_each(|(inode, times)| self.times.entry(inode).or_default().extend(times));
        self.logged_fingerprints.extend(later.logged_fingerprints);
        self.written_fingerprints.extend(later.written_fingerprints);
    }
}
