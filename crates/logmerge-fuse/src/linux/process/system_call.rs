//! A sleeping thread's system call, as in `proc_pid_syscall(5)`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use logmerge_adapter::port::{EndRelativeRange, POLL_INTERVAL};
use procfs::process::Process;

use super::read_thread_file;

/// How long a request waits for its sender to sleep.
const MAX_POLL_COUNT: usize = 10_000;
/// The most entries that are read from an array of `iocb` pointers.
const MAX_AIO_REQUEST_COUNT: u64 = 1024;
/// `IOCB_CMD_PREAD` and `IOCB_CMD_PREADV`.
const AIO_READ_OPCODES: [u16; 2] = [0, 7];
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const AIO_WRITE_OPCODES: [u16; 2] = [1, 8];
const LOCK_COMMANDS: [i32; 6] =
    [libc::F_GETLK, libc::F_SETLK, libc::F_SETLKW, libc::F_OFD_GETLK, libc::F_OFD_SETLK, libc::F_OFD_SETLKW];
const APPEND_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;

#[derive(Clone, Copy)]
pub enum SystemCall {
    Read(ReadArguments),
    Write(WriteArguments),
    /// `sendfile`, `splice` or `copy_file_range`.
    Transfer,
    SubmitAio(AioRequests),
    Truncate {
        descriptor: u32,
        size_bytes: u64,
    },
    /// A `fallocate` with `FALLOC_FL_ZERO_RANGE`.
    ZeroRange,
    /// An `fcntl` that sets or tests a lock.
    Lock(LockArguments),
    /// `fsync`, `fdatasync` or `close`.
    Flush,
    Sync,
    EnterIoUring,
    Other,
}

#[derive(Clone, Copy)]
pub struct ReadArguments {
    pub descriptor: u32,
    /// `None` if the call uses the file position.
    pub offset: Option<u64>,
    pub buffers: CallBuffers,
}

#[derive(Clone, Copy)]
pub struct WriteArguments {
    pub descriptor: u32,
    /// Otherwise the call uses the file position.
    pub has_offset: bool,
    pub buffers: CallBuffers,
    /// `RWF_APPEND` and `RWF_NOAPPEND`.
    pub append_flags: i32,
}

