# Two nodes got one `fcntl` write lock that was relative to `SEEK_END`

Script: `programs/seek-end-lock-excludes-nobody`, by a tester (a model).

**Cause.** The kernel adds its copy of the size to `l_start` and sends only the result. After another node's change that copy is unbounded, or old for a write-only descriptor.

**Fix.** Unless the kernel is known to have had the true size, the mount reads the caller's `struct flock` from `/proc` and computes the range again (`files/size_checks.rs`). If it may not trace the caller,
it recognizes a range near the unbounded size.

Two cases remain, both for a file that the node has open only for writing. An untraceable caller's range still follows the old size. And the kernel itself refuses an `l_start` that reaches back past the old size (`programs/seek-end-lock-fails-on-write-only-file`).
`flock64_to_posix_lock` does that before any request, so only a larger size helps, and [that attempt](programs-io-uring-write-fails-with-eintr.md) gave wrong answers.

**Test.** The script, and `range_relative_to_the_end_resolves_as_in_fcntl`.

**Cost.** Two reads of `/proc` and a thread for each `fcntl` lock call on a write-only file, or on one that another node has changed since the last read.
