//! The watchdog process. Its standard input is the shared memory, and its standard output is a FUSE device.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::time::Duration;

use logmerge_fs::InodeNumber;
use rustix::io::Errno;
use rustix::process::{Pid, Signal};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::memory::{SharedMemory, SharedState, Slot};
use crate::kernel_size::{IDLE_PERIODS_PER_LEASE, UNBOUNDED_BYTES};
use crate::notifications::{drop_pages, raise_size, run_until_blocked};

// SAFETY: nothing closes the standard output.
const DEVICE: BorrowedFd<'static> = unsafe { BorrowedFd::borrow_raw(libc::STDOUT_FILENO) };
const PARENT_EXIT_SIGNAL: Signal = Signal::USR1;
const FUSE_NOTIFY_RESEND: i32 = 7;
/// Each locked or modified page blocks one until the mount process answers.
const MAX_THREAD_COUNT: usize = 8192;
/// Notifications that are neither finished nor known to be blocked.
const MAX_RUNNING_NOTIFICATIONS: usize = 128;
/// The parts into which a range with a locked page is divided.
const SPLIT_PART_COUNT: u64 = 32;

enum Event {
    LeaseExpired,
    ParentExited,
}

fn build_signal_set(signals: &[Signal]) -> libc::sigset_t {
    // SAFETY: zeros are the empty set, and `sigaddset` only writes to it.
    unsafe {
        let mut set = std::mem::zeroed();
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, signal.as_raw()));
        set
    }
}

/// Runs between `fork` and `exec`. Signals to the process group or the service of the mount must not stop the watchdog.
pub fn prepare_process(parent_id: Pid) -> io::Result<()> {
    let signals = build_signal_set(&[PARENT_EXIT_SIGNAL, Signal::TERM, Signal::INT, Signal::HUP]);
    // SAFETY: `signals` is a valid set.
    unsafe { libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut()) };
    rustix::process::setsid()?;
    rustix::process::set_parent_process_death_signal(Some(PARENT_EXIT_SIGNAL))?;
    if rustix::process::getppid() == Some(parent_id) { Ok(()) } else { Err(Errno::SRCH.into()) }
}

/// The main function of the process that [`mount`](crate::mount) starts with [`WATCHDOG_ARGUMENT`](crate::WATCHDOG_ARGUMENT).
pub fn run_watchdog() -> io::Result<()> {
    rustix::thread::set_name(c"mount-watchdog")?;
    let state: &SharedState = Box::leak(Box::new(SharedMemory::map_file(&io::stdin())?));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .max_blocking_threads(MAX_THREAD_COUNT)
        .build()?;
    let (expiry_sender, events) = mpsc::sync_channel(0);
    let exit_sender = expiry_sender.clone();
    std::thread::spawn(move || report_expiries(state, expiry_sender));
    std::thread::spawn(exit_with_connection);
    std::thread::spawn(move || {
        // SAFETY: both pointers are valid.
        unsafe { libc::sigwait(&build_signal_set(&[PARENT_EXIT_SIGNAL]), &mut 0) };
        std::thread::spawn(fail_requests);
        exit_sender.send(Event::ParentExited)
    });
    while let Ok(Event::LeaseExpired) = events.recv() {
        state.start_invalidation();
        runtime.block_on(invalidate_open_files(state, false));
        state.phase.fetch_add(1, SeqCst);
    }
    runtime.block_on(invalidate_open_files(state, true));
    // Dropping the runtime waits for the blocked notifications, which `fail_requests` ends.
    Ok(())
}

fn report_expiries(state: &SharedState, events: mpsc::SyncSender<Event>) {
    // A previous watchdog may have been killed during an invalidation.
    let mut is_due = !state.phase.load(SeqCst).is_multiple_of(2);
    let mut reported_expiry = Duration::ZERO;
    while !is_due || events.send(Event::LeaseExpired).is_ok() {
        let now =
            Duration::try_from(clock_gettime(ClockId::Boottime)).expect("a monotonic clock is not negative");
        let expiry = Duration::from_nanos(state.expiry_nanos.load(SeqCst));
        is_due = expiry <= now && std::mem::replace(&mut reported_expiry, expiry) != expiry;
        if !is_due {
            let wake_time = if expiry > now { expiry } else { now + state.get_lease() / 20 };
            let wake_time = wake_time.try_into().expect("64 bits of nanoseconds fit a timespec");
            let _ = rustix::thread::clock_nanosleep_absolute(ClockId::Boottime, &wake_time);
        }
    }
}

