//! The threads that the current load does not need.
//!
//! One of them is the **monitor**. After a period without a request it resumes them all, for three reasons: the running threads
//! may be blocked, `fuser` handles DESTROY only when no thread is parked, and an idle mount then needs no timer.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const MONITOR_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
struct State {
    has_monitor: bool,
    suspension_count: usize,
}

#[derive(Default)]
pub struct ParkedThreads {
    state: Mutex<State>,
    thread_count: AtomicUsize,
    monitor_resumed: Condvar,
    thread_resumed: Condvar,
}

pub struct ParkingSuspension<'a>(&'a ParkedThreads);

impl Drop for ParkingSuspension<'_> {
    fn drop(&mut self) {
        self.0.state.lock().suspension_count -= 1;
    }
}

impl ParkedThreads {
    pub fn park_thread(&self, count_requests: impl Fn() -> u64) {
        let mut state = self.state.lock();
        if state.suspension_count > 0 {
            return;
        }
        self.thread_count.fetch_add(1, Ordering::Relaxed);
        if std::mem::replace(&mut state.has_monitor, true) {
            self.thread_resumed.wait(&mut state);
        } else {
            let mut request_count = count_requests();
            while self.monitor_resumed.wait_for(&mut state, MONITOR_PERIOD).timed_out()
                && state.suspension_count == 0
                && std::mem::replace(&mut request_count, count_requests()) != request_count
            {}
            state.has_monitor = false;
            self.thread_resumed.notify_all();
        }
        self.thread_count.fetch_sub(1, Ordering::Relaxed);
    }

    /// Resumes the monitor last.
    pub fn resume_thread(&self) {
        if self.thread_count.load(Ordering::Relaxed) > 0 && !self.thread_resumed.notify_one() {
            self.monitor_resumed.notify_one();
        }
    }

    pub fn suspend_parking(&self) -> ParkingSuspension<'_> {
        self.state.lock().suspension_count += 1;
        self.monitor_resumed.notify_one();
        ParkingSuspension(self)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;

    use super::*;

    /// Parks three threads of a mount that keeps getting requests, and returns when `resume_threads` has ended that.
    fn run_with_parked_threads(resume_threads: impl Fn(&ParkedThreads, &dyn Fn(usize))) {
        let (threads, request_count) = (ParkedThreads::default(), AtomicU64::new(0));
        let wait_for_count = |expected| {
            while threads.thread_count.load(Ordering::Relaxed) != expected {
                std::thread::yield_now();
            }
            drop(threads.state.lock());
        };
        std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| threads.park_thread(|| request_count.fetch_add(1, Ordering::Relaxed)));
            }
            wait_for_count(3);
            resume_threads(&threads, &wait_for_count);
        });
    }

    #[test]
    fn backlog_resumes_one_thread_and_a_suspension_all() {
        run_with_parked_threads(|threads, wait_for_count| {
            threads.resume_thread();
            wait_for_count(2);
            let _suspension = threads.suspend_parking();
            wait_for_count(0);
            threads.park_thread(|| panic!("a thread has parked during a suspension"));
        });
    }
}
