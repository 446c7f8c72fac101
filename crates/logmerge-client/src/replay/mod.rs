//! Repeats the uncommitted operations after a fence, before any other operation runs. See `journal/replay.md`.
//!
//! From its first uncommitted operation on, a client logs every operation that it completes, those that only read included. A
//! replay runs them again in order, under new locks, and compares each read with the logged one. If all are equal, the replay is
//! **clean**: a client that had been slow instead of fenced would have given the same answers, so programs notice nothing.
//!
//! 1. Only a prefix of the changes is repeated, since any other subset can publish a marker without its data. It ends at the
//!    first change whose reads differ, or whose uid has lost a file lock.
//! 2. After an answer that differs, every later change may rest on it. The prefix then ends at the first that removes or
//!    overwrites committed data.
//! 3. An answer is compared after the changes that preceded it have been repeated. Comparing it earlier would let another client
//!    change it and miss those changes.
//! 4. A record is repeated only if its transaction is known not to have committed. A fence during the replay resumes it after
//!    its last committed record.
//! 5. A store through a mapping may precede any of the [earlier answers](crate::operation_log::EarlierAnswers). So the replay first
//!    locks the mapped files and compares those answers.
//! 6. While the changes are [unseen](unseen_changes), a changed answer has no effect.

mod cached_files;
mod repeated_changes;
mod repetition;
mod unseen_changes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use logmerge_format::{ClientId, InodeNumber, Key, KeyKind};
use logmerge_rpc::messages::LockMode;

use self::cached_files::CachedFiles;
use self::repeated_changes::RepeatedChanges;
use self::repetition::{Conflict, Effects, Repetition, ReplayContext, declare_step};
use self::unseen_changes::{are_changes_unseen, list_written_locks};
use crate::items::Items;
use crate::keys::parse_item_key;
use crate::operation_log::{
    DroppedOperation, Fingerprint, Record, RefusalReason, ReplayGate, ReplayReport, Role, Step,
};
use crate::operations::runner::Runner;
use crate::shared::Shared;
use crate::state::State;
use crate::{ClientError, Operation, TransactionHandle, TransactionStatus};

/// A blocked repetition also obtains the locks and items of this many later steps, which saves their round trips.
const PREFETCH_STEP_COUNT: usize = 1024;
/// The task also renews the lease, and yields after this many records.
const YIELD_RECORD_COUNT: usize = 64;
/// The cached files that one operation compares.
const CHECK_BATCH_COUNT: usize = 256;

/// A replay can itself cause a fence, as with a commit that misses its deadline. After this many it drops its operations.
const MAX_ATTEMPT_COUNT: u32 = 8;

/// What a record may do.
#[derive(Clone, Copy, PartialEq)]
enum Permission {
    AnyChange,
    NoDestruction,
}

#[derive(PartialEq)]
enum Progress {
    Continue,
    Stop,
}

/// Dropping it marks the transactions that it has not committed as lost.
pub(crate) struct Replay {
    records: Vec<Record>,
    /// The fenced transactions, each with the index after its last change.
    transactions: Vec<(TransactionHandle, usize)>,
    /// The records before it have been repeated or skipped.
    next_index: usize,
    /// The transactions of the current client id, each with the index of its first record.
    new_transactions: Vec<(TransactionHandle, usize)>,
    has_changed_answer: bool,
    /// No other client can have missed a change before `next_index`, or had been granted a later one's lock by the last change.
    is_unseen: bool,
    is_forbidden: bool,
    /// The fences during the replay.
    attempt_count: u32,
    context: ReplayContext,
    /// The files that may have modified pages, with their inode items at the fence.
    writable_files: Vec<(InodeNumber, Fingerprint)>,
    /// The files whose stores may be uncommitted, and the answers that may follow those stores but precede `records`.
    mapped_inodes: BTreeSet<InodeNumber>,
    earlier_steps: Vec<Step>,
    changes: RepeatedChanges,
}

impl Drop for Replay {
    fn drop(&mut self) {
        self.transactions.iter().for_each(|(transaction, _)| transaction.set_outcome(None));
    }
}

