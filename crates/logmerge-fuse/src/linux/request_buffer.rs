//! The buffer into which each FUSE thread reads requests.

use fuser::Request;

/// Fixed by `fuser`.
pub const REQUEST_BUFFER_BYTES: usize = (16 << 20) + 4096;

/// Maps the pages of this thread's buffer, which starts with `request`. A page fault fails once the process is killed, and the
/// kernel then ends the request that it is copying with `EIO` instead of a connection error.
pub fn populate_request_buffer(request: &Request) {
    thread_local!(static IS_POPULATED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    if !IS_POPULATED.replace(true) {
        let page_bytes = rustix::param::page_size();
        let start = std::ptr::from_ref(request).addr() / page_bytes * page_bytes;
        let length = logmerge_fs::MAX_ATOMIC_BYTES + 2 * page_bytes;
        // SAFETY: this advice changes no contents.
        unsafe { libc::madvise(start as *mut _, length, libc::MADV_POPULATE_WRITE) };
    }
}
