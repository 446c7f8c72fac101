//! Keeps a mount process and its watchdog from dumping core.
//!
//! A dump first waits for every thread to stop. A thread in a request to its own mount, or in a notification that waits
//! for a page, cannot stop until that request is answered.

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

extern "C" fn exit_without_core(signal: libc::c_int) {
    let _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
    // SAFETY: `raise` is async-signal-safe. `SA_RESETHAND` has restored the default action.
    unsafe { libc::raise(signal) };
}

/// The process stays dumpable until such a signal, so that its user can attach a debugger or a profiler.
pub fn disable_core_dumps() {
    for signal in [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ] {
        // SAFETY: zeros are a valid `sigaction`, and the handler is async-signal-safe.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            if action.sa_sigaction != libc::SIG_IGN {
                action.sa_sigaction = exit_without_core as *const () as usize;
                action.sa_flags = libc::SA_RESETHAND | libc::SA_ONSTACK;
                libc::sigaction(signal, &action, std::ptr::null_mut());
            }
        }
    }
}
