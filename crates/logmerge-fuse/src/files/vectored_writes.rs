//! Applies a `writev` as one operation, although the kernel sends a WRITE for each 256 segments.
//!
//! At the first WRITE, the data of the whole call is copied from the sender's memory. Its later requests are only acknowledged. So no
//! read, release or commit comes between the parts. If the call cannot be read, each part is applied by itself, and reads and
//! releases wait for the last one (`file_cache::split_writes`).

use logmerge_fs::{Bytes, FileSystem, MAX_ATOMIC_BYTES};

use super::senders::{Sender, WriteOrigin};
use super::{OpenFile, OpenFiles, WriteRequest};
use crate::file_cache::may_be_split_write;
use crate::linux::process::{CallBuffers, SystemCall, WriteArguments, read_file_size_limit};
use crate::own_mount::run_without_descriptors;

/// The next WRITE of a call that the kernel has split.
#[derive(Clone, Copy)]
pub struct NextPart {
    thread_id: u32,
    buffers: CallBuffers,
    offset: u64,
    /// The end of the call's data, if all of it has been applied.
    applied_end: Option<u64>,
}

pub enum WritePart {
    /// The request is to be applied as it is.
    Separate,
    /// The first request of a call. `data` is that of the whole call. Record `next_part` once it has been applied.
    First { data: Bytes, next_part: NextPart },
    /// The first request of the call has applied this one's data.
    Applied,
}

impl OpenFiles {
    /// Called for each direct WRITE, before it takes any lock.
    pub(super) async fn identify_write_part(
        &self,
        file_system: &FileSystem,
        open_file: &OpenFile,
        request: &WriteRequest,
    ) -> WritePart {
        let sender = Sender::new(file_system, &self.watchdog, open_file.file.inode());
        let (thread_id, offset, length) = (sender.thread_id, request.offset, request.data.len() as u64);
        let expected_part = open_file.next_part.lock().take();
        let expected_part = expected_part.filter(|part| (part.thread_id, part.offset) == (thread_id, offset));
        if expected_part.is_none() && !may_be_split_write(length) {
            return WritePart::Separate;
        }
        let call = SystemCall::read(thread_id).await;
        let end_offset = offset + length;
        let record_next_part = |buffers, applied_end| {
            *open_file.next_part.lock() =
                Some(NextPart { thread_id, buffers, offset: end_offset, applied_end })
        };
        if let Some(NextPart { buffers, applied_end: Some(applied_end), .. }) = expected_part
            && end_offset <= applied_end
            && call
                .as_ref()
                .ok()
                .is_none_or(|call| matches!(call, SystemCall::Write(write) if write.buffers == buffers))
        {
            if end_offset < applied_end {
                record_next_part(buffers, Some(applied_end));
            }
            return WritePart::Applied;
        }
        let write = match call {
            Ok(SystemCall::Write(write)) if may_continue_call(write.buffers, length) => write,
            Ok(_) => return WritePart::Separate,
            Err(_) => {
                record_next_part(CallBuffers::default(), None);
                return WritePart::Separate;
            }
        };
        // A later part of a call that could not be read must not be taken for its first.
        let is_first = expected_part.is_none_or(|part| part.applied_end.is_some());
        let data = if is_first { Box::pin(read_call_data(sender, write, request)).await } else { None };
        match data {
            Some(data) if data.len() as u64 == length => WritePart::Separate,
            Some(data) => {
                let applied_end = Some(offset + data.len() as u64);
                let next_part =
                    NextPart { thread_id, buffers: write.buffers, offset: end_offset, applied_end };
                WritePart::First { data, next_part }
            }
            None => {
                record_next_part(write.buffers, None);
                WritePart::Separate
            }
        }
    }
}

/// Whether a `writev` of `buffers` can have filled all segments of a request with `length` bytes.
fn may_continue_call(buffers: CallBuffers, length: u64) -> bool {
    let page_bytes = rustix::param::page_size() as u64;
    buffers.is_vectored && buffers.count.saturating_mul(2) >= (MAX_ATOMIC_BYTES as u64 - length) / page_bytes
}

/// Returns the data of `write`, if that call has sent `request`, starts with its data, and is certain to send the rest.
async fn read_call_data(sender: Sender, write: WriteArguments, request: &WriteRequest) -> Option<Bytes> {
    let origin = sender.identify_write(request.open_flags).await;
    matches!(origin, WriteOrigin::Append | WriteOrigin::Offset | WriteOrigin::Position).then_some(())?;
    // The kernel shortens a call at `RLIMIT_FSIZE`, and at 2 GiB for a 32-bit program without `O_LARGEFILE`.
    let type_limit = if write.buffers.pointer_bytes == 4 { i32::MAX as u64 } else { i64::MAX as u64 };
    let size_limit = read_file_size_limit(sender.thread_id).unwrap_or(u64::MAX).min(type_limit);
    let max_bytes = size_limit.saturating_sub(request.offset).min(MAX_ATOMIC_BYTES as u64);
    let read_data = move || {
        sender.may_transfer_through(write.descriptor).then_some(())?;
        write.buffers.read_data(sender.thread_id, max_bytes)
    };
    let data = tokio::spawn(run_without_descriptors(read_data)).await.ok()???;
    data.starts_with(&request.data).then(|| data.into())
}
