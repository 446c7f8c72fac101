//! Keeps attribute TTLs within the lease. Entry TTLs are used only after a check of the parent's attributes.
//!
//! A TTL that starts before the expiry ends within the margin. It can start later in two ways:
//!
//! - The caller runs late. The watchdog invalidates the inode at the expiry, so the kernel discards the reply.
//! - The replying thread is stopped before its write, together with the watchdog. A timer signals that thread at the expiry. The
//!   handler runs before it resumes, and clears the TTL in the unsent reply.

use std::cell::RefCell;
use std::sync::Once;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use logmerge_fs::InodeNumber;

use super::child::DEVICE;
use super::memory::SharedState;
use crate::linux::notifications::invalidate_attributes;

thread_local! {
    static TTL_NANOS: AtomicU32 = const { AtomicU32::new(0) };
    /// When the signal of `TIMER` is due, or 0 if none is.
    static ARMED_EXPIRY_NANOS: AtomicU64 = const { AtomicU64::new(0) };
    static TIMER: RefCell<Option<ThreadTimer>> = const { RefCell::new(None) };
}

extern "C" fn clear_ttl(_signal: i32) {
    TTL_NANOS.with(|ttl_nanos| ttl_nanos.store(0, SeqCst));
    ARMED_EXPIRY_NANOS.with(|expiry_nanos| expiry_nanos.store(0, SeqCst));
}

/// Signals the thread that has created it.
struct ThreadTimer(libc::timer_t);

impl ThreadTimer {
    fn new() -> Option<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: the handler only stores to thread-local atomics that need no initialization.
        HANDLER.call_once(|| _ = unsafe { libc::signal(libc::SIGRTMIN(), clear_ttl as *const () as _) });
        // SAFETY: zeros are a valid value of each structure, and the calls access only those.
        unsafe {
            let (mut event, mut id): (libc::sigevent, _) = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            (libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut id) == 0).then(|| Self(id))
        }
    }

    /// `expiry` is on `CLOCK_BOOTTIME`. Returns whether it has succeeded.
    fn set_expiry(&self, expiry: Duration) -> bool {
        // SAFETY: zeros are a valid value of the structure, and the timer exists.
        unsafe {
            let mut setting: libc::itimerspec = std::mem::zeroed();
            (setting.it_value.tv_sec, setting.it_value.tv_nsec) =
                (expiry.as_secs() as _, expiry.subsec_nanos() as _);
            libc::timer_settime(self.0, libc::TIMER_ABSTIME, &setting, std::ptr::null_mut()) == 0
        }
    }
}

impl Drop for ThreadTimer {
    fn drop(&mut self) {
        // SAFETY: the timer exists.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// Returns whether this thread gets a signal at `expiry`. The timer stays armed, so this takes one system call for each renewal of the
/// lease, and a thread that then sends no further TTL gets one needless signal.
fn arm_timer(expiry: Duration) -> bool {
    let expiry_nanos = expiry.as_nanos() as u64;
    ARMED_EXPIRY_NANOS.with(|armed_nanos| {
        let is_armed = armed_nanos.swap(expiry_nanos, SeqCst) == expiry_nanos
            || TIMER.with_borrow_mut(|timer| {
                *timer = timer.take().or_else(ThreadTimer::new);
                timer.as_ref().is_some_and(|timer| timer.set_expiry(expiry))
            });
        if !is_armed {
            armed_nanos.store(0, SeqCst);
        }
        is_armed
    })
}

/// Calls `write` with the nanoseconds of `ttl`, which become 0 at the expiry. The inode must have been published.
pub fn call_with_ttl<T>(state: &SharedState, ttl: Duration, write: impl FnOnce(&AtomicU32) -> T) -> T {
    TTL_NANOS.with(|ttl_nanos| {
        // A signal before this store makes `arm_timer` set the timer again, and a later one clears the TTL.
        ttl_nanos.store(ttl.subsec_nanos(), SeqCst);
        if !arm_timer(state.get_expiry()) || state.has_expired() || state.are_ttls_ended.load(SeqCst) {
            ttl_nanos.store(0, SeqCst);
        }
        write(ttl_nanos)
    })
}

/// Runs in the watchdog, and does not block.
pub fn invalidate_ttls(state: &SharedState) {
    for node_id in state.ttl_node_ids.iter().map(|slot| slot.load(SeqCst)).filter(|node_id| *node_id != 0) {
        invalidate_attributes(DEVICE, InodeNumber(node_id));
    }
}

/// Afterward the kernel has no TTL and gets none, although a thread of the mount process may still be running.
pub fn end_ttls(state: &SharedState) {
    state.are_ttls_ended.store(true, SeqCst);
    invalidate_ttls(state);
}

#[cfg(test)]
mod tests {
    use super::super::memory::read_clock;
    use super::*;

    #[test]
    fn timer_clears_the_ttl_for_each_new_expiry_and_again_for_a_past_one() {
        let wait_for_signal = |expiry| {
            TTL_NANOS.with(|ttl_nanos| {
                ttl_nanos.store(1, SeqCst);
                assert!(arm_timer(expiry), "expiry={expiry:?}");
                let deadline = read_clock() + Duration::from_secs(30);
                while ttl_nanos.load(SeqCst) != 0 {
                    assert!(read_clock() < deadline, "no signal (expiry={expiry:?})");
                    std::thread::yield_now();
                }
            })
        };
        assert!(arm_timer(read_clock() + Duration::from_secs(3600)));
        let expiry = read_clock() + Duration::from_millis(10);
        wait_for_signal(expiry);
        assert!(read_clock() >= expiry);
        wait_for_signal(expiry);
    }
}
