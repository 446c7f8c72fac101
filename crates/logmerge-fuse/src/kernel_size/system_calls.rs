//! Reads from `/proc` what a request omits about its system call. WRITE carries only the descriptor's flags.

use std::os::unix::fs::FileExt;

use crate::notifications::POLL_INTERVAL;
use crate::process::{ThreadStatistics, read_short_file};

/// How long a request waits for its sender to sleep.
const MAX_POLL_COUNT: usize = 1000;
/// The flags of a larger `io_submit` are unknown.
const MAX_AIO_REQUEST_COUNT: u64 = 1024;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const AIO_WRITE_OPCODES: [u16; 2] = [1, 8];
const APPEND_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;

/// Returns the write's [`APPEND_FLAGS`]. They are unknown for `io_uring`, for a 32-bit caller, and if this process may not
/// trace the thread.
pub(super) async fn read_append_flags(thread_id: u32) -> Option<i32> {
    let flags = read_system_call(thread_id)
        .await
        .and_then(|(number, arguments)| parse_append_flags(thread_id, number, &arguments));
    flags.or_else(|| ThreadStatistics::read(thread_id).has_flag(libc::PF_KTHREAD).then_some(0))
}

/// Whether the thread's truncation is the kernel's rollback of an asynchronous write, if that is known.
pub(super) async fn is_rolling_back(thread_id: u32) -> Option<bool> {
    match read_system_call(thread_id).await?.0 {
        libc::SYS_ftruncate => Some(false),
        libc::SYS_io_submit => Some(true),
        _ => None,
    }
}

/// Waits until the thread sleeps, and returns the number and the arguments of its system call.
async fn read_system_call(thread_id: u32) -> Option<(libc::c_long, String)> {
    for _ in 0..MAX_POLL_COUNT {
        let text = read_short_file(thread_id, "syscall");
        if !text.starts_with("running") {
            // A worker of `io_uring` shows the call during which it was created.
            let is_worker = ThreadStatistics::read(thread_id).has_flag(libc::PF_IO_WORKER);
            let (number, arguments) = text.split_once(' ').filter(|_| !is_worker)?;
            return Some((number.parse().ok()?, arguments.into()));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    None
}

fn parse_append_flags(thread_id: u32, number: libc::c_long, arguments: &str) -> Option<i32> {
    let get_argument =
        |index| u64::from_str_radix(arguments.split(' ').nth(index)?.strip_prefix("0x")?, 16).ok();
    match number {
        libc::SYS_pwritev2 => Some(get_argument(5)? as i32 & APPEND_FLAGS),
        libc::SYS_io_submit => read_aio_flags(thread_id, get_argument(2)?, get_argument(1)?),
        libc::SYS_write
        | libc::SYS_writev
        | libc::SYS_pwrite64
        | libc::SYS_pwritev
        | libc::SYS_splice
        | libc::SYS_copy_file_range
        | libc::SYS_sendfile => Some(0),
        _ => None,
    }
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
