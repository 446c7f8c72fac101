//! Answers the adapter's questions about threads from `/proc`.

use std::io;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::stream::{BoxStream, StreamExt};
use logmerge_adapter::port::{self, Call, Callers, KernelStack, LockRange, Progress, WriteOrigin};
use logmerge_fs::{Bytes, Caller, Credentials, InodeNumber};
use rustix::thread::CapabilitySet;
use tokio::task::spawn_blocking;

use super::LinuxPort;
use crate::callers::{self, Sender};
use crate::linux::blocking::spawn_unqueued;
use crate::linux::process::{
    self, KernelFunctions, ProgressProbe, SystemCall, ThreadStatistics, ThreadStatus,
};
use crate::own_mount::run_without_descriptors;

const CHOWN_CALL_NUMBERS: &[libc::c_long] = &[
    libc::SYS_fchown,
    libc::SYS_fchownat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chown,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lchown,
];

const PATH_LOOKUP_CALL_NUMBERS: &[libc::c_long] = &[
    libc::SYS_openat,
    libc::SYS_statx,
    libc::SYS_newfstatat,
    libc::SYS_faccessat,
    libc::SYS_faccessat2,
    libc::SYS_readlinkat,
    libc::SYS_mkdirat,
    libc::SYS_chdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_access,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
];

const RENAME_CALL_NUMBERS: &[libc::c_long] = &[
    libc::SYS_renameat2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_renameat,
    // `rename`, `renameat` and `renameat2` of i386 programs, and then the last two of 32-bit Arm programs. On arm64, the first is
    // also the native `renameat`. No other native call with one of these numbers resolves a path.
    38,
    302,
    353,
    329,
    382,
];

/// Returns the value of the sysctl `fs.NAME`, or 0.
fn read_file_system_setting(name: &str) -> u8 {
    let text = std::fs::read_to_string(format!("/proc/sys/fs/{name}"));
    text.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0)
}

fn box_stack(stack: KernelFunctions) -> Box<dyn KernelStack> {
    Box::new(stack)
}

impl LinuxPort {
    fn get_sender(&self, thread_id: u32, inode: InodeNumber) -> Sender {
        Sender { thread_id, file_identity: (self.watchdog.memory.get_device(), inode) }
    }
}

#[async_trait]
impl Callers for LinuxPort {
    fn read_status(&self, thread_id: u32) -> port::ThreadStatus {
        let status = ThreadStatus::read(thread_id);
        port::ThreadStatus {
            process_id: status.get_process_id(),
            is_runnable: status.is_runnable(),
            has_fatal_signal: status.has_fatal_signal(),
            has_cap_fowner: status.has_capability(CapabilitySet::FOWNER),
            has_cap_fsetid: status.has_capability(CapabilitySet::FSETID),
        }
    }

    fn read_credentials(&self, caller: Caller) -> Credentials {
        process::read_credentials(caller)
    }

    fn has_own_user_ids(&self, thread_id: u32) -> bool {
        process::has_own_user_ids(thread_id)
    }

    fn is_kernel_thread(&self, thread_id: u32) -> bool {
        ThreadStatistics::read(thread_id).has_flag(libc::PF_KTHREAD)
    }

    fn is_io_worker(&self, thread_id: u32) -> bool {
        ThreadStatistics::read(thread_id).has_flag(libc::PF_IO_WORKER)
    }

    fn is_sleeping_uninterruptibly(&self, thread_id: u32) -> bool {
        process::identify_sleep(thread_id).is_some()
    }

    fn is_umount_program(&self, thread_id: u32) -> bool {
        process::read_thread_file(thread_id, "comm").trim_end() == "umount"
    }

    fn read_file_size_limit(&self, thread_id: u32) -> Option<u64> {
        let limits = process::read_thread_file(thread_id, "limits");
        limits.split_once("Max file size")?.1.split_whitespace().next()?.parse().ok()
    }

    fn read_protection_level(&self) -> u8 {
        read_file_system_setting("protected_regular")
    }

    fn are_hard_links_protected(&self) -> bool {
        read_file_system_setting("protected_hardlinks") != 0
    }

    fn send_signal(&self, thread_id: u32, signal: i32) {
        if let Some(process_id) = ThreadStatus::read(thread_id).get_process_id() {
            // SAFETY: the call accesses no memory.
            unsafe { libc::syscall(libc::SYS_tgkill, process_id, thread_id, signal) };
        }
    }

    fn read_request_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>> {
        KernelFunctions::find_request_stack(|| self.stack_files.read_file(thread_id)).map(box_stack)
    }

    async fn wait_for_request_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>> {
        let _ = SystemCall::read(thread_id).await;
        self.read_request_stack(thread_id)
    }

    async fn wait_for_lookup_stack(&self, thread_id: u32) -> Option<Box<dyn KernelStack>> {
        KernelFunctions::read_lookup_stack(thread_id).await.map(box_stack)
    }

