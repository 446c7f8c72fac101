//! Repeats the uncommitted operations after a fence, before any other operation runs. See `journal/replay.md`.
//!
//! From its first uncommitted operation on, a client logs every operation that it completes, those that only read included. A
//! replay runs them again in order, under new locks, and compares each read with the logged one. If all are equal, the replay is
//! **clean**: a client that had been slow instead of fenced would have given the same answers, so programs notice nothing.
//!
//! 1. Only a prefix of the changes is repeated, since any other subset can publish a marker without its data. It ends at the
//!    first change whose reads differ. After a lost file lock it has no change by a user, since any uid may act for the holder.
//! 2. After an answer that differs, every later change may rest on it. The prefix then ends at the first that removes or
//!    overwrites committed data.
//! 3. An answer is compared after the changes that preceded it have been repeated. Comparing it earlier would let another client
//!    change it and miss those changes.
//! 4. A record is repeated only if its transaction is known not to have committed. A fence during the replay resumes it after
//!    its last committed record.
//! 5. A [store through a mapping](mapped_stores) may precede any record before its writeback. So a conflict up to there counts from
//!    the first record on.
//! 6. While the changes are [unseen](unseen_changes), a changed answer has no effect.
//! 7. A change that another client has missed gets [the current time](advanced_times).

mod advanced_times;
mod cached_files;
mod mapped_stores;
mod prediction;
mod repeated_changes;
mod repetition;
mod split_writes;
mod unseen_changes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use logmerge_format::{ClientId, InodeNumber, Key, KeyKind};
use logmerge_rpc::messages::LockMode;

use self::cached_files::CachedFiles;
use self::mapped_stores::MappedStores;
use self::repeated_changes::RepeatedChanges;
use self::repetition::{Conflict, Effects, Repetition, ReplayContext, declare_step};
use self::split_writes::{expire_pins, find_file_write, list_continued_writes};
use self::unseen_changes::{list_written_locks, watch_written_locks};
use crate::items::Items;
use crate::keys::parse_item_key;
use crate::operation_log::{
    DroppedOperation, EarlierAnswers, Fingerprint, Record, RefusalReason, ReplayGate, ReplayReport, Role,
    Step, decode_inode,
};
use crate::operations::runner::Runner;
use crate::shared::Shared;
use crate::state::State;
use crate::{ClientError, Operation, PageState, TransactionHandle, TransactionStatus};

/// A blocked repetition also obtains the locks and items of this many later steps, which saves their round trips.
const PREFETCH_STEP_COUNT: usize = 1024;
/// The task also renews the lease, and yields after this many records.
const YIELD_RECORD_COUNT: usize = 64;
/// The cached files that one operation compares.
const CHECK_BATCH_COUNT: usize = 256;

/// What a record may do once another client can have missed a change.
#[derive(Clone, Copy, PartialEq)]
enum Permission {
    AnyChange,
    NoDestruction,
    NoChange,
}

