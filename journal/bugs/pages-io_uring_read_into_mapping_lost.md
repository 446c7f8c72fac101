# An `io_uring` read into a shared mapping was lost

Script and test: `pages/io_uring_read_into_mapping_lost`. It remained of [a bug that a tester (a model) found](pages-read_into_mapping_lost.md), which has the mechanism. At 6e8e160, 5 of 5 copies had pages of zeros.

**Cause.** The mount stores a direct read's data at the buffer's address, and found none for `io_uring`. An earlier argument took every such read for a worker's, and the ring's entries for useless.

**Fix.** A FUSE file can be polled, so `io_file_supports_nowait` lets `io_read` run on the submitting thread. `io_submit_sqes` returns the entries to the application only at its end, in `io_commit_sqring`.
So if the sender's kernel stack has both functions, its entry is still in the ring, among old ones. `QueuedReads::read_queue` reads all entries, and the mount stores the data if all that match have the same buffer.
It needs no layout but that of an entry, and guesses nothing.

`pages/io-uring-read-overwrites-old-buffer` checks that the buffer of an old entry is left alone.

**Cost.** If a process has a shared writable mapping of a FUSE file, each of its direct `io_uring` reads takes a thread, and reads its `maps` and up to 256 KiB of the ring.
At a load average of 53, the median 4 KiB read of such a process rose from 53 µs in a release build to 2.3 ms in a debug build. Its `preadv` took 1 ms in both. Without a mapping, the read took 43 and 44 µs.

[Other reads](pages-io_uring_worker_read_into_mapping_lost.md) are still open.
