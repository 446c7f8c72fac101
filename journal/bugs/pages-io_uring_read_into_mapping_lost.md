# An `io_uring` read into a shared mapping is lost

Script: `pages/io_uring_read_into_mapping_lost`, an expected failure. It is what remains of [a bug that a tester (a model) found](pages-read_into_mapping_lost.md).

**Cause.** `fuse_get_user_pages` pins the buffer before the READ exists, and the READ has no address. `FUSE_NOTIFY_INVAL_INODE` is the only way to unmap a page, and its
`invalidate_inode_pages2_range` ignores the page's reference count. `fuse_file_mmap` makes the same call without a request. So a mount can neither see a pin nor wait for one.
It can only [store the data again](pages-aio_read_into_mapping_lost.md), which needs the address.

| Read | Why the address is unknown |
|---|---|
| `io_uring` | A worker thread shows no arguments. The submission ring keeps old entries that look like running ones, and a store to their buffers would corrupt memory |
| By a process that the mount may not trace | `/proc/TID/syscall` and `mem` are refused |
| Of another file system, with `O_DIRECT` | The mount gets no request |
| One of several reads in one `io_submit` that may be of the same bytes, or of over 256 requests | Nothing shows which request is running, and each READ would examine all of them |

No reply makes the kernel repeat the READ: `fuse_dev_do_write` refuses the restart codes, and `fuse_direct_io` ends the call at a short count.
