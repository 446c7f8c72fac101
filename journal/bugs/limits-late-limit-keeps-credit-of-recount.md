# A new limit leaves the credit of an uncounted owner

**Open.** A tester (a model) found it with `limits/late-limit-keeps-credit-of-recount`. After the usage table has overflowed, a busy user with 500 inodes made 59 to 71 more after `quota set` had returned with a limit of 400.

**Cause.** The limit is announced while the owner is uncounted, so its client gets credit, and the recount recalls none. The excess is one grant for each busy client.

**Not tried.** Announcing each corrected owner that has a limit, which also covers full recounts.