impl Replay {
    /// Takes the logs of the fenced `items`, and closes the gate.
    pub fn new(state: &mut State, fenced_client_id: Option<ClientId>, items: &Items) -> Self {
        let (mut records, mut transactions) = (Vec::new(), Vec::new());
        for transaction in items.list_batches() {
            let (mut logged, start_index) = (transaction.log.take_records(), records.len());
            if transaction.handle.get_status() != TransactionStatus::Pending {
                state.process.earlier_answers.add_records(logged);
                continue;
            }
            if start_index == 0 {
                let answer_count = logged.iter().take_while(|record| !record.has_writes()).count();
                state.process.earlier_answers.add_records(logged.drain(..answer_count));
            }
            records.extend(logged);
            match records[start_index..].iter().rposition(Record::has_writes) {
                Some(index) => transactions.push((transaction.handle.clone(), start_index + index + 1)),
                None if transaction.follows_records && !transactions.is_empty() => {
                    transactions.push((transaction.handle.clone(), transactions[transactions.len() - 1].1))
                }
                None => transaction.handle.set_outcome(Some(state.process.last_commit_sequence())),
            }
        }
        let cached_files = state.process.open_inodes.take_copies();
        let writable_files = Vec::from_iter(
            cached_files
                .iter()
                .filter(|(_, copy)| copy.mode == LockMode::Exclusive)
                .map(|(inode, copy)| (*inode, copy.fingerprint)),
        );
        let (mut mapped_inodes, mut earlier_steps) = (BTreeSet::new(), Some(Vec::new()));
        if !records.is_empty() || !writable_files.is_empty() {
            mapped_inodes.extend(state.process.earlier_answers.iter_mapped_inodes());
            earlier_steps = state.process.earlier_answers.take_steps();
            let file_steps = cached_files.iter().map(|&(inode, copy)| Step::EndCaching {
                has_start_step: true,
                key: Key::for_inode(inode),
                fingerprint: copy.fingerprint,
            });
            let steps = file_steps.chain(state.take_ended_answers());
            records.extend(steps.map(|step| Record { uid: None, role: Role::Call, steps: vec![step] }));
        }
        let last_transaction = transactions.last().map(|last| last.0.clone());
        state.process.replay_gate =
            ReplayGate::for_replay(fenced_client_id, last_transaction, mapped_inodes.clone());
        Self {
            has_changed_answer: earlier_steps.is_none()
                || records.iter().any(|record| record.steps.contains(&Step::UnknownCachedAnswer)),
            mapped_inodes,
            earlier_steps: earlier_steps.unwrap_or_default(),
            context: ReplayContext::default(),
            records,
            transactions,
            next_index: 0,
            new_transactions: Vec::new(),
            is_unseen: false,
            is_forbidden: false,
            attempt_count: 0,
            writable_files,
            changes: RepeatedChanges::default(),
        }
    }

    /// Goes back to the first record that a fence during the replay has discarded again.
    pub fn rewind(&mut self, items: &Items) {
        items.mark_transactions_lost();
        let is_committed = |transaction: &TransactionHandle| {
            matches!(transaction.get_status(), TransactionStatus::Committed(_))
        };
        let first_lost = self.new_transactions.drain(..).find(|(transaction, _)| !is_committed(transaction));
        self.next_index = first_lost.map_or(self.next_index, |(_, index)| index);
        self.context.forget_directory_times();
        // The fence has ended the locks of the mapped files.
        self.has_changed_answer |= self.next_index > 0 && !self.mapped_inodes.is_empty();
        self.is_unseen = false;
        self.attempt_count += 1;
        self.is_forbidden |= self.attempt_count >= MAX_ATTEMPT_COUNT;
    }

    /// Makes the replay drop the remaining operations: an operator has evicted the client, or they may have committed.
    pub fn forbid(&mut self) {
        self.is_forbidden = true;
    }

    pub fn has_changes(&self) -> bool {
        !self.transactions.is_empty()
    }

