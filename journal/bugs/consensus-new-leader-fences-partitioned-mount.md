# A new leader fences a mount that reaches only the other servers

Open. It is the rest of [a tester's find](consensus-new-leader-without-clients-fences-mounts.md). In `consensus/new-leader-fences-partitioned-mount`, one of two mounts cannot reach the next leader, and loses an uncommitted write.

**Cause.** Lock recovery waits for every client, so one that does not reconnect is fenced after 1.1 leases. The leadership moves only after 1.25.

**Attempt.** An earlier transfer [postponed the fence of dead clients](consensus-leader-transfers-postpone-fence.md) for up to six leases.
