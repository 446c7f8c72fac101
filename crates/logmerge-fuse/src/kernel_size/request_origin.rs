//! Finds the system call that sent a WRITE or a truncation, for what the request omits.
//!
//! A thread's current call is the sender, with one exception: `io_uring` runs a write to an `O_DIRECT` descriptor **inline**, on
//! the submitting thread, possibly at the end of an unrelated call. The kernel stack shows that. Without `CAP_SYS_ADMIN` it is
//! unreadable, and the call counts only if its arguments match the request and it cannot have completed already.

use std::sync::LazyLock;

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashMap;
use parking_lot::Mutex;
use rustix::fs::CWD;
use xxhash_rust::xxh3::xxh3_64;

use super::appends::WriteRequest;
use super::system_calls::{SystemCall, ThreadMemory, WriteArguments};
use crate::dispatch::Context;
use crate::linux::process::{ThreadStatistics, read_short_file};
use crate::own_mount::{identify_file, run_without_descriptors};

/// The entries of exited threads are removed from [`ThreadHistories`] at each multiple of this size (I12).
const HISTORY_SWEEP_COUNT: usize = 1 << 10;
const COMPARED_OPEN_FLAGS: i32 = libc::O_ACCMODE | libc::O_APPEND | libc::O_DIRECT;

static CAN_READ_STACKS: LazyLock<bool> = LazyLock::new(|| std::fs::read("/proc/thread-self/stack").is_ok());

#[derive(Clone, Copy, PartialEq)]
pub enum WriteOrigin {
    Identified {
        is_append: bool,
    },
    InlineIoUring,
    /// The thread's call cannot be read or decoded.
    Untraceable,
    /// A worker of `io_uring`, or one of several possible senders.
    Unknown,
}

/// The WRITEs to `O_DIRECT` descriptors that a thread sent while its `call_counts` were constant.
#[derive(Clone, Copy, Default)]
struct WriteSeries {
    /// The thread's completed calls that read, and that write.
    call_counts: [u64; 2],
    /// The total length of all but the last WRITE.
    earlier_bytes: u64,
    last_length: usize,
    last_checksum: u64,
}

#[derive(Clone, Copy, Default)]
struct ThreadHistory {
    current_writes: Option<WriteSeries>,
    /// Those of the last completed call that read or wrote.
    completed_writes: Option<WriteSeries>,
    /// The last `ftruncate`, until the thread starts another.
    truncation: Option<(InodeNumber, u64)>,
}

/// By thread id. Empty if kernel stacks are readable.
#[derive(Default)]
pub(super) struct ThreadHistories(Mutex<HashMap<u32, ThreadHistory>>);

impl ThreadHistories {
    fn update_history<T>(&self, thread_id: u32, update: impl FnOnce(&mut ThreadHistory) -> T) -> T {
        let mut histories = self.0.lock();
        if histories.len().is_multiple_of(HISTORY_SWEEP_COUNT) && !histories.contains_key(&thread_id) {
            histories.retain(|thread_id, _| std::fs::exists(format!("/proc/{thread_id}")).unwrap_or(true));
        }
        update(histories.entry(thread_id).or_default())
    }
}

fn parse_field(text: &str, prefix: &str, radix: u32) -> Option<u64> {
    u64::from_str_radix(text.lines().find_map(|line| line.strip_prefix(prefix))?.trim(), radix).ok()
}

/// The stack of a thread that a signal has woken is cut short.
fn read_request_stack(thread_id: u32) -> Option<String> {
    let stack = CAN_READ_STACKS.then(|| read_short_file(thread_id, "stack"))?;
    (stack.contains("fuse_") && stack == read_short_file(thread_id, "stack")).then_some(stack)
}

