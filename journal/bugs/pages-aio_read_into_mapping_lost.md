# An AIO, 32-bit or overlayfs read into a shared mapping was lost

Scripts and tests: `pages/aio_read_into_mapping_lost`, `pages/i386_read_into_mapping_lost` and `pages/overlay_read_into_mapping_lost`. They were the known remainder of
[a bug that a tester (a model) found](pages-read_into_mapping_lost.md), which has the mechanism. Each failed at 465e3c4.

**Cause.** The mount found a buffer only in a native `read` call on a descriptor of its own file.

**Fix.** `Sender::locate_read_buffers` also reads the requests of `io_submit`, which waits for each READ since `FUSE_ASYNC_DIO` is off. It decodes the i386 calls, and accepts a descriptor of overlayfs.

**Cost.** Each AIO read by a process that has a shared writable mapping of a FUSE file needs a thread.

[Other reads](pages-io_uring_read_into_mapping_lost.md) are still open.