    /// Runs until the operations are committed or dropped, reports that to the listener, and opens the gate. A fence may cancel it.
    /// Returns what the other clients have yet to be told.
    pub async fn run(&mut self, shared: &Arc<Shared>) -> Result<RepeatedChanges, ClientError> {
        let lost_lock_uids = shared
            .wait_until(|state| state.session.client_id().map(|_| state.process.lost_lock_uids.clone()))
            .await?;
        if !self.is_forbidden {
            if let Err(error) = self.repeat_records(shared, &lost_lock_uids).await {
                tracing::warn!(%error, index = self.next_index, "replay failed");
            }
            let transaction = shared.state.lock().start_own_commit();
            transaction.wait_for_commit().await?;
        }
        let is_complete = self.next_index == self.records.len() && !self.is_forbidden;
        let mut unchanged_inodes = BTreeSet::new();
        if is_complete && (self.is_unseen || !self.has_changed_answer) {
            unchanged_inodes = self.lock_writable_files(shared).await.unwrap_or_default();
            let gate = &shared.state.lock().process.replay_gate;
            let are_stores_unseen = self.is_unseen && !gate.has_released_write(self.records.len());
            if !are_stores_unseen && (self.has_changed_answer || gate.may_have_hidden_store()) {
                unchanged_inodes.clear();
            }
        }

        let report = ReplayReport { unchanged_inodes, lost_lock_uids, ..self.build_report() };
        let sequence = shared.state.lock().process.last_commit_sequence();
        for (transaction, end_index) in self.transactions.drain(..) {
            transaction.set_outcome((end_index <= self.next_index).then_some(sequence));
        }
        shared.metrics.record_replay(&report);
        let ReplayReport { is_clean, replayed_count, .. } = report;
        tracing::warn!(
            is_clean,
            replayed_count,
            dropped_count = report.dropped_operations.len(),
            "replay finished"
        );
        if let Some(listener) = shared.get_listener() {
            listener.handle_replay(&report);
        }
        let mut state = shared.state.lock();
        state.process.lost_lock_uids.clear();
        state.process.replay_gate = ReplayGate::default();
        state.signals.state_changed.notify_waiters();
        Ok(std::mem::take(&mut self.changes))
    }

