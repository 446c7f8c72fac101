//! Finds out whether threads have passed a short section of kernel code, which sends no request at its end.

use std::time::{Duration, Instant};

use logmerge_adapter::port::Progress;
use logmerge_runtime::HashSet;
use procfs::process::{Process, Schedstat};

use super::{KernelFunctions, SystemCall, ThreadStatistics, ThreadStatus, parse_thread_file};

/// In clock ticks. CPU times are rounded down, so a rise of the sum of two by this much is at least one whole tick.
const MIN_PROGRESS_TICKS: u64 = 3;
/// Far more than a thread needs between two reads of an inode's fields.
const MIN_CPU_TIME: Duration = Duration::from_millis(1);
const RUNNABLE_POLL_INTERVAL: Duration = Duration::from_micros(250);
/// Parts of the names of the kernel functions in which a thread waits for a page.
const PAGE_WAIT_FUNCTIONS: &[&str] = &["folio_wait", "folio_lock", "wait_on_page", "lock_page"];
/// The same for the locks that a thread takes before it calls a file system, and for the end of a `vfork`.
const LOCK_WAIT_FUNCTIONS: &[&str] = &[
    "lock_rename",
    "lock_two",
    "start_dirop",
    "start_renaming",
    "do_unlinkat",
    "do_rmdir",
    "do_truncate",
    "filename_",
    "vfs_",
    "walk_component",
    "lookup_slow",
    "lookup_open",
    "d_alloc_parallel",
    "open_last_lookups",
    "path_openat",
    "iterate_dir",
    "chmod_common",
    "chown_common",
    "fdget_pos",
    "write_iter",
    "fuse_dio_lock",
    "fuse_flush",
    "fuse_fsync",
    "fuse_dir_fsync",
    "fuse_file_llseek",
    "fuse_file_fallocate",
    "fuse_copy_file_range",
    "kernel_clone",
    "vfork",
];
/// The same for the interruptible sleeps of an idle thread.
const IDLE_FUNCTIONS: &[&str] = &[
    "nanosleep",
    "futex",
    "pipe_",
    "poll",
    "select",
    "do_wait",
    "sigsuspend",
    "sigtimedwait",
    "pause",
    "wait_woken",
    "unix_",
];

/// Finds out whether a thread has applied a reply that was written before the first call.
pub struct ProgressProbe {
    thread_id: u32,
    first_cpu_ticks: Option<u64>,
    includes_page_waits: bool,
}

impl ProgressProbe {
    pub fn new(thread_id: u32, progress: Progress) -> Self {
        Self {
            thread_id,
            first_cpu_ticks: None,
            includes_page_waits: matches!(progress, Progress::AppliedResize),
        }
    }

    fn has_exited_or_used_cpu(&mut self, statistics: &ThreadStatistics) -> bool {
        match statistics.get_cpu_ticks() {
            Some(cpu_ticks) => {
                cpu_ticks >= *self.first_cpu_ticks.get_or_insert(cpu_ticks) + MIN_PROGRESS_TICKS
            }
            None => matches!(Process::new(self.thread_id as i32), Err(procfs::ProcError::NotFound(_))),
        }
    }

    /// Whether the thread has finished the path walk that it was in at the first call. A walk needs only microseconds of CPU
    /// time, and sleeps interruptibly only for a reply.
    pub fn has_finished_walk(&mut self) -> bool {
        let statistics = ThreadStatistics::read(self.thread_id);
        self.has_exited_or_used_cpu(&statistics)
            || matches!(statistics.get_state(), Some('T' | 't' | 'Z'))
            || KernelFunctions::read_wait_channel(self.thread_id).contains_any(IDLE_FUNCTIONS)
    }

    /// From the reply until it is applied, the thread is runnable or in an uninterruptible sleep, and it needs only
    /// microseconds of CPU time.
    pub fn has_progressed(&mut self) -> bool {
        let statistics = ThreadStatistics::read(self.thread_id);
        self.has_exited_or_used_cpu(&statistics)
            || match statistics.get_state() {
                None | Some('R') => false,
                Some('D') => self.is_in_later_wait(),
                Some(_) => true,
            }
    }

    fn is_in_later_wait(&self) -> bool {
        let function = KernelFunctions::read_wait_channel(self.thread_id);
        let is_in_other_call = || {
            matches!(SystemCall::try_read(self.thread_id), Some(Ok(SystemCall::Write(_) | SystemCall::Flush)))
        };
        function.contains_any(LOCK_WAIT_FUNCTIONS)
            || !self.includes_page_waits && (function.contains_any(PAGE_WAIT_FUNCTIONS) || is_in_other_call())
    }
}

/// What a thread that sends a notification is doing.
#[derive(Clone, Copy, PartialEq)]
pub enum Sleep {
    ForPage,
    /// An uninterruptible sleep, possibly for a page. The number differs for each.
    Unidentified(u64),
}

