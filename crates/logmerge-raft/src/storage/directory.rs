//! Exclusive access to a disk.
//!
//! A blocking job cannot be aborted, so the jobs of a stopped incarnation may still be running when the next one
//! loads the same files. Every change therefore goes through [`DataDirectory::modify`].

use std::io;
use std::sync::Arc;

use logmerge_runtime::{Disk, run_blocking};
use parking_lot::RwLock;

#[derive(Clone)]
pub(crate) struct DataDirectory {
    pub disk: Arc<dyn Disk>,
    owner: u64,
    current_owner: Arc<RwLock<u64>>,
}

impl DataDirectory {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, owner: 0, current_owner: Arc::default() }
    }

    /// Waits for the changes in progress, revokes `self` and its clones, and returns their successor.
    pub fn transfer_ownership(&self) -> Self {
        let owner = self.owner + 1;
        let mut current_owner = self.current_owner.write();
        *current_owner = owner.max(*current_owner);
        Self { owner, ..self.clone() }
    }

    /// Waits for the changes in progress and revokes every owner, future ones included.
    pub fn close(&self) {
        *self.current_owner.write() = u64::MAX;
    }

    /// Runs `change` unless `self` is revoked. Calls must not be nested.
    pub fn modify<T>(&self, change: impl FnOnce(&dyn Disk) -> io::Result<T>) -> io::Result<T> {
        let current_owner = self.current_owner.read();
        if *current_owner != self.owner {
            return Err(io::Error::other("the replica has stopped"));
        }
        change(&*self.disk)
    }

    pub async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce(Self) -> T + Send + 'static) -> T {
        let directory = self.clone();
        run_blocking(&*self.disk, move || job(directory)).await
    }

    /// For large structures, and for the last handle of a large removed file.
    pub fn drop_in_background(&self, value: impl Send + 'static) {
        self.disk.spawn_blocking(Box::new(move || drop(value)));
    }
}
