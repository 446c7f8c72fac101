# A write through `io_uring` at the old end of a file fails with `EINTR`

Script: `known/k37-io-uring-write-fails-with-eintr`. It is the open remainder of [K37](known-k37-stdio-write-fails-with-eintr.md). On a write-only descriptor it needs no race.

A worker of `io_uring` shows no system call, so the mount cannot tell whether the write has `RWF_APPEND`. Either guess could put data at the wrong offset.

`fuse_write_flags` omits that flag, and `io_wq_submit_work` does not repeat a write of a regular file after an error or a short count.

An unbounded size for every write-only file would remove the case without a race, and the `EINVAL` of `programs/seek-end-lock-fails-on-write-only-file`. It was rejected twice, without a trial.
A mount also releases locks of files that nobody changes. `statx`, `FIONREAD` and the position after an append would then be near 2^63 where they are right today, which is worse than an error without effect.