pub fn identify_sleep(thread_id: u32) -> Option<Sleep> {
    (ThreadStatistics::read(thread_id).get_state()? == 'D').then_some(())?;
    if KernelFunctions::read_wait_channel(thread_id).contains_any(PAGE_WAIT_FUNCTIONS) {
        return Some(Sleep::ForPage);
    }
    ThreadStatus::read(thread_id).count_sleeps().map(Sleep::Unidentified)
}

fn list_threads(process: &Process) -> impl Iterator<Item = procfs::process::Task> + use<> {
    process.tasks().into_iter().flatten().flatten()
}

/// Whether a debugger has stopped a thread of the process, or none of its threads is runnable or wakes up during `duration`.
/// For a process with a shorter timer, the latter shows a cgroup freezer.
pub async fn is_suspended(process_id: u32, duration: Duration) -> bool {
    let Ok(process) = Process::new(process_id as i32) else { return false };
    let list_ids = || list_threads(&process).map(|thread| thread.tid as u32);
    let count_sleeps = || {
        let statuses = list_ids().map(ThreadStatus::read);
        statuses.map(|status| status.count_sleeps().filter(|_| !status.is_runnable())).sum::<Option<u64>>()
    };
    if list_ids().any(|thread_id| ThreadStatistics::read(thread_id).get_state() == Some('t')) {
        return true;
    }
    let first_count = count_sleeps();
    tokio::time::sleep(duration).await;
    first_count.is_some() && first_count == count_sleeps()
}

pub fn list_all_threads() -> Vec<u32> {
    let list_ids = |path: String| {
        let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok())
    };
    list_ids("/proc".into()).flat_map(|process_id| list_ids(format!("/proc/{process_id}/task"))).collect()
}

/// The threads of `process_ids` and of their descendants.
pub fn list_descendant_threads(mut process_ids: Vec<u32>) -> Vec<u32> {
    let (mut visited_ids, mut thread_ids) = (HashSet::default(), Vec::new());
    while let Some(process_id) = process_ids.pop() {
        if visited_ids.insert(process_id)
            && let Ok(process) = Process::new(process_id as i32)
        {
            for thread in list_threads(&process) {
                thread_ids.push(thread.tid as u32);
                process_ids.extend(thread.children().unwrap_or_default());
            }
        }
    }
    thread_ids
}

struct RunnableThread {
    thread_id: u32,
    sleep_count: Option<u64>,
    start_cpu_time: Duration,
    /// The first CPU time of a running thread is that of the last scheduler tick.
    is_start_exact: bool,
}

impl RunnableThread {
    fn read(thread_id: u32) -> Option<Self> {
        // Parsing the status of each sleeping thread would triple the time of a scan.
        super::read_thread_file(thread_id, "status").contains("\nState:\tR").then_some(())?;
        let nanoseconds =
            parse_thread_file::<Schedstat>(thread_id, "schedstat").map(|stat| stat.sum_exec_runtime);
        Some(Self {
            thread_id,
            sleep_count: ThreadStatus::read(thread_id).count_sleeps(),
            start_cpu_time: Duration::from_nanos(nanoseconds.unwrap_or(0)),
            is_start_exact: false,
        })
    }

    fn has_progressed(&mut self) -> bool {
        let Some(current) =
            Self::read(self.thread_id).filter(|current| current.sleep_count == self.sleep_count)
        else {
            return true;
        };
        if !self.is_start_exact && current.start_cpu_time != self.start_cpu_time {
            (self.start_cpu_time, self.is_start_exact) = (current.start_cpu_time, true);
        }
        current.start_cpu_time >= self.start_cpu_time + MIN_CPU_TIME
            || ThreadStatistics::read(self.thread_id).has_flag(libc::PF_EXITING)
    }
}

/// Threads that have not slept, used CPU time or started to exit since they were found runnable. Its functions block.
#[derive(Default)]
pub struct RunnableThreads(Vec<RunnableThread>);

impl RunnableThreads {
    /// Omits the calling thread.
    pub fn read(thread_ids: Vec<u32>) -> Self {
        let own_id = rustix::thread::gettid().as_raw_pid() as u32;
        Self(thread_ids.into_iter().filter(|id| *id != own_id).filter_map(RunnableThread::read).collect())
    }

    /// Returns those that remain after at most `timeout`.
    pub fn wait_for(mut self, timeout: Duration) -> Self {
        let start_time = Instant::now();
        while !self.is_empty() && start_time.elapsed() < timeout {
            std::thread::sleep(RUNNABLE_POLL_INTERVAL);
            self.0.retain_mut(|thread| !thread.has_progressed());
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_ids(&self) -> Vec<u32> {
        self.0.iter().map(|thread| thread.thread_id).collect()
    }
}
