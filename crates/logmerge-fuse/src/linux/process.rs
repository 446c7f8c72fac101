//! What `/proc` says about the thread that sent a request. Each read costs about 10 µs.

use std::time::{Duration, Instant};

use logmerge_fs::Attributes;
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use rustix::thread::CapabilitySet;

/// Enough for `stat` and for the innermost 64 frames, which is all that `stack` has.
const SHORT_FILE_BYTES: usize = 4096;
/// How often a stack is read before the caller is assumed not to be checking a permission.
const STACK_READ_ATTEMPTS: usize = 3;
/// In clock ticks. CPU times are rounded down, so a rise of the sum of two by this much is at least one whole tick.
const MIN_PROGRESS_TICKS: u64 = 3;
/// Parts of the names of the kernel functions in which a thread waits for a page.
const PAGE_WAIT_FUNCTIONS: [&str; 4] = ["folio_wait", "folio_lock", "wait_on_page", "lock_page"];
/// The same for the freezers of cgroup versions 1 and 2.
const FREEZER_FUNCTIONS: [&str; 2] = ["refrigerator", "freezer_trap"];
/// Shorter than the kernel takes to cycle through its thread ids.
const PROCESS_ID_TTL: Duration = Duration::from_millis(250);
/// `ProcessIds` is cleared at this size (I12).
const MAX_CACHED_THREADS: usize = 1 << 12;

/// Returns an empty string if the file cannot be read. This waits while the thread is in `execve`, which may send
/// a FLUSH: a FUSE thread may call it only for the sender of its current request, if that is not a FLUSH.
pub fn read_short_file(thread_id: u32, name: &str) -> String {
    let mut buffer = [0; SHORT_FILE_BYTES];
    let length = std::fs::File::open(format!("/proc/{thread_id}/task/{thread_id}/{name}"))
        .and_then(|mut file| std::io::Read::read(&mut file, &mut buffer));
    String::from_utf8_lossy(&buffer[..length.unwrap_or(0)]).into_owned()
}

/// Whether the thread, which is waiting for a GETATTR reply, is known to need it only for a permission check. Only
/// root can read kernel stacks.
pub fn is_checking_permission(thread_id: u32) -> bool {
    for _ in 0..STACK_READ_ATTEMPTS {
        let stack = read_short_file(thread_id, "stack");
        // The stack of a thread that is still on a CPU is empty or cut short.
        if stack.contains("fuse_") {
            return stack.contains(" fuse_permission+") && !stack.contains(" fuse_getattr+");
        }
    }
    false
}

/// If the thread is in an uninterruptible sleep, other than to unmap a file's pages, returns a number that differs for each sleep.
pub fn identify_sleep(thread_id: u32) -> Option<u64> {
    let count_sleeps = || ThreadStatus::read(thread_id).count_sleeps();
    count_sleeps().filter(|count| {
        ThreadStatistics::read(thread_id).get_state() == Some("D")
            && !read_short_file(thread_id, "wchan").contains("unmap_mapping")
            && count_sleeps() == Some(*count)
    })
}

/// Whether a debugger or a cgroup freezer has stopped a thread of the process. `SIGCONT` ends neither stop.
pub fn is_traced_or_frozen(process_id: u32) -> bool {
    let entries = std::fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).any(|thread_id| {
        let function = read_short_file(thread_id, "wchan");
        ThreadStatistics::read(thread_id).get_state() == Some("t")
            || FREEZER_FUNCTIONS.iter().any(|name| function.contains(name))
    })
}

/// Probes at each `interval` until the thread is exiting or has a fatal signal. An exiting thread sends no INTERRUPT.
pub async fn wait_until_exiting(thread_id: u32, interval: Duration) {
    let is_exiting = move || {
        ThreadStatus::read(thread_id).has_fatal_signal()
            || ThreadStatistics::read(thread_id).has_flag(libc::PF_EXITING)
    };
    loop {
        tokio::time::sleep(interval).await;
        if tokio::task::spawn_blocking(is_exiting).await.unwrap_or(false) {
            return;
        }
    }
}

/// The fields of `/proc/TID/stat` after the name.
pub struct ThreadStatistics(String);

impl ThreadStatistics {
    pub fn read(thread_id: u32) -> Self {
        Self(read_short_file(thread_id, "stat"))
    }

