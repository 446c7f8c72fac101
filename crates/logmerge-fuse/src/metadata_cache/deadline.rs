//! Keeps a paused daemon from starting a TTL after its lease has ended.
//!
//! A thread can be stopped between reading the clock and writing a reply. So it has a timer, whose signal it
//! receives before it executes any instruction past the deadline. The handler answers the request with a TTL of 0,
//! and the kernel then refuses the thread's own reply as a duplicate.

use std::cell::RefCell;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Once;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering};
use std::time::Duration;
use std::{io, mem, ptr};

use fuser::RequestId;
use logmerge_fs::{Attributes, Bytes};
use rustix::time::{ClockId, clock_gettime};
use smallvec::SmallVec;

use crate::files::OpenReply;
use crate::linux::convert::to_fuse_attributes;

const CREATE_REPLY_BYTES: usize = 160;

/// A reply that is sent without `fuser`, which a signal handler cannot call. Its TTLs are 0 unless one is given.
pub struct EncodedReply<'a> {
    bytes: SmallVec<[u8; CREATE_REPLY_BYTES.next_power_of_two()]>,
    /// The header's `error` field, which the kernel reads during the write.
    error: &'a AtomicU32,
}

static NO_ERROR: AtomicU32 = AtomicU32::new(0);

impl<'a> EncodedReply<'a> {
    pub fn with_error(self, error: &'a AtomicU32) -> Self {
        Self { error, ..self }
    }

    /// Appends `data`. Async-signal-safe if that is empty, and leaves `errno` alone.
    pub fn write_to(&self, device: BorrowedFd<'_>, data: &[Bytes]) -> io::Result<()> {
        let to_part = |bytes: &[u8]| libc::iovec { iov_base: bytes.as_ptr() as _, iov_len: bytes.len() };
        let (length, rest) = self.bytes.split_first_chunk().expect("a reply starts with its length");
        let length =
            (u32::from_ne_bytes(*length) + data.iter().map(Bytes::len).sum::<usize>() as u32).to_ne_bytes();
        let (error, rest) = rest.split_at(size_of::<u32>());
        let error = libc::iovec { iov_base: self.error.as_ptr().cast(), iov_len: error.len() };
        let mut parts = SmallVec::<[_; 16]>::from_slice(&[to_part(&length), error, to_part(rest)]);
        parts.extend(data.iter().map(|bytes| to_part(bytes)));
        // SAFETY: the kernel only reads `parts`, which are valid, and `errno` belongs to this thread.
        unsafe {
            let saved_errno = *libc::__errno_location();
            let is_written = libc::writev(device.as_raw_fd(), parts.as_ptr(), parts.len() as _) >= 0;
            let errno = libc::__errno_location().replace(saved_errno);
            if is_written { Ok(()) } else { Err(io::Error::from_raw_os_error(errno)) }
        }
    }

    /// `fuse_out_header` and `fields`
    pub fn for_fields(request_id: RequestId, fields: &[u32]) -> Self {
        let length = (size_of::<[u64; 2]>() + size_of_val(fields)) as u32;
        let mut bytes = SmallVec::from_slice([length, 0].map(u32::to_ne_bytes).as_flattened());
        bytes.extend_from_slice(&request_id.0.to_ne_bytes());
        fields.iter().for_each(|field| bytes.extend_from_slice(&field.to_ne_bytes()));
        Self { bytes, error: &NO_ERROR }
    }

    /// `fuse_entry_out`
    pub fn for_lookup(request_id: RequestId, attributes: &Attributes, generation: u64) -> Self {
        Self::encode(request_id, &[attributes.inode.0, generation, 0, 0, 0], attributes, &[])
    }

    /// `fuse_entry_out` and `fuse_open_out`
    pub fn for_create(request_id: RequestId, attributes: &Attributes, (handle, flags): OpenReply) -> Self {
        let suffix: [&[u8]; 3] = [&handle.0.to_ne_bytes(), &flags.bits().to_ne_bytes(), &[0; 4]];
        Self::encode(request_id, &[attributes.inode.0, 0, 0, 0, 0], attributes, &suffix)
    }

    /// `fuse_attr_out`
    pub fn for_getattr(request_id: RequestId, attributes: &Attributes, ttl: Duration) -> Self {
        // 32 bits, followed by padding.
        let nanoseconds = u64::from(ttl.subsec_nanos().to_le()).to_le();
        Self::encode(request_id, &[ttl.as_secs(), nanoseconds], attributes, &[])
    }

    /// Encodes `fuse_out_header`, `prefix`, `fuse_attr` and `suffix`.
    fn encode(request_id: RequestId, prefix: &[u64], attributes: &Attributes, suffix: &[&[u8]]) -> Self {
        let fuser::FileAttr { ino, size, blocks, nlink, uid, gid, rdev, blksize, .. } =
            to_fuse_attributes(attributes);
        let mode = (attributes.file_type as u32) << 12 | attributes.permissions;
        let times = [attributes.atime, attributes.mtime, attributes.ctime];

        let mut bytes = SmallVec::from_slice(&[0; 2 * size_of::<u32>()]);
        [request_id.0].iter().chain(prefix).for_each(|word| bytes.extend_from_slice(&word.to_ne_bytes()));
        bytes.extend_from_slice([ino.0, size, blocks].map(u64::to_ne_bytes).as_flattened());
        bytes.extend_from_slice(times.map(|time| time.seconds.to_ne_bytes()).as_flattened());
        bytes.extend_from_slice(times.map(|time| time.nanoseconds.to_ne_bytes()).as_flattened());
        bytes.extend_from_slice(
            [mode, nlink, uid, gid, rdev, blksize, 0].map(u32::to_ne_bytes).as_flattened(),
        );
        suffix.iter().for_each(|field| bytes.extend_from_slice(field));
        let length = (bytes.len() as u32).to_ne_bytes();
        bytes[..length.len()].copy_from_slice(&length);
        Self { bytes, error: &NO_ERROR }
    }
}

