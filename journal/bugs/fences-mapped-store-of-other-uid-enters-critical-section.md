# Another uid's mapped store outlives a lost file lock

**Open.** A tester (a model) found it with `fences/mapped-store-of-other-uid-enters-critical-section`, as a gap in [the replay's rules](../replay-rules.md). One uid holds a `flock`, and its helper with another uid has stored
into a mapping. After a fence, that page is written back inside the next holder's critical section, and the helper's `fsync` succeeds.

**Cause.** After a lost lock the replay drops the logged changes of every uid, but `may_depend_on_locks` discards unwritten pages only for the holder's uid, or for root's lock.

**Not tried.** Discarding every uid's unwritten pages. `clients/idle-lost-lock-reverts-other-mappings` asserts that a bystander's stores survive, so the fix has to tell a store that was made before the lock was lost from a later one.
