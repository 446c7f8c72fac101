# A thread that waited in `open(O_CREAT)` stalled calls on another file

Script and test: `pages/waiting-creator-stalls-other-calls`. Found by a tester (a model), in a mix of calls on three nodes without faults.

**How it showed.** A thread called `chmod` or `truncate`, and then waited for a directory's kernel lock. After another node's change of the same file, a local `stat`, `open` or `read` of it took an eighth of a lease.

**Cause.** A release waits until the caller of a SETATTR has applied its reply. An uninterruptible sleep shows that only if its kernel function is in `LOCK_WAIT_FUNCTIONS`. Linux 7.3 takes that lock in `lookup_open`, which was missing.

**Fix.** About 30 calls were made to wait for a directory's or a file's lock. The list now has the other functions in which they slept: `lookup_open`, `__start_renaming`, `fuse_dir_fsync`, `fuse_file_fallocate` and
`fuse_copy_file_range`, and also `d_alloc_parallel`. None of them sleeps between a reply and its application. A name that a later kernel adds would again cost that timeout.

**Cost.** None.
