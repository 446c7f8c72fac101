# A delayed `lseek(SEEK_END)` returned a size near 2^63

Script: `pages/delayed-lseek-returns-unbounded-size`, which is also the test. It was a documented timing assumption, and a tester (a model) broke it with a `SCHED_FIFO` process on the caller's core.

**Cause.** `lseek` reads `i_size` after its GETATTR. The grace period before a raise ended after an eighth of a lease, whether or not that thread had run.

**Fix.** For the threads that have requested the size or the last page, the grace period has no deadline. The mount reports progress meanwhile, so that it is not fenced. Other threads keep the deadline,
since a starved process that merely inherited a descriptor should delay nobody.

The watchdog of a mount that is stopped or cut off still raises the size after its fixed time. The fence comes regardless, and an old size would be a wrong answer for every reader.

**Cost.** A recent reader that is runnable and gets no CPU time delays writers on other nodes until it runs.
