//! Keeps the file I/O of a stream's [`Cursors`] off the threads that run tasks.
//!
//! While the disk of the temporary file does not answer, only the streams that need that file wait.

use std::ffi::{OsStr, OsString};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use logmerge_runtime::Executor;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::JoinHandle;

use crate::cursors::Cursors;
use crate::spill_log::{SpillAccount, SpillStore};

/// Runs the jobs that use the temporary file, one at a time for each store.
#[derive(Clone)]
struct JobRunner {
    store: Arc<SpillStore>,
    executor: Executor,
    runtime: Handle,
}

impl JobRunner {
    fn spawn_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        let (store, executor) = (self.store.clone(), self.executor);
        self.runtime.spawn(async move {
            let _guard = store.job_lock.lock().await;
            executor.run_blocking(job).await
        })
    }
}

pub(crate) struct StreamCursors {
    cursors: Arc<Mutex<Cursors>>,
    runner: JobRunner,
}

impl StreamCursors {
    pub fn new(account: SpillAccount, executor: Executor, runtime: Handle) -> Self {
        let runner = JobRunner { store: account.store.clone(), executor, runtime };
        Self { cursors: Arc::new(Mutex::new(Cursors::new(account))), runner }
    }

    /// For the methods that take `&self`, which never block.
    pub async fn lock_cursors(&self) -> MutexGuard<'_, Cursors> {
        self.cursors.lock().await
    }

    pub async fn record_rewind(&self) -> io::Result<()> {
        self.modify_cursors(Cursors::record_rewind).await
    }

    pub async fn get_cursor(&self, offset: u64) -> io::Result<Option<OsString>> {
        self.modify_cursors(move |cursors| cursors.get_cursor(offset)).await?
    }

    /// See [`Cursors::record_batch`]. `cursor` is that of `offset`.
    pub async fn record_batch(
        &self,
        offset: u64,
        cursor: &OsStr,
        batch: &[&OsStr],
    ) -> io::Result<Range<u64>> {
        let mut cursors = self.cursors.clone().lock_owned().await;
        let offsets = (!cursors.uses_file()).then(|| cursors.record_batch(offset, batch)).transpose()?;
        if let Some(offsets) = offsets.clone().filter(|offsets| !cursors.needs_spill(offsets)) {
            return Ok(offsets);
        }
        let (cursor, batch) = (cursor.to_owned(), Vec::from_iter(batch.iter().map(OsString::from)));
        let record_and_spill = move || {
            let batch = Vec::from_iter(batch.iter().map(OsString::as_os_str));
            let offsets = offsets.map_or_else(|| cursors.record_batch(offset, &batch), Ok)?;
            if cursors.needs_spill(&offsets) {
                cursors.spill_batch(&offsets, &cursor, &batch);
            }
            Ok(offsets)
        };
        self.runner.spawn_job(record_and_spill).await?
    }

    async fn modify_cursors<T: Send + 'static>(
        &self,
        modify: impl FnOnce(&mut Cursors) -> T + Send + 'static,
    ) -> io::Result<T> {
        let mut cursors = self.cursors.clone().lock_owned().await;
        if !cursors.uses_file() {
            return Ok(modify(&mut cursors));
        }
        Ok(self.runner.spawn_job(move || modify(&mut cursors)).await?)
    }
}

impl Drop for StreamCursors {
    fn drop(&mut self) {
        if self.cursors.try_lock().is_ok_and(|cursors| !cursors.uses_file()) {
            return;
        }
        let (cursors, runner) = (self.cursors.clone(), self.runner.clone());
        self.runner.runtime.spawn(async move {
            let mut cursors = cursors.lock_owned().await;
            runner.spawn_job(move || cursors.clear_log());
        });
    }
}
