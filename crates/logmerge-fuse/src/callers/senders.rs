//! Finds the system call that sent a READ, a WRITE or a truncation, for what the request omits.
//!
//! A thread's current call is the sender, with one exception: `io_uring` runs a write to an `O_DIRECT` descriptor **inline**, on
//! the submitting thread, possibly at the end of an unrelated call. So such a write counts as that call's only if the kernel
//! stack shows that the call is still running.

use std::ops::Range;

use logmerge_adapter::port::WriteOrigin;
use logmerge_fs::InodeNumber;
use procfs::process::Process;
use rustix::fs::CWD;

use crate::linux::process::{KernelFunctions, ReadArguments, SystemCall, ThreadStatistics, WriteArguments};
use crate::own_mount::{identify_file, run_without_descriptors};

/// Parts of the names of kernel functions that have returned by the end of a system call.
const WRITE_CALL_FUNCTIONS: &[&str] =
    &["sys_write", "sys_pwrite", "vfs_write", "io_submit_one", "sys_io_submit", "splice"];
const IO_URING_FUNCTIONS: &[&str] = &["io_issue_sqe", "task_work_run"];
const TRUNCATION_FUNCTIONS: &[&str] = &["notify_change"];

fn classify_write(
    open_flags: i32,
    WriteArguments { has_offset, append_flags, .. }: WriteArguments,
) -> WriteOrigin {
    let is_append = append_flags & libc::RWF_APPEND != 0
        || open_flags & libc::O_APPEND != 0 && append_flags & libc::RWF_NOAPPEND == 0;
    match (is_append, has_offset) {
        (true, _) => WriteOrigin::Append,
        (false, true) => WriteOrigin::Offset,
        (false, false) => WriteOrigin::Position,
    }
}

/// A thread that waits for the reply to its request for a file.
#[derive(Clone, Copy)]
pub struct Sender {
    pub thread_id: u32,
    /// The device and inode numbers.
    pub file_identity: ((u32, u32), InodeNumber),
}

impl Sender {
    fn is_descriptor_of_file(self, descriptor: u32) -> bool {
        identify_file(CWD, format!("/proc/{}/fd/{descriptor}", self.thread_id)) == Some(self.file_identity)
    }

    /// Returns a field of `/proc/TID/fdinfo`.
    fn read_descriptor_field(self, descriptor: u32, name: &str) -> Option<String> {
        let text = std::fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", self.thread_id)).ok()?;
        text.lines().find_map(|line| Some(line.strip_prefix(name)?.trim().to_owned()))
    }

    /// Whether a transfer through `descriptor` may reach the file with the same buffers and offset.
    fn may_transfer_through(self, descriptor: u32) -> bool {
        let is_on_overlay = || {
            let mount_id: i32 = self.read_descriptor_field(descriptor, "mnt_id:")?.parse().ok()?;
            let mounts = Process::new(self.thread_id as i32).ok()?.mountinfo().ok()?;
            Some(mounts.iter().any(|mount| mount.mnt_id == mount_id && mount.fs_type == "overlay"))
        };
        self.is_descriptor_of_file(descriptor) || is_on_overlay() == Some(true)
    }

    /// Returns the addresses that receive the `length` bytes at `offset` of a direct READ, if only one read can have sent it.
    /// Call it only in `run_without_descriptors`.
    pub fn locate_read_buffers(self, offset: u64, length: u64) -> Option<Vec<Range<u64>>> {
        let reads = match SystemCall::read_blocking(self.thread_id) {
            Ok(SystemCall::Read(read)) => vec![read],
            // Without `FUSE_ASYNC_DIO`, `io_submit` itself waits for each READ.
            Ok(SystemCall::SubmitAio(requests)) => requests.list_reads(self.thread_id)?,
            _ => return None,
        };
        if ThreadStatistics::read(self.thread_id).has_flag(libc::PF_IO_WORKER)
            || KernelFunctions::read_request_stack(self.thread_id)
                .is_some_and(|stack| stack.contains_any(IO_URING_FUNCTIONS))
        {
            return None;
        }
        let mut candidates = reads.into_iter().filter_map(|read| {
            self.locate_in_read(read, offset, length).filter(|_| self.may_transfer_through(read.descriptor))
        });
        // The sender is among them. A store to the buffer of any other read would corrupt it.
        candidates.next().filter(|_| candidates.next().is_none())
    }

