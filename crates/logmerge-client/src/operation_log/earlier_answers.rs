//! The answers that precede the first uncommitted operation, but may follow an uncommitted store through a mapping.
//!
//! A store becomes an operation only at its writeback, so a replay can move it past those answers. They are kept until a **round**
//! of writebacks that started after them has been committed. Each follows this client's own committed changes, so that a replay
//! can compare all of them before its first record.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use logmerge_format::{FixedValue, InodeNumber, Key};
use logmerge_rpc::messages::LockMode;
use rangemap::RangeSet;

use super::log::Record;
use super::steps::{Fingerprint, Scan, Step};
use crate::keys::parse_item_key;

/// Past it, further answers count as changed (I12).
const MAX_ANSWER_COUNT: usize = 1 << 18;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Item,
    Permissions,
}

#[derive(Clone)]
struct Answer<T> {
    value: T,
    /// Of the last round that had started when the answer was added.
    round_number: u64,
}

#[derive(Clone, Default)]
pub(crate) struct EarlierAnswers {
    round_number: u64,
    /// Each with the last round in which it was mapped.
    mapped_inodes: BTreeMap<InodeNumber, u64>,
    items: BTreeMap<(Key, Scope), Answer<Fingerprint>>,
    /// By the inode of their keys.
    scans: BTreeMap<InodeNumber, Vec<Answer<Scan>>>,
    scan_count: usize,
    /// The last round with an answer that is known to have changed, or that cannot be compared.
    changed_round_number: Option<u64>,
}

impl EarlierAnswers {
    /// Whether a store may be uncommitted.
    pub fn is_active(&self) -> bool {
        !self.mapped_inodes.is_empty()
    }

    pub fn is_mapped(&self, inode: InodeNumber) -> bool {
        self.mapped_inodes.contains_key(&inode)
    }

    pub fn add_mapped_inode(&mut self, inode: InodeNumber) {
        self.mapped_inodes.insert(inode, self.round_number);
    }

    pub fn start_round(&mut self) {
        self.round_number += 1;
    }

    /// Call it when the stores that precede the last `start_round` are committed.
    pub fn finish_round(&mut self) {
        let round_number = self.round_number;
        self.mapped_inodes.retain(|_, number| *number == round_number);
        let first_kept = if self.is_active() { round_number } else { round_number + 1 };
        self.items.retain(|_, answer| answer.round_number >= first_kept);
        self.scans.retain(|_, scans| {
            scans.retain(|answer| answer.round_number >= first_kept);
            !scans.is_empty()
        });
        self.scan_count = self.scans.values().map(Vec::len).sum();
        self.changed_round_number.take_if(|number| *number < first_kept);
    }

    /// Moves the answers to a replay. The rounds continue.
    pub fn take_answers(&mut self) -> Self {
        let (round_number, mapped_inodes) = (self.round_number, self.mapped_inodes.clone());
        std::mem::replace(self, Self { round_number, mapped_inodes, ..Self::default() })
    }

    /// Adds the `answers` of a finished replay to the current round. `convert` returns the current fingerprint of an item.
    pub fn restore_answers(&mut self, answers: Self, convert: impl Fn(&Key, Fingerprint) -> Fingerprint) {
        if answers.has_changed_answer() {
            self.add_changed_answer();
        }
        for (key, answer) in answers.items {
            let fingerprint = convert(&key.0, answer.value);
            self.add_item(key, fingerprint);
        }
        answers.scans.into_values().flatten().for_each(|answer| self.add_scan(answer.value));
    }

    /// Whether an answer is known to have changed, or cannot be compared.
    pub fn has_changed_answer(&self) -> bool {
        self.changed_round_number.is_some()
    }

    /// Returns the reads that compare the answers about `keys`.
    pub fn list_steps(&self, keys: &RangeSet<Key>) -> Vec<Step> {
        let items = keys.iter().flat_map(|keys| {
            self.items.range((keys.start.clone(), Scope::Item)..(keys.end.clone(), Scope::Item))
        });
        let items = items.map(|((key, scope), answer)| match scope {
            Scope::Item => Step::Read { key: key.clone(), mode: LockMode::Shared, fingerprint: answer.value },
            Scope::Permissions => {
                Step::ReadPermissions { inode: parse_item_key(key).inode, fingerprint: answer.value }
            }
        });
        let scans =
            self.scans.values().flatten().filter(|answer| keys.overlaps(&answer.value.range.to_std_range()));
        items.chain(scans.map(|answer| Step::Scan(Box::new(answer.value.clone())))).collect()
    }

