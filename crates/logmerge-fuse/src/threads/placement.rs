//! Serves a thread that sends request after request on its own core.
//!
//! The scheduler wakes the daemon, and then the caller, on another core if one is idle, and waking a core costs
//! several times as much as a request. So during a burst from one caller, one FUSE thread **follows** it:
//!
//! 1. The follower takes the policy `SCHED_IDLE`. Its core then counts as idle, so the threads that it wakes can run there.
//! 2. The other FUSE threads park, so that the kernel wakes none of them.
//! 3. The follower pins itself to the caller's core, and the reply then wakes the caller on it.
//!
//! A move costs several requests, and some schedulers keep moving the caller. So the follower omits step 3 unless that makes
//! the requests faster ([`super::pinning`]).
//!
//! Any other work on its core starves the follower. A monitor thread therefore ends the arrangement after one
//! period without progress, or when other callers appear, and starvation doubles the burst that starts the next one.
//! Its wake-up would move the caller to another core, so a follower that makes progress postpones it.
//! Nothing runs between bursts, and the caller's own scheduling is never changed. See `journal/fuse-thread-placement.md`.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use logmerge_runtime::{Counter, Environment};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use super::pinning::PinningPolicy;
use crate::linux::process::{ThreadFiles, ThreadStatistics, parse_last_core};

/// A starvation lasts at most two of these after the next core check was due.
const MONITOR_PERIOD: Duration = Duration::from_millis(3);
/// How often the follower checks whether the caller has moved.
const CORE_CHECK_PERIOD: Duration = Duration::from_micros(150);
/// That period grows to this length while the caller stays.
const MAX_CORE_CHECK_PERIOD: Duration = Duration::from_millis(12);
/// A longer time between two requests ends a burst.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(8);
const MIN_BURST_REQUESTS: u32 = 32;
/// On a machine whose cores are all busy, one request in this many waits for the monitor.
const MAX_BURST_REQUESTS: u32 = 1 << 14;
/// Following for this many requests saves more time than one starvation costs.
const BREAK_EVEN_REQUESTS: u32 = 256;

thread_local! {
    static THREAD_ID: Pid = gettid();
}

