//! The reads in the submission queue of an `io_uring`, as in `io_uring(7)`.
//!
//! Only the queue's entries have a fixed layout, so nothing shows which of them are old. But the kernel returns an entry to
//! the application only at the end of `io_submit_sqes`, so a request that runs within that function is still among them.

use std::os::unix::fs::FileExt;

use procfs::process::{MMapPath, MemoryMap, Process};

use super::system_call::{CallBuffers, ReadArguments};

const ENTRY_BYTES: usize = 64;
/// Each READ examines all entries, and the `iovec` array of each vectored read.
const MAX_QUEUE_BYTES: u64 = 4096 * ENTRY_BYTES as u64;
const MAX_VECTORED_READ_COUNT: usize = 256;
const IORING_OFF_SQES: u64 = 0x1000_0000;
const IORING_OFF_MMAP_MASK: u64 = 0xf800_0000;
const IORING_OP_READV: u8 = 1;
const IORING_OP_READ: u8 = 22;
/// `IORING_OP_READ_FIXED`, `IORING_OP_READ_MULTISHOT` and `IORING_OP_READV_FIXED`.
const REGISTERED_BUFFER_OPCODES: [u8; 3] = [4, 49, 60];
const IOSQE_FIXED_FILE: u8 = 1 << 0;
const IOSQE_BUFFER_SELECT: u8 = 1 << 5;

#[derive(Default)]
pub struct QueuedReads {
    pub reads: Vec<ReadArguments>,
    /// The descriptors of the other reads, whose entries lack the buffer or the offset.
    pub other_descriptors: Vec<u32>,
}

impl QueuedReads {
    /// Lists the reads of a 64-bit thread in the ring whose file has `ring_inode`. Returns `None` if any may be missing. Reads the
    /// thread's memory, which fails for a ring before Linux 6.10.
    pub fn read_queue(thread_id: u32, ring_inode: u64) -> Option<Self> {
        let process = Process::new(thread_id as i32).ok()?;
        let has_entries = |mapping: &MemoryMap| {
            mapping.inode == ring_inode
                && mapping.offset & IORING_OFF_MMAP_MASK == IORING_OFF_SQES
                && matches!(&mapping.pathname, MMapPath::Path(path) if path.as_os_str() == "anon_inode:[io_uring]")
        };
        let (memory, mut entries) = (process.mem().ok()?, Vec::new());
        for (start, end) in
            process.maps().ok()?.into_iter().filter(has_entries).map(|mapping| mapping.address)
        {
            let old_length = entries.len();
            (old_length as u64 + (end - start) <= MAX_QUEUE_BYTES).then_some(())?;
            entries.resize(old_length + (end - start) as usize, 0);
            memory.read_exact_at(&mut entries[old_length..], start).ok()?;
        }
        Self::decode_entries(&entries)
    }

    fn decode_entries(entries: &[u8]) -> Option<Self> {
        let mut queue = Self::default();
        for entry in entries.as_chunks::<ENTRY_BYTES>().0 {
            let get_u32 = |index: usize| u32::from_ne_bytes(entry.as_chunks().0[index]);
            let get_u64 = |index: usize| u64::from_ne_bytes(entry.as_chunks().0[index]);
            let (opcode, flags, descriptor, offset) = (entry[0], entry[1], get_u32(1), get_u64(1));
            let is_plain_read = matches!(opcode, IORING_OP_READ | IORING_OP_READV);
            if !is_plain_read && !REGISTERED_BUFFER_OPCODES.contains(&opcode) {
                continue;
            }
            (flags & IOSQE_FIXED_FILE == 0).then_some(())?;
            // `io_uring` does not lock the file position, so that may have changed.
            if is_plain_read && flags & IOSQE_BUFFER_SELECT == 0 && offset != u64::MAX {
                let (is_vectored, address, count) =
                    (opcode == IORING_OP_READV, get_u64(2), get_u32(6).into());
                let buffers = CallBuffers { is_vectored, address, count, pointer_bytes: 8 };
                queue.reads.push(ReadArguments { descriptor, offset: Some(offset), buffers });
            } else if !queue.other_descriptors.contains(&descriptor) {
                queue.other_descriptors.push(descriptor);
            }
        }
        let vectored_count = queue.reads.iter().filter(|read| read.buffers.is_vectored).count();
        (vectored_count <= MAX_VECTORED_READ_COUNT).then_some(queue)
    }
}
