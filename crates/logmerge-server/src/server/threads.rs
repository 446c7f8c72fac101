//! The threads that serve relayed sessions.
//!
//! A relay's connection and the tasks of all its streams share one thread, so that passing a message between them
//! wakes no other core.

use std::io;
use std::sync::Arc;

use logmerge_runtime::{Executor, TaskThread};
use parking_lot::Mutex;

pub(super) struct ThreadPool<T>(Mutex<Vec<Arc<T>>>);

impl<T: From<TaskThread>> ThreadPool<T> {
    pub fn start(executor: Executor, name: &str, thread_count: usize) -> io::Result<Self> {
        let start_thread = |index| Ok(Arc::new(executor.start_thread(&format!("{name}-{index}"))?.into()));
        Ok(Self(Mutex::new((0..thread_count).map(start_thread).collect::<io::Result<_>>()?)))
    }

    /// Returns the thread with the fewest users. The caller is a user until it drops the result.
    pub fn acquire_thread(&self) -> Arc<T> {
        let threads = self.0.lock();
        threads.iter().min_by_key(|thread| Arc::strong_count(thread)).expect("there is a thread").clone()
    }
}
