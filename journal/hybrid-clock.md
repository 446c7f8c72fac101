# A wrong wall clock

The [seventh audit](audit.md) committed once from a mount whose clock was ten years ahead (G38). The hybrid clock then advanced by 1 ns per operation on every node, for good.
Two writes 3 s apart differed by 4 ns, which a comparison of whole seconds or milliseconds misses, and the age of the backlog stayed 0.

| Option | Outcome |
|---|---|
| Use only the leader's clock | Rejected: one wrong leader does the same damage |
| Use the median of the servers' clocks | Not built: it needs their times in Raft's messages |
| Let an administrator set the time back | Rejected: a directory's ctime is its item's sequence, so later changes would lose the merge |
| **Limit the client's clock by the leader's** | Kept. A lasting lead needs both clocks to be wrong, as they are for a mount on the leader's machine. A leader that is behind only slows the times while it leads |
| **Advance a lead with the monotonic clock** | Kept. At the full rate a lead would never shrink, and would grow with the fastest clock. At 7/8, one of 70 s is gone in 10 minutes |

`status` reports a longer lead. The age of the backlog is at least the time for which the leader has seen the same oldest commit.

The test of hazard 49 on mounts checked that its skew of an hour had reached the file. It now checks for one to two minutes; its assertion on the order is unchanged.
