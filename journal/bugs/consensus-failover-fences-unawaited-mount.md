# A failover fenced a cut-off mount that no call waited for

A tester (a model) found it with `consensus/failover-fences-unawaited-mount`. It remained from [an earlier fix](operator-slow-rotation-fences-unawaited-mount.md). The mount lost its uncommitted writes, and no synced data.

**Cause.** After each new stream to a shard, `repeat_change_requests` made a mount recheck its open inodes and cached directories under their locks. The silent client may hold any lock, so
`Shard::build_report` counted those requests as waiters. The sweep of orphans had the same mistake: it took the silent client's open, removed files for closed, and locked them.

**Failed attempt.** Without any recheck, `getcwd_follows_a_rename_that_its_node_missed_before_a_leader_change` did not finish. That mount had been fenced.

**Fix.** Only a fenced client can miss an uncommitted change, since a running announcer repeats its announcement on the new stream, and a lost move lock causes an update of the path.
So only the inodes that were in use at a fence are rechecked under locks. For the others, `has_committed_change` reads the committed owner and entry, and locks follow only if they differ.
The leader requests no sweep until every client has reported or is fenced.

**Regression.** A tester showed with `consensus/failover-skips-owner-recheck` that an inode which had left `KernelPermissions` had no owner to compare. `EvictedOwners` now keeps it while the inode is open or in use.

**Limit.** A `chown` whose client dies during the failover, before the call returns, is missed if it commits after the recheck.
The kernel then refuses the new owner's `fchmod` until the next `stat`, as it does if a client dies between its commit and its announcement.

**Tests.** The script, `consensus/failover-sweep-fences-unawaited-mount` and `committed_change_is_found_without_a_lock`.
**Cost.** After a failover with a dead client, orphans can keep their space for 18 leases.