impl Context {
    /// Called before a WRITE can fail.
    pub fn record_write_request(&self, request: &WriteRequest) {
        if !request.has_flag(libc::O_DIRECT) || *CAN_READ_STACKS {
            return;
        }
        let text = read_short_file(self.thread_id(), "io");
        let [Some(read_count), Some(write_count)] =
            ["syscr:", "syscw:"].map(|name| parse_field(&text, name, 10))
        else {
            return;
        };
        let mut series = WriteSeries {
            call_counts: [read_count, write_count],
            earlier_bytes: 0,
            last_length: request.data.len(),
            last_checksum: xxh3_64(&request.data),
        };
        self.state.sizes.thread_histories.update_history(self.thread_id(), |history| {
            match history.current_writes {
                Some(last) if last.call_counts == series.call_counts => {
                    series.earlier_bytes = last.earlier_bytes + last.last_length as u64;
                }
                last => {
                    history.completed_writes =
                        last.filter(|last| last.call_counts == [read_count, write_count.wrapping_sub(1)]);
                }
            }
            history.current_writes = Some(series);
        });
    }

    /// Called for a GETXATTR of a file's capabilities, with which an `ftruncate` starts.
    pub fn record_truncation_start(&self) {
        if !*CAN_READ_STACKS {
            let mut histories = self.state.sizes.thread_histories.0.lock();
            histories.entry(self.thread_id()).and_modify(|history| history.truncation = None);
        }
    }

    /// Whether the caller is known to have asked for the truncation of `inode` to `size_bytes`.
    pub(super) async fn is_explicit_truncation(&self, inode: InodeNumber, size_bytes: u64) -> bool {
        let thread_id = self.thread_id();
        let call = SystemCall::read(thread_id).await;
        if let Some(stack) = read_request_stack(thread_id) {
            return !stack.contains("write_iter");
        }
        // A worker of `io_uring` shows the call during which it was created.
        !ThreadStatistics::read(thread_id).has_flag(libc::PF_IO_WORKER)
            && matches!(call, Some(SystemCall::Truncate { descriptor, size_bytes: argument })
                if argument == size_bytes && self.is_caller_link(&format!("fd/{descriptor}"), inode))
    }

    /// Returns whether the caller's current `ftruncate` has sent this request before.
    pub(super) fn record_truncation(&self, inode: InodeNumber, size_bytes: u64) -> bool {
        let replace_truncation =
            |history: &mut ThreadHistory| history.truncation.replace((inode, size_bytes));
        !*CAN_READ_STACKS
            && self.state.sizes.thread_histories.update_history(self.thread_id(), replace_truncation)
                == Some((inode, size_bytes))
    }

    pub(super) async fn identify_write(&self, inode: InodeNumber, request: &WriteRequest) -> WriteOrigin {
        let thread_id = self.thread_id();
        let plain_write = WriteOrigin::Identified { is_append: request.is_append(0) };
        let statistics = ThreadStatistics::read(thread_id);
        if statistics.has_flag(libc::PF_IO_WORKER) {
            return WriteOrigin::Unknown;
        } else if statistics.has_flag(libc::PF_KTHREAD) {
            return plain_write;
        }
        let Some(call) = SystemCall::read(thread_id).await else { return WriteOrigin::Untraceable };
        let is_inline = match call {
            _ if !request.has_flag(libc::O_DIRECT) => Some(false),
            SystemCall::EnterIoUring => Some(true),
            _ => read_request_stack(thread_id).map(|stack| stack.contains("task_work_run")),
        };
        match (call, is_inline) {
            (_, Some(true)) => return WriteOrigin::InlineIoUring,
            (SystemCall::Transfer, Some(false)) => return plain_write,
            // A stacked file system, such as overlayfs, forwards a write to another descriptor.
            (SystemCall::Write(WriteArguments { descriptor, append_flags, .. }), Some(false))
                if append_flags == 0 || self.is_caller_link(&format!("fd/{descriptor}"), inode) =>
            {
                return WriteOrigin::Identified { is_append: request.is_append(append_flags) };
            }
            (SystemCall::Other, Some(false)) => return WriteOrigin::Untraceable,
            _ => {}
        }
        let matcher = WriteMatcher {
            thread_id,
            file_identity: (self.state.watchdog.memory.get_device(), inode),
            request: request.clone(),
            history: self.state.sizes.thread_histories.0.lock().get(&thread_id).copied().unwrap_or_default(),
            call,
            may_be_inline: is_inline.is_none(),
        };
        let task = self.state.runtime.spawn(run_without_descriptors(move || matcher.detect_append()));
        match task.await {
            Ok(Some(Some(is_append))) => WriteOrigin::Identified { is_append },
            _ => WriteOrigin::Unknown,
        }
    }
}