type Fallback<'a> = (BorrowedFd<'a>, &'a EncodedReply<'a>);

thread_local! {
    /// Null, or a `Fallback` on this thread's stack. It has no destructor, so a signal handler may access it.
    static FALLBACK: AtomicPtr<()> = const { AtomicPtr::new(ptr::null_mut()) };
    static TIMER: RefCell<Option<ThreadTimer>> = RefCell::new(ThreadTimer::create());
}

extern "C" fn send_fallback(_signal: libc::c_int) {
    let fallback = FALLBACK.with(|pointer| pointer.swap(ptr::null_mut(), Ordering::SeqCst));
    // SAFETY: `send_before_deadline`, which this handler has interrupted, clears the pointer before it returns.
    if let Some((device, reply)) = unsafe { fallback.cast::<Fallback<'_>>().as_ref() } {
        // It fails if the thread's own reply came first.
        let _ = reply.write_to(*device, &[]);
    }
}

/// A `CLOCK_BOOTTIME` timer that signals the thread that created it.
struct ThreadTimer {
    id: libc::timer_t,
    deadline: Duration,
}

impl ThreadTimer {
    fn create() -> Option<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: zeros are valid values of both C structures, and the handler is async-signal-safe.
        unsafe {
            HANDLER.call_once(|| {
                let mut action: libc::sigaction = mem::zeroed();
                action.sa_sigaction = send_fallback as *const () as usize;
                action.sa_flags = libc::SA_RESTART;
                assert_eq!(libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut()), 0);
            });
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = libc::SIGRTMIN();
            event.sigev_notify_thread_id = libc::gettid();
            let mut id = ptr::null_mut();
            (libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut id) == 0)
                .then(|| Self { id, deadline: Duration::ZERO })
        }
    }

    /// Returns whether the timer is set. The deadline changes only once for each lease renewal.
    fn set_deadline(&mut self, deadline: Duration) -> bool {
        let setting = libc::itimerspec {
            it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 },
            it_value: libc::timespec {
                tv_sec: deadline.as_secs() as _,
                tv_nsec: deadline.subsec_nanos().into(),
            },
        };
        if self.deadline != deadline
            // SAFETY: `id` is a live timer.
            && unsafe { libc::timer_settime(self.id, libc::TIMER_ABSTIME, &setting, ptr::null_mut()) } == 0
        {
            self.deadline = deadline;
        }
        self.deadline == deadline
    }
}

impl Drop for ThreadTimer {
    fn drop(&mut self) {
        // SAFETY: `id` is a live timer, and is not used again.
        unsafe { libc::timer_delete(self.id) };
    }
}

struct FallbackGuard;

impl Drop for FallbackGuard {
    fn drop(&mut self) {
        FALLBACK.with(|pointer| pointer.store(ptr::null_mut(), Ordering::SeqCst));
    }
}

/// Calls `send`. If its argument is true, then either it writes its reply before `deadline` (on `CLOCK_BOOTTIME`),
/// or `fallback` is written to `device` first.
pub fn send_before_deadline(
    deadline: Duration,
    device: BorrowedFd<'_>,
    fallback: &EncodedReply<'_>,
    send: impl FnOnce(bool),
) {
    let mut fallback: Fallback<'_> = (device, fallback);
    let is_set =
        TIMER.with_borrow_mut(|timer| timer.as_mut().is_some_and(|timer| timer.set_deadline(deadline)));
    let _guard = FallbackGuard;
    FALLBACK.with(|pointer| pointer.store((&raw mut fallback).cast(), Ordering::SeqCst));
    // The timer may have fired before the fallback was published.
    send(is_set && Duration::try_from(clock_gettime(ClockId::Boottime)).is_ok_and(|now| now < deadline));
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn sender_that_is_delayed_past_the_deadline_is_preceded_by_the_fallback() {
        let (mut reader, writer) = std::io::pipe().unwrap();
        let error = AtomicU32::new(u32::from_ne_bytes(*b"back"));
        let fallback = EncodedReply { bytes: SmallVec::from_slice(b"fall\0\0\0\0 "), error: &error };
        let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap();
        send_before_deadline(now, std::io::pipe().unwrap().1.as_fd(), &fallback, |is_timely| {
            assert!(!is_timely)
        });
        send_before_deadline(now * 2 + Duration::from_secs(3600), writer.as_fd(), &fallback, |is_timely| {
            assert!(is_timely)
        });

        let delay = Duration::from_secs(1);
        let deadline = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap() + delay;
        send_before_deadline(deadline, writer.as_fd(), &fallback, |is_timely| {
            std::thread::sleep(delay);
            rustix::io::write(&writer, if is_timely { b"cached" } else { b"uncached" }).unwrap();
        });
        drop(writer);
        let mut output = String::new();
        reader.read_to_string(&mut output).unwrap();
        assert!(output == "fallback cached" || output.ends_with("uncached"), "output={output:?}");
    }
}
