# A cut-off mount with a removed file open is fenced although no call waits for it

Open, with no attempt. The control of `consensus/failover-sweep-fences-unawaited-mount` showed it in 9 of 9 runs, and `consensus/sweep-fences-unawaited-mount` is its test.

**Cause, not confirmed.** The sweep of orphans probably waits for that mount's lock. [The earlier fix](consensus-failover-fences-unawaited-mount.md) postpones the sweep only after a failover.
