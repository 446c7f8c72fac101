//! Exclusive access to a disk.
//!
//! A blocking job cannot be aborted, so the jobs of a stopped incarnation may still be running when the next one
//! loads the same files. Every change therefore goes through [`DataDirectory::modify`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use logmerge_runtime::{Disk, run_blocking};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

/// Counts as a pending write of its directory until it is dropped.
pub(crate) struct WriteGuard {
    start_time: Instant,
    write_start_times: Arc<Mutex<Vec<Instant>>>,
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let mut start_times = self.write_start_times.lock();
        if let Some(index) = start_times.iter().position(|time| *time == self.start_time) {
            start_times.swap_remove(index);
        }
    }
}

#[derive(Clone)]
pub(crate) struct DataDirectory {
    pub disk: Arc<dyn Disk>,
    owner: u64,
    current_owner: Arc<RwLock<u64>>,
    write_start_times: Arc<Mutex<Vec<Instant>>>,
}

impl DataDirectory {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, owner: 0, current_owner: Arc::default(), write_start_times: Arc::default() }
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
        let _write_guard = self.start_write();
        change(&*self.disk)
    }

    /// For a write that has yet to reach [`Self::modify`].
    pub fn start_write(&self) -> WriteGuard {
        let start_time = Instant::now();
        self.write_start_times.lock().push(start_time);
        WriteGuard { start_time, write_start_times: self.write_start_times.clone() }
    }

    /// Returns for how long the oldest pending write has run.
    pub fn get_write_duration(&self) -> Duration {
        self.write_start_times.lock().iter().map(Instant::elapsed).max().unwrap_or_default()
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
