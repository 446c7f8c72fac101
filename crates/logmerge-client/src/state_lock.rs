//! The lock around the client's state.
//!
//! Operations that need no message share the state: each thread takes a read lock of its own, and then locks the
//! [item shards](crate::items::ShardLocks) that it uses. Everything else has exclusive access, and so sees no operation
//! half applied. A transaction that is frozen under it therefore has exactly the operations that completed before.

use std::ops::{Deref, DerefMut};
use std::sync::PoisonError;

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};

use crate::state::State;

/// Not reentrant, in either mode.
pub(crate) struct StateLock(ShardedLock<State>);

pub(crate) struct StateGuard<'a>(ShardedLockWriteGuard<'a, State>);

impl StateLock {
    pub fn new(mut state: State) -> Self {
        state.items.set_shared(true);
        Self(ShardedLock::new(state))
    }

    pub fn read(&self) -> ShardedLockReadGuard<'_, State> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Stops every operation of the client until the guard is dropped.
    pub fn lock(&self) -> StateGuard<'_> {
        let mut state = self.0.write().unwrap_or_else(PoisonError::into_inner);
        state.items.set_shared(false);
        state.collect_operation_totals();
        StateGuard(state)
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        self.0.items.set_shared(true);
    }
}

impl Deref for StateGuard<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.0
    }
}
