# Repeated non-blocking lock attempts fenced a holder that was cut off from the stores

A model found it by reading [the fix for blocking calls](locks-flock-holder-without-stores.md), which counted every refused request as a wait. The holder lost its uncommitted writes although no call waited.

**Fix.** Only a blocking request starts the deadline. **Test.** `repeated_non_blocking_lock_attempts_do_not_fence_a_holder_without_stores`.

**Cost.** A program that only polls, such as SQLite, gets the lock when the partition ends or the holder is evicted, as in the previous release.
