//! Keeps only as many threads reading requests as stay busy.
//!
//! The kernel wakes a sleeping reader for each request, which costs several times as much as the request. So:
//!
//! 1. One thread at a time is the **reader**. It passes that role on when it has read a request.
//! 2. A thread that has answered a request waits for the role, for half of the time that it has worked, and then parks.
//! 3. A parked thread resumes when the kernel's queue has had a backlog for several requests.
//! 4. The reader avoids sleeping within a long burst: it runs on its only caller's core (`placement`), or it polls (`polling`).
//!
//! None of this affects an answer. See `journal/fuse-threads.md`.

mod barrier;
mod parking;
mod pinning;
mod placement;
mod polling;

use std::cell::Cell;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use logmerge_runtime::{Counter, Environment};

use self::barrier::RequestBarrier;
use self::parking::ParkedThreads;
use self::placement::{PlacementRole, ThreadPlacement};
use self::polling::{PollingPolicy, has_queued_request};

/// Consecutive requests that must have waited for a thread before another one resumes.
const BACKLOG_REQUEST_COUNT: u32 = 8;
/// Shorter requests of a single caller gain nothing from a second thread.
const LONG_REQUEST_DURATION: Duration = Duration::from_micros(100);
const MAX_ROLE_WAIT: Duration = Duration::from_micros(200);

thread_local! {
    /// How long this thread may wait to become the reader.
    static WAIT_BUDGET: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub struct RequestThreads {
    pub barrier: Arc<RequestBarrier>,
    thread_count: usize,
    device: OnceLock<OwnedFd>,
    /// The threads that are not between `begin_request` and the end of `finish_request`.
    reader_count: AtomicUsize,
    backlog_count: AtomicU32,
    last_caller_id: AtomicU32,
    parked_threads: ParkedThreads,
    polling: PollingPolicy,
    placement: Option<Arc<ThreadPlacement>>,
    request_counter: Counter,
}

#[must_use = "pass it to finish_request"]
pub struct RunningRequest {
    pub start_time: Instant,
    has_new_caller: bool,
}

impl RequestThreads {
    pub fn new(environment: &Environment, thread_count: usize, uses_placement: bool) -> io::Result<Self> {
        Ok(Self {
            barrier: Arc::default(),
            thread_count,
            device: OnceLock::new(),
            reader_count: AtomicUsize::new(thread_count),
            backlog_count: AtomicU32::new(0),
            last_caller_id: AtomicU32::new(0),
            parked_threads: ParkedThreads::default(),
            polling: PollingPolicy::new(),
            placement: if uses_placement { ThreadPlacement::start(environment)? } else { None },
            request_counter: (environment.metrics).register_metric("fuse_requests", "FUSE requests"),
        })
    }

    /// Must precede the first request.
    pub fn set_device(&self, device: OwnedFd) {
        self.device.get_or_init(|| device);
    }

    /// Called by the thread that has read a request. `caller_id` is the thread that waits for it, or 0.
    pub fn begin_request(&self, caller_id: u32) -> RunningRequest {
        self.reader_count.fetch_sub(1, SeqCst);
        self.request_counter.inc();
        let start_time = Instant::now();
        self.polling.record_arrival(start_time);
        if let Some(placement) = self.placement.as_ref().filter(|_| caller_id != 0) {
            placement.begin_request(caller_id, start_time);
        }
        let has_new_caller = caller_id != 0 && self.last_caller_id.swap(caller_id, Relaxed) != caller_id;
        RunningRequest { start_time, has_new_caller }
    }

    /// Returns when this thread is to read the next request.
    pub fn finish_request(&self, request: RunningRequest, now: Instant) {
        let work_duration = now - request.start_time;
        match self.placement.as_ref().and_then(|placement| placement.finish_request()) {
            None if self.acquire_reader_role(now, work_duration) => {}
            Some(PlacementRole::UnpinnedFollower) => self.add_reader(),
            Some(PlacementRole::PinnedFollower) => return self.add_reader(),
            None | Some(PlacementRole::Other) => {
                self.parked_threads.park_thread(|| self.request_counter.get());
                return self.add_reader();
            }
        }
        let device = self.device.get().expect("set_device precedes the first request");
        // A lasting backlog is a burst too, so a lighter load needs no system call here.
        if !self.polling.is_in_burst() || !has_queued_request(device) {
            self.backlog_count.store(0, Relaxed);
            self.polling.wait_for_request(device, now);
        } else if (request.has_new_caller || work_duration > LONG_REQUEST_DURATION)
            && self.backlog_count.fetch_add(1, Relaxed) >= BACKLOG_REQUEST_COUNT
        {
            self.backlog_count.store(0, Relaxed);
            self.parked_threads.resume_thread();
        }
    }

    fn add_reader(&self) {
        self.reader_count.fetch_add(1, SeqCst);
    }

    fn acquire_reader_role(&self, start_time: Instant, work_duration: Duration) -> bool {
        let budget = (WAIT_BUDGET.get() + work_duration / 2).min(MAX_ROLE_WAIT);
        let mut remaining = budget;
        let try_acquire = || {
            self.reader_count.load(SeqCst) == 0
                && self.reader_count.compare_exchange(0, 1, SeqCst, SeqCst).is_ok()
        };
        let is_reader = loop {
            if try_acquire() {
                break true;
            }
            remaining = budget.saturating_sub(start_time.elapsed());
            if remaining.is_zero() || !self.polling.is_in_burst() {
                break false;
            }
            std::hint::spin_loop();
        };
        WAIT_BUDGET.set(remaining);
        is_reader
    }
}
