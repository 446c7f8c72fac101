# A dead mount keeps the leadership alternating among three partitioned ones

Script: `consensus/dead-client-and-partitions-keep-leadership-alternating`. Found by a tester (a model): 20 transfers in 26 leases, against 3 or 4 without the dead mount.

**Fixed by [tunnels](../tunnels.md),** which replaced these transfers. It was a regression of [the fix that keeps such mounts from being fenced](consensus-new-leader-fences-partitioned-mount.md), which was kept because the fences lost data.

**Cause.** The dead client never reports, so a new leader restarts the leases of those that do, as long as its `TransferLimiter` permits a transfer. After 1.25 leases they outnumber the connected clients, and that transfer does not count against the limiter.

**Failed attempt.** With every transfer counted, the script had 3 or 4. But a server that led again within five leases then fenced the majority that could not reach it, and lost their writes.
A tester showed that with `consensus/returning-leader-fences-most-mounts`, which passes since the change was undone. That server's next return had [the same effect](consensus-twice-returning-leader-fences-most-mounts.md).
