# An AIO, 32-bit or overlayfs read into a shared mapping was lost

Scripts and tests: `pages/aio_read_into_mapping_lost`, `pages/i386_read_into_mapping_lost` and `pages/overlay_read_into_mapping_lost`. They were the known remainder of
[a bug that a tester (a model) found](pages-read_into_mapping_lost.md), which has the mechanism. Each failed at 465e3c4.

**Cause.** The mount found a buffer only in a native `read` call on a descriptor of its own file.

**Fix.** `Sender::locate_read_buffers` also reads the requests of `io_submit`, which waits for each READ since `FUSE_ASYNC_DIO` is off. It decodes the i386 calls, and accepts a descriptor of overlayfs.

**Regressions.** The first version stored the data to every request of a batch that might have sent the READ, and accepted batches of any length. A tester (a model) showed that it overwrote
other buffers (`pages/aio-overlay-read-overwrites-other-buffer`) and took quadratic time (`pages/aio-batch-is-quadratic-with-mapping`). The sender is always one of the matching requests. So the mount
now stores only if exactly one matches, in a batch of at most 256.

**Cost.** Each AIO read by a process that has a shared writable mapping of a FUSE file needs a thread.

[Other reads](pages-io_uring_read_into_mapping_lost.md) are still open.
