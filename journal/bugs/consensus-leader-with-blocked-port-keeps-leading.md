# A leader whose port is blocked for every node keeps leading

A tester (a model) found it with `consensus/leader-with-blocked-port-keeps-leading`. No write completes while the fault lasts. The previous release hangs too.

From reading: a follower sends `RequestLeadership` to the blocked port, while heartbeats and store probes use the leader's outgoing connections.

**Fix.** The follower returns the request in its answer to the leader's next probe. `RequestLeadership` is removed.

**Test.** The script.
**Cost.** The request waits for that probe, up to a fiftieth of a lease.
