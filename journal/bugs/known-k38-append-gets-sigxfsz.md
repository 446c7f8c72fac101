# An append under a finite `RLIMIT_FSIZE` got `SIGXFSZ` in an outage or after another node's change

Script: `known/k38-append-gets-sigxfsz`. It was a documented difference, which a tester (a model) reproduced.

**Cause.** A release and the watchdog make the size of a file that is open for reading unbounded. `generic_write_checks` takes an append's offset from it, and sends the signal before any request.

**Fix.** That check runs under the inode's kernel lock. If a process with a limit has the file open with `O_APPEND`, a thread of the mount takes that lock before the raise, and keeps it until the size is restored (`file_cache/append_barrier.rs`).
Nothing shows that an append waits, so the restoration starts at once. A request that already has the kernel lock restores the size before its reply. No signal ends a wait for that lock, so the mount gives it up when a user of the file is killed.

The first version did that only for writes, and appends that were queued behind an `fsync` still got the signal.
Keeping the size, or raising it only to the limit, would give readers a false end of file once another node has extended the file.

**Open** (`programs/stopped-mount-gives-append-sigxfsz`). A stopped mount process takes no lock, and the watchdog raises the size regardless. Also not covered: `RWF_APPEND`, a limit or `O_APPEND` that is set after the raise,
a process that the mount may not inspect, more than 1,024 such files, and an append that is queued behind a killed process or behind an `unlink` or `rename` of the file.

**Test.** The script, `programs/remote-change-gives-append-sigxfsz` and `programs/outage-gives-busy-appender-sigxfsz`.

**Cost.** A node with such an appender takes the file's lock back after each change, like a reader that polls. If it stops, a writer waits for its fence. Each release of a writable file reads the limits of its users.
