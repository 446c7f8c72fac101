//! Runs an operation whose locks are cached, in parallel with others.
//!
//! It also loads items and blocks without a context, so it pins nothing: a revocation may take its locks meanwhile, and
//! eviction its items. The runner then continues with exclusive access, which guarantees progress.

use super::Misses;
use super::access::StateAccess;
use super::attempts::{Blocker, Body};
use crate::Operation;
use crate::data::LoadedBlocks;
use crate::items::ShardLocks;
use crate::operations::loader::Load;
use crate::shared::Shared;
use crate::state::Lifecycle;

/// After this many conflicts in one attempt, the operation takes the state exclusively.
const MAX_CONFLICT_COUNT: usize = 8;

pub(crate) enum ParallelOutcome {
    Finished,
    /// The operation has its locks, and lacks only these.
    Loads(Vec<Load>),
    /// Nothing else is known to be missing, unless `has_missed`.
    NeedsExclusiveState {
        has_missed: bool,
    },
    NeedsContext,
}

impl Shared {
    /// `has_missed` is whether an earlier attempt has returned loads.
    pub fn attempt_in_parallel(
        &self,
        body: &mut Body<'_>,
        blocks: &LoadedBlocks,
        mut has_missed: bool,
    ) -> ParallelOutcome {
        let state = self.state.read();
        if state.process.lifecycle() != Lifecycle::Running || state.process.replay_gate.is_closed() {
            return ParallelOutcome::NeedsContext;
        }
        let mut access = StateAccess::Shared(&state, ShardLocks::new(&state.items));
        let (mut conflict_count, mut has_grown_cache) = (0, has_missed);
        let outcome = loop {
            let mut operation = Operation::new(self, access, None, blocks);
            operation.has_missed = has_missed;
            let result = operation.call_body(body);
            has_grown_cache |= operation.has_grown_cache;
            access = operation.state;
            match result {
                Ok(()) => break ParallelOutcome::Finished,
                Err(Blocker::Misses(Misses { needs_context: true, .. })) => {
                    break ParallelOutcome::NeedsContext;
                }
                Err(Blocker::Misses(misses))
                    if misses.has_conflict && conflict_count < MAX_CONFLICT_COUNT =>
                {
                    conflict_count += 1
                }
                Err(Blocker::Misses(misses)) if misses.has_conflict || misses.needs_exclusive_state => {
                    break ParallelOutcome::NeedsExclusiveState { has_missed: misses.needs_loads };
                }
                Err(Blocker::SharedState) => {
                    break ParallelOutcome::NeedsExclusiveState { has_missed: false };
                }
                // The next call includes the declared reads.
                Err(Blocker::Misses(_)) if !has_missed => has_missed = true,
                Err(Blocker::Misses(misses)) => break ParallelOutcome::Loads(misses.loads),
                Err(_) => break ParallelOutcome::NeedsContext,
            }
            if let StateAccess::Shared(_, locks) = &mut access {
                locks.resolve_conflict();
            }
        };
        drop(access);
        if has_grown_cache && matches!(outcome, ParallelOutcome::Finished) {
            let needs_tick = state.items.take_tick_request();
            drop(state);
            self.state.evict_committed_items();
            if needs_tick {
                self.state.lock().advance_tick();
            }
        }
        outcome
    }
}
