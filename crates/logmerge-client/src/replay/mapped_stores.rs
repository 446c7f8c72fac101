//! The stores through mappings that are uncommitted at a fence.
//!
//! A store is logged only at its writeback, or not at all, so it may precede any earlier record and any of the
//! [earlier answers](EarlierAnswers). That has two effects:
//!
//! - Those answers must hold while the mapped files are locked. Another client could otherwise change one and miss the store.
//! - An earlier record may rest on the store, as the removal of an input rests on the output. So before it changes anything, the replay
//!   [predicts](super::prediction) whether it will reach the last writeback.
//!
//! A store may also precede an unlock, or have been made under a lock of any uid. See [`Replay::find_mapped_stores`] and
//! [`Replay::may_enter_critical_section`].

use std::collections::BTreeSet;

use logmerge_format::{InodeNumber, Key, KeyRange};
use logmerge_rpc::messages::{AdvisoryAction, AdvisoryLock, LockMode};
use rangemap::RangeSet;

use super::prediction::list_preconditions;
use super::{CHECK_BATCH_COUNT, Replay, run_operation};
use crate::keys::parse_item_key;
use crate::operation_log::{EarlierAnswers, Fingerprint, Record, ReplayGate, Role, Step};
use crate::shared::Shared;
use crate::{ClientError, Operation, PageState};

/// With more lost file locks, one counts as held by another client.
const MAX_TESTED_LOCK_COUNT: usize = 64;

/// For one attempt of a replay.
#[derive(Default)]
pub(super) struct MappedStores {
    inodes: BTreeSet<InodeNumber>,
    /// The records before it may follow a store. It exceeds their count if pages have yet to be written back.
    end_index: usize,
    /// The earlier answers and those of the repeated records, at the replay's position.
    pub answers: EarlierAnswers,
    /// The keys that have been unlocked since their answers were compared.
    unverified_keys: RangeSet<Key>,
    /// Another client has used a file lock whose release or test may follow a store. The stores are then kept only while they are unseen.
    pub has_lost_writeback_lock: bool,
}

impl MappedStores {
    /// Whether a store may precede the record at `index`, and has not been written before it.
    pub fn precedes(&self, index: usize) -> bool {
        index < self.end_index
    }

    pub fn inodes(&self) -> &BTreeSet<InodeNumber> {
        &self.inodes
    }

    /// Call it for each record that has been repeated.
    pub fn apply_record(&mut self, record: &Record) {
        if !self.inodes.is_empty() {
            self.answers.add_record(record);
        }
    }

    pub fn record_release(&mut self, range: &KeyRange) {
        if !self.inodes.is_empty() && !range.is_empty() {
            self.unverified_keys.insert(range.to_std_range());
        }
    }

    pub fn has_unverified_answers(&self) -> bool {
        !self.unverified_keys.is_empty()
    }
}

impl Replay {
    /// The writable files whose pages may hold stores from before the fence.
    pub(super) fn list_unwritten_files(&self, shared: &Shared) -> Vec<(InodeNumber, PageState)> {
        let mut inodes = Vec::from_iter(self.writable_files.iter().map(|(inode, _)| *inode));
        let state = shared.state.read();
        inodes.retain(|inode| state.process.invalidations.contains(*inode));
        drop(state);
        let cache = shared.get_page_cache();
        let get_state =
            |inode| cache.as_ref().map_or(PageState::Modifiable, |cache| cache.get_page_state(inode));
        let files = inodes.into_iter().map(|inode| (inode, get_state(inode)));
        files.filter(|(_, state)| *state != PageState::Clean).collect()
    }

    pub(super) fn find_mapped_stores(&self, shared: &Shared) -> MappedStores {
        let mut stores = MappedStores::default();
        for (index, record) in self.records.iter().enumerate().skip(self.next_index) {
            if record.role == Role::Writeback {
                let keys = record.steps.iter().filter_map(Step::get_written_key);
                stores.inodes.extend(keys.take(1).map(|key| parse_item_key(&key).inode));
                stores.end_index = index + 1;
            }
        }
        for (inode, _) in self.list_unwritten_files(shared) {
            if self.earlier_answers.is_mapped(inode) {
                stores.inodes.insert(inode);
                stores.end_index = self.records.len() + 1;
            }
        }
        if !stores.inodes.is_empty() {
            stores.answers = self.earlier_answers.clone();
            self.records[..self.next_index].iter().for_each(|record| stores.apply_record(record));
            stores.record_release(&KeyRange::for_all_keys());
            stores.has_lost_writeback_lock =
                shared.state.read().advisory.lost_locks.iter().any(AdvisoryLock::is_writeback_lock);
            if stores.has_lost_writeback_lock {
                stores.answers.add_changed_answer();
            }
        }
        stores
    }

