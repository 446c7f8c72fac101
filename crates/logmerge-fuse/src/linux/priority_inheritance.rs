//! Lets a runnable thread inherit a real-time priority for a short time, without a change of its scheduling attributes.
//!
//! The owner of a priority-inheritance futex is whichever thread its word names, and inherits the priority of the waiters. See
//! `FUTEX_LOCK_PI(2const)`.

use std::io;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use rustix::thread::futex;
use rustix::time::{ClockId, Timespec, clock_gettime};

/// Makes `thread_id` preempt other threads for `duration`, and returns then. Needs `CAP_SYS_NICE`.
pub fn boost_thread(thread_id: u32, duration: Duration) -> io::Result<()> {
    let wait_for_futex = || {
        // SAFETY: the pointer is to a valid value.
        let result = unsafe {
            let sched_priority = libc::sched_get_priority_max(libc::SCHED_FIFO);
            libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority })
        };
        if result < 0 {
            return Err(io::Error::last_os_error());
        }
        let word = AtomicU32::new(thread_id);
        let deadline =
            clock_gettime(ClockId::Monotonic) + Timespec::try_from(duration).map_err(io::Error::other)?;
        // With `Flags::PRIVATE`, the owner would have to belong to this process.
        match futex::lock_pi2(&word, futex::Flags::empty(), Some(&deadline)) {
            Err(rustix::io::Errno::TIMEDOUT) => Ok(()),
            result => Ok(result?),
        }
    };
    // The policy ends with this thread.
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, wait_for_futex)?;
        thread.join().expect("wait_for_futex does not panic")
    })
}
