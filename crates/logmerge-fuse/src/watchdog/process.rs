//! The watchdog process. Its standard input is the shared memory, and its standard output is a FUSE device.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use logmerge_adapter::port::{POLL_INTERVAL, UNBOUNDED_BYTES};
use logmerge_fs::ClientRegistration;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::abort::{ABORT_PROCESS_NAME, open_abort_file, run_abort_process};
use super::child::{DEVICE, PARENT_EXIT_SIGNAL, build_signal_set, detach_from_signals, wait_for_exit};
use super::memory::{SharedMemory, SharedState, Slot, read_clock};
use super::pages::{CachedFile, PageInvalidation, wait_for_workers};
use super::spare_threads::{start_spare_threads, try_start_job};
use super::timer::ExpiryTimer;
use super::ttls::{end_ttls, invalidate_ttls};
use super::{MARGINS_PER_LEASE, POLLS_PER_LEASE};
use crate::linux::notifications::{is_connected, raise_size};
use crate::linux::process::is_suspended;

const FUSE_NOTIFY_RESEND: i32 = 7;
const RESUMPTIONS_PER_LEASE: u32 = 80;
/// The time in which a thread that has found the last page reads the size: 250 ms by default.
const IDLE_PERIODS_PER_LEASE: u32 = 40;
const RAISE_BATCH_LENGTH: usize = 256;
const MAX_RAISING_THREAD_COUNT: usize = 64;

/// Held during the report of an exit, which the end of the connection must not interrupt.
static REPORT_LOCK: Mutex<()> = Mutex::new(());

/// Runs between `fork` and `exec` of the watchdog.
pub fn prepare_process(parent_id: Pid) -> io::Result<()> {
    detach_from_signals()?;
    rustix::process::set_parent_process_death_signal(Some(PARENT_EXIT_SIGNAL))?;
    if rustix::process::getppid() == Some(parent_id) { Ok(()) } else { Err(Errno::SRCH.into()) }
}

/// The main function of the process that [`mount`](crate::mount) starts with [`WATCHDOG_ARGUMENT`](crate::WATCHDOG_ARGUMENT).
///
/// Calls `report_exit` if the mount process has exited and its kernel can answer from no cache.
pub fn run_watchdog(report_exit: impl AsyncFnOnce(ClientRegistration)) -> io::Result<()> {
    if std::env::args_os().next().is_some_and(|name| name == ABORT_PROCESS_NAME) {
        return run_abort_process();
    }
    rustix::thread::set_name(c"mount-watchdog")?;
    crate::linux::core_dumps::disable_core_dumps();
    raise_priority();
    let state: &SharedState = Box::leak(Box::new(SharedMemory::map_file(&io::stdin())?));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mount_process = open_mount_process(state);
    let parent_exit = CancellationToken::new();
    let exit_guard = parent_exit.clone().drop_guard();
    start_spare_threads()?;
    std::thread::spawn(|| exit_with_connection(state));
    std::thread::spawn(move || {
        // SAFETY: both pointers are valid.
        unsafe { libc::sigwait(&build_signal_set(&[PARENT_EXIT_SIGNAL]), &mut 0) };
        // Before the invalidation can occupy the spare threads.
        try_start_job("resend", || resend_requests(state.get_lease() / POLLS_PER_LEASE));
        drop(exit_guard);
        fail_requests();
    });
    runtime
        .block_on(parent_exit.run_until_cancelled(handle_expiries(state, mount_process.as_ref())))
        .transpose()?;
    runtime.block_on(invalidate_after_exit(state));
    // The last thread of the mount process may still come to wait for a request.
    if let Some(descriptor) = mount_process {
        wait_for_exit(&descriptor, None);
    }
    if let Some(registration) = state.get_registration()
        && let _guard = REPORT_LOCK.lock()
        && runtime.block_on(confirm_invalidation(state))
    {
        runtime.block_on(report_exit(registration));
    }
    // `fail_requests` ends the blocked notifications.
    runtime.block_on(wait_for_workers());
    Ok(())
}

/// The watchdog has a quarter of a lease, however busy the host is.
fn raise_priority() {
    const NICE_VALUE: i32 = -20;
    let _ = rustix::process::setpriority_process(None, NICE_VALUE);
    // With autogroups, the value above counts only within this process's own session.
    let _ = std::fs::write("/proc/self/autogroup", NICE_VALUE.to_string());
}

