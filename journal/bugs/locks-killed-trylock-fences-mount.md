# A signal in `flock(LOCK_NB)` got a healthy mount fenced

A tester, a model, found it with `locks/killed-trylock-fences-mount`. All lock calls on the mount blocked for 18 s. It was then fenced, and another node took a lock whose holder still ran.

## Cause

The killed caller's close waited for the answer to its request, to learn whether it had to unlock. That answer waited for the holder's confirmation, on the same mount,
and a confirmation waits for all closes. A related lead: a dropped `File::lock` future kept the lock if the leader had granted it.

## Fix

Dropping a request now sends `CancelLock`, which needs no answer. It removes the pending request, and leaves the owner the locks that it holds with and without a grant.
So no release waits for another request. One owner's overlapping lock requests are sent one at a time, or a cancellation would undo the other's grant.

The limit on outstanding requests could form the same cycle, with 4,096 requests that await a confirmation. Unlocks now have capacity of their own. That was found by reading and has no test.

A plain unlock, which the script's note proposed, would also release the locks that the owner had before a cancelled call.

## Tests and cost

The script, and the three tests of cancellation in `logmerge-fs/tests/library/advisory_locks.rs`. A cancelled downgrade may take effect, since another client can already hold a read lock.
