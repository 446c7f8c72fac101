//! Calls an operation's closure, and obtains what it lacks, until it finishes.
//!
//! An operation **pins** its locks from their grant, or from the start of a load, and revocations wait for pins.
//!
//! - No deadlock: an operation holds no pin while it waits for credit or for a commit, or for a lock except as
//!   `shards/lock_requests.rs` describes.
//! - No starvation: after [`SHORT_REQUEST_COUNT`] requests, each lists every lock that the operation has needed so far, and
//!   is sent under its first ticket before the pins end. From then on the oldest operation loses nothing that it is granted.
//!   An operation also keeps the credit that it has waited for while it obtains its locks again.

use std::pin::pin;
use std::time::Duration;

use logmerge_format::{BlockError, QuotaId};
use logmerge_rpc::messages::{CreditKind, CreditRefusal, LockMode};
use tokio::sync::futures::Notified;
use tokio::sync::oneshot;

use super::access::StateAccess;
use super::attempts::{Blocker, Body};
use super::name_readahead::{NameReadahead, record_name_loads};
use crate::contexts::{OperationContext, OperationId};
use crate::data::LoadedBlocks;
use crate::operations::background::is_in_background;
use crate::operations::loader::Load;
use crate::operations::parallel_attempt::ParallelOutcome;
use crate::reader::ReadRetries;
use crate::shared::Shared;
use crate::state::{Lifecycle, State};
use crate::{BacklogPolicy, ClientError, Operation};

/// The shard ends a stream whose request lists more locks.
pub(crate) const MAX_REQUEST_LOCKS: usize = 4096;

/// After this many rounds of loads, an operation pins its locks and items.
const MAX_UNPINNED_ROUNDS: usize = 8;

/// The first this many requests of an operation omit the shared locks that it holds. Those are mostly of its path, are
/// seldom revoked, and would make every request lock the shard's partitions of the topmost directories.
const SHORT_REQUEST_COUNT: usize = 4;

pub(crate) enum Wait<'a> {
    StateChange(Notified<'a>),
    Grant(oneshot::Receiver<()>),
    Credit(oneshot::Receiver<CreditRefusal>),
    Quota(oneshot::Receiver<QuotaId>),
    /// Without an id if the operation has no context.
    Loads(Option<OperationId>, Vec<Load>),
}

pub(crate) struct Runner<'a> {
    shared: &'a Shared,
    /// Set while the state may hold a context for the operation.
    operation_id: Option<OperationId>,
    read_retries: ReadRetries,
    /// When the first of the operation's latest consecutive loads failed for lack of a replica.
    first_load_failure_time: Option<Duration>,
    blocks: LoadedBlocks,
    name_readahead: NameReadahead<'a>,
    unpinned_round_count: usize,
    /// The operation uses delete credit, and waits for another kind. After a refusal it runs again with `lacks_space`.
    has_optional_growth: bool,
    lacks_space: bool,
    /// The operation passes the [`ReplayGate`](crate::replay::ReplayGate), and also runs while the client is closing.
    is_replay: bool,
}

