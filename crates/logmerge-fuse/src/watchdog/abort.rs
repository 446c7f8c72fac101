//! A third process, which aborts the connection when the mount process and the watchdog have both been killed.
//!
//! No signal ends the wait of a notification for a page. Its thread keeps a device open, so the kernel does not end the
//! request that has locked that page. This process has no device. Its standard input is the shared memory, and its standard
//! output is the connection's `abort` file.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use super::WATCHDOG_ARGUMENT;
use super::child::{detach_from_signals, wait_for_exit};
use super::memory::{SharedMemory, SharedState};
use crate::linux::detached_mount::create_detached_mount;
use crate::linux::own_executable::build_own_command;
use crate::linux::process::{ThreadStatistics, ThreadStatus};

/// The first element of the process's command line.
pub const ABORT_PROCESS_NAME: &str = "fuse-abort";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Call it only while the file system is mounted, since the kernel reuses device numbers.
pub fn open_abort_file((major, minor): (u32, u32)) -> io::Result<File> {
    let connections = create_detached_mount("fusectl")?;
    let path = format!("{}/abort", major << 20 | minor);
    Ok(rustix::fs::openat(connections, path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// The process is no descendant of this one, so that it survives the killing of the process tree.
pub fn start_abort_process(state: &SharedState, memory_file: File) -> io::Result<()> {
    let mut command = build_own_command();
    command.arg0(ABORT_PROCESS_NAME).arg(WATCHDOG_ARGUMENT);
    command.stdin(memory_file).stdout(open_abort_file(state.get_device())?).stderr(Stdio::null());
    // SAFETY: the closure runs in a process with one thread, and calls only async-signal-safe functions.
    unsafe {
        command.pre_exec(|| match libc::fork() {
            0 => detach_from_signals(),
            -1 => Err(io::Error::last_os_error()),
            _ => libc::_exit(0),
        })
    };
    command.status().map(drop)
}

/// Returns when the process has exited or has been killed, even if one of its threads cannot exit.
fn wait_until_dead(process_id: i32) -> io::Result<()> {
    let descriptor = match Pid::from_raw(process_id).map(|id| pidfd_open(id, PidfdFlags::empty())) {
        None | Some(Err(rustix::io::Errno::SRCH)) => return Ok(()),
        Some(result) => result?,
    };
    let is_killed = || {
        ThreadStatistics::read(process_id as u32).has_flag(libc::PF_EXITING)
            || ThreadStatus::read(process_id as u32).has_fatal_signal()
    };
    while !is_killed() && !wait_for_exit(&descriptor, Some(CHECK_INTERVAL)) {}
    Ok(())
}

pub fn run_abort_process() -> io::Result<()> {
    rustix::thread::set_name(&std::ffi::CString::new(ABORT_PROCESS_NAME)?)?;
    let state = SharedMemory::map_file(&io::stdin())?;
    wait_until_dead(state.mount_process_id.load(SeqCst))?;
    // The watchdog needs the connection to drop the pages.
    wait_until_dead(state.watchdog_process_id.load(SeqCst))?;
    // It has no effect if the connection has ended.
    Ok(rustix::io::write(io::stdout(), b"1").map(drop)?)
}
