# A blocked log stopped mounts, stores and shard servers

A reviewer (a model) read it in the code. In `operator/blocked-log-stops-nodes`, with full pipes as standard error, no `fsync` returned within 60 s of a failover.

**Cause.** Only servers had the log thread of [the earlier fix](consensus-hung-log-disk-stops-cluster.md). The other nodes wrote on their runtime threads, some under their state locks.

**Fix.** Every node has that thread. A mount starts it after its protection from memory pressure, which threads inherit; the first version did not, and a test in the 6.1 guest showed that.

**Test.** The scenario. **Cost.** One thread for each node, and a hand-off for each line. The default level logs nothing for a call.
