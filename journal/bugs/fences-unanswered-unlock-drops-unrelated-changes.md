# An unlock without a reply counted as a lost lock

Script: `fences/unanswered-unlock-drops-unrelated-changes`. Found by a tester (a model).

**How it shows.** The replay dropped the uid's changes, although no other node had taken the lock.

**Cause.** The client kept the lock until the reply, and so reclaimed one that the leader had already released.

**Fix.** It forgets a lock when it sends the unlock. A downgrade without a reply already left the weaker lock.

**Test.** The script.

**Cost.** None.
