# A read into a shared mapping is lost if the mount cannot find its buffer

Script: `pages/io_uring_worker_read_into_mapping_lost`, an expected failure. It is what remains of [a bug that a tester (a model) found](pages-read_into_mapping_lost.md).

**Cause**, from Linux 6.12. `fuse_get_user_pages` pins the buffer before the READ exists, and the READ has no address. `FUSE_NOTIFY_INVAL_INODE` is the only way to unmap a page, and its
`invalidate_complete_folio2` ignores the page's reference count. `fuse_file_mmap` invalidates without a request. So a mount can neither see a pin nor wait for one.
It can only [store the data again](pages-aio_read_into_mapping_lost.md), which needs the address.

| Read | Why the address is unknown |
|---|---|
| By `io_uring` after its submission: in a worker or polling thread, linked to an earlier request, or repeated | The application may have reused the entry, and the kernel's copy is shown nowhere |
| By `io_uring` with a registered ring, file or buffer, a provided buffer, or the file position | The call or the entry lacks the ring, the file, the buffer or the offset |
| By `io_uring`, if another entry may be of the same bytes and has another buffer | The ring's head has no fixed address, and `fdinfo` needs a lock that the sender holds on newer kernels |
| By `io_uring` of a 32-bit program, with over 4,096 entries or 256 vectored reads, on a mount that is not root's, or before Linux 6.10 | The mount does not decode it, or cannot read the kernel stack or the ring |
| By a process that the mount may not trace | `/proc/TID/syscall` and `mem` are refused |
| Of another file system, with `O_DIRECT` | The mount gets no request |
| One of several reads in one `io_submit` that may be of the same bytes, or of over 256 requests | Nothing shows which request is running, and each READ would examine all of them |

**Failed attempt.** A build used the ring for every sender that shows `io_uring_enter`, without the checks of its stack. The script still lost pages in 5 of 5 copies, and
`pages/io-uring-read-overwrites-old-buffer` failed: a linked read's data went to the buffer of an old entry.

No reply makes the kernel repeat a `read` call: `fuse_dev_do_write` refuses the restart codes, and `fuse_direct_io` ends the call at a short count. `io_uring` does repeat a read after `EAGAIN`, but
`io_wq_submit_work` reports that error after a blocking attempt. And a repeated read pins its buffer before its READ again.