    async fn repeat_records(
        &mut self,
        shared: &Shared,
        lost_lock_uids: &BTreeSet<u32>,
    ) -> Result<(), ClientError> {
        if self.attempt_count == 0 {
            let writable_inodes = self.writable_files.iter().map(|(inode, _)| *inode);
            let locks = list_written_locks(&self.records, writable_inodes.chain(self.mapped_inodes.clone()));
            self.is_unseen = are_changes_unseen(shared, locks).await?;
        }
        if self.next_index == 0 && !self.mapped_inodes.is_empty() {
            self.check_earlier_answers(shared).await?;
        }
        let mut cached_files = CachedFiles::new(&self.records, self.next_index);
        while let Some(record) = self.records.get(self.next_index) {
            if !record.has_writes() {
                self.check_answers(shared, None).await?;
            } else if record.iter_uids().any(|uid| lost_lock_uids.contains(&uid))
                || self.repeat_change(shared, &mut cached_files).await? == Progress::Stop
            {
                break;
            }
            self.next_index += 1;
            if self.next_index.is_multiple_of(YIELD_RECORD_COUNT) {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    async fn check_earlier_answers(&mut self, shared: &Shared) -> Result<(), ClientError> {
        let lock_files = |operation: &mut Operation<'_>| {
            let keys = self.mapped_inodes.iter().map(|inode| Key::for_inode(*inode));
            keys.map(|key| operation.lock_key(&key, LockMode::Exclusive)).fold(Ok(()), Result::and)
        };
        run_operation(shared, lock_files).await??;
        for steps in self.earlier_steps.chunks(CHECK_BATCH_COUNT) {
            self.has_changed_answer =
                self.has_changed_answer || self.has_changed_read(shared, Some(steps)).await?;
        }
        Ok(())
    }

    /// Runs `steps`, which are those of the next record by default, as one operation.
    async fn repeat_steps(
        &self,
        shared: &Shared,
        steps: Option<&[Step]>,
        permission: Permission,
    ) -> Result<Result<(Effects, TransactionHandle), Conflict>, ClientError> {
        let remaining_records = &self.records[self.next_index..];
        run_operation(shared, |operation| {
            let own_steps = steps.unwrap_or_else(|| &remaining_records[0].steps);
            let is_unseen =
                self.is_unseen && !operation.state.process.replay_gate.has_released_write(self.next_index);
            match Repetition::repeat_steps(operation, own_steps, &self.context) {
                Ok(effects)
                    if effects.is_destructive && permission == Permission::NoDestruction && !is_unseen =>
                {
                    Err(Conflict::Destructive)
                }
                Ok(effects) => Ok((Effects { is_unseen, ..effects }, operation.get_transaction())),
                Err(Conflict::Blocked) => {
                    let needed_records = remaining_records
                        .iter()
                        .take(PREFETCH_STEP_COUNT)
                        .filter(|record| !self.has_changed_answer || record.has_writes());
                    let later_steps =
                        steps.into_iter().flatten().chain(needed_records.flat_map(|record| &record.steps));
                    later_steps.take(PREFETCH_STEP_COUNT).for_each(|step| declare_step(operation, step));
                    Err(Conflict::Blocked)
                }
                Err(conflict) => Err(conflict),
            }
        })
        .await
    }

    async fn check_answers(&mut self, shared: &Shared, steps: Option<&[Step]>) -> Result<(), ClientError> {
        self.has_changed_answer = self.has_changed_answer || self.has_changed_read(shared, steps).await?;
        Ok(())
    }

    /// `steps` is as in [`Self::repeat_steps`].
    async fn has_changed_read(&self, shared: &Shared, steps: Option<&[Step]>) -> Result<bool, ClientError> {
        match self.repeat_steps(shared, steps, Permission::AnyChange).await? {
            Ok(_) => Ok(false),
            // The other steps have yet to be compared.
            Err(Conflict::SweptFile(_)) => {
                for step in steps.unwrap_or_else(|| &self.records[self.next_index].steps) {
                    let step = Some(std::slice::from_ref(step));
                    let result = self.repeat_steps(shared, step, Permission::AnyChange).await?;
                    if matches!(result, Err(Conflict::ChangedRead(_))) {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
            Err(conflict) => {
                tracing::warn!(?conflict, "another client has changed an answer from before the fence");
                Ok(true)
            }
        }
    }

    async fn repeat_change(
        &mut self,
        shared: &Shared,
        cached_files: &mut CachedFiles,
    ) -> Result<Progress, ClientError> {
        let index = self.next_index;
        let released_ranges = {
            let gate = &mut shared.state.lock().process.replay_gate;
            self.has_changed_answer |= gate.may_have_hidden_store();
            gate.take_released_ranges()
        };
        released_ranges.iter().for_each(|range| cached_files.record_release(range));
        cached_files.advance_to(index);
        let is_verified = !self.has_changed_answer && !cached_files.has_unverified_files();
        let permission = if is_verified { Permission::AnyChange } else { Permission::NoDestruction };
        let mut result = self.repeat_steps(shared, None, permission).await?;
        if matches!(result, Err(Conflict::Destructive)) {
            for steps in cached_files.take_checks(index).chunks(CHECK_BATCH_COUNT) {
                self.check_answers(shared, Some(steps)).await?;
            }
            if !self.has_changed_answer {
                result = self.repeat_steps(shared, None, Permission::AnyChange).await?;
            }
        }
        let record = &self.records[index];
        let transaction = match (result, record.role) {
            (Ok((mut effects, transaction)), _) => {
                self.is_unseen = effects.is_unseen;
                cached_files.apply_record(record);
                self.context.apply_effects(&mut effects);
                self.changes.moved_directories.extend(effects.moved_directories);
                self.changes.inodes_with_new_owner.extend(effects.inodes_with_new_owner);
                Some(transaction)
            }
            (Err(_), Role::Internal) => return Ok(Progress::Continue),
            (Err(Conflict::SweptFile(inode)), _) if writes_only_file(record, inode) => {
                return Ok(Progress::Continue);
            }
            (Err(Conflict::ChangedRead(Some(key))), Role::Append) => {
                let inode = parse_item_key(&key).inode;
                self.is_unseen = false;
                self.has_changed_answer |= cached_files.is_cached(&Key::for_inode(inode), index);
                repeat_append(shared, record, inode).await?
            }
            (Err(conflict), _) => {
                tracing::warn!(?conflict, "an operation from before the fence cannot be repeated");
                None
            }
        };
        let Some(transaction) = transaction else { return Ok(Progress::Stop) };
        if self.new_transactions.last().is_none_or(|last| last.0 != transaction) {
            self.new_transactions.push((transaction, index));
        }
        Ok(Progress::Continue)
    }

    /// Returns the files that may have modified pages and are unchanged. From then on their locks are kept until those pages
    /// have been written back.
    async fn lock_writable_files(&self, shared: &Shared) -> Result<BTreeSet<InodeNumber>, ClientError> {
        let lock_files = |operation: &mut Operation<'_>| {
            let (mut unchanged_inodes, mut result) = (BTreeSet::new(), Ok(()));
            for &(inode, expected) in &self.writable_files {
                let key = Key::for_inode(inode);
                if !operation.state.process.invalidations.contains(inode) {
                    continue;
                }
                match operation.get(&key, LockMode::Exclusive) {
                    Ok(value) if Fingerprint::for_item(&key, value.as_ref()) == expected => {
                        _ = unchanged_inodes.insert(inode)
                    }
                    other => result = result.and(other.map(drop)),
                }
            }
            result?;
            operation.get_exclusive_state()?.process.replay_gate.start_finishing();
            Ok::<_, ClientError>(unchanged_inodes)
        };
        run_operation(shared, lock_files).await?
    }

    fn build_report(&self) -> ReplayReport {
        let (repeated, remaining) = self.records.split_at(self.next_index);
        let is_call = |record: &&Record| record.has_writes() && record.role != Role::Internal;
        let dropped_operations =
            Vec::from_iter(remaining.iter().filter(is_call).map(|record| DroppedOperation {
                uid: record.uid,
                keys: record.steps.iter().filter_map(Step::get_written_key).collect(),
            }));
        let replayed_count = repeated.iter().filter(is_call).count();
        let is_clean = dropped_operations.is_empty()
            && (replayed_count == 0 || remaining.is_empty() && (self.is_unseen || !self.has_changed_answer));
        let mut refused_uids = BTreeMap::new();
        if !is_clean {
            let changers = repeated.iter().filter(is_call).flat_map(Record::iter_uids);
            refused_uids.extend(changers.map(|uid| (uid, RefusalReason::ChangedAnswer)));
            let losers = remaining.iter().filter(is_call).flat_map(Record::iter_uids);
            refused_uids.extend(losers.map(|uid| (uid, RefusalReason::DroppedOperation)));
        }
        ReplayReport { is_clean, replayed_count, refused_uids, dropped_operations, ..ReplayReport::default() }
    }
}

fn writes_only_file(record: &Record, inode: InodeNumber) -> bool {
    let mut keys = record.steps.iter().filter_map(Step::get_written_key);
    keys.all(|key| {
        key.kind() != Some(KeyKind::DirectoryEntry)
            && (parse_item_key(&key).inode == inode || key == Key::for_orphan(inode))
    })
}

/// Returns the transaction that has the append, unless it has failed.
async fn repeat_append(
    shared: &Shared,
    record: &Record,
    inode: InodeNumber,
) -> Result<Option<TransactionHandle>, ClientError> {
    let Some(listener) = shared.get_listener() else { return Ok(None) };
    let parts = record.steps.iter().filter_map(|step| match step {
        Step::WriteChunk { contents, .. } => Some(&contents[..]),
        _ => None,
    });
    let data = bytes::Bytes::from(Vec::from_iter(parts).concat());
    let append = |operation: &mut Operation<'_>| {
        listener.repeat_append(operation, inode, data.clone()).map(|()| operation.get_transaction()).ok_or(())
    };
    Ok(run_operation(shared, append).await?.ok())
}

/// Like [`Client::run`](crate::Client::run), past the gate. It waits for admission.
async fn run_operation<T, E>(
    shared: &Shared,
    mut body: impl FnMut(&mut Operation<'_>) -> Result<T, E>,
) -> Result<Result<T, E>, ClientError> {
    let mut runner = Runner::for_replay(shared);
    loop {
        let wait = {
            let mut result = None;
            match runner.attempt_operation(&mut |operation| result.insert(body(operation)).is_ok())? {
                Some(wait) => wait,
                None => return Ok(result.expect("a finished operation has called its body")),
            }
        };
        runner.wait_for(wait).await?;
    }
}
