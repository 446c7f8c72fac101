//! Finds out whether threads have passed a short section of kernel code, which sends no request at its end.

use std::time::{Duration, Instant};

use logmerge_adapter::port::Progress;
use logmerge_runtime::HashSet;
use procfs::process::{Process, Schedstat};

use super::{
    KernelFunctions, SystemCall, ThreadStatistics, ThreadStatus, parse_thread_file, read_thread_file,
};

/// In clock ticks. CPU times are rounded down, so a rise of the sum of two by this much is at least one whole tick.
const MIN_PROGRESS_TICKS: u64 = 3;
/// Far more than a thread needs between two reads of an inode's fields.
const MIN_CPU_TIME: Duration = Duration::from_millis(1);
const RUNNABLE_POLL_INTERVAL: Duration = Duration::from_micros(250);
/// Parts of the names of the kernel functions in which a thread waits for a page.
const PAGE_WAIT_FUNCTIONS: &[&str] = &["folio_wait", "folio_lock", "wait_on_page", "lock_page"];
/// The frames of FUSE, which applies each reply, and of what the VFS does between a RENAME or RMDIR and the change of its dentries.
const REPLY_FRAMES: &[&str] = &["fuse_", "detach_mounts", "shrink_dcache_parent"];
/// `/proc` omits the outer frames of a deeper stack.
const MAX_FRAME_COUNT: usize = 64;

/// Returns the complete stack of a thread that has slept in `state` throughout the call.
fn read_sleeping_stack(thread_id: u32, state: char) -> Option<KernelFunctions> {
    let count_sleeps = || {
        let status = ThreadStatus::read(thread_id);
        status.count_sleeps().filter(|_| status.has_state(state))
    };
    let (sleep_count, stack) = (count_sleeps()?, read_thread_file(thread_id, "stack"));
    // A thread sets its state while it is still on its CPU, which makes its stack incomplete. This fails until it has left.
    SystemCall::try_read(thread_id)?.ok()?;
    let is_complete = (1..MAX_FRAME_COUNT).contains(&stack.lines().count());
    (is_complete && count_sleeps()? == sleep_count).then_some(KernelFunctions(stack))
}

/// Whether the `stack` of an uninterruptible sleep shows that its thread has made `progress` since an earlier reply.
fn shows_progress(stack: &KernelFunctions, progress: Progress) -> bool {
    let innermost = KernelFunctions(stack.0.lines().take(1).collect());
    if !stack.contains_any(REPLY_FRAMES) || innermost.contains_any(&[" request_wait_answer"]) {
        return true;
    }
    let is_page_wait =
        innermost.contains_any(PAGE_WAIT_FUNCTIONS) || stack.contains_any(&["invalidate_inode_pages2"]);
    // FUSE itself sleeps only before a request. After a reply it calls the allocator and the caches, which may sleep.
    let precedes_request = !is_page_wait && innermost.contains_any(&["fuse_"]);
    match progress {
        Progress::AppliedResize => precedes_request,
        // The kernel stores a reply before it waits for a page or accesses the caller's memory.
        Progress::AppliedReply => {
            precedes_request || is_page_wait || stack.contains_any(&[" handle_mm_fault"])
        }
    }
}

/// Finds out whether a thread has applied a reply that was written before the first call.
pub struct ProgressProbe {
    thread_id: u32,
    first_cpu_ticks: Option<u64>,
    progress: Progress,
}

impl ProgressProbe {
    pub fn new(thread_id: u32, progress: Progress) -> Self {
        Self { thread_id, first_cpu_ticks: None, progress }
    }

    fn has_exited_or_used_cpu(&mut self, statistics: &ThreadStatistics) -> bool {
        match statistics.get_cpu_ticks() {
            Some(cpu_ticks) => {
                cpu_ticks >= *self.first_cpu_ticks.get_or_insert(cpu_ticks) + MIN_PROGRESS_TICKS
            }
            None => matches!(Process::new(self.thread_id as i32), Err(procfs::ProcError::NotFound(_))),
        }
    }

    /// Whether the thread has finished the path walks of the system call that has `registers`. A walk needs only microseconds of
    /// CPU time, and sleeps interruptibly only for a reply.
    pub fn has_finished_walk(&mut self, registers: Option<&str>) -> bool {
        let (thread_id, statistics) = (self.thread_id, ThreadStatistics::read(self.thread_id));
        let is_in_other_call = |registers| {
            let current = read_thread_file(thread_id, "syscall");
            !current.is_empty() && !current.starts_with("running") && current != registers
        };
        self.has_exited_or_used_cpu(&statistics)
            || match statistics.get_state() {
                None | Some('R') => false,
                Some('D') => registers.is_some_and(is_in_other_call),
                Some('S') => {
                    registers.is_some_and(is_in_other_call)
                        || read_sleeping_stack(self.thread_id, 'S')
                            .is_some_and(|stack| !stack.contains_any(REPLY_FRAMES))
                }
                Some(_) => true,
            }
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
        let is_in_other_call = || {
            matches!(SystemCall::try_read(self.thread_id), Some(Ok(SystemCall::Write(_) | SystemCall::Flush)))
        };
        read_sleeping_stack(self.thread_id, 'D').is_some_and(|stack| shows_progress(&stack, self.progress))
            || matches!(self.progress, Progress::AppliedReply) && is_in_other_call()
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
        read_thread_file(thread_id, "status").contains("\nState:\tR").then_some(())?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sleep_during_the_application_of_a_reply_shows_no_progress() {
        for (functions, expected) in [
            ("percpu_rwsem_wait mnt_want_write path_openat", [true, true]),
            ("rpc_wait_bit_killable nfs_rename vfs_rename", [true, true]),
            ("folio_wait_bit_common filemap_read ext4_file_read_iter", [true, true]),
            ("request_wait_answer __fuse_simple_request fuse_lookup", [true, true]),
            ("__fuse_copy_file_range fuse_copy_file_range vfs_copy_file_range", [true, true]),
            ("folio_wait_bit_common truncate_pagecache fuse_do_setattr", [true, false]),
            ("fuse_launder_folio invalidate_inode_pages2_range fuse_change_attributes", [true, false]),
            ("percpu_rwsem_wait ext4_page_mkwrite handle_mm_fault fuse_file_read_iter", [true, false]),
            ("reclaim_throttle try_to_free_pages iget5_locked fuse_iget fuse_lookup", [false, false]),
            ("synchronize_rcu_expedited __detach_mounts vfs_rename", [false, false]),
        ] {
            let stack =
                KernelFunctions(functions.split(' ').map(|name| format!("[<0>] {name}+0x1/0x2\n")).collect());
            let actual = [Progress::AppliedReply, Progress::AppliedResize]
                .map(|progress| shows_progress(&stack, progress));
            assert_eq!(actual, expected, "functions={functions}");
        }
    }
}
