//! Keeps the committed items of all shards together within one capacity.
//!
//! A **pass** visits the shards in turn, and evicts the entries last used before its tick. Each pass lowers that age. Several
//! threads may evict at once, in different shards.

use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Items;
use super::committed::{CacheGrowth, EvictionTicks};
use crate::keys::to_lock_range;

/// Entries that eviction may visit for each insertion. It bounds the time that one call takes.
const STEPS_PER_INSERTION: usize = 32;
/// Entries visited in one hold of a shard's lock.
const MAX_LOCKED_STEPS: usize = 32;

/// Insertions after which the tick advances, even if nothing else happens.
const TICK_INSERTION_COUNT: usize = 1024;

#[derive(Default)]
struct Pass {
    ticks: EvictionTicks,
    /// The shards that the pass has not finished and that no thread is visiting.
    shard_indexes: Vec<usize>,
}

#[derive(Default)]
pub(super) struct Eviction {
    capacity_bytes: isize,
    size_bytes: AtomicIsize,
    /// Since the last eviction.
    insertion_count: AtomicUsize,
    /// Since the last tick request.
    tick_insertion_count: AtomicUsize,
    pass: Mutex<Pass>,
}

impl Eviction {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes: capacity_bytes as isize, ..Self::default() }
    }

    pub fn get_excess_bytes(&self) -> isize {
        self.size_bytes.load(Relaxed) - self.capacity_bytes
    }
}

impl Items {
    pub fn record_cache_growth(&self, growth: CacheGrowth) {
        if growth != CacheGrowth::default() {
            self.eviction.size_bytes.fetch_add(growth.size_bytes, Relaxed);
            self.eviction.insertion_count.fetch_add(growth.insertion_count, Relaxed);
        }
    }

    /// Whether the caller is to advance the tick, so that eviction can tell recent uses from earlier ones.
    pub fn take_tick_request(&self) -> bool {
        let count = &self.eviction.tick_insertion_count;
        count.try_update(Relaxed, Relaxed, |count| (count >= TICK_INSERTION_COUNT).then_some(0)).is_ok()
    }

    /// The steps that the insertions since the last call allow.
    pub fn take_eviction_budget(&self) -> usize {
        let insertion_count = self.eviction.insertion_count.swap(0, Relaxed);
        self.eviction.tick_insertion_count.fetch_add(insertion_count, Relaxed);
        insertion_count * STEPS_PER_INSERTION
    }

    /// Shrinks the cache toward its capacity. What was used at or after the protected tick stays. The caller holds no shard.
    /// Returns the remaining budget if `is_interrupted` ends it, and otherwise 0.
    pub fn evict_committed_items(
        &self,
        mut step_budget: usize,
        get_protected_tick: impl FnOnce() -> u64,
        is_interrupted: impl Fn() -> bool,
    ) -> usize {
        let eviction = &self.eviction;
        let protected_tick = std::cell::LazyCell::new(get_protected_tick);
        let mut empty_shard_count = 0;
        while step_budget > 0 && eviction.get_excess_bytes() > 0 && empty_shard_count < 2 * self.shards.len()
        {
            let mut pass = eviction.pass.lock();
            let Some(shard_index) = pass.shard_indexes.pop() else {
                pass.ticks.advance_toward(*protected_tick);
                pass.shard_indexes.extend(0..self.shards.len());
                continue;
            };
            let ticks = pass.ticks.limit_to(*protected_tick);
            drop(pass);

            let committed = &mut self.shards[shard_index].write().committed;
            // The views are stale before the shard is unlocked, so no operation loads an old item in between (I4).
            let step_count = committed.evict_entries(
                ticks,
                step_budget.min(MAX_LOCKED_STEPS),
                eviction.get_excess_bytes(),
                |keys| self.views.mark_stale(&to_lock_range(keys), shard_index),
            );
            self.record_cache_growth(committed.take_growth());
            if committed.is_pass_unfinished() {
                let shard_indexes = &mut eviction.pass.lock().shard_indexes;
                if !shard_indexes.contains(&shard_index) {
                    shard_indexes.push(shard_index);
                }
            }
            step_budget -= step_count;
            empty_shard_count = if step_count == 0 { empty_shard_count + 1 } else { 0 };
            if step_count > 0 && is_interrupted() {
                return step_budget;
            }
        }
        0
    }
}
