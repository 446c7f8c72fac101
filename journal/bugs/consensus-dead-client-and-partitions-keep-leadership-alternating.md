# A dead mount kept the leadership alternating among three partitioned ones

A tester (a model) found it with `consensus/dead-client-and-partitions-keep-leadership-alternating`: 20 transfers in 26 leases, against 3 or 4 without the dead mount.
It was a regression of [the fix that keeps such mounts from being fenced](consensus-new-leader-fences-partitioned-mount.md).

**Cause.** The dead client never reports, so a new leader restarted the leases of those that do, as long as its `TransferLimiter` permitted a transfer. After 1.25 leases they outnumbered the connected clients, and that transfer did not count against the limiter.

**Fix.** Every transfer counts. The script then had 3.

**Test.** The script. **Cost.** If no server reaches all clients, the awaited ones are fenced after one transfer by each server, as they are without a dead client.
