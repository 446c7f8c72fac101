//! The threads that serve relayed sessions.
//!
//! A relay's connection and the tasks of all its streams share one thread, so that passing a message between them
//! wakes no other core.

use std::io;
use std::sync::Arc;

use logmerge_runtime::{Executor, TaskThread};
use parking_lot::Mutex;

/// With the threads for Raft, commands and locks, they leave two of eight cores to the kernel's networking.
const SESSION_THREAD_COUNT: usize = 3;

pub(super) struct SessionThreads(Mutex<Vec<Arc<TaskThread>>>);

impl SessionThreads {
    pub fn start(executor: Executor) -> io::Result<Self> {
        let start_thread = |index| executor.start_thread(&format!("sessions-{index}")).map(Arc::new);
        Ok(Self(Mutex::new((0..SESSION_THREAD_COUNT).map(start_thread).collect::<io::Result<_>>()?)))
    }

    /// Returns the thread with the fewest users. The caller is a user until it drops the result.
    pub fn acquire_thread(&self) -> Arc<TaskThread> {
        let threads = self.0.lock();
        threads.iter().min_by_key(|thread| Arc::strong_count(thread)).expect("there is a thread").clone()
    }
}
