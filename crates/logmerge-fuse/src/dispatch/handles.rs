//! Numeric file handles. The kernel's limit on open files bounds the table.

use std::sync::atomic::{AtomicU64, Ordering};

use fuser::FileHandle;
use logmerge_fs::{Error, Result};
use logmerge_runtime::HashMap;
use parking_lot::RwLock;

pub struct HandleTable<T> {
    next_handle: AtomicU64,
    values: RwLock<HashMap<FileHandle, T>>,
}

impl<T> HandleTable<T> {
    pub fn new() -> Self {
        Self { next_handle: AtomicU64::new(1), values: RwLock::default() }
    }

    pub fn insert(&self, value: T) -> FileHandle {
        let handle = FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed));
        self.values.write().insert(handle, value);
        handle
    }

    pub fn remove(&self, handle: FileHandle) -> Option<T> {
        self.values.write().remove(&handle)
    }

    pub fn inspect<R>(&self, handle: FileHandle, inspect: impl FnOnce(&T) -> R) -> Result<R> {
        self.values.read().get(&handle).map(inspect).ok_or(Error::from_errno(libc::EBADF))
    }

    pub fn filter_map<R>(&self, inspect: impl FnMut(&T) -> Option<R>) -> Vec<R> {
        self.values.read().values().filter_map(inspect).collect()
    }
}
