# A leader change restarts the wait for a dead client

It includes K28. The leader is stopped 0.7 leases after a mount is killed, and a write waited about 1.8 leases instead of 1.1.

**Cause.** A new leader restarts every lease.

**Fixed for a shutdown.** `Server::shutdown` first waits for each fence that another client waits for and that is due within 15 s. In `consensus/failover-extends-wait-for-dead-client` the write took 10.5 s.
**Cost.** The leader's exit can take that much longer.

**Open for a crash,** and for the other transfers: 19.1 s in `consensus/leader-crash-extends-wait-for-dead-client`.

Two promises conflict here. A new leader restarts every lease, so that a client which reconnects within 1.1 leases of the election is not fenced. And a wait for a dead client lasts 1.1 leases.
Until it reconnects, a paused or partitioned client looks the same as a dead one. Replicated lease ages would shorten the wait only by fencing that client, which trades a delay for lost writes.
