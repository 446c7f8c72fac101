//! Reads a sleeping thread's system call, and the memory that it refers to, from `/proc`.

use std::fs::File;
use std::os::unix::fs::FileExt;

use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::read_short_file;

/// How long a request waits for its sender to sleep.
const MAX_POLL_COUNT: usize = 10_000;
/// The most entries that are read from an array of `iocb` pointers or of `iovec`s.
const MAX_ENTRY_COUNT: u64 = 1024;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const AIO_WRITE_OPCODES: [u16; 2] = [1, 8];
const APPEND_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;

#[derive(Clone, Copy)]
pub enum SystemCall {
    Write(WriteArguments),
    /// `sendfile`, `splice` or `copy_file_range`.
    Transfer,
    SubmitAio {
        array_address: u64,
        request_count: u64,
        pointer_bytes: u64,
    },
    Truncate {
        descriptor: u32,
        size_bytes: u64,
    },
    EnterIoUring,
    Other,
}

#[derive(Clone, Copy)]
pub struct WriteArguments {
    pub descriptor: u32,
    /// `None` is the file position.
    pub offset: Option<u64>,
    /// `RWF_APPEND` and `RWF_NOAPPEND`.
    pub append_flags: i32,
    address: u64,
    /// In bytes, or in entries of a vector.
    length: u64,
    /// Set if `address` is that of a vector.
    pointer_bytes: Option<u64>,
}

impl SystemCall {
    /// Waits until the thread sleeps. Returns `None` if this process may not trace it.
    pub async fn read(thread_id: u32) -> Option<Self> {
        for _ in 0..MAX_POLL_COUNT {
            let text = read_short_file(thread_id, "syscall");
            if !text.starts_with("running") {
                let (number, words) = text.split_once(" 0x")?;
                let words = words.split(" 0x").map_while(|word| u64::from_str_radix(word, 16).ok());
                // A thread that entered the kernel by an interrupt has no arguments.
                let Some(&arguments) = Vec::from_iter(words).first_chunk() else { return Some(Self::Other) };
                return Some(Self::decode(number.parse().ok()?, arguments));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        None
    }

    fn decode(number: libc::c_long, arguments: [u64; 6]) -> Self {
        let (number, pointer_bytes) = convert_i386_number(number).map_or((number, 8), |number| (number, 4));
        let arguments = arguments.map(|argument| argument & u64::MAX >> (64 - 8 * pointer_bytes));
        let get_offset = |index: usize| match pointer_bytes {
            4 => arguments[index] | arguments[index + 1] << 32,
            _ => arguments[index],
        };
        let descriptor = arguments[0] as u32;
        let build_write = |is_vector: bool, offset: u64, flags: u64| {
            Self::Write(WriteArguments {
                descriptor,
                offset: (offset != u64::MAX).then_some(offset),
                append_flags: flags as i32 & APPEND_FLAGS,
                address: arguments[1],
                length: arguments[2],
                pointer_bytes: is_vector.then_some(pointer_bytes),
            })
        };
        match number {
            libc::SYS_write | libc::SYS_writev => build_write(number == libc::SYS_writev, u64::MAX, 0),
            libc::SYS_pwrite64 | libc::SYS_pwritev => {
                build_write(number == libc::SYS_pwritev, get_offset(3), 0)
            }
            libc::SYS_pwritev2 => build_write(true, get_offset(3), arguments[5]),
            libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => Self::Transfer,
            libc::SYS_io_submit => {
                Self::SubmitAio { array_address: arguments[2], request_count: arguments[1], pointer_bytes }
            }
            libc::SYS_ftruncate => Self::Truncate { descriptor, size_bytes: get_offset(1) },
            libc::SYS_io_uring_enter => Self::EnterIoUring,
            _ => Self::Other,
        }
    }
}

/// Returns the native equivalent of a 32-bit program's call. No native call with one of these numbers changes a file.
fn convert_i386_number(number: libc::c_long) -> Option<libc::c_long> {
    let native_number = match number {
        4 => libc::SYS_write,
        146 => libc::SYS_writev,
        181 => libc::SYS_pwrite64,
        187 | 239 | 377 => libc::SYS_sendfile,
        194 => libc::SYS_ftruncate,
        248 => libc::SYS_io_submit,
        313 => libc::SYS_splice,
        334 => libc::SYS_pwritev,
        379 => libc::SYS_pwritev2,
        _ => return None,
    };
    cfg!(target_arch = "x86_64").then_some(native_number)
}

/// A read can fault in a page of this process's own mount, so use it only in `run_without_descriptors`.
pub struct ThreadMemory(File);

impl ThreadMemory {
    pub fn open(thread_id: u32) -> Option<Self> {
        File::open(format!("/proc/{thread_id}/mem")).ok().filter(|_| cfg!(target_endian = "little")).map(Self)
    }

    fn read_words(&self, address: u64, word_count: u64, word_bytes: u64) -> Option<Vec<u64>> {
        let mut bytes = vec![0; (word_count * word_bytes) as usize];
        self.0.read_exact_at(&mut bytes, address).ok()?;
        let decode_word = |bytes: &[u8]| bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte));
        Some(bytes.chunks(word_bytes as usize).map(decode_word).collect())
    }

    pub fn list_writes(&self, call: SystemCall) -> Option<Vec<WriteArguments>> {
        let (addresses, pointer_bytes) = match call {
            SystemCall::Write(write) => return Some(vec![write]),
            SystemCall::SubmitAio {
                array_address,
                request_count: count @ ..=MAX_ENTRY_COUNT,
                pointer_bytes,
            } => (self.read_words(array_address, count, pointer_bytes)?, pointer_bytes),
            _ => return None,
        };
        let mut writes = Vec::new();
        for iocb_address in addresses {
            let [_, key_and_flags, command, address, length, offset] =
                *self.read_words(iocb_address, 6, 8)?.first_chunk()?;
            if AIO_WRITE_OPCODES.contains(&(command as u16)) {
                writes.push(WriteArguments {
                    descriptor: (command >> 32) as u32,
                    offset: Some(offset),
                    append_flags: (key_and_flags >> 32) as i32 & APPEND_FLAGS,
                    address,
                    length,
                    pointer_bytes: (command as u16 == AIO_WRITE_OPCODES[1]).then_some(pointer_bytes),
                });
            }
        }
        Some(writes)
    }

    /// Returns the address and the length of each buffer of `write`.
    pub fn list_buffers(&self, write: &WriteArguments) -> Option<Vec<[u64; 2]>> {
        let Some(pointer_bytes) = write.pointer_bytes else {
            return Some(vec![[write.address, write.length]]);
        };
        let words = self.read_words(write.address, 2 * write.length.min(MAX_ENTRY_COUNT), pointer_bytes)?;
        Some(words.as_chunks().0.to_vec())
    }

    /// Returns `length` bytes from `start_index` of the concatenation of `buffers`.
    pub fn read_buffers(&self, buffers: &[[u64; 2]], mut start_index: u64, length: usize) -> Option<Vec<u8>> {
        let (mut bytes, mut filled_length) = (vec![0; length], 0);
        for [address, buffer_length] in buffers {
            let skipped_length = start_index.min(*buffer_length);
            let part_length = (buffer_length - skipped_length).min((length - filled_length) as u64) as usize;
            let part = &mut bytes[filled_length..][..part_length];
            self.0.read_exact_at(part, address.checked_add(skipped_length)?).ok()?;
            start_index -= skipped_length;
            filled_length += part_length;
        }
        (filled_length == length).then_some(bytes)
    }
}
