# A lock that root had lost did not stop the replay of its job

Script: `fences/lock-of-another-uid-lets-replay-into-critical-section`. Found by a tester (a model).

**How it shows.** Under `flock LOCK runuser ...`, the job's write was repeated inside the next holder's critical section, and its `fsync` succeeded.

**Cause.** Both the replay and the refusal looked only at the uid of the lock.

**Fix.** After a lost lock the replay repeats no call of any uid. A lock that root has lost also discards every uid's modified pages, and refuses every uid until it is closed. `lock_that_root_has_lost_refuses_every_uid_until_it_is_closed` tests that.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** Other users of the node lose their uncommitted calls too. Three scenarios had root lose a lock and expected another uid to continue; their holder is now an ordinary user.
