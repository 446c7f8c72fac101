//! A sleeping thread's system call, as in `proc_pid_syscall(5)`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use procfs::process::Process;

use super::read_thread_file;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long a request waits for its sender to sleep.
const MAX_POLL_COUNT: usize = 10_000;
/// The most entries that are read from an array of `iocb` pointers.
const MAX_AIO_REQUEST_COUNT: u64 = 1024;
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
    /// Whether `address` and `count` describe an array of `iovec`, instead of a buffer.
    is_vectored: bool,
    address: u64,
    count: u64,
}

#[derive(Clone, Copy)]
pub struct WriteArguments {
    pub descriptor: u32,
    /// Otherwise the call uses the file position.
    pub has_offset: bool,
    /// Whether the call is `write` or `pwrite`.
    pub has_one_buffer: bool,
    /// `RWF_APPEND` and `RWF_NOAPPEND`.
    pub append_flags: i32,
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

/// The `l_start` and `l_len` of a `struct flock` with `SEEK_END`.
#[derive(Clone, Copy)]
pub struct EndRelativeRange {
    pub start: i64,
    pub length: i64,
}

/// This process may not trace the thread.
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
        let Some(&arguments) = Vec::from_iter(words).first_chunk() else { return Some(Self::Other) };
        Some(Self::decode(number.parse().ok()?, arguments))
    }

    fn decode(number: libc::c_long, arguments: [u64; 6]) -> Self {
        let (number, pointer_bytes) = convert_i386_number(number).map_or((number, 8), |number| (number, 4));
        let arguments = arguments.map(|argument| argument & u64::MAX >> (64 - 8 * pointer_bytes));
        let get_offset = |index: usize| match pointer_bytes {
            4 => arguments[index] | arguments[index + 1] << 32,
            _ => arguments[index],
        };
        let descriptor = arguments[0] as u32;
        let build_write = |has_offset: bool, flags: u64| {
            let has_one_buffer = matches!(number, libc::SYS_write | libc::SYS_pwrite64);
            Self::Write(WriteArguments {
                descriptor,
                has_offset,
                has_one_buffer,
                append_flags: flags as i32 & APPEND_FLAGS,
            })
        };
        let build_read = |is_vectored: bool, offset: Option<u64>| {
            Self::Read(ReadArguments {
                descriptor,
                offset,
                is_vectored,
                address: arguments[1],
                count: arguments[2],
            })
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

fn read_words(memory: &File, address: u64, word_count: u64, word_bytes: u64) -> Option<Vec<u64>> {
    cfg!(target_endian = "little").then_some(())?;
    let mut bytes = vec![0; (word_count * word_bytes) as usize];
    memory.read_exact_at(&mut bytes, address).ok()?;
    let decode_word = |bytes: &[u8]| bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte));
    Some(Vec::from_iter(bytes.chunks(word_bytes as usize).map(decode_word)))
}

impl ReadArguments {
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
        Some(read_words(&memory, self.address, 2 * self.count, 8)?.as_chunks().0.to_vec())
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
    /// Reads the thread's memory. That can fault in a page of this process's own mount, so call it only in
    /// `run_without_descriptors`.
    pub fn list_writes(self, thread_id: u32) -> Option<Vec<WriteArguments>> {
        (self.request_count <= MAX_AIO_REQUEST_COUNT).then_some(())?;
        let memory = Process::new(thread_id as i32).ok()?.mem().ok()?;
        let mut writes = Vec::new();
        for iocb_address in read_words(&memory, self.array_address, self.request_count, self.pointer_bytes)? {
            let [_, key_and_flags, command] = *read_words(&memory, iocb_address, 3, 8)?.first_chunk()?;
            if AIO_WRITE_OPCODES.contains(&(command as u16)) {
                writes.push(WriteArguments {
                    descriptor: (command >> 32) as u32,
                    has_offset: true,
                    has_one_buffer: false,
                    append_flags: (key_and_flags >> 32) as i32 & APPEND_FLAGS,
                });
            }
        }
        Some(writes)
    }
}
