//! The lock around the client's state.
//!
//! Operations that need no message share the state: each thread takes a read lock of its own, and then locks the
//! [item shards](crate::items::ShardLocks) that it uses. Everything else has exclusive access, and so sees no operation
//! half applied. A transaction that is frozen under it therefore has exactly the operations that completed before.

use std::ops::{Deref, DerefMut};
use std::sync::PoisonError;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};

use super::State;

/// Most holds are shorter than this. A thread that sleeps takes longer to wake, and every exclusive access would put all of
/// them to sleep.
const SPIN_DURATION: Duration = Duration::from_micros(25);

fn spin_until<T>(mut try_acquire: impl FnMut() -> Option<T>) -> Option<T> {
    try_acquire().or_else(|| {
        let start_time = Instant::now();
        let attempts = std::iter::repeat_with(|| (0..8).for_each(|_| std::hint::spin_loop()));
        attempts.take_while(|()| start_time.elapsed() < SPIN_DURATION).find_map(|()| try_acquire())
    })
}

/// Not reentrant, in either mode.
pub(crate) struct StateLock {
    state: ShardedLock<State>,
    /// Readers let these go first, for up to `SPIN_DURATION`.
    waiting_writer_count: CachePadded<AtomicUsize>,
}

pub(crate) struct StateGuard<'a>(ShardedLockWriteGuard<'a, State>);

impl StateLock {
    pub fn new(mut state: State) -> Self {
        state.items.set_shared(true);
        Self { state: ShardedLock::new(state), waiting_writer_count: CachePadded::default() }
    }

    pub fn read(&self) -> ShardedLockReadGuard<'_, State> {
        spin_until(|| (self.waiting_writer_count.load(Relaxed) == 0).then(|| self.state.try_read().ok())?)
            .unwrap_or_else(|| self.state.read().unwrap_or_else(PoisonError::into_inner))
    }

    /// Evicts with shared access, which it gives up whenever a writer waits.
    pub fn evict_committed_items(&self) {
        let mut step_budget = self.read().items.take_eviction_budget();
        while step_budget > 0 {
            let (state, has_writer) = (self.read(), || self.waiting_writer_count.load(Relaxed) > 0);
            step_budget =
                state.items.evict_committed_items(step_budget, || state.get_protected_tick(), has_writer);
        }
    }

    /// Stops every operation of the client until the guard is dropped.
    pub fn lock(&self) -> StateGuard<'_> {
        self.waiting_writer_count.fetch_add(1, Relaxed);
        let mut state = spin_until(|| self.state.try_write().ok())
            .unwrap_or_else(|| self.state.write().unwrap_or_else(PoisonError::into_inner));
        self.waiting_writer_count.fetch_sub(1, Relaxed);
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
