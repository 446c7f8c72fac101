# With many open files, the watchdog finished after the fence

A tester (a model) showed it with `known/k9-late-watchdog-false-end-of-file`, which is also its test.

It was known as K9. With 90,000 open files and a lease of 3 s, `sendfile` on a stopped mount reported the end of a file that another node had extended.

**Cause.** The watchdog's work grew with the open files, and its margin did not.

**Fix.** A mount keeps the true size or pages of at most one open file for each 400 µs of the lease. It invalidates the least recently used ones in advance, and the watchdog skips
those (`file_cache/file_limit.rs`). An `open` waits while the limit is exceeded, for at most an eighth of the lease.

**Cost.** None below 21,875 open files at the default lease. Past it, each `open` causes an invalidation: the script's 90,000 took 50 s instead of 16. An invalidated file is in the state
that another node's change leaves, and its next access restores it. With 15,000 cached files, a lease of 3 s and a load average of 185, an `open` and `read` past the limit took about 1.2 ms
instead of 0.15, and reading all files in turn 5 ms each. The script's earlier set-up, which read 90,000 files, did not finish in 200 s.

**The script.** With up to 65 raising threads on 32 cores, it passed without a fix, and its set-up often timed out. It now confines the watchdog to one core, and creates each file with one call.
At 465e3c4, 6 of its 12 readers got a false end of file in 2 of 2 runs.

| Earlier or rejected | Outcome |
|---|---|
| More threads, and nice -20 where that is permitted | Kept. They only narrowed the defect. At a load average of 200, two tests had failed 1 of 3 runs without that priority |
| The leader delays the fence by the number of open files | Rejected: it would lengthen the wait for a dead client |

The watchdog must still get CPU time within its margin.
