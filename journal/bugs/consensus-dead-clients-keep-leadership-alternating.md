# Dead clients kept the leadership alternating between two partitioned ones

A tester (a model) found it with `consensus/dead-clients-keep-leadership-alternating`: 20 transfers in 26 leases. [An earlier fix](operator-slow-rotation-fences-unawaited-mount.md) caused it.

**Cause.** Transfers had no limit while most clients were silent. Dead clients that nobody waits for now outlive a short term, and so stayed in that count.

**Fix.** The limit is lifted only if the silent clients that have reported outnumber the connected ones. **Test.** The script.

**Limit.** If most running clients cannot reach each of the servers, and none waits for another, the leadership still moves every 1.25 leases. That serves each of them in turn.