    /// Locks the mapped files, and compares the answers that have been unlocked since their last comparison.
    pub(super) async fn check_answers_after_stores(&mut self, shared: &Shared) -> Result<(), ClientError> {
        let lock_files = |operation: &mut Operation<'_>| {
            let keys = self.stores.inodes.iter().map(|inode| Key::for_inode(*inode));
            keys.map(|key| operation.lock_key(&key, LockMode::Exclusive)).fold(Ok(()), Result::and)?;
            operation
                .get_exclusive_state()?
                .process
                .replay_gate
                .watch_mapped_files(self.stores.inodes.clone());
            Ok::<_, ClientError>(())
        };
        run_operation(shared, lock_files).await??;
        self.follow_releases(shared);
        let steps = self.stores.answers.list_steps(&std::mem::take(&mut self.stores.unverified_keys));
        self.has_changed_answer |= self.stores.answers.has_changed_answer();
        self.check_all_answers(shared, &steps).await
    }

    /// Makes a conflict before the last writeback count from the next record on.
    pub(super) async fn predict_conflicts(&mut self, shared: &Shared) -> Result<(), ClientError> {
        let end_index = self.stores.end_index.min(self.records.len());
        let preconditions = list_preconditions(&self.records[self.next_index..end_index]);
        for steps in preconditions.change_steps.chunks(CHECK_BATCH_COUNT) {
            if self.has_changed_read(shared, Some(steps)).await? {
                (self.has_changed_answer, self.is_unseen) = (true, false);
                return Ok(());
            }
        }
        self.check_all_answers(shared, &preconditions.answer_steps).await?;
        for (directory, time) in preconditions.directory_times {
            let is_latest =
                |operation: &mut Operation<'_>| self.context.is_latest_time(operation, directory, time);
            self.has_changed_answer = self.has_changed_answer || !run_operation(shared, is_latest).await??;
        }
        Ok(())
    }

    /// Whether another client holds one of the lost file locks, and may have read a file whose pages have yet to be written back. Call
    /// it after `lock_writable_files`, so that any later holder finds those stores.
    pub(super) async fn may_enter_critical_section(&mut self, shared: &Shared) -> Result<bool, ClientError> {
        let (lost_locks, are_stores_unseen) = {
            let state = shared.state.read();
            (state.advisory.lost_locks.clone(), self.are_stores_unseen(&state.process.replay_gate))
        };
        if lost_locks.is_empty() || !self.stores.precedes(self.records.len()) {
            return Ok(false);
        }
        // The replay of a further fence does not know these locks.
        self.stores.answers.add_changed_answer();
        if are_stores_unseen || lost_locks.len() > MAX_TESTED_LOCK_COUNT {
            return Ok(!are_stores_unseen);
        }
        let tests = lost_locks
            .into_iter()
            .map(|lock| shared.apply_advisory_action(AdvisoryAction::Test, lock, false));
        Ok(futures::future::try_join_all(tests).await?.iter().any(Option::is_some))
    }

    fn are_stores_unseen(&self, gate: &ReplayGate) -> bool {
        self.is_unseen && !gate.has_released_write(self.records.len())
    }

    /// Returns the files that may have modified pages and are unchanged. From then on their locks are kept until those pages
    /// have been written back.
    pub(super) async fn lock_writable_files(
        &mut self,
        shared: &Shared,
    ) -> Result<BTreeSet<InodeNumber>, ClientError> {
        loop {
            let lock_files = |operation: &mut Operation<'_>| {
                let (mut unchanged_inodes, mut result) = (BTreeSet::new(), Ok(()));
                for &(inode, expected) in &self.writable_files {
                    let key = Key::for_inode(inode);
                    if !operation.state.process.invalidations.contains(inode) {
                        continue;
                    }
                    let expected = self.context.times.get_written_fingerprint(&key, expected);
                    match operation.get(&key, LockMode::Exclusive) {
                        Ok(value) if Fingerprint::for_item(&key, value.as_ref()) == expected => {
                            _ = unchanged_inodes.insert(inode)
                        }
                        other => result = result.and(other.map(drop)),
                    }
                }
                result?;
                let gate = &mut operation.get_exclusive_state()?.process.replay_gate;
                let are_stores_unseen = self.are_stores_unseen(gate);
                if !are_stores_unseen && self.has_changed_answer {
                    unchanged_inodes.clear();
                } else if !are_stores_unseen && self.may_have_hidden_store(gate) {
                    return Ok(None);
                }
                gate.start_finishing();
                Ok::<_, ClientError>(Some(unchanged_inodes))
            };
            // No comparison may follow `start_finishing`, since two replays could then wait for each other.
            match run_operation(shared, lock_files).await?? {
                Some(unchanged_inodes) => return Ok(unchanged_inodes),
                None => self.check_answers_after_stores(shared).await?,
            }
        }
    }

    /// Lets the stores of `inodes`, which have yet to be written back, outlast a further fence too.
    pub(super) fn retain_stores(&mut self, shared: &Shared, inodes: &BTreeSet<InodeNumber>) {
        let (process, times) = (&mut shared.state.lock().process, &self.context.times);
        for &(inode, logged) in self.writable_files.iter().filter(|(inode, _)| inodes.contains(inode)) {
            if process.invalidations.contains(inode) {
                let fingerprint = times.get_written_fingerprint(&Key::for_inode(inode), logged);
                process.open_inodes.restore_copy(inode, fingerprint);
            }
        }
        let mapped_inodes = Vec::from_iter(self.stores.inodes.intersection(inodes).copied());
        if !mapped_inodes.is_empty() {
            mapped_inodes.into_iter().for_each(|inode| process.earlier_answers.add_mapped_inode(inode));
            let answers = std::mem::take(&mut self.stores.answers);
            process
                .earlier_answers
                .restore_answers(answers, |key, logged| times.get_written_fingerprint(key, logged));
        }
    }
}