    async fn is_calling(&self, thread_id: u32, call: Call) -> Option<bool> {
        let numbers = match call {
            // Such a thread has the registers of its creator.
            Call::PathLookup | Call::Rename
                if self.is_io_worker(thread_id) || self.is_kernel_thread(thread_id) =>
            {
                return None;
            }
            Call::Chown => CHOWN_CALL_NUMBERS,
            Call::PathLookup => PATH_LOOKUP_CALL_NUMBERS,
            Call::Rename => RENAME_CALL_NUMBERS,
            Call::Sync => return Some(matches!(SystemCall::read(thread_id).await.ok()?, SystemCall::Sync)),
            Call::ZeroRange => {
                return Some(matches!(SystemCall::read(thread_id).await.ok()?, SystemCall::ZeroRange));
            }
        };
        let registers = self.read_call_registers(thread_id).await?;
        Some(numbers.contains(&registers.split_whitespace().next()?.parse().ok()?))
    }

    async fn read_call_registers(&self, thread_id: u32) -> Option<String> {
        loop {
            SystemCall::read(thread_id).await.ok()?;
            // A signal can wake the thread between the two reads.
            let registers = process::read_thread_file(thread_id, "syscall");
            if !registers.starts_with("running") {
                return Some(registers);
            }
        }
    }

    async fn read_lock_range(&self, thread_id: u32) -> LockRange {
        let Ok(SystemCall::Lock(arguments)) = SystemCall::read(thread_id).await else {
            return LockRange::Unknown;
        };
        let read_range = move || arguments.read_end_relative_range(thread_id);
        let range = tokio::spawn(run_without_descriptors(read_range)).await.ok().flatten().flatten();
        range.map_or(LockRange::Absolute, LockRange::EndRelative)
    }

    async fn is_in_unvectored_write(&self, thread_id: u32) -> bool {
        let is_in_write = move || {
            matches!(SystemCall::read_blocking(thread_id), Ok(SystemCall::Write(write)) if !write.buffers.is_vectored)
                && !ThreadStatistics::read(thread_id).has_flag(libc::PF_IO_WORKER)
        };
        spawn_unqueued(is_in_write).await == Ok(true)
    }

    async fn identify_write(&self, thread_id: u32, inode: InodeNumber, open_flags: i32) -> WriteOrigin {
        self.get_sender(thread_id, inode).identify_write(open_flags).await
    }

    async fn is_explicit_truncation(&self, thread_id: u32, inode: InodeNumber, size_bytes: u64) -> bool {
        self.get_sender(thread_id, inode).is_explicit_truncation(size_bytes).await
    }

    async fn copy_to_mapped_buffer(
        &self,
        thread_id: u32,
        inode: InodeNumber,
        offset: u64,
        slices: &[Bytes],
    ) -> io::Result<()> {
        callers::copy_to_mapped_buffer(
            &self.shared_mappings,
            self.get_sender(thread_id, inode),
            offset,
            slices,
        )
        .await
    }

    async fn wait_for_progress(
        &self,
        thread_id: u32,
        progress: Progress,
        interval: Duration,
        condition: &(dyn Fn() -> bool + Sync),
    ) {
        let mut probe = ProgressProbe::new(thread_id, progress);
        while condition() {
            let task = spawn_blocking(move || (!probe.has_progressed()).then_some(probe));
            let Ok(Some(unfinished)) = task.await else { return };
            probe = unfinished;
            tokio::time::sleep(interval).await;
        }
    }

    fn probe_walk(&self, thread_id: u32, registers: Option<String>) -> BoxStream<'static, ()> {
        let run_probe = move |mut probe: ProgressProbe| {
            let registers = registers.clone();
            let task = spawn_blocking(move || {
                (!probe.has_finished_walk(registers.as_deref())).then_some(((), probe))
            });
            async { task.await.ok().flatten() }
        };
        futures::stream::unfold(ProgressProbe::new(thread_id, Progress::AppliedReply), run_probe).boxed()
    }

    async fn wait_until_exiting(&self, thread_id: u32, interval: Duration) {
        let is_exiting = move || {
            ThreadStatus::read(thread_id).has_fatal_signal()
                || ThreadStatistics::read(thread_id).has_flag(libc::PF_EXITING)
        };
        loop {
            tokio::time::sleep(interval).await;
            if spawn_blocking(is_exiting).await.unwrap_or(false) {
                return;
            }
        }
    }

    async fn wait_for_threads(&self, thread_ids: Vec<u32>, timeout: Option<Duration>) {
        callers::wait_for_threads(thread_ids, timeout).await
    }

    async fn boost_delayed_threads(&self, thread_ids: Vec<u32>) {
        callers::boost_delayed_threads(thread_ids).await
    }

    fn list_own_threads(&self) -> Vec<u32> {
        process::list_descendant_threads(vec![std::process::id()])
    }

    async fn list_all_threads(&self) -> Vec<u32> {
        // Leaves the FUSE thread, whose scheduling policy a new thread would inherit.
        tokio::task::yield_now().await;
        spawn_blocking(process::list_all_threads).await.unwrap_or_default()
    }

    async fn list_delayed_users(&self, inode: Option<InodeNumber>, start_time: Instant) -> Vec<u32> {
        self.thread_scans.list_delayed_users(inode, start_time).await
    }
}