/// Returns `None` if the mount process has exited.
fn open_mount_process(state: &SharedState) -> Option<OwnedFd> {
    let process_id = Pid::from_raw(state.mount_process_id.load(SeqCst))?;
    pidfd_open(process_id, PidfdFlags::empty())
        .ok()
        .filter(|_| rustix::process::getppid() == Some(process_id))
}

async fn handle_expiries(state: &SharedState, mount_process: Option<&OwnedFd>) -> io::Result<()> {
    let timer = ExpiryTimer::new()?;
    let interval = state.get_lease() / POLLS_PER_LEASE;
    loop {
        // A previous watchdog may have been killed during an invalidation.
        if state.phase.load(SeqCst).is_multiple_of(2) {
            timer.wait_for_expiry(state).await;
        }
        let expiry = state.get_expiry();
        state.start_invalidation();
        invalidate_ttls(state);
        let is_renewed = tokio::select! {
            biased;
            () = wait_until(interval, || !state.has_expired()) => true,
            () = invalidate_after_expiry(state, expiry, mount_process) => false,
        };
        state.phase.fetch_add(1, SeqCst);
        wait_until(interval, || is_renewed || state.get_expiry() != expiry).await;
    }
}

fn exit_with_connection(state: &SharedState) {
    // Each request would wake a blocking call.
    while is_connected(DEVICE) {
        std::thread::sleep(Duration::from_secs(1));
    }
    // `umount -f` syncs the loop device, and must not wait for a stopped mount process.
    // SAFETY: the call reads one byte, and fails for the descriptor -1.
    unsafe { libc::write(state.backing_abort_descriptor.load(SeqCst), b"1".as_ptr().cast(), 1) };
    let _guard = REPORT_LOCK.lock();
    std::process::exit(0);
}

fn send_header(code: i32, request_id: &[u8]) -> rustix::io::Result<usize> {
    rustix::io::write(DEVICE, &[&16u32.to_ne_bytes(), &code.to_ne_bytes(), request_id].concat())
}

/// A thread of the mount process that waits for a locked page keeps its device open, and with it the request that has
/// locked the page. From Linux 6.9 on, this queues such requests again. A dying thread can read them once more.
fn resend_requests(interval: Duration) {
    while send_header(FUSE_NOTIFY_RESEND, &[0; 8]).is_ok() {
        std::thread::sleep(interval);
    }
}

/// Answers every request with `ENOTCONN`, as the kernel does once the last device is closed.
fn fail_requests() {
    // Not zeros, so that the pages are mapped. A page fault fails while this process exits, and the kernel then ends the
    // request with `EIO`.
    let mut request = vec![1; crate::linux::request_buffer::REQUEST_BUFFER_BYTES];
    loop {
        match rustix::io::read(DEVICE, &mut request[..]) {
            // The kernel refuses the reply to a request that takes none.
            Ok(_) => drop(send_header(-libc::ENOTCONN, &request[8..16])),
            Err(Errno::INTR | Errno::NOENT | Errno::AGAIN) => {}
            Err(_) => return,
        }
    }
}

fn start_page_invalidation(state: &SharedState, predicate: impl Fn(&Slot) -> bool) -> PageInvalidation {
    let slots = state.list_used_slots().filter(|(_, slot)| predicate(slot));
    PageInvalidation::start(slots.map(|(inode, slot)| CachedFile {
        inode,
        has_modifiable_pages: slot.has_modifiable_pages.load(SeqCst),
    }))
}

fn raise_sizes(state: &SharedState) {
    let inodes = Vec::from_iter(state.list_used_slots().map(|(inode, _)| inode));
    let batches = Mutex::new(inodes.chunks(RAISE_BATCH_LENGTH));
    let raise_batches = || {
        for inode in std::iter::from_fn(|| batches.lock().next()).flatten() {
            raise_size(DEVICE, *inode, UNBOUNDED_BYTES);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..MAX_RAISING_THREAD_COUNT.min(inodes.len() / RAISE_BATCH_LENGTH) {
            let _ = std::thread::Builder::new().spawn_scoped(scope, raise_batches);
        }
        raise_batches();
    });
}

async fn wait_until(interval: Duration, condition: impl Fn() -> bool) {
    while !condition() {
        sleep(interval).await;
    }
}