impl Permission {
    fn allows_effects(self, effects: &Effects) -> bool {
        self == Self::AnyChange || self == Self::NoDestruction && !effects.is_destructive
    }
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
    /// The changes of the next commit, if the last attempt has committed none. A replay can itself cause a fence, as with a commit
    /// that misses its deadline, so it then starts with one change and doubles that.
    commit_batch_count: Option<usize>,
    /// Of the first record of the current attempt.
    start_index: usize,
    context: ReplayContext,
    /// The files that may have modified pages, with their inode items at the fence.
    writable_files: Vec<(InodeNumber, Fingerprint)>,
    /// The answers that may follow an uncommitted store but precede `records`.
    earlier_answers: EarlierAnswers,
    stores: MappedStores,
    cached_files: CachedFiles,
    /// See [`list_continued_writes`].
    continued_writes: BTreeSet<usize>,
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
        if !records.is_empty() || !writable_files.is_empty() {
            let file_steps = cached_files.iter().map(|&(inode, copy)| Step::EndCaching {
                has_start_step: true,
                key: Key::for_inode(inode),
                fingerprint: copy.fingerprint,
            });
            let steps = file_steps.chain(state.take_ended_answers());
            records.extend(steps.map(|step| Record { uid: None, role: Role::Call, steps: vec![step] }));
        }
        let last_transaction = transactions.last().map(|last| last.0.clone());
        state.process.replay_gate = ReplayGate::for_replay(fenced_client_id, last_transaction);
        Self {
            has_changed_answer: false,
            earlier_answers: state.process.earlier_answers.take_answers(),
            stores: MappedStores::default(),
            cached_files: CachedFiles::default(),
            continued_writes: BTreeSet::new(),
            context: ReplayContext::default(),
            records,
            transactions,
            next_index: 0,
            new_transactions: Vec::new(),
            is_unseen: false,
            is_forbidden: false,
            attempt_count: 0,
            commit_batch_count: None,
            start_index: 0,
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
        self.context.record_fence();
        let has_progress = self.records[self.start_index..self.next_index].iter().any(Record::has_writes);
        (self.start_index, self.commit_batch_count) = (self.next_index, (!has_progress).then_some(1));
        self.is_unseen = false;
        self.attempt_count += 1;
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
            .wait_until(|state| state.session.client_id().map(|_| state.advisory.list_lost_lock_uids()))
            .await?;
        if !self.is_forbidden {
            shared.state.lock().process.replay_gate.restart_replay();
            let result = tokio::select! {
                biased;
                result = self.repeat_records(shared, !lost_lock_uids.is_empty()) => result,
                never = expire_pins(shared) => match never {},
            };
            if let Err(error) = result {
                tracing::warn!(%error, index = self.next_index, "replay failed");
            }
            unpin_files(shared, |_| true);
            commit_repeated_changes(shared).await?;
        }
        let is_complete = self.next_index == self.records.len() && !self.is_forbidden;
        let mut unchanged_inodes = BTreeSet::new();
        if is_complete && (self.is_unseen || !self.has_changed_answer) {
            unchanged_inodes = self.lock_writable_files(shared).await.unwrap_or_default();
        }
        if !unchanged_inodes.is_empty() && self.may_enter_critical_section(shared).await? {
            unchanged_inodes.clear();
        }
        self.retain_stores(shared, &unchanged_inodes);
        let modified_files =
            self.list_unwritten_files(shared).into_iter().filter(|file| file.1 == PageState::Modified);
        let modified_inodes = modified_files.map(|file| file.0).collect();

        let report =
            ReplayReport { unchanged_inodes, modified_inodes, lost_lock_uids, ..self.build_report() };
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
        state.advisory.lost_locks = Vec::new();
        state.process.replay_gate = ReplayGate::default();
        state.signals.state_changed.notify_waiters();
        Ok(std::mem::take(&mut self.changes))
    }

