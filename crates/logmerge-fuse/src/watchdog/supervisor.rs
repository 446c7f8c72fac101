//! Keeps the watchdog process running.

use std::io;
use std::process::{Child, Command};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tokio_util::sync::CancellationToken;

use crate::linux::process::ThreadStatistics;

const CHECKS_PER_LEASE: u32 = 40;
/// The mount stops after this many consecutive watchdogs have failed to start or ended before their first check.
const MAX_FAILURE_COUNT: u32 = 8;

/// Returns whether `child` exited successfully, which it does when the connection ends.
fn supervise_child(mut child: Child, check_interval: Duration) -> io::Result<bool> {
    let (process_id, (sender, receiver)) = (Pid::from_child(&child), mpsc::channel());
    std::thread::Builder::new().name("watchdog-reaper".into()).spawn(move || sender.send(child.wait()))?;
    let mut was_zombie = false;
    loop {
        match receiver.recv_timeout(check_interval) {
            // A killed process cannot be reaped while one of its threads waits for a page or an inode lock.
            Err(RecvTimeoutError::Timeout) if was_zombie => return Ok(false),
            Err(RecvTimeoutError::Timeout) => {}
            result => return Ok(result.map_err(io::Error::other)??.success()),
        }
        match ThreadStatistics::read(process_id.as_raw_pid() as u32).get_state() {
            Some('T') => _ = kill_process(process_id, Signal::CONT),
            state => was_zombie = state == Some('Z'),
        }
    }
}

/// Runs `command`, and runs it again whenever it fails. Cancels `failure` if that does not help.
pub fn start_supervisor(mut command: Command, lease: Duration, failure: CancellationToken) -> io::Result<()> {
    let (check_interval, (sender, receiver)) = (lease / CHECKS_PER_LEASE, mpsc::channel());
    // The watchdog takes the exit of the thread that started it for the exit of this process.
    std::thread::Builder::new().name("watchdog-parent".into()).spawn(move || {
        let mut child = match command.spawn() {
            Err(error) => return drop(sender.send(Err(error))),
            child => child,
        };
        sender.send(Ok(())).ok();
        let mut failure_count = 0;
        loop {
            let start_time = Instant::now();
            match child.and_then(|child| supervise_child(child, check_interval)) {
                Ok(true) => return,
                result => tracing::warn!(error = ?result.err(), "the watchdog ended; restarting it"),
            }
            failure_count = if start_time.elapsed() < check_interval { failure_count + 1 } else { 0 };
            if failure_count == MAX_FAILURE_COUNT {
                failure.cancel();
            }
            std::thread::sleep(check_interval.saturating_sub(start_time.elapsed()));
            child = command.spawn();
        }
    })?;
    receiver.recv().map_err(io::Error::other)?
}
