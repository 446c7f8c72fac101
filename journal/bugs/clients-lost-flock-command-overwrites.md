# After a fence, the command of `flock` overwrites the new holder's data

Found by a tester (a model) with `clients/lost-flock-command-overwrites`, which is also the test.

**Open.** [The guard for lost locks](clients-sqlite-corrupt-after-lost-lock.md) covers only the process that requested the lock. No request shows who has inherited a descriptor. `/proc/PID/fd` shows the file, but
not whether it is the description that lost the lock or a new one. No fix was tried, for lack of time.