/// Compares `request` with the writes of `call`.
struct WriteMatcher {
    thread_id: u32,
    file_identity: ((u32, u32), InodeNumber),
    request: WriteRequest,
    history: ThreadHistory,
    call: SystemCall,
    may_be_inline: bool,
}

impl WriteMatcher {
    /// Returns whether the request is an append, if all of its possible senders agree.
    fn detect_append(&self) -> Option<bool> {
        let memory = ThreadMemory::open(self.thread_id)?;
        let mut writes = memory.list_writes(self.call)?;
        writes.retain(|write| {
            identify_file(CWD, format!("/proc/{}/fd/{}", self.thread_id, write.descriptor))
                == Some(self.file_identity)
        });
        let get_common_result = |writes: &[WriteArguments]| {
            let mut results = writes.iter().map(|write| self.request.is_append(write.append_flags));
            results.next().filter(|first| results.all(|result| result == *first))
        };
        if self.may_be_inline || get_common_result(&writes).is_none() {
            writes.retain(|write| self.match_write(&memory, write) == Some(true));
        }
        get_common_result(&writes)
    }

    fn match_write(&self, memory: &ThreadMemory, write: &WriteArguments) -> Option<bool> {
        let (request, buffers) = (&self.request, memory.list_buffers(write)?);
        let is_append = request.is_append(write.append_flags);
        let descriptor_text = read_short_file(self.thread_id, &format!("fdinfo/{}", write.descriptor));
        let open_flags = parse_field(&descriptor_text, "flags:", 8)? as i32;
        let has_data_at = |index| {
            memory.read_buffers(&buffers, index, request.data.len()).is_some_and(|data| data == request.data)
        };
        let has_data = if is_append {
            has_data_at(0) || has_data_at(self.history.current_writes?.earlier_bytes)
        } else {
            let start_offset = write.offset.or_else(|| parse_field(&descriptor_text, "pos:", 10))?;
            has_data_at(request.offset.checked_sub(start_offset)?)
        };
        if !has_data || (open_flags ^ request.open_flags) & COMPARED_OPEN_FLAGS != 0 {
            return Some(false);
        }
        // The kernel's size has passed the explicit offset of a completed call. The file position and the end of the file
        // advance with that size, so they prove nothing. An append through `O_APPEND` must not fail for that.
        let is_proven = if is_append { request.has_flag(libc::O_APPEND) } else { write.offset.is_some() };
        Some(!self.may_be_inline || is_proven || !self.may_have_completed(memory, &buffers)?)
    }

    /// Whether the thread's last completed call wrote the end of `buffers`.
    fn may_have_completed(&self, memory: &ThreadMemory, buffers: &[[u64; 2]]) -> Option<bool> {
        // The kernel does not count `io_submit`.
        self.history.current_writes.filter(|_| matches!(self.call, SystemCall::Write(_)))?;
        let Some(completed) = self.history.completed_writes else { return Some(false) };
        let total_bytes = buffers.iter().try_fold(0u64, |total, [_, length]| total.checked_add(*length))?;
        let Some(start_index) = total_bytes.checked_sub(completed.last_length as u64) else {
            return Some(false);
        };
        Some(
            xxh3_64(&memory.read_buffers(buffers, start_index, completed.last_length)?)
                == completed.last_checksum,
        )
    }
}
