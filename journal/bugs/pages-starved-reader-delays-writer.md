# A reader without CPU time delays writers without a bound

Script: `pages/starved-reader-delays-writer`, in which an append took 0.89 s at a lease of 2 s. It is open, and was known from [the fix that causes it](known-k3-delayed-lseek-returns-unbounded-size.md).

A size grace period is promised to last at most an eighth of a lease. But a thread that has got its reply reads the kernel's size whenever it next runs, and nothing can make its call fail or repeat.

| Option at the deadline | Result |
|---|---|
| Make the size unbounded, as 0.2.0 did | That thread gets a size near 2^63, or zeros past the old end |
| Release the lock and keep the size | Every other `sendfile` on the node gets a false end of file |
| Raise that thread's priority | Not built. It needs root, overrides the user's scheduling, and does not help a throttled cgroup |

The first two are wrong answers, so the delay stays.
