# A new leader that no client reached fenced every mount

A tester (a model) found it with `consensus/new-leader-without-clients-fences-mounts`. Healthy mounts lost their uncommitted writes and file locks.

**Cause.** A client without a session in the current term is fenced after 1.1 leases, and the leadership [moves only after 1.25](consensus-leader-transfers-postpone-fence.md).

**Fix.** While no client has reached the leader in its term, nobody can be waiting. Each report of an unreachable leader then restarts all leases.

**Rejected.** Protecting every client that reports. If no server reaches all clients, lock recovery would then wait without end. [The partial case](consensus-new-leader-fences-partitioned-mount.md) has a bounded form of it.

**Test.** The script. **Cost.** None.