    /// `number` is as in `proc_pid_stat(5)`.
    fn get_field(&self, number: usize) -> Option<&str> {
        self.0.rsplit_once(") ")?.1.split(' ').nth(number - 3)
    }

    /// `flag` is a `PF_*` constant.
    pub fn has_flag(&self, flag: i32) -> bool {
        self.get_field(9)
            .and_then(|text| text.parse::<u32>().ok())
            .is_some_and(|flags| flags & flag as u32 != 0)
    }

    /// The core on which the thread last ran.
    pub fn get_core(&self) -> Option<usize> {
        self.get_field(39)?.parse().ok()
    }

    /// One letter, as in `proc_pid_stat(5)`.
    pub fn get_state(&self) -> Option<&str> {
        self.get_field(3)
    }

    pub fn is_runnable(&self) -> bool {
        self.get_state() == Some("R")
    }

    /// Whether a thread of this process is in an uninterruptible sleep, other than for the lock of its memory map.
    pub fn is_waiting_for_page(thread_id: u32) -> bool {
        Self::read(thread_id).get_state() == Some("D") && {
            let function = read_short_file(thread_id, "wchan");
            !["vma", "mmap", "gup", "user_pages"].iter().any(|part| function.contains(part))
        }
    }

    fn get_cpu_ticks(&self) -> Option<u64> {
        [14, 15].into_iter().map(|number| self.get_field(number)?.parse::<u64>().ok()).sum()
    }
}

/// Finds out whether a thread has applied a reply that was written before the first call.
pub struct ProgressProbe {
    pub thread_id: u32,
    first_cpu_ticks: Option<u64>,
    includes_page_waits: bool,
}

impl ProgressProbe {
    pub fn new(thread_id: u32) -> Self {
        Self { thread_id, first_cpu_ticks: None, includes_page_waits: false }
    }

    /// The thread must also have truncated or written its pages.
    pub fn for_truncation(thread_id: u32) -> Self {
        Self { includes_page_waits: true, ..Self::new(thread_id) }
    }

    /// Probes at each `interval` until the thread has progressed or `condition` is false.
    pub async fn wait_while(mut self, interval: Duration, condition: impl Fn() -> bool) {
        while condition() {
            let probe = tokio::task::spawn_blocking(move || (!self.has_progressed()).then_some(self));
            let Ok(Some(probe)) = probe.await else { return };
            self = probe;
            tokio::time::sleep(interval).await;
        }
    }

    /// Whether the thread has finished the path walk that it was in at the first call. A walk needs only microseconds of CPU
    /// time, and sleeps interruptibly only for a reply.
    pub fn has_finished_walk(&mut self) -> bool {
        let count_sleeps = || ThreadStatus::read(self.thread_id).count_sleeps();
        let (sleep_count, statistics) = (count_sleeps(), ThreadStatistics::read(self.thread_id));
        let Some(cpu_ticks) = statistics.get_cpu_ticks() else { return true };
        let function = read_short_file(self.thread_id, "wchan");
        // The function is "0" if the thread is running or may not be inspected.
        let is_sleeping_elsewhere = statistics.get_state() == Some("S")
            && function.len() > 1
            && !["fuse", "request_wait"].iter().any(|part| function.contains(part))
            && count_sleeps() == sleep_count;
        is_sleeping_elsewhere
            || matches!(statistics.get_state(), Some("T" | "t" | "Z"))
            || cpu_ticks >= *self.first_cpu_ticks.get_or_insert(cpu_ticks) + MIN_PROGRESS_TICKS
    }

    /// From the reply until it is applied, the thread is runnable or in an uninterruptible sleep within FUSE, and
    /// it needs only microseconds of CPU time. It waits for no page before it has applied the reply.
    pub fn has_progressed(&mut self) -> bool {
        let statistics = ThreadStatistics::read(self.thread_id);
        let Some(cpu_ticks) = statistics.get_cpu_ticks() else {
            return !std::fs::exists(format!("/proc/{}", self.thread_id)).unwrap_or(true);
        };
        if cpu_ticks >= *self.first_cpu_ticks.get_or_insert(cpu_ticks) + MIN_PROGRESS_TICKS {
            return true;
        }
        match statistics.get_state() {
            Some("R") => false,
            Some("D") => {
                let stack = read_short_file(self.thread_id, "stack");
                let function = read_short_file(self.thread_id, "wchan");
                // The stack is cut short if the thread has woken meanwhile.
                !stack.is_empty()
                    && !stack.contains("fuse_")
                    && stack == read_short_file(self.thread_id, "stack")
                    || !self.includes_page_waits
                        && PAGE_WAIT_FUNCTIONS.iter().any(|name| function.contains(name))
            }
            // A WRITE that this process has not read yet continues the system call.
            _ => {
                !self.includes_page_waits
                    || !read_short_file(self.thread_id, "stack").contains("fuse_perform_write")
            }
        }
    }
}

