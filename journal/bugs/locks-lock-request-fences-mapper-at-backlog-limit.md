# A request for a free file lock fenced a healthy node

A tester (a model) found it with `locks/lock-request-fences-mapper-at-backlog-limit`, as a regression from [writeback locks](../writeback-locks.md).
At the hard backlog limit, one node stored into a mapping and unlocked. Another node's `flock` fenced it after 19 s, and the store was dropped.

**Cause.** The revocation of a writeback lock has a deadline, which only progress of writes extended. Its writeback waited for admission. A wait for space, quota or a dead client had the same gap.

**Fix.** A node with a revoked writeback lock extends its deadlines while it can commit and its loads succeed. That revocation replaces an unlock, which has no deadline either.

The tester proposed to treat it like an invalidation in each kind of wait. That misses the waits that nobody lists, and on a full file system it fails writebacks that an unlock would have waited for.

**Test.** The script, and `slow_writeback_for_a_revoked_writeback_lock_causes_no_fence`.

**Cost.** The other node's call, even a non-blocking one, waits as long as that writeback. So a writeback that never ends, on a node that reaches the stores, causes no fence.