impl<'a> Runner<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self {
            shared,
            operation_id: None,
            read_retries: ReadRetries::default(),
            first_load_failure_time: None,
            blocks: LoadedBlocks::default(),
            name_readahead: NameReadahead::default(),
            unpinned_round_count: 0,
            has_optional_growth: false,
            lacks_space: false,
            is_replay: false,
        }
    }

    pub fn for_replay(shared: &'a Shared) -> Self {
        let mut runner = Self::new(shared);
        runner.is_replay = true;
        runner
    }

    /// Returns `None` if the operation has finished, with the result of the last call of `body`.
    pub fn attempt_operation(&mut self, body: &mut Body<'_>) -> Result<Option<Wait<'a>>, ClientError> {
        let outcome = match self.operation_id {
            None if self.unpinned_round_count < MAX_UNPINNED_ROUNDS && !self.is_replay => {
                self.shared.attempt_in_parallel(body, &self.blocks, self.unpinned_round_count > 0)
            }
            _ => ParallelOutcome::NeedsContext,
        };
        match outcome {
            ParallelOutcome::Finished => return Ok(None),
            ParallelOutcome::Loads(loads) => return Ok(Some(self.start_unpinned_loads(loads))),
            _ => {}
        }
        self.shared.metrics.exclusive_calls.inc();
        let state = &mut *self.shared.state.lock();
        if !self.is_replay {
            if state.process.lifecycle() != Lifecycle::Running {
                return Err(self.shared.create_closed_error());
            } else if state.process.replay_gate.is_closed() {
                return Ok(Some(Wait::StateChange(self.shared.signals.state_changed.notified())));
            }
        }
        let start_tick = state.advance_tick();
        if let ParallelOutcome::NeedsExclusiveState { has_missed } = outcome {
            let result = {
                let mut operation = self.create_operation(state, None);
                operation.has_missed = has_missed;
                operation.call_body(body)
            };
            match result {
                Ok(()) => {
                    state.evict_cache_entries();
                    return Ok(None);
                }
                Err(Blocker::Misses(misses)) if !misses.needs_context => {
                    return Ok(Some(self.start_unpinned_loads(misses.loads)));
                }
                Err(_) => {}
            }
        }

        let operation_id = *self.operation_id.get_or_insert(start_tick);
        let mut context = state.operations.remove(operation_id).unwrap_or_default();
        context.lacks_space = self.lacks_space;
        let result = self.create_operation(state, Some(&mut context)).call_body(body);
        let wait = match result {
            Ok(()) => {
                self.operation_id = None;
                state.end_credit_reservation(context.reserved_credit);
                None
            }
            Err(blocker) => {
                let pinned_tick = context.pinned_tick.take().unwrap_or(start_tick);
                let wait = self.start_wait(state, operation_id, &mut context, blocker);
                context.pinned_tick = matches!(wait, Some(Wait::Loads(..))).then_some(pinned_tick);
                context.activity_time = state.get_monotonic_time();
                state.operations.insert(operation_id, context);
                Some(wait.unwrap_or_else(|| Wait::StateChange(self.shared.signals.state_changed.notified())))
            }
        };
        state.evict_cache_entries();
        state.answer_revocations();
        Ok(wait)
    }

    fn create_operation<'b>(
        &'b self,
        state: &'b mut State,
        context: Option<&'b mut OperationContext>,
    ) -> Operation<'b> {
        Operation::new(self.shared, StateAccess::Exclusive(state), context, &self.blocks)
    }

    fn start_unpinned_loads(&mut self, loads: Vec<Load>) -> Wait<'a> {
        self.unpinned_round_count += 1;
        Wait::Loads(None, loads)
    }

    /// Requests what the operation lacks. Returns `None` if it can only wait for the state to change.
    fn start_wait(
        &mut self,
        state: &mut State,
        operation_id: OperationId,
        context: &mut OperationContext,
        blocker: Blocker,
    ) -> Option<Wait<'a>> {
        let is_overflowing = context.locks.len() + context.new_locks.len() > MAX_REQUEST_LOCKS;
        if is_overflowing && matches!(&blocker, Blocker::Misses(misses) if misses.needs_locks) {
            // Earlier calls may have needed locks that the operation no longer does.
            context.locks.clear();
        }
        let has_new_locks = !context.new_locks.is_empty();
        context.locks.extend(context.new_locks.drain());
        let misses = match blocker {
            Blocker::Lease | Blocker::SharedState | Blocker::FullTransaction => return None,
            Blocker::Credit { kind, cost, delays_invalidation } => {
                context.reserved_credit = cost;
                // Outstanding item credit would delay a refusal. A grant of data credit leaves space for it.
                if kind == CreditKind::Data {
                    context.reserved_credit[CreditKind::Items as usize] = 0;
                }
                self.has_optional_growth =
                    kind != CreditKind::Deletes && cost[CreditKind::Deletes as usize] > 0;
                if self.has_optional_growth {
                    context.reserved_credit[CreditKind::Deletes as usize] = 0;
                }
                return state
                    .wait_for_credit(kind, cost[kind as usize], delays_invalidation)
                    .map(Wait::Credit);
            }
            Blocker::Quota(id, cost) => {
                let required = cost.iter().find(|(charged_id, _)| *charged_id == id)?.1;
                context.reserved_quota = cost;
                return Some(Wait::Quota(state.wait_for_quota(id, required)));
            }
            Blocker::Misses(misses) => misses,
        };
        if let Some(allocated_count) = misses.exhausted_inode_count {
            state.prefetch_inode_group(allocated_count);
        }
        if !misses.needs_locks && !misses.unpublished_ranges.is_empty() {
            (context.requests.needs_view, context.requests.is_background) = (true, is_in_background());
            let ranges = misses.unpublished_ranges.into_iter().take(MAX_REQUEST_LOCKS);
            let locks = ranges.map(|range| (range, LockMode::Shared)).collect();
            return state.request_locks(Some(operation_id), &context.requests, locks).map(Wait::Grant);
        } else if !misses.needs_locks {
            record_name_loads(state, &misses.loads);
            return (!misses.loads.is_empty()).then_some(Wait::Loads(Some(operation_id), misses.loads));
        }
        // The shard lets requests pass one whose revocation is overdue. New grants would then keep that range
        // dirty, so only an operation that may be older than a recent revocation competes with it.
        if let Some(received_time) = misses.revocation_time
            && (!context.requests.has_ticket()
                || state.get_monotonic_time()
                    > received_time
                        + self.shared.settings().compute_lock_timeouts().revocation_priority_timeout)
        {
            return None;
        }
        context.requests.loss_count += u32::from(!has_new_locks && context.requests.has_ticket());
        context.requests.is_background = is_in_background();
        let mut locks = Vec::from_iter(context.locks.iter().cloned());
        if !context.requests.has_ticket() || locks.len() > MAX_REQUEST_LOCKS {
            locks.retain(|(range, mode)| !state.locks.held().is_held(range, *mode));
            locks.truncate(MAX_REQUEST_LOCKS);
        } else if context.grant_count < SHORT_REQUEST_COUNT
            && misses.revocation_time.is_none()
            && !context.requests.is_starving()
        {
            locks.retain(|(range, mode)| {
                *mode != LockMode::Shared || !state.locks.held().is_held(range, *mode)
            });
        }
        self.name_readahead.start_read(self.shared, state, &locks);
        state.request_locks(Some(operation_id), &context.requests, locks).map(Wait::Grant)
    }

    async fn wait_for_loads(
        &mut self,
        operation_id: Option<OperationId>,
        loads: Vec<Load>,
    ) -> Result<(), ClientError> {
        let mut loads = pin!(self.shared.run_loads(operation_id, loads, &self.blocks));
        loop {
            match tokio::time::timeout(
                self.shared.settings().compute_lock_timeouts().slow_load_timeout,
                &mut loads,
            )
            .await
            {
                Ok(result) => return result,
                Err(_) => self.shared.state.lock().record_slow_load(operation_id),
            }
        }
    }

    pub async fn wait_for(&mut self, wait: Wait<'_>) -> Result<(), ClientError> {
        let mut readahead = std::mem::take(&mut self.name_readahead);
        let result = readahead.run_during(pin!(self.finish_wait(wait))).await;
        self.name_readahead = readahead;
        result
    }

    async fn finish_wait(&mut self, wait: Wait<'_>) -> Result<(), ClientError> {
        match wait {
            Wait::StateChange(changed) => changed.await,
            Wait::Grant(granted) => drop(granted.await),
            Wait::Credit(refusal) => match (refusal.await, self.shared.options.backlog_policy) {
                (Ok(CreditRefusal::NoSpace), _) if self.has_optional_growth && !self.lacks_space => {
                    self.lacks_space = true
                }
                (Ok(CreditRefusal::NoSpace), _) => return Err(ClientError::NoSpace),
                (Ok(CreditRefusal::BacklogFull), BacklogPolicy::Fail) if !self.is_replay => {
                    return Err(ClientError::BacklogFull);
                }
                _ => {}
            },
            Wait::Quota(refusal) => refusal.await.map_or(Ok(()), |id| Err(ClientError::QuotaExceeded(id)))?,
            Wait::Loads(operation_id, loads) => match self.wait_for_loads(operation_id, loads).await {
                Err(ClientError::Read(error)) => {
                    if !self.read_retries.is_stale_view(&error) {
                        // Other clients may reach the stores that this one cannot.
                        let mut state = self.shared.state.lock();
                        state.operations.unpin_operation(operation_id);
                        if matches!(error, BlockError::Unavailable(_) | BlockError::BadSector(_)) {
                            let now = state.get_monotonic_time();
                            state.revocation_delays.record_load_failure(now);
                            if now
                                >= *self.first_load_failure_time.get_or_insert(now)
                                    + self.shared.settings().lease
                            {
                                state.session.blocked_load_time = Some(now);
                            }
                        }
                        state.answer_revocations();
                    }
                    self.read_retries.wait_for_retry(self.shared.transport.environment(), error).await?;
                }
                result => {
                    self.first_load_failure_time = None;
                    result?
                }
            },
        }
        Ok(())
    }
}

impl Drop for Runner<'_> {
    fn drop(&mut self) {
        if let Some(operation_id) = self.operation_id {
            let mut state = self.shared.state.lock();
            if let Some(context) = state.operations.remove(operation_id) {
                state.end_credit_reservation(context.reserved_credit);
            }
            state.answer_revocations();
        }
    }
}
