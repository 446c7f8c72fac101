# Reads and `futimens` hung after a fence during a restoration of the size

No script: a Python version did not hang in 81 rounds. A tester (a model) found it with `posix::lease_expiry::read_behind_a_change_of_times_waits_for_a_slow_rejoin`, which hung in 5 of 30 runs.

**Cause.** A restoration starts another thread after each offer of a size, since the thread that got the offer may wait for a page. But if a SETATTR had made the size known, the reply to that thread did not count as an offer.
When the fence then made the mount forget the size, all threads waited for a page, whose READ waited for the restoration.

**Fix.** That reply counts too. With it, none of the tester's 44 runs hung.

**Test.** That test, and `thread_that_was_given_the_restored_size_is_replaced_after_an_outage`.

**Cost.** At most one more thread for such a restoration.
