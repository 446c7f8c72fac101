# A new leader fenced a silent client that nobody waited for

A model found it while it worked on [slow rotations](operator-slow-rotation-fences-mount.md). In `operator/slow-rotation-fences-unawaited-mount`, the rotation causes an election, and the only mount gets its credentials
three leases late. It lost an uncommitted write, although a client that nobody waits for has 18 leases.

**Cause.** `SoftState::finish_tick` and `Shard::build_report` counted the recovery itself as a waiter for every client that had not reported.

**Fix.** They count only requests: a deferred message, a lock request or a deletion that the reservation blocks, and a credit request that does not fit beside the unreported credit.
The lease still runs from the start of the term, so a later request waits no longer than before.

Another mount's [background requests](consensus-failover-fences-unawaited-mount.md) needed a further fix.

**Test.** The script. **Cost.** In an idle cluster, a dead client stays registered for 18 leases after a failover. Its shards count as recovering meanwhile, so no host is added.
