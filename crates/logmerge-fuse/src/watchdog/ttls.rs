//! Keeps attribute TTLs within the lease. Entry TTLs are used only after a check of the parent's attributes.
//!
//! A TTL that starts before the expiry ends within the margin. It can start later in two ways:
//!
//! - The caller runs late. The watchdog invalidates the inode at the expiry, so the kernel discards the reply.
//! - The replying thread is stopped before its write, together with the watchdog. A timer signals that thread at the expiry. The
//!   handler runs before it resumes, and clears the TTL in the unsent reply.

use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use logmerge_fs::InodeNumber;

use super::child::DEVICE;
use super::memory::SharedState;
use crate::linux::notifications::invalidate_attributes;

thread_local! {
    static TTL_NANOS: AtomicU32 = const { AtomicU32::new(0) };
}

extern "C" fn clear_ttl(_signal: i32) {
    TTL_NANOS.with(|ttl_nanos| ttl_nanos.store(0, SeqCst));
}

/// Signals the thread that has created it.
struct ThreadTimer(libc::timer_t);

impl ThreadTimer {
    /// `expiry` is on `CLOCK_BOOTTIME`.
    fn start(expiry: Duration) -> Option<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: the handler only stores to a thread-local atomic that needs no initialization.
        HANDLER.call_once(|| _ = unsafe { libc::signal(libc::SIGRTMIN(), clear_ttl as *const () as _) });
        // SAFETY: zeros are a valid value of each structure, and the calls access only those.
        unsafe {
            let (mut event, mut setting, mut id): (libc::sigevent, libc::itimerspec, _) = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            (setting.it_value.tv_sec, setting.it_value.tv_nsec) =
                (expiry.as_secs() as _, expiry.subsec_nanos() as _);
            let timer =
                (libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut id) == 0).then(|| Self(id))?;
            (libc::timer_settime(id, libc::TIMER_ABSTIME, &setting, std::ptr::null_mut()) == 0)
                .then_some(timer)
        }
    }
}

impl Drop for ThreadTimer {
    fn drop(&mut self) {
        // SAFETY: the timer exists.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// Calls `write` with the nanoseconds of `ttl`, which become 0 at the expiry. The inode must have been published.
pub fn call_with_ttl<T>(state: &SharedState, ttl: Duration, write: impl FnOnce(&AtomicU32) -> T) -> T {
    TTL_NANOS.with(|ttl_nanos| {
        ttl_nanos.store(ttl.subsec_nanos(), SeqCst);
        let timer = ThreadTimer::start(state.get_expiry());
        if timer.is_none() || state.has_expired() || state.are_ttls_ended.load(SeqCst) {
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
