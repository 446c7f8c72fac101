# A thread that had lowered the size zeroed data that was appended later

A developer (a model) saw `pages/growing_files_after_pauses` return 100 zeros in 2 of 19 runs on an overloaded host. Reading the code gave two causes. `pages/delayed-futimens-zeros-append` shows the first at each attempt, and is the test.

A thread that lowers the size zeros the last page past it, whenever it can lock that page. If the file's lock may be lost first, the mount marks the thread as late, and fills that page only after it has left.

| A thread was not marked if | Fix |
|---|---|
| It called `futimens`, had been woken from its wait for the page, and then had no CPU time for an eighth of a lease. Only a sleeping thread was marked | A runnable one is marked too |
| It restored the size, and got its reply after a release had timed out but before that had raised the size. Not reproduced on a mount | The raise marks such threads. The test is `thread_that_gets_a_size_after_the_release_timeout_is_late_after_the_raise` |

A READ now waits for a late thread that is runnable, instead of failing after an eighth of a lease.

**Cost.** Reads of that page wait until the thread runs, and can then [fail once](pages-last-page-read-fails-after-pause.md).
