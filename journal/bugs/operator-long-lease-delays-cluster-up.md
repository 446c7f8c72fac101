# With `lease=1h`, `cluster up` took tens of seconds

A model measured 24 s and over 40 s while it checked [unconfirmed reports](checks-unconfirmed-leads.md). `operator/long-lease-delays-cluster-up` stops waiting after 15 s.

**Cause.** Retry and poll intervals were fractions of the lease.

**Failed attempt.** With only the reconnection delay capped, a simulated restart still took 65 s.

**Fix.** The intervals of Raft, connections, stores, witnesses and shard hosts derive from `Settings::get_retry_base`, which is at most the default lease. Timeouts that detect a failure still scale.

**The first fix was incomplete,** and the script failed in one full run. Eight concurrent loops of 25 starts all met a stall. A mount that registers before the stores waited for the leader's admission tick, a write that a
starting store refused waited for its retry, and a store waited to fetch the block that it had missed. With those intervals capped too, 200 of 200 starts took under 10 s.

**Test.** The script. **Cost.** A longer lease no longer saves those polls.
