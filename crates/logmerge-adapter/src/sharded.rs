//! Tables whose unrelated keys rarely share a mutex.

use std::hash::{BuildHasher, Hash};

use logmerge_runtime::HashMap;
use parking_lot::{Mutex, MutexGuard};

pub const SHARD_COUNT: usize = 32;

/// Has a pair of cache lines to itself.
#[derive(Default)]
#[repr(align(128))]
struct Shard<T>(Mutex<T>);

#[derive(Default)]
pub struct Sharded<T>(Box<[Shard<T>; SHARD_COUNT]>);

impl<T> Sharded<T> {
    pub fn lock_shard(&self, key: impl Hash) -> MutexGuard<'_, T> {
        // The seed differs from that of the hash maps within a shard.
        let hash = foldhash::quality::FixedState::with_seed(1).hash_one(key);
        self.0[hash as usize % SHARD_COUNT].0.lock()
    }

    /// Locks each shard when the iterator reaches it.
    pub fn iter_shards(&self) -> impl Iterator<Item = MutexGuard<'_, T>> {
        self.0.iter().map(|shard| shard.0.lock())
    }
}

/// A map that keeps at least its last `CAPACITY` keys, and at most twice as many (I12).
pub struct RecentMap<K, V, const CAPACITY: usize> {
    current: HashMap<K, V>,
    previous: HashMap<K, V>,
}

impl<K, V, const CAPACITY: usize> Default for RecentMap<K, V, CAPACITY> {
    fn default() -> Self {
        Self { current: HashMap::default(), previous: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, V, const CAPACITY: usize> RecentMap<K, V, CAPACITY> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.current.keys().chain(self.previous.keys())
    }

    /// The entries that the next `get_or_insert_with` evicts, if it evicts any.
    pub fn get_expiring_entries(&self) -> Option<&HashMap<K, V>> {
        (self.current.len() >= CAPACITY).then_some(&self.previous)
    }

    /// Makes `key` the most recent one.
    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        if self.current.len() >= CAPACITY {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.entry(key).or_insert_with(|| self.previous.remove(&key).unwrap_or_else(create_value))
    }
}
