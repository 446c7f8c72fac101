//! Keeps a paused daemon from starting a TTL after its lease has ended.
//!
//! A thread can be stopped between reading the clock and writing a reply. So it has a timer, whose signal it
//! receives before it executes any instruction past the deadline. The handler answers the request with a TTL of 0,
//! and the kernel then refuses the thread's own reply as a duplicate.

use std::cell::RefCell;
use std::os::fd::BorrowedFd;
use std::sync::Once;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::time::Duration;
use std::{mem, ptr};

use rustix::time::{ClockId, clock_gettime};

use crate::linux::encoded_reply::EncodedReply;

type Fallback<'a> = (BorrowedFd<'a>, &'a EncodedReply<'a>);

thread_local! {
    /// Null, or a `Fallback` on this thread's stack. It has no destructor, so a signal handler may access it.
    static FALLBACK: AtomicPtr<()> = const { AtomicPtr::new(ptr::null_mut()) };
    static TIMER: RefCell<Option<ThreadTimer>> = RefCell::new(ThreadTimer::create());
}

extern "C" fn send_fallback(_signal: libc::c_int) {
    let fallback = FALLBACK.with(|pointer| pointer.swap(ptr::null_mut(), Ordering::SeqCst));
    // SAFETY: `send_before_deadline`, which this handler has interrupted, clears the pointer before it returns.
    if let Some((device, reply)) = unsafe { fallback.cast::<Fallback<'_>>().as_ref() } {
        // It fails if the thread's own reply came first.
        let _ = reply.write_to(*device, &[]);
    }
}

/// A `CLOCK_BOOTTIME` timer that signals the thread that created it.
struct ThreadTimer {
    id: libc::timer_t,
    deadline: Duration,
}

impl ThreadTimer {
    fn create() -> Option<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: zeros are valid values of both C structures, and the handler is async-signal-safe.
        unsafe {
            HANDLER.call_once(|| {
                let mut action: libc::sigaction = mem::zeroed();
                action.sa_sigaction = send_fallback as *const () as usize;
                action.sa_flags = libc::SA_RESTART;
                assert_eq!(libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut()), 0);
            });
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = libc::SIGRTMIN();
            event.sigev_notify_thread_id = libc::gettid();
            let mut id = ptr::null_mut();
            (libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut id) == 0)
                .then(|| Self { id, deadline: Duration::ZERO })
        }
    }

    /// Returns whether the timer is set. The deadline changes only once for each lease renewal.
    fn set_deadline(&mut self, deadline: Duration) -> bool {
        let setting = libc::itimerspec {
            it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 },
            it_value: libc::timespec {
                tv_sec: deadline.as_secs() as _,
                tv_nsec: deadline.subsec_nanos().into(),
            },
        };
        if self.deadline != deadline
            // SAFETY: `id` is a live timer.
            && unsafe { libc::timer_settime(self.id, libc::TIMER_ABSTIME, &setting, ptr::null_mut()) } == 0
        {
            self.deadline = deadline;
        }
        self.deadline == deadline
    }
}

impl Drop for ThreadTimer {
    fn drop(&mut self) {
        // SAFETY: `id` is a live timer, and is not used again.
        unsafe { libc::timer_delete(self.id) };
    }
}

struct FallbackGuard;

impl Drop for FallbackGuard {
    fn drop(&mut self) {
        FALLBACK.with(|pointer| pointer.store(ptr::null_mut(), Ordering::SeqCst));
    }
}

/// Calls `send`. If its argument is true, then either it writes its reply before `deadline` (on `CLOCK_BOOTTIME`),
/// or `fallback` is written to `device` first.
pub fn send_before_deadline(
    deadline: Duration,
    device: BorrowedFd<'_>,
    fallback: &EncodedReply<'_>,
    send: impl FnOnce(bool),
) {
    let mut fallback: Fallback<'_> = (device, fallback);
    let is_set =
        TIMER.with_borrow_mut(|timer| timer.as_mut().is_some_and(|timer| timer.set_deadline(deadline)));
    let _guard = FallbackGuard;
    FALLBACK.with(|pointer| pointer.store((&raw mut fallback).cast(), Ordering::SeqCst));
    // The timer may have fired before the fallback was published.
    send(is_set && Duration::try_from(clock_gettime(ClockId::Boottime)).is_ok_and(|now| now < deadline));
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn sender_that_is_delayed_past_the_deadline_is_preceded_by_the_fallback() {
        let (mut reader, writer) = std::io::pipe().unwrap();
        let fallback = EncodedReply::for_fields(fuser::RequestId(u64::from_ne_bytes(*b"fallback")), &[]);
        let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap();
        send_before_deadline(now, std::io::pipe().unwrap().1.as_fd(), &fallback, |is_timely| {
            assert!(!is_timely)
        });
        send_before_deadline(now * 2 + Duration::from_secs(3600), writer.as_fd(), &fallback, |is_timely| {
            assert!(is_timely)
        });

        let delay = Duration::from_secs(1);
        let deadline = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap() + delay;
        send_before_deadline(deadline, writer.as_fd(), &fallback, |is_timely| {
            std::thread::sleep(delay);
            rustix::io::write(&writer, if is_timely { b"cached" } else { b"uncached" }).unwrap();
        });
        drop(writer);
        let mut output = String::new();
        reader.read_to_string(&mut output).unwrap();
        assert!(output.ends_with("fallbackcached") || output.ends_with("uncached"), "output={output:?}");
    }
}
