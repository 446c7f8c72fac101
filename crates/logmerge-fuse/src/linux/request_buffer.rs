//! The buffer into which each FUSE thread reads requests.
//!
//! Its pages must be mapped before they are needed. A page fault fails once the process is killed, and the kernel then ends the
//! request that it is copying with `EIO` instead of a connection error. A dying thread can still read a request, even its first.

use fuser::Request;

/// Fixed by `fuser`.
pub const REQUEST_BUFFER_BYTES: usize = (16 << 20) + 4096;

#[derive(Clone, Copy)]
pub struct RequestBuffer {
    start_address: usize,
}

impl RequestBuffer {
    /// The buffer of this thread, which starts with `request`.
    pub fn from_request(request: &Request) -> Self {
        let page_bytes = rustix::param::page_size();
        Self { start_address: std::ptr::from_ref(request).addr() / page_bytes * page_bytes }
    }

    pub fn populate_pages(self) {
        let length = logmerge_fs::MAX_ATOMIC_BYTES + 2 * rustix::param::page_size();
        // SAFETY: this advice changes no contents.
        unsafe { libc::madvise(self.start_address as *mut _, length, libc::MADV_POPULATE_WRITE) };
    }
}

/// For a thread that the barrier at the mount's start has missed.
pub fn populate_request_buffer(request: &Request) {
    thread_local!(static IS_POPULATED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    if !IS_POPULATED.replace(true) {
        RequestBuffer::from_request(request).populate_pages();
    }
}
