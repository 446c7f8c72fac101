# A server that led for the third time fenced the mounts that could not reach it

A tester (a model) predicted it from the code, after showing `consensus/returning-leader-fences-most-mounts` in [a fix that was undone](consensus-dead-client-and-partitions-keep-leadership-alternating.md).
`consensus/twice-returning-leader-fences-most-mounts` lost uncommitted writes in 4 of 4 runs.

**Cause.** A transfer in the first 1.25 leases of a term needs the limiter's permission. Without it, the leader dropped the requests, and fenced an awaited mount after 1.1 leases.

**Fix.** If most of the running clients report and reach the successor, their leases restart until the unlimited transfer. **Tests.** Both scripts. **Cost.** A call that waits for such a mount waits for that transfer.
