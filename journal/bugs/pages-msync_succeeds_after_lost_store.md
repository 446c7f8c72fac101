# `msync` succeeded although a fence had discarded the caller's store

Found by a tester (a model) with `pages/msync_succeeds_after_lost_store` and `pages/unlink_succeeds_after_lost_store`.

The kernel sends every writeback with the handle that was mapped last, and with no useful thread id. A lost writeback failed only that handle, and counted for no thread.

No request shows which mapping has modified a page. So a writeback now counts as a change by every `O_RDWR` handle of the file that was open before the fence, by the thread that
opened it, and by the threads that read pages through it (`logmerge-fs/src/pages.rs`). That applies whether the writeback is refused, or is applied and then lost.

A failed writeback is now always acknowledged to the kernel, which would give the error to whoever next reads or closes the file. That was the cause of a stray `ENOSPC` for a reader.
If it fails without a fence, each of those handles gets the error once, at `fsync` or `close`, and [until then](pages-full-msync-reports-fence.md) so do `rename`, `unlink` and the unmount.

Tests: both scripts, and `lost_writeback_is_reported_to_every_page_writer_and_its_opener`.

Cost: an `O_RDWR` descriptor that was never mapped also fails if a fence discards another mapping's store to its file.
