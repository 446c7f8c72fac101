# A cached read failed with `ETIMEDOUT` while a change of times waited for a rejoin

No script. A developer (a model) found it in 3 of 144 runs of `posix::lease_expiry::reply_that_a_stop_has_delayed_restores_no_old_page_or_size` on a busy host. It was first taken for [K33](pages-last-page-read-fails-after-pause.md).

**Cause.** After a fence, the release of a file waits for a READ, that for a restoration of the size, and that for the running change. `wait_for_deadlock` assumed that the change waits for the release, and failed the READ after an eighth of a lease.
But a SETATTR that only assigns the size was waiting for the rejoin. Any other change can wait as long in an outage.

**Fix.** A change that only assigns the size is no part of such a cycle, since it waits for no page and needs no exclusive lock. For the others, time without a lease does not count.

**Test.** `read_closes_no_cycle_with_an_assignment`, and `posix::lease_expiry::read_behind_a_change_of_times_waits_for_a_slow_rejoin`. Its first form failed only 1 of 6 runs without the fix. A tester (a model) wrote the present one, which failed 4 of 4.

**Cost.** None.
