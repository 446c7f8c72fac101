# A write through `io_uring` at the old end of a file fails with `EINTR`

Script: `programs/io-uring-write-fails-with-eintr`. It is the open remainder of [K37](programs-stdio-write-fails-with-eintr.md). On a write-only descriptor it needs no race.

`io_write` leaves a write without `O_DIRECT` to a worker. That shows no system call, and its entry in the ring may have been reused, so the mount cannot tell whether the write has `RWF_APPEND`. Either guess could put data at the wrong offset.

`fuse_write_flags` omits that flag, and `io_wq_submit_work` does not repeat a write of a regular file after an error or a short count.

**Failed attempt.** With an unbounded size for every write-only file, this script and `programs/seek-end-lock-fails-on-write-only-file` passed. But a mount also releases the locks of files whose size nobody changes.
After another node's `touch` of a file of 4 bytes, `statx` with `AT_STATX_DONT_SYNC` reported 9223090561878065156 bytes, and an append under a 1 GiB `RLIMIT_FSIZE` failed with `EFBIG`. Both are right without the change.
A wrong answer is worse than an error without effect.