/// The contents of `/proc/TID/status`. Empty if the thread has exited or is in an unrelated PID namespace.
pub struct ThreadStatus(String);

impl ThreadStatus {
    pub fn read(thread_id: u32) -> Self {
        let bytes = std::fs::read(format!("/proc/{thread_id}/status")).unwrap_or_default();
        Self(String::from_utf8_lossy(&bytes).into_owned())
    }

    fn parse_field(&self, name: &str, radix: u32) -> impl Iterator<Item = u64> {
        let values = self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        values
            .unwrap_or_default()
            .split_whitespace()
            .filter_map(move |text| u64::from_str_radix(text, radix).ok())
    }

    fn has_mask_bits(&self, name: &str, bits: u64) -> bool {
        self.parse_field(name, 16).any(|mask| mask & bits != 0)
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.parse_field("Tgid", 10).next().map(|process_id| process_id as u32)
    }

    pub fn is_runnable(&self) -> bool {
        self.0.contains("\nState:\tR")
    }

    pub fn count_sleeps(&self) -> Option<u64> {
        self.parse_field("voluntary_ctxt_switches", 10).next()
    }

    /// The kernel delivers every fatal signal that dumps no core as a pending `SIGKILL`.
    pub fn has_fatal_signal(&self) -> bool {
        self.has_mask_bits("SigPnd", 1 << (libc::SIGKILL - 1))
    }

    pub fn has_capability(&self, capability: CapabilitySet) -> bool {
        self.has_mask_bits("CapEff", capability.bits())
    }

    pub fn is_in_group(&self, gid: u32) -> bool {
        // The fourth value of `Gid` is the one that file systems use.
        self.parse_field("Gid", 10)
            .skip(3)
            .chain(self.parse_field("Groups", 10))
            .any(|id| id == u64::from(gid))
    }

    /// The permission check of `open`. `access` is a union of `R_OK` and `W_OK`.
    pub fn has_access(&self, uid: u32, attributes: &Attributes, access: u32) -> bool {
        let shift = match (uid == attributes.uid, self.is_in_group(attributes.gid)) {
            (true, _) => 6,
            (false, true) => 3,
            (false, false) => 0,
        };
        // A capability held in a user namespace does not apply to every file, so only root's counts.
        attributes.permissions >> shift & access == access
            || uid == 0 && self.has_capability(CapabilitySet::DAC_OVERRIDE)
    }
}

/// Caches the process of each thread, with the time at which it was read.
#[derive(Default)]
pub struct ProcessIds(Mutex<HashMap<u32, (Option<u32>, Instant)>>);

impl ProcessIds {
    pub fn get_process_id(&self, thread_id: u32) -> Option<u32> {
        let mut by_thread = self.0.lock();
        if let Some((process_id, _)) =
            by_thread.get(&thread_id).filter(|entry| entry.1.elapsed() < PROCESS_ID_TTL)
        {
            return *process_id;
        }
        if by_thread.len() >= MAX_CACHED_THREADS {
            by_thread.clear();
        }
        let process_id = ThreadStatus::read(thread_id).get_process_id();
        by_thread.insert(thread_id, (process_id, Instant::now()));
        process_id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_maps_to_its_process() {
        let read_status = || ThreadStatus::read(rustix::thread::gettid().as_raw_pid() as u32);
        let status = std::thread::spawn(read_status).join().unwrap();
        assert_eq!(status.get_process_id(), Some(std::process::id()));
        assert!(!status.has_fatal_signal());
        assert_eq!(ThreadStatus::read(0).get_process_id(), None);
    }

    #[test]
    fn groups_include_supplementary_and_file_system_ids() {
        let status = ThreadStatus("Gid:\t1\t2\t3\t4\nGroups:\t20 30 \nSigPnd:\t0000000000000100\n".into());
        assert_eq!([1, 4, 20, 30, 40].map(|gid| status.is_in_group(gid)), [false, true, true, true, false]);
        assert!(status.has_fatal_signal());
    }
}
