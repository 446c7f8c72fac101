# After `umount`, the mount's process still held the mount point's directory

A tester, a model, found it with `operator/umount-returns-before-process-exit`, which is the test. `umount -R` of a tree with a logmerge mount failed with `target is busy`, 10 of 10 times.

**Cause.** The descriptor for the lock that `logmerge umount` waited for kept the parent mount busy until the process had exited.

**Fix.** [That lock is gone](operator-umount-waits-for-earlier-process.md).
