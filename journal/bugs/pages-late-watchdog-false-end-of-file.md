# With many open files, the watchdog finishes after the fence

A tester (a model) showed it with `pages/late-watchdog-false-end-of-file`, an expected failure.

It was known as K9. With 90,000 open files and a lease of 3 s, `sendfile` on a stopped mount reports the end of a file that another node has extended.

**Cause.** The watchdog's work grows with the open files, and its margin does not.

**The script.** With up to 65 raising threads on 32 cores, it passed without a fix, and its set-up often timed out. It now confines the watchdog to one core, and creates each file with one call.
At 465e3c4, 6 of its 12 readers got a false end of file in 2 of 2 runs.

**Failed attempt.** 1c49541 kept the true size of at most one open file for each 400 µs of the lease, and invalidated the least recently used ones in advance. The script passed 5 of 5 runs.
But a tester (a model) showed two regressions past 22,000 open files, with one node and no fault, so it was undone:

- An append's position and `FIONREAD` use the kernel's size without a request, and were wrong. The test is `pages/many-open-files-give-unbounded-position`.
- An access to a mapped page sends no request either, so files in use were invalidated. Each fault then took 5 to 8 ms.

| Other options | Outcome |
|---|---|
| More threads, and nice -20 where that is permitted | Kept. They only narrow the defect. At a load average of 200, two tests had failed 1 of 3 runs without that priority |
| Direct I/O for every read-only descriptor | Built. Still 6 of 12 false ends, for `sendfile` and for `copy_file_range`. `generic_copy_file_checks` always uses the kernel's size, and so does `fuse_splice_read` on kernels without its `copy_splice_read` branch |
| The leader delays the fence by the number of open files | Not built. It would lengthen the wait for a dead client, and a new leader would need that number too |