/// `mount_process` is a pidfd.
async fn invalidate_after_expiry(state: &SharedState, expiry: Duration, mount_process: Option<&OwnedFd>) {
    let pages = start_page_invalidation(state, |slot| slot.has_pages.load(SeqCst));
    let grace_end = expiry + state.get_lease() / MARGINS_PER_LEASE / 2;
    tokio::select! {
        biased;
        () = resume_or_kill_mount(state, &pages, grace_end, mount_process) => {}
        () = raise_sizes_within_margin(state, &pages, grace_end) => {}
    }
}

/// Resumes the mount process while `pages` needs its replies. Returns if it has had to kill that process.
async fn resume_or_kill_mount(
    state: &SharedState,
    pages: &PageInvalidation,
    grace_end: Duration,
    mount_process: Option<&OwnedFd>,
) {
    let send_signal = |signal| mount_process.map(|process| pidfd_send_signal(process, signal));
    let process_id = state.mount_process_id.load(SeqCst) as u32;
    let interval = state.get_lease() / RESUMPTIONS_PER_LEASE;
    let is_overdue = || pages.needs_replies() && read_clock() >= grace_end && !state.is_phase_acknowledged();
    loop {
        sleep(interval).await;
        if pages.needs_replies() {
            send_signal(Signal::CONT);
            // A process that is merely short of CPU time keeps its uncommitted changes.
            if is_overdue() && is_suspended(process_id, interval).await && is_overdue() {
                break;
            }
        }
    }
    send_signal(Signal::KILL);
    // The killed process runs no more of its code, but its exit may wait for a core.
    let _ = rustix::process::kill_process(rustix::process::getpid(), PARENT_EXIT_SIGNAL);
    let _ = writeln!(
        io::stderr(),
        "the watchdog killed the traced or frozen mount process, whose pages outlasted its lease"
    );
}

async fn raise_sizes_within_margin(state: &SharedState, pages: &PageInvalidation, grace_end: Duration) {
    let [margin, idle_period, interval] =
        [MARGINS_PER_LEASE, IDLE_PERIODS_PER_LEASE, POLLS_PER_LEASE].map(|count| state.get_lease() / count);
    let drop_pages = wait_until(interval, || pages.is_complete());
    // A thread that got its reply just before the expiry has yet to read the size.
    let grace_period = sleep(grace_end.saturating_sub(read_clock()));
    let preparation = async { tokio::join!(drop_pages, grace_period) };
    let _ = timeout(margin - 2 * idle_period, preparation).await;
    // A thread that has just found the last page must not take its padding for data.
    sleep(idle_period).await;
    raise_sizes(state);
    wait_until(interval, || {
        pages.is_complete() || pages.has_reached_every_page() && state.is_phase_acknowledged()
    })
    .await;
}

/// Repeats the invalidation after the last thread of the mount process has exited, since until then it could send a reply. Returns
/// whether every notification has taken effect.
async fn confirm_invalidation(state: &SharedState) -> bool {
    let pages = start_page_invalidation(state, |_| true);
    let has_dropped_all = || pages.has_reached_every_page() && pages.count_blocked_notifications() == 0;
    if timeout(state.get_lease() / MARGINS_PER_LEASE, wait_until(POLL_INTERVAL, has_dropped_all))
        .await
        .is_err()
    {
        return false;
    }
    raise_sizes(state);
    // No notification works on an aborted connection, whose open files keep their pages.
    is_connected(DEVICE)
}

async fn invalidate_after_exit(state: &SharedState) {
    end_ttls(state);
    if state.list_used_slots().next().is_none() {
        return;
    }
    // A file without cached pages may have locked ones, which need the abort below.
    let pages = start_page_invalidation(state, |_| true);
    let _ = timeout(state.get_lease() / 20, wait_until(POLL_INTERVAL, || pages.is_complete())).await;
    sleep(state.get_lease() / IDLE_PERIODS_PER_LEASE / 10).await;
    raise_sizes(state);
    let _ =
        timeout(state.get_lease() / 4, wait_until(POLL_INTERVAL, || pages.has_reached_every_page())).await;
    // No other process would drop the remaining pages.
    wait_until(POLL_INTERVAL, || pages.has_reached_every_page() || pages.count_blocked_notifications() > 0)
        .await;
    // Without `resend_requests`, only an abort ends the requests that block notifications. Those keep the file system
    // mounted, so if one remains, the device number was not reused when the file was opened.
    if let Ok(mut abort_file) = open_abort_file(state.get_device())
        && pages.count_blocked_notifications() > 0
    {
        let _ = abort_file.write_all(b"1");
    }
}
