# A write got ENOSPC although a dead mount's removed file filled the file system

A tester (a model) found it with `storage/dead-opener-gives-enospc`, which stops eight other mounts. It was a regression of [the fix for background work](consensus-sweep-fences-unawaited-mount.md).

**Cause.** Only a sweep reports the opener. `request_orphan_sweep` gave stopped mounts their turns, so real sweeps were further apart than the two leases for which a change then waits.

**Fix.** It skips the clients that are late with their renewals. **Test.** The script. **Cost.** None.