fn set_policy(thread: Pid, policy: libc::c_int) -> io::Result<()> {
    // SAFETY: the parameter outlives the call.
    match unsafe {
        libc::sched_setscheduler(thread.as_raw_pid(), policy, &libc::sched_param { sched_priority: 0 })
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

struct Burst {
    caller_id: u32,
    request_count: u32,
    /// The requests of this burst that have left `served_count`.
    followed_count: u32,
    last_request_time: Instant,
    /// The length at which a thread starts to follow.
    required_count: u32,
    core_check_time: Instant,
    core_change_time: Instant,
    /// When the follower last postponed the monitor.
    postponement_time: Instant,
    pinning: PinningPolicy,
    /// The core to which the follower is pinned.
    core: Option<usize>,
}

pub enum PlacementRole {
    PinnedFollower,
    UnpinnedFollower,
    Other,
}

pub struct ThreadPlacement {
    allowed_cores: CpuSet,
    burst: Mutex<Burst>,
    stat_files: ThreadFiles,
    /// The follower's thread id, or 0. It changes only under `burst`, which a starved follower may hold.
    follower: AtomicI32,
    /// Requests since the monitor last ran or was postponed: those that the follower served, and those of other callers.
    served_count: AtomicU32,
    foreign_count: AtomicU32,
    is_pinned: AtomicBool,
    monitor: OnceLock<Thread>,
    monitor_timer: OwnedFd,
    followed_counter: Counter,
}

impl ThreadPlacement {
    /// Returns `None` if the process has one core, or was given another scheduling policy.
    pub fn start(environment: &Environment) -> io::Result<Option<Arc<Self>>> {
        let allowed_cores = sched_getaffinity(None)?;
        // SAFETY: the call takes no pointer.
        let has_default_policy = unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER;
        if allowed_cores.count() == 1 || !has_default_policy {
            return Ok(None);
        }
        let placement = Arc::new(Self {
            allowed_cores,
            burst: Mutex::new(Burst {
                caller_id: 0,
                request_count: 0,
                followed_count: 0,
                last_request_time: Instant::now(),
                required_count: MIN_BURST_REQUESTS,
                core_check_time: Instant::now(),
                core_change_time: Instant::now(),
                postponement_time: Instant::now(),
                pinning: PinningPolicy::new(),
                core: None,
            }),
            stat_files: ThreadFiles::new("stat"),
            follower: AtomicI32::new(0),
            served_count: AtomicU32::new(0),
            foreign_count: AtomicU32::new(0),
            is_pinned: AtomicBool::new(false),
            monitor: OnceLock::new(),
            monitor_timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            followed_counter: environment.metrics.register_metric(
                "fuse_followed_requests",
                "FUSE requests served by a thread that follows their caller",
            ),
        });
        let weak = Arc::downgrade(&placement);
        let monitor = thread::Builder::new().name("fuse-placement".into()).spawn(|| run_monitor(weak))?;
        placement.monitor.get_or_init(|| monitor.thread().clone());
        Ok(Some(placement))
    }

    fn get_follower(&self) -> Option<Pid> {
        Pid::from_raw(self.follower.load(Ordering::Relaxed))
    }

    /// Called by a FUSE thread before it serves a request for which the thread `caller_id` waits.
    pub fn begin_request(&self, caller_id: u32, now: Instant) {
        let thread = THREAD_ID.with(Clone::clone);
        let Some(mut burst) = self.burst.try_lock() else { return };
        let interval = now - std::mem::replace(&mut burst.last_request_time, now);
        match self.get_follower() {
            Some(_) if caller_id != burst.caller_id => _ = self.foreign_count.fetch_add(1, Ordering::Relaxed),
            Some(follower) if follower == thread => {
                let was_pinning = burst.pinning.is_pinning();
                burst.pinning.record_request(interval);
                if now < burst.core_check_time && burst.pinning.is_pinning() == was_pinning {
                    return;
                }
                self.move_to_caller(&mut burst, now);
                if self.foreign_count.load(Ordering::Relaxed) == 0
                    && burst.core_check_time > burst.postponement_time + MONITOR_PERIOD / 3
                {
                    burst.postponement_time = now;
                    self.set_monitor_timer(burst.core_check_time - now + MONITOR_PERIOD);
                    burst.followed_count = burst.followed_count.saturating_add(self.take_served_count());
                }
            }
            Some(_) => {}
            None if caller_id != burst.caller_id || interval > MAX_REQUEST_INTERVAL => {
                (burst.caller_id, burst.request_count) = (caller_id, 1);
            }
            None if burst.request_count < burst.required_count => burst.request_count += 1,
            None => {
                self.follower.store(thread.as_raw_pid(), Ordering::Relaxed);
                self.monitor.get().inspect(|monitor| monitor.unpark());
                burst.core_change_time = now;
                self.move_to_caller(&mut burst, now);
                let _ = set_policy(thread, libc::SCHED_IDLE);
            }
        }
    }

    fn set_monitor_timer(&self, delay: Duration) {
        let it_value = delay.try_into().expect("the delay is a few milliseconds");
        let expiry = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.monitor_timer, TimerfdTimerFlags::empty(), &expiry)
            .expect("the timer and its expiry are valid");
    }

    fn take_served_count(&self) -> u32 {
        let served_count = self.served_count.swap(0, Ordering::Relaxed);
        self.followed_counter.inc_by(served_count.into());
        served_count
    }

    /// A failure costs only speed.
    fn move_to_caller(&self, burst: &mut Burst, now: Instant) {
        // A late check then wastes at most a 16th of the time for which the caller has stayed.
        burst.core_check_time =
            now + ((now - burst.core_change_time) / 16).clamp(CORE_CHECK_PERIOD, MAX_CORE_CHECK_PERIOD);
        if !burst.pinning.is_pinning() {
            if burst.core.take().is_some() {
                self.unpin_thread(gettid());
            }
            return;
        }
        let core = parse_last_core(&self.stat_files.read_file(burst.caller_id));
        let Some(core) = core.filter(|core| *core < CpuSet::MAX_CPU && self.allowed_cores.is_set(*core))
        else {
            return;
        };
        if burst.core == Some(core) {
            return;
        }
        (burst.core_change_time, burst.core_check_time) = (now, now + CORE_CHECK_PERIOD);
        let mut cores = CpuSet::new();
        cores.set(core);
        let _ = sched_setaffinity(None, &cores);
        burst.core = Some(core);
        self.is_pinned.store(true, Ordering::Relaxed);
    }

    fn unpin_thread(&self, thread: Pid) {
        self.is_pinned.store(false, Ordering::Relaxed);
        // Fails if the thread has exited.
        let _ = sched_setaffinity(Some(thread), &self.allowed_cores);
    }

    /// Called by a FUSE thread before it reads the next request. Returns its role, if there is a follower.
    pub fn finish_request(&self) -> Option<PlacementRole> {
        let follower = self.get_follower()?;
        self.served_count.fetch_add(1, Ordering::Relaxed);
        Some(match self.is_pinned.load(Ordering::Relaxed) {
            _ if follower != THREAD_ID.with(Clone::clone) => PlacementRole::Other,
            true => PlacementRole::PinnedFollower,
            false => PlacementRole::UnpinnedFollower,
        })
    }

    fn supervise_follower(&self, follower: Pid) {
        let (mut total_count, mut idle_time) = (0u32, Duration::ZERO);
        let is_starved = loop {
            self.set_monitor_timer(MONITOR_PERIOD);
            // A signal only causes an early check.
            let _ = rustix::io::read(&self.monitor_timer, &mut [0; size_of::<u64>()]);
            let (served_count, foreign_count) =
                (self.take_served_count(), self.foreign_count.swap(0, Ordering::Relaxed));
            total_count = total_count.saturating_add(served_count);
            if served_count == 0 && ThreadStatistics::read(follower.as_raw_pid() as u32).is_runnable() {
                break true;
            }
            // A request may be waiting for another node.
            idle_time = if served_count == 0 { idle_time + MONITOR_PERIOD } else { Duration::ZERO };
            if foreign_count * 4 > served_count || idle_time > MAX_REQUEST_INTERVAL {
                break false;
            }
        };

        let mut burst = loop {
            let burst = self.burst.try_lock();
            let _ = set_policy(follower, libc::SCHED_OTHER);
            self.unpin_thread(follower);
            match burst {
                Some(burst) => break burst,
                None => thread::sleep(MONITOR_PERIOD / 30),
            }
        };
        let find_core = || parse_last_core(&self.stat_files.read_file(follower.as_raw_pid() as u32));
        if is_starved && let Some(core) = burst.core.or_else(find_core).filter(|core| *core < CpuSet::MAX_CPU)
        {
            // It would otherwise wait on that core until the load balancer moves it.
            let mut other_cores = self.allowed_cores;
            other_cores.unset(core);
            let _ = sched_setaffinity(Some(follower), &other_cores);
            self.unpin_thread(follower);
        }
        let required_count = if total_count.saturating_add(burst.followed_count) < BREAK_EVEN_REQUESTS {
            burst.required_count * 2
        } else {
            burst.required_count / 4
        };
        burst.required_count = required_count.clamp(MIN_BURST_REQUESTS, MAX_BURST_REQUESTS);
        (burst.request_count, burst.followed_count, burst.core) = (0, 0, None);
        self.follower.store(0, Ordering::Relaxed);
    }
}

impl Drop for ThreadPlacement {
    fn drop(&mut self) {
        self.monitor.get().inspect(|monitor| monitor.unpark());
    }
}

fn run_monitor(placement: Weak<ThreadPlacement>) {
    loop {
        thread::park();
        let Some(placement) = placement.upgrade() else { return };
        if let Some(follower) = placement.get_follower() {
            placement.supervise_follower(follower);
        }
    }
}