    async fn repeat_records(&mut self, shared: &Shared, has_lost_lock: bool) -> Result<(), ClientError> {
        self.cached_files = CachedFiles::new(&self.records, self.next_index);
        self.continued_writes = list_continued_writes(shared, &self.records);
        self.stores = self.find_mapped_stores(shared);
        let writable_inodes = self.writable_files.iter().map(|(inode, _)| *inode);
        let locks = list_written_locks(&self.records, writable_inodes.chain(self.stores.inodes().clone()));
        self.is_unseen = watch_written_locks(shared, locks, self.attempt_count == 0).await?;
        if self.stores.precedes(self.next_index) {
            self.check_answers_after_stores(shared).await?;
            self.predict_conflicts(shared).await?;
        }
        let mut uncommitted_count = 0;
        while let Some(record) = self.records.get(self.next_index) {
            if !record.has_writes() {
                self.check_answers(shared, None).await?;
            } else if has_lost_lock && record.iter_uids().next().is_some()
                || self.repeat_change(shared).await? == Progress::Stop
            {
                break;
            }
            let record = &self.records[self.next_index];
            let is_continued = self.continued_writes.contains(&self.next_index);
            if let Some((inode, _)) = find_file_write(record).filter(|_| !is_continued) {
                unpin_files(shared, |pinned| pinned == inode);
            }
            self.stores.apply_record(record);
            uncommitted_count += usize::from(record.has_writes());
            self.next_index += 1;
            if let Some(count) = self.commit_batch_count.as_mut().filter(|count| uncommitted_count >= **count)
            {
                (*count, uncommitted_count) = (2 * *count, 0);
                commit_repeated_changes(shared).await?;
            } else if self.next_index.is_multiple_of(YIELD_RECORD_COUNT) {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Call it last in the operation that repeats the next record.
    fn pin_continued_write(&self, operation: &mut Operation<'_>) -> Result<(), crate::Blocked> {
        if self.continued_writes.contains(&self.next_index)
            && let Some((inode, _)) = find_file_write(&self.records[self.next_index])
        {
            let state = operation.get_exclusive_state()?;
            let now = state.get_monotonic_time();
            state.process.replay_gate.pin_file(inode, now);
        }
        Ok(())
    }

    fn follow_releases(&mut self, shared: &Shared) {
        let released_ranges = shared.state.lock().process.replay_gate.take_released_ranges();
        for (range, is_readable) in released_ranges {
            self.context.record_release(&range);
            if !is_readable {
                self.cached_files.record_release(&range);
                self.stores.record_release(&range);
            }
        }
    }

    /// Whether another client can have changed an answer after its comparison, and then have missed an earlier store.
    fn may_have_hidden_store(&self, gate: &ReplayGate) -> bool {
        self.stores.precedes(self.next_index)
            && gate.has_restricted_mapped_file()
            && (self.stores.has_unverified_answers() || gate.has_lost_read_access())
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
            match Repetition::repeat_steps(operation, own_steps, &self.context, self.next_index) {
                Ok(effects) if !is_unseen && !permission.allows_effects(&effects) => {
                    Err(Conflict::Destructive)
                }
                Ok(effects) => {
                    if steps.is_none() {
                        self.pin_continued_write(operation)?;
                    }
                    Ok((Effects { is_unseen, ..effects }, operation.get_transaction()))
                }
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

    async fn check_all_answers(&mut self, shared: &Shared, steps: &[Step]) -> Result<(), ClientError> {
        for steps in steps.chunks(CHECK_BATCH_COUNT) {
            self.check_answers(shared, Some(steps)).await?;
        }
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

    async fn repeat_change(&mut self, shared: &Shared) -> Result<Progress, ClientError> {
        let index = self.next_index;
        self.follow_releases(shared);
        self.cached_files.advance_to(index);
        let may_have_hidden_store = self.may_have_hidden_store(&shared.state.read().process.replay_gate);
        let is_verified =
            !self.has_changed_answer && !self.cached_files.has_unverified_files() && !may_have_hidden_store;
        let permission = match self.records[index].role {
            Role::Writeback if self.stores.has_lost_writeback_lock => Permission::NoChange,
            _ if is_verified => Permission::AnyChange,
            _ => Permission::NoDestruction,
        };
        let mut result = self.repeat_steps(shared, None, permission).await?;
        if matches!(result, Err(Conflict::Destructive)) {
            if may_have_hidden_store && !self.has_changed_answer {
                self.check_answers_after_stores(shared).await?;
            }
            let steps = self.cached_files.take_checks(index);
            self.check_all_answers(shared, &steps).await?;
            if !self.has_changed_answer {
                result = self.repeat_steps(shared, None, Permission::AnyChange).await?;
            }
        }
        let record = &self.records[index];
        let transaction = match (result, record.role) {
            (Ok((mut effects, transaction)), _) => {
                self.is_unseen = effects.is_unseen;
                self.cached_files.apply_record(record);
                self.context.apply_effects(&mut effects);
                self.changes.moved_directories.extend(effects.moved_directories);
                self.changes.inodes_with_new_owner.extend(effects.inodes_with_new_owner);
                Some(transaction)
            }
            (Err(_), Role::Internal) => return Ok(Progress::Continue),
            (Err(Conflict::SweptFile(inode)), _) if writes_only_file(record, inode) => {
                return Ok(Progress::Continue);
            }
            (Err(Conflict::ChangedRead(key)), Role::Append) => {
                let inode = parse_item_key(&key).inode;
                self.is_unseen = false;
                self.has_changed_answer |= self.cached_files.is_cached(&Key::for_inode(inode), index);
                self.repeat_append(shared, inode).await?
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

    /// Writes the data of the next record at the end of `inode`. Returns the transaction that has the append, unless it has failed.
    async fn repeat_append(
        &self,
        shared: &Shared,
        inode: InodeNumber,
    ) -> Result<Option<TransactionHandle>, ClientError> {
        let Some(listener) = shared.get_listener() else { return Ok(None) };
        let (mut data, mut charged_ids) = (Vec::new(), Vec::new());
        for step in &self.records[self.next_index].steps {
            match step {
                Step::WriteChunk { contents, .. } => data.extend_from_slice(contents),
                Step::Put(key, value) => charged_ids.extend(
                    decode_inode(key, value).iter().flat_map(|inode| inode.iter_charges()).map(|(id, _)| id),
                ),
                _ => {}
            }
        }
        let data = bytes::Bytes::from(data);
        let append = |operation: &mut Operation<'_>| {
            listener.repeat_append(operation, inode, data.clone())?;
            self.pin_continued_write(operation).ok()?;
            Some(operation.get_transaction())
        };
        // The file can have another owner or project by now.
        shared.state.lock().process.replay_gate.set_charged_ids(Some(charged_ids));
        let result = run_operation(shared, |operation| append(operation).ok_or(())).await;
        shared.state.lock().process.replay_gate.set_charged_ids(None);
        Ok(result?.ok())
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

fn unpin_files(shared: &Shared, is_selected: impl Fn(InodeNumber) -> bool) {
    let mut state = shared.state.lock();
    state.process.replay_gate.unpin_files(|inode, _| is_selected(inode));
    state.answer_revocations();
}

async fn commit_repeated_changes(shared: &Shared) -> Result<(), ClientError> {
    let transaction = shared.state.lock().start_own_commit();
    transaction.wait_for_commit().await.map(drop)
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