    /// Adds an answer that cannot be compared.
    pub fn add_changed_answer(&mut self) {
        self.mark_changed(self.round_number);
    }

    fn mark_changed(&mut self, round_number: u64) {
        self.changed_round_number = self.changed_round_number.max(Some(round_number));
    }

    /// `records` are answers and committed changes, which follow those of the previous call.
    pub fn add_records(&mut self, records: impl IntoIterator<Item = Record>) {
        if !self.is_active() {
            return;
        }
        for record in records {
            if !record.has_writes() && self.items.len() + self.scan_count >= MAX_ANSWER_COUNT {
                self.mark_changed(self.round_number);
            } else {
                self.add_record(&record);
            }
        }
    }

    /// Like `add_records`, without a limit.
    pub fn add_record(&mut self, record: &Record) {
        if record.has_writes() {
            self.follow_change(&record.steps);
        } else {
            record.steps.iter().for_each(|step| self.add_answer(step.clone()));
        }
    }

    fn add_answer(&mut self, step: Step) {
        match step {
            Step::Read { key, fingerprint, .. } | Step::EndCaching { key, fingerprint, .. } => {
                self.add_item((key, Scope::Item), fingerprint)
            }
            Step::ReadPermissions { inode, fingerprint } => {
                self.add_item((Key::for_inode(inode), Scope::Permissions), fingerprint)
            }
            Step::Scan(scan) => self.add_scan(*scan),
            _ => {}
        }
    }

    fn add_item(&mut self, key: (Key, Scope), fingerprint: Fingerprint) {
        let previous = self.items.insert(key, Answer { value: fingerprint, round_number: self.round_number });
        if let Some(previous) = previous.filter(|previous| previous.value != fingerprint) {
            self.mark_changed(previous.round_number);
        }
    }

    fn add_scan(&mut self, scan: Scan) {
        let scans = self.scans.entry(parse_item_key(&scan.range.start).inode).or_default();
        let index = scans.iter().position(|answer| answer.value.range == scan.range);
        let (previous, fingerprint) = (index.map(|index| scans.swap_remove(index)), scan.fingerprint);
        scans.push(Answer { value: scan, round_number: self.round_number });
        match previous {
            None => self.scan_count += 1,
            Some(previous) if previous.value.fingerprint != fingerprint => {
                self.mark_changed(previous.round_number)
            }
            Some(_) => {}
        }
    }

    fn follow_change(&mut self, steps: &[Step]) {
        // The value of each item before its next write.
        let mut fingerprints = BTreeMap::new();
        for step in steps {
            let (key, value) = match step {
                Step::Read { key, fingerprint, .. } => {
                    fingerprints.insert(key.clone(), *fingerprint);
                    continue;
                }
                Step::Put(key, value) => (key.clone(), Some(value.clone())),
                Step::Delete(key) => (key.clone(), None),
                Step::TouchDirectory(directory, time) | Step::SetDirectoryMtime(directory, time) => {
                    (Key::for_directory_time(*directory), Some(time.encode()))
                }
                _ => continue,
            };
            let previous = fingerprints.insert(key.clone(), Fingerprint::for_item(&key, value.as_ref()));
            self.follow_write(key, previous, value.as_ref());
        }
    }

    /// `previous` is `None` if the operation has not read the item.
    fn follow_write(&mut self, key: Key, previous: Option<Fingerprint>, value: Option<&Bytes>) {
        let (fingerprint, mut changed_number) = (Fingerprint::for_item(&key, value), None);
        let scans = self.scans.get_mut(&parse_item_key(&key).inode).into_iter().flatten();
        for answer in scans.filter(|answer| answer.value.range.contains(&key)) {
            match previous {
                Some(previous) => answer.value.replace_item(&key, previous, fingerprint),
                None => changed_number = changed_number.max(Some(answer.round_number)),
            }
        }
        if let Some(answer) = self.items.get_mut(&(key.clone(), Scope::Item)) {
            if previous.is_some_and(|previous| previous != answer.value) {
                changed_number = changed_number.max(Some(answer.round_number));
            }
            answer.value = fingerprint;
        }
        if let Entry::Occupied(mut entry) = self.items.entry((key.clone(), Scope::Permissions)) {
            match Fingerprint::for_file_permissions(&key, value) {
                Some(permissions) => entry.get_mut().value = permissions,
                None => _ = entry.remove(),
            }
        }
        self.changed_round_number = self.changed_round_number.max(changed_number);
    }
}
