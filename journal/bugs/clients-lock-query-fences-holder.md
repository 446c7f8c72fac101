# `F_GETLK` got a lock's holder fenced

Script: `clients/lock-query-fences-holder`. Found by a tester (a model).

**How it showed.** Two mounts lost the stores for three leases. One only queried a lock, and its holder was fenced. It was a regression of the [deadline for such holders](locks-flock-holder-without-stores.md).

**Cause.** Every conflicting request counted as a wait for the holder.

**Fix.** Only a request to take the lock counts. Repeated non-blocking attempts still do, also from a client that is itself cut off.

**Test.** The script.

**Cost.** None.
