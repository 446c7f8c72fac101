//! Waits on `CLOCK_BOOTTIME`, which unlike the runtime's clock advances while the machine is suspended.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::unix::AsyncFd;

use super::memory::SharedState;

pub struct ExpiryTimer(AsyncFd<OwnedFd>);

impl ExpiryTimer {
    pub fn new() -> io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps one open descriptor until it is dropped.
        Ok(Self(unsafe { AsyncFd::register(descriptor) }?))
    }

    pub async fn wait_for_expiry(&self, state: &SharedState) {
        while !state.has_expired() {
            let it_value = state.get_expiry().try_into().expect("64 bits of nanoseconds fit a timespec");
            let setting = Itimerspec { it_interval: Default::default(), it_value };
            timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &setting).expect("the setting is valid");
            if let Ok(mut readiness) = self.0.readable().await {
                readiness.clear_ready();
            }
        }
    }
}
