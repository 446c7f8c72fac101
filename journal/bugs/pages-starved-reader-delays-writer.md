# A reader without CPU time delayed writers without a bound

Script: `pages/starved-reader-delays-writer`, which is also the test. It was known from [the fix that caused it](pages-delayed-lseek-returns-unbounded-size.md).

**Cause.** A size grace period is promised to last at most an eighth of a lease. But a thread that has got its reply reads the kernel's size whenever it next runs, and nothing can make its call fail or repeat.

**Fix.** That is a priority inversion, so the thread now inherits a priority. After a 32nd of the lease, a real-time thread of the mount waits 3 ms for a priority-inheritance futex that names it as the owner
(`linux/priority_inheritance.rs`). Its scheduling attributes do not change. At a lease of 2 s, the slowest append fell from 0.91 s to 0.09 s.

The first version changed nothing: the reader finished its call in under 1 ms of CPU time, and an exiting thread owns no futex. Such a thread now counts as past the size.

**Open** for a mount that may not use `SCHED_FIFO` (`pages/starved-reader-delays-unprivileged-mount`), and against a competitor of the highest real-time priority. The alternatives are wrong answers:

| Option at the deadline | Result |
|---|---|
| Make the size unbounded, as 0.2.0 did | That thread gets a size near 2^63, or zeros past the old end |
| Release the lock and keep the size | Every other `sendfile` on the node gets a false end of file |

The mounts of `pages/delayed-lseek-returns-unbounded-size` now lack `CAP_SYS_NICE`, so that it still tests the wait.

**Cost.** Such a reader preempts other threads for 3 ms at a time.
