# A dead mount keeps the leadership alternating among three partitioned ones

Script: `consensus/dead-client-and-partitions-keep-leadership-alternating`, an expected failure. Found by a tester (a model): 20 transfers in 26 leases, against 3 or 4 without the dead mount.

**Open.** It is a regression of [the fix that keeps such mounts from being fenced](consensus-new-leader-fences-partitioned-mount.md), which is kept because the fences lost data.

**Cause, from reading.** The dead client never reports, so a new leader restarts the leases of those that do. After 1.25 leases they outnumber the connected clients, and the transfer has no limit. No fix was attempted.
