//! The process of each calling thread.

use std::time::{Duration, Instant};

use logmerge_runtime::HashMap;
use parking_lot::Mutex;

use crate::port::Callers;

/// Shorter than the kernel takes to cycle through its thread ids.
const PROCESS_ID_TTL: Duration = Duration::from_millis(250);

/// `ProcessIds` is cleared at this size (I12).
const MAX_CACHED_THREADS: usize = 1 << 12;

/// Caches the process of each thread, with the time at which it was read.
#[derive(Default)]
pub struct ProcessIds(Mutex<HashMap<u32, (u32, Instant)>>);

impl ProcessIds {
    /// Returns `thread_id` if that thread has exited.
    pub fn get_process_id(&self, callers: &dyn Callers, thread_id: u32) -> u32 {
        let mut by_thread = self.0.lock();
        if let Some((process_id, _)) =
            by_thread.get(&thread_id).filter(|entry| entry.1.elapsed() < PROCESS_ID_TTL)
        {
            return *process_id;
        }
        if by_thread.len() >= MAX_CACHED_THREADS {
            by_thread.clear();
        }
        let process_id = callers.read_status(thread_id).process_id.unwrap_or(thread_id);
        by_thread.insert(thread_id, (process_id, Instant::now()));
        process_id
    }
}