    /// Returns `None` unless `read` includes the `length` bytes at `offset`.
    fn locate_in_read(self, read: ReadArguments, offset: u64, length: u64) -> Option<Vec<Range<u64>>> {
        // The file position changes only at the end of the call.
        let read_position = || self.read_descriptor_field(read.descriptor, "pos:")?.parse().ok();
        let mut buffer_offset = read.offset.or_else(read_position).filter(|start| *start <= offset)?;
        let mut ranges = Vec::new();
        for [address, buffer_bytes] in read.buffers.list_buffers(self.thread_id)? {
            let get_address = |file_offset: u64| {
                address.checked_add(file_offset.saturating_sub(buffer_offset).min(buffer_bytes))
            };
            let range =
                get_address(offset)?..get_address(offset + length).filter(|end| *end <= i64::MAX as u64)?;
            ranges.extend((!range.is_empty()).then_some(range));
            buffer_offset = buffer_offset.saturating_add(buffer_bytes);
        }
        (buffer_offset >= offset + length).then_some(ranges)
    }

    /// Whether the sender is known to have asked for the truncation to `size_bytes`.
    pub async fn is_explicit_truncation(self, size_bytes: u64) -> bool {
        let is_matching_call = matches!(SystemCall::read(self.thread_id).await,
            Ok(SystemCall::Truncate { descriptor, size_bytes: argument }) if argument == size_bytes && self.is_descriptor_of_file(descriptor));
        // A worker of `io_uring` shows the call during which it was created.
        is_matching_call && !ThreadStatistics::read(self.thread_id).has_flag(libc::PF_IO_WORKER)
            || KernelFunctions::read_request_stack(self.thread_id)
                .is_some_and(|stack| stack.contains_any(TRUNCATION_FUNCTIONS))
    }

    pub async fn identify_write(self, open_flags: i32) -> WriteOrigin {
        let plain_write = classify_write(
            open_flags,
            WriteArguments { descriptor: 0, has_offset: false, buffers: Default::default(), append_flags: 0 },
        );
        let statistics = ThreadStatistics::read(self.thread_id);
        if statistics.has_flag(libc::PF_IO_WORKER) {
            return WriteOrigin::Unknown;
        } else if statistics.has_flag(libc::PF_KTHREAD) {
            return plain_write;
        }
        let Ok(call) = SystemCall::read(self.thread_id).await else { return WriteOrigin::Untraceable };
        if open_flags & libc::O_DIRECT != 0 {
            match (call, KernelFunctions::read_request_stack(self.thread_id)) {
                (SystemCall::EnterIoUring, _) => return WriteOrigin::InlineIoUring,
                (_, Some(stack)) if stack.contains_any(IO_URING_FUNCTIONS) => {
                    return WriteOrigin::InlineIoUring;
                }
                (_, Some(stack)) if stack.contains_any(WRITE_CALL_FUNCTIONS) => {}
                (SystemCall::Write(WriteArguments { append_flags: 0, .. }), None) => {
                    return WriteOrigin::Untraceable;
                }
                _ => return WriteOrigin::Unknown,
            }
        }
        match call {
            SystemCall::Transfer => plain_write,
            // A stacked file system, such as overlayfs, forwards a write to another descriptor.
            SystemCall::Write(write)
                if write.append_flags == 0 || self.is_descriptor_of_file(write.descriptor) =>
            {
                classify_write(open_flags, write)
            }
            SystemCall::SubmitAio(requests) => {
                let find_common_origin = move || {
                    let writes = requests.list_writes(self.thread_id)?.into_iter();
                    let mut origins = writes
                        .filter(|write| self.is_descriptor_of_file(write.descriptor))
                        .map(|write| classify_write(open_flags, write));
                    origins.next().filter(|first| origins.all(|origin| origin == *first))
                };
                let origin = tokio::spawn(run_without_descriptors(find_common_origin)).await;
                origin.ok().flatten().flatten().unwrap_or(WriteOrigin::Unknown)
            }
            SystemCall::Other | SystemCall::Read(_) => WriteOrigin::Untraceable,
            _ => WriteOrigin::Unknown,
        }
    }
}
