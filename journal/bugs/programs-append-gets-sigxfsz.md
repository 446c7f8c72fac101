# An append under a finite `RLIMIT_FSIZE` gets `SIGXFSZ` in an outage or after another node's change

Script: `programs/append-gets-sigxfsz`. It was a documented difference, which a tester (a model) reproduced. It is still open: a fix was built and undone.

**Cause.** A release and the watchdog make the size of a file that is open for reading unbounded. `generic_write_checks` takes an append's offset from it, and sends the signal before any request.

**Failed attempt: the append barrier** (c01d921, c28f907). That check runs under the inode's kernel lock. If a process with a limit had the file open with `O_APPEND`, a thread of the mount took that lock before the raise
(`block_appends`), and kept it until the size was restored. A request that already had the lock restored the size before its reply (`bound_size`, `finish_lock_holder`).

It passed the script and two of the other three scenarios. A tester (a model) then found that it [repeated fences](programs-size-limit-repeats-fence.md), which lost writes,
[slowed releases](programs-size-limit-makes-release-scan-descriptors.md), [stalled beside `setxattr`](programs-append-barrier-stalls-with-setxattr.md) and [covered only 1,024 files](programs-outage-gives-many-appenders-sigxfsz.md).
Lost data and hangs are worse than a false error, so it was removed. It had never covered a stopped mount process, `RWF_APPEND`, a limit or `O_APPEND` that is set after the raise, a process that the mount may not inspect,
or an append that is queued behind a killed process, an `unlink` or a `rename`.

Keeping the size, or raising it only to the limit, would give readers a false end of file once another node has extended the file.

**Test.** The script, `programs/remote-change-gives-append-sigxfsz`, `programs/outage-gives-busy-appender-sigxfsz`, `programs/overlay-outage-gives-append-sigxfsz` and `programs/stopped-mount-gives-append-sigxfsz` are expected failures.
