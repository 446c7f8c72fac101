//! The descriptors and signals of the processes that the mount process starts.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::process::Signal;

// SAFETY: no thread that uses the standard output closes it.
pub const DEVICE: BorrowedFd<'static> = unsafe { BorrowedFd::borrow_raw(libc::STDOUT_FILENO) };
pub const PARENT_EXIT_SIGNAL: Signal = Signal::USR1;

pub fn build_signal_set(signals: &[Signal]) -> libc::sigset_t {
    // SAFETY: zeros are the empty set, and `sigaddset` only writes to it.
    unsafe {
        let mut set = std::mem::zeroed();
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, signal.as_raw()));
        set
    }
}

/// Runs between `fork` and `exec`. Signals to the process group or the service of the mount must not stop the new process.
pub fn detach_from_signals() -> io::Result<()> {
    let signals = build_signal_set(&[PARENT_EXIT_SIGNAL, Signal::TERM, Signal::INT, Signal::HUP]);
    // SAFETY: `signals` is a valid set.
    unsafe { libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut()) };
    Ok(rustix::process::setsid().map(drop)?)
}

/// Returns whether every thread of `process`, a pidfd, has exited within `timeout`.
pub fn wait_for_exit(process: &OwnedFd, timeout: Option<Duration>) -> bool {
    let mut entry = libc::pollfd { fd: process.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: the pointer is to one valid entry.
    unsafe { libc::poll(&mut entry, 1, timeout.map_or(-1, |timeout| timeout.as_millis() as i32)) > 0 }
}
