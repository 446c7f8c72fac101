//! Reads from `/proc` what a request omits about its system call. WRITE carries only the descriptor's flags.

use std::os::unix::fs::FileExt;

use logmerge_fs::InodeNumber;

use crate::dispatch::Context;
use crate::notifications::POLL_INTERVAL;
use crate::process::{ThreadStatistics, read_short_file};

/// How long a request waits for its sender to sleep.
const MAX_POLL_COUNT: usize = 1000;
/// The flags of a larger `io_submit` are unknown.
const MAX_AIO_REQUEST_COUNT: u64 = 1024;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const AIO_WRITE_OPCODES: [u16; 2] = [1, 8];
const APPEND_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;

/// A number and its arguments.
type SystemCall = (libc::c_long, [u64; 6]);

impl Context {
    /// Returns the write's [`APPEND_FLAGS`]. They are unknown for `io_uring`, for a 32-bit caller, and if this process may not
    /// trace the thread.
    pub(super) async fn read_append_flags(&self, inode: InodeNumber) -> Option<i32> {
        let thread_id = self.thread_id();
        match self.identify_system_call(inode).await {
            Some((libc::SYS_pwritev2, arguments)) => Some(arguments[5] as i32 & APPEND_FLAGS),
            Some((libc::SYS_io_submit, arguments)) => read_aio_flags(thread_id, arguments[2], arguments[1]),
            Some((libc::SYS_ftruncate, _)) => None,
            Some(_) => Some(0),
            None => ThreadStatistics::read(thread_id).has_flag(libc::PF_KTHREAD).then_some(0),
        }
    }

    /// Whether the truncation is the kernel's rollback of an asynchronous write, if that is known.
    pub(super) async fn is_rolling_back(&self, inode: InodeNumber) -> Option<bool> {
        match self.identify_system_call(inode).await?.0 {
            libc::SYS_ftruncate => Some(false),
            libc::SYS_io_submit => Some(true),
            _ => None,
        }
    }

    /// Returns the call by which the caller is changing `inode`. `io_uring` can run a request at the end of an unrelated call.
    async fn identify_system_call(&self, inode: InodeNumber) -> Option<SystemCall> {
        let call @ (number, arguments) = read_system_call(self.thread_id()).await?;
        let descriptor = match number {
            libc::SYS_write
            | libc::SYS_writev
            | libc::SYS_pwrite64
            | libc::SYS_pwritev
            | libc::SYS_pwritev2
            | libc::SYS_sendfile
            | libc::SYS_ftruncate => Some(arguments[0]),
            libc::SYS_splice | libc::SYS_copy_file_range => Some(arguments[2]),
            libc::SYS_io_submit => None,
            _ => return None,
        };
        let is_related = descriptor
            .is_none_or(|number| self.is_caller_link(&format!("fd/{}", number as u32), inode))
            && !may_run_task_work(self.thread_id());
        is_related.then_some(call)
    }
}

/// Only root can read the stack. Any other user assumes it of each process that has an `io_uring`.
fn may_run_task_work(thread_id: u32) -> bool {
    let stack = read_short_file(thread_id, "stack");
    if stack.contains("fuse_") {
        return stack.contains("task_work_run");
    }
    let Ok(entries) = std::fs::read_dir(format!("/proc/{thread_id}/fd")) else { return true };
    let mut targets = entries.filter_map(|entry| entry.ok()?.path().read_link().ok());
    targets.any(|target| target.as_os_str() == "anon_inode:[io_uring]")
        || std::fs::read(format!("/proc/{thread_id}/maps"))
            .is_ok_and(|maps| String::from_utf8_lossy(&maps).contains("[io_uring]"))
}

/// Waits until the thread sleeps, and returns its system call.
async fn read_system_call(thread_id: u32) -> Option<SystemCall> {
    for _ in 0..MAX_POLL_COUNT {
        let text = read_short_file(thread_id, "syscall");
        if !text.starts_with("running") {
            // A worker of `io_uring` shows the call during which it was created.
            let is_worker = ThreadStatistics::read(thread_id).has_flag(libc::PF_IO_WORKER);
            let (number, words) = text.split_once(" 0x").filter(|_| !is_worker)?;
            let arguments = words.split(" 0x").map_while(|word| u64::from_str_radix(word, 16).ok());
            return Some((number.parse().ok()?, *Vec::from_iter(arguments).first_chunk()?));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    None
}

/// Returns the flags of the writes among the `request_count` pointers at `array_address`, unless they differ.
fn read_aio_flags(thread_id: u32, array_address: u64, request_count: u64) -> Option<i32> {
    if request_count > MAX_AIO_REQUEST_COUNT || cfg!(target_endian = "big") {
        return None;
    }
    let memory = std::fs::File::open(format!("/proc/{thread_id}/mem")).ok()?;
    let read_word = |address: u64, index: u64| {
        let mut bytes = [0; 8];
        memory.read_exact_at(&mut bytes, address.checked_add(8 * index)?).ok()?;
        Some(u64::from_le_bytes(bytes))
    };
    let mut common_flags = None;
    for index in 0..request_count {
        let iocb_address = read_word(array_address, index)?;
        // `aio_lio_opcode` and `aio_rw_flags`
        if AIO_WRITE_OPCODES.contains(&(read_word(iocb_address, 2)? as u16)) {
            let flags = (read_word(iocb_address, 1)? >> 32) as i32 & APPEND_FLAGS;
            if *common_flags.get_or_insert(flags) != flags {
                return None;
            }
        }
    }
    common_flags
}
