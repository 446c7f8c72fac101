# A lock that replaced another process's lost lock ended a descendant's guard

Script and test: `clients/other-lost-range-ends-descendant-guard`. Found by a tester (a model). The child of one worker locked a second worker's record, and overwrote the next holder's synced data in its parent's.

**Cause.** [The fix for unrelated locks](clients-shared-lock-ends-descendant-guard.md) accepted the lost lock of any handle of the file, not only the ancestor's.

**Fix.** `replaces_lost_lock` requires the new lock to replace one of every open handle that lost a lock.

**Cost.** If several processes of a node have lost separate ranges of one file, a descendant that locks only its ancestor's range stays guarded until the others have closed theirs and it locks again.
Pairing the new lock with the ancestor's handle would avoid that, and was not built.
