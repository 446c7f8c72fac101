# After a fence, an orphan of a lock holder overwrites the next holder's data

Open, with no attempt. A model found it in the code, and `clients/lost-lock-orphan-overwrites` shows it.

**Cause.** The guard finds a writer's lost lock through its ancestors. An orphan has none of them, and with `flock --close` no descriptor of the lock.
A guard by session or process group would miss this writer too, since it starts its own.
