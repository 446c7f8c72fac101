# An `io_uring` read into a shared mapping is lost

Script: `pages/io_uring_read_into_mapping_lost`, an expected failure. It is what remains of [a bug that a tester (a model) found](pages-read_into_mapping_lost.md).

**Cause**, from Linux 6.12. `fuse_get_user_pages` pins the buffer before the READ exists, and the READ has no address. `FUSE_NOTIFY_INVAL_INODE` is the only way to unmap a page, and its
`invalidate_complete_folio2` ignores the page's reference count. `fuse_file_mmap` invalidates without a request. So a mount can neither see a pin nor wait for one.
It can only [store the data again](pages-aio_read_into_mapping_lost.md), which needs the address.

| Read | Why the address is unknown |
|---|---|
| `io_uring` | The call has no address. The submission ring keeps old entries that look like running ones, and a store to their buffers corrupts memory |
| By a process that the mount may not trace | `/proc/TID/syscall` and `mem` are refused |
| Of another file system, with `O_DIRECT` | The mount gets no request |
| One of several reads in one `io_submit` that may be of the same bytes, or of over 256 requests | Nothing shows which request is running, and each READ would examine all of them |

**Failed attempt.** A FUSE file can be polled, so `io_file_supports_nowait` lets `io_read` run on the submitting thread. `io_submit_sqes` returns the entries to the application only at its end.
So if the sender's kernel stack had both functions, f235582 read all entries, and stored the data if those of that file and offset had one buffer. The script passed, though not with `IOSQE_ASYNC`.
But a tester (a model) found three bugs, so it was undone:

| Trigger | Effect |
|---|---|
| Another thread closes the read's descriptor | [The data went to an old entry's buffer](pages-io-uring-close-overwrites-old-buffer.md), and overwrote synced data |
| The process has any shared writable mapping on a mount | Its direct `io_uring` reads into private memory were 20 to 130 times slower |
| Successive files get the same descriptor number | The old entries made the buffer ambiguous, and 14 to 18 of 32 reads were still lost |

Without the check of the stack, a linked read's data went to an old buffer too. `pages/io-uring-read-overwrites-old-buffer` tests that.

No reply makes the kernel repeat a `read` call: `fuse_dev_do_write` refuses the restart codes, and `fuse_direct_io` ends the call at a short count. `io_uring` does repeat a read after `EAGAIN`, but
`io_wq_submit_work` reports that error after a blocking attempt. And a repeated read pins its buffer before its READ again.
