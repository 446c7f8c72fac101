# An idle mount's unmount fenced a cut-off mount that no call waited for

A tester (a model) found it with `consensus/umount-of-sweeper-fences-unawaited-mount`. It remained from [the fix for background work](consensus-sweep-fences-unawaited-mount.md). The mount lost an uncommitted write and a file lock.

**Cause.** `LockTable::advance_time` asked each dependent of a revocation whether it was a background request, and counted one whose client had left as a call.

**Fix.** `PendingRevocation::is_background` records that when a request is added. **Test.** The script. **Cost.** None.