fn exit_with_connection() {
    // With no events requested, only the end of the connection is reported. Each request would wake a blocking call.
    let mut device = libc::pollfd { fd: libc::STDOUT_FILENO, events: 0, revents: 0 };
    // SAFETY: `device` is one valid entry.
    while unsafe { libc::poll(&mut device, 1, 0) } <= 0 {
        std::thread::sleep(Duration::from_secs(1));
    }
    std::process::exit(0);
}

/// Answers every request with `ENOTCONN`, as the kernel does once the last device is closed.
fn fail_requests() {
    let send_header = |code: i32, request_id: &[u8]| {
        rustix::io::write(DEVICE, &[&16u32.to_ne_bytes(), &code.to_ne_bytes(), request_id].concat())
    };
    // A thread of the mount process that waits for a locked page keeps its device open, and with it the request that has
    // locked the page. From Linux 6.9 on, this queues such requests again.
    let _ = send_header(FUSE_NOTIFY_RESEND, &[0; 8]);
    let mut request = vec![0; crate::REQUEST_BUFFER_BYTES];
    loop {
        match rustix::io::read(DEVICE, &mut request[..]) {
            // The kernel refuses the reply to a request that takes none.
            Ok(_) => drop(send_header(-libc::ENOTCONN, &request[8..16])),
            Err(Errno::INTR | Errno::NOENT | Errno::AGAIN) => {}
            Err(_) => return,
        }
    }
}

/// Takes less than the tenth of a lease after which the leader may fence this client.
async fn invalidate_open_files(state: &'static SharedState, has_parent_exited: bool) {
    let get_inode = |slot: &Slot| Some(InodeNumber(slot.inode.load(SeqCst))).filter(|inode| inode.0 != 0);
    let slots = &state.slots[..state.used_slot_count.load(SeqCst)];
    let files = Vec::from_iter(slots.iter().filter_map(get_inode).map(|inode| (inode, 0..UNBOUNDED_BYTES)));
    if files.is_empty() {
        return;
    }
    let mut page_task = tokio::spawn(drop_unlocked_pages(files));
    let is_finished = timeout(state.get_lease() / 20, &mut page_task).await.is_ok();
    // A thread that has just found the last page must not take its padding for data.
    let idle_period = state.get_lease() / IDLE_PERIODS_PER_LEASE;
    sleep(if has_parent_exited { idle_period / 10 } else { idle_period }).await;
    for slot in slots {
        // `has_writer` is set before `reader_count` rises, so it is loaded second.
        if let Some(inode) = get_inode(slot)
            && slot.reader_count.load(SeqCst) > 0
            && (has_parent_exited || !slot.has_writer.load(SeqCst))
        {
            raise_size(DEVICE, inode, UNBOUNDED_BYTES);
        }
    }
    if !is_finished && timeout(state.get_lease() / 4, &mut page_task).await.is_err() {
        page_task.abort();
    }
}

/// An invalidation stops at the first page that an unanswered request has locked. Its range is then divided, until each
/// blocked part is one page.
async fn drop_unlocked_pages(mut ranges: Vec<(InodeNumber, Range<u64>)>) {
    let mut notifications = JoinSet::new();
    loop {
        while notifications.len() < MAX_RUNNING_NOTIFICATIONS
            && let Some((inode, Range { start, end })) = ranges.pop()
        {
            notifications.spawn(async move {
                let is_finished =
                    run_until_blocked(move || drop_pages(DEVICE, inode, start, end - start)).await;
                (!is_finished).then_some((inode, start..end))
            });
        }
        let Some(result) = notifications.join_next().await else { return };
        if let Ok(Some((inode, bytes))) = result {
            ranges.extend(
                split_range(bytes, rustix::param::page_size() as u64).into_iter().map(|part| (inode, part)),
            );
        }
    }
}

/// Returns no parts for one page. The parts of a whole file double in length, since its size is unknown.
fn split_range(Range { mut start, end }: Range<u64>, page_bytes: u64) -> Vec<Range<u64>> {
    let (length, mut parts) = (end - start, Vec::new());
    while start < end && length > page_bytes {
        let part_bytes = if length == UNBOUNDED_BYTES { start } else { length / SPLIT_PART_COUNT };
        let part_end = end.min(start + part_bytes.max(1).next_multiple_of(page_bytes));
        parts.push(std::mem::replace(&mut start, part_end)..part_end);
    }
    parts
}
