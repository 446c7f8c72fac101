//! Numeric file handles. The kernel's limit on open files bounds the table.

use std::sync::atomic::{AtomicU64, Ordering};

use logmerge_fs::{Error, Result};
use logmerge_runtime::HashMap;

use crate::port::FileHandle;
use crate::sharded::Sharded;

pub struct HandleTable<T> {
    next_handle: AtomicU64,
    values: Sharded<HashMap<FileHandle, T>>,
}

impl<T> HandleTable<T> {
    pub fn new() -> Self {
        Self { next_handle: AtomicU64::new(1), values: Sharded::default() }
    }

    pub fn insert(&self, value: T) -> FileHandle {
        let handle = FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed));
        self.values.lock_shard(handle).insert(handle, value);
        handle
    }

    pub fn remove(&self, handle: FileHandle) -> Option<T> {
        self.values.lock_shard(handle).remove(&handle)
    }

    pub fn inspect<R>(&self, handle: FileHandle, inspect: impl FnOnce(&T) -> R) -> Result<R> {
        self.values.lock_shard(handle).get(&handle).map(inspect).ok_or(Error::from_errno(libc::EBADF))
    }

    pub fn filter_map<R>(&self, mut inspect: impl FnMut(&T) -> Option<R>) -> Vec<R> {
        self.values
            .iter_shards()
            .flat_map(|shard| Vec::from_iter(shard.values().filter_map(&mut inspect)))
            .collect()
    }
}