/// The memory that a read fills, or that a write copies.
#[derive(Clone, Copy, Default)]
pub struct CallBuffers {
    /// Whether `address` and `count` describe an array of `iovec`, instead of a buffer.
    pub is_vectored: bool,
    address: u64,
    count: u64,
    pointer_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct AioRequests {
    array_address: u64,
    request_count: u64,
    pointer_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct LockArguments {
    /// That of a `struct flock`.
    address: u64,
}

/// The thread has exited or has not slept, or a security module hides it.
pub struct Untraceable;

impl SystemCall {
    /// Waits until the thread sleeps.
    pub async fn read(thread_id: u32) -> Result<Self, Untraceable> {
        for _ in 0..MAX_POLL_COUNT {
            if let Some(result) = Self::try_read(thread_id) {
                return result;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(Untraceable)
    }

    /// The blocking form of [`Self::read`].
    pub fn read_blocking(thread_id: u32) -> Result<Self, Untraceable> {
        for poll_index in 0..MAX_POLL_COUNT {
            if let Some(result) = Self::try_read(thread_id) {
                return result;
            }
            std::thread::sleep(POLL_INTERVAL.min(Duration::from_micros(10 * poll_index as u64)));
        }
        Err(Untraceable)
    }

    /// Returns `None` if the thread is runnable.
    pub(super) fn try_read(thread_id: u32) -> Option<Result<Self, Untraceable>> {
        let text = read_thread_file(thread_id, "syscall");
        (!text.starts_with("running")).then(|| Self::parse(&text).ok_or(Untraceable))
    }

    fn parse(text: &str) -> Option<Self> {
        let (number, words) = text.split_once(" 0x")?;
        let words = words.split(" 0x").map_while(|word| u64::from_str_radix(word, 16).ok());
        // A thread that entered the kernel by an interrupt has no arguments.
        let Some(&[arguments @ .., stack_pointer]) = Vec::from_iter(words).first_chunk::<7>() else {
            return Some(Self::Other);
        };
        Some(Self::decode(number.parse().ok()?, arguments, stack_pointer))
    }

    fn decode(number: libc::c_long, arguments: [u64; 6], stack_pointer: u64) -> Self {
        let (number, pointer_bytes) =
            convert_i386_number(number, stack_pointer).map_or((number, 8), |number| (number, 4));
        let arguments = arguments.map(|argument| argument & u64::MAX >> (64 - 8 * pointer_bytes));
        let get_offset = |index: usize| match pointer_bytes {
            4 => arguments[index] | arguments[index + 1] << 32,
            _ => arguments[index],
        };
        let descriptor = arguments[0] as u32;
        let build_buffers = |is_vectored| CallBuffers {
            is_vectored,
            address: arguments[1],
            count: arguments[2],
            pointer_bytes,
        };
        let build_write = |has_offset: bool, flags: u64| {
            Self::Write(WriteArguments {
                descriptor,
                has_offset,
                buffers: build_buffers(!matches!(number, libc::SYS_write | libc::SYS_pwrite64)),
                append_flags: flags as i32 & APPEND_FLAGS,
            })
        };
        let build_read = |is_vectored: bool, offset: Option<u64>| {
            Self::Read(ReadArguments { descriptor, offset, buffers: build_buffers(is_vectored) })
        };
        match number {
            libc::SYS_read | libc::SYS_readv => build_read(number == libc::SYS_readv, None),
            libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2 => build_read(
                number != libc::SYS_pread64,
                Some(get_offset(3)).filter(|offset| *offset != u64::MAX),
            ),
            libc::SYS_write | libc::SYS_writev => build_write(false, 0),
            libc::SYS_pwrite64 | libc::SYS_pwritev => build_write(true, 0),
            libc::SYS_pwritev2 => build_write(get_offset(3) != u64::MAX, arguments[5]),
            libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => Self::Transfer,
            libc::SYS_io_submit => Self::SubmitAio(AioRequests {
                array_address: arguments[2],
                request_count: arguments[1],
                pointer_bytes,
            }),
            libc::SYS_ftruncate => Self::Truncate { descriptor, size_bytes: get_offset(1) },
            libc::SYS_fallocate if arguments[1] as i32 & libc::FALLOC_FL_ZERO_RANGE != 0 => Self::ZeroRange,
            libc::SYS_fsync | libc::SYS_fdatasync | libc::SYS_close => Self::Flush,
            libc::SYS_fcntl if LOCK_COMMANDS.contains(&(arguments[1] as i32)) => {
                Self::Lock(LockArguments { address: arguments[2] })
            }
            libc::SYS_sync => Self::Sync,
            libc::SYS_io_uring_enter => Self::EnterIoUring,
            _ => Self::Other,
        }
    }
}

/// Returns the native equivalent of a 32-bit program's call. No native call with one of these numbers changes a file.
fn convert_i386_number(number: libc::c_long, stack_pointer: u64) -> Option<libc::c_long> {
    let has_32_bit_stack = u32::try_from(stack_pointer).is_ok();
    let native_number = match number {
        // These two are also the native `close` and `io_pgetevents`.
        3 if has_32_bit_stack => libc::SYS_read,
        333 if has_32_bit_stack => libc::SYS_preadv,
        145 => libc::SYS_readv,
        180 => libc::SYS_pread64,
        378 => libc::SYS_preadv2,
        4 => libc::SYS_write,
        146 => libc::SYS_writev,
        181 => libc::SYS_pwrite64,
        187 | 239 | 377 => libc::SYS_sendfile,
        194 => libc::SYS_ftruncate,
        248 => libc::SYS_io_submit,
        313 => libc::SYS_splice,
        324 => libc::SYS_fallocate,
        334 => libc::SYS_pwritev,
        379 => libc::SYS_pwritev2,
        _ => return None,
    };
    cfg!(target_arch = "x86_64").then_some(native_number)
}

fn read_words(memory: &File, address: u64, word_count: u64, word_bytes: u64) -> Option<Vec<u64>> {
    cfg!(target_endian = "little").then_some(())?;
    let mut bytes = vec![0; (word_count * word_bytes) as usize];
    memory.read_exact_at(&mut bytes, address).ok()?;
    let decode_word = |bytes: &[u8]| bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte));
    Some(Vec::from_iter(bytes.chunks(word_bytes as usize).map(decode_word)))
}

impl CallBuffers {
    /// The addresses of the buffer, unless the call is vectored.
    pub fn get_single_buffer(self) -> Option<std::ops::Range<u64>> {
        (!self.is_vectored).then(|| self.address..self.address.saturating_add(self.count))
    }

    /// Returns the address and length of each buffer. Reads the thread's memory, like [`AioRequests::list_writes`].
    pub fn list_buffers(self, thread_id: u32) -> Option<Vec<[u64; 2]>> {
        if !self.is_vectored {
            return Some(vec![[self.address, self.count]]);
        }
        (self.count <= libc::UIO_MAXIOV as u64).then_some(())?;
        let memory = Process::new(thread_id as i32).ok()?.mem().ok()?;
        Some(read_words(&memory, self.address, 2 * self.count, self.pointer_bytes)?.as_chunks().0.to_vec())
    }
}

impl LockArguments {
    /// Returns `None` for any other `l_whence`. Reads the thread's memory, like [`AioRequests::list_writes`].
    pub fn read_end_relative_range(self, thread_id: u32) -> Option<EndRelativeRange> {
        let memory = Process::new(thread_id as i32).ok()?.mem().ok()?;
        let [type_and_whence, start, length] = *read_words(&memory, self.address, 3, 8)?.first_chunk()?;
        let range = EndRelativeRange { start: start as i64, length: length as i64 };
        (i32::from((type_and_whence >> 16) as u16) == libc::SEEK_END).then_some(range)
    }
}

impl AioRequests {
    pub fn count_requests(self) -> u64 {
        self.request_count
    }

    /// Reads the thread's memory. That can fault in a page of this process's own mount, so call it only in
    /// `run_without_descriptors`.
    pub fn list_writes(self, thread_id: u32) -> Option<Vec<WriteArguments>> {
        let writes = self.list_transfers(thread_id, AIO_WRITE_OPCODES)?.into_iter();
        Some(Vec::from_iter(writes.map(|(ReadArguments { descriptor, buffers, .. }, flags)| {
            WriteArguments { descriptor, has_offset: true, buffers, append_flags: flags & APPEND_FLAGS }
        })))
    }

    /// Like [`Self::list_writes`].
    pub fn list_reads(self, thread_id: u32) -> Option<Vec<ReadArguments>> {
        Some(self.list_transfers(thread_id, AIO_READ_OPCODES)?.into_iter().map(|(read, _)| read).collect())
    }

    /// Returns the arguments and `RWF_*` flags of each request that has one of `opcodes`, the second of which is vectored.
    fn list_transfers(self, thread_id: u32, opcodes: [u16; 2]) -> Option<Vec<(ReadArguments, i32)>> {
        let Self { array_address, request_count, pointer_bytes } = self;
        (request_count <= MAX_AIO_REQUEST_COUNT).then_some(())?;
        let memory = Process::new(thread_id as i32).ok()?.mem().ok()?;
        let mut transfers = Vec::new();
        for iocb_address in read_words(&memory, array_address, request_count, pointer_bytes)? {
            let [_, key_and_flags, command, address, count, offset] =
                *read_words(&memory, iocb_address, 6, 8)?.first_chunk()?;
            if let Some(index) = opcodes.iter().position(|opcode| *opcode == command as u16) {
                let buffers = CallBuffers { is_vectored: index == 1, address, count, pointer_bytes };
                let arguments =
                    ReadArguments { descriptor: (command >> 32) as u32, offset: Some(offset), buffers };
                transfers.push((arguments, (key_and_flags >> 32) as i32));
            }
        }
        Some(transfers)
    }
}
