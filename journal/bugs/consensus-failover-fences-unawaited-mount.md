# A failover fences a cut-off mount that no call waits for

Open. A tester (a model) found it with `consensus/failover-fences-unawaited-mount`. It remains from [an earlier fix](known-k16-slow-rotation-fences-unawaited-mount.md). The mount loses its uncommitted writes, and no synced data.

**Cause.** A new shard may have missed announcements of changes, so `repeat_change_requests` makes every mount recheck its open inodes. `recheck_inodes` requests their locks, which the silent client may hold.
`Shard::build_report` counts those requests as waiters.

**Failed attempt.** With an empty `queue_recheck`, the script passed 3 of 3, but `getcwd_follows_a_rename_that_its_node_missed_before_a_leader_change` did not finish in 120 s.

If a recheck ran but did not count as a waiter, it could wait 18 leases for a dead client, and its mount would keep an old mode or directory path meanwhile. A recheck of the committed items without a lock might avoid both, and was not tried.
